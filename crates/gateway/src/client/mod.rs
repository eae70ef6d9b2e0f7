//! One client connection: a queue of commands that are answered in the order sent.
//!
//! ```text
//! parse        from bytes to the queue's entries
//! shortcut     a read of this node's own shard, which skips the queue
//! dispatch     sends entries as early as their order allows
//! complete     takes in their results
//! emit         replies in order, and repeats reads that went stale
//! output       the replies' bytes, and which popped items they hold
//! lateness     when a reply is so late that its popped items are in doubt
//! retries      when `TRYAGAIN` would make a client repeat an applied write
//! timeouts     entries that wait too long
//! cut          what follows a failed write in its pipeline
//! strict       the same, under `WB.WRITES STRICT`
//! once         a `WB.ONCE` that has waited too long to be safe
//! read_window  how many reads may be out at once
//! backlog      paces the writes that were held through an outage
//! ```

mod backlog;
mod complete;
mod cut;
mod dispatch;
mod emit;
mod entry;
mod lateness;
mod once;
mod output;
mod parse;
mod read_window;
pub mod retries;
mod shortcut;
mod strict;
mod timeouts;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use resp::{Args, Parser, Reply};
use wire::Time;

use crate::context::Context;
use crate::floor::PoolId;
use crate::local::login::{self, Login};
use crate::local::{Settings, Transaction};
use crate::{ClientId, Event, Nearby};
use cut::Cut;
use dispatch::InFlight;
use entry::Entry;
use lateness::Arrivals;
pub use once::Freeze;
use output::Output;
use read_window::ReadWindow;

/// Input that is accepted while no more of it can be parsed.
const BACKLOG_BYTES: usize = 64 << 10;

/// Buffers that grew beyond this are given back once they are empty.
const IDLE_BUFFER_BYTES: usize = 16 << 10;
const IDLE_QUEUE_ENTRIES: usize = 16;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Life {
    Open,
    /// The client has sent all that it will. What is in the input is still run.
    InputEnded,
    /// Nothing more is parsed. The connection closes when its queue is empty.
    Draining,
    /// The caller has been asked to close it.
    Closing,
}

pub struct Client {
    pub id: ClientId,
    pub peer: SocketAddr,
    pub opened: Duration,
    pub login: Login,
    pub settings: Settings,
    pub transaction: Transaction,
    pub output: Output,
    life: Life,

    input: BytesMut,
    is_input_large: bool,
    parser: Parser,
    pub last_input: Duration,
    pub arrivals: Arrivals,
    /// The earliest time at which the command that was parsed last may have arrived.
    command_sent: Duration,
    /// Parsing stopped for another reason than a lack of input.
    is_parsing_blocked: bool,
    /// [`Client::wants_input`] has been false, so the caller must be told when it is true.
    is_paused: bool,
    /// A command that waits for the queue to empty before it is looked at.
    deferred: Option<Args>,
    /// A command that waits for the gateway to run it among the other clients.
    pub survey: Option<Args>,
    /// Of the parsing budget, since [`Client::serve`] was called.
    turn_spent: usize,

    queue: VecDeque<Entry>,
    queue_bytes: usize,
    /// Of replies that have come since those in the queue were last added up.
    unweighed_bytes: usize,
    /// Entries are numbered from 0. These are the first in the queue, and the first unsent.
    head: u64,
    cursor: u64,
    /// One past the last write.
    writes_end: u64,
    /// Entries whose `WB.ONCE` claim is still to be sent.
    claims: VecDeque<u64>,
    in_flight: InFlight,
    last_logged: Duration,
    turn: backlog::Turn,
    read_window: ReadWindow,
    cut: Option<Box<Cut>>,
    /// The first write of a strict pipeline that failed.
    stopped_at: Option<u64>,

    /// The highest time that this connection has written or read.
    floor: Time,
    pool: PoolId,
    /// Binds only writes: what earlier connections to this node may have shown the same client, and
    /// the last time at which a write in doubt can take effect.
    unseen_floor: Time,

