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
use crate::pace::Pace;

/// If the loop runs this much later than it should, the process was paused, and must read its
/// sockets again before it judges any timeout.
pub const PAUSE: Duration = Duration::from_millis(20);
/// The most connections that one listener accepts in one turn.
pub const ACCEPTS_MAX: usize = 32;

pub struct Poller {
    clock: Clock,
    pace: Pace,
    poll: Poll,
    alarm: Alarm,
    events: Events,
}

impl Poller {
    /// Also returns the function with which other threads end a wait.
    pub fn new(clock: Clock, pace: Pace) -> io::Result<(Poller, Wake)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Wake.token())?;
        let wake = Arc::new(move || waker.wake().expect("the poll outlives every thread"));
        let alarm = Alarm::new(poll.registry(), Source::Wake.token())?;
        let events = Events::with_capacity(1024);
        Ok((Poller { clock, pace, poll, alarm, events }, wake))
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Whether its thread lets input gather, because the node is short of cores.
    pub fn rests(&self) -> bool {
        matches!(self.pace, Pace::Rest(_))
    }

    /// Sleeps until `due` or any event. `handle` sees every event up to the time that this returns.
    pub fn wait(
        &mut self,
        mut due: Duration,
        may_spin: bool,
        mut handle: impl FnMut(Duration, Source, &Event),
    ) -> Duration {
        let began = self.clock.mono();
        let has_work = due.is_zero();
        let mut spin_until = began;
        match self.pace {
            Pace::Spin(time) if may_spin => spin_until += time,
            Pace::Rest(rest) if !has_work => thread::sleep(rest.ends_at().saturating_sub(began)),
            Pace::Spin(_) | Pace::Rest(_) | Pace::Sleep => {}
        }
        loop {
            let before = self.clock.mono();
            let spins = before < due.min(spin_until);
            let timeout = if spins || before >= due {
                Some(Duration::ZERO)
            } else {
                self.alarm.set(before, due)
            };
            let result = self.poll.poll(&mut self.events, timeout);
            if spins && self.events.is_empty() {
                thread::yield_now();
                continue;
            }
            let now = self.clock.mono();
            let ready = self.events.iter().count();
            self.events.iter().for_each(|event| handle(now, Source::of(event.token()), event));
            let has_seen_all = ready < self.events.capacity();
            let was_paused = now >= due.max(before) + PAUSE;
            match result {
                Ok(()) if has_seen_all && !was_paused => {
                    if !has_work && let Pace::Rest(rest) = &mut self.pace {
                        rest.note_turn(now, ready);
                    }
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
    /// The peer port's UDP socket.
    Udp,
    Client(u64),
    Link(u64),
}

impl Source {
    pub fn token(self) -> Token {
        let (tag, id) = match self {
            Source::Client(id) => (0, id),
            Source::Link(id) => (1, id),
            Source::Listener => (2, 0),
            Source::Udp => (2, 1),
            Source::Wake => (3, 0),
        };
        Token((id << 2 | tag) as usize)
    }

    pub fn of(token: Token) -> Source {
        let id = token.0 as u64 >> 2;
        match token.0 & 3 {
            0 => Source::Client(id),
            1 => Source::Link(id),
            2 if id == 0 => Source::Listener,
            2 => Source::Udp,
            _ => Source::Wake,
        }
    }
}
