//! Sleeping until a socket is ready or a time has come.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Registry, Token, Waker};

use crate::Wake;
use crate::alarm::Alarm;
use crate::clock::Clock;

/// A gap this long means that the process was paused, and the sockets may hold news.
pub const PAUSE: Duration = Duration::from_millis(20);
/// Connections accepted in one turn.
pub const ACCEPTS_MAX: usize = 32;

pub struct Poller {
    clock: Clock,
    /// The least time between the starts of two turns, unless the first has left work over.
    turn_interval: Duration,
    last_turn: Duration,
    poll: Poll,
    alarm: Alarm,
    events: Events,
}

impl Poller {
    /// Also returns the function with which other threads end a wait.
    pub fn new(clock: Clock, turn_interval: Duration) -> io::Result<(Poller, Wake)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Wake.token())?;
        let wake = Arc::new(move || waker.wake().expect("the poll outlives every thread"));
        let alarm = Alarm::new(poll.registry(), Source::Wake.token())?;
        let events = Events::with_capacity(1024);
        Ok((Poller { clock, turn_interval, last_turn: Duration::ZERO, poll, alarm, events }, wake))
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Sleeps until `due` or any event. `handle` sees every event up to the time that this returns.
    pub fn wait(
        &mut self,
        mut due: Duration,
        mut handle: impl FnMut(Duration, Source, &Event),
    ) -> Duration {
        if !due.is_zero() && !self.turn_interval.is_zero() {
            thread::sleep((self.last_turn + self.turn_interval).saturating_sub(self.clock.mono()));
        }
        loop {
            let before = self.clock.mono();
            let timeout =
                if due > before { self.alarm.set(before, due) } else { Some(Duration::ZERO) };
            let result = self.poll.poll(&mut self.events, timeout);
            let now = self.clock.mono();
            self.events.iter().for_each(|event| handle(now, Source::of(event.token()), event));
            let has_seen_all = self.events.iter().count() < self.events.capacity();
            let was_paused = now >= due.max(before) + PAUSE;
            match result {
                Ok(()) if has_seen_all && !was_paused => {
                    self.last_turn = now;
                    return now;
                }
                Err(error) if error.kind() != ErrorKind::Interrupted => {
                    panic!("cannot poll: {error}")
                }
                _ => due = Duration::ZERO,
            }
        }
    }
}

/// What a poll token stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// The alarm, or another thread that has left work for this one.
    Wake,
    Listener,
    Client(u64),
    Link(u64),
}

impl Source {
    pub fn token(self) -> Token {
        let (tag, id) = match self {
            Source::Client(id) => (0, id),
            Source::Link(id) => (1, id),
            Source::Listener => (2, 0),
            Source::Wake => (3, 0),
        };
        Token((id << 2 | tag) as usize)
    }

    pub fn of(token: Token) -> Source {
        let id = token.0 as u64 >> 2;
        match token.0 & 3 {
            0 => Source::Client(id),
            1 => Source::Link(id),
            2 => Source::Listener,
            _ => Source::Wake,
        }
    }
}
