//! The wide-area link between two regions of a local cluster: a proxy that delays everything.
//!
//! One process serves one link. It listens on a port for each node at either end, and forwards to
//! that node. Each direction of each connection is a queue of segments (the opening, data, a close
//! or a reset), and a segment leaves its queue when the link's [`Conditions`] say so: never early,
//! and in the order in which it came. A cut only stops the queues, so neither end is told, and
//! what was sent meanwhile arrives after the heal, as TCP's retransmissions would deliver it.
//!
//! Two things differ from a real network. `connect` returns at once, though no byte arrives before
//! a handshake's worth of delay. And a cut of one direction leaves the other flowing, where real
//! TCP would soon stall for want of acknowledgements; that is the harsher test of a protocol.
//!
//! UDP passes the same ports packet by packet, and is really dropped. With a [`tunnel`], which needs a
//! network namespace, so is TCP: the link then carries IP packets, and the proxy relays no connection.

mod conditions;
mod connection;
mod control;
mod datagrams;
mod packets;
mod path;
mod pipe;
mod relay;
pub mod tunnel;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub use conditions::Conditions;
pub use control::{set_conditions, set_routes, set_stranded};
pub use relay::Relay;

/// What one proxy serves. The link's two ends are numbered 0 and 1.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    /// Where it takes new conditions and routes.
    pub control: SocketAddr,
    pub routes: Vec<Route>,
    /// The link's number, if it is a [`tunnel`].
    pub tunnel: Option<usize>,
    /// The conditions for what each end sends.
    pub conditions: [Conditions; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Route {
    pub listen: SocketAddr,
    pub target: SocketAddr,
    /// The end of the link whose nodes connect to `listen`.
    pub dialer: usize,
}
