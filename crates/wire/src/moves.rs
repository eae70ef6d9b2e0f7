//! What gateways and replicas tell each other about who owns which slots.

use std::time::Duration;

use bytes::Bytes;
use cluster::SlotSet;
use prost::{Message, Oneof};

use crate::{Malformed, Time};

/// How long an [`Errand`] may take. Its replica then stops waiting, and its gateway gives it up.
pub const ERRAND_LIFE: Duration = Duration::from_secs(2);

/// What an operator asks of a shard.
#[derive(Clone, PartialEq, Oneof)]
pub enum MoveCommand {
    #[prost(message, tag = "1")]
    Start(StartMove),
    #[prost(message, tag = "2")]
    Cancel(()),
    /// A read.
    #[prost(message, tag = "3")]
    Describe(()),
    /// Makes an empty shard refuse slots for good, so that it can be removed.
    #[prost(message, tag = "10")]
    Close(()),
    /// Serves slots that the shard has forgotten, with whatever keys it has for them.
    #[prost(message, tag = "11")]
    Adopt(SlotSet),
    /// Frees the keys of the slots that the shard has lost.
    #[prost(message, tag = "12")]
    Discard(()),
}

#[derive(Clone, PartialEq, Message)]
pub struct StartMove {
    #[prost(uint32, tag = "1")]
    pub giver: u32,
    #[prost(uint32, tag = "2")]
    pub taker: u32,
    #[prost(message, required, tag = "3")]
    pub slots: SlotSet,
    /// The most bytes a second to copy. Zero is no limit.
    #[prost(uint64, tag = "4")]
    pub pace: u64,
}

#[derive(Message)]
struct CommandFrame {
    #[prost(oneof = "MoveCommand", tags = "1, 2, 3, 10, 11, 12")]
    command: Option<MoveCommand>,
}

impl MoveCommand {
    pub(crate) fn decode(bytes: Bytes) -> Result<MoveCommand, Malformed> {
        let command = CommandFrame::decode(bytes)?.command;
        let sound = command.filter(|command| match command {
            Self::Start(StartMove { slots, .. }) | Self::Adopt(slots) => slots.is_sound(),
            _ => true,
        });
        sound.ok_or(Malformed::Content("an unknown command about a move"))
    }
}

/// What a shard owns. A replica sends this when a link opens, and ahead of anything that depends on
/// a change in it.
#[derive(Clone, PartialEq, Message)]
pub struct Holdings {
    /// The order time at which this was so.
    #[prost(message, required, tag = "1")]
    pub as_of: Time,
    #[prost(message, required, tag = "2")]
    pub owned: SlotSet,
    /// The owned slots that it is about to give away, though not before `give_at`.
    #[prost(message, required, tag = "3")]
    pub leaving: SlotSet,
    #[prost(message, required, tag = "4")]
    pub give_at: Time,
    /// It has given slots away, and does not know yet whether they were taken.
    #[prost(bool, tag = "5")]
    pub is_handing_over: bool,
    /// The shards that it knows to be active, and closed. A taker is named here before any slot is
    /// given to it.
    #[prost(uint32, repeated, tag = "10")]
    pub active: Vec<u32>,
    #[prost(uint32, repeated, tag = "11")]
    pub closed: Vec<u32>,
    #[prost(message, optional, boxed, tag = "20")]
    pub brake: Option<Box<Brake>>,
    /// The slots that it once owned. A cluster client's list of masters may still be from that time.
    #[prost(message, optional, tag = "17")]
    pub former: Option<SlotSet>,
    #[prost(message, optional, tag = "30")]
    pub events: Option<crate::EventSetting>,
    /// Absent unless this replica has itself applied the last gain or loss of a slot.
    #[prost(message, optional, tag = "31")]
    pub last_change: Option<SlotChange>,
}

/// A shard gained or lost slots at this order time, and at none between `previous` and that.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct SlotChange {
    #[prost(message, required, tag = "1")]
    pub at: Time,
    /// Zero if it had its slots from its founding.
    #[prost(message, required, tag = "2")]
    pub previous: Time,
}

/// Slows the writers of some moving slots, so that their copy can catch up.
#[derive(Clone, PartialEq, Message)]
pub struct Brake {
    #[prost(message, required, tag = "1")]
    pub slots: SlotSet,
    /// What each connection may write to them. At zero, it may write nothing.
    #[prost(uint64, tag = "2")]
    pub bytes_per_second: u64,
}

impl Holdings {
    pub fn is_sound(&self) -> bool {
        self.owned.is_sound()
            && self.leaving.is_sound()
            && self.former.iter().all(SlotSet::is_sound)
            && self.brake.iter().all(|it| it.slots.is_sound())
    }

    /// Whether no slot is about to change hands, or is doing so.
    pub fn is_steady(&self) -> bool {
        self.leaving.is_empty() && !self.is_handing_over
    }
}

/// A replica's answer to a read of a slot that its shard does not own.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Elsewhere {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    /// The order time up to which the replica has sent its [`Holdings`].
    #[prost(message, required, tag = "2")]
    pub as_of: Time,
}

/// An op that a replica asks a gateway to write for it, since only gateways have sessions.
#[derive(Clone, PartialEq, Message)]
pub struct Errand {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(uint32, tag = "2")]
    pub shard: u32,
    #[prost(bytes = "bytes", tag = "3")]
    pub op: Bytes,
    /// It must be ordered above this time.
    #[prost(message, required, tag = "4")]
    pub floor: Time,
    /// Reads at or above its time must wait for it.
    #[prost(bool, tag = "5")]
    pub stops_reads: bool,
    /// Otherwise those of these keys must, as in [`crate::Batch::keys`].
    #[prost(fixed32, repeated, tag = "6")]
    pub keys: Vec<u32>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ErrandResult {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    /// Absent if the op failed. It may still take effect.
    #[prost(bytes = "bytes", optional, tag = "2")]
    pub reply: Option<Bytes>,
}
