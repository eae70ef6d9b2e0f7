//! How the shard layer reports results without knowing what a command is.

use bytes::Bytes;
use wire::intents::{Pact, Promise};
use wire::{OpId, ReceiptId, Time};

use crate::event::ClientId;

/// Names the sender of a read or an op. The shard layer only hands it back with the result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ticket {
    /// A client's command, by its number in that client's pipeline.
    Command { client: ClientId, number: u64, purpose: Purpose },
    /// The feed's poll with this number, which asks for published messages.
    Poll(u64),
    /// The census's report with this number.
    Census(u64),
    /// The courier's errand with this number.
    Errand(u64),
    /// The releaser's read or op with this number.
    Releaser(u64),
    /// The arbiter's read or op with this number.
    Arbiter(u64),
    /// The courier's read, which only shows that a link is alive.
    Probe,
}

/// Which of a command's reads or ops a ticket is for. Each kind is numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    /// One shard's share of the work.
    Part(u32),
    /// An op that must succeed before the work is sent.
    Setup(u32),
    /// A fragment of a large write's op.
    Fragment(u32),
    /// One shard's hold, in an attempt at a request across shards.
    Hold { attempt: u16, part: u16 },
    /// A part other than the decision, in an attempt at a commit in all slots at once.
    Pledge { attempt: u16, part: u16 },
}

/// Names a read or an op within its shard, so that its sender can give it up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Handle {
    Read(u64),
    Op(OpId),
}

/// A shard's reply to one read or op.
#[derive(Debug)]
pub struct Answer {
    /// The reply, encoded for the client.
    pub reply: Bytes,
    /// When the op took effect, or when what the read saw was last changed.
    pub time: Time,
    /// A read's reply holds up to this time.
    pub valid_until: Time,
    /// Present if the reply holds popped items, whose delivery must be settled.
    pub receipt: Option<ReceiptId>,
    /// How many items that receipt has, if the op is a script or transaction.
    pub removed: Option<u32>,
    /// Present if the reply holds leased jobs.
    pub leases: Option<Box<wire::Leases>>,
}

#[derive(Debug)]
pub enum ShardResult {
    Answered(Answer),
    /// A blocking read found nothing. In place of a reply, this has the op with which to go on.
    Resume(Answer),
    /// No replica in reach can answer the read without breaking a promise.
    Unanswerable,
    /// The op is a blocking pop that waits for a push. Another result will follow.
    Parked {
        op: OpId,
        time: Time,
    },
    /// The op is a parked take, which has a job if the request that was decided at `time` commits. Another result will follow.
    Promised {
        op: OpId,
        time: Time,
        promise: Box<Promise>,
    },
    /// The op did nothing, and never will. The shard decided that at `time`.
    Void {
        time: Time,
    },
    /// As `Void`, for a script that the shard is rehearsing, or a write that waits for its turn at held keys.
    Deferred {
        time: Time,
        /// See [`wire::Outcome::Held`].
        may_share: bool,
        /// The anchor with which it could share the hold that it has met.
        anchor: Option<u16>,
    },
    /// The op may have taken effect, or may yet, but not after the order time `lapses_at`.
    Unknown {
        lapses_at: Time,
    },
}

/// The verdict of a request that commits in all its slots at once.
pub struct Ending {
    pub pact: Pact,
    pub committed: Option<Time>,
    /// See [`wire::intents::Ruling::as_of`].
    pub as_of: Time,
    /// The keys that it has changed, if it comes from its own pipeline.
    pub keys: Vec<Bytes>,
}

pub struct Completion {
    pub ticket: Ticket,
    pub result: ShardResult,
    /// The [work](wire::billing) that the shard has done for it, as far as that is known.
    pub work: u32,
}

impl Completion {
    /// One that has taken no work.
    pub fn new(ticket: Ticket, result: ShardResult) -> Completion {
        Completion { ticket, result, work: 0 }
    }
}
