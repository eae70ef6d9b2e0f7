//! A node's end of its clients' TCP connections, as its kernel shows them to `host::Clients`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use gateway::{ClientId, Entrance, Gateway};
use host::{ClientSocket, Clients, Connection, GatewaySide, Post};

use super::clients::Down;
use super::finite::SocketCalls;
use super::network::{Event, Network};
use crate::dice::Dice;

/// The most that one read brings.
const READ_BYTES: usize = 64 << 10;

/// From a client's host to its node.
pub enum Up {
    Connect(SocketAddr, Entrance),
    /// As in TCP, they also say how much of all output had arrived when they were sent.
    Bytes(Vec<u8>, u64),
    /// So does this.
    Fin(u64),
    Reset,
    /// A reset that strikes in the middle of the next write, when its bytes have left. Unless it `is_whole`, that write
    /// may be a partial one like any other.
    ResetInWrite {
        is_whole: bool,
    },
    /// This much of all output has arrived. The client may never read it.
    Acknowledged(u64),
}

#[derive(Clone, Copy, PartialEq)]
enum Incoming {
    Open,
    /// A FIN has come, behind any unread bytes.
    Finished,
    /// The FIN has been read.
    Ended,
    Reset,
}

pub struct Socket {
    pub connection: usize,
    unread: Vec<u8>,
    /// More has reached the machine since the last poll.
    has_unpolled: bool,
    incoming: Incoming,
    is_full: bool,
    fails_in_write: bool,
    writes_whole: bool,
    written: u64,
    acknowledged: u64,
    dice: Dice,
    wire: mpsc::Sender<(usize, Down)>,
    calls: Rc<Cell<SocketCalls>>,
}

impl Socket {
    fn count_call(&self, bytes: usize) {
        self.calls.update(|it| SocketCalls { count: it.count + 1, bytes: it.bytes + bytes });
    }

    fn send(&self, down: Down) {
        self.wire.send((self.connection, down)).expect("the node outlives its sockets");
    }
}

impl Connection for Socket {
    fn is_readable(&self) -> bool {
        !self.unread.is_empty() || self.incoming == Incoming::Finished
    }

    fn is_writable(&self) -> bool {
        !self.is_full
    }

    fn is_hung_up(&self) -> bool {
        self.incoming != Incoming::Open
    }

    fn has_ended(&self) -> bool {
        self.incoming == Incoming::Ended
    }

    fn has_failed(&self) -> bool {
        self.incoming == Incoming::Reset
    }

    fn written(&self) -> u64 {
        self.written
    }

    fn acknowledged(&mut self) -> u64 {
        self.acknowledged
    }

    fn close(self) {
        self.send(Down::Closed);
    }

    fn abort(self) {
        self.send(Down::Closed);
    }
}

impl ClientSocket for Socket {
    type Reader = Vec<u8>;

    fn read<'a>(
        &mut self,
        buffer: &'a mut Vec<u8>,
        limit: usize,
        _: impl FnMut(Option<&str>),
    ) -> io::Result<&'a [u8]> {
        *buffer = self.unread.drain(..self.unread.len().min(READ_BYTES).min(limit)).collect();
        self.count_call(buffer.len());
        if buffer.is_empty() && self.incoming == Incoming::Finished {
            self.incoming = Incoming::Ended;
        }
        Ok(buffer)
    }

    fn has_input(&self) -> bool {
        self.has_unpolled || !self.unread.is_empty()
    }

    fn has_input_or_end(&self) -> bool {
        self.has_input() || self.is_hung_up()
    }

    fn write(&mut self, pieces: &[io::IoSlice]) -> io::Result<()> {
        let bytes = Vec::from_iter(pieces.iter().map(|it| &it[..])).concat();
        if self.is_full || bytes.is_empty() {
            return Ok(());
        }
        let is_partial = !self.writes_whole && self.dice.chance(0.1);
        let length = if is_partial { 1 + self.dice.below(bytes.len()) } else { bytes.len() };
        self.send(Down::Bytes(bytes[..length].to_vec()));
        self.count_call(length);
        self.written += length as u64;
        if self.fails_in_write { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }
}

/// An open connection, as the poll last reported it.
struct Polled {
    client: ClientId,
    is_full: bool,
}

pub struct Sockets {
    node: usize,
    clients: Clients<Socket>,
    /// By connection.
    open: BTreeMap<usize, Polled>,
    /// Each socket sends into a copy of this.
    wire: mpsc::Sender<(usize, Down)>,
    /// What they have sent, on its way to the network.
    sent: mpsc::Receiver<(usize, Down)>,
    /// Their reads and writes, since the last [`Sockets::read`] or [`Sockets::write`] returned.
    calls: Rc<Cell<SocketCalls>>,
}

impl Sockets {
    pub fn new(node: usize) -> Sockets {
        let (wire, sent) = mpsc::channel();
        let (clients, (open, calls)) = (Clients::new(Duration::ZERO), Default::default());
        Sockets { node, clients, open, wire, sent, calls }
    }

    pub fn connections(&self) -> impl Iterator<Item = usize> {
        self.open.keys().copied()
    }

    /// Those whose next command waits for their user's share of work.
    pub fn slowed(&self, gateway: &Gateway) -> impl Iterator<Item = usize> {
        self.open.iter().filter(|(_, it)| gateway.is_slowed(it.client)).map(|it| *it.0)
    }

