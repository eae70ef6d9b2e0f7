//! A node without a seat. It calls the holders in rounds, and takes a seat in these steps:
//!
//! ```text
//!   free ── a seat is due, and its share ──► copying ── every shard is whole ──► asking ── appointed ──► Start
//!     ▲                                         │                                  │
//!     └──────────── the holder is back, or another spare has the seat ─────────────┘
//! ```
//!
//! The copies are only in memory. So a spare that dies has nothing to undo, and the seat's start is that of an empty disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::{Config, Contact, Holder, Holders, NodeId, REPLICAS_MAX, ShardId};
use replica::Level;

use super::lookout::{Lookout, Prospect, Standing};
use super::message::{Vacancy, Wish};
use super::pairing::{Share, share};
use super::trials::Trials;
use super::{Call, Held, Hindrance, Notice, Reply, Rule, lapse, round};
use crate::storage::Fetch;

/// Copies that have not fitted the disk for this long are made anew, since the shards may have shrunk.
const UNFIT_COPIES_LAST: Duration = Duration::from_secs(60);

/// Why a node runs as a spare.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// Its process has started, and it knows of no seat of its own.
    Start,
    /// It has stopped for a drain. It takes its seat back if no spare is appointed soon.
    SteppedAside,
    /// It has heard that another machine has its seat, but may not know which.
    Retired,
}

/// What a spare needs its node to do, in this order.
pub enum SpareOutput {
    /// Send this, and pass any reply to [`Spare::handle_reply`]. It may be lost.
    Call { to: Contact, call: Box<Call> },
    /// Copy a peer's state into this, and call [`Spare::handle_copied`].
    Copy { shard: ShardId, fetch: Box<Fetch> },
    /// Write and sync a small file, and call [`Spare::handle_tried`] when that ends.
    TryDisk,
    /// Save this and tell the other nodes.
    Publish(Box<Holder>),
    /// Delete the data of the former seat.
    Erase,
    /// Run as this seat's holder, and give each copy to [`StoragePolicy::resume`](crate::storage::StoragePolicy::resume).
    /// With `takes_over`, an operator has said that the shards' former holders are off. No output follows.
    Start { seat: NodeId, copies: Vec<(ShardId, Fetch)>, takes_over: bool },
    /// It has retired, and yet no other node is known to have its seat. No output follows.
    Stop,
}

/// The copies for one seat.
struct Rebuild {
    vacancy: Vacancy,
    whole: Vec<(ShardId, Fetch)>,
    /// What the last attempt at the next shard has brought.
    partial: Option<(ShardId, Fetch)>,
    failures: usize,
    /// Since when the disk has been unfit for it.
    unfit_since: Option<Duration>,
}

/// The seat that the node has just left, while it is still the last holder that it knows of.
struct Left {
    holder: Holder,
    until: Duration,
    may_return: bool,
}

pub struct Spare {
    config: Config,
    known: Holders,
    notice: Notice,
    has_data_of: Option<NodeId>,
    left: Option<Left>,
    lookout: Lookout,
    /// Since when its notices have named a seat that is due.
    ready_since: Option<Duration>,
    rebuild: Option<Rebuild>,
    /// The seat for which a copy is under way.
    copying_for: Option<NodeId>,
    /// After many failed copies, it leaves the seats to other spares until then.
    rests_until: Duration,
    disk: Trials,
    /// It is `MAX` after the last output.
    next_round: Duration,
    outputs: VecDeque<SpareOutput>,
}

impl Spare {
    /// Panics unless [`Config::listed`] has `name`.
    pub fn new(
        config: Config,
        name: &str,
        has_data_of: Option<NodeId>,
        cause: Cause,
        now: Duration,
    ) -> Spare {
        let node = config.listed(name).expect("a node is in its own file").0;
        let left = config.seat_of(name, has_data_of).filter(|_| cause != Cause::Start);
        let may_return = cause == Cause::SteppedAside;
        let until = now + lapse(&config.fleet) * if may_return { 2 } else { 1 };
        Spare {
            left: left.map(|seat| Left { holder: config.holder(seat), until, may_return }),
            known: config.holders(),
            lookout: Lookout::new(node.region.clone()),
            notice: Notice { node, level: Level::OF_THIS_BUILD.0, ..Notice::default() },
            config,
            has_data_of,
            ready_since: None,
            rebuild: None,
            copying_for: None,
            rests_until: now,
            disk: Trials::default(),
            next_round: now,
            outputs: VecDeque::new(),
        }
    }

