//! What a sender adds to its stream, so that the receiver need not wait for a lost packet.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::format::{Datagram, Shape};
use crate::parity;

/// How long a group stays open, and so how long a lost packet waits for its parity.
const GROUP_TIME: Duration = Duration::from_millis(5);
/// Parity or a repeat that is this overdue would save little over QUIC's own repair.
const OVERDUE_MAX: Duration = Duration::from_millis(50);
/// The most that waits to be repeated. It keeps a load of over about 16 MB a second from being
/// doubled, since a node that works so hard may well be the cause of the bursts.
const REPEAT_BYTES_MAX: usize = 256 << 10;

/// Collects what is written to the stream into groups, and yields their parity.
#[derive(Default)]
pub struct Groups(Option<OpenGroup>);

struct OpenGroup {
    due: Duration,
    offset: u64,
    bytes: Vec<u8>,
    packets: usize,
    largest_packet: usize,
}

impl Groups {
    pub fn add(&mut self, now: Duration, offset: u64, bytes: &[u8]) {
        let is_open = |group: &OpenGroup| {
            group.offset + group.bytes.len() as u64 == offset && now < group.due + OVERDUE_MAX
        };
        let due = now + GROUP_TIME;
        let empty = OpenGroup { due, offset, bytes: Vec::new(), packets: 0, largest_packet: 0 };
        let group = self.0.take().filter(is_open).unwrap_or(empty);
        self.0.insert(group).bytes.extend_from_slice(bytes);
    }

    /// Notes packets that may have carried the open group's bytes.
    pub fn note_packets(&mut self, count: usize, size: usize) {
        if let Some(group) = &mut self.0 {
            group.packets += count;
            group.largest_packet = group.largest_packet.max(size);
        }
    }

    pub fn due(&self) -> Duration {
        self.0.as_ref().map_or(Duration::MAX, |group| group.due)
    }

    /// The parity that is due. Call it only when all that was added has left.
    pub fn poll(&mut self, now: Duration, loss: f64, room: usize) -> Vec<Datagram> {
        let group = self.0.take_if(|group| group.due <= now);
        let Some(group) = group.filter(|it| now < it.due + OVERDUE_MAX) else { return Vec::new() };
        // What is too long for one group is cut into equal ones.
        let count = group.bytes.len().div_ceil(Shape::length_max(group.largest_packet));
        let (length, packets) = (group.bytes.len().div_ceil(count), group.packets.div_ceil(count));
        let encode = |(index, bytes): (usize, &[u8])| {
            let shape = Shape::new(bytes.len(), packets, group.largest_packet, loss);
            parity::encode(group.offset + (index * length) as u64, bytes, shape, room)
        };
        group.bytes.chunks(length).enumerate().flat_map(encode).collect()
    }
}

/// Holds what is written to the stream until it is time to send it again.
#[derive(Default)]
pub struct Repeats {
    /// Each with its due time and its offset.
    waiting: VecDeque<(Duration, u64, Bytes)>,
    bytes: usize,
}

impl Repeats {
    pub fn add(&mut self, due: Duration, offset: u64, bytes: Bytes) {
        while self.waiting.front().is_some_and(|&(first, ..)| first + OVERDUE_MAX < due) {
            self.pop();
        }
        if self.bytes + bytes.len() <= REPEAT_BYTES_MAX {
            self.bytes += bytes.len();
            self.waiting.push_back((due, offset, bytes));
        }
    }

    pub fn due(&self) -> Duration {
        self.waiting.front().map_or(Duration::MAX, |&(due, ..)| due)
    }

    pub fn poll(&mut self, now: Duration, room: usize) -> Vec<Datagram> {
        let mut datagrams = Vec::new();
        while self.due() <= now {
            let (offset, bytes) = self.pop();
            datagrams.extend(bytes.chunks(room).enumerate().map(|(index, part)| Datagram {
                offset: offset + (index * room) as u64,
                bytes: bytes.slice_ref(part),
                ..Datagram::default()
            }));
        }
        datagrams
    }

    fn pop(&mut self) -> (u64, Bytes) {
        let (_, offset, bytes) = self.waiting.pop_front().expect("the caller has seen one");
        self.bytes -= bytes.len();
        (offset, bytes)
    }
}
