//! The hosted replicas, with their links to peers and from gateways.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use gateway::ReplicaId;
use order::Now;
use tracing::{error, info};

use super::notes::{Receiver, Sender, ToGateway, ToReplicas};
use super::replicas::Held;
use super::{LEAVE_TIMEOUT, Replicas, is_over};
use crate::clock::Clock;
use crate::links::{self, End, Links};
use crate::net::hello::{Identity, Kind};
use crate::poller::{Source, TICK};

#[derive(Debug, thiserror::Error)]
#[error("this node has retired: another machine or founding has taken its place, as logged above")]
pub struct Retired;

/// The last two hold their deadlines.
#[derive(Clone, Copy)]
enum Phase {
    Serving,
    Leaving(Duration),
    /// Letting the last messages out.
    Left(Duration),
}

pub struct ReplicaSide {
    replicas: Arc<Replicas>,
    inbox: Receiver<ToReplicas>,
    around: Around,
    /// When the replicas must advance next.
    wake: Duration,
    /// Whether another node's read has been answered since this was last taken.
    pub has_hopped: bool,
    /// Scratch space, empty between calls.
    events: VecDeque<links::Event>,
    notes: Vec<ToReplicas>,
}

/// What is changed while the replicas are held.
struct Around {
    clock: Clock,
    identity: Arc<Identity>,
    links: Links,
    outbox: Sender<ToGateway>,
    phase: Phase,
}

impl ReplicaSide {
    pub fn new(
        clock: Clock,
        identity: Arc<Identity>,
        replicas: Arc<Replicas>,
        links: Links,
        (outbox, inbox): (Sender<ToGateway>, Receiver<ToReplicas>),
    ) -> ReplicaSide {
        let around = Around { clock, identity, links, outbox, phase: Phase::Serving };
        let (wake, has_hopped, events, notes) = Default::default();
        ReplicaSide { replicas, inbox, around, wake, has_hopped, events, notes }
    }

    pub fn handle_ready(&mut self, source: Source, event: &mio::event::Event) {
        self.around.links.handle_ready(source, event);
    }

    /// Some thread may have left work for the replicas.
    pub fn handle_wake(&mut self) {
        self.wake = Duration::ZERO;
    }

    pub fn read(&mut self, polled: Duration) -> Result<()> {
        let clock = self.around.clock;
        self.around.links.read(polled, &mut self.events);
        if !self.events.is_empty() {
            let mut held = self.replicas.hold();
            (held.now, self.wake) = (clock.now(), Duration::ZERO);
            let mut events = self.events.drain(..);
            events.try_for_each(|event| self.around.handle_link_event(&mut held, event))?;
            drop(held);
            self.around.outbox.hand_over();
        }
        self.take_notes(|| clock.now())
    }

    pub fn take_notes(&mut self, stamp: impl FnOnce() -> Now) -> Result<()> {
        self.inbox.take(&mut self.notes);
        if self.notes.is_empty() {
            return Ok(());
        }
        let mut held = self.replicas.hold();
        (held.now, self.wake) = (stamp(), Duration::ZERO);
        self.notes.drain(..).try_for_each(|note| self.around.handle_note(&mut held, note))
    }

    /// Returns whether it has left notes for the gateway.
    pub fn advance(&mut self, now: Now) -> Result<bool> {
        let Around { links, outbox, phase, .. } = &mut self.around;
        let mut held = self.replicas.hold();
        held.now = now;
        // Most turns of a loop that runs both sides bring nothing for this one.
        if now.mono < self.wake {
            return Ok(false);
        }
        self.wake = now.mono + TICK;
        for hosted in &mut held.hosted {
            hosted.collect(now)?;
            hosted.replica.advance(now);
            let id = ReplicaId { shard: hosted.shard, lane: hosted.lane };
            self.has_hopped |= hosted.respond(now.mono, links, |link, response| {
                outbox.gather(ToGateway::Response(id, link, response));
            });
            hosted.submit(now, links);
            if hosted.replica.order().is_retired() {
                bail!(Retired);
            }
            self.wake = self.wake.min(hosted.replica.next_wake());
        }
        if let Phase::Leaving(deadline) = *phase
            && is_over(held.hosted.iter().all(|it| it.replica.has_left()), now.mono, deadline)
        {
            *phase = Phase::Left(now.mono + TICK);
        }
        drop(held);
        Ok(outbox.hand_over())
    }

