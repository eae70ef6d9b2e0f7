//! UDP through the proxy's ports. It forwards as a NAT does: the target sees each dialler at a port
//! of its own, and what the target sends there goes back to that dialler.
//!
//! Packets are delayed and dropped one by one. But they enter and leave in trains, as they do through a
//! network card with offloads, or a node would pay far more for its UDP here than for its TCP.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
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
const TRAIN_BYTES_MAX: usize = 1 << 16;
const TRAIN_PACKETS_MAX: usize = 44;

/// Each socket is known by its port, which is also its token.
pub(super) struct Datagrams {
    registry: Registry,
    sockets: FxHashMap<u16, Socket>,
    /// The port that stands in for a dialler, by the port that it dialled and its address.
    stand_ins: FxHashMap<(u16, SocketAddr), u16>,
    /// What is left of the last train that was read, with the end that sent it.
    received: VecDeque<(usize, Datagram)>,
    /// The packets that are about to be delivered.
    train: Option<Train>,
    stranded: Vec<u16>,
    buffer: Vec<u8>,
}

/// Packets that go the same way. Only the last may be shorter than the others.
struct Train {
    all: Datagram,
    packet_bytes: usize,
}

impl Train {
    fn takes(&self, next: &Datagram, packets_max: usize) -> bool {
        let bytes = self.all.payload.len();
        (next.from_port, next.to) == (self.all.from_port, self.all.to)
            && (1..=self.packet_bytes).contains(&next.payload.len())
            && bytes.is_multiple_of(self.packet_bytes)
            && bytes < packets_max * self.packet_bytes
    }
}

struct Socket {
    udp: UdpSocket,
    offload: UdpSocketState,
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
        Datagrams {
            registry,
            sockets: FxHashMap::default(),
            stand_ins: FxHashMap::default(),
            received: VecDeque::new(),
            train: None,
            stranded: Vec::new(),
            buffer: vec![0; TRAIN_BYTES_MAX],
        }
    }

    /// Reads one train. Returns `None` if none waits.
    fn read(&mut self, port: u16) -> Option<()> {
        let &Socket { ref udp, ref offload, route, dialler } = self.sockets.get(&port)?;
        let mut meta = [RecvMeta::default()];
        offload.recv(udp.into(), &mut [IoSliceMut::new(&mut self.buffer)], &mut meta).ok()?;
        let [RecvMeta { addr, len, stride, .. }] = meta;
        let (end, from_port, to) = match dialler {
            Some(dialler) => (1 - route.dialer, Ok(route.listen.port()), dialler),
            None => (route.dialer, self.stand_in(route, addr), route.target),
        };
        let is_cut = self.stranded.iter().any(|&it| it == addr.port() || it == to.port());
        if let (Ok(from_port), 1..=PAYLOAD_BYTES_MAX, false) = (from_port, stride, is_cut) {
            let datagram =
                |payload: &[u8]| (end, Datagram { from_port, to, payload: payload.into() });
            self.received.extend(self.buffer[..len].chunks(stride).map(datagram));
        }
        Some(())
    }

    fn stand_in(&mut self, route: Route, dialler: SocketAddr) -> io::Result<u16> {
        Ok(match self.stand_ins.entry((route.listen.port(), dialler)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(place) => {
                let (port, socket) = bind(&self.registry, (Ipv4Addr::LOCALHOST, 0).into(), route)?;
                self.sockets.insert(port, Socket { dialler: Some(dialler), ..socket });
                *place.insert(port)
            }
        })
    }
}

fn bind(registry: &Registry, address: SocketAddr, route: Route) -> io::Result<(u16, Socket)> {
    let mut udp = UdpSocket::bind(address)?;
    let _ = SockRef::from(&udp).set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
    let port = udp.local_addr()?.port();
    registry.register(&mut udp, Token(port.into()), Interest::READABLE)?;
    let offload = UdpSocketState::new((&udp).into())?;
    Ok((port, Socket { udp, offload, route, dialler: None }))
}

impl Ports for Datagrams {
    type Packet = Datagram;

    fn set_routes(&mut self, routes: &[Route]) -> Result<()> {
        self.sockets.retain(|_, socket| routes.contains(&socket.route));
        self.stand_ins.retain(|_, port| self.sockets.contains_key(port));
        for &route in routes {
            if let Entry::Vacant(place) = self.sockets.entry(route.listen.port()) {
                let (_, socket) = bind(&self.registry, route.listen, route)
                    .with_context(|| format!("cannot take UDP on {}", route.listen))?;
                place.insert(socket);
            }
        }
        Ok(())
    }

    fn set_stranded(&mut self, ports: &[u16]) {
        self.stranded = ports.into();
    }

    fn receive(&mut self, Token(port): Token) -> Option<(usize, Header, Datagram)> {
        while self.received.is_empty() {
            self.read(port as u16)?;
        }
        let (end, datagram) = self.received.pop_front()?;
        let header = Header { bytes: datagram.payload.len() + HEADER_BYTES, is_udp: true };
        Some((end, header, datagram))
    }

    fn deliver(&mut self, datagram: Datagram) {
        let Some(socket) = self.sockets.get(&datagram.from_port) else { return };
        let most = socket.offload.max_gso_segments().min(TRAIN_PACKETS_MAX);
        match &mut self.train {
            Some(train) if train.takes(&datagram, most) => {
                train.all.payload.extend(datagram.payload)
            }
            _ => {
                self.flush();
                self.train = Some(Train { packet_bytes: datagram.payload.len(), all: datagram });
            }
        }
    }

    fn flush(&mut self) {
        let Some(Train { all, packet_bytes }) = self.train.take() else { return };
        let Some(Socket { udp, offload, .. }) = self.sockets.get(&all.from_port) else { return };
        let transmit = Transmit {
            destination: all.to,
            ecn: None,
            contents: &all.payload,
            segment_size: Some(packet_bytes),
            src_ip: None,
        };
        let _ = offload.try_send(udp.into(), &transmit);
    }
}
