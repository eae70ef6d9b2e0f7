//! Keeps a failed write from leaving a hole in its pipeline.
//!
//! The protocol does not mark where a pipeline ends, so its end is taken to be a pause in the
//! input. From a failure until such a pause, the connection's writes to the same slot are refused.
//! The error itself waits for the pause, so a client that sends again on reading it is not caught.

use std::time::Duration;

use rustc_hash::FxHashSet;
use wire::WHOLE_SHARD;

use super::Client;
use super::entry::{Entry, Failure};

/// Silence that counts as the end of a pipeline.
pub const PAUSE: Duration = Duration::from_millis(20);

/// For a connection that never pauses: how long the error waits, and how long the cut outlasts it.
pub const HOLD_ERROR_FOR: Duration = Duration::from_millis(40);
const OUTLAST_ERROR_BY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Cut {
    failed: FxHashSet<u32>,
    /// Slots where a write was refused for lack of memory. Pops and deletes must still pass.
    full: FxHashSet<u32>,
    /// The first entry that failed. Those before it are not affected.
    first: Option<u64>,
    /// The last entry that failed, if only because another had.
    last: u64,
    /// The last entry that failed for a reason of its own, when, and when the client was told.
    cause: u64,
    began: Duration,
    reported: Option<Duration>,
    /// A place in the output that is at or past that error.
    cause_ends_at: Option<u64>,
    /// Once the pipeline has ended, the first entry that is not affected.
    end: Option<u64>,
    /// It has lasted as long as a cut may.
    is_old: bool,
    /// When the node last went back to reading a socket that it had left alone.
    pub resumed: Duration,
}

impl Cut {
    pub fn begin(&mut self, number: u64, now: Duration) {
        (self.cause, self.began) = (self.cause.max(number), now);
        (self.cause_ends_at, self.reported, self.end, self.is_old) = (None, None, None, false);
    }

    pub fn add(&mut self, number: u64, slots: &[u32], failure: Failure) {
        self.first = Some(self.first.map_or(number, |first| first.min(number)));
        self.last = self.last.max(number);
        // What arrives before this error has left must be refused in its turn.
        self.end.take_if(|_| !self.is_old);
        let refused = if failure == Failure::Full { &mut self.full } else { &mut self.failed };
        refused.extend(slots);
    }

    pub fn is_open(&self) -> bool {
        self.end.is_none()
    }

    /// Why the entry must be refused, if it must.
    pub fn stops(&self, number: u64, entry: &Entry) -> Option<Failure> {
        if Some(number) < self.first || self.end.is_some_and(|end| number >= end) {
            return None;
        }
        let overlaps = |slots: &FxHashSet<u32>| {
            let is_hit =
                |slot: &u32| *slot == WHOLE_SHARD && !slots.is_empty() || slots.contains(slot);
            entry.slots.iter().any(|slot| is_hit(slot) || slots.contains(&WHOLE_SHARD))
        };
        if overlaps(&self.failed) {
            Some(Failure::BehindCut)
        } else {
            (entry.grows && overlaps(&self.full)).then_some(Failure::Full)
        }
    }
}

impl Client {
    /// Whether the head is the error that must wait for a pause.
    pub(super) fn holds_failure_back(&self, now: Duration) -> bool {
        self.cut.as_ref().is_some_and(|cut| {
            cut.cause == self.head && now < cut.began + HOLD_ERROR_FOR && !self.has_paused(now)
        })
    }

    pub(super) fn review_cut(&mut self, now: Duration) {
        let (has_paused, tail) = (self.has_paused(now), self.tail());
        let Some(cut) = self.cut.as_mut().filter(|cut| cut.cause < self.head) else { return };
        // An error that is still in the output has not left: the node may be about to freeze.
        let (written, unwritten) = (self.output.written(), self.output.unwritten().len() as u64);
        if written < *cut.cause_ends_at.get_or_insert(written + unwritten) {
            return;
        }
        cut.is_old = now >= *cut.reported.get_or_insert(now) + OUTLAST_ERROR_BY;
        // What waits in the input or in the socket may have arrived before the error left.
        let has_backlog = self.is_parsing_blocked || now < cut.resumed + PAUSE;
        // A client that is in the middle of a command, or is not taking its replies, may be sending
        // one long pipeline and know nothing of the error.
        let may_know = unwritten == 0 && self.input.is_empty();
        if may_know && (has_paused && cut.last < self.head || cut.is_old && !has_backlog) {
            cut.end.get_or_insert(tail);
        }
        self.cut.take_if(|cut| cut.end.is_some_and(|end| end <= self.head));
    }

    /// Ends the cut as its errors leave, so that the client's next command passes. But if the node
    /// froze after it last `looked`, more of the pipeline may be waiting in the socket.
    pub fn review_cut_after_write(&mut self, looked: Duration, now: Duration) {
        if self.cut.is_some() && now > looked + PAUSE {
            self.last_input = now;
        }
        self.review_cut(looked);
    }

    pub(super) fn has_paused(&self, now: Duration) -> bool {
        now >= self.last_input + PAUSE && self.input.is_empty() && self.deferred.is_none()
    }
}
