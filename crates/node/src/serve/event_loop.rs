//! A thread that serves one side of the node, or both. Each turn has three parts:
//!
//! 1. **Read** what is ready, peers first, a bounded amount from each socket.
//! 2. **Advance** the state machines. If both sides are here, they talk until they are done.
//! 3. **Write** once to each socket, peers first. Whatever a turn gathered goes out as one batch,
//!    so the batches grow with the load and nothing waits on a timer to be batched.
//!
//! Every region waits for this node's beats, and only its own clients for its gateway. So in a slow
//! turn the replica side also gets a **pulse**, a turn of its own, between the gateway's parts.
//!
//! Input is stamped with a time taken after it was read. A read's freshness is judged from that
//! stamp, and the process can be paused between any two instructions: an earlier stamp would let
//! a request pass for older than it is, and be answered from older state.

use std::time::Duration;
use std::{io, mem, thread};

use anyhow::Result;
use order::Now;

use super::{GatewaySide, ReplicaSide};
use crate::clock::Clock;
use crate::links;
use crate::net::ReadBuffer;
use crate::poller::{PAUSE, Poller, Source, TICK};
use crate::slow::Slowness;

const EXCHANGES_MAX: usize = 8;
/// Longer than a paced loop lets input gather, or the turn that follows at once would undo the pacing.
const PULSE_AFTER: Duration = Duration::from_millis(12);

pub struct EventLoop {
    pub clock: Clock,
    pub poller: Poller,
    pub gateway: Option<GatewaySide>,
    pub replicas: Option<ReplicaSide>,
}

impl EventLoop {
    /// Moves the gateway side to a loop and a thread of its own. It must be registered with `poller`.
    pub fn spawn_gateway(&mut self, poller: Poller) -> io::Result<()> {
        let gateway = self.gateway.take();
        let mut apart = EventLoop { clock: self.clock, poller, gateway, replicas: None };
        let serve = move || apart.run().expect("only a replica's disk or peers can fail a loop");
        thread::Builder::new().name("gateway".into()).spawn(serve).map(drop)
    }

    /// Returns once the replicas have left, so never without them.
    pub fn run(&mut self) -> Result<()> {
        self.run_until(|_| false)
    }

    /// Or once `is_done` says so, after a turn at the given time.
    pub fn run_until(&mut self, mut is_done: impl FnMut(Duration) -> bool) -> Result<()> {
        let mut buffer = ReadBuffer::default();
        let (mut wake, mut next_tick) = (Duration::ZERO, Duration::ZERO);
        let mut slowness = Slowness::default();
        loop {
            let mut polled = self.wait(wake.min(next_tick));
            let began = polled;
            let mut now = self.read(polled, &mut buffer)?;
            if now.mono - polled > PAUSE {
                // No timer may fire on a silence that only our own pause made.
                polled = self.wait(Duration::ZERO);
                now = self.read(polled, &mut buffer)?;
            }
            self.advance(began, now)?;
            if let Some(replicas) = &mut self.replicas {
                replicas.write(polled, now.mono);
                if replicas.has_left(now.mono) || is_done(now.mono) {
                    return Ok(());
                }
            }
            let is_tick = polled >= next_tick;
            if is_tick {
                next_tick = polled + TICK;
            }
            if let Some(gateway) = &mut self.gateway {
                if is_tick {
                    gateway.tick(polled, now.mono);
                }
                let writing_began = self.clock.mono();
                gateway.write(polled, now.mono);
                self.pulse_if_slow(writing_began)?;
            }
            let took = self.clock.mono() - began;
            slowness.note("turn", took);
            self.count_hop();
            // A pulse may have taken a wake-up that was meant for the gateway.
            wake = if took < PULSE_AFTER { self.next_wake() } else { Duration::ZERO };
        }
    }

    fn count_hop(&mut self) {
        let asked = self.gateway.as_mut().is_some_and(|it| mem::take(&mut it.state.has_hopped));
        let answered = self.replicas.as_mut().is_some_and(|it| mem::take(&mut it.has_hopped));
        if asked || answered {
            self.poller.waiting.count_hop();
        }
    }

    fn next_wake(&self) -> Duration {
        let gateway = self.gateway.iter().map(GatewaySide::next_wake);
        let replicas = self.replicas.iter().map(ReplicaSide::next_wake);
        gateway.chain(replicas).min().expect("a loop has a side")
    }

    fn wait(&mut self, due: Duration) -> Duration {
        self.poller.wait(due, |now, source, event| {
            let is_gateways = match source {
                Source::Wake => return self.replicas.iter_mut().for_each(ReplicaSide::handle_wake),
                Source::Client(_) | Source::ClientListener => true,
                Source::Link(id) => links::is_gateway_link(id),
                Source::PeerListener => false,
            };
            match (&mut self.gateway, &mut self.replicas) {
                (Some(gateway), _) if is_gateways => gateway.handle_ready(now, source, event),
                (_, Some(replicas)) => replicas.handle_ready(source, event),
                _ => unreachable!("a side registers only with its own loop"),
            }
        })
    }

    /// Returns the time after the last read.
    fn read(&mut self, polled: Duration, buffer: &mut ReadBuffer) -> Result<Now> {
        if let Some(replicas) = &mut self.replicas {
            replicas.read(polled)?;
        }
        if let Some(gateway) = &mut self.gateway {
            gateway.read(polled, buffer);
        }
        Ok(self.clock.now())
    }

    fn advance(&mut self, began: Duration, now: Now) -> Result<()> {
        match (&mut self.gateway, &mut self.replicas) {
            (Some(_), Some(_)) => self.advance_both(began, now)?,
            (Some(gateway), None) => _ = gateway.advance(now.mono),
            (None, Some(replicas)) => _ = replicas.advance(now)?,
            (None, None) => {}
        }
        Ok(())
    }

    fn advance_both(&mut self, began: Duration, now: Now) -> Result<()> {
        self.pulse_if_slow(began)?;
        for exchange in 0..EXCHANGES_MAX {
            let has_notes = self.gateway.as_mut().is_some_and(|it| it.advance(now.mono));
            // A pulse leaves `now` behind, so what is left to say waits for the next turn.
            if self.pulse_if_slow(began)? || !has_notes && exchange > 0 {
                break;
            }
            let (Some(gateway), Some(replicas)) = (&mut self.gateway, &mut self.replicas) else {
                unreachable!("both sides are here");
            };
            // Only here may a note be stamped with a time from before it was taken: it was made at
            // that very time.
            replicas.take_notes(|| now)?;
            if !replicas.advance(now)? {
                break;
            }
            gateway.take_notes(|| now.mono);
        }
        Ok(())
    }

    /// Runs the replica side as if it had a thread of its own. Returns whether it did.
    fn pulse_if_slow(&mut self, since: Duration) -> Result<bool> {
        if self.replicas.is_none() || self.clock.mono() - since < PULSE_AFTER {
            return Ok(false);
        }
        let polled = self.wait(Duration::ZERO);
        let replicas = self.replicas.as_mut().expect("just checked");
        replicas.read(polled)?;
        let now = self.clock.now();
        // As in a whole turn, no timer may fire on a silence that only our own pause made.
        if now.mono - polled <= PAUSE {
            replicas.advance(now)?;
        }
        replicas.write(polled, now.mono);
        Ok(true)
    }
}
