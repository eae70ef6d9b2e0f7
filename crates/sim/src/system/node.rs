//! One computer, and a stand-in for the event loop of the program on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use gateway::{Gateway, ReplicaId};
use order::{Now, Time};
use store::SimulatedDisk;
use wire::{Request, Response};

use super::clients::Down;
use super::network::{End, Event, Frame, Network, ProcessId};
use super::sockets::{self, Sockets, Up};
use super::storage::{Done, Hosted, founding_disk};

/// The true wall clock when a run begins.
const EPOCH: Time = 1_800_000_000_000_000_000;

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);

pub enum Input {
    Peer { shard: usize, lane: usize, bytes: Bytes },
    Link(usize, End, Frame),
    DialTimeout(usize),
    Socket(usize, Up),
    Disk(usize, Done),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Crash {
    /// The kernel lives on, so it closes the sockets and writes out what it has.
    Kill,
    PowerLoss,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Serving,
    GatewayLeaving,
    ReplicasLeaving,
    Left,
}

/// The gateway can have a thread of its own, and then either side can stall while the other runs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    Gateway,
    Replicas,
}

impl Input {
    fn side(&self) -> Side {
        match self {
            Input::Peer { .. } | Input::Link(_, End::Replica, _) | Input::Disk(..) => {
                Side::Replicas
            }
            _ => Side::Gateway,
        }
    }
}

pub struct Node {
    pub address: u64,
    /// Once it is replaced, it hears from its replicas' peers only after this.
    pub forgotten_until: Duration,
    /// By shard.
    pub disks: BTreeMap<usize, SimulatedDisk>,
    /// Shards whose disk is old or empty, and has not seen a start finish since.
    pub rebuilding: BTreeSet<usize>,
    /// How far its wall clock is off, in nanoseconds.
    pub skew: i64,
    pub has_power: bool,
    pub process: Option<Process>,
}

/// Everything that a crash loses.
pub struct Process {
    pub id: ProcessId,
    pub gateway: Gateway,
    pub hosted: Vec<Hosted>,
    pub phase: Phase,
    pub inbox: VecDeque<Input>,
    pub next_turn: Duration,
    pub paused_until: Duration,
    /// A pause that begins after this many more steps.
    pub coming_pause: Option<(usize, Duration)>,
    /// A side that does not run, and until when.
    pub stall: Option<(Side, Duration)>,
    /// Of the replicas' last turn, as of which they answer the gateway's thread.
    replicas_ran: Now,
    /// States to fetch: the shard, and the lane that has it.
    pub fetches: Vec<(usize, usize)>,
    launched: Duration,
    skew: i64,
    sockets: Sockets,
    /// The gateway's links, each with whether it is up yet.
    dialled: BTreeMap<ReplicaId, (usize, bool)>,
    accepted: BTreeSet<usize>,
}

impl Node {
    pub fn new(shards: Vec<usize>) -> Node {
        let disks = shards.into_iter().map(|shard| (shard, founding_disk())).collect();
        Node {
            address: 0,
            forgotten_until: Duration::ZERO,
            disks,
            rebuilding: BTreeSet::new(),
            skew: 0,
            has_power: true,
            process: None,
        }
    }

    pub fn launch(&mut self, node: usize, net: &mut Network) {
        net.boots[node] += 1;
        let now =
            Now { mono: Duration::ZERO, wall: wall(net.now + net.plan.drift(node), self.skew) };
        let open = |(&shard, disk)| Hosted::open(shard, node, self.address, disk, now, net);
        let hosted = self.disks.iter().map(open).collect();
        let routes = vec![net.plan.nearest_lanes(node); net.plan.shards];
        let config = gateway::Config {
            generation: self.address as u32,
            start: net.boots[node] as u8,
            max_queued_bytes: net.plan.max_queued_bytes,
            // No promise may rest on its being short.
            share_reads_for: net.dice.millis(&[0, 20, 2000, 2000]),
            ..gateway::Config::new(node, format!("n{node}"), routes)
        };
        let process = self.process.insert(Process {
            id: ProcessId { node, boot: net.boots[node] },
            gateway: Gateway::new(config, net.dice.bits()),
            hosted,
            phase: Phase::Serving,
            inbox: VecDeque::new(),
            next_turn: Duration::MAX,
            paused_until: Duration::ZERO,
            coming_pause: None,
            stall: None,
            replicas_ran: now,
            fetches: Vec::new(),
            launched: net.now,
            skew: self.skew,
            sockets: Sockets::default(),
            dialled: BTreeMap::new(),
            accepted: BTreeSet::new(),
        });
        process.wake_at(net.now, net);
        self.has_power = true;
    }

