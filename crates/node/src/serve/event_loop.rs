//! The loop that each serving thread runs. One pass is a *turn*, and has three parts:
//!
//! 1. **Read** a bounded amount from each socket that is ready.
//! 2. **Advance** the state machines.
//! 3. **Write** once to each socket. All that a turn has produced goes out as one batch, so batches
//!    grow with the load.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Result;
use mio::event::Event;

use crate::clock::Clock;
use crate::poller::{PAUSE, Poller, Source};
use crate::slow::Slowness;

/// How often sockets are checked for their deadlines. No sleep is longer.
const TICK: Duration = Duration::from_millis(50);

/// What a loop drives.
///
/// `polled` is the time up to which every event has been reported. A socket's deadlines are judged
/// at that time and no later, or a pause of this process would look like silence from the other
/// end.
pub trait Handler {
    fn handle_ready(&mut self, now: Duration, source: Source, event: &Event);
    fn read(&mut self, polled: Duration);
    /// Advances the state machines. Returns `Break` when the node has left, and an error when it
    /// cannot go on.
    fn advance(&mut self, now: Duration) -> Result<ControlFlow<()>>;
    /// Called once in each [`TICK`], before the turn's writes.
    fn tick(&mut self, polled: Duration, now: Duration);
    fn write(&mut self, polled: Duration, now: Duration);
    /// When the next turn is due, which is zero if work is left over.
    fn next_wake(&self) -> Duration;
    /// Whether it has lately forwarded a read to another node. Only such reads repay a spin.
    fn is_forwarding(&self) -> bool {
        false
    }
}

pub struct EventLoop<H> {
    clock: Clock,
    poller: Poller,
    handler: H,
}

impl<H: Handler> EventLoop<H> {
    pub fn new(clock: Clock, poller: Poller, handler: H) -> Self {
        EventLoop { clock, poller, handler }
    }

    pub fn run(&mut self) -> Result<()> {
        self.run_until(|_| false)
    }

    /// As [`Self::run`], but also returns once `is_done` is true. That is called with the time of
    /// each turn.
    pub fn run_until(&mut self, mut is_done: impl FnMut(Duration) -> bool) -> Result<()> {
        let mut next_tick = Duration::ZERO;
        let mut slowness = Slowness::default();
        loop {
            let began = self.read(self.handler.next_wake().min(next_tick));
            let mut polled = began;
            let mut now = self.clock.mono();
            if now - polled > PAUSE {
                // Messages may have come during the pause. No timer may fire before they are read.
                polled = self.read(Duration::ZERO);
                now = self.clock.mono();
            }
            if self.handler.advance(now)?.is_break() {
                return Ok(());
            }
            if polled >= next_tick {
                next_tick = polled + TICK;
                self.handler.tick(polled, now);
            }
            self.handler.write(polled, now);
            slowness.note("turn", self.clock.mono() - began);
            if is_done(now) {
                return Ok(());
            }
        }
    }

    /// Waits for input until `due`, and reads it. Returns the time of the poll.
    fn read(&mut self, due: Duration) -> Duration {
        let handler = &mut self.handler;
        let may_spin = handler.is_forwarding();
        let polled = self
            .poller
            .wait(due, may_spin, |now, from, event| handler.handle_ready(now, from, event));
        handler.read(polled);
        polled
    }
}
