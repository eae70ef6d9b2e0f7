//! What a replica has said about the keys whose time is up.
//!
//! Such a key ends about a commit later, and a write that came meanwhile must not find it. The gateway does not know
//! which keys they are, so it asks to be told when all have ended. The times here are of its own monotonic clock.

use std::time::Duration;

use wire::{AwaitLives, Request};

#[derive(Default)]
pub struct Endings {
    /// Every key has ended whose time was up at this time.
    known: Option<Duration>,
    /// The earliest time beyond that for which a write waits, and whether the replica has been asked about it.
    wanted: Option<Duration>,
    is_asked: bool,
}

impl Endings {
    #[inline]
    pub fn cover(&self, time: Duration) -> bool {
        Some(time) <= self.known
    }

    pub fn are_awaited(&self) -> bool {
        self.wanted.is_some()
    }

    pub fn want(&mut self, time: Duration) {
        if self.wanted.is_none_or(|wanted| time < wanted) {
            (self.wanted, self.is_asked) = (Some(time), false);
        }
    }

    pub fn question(&mut self, now: Duration) -> Option<Request> {
        let wanted = self.wanted.filter(|_| !std::mem::replace(&mut self.is_asked, true))?;
        let [over_at, asked_at] = [wanted, now].map(|it| it.as_nanos() as u64);
        Some(Request::AwaitLives(AwaitLives { over_at, asked_at }))
    }

    /// A write that this does not cover must want its time anew.
    pub fn note(&mut self, now: Duration, nanos: u64) {
        self.known = self.known.max(Some(Duration::from_nanos(nanos).min(now)));
        self.wanted = None;
    }

    /// No replica can be asked. The writes that wait must want their times anew.
    pub fn give_up(&mut self) {
        self.wanted = None;
    }

    /// The question may have been lost with its link.
    pub fn ask_again(&mut self) {
        self.is_asked = false;
    }
}
