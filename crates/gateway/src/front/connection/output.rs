//! A connection's unwritten replies, and the popped items in them that are not yet confirmed.
//!
//! Positions count the bytes of all output since the connection opened.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, Bytes};
use resp::{Protocol, Reply, Sink};

use crate::delivery::companions::suspicion_of;
use crate::delivery::popped::Popped;
use crate::node::error_counts::ErrorCounts;
use crate::node::pubsub::SHARED_BYTES_MIN;
use crate::shards::Suspicion;

/// A buffer that grew beyond this is given back once it is empty.
const IDLE_BUFFER_BYTES: usize = 16 << 10;

/// A buffer that has reached this is set aside, and another is begun. Were it to grow on, all that a
/// client has left unread would be copied at each doubling, while the node's other clients wait.
const PIECE_BYTES: usize = 256 << 10;

struct Delivery {
    start: u64,
    end: u64,
    popped: Popped,
}

struct Piece {
    bytes: Bytes,
    /// The memory that the bytes keep, which is none if other connections share them.
    own_bytes: usize,
}

impl Piece {
    fn own(bytes: Vec<u8>) -> Piece {
        Piece { own_bytes: bytes.len(), bytes: bytes.into_boxed_slice().into() }
    }

    fn is_shared(&self) -> bool {
        self.own_bytes == 0
    }

    /// Gives a large reply's memory back once most of it has been written. The rest may never be.
    fn advance(&mut self, bytes: usize) {
        self.bytes.advance(bytes);
        if !self.bytes.is_empty() && self.own_bytes > (2 * PIECE_BYTES).max(8 * self.bytes.len()) {
            *self = Piece::own(self.bytes.to_vec());
        }
    }
}

#[derive(Default)]
pub struct Output {
    /// What goes out before the buffer: earlier buffers, and messages that are shared with other
    /// connections.
    ahead: VecDeque<Piece>,
    ahead_bytes: usize,
    shared_bytes: usize,
    buffer: Vec<u8>,
    /// How much of the buffer has been written, and how much of all output.
    consumed: usize,
    written: u64,
    deliveries: VecDeque<Delivery>,
    /// How much the client's host has received.
    delivered: u64,
    /// Present once the client's input has ended. Only the output up to here had surely reached it by then.
    reached_at_end: Option<u64>,
    /// The client has sent `QUIT`, and so is taken to read on after the end of its input.
    pub has_quit: bool,
    /// What the errors and omissions since it was last taken say of the pops beside them.
    suspicion: Option<Suspicion>,
    /// The socket is gone, so replies are dropped.
    is_closed: bool,
    /// The client wants no replies, or not the next one. Notices are sent all the same.
    pub is_muted: bool,
    pub skips_reply: bool,
    /// The errors that the node has not yet counted.
    pub errors: ErrorCounts,
}

impl Output {
    /// The next bytes to write. More may follow, but only if there are some.
    pub fn next_bytes(&self) -> &[u8] {
        self.ahead.front().map_or(&self.buffer[self.consumed..], |piece| &piece.bytes)
    }

