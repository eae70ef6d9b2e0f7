//! A [`Snapshot`] as a stream of [`Piece`]s, for a peer that is too far behind to use the log.
//!
//! The receiver says up to what time it has each slot. For slots that have not changed since, the
//! sender gives only a digest, and in the others it sends unchanged keys by name. The bytes thus
//! follow the data that changed, however many writes changed it.
//!
//! A slot counts once its digest matches. A [`Receiver`] that outlives a broken stream keeps those
//! slots, so the next stream, from any peer, continues where that one stopped.

use std::iter::{StepBy, once, once_with};
use std::ops::Range;

use bytes::Bytes;
use cluster::{ALL_SLOTS, SlotSet};
use keyspace::{Keyspace, LaterLevel, Level, Slot, SlotBuilder};
use order::{Cut, Time};
use prost::{Message, Oneof};

use crate::checkpoint::TABLES_CHUNK_BYTES;
use crate::{Snapshot, Tables};

/// The most unchanged slots that one digest covers. Hashing more could take so long that the
/// receiver would think the sender dead. Other shards' empty slots do not count.
const RUN_SLOTS: usize = 64;

/// The slots that a stream covers: every `step`th from `first` on. Whichever slots a shard owns, the
/// stripes of one step share them evenly.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Stripe {
    #[prost(uint32, tag = "1")]
    pub first: u32,
    #[prost(uint32, tag = "2")]
    pub step: u32,
}

impl Stripe {
    pub const WHOLE: Stripe = Stripe { first: 0, step: 1 };

    pub fn slots(self) -> Slots {
        (self.first.min(ALL_SLOTS as u32) as u16..ALL_SLOTS as u16)
            .step_by(self.step.max(1) as usize)
    }
}

pub type Slots = StepBy<Range<u16>>;

/// Slots that one digest covers. A changed slot is a run of its own, with the time after which its
/// changes must be sent. A run of unchanged slots has no time.
struct Run {
    slots: Vec<u16>,
    since: Option<Time>,
}

/// A stream is `Begin Level`, then `Chunk* Digest` until all slots are covered, then `Tables* End`.
#[derive(Clone, PartialEq, Oneof)]
pub enum Piece {
    /// The snapshot's cut.
    #[prost(bytes = "bytes", tag = "1")]
    Begin(Bytes),
    /// The level of the state, ahead of all that depends on it. Backups of formats 2 and 3 lack it.
    #[prost(uint32, tag = "6")]
    Level(u32),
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
    #[error(transparent)]
    LaterLevel(#[from] LaterLevel),
}

/// A digest of the contents of `slots`. It reads all their data.
pub fn digest(keyspace: &Keyspace, slots: impl Iterator<Item = u16>) -> u64 {
    slots.fold(0, |all: u64, slot| all.rotate_left(7).wrapping_add(keyspace.slot_digest(slot)))
}

/// The stream for a receiver whose [`Receiver::since`] is `since`. An empty `since` asks for all.
pub fn pieces<'a>(snapshot: &'a Snapshot, since: &[Time]) -> impl Iterator<Item = Piece> + use<'a> {
    let Snapshot { keyspace, tables, .. } = snapshot;
    let runs = plan(snapshot, Stripe::WHOLE, since).into_iter();
    first_pieces(snapshot)
        .into_iter()
        .chain(runs.flat_map(|run| slot_pieces(keyspace, run)))
        .chain(once(tables).flat_map(last_pieces))
}

/// Emits the same stream as [`pieces`], but drops each slot from the snapshot once it is sent. Data
/// that the replica then overwrites is not in memory twice, which leaves more room for the
/// envelopes that the receiver will need. Only the whole has the tables.
pub fn send<E>(
    mut snapshot: Snapshot,
    stripe: Stripe,
    since: &[Time],
    mut emit: impl FnMut(Piece) -> Result<(), E>,
) -> Result<(), E> {
    first_pieces(&snapshot).into_iter().try_for_each(&mut emit)?;
    for run in plan(&snapshot, stripe, since) {
        let has_keys = |slot: &u16| snapshot.keyspace.slot_bytes(*slot) > 0;
        let filled = Vec::from_iter(run.slots.iter().copied().filter(has_keys));
        slot_pieces(&snapshot.keyspace, run).try_for_each(&mut emit)?;
        filled.into_iter().for_each(|slot| snapshot.keyspace.set_slot(slot, Slot::default()));
    }
    if stripe != Stripe::WHOLE {
        snapshot.tables = Tables::default();
    }
    last_pieces(&snapshot.tables).into_iter().try_for_each(emit)
}

fn first_pieces(snapshot: &Snapshot) -> [Piece; 2] {
    [Piece::Begin(snapshot.cut.encode()), Piece::Level(snapshot.tables.levels.in_force().0)]
}

fn slot_pieces(keyspace: &Keyspace, Run { slots, since }: Run) -> impl Iterator<Item = Piece> {
    let first = slots[0];
    let chunks = since.into_iter().flat_map(move |since| keyspace.slot_chunks(first, since));
    let covered = move || SlotsDigest {
        slots: slots.len() as u32,
        digest: digest(keyspace, slots.into_iter()),
    };
    chunks.map(|chunk| Piece::Chunk(chunk.into())).chain(once_with(covered).map(Piece::Digest))
}

fn last_pieces(tables: &Tables) -> Vec<Piece> {
    let all = Bytes::from(tables.encode());
    let chunks = all.chunks(TABLES_CHUNK_BYTES).map(|chunk| Piece::Tables(all.slice_ref(chunk)));
    chunks.chain([Piece::End(())]).collect()
}

