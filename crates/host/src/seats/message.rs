//! What a spare or an operator asks a holder, and the reply. Either may be lost, late or repeated.

use std::fmt;

use cluster::{Contact, Holders, NodeId};
use prost::{Enumeration, Message, Oneof};

#[derive(Clone, PartialEq, Message)]
pub struct Call {
    /// The caller's monotonic clock in nanoseconds. The reply repeats it, so that a late one shows its age.
    #[prost(uint64, tag = "1")]
    pub(super) sent: u64,
    /// Present if the caller is a spare.
    #[prost(message, optional, tag = "2")]
    pub(super) notice: Option<Notice>,
    /// The seats that the caller might take, and with which the holder shares a shard.
    #[prost(message, repeated, tag = "3")]
    pub(super) questions: Vec<Vacancy>,
    #[prost(oneof = "Wish", tags = "4, 5, 6, 7")]
    pub(super) wish: Option<Wish>,
}

#[derive(Clone, Copy, PartialEq, Oneof)]
pub(super) enum Wish {
    /// Give the caller this seat.
    #[prost(message, tag = "4")]
    Appoint(Vacancy),
    /// Take a turn and stop, since a spare is ready to take this seat, which is the holder's own.
    #[prost(message, tag = "5")]
    StepAside(Vacancy),
    /// Pass this order on to the spares.
    #[prost(message, tag = "6")]
    Vacate(Vacancy),
    #[prost(message, tag = "7")]
    Turn(()),
}

impl Call {
    /// An operator's order that a spare take the seat from its holder of this generation. It stands for a few
    /// seconds. With `accepts_risk` the operator says that the shard's silent machines are off for good.
    pub fn vacate(seat: NodeId, generation: u32, accepts_risk: bool) -> Call {
        let order = Vacancy { seat: seat.0 as u32, generation, accepts_risk, absence_ms: 0 };
        Call { wish: Some(Wish::Vacate(order)), ..Call::default() }
    }

    /// Tells the seat's holder that a spare is ready for it. The spare says so too, if it can reach the holder.
    pub fn step_aside(seat: NodeId, generation: u32) -> Call {
        let order = Vacancy { seat: seat.0 as u32, generation, ..Vacancy::default() };
        Call { wish: Some(Wish::StepAside(order)), ..Call::default() }
    }

    /// Asks the holder to take a turn to stop, and to keep it for a few seconds. See [`Reply::has_turn`].
    pub fn turn() -> Call {
        Call { wish: Some(Wish::Turn(())), ..Call::default() }
    }
}

/// A seat, and the terms on which its holder would lose it.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Vacancy {
    #[prost(uint32, tag = "1")]
    pub seat: u32,
    #[prost(uint32, tag = "2")]
    pub generation: u32,
    /// For how long the other replicas must have missed the holder. It is zero under an operator's order, and if the holder is sick.
    #[prost(uint64, tag = "3")]
    pub absence_ms: u64,
    #[prost(bool, tag = "4")]
    pub accepts_risk: bool,
}

impl Vacancy {
    pub fn seat(&self) -> NodeId {
        NodeId(self.seat as usize)
    }

    pub fn is_ordered(&self) -> bool {
        self.absence_ms == 0
    }
}

/// What a spare says of itself.
#[derive(Clone, PartialEq, Message)]
pub struct Notice {
    #[prost(message, required, tag = "1")]
    pub node: Contact,
    /// The level of its release.
    #[prost(uint32, tag = "2")]
    pub level: u32,
    /// The seats that it could take now.
    #[prost(uint32, repeated, tag = "3")]
    pub(super) due: Vec<u32>,
    /// The seat that it copies, or waits to be appointed to.
    #[prost(uint32, optional, tag = "4")]
    pub taking: Option<u32>,
    #[prost(message, repeated, tag = "5")]
    pub held: Vec<Held>,
    /// In a reply, how long ago the spare said this.
    #[prost(uint32, tag = "6")]
    pub age_ms: u32,
    /// It has all the shards of the seat that it is taking.
    #[prost(bool, tag = "7")]
    pub has_copied: bool,
}

