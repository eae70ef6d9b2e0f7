//! Live links between regions, as the [`transport`] runs them, in a plan with [`Feature::Packets`].
//!
//! Each link joins two processes. Its TCP connection opens when either end first has use for it,
//! and ends at both when it loses a frame, as in a cut. Its UDP packets suffer what their [`Route`]
//! does to them.
//!
//! [`Feature::Packets`]: super::Feature::Packets

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use cluster::{Lane, ShardId};
use gateway::ReplicaId;
use order::Outgoing;
use transport::{Carrier, Credentials, Endpoint, LinkId, Peer, Role};

use super::World;
use super::finite::{Flow, PACKET_BYTES};
use super::network::{Event, Network, ProcessId};
use super::node::Input;
use crate::route::{Conditions, Route};

/// Packets that would wait longer than this at a link of limited bandwidth are dropped.
const QUEUE_MAX: Duration = Duration::from_millis(100);

/// TCP waits this long, beyond a round trip, for a loss that no later segment reveals.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// What goes from one process's transport to another's.
pub enum Carried {
    Datagram(Vec<u8>),
    /// `number` counts the frames in this direction of the link.
    Frame {
        link: LinkId,
        number: u64,
        bytes: Bytes,
    },
}

/// The paths between all nodes, and the TCP connections that are open on them.
#[derive(Default)]
pub struct Paths {
    /// By sending and receiving node.
    paths: BTreeMap<(usize, usize), Path>,
    connections: BTreeMap<LinkId, Connection>,
    opened: LinkId,
    /// The nodes of which two machines run. Their messages go without a transport, to both.
    pub doubled_nodes: Vec<usize>,
    /// How many messages have been given to a link that QUIC alone carried.
    messages_by_quic: u64,
}

#[derive(Default)]
struct Path {
    route: Route,
    /// When its packets will have passed its limit on bandwidth.
    free_at: Duration,
    last_arrival: Duration,
    /// The share of its TCP segments that is lost.
    tcp_loss: f64,
    /// By shard and by whether it is the bulk one, until when a connection waits for a lost segment.
    tcp_stalls: BTreeMap<(usize, bool), Duration>,
}

struct Connection {
    shard: usize,
    /// The dialler first.
    ends: [ProcessId; 2],
    /// For each end, how many frames it has sent, and how many of those have arrived.
    sent: [u64; 2],
    arrived: [u64; 2],
}

impl Connection {
    fn end_of(&self, process: ProcessId) -> usize {
        usize::from(self.ends[1] == process)
    }
}

impl Paths {
    /// The connection between two processes, which is opened if there is none.
    fn connect(&mut self, shard: usize, mut ends: [ProcessId; 2]) -> LinkId {
        ends.sort_by_key(|end| end.node);
        let open = self.connections.iter().find(|(_, it)| (it.shard, it.ends) == (shard, ends));
        if let Some((&link, _)) = open {
            return link;
        }
        self.opened += 1;
        self.connections
            .insert(self.opened, Connection { shard, ends, sent: [0; 2], arrived: [0; 2] });
        self.opened
    }

    /// Ends the connections of a node that has crashed.
    pub fn disconnect(&mut self, node: usize) {
        self.connections.retain(|_, it| it.ends.iter().all(|end| end.node != node));
    }

    /// The paths on which packets come to harm.
    pub fn impaired(&self) -> impl Iterator<Item = (usize, usize)> {
        let is_impaired = |path: &Path| path.route.conditions != Conditions::default();
        self.paths.iter().filter(move |(_, path)| is_impaired(path)).map(|(&ends, _)| ends)
    }

    fn path(&mut self, from: usize, to: usize) -> &mut Path {
        self.paths.entry((from, to)).or_default()
    }
}

/// One process's end of its links.
pub struct Links {
    me: ProcessId,
    endpoint: Endpoint,
    /// The shard and the other end of each.
    open: BTreeMap<LinkId, (usize, ProcessId)>,
}

impl Links {
    pub fn new(me: ProcessId, net: &mut Network) -> Links {
        let endpoint = Endpoint::new(Credentials::throwaway(), net.dice.seed());
        Links { me, endpoint, open: BTreeMap::new() }
    }

    /// Whether a live message to that node goes through the transport.
    pub fn reach(&self, node: usize, net: &Network) -> bool {
        net.plan.region(node) != net.plan.region(self.me.node)
            && !net.paths.doubled_nodes.iter().any(|it| [node, self.me.node].contains(it))
    }

