//! An envelope that is too large for one message travels in pieces.
//!
//! So no message takes long to cross a slow link, the receiver can tell a slow transfer from a lost
//! one, and a transfer that breaks resumes where it stopped, from any replica that has the
//! envelope.

use bytes::Bytes;

use crate::envelope::Envelope;
use crate::record::Position;

/// The largest envelope that a peer may announce.
const ENVELOPE_BYTES_MAX: u64 = 2 << 30;
/// The most memory that is reserved when a first piece arrives, whatever total it announces.
const RESERVE_BYTES_MAX: u64 = 128 << 20;

/// A place inside an envelope's record.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Offset {
    #[prost(message, required, tag = "1")]
    pub position: Position,
    #[prost(uint64, tag = "2")]
    pub bytes: u64,
}

/// Part of an envelope's record.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Piece {
    #[prost(message, required, tag = "1")]
    start: Offset,
    /// The length of the whole record.
    #[prost(uint64, tag = "2")]
    total: u64,
    #[prost(bytes = "bytes", tag = "3")]
    bytes: Bytes,
}

impl Piece {
    /// Cuts up to `length` bytes from `envelope`. It starts at `resume` if that lies inside this
    /// envelope, and otherwise at the beginning.
    pub fn cut(envelope: &Envelope, resume: Option<Offset>, length: usize) -> Piece {
        let (position, total) = (envelope.position(), envelope.record.len());
        let resume = resume.filter(|it| it.position == position && it.bytes < total as u64);
        let start = resume.unwrap_or(Offset { position, bytes: 0 });
        let from = start.bytes as usize;
        let bytes = envelope.record.slice(from..total.min(from + length));
        Piece { start, total: total as u64, bytes }
    }

    pub fn position(&self) -> Position {
        self.start.position
    }

    pub fn len(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Where the next piece starts, unless this is the last.
    pub fn next(&self) -> Option<Offset> {
        let bytes = self.start.bytes + self.len();
        (bytes < self.total).then_some(Offset { bytes, ..self.start })
    }

    pub fn is_sane(&self) -> bool {
        self.position().is_sane()
            && self.total <= ENVELOPE_BYTES_MAX
            && self.start.bytes.saturating_add(self.len()) <= self.total
    }
}

/// Puts a lane's envelopes back together, two at a time: one that is fetched, and one that arrives live.
/// With only one, each fetch would lose the live ones, and so leave a new gap behind it.
#[derive(Default)]
pub(crate) struct Assembly {
    /// In the lane's order.
    partials: Vec<Partial>,
}

struct Partial {
    position: Position,
    total: u64,
    record: Vec<u8>,
}

impl Assembly {
    /// How much has arrived of the first envelope that is under way.
    pub fn progress(&self) -> Option<Offset> {
        let partial = self.partials.first()?;
        Some(Offset { position: partial.position, bytes: partial.record.len() as u64 })
    }

    pub fn discard_first(&mut self) {
        self.partials.remove(0);
    }

    /// Returns the record once it is whole. A piece that leaves a hole before it is dropped, and
    /// will be fetched again.
    pub fn add(&mut self, piece: &Piece) -> Option<Bytes> {
        let (position, total) = (piece.position(), piece.total);
        let index = match self.partials.binary_search_by_key(&position, |it| it.position) {
            Ok(index) => index,
            Err(_) if piece.start.bytes > 0 => return None,
            Err(index) => self.begin(index, position, total),
        };
        let partial = Some(&mut self.partials[index]).filter(|it| it.total == total)?;
        let overlap = (partial.record.len() as u64).checked_sub(piece.start.bytes)?;
        partial.record.extend_from_slice(piece.bytes.get(overlap as usize..)?);
        (partial.record.len() as u64 == total).then(|| self.partials.remove(index).record.into())
    }

    /// A third envelope replaces the first if it comes before that, and otherwise the second.
    fn begin(&mut self, index: usize, position: Position, total: u64) -> usize {
        let index = index.min(1);
        if self.partials.len() == 2 {
            self.partials.remove(index);
        }
        let record = Vec::with_capacity(total.min(RESERVE_BYTES_MAX) as usize);
        self.partials.insert(index, Partial { position, total, record });
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::EnvelopeRecord;

    fn envelope(seq: u64) -> Envelope {
        let ops = Vec::from_iter((0..100).map(|byte| byte + seq as u8)).into();
        Envelope::new(EnvelopeRecord { position: Position::new(1, seq), ops, ..Default::default() })
    }

    fn piece(envelope: &Envelope, from: u64, length: usize) -> Piece {
        Piece::cut(envelope, Some(Offset { position: envelope.position(), bytes: from }), length)
    }

    #[test]
    fn repeats_overlaps_and_holes_do_not_spoil_an_envelope() {
        let (envelope, mut assembly) = (envelope(1), Assembly::default());
        for (from, length) in [(30, 30), (0, 30), (0, 10), (60, 30), (20, 30)] {
            assert_eq!(assembly.add(&piece(&envelope, from, length)), None);
        }
        assert_eq!(assembly.progress().unwrap().bytes, 50);
        let rest = Piece::cut(&envelope, assembly.progress(), 1000);
        assert_eq!(assembly.add(&rest), Some(envelope.record));
        assert_eq!(assembly.progress(), None);
    }

    #[test]
    fn a_third_envelope_displaces_the_first_only_if_it_comes_before_it() {
        let finished = |begun: [u64; 3]| {
            let mut assembly = Assembly::default();
            begun.iter().for_each(|&seq| _ = assembly.add(&piece(&envelope(seq), 0, 40)));
            [1, 2, 3].map(|seq| assembly.add(&piece(&envelope(seq), 40, 1000)).is_some())
        };
        assert_eq!(finished([1, 2, 3]), [true, false, true]);
        assert_eq!(finished([1, 3, 2]), [true, true, false]);
        assert_eq!(finished([2, 3, 1]), [true, false, true]);
    }
}
