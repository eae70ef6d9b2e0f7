//! The state of each replica of a shard, from its own word and its peers'.
//!
//! Neither is enough alone. A cut-off replica still believes its lane open, and a node whose HTTP
//! port is out of the observer's reach may be voting perfectly well.

use cluster::{Config, Lane, NodeId, ShardId};
use serde::Serialize;

use crate::overview::Answer;
use crate::report::{Activity, Carrier, Founding, LAG_MAX_MS, Peer, Phase, Replica};

/// A shard in which no replica has applied anything this recent has stopped.
const STALL_MS: f64 = 5000.0;

/// The states are in order from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Open,
    /// It votes, and keeps only the log.
    LogOnly,
    /// It gave no report, but its peers hear it.
    Unseen,
    /// It votes, and is still reading its keys.
    Loading,
    /// It votes and reads, and its writes go through another lane.
    Closed,
    Leaving,
    /// Behind the majority, and in touch with it.
    Healing,
    Starting,
    /// It runs, but is not in touch with a majority.
    CutOff,
    Down,
}

impl State {
    /// Whether a majority can count on it for the next commit.
    pub fn is_sound(self) -> bool {
        self <= State::Closed
    }

    /// Whether it says itself that it does all that it is for.
    pub fn is_fit(self) -> bool {
        self <= State::LogOnly
    }

    pub fn words(self) -> &'static str {
        match self {
            State::Open => "open",
            State::LogOnly => "keeping the log",
            State::Loading => "loading",
            State::Unseen => "giving no report",
            State::Closed => "closed",
            State::Leaving => "leaving",
            State::Healing => "behind",
            State::Starting => "starting",
            State::CutOff => "cut off",
            State::Down => "down",
        }
    }
}

pub struct Member<'a> {
    pub node: NodeId,
    pub lane: Lane,
    pub state: State,
    pub is_log_only: bool,
    pub replica: Option<&'a Replica>,
}

impl<'a> Member<'a> {
    pub fn peers_heard(&self) -> usize {
        self.replica.map_or(0, |it| it.peers.iter().filter(|peer| peer.is_heard()).count())
    }

    /// What each end that reported says of the other.
    pub fn views_of_link(&self, other: &Member<'a>) -> impl Iterator<Item = &'a Peer> + use<'a> {
        let view = |from: &Member<'a>, to: &Member| from.replica?.peer(to.lane);
        view(self, other).into_iter().chain(view(other, self))
    }

    /// Whether either end sends over TCP because UDP does not pass.
    pub fn has_fallen_back_with(&self, other: &Member<'a>) -> bool {
        self.views_of_link(other).any(|peer| peer.carrier == Carrier::Fallback)
    }

    /// `None` if neither end reported.
    pub fn is_linked_to(&self, other: &Member<'a>) -> Option<bool> {
        self.views_of_link(other).map(|peer| peer.is_linked).min()
    }
}

pub struct Shard<'a> {
    pub id: ShardId,
    /// Its replicas, by lane.
    pub members: Vec<Member<'a>>,
}

impl<'a> Shard<'a> {
    /// `answers` is by node.
    pub fn new(config: &Config, id: ShardId, answers: &'a [Answer]) -> Shard<'a> {
        let hosts = config.hosts(id);
        let report = |node: NodeId| answers[node].as_ref().ok();
        let replica = |node: NodeId| report(node).and_then(|report| report.replica(id));
        let witnesses: Vec<&Replica> = hosts.iter().filter_map(|&node| replica(node)).collect();
        let full = config.full_hosts(id).iter().filter_map(|&node| replica(node));
        let least_lag = full.filter_map(|it| it.lag_ms).fold(STALL_MS, f64::min);
        let member = |(lane, &node): (Lane, &NodeId)| {
            let is_log_only = config.nodes[node].log_only;
            let state = match (report(node).map(|report| report.activity), replica(node)) {
                (Some(Activity::Recovering), _) => State::Starting,
                (Some(Activity::Leaving), _) => State::Leaving,
                (_, Some(replica)) => by_its_own_word(replica, is_log_only, least_lag),
                (_, None) => by_hearsay(lane, is_log_only, &witnesses),
            };
            Member { node, lane, state, is_log_only, replica: replica(node) }
        };
        Shard { id, members: Lane::all(hosts.len()).zip(hosts).map(member).collect() }
    }

    /// The full replicas that have reported.
    pub fn replicas(&self) -> impl Iterator<Item = &'a Replica> {
        self.members.iter().filter(|member| !member.is_log_only).filter_map(|member| member.replica)
    }

