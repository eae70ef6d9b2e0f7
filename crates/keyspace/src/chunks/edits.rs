//! A collection or a large string as its differences from an earlier state, which the builder's base must hold.
//!
//! A move copies a large queue once, and afterwards only what has changed in it. Otherwise its
//! last pass, for which clients wait, would take as long as its first.
//!
//! ```text
//! edited = earlier-stamp:8 [marks:40 | length:8] count:8
//! edit   = string verb:1 [value [expiry:8] | score:8 | skip:8 keep:8 | offset:8]
//! ```

use super::{
    ChunkError, Pieces, counted, pieces, put_numbers, put_string, take_byte, take_number,
    take_string,
};
use crate::collections::{End, List, Splice};
use crate::value::{Entry, Type};

pub const REMOVE: u8 = 0;
pub const PUT: u8 = 1;
pub const KEEP: u8 = 2;
pub const PUSH: u8 = 3;
pub const PUT_EXPIRING: u8 = 4;

pub const MISFIT: ChunkError = ChunkError::Damaged("an edit does not fit its key");

pub enum Edit<'a> {
    Remove(&'a [u8]),
    Member(&'a [u8]),
    Field(&'a [u8], &'a [u8]),
    ExpiringField(&'a [u8], &'a [u8], u64),
    /// A member and the bits of its score, or a page of a string and its offset.
    Numbered(&'a [u8], u64),
    Splice(Splice<'a>),
}

impl Edit<'_> {
    pub fn put(self, out: &mut Vec<u8>) {
        let (string, verb) = match self {
            Edit::Remove(name) => (name, REMOVE),
            Edit::Member(name) | Edit::Field(name, _) | Edit::Numbered(name, _) => (name, PUT),
            Edit::ExpiringField(name, ..) => (name, PUT_EXPIRING),
            Edit::Splice(Splice::Keep { .. }) => (&[][..], KEEP),
            Edit::Splice(Splice::Push(item)) => (item, PUSH),
        };
        put_string(string, out);
        out.push(verb);
        match self {
            Edit::Field(_, value) => put_string(value, out),
            Edit::ExpiringField(_, value, expiry) => {
                put_string(value, out);
                put_numbers(&[expiry], out);
            }
            Edit::Numbered(_, number) => put_numbers(&[number], out),
            Edit::Splice(Splice::Keep { skip, len }) => {
                put_numbers(&[skip as u64, len as u64], out)
            }
            _ => {}
        }
    }
}

/// Whether the one can be sent as edits of the other. Small strings and packed collections go whole.
pub fn is_possible(entry: &Entry, earlier: &Entry) -> bool {
    entry.kind() == earlier.kind() && entry.value().has_parts() && earlier.value().has_parts()
}

/// Writes the count of the edits, and returns them.
pub fn put<'a>(edits: Vec<Edit<'a>>, out: &mut Vec<u8>) -> Pieces<'a> {
    counted(edits.len(), edits.into_iter(), Edit::put, out)
}

/// A stream's `notes` follow, as if they were pushed.
pub fn put_splices<'a>(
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

/// Reads the string and the verb of an edit.
pub fn take<'a>(input: &mut &'a [u8]) -> Result<(&'a [u8], u8), ChunkError> {
    Ok((take_string(input)?, take_byte(input)?))
}

/// Drops the items that a [`Splice::Keep`] skips, and returns how many it keeps.
pub fn skip(earlier: &mut List, input: &mut &[u8]) -> Result<usize, ChunkError> {
    let (skip, len) = (take_number(input)?, take_number(input)?);
    if skip.saturating_add(len) > earlier.len() as u64 {
        return Err(MISFIT);
    }
    earlier.trim(End::Left, skip as usize);
    Ok(len as usize)
}
