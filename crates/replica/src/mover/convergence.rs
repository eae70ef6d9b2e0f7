//! Judges from the passes of a copy whether the last one would be short, and brakes the writers
//! until it would.
//!
//! A pass carries what was written during the one before. If long passes stop shrinking, the writes
//! outrun the copy. The brake then limits what each connection may write to the slots that fill the
//! passes. It tightens for as long as that does not help, and in the end it stops those writes. So the
//! passes become short even if a small command makes a large value, as `COPY` does.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{Database, SlotSet};
use wire::Brake;

use super::driver::GIVE_EVERY;
use machine::export::PARCEL_BYTES;

use super::window::QUEUEING;

/// The first brake allows a quarter of the copy's own rate, and each further one a quarter of the last.
/// Below this many bytes a second, it allows nothing.
const LEAST_RATE: u64 = 256;

/// How much later than the passes before it *take* may come, at first and at most.
const FIRST_SLACK: Duration = Duration::from_millis(75);
const MOST_SLACK: Duration = Duration::from_secs(5);

/// A pass that the taker has applied.
pub struct Finished {
    pub bytes_by_slot: BTreeMap<u16, usize>,
    pub took: Duration,
    /// How long a parcel takes when nothing queues.
    pub quickest: Duration,
    /// It ended with *take*, which came too late.
    pub was_declined: bool,
}

pub struct Convergence {
    /// How long the latest pass took, if it was short.
    short_pass: Option<Duration>,
    /// The bytes of the latest long pass since the brake was last tightened.
    long_pass: Option<usize>,
    /// After a short pass, *give* gets its chance before the brake is tightened.
    grace_ends: Option<Duration>,
    slack: Duration,
    brake: Option<Brake>,
}

impl Default for Convergence {
    fn default() -> Convergence {
        Convergence {
            short_pass: None,
            long_pass: None,
            grace_ends: None,
            slack: FIRST_SLACK,
            brake: None,
        }
    }
}

/// Whether a pass takes little more than one commit. No brake could shorten a single parcel.
pub fn is_short(bytes: usize, took: Duration, quickest: Duration) -> bool {
    bytes <= PARCEL_BYTES || took <= quickest + QUEUEING
}

/// What the last pass needs to dismiss waiters with so many places in lines, and to carry those. No earlier pass shows it.
pub fn time_for_places(places: usize) -> Duration {
    Duration::from_micros(10 * places as u64).min(MOST_SLACK)
}

impl Convergence {
    pub fn brake(&self) -> Option<&Brake> {
        self.brake.as_ref()
    }

    /// The time to allow from *give* to *take*, if the passes are short. `lag` is how long after its
    /// order time this replica could act on *give*.
    pub fn allowance(&self, lag: Duration) -> Option<Duration> {
        self.short_pass.map(|took| took.max(lag) + self.slack)
    }

    pub fn note(&mut self, now: Duration, pass: Finished) {
        let bytes = pass.bytes_by_slot.values().sum();
        if is_short(bytes, pass.took, pass.quickest) {
            self.short_pass = Some(pass.took.min(pass.quickest + QUEUEING));
            self.grace_ends.get_or_insert(now + GIVE_EVERY * 3 / 2);
            // The writers are not to blame, so only more time lets the move end.
            if pass.was_declined {
                self.slack = (self.slack * 2).min(MOST_SLACK);
            }
            return;
        }
        self.short_pass = None;
        let is_shrinking = self.long_pass.replace(bytes).is_none_or(|last| bytes <= last / 4 * 3);
        if !is_shrinking && self.grace_ends.is_none_or(|end| now >= end) {
            let copy_rate = (bytes as f64 / pass.took.as_secs_f64()) as u64;
            self.tighten(heavy_slots(pass.bytes_by_slot), copy_rate);
            // The next pass carries what was written before the brake, so it is not judged.
            (self.long_pass, self.grace_ends) = (None, None);
        }
    }

    fn tighten(&mut self, slots: SlotSet, copy_rate: u64) {
        let last = self.brake.take();
        let last = last.unwrap_or(Brake { slots: SlotSet::default(), bytes_per_second: copy_rate });
        let rate = last.bytes_per_second / 4;
        let bytes_per_second = if rate < LEAST_RATE { 0 } else { rate };
        self.brake = Some(Brake { slots: slots.union(&last.slots), bytes_per_second });
    }
}

/// All slots but the lightest, which together would make a short pass.
fn heavy_slots(bytes_by_slot: BTreeMap<u16, usize>) -> SlotSet {
    let mut slots = Vec::from_iter(bytes_by_slot);
    slots.sort_by_key(|&(_, bytes)| bytes);
    let mut total = 0;
    let heavy = slots.into_iter().filter(|(_, bytes)| {
        total += bytes;
        total > PARCEL_BYTES / 2
    });
    // Gateways route all of an undivided database by its first slot.
    let routed = |(slot, _)| match Database::of_slot(slot) {
        database if database.is_undivided() => database.slots().start,
        _ => slot,
    };
    SlotSet::from_iter(heavy.map(routed))
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMIT: Duration = Duration::from_millis(150);

    /// Slot 1 has the bytes, and slot 2 a few. The links carry 5 MB a second.
    fn pass(bytes: usize, was_declined: bool) -> Finished {
        let took = COMMIT + Duration::from_micros(bytes as u64 / 5);
        let bytes_by_slot = [(1, bytes), (2, 100)].into();
        Finished { bytes_by_slot, took, quickest: COMMIT, was_declined }
    }

    #[test]
    fn passes_that_shrink_need_no_brake() {
        let mut convergence = Convergence::default();
        for megabytes in [64, 40, 16, 8, 2, 1] {
            convergence.note(Duration::ZERO, pass(megabytes << 20, false));
            assert_eq!((convergence.brake(), convergence.allowance(COMMIT)), (None, None));
        }
        convergence.note(Duration::ZERO, pass(200 << 10, false));
        assert!(convergence.allowance(COMMIT).is_some());
    }

    #[test]
    fn a_slot_that_keeps_making_long_passes_is_stopped_even_if_short_ones_come_between() {
        let mut convergence = Convergence::default();
        for second in 0..60 {
            let bytes = [15 << 20, 0][second as usize % 2];
            convergence.note(Duration::from_secs(second), pass(bytes, false));
        }
        let stop = Brake { slots: SlotSet::from(1..2), bytes_per_second: 0 };
        assert_eq!(convergence.brake(), Some(&stop));
    }

    #[test]
    fn only_a_short_pass_that_comes_too_late_earns_more_time() {
        let allowance_after = |bytes| {
            let mut convergence = Convergence::default();
            convergence.note(Duration::ZERO, pass(bytes, true));
            convergence.note(Duration::ZERO, pass(0, false));
            convergence.allowance(COMMIT).unwrap() - COMMIT
        };
        assert_eq!([15 << 20, 0].map(allowance_after), [FIRST_SLACK, 2 * FIRST_SLACK]);
    }
}
