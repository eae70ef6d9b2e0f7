//! A blocking link, for work that has a thread to itself: transfers, backups and last words.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use cluster::{Address, NodeId, ShardId};
use prost::Message;
use rustls::Connection;

use super::frame::{self, Decoder};
use super::hello::{Answer, Channel, HELLO_BYTES_MAX, Hello, Identity, Kind};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const IO_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Stream {
    socket: TcpStream,
    tls: Option<Connection>,
    /// The name of the machine at the other end, if that is a node.
    pub(crate) peer: String,
    is_banned: BanCheck,
}

type BanCheck = Box<dyn Fn(&str) -> bool + Send + Sync>;

/// Opens a transfer link to `node`'s replica of `shard`, in the name of `identity`.
pub fn dial_transfer(identity: &Identity, node: NodeId, shard: ShardId) -> io::Result<Stream> {
    dial(identity, Channel { kind: Kind::Transfer, shard, node })
}

/// Returns once the other end has welcomed the link.
pub(crate) fn dial(identity: &Identity, channel: Channel) -> io::Result<Stream> {
    dial_with(identity, channel, &identity.hello(channel))
}

pub(crate) fn dial_with(
    identity: &Identity,
    channel: Channel,
    hello: &Hello,
) -> io::Result<Stream> {
    let node = channel.node;
    let name = identity.config.holder_name(node);
    identity.config.check_not_banned(name).map_err(io::Error::other)?;
    let tls = identity.tls.as_ref().map(|tls| tls.dial(&identity.config, name)).transpose()?;
    let mut stream = Stream::connect(identity.config.dial_address(identity.me, node), tls)?;
    identity.adjust_socket((&stream.socket).into(), channel);
    stream.greet(hello)?;
    stream.peer = name.into();
    Ok(stream)
}

impl Stream {
    pub(crate) fn connect(address: &Address, tls: Option<Connection>) -> io::Result<Stream> {
        Stream::new(TcpStream::connect_timeout(&address.resolve()?, CONNECT_TIMEOUT)?, tls)
    }

    pub(crate) fn new(socket: TcpStream, tls: Option<Connection>) -> io::Result<Stream> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        let stream = Stream { socket, tls, peer: String::new(), is_banned: Box::new(|_| false) };
        stream.set_timeout(IO_TIMEOUT)?;
        Ok(stream)
    }

    /// Returns once the other end has welcomed the link.
    pub(crate) fn greet(&mut self, hello: &Hello) -> io::Result<()> {
        self.write_frame(&hello.encode_to_vec())?;
        let answer = Answer::check(&self.read_greeting()?);
        answer.map(drop).map_err(|refusal| io::Error::other(refusal.why))
    }

    /// Reads a hello, or the answer to one.
    pub(crate) fn read_greeting(&mut self) -> io::Result<Bytes> {
        let mut decoder = Decoder::default();
        loop {
            // A byte at a time, so as to take nothing that follows it.
            let mut byte = [0];
            self.read_exact(&mut byte)?;
            let frame = decoder.next(&mut &byte[..], HELLO_BYTES_MAX).map_err(io::Error::other)?;
            if let Some(frame) = frame {
                return Ok(frame);
            }
        }
    }

    /// Makes every read and write fail while its peer is banned.
    pub(crate) fn heed_bans(&mut self, is_banned: impl Fn(&str) -> bool + Send + Sync + 'static) {
        self.is_banned = Box::new(is_banned);
    }

    pub(crate) fn tls(&self) -> Option<&Connection> {
        self.tls.as_ref()
    }

    pub(crate) fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.socket.set_read_timeout(Some(timeout))?;
        self.socket.set_write_timeout(Some(timeout))
    }

    /// A second handle on the connection, by which another thread can wait for its end.
    pub(crate) fn socket(&self) -> io::Result<TcpStream> {
        self.socket.try_clone()
    }

    /// Drops any TLS session without a word.
    pub(crate) fn into_socket(self) -> TcpStream {
        self.socket
    }

    pub(crate) fn write_frame(&mut self, body: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::encode(&mut bytes, |out| out.extend_from_slice(body));
        self.write_all(&bytes)?;
        self.flush()
    }

    fn with<T>(&mut self, action: impl FnOnce(&mut dyn Duplex) -> io::Result<T>) -> io::Result<T> {
        if (self.is_banned)(&self.peer) {
            return Err(io::Error::other(format!("{} has been banned", self.peer)));
        }
        match &mut self.tls {
            None => action(&mut self.socket),
            Some(Connection::Client(tls)) => {
                action(&mut rustls::Stream::new(tls, &mut self.socket))
            }
            Some(Connection::Server(tls)) => {
                action(&mut rustls::Stream::new(tls, &mut self.socket))
            }
        }
    }
}

trait Duplex: Read + Write {}
impl<T: Read + Write> Duplex for T {}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.with(|stream| stream.read(buffer))
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.with(|stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.with(|stream| stream.flush())
    }
}
