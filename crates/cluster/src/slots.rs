//! Hash slots, computed as Redis Cluster does, and their division among shards.

use std::ops::Range;

use crc::{CRC_16_XMODEM, Crc, Table};

use crate::database::SLOTS_EACH;
use crate::{DATABASES, Database, ShardId, SlotSet};

/// The hash slots of database 0.
pub const SLOTS: usize = 16384;

/// The slots of all databases.
pub const ALL_SLOTS: usize = SLOTS + (DATABASES - 1) * SLOTS_EACH as usize;

static CRC16: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);

/// The slot of a key. If the key has a non-empty `{tag}`, only the tag counts.
pub fn slot_of(key: &[u8]) -> u16 {
    // Sixteen bytes go as fast as three single ones, and leading zeroes do not change this CRC.
    let (odd, blocks) = hash_tag(key).unwrap_or(key).as_rchunks::<16>();
    let mut digest = CRC16.digest();
    if odd.len() < 4 {
        digest.update(odd);
    } else {
        let mut padded = [0; 16];
        padded[16 - odd.len()..].copy_from_slice(odd);
        digest.update(&padded);
    }
    digest.update(blocks.as_flattened());
    digest.finalize() % SLOTS as u16
}

fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr::memchr(b'{', key)? + 1..];
    let tag = &rest[..memchr::memchr(b'}', rest)?];
    (!tag.is_empty()).then_some(tag)
}

/// The shard that first owns a slot of database 0, in a cluster that is founded with `shards` shards.
pub fn shard_of(slot: u16, shards: usize) -> ShardId {
    ShardId(usize::from(slot) * shards / SLOTS)
}

/// The slots of database 0 that `shard` is founded with.
pub fn slots_of(shard: ShardId, shards: usize) -> Range<u16> {
    let first = |number: usize| (number * SLOTS).div_ceil(shards) as u16;
    first(shard.0)..first(shard.0 + 1)
}

/// What `shard` owns when a cluster is founded with `shards` shards. A later shard owns nothing.
pub fn founding_slots(shard: ShardId, shards: usize) -> SlotSet {
    if shard.0 >= shards {
        return SlotSet::default();
    }
    let databases = Database::all().skip(1 + shard.0).step_by(shards);
    databases.map(Database::slots).chain([slots_of(shard, shards)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_match_redis() {
        assert_eq!(slot_of(b"foo"), 12182);
        assert_eq!(slot_of(b"123456789"), 0x31C3);
        assert_eq!(slot_of(b""), 0);
    }

    #[test]
    fn padding_changes_no_slot() {
        let key = Vec::from_iter(1..100);
        for key in (0..key.len()).map(|length| &key[..length]) {
            assert_eq!(slot_of(key), CRC16.checksum(key) % SLOTS as u16);
        }
    }

    #[test]
    fn only_the_first_non_empty_tag_counts() {
        assert_eq!(slot_of(b"a{foo}{bar}"), slot_of(b"foo"));
        assert_eq!(slot_of(b"a{{foo}}"), slot_of(b"{foo"));
        assert_eq!(hash_tag(b"a{}{foo}"), None);
        assert_eq!(hash_tag(b"a}{foo"), None);
    }

    #[test]
    fn shards_tile_the_slots() {
        for shards in [1, 2, 3, 7, 60, 1000, SLOTS] {
            let mut next = 0;
            for shard in ShardId::all(shards) {
                let slots = slots_of(shard, shards);
                assert_eq!(slots.start, next);
                assert!(!slots.is_empty());
                assert!(slots.clone().all(|slot| shard_of(slot, shards) == shard));
                next = slots.end;
            }
            assert_eq!(usize::from(next), SLOTS);
        }
    }
}
