//! What the first gateway and each reading gateway have alike: clients' sockets, and links to replicas.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use host::turns::{Circumstances, Wish};
use host::{Clients, GatewayOutput, GatewaySide, Link, Post, ReplicaInput, ToGateway, ToReplica};
use rustix::time::ClockId;
use tracing::warn;
use wire::{GatewayId, Request, Response};

use super::SharedReplicas;
use super::replica_part::Mail;
use crate::clients::Reception;
use crate::clock::{self, Clock};
use crate::links::detour::Detours;
use crate::links::{Event, Served, Table};
use crate::mailbox::{Receiver, Sender};
use crate::net::Socket;
use crate::net::hello::{Channel, Identity, Kind};
use crate::poller::{Bell, Poller, Source};
use crate::settings;

/// A letter from another gateway, with the cluster file if it has the settings.
pub type Letter = (Post<Socket>, Option<Arc<Identity>>);

/// A gateway's ways to the node's other parts.
pub struct Mailboxes {
    pub from_replicas: Receiver<(Link, ToGateway)>,
    pub to_replicas: Sender<Mail>,
    pub from_gateways: Receiver<Letter>,
    pub to_gateways: BTreeMap<GatewayId, Sender<Letter>>,
}

pub struct Front {
    pub clock: Clock,
    pub identity: Arc<Identity>,
    pub side: GatewaySide,
    pub reception: Reception,
    pub clients: Clients<Socket>,
    /// The sockets of the gateway's links to other nodes' replicas.
    pub links: Table,
    detours: Detours,
    pub replicas: Arc<SharedReplicas>,
    pub mail: Mailboxes,
    /// The listeners and the clients have their own, so that their input can gather while the links are heard.
    client_poller: Poller,
    /// A read has gone to another node since the last tick.
    has_forwarded: bool,
    /// The thread that ran the last tick, when that was, and its CPU time by then.
    last_tick: Option<(ThreadId, Duration, Duration)>,
    /// When the present turn began, and how long the turns since the last tick have taken.
    turn_began: Duration,
    in_turns: Duration,
    /// Scratch space, empty between turns.
    messages: Vec<(Link, ToGateway)>,
    letters: Vec<Letter>,
}

impl Front {
    /// Its links join the first poller, and its clients the second.
    pub fn new(
        (clock, identity): (Clock, Arc<Identity>),
        side: GatewaySide,
        ((poller, bell), client_poller): (&(Poller, Arc<Bell>), Poller),
        (replicas, served): (Arc<SharedReplicas>, Served),
        mail: Mailboxes,
    ) -> io::Result<Front> {
        let mut links = Table::new(identity.clone(), poller.registry().try_clone()?);
        (links.served, links.gateway) = (served, side.gateway().id());
        Ok(Front {
            reception: Reception::new(client_poller.registry().try_clone()?),
            clients: Clients::new(settings::of(&identity.config, identity.me).gather()),
            detours: Detours::new(bell.rope()),
            has_forwarded: false,
            last_tick: None,
            turn_began: Duration::ZERO,
            in_turns: Duration::ZERO,
            messages: Vec::new(),
            letters: Vec::new(),
            clock,
            identity,
            side,
            links,
            replicas,
            mail,
            client_poller,
        })
    }

    pub fn set_circumstances(&mut self, circumstances: Circumstances) {
        self.clients.set_circumstances(circumstances);
        self.side.set_circumstances(circumstances);
    }

    pub fn set_identity(&mut self, now: Duration, identity: Arc<Identity>) {
        self.links.set_identity(now, identity.clone());
        self.identity = identity;
    }

    pub fn read_links(&mut self, polled: Duration) {
        self.turn_began = polled;
        self.mail.from_replicas.take(&mut self.messages);
        while let Some((end, socket)) = self.detours.poll() {
            match socket {
                Some(socket) => self.links.dial_over(polled, end, socket),
                None => self.links.dial(polled, end.id, end.channel),
            }
        }
        self.links.read(polled, &mut self.reception.buffer);
        while let Some(event) = self.links.poll_event() {
            let (end, message) = match event {
                Event::Up(end) => (end, ToGateway::Opened),
                Event::Down(end, _) => (end, ToGateway::Closed),
                Event::Frame(end, frame) => match Response::decode(frame) {
                    Ok(response) => (end, ToGateway::Response(response)),
                    Err(wire::Malformed::Unknown) => continue,
                    Err(why) => {
                        self.links.reject(polled, end.id, why);
                        (end, ToGateway::Closed)
                    }
                },
                Event::Progress(end) => (end, ToGateway::Response(Response::Progress(()))),
                Event::Replaced => {
                    self.mail.to_replicas.push(Mail::Input(ReplicaInput::Replaced));
                    continue;
                }
                Event::Lossy(..) | Event::Transfer(..) | Event::Unlisted(_) => {
                    unreachable!("this part accepts no links")
                }
            };
            self.messages.push((Link::Socket(end.id), message));
        }
        self.side.handle_messages(&mut self.messages, || self.clock.mono());
    }

