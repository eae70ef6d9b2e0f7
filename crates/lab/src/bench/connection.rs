//! One pipelined client connection of the load generator.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use client::Transport;
use mio::net::TcpStream;
use resp::Reply;

use super::route::SlotMap;
use super::tally::Micros;
use crate::Login;

/// Beyond these a connection counts as stuck, and further requests as unsent.
const OUTPUT_BYTES_MAX: usize = 32 << 20;
const AWAITED_MAX: usize = 200_000;
/// The errors that say "certainly not applied", in Waybill or in Redis.
const REFUSALS: [&str; 6] = ["TRYAGAIN", "OOM", "LOADING", "READONLY", "NOREPLICAS", "MASTERDOWN"];

/// Where a load's connection goes, and what it says first.
pub(super) struct Endpoint {
    pub addr: SocketAddr,
    /// With a map, it stands for one connection to each of the map's servers, and `addr` is unused.
    pub map: Option<Arc<SlotMap>>,
    /// If it uses only this key, the other servers are not dialled until they are needed.
    pub only_key: Option<String>,
    pub login: Login,
    pub region: usize,
    pub greeting: Vec<Vec<String>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Read,
    Write,
    /// A blocking pop, which may rightly never be answered.
    Parked,
}

pub(super) struct Request<Op> {
    /// The index of its endpoint.
    pub connection: usize,
    pub due: Micros,
    pub kind: Kind,
    pub op: Op,
}

#[derive(Debug)]
pub(super) enum Failure {
    /// This and the next have the server's error, or else what the generator saw.
    Refused(Cow<'static, str>),
    Unknown(Cow<'static, str>),
    Unsent,
    Unexpected(String),
}

pub(super) const UNANSWERED: Failure = Failure::Unknown(Cow::Borrowed("no reply came"));
pub(super) const REDIRECTED: Failure = Failure::Refused(Cow::Borrowed("MOVED, and not sent again"));
pub(super) const STALE: Failure = Failure::Refused(Cow::Borrowed("STALE"));

pub(super) type Answer<Op> = (Request<Op>, Result<Reply, Failure>);

/// A request, and on a route with redirects what it takes to send it again.
pub(super) struct Sent<Op> {
    pub request: Request<Op>,
    pub encoded: Vec<u8>,
    pub redirects: u8,
}

/// What has come back on a thread's connections.
pub(super) struct Inbox<Op> {
    pub answers: VecDeque<Answer<Op>>,
    /// Requests that `MOVED` says were never applied, each with the rest of that error.
    pub moved: Vec<(Sent<Op>, String)>,
}

enum Awaited<Op> {
    Greeting,
    Request(Sent<Op>),
    Replicas,
}

pub(super) struct Connection<Op> {
    pub endpoint: Arc<Endpoint>,
    pub addr: SocketAddr,
    pub was_dialled: bool,
    socket: Option<Transport<TcpStream>>,
    /// Whether this socket has taken any byte.
    has_written: bool,
    greetings_left: usize,
    output: Vec<u8>,
    written: usize,
    /// The start of a reply that has not all arrived.
    input: Vec<u8>,
    awaited: VecDeque<Awaited<Op>>,
    replication: Option<Replication<Op>>,
}

/// What a Redis primary must confirm before a write counts as done.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    pub replicas: u32,
    pub on_disk: bool,
}

/// As the command, without its timeout.
impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", if self.on_disk { "WAITAOF 1" } else { "WAIT" }, self.replicas)
    }
}

/// `WAIT` blocks its connection, so one for each pipelined write would serialise them. As a good
/// Redis client would, we keep one `WAIT` in flight, which covers every write before it.
struct Replication<Op> {
    command: Vec<String>,
    in_flight: bool,
    has_uncovered_writes: bool,
    unconfirmed: Vec<Answer<Op>>,
}

