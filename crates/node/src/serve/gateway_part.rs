//! Connects the gateway side to clients, to other nodes' replicas and to the replica part.

use std::ops::ControlFlow;
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use anyhow::Result;
use gateway::{Attempt, Entrance};
use host::{Clients, GatewayOutput, GatewaySide, Link, ReplicaInput, ToGateway, ToReplica};
use tracing::{debug, info, warn};
use wire::{Request, Response};

use super::pace::Circumstances;
use super::part::Handler;
use super::replica_part::Mail;
use super::{Gathering, Readers, SharedReplicas};
use crate::access::Access;
use crate::clients::Reception;
use crate::clock::Clock;
use crate::history::Searches;
use crate::http::Probe;
use crate::links::{Event, Table};
use crate::mailbox::{Receiver, Sender};
use crate::net::hello::{Channel, Identity, Kind};
use crate::net::{Listener, Socket};
use crate::news::Desk;
use crate::passwords::Passwords;
use crate::poller::{ACCEPTS_MAX, Poller, Source};
use crate::purger::Purger;
use crate::reload::Reload;
use crate::settings;
use crate::unlisted::Unlisted;

/// What signals and the news ask for.
pub enum Command {
    Leave,
    Reload(Reload),
    Access(Access),
    TakeLogins,
}

/// `start` assembles this, and from then on only its turns touch it.
pub struct GatewayPart {
    pub clock: Clock,
    pub identity: Arc<Identity>,
    /// A copy of `identity` for the threads that dial transfers and answer HTTP.
    pub shared_identity: Arc<RwLock<Arc<Identity>>>,
    pub commands: mpsc::Receiver<Command>,
    pub side: GatewaySide,
    pub listeners: Vec<(Entrance, Listener)>,
    /// The listeners and the clients have their own, so that their input can gather while the links are heard.
    pub client_poller: Poller,
    pub gathering: Gathering,
    pub readers: Readers,
    pub reception: Reception,
    pub clients: Clients<Socket>,
    pub passwords: Passwords,
    /// That of the latest file in the news, which the node may not have taken up.
    pub access: Option<Access>,
    pub searches: Searches,
    pub desk: Arc<Desk>,
    pub purger: Purger,
    pub unlisted: Unlisted,
    /// The sockets of the gateway's links to other nodes' replicas.
    pub links: Table,
    pub replicas: Arc<SharedReplicas>,
    pub inbox: Receiver<(Link, ToGateway)>,
    pub outbox: Sender<Mail>,
    pub probe: Probe,
    /// A read has gone to another node since the last tick.
    pub has_forwarded: bool,
    /// Scratch space, empty between turns.
    pub messages: Vec<(Link, ToGateway)>,
}

impl Handler for GatewayPart {
    fn set_circumstances(&mut self, Circumstances { rest, readers_gather, .. }: Circumstances) {
        // A few readers would share nothing, and only be slowed.
        let worthwhile = rest * (self.clients.count() / 8) as u32;
        self.clients.set_pace(rest, readers_gather.min(worthwhile));
    }

    fn handle_ready(&mut self, source: Source, event: &mio::event::Event) {
        if let Source::Link(id) = source {
            self.links.handle_ready(id, event);
        }
    }