    pub fn crash(&mut self, crash: Crash, net: &mut Network) {
        let Some(process) = self.process.take() else { return };
        self.has_power = crash == Crash::Kill;
        if self.has_power {
            let dialled = process.dialled.values().map(|&(link, _)| (link, End::Replica));
            let accepted = process.accepted.iter().map(|&link| (link, End::Gateway));
            dialled.chain(accepted).for_each(|(link, to)| net.send(link, to, Frame::Close));
        }
        // Clients have timeouts of their own, so they notice either way.
        let unread = process.inbox.iter().filter_map(|input| match input {
            Input::Socket(connection, _) => Some(*connection),
            _ => None,
        });
        let connections = process.sockets.connections().chain(unread);
        connections.for_each(|connection| sockets::send(connection, Down::Closed, net));
        for hosted in process.hosted {
            let disk = &self.disks[&hosted.shard];
            hosted.interrupt(disk, &mut net.dice);
            if crash == Crash::PowerLoss {
                disk.cut_power(net.dice.bits());
            }
        }
    }

    pub fn set_skew(&mut self, skew: i64) {
        self.skew = skew;
        self.process.iter_mut().for_each(|process| process.skew = skew);
    }
}

pub fn wall(now: Duration, skew: i64) -> Time {
    (EPOCH + now.as_nanos() as u64).saturating_add_signed(skew)
}

impl Process {
    pub fn clocks(&self, net: &Network) -> Now {
        let drifted = net.now + net.plan.drift(self.id.node);
        Now { mono: net.now - self.launched, wall: wall(drifted, self.skew) }
    }

    pub fn wake_at(&mut self, time: Duration, net: &mut Network) {
        let time = time.max(self.paused_until);
        if time < self.next_turn {
            self.next_turn = time;
            net.schedule(time, Event::Turn(self.id));
        }
    }

    pub fn replica(&mut self, shard: usize) -> &mut Hosted {
        self.hosted.iter_mut().find(|hosted| hosted.shard == shard).expect("it is hosted here")
    }

    /// One pass of the event loop. A pause can come between any two of its steps; what the state
    /// machines had to say by then goes out late.
    pub fn turn(&mut self, net: &mut Network) {
        type Step = fn(&mut Process, Now, &mut Network);
        const STEPS: [(Option<Side>, Step); 6] = [
            (None, Process::take_input),
            (Some(Side::Gateway), |process, now, _| process.gateway.advance(now.mono)),
            (Some(Side::Gateway), Process::follow_gateway),
            (Some(Side::Replicas), Process::advance_replicas),
            (Some(Side::Replicas), Process::follow_replicas),
            (None, Process::finish_turn),
        ];
        let now = self.clocks(net);
        self.next_turn = Duration::MAX;
        self.stall.take_if(|(_, until)| *until <= net.now);
        if self.runs(Side::Gateway) {
            self.follow_gateway(now, net);
        }
        for (side, step) in STEPS {
            if let Some((_, length)) = self.coming_pause.take_if(|(steps, _)| *steps == 0) {
                self.paused_until = net.now + length;
                return self.wake_at(net.now, net);
            }
            self.coming_pause.iter_mut().for_each(|(steps, _)| *steps -= 1);
            if side.is_none_or(|side| self.runs(side)) {
                step(self, now, net);
            }
        }
    }

    fn runs(&self, side: Side) -> bool {
        self.stall.is_none_or(|(stalled, _)| stalled != side)
    }

    fn advance_replicas(&mut self, now: Now, _: &mut Network) {
        self.hosted.iter_mut().for_each(|it| it.replica.advance(now));
        self.replicas_ran = now;
    }

    fn take_input(&mut self, now: Now, net: &mut Network) {
        for input in std::mem::take(&mut self.inbox) {
            match input {
                _ if !self.runs(input.side()) => self.inbox.push_back(input),
                Input::Peer { shard, lane, bytes } => {
                    let order = self.replica(shard).replica.order_mut();
                    order.handle_message(now, lane, bytes).expect("peers follow the protocol");
                }
                Input::Link(link, End::Replica, frame) => self.hear_gateway(now, link, frame, net),
                Input::Link(link, End::Gateway, frame) => self.hear_replica(now, link, frame, net),
                Input::DialTimeout(link) => {
                    if self.dialled.get(&net.links[link].replica) == Some(&(link, false)) {
                        net.send(link, End::Replica, Frame::Close);
                        self.hear_replica(now, link, Frame::Close, net);
                    }
                }
                Input::Socket(connection, Up::Connect(_)) if self.phase != Phase::Serving => {
                    sockets::send(connection, Down::Closed, net);
                }
                Input::Socket(connection, up) => {
                    self.sockets.handle(now.mono, connection, up, &mut self.gateway);
                }
                Input::Disk(shard, done) => {
                    let me = self.id;
                    self.replica(shard).collect(now, done, me, net);
                }
            }
        }
        if !self.runs(Side::Gateway) {
            return;
        }
        let as_of = if net.plan.is_threaded { self.replicas_ran } else { now };
        self.sockets.read(now.mono, &mut self.gateway, &mut |shard, question| {
            let hosted = self.hosted.iter_mut().find(|hosted| hosted.shard == shard)?;
            hosted.replica.read_at_once(as_of, question)
        });
    }

