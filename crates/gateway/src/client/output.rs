//! A connection's unwritten replies, and the popped items in them that are not yet confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use resp::{Protocol, Reply};
use wire::ReceiptId;

use super::IDLE_BUFFER_BYTES;
use crate::context::Context;

/// Once all clients together have this many times one client's limit unread, the limit drops.
const SHARED_LIMIT_FACTOR: usize = 4;
const CROWDED_LIMIT_BYTES: usize = 1 << 20;

/// The popped items in one reply.
pub struct Popped {
    pub shard: usize,
    pub receipt: ReceiptId,
    /// If the reply has not reached the client by then, the client may discard it.
    pub late_after: Duration,
}

struct Delivery {
    /// The reply's place in all the connection's output.
    start: u64,
    end: u64,
    popped: Popped,
    is_late: bool,
}

#[derive(Default)]
pub struct Output {
    buffer: Vec<u8>,
    /// Of the buffer, and of all output.
    consumed: usize,
    written: u64,
    deliveries: VecDeque<Delivery>,
    is_discarded: bool,
}

impl Output {
    pub fn unwritten(&self) -> &[u8] {
        &self.buffer[self.consumed..]
    }

    /// Of all output.
    pub fn written(&self) -> u64 {
        self.written
    }

    pub fn deliveries(&self) -> usize {
        self.deliveries.len()
    }

    pub fn is_discarded(&self) -> bool {
        self.is_discarded
    }

    pub fn is_excessive(&self, context: &Context) -> bool {
        let limit = context.config.max_output_bytes;
        let is_crowded = context.stats.output_bytes > limit.saturating_mul(SHARED_LIMIT_FACTOR);
        self.unwritten().len() > if is_crowded { CROWDED_LIMIT_BYTES } else { limit }
    }

    pub fn push_reply(&mut self, reply: &Reply, protocol: Protocol, context: &mut Context) {
        if !self.is_discarded {
            let before = self.buffer.len();
            reply.encode(protocol, &mut self.buffer);
            context.stats.output_bytes += self.buffer.len() - before;
        }
    }

    pub fn push(&mut self, reply: &[u8], popped: Option<Popped>, context: &mut Context) {
        if self.is_discarded {
            popped.into_iter().for_each(|it| context.shards[it.shard].doubt(it.receipt, true));
            return;
        }
        let start = self.written + self.unwritten().len() as u64;
        let end = start + reply.len() as u64;
        self.deliveries.extend(popped.map(|popped| Delivery {
            start,
            end,
            popped,
            is_late: false,
        }));
        self.buffer.extend_from_slice(reply);
        context.stats.output_bytes += reply.len();
    }

    pub fn consume(&mut self, bytes: usize, context: &mut Context) {
        if self.is_discarded {
            return;
        }
        assert!(bytes <= self.unwritten().len(), "only what was offered can be written");
        self.consumed += bytes;
        self.written += bytes as u64;
        context.stats.output_bytes -= bytes;
        if self.consumed * 2 >= self.buffer.len() {
            self.buffer.drain(..std::mem::take(&mut self.consumed));
        }
        if self.buffer.is_empty() && self.buffer.capacity() > IDLE_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
    }

    /// Notes that only the first `reached` bytes of all output can have reached the client by `now`.
    /// Replies that are still unwritten are judged when they are written.
    pub fn note_progress(&mut self, now: Duration, reached: u64) {
        let first = self.deliveries.partition_point(|it| it.end <= reached);
        let written = self.written;
        for delivery in self.deliveries.range_mut(first..).take_while(|it| it.start < written) {
            delivery.is_late |= now > delivery.popped.late_after;
        }
    }

    pub fn confirm(&mut self, total_bytes: u64, context: &mut Context) {
        while let Some(delivery) = self.deliveries.pop_front_if(|it| it.end <= total_bytes) {
            let Popped { shard, receipt, .. } = delivery.popped;
            if delivery.is_late {
                context.shards[shard].doubt(receipt, false);
            } else {
                context.shards[shard].confirm(receipt);
            }
        }
    }

    /// The socket is gone: whatever is unconfirmed stays so.
    pub fn discard(&mut self, context: &mut Context) {
        for Delivery { start, popped, .. } in self.deliveries.drain(..) {
            context.shards[popped.shard].doubt(popped.receipt, start >= self.written);
        }
        context.stats.output_bytes -= self.unwritten().len();
        (self.buffer, self.consumed, self.is_discarded) = (Vec::new(), 0, true);
    }
}
