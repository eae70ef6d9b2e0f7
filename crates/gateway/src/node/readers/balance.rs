//! Decides how many reading gateways the load needs, and which gateway should pass connections on.
//!
//! It goes by the share of the time that each thread is busy. One that shares its core is full with less CPU time, and
//! another thread may find a core that is free. But one that serves few reads is slow only because its machine is starved.
//! More threads would wait for the same cores, and each would send its own packets.

use std::time::Duration;

use wire::GatewayId;

/// A gateway needs help above this. A busier one makes larger batches, so it still has room, but its reads wait longer.
const BUSY: f32 = 0.78;
/// Above this the load may be any multiple of what they serve, so their number doubles.
const FULL: f32 = 0.92;
/// One retires if the others would stay below this, and that has been so for a while.
const EASY: f32 = 0.7;
const CALM: Duration = Duration::from_secs(2);
/// With fewer plain reads in a second, a reading gateway would have nothing to take over.
const READS_MIN: f32 = 5000.0;
/// Below this many in a second, the wait for a core does not count. A quarter of a core serves them, even one by one.
const READS_MIN_FOR_WAITS: f32 = 15_000.0;
/// The first gateway counts as busier by this, so that it has time left for writes and pops.
const KEPT_FOR_WRITES: f32 = 0.3;
/// Connections are passed on only between gateways that differ by this.
const UNEVEN: f32 = 0.25;
/// The reports show the effect of a change only after this long.
const SETTLING: Duration = Duration::from_millis(110);

/// How a gateway's thread has spent some time.
#[derive(Clone, Copy)]
pub struct ThreadTime {
    pub period: Duration,
    pub worked: Duration,
    /// This has any wait for a core in the middle of a turn.
    pub in_turns: Duration,
}

impl ThreadTime {
    /// The share of it in which the thread counts as busy, if it has taken so many plain reads meanwhile.
    pub(crate) fn busy(self, reads: u64) -> f32 {
        let has_many = reads as f32 >= READS_MIN_FOR_WAITS * self.period.as_secs_f32();
        let busy = if has_many { self.in_turns.max(self.worked) } else { self.worked };
        busy.div_duration_f32(self.period)
    }
}

#[derive(Debug, PartialEq)]
pub enum Change {
    Start(usize),
    Retire(GatewayId),
    Shed { from: GatewayId, share: f32, to: GatewayId },
}

/// The node as it is now.
pub struct Reading<'a> {
    pub first: f32,
    /// The first gateway's plain reads in a second.
    pub reads: f32,
    /// Each reading gateway, and how busy it is.
    pub readers: &'a [(GatewayId, f32)],
    /// How many connections they have.
    pub lent: usize,
    pub most: usize,
}

#[derive(Default)]
pub struct Balance {
    settled_at: Duration,
    was_busy: bool,
    easy_since: Option<Duration>,
}

impl Balance {
    pub fn note_change(&mut self, now: Duration) {
        *self = Balance { settled_at: now + SETTLING, ..Balance::default() };
    }

    pub fn review(&mut self, now: Duration, reading: Reading) -> Option<Change> {
        if now < self.settled_at {
            return None;
        }
        let change = self.choose(now, reading)?;
        self.note_change(now);
        Some(change)
    }

    fn choose(&mut self, now: Duration, reading: Reading) -> Option<Change> {
        let Reading { first, reads, readers, lent, most } = reading;
        let (count, total) = (readers.len(), readers.iter().map(|it| it.1).sum::<f32>());
        let mean = total / count.max(1) as f32;
        let is_busy = match count {
            0 => first > BUSY && reads > READS_MIN,
            _ => mean > BUSY && lent > count,
        };
        let stays_busy = std::mem::replace(&mut self.was_busy, is_busy) && is_busy;
        if count < most && (stays_busy || is_busy && mean > FULL) {
            let wanted =
                if mean.max(first * f32::from(count == 0)) > FULL { count.max(2) } else { 1 };
            return Some(Change::Start(wanted.min(most - count)));
        }
        let &(last, _) = readers.last()?;
        let is_easy =
            if count == 1 { first + total < EASY } else { total < EASY * (count - 1) as f32 };
        self.easy_since = is_easy.then(|| self.easy_since.unwrap_or(now));
        if count > most || self.easy_since.is_some_and(|since| now >= since + CALM) {
            return Some(Change::Retire(last));
        }
        // The first gateway keeps reads only if there can be no more reading gateways.
        let first = (count == most).then_some((GatewayId::FIRST, first + KEPT_FOR_WRITES));
        let all = || readers.iter().copied().chain(first);
        let (from, high) = all().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let (to, low) = all().min_by(|a, b| a.1.total_cmp(&b.1))?;
        let share = (high - low) / 2.0 / high;
        (high > BUSY && high - low > UNEVEN).then_some(Change::Shed { from, share, to })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first change within five seconds on a node that may have four reading gateways, and after how many milliseconds.
    fn change(first: f32, reads: f32, readers: &[f32]) -> Option<(u64, Change)> {
        let readers = Vec::from_iter((1..).map(GatewayId).zip(readers.iter().copied()));
        let mut balance = Balance::default();
        (0..5000).step_by(50).find_map(|millis| {
            let reading = Reading { first, reads, readers: &readers, lent: 100, most: 4 };
            Some((millis, balance.review(Duration::from_millis(millis), reading)?))
        })
    }

    #[test]
    fn readers_start_only_for_reads_that_fill_a_thread() {
        assert_eq!([change(0.6, 40e3, &[]), change(1.0, 100.0, &[])], [None, None]);
        assert_eq!(change(0.8, 60e3, &[]), Some((50, Change::Start(1))));
        assert_eq!(change(1.0, 60e3, &[]), Some((50, Change::Start(2))));
        assert_eq!(change(0.1, 0.0, &[1.0, 1.0]), Some((0, Change::Start(2))));
        assert_eq!(change(0.1, 0.0, &[1.0, 1.0, 1.0]), Some((0, Change::Start(1))));
    }

    #[test]
    fn a_gateway_that_is_only_starved_gets_no_readers() {
        let [period, worked, in_turns] = [1000, 400, 990].map(Duration::from_millis);
        let starts = |reads| {
            let busy = ThreadTime { period, worked, in_turns }.busy(reads);
            change(busy, reads as f32, &[]).is_some()
        };
        assert_eq!([8000, 25_000].map(starts), [false, true]);
    }

    #[test]
    fn one_retires_once_the_others_could_do_its_work() {
        assert_eq!([change(0.3, 0.0, &[0.6, 0.6]), change(0.3, 0.0, &[0.5])], [None, None]);
        assert_eq!(change(0.3, 0.0, &[0.3, 0.3]), Some((2000, Change::Retire(GatewayId(2)))));
        assert_eq!(change(0.1, 0.0, &[0.3]), Some((2000, Change::Retire(GatewayId(1)))));
    }

    #[test]
    fn the_busiest_passes_connections_on_and_the_first_takes_some_last() {
        let shed = |first, readers: &[f32]| match change(first, 0.0, readers) {
            Some((_, Change::Shed { from, to, .. })) => Some((from.0, to.0)),
            _ => None,
        };
        assert_eq!(shed(0.0, &[0.5, 1.0]), Some((2, 1)));
        assert_eq!(
            [0.1, 0.6, 1.0].map(|it| shed(it, &[1.0; 4])),
            [Some((4, 0)), None, Some((0, 1))]
        );
    }
}
