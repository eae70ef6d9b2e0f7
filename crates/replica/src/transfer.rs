//! A [`Snapshot`] as a stream of [`Piece`]s, for a peer that is too far behind to use the log.
//!
//! The receiver says up to what time it has each slot. For slots that have not changed since, the
//! sender gives only a digest, and in the others it sends unchanged keys by name. The bytes thus
//! follow the data that changed, however many writes changed it.
//!
//! A slot counts once its digest matches. A [`Receiver`] that outlives a broken stream keeps those
//! slots, so the next stream, from any peer, continues where that one stopped.

use std::iter::{once, once_with};
use std::ops::Range;

use bytes::Bytes;
use keyspace::{Keyspace, Slot, SlotBuilder};
use order::{Cut, Time};
use prost::{Message, Oneof};

use crate::checkpoint::TABLES_CHUNK_BYTES;
use crate::{Snapshot, Tables};

/// The most unchanged slots that one digest covers. Hashing more could take so long that the
/// receiver would think the sender dead.
const RUN_SLOTS: usize = 64;

/// A stream is `Begin`, then `Chunk* Digest` until all slots are covered, then `Tables* End`.
#[derive(Clone, PartialEq, Oneof)]
pub enum Piece {
    /// The snapshot's cut.
    #[prost(bytes = "bytes", tag = "1")]
    Begin(Bytes),
    /// Part of the contents of the first slot that is not yet covered.
    #[prost(bytes = "bytes", tag = "2")]
    Chunk(Bytes),
    #[prost(message, tag = "3")]
    Digest(SlotsDigest),
    #[prost(bytes = "bytes", tag = "4")]
    Tables(Bytes),
    #[prost(message, tag = "5")]
    End(()),
}

/// The digest of the next slots. That is either the one slot whose chunks came last, or several
/// that have not changed.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct SlotsDigest {
    #[prost(uint32, tag = "1")]
    pub slots: u32,
    #[prost(fixed64, tag = "2")]
    pub digest: u64,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("a piece of the transfer is out of place")]
    OutOfPlace,
    #[error("the transfer does not decode: {0}")]
    Malformed(String),
    #[error("slot {0}, or one just after, does not match the sender's digest")]
    Mismatch(u16),
}

/// A digest of the contents of `slots`. It reads all their data.
pub fn digest(keyspace: &Keyspace, slots: Range<u16>) -> u64 {
    slots.fold(0, |all: u64, slot| all.rotate_left(7).wrapping_add(keyspace.slot_digest(slot)))
}

/// The stream for a receiver whose [`Receiver::since`] is `since`. An empty `since` asks for all.
pub fn pieces<'a>(snapshot: &'a Snapshot, since: &[Time]) -> impl Iterator<Item = Piece> + use<'a> {
    let Snapshot { cut, keyspace, tables } = snapshot;
    let runs = plan(snapshot, since).into_iter();
    once(Piece::Begin(cut.encode()))
        .chain(runs.flat_map(|(slots, since)| slot_pieces(keyspace, slots, since)))
        .chain(once(tables).flat_map(last_pieces))
}

/// Emits the same stream as [`pieces`], but drops each slot from the snapshot once it is sent. Data
/// that the replica then overwrites is not in memory twice, which leaves more room for the
/// envelopes that the receiver will need.
pub fn send<E>(
    mut snapshot: Snapshot,
    since: &[Time],
    mut emit: impl FnMut(Piece) -> Result<(), E>,
) -> Result<(), E> {
    emit(Piece::Begin(snapshot.cut.encode()))?;
    for (slots, since) in plan(&snapshot, since) {
        slot_pieces(&snapshot.keyspace, slots.clone(), since).try_for_each(&mut emit)?;
        slots.for_each(|slot| snapshot.keyspace.set_slot(slot, Slot::default()));
    }
    last_pieces(&snapshot.tables).into_iter().try_for_each(emit)
}

/// Some of a snapshot's slots, without its tables, for [`Receiver::add_stripe`].
pub fn stripe(snapshot: Snapshot, slots: Range<u16>) -> Snapshot {
    let mut keyspace = Keyspace::new(slots.clone());
    slots.for_each(|slot| keyspace.set_slot(slot, snapshot.keyspace.clone_slot(slot)));
    Snapshot { cut: snapshot.cut, keyspace, tables: Tables::default() }
}

fn slot_pieces(
    keyspace: &Keyspace,
    slots: Range<u16>,
    since: Option<Time>,
) -> impl Iterator<Item = Piece> {
    let first = slots.start;
    let chunks = since.into_iter().flat_map(move |since| keyspace.slot_chunks(first, since));
    let covered =
        move || SlotsDigest { slots: slots.len() as u32, digest: digest(keyspace, slots) };
    chunks.map(|chunk| Piece::Chunk(chunk.into())).chain(once_with(covered).map(Piece::Digest))
}