    pub fn handle(
        &mut self,
        now: Duration,
        connection: usize,
        up: Up,
        gateway: &mut Gateway,
        net: &mut Network,
    ) {
        if let Up::Connect(address, entrance) = up {
            let client = gateway.handle_connect(now, address, entrance);
            if let Some(user) =
                net.logins.get(&connection).or(net.plan.users.first().map(|it| &it.name))
            {
                gateway.handle_certificate(client, Some(user));
            }
            self.accept(now, connection, client, Dice::new(net.dice.bits()));
        }
        let Some(&Polled { client, .. }) = self.open.get(&connection) else { return };
        let Some(socket) = self.clients.socket_mut(client) else { return };
        match up {
            // The poll does not report an acknowledgement.
            Up::Acknowledged(total) => return socket.acknowledged = socket.acknowledged.max(total),
            Up::ResetInWrite { is_whole } => {
                return (socket.fails_in_write, socket.writes_whole) = (true, is_whole);
            }
            Up::Reset => socket.incoming = Incoming::Reset,
            _ if socket.is_hung_up() => return,
            Up::Fin(total) => {
                socket.acknowledged = socket.acknowledged.max(total);
                socket.incoming = Incoming::Finished;
            }
            Up::Bytes(bytes, total) => {
                socket.acknowledged = socket.acknowledged.max(total);
                socket.unread.extend(bytes);
                socket.has_unpolled = false;
            }
            Up::Connect(..) => {}
        }
        self.clients.handle_ready(now, gateway, client, |_| {});
    }

    pub fn collect(&mut self, side: &mut GatewaySide) -> Option<Post<Socket>> {
        let mut post = Post::collect(side, &mut self.clients)?;
        post.socket_mut().and_then(|(_, socket)| self.open.remove(&socket.connection));
        Some(post)
    }

    pub fn deliver(&mut self, now: Duration, mut post: Post<Socket>, side: &mut GatewaySide) {
        let client = post.socket_mut().map(|(client, socket)| {
            (socket.wire, socket.calls) = (self.wire.clone(), self.calls.clone());
            self.open.insert(socket.connection, Polled { client, is_full: socket.is_full });
            client
        });
        post.deliver(now, side, &mut self.clients);
        client
            .into_iter()
            .for_each(|it| self.clients.handle_ready(now, side.gateway_mut(), it, |_| {}));
    }

    /// Bytes have come for the connection, which the next poll will report.
    pub fn note_unpolled(&mut self, connection: usize) {
        let polled = self.open.get(&connection);
        if let Some(socket) = polled.and_then(|it| self.clients.socket_mut(it.client)) {
            socket.has_unpolled = true;
        }
    }

    fn accept(&mut self, now: Duration, connection: usize, client: ClientId, dice: Dice) {
        let socket = Socket {
            connection,
            unread: Vec::new(),
            has_unpolled: false,
            incoming: Incoming::Open,
            is_full: false,
            fails_in_write: false,
            writes_whole: false,
            written: 0,
            acknowledged: 0,
            dice,
            wire: self.wire.clone(),
            calls: self.calls.clone(),
        };
        self.clients.add(now, client, socket);
        self.open.insert(connection, Polled { client, is_full: false });
    }

    /// Ends a poll, in which everything that had arrived has been handled, and reads.
    pub fn read(&mut self, now: Duration, gateway: &mut Gateway, net: &mut Network) -> SocketCalls {
        for (&connection, polled) in &mut self.open {
            let is_full = !full_for(self.node, connection, net).is_zero();
            if std::mem::replace(&mut polled.is_full, is_full) != is_full {
                self.clients.handle_ready(now, gateway, polled.client, |it| it.is_full = is_full);
            }
        }
        self.clients.note_poll(now, true);
        self.clients.read(gateway, &mut Vec::new(), self.running_clock(now, net));
        self.transmit(net);
        self.calls.take()
    }

    pub fn follow(
        &mut self,
        now: Duration,
        event: gateway::Event,
        gateway: &mut Gateway,
        net: &mut Network,
    ) {
        self.clients.handle_event(now, gateway, event);
        self.transmit(net);
    }

    /// Ends a turn that began to advance at `advanced`.
    pub fn write(
        &mut self,
        advanced: Duration,
        now: Duration,
        gateway: &mut Gateway,
        net: &mut Network,
    ) -> SocketCalls {
        self.clients.write(advanced, gateway, self.running_clock(now, net));
        self.clients.look(gateway, self.running_clock(now, net));
        self.transmit(net);
        self.calls.take()
    }

    /// On a finite node, time passes with each call.
    fn running_clock(&self, now: Duration, net: &Network) -> impl Fn() -> Duration + use<> {
        let (calls, capacity) = (self.calls.clone(), net.capacity(self.node));
        move || now + capacity.map_or(Duration::ZERO, |capacity| calls.get().time(&capacity))
    }

    pub fn next_wake(&self, now: Duration, net: &Network) -> Duration {
        let full = self.open.iter().filter(|(_, polled)| polled.is_full);
        let drained = full.map(|(&connection, _)| now + full_for(self.node, connection, net));
        let timers = self.clients.next_look().min(self.clients.next_beat());
        let due = if self.clients.has_work() { now } else { timers };
        drained.fold(due, Duration::min)
    }

    fn transmit(&mut self, net: &mut Network) {
        for (connection, down) in self.sent.try_iter() {
            if let Down::Closed = down {
                self.open.remove(&connection);
            }
            send(connection, down, net);
        }
    }
}

/// How much longer the connection takes no output.
fn full_for(node: usize, connection: usize, net: &Network) -> Duration {
    let stall = net.connection_stalls.get(&connection).copied().unwrap_or_default();
    stall.max(net.socket_stalls[node]).saturating_sub(net.now)
}

pub fn send(connection: usize, down: Down, net: &mut Network) {
    net.schedule(net.now + super::clients::DELAY, Event::ToClient(connection, down));
}
