//! The client's side of TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore};

use crate::Login;

/// Whom to trust.
#[derive(Clone, Debug)]
pub struct Authority(Arc<ClientConfig>);

impl Authority {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds in seconds")]
    pub fn load(path: &Path) -> Result<Authority> {
        let mut roots = RootCertStore::empty();
        let unreadable = || format!("cannot read the certificate {}", path.display());
        for certificate in CertificateDer::pem_file_iter(path).with_context(unreadable)? {
            roots.add(certificate.with_context(unreadable)?)?;
        }
        let config =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
        Ok(Authority(Arc::new(config)))
    }
}

/// A socket, blocking or not, that may speak TLS.
pub struct Transport<Socket> {
    pub socket: Socket,
    tls: Option<Box<ClientConnection>>,
}

impl<Socket: Read + Write> Transport<Socket> {
    pub fn new(socket: Socket, to: SocketAddr, login: &Login) -> io::Result<Self> {
        let name = login.tls_name.clone().unwrap_or_else(|| to.ip().into());
        let tls =
            login.cacert.as_ref().map(|trusted| ClientConnection::new(trusted.0.clone(), name));
        Ok(Transport { socket, tls: tls.transpose().map_err(io::Error::other)?.map(Box::new) })
    }

    /// Whether a short read leaves nothing behind in the socket.
    pub fn is_plain(&self) -> bool {
        self.tls.is_none()
    }
}

impl Transport<TcpStream> {
    /// Says that nothing more will be sent. Replies can still be read.
    pub fn end_output(&mut self) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.socket.shutdown(Shutdown::Write) };
        tls.send_close_notify();
        send_records(tls, &mut self.socket)
    }
}

impl<Socket: Read + Write> Read for Transport<Socket> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            send_records(tls, &mut self.socket)?;
            tls.read_tls(&mut self.socket)?;
            tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl<Socket: Read + Write> Write for Transport<Socket> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        if tls.is_handshaking() {
            tls.complete_io(&mut self.socket)?;
        }
        send_records(tls, &mut self.socket)?;
        match tls.writer().write(bytes)? {
            0 if !bytes.is_empty() => Err(ErrorKind::WouldBlock.into()),
            count => Ok(count),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| send_records(tls, &mut self.socket))
    }
}

/// Sends what the socket will take.
fn send_records(tls: &mut ClientConnection, socket: &mut impl Write) -> io::Result<()> {
    while tls.wants_write() {
        match tls.write_tls(socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            result => result?,
        };
    }
    Ok(())
}
