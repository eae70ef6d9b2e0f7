//! The numbers that decide a replay but cannot simply differ by level, each group for its own reason.

/// What each thing counts toward a shard's memory, beside its strings. The state keeps running sums
/// of these, so a level that changed one would have to count everything again as it came into force.
pub mod size {
    pub const PACKED_KEY: usize = 48;
    pub const BOXED_KEY: usize = 200;
    pub const EXPIRY: usize = 48;
    pub const SORTED_SET: usize = 80;
    pub const SORTED_SET_MEMBER: usize = 88;
    pub const SET_MEMBER: usize = 48;
    pub const GROUP: usize = 256;
    pub const CONSUMER: usize = 128;
    pub const PENDING_ENTRY: usize = 160;
    pub const PRODUCER: usize = 160;
    pub const SENT_MESSAGE: usize = 176;
    pub const TOPIC: usize = 96;
    pub const LEDGER_ENTRY: usize = 256;
    /// The least that an `unseen` entry takes of their room. That bounds their number, which matters
    /// because a move hands all those of its slots over in one step.
    pub const UNSEEN_ENTRY_MIN: usize = 2 << 10;
    /// The most receipts that one message of outcomes carries to its gateway.
    pub const SENT_RECEIPTS_MAX: usize = 8 << 20;
    pub const HELD_KEY: usize = 192;
    pub const HOLD: usize = 32;
    pub const PACT_SLOT: usize = 4;
    pub const PLEDGE: usize = 16;
    pub const ONCE_RECORD: usize = 16;
    pub const ONCE_LARGE_REPLY: usize = 112;
    pub const SCRIPT: usize = 256;
    pub const FUNCTION: usize = 128;
    pub const WAITER: usize = 256;
    pub const WAITER_KEY: usize = 128;
}

/// Waiters with at least this many needs form crowds, which are built anew from a checkpoint before any level is known.
pub const CROWD_NEEDS_MIN: usize = 8;

/// These say what a sound envelope or checkpoint is, which is asked before any level is known.
pub mod format {
    /// The most lanes that a shard can have.
    pub const LANES_MAX: usize = 5;
    /// The most that a batch may grow when its ops' shared prefixes are restored. A gateway's batches
    /// stay far below this.
    pub const REPEATED_BYTES_MAX: usize = 4 << 20;
    /// The arguments of all the commands of a transaction.
    pub const TRANSACTION_ARGUMENTS_MAX: usize = 1 << 17;
    /// The same under the tag of a large transaction, which no log of level 1 has.
    pub const LARGE_TRANSACTION_ARGUMENTS_MAX: usize = 1 << 21;
    /// How far, beyond an eighth, an envelope's memory limit exceeds `max_memory`. It leaves room for
    /// the writes that are in flight when a shard becomes full.
    pub const MEMORY_SLACK: usize = 32 << 20;
    /// The keys that one envelope may evict.
    pub const VICTIMS_MAX: usize = 1 << 15;
    /// A hash with more fields or bytes than this is kept as a table.
    pub const PACKED_FIELDS_MAX: usize = 128;
    pub const PACKED_BYTES_MAX: usize = 8 << 10;
    /// The size of a shard's scripts. Every checkpoint holds them all, which is why it is not larger.
    pub const SCRIPT_CACHE_BYTES: usize = 16 << 20;
}

/// The most that a packed list, set or sorted set holds. Checkpoints have them in that form.
pub mod packing {
    pub const ITEMS_MAX: usize = 128;
    /// For a set that has nothing else.
    pub const INTEGERS_MAX: usize = 512;
    pub const MEMBER_BYTES_MAX: usize = 7800;
    /// A queue changes often, and a large list wastes little.
    pub const LIST_BYTES_MAX: usize = 2000;
}

/// A replica compiles the scripts of a checkpoint again, perhaps under a later level, and must
/// succeed as its peers once did. So compiling has these limits, and the first level's prices.
pub mod compiling {
    /// The bytes that the compiler, or one call, may allocate. Nothing is freed before it ends.
    pub const MEMORY_MAX: usize = 64 << 20;
    /// The same for a call in a long request. The interpreter's address space is sized by it.
    pub const LONG_MEMORY_MAX: usize = 512 << 20;
    /// The longest script. Lua's lexer is not safe on texts of gigabytes, and compiling takes time.
    pub const SOURCE_BYTES_MAX: usize = 512 << 10;

    /// Compiling a source of this length, apart from the work that the compiler meters.
    pub fn compiling_price(bytes: usize) -> usize {
        3000 + bytes.saturating_mul(40)
    }

    /// The most that the compiler may meter for a source of this length. It is linear because nothing
    /// but their length bounds the compiling of a checkpoint's scripts.
    pub fn compiling_limit(bytes: usize) -> usize {
        (100_000 + bytes.saturating_mul(200)).min(24_000_000)
    }

    /// The most bytecode for a source of this length. Each nested function repeats the names of the
    /// variables that it passes on, so a text could stand for hundreds of times its size.
    pub fn bytecode_limit(bytes: usize) -> usize {
        256 + bytes.saturating_mul(16)
    }
}
