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
        let EnvelopeRecord { lane, position, time, ops, filler, .. } = fields;
        ensure((lane as usize) < replicas && time < MAX_TIME, "envelope")?;
        ensure(position.is_sane() && position.seq > 0, "envelope position")?;
        let Position { term, seq } = position;
        Ok(Envelope { lane: lane as usize, term, seq, time, ops, record, filler })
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
