//! Which of a part's sockets are ready, and whether another part or thread has left work for it.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Registry, Token, Waker};

use crate::Wake;

/// The most connections that one listener accepts in one turn.
pub const ACCEPTS_MAX: usize = 32;

pub struct Poller {
    poll: Poll,
    events: Events,
}

impl Poller {
    pub fn new() -> io::Result<Poller> {
        Ok(Poller { poll: Poll::new()?, events: Events::with_capacity(1024) })
    }

    pub fn with_bell() -> io::Result<(Poller, Arc<Bell>)> {
        let poller = Poller::new()?;
        let waker = Waker::new(poller.registry(), Source::Wake.token())?;
        let (has_rung, is_heard) = Default::default();
        Ok((poller, Arc::new(Bell { has_rung, is_heard, waker })))
    }

    /// It is itself readable while any of its sockets has an event, so a thread can sleep on several pollers.
    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Shows `handle` every event that came before this call. It does not wait.
    pub fn drain(&mut self, mut handle: impl FnMut(Source, &Event)) {
        loop {
            let result = self.poll.poll(&mut self.events, Some(Duration::ZERO));
            self.events.iter().for_each(|event| handle(Source::of(event.token()), event));
            match result {
                Ok(()) if self.events.iter().count() < self.events.capacity() => return,
                Err(error) if error.kind() != ErrorKind::Interrupted => {
                    panic!("cannot poll: {error}")
                }
                _ => {}
            }
        }
    }
}

/// Asks for a turn of a part. It costs a system call only if that part's thread is asleep, and listens for it.
pub struct Bell {
    has_rung: AtomicBool,
    is_heard: AtomicBool,
    waker: Waker,
}

impl Bell {
    pub fn rope(self: &Arc<Bell>) -> Wake {
        let bell = self.clone();
        Arc::new(move || {
            if !bell.has_rung.swap(true, SeqCst) && bell.is_heard.load(SeqCst) {
                bell.wake();
            }
        })
    }

    pub fn has_rung(&self) -> bool {
        self.has_rung.load(SeqCst)
    }

    /// A turn begins.
    pub fn reset(&self) {
        self.has_rung.store(false, SeqCst);
    }

    /// Makes the next ring end a sleep. Returns false if it has rung already.
    pub fn listen(&self) -> bool {
        self.is_heard.store(true, SeqCst);
        !self.has_rung()
    }

    pub fn muffle(&self) {
        self.is_heard.store(false, SeqCst);
    }

    /// This thread may have muffled it while the part's next thread was listening, so that one is woken to listen again.
    pub fn hand_over(&self) {
        self.wake();
    }

    fn wake(&self) {
        self.waker.wake().expect("the poll outlives every thread");
    }
}

/// What a poll token stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// The [`Bell`].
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