    is_awake: bool,
    timer: Option<Duration>,
}

impl Client {
    pub fn new(id: ClientId, peer: SocketAddr, context: &mut Context) -> Client {
        Client {
            id,
            peer,
            opened: context.now,
            login: Login::new(context),
            settings: Settings::default(),
            transaction: Transaction::default(),
            output: Output::default(),
            life: if context.is_leaving { Life::Draining } else { Life::Open },
            input: BytesMut::new(),
            is_input_large: false,
            parser: Parser::default(),
            last_input: context.now,
            arrivals: Arrivals::default(),
            command_sent: context.now,
            is_parsing_blocked: false,
            is_paused: false,
            deferred: None,
            survey: None,
            turn_spent: 0,
            queue: VecDeque::new(),
            queue_bytes: 0,
            unweighed_bytes: 0,
            head: 0,
            cursor: 0,
            writes_end: 0,
            claims: VecDeque::new(),
            in_flight: InFlight::default(),
            last_logged: Duration::ZERO,
            turn: backlog::Turn::default(),
            read_window: ReadWindow::NEW,
            cut: None,
            stopped_at: None,
            floor: 0,
            pool: context.pools.join(peer.ip(), &Bytes::new()),
            unseen_floor: context.pools.highest,
            is_awake: false,
            timer: None,
        }
    }

    pub fn receive(&mut self, bytes: &[u8], nearby: Option<Nearby>, context: &mut Context) {
        if self.life == Life::Open {
            self.input.extend_from_slice(bytes);
            self.arrivals.receive(context.now, bytes.len());
            self.is_input_large |= self.input.len() > IDLE_BUFFER_BYTES;
            self.is_paused |= !self.wants_input();
            self.last_input = context.now;
            let is_done = nearby.is_some_and(|nearby| self.take_shortcut(nearby, context));
            if !is_done || self.is_input_large {
                self.wake(context);
            }
        }
    }

    pub fn wants_input(&self) -> bool {
        !self.is_parsing_blocked || self.input.len() < BACKLOG_BYTES
    }

    /// Whether its input may go unread for long, behind a blocking pop or held writes.
    pub fn is_waiting(&mut self) -> bool {
        self.life == Life::Open && (self.is_blocked() || !self.settings.hold.is_zero())
    }

    pub fn is_blocked(&mut self) -> bool {
        self.queue.back_mut().is_some_and(|last| last.blocking().is_some())
    }

    /// Makes its blocking pop time out now, if it has one.
    pub fn unblock(&mut self, context: &mut Context) -> bool {
        self.hurry_blocking_pop(context.now);
        self.expire(context);
        self.wake(context);
        self.is_blocked()
    }

    /// Bytes of unparsed input, and unanswered commands.
    pub fn backlog(&self) -> (usize, usize) {
        (self.input.len(), self.queue.len())
    }

    /// Memory that it holds for a command or a transaction that the client has not finished sending.
    /// Input that waits for its turn is not counted, since no more is read behind it.
    pub fn unfinished_bytes(&self) -> usize {
        let is_arriving = !self.is_parsing_blocked || self.input.len() > BACKLOG_BYTES * 2;
        let command = if is_arriving { self.input.len() + self.parser.index_bytes() } else { 0 };
        command + self.transaction.bytes()
    }

    /// Frees that memory, and closes the connection.
    pub fn evict(&mut self, context: &mut Context) {
        self.parser = Parser::default();
        self.transaction = Transaction::default();
        if self.life < Life::Draining && !self.is_blocked() {
            let text = "OOM this node holds too many unfinished commands, and this was the oldest";
            self.answer(Reply::error(text), context);
        }
        self.dismiss(context);
    }

    pub fn end_input(&mut self, context: &mut Context) {
        if self.life == Life::Open {
            self.life = Life::InputEnded;
        }
        // Nobody is there to wait for a job, or through an outage.
        self.end_hold(context);
        self.abandon_blocking_pop(context);
        self.wake(context);
    }

