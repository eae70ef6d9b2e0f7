//! How many reads of one connection may be out at once, and how those that went stale are repeated.
//!
//! Reads that run side by side come back as of different times, and must look as if they ran in
//! turn. Asking again for "this time or later" does not settle that: keys that are written all the
//! time would come back newer each round, and make each other stale for ever. So the repeats all
//! *aim* at one time, a little ahead of what the shards have applied, and each replica answers as
//! it passes that time. A connection with a backlog would then ask everything twice, so until it has
//! worked that off, its reads are aimed from the start.

use std::time::Duration;

use wire::{Time, span};

const FIRST: usize = 16;
const READS: usize = 256;
const BYTES: usize = 8 << 20;

/// An aim must lie beyond where the replicas will be when they hear of it, and costs that wait.
const LEAD_MIN: Duration = Duration::from_millis(2);
const LEAD_MAX: Duration = Duration::from_millis(256);
/// While no aim is missed.
const LEAD_HALVES_IN: Duration = Duration::from_secs(1);

pub struct ReadWindow {
    size: usize,
    /// As of the last miss.
    lead: Duration,
    missed: Duration,
    /// The last aim, or zero if nothing has been repeated since the connection was idle.
    aim: Time,
    /// That of the last repeat.
    repeat_aim: Time,
    /// The entries that were out at the last repeat end here. Any of them may yet be repeated with
    /// a later aim, which would make stale whatever was sent behind them meanwhile.
    unsettled_below: u64,
}

impl ReadWindow {
    pub const NEW: ReadWindow = ReadWindow {
        size: FIRST,
        lead: LEAD_MIN,
        missed: Duration::ZERO,
        aim: 0,
        repeat_aim: 0,
        unsettled_below: 0,
    };

    pub fn has_room(&self, head: u64, in_flight: usize) -> bool {
        in_flight < self.size && (in_flight == 0 || head >= self.unsettled_below)
    }

    /// A read has been answered to the client.
    pub fn widen(&mut self) {
        self.size = (self.size + 1).min(READS);
    }

    /// So that a pipeline of large values cannot flood a link that all share.
    pub fn observe(&mut self, reply_bytes: usize) {
        if self.size * reply_bytes > BYTES {
            self.size = (BYTES / reply_bytes).max(1);
        }
    }

    /// The connection has nothing left to answer.
    pub fn rest(&mut self) {
        self.aim = 0;
    }

    /// The aim for a new read, or zero for none. `latest` is the newest time known.
    pub fn first_aim(&mut self, now: Duration, latest: Time) -> Time {
        if self.aim == 0 { 0 } else { self.next_aim(now, latest) }
    }

    /// A read that had `old_aim` is stale, since it must hold at `needed`.
    pub fn note_stale(&mut self, now: Duration, old_aim: Time, needed: Time) {
        // An aim from before the last repeat says nothing of the present lead.
        if old_aim > 0 && old_aim >= self.repeat_aim && needed > old_aim {
            let lead = self.lead_at(now) * 2;
            if lead > LEAD_MAX {
                // Repeats may be in vain for now, so there had better be few.
                self.size = self.size.min(FIRST.max(self.size / 2));
            }
            (self.lead, self.missed) = (lead.min(LEAD_MAX), now);
        }
    }

    /// The aim for a repeat, while the entries up to `sent_below` are out.
    pub fn repeat_aim(&mut self, now: Duration, latest: Time, sent_below: u64) -> Time {
        (self.repeat_aim, self.unsettled_below) = (self.next_aim(now, latest), sent_below);
        self.repeat_aim
    }

    fn next_aim(&mut self, now: Duration, latest: Time) -> Time {
        self.aim = self.aim.max(latest.saturating_add(span(self.lead_at(now))));
        self.aim
    }

    fn lead_at(&self, now: Duration) -> Duration {
        let halvings = now.saturating_sub(self.missed).div_duration_f64(LEAD_HALVES_IN);
        self.lead.mul_f64((-halvings).exp2()).max(LEAD_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(5);

    #[test]
    fn the_lead_grows_only_when_a_replica_had_passed_an_aim_that_was_made_with_it() {
        let mut window = ReadWindow::NEW;
        let mut lead = |old_aim, needed| {
            window.note_stale(NOW, old_aim, needed);
            window.repeat_aim(NOW, 0, 8)
        };
        let first = lead(0, 1);
        assert_eq!(first, span(LEAD_MIN), "it was never aimed");
        assert_eq!(lead(first, first), first, "a replica gave the aim up");
        assert_eq!(lead(first, first + 1), first * 2);
        assert_eq!(lead(first, first + 1), first * 2, "it was aimed with the shorter lead");
        assert_eq!(window.lead_at(NOW + LEAD_HALVES_IN), LEAD_MIN);
    }

    #[test]
    fn reads_are_aimed_from_the_start_only_between_a_repeat_and_a_rest() {
        let mut window = ReadWindow::NEW;
        assert_eq!(window.first_aim(NOW, 1), 0);
        let repeat = window.repeat_aim(NOW, 1, 8);
        assert!(!window.has_room(7, 1) && window.has_room(8, 1));
        assert_eq!(window.first_aim(NOW, 2), repeat + 1);
        window.rest();
        assert_eq!(window.first_aim(NOW, 3), 0);
    }
}
