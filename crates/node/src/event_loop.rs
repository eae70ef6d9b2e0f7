//! The thread that serves. Each turn has three parts:
//!
//! 1. **Read** what is ready, peers first, a bounded amount from each socket.
//! 2. **Advance** the gateway and the replicas. What they say to each other is passed unencoded,
//!    so a read of a local key is answered within the turn.
//! 3. **Write** once to each socket, peers first. Whatever a turn gathered goes out as one batch,
//!    so the batches grow with the load and nothing waits on a timer to be batched.
//!
//! Input is stamped with a time taken after it was read. A read's freshness is judged from that
//! stamp, and the process can be paused between any two instructions: an earlier stamp would let
//! a request pass for older than it is, and be answered from older state.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use anyhow::{Result, bail};
use gateway::{Attempt, Gateway, ReplicaId};
use order::Now;
use rustc_hash::FxHashMap;
use tracing::{debug, error, info, warn};
use wire::Response;

use crate::clients::Clients;
use crate::clock::Clock;
use crate::hosted::Hosted;
use crate::http::{Parts, Probe};
use crate::links::{self, End, Errand, LinkId, Links};
use crate::net::hello::{Identity, Kind, Route};
use crate::net::tls::ClientTls;
use crate::net::{Listener, ReadBuffer};
use crate::passwords::Passwords;
use crate::poller::{ACCEPTS_MAX, PAUSE, Poller, Source, TICK};
use crate::slow::Slowness;

const EXCHANGES_MAX: usize = 8;
/// How long the gateway, and then the replicas, may take to leave.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, thiserror::Error)]
#[error("this node has retired: another machine has taken its place. Do not start it again")]
pub struct Retired;

/// What other threads ask of the loop.
pub enum Command {
    Leave,
    Reload(Box<Identity>, Option<ClientTls>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Serving,
    /// Finishing clients' commands, which needs the replicas. Each holds its deadline.
    GatewayLeaving(Duration),
    ReplicasLeaving(Duration),
    /// Letting the last messages out.
    Left(Duration),
}

pub struct EventLoop {
    pub clock: Clock,
    pub poller: Poller,
    pub identity: Arc<Identity>,
    /// The same, for the threads that dial transfers.
    pub shared_identity: Arc<RwLock<Arc<Identity>>>,
    pub commands: mpsc::Receiver<Command>,
    pub listener: Listener,
    pub gateway: Gateway,
    pub clients: Clients,
    pub passwords: Passwords,
    pub links: Links,
    pub hosted: Vec<Hosted>,
    /// The gateway's links to other nodes' replicas, up or being dialled.
    pub replica_links: FxHashMap<ReplicaId, LinkId>,
    pub phase: Phase,
    pub probe: Probe,
}

impl EventLoop {
    pub fn run(&mut self) -> Result<()> {
        let (mut buffer, mut events) = (ReadBuffer::default(), VecDeque::new());
        let (mut wake, mut next_tick) = (Duration::ZERO, Duration::ZERO);
        let mut slowness = Slowness::default();
        loop {
            let mut polled = self.wait(wake.min(next_tick));
            let began = polled;
            let mut now = self.read(polled, &mut buffer, &mut events)?;
            if now.mono - polled > PAUSE {
                // No timer may fire on a silence that only our own pause made.
                polled = self.wait(Duration::ZERO);
                now = self.read(polled, &mut buffer, &mut events)?;
            }
            let is_settled = self.advance(now)?;
            self.links.write(polled, now.mono);
            self.clients.write(now.mono, &mut self.gateway);
            if polled >= next_tick {
                next_tick = polled + TICK;
                self.listener.retry();
                self.report(now);
            }
            self.clients.look(polled, &mut self.gateway);
            if self.follow_leave()?.is_break() {
                return Ok(());
            }
            // Writing can itself release a client's next commands, or end a connection.
            let ended = self.clock.now();
            let has_input = self.follow_gateway(ended);
            slowness.note("turn", ended.mono - began);
            let is_idle = is_settled && !has_input && !self.has_socket_work();
            wake = if is_idle { self.next_wake() } else { Duration::ZERO };
        }
    }

    fn has_socket_work(&self) -> bool {
        self.listener.is_ready() || self.links.has_work() || self.clients.has_work()
    }

    fn next_wake(&self) -> Duration {
        let replicas = self.hosted.iter().map(|hosted| hosted.replica.next_wake());
        replicas.fold(self.gateway.next_wake(), Duration::min)
    }

    fn wait(&mut self, due: Duration) -> Duration {
        self.poller.wait(due, |now, source, event| match source {
            Source::Client(id) => self.clients.handle_ready(now, &mut self.gateway, id, event),
            Source::ClientListener => self.listener.handle_ready(),
            Source::Link(_) | Source::PeerListener => self.links.handle_ready(source, event),
            Source::Wake => {}
        })
    }

