//! Carries live messages between regions, so that a lost packet costs no round trip.
//!
//! A *link* is a TCP connection that the caller has opened, and a QUIC connection that this crate
//! runs beside it. Whichever of them carries a message, the other end gets it once and in order.
//! `docs/internals/transport.md` explains the design.
//!
//! ```text
//! endpoint       all links, and which of them a packet is for
//!   compression  longer messages, compressed once for all links
//!   link         one link: invitations, and which carrier a message takes
//!     lateness   whether loss has made QUIC too slow to be kept
//!     outbox     the messages that the other end has not confirmed
//!     connection one QUIC connection
//!       feedback   what quinn learns from acknowledgements, in rounds
//!       window     the congestion controller
//!       losses     how the path loses packets when it is not congested
//!       redundancy the parity and repeats to send
//!       patches    small messages as differences
//!       inbound    the received stream, with its holes filled
//! ```
//!
//! The crate has no clock or socket. TLS draws its own randomness, on which no size or timing
//! depends, so a simulated run repeats exactly.

mod compression;
mod connection;
mod credentials;
mod endpoint;
mod feedback;
mod format;
mod inbound;
mod link;
mod losses;
mod outbox;
mod parity;
mod patches;
mod quic;
mod redundancy;
mod window;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;

pub use self::credentials::Credentials;
pub use self::endpoint::Endpoint;
pub use self::format::is_control;
#[doc(hidden)]
pub use self::inbound::Inbound;

/// The caller's name for a link.
pub type LinkId = u64;

/// The other end of a link.
pub struct Peer {
    /// The name that its certificate must have, if the cluster has certificates. Links to one name
    /// are taken to share a path.
    pub name: String,
    pub role: Role,
}

/// This end's part in the link's TCP connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// It dialled this address.
    Dialler(SocketAddr),
    Acceptor,
}

#[derive(Debug)]
pub enum Event {
    /// The link's next message has come.
    Message(LinkId, Bytes),
    /// Write this frame on the link's TCP connection. If that fails, close the link.
    Frame(LinkId, Bytes),
    /// The messages that this end sends have changed their carrier.
    Switched(LinkId, Carrier),
    /// Whether the path loses many packets where it has no queue. It is said once as the link opens, and at each change.
    Lossy(LinkId, bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Carrier {
    #[default]
    Tcp,
    Quic,
    /// The QUIC connection is new or has stalled, so each message goes both ways.
    Both,
}

/// UDP packets for one address, laid out for one system call.
pub struct Transmit {
    pub to: SocketAddr,
    /// The address to send them from, if it matters.
    pub local_ip: Option<IpAddr>,
    pub bytes: Vec<u8>,
    /// The size of each packet. The last may be shorter.
    pub segment_bytes: usize,
}

impl Transmit {
    pub fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.chunks(self.segment_bytes)
    }
}

/// How a link fares. All but `repaired_packets` is about what this end sends.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stats {
    pub carrier: Carrier,
    /// The share of packets that was lost in about the last half minute, for whatever reason.
    pub loss: f64,
    pub round_trip: Duration,
    pub window_bytes: u64,
    /// The largest UDP payload that the path is known to carry.
    pub packet_bytes: usize,
    /// Whether the path has lately been congested. There is no parity meanwhile.
    pub is_congested: bool,
    /// Whether everything is sent twice, because the path has had a burst of loss.
    pub is_repeating: bool,
    /// The messages that the other end has not confirmed, whether they are waiting or on their way.
    pub queued_bytes: u64,
    /// This and the following are totals over the link's life.
    pub sent_packets: u64,
    pub lost_packets: u64,
    /// All UDP payload.
    pub sent_bytes: u64,
    /// The part of that which was parity or repeats.
    pub parity_bytes: u64,
    /// Lost packets of the other end's, which this end rebuilt without waiting for them.
    pub repaired_packets: u64,
    /// How often a QUIC connection that had carried messages was given up.
    pub fallbacks: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the other end sent {0}")]
    Malformed(&'static str),
    #[error("the TLS settings do not allow QUIC")]
    Unsuitable,
}
