//! A collection or a large string as its differences from an earlier state, which the builder's base must hold.
//!
//! A move copies a large queue once, and afterwards only what has changed in it. Otherwise its
//! last pass, for which clients wait, would take as long as its first.
//!
//! ```text
//! edited = earlier-stamp:8 [marks:40 | length:8] count:8
//! edit   = string verb:1 [value | score:8 | skip:8 keep:8 | offset:8]
//! ```

use super::{
    ChunkError, Elements, Pieces, pieces, put_numbers, put_string, take_byte, take_marks,
    take_number, take_score, take_string,
};
use crate::collections::{End, List, Splice};
use crate::value::{Entry, Hash, Score, Value};

const REMOVE: u8 = 0;
const PUT: u8 = 1;
const KEEP: u8 = 2;
const PUSH: u8 = 3;

/// A string is compared in pages of this size, and goes whole unless it has several.
const PAGE_BYTES: usize = 4096;

const MISFIT: ChunkError = ChunkError::Damaged("an edit does not fit its key");

enum Edit<'a> {
    Remove(&'a [u8]),
    Member(&'a [u8]),
    Field(&'a [u8], &'a [u8]),
    Scored(&'a [u8], Score),
    Splice(Splice<'a>),
    /// A page of a string, and its offset.
    Page(&'a [u8], usize),
}

impl Edit<'_> {
    fn put(self, out: &mut Vec<u8>) {
        let (string, verb) = match self {
            Edit::Remove(name) => (name, REMOVE),
            Edit::Member(name) | Edit::Field(name, _) | Edit::Scored(name, _) => (name, PUT),
            Edit::Splice(Splice::Keep { .. }) => (&[][..], KEEP),
            Edit::Splice(Splice::Push(item)) => (item, PUSH),
            Edit::Page(page, _) => (page, PUT),
        };
        put_string(string, out);
        out.push(verb);
        match self {
            Edit::Field(_, value) => put_string(value, out),
            Edit::Page(_, offset) => put_numbers(&[offset as u64], out),
            Edit::Scored(_, score) => put_numbers(&[score.get().to_bits()], out),
            Edit::Splice(Splice::Keep { skip, len }) => {
                put_numbers(&[skip as u64, len as u64], out)
            }
            _ => {}
        }
    }
}

/// Whether the one can be sent as edits of the other. Small strings and packed hashes go whole.
pub fn is_possible(entry: &Entry, earlier: &Entry) -> bool {
    let has_parts = |it: &Entry| match it.value() {
        Value::String(string) => string.as_slice().len() > 2 * PAGE_BYTES,
        Value::Hash(Hash::Packed(_)) => false,
        _ => true,
    };
    entry.kind() == earlier.kind() && has_parts(entry) && has_parts(earlier)
}

/// Writes what precedes the edits, and returns those.
pub fn put<'a>(entry: &'a Entry, earlier: &'a Entry, out: &mut Vec<u8>) -> Pieces<'a> {
    put_numbers(&[earlier.label().stamp], out);
    let mut edits = Vec::new();
    match (entry.value(), earlier.value()) {
        (Value::String(new), Value::String(old)) => {
            let (new, mut old) = (new.as_slice(), old.as_slice().chunks(PAGE_BYTES));
            put_numbers(&[new.len() as u64], out);
            let pages = new.chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES));
            let changed = pages.filter(|&(page, _)| old.next() != Some(page));
            edits.extend(changed.map(|(page, offset)| Edit::Page(page, offset)));
        }
        (Value::List(new), Value::List(old)) => return put_splices(new, old, Vec::new(), out),
        (Value::Stream(new), Value::Stream(old)) => {
            put_numbers(&new.marks().to_numbers(), out);
            return put_splices(new.items(), old.items(), new.notes_since(old), out);
        }
        (Value::Hash(Hash::Table(new)), Value::Hash(Hash::Table(old))) => {
            new.compare(old, |name, value| {
                edits.push(value.map_or(Edit::Remove(name), |it| Edit::Field(name, it)));
            });
        }
        (Value::Set(new), Value::Set(old)) => new.compare(old, |name, is_there| {
            edits.push(if is_there { Edit::Member(name) } else { Edit::Remove(name) });
        }),
        (Value::SortedSet(new), Value::SortedSet(old)) => new.compare(old, |name, score| {
            edits.push(score.map_or(Edit::Remove(name), |it| Edit::Scored(name, it)));
        }),
        _ => unreachable!("the caller has asked whether it is possible"),
    }
    put_numbers(&[edits.len() as u64], out);
    pieces(edits.into_iter(), Edit::put)
}

/// A stream's `notes` follow, as if they were pushed.
fn put_splices<'a>(
    list: &'a List,
    earlier: &'a List,
    notes: Vec<Vec<u8>>,
    out: &mut Vec<u8>,
) -> Pieces<'a> {
    let (count, splices) = list.splices(earlier);
    put_numbers(&[(count + notes.len()) as u64], out);
    let mut splices = pieces(splices.map(Edit::Splice).fuse(), Edit::put);
    let mut notes =
        pieces(notes.into_iter(), |note, out| Edit::Splice(Splice::Push(&note)).put(out));
    Box::new(move |out| splices(out) || notes(out))
}

