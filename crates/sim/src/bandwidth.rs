//! Links on which a message takes time by its size.

use std::rc::{Rc, Weak};
use std::time::Duration;

/// The capacity of one direction of one connection.
#[derive(Clone, Copy, Debug)]
pub struct Bandwidth {
    pub bytes_per_second: u32,
    /// A node drops a connection that has more than this queued.
    pub queue_bytes: usize,
}

impl Bandwidth {
    pub const UNLIMITED: Bandwidth =
        Bandwidth { bytes_per_second: u32::MAX, queue_bytes: 256 << 20 };

    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_secs(bytes as u64) / self.bytes_per_second
    }
}

/// A connection's unsent messages. They leave one at a time, so a large one holds up the rest.
#[derive(Default)]
struct SendQueue {
    free_at: Duration,
    /// Tickets point to this, and so become void when the queue is replaced.
    life: Rc<()>,
}

/// A message's place in a queue.
pub struct Ticket {
    /// When its last byte leaves.
    pub sent_at: Duration,
    life: Weak<()>,
}

impl Ticket {
    /// False if the connection was dropped first. The message is then lost, however much had left.
    pub fn is_valid(&self) -> bool {
        self.life.strong_count() > 0
    }
}

/// The live and the bulk connection from one replica to another.
#[derive(Default)]
pub struct Connections {
    live: SendQueue,
    bulk: SendQueue,
}

impl Connections {
    pub fn enqueue(
        &mut self,
        now: Duration,
        limit: Bandwidth,
        message: &order::Outgoing,
    ) -> Ticket {
        let queue = if message.bulk { &mut self.bulk } else { &mut self.live };
        if queue.free_at > now + limit.time_for(limit.queue_bytes) {
            *queue = SendQueue::default();
        }
        queue.free_at = queue.free_at.max(now) + limit.time_for(message.bytes.len());
        Ticket { sent_at: queue.free_at, life: Rc::downgrade(&queue.life) }
    }

    /// Notes that all that was queued has left.
    pub fn flush(&mut self, now: Duration) {
        (self.live.free_at, self.bulk.free_at) = (now, now);
    }

    /// Drops both connections with all that they have queued, as a cut does.
    pub fn reset(&mut self) {
        *self = Connections::default();
    }
}
