//! One of the parts that serve, with its poller. Any thread may give it a [turn](host::turns).

use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use host::turns::{self, Circumstances, Progress, Turns, Wish};
use mio::Registry;
use mio::event::Event;

use crate::clock::Clock;
use crate::poller::{Bell, Poller, Source};
use crate::slow::Slowness;

const NOT_IN_TURN: u64 = u64::MAX;

/// What a part drives.
pub trait Handler: turns::Part<Error = anyhow::Error> + Send {
    /// Called for each event of the part's poller, before it reads.
    fn handle_ready(&mut self, source: Source, event: &Event);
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
    has_readers: AtomicBool,
    /// In nanoseconds.
    trip: AtomicU64,
    inner: Mutex<Inner>,
}

struct Inner {
    polling: Polling,
    turns: Turns,
    slowness: Slowness,
}

struct Polling {
    poller: Poller,
    handler: Box<dyn Handler>,
}

impl Part {
    pub fn new(
        name: &'static str,
        clock: Clock,
        (poller, bell): (Poller, Arc<Bell>),
        handler: impl Handler + 'static,
    ) -> io::Result<Part> {
        let (urgent, patient) = (Some(poller.registry().try_clone()?), None);
        let (turns, slowness, busy, is_hot, has_readers, trip) = Default::default();
        let polling = Polling { poller, handler: Box::new(handler) };
        let inner = Mutex::new(Inner { polling, turns, slowness });
        let turn_began = AtomicU64::new(NOT_IN_TURN);
        Ok(Part {
            name,
            bell,
            urgent,
            patient,
            clock,
            busy,
            turn_began,
            is_hot,
            has_readers,
            trip,
            inner,
        })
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

    /// See [`Wish::is_hot`].
    pub fn is_hot(&self) -> bool {
        self.is_hot.load(Relaxed)
    }

    /// See [`Wish::has_readers`].
    pub fn has_readers(&self) -> bool {
        self.has_readers.load(Relaxed)
    }

    /// See [`Wish::trip`].
    pub fn trip(&self) -> Duration {
        Duration::from_nanos(self.trip.load(Relaxed))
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
        let Inner { polling, turns, slowness } = &mut *self.inner.lock().expect("no holder panics");
        if !is_mine() {
            return Ok(ControlFlow::Continue(Wish::default()));
        }
        let began = self.clock.mono();
        self.turn_began.store(began.as_nanos() as u64, Relaxed);
        self.bell.reset();
        let mut progress = turns.step(polling, circumstances, || began)?;
        while progress == Progress::UnderWay {
            progress = turns.step(polling, circumstances, || self.clock.mono())?;
        }
        let Progress::Ended(wish) = progress else { return Ok(ControlFlow::Break(())) };
        let took = self.clock.mono() - began;
        self.turn_began.store(NOT_IN_TURN, Relaxed);
        self.busy.0.fetch_add(took.as_nanos() as u64, Relaxed);
        self.is_hot.store(wish.is_hot, Relaxed);
        self.has_readers.store(wish.has_readers, Relaxed);
        self.trip.store(wish.trip.as_nanos() as u64, Relaxed);
        slowness.note("turn", took);
        Ok(ControlFlow::Continue(wish))
    }
}

impl turns::Part for Polling {
    type Error = anyhow::Error;

    fn set_circumstances(&mut self, circumstances: Circumstances) {
        self.handler.set_circumstances(circumstances);
    }

    fn read(&mut self, polled: Duration) {
        self.poller.drain(|source, event| self.handler.handle_ready(source, event));
        self.handler.read(polled);
    }

    fn advance(&mut self, now: Duration) -> Result<ControlFlow<()>> {
        self.handler.advance(now)
    }

    fn is_between_slices(&self) -> bool {
        self.handler.is_between_slices()
    }

    fn serve_peers(&mut self, polled: Duration) {
        self.poller.drain(|source, event| self.handler.handle_ready(source, event));
        self.handler.serve_peers(polled);
    }

    fn tick(&mut self, polled: Duration, now: Duration) {
        self.handler.tick(polled, now);
    }

    fn send(&mut self, now: Duration) {
        self.handler.send(now);
    }

    fn reply(&mut self, now: Duration) {
        self.handler.reply(now);
    }

    fn wish(&self) -> Wish {
        self.handler.wish()
    }
}
