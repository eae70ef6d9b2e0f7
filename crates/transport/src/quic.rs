//! quinn's endpoint, with our settings, and a guard that keeps strangers from it.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionEvent, ConnectionHandle, ConnectionId,
    DatagramEvent, EndpointConfig, EndpointEvent, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig, VarInt,
};

use crate::feedback::Feedback;
use crate::format::Permit;
use crate::outbox::UNCONFIRMED_BYTES_MAX;
use crate::{Credentials, Transmit};

const VERSION: u32 = 1;
const CONNECTION_ID_BYTES: usize = 4;
/// The kernel sends up to 64 kB in one call.
const SEGMENTS_MAX: usize = 50;
/// Packets are acknowledged this many at a time, or after this long. Half of the least window is
/// more than that.
const ACK_PACKETS: u32 = 10;
const ACK_DELAY: Duration = Duration::from_millis(20);
/// Until one has been measured, a handshake's lost packet is sent again after three times this.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Only time tells that a packet is lost, and not that others have overtaken it. A path that reorders
/// packets would otherwise seem to lose most of them.
const LOST_AFTER_ROUND_TRIPS: f32 = 1.25;
const DATAGRAM_BUFFER_BYTES: usize = 4 << 20;

pub struct Quic {
    endpoint: quinn_proto::Endpoint,
    pub credentials: Credentials,
    /// Whether connections may send parity and repeats.
    pub has_parity: bool,
    pub compression: crate::compression::Compression,
    /// quinn counts time in `Instant`s. Ours are all this one plus the caller's time.
    origin: Instant,
    scratch: Vec<u8>,
    transmits: VecDeque<Transmit>,
}

/// A connection as quinn hands it over.
pub type Opened = (ConnectionHandle, quinn_proto::Connection);

/// One UDP packet that has come.
pub struct Packet {
    pub from: SocketAddr,
    pub local_ip: Option<IpAddr>,
    pub bytes: BytesMut,
}

impl Packet {
    /// Its connection id, if that could be a permit. RFC 8999 has the layout.
    pub fn permit(&self) -> Option<Permit> {
        let has_one = self.has_long_header() && self.bytes.get(5) == Some(&16);
        self.bytes.get(6..22).filter(|_| has_one)?.try_into().ok()
    }

    fn has_long_header(&self) -> bool {
        self.bytes.first().is_some_and(|byte| byte & 0x80 != 0)
    }

    /// Among these is the unauthenticated packet that would end a handshake for its version.
    fn is_of_another_version(&self) -> bool {
        self.has_long_header() && self.bytes.get(1..5) != Some(&VERSION.to_be_bytes())
    }
}

impl Quic {
    pub fn new(credentials: Credentials, seed: [u8; 32]) -> Quic {
        let mut config = EndpointConfig::default();
        config
            .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
            .supported_versions(vec![VERSION])
            // We send no resets, so quinn need not compute any.
            .min_reset_interval(Duration::from_secs(u32::MAX.into()))
            .rng_seed(Some(seed));
        Quic {
            // Without a server's settings, it opens no connection and derives no key for anyone.
            endpoint: quinn_proto::Endpoint::new(Arc::new(config), None, true, None),
            credentials,
            has_parity: true,
            compression: Default::default(),
            origin: Instant::now(),
            scratch: Vec::new(),
            transmits: VecDeque::new(),
        }
    }

    pub fn instant(&self, time: Duration) -> Instant {
        self.origin + time
    }

    pub fn time(&self, instant: Instant) -> Duration {
        instant - self.origin
    }

    /// Finds the connection that a packet is for.
    pub fn route(
        &mut self,
        now: Duration,
        packet: Packet,
    ) -> Option<(ConnectionHandle, ConnectionEvent)> {
        match self.handle(now, packet)? {
            DatagramEvent::ConnectionEvent(handle, event) => Some((handle, event)),
            _ => None,
        }
    }

    /// Opens a connection for a packet that has a valid permit.
    pub fn accept(&mut self, now: Duration, packet: Packet, feedback: &Feedback) -> Option<Opened> {
        let mut config = ServerConfig::with_crypto(self.credentials.accepting());
        config.transport_config(settings(feedback)).migration(false);
        self.endpoint.set_server_config(Some(Arc::new(config)));
        let event = self.handle(now, packet);
        self.endpoint.set_server_config(None);
        let DatagramEvent::NewConnection(incoming) = event? else { return None };
        self.endpoint.accept(incoming, self.instant(now), &mut self.scratch, None).ok()
    }

    /// Dials the node `name`, whose invitation had `permit` and `certificate`.
    pub fn dial(
        &mut self,
        now: Duration,
        (address, name): (SocketAddr, &str),
        (permit, certificate): (Permit, &[u8]),
        feedback: &Feedback,
    ) -> Option<Opened> {
        let (crypto, name) = self.credentials.to_dial(name, certificate)?;
        let mut config = ClientConfig::new(crypto);
        config.transport_config(settings(feedback));
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&permit)));
        self.endpoint.connect(self.instant(now), config, address, name).ok()
    }

    /// Passes on what a connection has to tell its endpoint, and the answers.
    pub fn attend(&mut self, handle: ConnectionHandle, connection: &mut quinn_proto::Connection) {
        while let Some(event) = connection.poll_endpoint_events() {
            // Only `forget` frees a handle, so that none is reused while a link still has it.
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(handle, event)
            {
                connection.handle_event(answer);
            }
        }
    }

    pub fn forget(&mut self, handle: ConnectionHandle) {
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }

    /// Queues a connection's next packets, and returns them.
    pub fn transmit(
        &mut self,
        now: Duration,
        connection: &mut quinn_proto::Connection,
    ) -> Option<&Transmit> {
        self.scratch.clear();
        let it = connection.poll_transmit(self.instant(now), SEGMENTS_MAX, &mut self.scratch)?;
        self.transmits.push_back(Transmit {
            to: it.destination,
            local_ip: it.src_ip,
            bytes: self.scratch[..it.size].to_vec(),
            segment_bytes: it.segment_size.unwrap_or(it.size),
        });
        self.transmits.back()
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    /// Whatever quinn would answer goes to `scratch`, and no further.
    fn handle(&mut self, now: Duration, packet: Packet) -> Option<DatagramEvent> {
        if packet.is_of_another_version() {
            return None;
        }
        let Packet { from, local_ip, bytes } = packet;
        self.scratch.clear();
        self.endpoint.handle(self.instant(now), from, local_ip, None, bytes, &mut self.scratch)
    }
}

fn settings(feedback: &Feedback) -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold((ACK_PACKETS - 1).into()).max_ack_delay(Some(ACK_DELAY));
    acks.reordering_threshold(VarInt::from_u32(0));
    // The outbox has the limit that counts.
    let stream_bytes = 2 * UNCONFIRMED_BYTES_MAX as u32;
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(1))
        .stream_receive_window(stream_bytes.into())
        .send_window(stream_bytes.into())
        .datagram_receive_buffer_size(Some(DATAGRAM_BUFFER_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BUFFER_BYTES)
        // The link decides when a connection is over.
        .max_idle_timeout(None)
        // Packets stay at QUIC's least size. Larger ones would save 1% of the bytes, and would stall
        // the link for seconds when its path shrinks.
        .mtu_discovery_config(None)
        .packet_threshold(u32::MAX)
        .time_threshold(LOST_AFTER_ROUND_TRIPS)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(feedback.clone()));
    Arc::new(config)
}
