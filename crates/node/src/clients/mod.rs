//! Client sockets: moves bytes between them and the gateway, a bounded amount in each turn.

mod delivery;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io::{self, IoSlice, Write};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use gateway::{ClientId, Entrance, Gateway};
use mio::Registry;
use mio::net::TcpStream;
use rustc_hash::FxHashMap;

use self::delivery::{Delivery, FIRST_LOOK, RESET_WINDOW};
use crate::clock::Clock;
use crate::net::tls::{ClientTls, is_invalid_certificate};
use crate::net::{ReadBuffer, Socket};
use crate::poller::Source;

/// How long one turn may read from clients. Workers that wait for the same commit are answered
/// together, and ask again together. If a turn read all of them, they would stay bunched and queue
/// behind each other.
const READ_SLICE: Duration = Duration::from_micros(100);
/// How long one turn may write to clients. It is longer, because writing costs more than reading
/// and replies must not pile up behind requests.
const WRITE_SLICE: Duration = READ_SLICE.saturating_mul(3);
const WRITE_BYTES_MAX: usize = 256 << 10;
/// A turn may also write for as long as it took to make its replies, up to this much.
const CATCH_UP_MAX: Duration = Duration::from_millis(10);
/// Input that may have waited in its socket for longer than this is reported to the gateway as old.
const FRESH_FOR: Duration = Duration::from_millis(200);
/// The most sockets that one turn checks for the delivery of a pop's reply. See `delivery`.
const LOOKS_MAX: usize = 256;
/// A connection that is being closed, and takes no bytes for this long, is reset.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Clients {
    clock: Clock,
    registry: Registry,
    tls: Option<ClientTls>,
    limit: usize,
    clients: FxHashMap<ClientId, Client>,
    reads: VecDeque<ClientId>,
    writes: VecDeque<ClientId>,
    looks: BinaryHeap<Reverse<(Duration, ClientId)>>,
    /// Input that a poll reports from now on arrived after this time.
    polled: Duration,
    /// Connections that are accepted from now on arrived after this time.
    accepted: Duration,
}

struct Client {
    socket: Socket,
    delivery: Delivery,
    /// Present once the gateway has asked to close the connection. It is when the closing last made
    /// progress.
    closing: Option<Duration>,
    /// While input may be waiting: the earliest time at which it may have arrived.
    unread_since: Option<Duration>,
    in_reads: bool,
    in_writes: bool,
    in_looks: bool,
}

impl Clients {
    pub fn new(clock: Clock, registry: Registry, tls: Option<ClientTls>, limit: usize) -> Clients {
        Clients {
            clock,
            registry,
            tls,
            limit,
            clients: FxHashMap::default(),
            reads: VecDeque::new(),
            writes: VecDeque::new(),
            looks: BinaryHeap::new(),
            polled: Duration::ZERO,
            accepted: Duration::ZERO,
        }
    }

    /// Notes that every event up to `polled` has been handled.
    pub fn note_poll(&mut self, polled: Duration, has_accepted_all: bool) {
        self.polled = polled;
        if has_accepted_all {
            self.accepted = polled;
        }
    }

    /// Whether the client has closed its side of the connection, or is gone.
    pub fn has_hung_up(&self, id: ClientId) -> bool {
        self.clients.get(&id).is_none_or(|client| client.socket.is_hung_up())
    }

    pub fn set_tls(&mut self, tls: Option<ClientTls>) {
        self.tls = tls;
    }

    pub fn has_work(&self) -> bool {
        !(self.reads.is_empty() && self.writes.is_empty())
    }

    pub fn accept(
        &mut self,
        now: Duration,
        gateway: &mut Gateway,
        mut stream: TcpStream,
        from: SocketAddr,
        entrance: Entrance,
    ) -> io::Result<()> {
        if self.clients.len() >= self.limit {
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
        let client = Client {
            socket,
            delivery: Delivery::default(),
            closing: None,
            unread_since: Some(self.accepted),
            in_reads: false,
            in_writes: false,
            in_looks: false,
        };
        self.clients.insert(id, client);
        Ok(())
    }

    pub fn handle_ready(
        &mut self,
        now: Duration,
        gateway: &mut Gateway,
        id: ClientId,
        event: &mio::event::Event,
    ) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        let was_writable = client.socket.is_writable();
        client.socket.handle_event(event);
        let since = client.unread_since.unwrap_or(self.polled);
        client.unread_since = client.socket.is_readable().then_some(since);
        if client.socket.has_failed() {
            return self.abort(now, gateway, id);
        }
        if client.socket.is_hung_up() {
            client.delivery.delay_later_replies();
        }
        if client.socket.is_readable() && !mem::replace(&mut client.in_reads, true) {
            self.reads.push_back(id);
        }
        if !was_writable && client.socket.is_writable() {
            self.schedule_write(id);
        }
    }

