//! What one request may cost. These are constants rather than settings because they decide
//! replies, which must be the same on every replica.

/// The work that one command or transaction may cause, in estimated nanoseconds.
pub const WORK_MAX: usize = 32_000_000;

/// The work that a request may cause if it runs a script, whose own steps count too.
pub const SCRIPT_WORK_MAX: usize = 48_000_000;

/// The arguments of one command. This bounds the work of commands that are never refused for it.
pub const ARGUMENTS_MAX: usize = 1 << 17;

/// The keys that one command may name. A pop may name fewer, since it may have to wait on each.
pub const KEYS_MAX: usize = 25_000;
pub const POP_KEYS_MAX: usize = 1024;

/// The bytes in all the keys that one command names.
pub const KEY_BYTES_MAX: usize = 8 << 20;

/// The items that one request may pop. Each may later need an entry in the unclaimed ledger.
pub const POPPED_ITEMS_MAX: usize = 25_000;

/// The name of a channel, or a pattern for one. This bounds the work of matching the two.
pub const CHANNEL_BYTES_MAX: usize = 4096;

/// How far `APPEND` and `SETRANGE` may grow a string.
pub const STRING_BYTES_MAX: usize = 16 << 20;

/// The largest reply that a gateway may put together from the replies of several shards.
pub const REPLY_BYTES_MAX: usize = 128 << 20;

/// The largest table that `LCS` fills: what Redis allows itself when strings have the same limit.
pub const LCS_CELLS_MAX: usize = STRING_BYTES_MAX / 4;

/// A longer timeout is cut to this, a century, so that it can be added to any time.
pub const BLOCK_MILLIS_MAX: u64 = 100 * 365 * 24 * 3_600_000;

/// The price of each kind of work, in estimated nanoseconds. The `costliest` benchmark of the
/// `replica` crate checks them against a clock.
pub mod cost {
    use super::STRING_BYTES_MAX;
    use resp::Reply;

    /// Decoding and parsing one argument.
    pub const ARGUMENT: usize = 40;
    /// Finding a key, or a field of a large hash, which usually misses the processor's cache.
    pub const LOOKUP: usize = 400;
    /// Replacing or removing what was found.
    pub const CHANGE: usize = 300;
    /// Stepping to the next key, or the next field of a large hash.
    pub const NEXT_ENTRY: usize = 200;
    /// Stepping to the next item of a list.
    pub const NEXT_ITEM: usize = 6;
    /// Saving a key in the undo log, and restoring it if need be.
    pub const SAVE: usize = 1200;
    /// The first change in a transaction to a list or a large hash, which copies a part of it.
    pub const UNSHARE: usize = 4000;

    /// Hashing or comparing a string.
    #[inline]
    pub fn compare(bytes: usize) -> usize {
        bytes / 4
    }

    /// Storing a string, or copying it out of the state.
    #[inline]
    pub fn copy(bytes: usize) -> usize {
        70 + counted(bytes) / 2
    }

    /// Encoding a reply and sending it on.
    #[inline(always)]
    pub fn reply(reply: &Reply) -> usize {
        match reply {
            Reply::Bulk(bytes) | Reply::Verbatim(bytes) | Reply::Double(bytes) => bulk(bytes.len()),
            Reply::Array(items) | Reply::Set(items) => 40 + of_items(items),
            Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => 40 + of_pairs(pairs),
            _ => 40,
        }
    }

    /// Encoding one string of a reply and sending it on.
    #[inline(always)]
    pub fn bulk(bytes: usize) -> usize {
        40 + counted(bytes) * 3 / 4
    }

    fn of_items(items: &[Reply]) -> usize {
        items.iter().map(reply).sum()
    }

    fn of_pairs(pairs: &[(Reply, Reply)]) -> usize {
        pairs.iter().map(|(key, value)| reply(key) + reply(value)).sum()
    }

    /// An operator may allow longer values, and a request for just one of them must still pass.
    #[inline]
    fn counted(bytes: usize) -> usize {
        bytes.min(STRING_BYTES_MAX)
    }
}
