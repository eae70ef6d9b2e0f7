//! A shard's state as parts of bounded size, and a manifest that is written last.
//!
//! An increment has only the slots that have changed since its base. Of a slot that has lost no key it has only the keys
//! that were written. Of any other it also has the names of the rest, which shows those that are gone.

use std::mem;

use bytes::Bytes;
use cluster::{ALL_SLOTS, ShardId};
use keyspace::{Keyspace, Slot, SlotBuilder};
use order::{Cut, Time};
use prost::Message;
use replica::tape::Still;
use replica::{Claims, Level, Snapshot, Tables, transfer};

use crate::catalog::Listed;
use crate::name::{Name, Object, SnapshotId};
use crate::seal::{Folder, check_level, seal};
use crate::{Error, Result};

/// An object is closed at this size, before compression.
pub const OBJECT_BYTES: usize = 8 << 20;

#[derive(Message)]
pub struct Manifest {
    #[prost(uint32, tag = "1")]
    pub level: u32,
    #[prost(bytes = "bytes", tag = "2")]
    cut: Bytes,
    #[prost(message, required, tag = "3")]
    pub claims: Claims,
    /// Of all slots, whether or not its own parts have them.
    #[prost(fixed64, tag = "4")]
    digest: u64,
    /// See [`Keyspace::removals_floor`].
    #[prost(message, required, tag = "5")]
    pub removals_floor: Time,
}

#[derive(Message)]
struct Part {
    #[prost(message, repeated, tag = "1")]
    chunks: Vec<Chunk>,
}

#[derive(Message)]
struct Chunk {
    /// Absent for a piece of the tables.
    #[prost(uint32, optional, tag = "1")]
    slot: Option<u32>,
    #[prost(bytes = "bytes", tag = "2")]
    bytes: Bytes,
    #[prost(bool, tag = "3")]
    ends_slot: bool,
    /// The slot also keeps all that it has in the base.
    #[prost(bool, tag = "4")]
    adds_to_base: bool,
}

/// What an increment must know of the snapshot that it builds on. The default makes a full one.
#[derive(Clone, Copy, Default)]
pub struct Base {
    pub time: Time,
    pub removals_floor: Time,
}

pub fn all_slots() -> impl Iterator<Item = u16> {
    0..ALL_SLOTS as u16
}

/// Gives `put` each object, the manifest last, and returns their size. It drops each slot once that is written, so what the
/// replica then overwrites is not in memory twice. `pace` is told the size of each part before it is sent.
pub fn write<E>(
    (shard, attempt): (ShardId, u32),
    Still { context, time, snapshot }: Still,
    base: Base,
    mut pace: impl FnMut(usize) -> std::result::Result<(), E>,
    mut put: impl FnMut(Name, Bytes) -> std::result::Result<u64, E>,
) -> std::result::Result<u64, E> {
    let Snapshot { cut, mut keyspace, tables } = snapshot;
    let manifest = Manifest {
        level: tables.levels.in_force().0,
        cut: cut.encode(),
        claims: tables.claims(),
        digest: transfer::digest(&keyspace, all_slots()),
        removals_floor: keyspace.removals_floor(tables.stamp.min(time)),
    };
    let id = SnapshotId { time, base: base.time, attempt };
    let (mut part, mut filled, mut parts, mut stored) = (Part::default(), 0, 0, 0);
    let mut add = |chunk: Chunk, is_last: bool| {
        filled += chunk.bytes.len();
        part.chunks.push(chunk);
        if filled >= OBJECT_BYTES || is_last {
            pace(mem::take(&mut filled))?;
            let object = Object::Part { timeline: context.timeline, id, index: parts };
            let name = Name { shard, object };
            stored += put(name, seal(&name, &mem::take(&mut part)))?;
            parts += 1;
        }
        Ok::<_, E>(())
    };
    for number in all_slots() {
        if keyspace.slot_changed(number) <= base.time {
            continue;
        }
        let whole = keyspace.clone_slot(number);
        keyspace.set_slot(number, Slot::default());
        let written = whole.written_since(base.time, base.removals_floor);
        let (slot, adds_to_base) = (Some(number.into()), written.is_some());
        let mut chunks = written.unwrap_or(whole).into_chunks(number, base.time, None).peekable();
        while let Some(bytes) = chunks.next() {
            let ends_slot = chunks.peek().is_none();
            add(Chunk { slot, bytes: bytes.into(), ends_slot, adds_to_base }, false)?;
        }
    }
    let mut rest = Bytes::from(tables.encode());
    while !rest.is_empty() {
        let bytes = rest.split_to(rest.len().min(OBJECT_BYTES));
        add(Chunk { bytes, ..Chunk::default() }, rest.is_empty())?;
    }
    let name = Name { shard, object: Object::Manifest { context, id, parts } };
    Ok(stored + put(name, seal(&name, &manifest))?)
}

/// The state of the last of these snapshots, each of which builds on the one before.
pub fn read(folder: Folder, chain: &[Listed], build: Level) -> Result<Snapshot> {
    let name = chain.last().expect("a chain has a full snapshot").manifest();
    let manifest: Manifest = folder.get(name)?;
    check_level(&name, manifest.level, build)?;
    let (mut keyspace, mut tables) = (Keyspace::new(manifest.claims.owned), Vec::new());
    for snapshot in chain {
        tables.clear();
        let mut builder = None;
        for part in folder.get_all::<Part>(snapshot.parts().collect()) {
            let (name, part) = part?;
            for chunk in part.chunks {
                let Some(slot) = chunk.slot else {
                    tables.extend_from_slice(&chunk.bytes);
                    continue;
                };
                let slot = all_slots().nth(slot as usize);
                let slot = slot.ok_or_else(|| Error::damaged(&name, "it has an unknown slot"))?;
                let added = add_chunk(&mut keyspace, &mut builder, slot, chunk);
                added.map_err(|why| Error::damaged(&name, why))?;
            }
        }
    }
    if transfer::digest(&keyspace, all_slots()) != manifest.digest {
        return Err(Error::damaged(&name, "its keys do not have the digest that it states"));
    }
    Ok(Snapshot {
        cut: Cut::decode(manifest.cut).map_err(|why| Error::damaged(&name, why))?,
        keyspace,
        tables: Tables::decode(tables.into()).map_err(|why| Error::damaged(&name, why))?,
    })
}

fn add_chunk(
    keyspace: &mut Keyspace,
    builder: &mut Option<SlotBuilder>,
    slot: u16,
    chunk: Chunk,
) -> std::result::Result<(), keyspace::ChunkError> {
    builder.get_or_insert_with(|| SlotBuilder::new(keyspace, slot)).add(&chunk.bytes)?;
    if let Some(builder) = builder.take_if(|_| chunk.ends_slot) {
        let mut built = builder.finish()?;
        if chunk.adds_to_base {
            built = built.on_top_of(keyspace.clone_slot(slot));
        }
        keyspace.set_slot(slot, built);
    }
    Ok(())
}
