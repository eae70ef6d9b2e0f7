//! Spaces out small packets on a link that is slow, so that more messages share each.
//!
//! A gateway whose clients do not pipeline has a turn for almost every command, and would send a packet or two in each. That
//! fills a network on which packets are dear, and then delays heartbeats too. So where answers are slow, only a few packets
//! leave in the time that one takes. The longer the queues, the fewer are sent.

use std::time::Duration;

use crate::config::Rule;

/// An answer that takes no longer than this has met no queue to speak of.
pub const PROMPT: Duration = Duration::from_millis(2);
/// A message then waits for an eighth of a trip on average.
const PACKETS_PER_TRIP: u32 = 4;
const GAP_MAX: Duration = Duration::from_millis(25);
const GAP_FOR_QUEUES_MAX: Duration = Duration::from_millis(60);

/// The time between two packets of reads, where a `trip` would take the `least` time but for queues. Waiting here is better
/// than in those, since it holds up no heartbeat. On average a read then waits as long in both places.
pub fn gap_for_queues(trip: Duration, least: Duration) -> Duration {
    GAP_FOR_QUEUES_MAX.min(trip.saturating_sub(least) * 2)
}

/// The messages have rising numbers. An answer to any shows that those before it have arrived.
#[derive(Default)]
pub struct Spacing {
    /// The first message of the last packet and when that left, until it is known to have arrived.
    last: Option<(u64, Duration)>,
    /// The same for the packet that is being timed.
    timed: Option<(u64, Duration)>,
    /// The last few trips. Only a delay that all have had is a queue, and not a stall.
    trips: [Duration; 4],
}

impl Spacing {
    pub fn note_sent(&mut self, now: Duration, number: u64) {
        if self.last.is_none_or(|(_, sent)| sent < now) {
            self.last = Some((number, now));
            self.timed.get_or_insert((number, now));
        }
    }

    pub fn note_answer(&mut self, now: Duration, number: u64) {
        self.last.take_if(|it| it.0 <= number);
        if let Some((_, sent)) = self.timed.take_if(|it| it.0 <= number) {
            self.trips.rotate_right(1);
            self.trips[0] = now.saturating_sub(sent);
        }
    }

    /// When a packet left that has had no answer, nor has any behind it.
    pub fn unanswered_since(&self) -> Option<Duration> {
        self.timed.map(|it| it.1)
    }

    /// How long answers take, if they are slow.
    #[inline]
    pub fn slow_trip(&self) -> Option<Duration> {
        self.trips.into_iter().min().filter(|&it| it > PROMPT && Rule::SlowLinksAreSpaced.is_kept())
    }

    /// The same by the last two trips, of which one may be under way. That shows a growing queue sooner.
    pub fn present_trip(&self, now: Duration) -> Option<Duration> {
        let under_way = self.timed.map_or(Duration::ZERO, |it| now.saturating_sub(it.1));
        self.slow_trip().map(|_| self.trips[0].min(self.trips[1].max(under_way)))
    }

    /// When the next packet may leave, if not now. What is sent in one turn leaves together.
    #[inline]
    pub fn wait(&self, now: Duration) -> Option<Duration> {
        self.wait_for_queue(now, Duration::MAX)
    }

    /// The same for reads, which also wait [for the queues](gap_for_queues).
    #[inline]
    pub fn wait_for_queue(&self, now: Duration, least: Duration) -> Option<Duration> {
        let ((_, sent), trip) = (self.last.filter(|it| it.1 < now)?, self.slow_trip()?);
        let gap = GAP_MAX.min(trip / PACKETS_PER_TRIP);
        Some(sent + gap.max(gap_for_queues(trip, least))).filter(|&due| now < due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After answers that took so many milliseconds, those from one more packet to the next.
    fn gap_after(trips: [u64; 4]) -> Option<u128> {
        let (mut spacing, mut now) = (Spacing::default(), Duration::ZERO);
        for (number, trip) in (1..).zip(trips) {
            spacing.note_sent(now, number);
            now += Duration::from_millis(trip);
            spacing.note_answer(now, number);
        }
        assert_eq!(spacing.wait(now), None, "with nothing under way, a packet leaves at once");
        spacing.note_sent(now, 9);
        assert_eq!(spacing.wait(now), None, "and takes along the rest of its turn");
        spacing.wait(now + Duration::from_nanos(1)).map(|due| (due - now).as_millis())
    }

    #[test]
    fn only_a_standing_delay_spaces_packets_out() {
        assert_eq!(gap_after([20, 12, 16, 300]), Some(3));
        assert_eq!(gap_after([900; 4]), Some(GAP_MAX.as_millis()));
        assert_eq!(gap_after([1, 300, 300, 300]), None);
    }
}