fn last_pieces(tables: &Tables) -> Vec<Piece> {
    let all = Bytes::from(tables.encode());
    let chunks = all.chunks(TABLES_CHUNK_BYTES).map(|chunk| Piece::Tables(all.slice_ref(chunk)));
    chunks.chain([Piece::End(())]).collect()
}

/// Divides the slots into ranges. A changed slot is a range of its own, with the time after which
/// its changes must be sent. A range of unchanged slots has no time.
fn plan(snapshot: &Snapshot, since: &[Time]) -> Vec<(Range<u16>, Option<Time>)> {
    let mut plan: Vec<(Range<u16>, Option<Time>)> = Vec::new();
    for (index, slot) in snapshot.keyspace.slots().enumerate() {
        let since = match since.get(index).copied().unwrap_or(Time::ZERO) {
            // The receiver has this slot from a peer that was further along, and must go back.
            since if since > Time::ZERO && since >= snapshot.cut.time() => Some(Time::ZERO),
            since => (snapshot.keyspace.slot_changed(slot) > since).then_some(since),
        };
        match (plan.last_mut(), since) {
            (Some((run, None)), None) if run.len() < RUN_SLOTS => run.end += 1,
            _ => plan.push((slot..slot + 1, since)),
        }
    }
    plan
}

/// Builds a peer's snapshot on top of an older state. The replica's own state is never touched.
pub struct Receiver {
    keyspace: Keyspace,
    since: Vec<Time>,
    stream: Option<Stream>,
}

struct Stream {
    cut: Cut,
    uncovered: Range<u16>,
    builder: Option<SlotBuilder>,
    tables: Vec<u8>,
}

impl Receiver {
    /// A receiver that has nothing.
    pub fn empty(slots: Range<u16>) -> Receiver {
        Receiver {
            since: vec![Time::ZERO; slots.len()],
            keyspace: Keyspace::new(slots),
            stream: None,
        }
    }

    /// A receiver that has the replica's own state.
    pub fn on_top_of(base: Snapshot) -> Receiver {
        let since = vec![base.cut.time(); base.keyspace.slots().len()];
        Receiver { since, keyspace: base.keyspace, stream: None }
    }

    /// For each slot, the time up to which this has all changes.
    pub fn since(&self) -> &[Time] {
        &self.since
    }

    /// Takes slots that came in a stream of their own. A later stream brings only their changes.
    pub fn add_stripe(&mut self, stripe: Snapshot) {
        for slot in stripe.keyspace.slots() {
            self.keyspace.set_slot(slot, stripe.keyspace.clone_slot(slot));
            self.since[usize::from(slot - self.keyspace.slots().start)] = stripe.cut.time();
        }
    }

    /// Takes the next piece, and returns the snapshot after the last. `Begin` starts a new stream.
    /// After an error the base itself is suspect, so go on with [`Receiver::empty`].
    pub fn add(&mut self, piece: Piece) -> Result<Option<Snapshot>, Error> {
        let stream = match (piece, self.stream.take()) {
            (Piece::Begin(cut), _) => {
                let (cut, uncovered) =
                    (Cut::decode(cut).map_err(malformed)?, self.keyspace.slots());
                Stream { cut, uncovered, builder: None, tables: Vec::new() }
            }
            (Piece::Chunk(chunk), Some(mut stream)) if !stream.uncovered.is_empty() => {
                let begin = || SlotBuilder::new(&self.keyspace, stream.uncovered.start);
                stream.builder.get_or_insert_with(begin).add(&chunk).map_err(malformed)?;
                stream
            }
            (Piece::Digest(covered), Some(stream)) => self.cover(stream, covered)?,
            (Piece::Tables(chunk), Some(mut stream)) => {
                stream.tables.extend_from_slice(&chunk);
                stream
            }
            (Piece::End(()), Some(stream)) if stream.uncovered.is_empty() => {
                let tables = Tables::decode(stream.tables.into()).map_err(malformed)?;
                return Ok(Some(Snapshot {
                    cut: stream.cut,
                    keyspace: self.keyspace.clone(),
                    tables,
                }));
            }
            _ => return Err(Error::OutOfPlace),
        };
        self.stream = Some(stream);
        Ok(None)
    }

    fn cover(&mut self, mut stream: Stream, covered: SlotsDigest) -> Result<Stream, Error> {
        let (first, count) = (stream.uncovered.start, covered.slots as usize);
        if !(1..=stream.uncovered.len()).contains(&count) {
            return Err(Error::OutOfPlace);
        }
        if let Some(builder) = stream.builder.take() {
            self.keyspace.set_slot(first, builder.finish().map_err(malformed)?);
        }
        stream.uncovered.start += count as u16;
        if digest(&self.keyspace, first..stream.uncovered.start) != covered.digest {
            return Err(Error::Mismatch(first));
        }
        let index = usize::from(first - self.keyspace.slots().start);
        self.since[index..][..count].fill(stream.cut.time());
        Ok(stream)
    }
}

fn malformed(problem: impl ToString) -> Error {
    Error::Malformed(problem.to_string())
}
