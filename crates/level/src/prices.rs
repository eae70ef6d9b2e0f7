use resp::Reply;

table! {
    /// The price of each kind of work on keys, in estimated nanoseconds. The `costliest` example of
    /// the `machine` crate checks them against a clock.
    Prices, prices:

    /// Decoding and parsing one argument.
    argument: usize = 40;
    /// Finding a key, or a field of a large hash, which usually misses the processor's cache.
    lookup: usize = 400;
    /// What finding a key or changing a member costs, in percent, once a request has run long.
    warm_percent: usize = 100, from 2 = 50;
    /// Replacing or removing what was found.
    change: usize = 300;
    /// Stepping to the next key, or the next field of a large hash.
    next_entry: usize = 200;
    /// Stepping to the next item of a list.
    next_item: usize = 6;
    /// Pushing one item, apart from storing its bytes.
    push: usize = 20;
    /// Saving a key in the undo log, and restoring it if need be.
    save: usize = 1200;
    /// The first change in a transaction to a list or a large hash, which copies a part of it.
    unshare: usize = 4000;
    /// The most that `COPY` costs a long request. The copy shares its parts, and later changes must split them.
    sharing: usize = 0, from 2 = 200_000;
    /// The fixed part of copying a string.
    copy_base: usize = 70;
    /// The fixed part of each element of a reply.
    reply_base: usize = 40;
    /// A string is priced as if it were no longer than this. An operator may allow longer values, and
    /// a request for just one of them must still pass.
    counted_bytes: usize = 16 << 20;
    /// Working out how far apart two places are, or writing that down.
    distance: usize = 0, from 2 = 120;
    /// Looking for a topic among one node's, which are usually few.
    topic: usize = 50;
    /// Searching one node's patterns for those with a prefix.
    prefix_search: usize = 150;
    /// Matching one byte of a pattern.
    glob_step: usize = 4;
    /// Finding the record of a `WB.ONCE` id, and writing a new one.
    once_record: usize = 1500;
    /// Holding a key for another shard, lodging it there, or releasing it.
    held_key: usize = 0, from 2 = 1000;
    /// Each byte of a hash's key, for each field whose life is listed. Putting that life off looks the key up again.
    life_key_byte: usize = 0, from 3 = 1;
    /// Each byte of a long stored name, when a group or a consumer is looked up by that for a pending entry.
    stored_name_byte: usize = 0, from 3 = 1;
    /// Stepping to a group's next pending entry.
    next_pending: usize = 0, from 3 = 15;
    /// Adding an entry to the ledger, or removing one.
    ledger_entry: usize = 1200;
    /// Parking or removing a blocked pop: a fixed amount, and more for each of its keys.
    waiter_base: usize = 1500;
    waiter_key: usize = 1000;
    /// The same for each key and each byte, if others wait for just the same keys.
    crowded_key: usize = 1000, from 4 = 80;
    crowded_byte: usize = 2, from 4 = 1;
}

impl Prices {
    /// Building a key that takes so much memory, from another shard's bytes.
    pub fn unpacking(self, weight: usize) -> usize {
        2 * weight
    }

    /// Hashing or comparing a string.
    #[inline]
    pub fn compare(self, bytes: usize) -> usize {
        bytes / 4
    }

    /// Storing a string, or copying it out of the state.
    #[inline]
    pub fn copy(self, bytes: usize) -> usize {
        self.copy_base() + bytes.min(self.counted_bytes()) / 2
    }

    /// Encoding one string of a reply and sending it on.
    #[inline(always)]
    pub fn bulk(self, bytes: usize) -> usize {
        self.reply_base() + bytes.min(self.counted_bytes()) * 3 / 4
    }

    /// Encoding a reply and sending it on.
    #[inline(always)]
    pub fn reply(self, reply: &Reply) -> usize {
        match reply {
            Reply::Bulk(it) | Reply::Verbatim(it) | Reply::Double(it) => self.bulk(it.len()),
            Reply::Array(items) | Reply::Set(items) => self.reply_base() + self.of_items(items),
            Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
                self.reply_base() + self.of_pairs(pairs)
            }
            _ => self.reply_base(),
        }
    }

    /// Parking or removing a blocked pop with this many keys.
    pub fn waiter(self, keys: usize, op_bytes: usize) -> usize {
        self.waiter_base() + self.waiter_key() * keys + 2 * op_bytes
    }

    /// As [`Prices::waiter`], for one that joins or leaves a crowd.
    pub fn waiter_in_crowd(self, keys: usize, op_bytes: usize) -> usize {
        self.waiter_base() + self.crowded_key() * keys + self.crowded_byte() * op_bytes
    }

    fn of_items(self, items: &[Reply]) -> usize {
        items.iter().map(|item| self.reply(item)).sum()
    }

    fn of_pairs(self, pairs: &[(Reply, Reply)]) -> usize {
        pairs.iter().map(|(key, value)| self.reply(key) + self.reply(value)).sum()
    }
}
