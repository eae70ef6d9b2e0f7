//! Reed-Solomon parity over a *group*, which is a stretch of the stream.
//!
//! The group is written in rows of 64-byte blocks, and each column is coded by itself. A row is
//! wider than any packet, so a lost packet takes at most one block from each column, wherever it
//! begins. With *r* rows of parity, any *r* packets can thus be lost. Neither end needs to know
//! where QUIC cut the stream into packets.
//!
//! ```text
//! stream   a a a a a b      a, b, c: the blocks that three packets carried
//!          b b b b c c      If b is lost, no column lacks more than one block.
//!          c c c 0 0 0
//! parity   p p p p p p
//! ```

use std::ops::Range;

use bytes::Bytes;

use crate::Error;
use crate::format::{Datagram, Shape};
use crate::losses::chance_of_more;

/// The unit in which the library codes.
const BLOCK: usize = 64;
const ROWS_MAX: usize = 64;
const COLUMNS_MAX: usize = 32;
const PARITY_ROWS_MAX: usize = 16;
pub const GROUP_BYTES_MAX: usize = ROWS_MAX * COLUMNS_MAX * BLOCK;

/// The share of groups that may lose more packets than their parity repairs. A busy shard sends
/// about 2,000 groups a second, so it then stalls about once in ten minutes.
const FAILURE_MAX: f64 = 1e-6;

/// Has the library compute its tables, which takes some milliseconds, before a message waits for it.
pub fn prepare() {
    let parity = reed_solomon_simd::encode(1, 1, [[0; BLOCK]]).expect("the shape is valid");
    let no_rows: [(usize, &[u8]); 0] = [];
    reed_solomon_simd::decode(1, 1, no_rows, [(0, &parity[0])]).expect("the parity suffices");
}

impl Shape {
    /// The most bytes in a group whose largest packet has this size.
    pub fn length_max(packet_bytes: usize) -> usize {
        ROWS_MAX * columns_for(packet_bytes) * BLOCK
    }

    /// For `length` bytes that left in so many packets, on a path that loses this share.
    pub fn new(length: usize, packets: usize, packet_bytes: usize, loss: f64) -> Shape {
        // Parity rows are wider than packets, so they may need one packet more than their number.
        let is_enough =
            |&rows: &usize| chance_of_more(rows, packets + rows + 1, loss) < FAILURE_MAX;
        let most = packets.clamp(3, PARITY_ROWS_MAX);
        Shape {
            length: length as u32,
            columns: columns_for(packet_bytes).min(length.div_ceil(BLOCK)) as u32,
            parity_rows: (1..most).find(is_enough).unwrap_or(most) as u32,
        }
    }

    fn is_valid(self) -> bool {
        (1..=COLUMNS_MAX).contains(&(self.columns as usize))
            && (1..=PARITY_ROWS_MAX).contains(&(self.parity_rows as usize))
            && (1..=ROWS_MAX).contains(&self.rows())
    }

    fn row_bytes(self) -> usize {
        self.columns as usize * BLOCK
    }

    fn rows(self) -> usize {
        (self.length as usize).div_ceil(self.row_bytes())
    }

    fn parity_blocks(self) -> usize {
        (self.columns * self.parity_rows) as usize
    }
}

/// The most blocks that a packet can touch.
fn columns_for(packet_bytes: usize) -> usize {
    (packet_bytes.div_ceil(BLOCK) + 1).min(COLUMNS_MAX)
}

/// The parity of the group `bytes`, which begins at `offset`, in parts of at most `room` bytes.
/// Each part must travel in a packet of its own.
pub fn encode(offset: u64, bytes: &[u8], shape: Shape, room: usize) -> Vec<Datagram> {
    let (whole, rest) = bytes.split_at(bytes.len() / shape.row_bytes() * shape.row_bytes());
    let mut last = rest.to_vec();
    last.resize(rest.len().next_multiple_of(shape.row_bytes()), 0);
    let rows = whole.chunks(shape.row_bytes()).chain(last.chunks(shape.row_bytes()));
    let parity = reed_solomon_simd::encode(shape.rows(), shape.parity_rows as usize, rows);
    let parity = Bytes::from(parity.expect("the shape is valid").concat());
    let parts = shape.parity_blocks().div_ceil((room / BLOCK).min(shape.columns as usize));
    let part_blocks = shape.parity_blocks().div_ceil(parts);
    let part = |(index, part)| Datagram {
        offset,
        shape: Some(shape),
        first_block: (index * part_blocks) as u32,
        bytes: parity.slice_ref(part),
    };
    parity.chunks(part_blocks * BLOCK).enumerate().map(part).collect()
}

/// The parity that has come for one group.
pub struct Group {
    shape: Shape,
    parity: Vec<u8>,
    /// For each column, a bit for each parity row that has come.
    held: [u16; COLUMNS_MAX],
}

