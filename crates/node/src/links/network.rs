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

use super::Event;
use super::mesh::Mesh;
use super::table::Table;
use crate::clock::Clock;
use crate::net::hello::{Identity, Kind, Route};
use crate::net::{Listener, ReadBuffer};
use crate::poller::{ACCEPTS_MAX, Source, TICK};

pub struct Links {
    pub table: Table,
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
            table: Table::new(identity, registry.try_clone()?),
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
        self.table.write(now);
    }
}
