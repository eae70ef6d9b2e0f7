//! A node's Redis clients, as a pure state machine: bytes in, bytes out, and messages to replicas.
//!
//! A command's path runs through the files in this order:
//!
//! 1. [`client::parse`] reads it and queues it on its connection; [`plan`] finds its shards.
//! 2. [`client::dispatch`] sends it once that keeps the connection's order. A pipeline that spans
//!    shards first gets one time for all of it from a [`round`].
//! 3. [`shard`] picks the replica, and sends it again through another if that one fails.
//! 4. [`client::complete`] takes the result, and [`client::emit`] writes the replies in order.
//!
//! The caller feeds input, calls [`Gateway::advance`], and drains [`Gateway::poll_request`] and
//! [`Gateway::poll_event`]. It calls `advance` again no later than [`Gateway::next_wake`].

mod client;
mod clock;
mod config;
mod context;
mod floor;
mod latency;
mod local;
mod plan;
mod round;
mod shard;
mod stats;
mod unfinished;

use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use wire::{Found, Question, Request, Response};

use client::Client;
pub use config::Config;
use context::Context;
pub use latency::{Histogram, Latencies};
pub use local::catalog::{Description, catalog};
pub use local::info::NodeInfo;
pub use local::login::{Attempt, Verdict};
use round::Rounds;
use shard::Completion;
pub use stats::{Reach, Stats};
use unfinished::Unfinished;

pub type ClientId = u64;

/// Asks this node's replica of a shard. `None` if there is none, or it cannot answer at once.
pub type Nearby<'a> = &'a mut dyn FnMut(usize, Question) -> Option<Found>;

/// How often links and sessions are looked at while no work is outstanding.
const IDLE_TICK: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaId {
    pub shard: usize,
    pub lane: usize,
}

/// What the gateway needs its caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// [`Gateway::output`] is no longer empty.
    Output(ClientId),
    /// [`Gateway::wants_input`] is true again.
    Resume(ClientId),
    /// The output holds popped items. Watch the socket, and call [`Gateway::handle_delivered`].
    AwaitDelivery(ClientId),
    /// Write the output, judge its delivery, close the socket, and call [`Gateway::handle_closed`].
    Close(ClientId),
    /// Reset the socket now, and call [`Gateway::handle_closed`].
    Abort(ClientId),
    /// Answer with [`Gateway::handle_link_up`] or [`Gateway::handle_link_down`].
    Dial(ReplicaId),
    /// Close the link. The gateway already counts it as down.
    HangUp(ReplicaId),
}

pub struct Gateway {
    clients: FxHashMap<ClientId, Box<Client>>,
    context: Context,
    rounds: Rounds,
    unfinished: Unfinished,
    last_tick: Duration,
    next_tick: Duration,
    /// Scratch space, empty between calls.
    completions: Vec<Completion>,
}

impl Gateway {
    /// `seed` must be random, and different at each start: it names this gateway's sessions.
    pub fn new(config: Config, seed: u64) -> Gateway {
        Gateway {
            clients: FxHashMap::default(),
            rounds: Rounds::new(&config),
            unfinished: Unfinished::new(config.max_unfinished_bytes()),
            context: Context::new(config, seed),
            last_tick: Duration::ZERO,
            next_tick: Duration::ZERO,
            completions: Vec::new(),
        }
    }

    pub fn handle_connect(&mut self, now: Duration, peer: SocketAddr) -> ClientId {
        self.context.now = now;
        self.context.stats.connections += 1;
        self.context.stats.clients += 1;
        let id = self.context.stats.connections;
        let mut client = Box::new(Client::new(id, peer, &mut self.context));
        client.wake(&mut self.context);
        self.clients.insert(id, client);
        id
    }

    pub fn handle_input(&mut self, now: Duration, id: ClientId, bytes: &[u8]) {
        self.with_client(now, id, |client, context| client.receive(bytes, None, context));
    }

    /// As [`Self::handle_input`], for a caller that hosts replicas. It saves most of a read's cost.
    pub fn handle_input_beside(
        &mut self,
        now: Duration,
        id: ClientId,
        bytes: &[u8],
        nearby: Nearby,
    ) {
        self.with_client(now, id, |client, context| client.receive(bytes, Some(nearby), context));
    }

    /// The client's next input may have waited in its socket since then, as when the node was paused.
    pub fn handle_unread_since(&mut self, id: ClientId, since: Duration) {
        if let Some(client) = self.clients.get_mut(&id) {
            client.arrivals.backdate(since);
        }
    }

    /// The client will send no more. Its blocked pop and held writes end; the rest is answered.
    pub fn handle_eof(&mut self, now: Duration, id: ClientId) {
        self.with_client(now, id, |client, context| client.end_input(context));
    }

