//! The thread that carries a link's packets over its two [`Path`]s.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Poll, Registry, Token};

use super::path::{Header, Packet, Path};
use super::{Conditions, Route};
use crate::system::poll_precisely;

/// While packets flow, the thread sleeps this long between its turns instead of waking for each.
const TURN_INTERVAL: Duration = Duration::from_micros(200);
const IDLE: Duration = Duration::from_secs(1);

/// Where packets enter and leave the link.
pub(super) trait Ports: Send + 'static {
    type Packet: Packet;

    fn set_routes(&mut self, routes: &[Route]) -> Result<()>;

    /// Drops what the nodes with these peer ports send or are sent, if it can tell them apart.
    fn set_stranded(&mut self, _ports: &[u16]) {}

    /// Takes the next packet that waits at `token`, and says which end of the link sent it.
    fn receive(&mut self, token: Token) -> Option<(usize, Header, Self::Packet)>;

    /// A packet that the system will not take is lost.
    fn deliver(&mut self, packet: Self::Packet);

    /// Delivers any packets that have been held back to go together.
    fn flush(&mut self) {}
}

/// What the proxy's control connection changes.
pub(super) trait Carrier: Send {
    fn set_conditions(&self, conditions: [Conditions; 2], stranded: &[u16]);
    fn set_routes(&self, routes: &[Route]) -> Result<()>;
}

struct Link<P: Ports> {
    ports: P,
    paths: [Path<P::Packet>; 2],
}

struct Shared<P: Ports>(Arc<Mutex<Link<P>>>);

/// Carries packets until the process ends.
pub(super) fn start<P: Ports>(
    conditions: [Conditions; 2],
    open: impl FnOnce(Registry) -> Result<P>,
) -> Result<Box<dyn Carrier>> {
    let poll = Poll::new()?;
    let ports = open(poll.registry().try_clone()?)?;
    let paths = conditions.map(|it| Path::new(it, Instant::now(), rand::make_rng()));
    let link = Arc::new(Mutex::new(Link { ports, paths }));
    let shared = Shared(link.clone());
    thread::spawn(move || shared.run(poll));
    Ok(Box::new(Shared(link)))
}

impl<P: Ports> Shared<P> {
    fn lock(&self) -> MutexGuard<'_, Link<P>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn run(self, mut poll: Poll) {
        let mut events = Events::with_capacity(4096);
        loop {
            let began = Instant::now();
            let next_arrival = self.lock().turn(&events);
            thread::sleep(TURN_INTERVAL.saturating_sub(began.elapsed()));
            let timeout = next_arrival.map_or(IDLE, |due| due - Instant::now());
            poll_precisely(&mut poll, &mut events, timeout).expect("the event queue is open");
        }
    }
}

impl<P: Ports> Link<P> {
    fn turn(&mut self, events: &Events) -> Option<Instant> {
        for event in events {
            while let Some((end, header, packet)) = self.ports.receive(event.token()) {
                self.paths[end].send(Instant::now(), header, packet);
            }
        }
        let now = Instant::now();
        for path in &mut self.paths {
            while let Some(packet) = path.arrive(now) {
                self.ports.deliver(packet);
            }
        }
        self.ports.flush();
        self.paths.iter().filter_map(Path::next_arrival).min()
    }
}

impl<P: Ports> Carrier for Shared<P> {
    fn set_conditions(&self, conditions: [Conditions; 2], stranded: &[u16]) {
        let mut link = self.lock();
        link.ports.set_stranded(stranded);
        for (path, conditions) in link.paths.iter_mut().zip(conditions) {
            path.conditions = conditions;
        }
    }

    fn set_routes(&self, routes: &[Route]) -> Result<()> {
        self.lock().ports.set_routes(routes)
    }
}
