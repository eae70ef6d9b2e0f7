//! Takes a new bulk link between regions through TCP's slow start, with padding.
//!
//! A cold connection needs eight round trips to carry 4 MB, which is more time than a write has. No
//! socket option sets the first window, but the kernel remembers what a connection has carried.

use std::time::Duration;

/// Ten round trips on a long path. A narrow one is loaded for no longer.
const LENGTH: Duration = Duration::from_millis(1500);
const FIRST_BYTES: u64 = 32 << 10;
const BYTES_MAX: u64 = 3 << 20;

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

#[cfg(test)]
mod tests {
    use super::*;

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
