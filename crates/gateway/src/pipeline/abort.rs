//! Keeps a failed write from leaving a hole in its pipeline, by refusing the writes behind it.
//!
//! The protocol does not mark where a pipeline ends. So by default its end is taken to be a pause in
//! the input, and until then only writes to the failed slots are refused. The error itself waits for
//! the pause, so that a client which sends again on reading it is not caught. A strict pipeline says
//! where it ends, and until then all its writes are refused.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::failure::Failure;
use super::report::{Report, Traffic};
use crate::plan::Change;

/// Silence that counts as the end of a pipeline.
pub const PAUSE: Duration = Duration::from_millis(20);

/// If the input never pauses, an error waits this long, and the abort outlasts it by this much.
pub const HOLD_ERROR_FOR: Duration = Duration::from_millis(40);
const OUTLAST_ERROR_BY: Duration = Duration::from_secs(1);

/// Input that never pauses has the abort reviewed all the time. A longer gap than this between two
/// reviews may be a jump of the node's clock, which gave the client no time to read its error.
const REVIEW_GAP_MAX: Duration = Duration::from_millis(100);

/// Hash slots, each with the number of its first failed write. `None` stands for all slots.
#[derive(Default)]
struct Slots(FxHashMap<Option<u16>, u64>);

impl Slots {
    fn add(&mut self, slot: Option<u16>, number: u64) {
        let first = self.0.entry(slot).or_insert(number);
        *first = number.min(*first);
    }

    /// Whether a write to this slot has failed, at or before the command with this number.
    fn has_failed_by(&self, slot: Option<u16>, number: u64) -> bool {
        let is_earlier = |first: &u64| *first <= number;
        match slot {
            Some(_) => [slot, None].iter().filter_map(|it| self.0.get(it)).any(is_earlier),
            None => self.0.values().any(is_earlier),
        }
    }
}

pub struct Abort {
    is_strict: bool,
    failed: Slots,
    /// Slots in which a write was refused for lack of memory. Pops and deletes must still pass.
    full: Slots,
    /// The numbers of the first and the last command that failed.
    first: u64,
    last: u64,
    /// The last command that failed for a reason of its own, and not because of this abort.
    cause: u64,
    /// How far the error of that command has got.
    report: Report,
    reviewed_at: Duration,
    /// The time since that error was written that fell in long gaps between reviews.
    skipped: Duration,
    /// Once the pipeline has ended, the number of the first command that is not affected.
    end: Option<u64>,
    /// The commands between that end and a later failure, which has reopened the abort.
    spared: Range<u64>,
}

impl Abort {
    /// Begins with the failure of this write.
    pub fn new(number: u64, change: &Change, failure: Failure, is_strict: bool) -> Abort {
        let mut abort = Abort {
            is_strict,
            failed: Slots::default(),
            full: Slots::default(),
            first: number,
            last: number,
            cause: number,
            report: Report::Queued,
            reviewed_at: Duration::ZERO,
            skipped: Duration::ZERO,
            end: None,
            spared: 0..0,
        };
        abort.add_slot(number, change, failure);
        abort
    }

    pub fn is_cause(&self, number: u64) -> bool {
        self.cause == number
    }

    /// Whether only the passing of time can end it, so that it needs a timer.
    pub fn awaits_pause(&self) -> bool {
        self.end.is_none() && !self.is_strict
    }

    /// Why this write must be refused, if it must.
    pub fn stops(&self, number: u64, change: &Change) -> Option<Failure> {
        let is_past_end = self.end.is_some_and(|end| number >= end);
        if number < self.first || is_past_end || self.spared.contains(&number) {
            None
        } else if self.is_strict {
            Some(Failure::BehindStrictWrite)
        } else if self.failed.has_failed_by(change.slot, number) {
            Some(Failure::BehindFailedWrite)
        } else {
            (change.growth.needs_room() && self.full.has_failed_by(change.slot, number))
                .then_some(Failure::Full)
        }
    }

    /// Another write has failed.
    pub fn note_failure(&mut self, now: Duration, number: u64, change: &Change, failure: Failure) {
        if self.stops(number, change) != Some(failure) {
            self.cause = self.cause.max(number);
            self.report = Report::Queued;
            self.skipped = Duration::ZERO;
        }
        // Whatever arrives before this error has left must be refused in its turn.
        if !self.has_outlasted_error(now)
            && let Some(end) = self.end.take()
        {
            self.spared = end..number;
        }
        self.spared.end = self.spared.end.min(number);
        self.first = self.first.min(number);
        self.last = self.last.max(number);
        self.add_slot(number, change, failure);
    }

    /// Looks for the end of the pipeline. Returns whether no queued command is affected any more.
    pub fn review(&mut self, now: Duration, traffic: &Traffic, head: u64, tail: u64) -> bool {
        if self.report.written_at().is_some() && now > self.reviewed_at + REVIEW_GAP_MAX {
            self.skipped += now - self.reviewed_at;
        }
        self.reviewed_at = now;
        self.report.advance(now, traffic, self.cause < head);
        if self.is_strict || self.report.written_at().is_none() {
            return false;
        }
        // A client that is in the middle of a command, or is not taking its replies, may be sending
        // one long pipeline and know nothing of the error.
        let may_know = traffic.unwritten == 0 && !traffic.has_unparsed;
        let has_ended = traffic.has_paused && self.last < head
            || self.has_outlasted_error(now) && !traffic.has_backlog;
        if may_know && has_ended {
            self.end.get_or_insert(tail);
        }
        self.end.is_some_and(|end| end <= head)
    }

    fn add_slot(&mut self, number: u64, change: &Change, failure: Failure) {
        let slots = if failure == Failure::Full { &mut self.full } else { &mut self.failed };
        slots.add(change.slot, number);
    }

    fn has_outlasted_error(&self, now: Duration) -> bool {
        matches!(self.report, Report::Written { at } if now >= at + self.skipped + OUTLAST_ERROR_BY)
    }
}