    /// Every two members, once.
    pub fn pairs(&self) -> impl Iterator<Item = (&Member<'a>, &Member<'a>)> {
        self.members.iter().flat_map(|a| self.members[a.lane.0 + 1..].iter().map(move |b| (a, b)))
    }

    /// The replica that has applied the most, to speak for the shard's data.
    pub fn freshest(&self) -> Option<&'a Replica> {
        let lag = |replica: &Replica| replica.lag_ms.unwrap_or(f64::MAX);
        self.replicas().min_by(|a, b| lag(a).total_cmp(&lag(b)))
    }

    pub fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }

    pub fn sound(&self) -> usize {
        self.members.iter().filter(|member| member.state.is_sound()).count()
    }

    pub fn has_majority(&self) -> bool {
        self.replicas().any(Replica::is_in_touch) || self.sound() >= self.majority()
    }

    /// Whether it waits for `form`: as far as can be seen it has never run, and too few of its
    /// disks are marked to found it.
    pub fn is_unformed(&self) -> bool {
        let count = |founding| self.replicas().filter(|it| it.founding == founding).count();
        count(Founding::Founded) == 0
            && count(Founding::Blank) > 0
            && count(Founding::Marked) * 2 < self.members.len()
    }

    /// Whether it commits nothing although a majority is in touch.
    pub fn is_stalled(&self) -> bool {
        let is_stale = |replica: &Replica| replica.lag_ms.is_none_or(|lag| lag > STALL_MS);
        let is_all_known = self.members.iter().all(|member| member.state != State::Unseen);
        self.has_majority() && is_all_known && self.replicas().all(is_stale)
    }

    /// How many more replicas it can lose and go on. `None` if it has stopped.
    pub fn spare(&self) -> Option<usize> {
        let is_running = self.has_majority() && !self.is_stalled();
        is_running.then(|| self.sound().saturating_sub(self.majority()))
    }

    /// "eu is down, ap is starting", for the members that `is_amiss` picks. It names regions, so
    /// that sixty shards with one cause give one sentence.
    pub fn explain(&self, config: &Config, is_amiss: impl Fn(&Member) -> bool) -> String {
        let mut amiss: Vec<&Member> = self.members.iter().filter(|it| is_amiss(it)).collect();
        amiss.sort_by_key(|member| std::cmp::Reverse(member.state));
        let clauses = amiss.chunk_by(|a, b| a.state == b.state).map(|alike| {
            let regions: Vec<&str> =
                alike.iter().map(|member| &config.nodes[member.node].region[..]).collect();
            match regions.split_last().expect("no chunk is empty") {
                (only, []) => format!("{only} is {}", alike[0].state.words()),
                (last, rest) => {
                    format!("{} and {last} are {}", rest.join(", "), alike[0].state.words())
                }
            }
        });
        clauses.collect::<Vec<_>>().join("; ")
    }
}

/// A replica is behind only compared with its peers: a slow shard is not four healing replicas.
fn by_its_own_word(replica: &Replica, is_log_only: bool, least_lag_ms: f64) -> State {
    match replica.phase {
        Phase::Retired => State::Down,
        Phase::Leaving => State::Leaving,
        Phase::Starting if replica.disk.transfer.is_some() => State::Healing,
        Phase::Starting => State::Starting,
        _ if !replica.is_in_touch() => State::CutOff,
        Phase::CatchingUp if replica.is_loading => State::Loading,
        Phase::CatchingUp => State::Healing,
        Phase::Running if replica.lag_ms.is_none_or(|lag| lag > least_lag_ms + LAG_MAX_MS) => {
            State::Healing
        }
        // It votes for nothing that its disk has not taken. A log-only replica has no lane that would show this.
        Phase::Running if replica.disk.hung_s.is_some() => State::Healing,
        Phase::Running if is_log_only => State::LogOnly,
        Phase::Running if replica.is_open() => State::Open,
        Phase::Running => State::Closed,
    }
}

/// Only an open lane shows from outside that its owner is up to date. A log-only replica has none, and need only be heard.
fn by_hearsay(lane: Lane, is_log_only: bool, witnesses: &[&Replica]) -> State {
    let is_open = |witness: &Replica| witness.lanes.get(lane.0).is_some_and(|lane| lane.is_open);
    let vouches =
        |it: &&Replica| it.hears_majority && it.hears(lane) && (is_log_only || is_open(it));
    if witnesses.iter().any(vouches) { State::Unseen } else { State::Down }
}