impl<Op> Connection<Op> {
    pub fn new(endpoint: Arc<Endpoint>, addr: SocketAddr, wait: Option<Wait>) -> Self {
        Connection {
            endpoint,
            addr,
            was_dialled: false,
            socket: None,
            has_written: false,
            greetings_left: 0,
            output: Vec::new(),
            written: 0,
            input: Vec::new(),
            awaited: VecDeque::new(),
            replication: wait.map(|wait| Replication {
                command: format!("{wait} 0").split(' ').map(String::from).collect(),
                in_flight: false,
                has_uncovered_writes: false,
                unconfirmed: Vec::new(),
            }),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.socket.is_some() && self.greetings_left == 0
    }

    pub fn is_greeting(&self) -> bool {
        self.socket.is_some() && self.greetings_left > 0
    }

    pub fn has_room(&self) -> bool {
        self.output.len() - self.written < OUTPUT_BYTES_MAX && self.awaited.len() < AWAITED_MAX
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    pub fn open(&mut self, socket: Transport<TcpStream>) {
        self.socket = Some(socket);
        self.has_written = false;
        self.greetings_left = self.endpoint.greeting.len();
        for command in &self.endpoint.greeting {
            resp::encode_command(command, &mut self.output);
            self.awaited.push_back(Awaited::Greeting);
        }
    }

    /// Whatever is unanswered now has an unknown outcome, unless nothing was ever sent.
    pub fn close(&mut self, answers: &mut VecDeque<Answer<Op>>) {
        (self.socket, self.output, self.written, self.input) = (None, Vec::new(), 0, Vec::new());
        if let Some(replication) = &mut self.replication {
            let unconfirmed = replication.unconfirmed.drain(..);
            answers.extend(unconfirmed.map(|(request, _)| (request, Err(UNANSWERED))));
            (replication.in_flight, replication.has_uncovered_writes) = (false, false);
        }
        for awaited in self.awaited.drain(..) {
            if let Awaited::Request(sent) = awaited {
                let failure = if self.has_written { UNANSWERED } else { Failure::Unsent };
                answers.push_back((sent.request, Err(failure)));
            }
        }
    }

    pub fn send(&mut self, request: Request<Op>, args: &[&[u8]]) {
        let start = self.output.len();
        resp::encode_command(args, &mut self.output);
        let is_routed = self.endpoint.map.is_some();
        let encoded = if is_routed { self.output[start..].to_vec() } else { Vec::new() };
        self.expect(Sent { request, encoded, redirects: 0 });
    }

    pub fn send_again(&mut self, sent: Sent<Op>) {
        self.output.extend_from_slice(&sent.encoded);
        self.expect(Sent { redirects: sent.redirects + 1, ..sent });
    }

    fn expect(&mut self, sent: Sent<Op>) {
        if let Some(replication) = &mut self.replication {
            replication.has_uncovered_writes |= sent.request.kind != Kind::Read;
        }
        self.awaited.push_back(Awaited::Request(sent));
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let Some(socket) = &mut self.socket else { return Ok(()) };
        if let Some(replication) = &mut self.replication
            && replication.has_uncovered_writes
            && !replication.in_flight
        {
            resp::encode_command(&replication.command, &mut self.output);
            self.awaited.push_back(Awaited::Replicas);
            (replication.in_flight, replication.has_uncovered_writes) = (true, false);
        }
        while self.written < self.output.len() {
            match socket.write(&self.output[self.written..]) {
                Ok(count) => {
                    self.written += count;
                    self.has_written = true;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error)
                    if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) =>
                {
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        socket.flush()?;
        if 2 * self.written >= self.output.len() {
            self.output.drain(..std::mem::take(&mut self.written));
        }
        Ok(())
    }

    /// Reads all that has arrived. `hung_up` says that a close or an error lies behind it.
    pub fn receive(
        &mut self,
        buffer: &mut [u8],
        hung_up: bool,
        inbox: &mut Inbox<Op>,
    ) -> io::Result<()> {
        while let Some(socket) = &mut self.socket {
            let count = match socket.read(buffer) {
                Ok(0) => return Err(io::Error::other("the server closed the connection")),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            };
            let is_drained = count < buffer.len() && !hung_up && socket.is_plain();
            let mut held = std::mem::take(&mut self.input);
            if held.is_empty() {
                let parsed = self.parse(&buffer[..count], inbox)?;
                self.input = buffer[parsed..count].to_vec();
            } else {
                held.extend_from_slice(&buffer[..count]);
                let parsed = self.parse(&held, inbox)?;
                self.input = if parsed == 0 { held } else { held[parsed..].to_vec() };
            }
            if is_drained {
                break;
            }
        }
        Ok(())
    }

    fn parse(&mut self, input: &[u8], inbox: &mut Inbox<Op>) -> io::Result<usize> {
        let Inbox { answers, moved } = inbox;
        let malformed = |error: String| io::Error::new(ErrorKind::InvalidData, error);
        let mut parsed = 0;
        while let Some((reply, length)) =
            Reply::decode(&input[parsed..]).map_err(|error| malformed(error.to_string()))?
        {
            parsed += length;
            match (self.awaited.pop_front(), &mut self.replication) {
                (Some(Awaited::Request(sent)), _)
                    if self.endpoint.map.is_some()
                        && let Reply::Error(error) = &reply
                        && let Some(redirect) = error.strip_prefix("MOVED ") =>
                {
                    moved.push((sent, redirect.to_owned()));
                }
                (Some(Awaited::Request(Sent { request, .. })), Some(replication))
                    if request.kind != Kind::Read =>
                {
                    replication.unconfirmed.push((request, classify(reply)));
                }
                (Some(Awaited::Request(Sent { request, .. })), _) => {
                    answers.push_back((request, classify(reply)))
                }
                _ if reply.is_error() => return Err(io::Error::other(format!("{reply:?}"))),
                (Some(Awaited::Greeting), _) => self.greetings_left -= 1,
                (Some(Awaited::Replicas), Some(replication)) => {
                    answers.extend(replication.unconfirmed.drain(..));
                    replication.in_flight = false;
                }
                _ => return Err(malformed(format!("{reply:?} answers no request"))),
            }
        }
        Ok(parsed)
    }
}

pub(super) fn classify(reply: Reply) -> Result<Reply, Failure> {
    let Reply::Error(error) = reply else { return Ok(reply) };
    Err(match error.split([' ', '\t']).next().unwrap_or_default() {
        "UNKNOWN" => Failure::Unknown(error),
        code if REFUSALS.contains(&code) => Failure::Refused(error),
        _ => Failure::Unexpected(error.into_owned()),
    })
}
