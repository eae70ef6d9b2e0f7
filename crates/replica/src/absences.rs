//! Finds the attached gateways that have gone, so that the shard passes over their waiters.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::ABSENT_AFTER;

const REVIEW_EVERY: Duration = ABSENT_AFTER.checked_div(10).unwrap();

#[derive(Default)]
pub struct Absences {
    /// Each attached session that has waiters, and when it was last heard. That is `None` once it has been reported.
    heard: BTreeMap<u64, Option<Duration>>,
    unreported: Vec<u64>,
    last_review: Duration,
}

impl Absences {
    pub fn note_request(&mut self, now: Duration, session: u64) {
        if let Some(heard) = self.heard.get_mut(&session) {
            *heard = Some(now);
        }
        self.unreported.retain(|it| *it != session);
    }

    /// It is reported even if it has no waiters, since its last batches may yet park some.
    pub fn note_hang_up(&mut self, session: u64) {
        self.unreported.push(session);
    }

    /// `waiting` are the attached sessions that have waiters. Heartbeats give the replica enough turns to call this.
    pub fn review(&mut self, now: Duration, waiting: impl Iterator<Item = u64>) {
        if now < self.last_review + REVIEW_EVERY {
            return;
        }
        // A replica that has not run cannot have heard anyone.
        let has_stalled = now >= std::mem::replace(&mut self.last_review, now) + ABSENT_AFTER / 2;
        let before = std::mem::take(&mut self.heard);
        for session in waiting {
            let heard = before.get(&session).copied().unwrap_or(Some(now));
            let mut heard = heard.map(|at| if has_stalled { now } else { at });
            if heard.take_if(|at| now >= *at + ABSENT_AFTER).is_some() {
                self.unreported.push(session);
            }
            self.heard.insert(session, heard);
        }
    }

    pub fn has_news(&self) -> bool {
        !self.unreported.is_empty()
    }

    pub fn take_news(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.unreported)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reviews sessions 1 and 2 at these times, of which only 2 speaks.
    fn reported(millis: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let mut absences = Absences::default();
        for now in millis.into_iter().map(Duration::from_millis) {
            absences.review(now, [1, 2].into_iter());
            absences.note_request(now, 2);
        }
        absences.take_news()
    }

    #[test]
    fn a_silent_session_is_reported_once() {
        assert_eq!(reported((1000..1190).step_by(25)), [0; 0]);
        assert_eq!(reported((1000..2000).step_by(25)), [1]);
    }

    #[test]
    fn the_replicas_own_stall_is_nobodys_silence() {
        assert_eq!(reported([1000, 1025, 1600, 1625]), [0; 0]);
    }
}