    fn hear_gateway(&mut self, now: Now, link: usize, frame: Frame, net: &mut Network) {
        let (shard, is_open) = (net.links[link].replica.shard, self.accepted.contains(&link));
        match frame {
            Frame::Open => {
                self.accepted.insert(link);
                net.send(link, End::Gateway, Frame::Open);
                self.replica(shard).replica.handle_link_opened(now, link as u64);
            }
            Frame::Data(bytes) if is_open => {
                let request = Request::decode(bytes).expect("a gateway encoded it");
                let replica = &mut self.replica(shard).replica;
                replica.handle_request(now, link as u64, request).expect("gateways are honest");
            }
            Frame::Data(_) => {}
            Frame::Close => {
                self.accepted.remove(&link);
                self.replica(shard).replica.handle_link_closed(link as u64);
            }
        }
    }

    fn hear_replica(&mut self, now: Now, link: usize, frame: Frame, net: &mut Network) {
        let (node, id) = (self.id.node, net.links[link].replica);
        let Some((_, is_up)) = self.dialled.get_mut(&id).filter(|it| it.0 == link) else { return };
        match frame {
            Frame::Open => {
                *is_up = true;
                self.gateway.handle_link_up(now.mono, id);
            }
            Frame::Data(bytes) => {
                let response = Response::decode(bytes).expect("a replica encoded it");
                net.trace(|| format!("  n{node} < s{}.{} {response:?}", id.shard, id.lane));
                self.gateway.handle_response(now.mono, id, response);
            }
            Frame::Close => {
                net.trace(|| format!("  n{node} < s{}.{} closed", id.shard, id.lane));
                self.dialled.remove(&id);
                self.gateway.handle_link_down(now.mono, id);
            }
        }
    }

    fn follow_gateway(&mut self, now: Now, net: &mut Network) {
        let node = self.id.node;
        while let Some(event) = self.gateway.poll_event() {
            match event {
                gateway::Event::Close(client) => self.sockets.close(client),
                gateway::Event::Abort(client) => {
                    if let Some(connection) = self.sockets.connection_of(client) {
                        sockets::send(connection, Down::Closed, net);
                        self.sockets.handle(now.mono, connection, Up::Reset, &mut self.gateway);
                    }
                }
                gateway::Event::Dial(id) => {
                    let link = net.dial(self.id, id);
                    assert!(self.dialled.insert(id, (link, false)).is_none(), "dialled twice");
                    let timeout = Event::Input(self.id, Input::DialTimeout(link));
                    net.schedule(net.now + DIAL_TIMEOUT, timeout);
                }
                gateway::Event::HangUp(id) => {
                    net.trace(|| format!("  n{node} > s{}.{} hangs up", id.shard, id.lane));
                    if let Some((link, _)) = self.dialled.remove(&id) {
                        net.send(link, End::Replica, Frame::Close);
                    }
                }
                // Every socket is looked at in every turn.
                _ => {}
            }
        }
        while let Some((id, request)) = self.gateway.poll_request() {
            net.trace(|| format!("  n{node} > s{}.{} {request:?}", id.shard, id.lane));
            if let Some(&(link, true)) = self.dialled.get(&id) {
                let mut bytes = Vec::new();
                request.encode(&mut bytes);
                net.send(link, End::Replica, Frame::Data(bytes.into()));
            }
        }
    }

    fn follow_replicas(&mut self, now: Now, net: &mut Network) {
        let node = self.id.node;
        for hosted in &mut self.hosted {
            let shard = hosted.shard;
            while let Some((link, response)) = hosted.replica.poll_response() {
                if self.accepted.contains(&(link as usize)) {
                    let mut bytes = Vec::new();
                    response.encode(&mut bytes);
                    net.send(link as usize, End::Gateway, Frame::Data(bytes.into()));
                }
            }
            while let Some(message) = hosted.replica.order_mut().poll_message() {
                net.send_to_peer(node, net.plan.host(shard, message.to), shard, message);
            }
            while let Some(event) = hosted.replica.order_mut().poll_event() {
                net.trace(|| format!("  s{shard}.{} {event}", net.plan.region(node)));
            }
            self.fetches.extend(hosted.submit(now, self.id, net).map(|lane| (shard, lane)));
        }
    }

    fn finish_turn(&mut self, now: Now, net: &mut Network) {
        let mut wake = self.stall.map_or(Duration::MAX, |(_, until)| until - self.launched);
        if self.runs(Side::Gateway) {
            wake = wake.min(self.sockets.write(now.mono, self.id.node, &mut self.gateway, net));
            wake = wake.min(self.gateway.next_wake());
        }
        if self.runs(Side::Replicas) {
            if self.phase == Phase::GatewayLeaving && self.gateway.has_left() {
                self.hosted.iter_mut().for_each(|hosted| hosted.replica.leave(now));
                self.phase = Phase::ReplicasLeaving;
            }
            let has_retired = self.hosted.iter().any(|it| it.replica.order().is_retired());
            if has_retired || self.hosted.iter().all(|hosted| hosted.replica.has_left()) {
                self.phase = Phase::Left;
            }
            wake = self.hosted.iter().map(|it| it.replica.next_wake()).fold(wake, Duration::min);
        }
        self.wake_at(self.launched + wake.max(now.mono + Duration::from_micros(10)), net);
    }
}
