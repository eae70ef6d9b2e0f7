//! The peer port, and the links that lead to this node's replicas.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use rustc_hash::FxHashSet;
use tracing::debug;

use super::grid::Parcel;
use super::mesh::Mesh;
use super::table::Table;
use super::{End, Event};
use crate::clock::Clock;
use crate::net::hello::{Identity, Kind, Route};
use crate::net::{Listener, ReadBuffer};
use crate::poller::{ACCEPTS_MAX, Source, TICK};

pub struct Links {
    pub table: Table,
    identity: Arc<Identity>,
    clock: Clock,
    listener: Listener,
    mesh: Mesh,
    linked_peers: FxHashSet<Route>,
    buffer: ReadBuffer,
    next_tick: Duration,
}

impl Links {
    pub fn new(
        clock: Clock,
        identity: Arc<Identity>,
        address: SocketAddr,
        registry: &Registry,
    ) -> io::Result<Links> {
        Ok(Links {
            clock,
            listener: Listener::bind(address, registry, Source::PeerListener.token())?,
            mesh: Mesh::new(&identity),
            table: Table::new(identity.clone(), registry.try_clone()?),
            identity,
            linked_peers: FxHashSet::default(),
            buffer: ReadBuffer::default(),
            next_tick: Duration::ZERO,
        })
    }

    /// To a peer replica, if there is a link to it.
    pub fn send_to_peer(&mut self, now: Duration, route: Route, body: Bytes) {
        for id in self.mesh.links(route) {
            self.table.send(now, id, |outbox| outbox.push_shared(body.clone()));
        }
    }

    /// Starts a parcel of this node on its way.
    pub fn post(&mut self, now: Duration, parcel: Parcel) {
        let (grid, address) = (&self.identity.grid, parcel.header.address);
        let next = match grid.is_neighbour(address.destination()) {
            true => Some(address.destination()),
            false => grid.go_between(address.gateway.into(), address.host.into()),
        };
        next.into_iter().for_each(|node| self.send_to_neighbour(now, node, &parcel));
    }

    /// With no link to it the parcel is lost, which its sender will notice.
    fn send_to_neighbour(&mut self, now: Duration, node: usize, parcel: &Parcel) {
        if let Some(id) = self.mesh.link(Route::grid(node)) {
            self.table.send(now, id, |outbox| outbox.push(|out| out.extend(&parcel.frame[..])));
        }
    }

    /// Returns the parcel if it is for this node's gateway.
    fn sort_parcel(&mut self, now: Duration, from: End, frame: Bytes) -> Option<Parcel> {
        let parcel = Parcel::decode(frame);
        let parcel = parcel.map_err(|why| self.table.reject(now, from, why.into())).ok()?;
        let address = parcel.header.address;
        if address.destination() != self.identity.me {
            self.send_to_neighbour(now, address.destination(), &parcel);
        } else if address.is_for_host {
            self.table.handle_parcel(now, parcel);
        } else {
            return Some(parcel);
        }
        None
    }

    pub fn is_linked(&self, shard: usize, node: usize) -> bool {
        self.linked_peers.contains(&Route { kind: Kind::Live, shard, node })
    }

    pub fn handle_ready(&mut self, source: Source, event: &mio::event::Event) {
        match source {
            Source::Link(id) => self.table.handle_ready(id, event),
            Source::PeerListener => self.listener.handle_ready(),
            _ => {}
        }
    }

    pub fn next_wake(&self) -> Duration {
        if self.listener.is_ready() { Duration::ZERO } else { self.table.next_wake() }
    }

    /// Between replicas, `Up` and `Down` come only when their first live link opens and their last
    /// one ends.
    pub fn read(&mut self, polled: Duration, events: &mut VecDeque<Event>) {
        for _ in 0..ACCEPTS_MAX {
            let Some((stream, from)) = self.listener.accept() else { break };
            if let Err(error) = self.table.accept(self.clock.mono(), stream) {
                debug!(%from, %error, "lost a link as it opened");
            }
        }
        self.table.read(polled, &mut self.buffer);
        while let Some(event) = self.table.poll_event() {
            let event = match event {
                Event::Frame(end, frame) if end.route.kind == Kind::Grid => {
                    events.extend(self.sort_parcel(polled, end, frame).map(Event::Parcel));
                    continue;
                }
                event => event,
            };
            let is_news = match &event {
                Event::Up(end) if end.route.kind != Kind::Gateway => {
                    self.mesh.handle_up(polled, *end, &mut self.table)
                }
                Event::Down(end, why) if end.route.kind != Kind::Gateway => {
                    self.mesh.handle_down(polled, *end, why, &mut self.table)
                }
                _ => true,
            };
            if is_news {
                match &event {
                    Event::Up(end) if end.route.kind == Kind::Live => {
                        _ = self.linked_peers.insert(end.route)
                    }
                    Event::Down(end, _) => _ = self.linked_peers.remove(&end.route),
                    _ => {}
                }
                events.push_back(event);
            }
        }
    }

    /// Deadlines are judged at `polled`, up to when all that had arrived was noticed.
    pub fn write(&mut self, polled: Duration, now: Duration) {
        if polled >= self.next_tick {
            self.next_tick = polled + TICK;
            self.table.tick(polled);
            self.mesh.tick(polled, &mut self.table);
            self.listener.retry();
        }
        self.table.review_parcels(polled);
        while let Some(parcel) = self.table.poll_parcel() {
            self.post(now, parcel);
        }
        self.table.write(now);
    }
}