    pub fn write(&mut self, polled: Duration, now: Duration) {
        self.around.links.write(polled, now);
    }

    pub fn has_left(&self, now: Duration) -> bool {
        matches!(self.around.phase, Phase::Left(deadline) if now > deadline)
    }

    pub fn next_wake(&self) -> Duration {
        if self.inbox.is_empty() {
            self.wake.min(self.around.links.next_wake())
        } else {
            Duration::ZERO
        }
    }
}

impl Around {
    fn handle_note(&mut self, held: &mut Held, note: ToReplicas) -> Result<()> {
        let (now, me) = (held.now, self.identity.me);
        match note {
            ToReplicas::Open(shard, link) => _ = held.shard(shard).attach(now, me, link),
            ToReplicas::Request(shard, request) => {
                let hosted = held.shard(shard);
                if let Err(error) = hosted.handle_request(now, me, request) {
                    error!(shard, "a replica refused its own node's gateway: {error}");
                    let link = hosted.detach(me).expect("it took the request");
                    let id = ReplicaId { shard, lane: hosted.lane };
                    self.outbox.gather(ToGateway::Closed(id, link));
                }
            }
            ToReplicas::Close(shard) => _ = held.shard(shard).detach(me),
            ToReplicas::Sample(sample) => {
                sample.complete(now, &self.identity.config, &held.hosted, &self.links);
            }
            ToReplicas::Become(identity) => {
                self.links.table.set_identity(identity.clone());
                self.identity = identity;
            }
            ToReplicas::Leave => {
                info!("leaving: closing this node's lanes");
                held.hosted.iter_mut().for_each(|hosted| hosted.replica.leave(now));
                self.phase = Phase::Leaving(now.mono + LEAVE_TIMEOUT);
            }
            ToReplicas::Retire => bail!(Retired),
        }
        Ok(())
    }

    fn handle_link_event(&mut self, held: &mut Held, event: links::Event) -> Result<()> {
        use links::Event::*;
        let now = held.now;
        match event {
            Replaced => bail!(Retired),
            Transfer(route, stream) => held.shard(route.shard).storage.acceptor().serve(stream),
            Up(end) | Frame(end, _) | Down(end, _) if end.route.kind == Kind::Gateway => {
                self.hear_gateway(held, end, event);
            }
            Frame(end, frame) => {
                if let Err(error) = held.shard(end.route.shard).handle_frame(now, end, frame) {
                    self.links.table.reject(now.mono, end, error.to_string());
                }
            }
            Down(end, _) if end.route.kind == Kind::Live => {
                held.shard(end.route.shard).handle_peer_lost(now, end.route.node);
            }
            Up(_) | Down(..) => {}
        }
        Ok(())
    }

    /// An event on a link from another node's gateway.
    fn hear_gateway(&mut self, held: &mut Held, end: End, event: links::Event) {
        let (now, node) = (held.now, end.route.node);
        let hosted = held.shard(end.route.shard);
        match event {
            links::Event::Up(_) => {
                if let Some(older) = hosted.attach(now, node, end.id) {
                    self.links.table.close(older);
                }
            }
            _ if !hosted.is_attached(end) => {}
            links::Event::Frame(_, frame) => {
                if let Err(error) = hosted.handle_frame(now, end, frame) {
                    hosted.detach(node);
                    self.links.table.reject(now.mono, end, error.to_string());
                }
            }
            _ => _ = hosted.detach(node),
        }
    }
}
