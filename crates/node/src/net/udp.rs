//! The peer port's UDP socket. It reads and writes many packets in a call, where the system can.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use socket2::SockRef;
use tracing::{debug, warn};
use transport::Transmit;

/// The most that the kernel hands over as one train of packets.
const TRAIN_BYTES_MAX: usize = 64 << 10;
/// A turn stops reading at either limit, so a flood delays the replicas by about a millisecond.
const READS_MAX: usize = 16;
const READ_BYTES_MAX: usize = 2 << 20;
/// Packets wait in the socket while the node is busy. At its peak this lasts a tenth of a second.
const BUFFER_BYTES: usize = 16 << 20;
const AMPLE_BUFFER_BYTES: usize = 4 << 20;

pub struct Udp {
    socket: UdpSocket,
    offload: UdpSocketState,
    is_readable: bool,
    trains: Box<[u8]>,
}

impl Udp {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Udp> {
        let mut socket = UdpSocket::bind(address).map_err(|error| {
            let advice = "free the port for UDP, or set links.transport = \"tcp\"";
            io::Error::new(error.kind(), format!("{error}; {advice}"))
        })?;
        let options = SockRef::from(&socket);
        // Linux grants what its limits allow, and other systems refuse.
        let _ = options.set_recv_buffer_size(BUFFER_BYTES);
        let _ = options.set_send_buffer_size(BUFFER_BYTES);
        let granted = options.recv_buffer_size()?.min(options.send_buffer_size()?);
        if granted < AMPLE_BUFFER_BYTES && !address.ip().is_loopback() {
            warn!(
                granted,
                "UDP's buffers are small, so a busy node loses packets; see 90-waybill.conf"
            );
        }
        let offload = UdpSocketState::new((&socket).into())?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        let trains = vec![0; BATCH_SIZE * TRAIN_BYTES_MAX].into();
        Ok(Udp { socket, offload, is_readable: false, trains })
    }

    pub fn handle_ready(&mut self) {
        self.is_readable = true;
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Reads a bounded amount, and calls `take` with each train of packets.
    pub fn read(&mut self, mut take: impl FnMut(&RecvMeta, &[u8])) {
        let mut bytes = 0;
        for _ in 0..READS_MAX {
            if !self.is_readable || bytes >= READ_BYTES_MAX {
                return;
            }
            let mut spaces = self.trains.chunks_mut(TRAIN_BYTES_MAX).map(IoSliceMut::new);
            let mut trains: [_; BATCH_SIZE] =
                std::array::from_fn(|_| spaces.next().expect("there is room for a batch"));
            let mut labels = [RecvMeta::default(); BATCH_SIZE];
            let count = match self.offload.recv((&self.socket).into(), &mut trains, &mut labels) {
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                Err(error) => {
                    debug!(%error, "cannot read a UDP packet");
                    0
                }
            };
            // A batch that is not full has drained the socket, and the next packet raises an event.
            self.is_readable = count == BATCH_SIZE;
            for (label, train) in labels.iter().zip(&trains).take(count) {
                bytes += label.len;
                take(label, &train[..label.len]);
            }
        }
    }

    /// A packet that the system will not take is lost, like any other.
    pub fn send(&self, transmit: &Transmit) {
        let &Transmit { to, local_ip, segment_bytes, .. } = transmit;
        for train in transmit.bytes.chunks(segment_bytes * self.offload.max_gso_segments()) {
            let train = quinn_udp::Transmit {
                destination: to,
                ecn: None,
                contents: train,
                segment_size: (train.len() > segment_bytes).then_some(segment_bytes),
                src_ip: local_ip,
            };
            if let Err(error) = self.offload.try_send((&self.socket).into(), &train) {
                debug!(%to, %error, "cannot send a UDP packet");
            }
        }
    }
}