    /// The socket is gone. Report what was delivered first.
    pub fn handle_closed(&mut self, now: Duration, id: ClientId) {
        self.with_client(now, id, |client, context| client.disconnect(context));
    }

    /// The client's host has acknowledged this much of all output, and no reset came soon after.
    pub fn handle_delivered(&mut self, now: Duration, id: ClientId, total_bytes: u64) {
        self.with_client(now, id, |client, context| client.output.confirm(total_bytes, context));
    }

    /// By `now`, the client's host had acknowledged only this much of all output.
    pub fn handle_acknowledged(&mut self, now: Duration, id: ClientId, total_bytes: u64) {
        self.with_client(now, id, |client, _| client.output.note_progress(now, total_bytes));
    }

    pub fn wants_input(&self, id: ClientId) -> bool {
        self.clients.get(&id).is_some_and(|client| client.wants_input())
    }

    /// Whether the client should get [`Self::handle_eof`] as soon as it hangs up, even if some of
    /// its input is unread.
    pub fn is_waiting(&mut self, id: ClientId) -> bool {
        self.clients.get_mut(&id).is_some_and(|client| client.is_waiting())
    }

    pub fn output(&self, id: ClientId) -> &[u8] {
        self.clients.get(&id).map_or(&[], |client| client.output.unwritten())
    }

    /// `now` must be read after the write, so that it shows any freeze before it.
    pub fn handle_written(&mut self, now: Duration, id: ClientId, bytes: usize) {
        if let Some(client) = self.clients.get_mut(&id) {
            let before = client.output.written();
            client.output.consume(bytes, &mut self.context);
            client.output.note_progress(now, before);
            client.review_cut_after_write(self.context.now, now);
        }
    }

    pub fn handle_link_up(&mut self, now: Duration, replica: ReplicaId) {
        let Context { shards, outputs, .. } = &mut self.context;
        shards[replica.shard].handle_link_up(now, replica.lane, outputs);
    }

    pub fn handle_link_down(&mut self, now: Duration, replica: ReplicaId) {
        self.context.shards[replica.shard].handle_link_down(now, replica.lane);
        self.context.touch(replica.shard);
    }

    pub fn handle_response(&mut self, now: Duration, replica: ReplicaId, response: Response) {
        self.context.now = now;
        let Context { shards, outputs, clock, .. } = &mut self.context;
        let shard = &mut shards[replica.shard];
        let wants_ping = match &response {
            Response::Status(status) => clock.observe(now, status, None),
            Response::Pong(status) => clock.observe(now, status, shard.pinged_at(replica.lane)),
            _ => false,
        };
        if let Response::Reserved(reservation) = &response {
            self.rounds.note(replica.shard, reservation);
        }
        shard.handle_response(now, replica.lane, response, outputs, &mut self.completions);
        if wants_ping {
            shard.ping(now, replica.lane, outputs);
        }
        self.context.touch(replica.shard);
        self.complete(replica.shard);
    }

    pub fn advance(&mut self, now: Duration) {
        self.context.now = now;
        self.context.freeze.note_running(now);
        // Timeouts come first, so that nothing is sent for a command that is already too late.
        while let Some(id) = self.context.pop_due_timer() {
            self.with_client(now, id, Client::handle_timer);
        }
        if now >= self.next_tick {
            self.tick(now);
        }
        for position in 0..self.context.touched.len() {
            self.steer(self.context.touched[position]);
        }
        self.rounds.finish(&mut self.clients, &mut self.context);
        self.serve_clients();
        if !self.context.recalled.is_empty() {
            while let Some((shard, completion)) = self.context.recalled.pop() {
                self.completions.push(completion);
                self.complete(shard);
            }
            self.serve_clients();
        }
        if self.context.flush_shards() {
            self.next_tick = self.next_tick.min(now + self.context.config.busy_tick);
        }
        self.rounds.start(&mut self.clients, &mut self.context);
    }

    pub fn next_wake(&self) -> Duration {
        self.next_tick.min(self.context.next_wake()).min(self.rounds.next_wake())
    }

    pub fn poll_request(&mut self) -> Option<(ReplicaId, Request)> {
        self.context.outputs.requests.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.outputs.events.pop_front()
    }

    /// A password to check. Answer with [`Self::handle_verdict`].
    pub fn poll_attempt(&mut self) -> Option<Attempt> {
        self.context.outputs.attempts.pop_front()
    }

    pub fn handle_verdict(&mut self, now: Duration, id: ClientId, verdict: Verdict) {
        self.with_client(now, id, |client, context| {
            (client.login.is_checking, client.login.verdict) = (false, Some(verdict));
            client.wake(context);
        });
    }

