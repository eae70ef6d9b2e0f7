//! How long the input of connections that only read is left to gather, where the region's network is slow.
//!
//! The reads that are taken up together share a question, a read time, and a packet for each shard. With many shards, a
//! link has few reads, so [spacing](super::spacing) alone saves little. So a gateway that forwards reads takes them up only as often
//! as its packets' queues allow: the longer those are, the fewer packets it sends, whatever its load.

use std::time::Duration;

use super::spacing::gap_for_queues;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// Fewer reads in a beat would share too little for their wait.
const READS_MIN: f64 = 8.0;

/// What a gateway has counted since its start.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub reads: u64,
    /// The reads that it has sent to its neighbours' replicas.
    pub forwarded: u64,
}

/// A trip to a witness of the region.
#[derive(Clone, Copy)]
pub struct Trip {
    pub usual: Duration,
    /// With no queue on the way.
    pub least: Duration,
}

#[derive(Default)]
pub struct Beat {
    reviewed: (Duration, Counts),
    trip: Duration,
    length: Duration,
}

impl Beat {
    /// `trip` is absent unless trips have lately been slow. The gateway has links to so many `neighbours`' replicas.
    pub fn review(&mut self, now: Duration, counts: Counts, trip: Option<Trip>, neighbours: usize) {
        let (then, before) = self.reviewed;
        if now < then + REVIEW_EVERY {
            return;
        }
        self.reviewed = (now, counts);
        let Some(Trip { usual, least }) = trip else {
            (self.trip, self.length) = (Duration::ZERO, Duration::ZERO);
            return;
        };
        self.trip = (self.trip + usual) / 2;
        let if_worth = |length: Duration, count: u64, least: f64| {
            (count as f64 * length.div_duration_f64(now - then) >= least).then_some(length)
        };
        let queues = gap_for_queues(self.trip, least);
        // Reads of this node's own replica share only their replies' packets.
        let own = if_worth(queues / 8, counts.reads - before.reads, READS_MIN);
        let to_share = READS_MIN.max(neighbours as f64 / 2.0);
        let shared = if_worth(queues, counts.forwarded - before.forwarded, to_share);
        self.length = own.max(shared).unwrap_or_default();
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    /// How long a trip inside the region takes, or zero if that is not slow.
    pub fn trip(&self) -> Duration {
        self.trip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The beat in milliseconds, with 60 shards, after two seconds of so many reads in each and such trips.
    fn beat(reads: u64, are_forwarded: bool, trip: Option<u64>) -> u128 {
        let (mut beat, millis) = (Beat::default(), Duration::from_millis);
        for step in 1..=20 {
            let reads = reads * step / 10;
            let counts = Counts { reads, forwarded: if are_forwarded { reads } else { 0 } };
            let trip = trip.map(|it| Trip { usual: millis(it), least: millis(4) });
            beat.review(millis(100 * step), counts, trip, 59);
        }
        (beat.length().as_micros() + 500) / 1000
    }

    #[test]
    fn forwarded_reads_gather_for_as_long_as_packets_queue() {
        assert_eq!([4, 20, 900].map(|it| beat(7000, true, Some(it))), [0, 32, 60]);
        assert_eq!(beat(7000, false, Some(20)), 4);
    }

    #[test]
    fn none_gather_on_a_quick_network_or_if_they_are_too_few_to_share_packets() {
        assert_eq!([beat(70_000, true, None), beat(500, true, Some(20))], [0, 0]);
    }
}
