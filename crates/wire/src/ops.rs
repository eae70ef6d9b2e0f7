//! A batch's ops, end to end.
//!
//! Neighbours in a pipeline tend to begin alike, with one command name and one key. That is a
//! quarter of all that a queue of 200-byte jobs sends to every region and writes to every disk, so
//! an op leaves out the start that it shares with the one before.

use bytes::Bytes;

use crate::Batch;
use crate::op::{get_length, put_string, put_varint};

/// The longest prefix that an op may leave out, which is enough for a name and a key. The limit
/// bounds how much work a few bytes of log can cause.
const REPEAT_MAX: usize = 96;

/// Appends an encoded [`crate::Op`]. An empty one is a blank: it keeps its place and does nothing.
pub fn push_op(ops: &mut Vec<u8>, op: &[u8]) {
    put_string(op, ops);
}

/// Yields each encoded op in `ops`. It ends early if `ops` is malformed.
pub fn split_ops(mut ops: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    let next = move || {
        let length = if ops.is_empty() { None } else { get_length(&mut ops).ok() }?;
        ops.split_off(..length)
    };
    std::iter::from_fn(next).fuse()
}

/// Writes [`Batch::ops`] and [`Batch::repeats`].
#[derive(Default)]
pub struct OpsWriter {
    ops: Vec<u8>,
    repeats: Vec<u8>,
    previous: Vec<u8>,
}

impl OpsWriter {
    /// As [`push_op`].
    #[inline]
    pub fn push(&mut self, op: &[u8]) {
        let start = &op[..op.len().min(REPEAT_MAX)];
        let repeat = common_start(start, &self.previous);
        self.previous.truncate(repeat);
        self.previous.extend_from_slice(&start[repeat..]);
        self.repeats.push(repeat as u8);
        push_op(&mut self.ops, &op[repeat..]);
    }

    pub fn is_empty(&self) -> bool {
        self.ops.is_empty()
    }

    /// Returns [`Batch::ops`] and [`Batch::repeats`], and starts afresh.
    pub fn finish(&mut self) -> (Bytes, Bytes) {
        self.previous.clear();
        let has_repeats = self.repeats.iter().any(|&repeat| repeat > 0);
        let repeats =
            if has_repeats { Bytes::copy_from_slice(&self.repeats) } else { Bytes::new() };
        self.repeats.clear();
        (std::mem::take(&mut self.ops).into(), repeats)
    }
}

#[inline]
fn common_start(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let same = 8 * words.take_while(|(a, b)| a == b).count();
    same + a[same..].iter().zip(&b[same..]).take_while(|(a, b)| a == b).count()
}

impl Batch {
    /// The total length of the prefixes that its ops leave out.
    pub fn repeated_bytes(&self) -> usize {
        self.repeats.iter().map(|&repeat| usize::from(repeat)).sum()
    }

    /// Its ops in full, for [`split_ops`]. They end early if they are malformed.
    pub fn whole_ops(&self) -> Bytes {
        if self.repeats.is_empty() {
            return self.ops.clone();
        }
        let mut whole =
            Vec::with_capacity(self.ops.len() + self.repeated_bytes() + self.repeats.len());
        let mut previous = 0..0;
        for (rest, &repeat) in split_ops(&self.ops).zip(&self.repeats) {
            let repeat = usize::from(repeat);
            if repeat > previous.len() {
                break;
            }
            put_varint(repeat + rest.len(), &mut whole);
            let start = whole.len();
            whole.extend_from_within(previous.start..previous.start + repeat);
            whole.extend_from_slice(rest);
            previous = start..whole.len();
        }
        whole.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ops_come_back_whole_whatever_they_share() {
        let long = |last: u8| [vec![7; 200], vec![last]].concat();
        let kinds =
            [vec![], b"pop".to_vec(), b"pop a list".to_vec(), long(1), long(2), vec![7; 127]];
        let mut writer = OpsWriter::default();
        for choice in 0..kinds.len().pow(4) {
            let pick = |place| &kinds[choice / kinds.len().pow(place) % kinds.len()][..];
            let ops = [0, 1, 2, 3].map(pick);
            ops.iter().for_each(|op| writer.push(op));
            let (written, repeats) = writer.finish();
            let batch = Batch { ops: written, repeats, ..Batch::default() };
            assert!(split_ops(&batch.whole_ops()).eq(ops));
        }
    }

    #[test]
    fn a_repeated_op_takes_two_bytes() {
        let mut writer = OpsWriter::default();
        (0..11).for_each(|_| writer.push(b"pop a list"));
        let (ops, repeats) = writer.finish();
        assert_eq!(ops.len() + repeats.len(), 12 + 10 * 2);
    }

    #[test]
    fn a_repeat_of_more_than_there_was_ends_the_ops() {
        let (ops, repeats) = (Bytes::from("\x01a\x01b\x01c"), Bytes::from("\x00\x02\x00"));
        assert_eq!(Batch { ops, repeats, ..Batch::default() }.whole_ops(), "\x01a");
    }
}