    /// Closes the connections of all users but these, and of those whose role has changed. The caller
    /// leaves out a user whose password has changed.
    pub fn review_users(&mut self, now: Duration, users: &[cluster::User]) {
        self.context.now = now;
        if !self.context.config.requires_login {
            return;
        }
        for client in self.clients.values_mut() {
            // A login that has not yet taken effect is checked again.
            client.login.verdict = None;
            let user = users.iter().find(|user| user.name.as_bytes() == client.settings.user);
            if client.login.role.is_some() && client.login.role != user.map(|user| user.role) {
                client.dismiss(&mut self.context);
            }
        }
    }

    /// Takes no more commands, answers those in flight, and closes each connection.
    pub fn leave(&mut self, now: Duration) {
        self.context.now = now;
        self.context.is_leaving = true;
        self.clients.values_mut().for_each(|client| client.dismiss(&mut self.context));
    }

    /// Every client is gone, and the shards know what became of their pops.
    pub fn has_left(&self) -> bool {
        self.context.is_leaving && self.is_idle()
    }

    /// It has no clients, and nothing outstanding at any shard.
    pub fn is_idle(&self) -> bool {
        self.clients.is_empty() && self.context.shards.iter().all(|shard| shard.is_settled())
    }

    pub fn stats(&self) -> Stats {
        self.context.stats
    }

    /// Replaces the fields that `INFO` shows beside the gateway's own.
    pub fn set_node_info(&mut self, info: NodeInfo) {
        self.context.node_info = info;
    }

    pub fn latencies(&self) -> &Latencies {
        &self.context.latencies
    }

    pub fn reach(&self) -> Reach {
        let shards = || self.context.shards.iter();
        Reach {
            readable: shards().filter(|shard| shard.can_read()).count(),
            writable: shards().filter(|shard| shard.can_write()).count(),
        }
    }

    fn with_client(
        &mut self,
        now: Duration,
        id: ClientId,
        act: impl FnOnce(&mut Client, &mut Context),
    ) {
        self.context.now = now;
        if let Some(client) = self.clients.get_mut(&id) {
            act(client, &mut self.context);
        }
    }

    fn tick(&mut self, now: Duration) {
        // Time in which this node did not run says nothing about any other.
        let lost =
            now.saturating_sub(self.next_tick.max(self.last_tick) + self.context.config.busy_tick);
        let mut is_busy = false;
        for index in 0..self.context.shards.len() {
            let Context { shards, outputs, .. } = &mut self.context;
            let clients = &self.clients;
            let is_awaited = |owner: shard::Owner| {
                clients.get(&owner.client).is_some_and(|client| client.awaits(owner))
            };
            is_busy |= shards[index].tick(now, lost, is_awaited, outputs, &mut self.completions);
            self.complete(index);
            self.context.touch(index);
        }
        self.last_tick = now;
        self.next_tick = now + if is_busy { self.context.config.busy_tick } else { IDLE_TICK };
    }

    /// Lets a shard change replicas, and wakes the clients that waited for it.
    fn steer(&mut self, index: usize) {
        let Context { now, shards, outputs, stats, .. } = &mut self.context;
        let clients = &mut self.clients;
        let op_to_resend = |owner: shard::Owner| {
            clients.get_mut(&owner.client).and_then(|client| client.op_to_resend(*now, owner))
        };
        stats.resends += u64::from(shards[index].steer(*now, op_to_resend, outputs));
        self.context.unblock(index);
    }

    /// Hands a shard's results to their clients, or back to it if nobody waits for them any more.
    fn complete(&mut self, shard: usize) {
        for completion in self.completions.drain(..) {
            let client = self.clients.get_mut(&completion.owner.client);
            match client.filter(|client| client.awaits(completion.owner)) {
                Some(client) => client.complete(completion, &mut self.context),
                None => self.context.shards[shard].disown(completion.result),
            }
        }
    }

    fn serve_clients(&mut self) {
        for id in std::mem::take(&mut self.context.awake) {
            let Some(client) = self.clients.get_mut(&id) else { continue };
            client.serve(&mut self.context);
            self.unfinished
                .set(id, if client.is_finished() { 0 } else { client.unfinished_bytes() });
            if let Some(args) = client.survey.take() {
                self.survey(id, &args);
            } else if client.is_finished() {
                self.clients.remove(&id).expect("just served").release(&mut self.context);
            }
        }
        while let Some(id) = self.unfinished.evict() {
            self.with_client(self.context.now, id, Client::evict);
        }
    }

    fn survey(&mut self, id: ClientId, args: &[bytes::Bytes]) {
        let mut client = self.clients.remove(&id).expect("just served");
        let (Ok(reply) | Err(reply)) =
            local::client_command::survey(&mut client, args, &mut self.clients, &mut self.context);
        client.answer(reply, &mut self.context);
        self.clients.insert(id, client);
    }
}
