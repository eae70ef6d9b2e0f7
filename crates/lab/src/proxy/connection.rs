//! One relayed connection: two sockets, and a pipe from each to the other.

use std::io::{self, ErrorKind, Read};
use std::net::{Shutdown, SocketAddr};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Interest, Poll, Token};
use rand::rngs::SmallRng;
use socket2::SockRef;

use super::Conditions;
use super::pipe::{Pipe, Segment};

/// Reads of one socket in one turn, so that a bulk transfer cannot hold up other connections.
const READS_PER_TURN: usize = 4;

pub(super) const DIALER: usize = 0;
pub(super) const TARGET: usize = 1;

/// One side of a connection, and the pipe that carries what it sends to the other side.
pub(super) struct Side {
    /// `None` before the target is dialled, and after a reset.
    pub socket: Option<TcpStream>,
    pub readable: bool,
    pub writable: bool,
    /// The system has reported a close or an error, which only one more read will reveal.
    pub hung_up: bool,
    /// Its close or reset is in the pipe or has been delivered.
    finished: bool,
    pub sent: Pipe,
    /// The end of the link at which it sits.
    pub end: usize,
}

pub(super) struct Connection {
    pub sides: [Side; 2],
    pub target: SocketAddr,
    /// The peer port of the node that has dialled, if its address tells that.
    pub dialer_port: u16,
}

/// What a connection borrows from the relay while it is served.
pub(super) struct Turn<'a> {
    pub now: Instant,
    pub conditions: &'a [Conditions; 2],
    pub random: &'a mut SmallRng,
    pub poll: &'a Poll,
}

pub(super) fn watch(poll: &Poll, mut socket: TcpStream, token: usize) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    poll.registry().register(&mut socket, Token(token), Interest::READABLE | Interest::WRITABLE)?;
    Ok(socket)
}

impl Side {
    pub fn new(end: usize, now: Instant) -> Side {
        let sent = Pipe::new(now);
        Side {
            socket: None,
            readable: false,
            writable: false,
            hung_up: false,
            finished: false,
            sent,
            end,
        }
    }

    fn send(&mut self, segment: Segment, turn: &mut Turn) {
        self.finished |= matches!(segment, Segment::Close | Segment::Reset);
        self.sent.push(turn.now, segment, &turn.conditions[self.end], turn.random);
    }

    /// Its socket has failed: the other side hears of that after all that was sent before.
    fn fail(&mut self, turn: &mut Turn) {
        self.socket = None;
        self.send(Segment::Reset, turn);
    }

    /// Reads into the pipe, and returns whether it stopped only because its turn was over.
    pub fn receive(&mut self, window: usize, buffer: &mut [u8], turn: &mut Turn) -> bool {
        // A reset that follows a close shows in no read.
        let has_error = |socket: &TcpStream| !matches!(socket.take_error(), Ok(None));
        if self.finished && self.socket.as_ref().is_some_and(has_error) {
            self.fail(turn);
        }
        for _ in 0..READS_PER_TURN {
            let wanted = self.readable && !self.finished && self.sent.held_bytes() < window;
            let (true, Some(socket)) = (wanted, &mut self.socket) else { return false };
            let outcome = socket.read(buffer);
            turn.now = Instant::now();
            match outcome {
                Ok(0) => self.send(Segment::Close, turn),
                Ok(count) => {
                    self.readable = count == buffer.len() || self.hung_up;
                    self.send(Segment::Data(buffer[..count].to_vec()), turn);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => self.fail(turn),
            }
        }
        true
    }
}

impl Connection {
    /// Those of the link, but cut if either of its nodes is stranded.
    pub fn conditions(&self, link: [Conditions; 2], stranded: &[u16]) -> [Conditions; 2] {
        let is_cut = stranded.iter().any(|&it| it == self.dialer_port || it == self.target.port());
        link.map(|it| Conditions { cut: it.cut || is_cut, ..it })
    }

    pub fn held_bytes(&self) -> usize {
        self.sides.iter().map(|side| side.sent.held_bytes()).sum()
    }

    /// Whether what side `from` sends must wait for an event on the other side's socket.
    pub fn is_blocked(&self, from: usize) -> bool {
        let receiver = &self.sides[1 - from];
        receiver.socket.is_some() && !receiver.writable
    }

    pub fn is_over(&self, conditions: &[Conditions; 2]) -> bool {
        let dialer = &self.sides[DIALER];
        let unopened = matches!(dialer.sent.first(), Some((_, Segment::Open)));
        // A dialer that gave up during a cut never reached its target, and leaves no trace.
        let abandoned = unopened && dialer.finished && conditions[dialer.end].cut;
        abandoned || self.sides.iter().all(|side| side.finished && side.sent.first().is_none())
    }

    /// Hands the due segments of the side with this token to the other side.
    pub fn deliver(&mut self, token: usize, turn: &mut Turn) {
        let from = token % 2;
        while !turn.conditions[self.sides[from].end].cut && !self.is_blocked(from) {
            let [sender, receiver] =
                self.sides.get_disjoint_mut([from, 1 - from]).expect("distinct");
            let Some((_, segment)) = sender.sent.first().filter(|first| first.0 <= turn.now) else {
                return;
            };
            match (segment, &mut receiver.socket) {
                (Segment::Open, _) => {
                    sender.sent.pop();
                    let dialled = TcpStream::connect(self.target);
                    match dialled.and_then(|socket| watch(turn.poll, socket, token ^ 1)) {
                        Ok(socket) => receiver.socket = Some(socket),
                        Err(_) => receiver.fail(turn),
                    }
                }
                (_, None) => sender.sent.pop(),
                (Segment::Data(_), Some(socket)) => {
                    match sender.sent.deliver_data(turn.now, socket) {
                        Ok(()) => {}
                        Err(error) if error.kind() == ErrorKind::WouldBlock => {
                            receiver.writable = false
                        }
                        Err(error) if error.kind() == ErrorKind::Interrupted => {}
                        Err(_) => receiver.fail(turn),
                    }
                }
                (Segment::Close, Some(socket)) => {
                    // If this fails, the next read says why.
                    let _ = socket.shutdown(Shutdown::Write);
                    sender.sent.pop();
                }
                (Segment::Reset, Some(socket)) => {
                    let _ = SockRef::from(&*socket).set_linger(Some(Duration::ZERO));
                    sender.sent.clear();
                    receiver.socket = None;
                    receiver.finished = true;
                }
            }
        }
    }
}