    /// Call it first in a turn's reading. A letter's new cluster file may lack shards that earlier output names.
    pub fn read_letters(&mut self) {
        let mut letters = std::mem::take(&mut self.letters);
        self.mail.from_gateways.take(&mut letters);
        let now = if letters.is_empty() { Duration::ZERO } else { self.clock.mono() };
        for (mut post, identity) in letters.drain(..) {
            let joined = post.socket_mut().map(|(id, socket)| {
                (id, socket.register(self.client_poller.registry(), Source::Client(id).token()))
            });
            identity.into_iter().for_each(|identity| self.set_identity(now, identity));
            post.deliver(now, &mut self.side, &mut self.clients);
            if let Some((id, Err(error))) = joined {
                warn!(%error, "lost a client as it changed threads");
                self.clients.handle_event(now, self.side.gateway_mut(), gateway::Event::Abort(id));
            }
        }
        self.letters = letters;
    }

    /// Returns whether some listener may be ready. [`Clients::note_poll`] must follow.
    pub fn poll_clients(&mut self) -> bool {
        let (mut now, mut has_knock) = (None, false);
        self.client_poller.drain(|source, event| {
            let Source::Client(id) = source else { return has_knock = true };
            let now = *now.get_or_insert_with(|| self.clock.mono());
            self.clients
                .handle_ready(now, self.side.gateway_mut(), id, |it| it.handle_event(event));
        });
        has_knock
    }

    pub fn read_clients(&mut self) {
        self.clients.read(self.side.gateway_mut(), &mut self.reception, || self.clock.mono());
    }

    pub fn advance(&mut self) {
        let proof = *self.replicas.gateway_proof();
        let prepare =
            &mut |shard, floor, arrived| self.replicas.prepare_visit(shard, floor, arrived);
        self.side.advance(prepare, proof, || self.clock.now());
    }

    pub fn tick(&mut self, polled: Duration) {
        self.links.tick(polled);
        self.detours.tick(polled, &self.identity, self.side.gateway(), &mut self.links);
        self.has_forwarded = false;
        let (thread, now, used) =
            (thread::current().id(), self.clock.mono(), clock::read(ClockId::ThreadCPUTime));
        let in_turns = std::mem::take(&mut self.in_turns) + now.saturating_sub(self.turn_began);
        self.turn_began = now;
        if let Some((same, then, used_then)) = self.last_tick.replace((thread, now, used))
            && same == thread
            && then < now
        {
            let time =
                gateway::ThreadTime { period: now - then, worked: used - used_then, in_turns };
            self.side.gateway_mut().note_thread_time(time);
        }
    }

    pub fn reply(&mut self, now: Duration) {
        self.clients.write(now, self.side.gateway_mut(), || self.clock.mono());
        self.clients.look(self.side.gateway_mut(), || self.clock.mono());
        self.in_turns += self.clock.mono().saturating_sub(self.turn_began);
    }

    pub fn wish(&self) -> Wish {
        let due = if self.links.has_work() { Duration::ZERO } else { self.side.next_wake() };
        let has_readers = self.side.gateway().readers() > 0;
        let trip = self.side.gateway().slow_trip();
        Wish { is_forwarding: self.has_forwarded, has_readers, trip, ..self.clients.wish(due) }
    }

    /// Does what the gateway side asks, up to the next thing that only the first gateway's part can do.
    pub fn carry_out(&mut self, now: Duration) -> Option<Chore> {
        loop {
            match self.side.poll_output() {
                Some(GatewayOutput::Client(event)) => {
                    self.clients.handle_event(now, self.side.gateway_mut(), event)
                }
                Some(GatewayOutput::Link(link, message)) => self.send_on(now, link, message),
                Some(output) => return Some(Chore::Output(output)),
                None => {
                    match Post::collect(&mut self.side, &mut self.clients).map(Post::start_reader) {
                        Some(Ok(reader)) => return Some(Chore::Start(Box::new(reader))),
                        Some(Err(post)) => self.post(post),
                        None => break,
                    }
                }
            }
        }
        self.mail.to_replicas.flush();
        self.mail.to_gateways.values_mut().for_each(Sender::flush);
        None
    }

    fn post(&mut self, mut post: Post<Socket>) {
        if let Some((_, socket)) = post.socket_mut() {
            // It fails only for a socket that could not join, and a stray event names no client here.
            _ = socket.deregister(self.client_poller.registry());
        }
        let identity = post.has_settings().then(|| self.identity.clone());
        // A reading gateway that could not be started has no mailbox.
        if let Some(mailbox) = self.mail.to_gateways.get_mut(&post.to) {
            mailbox.push((post, identity));
        }
    }

    fn send_on(&mut self, now: Duration, link: Link, message: ToReplica) {
        let Link::Socket(id) = link else {
            return self.mail.to_replicas.push(Mail::Input(ReplicaInput::Link(link, message)));
        };
        match message {
            ToReplica::Open { replica, .. } => {
                let node = self.identity.config.hosts(replica.shard)[replica.lane];
                let channel = Channel { kind: Kind::Gateway, shard: replica.shard, node };
                if !self.detours.open_if_needed(&self.identity, self.side.gateway(), id, channel) {
                    self.links.dial(now, id, channel);
                }
            }
            ToReplica::Request(request) => {
                self.has_forwarded |= matches!(request, Request::Read(_));
                self.links.send(now, id, |outbox| outbox.push(|out| request.encode(out)));
            }
            ToReplica::Close => {
                self.detours.cancel(id);
                self.links.close(id);
            }
            ToReplica::Stopping | ToReplica::Nudge => unreachable!("it stays on this node"),
        }
    }
}

/// What only the first gateway asks for.
pub enum Chore {
    Output(GatewayOutput),
    Start(Box<GatewaySide>),
}
