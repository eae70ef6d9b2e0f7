//! What an operator can see: a snapshot of the state, and the events that led to it.

use std::fmt;
use std::time::Duration;

use crate::Time;
use crate::record::Position;

/// Where a replica is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It is asking its peers what it may have forgotten, and neither votes nor serves.
    Starting,
    /// It votes, but is behind the majority.
    CatchingUp,
    /// It is up to date, as far as it has heard.
    Running,
    /// It is closing its lane in order to exit.
    Leaving,
    /// It was replaced by a machine at another address, or the shard has gone on in another
    /// founding, or without writes that it has applied.
    Retired,
}

/// The state of a lane's highest term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneState {
    /// Its owner is waiting for a majority to record the term. Only the owner shows this.
    Knocking,
    /// Everyone waits for its promises.
    Open,
    /// A vote on its end is under way.
    Fenced,
    /// It has ended, and no one waits for it.
    Sealed,
}

/// One lane, as this replica sees it.
#[derive(Clone, Copy, Debug)]
pub struct LaneStatus {
    /// The lane's highest term.
    pub term: u64,
    /// The state of that term.
    pub state: LaneState,
    /// How far the lane is held here.
    pub held: Position,
    /// How far the lane is applied here.
    pub applied: Position,
    /// How far the lane's promises trail this replica's clock, or zero if it is sealed.
    pub lag: Duration,
}

/// Another replica, as this one hears it.
#[derive(Clone, Copy, Debug)]
pub struct PeerStatus {
    /// The peer's lane.
    pub lane: usize,
    /// The shortest recent RTT.
    pub rtt: Option<Duration>,
    /// The time since the peer was last heard by any path, if ever.
    pub silence: Option<Duration>,
    /// Whether the peer is heard over its own link.
    pub direct: bool,
}

/// Totals since the process began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Envelopes written in this replica's lane.
    pub appended: u64,
    /// Messages of all kinds.
    pub messages_sent: u64,
    /// The size of those messages.
    pub bytes_sent: u64,
    /// Messages passed on for a peer with a broken link.
    pub relayed: u64,
    /// Batches written to the log, each with one fsync.
    pub writes: u64,
    /// Terms that this replica suspected before it heard that any other had.
    pub suspicions: u64,
    /// Seals learned, of any lane.
    pub seals: u64,
}

/// A snapshot of one replica's view.
#[derive(Clone, Debug)]
pub struct Status {
    /// Where the replica is in its life.
    pub phase: Phase,
    /// Whether its disk belongs to a founding of the shard.
    pub is_founded: bool,
    /// Whether an operator has marked its disk to found the shard.
    pub is_marked: bool,
    /// The number of this boot.
    pub boot: u64,
    /// Whether a majority both reaches it and hears it.
    pub hears_majority: bool,
    /// Whether it is a straggler, and so keeps its lane closed.
    pub is_slow: bool,
    /// How far its time is ahead of the cluster's clock, if that has fenced it off.
    pub fenced_by: Option<Duration>,
    /// The time up to which it holds every envelope that will ever commit.
    pub horizon: Time,
    /// The time up to which it has applied every envelope.
    pub applied_time: Time,
    /// How many envelopes the shard has ever applied, up to here.
    pub applied_count: u64,
    /// How far the applied time trails the cluster's clock.
    pub lag: Duration,
    /// How far ahead of the cluster's clock it stamps, promises and vouches.
    pub head_start: Duration,
    /// The silence after which a lane would now be suspected.
    pub patience: Duration,
    /// Memory held by applied envelopes that a peer lacks.
    pub retained_bytes: usize,
    /// Memory held by envelopes not yet applied.
    pub unapplied_bytes: usize,
    /// Every lane, by number.
    pub lanes: Vec<LaneStatus>,
    /// Every other replica.
    pub peers: Vec<PeerStatus>,
    /// The totals since the process began.
    pub counters: Counters,
}

