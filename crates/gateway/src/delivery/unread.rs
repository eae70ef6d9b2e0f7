//! The pops that one connection has been given since it last sent anything.
//!
//! Its next input, or an orderly end, is taken to show that it has read them. If it breaks first, they
//! go to the ledger, from the copies that `shards/recalls.rs` keeps.

use std::collections::VecDeque;
use std::time::Duration;

use crate::delivery::popped::Popped;
use crate::shards::Shards;

/// The most memory that a node spends on those copies. Beyond it, the shards keep the items.
const COPIES_BYTES_MAX: usize = 256 << 20;

#[derive(Default)]
pub struct Unread {
    replies: VecDeque<Popped>,
    /// The earliest time at which the connection's last input may have arrived.
    last_input: Duration,
}

impl Unread {
    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    /// Call this before the reply is confirmed.
    #[inline]
    pub fn note_delivered(&mut self, popped: Popped, shards: &mut Shards) {
        if popped.reached >= self.last_input {
            let has_room = shards.recallable_bytes() < COPIES_BYTES_MAX;
            shards.get_mut(popped.shard).deliveries().await_reading(popped.receipt, has_room);
            self.replies.push_back(popped);
        }
    }

    #[inline]
    pub fn note_input(&mut self, arrived: Duration, shards: &mut Shards) {
        self.last_input = arrived;
        while let Some(read) = self.replies.pop_front_if(|it| it.reached < arrived) {
            shards.get_mut(read.shard).deliveries().note_read(read.receipt);
        }
    }

    /// The socket is gone, and what [`Unread::note_break`] has not taken counts as read.
    pub fn note_end(&mut self, shards: &mut Shards) {
        self.note_input(Duration::MAX, shards);
    }

    pub fn note_break(&mut self, shards: &mut Shards) {
        for Popped { shard, receipt, .. } in self.replies.drain(..) {
            shards.get_mut(shard).deliveries().doubt(receipt, false);
            shards.broken.push((shard, receipt));
            shards.broken_ever += 1;
        }
    }
}
