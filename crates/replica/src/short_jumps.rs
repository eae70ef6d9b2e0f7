//! Keeps a jump of the machine's clocks from ending a commit wait early, if it is too short for `clock` to notice.
//!
//! Such a jump can hide in any sleep or long turn, and a whole region's machines may share it. But it makes every
//! peer's heartbeats seem late. So the time that passes in a long *step* between two turns counts only as far as the
//! heartbeats bear it out. So does the longest of the short steps, which covers a jump of any size. The others always
//! count, so jitter and queues hold no busy replica back. See journal/bugs/new-region-jumps.md.

use std::time::Duration;

use order::Time;

use crate::Rule;

const SHORT_STEP_MAX: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct ShortJumps {
    /// The last turn's instant, and its `earliest`.
    last: (Duration, Time),
    /// How far `earliest` may be ahead of the cluster's clock for the long steps, and for one short step.
    of_long_steps: Duration,
    of_short_step: Duration,
}

impl ShortJumps {
    /// Call it in each turn, with the time that the peers' heartbeats prove.
    pub fn review(&mut self, now: Duration, earliest: Time, heard: Time) {
        let (then, before) = std::mem::replace(&mut self.last, (now, earliest));
        let (step, unproved) = (now.saturating_sub(then), earliest.since(heard));
        if step > SHORT_STEP_MAX {
            self.of_long_steps += earliest.since(before);
        } else if Rule::OneShortStepAwaitsHeartbeats.is_kept() {
            self.of_short_step = self.of_short_step.max(step);
        }
        self.of_long_steps = self.of_long_steps.min(unproved).min(clock::GAP_BEYOND);
        self.of_short_step = self.of_short_step.min(unproved);
    }

    pub fn doubt(&self) -> Duration {
        self.of_long_steps.max(self.of_short_step)
    }
}

/// How long to sleep, if a wait has so much left. After the last heartbeats that come before its end, every step is short.
pub fn next_step(left: Duration, heartbeat_interval: Duration) -> Duration {
    left.saturating_sub(heartbeat_interval).max(SHORT_STEP_MAX / 2).min(left)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The doubt after each turn, which is given by its millisecond and by how late the heartbeats then seem.
    fn doubts<const N: usize>(turns: [(u64, u64); N]) -> [u128; N] {
        let mut jumps = ShortJumps::default();
        turns.map(|(now, lateness)| {
            let [now, lateness] = [now, lateness].map(Duration::from_millis);
            jumps.review(now, Time::ZERO + now, Time::ZERO + now - lateness);
            jumps.doubt().as_millis()
        })
    }

    #[test]
    fn long_steps_count_only_once_a_heartbeat_bears_them_out() {
        assert_eq!(
            doubts([(100, 0), (115, 15), (116, 16), (126, 26), (127, 3)]),
            [0, 15, 15, 25, 3]
        );
    }

    #[test]
    fn late_heartbeats_hold_back_only_one_of_the_short_steps() {
        assert_eq!(doubts([(100, 0), (101, 30), (103, 90), (104, 90), (105, 0)]), [0, 1, 2, 2, 0]);
    }
}
