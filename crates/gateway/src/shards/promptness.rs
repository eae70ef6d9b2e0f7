//! How long one [witness](super::witnesses) takes to answer.
//!
//! A starved one may answer every question, and each of them late. Only a comparison with the others shows that.

use std::time::Duration;

use super::questions::Question;
use super::spacing::PROMPT;

#[derive(Clone, Copy, Default)]
pub struct Promptness {
    /// The question that is being timed, and when it left.
    timed: Option<(Question, Duration)>,
    usual: Option<Duration>,
}

impl Promptness {
    pub fn note_asked(&mut self, now: Duration, question: Question) {
        self.timed.get_or_insert((question, now));
    }

    pub fn note_answer(&mut self, now: Duration, question: Question) {
        if let Some((_, asked)) = self.timed.take_if(|it| it.0 <= question) {
            let took = now.saturating_sub(asked);
            self.usual = Some(self.usual.map_or(took, |it| (it + took) / 2));
        }
    }

    /// What an answer is likely to take now. Absent until it has given one.
    pub fn expected(&self, now: Duration) -> Option<Duration> {
        let waited = self.timed.map(|it| now.saturating_sub(it.1));
        self.usual.map(|it| it.max(waited.unwrap_or_default()))
    }

    /// Whether another might do better.
    pub fn is_slow(&self) -> bool {
        self.usual.is_some_and(|it| it > PROMPT)
    }

    /// Whether one that takes so long should be asked in its place.
    pub fn is_outdone_by(&self, now: Duration, quickest: Duration) -> bool {
        self.expected(now).is_none_or(|it| it > quickest * 2 + PROMPT)
    }
}
