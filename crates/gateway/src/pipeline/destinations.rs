//! Remembers in three words whether any of a series of commands went to another shard than a given one.

use cluster::ShardId;

/// Each `end` is one past the number of a command.
#[derive(Default)]
pub struct Destinations {
    /// The shard of the last one, if it went to only one.
    shard: Option<ShardId>,
    end: u64,
    /// Of the last one that went elsewhere.
    others_end: u64,
}

impl Destinations {
    #[inline]
    pub fn note(&mut self, number: u64, shard: Option<ShardId>) {
        self.others_end = self.end_outside(shard);
        (self.shard, self.end) = (shard, number + 1);
    }

    /// Whether any has the number `head` or a later one.
    #[inline]
    pub fn has_any(&self, head: u64) -> bool {
        self.end > head
    }

    #[inline]
    pub fn has_any_outside(&self, shard: Option<ShardId>, head: u64) -> bool {
        self.end_outside(shard) > head
    }

    #[inline]
    fn end_outside(&self, shard: Option<ShardId>) -> u64 {
        if shard.is_some() && shard == self.shard { self.others_end } else { self.end }
    }
}
