//! One direction of one connection: the segments in flight, each with the time when it arrives.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::time::Instant;

use rand::rngs::SmallRng;

use super::Conditions;

/// What a queued segment costs in memory beyond its bytes.
const SEGMENT_OVERHEAD: usize = 64;
const SLICES_PER_WRITE: usize = 64;

#[derive(Debug, PartialEq)]
pub(super) enum Segment {
    Open,
    Data(Vec<u8>),
    Close,
    Reset,
}

pub(super) struct Pipe {
    segments: VecDeque<(Instant, Segment)>,
    /// Bytes of the first segment that have been delivered.
    delivered: usize,
    held_bytes: usize,
    /// Nothing sent from now on arrives before this.
    floor: Instant,
    /// When a bandwidth cap lets the next byte leave.
    wire_free: Instant,
    /// Whether the relay's timer queue has an entry for this pipe.
    pub scheduled: bool,
}

impl Pipe {
    pub fn new(now: Instant) -> Pipe {
        let segments = VecDeque::new();
        Pipe { segments, delivered: 0, held_bytes: 0, floor: now, wire_free: now, scheduled: false }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn first(&self) -> Option<&(Instant, Segment)> {
        self.segments.front()
    }

    pub fn push(
        &mut self,
        now: Instant,
        segment: Segment,
        link: &Conditions,
        random: &mut SmallRng,
    ) {
        let bytes = if let Segment::Data(data) = &segment { data.len() } else { 0 };
        self.wire_free = self.wire_free.max(now) + link.time_on_wire(bytes);
        self.floor = self.floor.max(self.wire_free + link.transit(bytes, random));
        self.held_bytes += bytes + SEGMENT_OVERHEAD;
        self.segments.push_back((self.floor, segment));
    }

    pub fn pop(&mut self) {
        if let Some((_, segment)) = self.segments.pop_front() {
            let bytes = if let Segment::Data(data) = &segment { data.len() } else { 0 };
            self.held_bytes -= bytes + SEGMENT_OVERHEAD;
            self.delivered = 0;
        }
    }

    pub fn clear(&mut self) {
        self.segments = VecDeque::new();
        self.held_bytes = 0;
    }

    /// Keeps segments that are pushed from now on from arriving before `time`.
    pub fn hold_later_segments(&mut self, time: Instant) {
        self.floor = self.floor.max(time);
    }

    /// Keeps all segments from arriving before `time`.
    pub fn hold_all(&mut self, time: Instant) {
        if let Some((due, _)) = self.segments.front_mut() {
            *due = time.max(*due);
        }
    }

    /// Writes leading data that is due, in one system call.
    pub fn deliver_data(&mut self, now: Instant, socket: &mut impl Write) -> io::Result<()> {
        let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
        let mut count = 0;
        for (due, segment) in self.segments.iter().take(SLICES_PER_WRITE) {
            let (true, Segment::Data(data)) = (*due <= now, segment) else { break };
            slices[count] = IoSlice::new(&data[if count == 0 { self.delivered } else { 0 }..]);
            count += 1;
        }
        let mut written = self.delivered + socket.write_vectored(&slices[..count])?;
        while let Some((_, Segment::Data(data))) = self.segments.front()
            && written >= data.len()
        {
            written -= data.len();
            self.pop();
        }
        self.delivered = written;
        Ok(())
    }
}
