//! The peer port, and the links that lead to this node's replicas.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::{NodeId, ShardId};
use mio::Registry;
use tracing::debug;

use super::Event;
use super::mesh::Mesh;
use super::table::Table;
use crate::clock::Clock;
use crate::net::hello::{Channel, Identity, Kind};
use crate::net::{Listener, ReadBuffer};
use crate::poller::{ACCEPTS_MAX, Source};

pub struct Links {
    pub table: Table,
    clock: Clock,
    listener: Listener,
    mesh: Mesh,
    buffer: ReadBuffer,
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
            listener: Listener::bind(address, registry, Source::Listener.token())?,
            mesh: Mesh::new(&identity),
            table: Table::new(identity, registry.try_clone()?),
            buffer: ReadBuffer::default(),
        })
    }

    /// Takes up a changed cluster file, and drops the links for which it has no place.
    pub fn revise(&mut self, identity: Arc<Identity>) {
        self.mesh.revise(&identity);
        let hosted = &identity.config.nodes[identity.me].shards;
        self.table.retain(|channel| match channel.kind {
            Kind::Clock => identity.is_clock_peer(channel.node),
            _ => hosted.contains(&channel.shard),
        });
        self.table.set_identity(identity);
    }

    /// Sends a message to a peer, if there is a link to it.
    pub fn send_to_peer(&mut self, now: Duration, channel: Channel, body: Bytes) {
        for id in self.mesh.links(channel) {
            self.table.send(now, id, |outbox| outbox.push_shared(body.clone()));
        }
    }

    pub fn is_linked(&self, shard: ShardId, node: NodeId) -> bool {
        self.mesh.link(Channel { kind: Kind::Live, shard, node }).is_some()
    }

    pub fn handle_ready(&mut self, source: Source, event: &mio::event::Event) {
        match source {
            Source::Link(id) => self.table.handle_ready(id, event),
            Source::Listener => self.listener.handle_ready(),
            Source::Client(_) | Source::Wake => {}
        }
    }

    pub fn has_work(&self) -> bool {
        self.listener.is_ready() || self.table.has_work()
    }

    pub fn read(&mut self, polled: Duration) {
        for _ in 0..ACCEPTS_MAX {
            let Some((stream, from)) = self.listener.accept() else { break };
            if let Err(error) = self.table.accept(self.clock.mono(), stream) {
                debug!(%from, %error, "lost a link as it opened");
            }
        }
        self.table.read(polled, &mut self.buffer);
    }

    /// For a peer, `Up` comes only when its first live link opens, and `Down` when its last one
    /// ends. For a clock link, only `Up` comes.
    pub fn poll_event(&mut self, now: Duration) -> Option<Event> {
        loop {
            let event = self.table.poll_event()?;
            let is_news = match &event {
                Event::Up(end) if end.channel.kind != Kind::Gateway => {
                    self.mesh.handle_up(now, *end, &mut self.table)
                }
                Event::Down(end, why) if end.channel.kind != Kind::Gateway => {
                    self.mesh.handle_down(now, *end, why, &mut self.table)
                }
                _ => true,
            };
            if is_news {
                return Some(event);
            }
        }
    }

    /// Enforces the links' deadlines, and dials the peers that have no link.
    pub fn tick(&mut self, polled: Duration) {
        self.table.tick(polled);
        self.mesh.tick(polled, &mut self.table);
        self.listener.retry();
    }
}