/// A seat that is silent or to be drained, and that more than `replace_after` keeps a spare from taking.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Held {
    #[prost(uint32, tag = "1")]
    pub seat: u32,
    #[prost(enumeration = "Hindrance", tag = "2")]
    pub why: i32,
}

impl Held {
    pub(super) fn new(seat: NodeId, why: Hindrance) -> Held {
        Held { seat: seat.0 as u32, why: why.into() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enumeration)]
pub enum Hindrance {
    /// One of a later release.
    Unknown = 0,
    TooFewReplicas = 1,
    RegionUnheard = 2,
    PeersUnheard = 3,
    TooManyMissing = 4,
    TooManyRebuilds = 5,
    OldRelease = 6,
    NoMajority = 7,
    AnotherSeatChanges = 8,
    HolderIsHeard = 9,
    LaterHolder = 10,
    AnotherReplicaIsAway = 11,
    CopyFails = 12,
    KeepsOtherData = 13,
    DiskFails = 14,
}

impl fmt::Display for Hindrance {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Hindrance::Unknown => "a node of a later release objects",
            Hindrance::TooFewReplicas => "a shard of the seat has fewer than three replicas",
            Hindrance::RegionUnheard => "the spare does not hear most of its region",
            Hindrance::PeersUnheard => "the spare hears too few of the shard's other replicas",
            Hindrance::TooManyMissing => {
                "more of the region's seats are silent than `fleet.max_missing`, so spares wait \
                 for `fleet.replace_many_after`"
            }
            Hindrance::TooManyRebuilds => "`fleet.max_rebuilds` spares are copying already",
            Hindrance::OldRelease => "the spare runs an older release than the shard needs",
            Hindrance::NoMajority => "no majority of the shard votes without the seat",
            Hindrance::AnotherSeatChanges => {
                "another node of the shard is being replaced or restarted"
            }
            Hindrance::HolderIsHeard => "the shard's other replicas still hear the node",
            Hindrance::LaterHolder => "the spare's cluster file has an old generation of the seat",
            Hindrance::AnotherReplicaIsAway => "another replica of the shard is out of service",
            Hindrance::CopyFails => "the spare cannot copy the shard; see its log",
            Hindrance::DiskFails => "the spare's disk has too little room, or takes no write",
            Hindrance::KeepsOtherData => {
                "the spare keeps the data of its former seat, whose new holder has not settled"
            }
        })
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct Reply {
    #[prost(uint64, tag = "1")]
    pub(super) call_sent: u64,
    /// The seat and generation of the holder that replies.
    #[prost(uint32, tag = "2")]
    pub seat: u32,
    #[prost(uint32, tag = "3")]
    pub(super) generation: u32,
    /// It has settled, and all its replicas serve.
    #[prost(bool, tag = "4")]
    pub(super) is_settled: bool,
    /// Of its own seat and those that the call names, the holders that have been appointed.
    #[prost(message, required, tag = "5")]
    pub holders: Holders,
    /// The spares that have called lately, of the caller's region or that of the seat to vacate.
    #[prost(message, repeated, tag = "6")]
    pub spares: Vec<Notice>,
    #[prost(message, repeated, tag = "7")]
    pub(super) orders: Vec<Vacancy>,
    /// One for each question.
    #[prost(message, repeated, tag = "8")]
    pub(super) verdicts: Vec<Verdict>,
    /// It may stop now, and none of its shards will lack two replicas.
    #[prost(bool, tag = "9")]
    pub has_turn: bool,
    /// One of its replicas can get no further until it hears more of its peers.
    #[prost(bool, tag = "10")]
    pub lacks_peers: bool,
    /// Its disk is stuck, and its shards go on without it. A spare should drain it.
    #[prost(bool, tag = "15")]
    pub(super) is_sick: bool,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Verdict {
    #[prost(message, required, tag = "1")]
    pub question: Vacancy,
    #[prost(enumeration = "Hindrance", optional, tag = "2")]
    pub objection: Option<i32>,
}

impl Verdict {
    pub fn outcome(&self) -> Result<(), Hindrance> {
        self.objection.map_or(Ok(()), |_| Err(self.objection()))
    }
}