impl Group {
    pub fn new(shape: Shape) -> Result<Group, Error> {
        if !shape.is_valid() {
            return Err(Error::Malformed("parity of an impossible shape"));
        }
        Ok(Group { shape, parity: vec![0; shape.parity_blocks() * BLOCK], held: [0; COLUMNS_MAX] })
    }

    pub fn length(&self) -> usize {
        self.shape.length as usize
    }

    pub fn add(&mut self, part: &Datagram) -> Result<(), Error> {
        let first = part.first_block as usize;
        let blocks = first..first + part.bytes.len() / BLOCK;
        if part.shape != Some(self.shape)
            || !part.bytes.len().is_multiple_of(BLOCK)
            || blocks.end > self.shape.parity_blocks()
        {
            return Err(Error::Malformed("parity that does not fit its group"));
        }
        self.parity[blocks.start * BLOCK..blocks.end * BLOCK].copy_from_slice(&part.bytes);
        let columns = self.shape.columns as usize;
        blocks.for_each(|block| self.held[block % columns] |= 1 << (block / columns));
        Ok(())
    }

    /// The whole group, unless too much is missing. `known` is the start of the group, or all of
    /// it, with anything in its `holes`.
    pub fn rebuild(&self, known: &[u8], holes: &[Range<usize>]) -> Option<Vec<u8>> {
        let columns = self.shape.columns as usize;
        // For each column, a bit for each row that is missing.
        let mut missing = vec![0u64; columns];
        for block in holes.iter().flat_map(|hole| hole.start / BLOCK..hole.end.div_ceil(BLOCK)) {
            missing[block % columns] |= 1 << (block / columns);
        }
        let choose = |(&missing, &held): (&u64, &u16)| {
            let wanted = missing.count_ones() as usize;
            let chosen = Vec::from_iter(ones(held.into()).take(wanted));
            (chosen.len() == wanted).then_some((missing, chosen))
        };
        let plans: Vec<_> = missing.iter().zip(&self.held).map(choose).collect::<Option<_>>()?;

        let mut bytes = known.to_vec();
        bytes.resize(self.shape.rows() * self.shape.row_bytes(), 0);
        let mut start = 0;
        // A call to the library costs far more than a column does, so like columns share one.
        for alike in plans.chunk_by(PartialEq::eq) {
            let (missing, chosen) = &alike[0];
            if *missing != 0 {
                self.decode(&mut bytes, start..start + alike.len() * BLOCK, *missing, chosen);
            }
            start += alike.len() * BLOCK;
        }
        bytes.truncate(self.length());
        Some(bytes)
    }

    /// Restores the `span` of each `missing` row.
    fn decode(&self, bytes: &mut [u8], span: Range<usize>, missing: u64, parity_rows: &[usize]) {
        let (rows, width) = (self.shape.rows(), self.shape.row_bytes());
        let cell = |row: usize| row * width + span.start..row * width + span.end;
        let held = ones(!missing).take_while(|&row| row < rows).map(|row| (row, &bytes[cell(row)]));
        let parity = parity_rows.iter().map(|&row| (row, &self.parity[cell(row)]));
        let restored =
            reed_solomon_simd::decode(rows, self.shape.parity_rows as usize, held, parity);
        for (row, part) in restored.expect("there is a parity row for each missing row") {
            bytes[cell(row)].copy_from_slice(&part);
        }
    }
}

fn ones(bits: u64) -> impl Iterator<Item = usize> {
    (0..64).filter(move |bit| bits >> bit & 1 == 1)
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn as_many_packets_as_there_are_parity_rows_can_be_lost_wherever_they_begin() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300 {
            let packet_bytes = rng.random_range(1..=1452);
            let (mut packets, mut length) = (Vec::new(), 0);
            for _ in 0..rng.random_range(1..=60) {
                let size =
                    if rng.random() { packet_bytes } else { rng.random_range(1..=packet_bytes) };
                packets.push(length..length + size);
                length += size;
            }
            let bytes = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            let shape =
                Shape::new(length, packets.len(), packet_bytes, rng.random_range(0.0..0.05));
            let mut parts = encode(0, &bytes, shape, 1100);

            let lost = rng.random_range(1..=shape.parity_rows as usize).min(packets.len());
            packets.shuffle(&mut rng);
            parts.shuffle(&mut rng);
            let mut known = bytes.clone();
            packets[..lost].iter().for_each(|hole| known[hole.clone()].fill(0xAA));
            let mut group = Group::new(shape).unwrap();
            assert_eq!(group.rebuild(&known, &packets[..lost]), None);
            parts[shape.parity_rows as usize - lost..].iter().for_each(|it| group.add(it).unwrap());
            assert_eq!(group.rebuild(&known, &packets[..lost]), Some(bytes));
        }
    }

    #[test]
    fn parity_grows_with_the_loss() {
        let rows =
            [1e-5, 1e-3, 1e-2, 1.0].map(|loss| Shape::new(14_000, 10, 1452, loss).parity_rows);
        assert_eq!(rows, [1, 2, 4, 10]);
    }
}