    /// All that is unwritten, in order.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        self.ahead.iter().map(|piece| &piece.bytes[..]).chain([&self.buffer[self.consumed..]])
    }

    /// How many bytes are unwritten.
    pub fn len(&self) -> usize {
        self.ahead_bytes + self.buffer.len() - self.consumed
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The part of [`Output::len`] that no other connection shares.
    pub fn unshared(&self) -> usize {
        self.len() - self.shared_bytes
    }

    /// What has been written, but is still in memory with the rest of its piece.
    #[inline]
    pub fn spent_bytes(&self) -> usize {
        let first = self.ahead.front();
        self.consumed + first.map_or(0, |it| it.own_bytes.saturating_sub(it.bytes.len()))
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    /// How many replies have popped items whose fate is open.
    pub fn deliveries(&self) -> usize {
        self.deliveries.len()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Adds a reply.
    pub fn push_reply(&mut self, reply: &Reply, protocol: Protocol) {
        if let Reply::Error(text) = reply {
            self.note_error(text.as_bytes());
        }
        if self.drops_reply() {
            return;
        }
        match reply {
            Reply::Bulk(value) if value.len() > IDLE_BUFFER_BYTES => {
                resp::encode_bulk_start(value.len(), &mut self.buffer);
                self.push_uncopied(value);
                self.buffer.extend_from_slice(b"\r\n");
            }
            _ => reply.encode(protocol, &mut self.buffer),
        }
        self.review_buffer();
    }

    #[cold]
    fn note_error(&mut self, text: &[u8]) {
        self.errors.note(text);
        self.suspicion = self.suspicion.max(suspicion_of(text));
    }

    /// Some command will get no reply.
    pub fn note_omission(&mut self) {
        self.suspicion = Some(Suspicion::Strong);
    }

    #[inline]
    pub fn take_suspicion(&mut self) -> Option<Suspicion> {
        self.suspicion.take()
    }

    /// Adds the reply that `answer` writes, or else the one that it returns. Returns false if it has none.
    #[inline]
    pub fn push_from(
        &mut self,
        protocol: Protocol,
        answer: impl FnOnce(&mut Sink) -> Option<Reply>,
    ) -> bool {
        let start = self.buffer.len();
        let Ok(reply) = Sink::lend(&mut self.buffer, protocol, |sink| answer(sink).ok_or(()))
        else {
            if start == 0 && self.buffer.capacity() > IDLE_BUFFER_BYTES {
                self.buffer = Vec::new();
            }
            return false;
        };
        if self.buffer.len() == start {
            self.push_reply(&reply, protocol);
        } else if self.drops_reply() {
            self.buffer.truncate(start);
            self.buffer.shrink_to(PIECE_BYTES);
        }
        self.review_buffer();
        true
    }

    fn push_uncopied(&mut self, bytes: &Bytes) {
        if !self.buffer.is_empty() {
            self.set_buffer_aside();
        }
        self.ahead_bytes += bytes.len();
        self.ahead.push_back(Piece { bytes: bytes.clone(), own_bytes: bytes.len() });
    }

    /// As [`Output::push`], for a reply that has its memory to itself. A large one is not copied.
    pub fn push_whole(&mut self, reply: &Bytes) -> bool {
        if reply.len() <= IDLE_BUFFER_BYTES || reply.starts_with(b"-") {
            return self.push(reply, None);
        }
        let is_wanted = !self.drops_reply();
        if is_wanted {
            self.push_uncopied(reply);
        }
        is_wanted
    }

    /// Adds an array that RESP3 marks as a push.
    pub fn push_notice(&mut self, array: &Reply, protocol: Protocol) {
        if !self.is_closed {
            let start = self.buffer.len();
            array.encode(protocol, &mut self.buffer);
            if protocol == Protocol::Resp3 {
                self.buffer[start] = b'>';
            }
            self.review_buffer();
        }
    }

    /// Adds encoded bytes that answer no command.
    pub fn push_unasked(&mut self, bytes: &[u8]) {
        if !self.is_closed {
            self.buffer.extend_from_slice(bytes);
            self.review_buffer();
        }
    }

    /// Adds a push of these words and a published message.
    pub fn push_message(&mut self, words: &[&[u8]], payload: &Bytes, protocol: Protocol) {
        if self.is_closed {
            return;
        }
        resp::encode_push_start(words, payload.len(), protocol, &mut self.buffer);
        if payload.len() < SHARED_BYTES_MIN {
            self.buffer.extend_from_slice(payload);
        } else {
            self.set_buffer_aside();
            self.ahead_bytes += payload.len();
            self.shared_bytes += payload.len();
            self.ahead.push_back(Piece { bytes: payload.clone(), own_bytes: 0 });
        }
        self.buffer.extend_from_slice(b"\r\n");
        self.review_buffer();
    }

    /// Adds a reply that is already encoded. Returns false if it is dropped.
    pub fn push(&mut self, reply: &[u8], popped: Option<Popped>) -> bool {
        if let [b'-', text @ ..] = reply {
            self.note_error(text);
        }
        if self.drops_reply() {
            return false;
        }
        if let Some(popped) = popped {
            let start = self.written + self.len() as u64;
            let end = start + reply.len() as u64;
            self.deliveries.push_back(Delivery { start, end, popped });
        }
        self.buffer.extend_from_slice(reply);
        self.review_buffer();
        true
    }

    #[inline]
    fn review_buffer(&mut self) {
        if self.buffer.len() >= PIECE_BYTES {
            self.set_buffer_aside();
        }
    }

    /// The buffer must have unwritten bytes.
    #[cold]
    fn set_buffer_aside(&mut self) {
        let mut piece = Piece::own(std::mem::take(&mut self.buffer));
        piece.advance(std::mem::take(&mut self.consumed));
        self.ahead_bytes += piece.bytes.len();
        self.ahead.push_back(piece);
    }

    #[inline]
    fn drops_reply(&mut self) -> bool {
        std::mem::take(&mut self.skips_reply) || self.is_muted || self.is_closed
    }

    /// The socket has taken this many more bytes.
    pub fn consume(&mut self, now: Duration, mut bytes: usize) {
        if self.is_closed {
            return;
        }
        assert!(bytes <= self.len(), "only what was offered can be written");
        self.written += bytes as u64;
        self.note_progress(now, self.written - bytes as u64);
        while let Some(first) = self.ahead.front_mut() {
            let count = bytes.min(first.bytes.len());
            first.advance(count);
            bytes -= count;
            self.ahead_bytes -= count;
            self.shared_bytes -= if first.is_shared() { count } else { 0 };
            if self.ahead.pop_front_if(|first| first.bytes.is_empty()).is_none() {
                return;
            }
        }
        self.consumed += bytes;
        if self.consumed * 2 >= self.buffer.len() {
            self.buffer.drain(..std::mem::take(&mut self.consumed));
        }
        if self.buffer.is_empty() && self.buffer.capacity() > IDLE_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
    }

    /// Notes that only the output up to `reached` can have reached the client by `now`. Replies that
    /// are still unwritten are judged when they are written.
    pub fn note_progress(&mut self, now: Duration, reached: u64) {
        let first = self.deliveries.partition_point(|it| it.end <= reached);
        let written = self.written;
        for delivery in self.deliveries.range_mut(first..).take_while(|it| it.start < written) {
            delivery.popped.reached = now.max(delivery.popped.reached);
        }
    }

    /// The client has ended its input, when only the output up to `reached` had surely reached it.
    pub fn note_end_of_input(&mut self, reached: u64) {
        self.reached_at_end = Some(self.reached_at_end.map_or(reached, |it| it.min(reached)));
    }

    /// Whether nobody may be left to read. A proxy or a TLS library acknowledges output all the same, and sends no reset.
    pub fn may_be_abandoned(&self) -> bool {
        self.reached_at_end.is_some() && !self.has_quit
    }

    /// The client's host has received the output up to `position`. Returns the popped items in that, but for those
    /// that came after the client may have gone.
    pub fn confirm(&mut self, position: u64) -> impl Iterator<Item = Popped> {
        self.delivered = self.delivered.max(position);
        let limit = self.reached_at_end.filter(|_| !self.has_quit).unwrap_or(u64::MAX);
        let count = self.deliveries.partition_point(|it| it.end <= self.delivered.min(limit));
        self.deliveries.drain(..count).map(|it| it.popped)
    }

    /// The socket is gone. Returns the items that will never be confirmed, each with whether none of its reply was sent.
    pub fn close(&mut self) -> impl Iterator<Item = (Popped, bool)> + use<> {
        let Output { written, is_muted, skips_reply, .. } = *self;
        let closed =
            Output { written, is_muted, skips_reply, is_closed: true, ..Output::default() };
        let Output { deliveries, .. } = std::mem::replace(self, closed);
        deliveries.into_iter().map(move |it| (it.popped, it.start >= written))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept_bytes(output: &Output) -> usize {
        output.buffer.capacity() + output.ahead.iter().map(|it| it.own_bytes).sum::<usize>()
    }

    #[test]
    fn the_last_unread_bytes_do_not_keep_a_large_buffer() {
        let mut output = Output::default();
        output.push(&[&vec![b'x'; 8 << 20][..], b"end"].concat(), None);
        output.consume(Duration::ZERO, 8 << 20);
        assert_eq!(output.next_bytes(), b"end");
        assert!(kept_bytes(&output) < 1 << 20);
    }

    #[test]
    fn unread_replies_are_not_moved_as_more_come_and_go_out_in_order() {
        let (mut output, mut pushed) = (Output::default(), Vec::new());
        let mut push = |output: &mut Output, number: u8| {
            let reply = vec![number; 100_000];
            output.push(&reply, None);
            pushed.extend(reply);
        };
        (0..20).for_each(|number| push(&mut output, number));
        let mut written = output.next_bytes()[..7].to_vec();
        output.consume(Duration::ZERO, 7);
        let first = output.next_bytes().as_ptr_range();
        (20..200).for_each(|number| push(&mut output, number));
        assert_eq!(output.next_bytes().as_ptr_range(), first);
        assert_eq!(output.unshared(), pushed.len() - 7);
        assert!(kept_bytes(&output) < pushed.len() + (1 << 20));
        while !output.is_empty() {
            let count = output.next_bytes().len().min(70_000);
            written.extend(&output.next_bytes()[..count]);
            output.consume(Duration::ZERO, count);
        }
        assert!(written == pushed);
    }
}
