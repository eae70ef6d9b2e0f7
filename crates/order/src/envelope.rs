//! Envelopes, the entries of a lane.

use bytes::Bytes;

use crate::record::{EnvelopeRecord, Position, Record};
use crate::{Error, MAX_TIME, Time, ensure};

/// One entry of a lane: some writes, and their order time. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// The replica that wrote the envelope.
    pub lane: usize,
    /// The term in which the envelope was written.
    pub term: u64,
    /// The envelope's number within the term, from 1.
    pub seq: u64,
    /// The envelope's place in the order, together with `lane`.
    pub time: Time,
    /// The writes, which mean nothing to this crate.
    pub ops: Bytes,
    /// The whole envelope as its author encoded it. These same bytes are sent, relayed and logged
    /// everywhere.
    pub(crate) record: Bytes,
    /// Whether this is an empty envelope that `order` wrote for its own purposes.
    pub(crate) filler: bool,
    /// The partners that it names for the next envelope of its term.
    pub(crate) names: Partners,
    /// Those that the envelope before it named. The lane fills this in.
    pub(crate) partners: Partners,
}

/// The peers that may save an envelope together with its owner, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Partners(pub u8);

impl Partners {
    pub const NONE: Partners = Partners(0);

    pub fn contains(self, replica: usize) -> bool {
        self.0 >> replica & 1 == 1
    }
}

impl FromIterator<usize> for Partners {
    fn from_iter<T: IntoIterator<Item = usize>>(replicas: T) -> Partners {
        Partners(replicas.into_iter().fold(0, |bits, replica| bits | 1 << replica))
    }
}

impl Envelope {
    pub(crate) fn new(fields: EnvelopeRecord) -> Envelope {
        let record = Record::Envelope(fields).to_bytes();
        Envelope::decode(record, crate::MAX_REPLICAS).expect("an envelope of our own making")
    }

    pub(crate) fn decode(record: Bytes, replicas: usize) -> Result<Envelope, Error> {
        match Record::from_bytes(record.clone())? {
            Record::Envelope(fields) => Envelope::from_record(fields, record, replicas),
            _ => Err(Error::Invalid("envelope")),
        }
    }

    pub(crate) fn from_record(
        fields: EnvelopeRecord,
        record: Bytes,
        replicas: usize,
    ) -> Result<Envelope, Error> {
        let EnvelopeRecord { lane, position, time, ops, filler, names, .. } = fields;
        ensure((lane as usize) < replicas && time < MAX_TIME, "envelope")?;
        ensure(position.is_sane() && position.seq > 0, "envelope position")?;
        ensure(names >> replicas == 0, "partners")?;
        let Position { term, seq } = position;
        let (names, partners) = (Partners(names as u8), Partners::NONE);
        Ok(Envelope { lane: lane as usize, term, seq, time, ops, record, filler, names, partners })
    }

    /// Whether it may commit on the disks of its owner and one peer, before any other has it. Every
    /// replica that holds it says the same.
    pub fn may_be_saved_by_pair(&self) -> bool {
        self.partners != Partners::NONE
    }

    /// Its place in its lane.
    pub fn position(&self) -> Position {
        Position::new(self.term, self.seq)
    }

    /// Its parents in the causal graph: how far its author had seen each lane.
    pub fn parents(&self) -> Vec<Position> {
        match Record::from_bytes(self.record.clone()) {
            Ok(Record::Envelope(fields)) => fields.seen,
            _ => unreachable!("the record was decoded when the envelope was made"),
        }
    }

    /// Roughly the memory that keeping it costs, including its share of the message it came in.
    pub(crate) fn weight(&self) -> usize {
        self.record.len() + 512
    }
}
