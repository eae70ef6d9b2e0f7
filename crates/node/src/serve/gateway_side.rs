//! The gateway, with its clients' sockets and its links to replicas.

use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use gateway::{Attempt, Gateway, ReplicaId};
use rustc_hash::FxHashMap;
use tracing::{debug, error, info};
use wire::{Question, Response};

use super::notes::{Receiver, Sender, ToGateway, ToReplicas};
use super::replicas::Patience;
use super::{LEAVE_TIMEOUT, Replicas, is_over};
use crate::clients::Clients;
use crate::clock::Clock;
use crate::http::Probe;
use crate::links::{self, End, LinkId, Table};
use crate::net::hello::{Identity, Kind, Route};
use crate::net::tls::ClientTls;
use crate::net::{Listener, ReadBuffer};
use crate::passwords::Passwords;
use crate::poller::{ACCEPTS_MAX, Source};

/// What signals ask for.
pub enum Command {
    Leave,
    Reload(Box<Identity>, Option<ClientTls>),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Phase {
    #[default]
    Serving,
    /// Finishing clients' commands, which needs the replicas, until this deadline.
    Leaving(Duration),
    Left,
}

pub struct GatewaySide {
    pub clock: Clock,
    pub identity: Arc<Identity>,
    /// The same, for the threads that dial transfers.
    pub shared_identity: Arc<RwLock<Arc<Identity>>>,
    pub commands: mpsc::Receiver<Command>,
    pub listener: Listener,
    pub gateway: Gateway,
    pub clients: Clients,
    pub passwords: Passwords,
    /// The sockets of its links to other nodes' replicas.
    pub dialled: Table,
    pub replicas: Arc<Replicas>,
    pub inbox: Receiver<ToGateway>,
    pub outbox: Sender<ToReplicas>,
    pub probe: Probe,
    pub state: State,
}

#[derive(Default)]
pub struct State {
    /// The gateway's links, up or being dialled. Those within this node have no socket.
    links: FxHashMap<ReplicaId, LinkId>,
    dials: u64,
    phase: Phase,
    /// The gateway has had input since it last advanced.
    has_input: bool,
    /// Whether another node has answered a read since this was last taken.
    pub has_hopped: bool,
    /// Scratch space, empty between calls.
    notes: Vec<ToGateway>,
}

impl GatewaySide {
    pub fn handle_ready(&mut self, now: Duration, source: Source, event: &mio::event::Event) {
        match source {
            Source::Client(id) => self.clients.handle_ready(now, &mut self.gateway, id, event),
            Source::Link(id) => self.dialled.handle_ready(id, event),
            _ => self.listener.handle_ready(),
        }
    }

    pub fn read(&mut self, polled: Duration, buffer: &mut ReadBuffer) {
        let clock = self.clock;
        self.take_notes(|| clock.mono());
        self.dialled.read(polled, buffer);
        let mut stamp = None;
        while let Some(event) = self.dialled.poll_event() {
            self.hear_replica(*stamp.get_or_insert_with(|| clock.mono()), event);
        }
        self.accept();
        self.clients.note_poll(polled, self.listener.is_drained());
        let mut patience = Patience::default();
        let glance =
            &mut |shard, question: Question| self.replicas.glance(shard, question, &mut patience);
        self.clients.read(&mut self.gateway, glance, buffer);
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(clock.mono(), command);
        }
        while let Some((verdict, clients)) = self.passwords.poll(|id| self.clients.has_hung_up(id))
        {
            for client in clients {
                self.gateway.handle_verdict(clock.mono(), client, verdict);
            }
        }
    }

    pub fn take_notes(&mut self, stamp: impl FnOnce() -> Duration) {
        let State { links, notes, has_input, .. } = &mut self.state;
        self.inbox.take(notes);
        if notes.is_empty() {
            return;
        }
        *has_input = true;
        let now = stamp();
        for note in notes.drain(..) {
            match note {
                ToGateway::Response(id, link, response) if links.get(&id) == Some(&link) => {
                    self.gateway.handle_response(now, id, response);
                }
                ToGateway::Closed(id, link) if links.get(&id) == Some(&link) => {
                    links.remove(&id);
                    self.gateway.handle_link_down(now, id);
                }
                _ => {}
            }
        }
    }

    /// Returns whether it has left notes for the replicas.
    pub fn advance(&mut self, now: Duration) -> bool {
        self.state.has_input = false;
        self.gateway.advance(now);
        self.follow_gateway(now)
    }

    /// Deadlines are judged at `polled`, up to when all that had arrived was noticed.
    pub fn tick(&mut self, polled: Duration, now: Duration) {
        self.listener.retry();
        self.dialled.tick(polled);
        let is_leaving = self.state.phase != Phase::Serving;
        if let Some(sample) =
            self.probe.tick(now, &self.identity.config, &mut self.gateway, is_leaving)
        {
            self.outbox.gather(ToReplicas::Sample(Box::new(sample)));
        }
    }

    pub fn write(&mut self, polled: Duration, now: Duration) {
        self.dialled.write(now);
        self.clients.write(now, &mut self.gateway);
        self.clients.look(polled, &mut self.gateway);
        let ended = self.clock.mono();
        self.clients.end_turn(polled, ended);
        if let Phase::Leaving(deadline) = self.state.phase
            && is_over(self.gateway.has_left(), ended, deadline)
        {
            self.state.phase = Phase::Left;
            self.outbox.gather(ToReplicas::Leave);
        }
        // Writing can itself release a client's next commands, or end a connection.
        self.follow_gateway(ended);
    }