    /// For the simulator, which mixes releases.
    pub fn in_build(mut self, Level(level): Level) -> Spare {
        self.notice.level = level;
        self
    }

    pub fn set_config(&mut self, config: Config) {
        self.known.merge(&config.holders());
        self.config = config;
        self.config.seat(&self.known);
        self.hurry();
    }

    /// A trial of the disk has ended. If it has succeeded, the disk has these free bytes.
    pub fn handle_tried(&mut self, free_bytes: Option<u64>) {
        self.disk.end(free_bytes);
    }

    /// What it last told the holders of itself.
    pub fn notice(&self) -> &Notice {
        &self.notice
    }

    pub fn handle_reply(&mut self, now: Duration, reply: Reply) {
        if self.next_round == Duration::MAX || Duration::from_nanos(reply.call_sent) > now {
            return;
        }
        for holder in reply.holders.iter() {
            if self.known.insert(holder) {
                self.config.seat(&holder.into());
                self.outputs.push_back(SpareOutput::Publish(holder.clone().into()));
                self.hurry();
            }
        }
        self.lookout.note(reply);
    }

    /// A copy has ended. Unless `is_whole`, the next attempt goes on from what this one has brought.
    pub fn handle_copied(&mut self, now: Duration, shard: ShardId, fetch: Fetch, is_whole: bool) {
        let seat = self.copying_for.take();
        let Some(rebuild) = self.rebuild.as_mut().filter(|it| Some(it.vacancy.seat()) == seat)
        else {
            return;
        };
        if is_whole {
            rebuild.whole.push((shard, fetch));
            return self.hurry();
        }
        rebuild.partial = Some((shard, fetch));
        rebuild.failures += 1;
        if rebuild.failures.is_multiple_of(REPLICAS_MAX) {
            self.rests_until = now + lapse(&self.config.fleet);
        }
    }

    pub fn advance(&mut self, now: Duration) {
        if now < self.next_round {
            return;
        }
        let prospects = self.lookout.review(now, &self.config);
        self.erase_if_succeeded();
        let own = self.config.seat_of(&self.notice.node.name, self.has_data_of);
        if let Some(last) = own.and_then(|seat| self.take_up(now, seat)) {
            self.outputs.push_back(last);
            self.next_round = Duration::MAX;
            return;
        }
        let prospects = if own.is_some() { Vec::new() } else { prospects };
        let chosen = self.choose(now, &prospects);
        if self.disk.begin_if_due(now, self.ready_since) {
            self.outputs.push_back(SpareOutput::TryDisk);
        }
        let mut calls = self.calls(&prospects, own);
        let ready = chosen.filter(|&(vacancy, _)| self.continue_copying(vacancy));
        self.notice.has_copied = ready.is_some();
        if let Some((vacancy, sponsor)) = ready {
            calls.entry(sponsor).or_default().wish = Some(Wish::Appoint(vacancy));
            let step_aside = vacancy.is_ordered().then_some(Wish::StepAside(vacancy));
            calls.entry(vacancy.seat()).or_default().wish = step_aside;
        }
        for (seat, call) in calls {
            let notice = own.is_none().then(|| self.notice.clone());
            let call = Box::new(Call { sent: now.as_nanos() as u64, notice, ..call });
            self.outputs.push_back(SpareOutput::Call { to: self.config.holder(seat).node, call });
        }
        let is_busy =
            self.ready_since.is_some() || prospects.iter().any(|it| it.vacancy.is_ordered());
        self.next_round = now + round(&self.config.fleet) / if is_busy { 4 } else { 1 };
    }

    pub fn next_wake(&self) -> Duration {
        self.next_round
    }

    pub fn poll_output(&mut self) -> Option<SpareOutput> {
        self.outputs.pop_front()
    }

    fn hurry(&mut self) {
        if self.next_round < Duration::MAX {
            self.next_round = Duration::ZERO;
        }
    }

