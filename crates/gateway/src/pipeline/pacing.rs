//! Lets in the writes that were held through an outage, without crowding out live traffic.
//!
//! Connections book quotas, first come first served. One that waits for its quota sleeps on a timer.
//! A booking is only a place in line. Whether the quota may begin is decided when its time has come, by what has really
//! been let in. So a gateway that is late sends no more at once, and held writes give way as soon as commits queue.

use std::time::Duration;

/// Held writes enter at most this fast after a heal. A larger one counts as several.
const SPACING: Duration = Duration::from_micros(8);
const WRITE_BYTES: usize = 256;

const QUOTA_WRITES: u32 = 512;

/// Quotas may begin this far ahead of their pace.
const BURST: Duration = Duration::from_millis(25);

/// The pace falls with the square of a queue that is longer than this, until the queue is one that live writes cause too.
const HARMLESS_QUEUE: Duration = Duration::from_millis(40);

/// Shared by all connections of a node.
#[derive(Default)]
pub struct Pacer {
    booked_until: Duration,
    /// When the quotas that have begun would all have left, at their pace.
    busy_until: Duration,
}

impl Pacer {
    /// Books a quota for some of the `waiting` writes of one connection, of which the first has so many `bytes`.
    pub fn book(&mut self, now: Duration, waiting: u64, bytes: usize) -> Quota {
        let weight = bytes.div_ceil(WRITE_BYTES).clamp(1, QUOTA_WRITES as usize) as u32;
        let writes = waiting.min((QUOTA_WRITES / weight).into());
        let (begins, length) = (self.booked_until.max(now), SPACING * weight * writes as u32);
        self.booked_until = begins + length;
        Quota { booking: Some(Booking { begins, length }), writes }
    }

    /// Succeeds once the quota has begun, and otherwise says when to ask again. Its shard's commits `queue` for so long.
    pub fn admit(
        &mut self,
        now: Duration,
        quota: &mut Quota,
        queue: Duration,
    ) -> Result<(), Duration> {
        let Some(Booking { begins, length }) = &mut quota.booking else { return Ok(()) };
        if now < *begins {
            return Err(*begins);
        }
        let queue = queue.clamp(HARMLESS_QUEUE, wire::COMMIT_QUEUEING);
        let slowed = |time: Duration| time.mul_f64(queue.div_duration_f64(HARMLESS_QUEUE).powi(2));
        let ends = self.busy_until.max(now) + slowed(*length);
        // A short quota fits where a full one would not, so a few writes do not wait for all the long pipelines.
        let excess = ends.saturating_sub(now + BURST + slowed(SPACING * QUOTA_WRITES));
        if excess.is_zero() {
            (self.busy_until, quota.booking) = (ends, None);
            return Ok(());
        }
        *begins = self.booked_until.max(now + excess);
        self.booked_until = *begins + *length;
        Err(*begins)
    }
}

struct Booking {
    begins: Duration,
    /// What its writes take at the full pace.
    length: Duration,
}

/// How many held writes a connection may send.
#[derive(Default)]
pub struct Quota {
    /// Present until it has begun.
    booking: Option<Booking>,
    writes: u64,
}

impl Quota {
    /// Absent once it is spent.
    pub fn remaining(&self) -> Option<u64> {
        (self.writes > 0).then_some(self.writes)
    }

    pub fn spend(&mut self) {
        self.writes = self.writes.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 100 endless pipelines send in ten seconds, and the most in one turn.
    fn drain(turn_ms: u64, queue_ms: u64, bytes: usize) -> (u64, u64) {
        let mut pacer = Pacer::default();
        let mut quotas = Vec::from_iter((0..100).map(|_| pacer.book(Duration::ZERO, 9999, bytes)));
        let turn = |now| {
            let mut sent = 0;
            for quota in &mut quotas {
                while pacer.admit(now, quota, Duration::from_millis(queue_ms)).is_ok() {
                    sent += std::mem::replace(quota, pacer.book(now, 9999, bytes)).writes;
                }
            }
            sent
        };
        let turns = (0..10_000 / turn_ms).map(|it| Duration::from_millis(it * turn_ms)).map(turn);
        turns.fold((0, 0), |(all, most), sent| (all + sent, sent.max(most)))
    }

    #[test]
    fn a_late_turn_lets_in_no_more_than_a_burst() {
        let (all, most) = drain(500, 0, 50);
        assert!(all > 60_000 && most <= 4096, "{all}, {most}");
    }

    #[test]
    fn held_writes_give_way_to_a_queue_and_never_stop() {
        let rates = [0, 80, 5000].map(|queue| drain(1, queue, 50).0 / 10_000);
        assert_eq!(rates, [125, 31, 5]);
    }

    #[test]
    fn large_writes_are_paced_by_their_bytes() {
        assert_eq!(drain(1, 0, 32 << 10).0 / 1000, 9);
    }
}
