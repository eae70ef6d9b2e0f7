//! The work on packets: the [`Endpoint`] and its socket, with a mailbox on each side.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use monitor::packets::Packets;
use rustc_hash::FxHashMap;
use transport::{Credentials, Endpoint, Event, Peer};

use crate::links::LinkId;
use crate::mailbox::{Receiver, Sender};
use crate::net::Udp;
use crate::net::hello::Channel;

/// Backpressure: no packet is read while the replicas have this much waiting for them.
const UNREAD_BYTES_MAX: usize = 64 << 20;
const COUNT_EVERY: Duration = Duration::from_millis(250);

pub enum Command {
    Open(LinkId, Channel, Peer),
    Close(LinkId),
    Send(LinkId, Bytes),
    /// It has come over the link's TCP connection.
    Frame(LinkId, Bytes),
    Renew(Credentials),
}

pub enum Output {
    Event(Event),
    /// The other end has broken the transport's protocol.
    Fault(LinkId, transport::Error),
    Counts(Counts),
}

/// They are since the process began.
#[derive(Clone, Default)]
pub struct Counts {
    by_channel: FxHashMap<Channel, Packets>,
    pub ignored_packets: u64,
}

pub struct Worker {
    endpoint: Endpoint,
    socket: Udp,
    channels: FxHashMap<LinkId, Channel>,
    /// The counts of the links that have ended.
    former: Counts,
    next_count: Duration,
    inbox: Receiver<Command>,
    outbox: Sender<Output>,
    /// The bytes of the messages in the outbox. Whoever empties that sets this to zero.
    unread_bytes: Arc<AtomicUsize>,
    /// Scratch space, empty between turns.
    commands: Vec<Command>,
}

impl Worker {
    pub fn new(
        endpoint: Endpoint,
        socket: Udp,
        inbox: Receiver<Command>,
        outbox: Sender<Output>,
        unread_bytes: Arc<AtomicUsize>,
    ) -> Worker {
        Worker {
            endpoint,
            socket,
            channels: FxHashMap::default(),
            former: Counts::default(),
            next_count: Duration::ZERO,
            inbox,
            outbox,
            unread_bytes,
            commands: Vec::new(),
        }
    }

    pub fn handle_ready(&mut self) {
        self.socket.handle_ready();
    }

    /// Takes all input, and sends what is due. Returns when the next turn is due.
    pub fn turn(&mut self, now: Duration) -> Duration {
        let mut commands = std::mem::take(&mut self.commands);
        self.inbox.take(&mut commands);
        commands.drain(..).for_each(|command| self.obey(now, command));
        self.commands = commands;

        let has_room = self.unread_bytes.load(Relaxed) < UNREAD_BYTES_MAX;
        if has_room {
            self.socket.read(|label, train| {
                let (from, to) = (label.addr, label.dst_ip);
                self.endpoint.handle_datagrams(now, from, to, train.into(), label.stride);
            });
        }
        self.endpoint.advance(now);
        self.post_events(now);
        while let Some(transmit) = self.endpoint.poll_transmit() {
            self.socket.send(&transmit);
        }
        if has_room && self.socket.is_readable() {
            Duration::ZERO
        } else {
            self.endpoint.next_wake()
        }
    }

    fn obey(&mut self, now: Duration, command: Command) {
        match command {
            Command::Open(id, channel, peer) => {
                self.channels.insert(id, channel);
                self.endpoint.open(now, id, peer);
            }
            Command::Close(id) => self.close(now, id),
            Command::Send(id, message) => self.endpoint.send(now, id, message),
            Command::Frame(id, frame) => {
                if let Err(why) = self.endpoint.handle_frame(now, id, frame) {
                    self.close(now, id);
                    self.outbox.push(Output::Fault(id, why));
                }
            }
            Command::Renew(credentials) => self.endpoint.set_credentials(credentials),
        }
    }

    fn close(&mut self, now: Duration, id: LinkId) {
        if let Some(channel) = self.channels.remove(&id) {
            self.former.add(channel, self.endpoint.stats(id).unwrap_or_default());
            self.endpoint.close(now, id);
        }
    }

    fn post_events(&mut self, now: Duration) {
        while let Some(event) = self.endpoint.poll_event() {
            if let Event::Message(_, message) = &event {
                self.unread_bytes.fetch_add(message.len(), Relaxed);
            }
            self.outbox.push(Output::Event(event));
        }
        if now >= self.next_count {
            self.next_count = now + COUNT_EVERY;
            let ignored_packets = self.endpoint.ignored_packets();
            let mut counts = Counts { ignored_packets, ..self.former.clone() };
            for (&id, &channel) in &self.channels {
                counts.add(channel, self.endpoint.stats(id).unwrap_or_default());
            }
            self.outbox.push(Output::Counts(counts));
        }
        self.outbox.flush();
    }
}

impl Counts {
    /// Those of all links that this channel has had.
    pub fn of(&self, channel: Channel) -> Packets {
        self.by_channel.get(&channel).copied().unwrap_or_default()
    }

    fn add(&mut self, channel: Channel, stats: transport::Stats) {
        let total = self.by_channel.entry(channel).or_default();
        *total = total.plus(Packets {
            sent: stats.sent_packets,
            lost: stats.lost_packets,
            repaired: stats.repaired_packets,
            bytes: stats.sent_bytes,
            parity_bytes: stats.parity_bytes,
            fallbacks: stats.fallbacks,
        });
    }
}
