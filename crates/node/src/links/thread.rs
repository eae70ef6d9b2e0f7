//! Serves the links on a thread of their own. Each side hands over a whole turn's work under one
//! lock, and wakes the other only if that one has taken all that came before.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, mem, thread};

use mio::{Registry, Waker};

use super::network::Network;
use super::{Errand, Event};
use crate::Wake;
use crate::clock::Clock;
use crate::poller::{Pace, Poller, TICK};

/// With this much waiting for the loop, no more is read, and TCP pushes back on the senders.
const WAITING_BYTES_MAX: usize = 4 << 20;
const EVENT_BYTES: usize = 128;
const RETRY_AFTER: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Exchange {
    errands: Vec<Errand>,
    events: VecDeque<Event>,
    event_bytes: usize,
}

pub struct Handle {
    exchange: Arc<Mutex<Exchange>>,
    waker: Waker,
    gathered: Vec<Errand>,
}

pub fn spawn(
    clock: Clock,
    network: impl FnOnce(&Registry) -> io::Result<Network>,
    wake: Wake,
) -> io::Result<Handle> {
    let (poller, waker) = Poller::new(clock, Pace::default())?;
    let network = network(poller.registry())?;
    let exchange = Arc::new(Mutex::default());
    let shared = exchange.clone();
    let serve = move || serve(clock, poller, network, &shared, wake);
    thread::Builder::new().name("links".into()).spawn(serve)?;
    Ok(Handle { exchange, waker, gathered: Vec::new() })
}

impl Handle {
    pub fn gather(&mut self, errand: Errand) {
        self.gathered.push(errand);
    }

    pub fn has_gathered(&self) -> bool {
        !self.gathered.is_empty()
    }

    pub fn hand_over(&mut self) {
        if self.has_gathered() {
            let mut exchange = lock(&self.exchange);
            let was_empty = exchange.errands.is_empty();
            exchange.errands.append(&mut self.gathered);
            drop(exchange);
            if was_empty {
                self.waker.wake().expect("the thread never ends");
            }
        }
    }

    pub fn take_events(&mut self, events: &mut VecDeque<Event>) {
        let mut exchange = lock(&self.exchange);
        mem::swap(&mut exchange.events, events);
        exchange.event_bytes = 0;
    }
}

fn serve(
    clock: Clock,
    mut poller: Poller,
    mut network: Network,
    exchange: &Mutex<Exchange>,
    wake: Wake,
) {
    let (mut errands, mut events, mut due) = (Vec::new(), VecDeque::new(), Duration::ZERO);
    loop {
        let polled = poller.wait(due, |_, source, event| network.handle_ready(source, event));
        let has_room = {
            let mut exchange = lock(exchange);
            mem::swap(&mut exchange.errands, &mut errands);
            exchange.event_bytes < WAITING_BYTES_MAX
        };
        if has_room {
            network.read(polled, &mut events);
        }
        if !events.is_empty() && deliver(&mut events, &mut lock(exchange)) {
            wake();
        }
        errands.drain(..).for_each(|errand| network.run(polled, errand));
        network.write(polled, clock.mono());
        due = match (has_room, network.has_work()) {
            (false, _) => polled + RETRY_AFTER,
            (true, true) => Duration::ZERO,
            (true, false) => polled + TICK,
        };
    }
}

/// Returns whether the loop must be woken.
fn deliver(events: &mut VecDeque<Event>, exchange: &mut Exchange) -> bool {
    let weight = |event: &Event| match event {
        Event::Frame(_, body) => EVENT_BYTES + body.len(),
        _ => EVENT_BYTES,
    };
    exchange.event_bytes += events.iter().map(weight).sum::<usize>();
    let was_empty = exchange.events.is_empty();
    exchange.events.append(events);
    was_empty
}

fn lock(exchange: &Mutex<Exchange>) -> MutexGuard<'_, Exchange> {
    exchange.lock().expect("no holder panics")
}
