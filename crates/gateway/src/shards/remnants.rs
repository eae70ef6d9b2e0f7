//! The uploads that ran out of time, so that a client which sends the same write again does not begin
//! from nothing. A write that is too large for its links to carry in one try thus takes several.
//!
//! A remnant is only a hint, since the shard says what it really has. But its name must always stand
//! for the same bytes, so it is found by comparing the whole op.

use std::time::Duration;

use bytes::Bytes;
use cluster::ShardId;
use wire::{UPLOAD_LIFE, UploadId};

/// The ops that are kept, of which there may be one whatever its size.
const BYTES_MAX: usize = 128 << 20;
const COUNT_MAX: usize = 64;

pub struct Remnant {
    pub shard: ShardId,
    pub op: Bytes,
    pub id: UploadId,
    pub sent_bytes: usize,
}

/// Each with the time by which its shard has dropped it. Those that got furthest come first.
#[derive(Default)]
pub struct Remnants(Vec<(Remnant, Duration)>);

impl Remnants {
    /// If there is no room, those that got least far are forgotten, so that some write always ends.
    pub fn keep(&mut self, now: Duration, remnant: Remnant) {
        let place = self.0.partition_point(|(it, _)| it.sent_bytes >= remnant.sent_bytes);
        self.0.insert(place, (remnant, now + UPLOAD_LIFE));
        self.0.truncate(COUNT_MAX);
        while self.0.len() > 1 && self.bytes() > BYTES_MAX {
            self.0.pop();
        }
    }

    pub fn find(&self, shard: ShardId, op: &Bytes) -> Option<&Remnant> {
        self.0.iter().map(|(it, _)| it).find(|it| it.shard == shard && it.op == op)
    }

    pub fn take(&mut self, shard: ShardId, op: &Bytes) -> Option<Remnant> {
        let place = self.0.iter().position(|(it, _)| it.shard == shard && it.op == op)?;
        Some(self.0.remove(place).0)
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.retain(|&(_, until)| now < until);
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(it, _)| it.op.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn remnant(op: Bytes, sent_bytes: usize) -> Remnant {
        Remnant { shard: ShardId(0), op, id: UploadId::default(), sent_bytes }
    }

    #[test]
    fn a_remnant_serves_once_and_only_the_same_op_in_the_same_shard() {
        let (mut remnants, op) = (Remnants::default(), Bytes::from("abc"));
        remnants.keep(Duration::ZERO, remnant(op.clone(), 2));
        assert!(remnants.take(ShardId(0), &"abd".into()).is_none());
        assert!(remnants.take(ShardId(1), &op).is_none());
        assert!(remnants.take(ShardId(0), &op).is_some());
        assert!(remnants.take(ShardId(0), &op).is_none());
    }

    #[test]
    fn memory_is_bounded_and_given_back() {
        let (mut remnants, op) = (Remnants::default(), Bytes::from(vec![0; BYTES_MAX / 2]));
        for sent_bytes in [2, 1, 3] {
            remnants.keep(Duration::ZERO, remnant(op.clone(), sent_bytes));
        }
        assert_eq!(Vec::from_iter(remnants.0.iter().map(|(it, _)| it.sent_bytes)), [3, 2]);
        remnants.expire(UPLOAD_LIFE);
        assert_eq!(remnants.bytes(), 0);
    }
}