    pub fn disconnect(&mut self, context: &mut Context) {
        self.output.discard(context);
        self.drop_reads(context);
        self.end_input(context);
    }

    /// The node is stopping, or the connection is no longer welcome.
    pub fn dismiss(&mut self, context: &mut Context) {
        self.stop_parsing();
        self.end_hold(context);
        if let Some(blocking) = self.queue.back_mut().and_then(Entry::blocking) {
            blocking.is_dismissed = true;
        }
        self.unblock(context);
    }

    /// Closes the connection once what is queued has been answered.
    pub fn stop_parsing(&mut self) {
        if self.life < Life::Draining {
            self.life = Life::Draining;
        }
        (self.input, self.deferred, self.is_parsing_blocked) = (BytesMut::new(), None, false);
        self.login.is_checking = false;
    }

    pub fn wake(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_awake, true) {
            context.awake.push(self.id);
        }
    }

    /// Moves every command as far as it can go.
    pub fn serve(&mut self, context: &mut Context) {
        (self.is_awake, self.turn_spent) = (false, 0);
        self.emit(context);
        loop {
            self.parse(context);
            self.dispatch(None, context);
            if !self.emit(context) {
                break;
            }
        }
        if self.wants_input() && std::mem::take(&mut self.is_paused) {
            // The silence was ours, not the client's.
            self.last_input = context.now;
            if let Some(cut) = &mut self.cut {
                cut.resumed = context.now;
            }
            context.outputs.events.push_back(Event::Resume(self.id));
        }
        self.is_paused = !self.wants_input();
        self.review_cut(context.now);
        self.schedule_timeouts(context);
        login::watch_stranger(self, context);
        if self.queue.is_empty() && !self.login.is_checking && !self.is_parsing_blocked {
            self.rest(context);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.output.is_discarded() && self.queue.is_empty()
    }

    pub fn release(self, context: &mut Context) {
        context.stats.clients -= 1;
        context.pools.leave(self.pool);
        context.shards.iter_mut().for_each(|shard| shard.forget(self.id));
        if let Some(due) = self.timer {
            context.timers.remove(&(due, self.id));
        }
    }

    /// What a read must include.
    pub fn read_floor(&self, context: &Context) -> Time {
        self.floor.max(context.pools.floor(self.pool))
    }

    /// What a write must be ordered after.
    pub fn write_floor(&self, context: &Context) -> Time {
        self.read_floor(context).max(self.unseen_floor).max(self.in_flight.latest_time)
    }

    pub fn raise_floor(&mut self, time: Time, context: &mut Context) {
        self.floor = self.floor.max(time);
        context.pools.raise(self.pool, time);
    }

    /// Names the connection, which moves it to the pool of that name.
    pub fn set_name(&mut self, name: &[u8], context: &mut Context) {
        self.settings.name = Bytes::copy_from_slice(name);
        let pool = context.pools.join(self.peer.ip(), &self.settings.name);
        context.pools.leave(std::mem::replace(&mut self.pool, pool));
        context.pools.raise(pool, self.floor);
    }

    fn rest(&mut self, context: &mut Context) {
        self.queue.shrink_to(IDLE_QUEUE_ENTRIES);
        if self.input.is_empty() && std::mem::take(&mut self.is_input_large) {
            self.input = BytesMut::new();
        }
        if matches!(self.life, Life::InputEnded | Life::Draining) && !self.output.is_discarded() {
            self.life = Life::Closing;
            context.outputs.events.push_back(Event::Close(self.id));
        }
    }

    /// The number that the next entry will get.
    fn tail(&self) -> u64 {
        self.head + self.queue.len() as u64
    }

    fn entry(&self, number: u64) -> Option<&Entry> {
        self.queue.get(number.checked_sub(self.head)? as usize)
    }

    /// For a number that is known to be in the queue.
    fn at(&mut self, number: u64) -> &mut Entry {
        &mut self.queue[(number - self.head) as usize]
    }
}
