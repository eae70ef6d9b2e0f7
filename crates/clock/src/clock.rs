//! One node's part: it pings, starts and steers its steady clock, and renews its proofs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use prost::Message as _;

use crate::message::{Error, Message, Ping, Pong, TIME_MAX, Voter};
use crate::peer::Contact;
use crate::proof::{PROOF_LIFE, Proof};
use crate::roster::Roster;
use crate::span::Span;
use crate::steady::Steady;
use crate::view::{Group, Member};
use crate::{MICROSECOND, MILLISECOND, Nanos, Rule, SECOND, Time, nanos, to_nanos, to_time};

/// Between two pings to one peer.
const PING_INTERVAL: Nanos = 250 * MILLISECOND;
/// The same, for the first few pings to a peer in a shard.
const FIRST_PING_INTERVAL: Nanos = 40 * MILLISECOND;
/// In a large region, each peer is pinged less often, so that pings are this far apart on average.
const REGION_PING_GAP: Nanos = 80 * MILLISECOND;
/// How long a shard's votes are used, counted from the ping. It must outlast the slowest RTT.
const SHARD_VOTE_LIFE: Nanos = 2 * SECOND;
/// The longest time between two calls of `advance`.
const TICK: Nanos = 125 * MILLISECOND;

/// Once it hears a majority of a shard, a starting node listens this long for its other peers.
const LISTEN: Nanos = 300 * MILLISECOND;
/// The order time on a disk is usually up to this far ahead of the cluster's clock. Starting from it sooner
/// than this after a stop would put the clock ahead of the wall clocks.
const DISK_LEAD: Nanos = 1500 * MILLISECOND;
/// Order time that is further ahead than this cannot have come from a sound clock.
const ORDER_LEAD_MAX: Nanos = 5 * SECOND;

/// How far a starting clock may leap on the word of a minority of the wall clocks.
const UNCONFIRMED_LEAP_MAX: Nanos = 10 * SECOND;

/// A clock that is certainly further than this from where it should be is moved, not trimmed.
const MOVE_BEYOND: Nanos = 500 * MICROSECOND;
/// Nodes know each other's clocks late, so without this rest two groups could swap places for ever.
const REST_BEFORE_MOVING_BACK: Nanos = SECOND;
/// Trimming aims to close a gap in this long.
const TRIM_TIME: Nanos = 500 * MILLISECOND;
/// The wall clocks count as a gap of at most this, so that staying in step comes first.
const WALL_PULL: Nanos = 110 * MICROSECOND;
/// The cluster's clock is moved forward if it is further than this behind the wall clocks.
const WALL_LAG_MAX: Nanos = 5 * MILLISECOND;
/// Moving back is slow. So if one clock is this far ahead of the median, the others go to it.
const FOLLOW_BEYOND: Nanos = 250 * MILLISECOND;

/// One node's place in the cluster. Nodes and shards go by their numbers in the cluster file.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: usize,
    /// The region of each node.
    pub regions: Vec<usize>,
    /// The nodes that host each shard. A node that hosts none has been removed.
    pub shards: Vec<Vec<usize>>,
    /// A random number, new at each start.
    pub life: u64,
}

impl Config {
    fn region_of(&self, node: usize) -> Vec<usize> {
        let hosts = self.shards.iter().flatten().copied();
        let neighbours = hosts.filter(|&other| self.regions[other] == self.regions[node]);
        BTreeSet::from_iter(neighbours).into_iter().collect()
    }
}

/// What an operator is shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The widest `latest - earliest` of the hosted shards. Absent if one of them has no proof.
    pub error: Option<Duration>,
    /// Whether a majority of this node's region votes.
    pub has_region: bool,
    /// False while too few nodes vote to prove the order across shards, which is then assumed.
    pub is_proved_across_shards: bool,
    /// The cluster's clock minus this machine's wall clock, in nanoseconds, once it is known.
    pub ahead_of_wall: Option<i64>,
}

