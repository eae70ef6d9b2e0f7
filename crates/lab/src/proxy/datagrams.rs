//! UDP through the proxy's ports. It forwards as a NAT does: the target sees each dialler at a port
//! of its own, and what the target sends there goes back to that dialler.

use std::collections::hash_map::Entry;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use socket2::SockRef;

use super::Route;
use super::packets::Ports;
use super::path::{Header, Packet};

/// The IP and UDP headers.
const HEADER_BYTES: usize = 28;
/// Loopback would carry far larger packets than a path between regions does.
const PAYLOAD_BYTES_MAX: usize = 1500 - HEADER_BYTES;
/// The system may grant less, and then drops what comes faster than we read.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;

/// Each socket is known by its port, which is also its token.
pub(super) struct Datagrams {
    registry: Registry,
    sockets: FxHashMap<u16, Socket>,
    /// The port that stands in for a dialler, by the port that it dialled and its address.
    stand_ins: FxHashMap<(u16, SocketAddr), u16>,
}

struct Socket {
    udp: UdpSocket,
    route: Route,
    /// The dialler for which it stands in. A route's own socket has none.
    dialler: Option<SocketAddr>,
}

#[derive(Clone)]
pub(super) struct Datagram {
    from_port: u16,
    to: SocketAddr,
    payload: Vec<u8>,
}

impl Packet for Datagram {
    fn payload_mut(&mut self) -> &mut [u8] {
        &mut self.payload
    }
}

impl Datagrams {
    pub fn new(registry: Registry) -> Datagrams {
        Datagrams { registry, sockets: FxHashMap::default(), stand_ins: FxHashMap::default() }
    }

    fn stand_in(&mut self, route: Route, dialler: SocketAddr) -> io::Result<u16> {
        Ok(match self.stand_ins.entry((route.listen.port(), dialler)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(place) => {
                let (port, udp) = bind(&self.registry, (Ipv4Addr::LOCALHOST, 0).into())?;
                self.sockets.insert(port, Socket { udp, route, dialler: Some(dialler) });
                *place.insert(port)
            }
        })
    }
}

fn bind(registry: &Registry, address: SocketAddr) -> io::Result<(u16, UdpSocket)> {
    let mut udp = UdpSocket::bind(address)?;
    let _ = SockRef::from(&udp).set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
    let port = udp.local_addr()?.port();
    registry.register(&mut udp, Token(port.into()), Interest::READABLE)?;
    Ok((port, udp))
}

impl Ports for Datagrams {
    type Packet = Datagram;

    fn set_routes(&mut self, routes: &[Route]) -> Result<()> {
        self.sockets.retain(|_, socket| routes.contains(&socket.route));
        self.stand_ins.retain(|_, port| self.sockets.contains_key(port));
        for &route in routes {
            if let Entry::Vacant(place) = self.sockets.entry(route.listen.port()) {
                let (_, udp) = bind(&self.registry, route.listen)
                    .with_context(|| format!("cannot take UDP on {}", route.listen))?;
                place.insert(Socket { udp, route, dialler: None });
            }
        }
        Ok(())
    }

    fn receive(&mut self, Token(port): Token) -> Option<(usize, Header, Datagram)> {
        let mut buffer = [0; PAYLOAD_BYTES_MAX + 1];
        loop {
            let socket = self.sockets.get(&(port as u16))?;
            let (bytes, sender) = socket.udp.recv_from(&mut buffer).ok()?;
            let route = socket.route;
            let (end, from_port, to) = match socket.dialler {
                Some(dialler) => (1 - route.dialer, Ok(route.listen.port()), dialler),
                None => (route.dialer, self.stand_in(route, sender), route.target),
            };
            if let (Ok(from_port), ..=PAYLOAD_BYTES_MAX) = (from_port, bytes) {
                let header = Header { bytes: bytes + HEADER_BYTES, is_udp: true };
                let payload = buffer[..bytes].to_vec();
                return Some((end, header, Datagram { from_port, to, payload }));
            }
        }
    }

    fn deliver(&mut self, datagram: Datagram) {
        if let Some(socket) = self.sockets.get(&datagram.from_port) {
            let _ = socket.udp.send_to(&datagram.payload, datagram.to);
        }
    }
}