    /// Returns the time after the last read.
    fn read(
        &mut self,
        polled: Duration,
        buffer: &mut ReadBuffer,
        events: &mut VecDeque<links::Event>,
    ) -> Result<Now> {
        self.links.read(polled, events);
        if !events.is_empty() {
            let now = self.clock.now();
            events.drain(..).try_for_each(|event| self.handle_link_event(now, event))?;
        }
        self.accept();
        self.clients.read(&mut self.gateway, &mut self.hosted, buffer);
        let now = self.clock.now();
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(now, command);
        }
        while let Some((verdict, clients)) = self.passwords.poll() {
            for client in clients {
                self.gateway.handle_verdict(now.mono, client, verdict);
            }
        }
        Ok(now)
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

    fn report(&mut self, now: Now) {
        let Self { identity, gateway, hosted, links, .. } = self;
        let is_leaving = self.phase != Phase::Serving;
        self.probe
            .tick(now, Parts { config: &identity.config, gateway, hosted, links, is_leaving });
    }

    /// Returns whether the gateway and the replicas have nothing more to say to each other.
    fn advance(&mut self, now: Now) -> Result<bool> {
        for hosted in &mut self.hosted {
            hosted.collect(now)?;
        }
        let mut is_settled = false;
        for exchange in 0..EXCHANGES_MAX {
            self.gateway.advance(now.mono);
            if !self.follow_gateway(now) && exchange > 0 {
                is_settled = true;
                break;
            }
            let mut has_answered = false;
            for hosted in &mut self.hosted {
                hosted.replica.advance(now);
                let id = ReplicaId { shard: hosted.shard, lane: hosted.lane };
                hosted.respond(now.mono, &mut self.links, |response| {
                    has_answered = true;
                    self.gateway.handle_response(now.mono, id, response);
                });
            }
            if !has_answered && !self.follow_gateway(now) {
                is_settled = true;
                break;
            }
        }
        for hosted in &mut self.hosted {
            hosted.submit(now, &mut self.links);
        }
        Ok(is_settled)
    }

    /// Carries out all that the gateway asks. Returns whether a state machine got new input.
    fn follow_gateway(&mut self, now: Now) -> bool {
        let mut has_input = false;
        loop {
            while let Some(event) = self.gateway.poll_event() {
                has_input |= self.handle_gateway_event(now, event);
            }
            while let Some(Attempt { client, from, user, password }) = self.gateway.poll_attempt() {
                if let Some(verdict) = self.passwords.check(client, from, &user, &password) {
                    self.gateway.handle_verdict(now.mono, client, verdict);
                }
            }
            let Some((id, request)) = self.gateway.poll_request() else { return has_input };
            if let Some(hosted) = local(&mut self.hosted, id) {
                has_input = true;
                if let Err(error) = hosted.handle_request(now, self.identity.me, request) {
                    error!(shard = id.shard, "a replica refused its own node's gateway: {error}");
                    hosted.detach(self.identity.me);
                    self.gateway.handle_link_down(now.mono, id);
                }
            } else if let Some(&link) = self.replica_links.get(&id) {
                self.links.send(now.mono, link, |out| request.encode(out));
            }
        }
    }

    fn handle_gateway_event(&mut self, now: Now, event: gateway::Event) -> bool {
        use gateway::Event::*;
        let has_input = matches!(event, Abort(_) | Dial(_) | HangUp(_));
        match event {
            Output(client) => self.clients.schedule_write(client),
            Resume(client) => self.clients.schedule_read(client),
            AwaitDelivery(client) => self.clients.await_delivery(now.mono, &self.gateway, client),
            Close(client) => self.clients.close(now.mono, client),
            Abort(client) => self.clients.abort(now.mono, &mut self.gateway, client),
            Dial(id) => self.dial_replica(now, id),
            HangUp(id) => self.hang_up(now, id),
        }
        has_input
    }

    fn dial_replica(&mut self, now: Now, id: ReplicaId) {
        self.hang_up(now, id);
        if let Some(hosted) = local(&mut self.hosted, id) {
            hosted.attach(now, self.identity.me, None);
            self.gateway.handle_link_up(now.mono, id);
        } else {
            let node = self.identity.config.hosts(id.shard)[id.lane];
            let route = Route { kind: Kind::Gateway, shard: id.shard, node };
            self.replica_links.insert(id, self.links.dial(now.mono, route));
        }
    }

    fn hang_up(&mut self, now: Now, id: ReplicaId) {
        if let Some(link) = self.replica_links.remove(&id) {
            self.links.run(now.mono, Errand::Close(link));
        } else if let Some(hosted) = local(&mut self.hosted, id) {
            hosted.detach(self.identity.me);
        }
    }

