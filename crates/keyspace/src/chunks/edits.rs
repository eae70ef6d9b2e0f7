//! A collection as its differences from an earlier state, which the builder's base must hold.
//!
//! A move copies a large queue once, and afterwards only what was pushed and popped. Otherwise its
//! last pass, for which clients wait, would take as long as its first.
//!
//! ```text
//! edited = earlier-stamp:8 [marks:40] [dropped-left:8 dropped-right:8] count:8
//! edit   = string verb:1 [value | score:8]
//! ```

use super::{
    ChunkError, Elements, Pieces, pieces, put_numbers, put_string, take_byte, take_marks,
    take_number, take_score, take_string,
};
use crate::collections::{End, List};
use crate::value::{Entry, Hash, Score, Value};

const REMOVE: u8 = 0;
const PUT: u8 = 1;
const PUSH_LEFT: u8 = 2;
const PUSH_RIGHT: u8 = 3;

const MISFIT: ChunkError = ChunkError::Damaged("an edit does not fit its key");

enum Edit<'a> {
    Remove(&'a [u8]),
    Member(&'a [u8]),
    Field(&'a [u8], &'a [u8]),
    Scored(&'a [u8], Score),
    Push(End, &'a [u8]),
}

impl Edit<'_> {
    fn put(self, out: &mut Vec<u8>) {
        let (string, verb) = match self {
            Edit::Remove(name) => (name, REMOVE),
            Edit::Member(name) | Edit::Field(name, _) | Edit::Scored(name, _) => (name, PUT),
            Edit::Push(End::Left, item) => (item, PUSH_LEFT),
            Edit::Push(End::Right, item) => (item, PUSH_RIGHT),
        };
        put_string(string, out);
        out.push(verb);
        match self {
            Edit::Field(_, value) => put_string(value, out),
            Edit::Scored(_, score) => put_numbers(&[score.get().to_bits()], out),
            _ => {}
        }
    }
}

/// Whether the one can be sent as edits of the other. Strings and packed hashes always go whole.
pub fn is_possible(entry: &Entry, earlier: &Entry) -> bool {
    let has_elements =
        |it: &Entry| !matches!(it.value(), Value::String(_) | Value::Hash(Hash::Packed(_)));
    entry.kind() == earlier.kind() && has_elements(entry) && has_elements(earlier)
}

/// Writes what precedes the edits, and returns those.
pub fn put<'a>(entry: &'a Entry, earlier: &'a Entry, out: &mut Vec<u8>) -> Pieces<'a> {
    put_numbers(&[earlier.label().stamp], out);
    let mut edits = Vec::new();
    match (entry.value(), earlier.value()) {
        (Value::List(new), Value::List(old)) => return put_pushes(new, old, out),
        (Value::Stream(new), Value::Stream(old)) => {
            put_numbers(&new.marks().to_numbers(), out);
            return put_pushes(new.items(), old.items(), out);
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

/// Keeps the longest part that is unchanged, and pushes all that lies on either side of it.
fn put_pushes<'a>(list: &'a List, earlier: &'a List, out: &mut Vec<u8>) -> Pieces<'a> {
    let kept = list.overlap(earlier);
    let dropped_right = earlier.len() - kept.earlier_start - kept.len;
    put_numbers(
        &[kept.earlier_start, dropped_right, list.len() - kept.len].map(|it| it as u64),
        out,
    );
    let left = list.unmetered_before(kept.start).map(|item| Edit::Push(End::Left, item));
    let right = list.unmetered_from(kept.start + kept.len).map(|item| Edit::Push(End::Right, item));
    pieces(left.chain(right), Edit::put)
}

/// Reads up to the count of the edits, and returns the collection to apply them to.
pub(super) fn begin(earlier: Option<&Entry>, input: &mut &[u8]) -> Result<Elements, ChunkError> {
    let stamp = take_number(input)?;
    let earlier = earlier.filter(|entry| entry.label().stamp == stamp);
    Ok(match earlier.ok_or(ChunkError::MissingFromBase)?.value() {
        Value::List(list) => {
            let (mut list, [left, right]) = (list.clone(), take_drops(list.len(), input)?);
            list.trim(End::Left, left);
            list.trim(End::Right, right);
            Elements::List(list)
        }
        Value::Stream(stream) => {
            let mut stream = stream.clone();
            stream.set_marks(take_marks(input)?);
            let [left, right] = take_drops(stream.len(), input)?;
            stream.trim(left);
            stream.trim_newest(right);
            if stream.unmetered().next_back().is_some_and(|it| it.id() > stream.marks().last_id) {
                return Err(MISFIT);
            }
            Elements::Stream(stream)
        }
        Value::Hash(Hash::Table(table)) => Elements::Table(table.clone()),
        Value::Set(set) => Elements::Set(set.clone()),
        Value::SortedSet(set) => Elements::SortedSet(set.clone()),
        Value::String(_) | Value::Hash(Hash::Packed(_)) => return Err(MISFIT),
    })
}

fn take_drops(len: usize, input: &mut &[u8]) -> Result<[usize; 2], ChunkError> {
    let (left, right) = (take_number(input)?, take_number(input)?);
    let fits = left.saturating_add(right) <= len as u64;
    fits.then_some([left as usize, right as usize]).ok_or(MISFIT)
}

/// Reads one edit, and applies it.
pub(super) fn apply(elements: &mut Elements, input: &mut &[u8]) -> Result<(), ChunkError> {
    let (string, verb) = (take_string(input)?, take_byte(input)?);
    let end = if verb == PUSH_LEFT { End::Left } else { End::Right };
    match (elements, verb) {
        (Elements::List(list), PUSH_LEFT | PUSH_RIGHT) => list.push(end, string),
        (Elements::Stream(stream), PUSH_LEFT | PUSH_RIGHT) => {
            stream.restore(end, string).then_some(()).ok_or(MISFIT)?;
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
