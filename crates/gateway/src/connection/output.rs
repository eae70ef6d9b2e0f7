//! A connection's unwritten replies, and the popped items in them that are not yet confirmed.
//!
//! Positions count the bytes of all output since the connection opened.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::ShardId;
use resp::{Protocol, Reply};
use wire::ReceiptId;

use crate::error_counts::ErrorCounts;

/// A buffer that grew beyond this is given back once it is empty.
const IDLE_BUFFER_BYTES: usize = 16 << 10;

/// A buffer that grew beyond this shrinks once most of it has been written. It may never empty.
const LARGE_BUFFER_BYTES: usize = 1 << 20;

/// The popped items in one reply.
pub struct Popped {
    pub shard: ShardId,
    pub receipt: ReceiptId,
    /// If the reply has not reached the client by then, the client may discard it.
    pub late_after: Duration,
}

/// What became of popped items.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Delivered,
    InDoubt,
    NeverSent,
}

struct Delivery {
    start: u64,
    end: u64,
    popped: Popped,
    is_late: bool,
}

#[derive(Default)]
pub struct Output {
    buffer: Vec<u8>,
    /// How much of the buffer has been written, and how much of all output.
    consumed: usize,
    written: u64,
    deliveries: VecDeque<Delivery>,
    /// The socket is gone, so replies are dropped.
    is_closed: bool,
    /// The client wants no replies, or not the next one. Notices are sent all the same.
    pub is_muted: bool,
    pub skips_reply: bool,
    /// The errors that the node has not yet counted.
    pub errors: ErrorCounts,
}

impl Output {
    pub fn unwritten(&self) -> &[u8] {
        &self.buffer[self.consumed..]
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
            self.errors.note(text.as_bytes());
        }
        if !self.drops_reply() {
            reply.encode(protocol, &mut self.buffer);
        }
    }

    /// Adds an array that RESP3 marks as a push.
    pub fn push_notice(&mut self, array: &Reply, protocol: Protocol) {
        if !self.is_closed {
            let start = self.buffer.len();
            array.encode(protocol, &mut self.buffer);
            if protocol == Protocol::Resp3 {
                self.buffer[start] = b'>';
            }
        }
    }

    /// Adds a reply that is already encoded. Gives `popped` back if the reply is dropped.
    pub fn push(&mut self, reply: &[u8], popped: Option<Popped>) -> Option<Popped> {
        if let [b'-', text @ ..] = reply {
            self.errors.note(text);
        }
        if self.drops_reply() {
            return popped;
        }
        if let Some(popped) = popped {
            let start = self.written + self.unwritten().len() as u64;
            let end = start + reply.len() as u64;
            self.deliveries.push_back(Delivery { start, end, popped, is_late: false });
        }
        self.buffer.extend_from_slice(reply);
        None
    }

    #[inline]
    fn drops_reply(&mut self) -> bool {
        std::mem::take(&mut self.skips_reply) || self.is_muted || self.is_closed
    }

    /// The socket has taken this many more bytes.
    pub fn consume(&mut self, now: Duration, bytes: usize) {
        if self.is_closed {
            return;
        }
        assert!(bytes <= self.unwritten().len(), "only what was offered can be written");
        self.consumed += bytes;
        self.written += bytes as u64;
        self.note_progress(now, self.written - bytes as u64);
        if self.consumed * 2 >= self.buffer.len() {
            self.buffer.drain(..std::mem::take(&mut self.consumed));
        }
        if self.buffer.is_empty() && self.buffer.capacity() > IDLE_BUFFER_BYTES {
            self.buffer = Vec::new();
        } else if self.buffer.capacity() > LARGE_BUFFER_BYTES.max(8 * self.buffer.len()) {
            self.buffer.shrink_to(2 * self.buffer.len());
        }
    }

    /// Notes that only the output up to `reached` can have reached the client by `now`. Replies that
    /// are still unwritten are judged when they are written.
    pub fn note_progress(&mut self, now: Duration, reached: u64) {
        let first = self.deliveries.partition_point(|it| it.end <= reached);
        let written = self.written;
        for delivery in self.deliveries.range_mut(first..).take_while(|it| it.start < written) {
            delivery.is_late |= now > delivery.popped.late_after;
        }
    }

    /// The client has received the output up to `position`. Returns the items whose fate that settles.
    pub fn confirm(&mut self, position: u64) -> impl Iterator<Item = (Popped, Fate)> {
        let count = self.deliveries.partition_point(|it| it.end <= position);
        self.deliveries.drain(..count).map(|Delivery { popped, is_late, .. }| {
            (popped, if is_late { Fate::InDoubt } else { Fate::Delivered })
        })
    }

    /// The socket is gone. Returns the items that will never be confirmed.
    pub fn close(&mut self) -> impl Iterator<Item = (Popped, Fate)> + use<> {
        let closed = Output { written: self.written, is_closed: true, ..Output::default() };
        let Output { deliveries, written, .. } = std::mem::replace(self, closed);
        deliveries.into_iter().map(move |Delivery { start, popped, .. }| {
            (popped, if start < written { Fate::InDoubt } else { Fate::NeverSent })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_unread_bytes_do_not_keep_a_large_buffer() {
        let mut output = Output::default();
        output.push(&vec![b'x'; 8 << 20], None);
        output.push(b"end", None);
        output.consume(Duration::ZERO, 8 << 20);
        assert_eq!(output.unwritten(), b"end");
        assert!(output.buffer.capacity() < 1 << 20);
    }
}