    pub fn schedule_read(&mut self, id: ClientId) {
        if let Some(client) = self.clients.get_mut(&id)
            && client.socket.is_readable()
            && !mem::replace(&mut client.in_reads, true)
        {
            self.reads.push_back(id);
        }
    }

    pub fn schedule_write(&mut self, id: ClientId) {
        if let Some(client) = self.clients.get_mut(&id)
            && !mem::replace(&mut client.in_writes, true)
        {
            self.writes.push_back(id);
        }
    }

    fn schedule_look(&mut self, due: Duration, id: ClientId) {
        if let Some(client) = self.clients.get_mut(&id)
            && !mem::replace(&mut client.in_looks, true)
        {
            self.looks.push(Reverse((due, id)));
        }
    }

    /// Starts watching the delivery of the client's output so far, which contains a pop's reply.
    pub fn await_delivery(&mut self, now: Duration, gateway: &Gateway, id: ClientId) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        client.delivery.await_up_to(client.socket.written() + gateway.unwritten_bytes(id) as u64);
        self.schedule_look(now + FIRST_LOOK, id);
    }

    /// Closes once the output is written and its delivery judged.
    pub fn close(&mut self, now: Duration, id: ClientId) {
        let Some(client) = self.clients.get_mut(&id) else { return };
        client.closing.get_or_insert(now);
        client.delivery.delay_later_replies();
        self.schedule_read(id);
        self.schedule_write(id);
        self.schedule_look(now + RESET_WINDOW, id);
    }

    pub fn abort(&mut self, now: Duration, gateway: &mut Gateway, id: ClientId) {
        if let Some(client) = self.clients.remove(&id) {
            client.socket.abort();
            gateway.handle_closed(now, id);
        }
    }

    /// Reads once from each ready client, in order of arrival, until the slice is spent.
    pub fn read(&mut self, gateway: &mut Gateway, buffer: &mut ReadBuffer) {
        let mut started = None;
        for _ in 0..self.reads.len() {
            let Some(id) = self.reads.pop_front() else { break };
            let read = self.read_one(gateway, buffer, id).unwrap_or_else(|_| {
                let now = self.clock.mono();
                self.abort(now, gateway, id);
                now
            });
            if read - *started.get_or_insert(read) > READ_SLICE {
                break;
            }
        }
    }

    /// Reads once from one client. Returns the time after the read.
    fn read_one(
        &mut self,
        gateway: &mut Gateway,
        buffer: &mut ReadBuffer,
        id: ClientId,
    ) -> io::Result<Duration> {
        let Some(client) = self.clients.get_mut(&id) else { return Ok(self.clock.mono()) };
        client.in_reads = false;
        // Input after a close is read and dropped. Left unread, it would turn our close into a
        // reset, which could cost the client its last replies.
        let is_open = client.closing.is_none();
        if is_open && !gateway.wants_input(id) {
            let now = self.clock.mono();
            // The client has hung up behind input that is not being read. The gateway must hear
            // that now, or the client's held writes or blocked pop would go on without it.
            if client.socket.is_hung_up() && gateway.is_waiting(id) {
                gateway.handle_eof(now, id);
            }
            return Ok(now);
        }
        let was_handshaking = client.socket.is_handshaking();
        let input = client.socket.read(buffer).inspect_err(|error| {
            if is_invalid_certificate(error) {
                gateway.handle_certificate(id, None);
            }
        })?;
        // Only the end of the handshake proves that the client has the certificate's key.
        if was_handshaking
            && let Some(session) = client.socket.tls().filter(|it| !it.is_handshaking())
            && let (Some(tls), Some([certificate, ..])) = (&self.tls, session.peer_certificates())
        {
            gateway.handle_certificate(id, tls.user_of(certificate).as_deref());
        }
        let now = self.clock.mono();
        if let Some(since) = client.unread_since.filter(|&since| now > since + FRESH_FOR) {
            gateway.handle_unread_since(id, since);
        }
        client.unread_since.take_if(|_| !client.socket.is_readable());
        if is_open && !input.is_empty() {
            gateway.handle_input(now, id, input);
        }
        if is_open && client.socket.has_ended() {
            client.delivery.delay_later_replies();
            gateway.handle_eof(now, id);
        }
        let (is_readable, has_unflushed) =
            (client.socket.is_readable(), client.socket.has_unflushed());
        if is_readable {
            self.schedule_read(id);
        }
        if has_unflushed || !is_open {
            self.schedule_write(id);
        }
        Ok(now)
    }

    /// Writes to each client with output, until the slice is spent.
    pub fn write(&mut self, now: Duration, gateway: &mut Gateway) {
        let started = self.clock.mono();
        let catching_up = started + (started - now).min(CATCH_UP_MAX);
        for _ in 0..self.writes.len() {
            let Some(id) = self.writes.pop_front() else { break };
            if self.write_one(now, gateway, id).is_err() {
                self.abort(now, gateway, id);
            }
            if !self.writes.is_empty() && self.clock.mono() > catching_up + WRITE_SLICE {
                break;
            }
        }
    }

    fn write_one(&mut self, now: Duration, gateway: &mut Gateway, id: ClientId) -> io::Result<()> {
        let Some(client) = self.clients.get_mut(&id) else { return Ok(()) };
        client.in_writes = false;
        let mut left = WRITE_BYTES_MAX;
        // A subscriber's output comes in parts.
        let is_cut_short = loop {
            let output = gateway.output(id);
            let allowed = client.delivery.write_limit().saturating_sub(client.socket.written());
            let ready = allowed.min(output.len() as u64) as usize;
            let count = client.socket.write(&[IoSlice::new(&output[..ready.min(left)])])?;
            left -= count;
            if count > 0 {
                gateway.handle_written(self.clock.mono(), id, count);
                client.closing = client.closing.and(Some(now));
            }
            if count < ready || count == 0 || gateway.output(id).is_empty() {
                break count < ready;
            }
        };
        let is_drained = || {
            let socket = &client.socket;
            gateway.output(id).is_empty() && !socket.has_unflushed() && !socket.is_readable()
        };
        if is_cut_short && client.socket.is_writable() && !client.socket.is_handshaking() {
            self.schedule_write(id);
        } else if client.closing.is_some() && is_drained() && !client.delivery.is_pending() {
            self.clients.remove(&id).expect("it was just found").socket.close();
            gateway.handle_closed(now, id);
        }
        Ok(())
    }

    /// Checks the delivery of pops' replies on the sockets that were due by `polled`. Later ones
    /// must wait, because a reset that came after that time has not been reported yet.
    pub fn look(&mut self, polled: Duration, gateway: &mut Gateway) {
        for _ in 0..LOOKS_MAX {
            let Some(&Reverse((due, id))) = self.looks.peek() else { break };
            if due > polled {
                break;
            }
            self.looks.pop();
            let Some(client) = self.clients.get_mut(&id) else { continue };
            client.in_looks = false;
            let mut sample = None;
            let confirmed =
                client.delivery.look(|| *sample.insert(client.socket.acknowledged().unwrap_or(0)));
            // The window starts at the sample, even if this process was paused just before it.
            let now = self.clock.mono();
            if let Some(bytes) = sample {
                gateway.handle_acknowledged(now, id, bytes);
            }
            if let Some(bytes) = confirmed {
                gateway.handle_delivered(id, bytes);
                client.closing = client.closing.and(Some(now));
            }
            if client.closing.is_some_and(|since| now - since > CLOSE_TIMEOUT) {
                self.abort(now, gateway, id);
                continue;
            }
            let is_leaving = client.closing.is_some() || client.socket.is_hung_up();
            if client.delivery.is_pending() || client.closing.is_some() {
                self.schedule_look(now + RESET_WINDOW, id);
            }
            if is_leaving {
                self.schedule_write(id);
            }
        }
    }
}
