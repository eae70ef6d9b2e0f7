//! What an operator can see: a snapshot of the state, and the events that led to it.

use std::fmt;
use std::time::Duration;

use crate::envelope::Position;
use crate::order::Order;
use crate::safety::start::Life;
use crate::{Now, Time};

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
    /// founding.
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
    /// Its highest term.
    pub term: u64,
    /// The state of that term.
    pub state: LaneState,
    /// How far it is held here.
    pub held: Position,
    /// How far it is applied here.
    pub applied: Position,
    /// How far its promises trail this replica's clock. Zero if it is sealed.
    pub lag: Duration,
}

/// Another replica, as this one hears it.
#[derive(Clone, Copy, Debug)]
pub struct PeerStatus {
    /// Its lane.
    pub lane: usize,
    /// The shortest recent RTT.
    pub rtt: Option<Duration>,
    /// Time since it was last heard by any path, if ever.
    pub silence: Option<Duration>,
    /// Whether it is heard over its own link.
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
    /// Where it is in its life.
    pub phase: Phase,
    /// Whether its disk belongs to a founding of the shard.
    pub is_founded: bool,
    /// Whether an operator has marked its disk to found the shard.
    pub is_marked: bool,
    /// The number of this boot.
    pub boot: u64,
    /// See [`Order::hears_majority`].
    pub hears_majority: bool,
    /// See [`Order::is_slow`].
    pub is_slow: bool,
    /// See [`Order::fenced_by`].
    pub fenced_by: Option<Duration>,
    /// See [`Order::horizon`].
    pub horizon: Time,
    /// See [`Order::applied_time`].
    pub applied_time: Time,
    /// How many envelopes the shard has ever applied, up to here.
    pub applied_count: u64,
    /// How far the applied time trails the cluster's clock.
    pub lag: Duration,
    /// See [`Order::head_start`].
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
    /// Totals.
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
    Slow,
    NoLongerSlow,
    NeedsCheckpoint,
    Installed { time: Time },
    Retired,
    OtherFounding { lane: usize },
    Outvoted,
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
            Event::Slow => write!(f, "late while its peers are not, so its lane is kept closed"),
            Event::NoLongerSlow => write!(f, "no longer later than its peers"),
            Event::NeedsCheckpoint => write!(f, "too far behind to fetch; a checkpoint is needed"),
            Event::Installed { time } => write!(f, "installed a peer's checkpoint at time {time}"),
            Event::Retired => write!(f, "retired: a machine at another address has this lane"),
            Event::OtherFounding { lane } => {
                write!(f, "ignoring lane {lane}: its disk belongs to another founding")
            }
            Event::FencedOff { ahead } => {
                write!(f, "fenced off: its order time is {ahead:.0?} ahead of the cluster's clock")
            }
            Event::Outvoted => write!(f, "retired: a majority belongs to another founding"),
        }
    }
}

impl Order {
    /// A snapshot for operators.
    pub fn status(&self, now: Now) -> Status {
        let clock = self.clock(now);
        Status {
            phase: self.phase(),
            is_founded: self.lineage.founding().is_some(),
            is_marked: self.lineage.is_marked(),
            boot: self.boot().number,
            hears_majority: self.hears_majority(),
            is_slow: self.is_slow(),
            fenced_by: self.fenced_by(now),
            horizon: self.progress.horizon,
            applied_time: self.progress.applied_time,
            applied_count: self.progress.applied_count,
            lag: self.cluster_time(now).since(self.progress.applied_time),
            head_start: self.head_start(),
            patience: self.shared_patience(),
            retained_bytes: self.retained_bytes(),
            unapplied_bytes: self.unapplied_bytes(),
            lanes: (0..self.lanes.len()).map(|lane| self.lane_status(lane, clock)).collect(),
            peers: self.config.others().map(|peer| self.peer_status(peer, now)).collect(),
            counters: self.counters,
        }
    }

    fn phase(&self) -> Phase {
        match self.life {
            Life::Retired => Phase::Retired,
            Life::Unfounded { .. } | Life::Asking(_) | Life::Flushing => Phase::Starting,
            Life::Running if self.tenure.is_leaving() => Phase::Leaving,
            Life::Running if self.is_caught_up() => Phase::Running,
            Life::Running => Phase::CatchingUp,
        }
    }

    fn lane_status(&self, index: usize, clock: Time) -> LaneStatus {
        let lane = &self.lanes[index];
        let state = if lane.is_decided(lane.top) {
            LaneState::Sealed
        } else if lane.term(lane.top).fence.is_some() {
            LaneState::Fenced
        } else if index == self.config.me && self.tenure.is_knocking() {
            LaneState::Knocking
        } else {
            LaneState::Open
        };
        let promised = self.lane_promised(index).max(self.progress.horizon);
        let lag = clock.since(promised);
        LaneStatus { term: lane.top, state, held: lane.head, applied: lane.cursor, lag }
    }

    fn peer_status(&self, lane: usize, now: Now) -> PeerStatus {
        let peer = &self.links[lane];
        PeerStatus {
            lane,
            rtt: peer.measured_rtt(),
            silence: peer.silence(now.mono),
            direct: self.hears_directly(lane),
        }
    }
}
