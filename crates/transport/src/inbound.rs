//! The stream as it is received: out of order and with holes, which parity and repeats fill.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;

use crate::Error;
use crate::format::{Datagram, Record};
use crate::outbox::UNCONFIRMED_BYTES_MAX;
use crate::parity::{GROUP_BYTES_MAX, Group};

/// How far past the next record a sender can be, with room for the records' headers.
const AHEAD_BYTES_MAX: usize = 2 * UNCONFIRMED_BYTES_MAX;
const GROUPS_MAX: usize = 256;
const ISLANDS_MAX: usize = 1 << 16;
/// Only to count the packets that a hole stands for.
const PACKET_BYTES: usize = 1200;

#[derive(Default)]
pub struct Inbound {
    /// The stream from `base` on, with zeros in its holes. It keeps a group's worth of what has
    /// been read, since a repair needs all of its group.
    buffer: Vec<u8>,
    base: u64,
    /// Where the next record begins.
    read: u64,
    /// Where the first hole begins.
    front: u64,
    /// The start and end of each stretch that has come beyond `front`. No two touch.
    islands: BTreeMap<u64, u64>,
    /// The groups that have holes, by their offsets.
    groups: BTreeMap<u64, Group>,
    repaired_packets: u64,
}

impl Inbound {
    pub fn handle_stream(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        let range = self.check(offset, bytes.len())?;
        if range.end <= self.front || bytes.is_empty() {
            return Ok(());
        }
        let (mut start, mut end) = (range.start.max(self.front), range.end);
        let (at, fresh) = (self.index(start), &bytes[(start - offset) as usize..]);
        self.buffer.resize(self.buffer.len().max(at), 0);
        let (over, beyond) = fresh.split_at(fresh.len().min(self.buffer.len() - at));
        self.buffer[at..at + over.len()].copy_from_slice(over);
        self.buffer.extend_from_slice(beyond);

        while let Some((&from, &to)) = self.islands.range(..=end).next_back()
            && to >= start
        {
            self.islands.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        if start == self.front {
            self.front = end;
        } else {
            self.islands.insert(start, end);
        }
        Ok(())
    }

    pub fn handle_datagram(&mut self, bytes: Bytes) -> Result<(), Error> {
        let datagram =
            Datagram::decode(bytes).map_err(|_| Error::Malformed("a damaged datagram"))?;
        let Some(shape) = datagram.shape else {
            let range = self.check(datagram.offset, datagram.bytes.len())?;
            self.repaired_packets += u64::from(!self.holes(range).is_empty());
            return self.handle_stream(datagram.offset, &datagram.bytes);
        };
        let range = self.check(datagram.offset, shape.length as usize)?;
        if self.holes(range).is_empty() {
            return Ok(());
        }
        let has_room = self.groups.len() < GROUPS_MAX;
        match self.groups.entry(datagram.offset) {
            Entry::Occupied(group) => group.into_mut().add(&datagram),
            Entry::Vacant(place) if has_room => place.insert(Group::new(shape)?).add(&datagram),
            Entry::Vacant(_) => Ok(()),
        }
    }

    pub fn poll_record(&mut self) -> Result<Option<Record>, Error> {
        loop {
            if let Some(record) = self.take_record()? {
                return Ok(Some(record));
            }
            if !self.repair_front()? {
                self.forget_the_past();
                return Ok(None);
            }
        }
    }

    pub fn repaired_packets(&self) -> u64 {
        self.repaired_packets
    }

    fn take_record(&mut self) -> Result<Option<Record>, Error> {
        let damaged = || Error::Malformed("a damaged record");
        let whole = &self.buffer[self.index(self.read)..self.index(self.front)];
        let mut rest = whole;
        let length = match prost::decode_length_delimiter(&mut rest) {
            Ok(length) if length <= AHEAD_BYTES_MAX => length,
            // The length itself, which takes up to ten bytes, is not all here.
            Err(_) if whole.len() < 10 => return Ok(None),
            _ => return Err(damaged()),
        };
        let Some(body) = rest.get(..length) else { return Ok(None) };
        self.read += (whole.len() - rest.len() + length) as u64;
        Record::decode(Bytes::copy_from_slice(body)).map(Some).map_err(|_| damaged())
    }

    /// Fills the first hole if it can. Later ones may wait, since they hold nothing up.
    fn repair_front(&mut self) -> Result<bool, Error> {
        while let Some((&start, group)) = self.groups.first_key_value()
            && start <= self.front
        {
            let end = start + group.length() as u64;
            if end <= self.front {
                self.groups.pop_first();
                continue;
            }
            let holes = self.holes(start..end);
            let known = self.index(start)..self.index(end).min(self.buffer.len());
            let Some(bytes) = group.rebuild(&self.buffer[known], &holes) else { break };
            self.repaired_packets +=
                holes.iter().map(|hole| hole.len().div_ceil(PACKET_BYTES) as u64).sum::<u64>();
            self.groups.pop_first();
            self.handle_stream(start, &bytes)?;
            return Ok(true);
        }
        Ok(false)
    }

    fn forget_the_past(&mut self) {
        let spare = self.index(self.read).saturating_sub(GROUP_BYTES_MAX);
        // Waiting until most of the buffer can go moves each byte less than once.
        if spare > self.buffer.len() / 3 * 2 {
            self.buffer.drain(..spare);
            self.base += spare as u64;
            self.buffer.shrink_to(8 * GROUP_BYTES_MAX);
        }
    }

    /// What has not come of `range`, counted from its start.
    fn holes(&self, range: Range<u64>) -> Vec<Range<usize>> {
        let mut holes = Vec::new();
        let mut at = range.start.max(self.front);
        if at >= range.end {
            return holes;
        }
        let first = self.islands.range(..=at).next_back().map_or(at, |(&from, _)| from);
        for (&from, &to) in self.islands.range(first..range.end).chain([(&range.end, &range.end)]) {
            if at < from {
                holes.push((at - range.start) as usize..(from - range.start) as usize);
            }
            at = at.max(to);
        }
        holes
    }

    fn check(&self, offset: u64, length: usize) -> Result<Range<u64>, Error> {
        let end = offset.saturating_add(length as u64);
        if end > self.read + AHEAD_BYTES_MAX as u64 || self.islands.len() > ISLANDS_MAX {
            return Err(Error::Malformed("more than it may have outstanding"));
        }
        Ok(offset..end)
    }

    fn index(&self, offset: u64) -> usize {
        (offset - self.base) as usize
    }
}
