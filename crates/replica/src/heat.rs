//! Whether a shard is *hot*: it has so many writes that short ticks cost little beside them.
//!
//! A node that shares its machine saves CPU by long ticks, and by resting between turns. Few shards of one machine can be
//! hot at once, and most writes are then theirs, so they do without that. All replicas apply the same ops, and so
//! agree within a moment. See journal/crowded-machine.md.

use std::time::Duration;

/// A hot shard applies so many ops in each span.
const OPS: u64 = 2500;
const SPAN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Heat {
    /// When the present count began, and how many ops had been applied by then.
    began: (Duration, u64),
    hot_until: Duration,
}

impl Heat {
    pub fn review(&mut self, now: Duration, ops_applied: u64) -> bool {
        let (began, before) = self.began;
        if now > began + SPAN {
            self.began = (now, ops_applied);
        } else if ops_applied >= before + OPS {
            (self.began, self.hot_until) = ((now, ops_applied), now + SPAN * 4);
        }
        now < self.hot_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_hot_from_soon_after_its_load_begins_until_a_second_after_it_ends() {
        let (mut heat, mut applied) = (Heat::default(), 0);
        let mut hot = (0..9000).filter(|millis| {
            applied += if (3000..6000).contains(millis) { 50 } else { 9 };
            heat.review(Duration::from_millis(*millis), applied)
        });
        let first = hot.next().unwrap();
        assert!((3000..3100).contains(&first));
        assert!((6900..7300).contains(&(first + hot.count() as u64)));
    }
}