/// One node's clock protocol. See the crate's documentation for how to drive it.
pub struct Clock {
    me: usize,
    life: u64,
    region: Roster,
    shards: BTreeMap<usize, Shard>,
    /// The nodes of all hosted shards.
    replicas: Vec<usize>,
    peers: BTreeMap<usize, Peer>,
    now: Nanos,
    wall: Nanos,
    started: Nanos,
    /// The last order time on this node's disk when it started.
    saved: Nanos,
    /// The last order time that it has seen since.
    order_time: Nanos,
    /// Since when a majority of some shard has been heard, while there is no steady clock yet.
    listening_since: Option<Nanos>,
    steady: Option<Steady>,
    has_region: bool,
    next_wake: Nanos,
    outbox: VecDeque<(usize, Vec<u8>)>,
}

#[derive(Default)]
struct Shard {
    hosts: Vec<usize>,
    proof: Proof,
    is_proved_across_shards: bool,
}

struct Peer {
    is_far: bool,
    region_size: usize,
    contact: Option<Contact>,
    next_ping: Nanos,
    has_news_for_it: bool,
}

impl Clock {
    /// `saved` is the last order time on this node's disk.
    pub fn new(config: Config, mono: Duration, wall: Time, saved: Time) -> Clock {
        let now = nanos(mono);
        let mut clock = Clock {
            me: config.me,
            life: config.life,
            peers: BTreeMap::new(),
            region: Roster::new(config.region_of(config.me)),
            shards: BTreeMap::new(),
            replicas: Vec::new(),
            now,
            wall: plausible(wall),
            started: now,
            saved: plausible(saved),
            order_time: 0,
            listening_since: None,
            steady: None,
            has_region: false,
            next_wake: now,
            outbox: VecDeque::new(),
        };
        clock.revise(&config, mono, wall);
        clock
    }

    /// Takes up the nodes and shards of a later cluster file. A shard must keep its hosts.
    pub fn revise(&mut self, config: &Config, mono: Duration, wall: Time) {
        self.run_to(mono, wall);
        let (me, now) = (self.me, self.now);
        self.region.revise(me, config.region_of(me), now + self.notice());
        let notice = self.notice();
        self.steady.iter_mut().for_each(|steady| steady.lengthen_notice(notice));

        let mut former = std::mem::take(&mut self.shards);
        for (id, hosts) in config.shards.iter().enumerate().filter(|(_, it)| it.contains(&me)) {
            let new = Shard { hosts: hosts.clone(), ..Shard::default() };
            self.shards.insert(id, former.remove(&id).unwrap_or(new));
        }
        assert!(!self.shards.is_empty(), "every node hosts a shard");
        let replicas = BTreeSet::from_iter(self.shards.values().flat_map(|it| &it.hosts));
        self.replicas = replicas.into_iter().copied().collect();

        let mut former = std::mem::take(&mut self.peers);
        for &node in BTreeSet::from_iter(self.region.nodes().iter().chain(&self.replicas)) {
            let peer = Peer {
                is_far: config.regions[node] != config.regions[me],
                region_size: config.region_of(node).len(),
                contact: former.remove(&node).and_then(|peer| peer.contact),
                next_ping: now,
                has_news_for_it: true,
            };
            self.peers.insert(node, peer);
        }
        self.peers.remove(&me);
        self.outbox.retain(|(node, _)| self.peers.contains_key(node));
        self.next_wake = now;
    }