/// Why a lane was suspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    /// No new promise has come by any path.
    Silent,
    /// Its promises come, but far behind the majority's clocks.
    Trailing,
    /// Its promises name envelopes that no other replica has received.
    Incomplete,
}

/// A change in a replica's state that is worth a line in the operator's log.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Starting { boot: u64 },
    Started { boot: u64 },
    Knocked { term: u64 },
    Opened { term: u64 },
    Suspected { lane: usize, term: u64, suspicion: Suspicion },
    Sealed { lane: usize, end: Position },
    LastWord { lane: usize, last: Position },
    Slow,
    NoLongerSlow,
    BadChunk { lane: usize },
    NeedsCheckpoint,
    Installed { time: Time },
    Retired,
    Outranked { generation: u32 },
    AwaitsPeer { lane: usize },
    AwaitsPartner { lane: usize },
    OtherFounding { lane: usize },
    Outvoted,
    HoldsLostWrites,
    Distrusted,
    AwaitsEveryPeer,
    Contradicted { lane: usize },
    FencedOff { ahead: Duration },
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Event::Starting { boot } => write!(f, "asking peers to record boot {boot}"),
            Event::Started { boot } => write!(f, "started as boot {boot}"),
            Event::Knocked { term } => write!(f, "knocking for term {term}"),
            Event::Opened { term } => write!(f, "opened term {term}"),
            Event::Suspected { lane, term, suspicion } => {
                let reason = match suspicion {
                    Suspicion::Silent => "it has gone silent",
                    Suspicion::Trailing => "it trails the majority",
                    Suspicion::Incomplete => "its envelopes do not arrive",
                };
                write!(f, "suspecting term {term} of lane {lane}: {reason}")
            }
            Event::Sealed { lane, end } => {
                write!(f, "term {} of lane {lane} is sealed at seq {}", end.term, end.seq)
            }
            Event::LastWord { lane, last } => {
                write!(f, "the process of lane {lane} has ended, and wrote nothing after {last}")
            }
            Event::Slow => write!(f, "late while its peers are not, so its lane is kept closed"),
            Event::NoLongerSlow => write!(f, "no longer later than its peers"),
            Event::BadChunk { lane } => {
                write!(
                    f,
                    "the replica of lane {lane} has sent invalid envelopes; fetching them again"
                )
            }
            Event::NeedsCheckpoint => write!(f, "too far behind to fetch; a checkpoint is needed"),
            Event::Installed { time } => write!(f, "installed a peer's checkpoint at time {time}"),
            Event::Retired => write!(f, "retired: a machine at another address has this lane"),
            Event::Outranked { generation } => {
                write!(f, "retired: a machine of generation {generation} has this lane")
            }
            Event::AwaitsPeer { lane } => {
                write!(
                    f,
                    "old disks or another machine could undo a write, so lane {lane} must answer too"
                )
            }
            Event::AwaitsPartner { lane } => {
                write!(
                    f,
                    "lane {lane} may hold the only other copy of a write, so it must answer too"
                )
            }
            Event::OtherFounding { lane } => {
                write!(f, "ignoring lane {lane}: its disk belongs to another founding")
            }
            Event::FencedOff { ahead } => {
                write!(f, "fenced off: its order time is {ahead:.0?} ahead of the cluster's clock")
            }
            Event::AwaitsEveryPeer => {
                write!(f, "the disk is provisional, so every peer must answer")
            }
            Event::Contradicted { lane } => {
                write!(f, "the disk is provisional, and lane {lane} is in another founding")
            }
            Event::HoldsLostWrites => {
                write!(f, "halted: the shard has lost writes that it has applied")
            }
            Event::Distrusted => {
                write!(f, "not trusting the disk: a peer knows of a boot that it lacks")
            }
            Event::Outvoted => write!(f, "retired: a majority belongs to another founding"),
        }
    }
}