/// Reads up to the count of the edits. Returns the collection to apply them to, and for a list or a
/// stream the earlier items, from which it is made anew.
pub(super) fn begin(
    earlier: Option<&Entry>,
    input: &mut &[u8],
) -> Result<(Elements, List), ChunkError> {
    let stamp = take_number(input)?;
    let earlier = earlier.filter(|entry| entry.label().stamp == stamp);
    let elements = match earlier.ok_or(ChunkError::MissingFromBase)?.value() {
        Value::List(list) => return Ok((Elements::List(List::default()), list.clone())),
        Value::Stream(earlier) => {
            let stream = earlier.without_entries(take_marks(input)?);
            return Ok((Elements::Stream(stream), earlier.items().clone()));
        }
        Value::Hash(Hash::Table(table)) => Elements::Table(table.clone()),
        Value::Set(set) => Elements::Set(set.clone()),
        Value::SortedSet(set) => Elements::SortedSet(set.clone()),
        Value::String(string) => {
            let length = usize::try_from(take_number(input)?).or(Err(MISFIT))?;
            let kept = &string.as_slice()[..length.min(string.as_slice().len())];
            Elements::String { bytes: kept.to_vec(), length }
        }
        Value::Hash(Hash::Packed(_)) => return Err(MISFIT),
    };
    Ok((elements, List::default()))
}

/// Drops the items that a [`Splice::Keep`] skips, and returns how many it keeps.
fn skip(earlier: &mut List, input: &mut &[u8]) -> Result<usize, ChunkError> {
    let (skip, len) = (take_number(input)?, take_number(input)?);
    if skip.saturating_add(len) > earlier.len() as u64 {
        return Err(MISFIT);
    }
    earlier.trim(End::Left, skip as usize);
    Ok(len as usize)
}

/// Reads one edit, and applies it. `earlier` is what is left of the items that [`begin`] returned.
pub(super) fn apply(
    elements: &mut Elements,
    earlier: &mut List,
    input: &mut &[u8],
) -> Result<(), ChunkError> {
    let (string, verb) = (take_string(input)?, take_byte(input)?);
    match (elements, verb) {
        (Elements::String { bytes, .. }, PUT) => {
            // Pages come in order, so one that makes the string longer leaves no gap.
            let offset = usize::try_from(take_number(input)?).ok().filter(|&it| it <= bytes.len());
            let start = offset.ok_or(MISFIT)?;
            bytes.resize(bytes.len().max(start + string.len()), 0);
            bytes[start..start + string.len()].copy_from_slice(string);
        }
        (Elements::List(list), PUSH) => list.push(End::Right, string),
        (Elements::List(list), KEEP) => {
            let len = skip(earlier, input)?;
            list.take_from(earlier, len);
        }
        (Elements::Stream(stream), PUSH) => stream.restore(string).then_some(()).ok_or(MISFIT)?,
        (Elements::Stream(stream), KEEP) => {
            let len = skip(earlier, input)?;
            stream.restore_from(earlier, len).then_some(()).ok_or(MISFIT)?;
        }
        (Elements::Table(table), PUT) => _ = table.insert(string, take_string(input)?),
        (Elements::Table(table), REMOVE) => _ = table.remove(string),
        (Elements::Set(set), PUT) => _ = set.insert(string.into()),
        (Elements::Set(set), REMOVE) => _ = set.remove(string),
        (Elements::SortedSet(set), PUT) => set.insert(string.into(), take_score(input)?),
        (Elements::SortedSet(set), REMOVE) => _ = set.remove(string),
        _ => return Err(MISFIT),
    }
    Ok(())
}