    pub fn next_wake(&self) -> Duration {
        let has_socket_work = self.listener.is_ready() || self.clients.has_work();
        if self.state.has_input || has_socket_work || !self.inbox.is_empty() {
            return Duration::ZERO;
        }
        self.gateway.next_wake().min(self.dialled.next_wake())
    }

    fn accept(&mut self) {
        for _ in 0..ACCEPTS_MAX {
            let Some((stream, from)) = self.listener.accept() else { break };
            if let Err(error) =
                self.clients.accept(self.clock.mono(), &mut self.gateway, stream, from)
            {
                debug!(%from, %error, "lost a client as it connected");
            }
        }
    }

    /// Carries out all that the gateway asks. Returns whether that left notes for the replicas.
    fn follow_gateway(&mut self, now: Duration) -> bool {
        loop {
            while let Some(event) = self.gateway.poll_event() {
                self.handle_gateway_event(now, event);
            }
            while let Some(Attempt { client, from, user, password }) = self.gateway.poll_attempt() {
                if let Some(verdict) = self.passwords.check(client, from, &user, &password) {
                    self.gateway.handle_verdict(now, client, verdict);
                }
            }
            let Some((id, request)) = self.gateway.poll_request() else {
                return self.outbox.hand_over();
            };
            match self.state.links.get(&id) {
                Some(_) if self.is_local(id) => {
                    self.outbox.gather(ToReplicas::Request(id.shard, request));
                }
                Some(&link) => {
                    self.dialled.send(now, link, |outbox| outbox.push(|out| request.encode(out)));
                }
                None => {}
            }
        }
    }

    fn handle_gateway_event(&mut self, now: Duration, event: gateway::Event) {
        use gateway::Event::*;
        self.state.has_input |= matches!(event, Abort(_) | Dial(_) | HangUp(_));
        match event {
            Output(client) => self.clients.schedule_write(client),
            Resume(client) => self.clients.schedule_read(client),
            AwaitDelivery(client) => self.clients.await_delivery(now, &self.gateway, client),
            Close(client) => self.clients.close(now, client),
            Abort(client) => self.clients.abort(now, &mut self.gateway, client),
            Dial(id) => self.dial(now, id),
            HangUp(id) => self.hang_up(id),
        }
    }

    fn host_of(&self, id: ReplicaId) -> usize {
        self.identity.config.hosts(id.shard)[id.lane]
    }

    fn is_local(&self, id: ReplicaId) -> bool {
        self.host_of(id) == self.identity.me
    }

    fn dial(&mut self, now: Duration, id: ReplicaId) {
        self.hang_up(id);
        self.state.dials += 1;
        let link = links::gateway_link(self.state.dials);
        self.state.links.insert(id, link);
        if self.is_local(id) {
            self.outbox.gather(ToReplicas::Open(id.shard, link));
            self.gateway.handle_link_up(now, id);
        } else {
            let route = Route { kind: Kind::Gateway, shard: id.shard, node: self.host_of(id) };
            self.dialled.dial(now, link, route);
        }
    }

    fn hang_up(&mut self, id: ReplicaId) {
        match self.state.links.remove(&id) {
            Some(_) if self.is_local(id) => self.outbox.gather(ToReplicas::Close(id.shard)),
            Some(link) => self.dialled.close(link),
            None => {}
        }
    }

    /// An event on a link to another node's replica.
    fn hear_replica(&mut self, now: Duration, event: links::Event) {
        use links::Event::*;
        let end @ End { route: Route { shard, node, .. }, .. } = match event {
            Up(end) | Frame(end, _) | Down(end, _) => end,
            Replaced => return self.outbox.gather(ToReplicas::Retire),
            Transfer(..) => unreachable!("only the replica side has such links"),
        };
        let lane = self.identity.config.lane_of(shard, node).expect("the gateway dials only hosts");
        let id = ReplicaId { shard, lane };
        if self.state.links.get(&id) != Some(&end.id) {
            return;
        }
        match event {
            Up(_) => return self.gateway.handle_link_up(now, id),
            Frame(_, frame) => match Response::decode(frame) {
                Ok(response) => {
                    self.state.has_hopped |= matches!(response, Response::Answer(_));
                    return self.gateway.handle_response(now, id, response);
                }
                Err(error) => self.dialled.reject(now, end, error.to_string()),
            },
            _ => {}
        }
        self.state.links.remove(&id);
        self.gateway.handle_link_down(now, id);
    }

    fn handle_command(&mut self, now: Duration, command: Command) {
        match command {
            Command::Leave if self.state.phase == Phase::Serving => {
                info!("leaving: finishing the commands in flight");
                self.listener.close();
                self.gateway.leave(now);
                self.state.phase = Phase::Leaving(now + LEAVE_TIMEOUT);
            }
            Command::Leave => {}
            Command::Reload(identity, client_tls) => {
                if let Err(error) = self.passwords.set_users(&identity.config.users) {
                    return error!("the cluster file was not reloaded: {error:#}");
                }
                let mut unchanged = identity.config.users.clone();
                unchanged.retain(|user| self.identity.config.users.contains(user));
                self.gateway.review_users(now, &unchanged);
                self.identity = Arc::from(identity);
                *self.shared_identity.write().expect("no holder panics") = self.identity.clone();
                self.dialled.set_identity(self.identity.clone());
                self.outbox.gather(ToReplicas::Become(self.identity.clone()));
                self.clients.set_tls(client_tls);
                info!("reloaded addresses, users and certificates");
            }
        }
    }
}
