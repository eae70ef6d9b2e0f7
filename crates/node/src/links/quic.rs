//! Runs the [`transport`] beside each live link whose two ends have agreed on QUIC.
//!
//! The TCP link stays in the [`Table`], and its life is the link's life. But all its messages pass
//! through the transport, which chooses what carries them.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use monitor::packets::Packets;
use monitor::report;
use rustc_hash::FxHashMap;
use tracing::{info, warn};
use transport::{Carrier, Credentials, Endpoint, Peer, Stats};

use super::{End, Event, LinkId, Table};
use crate::net::Udp;
use crate::net::hello::{Channel, Identity};
use crate::poller::Source;

/// A link has fallen back once it has been on TCP for this long, which allows for two handshakes.
const FALLEN_BACK_AFTER: Duration = Duration::from_secs(5);

pub struct Quic {
    endpoint: Endpoint,
    socket: Udp,
    links: FxHashMap<LinkId, Link>,
    /// The counts of the links that have ended.
    former: FxHashMap<Channel, Packets>,
    /// The endpoint has had input since it last advanced.
    has_input: bool,
    messages: VecDeque<(End, Bytes)>,
}

struct Link {
    end: End,
    peer: String,
    on_tcp_since: Option<Duration>,
    has_fallen_back: bool,
}

impl Quic {
    pub fn new(identity: &Identity, address: SocketAddr, registry: &Registry) -> io::Result<Quic> {
        let socket = Udp::bind(address, registry, Source::Udp.token())?;
        let mut endpoint = Endpoint::new(credentials(identity), rand::random());
        endpoint.set_parity(identity.config.links.parity);
        Ok(Quic {
            endpoint,
            socket,
            links: FxHashMap::default(),
            former: FxHashMap::default(),
            has_input: false,
            messages: VecDeque::new(),
        })
    }

    /// Takes up new certificates, and forgets the links that the table has dropped.
    pub fn revise(&mut self, now: Duration, identity: &Identity, table: &Table) {
        if identity.tls.is_some() {
            self.endpoint.set_credentials(credentials(identity));
        }
        self.close_dropped_links(now, table);
        self.messages.retain(|(end, _)| self.links.contains_key(&end.id));
    }

    pub fn handle_ready(&mut self) {
        self.socket.handle_ready();
    }

    pub fn read(&mut self, polled: Duration) {
        self.socket.read(|label, train| {
            let (from, to) = (label.addr, label.dst_ip);
            self.endpoint.handle_datagrams(polled, from, to, train.into(), label.stride);
            self.has_input = true;
        });
    }

    /// Sees each event of the table. Returns it, unless it was the transport's.
    pub fn intercept(&mut self, now: Duration, event: Event, table: &mut Table) -> Option<Event> {
        match event {
            Event::Up(end) => self.open(now, end, table),
            Event::Frame(end, frame) if self.carries(end.id) => {
                self.has_input = true;
                if let Err(why) = self.endpoint.handle_frame(now, end.id, frame) {
                    table.reject(now, end.id, why);
                }
                return None;
            }
            Event::Down(end, _) => self.close(now, end.id),
            _ => {}
        }
        Some(event)
    }

    fn open(&mut self, now: Duration, end: End, table: &Table) {
        let Some(role) = table.quic_role(end.id) else { return };
        let (config, node) = (&table.identity().config, end.channel.node);
        self.endpoint.open(now, end.id, Peer { name: config.certified_name(node), role });
        let peer = config.nodes[node].name.clone();
        self.links
            .insert(end.id, Link { end, peer, on_tcp_since: Some(now), has_fallen_back: false });
    }

    fn close(&mut self, now: Duration, id: LinkId) {
        let Some(link) = self.links.remove(&id) else { return };
        let total = self.former.entry(link.end.channel).or_default();
        *total = total.plus(self.endpoint.stats(id).map(packets).unwrap_or_default());
        self.endpoint.close(now, id);
    }

    /// The table has no event for a link that this node has closed.
    fn close_dropped_links(&mut self, now: Duration, table: &Table) {
        for id in Vec::from_iter(self.links.keys().copied().filter(|&id| !table.contains(id))) {
            self.close(now, id);
        }
    }

