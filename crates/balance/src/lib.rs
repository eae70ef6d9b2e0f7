//! Plans which slots to move, so that shards are alike in size and load. It is a pure function.
//!
//! What moves as one is a *unit*: a slot of database 0, or all of another database. A unit's *cost*
//! is its share of the cluster's bytes plus its share of the load, and the plan evens out the cost.
//! So a slot that alone costs as much as a shard should is given a shard to itself. So is one that the
//! operator names, and it keeps that shard in later plans for as long as it is busy.
//!
//! ```text
//! unit      the units, and what each costs
//! planner   which of them leave their shards, and where they go
//! ```

mod copies;
mod planner;
mod unit;

use std::collections::BTreeMap;

use bytesize::ByteSize;
pub use copies::plan_keeping_copies;

use cluster::{ShardId, SlotSet};

/// A plan fills no shard beyond this share of its memory, since data also grows while it moves.
const FULLEST_PERCENT: u64 = 90;

/// One shard as it is now.
#[derive(Clone, Debug, Default)]
pub struct Shard {
    pub id: ShardId,
    pub slots: SlotSet,
    /// It is to end up with no slots.
    pub is_draining: bool,
    pub max_bytes: u64,
    /// What sets `max_bytes`.
    pub limit: Limit,
    /// The most bytes that one move may bring it, unless they are of one unit.
    pub largest_move: Option<u64>,
    /// All that counts towards that limit, which is more than its slots hold.
    pub used_bytes: u64,
    pub slot_bytes: BTreeMap<u16, u64>,
    /// Commands a second at each of its replicas.
    pub load: f64,
    /// The part of that load which is known by slot. The rest is taken to be spread evenly.
    pub slot_loads: BTreeMap<u16, f64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Move {
    pub from: ShardId,
    pub to: ShardId,
    pub slots: SlotSet,
    pub bytes: u64,
    pub load: f64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Plan {
    /// They may run in any order. There are none if the cluster is balanced.
    pub moves: Vec<Move>,
    /// The units that are so hot or so large that each has a shard to itself.
    pub alone: Vec<(SlotSet, ShardId)>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("every shard would be drained, so the slots have nowhere to go")]
    NoShardStays,
    #[error(
        "the data would not fit {}: the shards to drain hold {}, and those that stay have room for \
         {} below {FULLEST_PERCENT}% of {}. Keep more shards, raise that limit, or remove data",
        limit.place(), ByteSize(*needed), ByteSize(*room), limit.name()
    )]
    TooMuchData { needed: u64, room: u64, limit: Limit },
    #[error(
        "the data would not fit {}: {unit} of shard {from} holds {} and cannot be divided, and no \
         shard that stays would have room for more than {} below {FULLEST_PERCENT}% of {}. Keep \
         more shards, raise that limit, or remove data",
        limit.place(), ByteSize(*needed), ByteSize(*room), limit.name()
    )]
    UnitTooLarge { unit: String, from: ShardId, needed: u64, room: u64, limit: Limit },
    #[error("no shard owns slot {0}")]
    NoSuchSlot(u16),
    #[error(
        "{unit} cannot have a shard to itself, since no other shards have room for the rest below \
         {FULLEST_PERCENT}% of {}. Add a shard first, with `waybill add-shards`",
        limit.name()
    )]
    NoShardToSpare { unit: String, limit: Limit },
}

/// What bounds the data of a shard, or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Limit {
    #[default]
    Memory,
    Disks,
    Either,
}

impl Limit {
    fn of_staying(shards: &[Shard]) -> Limit {
        let limits = shards.iter().filter(|it| !it.is_draining).map(|it| it.limit);
        limits.reduce(|a, b| if a == b { a } else { Limit::Either }).unwrap_or_default()
    }

    fn place(self) -> &'static str {
        match self {
            Limit::Memory => "in memory",
            Limit::Disks => "on the disks",
            Limit::Either => "in memory and on the disks",
        }
    }

    fn name(self) -> &'static str {
        match self {
            Limit::Memory => "limits.max_memory",
            Limit::Disks => "what their disks can hold",
            Limit::Either => "limits.max_memory or, where that is less, what their disks can hold",
        }
    }
}

impl Shard {
    /// What it can take in, even before it has given anything away.
    fn room(&self) -> u64 {
        (self.max_bytes / 100 * FULLEST_PERCENT).saturating_sub(self.used_bytes)
    }
}

/// `isolated` is a slot whose unit is to have a shard to itself, whatever it costs.
pub fn plan(shards: &[Shard], isolated: Option<u16>) -> Result<Plan, Refusal> {
    let (draining, staying): (Vec<_>, Vec<_>) = shards.iter().partition(|it| it.is_draining);
    if staying.is_empty() {
        return Err(Refusal::NoShardStays);
    }
    let needed = draining.iter().flat_map(|shard| shard.slot_bytes.values()).sum();
    let room = staying.iter().map(|shard| shard.room()).fold(0, u64::saturating_add);
    if needed > room {
        return Err(Refusal::TooMuchData { needed, room, limit: Limit::of_staying(shards) });
    }
    planner::plan(shards, unit::divide(shards, staying.len()), isolated)
}
