//! The reads that wait to share a packet to a neighbour's replica.
//!
//! All of a region's gateways send the reads of a hot key to one replica. With these [spaced out](super::spacing), the number of
//! gateways bounds that replica's packets, and not the number of reads.

use std::time::Duration;

use wire::Read;

use super::spacing::Spacing;

/// So many bytes of reads fill a packet, so waiting for more would gain nothing.
const PACKET_BYTES: usize = 1400;
/// What a read has on the wire beside its op.
const READ_BYTES: usize = 40;

#[derive(Default)]
pub struct Gathering {
    spacing: Spacing,
    reads: Vec<Read>,
    bytes: usize,
    /// When those leave.
    due: Option<Duration>,
}

impl Gathering {
    /// [`Gathering::take_due`] must follow.
    pub fn add(&mut self, read: Read) {
        self.bytes += READ_BYTES + read.op.len();
        self.reads.push(read);
    }

    /// The reads that are to leave now. A trip with no queue takes the `least` time.
    pub fn take_due(&mut self, now: Duration, least: Duration) -> impl Iterator<Item = Read> {
        let may_wait = (1..PACKET_BYTES).contains(&self.bytes);
        self.due = self.spacing.wait_for_queue(now, least).filter(|_| may_wait);
        if let Some(first) = self.reads.first().filter(|_| self.due.is_none()) {
            self.spacing.note_sent(now, first.id);
        }
        self.due.is_none().then(|| self.take_all()).into_iter().flatten()
    }

    /// Something else leaves on the link, which must not overtake them.
    pub fn take_all(&mut self) -> impl Iterator<Item = Read> {
        (self.bytes, self.due) = (0, None);
        self.reads.drain(..)
    }

    pub fn note_answer(&mut self, now: Duration, id: u64) {
        self.spacing.note_answer(now, id);
    }

    pub fn unanswered_since(&self) -> Option<Duration> {
        self.spacing.unanswered_since()
    }

    pub fn due(&self) -> Option<Duration> {
        self.due
    }
}