    fn handle_link_event(&mut self, now: Now, event: links::Event) -> Result<()> {
        use links::Event::*;
        match event {
            Replaced => bail!(Retired),
            Transfer(route, stream) => self.host_of(route).storage.acceptor().serve(stream),
            Up(end) | Frame(end, _) | Down(end, _) if end.route.kind == Kind::Gateway => {
                match end.dialled {
                    true => self.hear_replica(now, end, event),
                    false => self.hear_gateway(now, end, event),
                }
            }
            Frame(end, frame) => {
                if let Err(error) = self.host_of(end.route).handle_frame(now, end, frame) {
                    self.links.run(now.mono, Errand::Reject(end, error.to_string()));
                }
            }
            Up(_) | Down(..) => {}
        }
        Ok(())
    }

    /// An event on a link from this node's gateway to another node's replica.
    fn hear_replica(&mut self, now: Now, end: End, event: links::Event) {
        let Route { shard, node, .. } = end.route;
        let lane = self.identity.config.lane_of(shard, node).expect("the gateway dials only hosts");
        let id = ReplicaId { shard, lane };
        if self.replica_links.get(&id) != Some(&end.id) {
            return;
        }
        match event {
            links::Event::Up(_) => return self.gateway.handle_link_up(now.mono, id),
            links::Event::Frame(_, frame) => match Response::decode(frame) {
                Ok(response) => return self.gateway.handle_response(now.mono, id, response),
                Err(error) => self.links.run(now.mono, Errand::Reject(end, error.to_string())),
            },
            _ => {}
        }
        self.replica_links.remove(&id);
        self.gateway.handle_link_down(now.mono, id);
    }

    /// An event on a link from another node's gateway to a replica here.
    fn hear_gateway(&mut self, now: Now, end: End, event: links::Event) {
        let (hosted, node) = (self.host_of(end.route), end.route.node);
        let errand = match event {
            links::Event::Up(_) => hosted.attach(now, node, Some(end.id)).map(Errand::Close),
            _ if !hosted.is_attached(end) => None,
            links::Event::Frame(_, frame) => {
                hosted.handle_frame(now, end, frame).err().map(|error| {
                    hosted.detach(node);
                    Errand::Reject(end, error.to_string())
                })
            }
            _ => hosted.detach(node).and(None),
        };
        errand.into_iter().for_each(|errand| self.links.run(now.mono, errand));
    }

    fn host_of(&mut self, route: Route) -> &mut Hosted {
        let hosted = self.hosted.iter_mut().find(|hosted| hosted.shard == route.shard);
        hosted.expect("the hello admits only hosted shards")
    }

    fn handle_command(&mut self, now: Now, command: Command) {
        match command {
            Command::Leave if self.phase == Phase::Serving => {
                info!("leaving: finishing the commands in flight");
                self.listener.close();
                self.gateway.leave(now.mono);
                self.phase = Phase::GatewayLeaving(now.mono + LEAVE_TIMEOUT);
            }
            Command::Leave => {}
            Command::Reload(identity, client_tls) => {
                if let Err(error) = self.passwords.set_users(&identity.config.users) {
                    return error!("the cluster file was not reloaded: {error:#}");
                }
                self.gateway.review_users(now.mono, &identity.config.users);
                self.identity = Arc::from(identity);
                *self.shared_identity.write().expect("no holder panics") = self.identity.clone();
                self.links.run(now.mono, Errand::Become(self.identity.clone()));
                self.clients.set_tls(client_tls);
                info!("reloaded addresses, users and certificates");
            }
        }
    }

    fn follow_leave(&mut self) -> Result<ControlFlow<()>> {
        if self.hosted.iter().any(|hosted| hosted.replica.order().is_retired()) {
            bail!(Retired);
        }
        if self.phase == Phase::Serving {
            return Ok(ControlFlow::Continue(()));
        }
        let now = self.clock.now();
        let is_over = |has_left: bool, deadline: Duration| {
            if !has_left && now.mono > deadline {
                warn!("leaving takes too long, so going on without waiting");
            }
            has_left || now.mono > deadline
        };
        let have_left = self.hosted.iter().all(|hosted| hosted.replica.has_left());
        match self.phase {
            Phase::GatewayLeaving(deadline) if is_over(self.gateway.has_left(), deadline) => {
                info!("leaving: closing this node's lanes");
                self.hosted.iter_mut().for_each(|hosted| hosted.replica.leave(now));
                self.phase = Phase::ReplicasLeaving(now.mono + LEAVE_TIMEOUT);
            }
            Phase::ReplicasLeaving(deadline) if is_over(have_left, deadline) => {
                self.phase = Phase::Left(now.mono + TICK);
            }
            Phase::Left(deadline) if now.mono > deadline => return Ok(ControlFlow::Break(())),
            _ => {}
        }
        Ok(ControlFlow::Continue(()))
    }
}

fn local(hosted: &mut [Hosted], id: ReplicaId) -> Option<&mut Hosted> {
    hosted.iter_mut().find(|hosted| (hosted.shard, hosted.lane) == (id.shard, id.lane))
}
