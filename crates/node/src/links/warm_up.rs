//! Takes links between regions through TCP's slow start, with padding.
//!
//! A cold connection needs eight round trips to carry 4 MB, which is more time than a write has. No
//! socket option sets the first window, but the kernel remembers what a connection has carried.

use std::time::Duration;

/// Ten round trips on a long path. A narrow one is loaded for no longer.
const LENGTH: Duration = Duration::from_millis(1500);
const FIRST_BYTES: u64 = 32 << 10;
const BYTES_MAX: u64 = 3 << 20;

/// For a new bulk link.
pub struct WarmUp {
    ends_at: Duration,
}

impl WarmUp {
    pub fn new(now: Duration) -> WarmUp {
        WarmUp { ends_at: now + LENGTH }
    }

    /// How much padding to add to the bytes that the link has been `given`, or `None` once it is over.
    /// It keeps no more ahead than slow start lets out, and real messages take its place.
    pub fn padding(&self, now: Duration, given: u64, acknowledged: u64) -> Option<usize> {
        let wanted = (FIRST_BYTES + 2 * acknowledged).min(BYTES_MAX);
        (now < self.ends_at && given < BYTES_MAX).then(|| wanted.saturating_sub(given) as usize)
    }
}

/// The time over which a live link's load is measured.
const LOAD_PERIOD: Duration = Duration::from_secs(1);
/// Slow start reaches a rate with what that carries in two long round trips.
const LOAD_SHOWN: Duration = Duration::from_millis(333);
/// A cold connection soon catches up with a load that calls for less.
const STANDBY_BYTES_MIN: usize = 256 << 10;
const STANDBY_BYTES_MAX: usize = 768 << 10;

/// For the TCP connection of a live link, which stands by while QUIC carries the load.
///
/// Padding shares the path with the heartbeats, and only the load's rate says how wide that is. So there is never
/// more of it than the load has just sent in a third of a second. It is sent again when the load has doubled.
pub struct Standby {
    /// When the present period began, and what QUIC had sent by then.
    since: (Duration, u64),
    /// The least padding that is worth sending.
    least: usize,
}

impl Standby {
    pub fn new(now: Duration, sent: u64) -> Standby {
        Standby { since: (now, sent), least: STANDBY_BYTES_MIN }
    }

    /// The padding that is due, now that QUIC has `sent` so many bytes in all.
    pub fn padding(&mut self, now: Duration, sent: u64) -> Option<usize> {
        if now < self.since.0 + LOAD_PERIOD {
            return None;
        }
        let (began, before) = std::mem::replace(&mut self.since, (now, sent));
        let share = LOAD_SHOWN.div_duration_f64(now - began);
        let bytes = STANDBY_BYTES_MAX.min((sent.saturating_sub(before) as f64 * share) as usize);
        (bytes >= self.least).then(|| {
            self.least = STANDBY_BYTES_MAX.min(2 * bytes).max(bytes + 1);
            bytes
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kilobytes of padding that a live link gets, if it has each of these loads in kB/s for a minute.
    fn paddings_under(loads: &[u64]) -> Vec<usize> {
        let (mut standby, mut now, mut sent) = (Standby::new(Duration::ZERO, 0), Duration::ZERO, 0);
        let ticks = loads.iter().flat_map(|&load| [load; 600]);
        Vec::from_iter(ticks.filter_map(|load| {
            (now, sent) = (now + Duration::from_millis(100), sent + load * 100);
            Some(standby.padding(now, sent)? / 1000)
        }))
    }

    /// Any 4 MiB once passed for a wide path, however long they had taken.
    #[test]
    fn a_light_load_earns_no_padding_however_long_it_lasts() {
        assert!(paddings_under(&[20, 300, 600, 300]).is_empty());
    }

    #[test]
    fn padding_follows_a_growing_load_and_then_ends() {
        assert_eq!(paddings_under(&[1000, 1500, 100, 2100, 5000, 50_000]), [333, 699, 786]);
        assert_eq!(paddings_under(&[5000, 100, 5000]), [786]);
    }

    /// What is sent on a path that carries at most so much in each round trip of 150 ms.
    fn padding_on(bytes_per_round_trip: u64) -> u64 {
        let (warm_up, mut now) = (WarmUp::new(Duration::ZERO), Duration::ZERO);
        let (mut given, mut acknowledged) = (0, 0);
        while let Some(bytes) = warm_up.padding(now, given, acknowledged) {
            given += bytes as u64;
            acknowledged = given.min(acknowledged + bytes_per_round_trip);
            now += Duration::from_millis(150);
        }
        given
    }

    #[test]
    fn a_wide_path_is_shown_a_large_write_and_a_narrow_one_is_spared() {
        assert_eq!(padding_on(u32::MAX.into()), BYTES_MAX);
        assert!(padding_on(15_000) < 320_000);
        assert_eq!(padding_on(0), FIRST_BYTES);
    }
}
