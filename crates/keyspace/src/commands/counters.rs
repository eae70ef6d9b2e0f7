//! Counters: strings that hold a number.

use super::args::integer;
use super::float::Float;
use crate::access::Writer;
use crate::command::Outcome;
use crate::errors::{NOT_FINITE, NOT_FLOAT, OVERFLOW, error};
use crate::value::Entry;
use bytes::Bytes;
use resp::Reply;

pub fn incrby(db: &mut Writer, args: &[Bytes]) -> Outcome {
    add(db, &args[1], integer(&args[2])?)
}

pub fn decrby(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let amount = integer(&args[2])?.checked_neg().ok_or(error("ERR decrement would overflow"))?;
    add(db, &args[1], amount)
}

pub fn add(db: &mut Writer, key: &[u8], amount: i64) -> Outcome {
    let place = db.place(key)?;
    let (old, expiry) = match db.get(place) {
        Some(entry) => (integer(entry.string()?.as_slice())?, entry.label().expiry),
        None => (0, None),
    };
    let new = old.checked_add(amount).ok_or(OVERFLOW)?;
    let mut digits = itoa::Buffer::new();
    db.put(place, Entry::of_string(db.label(place, expiry), digits.format(new).as_bytes()));
    Ok(Reply::Integer(new))
}

pub fn incrbyfloat(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[1])?;
    let (old, expiry) = match db.get(place) {
        Some(entry) => (Float::read(entry.string()?.as_slice(), db.meter()), entry.label().expiry),
        None => (Some(Float::ZERO), None),
    };
    let (old, amount) = old.zip(Float::read(&args[2], db.meter())).ok_or(NOT_FLOAT)?;
    let new = old.add(amount).ok_or(NOT_FINITE)?;
    db.put(place, Entry::of_string(db.label(place, expiry), new.as_bytes()));
    Ok(Reply::Bulk(new.into()))
}
