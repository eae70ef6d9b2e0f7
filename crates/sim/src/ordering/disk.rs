//! What survives a crash: a checkpoint and a log.

use bytes::Bytes;
use order::Cut;

/// Every simulated op ends in this and its number, so a disk can be searched for it without
/// trusting the code under test to say what it has written.
const OP_MARK: &[u8] = b"op number ";
const TRAILING_BYTES_MAX: usize = 16;

/// The padding differs from place to place, so that a piece in the wrong place shows.
pub fn encode_op(op: usize, padding: usize) -> Bytes {
    let padding = Vec::from_iter((0..padding).map(|index| ((index + op) % 251) as u8));
    [&padding, OP_MARK, &(op as u64).to_le_bytes()].concat().into()
}

/// Takes an op, or the log record of its envelope, in which a few small fields may follow the op.
pub fn decode_op(bytes: &[u8]) -> Option<usize> {
    (0..TRAILING_BYTES_MAX.min(bytes.len())).find_map(|trailing| {
        let (rest, number) = bytes[..bytes.len() - trailing].split_last_chunk()?;
        rest.ends_with(OP_MARK).then_some(u64::from_le_bytes(*number) as usize)
    })
}

#[derive(Clone, Default)]
pub struct Disk {
    pub checkpoint: Option<Cut>,
    pub log: Vec<Bytes>,
}

impl Disk {
    pub fn founding() -> Disk {
        Disk::formed(1)
    }

    pub fn formed(token: u64) -> Disk {
        Disk { checkpoint: None, log: vec![order::founding_record(0, token)] }
    }

    /// How many envelopes of the order the checkpoint stands for.
    pub fn checkpointed(&self) -> usize {
        self.checkpoint.as_ref().map_or(0, |cut| cut.count() as usize)
    }

    pub fn has_op(&self, op: usize) -> bool {
        self.log.iter().rev().any(|record| decode_op(record) == Some(op))
    }
}
