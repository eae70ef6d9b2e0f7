//! What a connection remembers of the rivals that its requests across shards have met.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::SlotMap;
use level::Level;

#[derive(Default)]
pub struct Rivals {
    /// Until then its requests expect rivals.
    until: Duration,
    /// Until then its writes of cache keys expect rivals that other shards decide.
    cache_until: Duration,
    /// For each slot of a request that has met a hold, the anchor of that hold, and until when it counts.
    anchors: BTreeMap<u16, (u16, Duration)>,
}

fn end_of_memory(now: Duration) -> Duration {
    now + Level::OF_THIS_BUILD.lifetimes().long_request()
}

impl Rivals {
    pub fn note(&mut self, now: Duration) {
        self.until = end_of_memory(now);
    }

    pub fn are_expected(&self, now: Duration) -> bool {
        now < self.until
    }

    /// A write of cache keys has had to wait for another deciding shard.
    pub fn note_in_cache(&mut self, now: Duration) {
        self.cache_until = end_of_memory(now);
    }

    /// A cache's clients write ever other sets of keys, so they would never agree slot by slot.
    pub fn anchor_of_cache(&self, now: Duration) -> Option<u16> {
        (now < self.cache_until).then_some(0)
    }

    /// A request with these slots has met a hold with this anchor.
    pub fn note_anchor(
        &mut self,
        now: Duration,
        slots: impl Iterator<Item = u16>,
        anchor: u16,
        map: &SlotMap,
    ) {
        self.anchors.retain(|_, (_, until)| now < *until);
        for slot in slots {
            let new = (anchor, end_of_memory(now));
            let known = self.anchors.entry(slot).or_insert(new);
            if (map.owner(anchor), anchor) <= (map.owner(known.0), known.0) {
                *known = new;
            }
        }
    }

    /// The lowest anchor that the rivals at these slots have lately had.
    pub fn anchor_at(
        &self,
        now: Duration,
        slots: impl Iterator<Item = u16>,
        map: &SlotMap,
    ) -> Option<u16> {
        let known = slots.filter_map(|it| self.anchors.get(&it)).filter(|(_, until)| now < *until);
        known.map(|&(anchor, _)| anchor).min_by_key(|&it| (map.owner(it), it))
    }
}
