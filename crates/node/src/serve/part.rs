//! One of the parts that serve. Any thread may give it a *turn*, which has three steps:
//!
//! 1. **Read** a bounded amount from each socket that is ready.
//! 2. **Advance** the state machines.
//! 3. **Write** once to each socket. All that a turn has produced goes out as one batch, so batches
//!    grow with the load.

use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use mio::Registry;
use mio::event::Event;

use super::pace::Circumstances;
use crate::clock::Clock;
use crate::poller::{Bell, PAUSE, Poller, Source};
use crate::slow::Slowness;

/// How often sockets are checked for their deadlines, unless the thread rests for long. All parts tick at the same instants.
const TICK: Duration = Duration::from_millis(50);
const NOT_IN_TURN: u64 = u64::MAX;

/// What a part drives.
///
/// `polled` is the time up to which every event has been reported. A socket's deadlines are judged
/// at that time and no later, or a pause of this process would look like silence from the other
/// end.
pub trait Handler: Send {
    /// Called before each turn.
    fn set_circumstances(&mut self, _: Circumstances) {}
    fn handle_ready(&mut self, source: Source, event: &Event);
    fn read(&mut self, polled: Duration);
    /// Advances the state machines. Returns `Break` when the node has left, and an error when it
    /// cannot go on.
    fn advance(&mut self, _now: Duration) -> Result<ControlFlow<()>> {
        Ok(ControlFlow::Continue(()))
    }
    /// Called once in each [`TICK`], before the turn's writes.
    fn tick(&mut self, _polled: Duration, _now: Duration) {}
    fn write(&mut self, _polled: Duration, _now: Duration) {}
    /// When the next turn is due, which is zero if work is left over.
    fn next_wake(&self) -> Duration;
    /// Until when clients' input is left to gather.
    fn gathers_until(&self) -> Duration {
        Duration::ZERO
    }
    /// When it last had work for some client, here or elsewhere.
    fn last_active(&self) -> Duration {
        Duration::ZERO
    }
    /// Whether it has lately forwarded a read to another node. Only such reads repay a spin.
    fn is_forwarding(&self) -> bool {
        false
    }
    /// Whether it has a hot shard.
    fn is_hot(&self) -> bool {
        false
    }
}

/// What a part wants after a turn.
#[derive(Clone, Copy, Default)]
pub struct Wish {
    pub due: Duration,
    pub gathers_until: Duration,
    pub last_active: Duration,
    pub is_forwarding: bool,
}

/// The time that a part has spent in its turns, with any wait for a core in them.
#[derive(Clone, Default)]
pub struct BusyTime(Arc<AtomicU64>);

impl BusyTime {
    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }
}

pub struct Part {
    pub name: &'static str,
    pub bell: Arc<Bell>,
    /// Its sockets, if other nodes wait for what they bring.
    pub urgent: Option<Registry>,
    /// Those whose input may gather.
    pub patient: Option<Registry>,
    clock: Clock,
    busy: BusyTime,
    /// In nanoseconds.
    turn_began: AtomicU64,
    is_hot: AtomicBool,
    inner: Mutex<Inner>,
}

struct Inner {
    poller: Poller,
    handler: Box<dyn Handler>,
    next_tick: Duration,
    slowness: Slowness,
}

impl Part {
    pub fn new(
        name: &'static str,
        clock: Clock,
        (poller, bell): (Poller, Arc<Bell>),
        handler: impl Handler + 'static,
    ) -> io::Result<Part> {
        let (urgent, patient) = (Some(poller.registry().try_clone()?), None);
        let (next_tick, slowness, busy, is_hot) = Default::default();
        let inner = Mutex::new(Inner { poller, handler: Box::new(handler), next_tick, slowness });
        let turn_began = AtomicU64::new(NOT_IN_TURN);
        Ok(Part { name, bell, urgent, patient, clock, busy, turn_began, is_hot, inner })
    }

    /// Lets all its input gather while another part's does.
    pub fn patiently(self) -> Part {
        Part { urgent: None, patient: self.urgent, ..self }
    }

    /// Adds the sockets that its handler polls for itself, once their input has gathered.
    pub fn with_clients(self, clients: Registry) -> Part {
        Part { patient: Some(clients), ..self }
    }

    pub fn counted_in(self, busy: BusyTime) -> Part {
        Part { busy, ..self }
    }

    /// See [`Handler::is_hot`].
    pub fn is_hot(&self) -> bool {
        self.is_hot.load(Relaxed)
    }

    /// For how long its present turn has lasted.
    pub fn time_in_turn(&self, now: Duration) -> Duration {
        now.saturating_sub(Duration::from_nanos(self.turn_began.load(Relaxed)))
    }

    /// Gives it a turn, unless another thread has taken it over by the time that it is free. Returns `Break` when the node
    /// has left.
    pub fn turn(
        &self,
        circumstances: Circumstances,
        is_mine: impl Fn() -> bool,
    ) -> Result<ControlFlow<(), Wish>> {
        let inner = &mut *self.inner.lock().expect("no holder panics");
        if !is_mine() {
            return Ok(ControlFlow::Continue(Wish::default()));
        }
        let began = self.clock.mono();
        self.turn_began.store(began.as_nanos() as u64, Relaxed);
        self.bell.reset();
        inner.handler.set_circumstances(circumstances);
        let mut polled = began;
        inner.read(polled);
        let mut now = self.clock.mono();
        if now - polled > PAUSE {
            // Messages may have come during the pause. No timer may fire before they are read.
            polled = now;
            inner.read(polled);
            now = self.clock.mono();
        }
        let Inner { handler, next_tick, slowness, .. } = inner;
        if handler.advance(now)?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if polled >= *next_tick {
            let tick = TICK.max(circumstances.rest * 4).min(TICK * 3);
            *next_tick = Duration::from_nanos(
                (polled.as_nanos() as u64 + 1).next_multiple_of(tick.as_nanos() as u64),
            );
            handler.tick(polled, now);
        }
        handler.write(polled, now);
        let took = self.clock.mono() - began;
        self.turn_began.store(NOT_IN_TURN, Relaxed);
        self.busy.0.fetch_add(took.as_nanos() as u64, Relaxed);
        self.is_hot.store(handler.is_hot(), Relaxed);
        slowness.note("turn", took);
        Ok(ControlFlow::Continue(Wish {
            due: handler.next_wake().min(*next_tick),
            gathers_until: handler.gathers_until(),
            last_active: handler.last_active(),
            is_forwarding: handler.is_forwarding(),
        }))
    }
}

impl Inner {
    fn read(&mut self, polled: Duration) {
        self.poller.drain(|source, event| self.handler.handle_ready(source, event));
        self.handler.read(polled);
    }
}
