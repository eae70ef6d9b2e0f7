//! A HyperLogLog as Redis lays it out in a string, so that either can count what the other has stored.
//!
//! It has 16 bytes of header, and then 16,384 registers. A *dense* one has six bits for each. A *sparse* one
//! has runs of equal registers: `00nnnnnn` and `01nnnnnn nnnnnnnn` for zeros, and `1vvvvvnn` for other values,
//! where each length and value is written less one.

use crate::errors::error;
use resp::Reply;

pub const REGISTERS: usize = 1 << INDEX_BITS;
pub const INDEX_BITS: u32 = 14;

const HEADER_BYTES: usize = 16;
const DENSE_BYTES: usize = REGISTERS * 6 / 8;
/// The top bit here says that the count in the header is out of date. Ours always is, since reads write nothing.
const STALE_AT: usize = 15;

/// Beyond either of these, a sketch is dense.
const SPARSE_BYTES_MAX: usize = 3000;
const SPARSE_VALUE_MAX: u8 = 32;

const DAMAGED: Reply = error("INVALIDOBJ Corrupted HLL object detected");

/// A register's number, and a value for it.
pub type Mark = (u16, u8);

#[derive(Clone, Copy)]
pub enum Sketch<'a> {
    Dense(&'a [u8]),
    Sparse(&'a [u8]),
}

impl<'a> Sketch<'a> {
    pub const EMPTY: Sketch<'static> = Sketch::Sparse(&[0x7F, 0xFF]);

    pub fn of(string: &'a [u8]) -> Result<Sketch<'a>, Reply> {
        match string.split_first_chunk::<HEADER_BYTES>() {
            Some(([b'H', b'Y', b'L', b'L', 0, ..], body)) if body.len() == DENSE_BYTES => {
                Ok(Sketch::Dense(body))
            }
            Some(([b'H', b'Y', b'L', b'L', 1, ..], body)) => Ok(Sketch::Sparse(body)),
            _ => Err(error("WRONGTYPE Key is not a valid HyperLogLog string value.")),
        }
    }

    /// The work of going through all its registers.
    pub fn scan_cost(self) -> usize {
        match self {
            Sketch::Dense(body) => body.len(),
            Sketch::Sparse(body) => 4 * body.len().min(REGISTERS),
        }
    }

    /// Visits the registers in order. It may leave out those that are zero.
    pub fn visit(self, mut visit: impl FnMut(usize, u8)) -> Result<(), Reply> {
        let mut bytes = match self {
            Sketch::Sparse(body) => body.iter().copied(),
            Sketch::Dense(body) => {
                for (group, bytes) in body.as_chunks().0.iter().enumerate() {
                    (0..4).zip(unpack(*bytes)).for_each(|(at, value)| visit(4 * group + at, value));
                }
                return Ok(());
            }
        };
        let mut next = 0;
        while let Some(byte) = bytes.next() {
            let low = usize::from(byte & 0x3F);
            let (value, length) = match byte >> 6 {
                0 => (0, low + 1),
                1 => (0, (low << 8 | usize::from(bytes.next().ok_or(DAMAGED)?)) + 1),
                _ => ((byte >> 2 & 0x1F) + 1, low % 4 + 1),
            };
            if next + length > REGISTERS {
                return Err(DAMAGED);
            } else if value > 0 {
                (next..next + length).for_each(|index| visit(index, value));
            }
            next += length;
        }
        if next == REGISTERS { Ok(()) } else { Err(DAMAGED) }
    }
}

fn unpack([a, b, c]: [u8; 3]) -> [u8; 4] {
    [0, 6, 12, 18].map(|shift| (u32::from_le_bytes([a, b, c, 0]) >> shift) as u8 & 0x3F)
}

fn pack([a, b, c, d]: [u8; 4]) -> [u8; 3] {
    [a | b << 6, b >> 2 | c << 4, c >> 4 | d << 2]
}

/// The string of a dense sketch, given all its registers.
pub fn encode_dense(values: &[u8]) -> Vec<u8> {
    let groups = Vec::from_iter(values.as_chunks().0.iter().map(|it| pack(*it)));
    [b"HYLL\0\0\0\0\0\0\0\0\0\0\0\x80", groups.as_flattened()].concat()
}

/// Whether a mark is above its register, given the body of a dense sketch.
pub fn would_raise(body: &[u8], (index, value): Mark) -> bool {
    unpack(body.as_chunks().0[usize::from(index / 4)])[usize::from(index % 4)] < value
}

/// Raises registers in the string of a dense sketch.
pub fn raise(string: &mut [u8], marks: &[Mark]) {
    string[STALE_AT] |= 0x80;
    let groups = string[HEADER_BYTES..].as_chunks_mut().0;
    for &(index, value) in marks {
        let (group, at) = (&mut groups[usize::from(index / 4)], usize::from(index % 4));
        let mut values = unpack(*group);
        values[at] = values[at].max(value);
        *group = pack(values);
    }
}

/// The string for these registers, which must be in order, distinct and above zero.
pub fn encode(marks: &[Mark]) -> Vec<u8> {
    let mut string = b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\x80".to_vec();
    if marks.iter().all(|(_, value)| *value <= SPARSE_VALUE_MAX) {
        let put_zeros = |count: usize, string: &mut Vec<u8>| match count {
            0 => {}
            1..=64 => string.push(count as u8 - 1),
            _ => string.extend_from_slice(&(0x4000 | (count as u16 - 1)).to_be_bytes()),
        };
        let mut next = 0;
        let runs = marks.chunk_by(|mark, after| (mark.0 + 1, mark.1) == *after);
        for run in runs.flat_map(|run| run.chunks(4)) {
            let (first, value) = (usize::from(run[0].0), run[0].1);
            put_zeros(first - next, &mut string);
            string.push(0x80 | (value - 1) << 2 | (run.len() as u8 - 1));
            next = first + run.len();
        }
        put_zeros(REGISTERS - next, &mut string);
        if string.len() <= SPARSE_BYTES_MAX {
            return string;
        }
    }
    let mut string = encode_dense(&[0; REGISTERS]);
    raise(&mut string, marks);
    string
}
