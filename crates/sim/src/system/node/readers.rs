//! The gateways that help a node's first with its reads. Their work takes no time, and they go on while it stalls.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use host::{GatewaySide, MachineTime, Post};
use wire::GatewayId;

use super::{Input, Network, Process, Side};
use crate::system::sockets::{Socket, Sockets};

#[derive(Default)]
pub struct Readers {
    running: BTreeMap<GatewayId, (GatewaySide, Sockets)>,
    /// The letters that have not been opened, whomever they are for.
    post: VecDeque<Post<Socket>>,
    /// The connections that are with a reading gateway, or on their way to one.
    places: BTreeMap<usize, GatewayId>,
}

impl Readers {
    /// Those that are not with the first gateway.
    pub fn connections(&mut self) -> Vec<usize> {
        let sent = self.post.iter_mut().filter_map(|it| Some(it.socket_mut()?.1.connection));
        sent.chain(self.running.values().flat_map(|it| it.1.connections())).collect()
    }

    pub fn has_post_for(&self, gateway: GatewayId) -> bool {
        self.post.iter().any(|it| it.to == gateway)
    }
}

impl Process {
    pub(super) fn front(&mut self, gateway: GatewayId) -> (&mut GatewaySide, &mut Sockets) {
        match self.readers.running.get_mut(&gateway) {
            Some((side, sockets)) => (side, sockets),
            None => (&mut self.gateway_side, &mut self.sockets),
        }
    }

    /// The gateway whose poll reports this input, which must be for the gateways' side.
    pub(super) fn reader_of(&self, input: &Input) -> GatewayId {
        let reader = match input {
            _ if self.readers.running.is_empty() => None,
            Input::Socket(connection, _) => self.readers.places.get(connection).copied(),
            Input::Link(index, ..) | Input::DialTimeout(index, _) => {
                self.dialled.iter().find(|(_, it)| *it == index).map(|((gateway, _), _)| *gateway)
            }
            _ => None,
        };
        reader.filter(|it| self.readers.running.contains_key(it)).unwrap_or(GatewayId::FIRST)
    }

    pub(super) fn open_letters(&mut self, gateway: GatewayId, now: Duration) {
        let (own, others): (VecDeque<_>, _) =
            self.readers.post.drain(..).partition(|it| it.to == gateway);
        self.readers.post = others;
        for post in own {
            let (side, sockets) = self.front(gateway);
            sockets.deliver(now, post, side);
        }
    }

    /// Returns false if the gateway has no letter to send.
    pub(super) fn send_letter(&mut self, gateway: GatewayId, net: &mut Network) -> bool {
        let (side, sockets) = self.front(gateway);
        let Some(post) = sockets.collect(side) else { return false };
        match post.start_reader() {
            Ok(side) => {
                self.readers
                    .running
                    .insert(side.gateway().id(), (side, Sockets::new(self.id.node)));
            }
            Err(mut post) => {
                if let (to, Some((_, socket))) = (post.to, post.socket_mut()) {
                    self.readers.places.insert(socket.connection, to);
                    net.loans += 1;
                }
                self.readers.post.push_back(post);
            }
        }
        true
    }

    /// Gives each a whole turn.
    pub(super) fn turn_readers(&mut self, now: MachineTime, net: &mut Network) {
        for id in Vec::from_iter(self.readers.running.keys().copied()) {
            let now = MachineTime { mono: self.gateway_time(now), ..now };
            self.open_letters(id, now.mono);
            self.follow(id, now, net);
            let is_own = |it: &Input| it.side() == Side::Gateway && self.reader_of(it) == id;
            let is_own = Vec::from_iter(self.inbox.iter().map(is_own));
            let mut is_own = is_own.into_iter();
            let (inputs, others) = self.inbox.drain(..).partition(|_| is_own.next() == Some(true));
            self.inbox = others;
            self.feed_gateway(id, now.mono, inputs, net);
            let (side, sockets) = self.readers.running.get_mut(&id).expect("it was listed");
            if side.gateway().has_retired() {
                self.readers.running.remove(&id);
                continue;
            }
            sockets.read(now.mono, side.gateway_mut(), net);
            // The replicas' lock is often taken, and the window must then do as it is.
            let (proof, is_locked) = (self.replica_side.gateway_proof(), net.dice.chance(0.5));
            let prepare = &mut |shard, floor, arrived| match is_locked {
                true => None,
                false => self.replica_side.prepare_visit(shard, floor, arrived),
            };
            side.advance(prepare, proof, || now);
            if net.checks_invariants() {
                side.gateway().check_invariants();
            }
            self.follow(id, now, net);
            let (side, sockets) = self.front(id);
            sockets.write(now.mono, now.mono, side.gateway_mut(), net);
            self.follow(id, now, net);
        }
    }

    /// When one must run next by the monotonic clock, if no more input comes.
    pub(super) fn next_wake_of_readers(&self, now: Duration, net: &Network) -> Duration {
        let wakes = self.readers.running.iter().map(|(&id, (side, sockets))| {
            let has_post = self.readers.has_post_for(id);
            if has_post { now } else { side.next_wake().min(sockets.next_wake(now, net)) }
        });
        wakes.min().unwrap_or(Duration::MAX)
    }
}
