//! A blocking Redis client, for the subcommands that ask a node, or a Redis, what any client
//! could ask.

use std::io::{self, ErrorKind, Read, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cluster::{Address, Config, NodeId};
use resp::Reply;

use crate::net::Stream;
use crate::net::tls::{self, ForeignTls};

const READ_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Credentials {
    /// A user and its password.
    pub login: Option<(String, String)>,
    /// The files of a user's certificate and of its key.
    pub certificate: Option<(PathBuf, PathBuf)>,
    /// The authority to trust, if the nodes show clients a certificate that is not the cluster's
    /// own.
    pub authority: Option<PathBuf>,
}

pub struct RedisClient {
    stream: Stream,
    output: Vec<u8>,
    /// What has been read, of which the first `parsed` bytes are used up.
    input: Vec<u8>,
    parsed: usize,
    scratch: Box<[u8]>,
}

impl RedisClient {
    /// Connects to the client address of `node`, with TLS if the cluster file says so, and logs in.
    pub fn connect(
        config: &Config,
        node: NodeId,
        credentials: &Credentials,
    ) -> Result<RedisClient> {
        let tls = tls::dial_as_client(config, node, credentials)?;
        let mut client = RedisClient::over(Stream::connect(&config.nodes[node].client, tls)?);
        if let Some((user, password)) = &credentials.login {
            client.call(&["AUTH", user, password])?;
        }
        Ok(client)
    }

    /// Connects to a server that is not in the cluster file.
    pub fn connect_to(address: &Address, tls: Option<&ForeignTls>) -> Result<RedisClient> {
        let tls = tls.map(|tls| tls.dial(address.host())).transpose()?;
        Ok(RedisClient::over(Stream::connect(address, tls)?))
    }

    fn over(stream: Stream) -> RedisClient {
        let scratch = vec![0; READ_BYTES].into();
        RedisClient { stream, output: Vec::new(), input: Vec::new(), parsed: 0, scratch }
    }

    /// How long each read and write may wait.
    pub fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.stream.set_timeout(timeout)
    }

    /// Sends one command and waits for its reply. An error reply becomes an `Err`.
    pub fn call(&mut self, args: &[impl AsRef<[u8]>]) -> Result<Reply> {
        self.queue(args);
        match self.receive().context("no reply")? {
            Reply::Error(error) => bail!("{error}"),
            reply => Ok(reply),
        }
    }

    /// Adds a command to the pipeline, which the next `flush` or `receive` sends.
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
            self.input.drain(..std::mem::take(&mut self.parsed));
            match self.stream.read(&mut self.scratch) {
                Ok(0) => return Err(io::Error::other("the server closed the connection")),
                Ok(count) => self.input.extend_from_slice(&self.scratch[..count]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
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
