//! How the shard layer reports results without knowing what a command is.

use std::time::Duration;

use bytes::Bytes;
use wire::{OpId, ReceiptId, Time};

use crate::event::ClientId;

/// Names the sender of a read or an op. The shard layer only hands it back with the result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ticket {
    pub client: ClientId,
    pub command: u64,
    pub part: u32,
}

impl Ticket {
    /// For what the gateway sends on behalf of no one client. Clients are numbered from 1.
    pub fn own(command: u64, part: u32) -> Ticket {
        Ticket { client: 0, command, part }
    }

    pub fn is_own(self) -> bool {
        self.client == 0
    }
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
    /// Encoded for the client.
    pub reply: Bytes,
    /// When the op took effect, or when what the read saw was last changed.
    pub time: Time,
    /// A read's reply holds up to this time.
    pub valid_until: Time,
    /// Present if the reply holds popped items, whose delivery must be settled.
    pub receipt: Option<ReceiptId>,
    /// How many items that receipt has, if the op is a script or transaction. Otherwise it is zero.
    pub removed: u32,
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
    /// The op did nothing, and never will. The shard decided that `age` ago.
    Void {
        age: Duration,
    },
    /// The op may have taken effect, or may yet, but not after the order time `lapses_at`.
    Unknown {
        lapses_at: Time,
    },
}

pub struct Completion {
    pub ticket: Ticket,
    pub result: ShardResult,
}
