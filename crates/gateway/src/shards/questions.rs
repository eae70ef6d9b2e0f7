//! The latest questions to the [witnesses](super::witnesses): when each left, and the floor that it got.

use std::collections::VecDeque;
use std::time::Duration;

use wire::Time;

/// Numbers the questions from 1. A later one covers all that an earlier one does, and so stands in for one that is forgotten.
pub type Question = u64;

const REMEMBERED: usize = 1024;

struct Asked {
    question: Question,
    at: Duration,
    /// This node's bound then.
    latest: Option<Time>,
}

#[derive(Default)]
pub struct Questions {
    unanswered: VecDeque<Asked>,
    floors: VecDeque<(Question, Time)>,
    trip: Duration,
    excess: Duration,
}

impl Questions {
    pub fn note_asked(&mut self, at: Duration, question: Question, latest: Option<Time>) {
        remember(&mut self.unanswered, Asked { question, at, latest });
    }

    /// Two machines have answered this question, and so all before it.
    pub fn note_answered(&mut self, now: Duration, question: Question, floor: Time) {
        while let Some(asked) = self.unanswered.pop_front_if(|it| it.question <= question) {
            self.trip = now.saturating_sub(asked.at);
            self.excess = floor.since(asked.latest.unwrap_or(floor));
        }
        remember(&mut self.floors, (question, floor));
    }

    /// How long the last answer took.
    pub fn trip(&self) -> Duration {
        self.trip
    }

    /// How far the last floor was above this node's `latest` as its question left.
    pub fn excess(&self) -> Duration {
        self.excess
    }

    /// This node's `latest` as an unanswered question left.
    pub fn latest_when_asked(&self, question: Question) -> Option<Time> {
        self.unanswered.iter().find(|it| it.question >= question)?.latest
    }

    /// Absent until the question is answered.
    pub fn floor_of(&self, question: Question) -> Option<Time> {
        Some(self.floors.get(self.floors.partition_point(|it| it.0 < question))?.1)
    }
}

fn remember<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == REMEMBERED {
        queue.pop_front();
    }
    queue.push_back(item);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_that_was_skipped_or_is_forgotten_gets_the_floor_of_a_later_one() {
        let mut questions = Questions::default();
        for question in (2..=4000).step_by(2) {
            questions.note_answered(Duration::ZERO, question, Time::from_nanos(question));
        }
        let floors = [1, 3999, 4000, 4001].map(|it| questions.floor_of(it).map(Time::nanos));
        assert_eq!(floors, [Some(1954), Some(4000), Some(4000), None]);
    }
}
