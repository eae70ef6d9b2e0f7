//! One QUIC connection: a stream of records each way, and the redundancy that protects ours.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quinn_proto::{ConnectionEvent, ConnectionHandle, Dir, ReadError, StreamId};

use crate::feedback::Feedback;
use crate::format::{Datagram, Record};
use crate::inbound::Inbound;
use crate::losses::SharedLosses;
use crate::patches::Patches;
use crate::quic::{Opened, Quic};
use crate::redundancy::{Groups, Repeats};
use crate::window::Window;
use crate::{Error, Stats};

/// A write that is this small, and comes after such a pause, gets parity only for proven loss.
const IDLE_BYTES_MAX: usize = 1000;
const IDLE_PAUSE_MIN: Duration = Duration::from_millis(20);
/// So does any write for this long after a long queue, since parity doubles small messages.
/// After a standing queue there is none at all, or it would overflow that queue.
const QUEUE_MEMORY: Duration = Duration::from_secs(3);

/// The connection has failed, or the other end is not who it should be or has broken the protocol.
pub struct Broken;

impl From<Error> for Broken {
    fn from(_: Error) -> Broken {
        Broken
    }
}

pub struct Connection {
    handle: ConnectionHandle,
    quinn: quinn_proto::Connection,
    /// Ours exists once the other end has proved who it is.
    our_stream: Option<StreamId>,
    their_stream: Option<StreamId>,
    inbound: Inbound,
    /// How much of our stream quinn has been given, and when the last of it.
    written: u64,
    last_written: Duration,
    feedback: Feedback,
    window: Window,
    losses: SharedLosses,
    groups: Groups,
    repeats: Repeats,
    patches: Patches,
    /// The other end has said that it takes compressed messages.
    may_compress: bool,
    /// Whether quinn has more to send than its window or its pacing lets it.
    is_held_back: bool,
    last_acknowledged: Duration,
    queued_until: Duration,
    full_until: Duration,
    lost_packets: u64,
    parity_bytes: u64,
}

impl Connection {
    /// `open` makes quinn's connection, with the controller that it is given.
    pub fn new(
        now: Duration,
        window: Window,
        losses: SharedLosses,
        open: impl FnOnce(&Feedback) -> Option<Opened>,
    ) -> Option<Connection> {
        let feedback = Feedback::new(now, window.bytes());
        let (handle, quinn) = open(&feedback)?;
        Some(Connection {
            handle,
            quinn,
            our_stream: None,
            their_stream: None,
            inbound: Inbound::default(),
            written: 0,
            last_written: now,
            feedback,
            window,
            losses,
            groups: Groups::default(),
            repeats: Repeats::default(),
            patches: Patches::default(),
            may_compress: false,
            is_held_back: false,
            last_acknowledged: now,
            queued_until: Duration::ZERO,
            full_until: Duration::ZERO,
            lost_packets: 0,
            parity_bytes: 0,
        })
    }

    pub fn handle(&self) -> ConnectionHandle {
        self.handle
    }

    pub fn is_established(&self) -> bool {
        self.our_stream.is_some()
    }

