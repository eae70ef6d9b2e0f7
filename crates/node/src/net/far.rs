//! What a TCP socket between two regions asks of the kernel.

use std::io;
use std::net::SocketAddr;

use cluster::{Config, NodeId};
use socket2::{Domain, SockRef, Socket, Type};

use super::hello::Kind;

/// A segment of this size fits in 1,280 bytes, which every IPv6 path and nearly every tunnel carries.
const SMALL_SEGMENT_BYTES: u32 = 1220;
/// The most that a transfer leaves unsent in its socket. A rate that is lowered would otherwise take effect seconds later.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 512 << 10;

pub struct FarSockets {
    congestion: Option<String>,
    refusal: Option<String>,
    is_loopback: bool,
}

impl FarSockets {
    /// Tries the congestion control on a spare socket, so that a refusal is known before any link.
    pub fn new(config: &Config, me: NodeId) -> FarSockets {
        let peer = &config.nodes[me].peer;
        let is_loopback =
            peer.literal().map_or(peer.host() == "localhost", |it| it.ip().is_loopback());
        let wanted = match config.links.tcp_congestion.as_deref() {
            _ if config.regions().len() == 1 => None,
            Some("system") => None,
            // CUBIC takes every loss for congestion, and BBR does not.
            None if cfg!(target_os = "linux") && !is_loopback => Some("bbr"),
            named => named,
        };
        let refusal = wanted.and_then(|name| {
            let spare = Socket::new(Domain::IPV4, Type::STREAM, None);
            let error = spare.and_then(|spare| set_congestion(&spare, name)).err()?;
            Some(match error.kind() {
                io::ErrorKind::NotFound => format!("the kernel has not loaded {name}"),
                io::ErrorKind::PermissionDenied => format!("the kernel keeps {name} for root"),
                _ => format!("cannot have {name}: {error}"),
            })
        });
        let congestion = wanted.filter(|_| refusal.is_none()).map(String::from);
        FarSockets { congestion, refusal, is_loopback }
    }

    /// Why the kernel does not give the congestion control that is wanted.
    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    pub fn is_loopback(&self) -> bool {
        self.is_loopback
    }

    /// A socket works without any of this, so a failure is ignored. The size of its segments counts
    /// only if it has yet to connect, and then in both directions.
    pub fn adjust(&self, socket: SockRef, kind: Kind) {
        if let Some(name) = &self.congestion {
            let _ = set_congestion(&socket, name);
        }
        // If a path begins to drop large packets without saying so, the kernel takes seconds to try
        // smaller ones. These links give up sooner, and each new one would begin with large ones.
        if matches!(kind, Kind::Live | Kind::Gateway) && !self.is_loopback {
            let _ = socket.set_tcp_mss(SMALL_SEGMENT_BYTES);
        }
        #[cfg(target_os = "linux")]
        if kind == Kind::Transfer {
            let _ = socket.set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
        }
    }
}

/// Has every connection that the listener accepts keep to small segments, in both directions. That
/// covers each kind of link, and the tools, whoever dials.
pub fn limit_segments(listener: SockRef) -> io::Result<()> {
    let address = listener.local_addr()?.as_socket();
    if address.is_some_and(|address| address.ip().is_loopback()) {
        return Ok(());
    }
    listener.set_tcp_mss(SMALL_SEGMENT_BYTES)
}

/// Begins to connect without blocking, once `adjust` has seen the socket.
pub fn connect(
    address: SocketAddr,
    adjust: impl FnOnce(SockRef),
) -> io::Result<mio::net::TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    adjust((&socket).into());
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

#[cfg(target_os = "linux")]
fn set_congestion(socket: &Socket, name: &str) -> io::Result<()> {
    socket.set_tcp_congestion(name.as_bytes())
}

#[cfg(not(target_os = "linux"))]
fn set_congestion(_: &Socket, _: &str) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
