//! The answered writes that a client would send again if it gave up now.
//!
//! A library that times out sends its whole pipeline again, with the writes that were answered. And a reply that a hold
//! has delayed may reach the socket just after the timeout. So a write is not done with when it is answered, but when
//! its client sends something new.

use std::collections::VecDeque;
use std::time::Duration;

use crate::node::retries::{Likeness, NOTED_MAX};
use crate::timing::ANSWER_WITHIN;

#[derive(Default)]
pub struct Exchange {
    /// Each with the time of its answer.
    writes: VecDeque<(Duration, Likeness)>,
    /// When a command of it that had been held was last answered.
    late_reply: Option<Duration>,
    /// When it last had a pop or a removal.
    last_take: Option<Duration>,
}

impl Exchange {
    pub fn note_late_reply(&mut self, now: Duration) {
        self.late_reply = Some(now);
    }

    /// A pipeline with a take runs whole if it is sent again. Its library would raise the error of a refused copy, and
    /// discard the job that came with it.
    pub fn note_take(&mut self, now: Duration) {
        self.last_take = Some(now);
    }

    pub fn write_count(&self) -> usize {
        self.writes.len()
    }

    pub fn must_run_whole(&self) -> bool {
        self.last_take.is_some()
    }

    pub fn note_write(&mut self, now: Duration, write: Likeness) {
        if self.writes.len() < NOTED_MAX {
            self.writes.push_back((now, write));
        }
    }

    /// Input that finds the connection busy may be the rest of a long pipeline.
    #[inline]
    pub fn note_input(&mut self, arrived: Duration, is_idle: bool) {
        let read_by = if is_idle { arrived } else { arrived.saturating_sub(ANSWER_WITHIN) };
        while self.writes.pop_front_if(|(answered, _)| *answered <= read_by).is_some() {}
        self.late_reply.take_if(|answered| *answered <= read_by);
        self.last_take.take_if(|answered| *answered <= read_by);
        if self.writes.is_empty() {
            self.writes.shrink_to(16);
        }
    }

    pub fn was_held(&self) -> bool {
        self.late_reply.is_some()
    }

    /// Whether a client that hangs up now may have timed out before its last reply.
    pub fn may_be_unread(&self, now: Duration) -> bool {
        !self.writes.is_empty() && self.late_reply.is_some_and(|at| now < at + ANSWER_WITHIN)
    }

    /// Takes out the chosen writes, if their copies may be refused.
    pub fn take(&mut self, is_chosen: impl Fn(Likeness) -> bool) -> Vec<Likeness> {
        if self.must_run_whole() {
            self.writes.clear();
        }
        let chosen = self.writes.iter().map(|it| it.1).filter(|&it| is_chosen(it)).collect();
        self.writes.retain(|it| !is_chosen(it.1));
        chosen
    }
}
