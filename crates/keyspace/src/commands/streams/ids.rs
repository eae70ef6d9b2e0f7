//! The ways in which commands name entries.

use crate::commands::args::after_spaces;
use crate::errors::error;
use crate::value::StreamId;
use bytes::Bytes;
use resp::Reply;

const INVALID: Reply = error("ERR Invalid stream ID specified as stream command argument");

fn number(digits: &[u8]) -> Result<u64, Reply> {
    // Redis reads these with C's `strtoull`, which skips leading spaces and takes a sign. It refuses
    // only a negative number that is written in the usual way.
    let read = |text: &[u8]| str::from_utf8(text).ok()?.parse::<u64>().ok();
    let number = match after_spaces(digits) {
        _ if digits.len() >= 128 => None,
        [b'-', rest @ ..] if rest.first() != Some(&b'+') => {
            read(rest).filter(|_| resp::parse_integer(digits).is_none()).map(u64::wrapping_neg)
        }
        text => read(text),
    };
    number.ok_or(INVALID)
}

/// `ms-sequence`, or `ms` alone, which gets `sequence`.
fn completed(arg: &[u8], sequence: u64) -> Result<StreamId, Reply> {
    let mut parts = arg.splitn(2, |byte| *byte == b'-').map(number);
    Ok(StreamId::new(parts.next().ok_or(INVALID)??, parts.next().unwrap_or(Ok(sequence))?))
}

pub fn exact(arg: &[u8]) -> Result<StreamId, Reply> {
    completed(arg, 0)
}

pub fn all(args: &[Bytes]) -> Result<Vec<StreamId>, Reply> {
    args.iter().map(|id| exact(id)).collect()
}

/// The lowest id of a range.
pub fn first(arg: &[u8]) -> Result<StreamId, Reply> {
    match arg {
        [b'(', id @ ..] => exact(id)?.next().ok_or(error("ERR invalid start ID for the interval")),
        _ => inclusive(arg, 0),
    }
}

/// The highest id of a range.
pub fn last(arg: &[u8]) -> Result<StreamId, Reply> {
    match arg {
        [b'(', id @ ..] => {
            completed(id, u64::MAX)?.previous().ok_or(error("ERR invalid end ID for the interval"))
        }
        _ => inclusive(arg, u64::MAX),
    }
}

pub fn inclusive(arg: &[u8], sequence: u64) -> Result<StreamId, Reply> {
    match arg {
        b"-" => Ok(StreamId::MIN),
        b"+" => Ok(StreamId::MAX),
        _ => completed(arg, sequence),
    }
}

/// How much of a new entry's id `XADD` is given.
#[derive(Clone, Copy, PartialEq)]
pub enum NewId {
    Any,
    InMillisecond(u64),
    Exact(StreamId),
}

impl NewId {
    pub fn parse(arg: &[u8]) -> Result<NewId, Reply> {
        match arg {
            b"*" => Ok(NewId::Any),
            [millis @ .., b'-', b'*'] => number(millis).map(NewId::InMillisecond),
            _ => exact(arg).map(NewId::Exact),
        }
    }

    /// The id of the entry that follows `last`. `now_millis` is the shard's date, so replicas agree.
    pub fn after(self, last: StreamId, now_millis: u64) -> Result<StreamId, Reply> {
        let next = last.next().ok_or(error(
            "ERR The stream has exhausted the last possible ID, unable to add more items",
        ))?;
        match self {
            NewId::Any => Ok(next.max(StreamId::new(now_millis, 0))),
            NewId::InMillisecond(millis) if millis >= next.millis() => {
                Ok(next.max(StreamId::new(millis, 0)))
            }
            NewId::Exact(id) if id >= next => Ok(id),
            _ => Err(error(
                "ERR The ID specified in XADD is equal or smaller than the target stream top item",
            )),
        }
    }
}
