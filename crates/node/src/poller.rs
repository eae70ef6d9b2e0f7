//! Sleeping until a socket is ready or a time has come.

use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Registry, Token, Waker};

use crate::clock::Clock;
use crate::waiting::{Manner, Usage, Waiting};

/// How often sockets are checked for their deadlines, and the longest sleep.
pub const TICK: Duration = Duration::from_millis(50);
/// A gap this long means that the process was paused, and the sockets may hold news.
pub const PAUSE: Duration = Duration::from_millis(20);
/// Connections accepted in one turn.
pub const ACCEPTS_MAX: usize = 32;

/// How a thread trades its latency against its wake-ups.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// How long a lightly loaded thread lets input gather between two turns.
    pub turn_interval: Duration,
    /// The same, while [`Waiting`] finds the machine full, and if it stays so.
    pub gather: [Duration; 2],
    /// How long to keep looking before sleeping, while [`Waiting`] finds that worth it.
    pub spin: Duration,
    /// This many ready sockets make a wake-up worth its cost.
    pub full_turn: u32,
}

pub struct Poller {
    pub waiting: Waiting,
    clock: Clock,
    pace: Pace,
    last_turn: Duration,
    /// From then to the next turn, when turns are paced.
    rest: Duration,
    poll: Poll,
    events: Events,
}

impl Poller {
    pub fn new(clock: Clock, pace: Pace) -> io::Result<(Poller, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Wake.token())?;
        let (last_turn, rest) = (Duration::ZERO, pace.turn_interval);
        let events = Events::with_capacity(1024);
        Ok((
            Poller { waiting: Waiting::default(), clock, pace, last_turn, rest, poll, events },
            waker,
        ))
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Sleeps until `due` or any event, and has `note` see every event up to the time it returns.
    pub fn wait(
        &mut self,
        mut due: Duration,
        mut note: impl FnMut(Duration, Source, &Event),
    ) -> Duration {
        let began = self.clock.mono();
        let (interval, spin) = match self.waiting.manner(began, Usage::now) {
            Manner::Sleep => (self.pace.turn_interval, Duration::ZERO),
            Manner::Spin => (self.pace.turn_interval, self.pace.spin),
            Manner::Gather => (self.pace.gather[0], Duration::ZERO),
            Manner::GatherLonger => (self.pace.gather[1], Duration::ZERO),
        };
        if !due.is_zero() && !interval.is_zero() {
            std::thread::sleep((self.last_turn + self.rest).saturating_sub(began));
        }
        loop {
            let before = self.clock.mono();
            let spins = before < due.min(began + spin);
            let timeout = if spins { Duration::ZERO } else { due.saturating_sub(before) };
            let result = self.poll.poll(&mut self.events, Some(timeout));
            if spins && self.events.is_empty() {
                std::thread::yield_now();
                continue;
            }
            let now = self.clock.mono();
            if !due.is_zero() && !interval.is_zero() {
                self.pace_turns(now, interval);
            }
            self.events.iter().for_each(|event| note(now, Source::of(event.token()), event));
            let is_whole = self.events.iter().count() < self.events.capacity();
            match result {
                Ok(()) if is_whole && now < due.max(before) + PAUSE => return now,
                Err(error) if error.kind() != ErrorKind::Interrupted => {
                    panic!("cannot poll: {error}")
                }
                _ => due = Duration::ZERO,
            }
        }
    }

    /// A node that fills its turns sooner takes them sooner, so a hot shard pays less for the pacing.
    fn pace_turns(&mut self, now: Duration, most: Duration) {
        let ready = self.events.iter().count().max(1) as u32;
        let filling = (now - self.last_turn).min(most * 2) * self.pace.full_turn / ready;
        (self.last_turn, self.rest) = (now, (self.rest * 3 + filling.clamp(most / 8, most)) / 4);
    }
}

/// What a poll token stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// Another thread or a signal has left something for the loop.
    Wake,
    ClientListener,
    PeerListener,
    Client(u64),
    Link(u64),
}

impl Source {
    pub fn token(self) -> Token {
        let (tag, id) = match self {
            Source::Client(id) => (0, id),
            Source::Link(id) => (1, id),
            Source::Wake => (2, 0),
            Source::ClientListener => (2, 1),
            Source::PeerListener => (2, 2),
        };
        Token((id << 2 | tag) as usize)
    }

    pub fn of(token: Token) -> Source {
        match (token.0 & 3, token.0 as u64 >> 2) {
            (0, id) => Source::Client(id),
            (1, id) => Source::Link(id),
            (_, 1) => Source::ClientListener,
            (_, 2) => Source::PeerListener,
            _ => Source::Wake,
        }
    }
}