    fn read(&mut self, polled: Duration) {
        self.read_links(polled);
        if polled >= self.gathering.ends() {
            self.poll_clients(polled);
        }
        self.clients.read(self.side.gateway_mut(), &mut self.reception, || self.clock.mono());
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(self.clock.mono(), command);
        }
        while let Some((client, reply)) = self.searches.poll() {
            self.side.gateway_mut().handle_found(client, reply);
        }
        while let Some((verdict, clients)) = self.passwords.poll(|id| self.clients.has_hung_up(id))
        {
            for client in clients {
                self.side.gateway_mut().handle_verdict(client, verdict);
            }
        }
    }

    fn advance(&mut self, now: Duration) -> Result<ControlFlow<()>> {
        let hosted = &self.identity.config.nodes[self.identity.me].shards;
        let proof = *self.replicas.gateway_proof();
        self.side.advance(&mut self.replicas.reader(hosted), proof, || self.clock.now());
        if !self.listeners.is_empty() && !self.side.takes_connections() {
            self.listeners.clear();
        }
        self.carry_out(now);
        self.purger.note_evictions(self.side.gateway().stats().evictions);
        Ok(ControlFlow::Continue(()))
    }

    fn tick(&mut self, polled: Duration, now: Duration) {
        self.listeners.iter_mut().for_each(|(_, it)| it.retry());
        self.links.tick(polled);
        self.has_forwarded = false;
        self.readers.review(now);
        self.unlisted.tick(self.side.gateway_mut());
        if let Some(sample) = self.probe.tick(now, &self.identity.config, &mut self.side) {
            self.outbox.push(Mail::Sample(Box::new(sample)));
        }
    }

    fn write(&mut self, polled: Duration, now: Duration) {
        self.links.write(now);
        let is_idle = !self.clients.has_work() && self.gathering.last_input() < polled;
        self.clients.write(now, self.side.gateway_mut(), || self.clock.mono());
        self.readers.stand_in(is_idle);
        self.clients.look(self.side.gateway_mut(), || self.clock.mono());
        // Writing can itself release a client's next commands, or end a connection.
        self.carry_out(self.clock.mono());
    }

    fn next_wake(&self) -> Duration {
        let may_accept = self.listeners.iter().any(|(_, it)| it.is_ready());
        let has_work = may_accept
            || self.clients.has_work()
            || self.links.has_work()
            || self.readers.have_unsent();
        if has_work { Duration::ZERO } else { self.side.next_wake() }
    }

    fn gathers_until(&self) -> Duration {
        self.gathering.ends()
    }

    fn last_active(&self) -> Duration {
        self.gathering.last_input()
    }

    fn is_forwarding(&self) -> bool {
        self.has_forwarded
    }
}

