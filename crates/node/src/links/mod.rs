//! Every connection between this node and others.
//!
//! A link is one TCP connection, and lives once: nothing is re-sent after it fails. The protocols
//! above repair their own losses, so a sick link is simply dropped with whatever it had queued.
//!
//! The loop gives [`Errand`]s and takes [`Event`]s, and nothing else. So the [`Network`] behind
//! them can run inside the loop, which costs the least CPU, or on a [`thread`] of its own, which
//! leaves more of the loop to commands.
//!
//! ```text
//! link      one connection: handshake, frames, deadlines
//! table     all connections, and whose turn it is
//! mesh      re-dials between replicas (a gateway re-dials for itself)
//! network   those together, with the listener
//! ```

mod link;
mod mesh;
mod network;
mod table;
mod thread;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use rustc_hash::FxHashSet;

use self::network::Network;
pub use self::table::{STRANGERS_MAX, Table};
use crate::Wake;
use crate::clock::Clock;
use crate::net::Stream;
use crate::net::hello::{Identity, Kind, Route};
use crate::poller::Source;

/// Never reused. Those that this node's gateway dials are odd, and the others even.
pub type LinkId = u64;

pub fn gateway_link(number: u64) -> LinkId {
    number * 2 + 1
}

pub fn is_gateway_link(id: LinkId) -> bool {
    id % 2 == 1
}

/// A link, as its events name it.
#[derive(Clone, Copy)]
pub struct End {
    pub id: LinkId,
    pub route: Route,
    pub dialled: bool,
}

/// Events can still come for a link that the loop has closed.
pub enum Event {
    Up(End),
    Frame(End, Bytes),
    /// Ends each dial and each link that was up, and says why.
    Down(End, String),
    Transfer(Route, Box<Stream>),
    /// A peer says that another machine has taken this node's place.
    Replaced,
}

pub enum Errand {
    /// To a peer replica, if there is a link to it.
    SendToPeer(Route, Bytes),
    Send(LinkId, Bytes),
    Close(LinkId),
    /// Something senseless came over the link.
    Reject(End, String),
    /// New addresses and certificates, for links opened from now on.
    Become(Arc<Identity>),
}

pub struct Links {
    place: Place,
    linked_peers: FxHashSet<Route>,
}

enum Place {
    InLoop(Box<Network>),
    OnThread(thread::Handle),
}

impl Links {
    /// With `registry` the links are served in the caller's loop. Without, `wake` announces events.
    pub fn start(
        clock: Clock,
        identity: Arc<Identity>,
        address: SocketAddr,
        registry: Option<&Registry>,
        wake: Wake,
    ) -> io::Result<Links> {
        let network = |registry: &Registry| Network::new(clock, identity, address, registry);
        let place = match registry {
            Some(registry) => Place::InLoop(Box::new(network(registry)?)),
            None => Place::OnThread(thread::spawn(clock, network, wake)?),
        };
        Ok(Links { place, linked_peers: FxHashSet::default() })
    }

    pub fn run(&mut self, now: Duration, errand: Errand) {
        match &mut self.place {
            Place::InLoop(network) => network.run(now, errand),
            Place::OnThread(thread) => thread.gather(errand),
        }
    }

    /// Queues the frame that `fill` appends, with no buffer in between where that is possible.
    pub fn send(&mut self, now: Duration, id: LinkId, fill: impl FnOnce(&mut Vec<u8>)) {
        match &mut self.place {
            Place::InLoop(network) => network.table.send(now, id, |outbox| outbox.push(fill)),
            Place::OnThread(thread) => {
                let mut body = Vec::new();
                fill(&mut body);
                thread.gather(Errand::Send(id, body.into()));
            }
        }
    }

    pub fn handle_ready(&mut self, source: Source, event: &mio::event::Event) {
        if let Place::InLoop(network) = &mut self.place {
            network.handle_ready(source, event);
        }
    }

    /// Moves a bounded amount of what has arrived into `events`, which must be empty.
    pub fn read(&mut self, polled: Duration, events: &mut VecDeque<Event>) {
        match &mut self.place {
            Place::InLoop(network) => network.read(polled, events),
            Place::OnThread(thread) => thread.take_events(events),
        }
        for event in events {
            match event {
                Event::Up(end) if end.route.kind == Kind::Live => {
                    self.linked_peers.insert(end.route)
                }
                Event::Down(end, _) => self.linked_peers.remove(&end.route),
                _ => continue,
            };
        }
    }

    pub fn write(&mut self, polled: Duration, now: Duration) {
        match &mut self.place {
            Place::InLoop(network) => network.write(polled, now),
            Place::OnThread(thread) => thread.hand_over(),
        }
    }

    /// Whether the loop must take another turn without sleeping.
    pub fn has_work(&self) -> bool {
        match &self.place {
            Place::InLoop(network) => network.has_work(),
            Place::OnThread(thread) => thread.has_gathered(),
        }
    }

    pub fn is_linked(&self, shard: usize, node: usize) -> bool {
        self.linked_peers.contains(&Route { kind: Kind::Live, shard, node })
    }
}
