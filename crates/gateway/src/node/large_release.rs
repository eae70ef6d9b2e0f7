//! A release that is too large for its shard's window, and so goes in fragments.

use bytes::Bytes;
use resp::{Protocol, Reply};
use wire::{Fragment, Op, UploadId};

/// Half of a new window, which may be overdrawn by one op.
const FRAGMENT_BYTES: usize = 64 << 10;

pub struct LargeRelease {
    id: UploadId,
    whole: Bytes,
    sent_bytes: usize,
    /// What the shard last said that it has.
    kept_bytes: usize,
    in_flight: usize,
    /// A fragment was not kept, so neither will those behind it be.
    has_gap: bool,
}

impl LargeRelease {
    /// No other upload of this gateway's releases may have the same `number`.
    pub fn new(number: u64, whole: Bytes) -> LargeRelease {
        let id = UploadId { client: u64::MAX, command: number };
        LargeRelease { id, whole, sent_bytes: 0, kept_bytes: 0, in_flight: 0, has_gap: false }
    }

    /// The op of the next fragment, if one may go now, and the offset at which that ends.
    pub fn next_fragment(&mut self) -> Option<(Bytes, usize)> {
        if self.has_gap && self.in_flight == 0 {
            (self.sent_bytes, self.has_gap) = (self.kept_bytes, false);
        }
        let (offset, total) = (self.sent_bytes, self.whole.len());
        if self.has_gap || offset >= total {
            return None;
        }
        self.sent_bytes = total.min(offset + FRAGMENT_BYTES);
        self.in_flight += 1;
        let bytes = self.whole.slice(offset..self.sent_bytes);
        let fragment = Fragment { id: self.id, total: total as u64, offset: offset as u64, bytes };
        Some((Op::Fragment(Box::new(fragment)).encode(Protocol::Resp2), self.sent_bytes))
    }

    /// Takes the reply to the fragment that ends at `end`, if it had one.
    pub fn take_reply(&mut self, end: usize, reply: Option<&[u8]>) {
        self.in_flight -= 1;
        match reply.map(Reply::decode) {
            Some(Ok(Some((Reply::Integer(kept), _)))) => self.kept_bytes = kept as usize,
            // A fragment that is kept has an empty reply.
            Some(Ok(None)) => self.kept_bytes = end,
            _ => {}
        }
        self.has_gap |= self.kept_bytes < end;
    }

    /// The op that runs the release, once the shard has all of it.
    pub fn reference(&self) -> Option<Bytes> {
        (self.kept_bytes == self.whole.len()).then(|| Op::Uploaded(self.id).encode(Protocol::Resp2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends(release: &mut LargeRelease) -> Vec<usize> {
        std::iter::from_fn(|| release.next_fragment()).map(|it| it.1 / FRAGMENT_BYTES).collect()
    }

    #[test]
    fn it_goes_on_from_a_lost_fragment_and_runs_only_when_whole() {
        let mut release = LargeRelease::new(1, vec![0; 3 * FRAGMENT_BYTES].into());
        assert_eq!(ends(&mut release), [1, 2, 3]);
        release.take_reply(FRAGMENT_BYTES, Some(b""));
        release.take_reply(2 * FRAGMENT_BYTES, Some(b"-ERR refused\r\n"));
        assert_eq!(ends(&mut release), [0; 0]);
        release.take_reply(3 * FRAGMENT_BYTES, Some(format!(":{FRAGMENT_BYTES}\r\n").as_bytes()));
        assert_eq!(ends(&mut release), [2, 3]);
        release.take_reply(2 * FRAGMENT_BYTES, Some(b""));
        assert_eq!(release.reference(), None);
        release.take_reply(3 * FRAGMENT_BYTES, Some(b""));
        assert!(release.reference().is_some());
    }
}