    /// A link to this peer has opened, so a ping is worth sending at once.
    pub fn handle_link_up(&mut self, node: usize) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.next_ping = self.now;
            self.next_wake = self.now;
        }
    }

    /// A hosted replica has seen this order time. If the clock is far behind it, the clock follows.
    pub fn handle_order_time(&mut self, time: Time) {
        self.order_time = self.order_time.max(plausible(time));
    }

    /// Both clocks must have been read after the message arrived.
    pub fn handle_message(
        &mut self,
        mono: Duration,
        wall: Time,
        from: usize,
        bytes: &[u8],
    ) -> Result<(), Error> {
        let Message { ping, pong } = Message::parse(bytes)?;
        self.run_to(mono, wall);
        let now = self.now;
        self.next_wake = now;
        let expiry = now + self.notice();
        let peer = self.peers.get_mut(&from).ok_or(Error::Stranger)?;
        if let Some(pong) = pong.as_ref().filter(|_| !peer.is_far) {
            self.region.hear(from, pong.roster, expiry);
        }
        match (pong, &mut peer.contact) {
            (None, _) => {
                if ping.has_news {
                    peer.next_ping = now;
                }
                let least_rtt = peer.contact.as_ref().map(Contact::least_rtt);
                let mut pong = Pong { least_rtt, ..self.pong() };
                if !self.replicas.contains(&from) {
                    pong.region_walls.clear();
                }
                self.outbox.push_back((from, Message { ping, pong: Some(pong) }.encode_to_vec()));
            }
            (Some(_), _) if ping.life != self.life => {}
            (Some(_), _) if ping.sent > now => return Err(Error::Invalid),
            (Some(pong), Some(contact)) => contact.hear(now, ping.sent, pong),
            (Some(pong), None) => {
                peer.contact = Some(Contact::new(now, ping.sent, pong));
                if peer.is_far {
                    peer.next_ping = now;
                }
            }
        }
        Ok(())
    }

    /// Draws the conclusions from all input so far, and sends the pings that are due.
    pub fn advance(&mut self, mono: Duration, wall: Time) {
        self.run_to(mono, wall);
        if self.steady.is_none() {
            self.try_to_start();
        }
        if self.steady.is_some() {
            if Rule::Steering.is_kept() {
                self.steer();
            }
            self.prove();
        }
        self.ping();
        let tick = self.now + if self.steady.is_some() { TICK } else { FIRST_PING_INTERVAL };
        self.next_wake = self.peers.values().map(|peer| peer.next_ping).fold(tick, Nanos::min);
    }

    /// The next message to send, and the node that it is for.
    pub fn poll_message(&mut self) -> Option<(usize, Vec<u8>)> {
        self.outbox.pop_front()
    }

    /// When [`Clock::advance`] must be called next. Input makes that at once.
    pub fn next_wake(&self) -> Duration {
        Duration::from_nanos(self.next_wake as u64)
    }

    /// The proof for a hosted shard's replica.
    pub fn proof(&self, shard: usize) -> Proof {
        self.shards[&shard].proof
    }

    /// The cluster's clock at this instant, as best this node can tell. `None` until it has heard its
    /// peers, because its own wall clock may be anything.
    pub fn time(&self, mono: Duration) -> Option<Time> {
        let mut time = self.steady.as_ref()?.time();
        for bounds in self.shards.values().map(|shard| shard.proof.at(self.mono())) {
            time = time.max(to_nanos(bounds.earliest));
            time = bounds.latest.map_or(time, |latest| time.min(to_nanos(latest)));
        }
        Some(to_time(time + nanos(mono) - self.now))
    }

    /// As of the last call that was given the time.
    pub fn status(&self) -> Status {
        let mut bounds = self.shards.values().map(|shard| shard.proof.at(self.mono()));
        let widest = bounds
            .try_fold(Duration::ZERO, |widest, it| Some(widest.max(it.latest?.since(it.earliest))));
        Status {
            error: widest,
            has_region: self.has_region,
            is_proved_across_shards: self.shards.values().all(|it| it.is_proved_across_shards),
            ahead_of_wall: self.steady.as_ref().map(|steady| steady.time() - self.wall),
        }
    }

    fn mono(&self) -> Duration {
        Duration::from_nanos(self.now as u64)
    }

    fn run_to(&mut self, mono: Duration, wall: Time) {
        self.now = self.now.max(nanos(mono));
        self.wall = plausible(wall);
        if let Some(steady) = &mut self.steady {
            steady.run_to(self.now);
        }
    }

    fn ping(&mut self) {
        let region_interval = self.region_interval();
        for (&node, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.next_ping <= self.now) {
            let has_news = std::mem::take(&mut peer.has_news_for_it);
            let ping = Ping { life: self.life, sent: self.now, has_news };
            self.outbox.push_back((node, Message { ping, pong: None }.encode_to_vec()));
            let is_new = peer.contact.as_ref().is_some_and(|it| it.is_new(self.now));
            let interval = match self.replicas.contains(&node) {
                true if is_new => FIRST_PING_INTERVAL,
                true => PING_INTERVAL,
                false => region_interval,
            };
            // Each peer has its own phase, so that some answer is always recent.
            let phase = (node as Nanos * 618 + (self.life % 1000) as Nanos) * interval / 1000;
            peer.next_ping = self.now + interval - (self.now + phase) % interval;
        }
    }

    /// What this node would answer to a ping now.
    fn pong(&self) -> Pong {
        let voter = self.steady.as_ref().map(|steady| {
            let (time, vote) = (steady.time(), steady.vote());
            Voter {
                time,
                vote,
                region_time: Span::point(time),
                shard_vote: vote,
                has_region: false,
            }
        });
        let Clock { life, now: mono, wall, saved, .. } = *self;
        let is_saved_past = self.now - self.started >= DISK_LEAD;
        let roster = self.region.claim();
        let alone =
            Pong { life, mono, wall, saved, is_saved_past, voter, roster, ..Pong::default() };
        let region = self.region(&alone);
        let voter = voter.map(|own| {
            let region_time = region.tally(|it| Span::point(it.time)).median().expect("we vote");
            let (bounds, has_region) = self.region_bounds(&region);
            let bounds = if Rule::VoteCoversRegion.is_kept() { bounds } else { own.vote };
            Voter { region_time, shard_vote: own.vote.cover(bounds), has_region, ..own }
        });
        let region_walls = region.walls();
        Pong { voter, region_walls, ..alone }
    }

    fn region<'a>(&'a self, own: &'a Pong) -> Group<'a> {
        self.group(self.region.nodes(), own, self.region_vote_life())
    }

    fn region_bounds(&self, region: &Group) -> (Span, bool) {
        region.region_bounds(self.region.is_settled(self.now)).expect("we vote")
    }

    fn shard<'a>(&'a self, hosts: &[usize], own: &'a Pong) -> Group<'a> {
        self.group(hosts, own, SHARD_VOTE_LIFE)
    }

    fn group<'a>(&'a self, nodes: &[usize], own: &'a Pong, life: Nanos) -> Group<'a> {
        let member = |node: &usize| {
            if *node == self.me {
                return Some(Member::own(own, self.region.nodes().len()));
            }
            let peer = &self.peers[node];
            let reading = peer.contact.as_ref()?.read(self.now, life, peer.is_far)?;
            Some(Member { reading, region_size: peer.region_size })
        };
        Group { members: nodes.len(), heard: nodes.iter().filter_map(member).collect() }
    }

    /// Between two pings to a peer that shares only the region.
    fn region_interval(&self) -> Nanos {
        PING_INTERVAL.max(self.region.nodes().len() as Nanos * REGION_PING_GAP)
    }

    fn region_vote_life(&self) -> Nanos {
        self.region_interval() + 750 * MILLISECOND
    }

    /// The longest that a vote can count: in a neighbour's shard vote, then in a proof made of that.
    fn notice(&self) -> Nanos {
        self.region_vote_life() + SHARD_VOTE_LIFE + PROOF_LIFE + 10 * MILLISECOND
    }

    fn try_to_start(&mut self) {
        let own = self.pong();
        let shards: Vec<_> = self.shards.values().map(|it| self.shard(&it.hosts, &own)).collect();
        if !shards.iter().any(Group::is_majority_heard) {
            self.listening_since = None;
            return;
        }
        let since = self.listening_since.unwrap_or(self.now);
        let has_listened = self.peers.is_empty() || self.now - since >= LISTEN;
        let start = has_listened.then(|| self.choose_start(&own, &shards)).flatten();
        self.listening_since = Some(since);
        let Some((time, others)) = start else { return };
        self.steady = Some(Steady::new(self.now, time, others, self.notice()));
        for peer in self.peers.values_mut() {
            peer.has_news_for_it = true;
            peer.next_ping = self.now;
        }
    }

    /// The time to start at and what the other voters say, or `None` if it is better to wait.
    fn choose_start(&self, own: &Pong, shards: &[Group]) -> Option<(Nanos, Option<Span>)> {
        let (region, replicas) = (self.region(own), self.shard(&self.replicas, own));
        let groups = shards.iter().chain([&region]);
        let bounds = groups.filter_map(|it| it.tally(|voter| voter.vote).first_vote(it.members));
        let others = bounds.reduce(Span::cover);
        let span =
            others.unwrap_or(Span::point(replicas.wall_of_those_heard().cautious_guess(self.wall)));
        let clearest = [&region, &replicas].into_iter().filter_map(Group::clearest);
        let guess =
            clearest.min_by_key(|span| span.width()).unwrap_or(span).cautious_guess(self.wall);
        let start = Some((span.nearest(guess), others));
        let (saved, is_past) = replicas.last_saved().max(region.last_saved());
        if others.is_none() && saved > 0 && !is_confirmed(span.low, saved, &replicas) {
            return None;
        }
        if shards.iter().all(Group::meets_every_majority) {
            return start;
        }

        // Too few vote to stand in for this node's former votes. A replica that is out of touch may
        // still be using those, so they must expire first.
        let are_all_heard = shards.iter().all(|it| it.heard.len() == it.members);
        let have_expired = self.now - self.started > SHARD_VOTE_LIFE + PROOF_LIFE;
        if !are_all_heard && !have_expired && self.saved > 0 {
            return None;
        }
        // Every time that was ever applied is on most of the disks, so the clock starts above those.
        if span.high >= saved || !Rule::StartAboveDisks.is_kept() {
            return start;
        }
        // After a quick restart the disks are ahead of sound wall clocks, which soon pass them.
        let foremost = replicas.walls().into_iter().max().expect("a node hears itself");
        let are_walls_near = (saved - ORDER_LEAD_MAX..saved).contains(&foremost);
        (is_past && !are_walls_near).then_some((saved, others))
    }

    fn steer(&mut self) {
        let own = self.pong();
        let time = own.voter.expect("the clock has started").time;
        let (region, replicas) = (self.region(&own), self.shard(&self.replicas, &own));
        let median = replicas.tally(|voter| voter.region_time).median().expect("we vote");

        let foremost = region.foremost().max(replicas.foremost());
        let leader = foremost.filter(|&foremost| foremost > median.high + FOLLOW_BEYOND);
        let wall = replicas.wall_of_majority().map(|wall| wall.low - WALL_LAG_MAX);
        let order = Rule::StartAboveDisks.is_kept().then_some(self.order_time - ORDER_LEAD_MAX);
        let floors = [leader, wall, order].into_iter().flatten();
        let target = floors.fold(median.nearest(time), Nanos::max);

        let pull = (replicas.wall_of_those_heard().middle() - time).clamp(-WALL_PULL, WALL_PULL);
        let gap = median.middle() - time + pull;
        let steady = self.steady.as_mut().expect("the clock has started");
        steady.trim(gap / (TRIM_TIME / 1_000_000));
        let may_go_back = !steady.has_moved_within(REST_BEFORE_MOVING_BACK);
        if target > time + MOVE_BEYOND || target < time - MOVE_BEYOND && may_go_back {
            steady.move_to(target);
        }
    }

    fn prove(&mut self) {
        let own = self.pong();
        let (region, has_region) = self.region_bounds(&self.region(&own));
        let shards = self.shards.values().map(|it| self.shard(&it.hosts, &own).shard_bounds());
        let shards: Vec<_> = shards.collect();
        self.has_region = has_region;
        for (shard, bounds) in self.shards.values_mut().zip(shards) {
            let Some((bounds, has_regions)) = bounds else { continue };
            let bounds = match (Rule::ShardMajority.is_kept(), Rule::RegionMajority.is_kept()) {
                (true, true) => bounds.cover(region),
                (true, false) => bounds,
                (false, _) => region,
            };
            shard.proof = shard.proof.renewed(self.now, bounds);
            shard.is_proved_across_shards = has_region && has_regions;
        }
    }
}

/// Whether a clock that has no voter to follow may start at `wall`, given the time on the disks.
///
/// A few wall clocks that are far ahead look just like a long stop. All other shards would follow
/// them, and keys would expire early. So a long stop is believed only on most of the cluster's word.
fn is_confirmed(wall: Nanos, saved: Nanos, replicas: &Group) -> bool {
    let known = replicas.wall_of_majority().map_or(saved, |reached| reached.high.max(saved));
    wall <= known + UNCONFIRMED_LEAP_MAX
}

fn plausible(time: Time) -> Nanos {
    to_nanos(time.min(to_time(TIME_MAX)))
}
