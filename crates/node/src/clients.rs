//! Accepts clients' sockets, with or without TLS. `host::Clients` then drives them.

use std::io::{self, IoSlice, Write};
use std::net::SocketAddr;
use std::time::Duration;

use gateway::{Entrance, Gateway};
use host::{ClientSocket, Clients, Connection};
use mio::Registry;
use mio::net::TcpStream;

use crate::net::tls::{ClientTls, is_invalid_certificate};
use crate::net::{ReadBuffer, Socket};
use crate::poller::Source;

pub struct Reception {
    registry: Registry,
    tls: Option<ClientTls>,
    limit: usize,
    /// The thread's links read into this too.
    pub buffer: ReadBuffer,
}

impl Reception {
    /// It accepts nobody until it has been [revised](Reception::revise).
    pub fn new(registry: Registry) -> Reception {
        Reception { registry, tls: None, limit: 0, buffer: ReadBuffer::default() }
    }

    pub fn revise(&mut self, tls: Option<ClientTls>, limit: usize) {
        (self.tls, self.limit) = (tls, limit);
    }

    pub fn accept(
        &self,
        now: Duration,
        gateway: &mut Gateway,
        clients: &mut Clients<Socket>,
        (mut stream, from): (TcpStream, SocketAddr),
        entrance: Entrance,
    ) -> io::Result<()> {
        if clients.count() + gateway.lent() >= self.limit {
            // A TLS client is only closed: a handshake is more than a full node should spend.
            if self.tls.is_none() {
                stream.write_all(b"-ERR max number of clients reached\r\n")?;
            }
            return Ok(());
        }
        let tls = self.tls.as_ref().map(ClientTls::accept).transpose()?;
        let mut socket = Socket::new(stream, tls)?;
        let id = gateway.handle_connect(now, from, entrance);
        if let Err(error) = socket.register(&self.registry, Source::Client(id).token()) {
            gateway.handle_closed(now, id);
            return Err(error);
        }
        clients.add(now, id, socket);
        Ok(())
    }
}

impl ClientSocket for Socket {
    type Reader = Reception;

    fn read<'a>(
        &mut self,
        reception: &'a mut Reception,
        limit: usize,
        mut certify: impl FnMut(Option<&str>),
    ) -> io::Result<&'a [u8]> {
        let was_handshaking = self.is_handshaking();
        let input = self.read_at_most(&mut reception.buffer, limit).inspect_err(|error| {
            if is_invalid_certificate(error) {
                certify(None);
            }
        })?;
        // Only the end of the handshake proves that the client has the certificate's key.
        if was_handshaking
            && let Some(session) = self.tls().filter(|it| !it.is_handshaking())
            && let Some([certificate, ..]) = session.peer_certificates()
            && let Some(tls) = &reception.tls
        {
            certify(tls.user_of(certificate).as_deref());
        }
        Ok(input)
    }

    fn has_input(&self) -> bool {
        self.peek().is_some_and(|count| count > 0)
    }

    fn has_input_or_end(&self) -> bool {
        self.peek().is_some()
    }

    fn write(&mut self, pieces: &[IoSlice]) -> io::Result<()> {
        Socket::write(self, pieces).map(drop)
    }
}
