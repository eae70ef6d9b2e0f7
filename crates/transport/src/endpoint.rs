//! All the links of a node, and its UDP port.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::link::{Link, Shared};
use crate::losses::SharedLosses;
use crate::quic::{Packet, Quic};
use crate::{Credentials, Error, Event, LinkId, Peer, Stats, Transmit, parity};

/// Give it input, call [`advance`](Self::advance), and then poll it until it is empty. A call that
/// names a link that is not open does nothing.
pub struct Endpoint {
    /// A node has a few for each shard that it hosts, so a search through them is cheap.
    links: BTreeMap<LinkId, Link>,
    shared: Shared,
    /// By the name of each node that has ever been a peer.
    losses: BTreeMap<String, SharedLosses>,
    /// The latest time that it has been told. An earlier one counts as this.
    now: Duration,
    ignored_packets: u64,
}

impl Endpoint {
    /// Permits come from `seed`, so outside a simulation it must be secret.
    pub fn new(credentials: Credentials, seed: [u8; 32]) -> Endpoint {
        parity::prepare();
        let mut permits = ChaCha20Rng::from_seed(seed);
        let quic = Quic::new(credentials, permits.random());
        Endpoint {
            links: BTreeMap::new(),
            shared: Shared { quic, events: VecDeque::new(), permits },
            losses: BTreeMap::new(),
            now: Duration::ZERO,
            ignored_packets: 0,
        }
    }

    /// Connections that are established stay.
    pub fn set_credentials(&mut self, credentials: Credentials) {
        self.shared.quic.credentials = credentials;
    }

    /// Turns parity and repeats on or off, for what this end sends. They begin on.
    pub fn set_parity(&mut self, is_on: bool) {
        self.shared.quic.has_parity = is_on;
    }

    /// Turns compression on or off. A connection has it if both its ends did as it opened. It begins off.
    pub fn set_compression(&mut self, is_on: bool) {
        self.shared.quic.compression.is_on = is_on;
    }

    /// Takes over a TCP connection that has carried no message yet. The other end must do the same.
    pub fn open(&mut self, now: Duration, link: LinkId, peer: Peer) {
        self.close(now, link);
        let losses = self.losses.entry(peer.name.clone()).or_default().clone();
        self.links.insert(link, Link::new(self.now, link, peer, losses));
    }

    /// Its unconfirmed messages may be lost. Events that are waiting can still name it.
    pub fn close(&mut self, now: Duration, link: LinkId) {
        self.note_time(now);
        self.links.remove(&link).into_iter().for_each(|link| link.close(&mut self.shared));
    }

    /// # Panics
    /// If the message is empty, or would pass for a [control frame](crate::is_control).
    pub fn send(&mut self, now: Duration, link: LinkId, message: Bytes) {
        let now = self.note_time(now);
        self.links.get_mut(&link).into_iter().for_each(|link| link.send(now, message.clone()));
    }

    /// Takes each frame of a link's TCP connection, in order. After an error, close the link.
    pub fn handle_frame(&mut self, now: Duration, link: LinkId, frame: Bytes) -> Result<(), Error> {
        let now = self.note_time(now);
        let link = self.links.get_mut(&link).filter(|_| !frame.is_empty());
        link.map_or(Ok(()), |link| link.handle_frame(now, frame, &mut self.shared))
    }

    /// Takes UDP packets that came together. Each but the last has `stride` bytes.
    pub fn handle_datagrams(
        &mut self,
        now: Duration,
        from: SocketAddr,
        local_ip: Option<IpAddr>,
        mut bytes: BytesMut,
        stride: usize,
    ) {
        let now = self.note_time(now);
        while !bytes.is_empty() {
            let bytes = bytes.split_to(stride.clamp(1, bytes.len()));
            let is_taken = self.handle_packet(now, Packet { from, local_ip, bytes });
            self.ignored_packets += u64::from(!is_taken);
        }
    }

    pub fn advance(&mut self, now: Duration) {
        let now = self.note_time(now);
        for link in self.links.values_mut().filter(|link| link.next_wake() <= now) {
            link.advance(now, &mut self.shared);
        }
        self.shared.quic.compression.forget();
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.shared.events.pop_front()
    }

    /// If the socket has no room for these packets, drop them.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.shared.quic.poll_transmit()
    }

    /// When to call [`advance`](Self::advance) even if nothing comes.
    pub fn next_wake(&self) -> Duration {
        self.links.values().map(Link::next_wake).min().unwrap_or(Duration::MAX)
    }

    pub fn stats(&self, link: LinkId) -> Option<Stats> {
        self.links.get(&link).map(Link::stats)
    }

    /// How many packets have belonged to no connection.
    pub fn ignored_packets(&self) -> u64 {
        self.ignored_packets
    }

    fn handle_packet(&mut self, now: Duration, packet: Packet) -> bool {
        if let Some(permit) = packet.permit()
            && let Some(link) = self.links.values_mut().find(|link| link.awaits(permit))
        {
            return link.accept(now, packet, &mut self.shared);
        }
        let Some((handle, event)) = self.shared.quic.route(now, packet) else { return false };
        let link = self.links.values_mut().find(|link| link.connection() == Some(handle));
        link.expect("quinn knows only the links' connections").handle_packet(now, event);
        true
    }

    fn note_time(&mut self, now: Duration) -> Duration {
        self.now = self.now.max(now);
        self.now
    }
}