    pub fn send(
        &mut self,
        now: Duration,
        shard: usize,
        node: usize,
        bytes: Bytes,
        net: &mut Network,
    ) {
        let link = net.paths.connect(shard, [self.me, ProcessId { node, boot: net.boots[node] }]);
        self.open(now, link, net);
        let carrier = self.endpoint.stats(link).map(|stats| stats.carrier);
        net.paths.messages_by_quic += u64::from(carrier == Some(Carrier::Quic));
        self.endpoint.send(now, link, bytes);
    }

    /// Gives the transport its share of `inputs`, and returns the rest with the messages that came.
    pub fn receive(
        &mut self,
        now: Duration,
        inputs: impl IntoIterator<Item = Input>,
        net: &mut Network,
    ) -> Vec<Input> {
        let mut rest = Vec::new();
        for input in inputs {
            match input {
                Input::Carried(from, Carried::Datagram(bytes)) => {
                    let (from, length) = (address(from), bytes.len());
                    self.endpoint.handle_datagrams(now, from, None, bytes[..].into(), length);
                }
                Input::Carried(_, Carried::Frame { link, bytes, .. }) => {
                    self.open(now, link, net);
                    self.endpoint.handle_frame(now, link, bytes).expect("a transport wrote it");
                }
                other => rest.push(other),
            }
        }
        rest.extend(self.advance(now, net));
        rest
    }

    /// Sends what the transport has to send, and returns the messages that it has received.
    pub fn advance(&mut self, now: Duration, net: &mut Network) -> Vec<Input> {
        self.endpoint.advance(now);
        let mut messages = Vec::new();
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                transport::Event::Message(link, bytes) => {
                    let (shard, from) = self.open[&link];
                    messages.push(Input::Peer { shard, lane: net.plan.region(from.node), bytes });
                }
                transport::Event::Frame(link, bytes) => net.send_frame(self.me, link, bytes),
                transport::Event::Lossy(link, is_lossy) => {
                    let (shard, to) = self.open[&link];
                    let lane = Lane(net.plan.region(to.node));
                    let peer = ReplicaId { shard: ShardId(shard), lane };
                    messages.push(Input::PeerLossy(peer, is_lossy));
                }
                transport::Event::Switched(link, carrier) => {
                    let (me, (shard, to)) = (self.me.node, self.open[&link]);
                    net.trace(|| format!("  n{me} > n{} in s{shard} goes by {carrier:?}", to.node));
                }
            }
        }
        while let Some(transmit) = self.endpoint.poll_transmit() {
            let mut links = self.open.values();
            let Some(&(shard, to)) = links.find(|it| address(it.1) == transmit.to) else {
                continue;
            };
            transmit.datagrams().for_each(|packet| net.send_packet(self.me, to, shard, packet));
        }
        let has_ended = |link: &LinkId, _: &mut _| !net.paths.connections.contains_key(link);
        self.open.extract_if(.., has_ended).for_each(|(link, _)| self.endpoint.close(now, link));
        messages
    }

    pub fn next_wake(&self) -> Duration {
        self.endpoint.next_wake()
    }

    /// Takes up a TCP connection, unless it has already or the connection has ended.
    fn open(&mut self, now: Duration, link: LinkId, net: &Network) {
        let Some(connection) = net.paths.connections.get(&link) else { return };
        let end = connection.end_of(self.me);
        let peer = connection.ends[1 - end];
        if self.open.insert(link, (connection.shard, peer)).is_none() {
            let role = [Role::Dialler(address(peer)), Role::Acceptor][end];
            self.endpoint.open(now, link, Peer { name: format!("n{}", peer.node), role });
        }
    }
}

fn address(id: ProcessId) -> SocketAddr {
    SocketAddr::from((Ipv4Addr::from_bits(10 << 24 | id.node as u32), 1 + id.boot as u16))
}

impl Network {
    fn send_frame(&mut self, from: ProcessId, link: LinkId, bytes: Bytes) {
        let Some(connection) = self.paths.connections.get_mut(&link) else { return };
        let end = connection.end_of(from);
        let (to, shard, number) =
            (connection.ends[1 - end], connection.shard, connection.sent[end]);
        connection.sent[end] += 1;
        let message = Outgoing { to: self.plan.region(to.node), bulk: false, bytes };
        let left = self.enqueue(from.node, to.node, shard, &message).map_or(self.now, |it| it.0);
        let left = self.after_tcp_losses(left, (from.node, to.node), shard, &message);
        let frame = Carried::Frame { link, number, bytes: message.bytes };
        self.schedule(left, Event::Left(from, to, frame));
    }