    /// Only the successor's own word will do, since a table of the cluster file passes for settled from the start.
    fn erase_if_succeeded(&mut self) {
        let is_needless = |&mut seat: &mut NodeId| {
            let Some(node) = self.config.nodes.get(seat.0) else { return false };
            let has_settled = self.lookout.reply_of(seat).is_some_and(|it| it.is_settled);
            let has_changed_hands = self.config.holder_name(seat) != self.notice.node.name;
            node.is_removed()
                || has_changed_hands && (has_settled || !Rule::DataOutlastsTheChange.is_kept())
        };
        if self.has_data_of.take_if(is_needless).is_some() {
            self.outputs.push_back(SpareOutput::Erase);
        }
    }

    /// What to do about a seat whose last known holder is this node, unless that is to wait.
    fn take_up(&mut self, now: Duration, seat: NodeId) -> Option<SpareOutput> {
        let present = (seat, self.config.nodes[seat].generation);
        match self.left.as_ref().filter(|it| (it.holder.seat(), it.holder.generation) == present) {
            _ if self.has_data_of.is_some_and(|other| other != seat) => None,
            Some(left) if now < left.until => None,
            Some(Left { may_return: false, .. }) => Some(SpareOutput::Stop),
            _ => {
                let rebuild = self.rebuild.take().filter(|it| it.vacancy.seat() == seat);
                let takes_over = rebuild.as_ref().is_some_and(|it| it.vacancy.accepts_risk);
                let copies = rebuild.map(|it| it.whole).unwrap_or_default();
                Some(SpareOutput::Start { seat, copies, takes_over })
            }
        }
    }

    /// Brings the notice up to date. Returns the seat to take and its sponsor.
    fn choose(&mut self, now: Duration, prospects: &[Prospect]) -> Option<(Vacancy, NodeId)> {
        // The copies outlast a hindrance, for as long as the same holder is away.
        let is_same = |a: Vacancy, b: Vacancy| (a.seat, a.generation) == (b.seat, b.generation);
        self.rebuild.take_if(|own| !prospects.iter().any(|it| is_same(it.vacancy, own.vacancy)));
        let is_unfit =
            self.rebuild.as_ref().is_some_and(|it| !self.has_disk_for(now, it.vacancy.seat()));
        self.rebuild.take_if(|it| {
            it.unfit_since = is_unfit.then(|| it.unfit_since.unwrap_or(now));
            it.unfit_since.is_some_and(|since| now > since + UNFIT_COPIES_LAST)
        });

        let (mut due, mut held) = (BTreeMap::new(), Vec::new());
        for &Prospect { vacancy, standing } in prospects {
            let seat = vacancy.seat();
            let is_other = |it: Option<NodeId>| it.is_some_and(|other| other != seat);
            let why = match standing {
                Standing::Held(why) => why,
                Standing::Due { .. } if is_other(self.has_data_of) => Hindrance::KeepsOtherData,
                Standing::Due { .. } if !self.has_disk_for(now, seat) => Hindrance::DiskFails,
                Standing::Due { .. } if now < self.rests_until => Hindrance::CopyFails,
                Standing::Due { sponsor } if !is_other(self.copying_for) => {
                    due.insert(vacancy.seat, (vacancy, sponsor));
                    continue;
                }
                Standing::Due { .. } | Standing::Waiting => continue,
            };
            held.push(Held::new(seat, why));
        }
        self.notice.due = due.keys().copied().collect();
        self.ready_since = (!due.is_empty()).then(|| self.ready_since.unwrap_or(now));

        let (fleet, others) = (&self.config.fleet, self.lookout.spares(now, &self.config));
        // In one round the other spares hear that it is ready, and it hears of their claims.
        let is_known = self.ready_since.is_some_and(|since| {
            now >= since + round(fleet) && self.disk.has_ended_one_since(since)
        });
        self.notice.taking = match share(&self.notice, &others, fleet.max_rebuilds) {
            Share::Seat(seat) => is_known.then_some(seat),
            Share::Nothing => None,
            Share::Later => {
                held.extend(
                    due.values().map(|it| Held::new(it.0.seat(), Hindrance::TooManyRebuilds)),
                );
                None
            }
        };
        let rivals = others.iter().filter(|it| it.node.name != self.notice.node.name);
        held.retain(|held| rivals.clone().all(|it| it.taking != Some(held.seat)));
        self.notice.held = held;
        due.remove(&self.notice.taking?)
    }