    pub fn carries(&self, id: LinkId) -> bool {
        self.links.contains_key(&id)
    }

    pub fn send(&mut self, now: Duration, id: LinkId, message: Bytes) {
        self.endpoint.send(now, id, message);
    }

    /// The next message that has come, by either carrier.
    pub fn poll_message(&mut self, now: Duration, table: &mut Table) -> Option<Event> {
        if self.has_input {
            self.advance(now, table);
        }
        self.messages.pop_front().map(|(end, message)| Event::Frame(end, message))
    }

    /// Sends what is due. Frames for TCP are only queued, so the table must write afterwards.
    pub fn write(&mut self, now: Duration, table: &mut Table) {
        self.advance(now, table);
        while let Some(transmit) = self.endpoint.poll_transmit() {
            self.socket.send(&transmit);
        }
    }

    fn advance(&mut self, now: Duration, table: &mut Table) {
        self.has_input = false;
        self.endpoint.advance(now);
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                transport::Event::Message(id, message) => {
                    table.note_message(now, id);
                    self.messages.extend(self.links.get(&id).map(|link| (link.end, message)));
                }
                transport::Event::Frame(id, frame) => {
                    table.send(now, id, |outbox| outbox.push_shared(frame));
                }
                transport::Event::Switched(id, carrier) => {
                    if let Some(link) = self.links.get_mut(&id) {
                        link.switch(now, carrier);
                    }
                }
            }
        }
    }

    pub fn tick(&mut self, now: Duration, table: &Table) {
        self.close_dropped_links(now, table);
        self.links.values_mut().for_each(|link| link.tick(now));
    }

    pub fn next_wake(&self) -> Duration {
        let has_work = self.socket.is_readable() || !self.messages.is_empty();
        if has_work { Duration::ZERO } else { self.endpoint.next_wake() }
    }

    pub fn carrier(&self, id: LinkId) -> report::Carrier {
        match self.links.get(&id) {
            Some(Link { has_fallen_back: true, .. }) => report::Carrier::Fallback,
            Some(Link { on_tcp_since: None, .. }) => report::Carrier::Quic,
            _ => report::Carrier::Tcp,
        }
    }

    /// The counts of all links that this channel has had.
    pub fn packets(&self, channel: Channel) -> Packets {
        let open = self.links.values().filter(|link| link.end.channel == channel);
        let counts = open.filter_map(|link| self.endpoint.stats(link.end.id)).map(packets);
        counts.fold(self.former.get(&channel).copied().unwrap_or_default(), Packets::plus)
    }

    pub fn ignored_packets(&self) -> u64 {
        self.endpoint.ignored_packets()
    }
}

impl Link {
    fn switch(&mut self, now: Duration, carrier: Carrier) {
        match carrier {
            Carrier::Tcp => _ = self.on_tcp_since.get_or_insert(now),
            Carrier::Quic => self.on_tcp_since = None,
            Carrier::Both => {}
        }
        if self.on_tcp_since.is_none() && std::mem::take(&mut self.has_fallen_back) {
            let (peer, shard) = (&self.peer, self.end.channel.shard);
            info!(peer, %shard, event = "link_on_quic", "UDP passes again, so the link uses QUIC");
        }
    }

    fn tick(&mut self, now: Duration) {
        let is_overdue = self.on_tcp_since.is_some_and(|since| now >= since + FALLEN_BACK_AFTER);
        if is_overdue && !std::mem::replace(&mut self.has_fallen_back, true) {
            let (peer, shard) = (&self.peer, self.end.channel.shard);
            warn!(peer, %shard, event = "link_fell_back", "UDP does not pass, so the link uses TCP");
        }
    }
}

fn credentials(identity: &Identity) -> Credentials {
    identity.tls.as_ref().map_or_else(Credentials::throwaway, |tls| tls.for_quic())
}

fn packets(stats: Stats) -> Packets {
    Packets {
        sent: stats.sent_packets,
        lost: stats.lost_packets,
        repaired: stats.repaired_packets,
        bytes: stats.sent_bytes,
        parity_bytes: stats.parity_bytes,
        fallbacks: stats.fallbacks,
    }
}
