//! The keyspace notifications that were released while some shard was passed over, and so may have overtaken its own.
//!
//! A key's events come from several shards if a request across shards writes it, or its slot moves. A late one is in
//! order unless another shard's later event of that key has gone ahead. So only then must a subscriber be disconnected.

use std::collections::BTreeMap;

use cluster::ShardId;
use wire::{Publication, Time};

/// Keys beyond this many are noted only by their slots.
const KEYS_MAX: usize = 200_000;

/// Stands for all keys of a slot.
const WHOLE_SLOT: u32 = 0;

#[derive(Default)]
pub struct Overtakers {
    /// By a key's slot and fingerprint, and by the shard that published it, the time of its latest event.
    latest: BTreeMap<(u16, u32, ShardId), Time>,
    newest: Time,
}

impl Overtakers {
    /// Notes a message that is released ahead of some shard.
    pub fn note(&mut self, shard: ShardId, message: &Publication) {
        let Some((slot, key)) = key_of(message) else { return };
        let key = if self.latest.len() < KEYS_MAX { key } else { WHOLE_SLOT };
        self.latest.insert((slot, key, shard), message.time);
        self.newest = self.newest.max(message.time);
    }

    /// Whether a later event of the message's key may have been released.
    pub fn have_passed(&self, shard: ShardId, message: &Publication) -> bool {
        message.time < self.newest
            && key_of(message).is_some_and(|(slot, key)| {
                let of = |key| (slot, key, ShardId(0))..=(slot, key, ShardId(usize::MAX));
                let mut all =
                    [key, WHOLE_SLOT].into_iter().flat_map(|it| self.latest.range(of(it)));
                all.any(|(&(.., other), &time)| other != shard && time > message.time)
            })
    }

    /// Call it when no shard has a message left from before this time.
    pub fn forget_through(&mut self, time: Time) {
        if self.newest <= time {
            self.latest.clear();
        }
    }
}

fn key_of(message: &Publication) -> Option<(u16, u32)> {
    let (database, key) = keyspace::notified_key(&message.channel, &message.payload)?;
    Some((database.slot_of(key), wire::fingerprint(key)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn event(key: &str, nanos: u64) -> Publication {
        let (channel, payload) = ("__keyevent@0__:set".into(), key.to_owned().into());
        Publication { channel, payload, time: Time::from_nanos(nanos), ..Publication::default() }
    }

    #[test]
    fn only_another_shards_later_event_of_the_key_has_passed_one() {
        let mut overtakers = Overtakers::default();
        overtakers.note(ShardId(0), &event("{a}1", 5));
        overtakers.note(ShardId(0), &event("{b}1", 9));
        overtakers.forget_through(Time::from_nanos(8));
        for (shard, key, nanos, is_passed) in [
            (1, "{a}1", 4, true),
            (1, "{a}1", 6, false),
            (1, "{a}2", 4, false),
            (0, "{a}1", 4, false),
        ] {
            assert_eq!(overtakers.have_passed(ShardId(shard), &event(key, nanos)), is_passed);
        }
    }

    #[test]
    fn a_key_beyond_the_bound_stands_for_its_slot() {
        let mut overtakers = Overtakers::default();
        (0..2 * KEYS_MAX)
            .for_each(|it| overtakers.note(ShardId(0), &event(&format!("{{a}}{it}"), 5)));
        assert_eq!(overtakers.latest.len(), KEYS_MAX + 1);
        let last = format!("{{a}}{}", 2 * KEYS_MAX - 1);
        assert!(overtakers.have_passed(ShardId(1), &event(&last, 4)));
        assert!(!overtakers.have_passed(ShardId(1), &event("{b}1", 4)));
    }
}