    /// Whether the disk works, and could save all that has been copied for the seat.
    fn has_disk_for(&self, now: Duration, seat: NodeId) -> bool {
        // The seat's own data would give way.
        let rebuild = self
            .rebuild
            .iter()
            .filter(|it| it.vacancy.seat() == seat && self.has_data_of.is_none());
        let bytes = rebuild.flat_map(|it| &it.whole).map(|it| it.1.data_bytes() as u64).sum();
        self.disk.may_take(now, bytes, lapse(&self.config.fleet))
    }

    /// Begins the next copy that the seat needs. Returns whether all are whole.
    fn continue_copying(&mut self, vacancy: Vacancy) -> bool {
        self.rebuild.take_if(|it| it.vacancy.seat != vacancy.seat);
        let new = || Rebuild {
            vacancy,
            whole: Vec::new(),
            partial: None,
            failures: 0,
            unfit_since: None,
        };
        let (rebuild, seat) = (self.rebuild.get_or_insert_with(new), vacancy.seat());
        rebuild.vacancy = vacancy;
        let (config, region) = (&self.config, &self.notice.node.region);
        let is_lacking = |&&shard: &&ShardId| rebuild.whole.iter().all(|it| it.0 != shard);
        let Some(&shard) = config.nodes[seat].full_shards().iter().find(is_lacking) else {
            return true;
        };
        if self.copying_for.is_none() {
            let mut sources = Vec::from_iter(self.lookout.peers(config, shard, seat));
            sources.retain(|&(peer, _)| !config.nodes[peer].log_only);
            sources.sort_by_key(|&(peer, reply)| {
                let distance = config.round_trip(region, &config.nodes[peer].region);
                (!reply.is_settled, distance.unwrap_or(Duration::MAX))
            });
            let (source, _) = sources[rebuild.failures % sources.len()];
            let lane = config.lane_of(shard, source).expect("it is one of the shard's seats");
            let partial = rebuild.partial.take().filter(|it| it.0 == shard).map(|it| it.1);
            let mut fetch =
                partial.unwrap_or_else(|| Fetch::from_nothing(lane, Level(self.notice.level)));
            fetch.turn_to(lane);
            self.copying_for = Some(seat);
            self.outputs.push_back(SpareOutput::Copy { shard, fetch: Box::new(fetch) });
        }
        false
    }

    /// A call for each seat of the region, and for the other replicas of those that are in question.
    fn calls(&self, prospects: &[Prospect], own: Option<NodeId>) -> BTreeMap<NodeId, Call> {
        let config = &self.config;
        let near =
            config.seat_ids().filter(|&it| config.nodes[it].region == self.notice.node.region);
        let mut calls = BTreeMap::from_iter(near.map(|seat| (seat, Call::default())));
        // With no holder to hear here, an operator's order can come only through another region.
        if calls.keys().all(|&seat| self.lookout.reply_of(seat).is_none())
            && let Some(&first) = calls.keys().next()
        {
            let peers = config.nodes[first].shards.iter().flat_map(|&shard| config.hosts(shard));
            calls.extend(peers.map(|&peer| (peer, Call::default())));
        }
        // A spare that is cut off would dial the whole cluster, so it goes on to further seats only as peers answer.
        let mut unanswered = 0;
        let asked = prospects.iter().filter(|it| {
            let seat = it.vacancy.seat();
            let has_answer =
                |&shard: &ShardId| self.lookout.peers(config, shard, seat).next().is_some();
            it.standing != Standing::Held(Hindrance::RegionUnheard)
                || config.nodes[seat].shards.iter().any(has_answer)
                || {
                    unanswered += 1;
                    unanswered <= config.fleet.max_missing.max(1)
                }
        });
        // The reply to any question names the seat's holder.
        let about_own = own.map(|seat| Vacancy { seat: seat.0 as u32, ..Vacancy::default() });
        for vacancy in asked.map(|it| it.vacancy).chain(about_own) {
            for &peer in config.nodes[vacancy.seat()].shards.iter().flat_map(|&it| config.hosts(it))
            {
                let questions = &mut calls.entry(peer).or_default().questions;
                questions.push(vacancy);
                questions.dedup();
            }
        }
        calls.retain(|&seat, _| config.holder_name(seat) != self.notice.node.name);
        calls
    }
}
