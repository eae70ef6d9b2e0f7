//! A small blocking Redis client, for the subcommands, the checker and the tests.
//!
//! It dials an address itself, or speaks [over](Client::over) a connection that its caller has made.

mod tls;

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use resp::Reply;
use rustix::net::{RecvFlags, connect_unspec, recv};
use rustls::pki_types::ServerName;

pub use crate::tls::{Authority, Transport};

const TIMEOUT: Duration = Duration::from_secs(30);
/// A read asks for as much as it already has of the reply, within these bounds.
const READ_BYTES_MIN: usize = 16 << 10;
const READ_BYTES_MAX: usize = 256 << 10;

/// Credentials for a server that asks for them.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct Login {
    /// The user to log in as
    #[arg(long, requires = "password")]
    pub user: Option<String>,
    /// The password to log in with
    #[arg(long, env = "WAYBILL_PASSWORD", hide_env_values = true)]
    pub password: Option<String>,
    /// Speak TLS, and trust this authority
    #[arg(long, value_name = "FILE", value_parser = |path: &str| Authority::load(path.as_ref()))]
    pub cacert: Option<Authority>,
    /// The name to expect in certificates, as given to `init --client-name` [default: each node's IP address]
    #[arg(long, value_name = "NAME", value_parser = |name: &str| ServerName::try_from(name.to_owned()))]
    pub tls_name: Option<ServerName<'static>>,
}

impl Login {
    /// The `AUTH` command, if there is a password.
    pub fn command(&self) -> Option<[&str; 3]> {
        Some(["AUTH", self.user.as_deref().unwrap_or("default"), self.password.as_deref()?])
    }
}

/// A blocking connection to a server.
pub trait Stream: Read + Write + Send + Sync {
    /// Sets how long each read and write may wait.
    fn set_timeout(&self, timeout: Duration) -> io::Result<()>;

    /// Called just before it is dropped.
    fn hang_up(&self) {}
}

impl Stream for Transport<TcpStream> {
    fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.socket.set_read_timeout(Some(timeout))?;
        self.socket.set_write_timeout(Some(timeout))
    }

    /// Does what the last close of a socket does. Ours may not be the last, since a child that another
    /// thread is starting has a copy until it runs its program. A node would meanwhile deliver pops to nobody.
    fn hang_up(&self) {
        let has_unread = || {
            let peeked = recv(&self.socket, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
            matches!(peeked, Ok((1, _)))
        };
        if !has_unread() {
            let _ = self.socket.shutdown(Shutdown::Both);
        }
        if has_unread() {
            // This resets the connection.
            let _ = connect_unspec(&self.socket);
        }
    }
}

pub struct Client {
    stream: Box<dyn Stream>,
    /// What has been read, of which the first `parsed` bytes are used up.
    input: Vec<u8>,
    parsed: usize,
    output: Vec<u8>,
}

impl Drop for Client {
    fn drop(&mut self) {
        self.stream.hang_up();
    }
}

impl Client {
    pub fn connect(addr: SocketAddr) -> Result<Client> {
        Client::connect_as(addr, &Login::default())
    }

    pub fn connect_as(addr: SocketAddr, login: &Login) -> Result<Client> {
        Client::connect_within(addr, login, TIMEOUT)
    }

    /// `timeout` holds for the connection, and then for each read and write.
    pub fn connect_within(addr: SocketAddr, login: &Login, timeout: Duration) -> Result<Client> {
        let socket = TcpStream::connect_timeout(&addr, timeout)
            .with_context(|| format!("cannot connect to {addr}"))?;
        socket.set_nodelay(true)?;
        let mut client = Client::over(Transport::new(socket, addr, login)?);
        client.set_timeout(timeout)?;
        if let Some(auth) = login.command()
            && let Reply::Error(error) = client.call(&auth)?
        {
            bail!("{addr} refused the login: {error}");
        }
        Ok(client)
    }

    pub fn over(stream: impl Stream + 'static) -> Client {
        Client { stream: Box::new(stream), input: Vec::new(), parsed: 0, output: Vec::new() }
    }