fn plan(snapshot: &Snapshot, stripe: Stripe, since: &[Time]) -> Vec<Run> {
    let Snapshot { cut, keyspace, .. } = snapshot;
    let (mut plan, mut counted) = (Vec::<Run>::new(), 0);
    for slot in stripe.slots() {
        let since = match since.get(usize::from(slot)).copied().unwrap_or(Time::ZERO) {
            // The receiver has this slot from a peer that was further along, and must go back.
            since if since > Time::ZERO && since >= cut.time() => Some(Time::ZERO),
            since => (keyspace.slot_changed(slot) > since).then_some(since),
        };
        match (plan.last_mut(), since) {
            (Some(Run { slots, since: None }), None) if counted < RUN_SLOTS => slots.push(slot),
            _ => {
                plan.push(Run { slots: vec![slot], since });
                counted = 0;
            }
        }
        counted += usize::from(keyspace.owns(slot) || keyspace.slot_bytes(slot) > 0);
    }
    plan
}

/// Builds a peer's snapshot on top of an older state. The replica's own state is never touched.
pub struct Receiver {
    keyspace: Keyspace,
    stripe: Stripe,
    /// The slots whose chunks are thrown away.
    unwanted: SlotSet,
    since: Vec<Time>,
    stream: Option<Stream>,
    build: Level,
}

struct Stream {
    cut: Cut,
    uncovered: Slots,
    builder: Option<SlotBuilder>,
    tables: Vec<u8>,
}

impl Receiver {
    /// A receiver that has nothing.
    pub fn empty() -> Receiver {
        Receiver::of_stripe(Stripe::WHOLE)
    }

    /// A receiver of some slots, for [`Receiver::add_stripe`].
    pub fn of_stripe(stripe: Stripe) -> Receiver {
        let keyspace = Keyspace::new(SlotSet::all());
        let (since, unwanted) = (vec![Time::ZERO; ALL_SLOTS], SlotSet::default());
        Receiver { since, keyspace, stripe, unwanted, stream: None, build: Level::OF_THIS_BUILD }
    }

    /// Makes it take what a build of this level would.
    pub fn in_build(self, build: Level) -> Receiver {
        Receiver { build, ..self }
    }

    /// A receiver of a whole stream that leaves all but `slots` empty.
    pub fn keeping(slots: SlotSet) -> Receiver {
        Receiver { unwanted: SlotSet::all().difference(&slots), ..Receiver::empty() }
    }

    /// A receiver that has the replica's own state.
    pub fn on_top_of(base: Snapshot) -> Receiver {
        let since = vec![base.cut.time(); ALL_SLOTS];
        Receiver { since, keyspace: base.keyspace, ..Receiver::empty() }
    }

    /// For each slot, the time up to which this has all changes.
    pub fn since(&self) -> &[Time] {
        &self.since
    }

    pub fn used_bytes(&self) -> usize {
        self.keyspace.used_bytes()
    }

    /// Takes slots that came in a stream of their own. A later stream brings only their changes.
    pub fn add_stripe(&mut self, stripe: Stripe, received: Snapshot) {
        for slot in stripe.slots() {
            self.keyspace.set_slot(slot, received.keyspace.clone_slot(slot));
            self.since[usize::from(slot)] = received.cut.time();
        }
    }

    /// Takes the next piece, and returns the snapshot after the last. `Begin` starts a new stream.
    /// After an error the base itself is suspect, so go on with [`Receiver::empty`].
    pub fn add(&mut self, piece: Piece) -> Result<Option<Snapshot>, Error> {
        let stream = match (piece, self.stream.take()) {
            (Piece::Begin(cut), _) => {
                let (cut, uncovered) = (Cut::decode(cut).map_err(malformed)?, self.stripe.slots());
                Stream { cut, uncovered, builder: None, tables: Vec::new() }
            }
            (Piece::Level(level), Some(stream)) => {
                self.build.check_reads(Level(level))?;
                stream
            }
            (Piece::Chunk(chunk), Some(mut stream)) => {
                let slot = stream.uncovered.clone().next().ok_or(Error::OutOfPlace)?;
                let begin = || SlotBuilder::new(&self.keyspace, slot);
                if !self.unwanted.contains(slot) {
                    stream.builder.get_or_insert_with(begin).add(&chunk).map_err(malformed)?;
                }
                stream
            }
            (Piece::Digest(covered), Some(stream)) => self.cover(stream, covered)?,
            (Piece::Tables(chunk), Some(mut stream)) => {
                stream.tables.extend_from_slice(&chunk);
                stream
            }
            (Piece::End(()), Some(stream)) if stream.uncovered.len() == 0 => {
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
        let count = covered.slots as usize;
        if !(1..=stream.uncovered.len()).contains(&count) {
            return Err(Error::OutOfPlace);
        }
        let slots = Vec::from_iter(stream.uncovered.by_ref().take(count));
        let first = slots[0];
        if let Some(builder) = stream.builder.take() {
            self.keyspace.set_slot(first, builder.finish().map_err(malformed)?);
        }
        let is_wanted = !self.unwanted.contains(first);
        if is_wanted && digest(&self.keyspace, slots.iter().copied()) != covered.digest {
            return Err(Error::Mismatch(first));
        }
        slots.into_iter().for_each(|slot| self.since[usize::from(slot)] = stream.cut.time());
        Ok(stream)
    }
}

fn malformed(problem: impl ToString) -> Error {
    Error::Malformed(problem.to_string())
}