    pub fn round_trip(&self) -> Duration {
        self.quinn.rtt()
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    pub fn last_acknowledged(&self) -> Duration {
        self.last_acknowledged
    }

    pub fn handle_packet(&mut self, event: ConnectionEvent) {
        self.quinn.handle_event(event);
    }

    /// Takes in what the packets and the time have brought. The other end must be the node `name`.
    pub fn receive(&mut self, now: Duration, name: &str, quic: &mut Quic) -> Result<(), Broken> {
        self.quinn.handle_timeout(quic.instant(now));
        quic.attend(self.handle, &mut self.quinn);
        while let Some(event) = self.quinn.poll() {
            if let quinn_proto::Event::Connected = event {
                if !quic.credentials.admits(self.quinn.crypto_session(), name) {
                    return Err(Broken);
                }
                self.our_stream = Some(self.quinn.streams().open(Dir::Uni).ok_or(Broken)?);
            }
        }
        if self.quinn.is_closed() {
            return Err(Broken);
        }
        self.learn_from_acknowledgements(now);
        if self.is_established() {
            self.read_stream()?;
            while let Some(datagram) = self.quinn.datagrams().recv() {
                self.inbound.handle_datagram(datagram)?;
            }
        }
        Ok(())
    }

    pub fn poll_record(&mut self, quic: &mut Quic) -> Result<Option<Record>, Broken> {
        let Some(record) = self.inbound.poll_record()? else { return Ok(None) };
        if record.takes_compressed && quic.compression.is_on {
            self.may_compress = true;
            self.patches.want();
        }
        Ok(Some(self.patches.restore(quic.compression.restore(record)?)?))
    }

    /// Adds records to the stream, which must be established.
    pub fn write(
        &mut self,
        now: Duration,
        records: Vec<Record>,
        quic: &mut Quic,
    ) -> Result<(), Broken> {
        // One chunk, since quinn walks through all unacknowledged ones for each packet.
        let mut chunk = Vec::with_capacity(records.iter().map(|it| it.encoded_len() + 4).sum());
        for mut record in records {
            record.takes_compressed =
                self.written == 0 && chunk.is_empty() && quic.compression.is_on;
            self.patches.shrink(&mut record);
            if self.may_compress {
                quic.compression.shrink(&mut record);
            }
            record.encode_length_delimited(&mut chunk).expect("a vector grows");
        }
        let chunk = Bytes::from(chunk);
        let mut stream = self.quinn.send_stream(self.our_stream.expect("it is established"));
        if stream.write_chunks(&mut [chunk.clone()]).map(|it| it.bytes) != Ok(chunk.len()) {
            return Err(Broken);
        }
        let (offset, pause) = (self.written, now - std::mem::replace(&mut self.last_written, now));
        self.written += chunk.len() as u64;
        self.feedback.note_written(chunk.len());
        if quic.has_parity && !self.window.is_congested() && now >= self.full_until {
            // An idle shard's heartbeats would triple in number, on a path that may lose nothing.
            let is_idle = chunk.len() < IDLE_BYTES_MAX && pause > IDLE_PAUSE_MIN;
            let losses = self.losses.get();
            if (if is_idle || now < self.queued_until { losses.random() } else { losses.feared() })
                > 0.0
            {
                self.groups.add(now, offset, &chunk);
            }
            if let Some(delay) = losses.repeat_delay() {
                self.repeats.add(now + delay, offset, chunk);
            }
        }
        Ok(())
    }

    /// Sends what it can of the stream, and then whatever redundancy is due.
    pub fn transmit(&mut self, now: Duration, quic: &mut Quic) {
        let (packets, largest) = self.flush(now, quic);
        self.groups.note_packets(packets, largest);
        if self.is_held_back {
            // quinn sends datagrams ahead of the stream, so any that we added would delay messages.
            return;
        }
        self.feedback.note_caught_up();
        let room = self.quinn.datagrams().max_size().unwrap_or(0);
        let room = room.saturating_sub(Datagram::HEADER_BYTES_MAX).max(64);
        let mut datagrams = self.groups.poll(now, self.losses.get().feared(), room);
        datagrams.extend(self.repeats.poll(now, room));
        let mut datagrams = datagrams.into_iter().peekable();
        while let Some(datagram) = datagrams.next() {
            let bytes = Bytes::from(datagram.encode_to_vec());
            self.parity_bytes += bytes.len() as u64;
            // It fails only if the other end takes no datagrams, and the stream needs none.
            let _ = self.quinn.datagrams().send(bytes, true);
            // Two that shared a packet would be lost together.
            if datagrams.peek().is_none_or(|next| datagram.bytes.len() + next.bytes.len() <= room) {
                self.flush(now, quic);
            }
        }
    }

    /// Unless it has a backlog, quinn's timers may run late by `slack`.
    pub fn next_wake(&mut self, slack: Duration, quic: &Quic) -> Duration {
        let quinn = self.quinn.poll_timeout().map_or(Duration::MAX, |at| quic.time(at));
        if self.is_held_back {
            return quinn;
        }
        quinn.saturating_add(slack).min(self.groups.due()).min(self.repeats.due())
    }

    /// Its own state, with its counts added to those of `earlier`.
    pub fn stats(&self, earlier: Stats) -> Stats {
        let quinn = self.quinn.stats();
        Stats {
            loss: self.losses.get().overall(),
            round_trip: self.round_trip(),
            window_bytes: self.window.bytes(),
            packet_bytes: self.quinn.current_mtu().into(),
            is_congested: self.window.is_congested(),
            is_repeating: !self.window.is_congested() && self.losses.get().repeat_delay().is_some(),
            sent_packets: earlier.sent_packets + quinn.path.sent_packets,
            lost_packets: earlier.lost_packets + quinn.path.lost_packets,
            sent_bytes: earlier.sent_bytes + quinn.udp_tx.bytes,
            parity_bytes: earlier.parity_bytes + self.parity_bytes,
            repaired_packets: earlier.repaired_packets + self.inbound.repaired_packets(),
            ..earlier
        }
    }

    fn learn_from_acknowledgements(&mut self, now: Duration) {
        if !self.feedback.take_has_acks() {
            return;
        }
        self.last_acknowledged = now;
        if self.window.meets_long_queue(self.round_trip()) {
            self.queued_until = now + QUEUE_MEMORY;
        }
        let lost = self.quinn.stats().path.lost_packets;
        let newly_lost = lost - std::mem::replace(&mut self.lost_packets, lost);
        if let Some(flight) = self.feedback.advance(now, newly_lost, self.round_trip()) {
            let is_congested = self.window.handle_flight(now, flight, self.losses.get().feared());
            self.losses.handle_flight(now, flight, is_congested);
            self.feedback.set_window(self.window.bytes());
            if self.window.has_standing_queue() {
                self.full_until = now + QUEUE_MEMORY;
                self.patches.want();
            }
        }
    }

    fn read_stream(&mut self) -> Result<(), Broken> {
        self.their_stream = self.their_stream.or_else(|| self.quinn.streams().accept(Dir::Uni));
        let Some(id) = self.their_stream else { return Ok(()) };
        let mut stream = self.quinn.recv_stream(id);
        let is_ordered = false;
        let mut chunks = stream.read(is_ordered).map_err(|_| Broken)?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => self.inbound.handle_stream(chunk.offset, &chunk.bytes)?,
                Err(ReadError::Blocked) => return Ok(()),
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Broken),
            }
        }
    }

    /// Sends all that quinn will. Returns how many packets that was, and the size of the largest.
    fn flush(&mut self, now: Duration, quic: &mut Quic) -> (usize, usize) {
        let (mut packets, mut largest) = (0, 0);
        self.feedback.take_was_asked();
        while let Some(transmit) = quic.transmit(now, &mut self.quinn) {
            packets += transmit.bytes.len().div_ceil(transmit.segment_bytes);
            largest = largest.max(transmit.segment_bytes);
            self.feedback.take_was_asked();
        }
        self.is_held_back = self.feedback.take_was_asked();
        (packets, largest)
    }
}