    /// Sets how long each read and write may wait.
    pub fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.stream.set_timeout(timeout)
    }

    /// Sends one command and waits for its reply. An error reply is a reply, not an `Err`.
    pub fn call(&mut self, args: &[impl AsRef<[u8]>]) -> Result<Reply> {
        self.queue(args);
        self.receive().context("no reply")
    }

    /// As [`Self::call`], but an error reply becomes an `Err`.
    pub fn call_ok(&mut self, args: &[impl AsRef<[u8]>]) -> Result<Reply> {
        match self.call(args)? {
            Reply::Error(error) => bail!("{error}"),
            reply => Ok(reply),
        }
    }

    /// Adds a command to the pipeline, which the next [`Self::receive`] or [`Self::flush`] sends.
    pub fn queue(&mut self, args: &[impl AsRef<[u8]>]) {
        resp::encode_command(args, &mut self.output);
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.output.is_empty() {
            self.stream.write_all(&self.output)?;
            self.stream.flush()?;
            self.output.clear();
        }
        Ok(())
    }

    /// Sends only the first so many bytes of the pipeline.
    pub fn flush_part(&mut self, bytes: usize) -> io::Result<()> {
        let rest = self.output.split_off(bytes.min(self.output.len()));
        let outcome = self.flush();
        self.output = rest;
        outcome
    }

    /// Waits for the first bytes of a reply. False if the timeout came first, which loses nothing.
    pub fn wait_for_reply(&mut self) -> io::Result<bool> {
        if self.parsed < self.input.len() {
            return Ok(true);
        }
        match self.read_more() {
            Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    /// The next reply, which may be an error reply.
    pub fn receive(&mut self) -> io::Result<Reply> {
        self.flush()?;
        self.read_reply(0)
    }

    /// Takes an array an element at a time, or a long one would be decoded again after each read.
    fn read_reply(&mut self, depth: usize) -> io::Result<Reply> {
        loop {
            let rest = &self.input[self.parsed..];
            if let Some((length, used)) = array_header(rest).filter(|_| depth < resp::DEPTH_MAX) {
                self.parsed += used;
                let elements = (0..length).map(|_| self.read_reply(depth + 1));
                return elements.collect::<io::Result<_>>().map(Reply::Array);
            }
            let invalid = |error| io::Error::new(ErrorKind::InvalidData, error);
            if let Some((reply, used)) = Reply::decode(rest).map_err(invalid)? {
                self.parsed += used;
                return Ok(reply);
            }
            self.read_more()?;
        }
    }

    fn read_more(&mut self) -> io::Result<()> {
        self.input.drain(..std::mem::take(&mut self.parsed));
        loop {
            let held = self.input.len();
            self.input.resize(held + held.clamp(READ_BYTES_MIN, READ_BYTES_MAX), 0);
            let read = self.stream.read(&mut self.input[held..]);
            self.input.truncate(held + read.as_ref().map_or(0, |&count| count));
            match read {
                Ok(0) => {
                    return Err(io::Error::new(
                        ErrorKind::UnexpectedEof,
                        "the server closed the connection",
                    ));
                }
                // A read with a timeout is not restarted after a signal, such as a node's SIGCHLD.
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => return read.map(drop),
            }
        }
    }
}

/// The length of the array that begins here, and the bytes that say so.
fn array_header(input: &[u8]) -> Option<(usize, usize)> {
    let rest = input.strip_prefix(b"*")?;
    let digits = &rest[..rest.iter().position(|byte| !byte.is_ascii_digit())?];
    let length = resp::parse_integer(digits)?.try_into().ok()?;
    rest[digits.len()..].starts_with(b"\r\n").then_some((length, digits.len() + 3))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// What a server reads once its client is dropped, while a copy of the client's socket stays open.
    fn read_after_drop(unread: &[u8]) -> Result<usize, ErrorKind> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let socket = TcpStream::connect(address).unwrap();
        let copy = socket.try_clone().unwrap();
        let client = Client::over(Transport::new(socket, address, &Login::default()).unwrap());
        let (mut server, _) = listener.accept().unwrap();
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        if !unread.is_empty() {
            server.write_all(unread).unwrap();
            copy.peek(&mut [0]).unwrap();
        }
        drop(client);
        server.read(&mut [0]).map_err(|error| error.kind())
    }

    #[test]
    fn a_client_hangs_up_though_a_child_has_a_copy_of_its_socket() {
        assert_eq!(read_after_drop(b""), Ok(0));
        assert_eq!(read_after_drop(b"+OK\r\n"), Err(ErrorKind::ConnectionReset));
    }
}