    /// When a message that `left` on TCP has been sent whole, and all before it. A live connection is busy,
    /// so it soon learns of a first loss. A bulk one has nothing behind its last segments.
    pub(super) fn after_tcp_losses(
        &mut self,
        left: Duration,
        (from, to): (usize, usize),
        shard: usize,
        message: &Outgoing,
    ) -> Duration {
        let Some(path) = self.paths.paths.get_mut(&(from, to)).filter(|it| it.tcp_loss > 0.0)
        else {
            return left;
        };
        let round_trip = 2 * self.plan.delay(from, to);
        let stalled_until = path.tcp_stalls.entry((shard, message.bulk)).or_default();
        for following in (0..message.bytes.len().div_ceil(PACKET_BYTES)).rev() {
            let (mut sent, mut timeout) = (left, RETRANSMISSION_TIMEOUT + round_trip);
            if self.dice.chance(path.tcp_loss) {
                sent += if message.bulk && following == 0 { 2 * round_trip } else { round_trip };
                while self.dice.chance(path.tcp_loss) {
                    sent += if message.bulk { timeout } else { round_trip };
                    timeout *= 2;
                }
            }
            *stalled_until = sent.max(*stalled_until);
        }
        *stalled_until
    }

    fn send_packet(&mut self, from: ProcessId, to: ProcessId, shard: usize, packet: &[u8]) {
        let (now, on_wire) = (self.now, self.time_on_wire(from.node, to.node, packet.len()));
        let free_at = &mut self.paths.path(from.node, to.node).free_at;
        if *free_at > now + QUEUE_MAX {
            return;
        }
        *free_at = now.max(*free_at) + on_wire;
        let (passed, flow) = (*free_at, Flow::Live { to: to.node, shard });
        let left = self.departure(from.node, flow, packet.len()).max(passed);
        self.schedule(left, Event::Left(from, to, Carried::Datagram(packet.to_vec())));
    }

    /// Puts on its way what has just left a node. Jitter alone reorders nothing.
    pub(super) fn carry(&mut self, from: ProcessId, to: ProcessId, carried: Carried) {
        let arrival = self.now + self.delay(from.node, to.node) + self.lags[to.node];
        let path = self.paths.path(from.node, to.node);
        path.last_arrival = arrival.max(path.last_arrival);
        let arrival = path.last_arrival;
        let Carried::Datagram(packet) = carried else {
            return self.schedule(arrival, Event::Carried(from, to, carried));
        };
        for (held, bytes) in path.route.carry(self.now, &packet, &mut self.dice) {
            self.schedule(arrival + held, Event::Carried(from, to, Carried::Datagram(bytes)));
        }
    }
}

impl World {
    /// Delivers what has come to the end of its path, if it can.
    pub(super) fn land(&mut self, from: ProcessId, to: ProcessId, carried: Carried) {
        let process = self.nodes[self.machine_of(to)].process.as_ref();
        let mut arrives =
            process.is_some_and(|it| it.id == to) && !self.net.is_cut(from.node, to.node);
        if let Carried::Frame { link, number, .. } = carried {
            let Some(connection) = self.net.paths.connections.get_mut(&link) else { return };
            let arrived = &mut connection.arrived[connection.end_of(from)];
            arrives &= std::mem::replace(arrived, number + 1) == number;
            if !arrives {
                self.net.paths.connections.remove(&link);
            }
        }
        if arrives {
            self.deliver(to, Input::Carried(from, carried));
        }
    }

    /// Changes what happens to UDP packets on each path for which `is_struck(from, to)`.
    pub fn impair_packets(
        &mut self,
        is_struck: impl Fn(usize, usize) -> bool,
        change: impl Fn(&mut Conditions),
    ) {
        let nodes = self.plan().nodes();
        let paths = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        for (from, to) in paths.filter(|&(from, to)| is_struck(from, to)) {
            let route = &mut self.net.paths.path(from, to).route;
            let before = route.conditions;
            change(&mut route.conditions);
            let after = route.conditions;
            if after != before {
                self.fault(|| format!("packets n{from} > n{to}: {after:?}"));
            }
        }
    }

    /// Makes every path lose this share of its packets, also those of the replicas' TCP connections.
    pub fn lose_all_packets(&mut self, loss: f64) {
        self.impair_packets(|_, _| true, |it| it.loss = loss);
        self.net.paths.paths.values_mut().for_each(|path| path.tcp_loss = loss);
    }

    pub(super) fn mend_packets(&mut self) {
        self.net.paths.paths.values_mut().for_each(|path| path.route = Route::default());
    }

    pub fn messages_by_quic(&self) -> u64 {
        self.net.paths.messages_by_quic
    }
}
