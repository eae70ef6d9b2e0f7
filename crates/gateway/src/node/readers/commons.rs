//! The node's floor, and the memory that its limits count, which all its gateways share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

use wire::Time;

use crate::node::server::Usage;

#[derive(Default)]
pub struct Commons {
    floor: AtomicU64,
    bytes: [AtomicUsize; 3],
}

/// One gateway's part in the commons.
#[derive(Default)]
pub struct Share {
    commons: Arc<Commons>,
    /// What it has added to the total, and what it has last seen of the others.
    own: Usage,
    others: Usage,
}

fn bytes_of(usage: Usage) -> [usize; 3] {
    [usage.queued_bytes, usage.held_bytes, usage.output_bytes]
}

impl Share {
    pub fn of(commons: Arc<Commons>) -> Share {
        Share { commons, ..Share::default() }
    }

    pub fn commons(&self) -> Arc<Commons> {
        self.commons.clone()
    }

    pub fn others(&self) -> Usage {
        self.others
    }

    /// Brings the others' part of `usage` up to date, and returns the node's floor. Call it after reading input.
    pub fn take_up(&mut self, usage: &mut Usage) -> Time {
        let own = bytes_of(self.own);
        let [queued_bytes, held_bytes, output_bytes] =
            std::array::from_fn(|it| self.commons.bytes[it].load(Relaxed) - own[it]);
        let others = Usage { queued_bytes, held_bytes, output_bytes, blocked_clients: 0 };
        usage.replace(std::mem::replace(&mut self.others, others), others);
        Time::from_nanos(self.commons.floor.load(SeqCst))
    }

    /// Call it before any reply leaves.
    pub fn publish(&mut self, mut usage: Usage, floor: Time) {
        if floor.nanos() > self.commons.floor.load(SeqCst) {
            self.commons.floor.fetch_max(floor.nanos(), SeqCst);
        }
        usage.replace(self.others, Usage::default());
        let before = bytes_of(std::mem::replace(&mut self.own, usage));
        for ((total, new), old) in self.commons.bytes.iter().zip(bytes_of(usage)).zip(before) {
            if new != old {
                total.fetch_add(new.wrapping_sub(old), Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_gateway_sees_the_highest_floor_and_the_whole_usage() {
        let mut first = Share::default();
        let mut reader = Share::of(first.commons());
        let mut usages = [5, 70].map(|output_bytes| Usage { output_bytes, ..Usage::default() });
        first.publish(usages[0], Time::from_nanos(9));
        reader.publish(usages[1], Time::from_nanos(4));
        assert_eq!(reader.take_up(&mut usages[1]), Time::from_nanos(9));
        usages[1].output_bytes -= 50;
        reader.publish(usages[1], Time::from_nanos(9));
        first.take_up(&mut usages[0]);
        assert_eq!(usages.map(|it| it.output_bytes), [25, 25]);
    }
}