impl GatewayPart {
    fn read_links(&mut self, polled: Duration) {
        self.inbox.take(&mut self.messages);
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
                    self.outbox.push(Mail::Input(ReplicaInput::Replaced));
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

    fn poll_clients(&mut self, polled: Duration) {
        let (mut now, mut ready) = (None, 0);
        self.client_poller.drain(|source, event| {
            let Source::Client(id) = source else {
                // All listeners share one poll token, so each is tried.
                return self.listeners.iter_mut().for_each(|(_, it)| it.handle_ready());
            };
            let now = *now.get_or_insert_with(|| self.clock.mono());
            ready += 1;
            self.clients
                .handle_ready(now, self.side.gateway_mut(), id, |it| it.handle_event(event));
        });
        self.gathering.note_poll(polled, ready, self.clients.count());
        self.accept();
        self.clients.note_poll(polled, self.listeners.iter().all(|(_, it)| it.is_drained()));
    }

    fn accept(&mut self) {
        let gateway = self.side.gateway_mut();
        for (entrance, listener) in &mut self.listeners {
            for (stream, from) in std::iter::from_fn(|| listener.accept()).take(ACCEPTS_MAX) {
                let now = self.clock.mono();
                let clients = &mut self.clients;
                let accepted =
                    self.reception.accept(now, gateway, clients, (stream, from), *entrance);
                if let Err(error) = accepted {
                    debug!(%from, %error, "lost a client as it connected");
                }
            }
        }
    }

    /// Does all that the gateway side asks.
    fn carry_out(&mut self, now: Duration) {
        while let Some(output) = self.side.poll_output() {
            match output {
                GatewayOutput::Client(event) => {
                    self.clients.handle_event(now, self.side.gateway_mut(), event)
                }
                GatewayOutput::CheckPassword(Attempt { client, from, user, password }) => {
                    if let Some(verdict) = self.passwords.check(client, from, &user, &password) {
                        self.side.gateway_mut().handle_verdict(client, verdict);
                    }
                }
                GatewayOutput::Search(search) => {
                    self.searches.begin(self.identity.clone(), self.desk.clone(), search)
                }
                GatewayOutput::Link(link, message) => self.send(now, link, message),
                GatewayOutput::Left { in_time } => {
                    if !in_time {
                        warn!("leaving takes too long, so going on without waiting for clients");
                    }
                    self.unlisted.save(self.side.gateway());
                    info!("leaving: closing this node's lanes");
                    self.outbox.push(Mail::Input(ReplicaInput::Leave));
                }
            }
        }
        self.outbox.flush();
    }

    fn send(&mut self, now: Duration, link: Link, message: ToReplica) {
        let Link::Socket(id) = link else {
            return self.outbox.push(Mail::Input(ReplicaInput::Link(link, message)));
        };
        match message {
            ToReplica::Open { replica, .. } => {
                let node = self.identity.config.hosts(replica.shard)[replica.lane];
                self.links.dial(
                    now,
                    id,
                    Channel { kind: Kind::Gateway, shard: replica.shard, node },
                );
            }
            ToReplica::Request(request) => {
                self.has_forwarded |= matches!(request, Request::Read(_));
                self.links.send(now, id, |outbox| outbox.push(|out| request.encode(out)));
            }
            ToReplica::Close => self.links.close(id),
            ToReplica::Stopping => unreachable!("it stays on this node"),
        }
    }

    fn handle_command(&mut self, now: Duration, command: Command) {
        match command {
            Command::Leave => {
                info!("leaving: finishing the commands in flight");
                self.side.leave(now);
                // The neighbours must hear of it before they hear from a client whose connection is closed.
                self.carry_out(now);
                if self.side.gateway().is_in_grace() {
                    let at_most = gateway::GRACE_PERIOD;
                    info!(?at_most, "leaving: waiting for clients to write what they have removed");
                }
            }
            Command::Reload(reload) => self.reload(now, reload),
            Command::Access(access) => {
                let known = self.access.as_ref().map_or(0, |it| it.revision);
                if access.revision > self.identity.config.revision && access.revision >= known {
                    self.access = Some(access);
                    self.take_up(now, self.identity.clone(), Vec::new());
                }
            }
            Command::TakeLogins => {
                self.side.gateway_mut().take_logins();
                self.side.open();
            }
        }
    }

    fn reload(&mut self, now: Duration, reload: Reload) {
        let Reload { identity, client_tls, max_clients, founded, listeners } = reload;
        self.listeners.extend(listeners);
        // A client may have knocked at one before it was in this list.
        self.listeners.iter_mut().for_each(|(_, it)| it.handle_ready());
        self.take_up(now, identity, founded);
        self.reception.revise(client_tls, max_clients);
        self.probe.max_clients = max_clients;
        info!(
            revision = self.identity.config.revision,
            "reloaded addresses, users and certificates"
        );
    }

    fn take_up(
        &mut self,
        now: Duration,
        mut identity: Arc<Identity>,
        founded: Vec<crate::hosted::Hosted>,
    ) {
        if let Some(later) =
            self.access.as_ref().filter(|it| it.revision > identity.config.revision)
        {
            identity = identity.revised(later.lay_over(&identity.config)).into();
        }
        // What the gateway has asked for so far may name shards that the new file lacks.
        self.carry_out(now);
        let config = &identity.config;
        self.passwords.set_users(&config.users);
        let mut unchanged = config.users.clone();
        unchanged.retain(|user| self.identity.config.users.iter().any(|it| user.continues(it)));
        self.side.revise(now, settings::of(config, identity.me));
        let gateway = self.side.gateway_mut();
        gateway.set_users(config.users.clone());
        gateway.review_users(now, &unchanged);
        gateway.set_limits(&config.limits);
        gateway.set_holds(config.holds());
        gateway.set_clients(config.clients.clone());
        self.identity = identity.clone();
        *self.shared_identity.write().expect("no holder panics") = identity.clone();
        self.links.set_identity(now, identity.clone());
        self.outbox.push(Mail::Reload(identity.clone(), founded));
    }
}
