//! The slots touched by envelopes between the applied time and some floor below the horizon.
//! It is filled only when a read needs it, so a shard that is only written to pays nothing.

use std::collections::VecDeque;

use order::{Order, Time};
use prost::Message;
use rustc_hash::FxHashMap;

use crate::payload::Payload;

#[derive(Default)]
pub struct UnappliedWrites {
    complete_through: Time,
    times_by_slot: FxHashMap<u32, VecDeque<Time>>,
    oldest_first: VecDeque<(Time, u32)>,
}

impl UnappliedWrites {
    pub fn extend_to(&mut self, time: Time, order: &Order) {
        self.forget_through(order.applied_time());
        if time <= self.complete_through {
            return;
        }
        let mut touches = Vec::new();
        for envelope in order.unapplied(self.complete_through, time) {
            let batches = Payload::decode(envelope.ops.clone()).unwrap_or_default().batches;
            let slots = batches.into_iter().flat_map(|batch| batch.slots);
            touches.extend(slots.map(|slot| (envelope.time, slot)));
        }
        touches.sort_unstable();
        touches.dedup();
        for &(time, slot) in &touches {
            self.times_by_slot.entry(slot).or_default().push_back(time);
        }
        self.oldest_first.extend(touches);
        self.complete_through = time;
    }

    pub fn forget_through(&mut self, applied: Time) {
        self.complete_through = self.complete_through.max(applied);
        while let Some((_, slot)) = self.oldest_first.pop_front_if(|(time, _)| *time <= applied) {
            let times = self.times_by_slot.get_mut(&slot).expect("both lists hold each touch");
            times.pop_front();
            if times.is_empty() {
                self.times_by_slot.remove(&slot);
            }
        }
    }

    pub fn untouched_through(&self, slot: u32) -> Time {
        self.times_by_slot.get(&slot).map_or(self.complete_through, |times| times[0] - 1)
    }
}
