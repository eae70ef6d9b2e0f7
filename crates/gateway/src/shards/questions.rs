//! The questions that are out to the [witnesses](super::witnesses): when the next may leave, and what this node's own
//! bounds were as each did.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

use super::spacing::Spacing;

/// Numbers the questions from 1. A later one covers all that an earlier one does.
pub type Question = u64;

/// A later question stands in for one that is forgotten.
const REMEMBERED: usize = 1024;

/// This node's `latest` as a question left, and so after all that the question is for had arrived.
#[derive(Clone, Copy)]
pub struct OwnBound {
    pub latest: Time,
    pub holds_across_shards: bool,
}

#[derive(Default)]
pub struct Questions {
    unanswered: VecDeque<(Question, Option<OwnBound>)>,
    spacing: Spacing,
}

impl Questions {
    pub fn note_asked(&mut self, now: Duration, question: Question, own: Option<OwnBound>) {
        if self.unanswered.len() == REMEMBERED {
            self.unanswered.pop_front();
        }
        self.unanswered.push_back((question, own));
        self.spacing.note_sent(now, question);
    }

    /// Two machines have answered this question, and so all before it. Only answers that are timed lead to spacing.
    pub fn note_answered(&mut self, now: Duration, question: Question, is_timed: bool) {
        while self.unanswered.pop_front_if(|it| it.0 <= question).is_some() {}
        match is_timed {
            true => self.spacing.note_answer(now, question),
            false => self.spacing = Spacing::default(),
        }
    }

    pub fn spacing(&self) -> &Spacing {
        &self.spacing
    }

    /// Absent unless answers are slow, since only then have many writes taken effect while the question was out.
    pub fn own_bound_for(&self, question: Question) -> Option<OwnBound> {
        self.spacing.slow_trip()?;
        self.unanswered.iter().find(|it| it.0 >= question)?.1
    }
}
