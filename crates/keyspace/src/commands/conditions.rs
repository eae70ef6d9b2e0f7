//! Writes that depend on a string's present value, or on its digest.

use super::args::is;
use super::{flag, keys, strings};
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::errors::{self, error};
use crate::meter::Meter;
use bytes::Bytes;
use resp::Reply;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, PartialEq)]
pub struct Condition {
    wants_equal: bool,
    is_of_digest: bool,
}

impl Condition {
    const EQUAL: Condition = Condition { wants_equal: true, is_of_digest: false };

    pub fn of_option(word: &[u8]) -> Option<Condition> {
        let at = ["ifeq", "ifne", "ifdeq", "ifdne"].iter().position(|it| is(word, it))?;
        Some(Condition { wants_equal: at % 2 == 0, is_of_digest: at >= 2 })
    }

    /// An absent key equals nothing.
    pub fn holds(self, value: Option<&[u8]>, given: &[u8], meter: &Meter) -> Result<bool, Reply> {
        let is_equal = match value {
            None => false,
            Some(value) if !self.is_of_digest => {
                meter.charge_request(meter.prices().compare(given.len()));
                value == given
            }
            Some(value) if given.len() == 16 => is(given, &digest_of(value, meter)),
            Some(_) => return Err(error("ERR must be exactly 16 hexadecimal characters")),
        };
        Ok(is_equal == self.wants_equal)
    }
}

fn digest_of(value: &[u8], meter: &Meter) -> String {
    meter.charge(meter.prices().copy(0) + meter.prices().compare(value.len()));
    format!("{:016x}", xxh3_64(value))
}

pub fn digest(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let value = strings::read(db, &args[1])?.ok_or(Reply::Nil)?;
    Ok(Reply::Bulk(digest_of(value.as_slice(), db.meter).into()))
}

pub fn delex(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (word, given) = match &args[2..] {
        [] => return keys::del(db, args),
        [word, given] => (word, given),
        _ => return Err(errors::arity("delex")),
    };
    let value = db.get(db.place(&args[1])?).ok_or(flag(false))?.string();
    let value =
        value.or(Err(error("ERR Key should be of string type if conditions are specified")))?;
    let condition = Condition::of_option(word)
        .ok_or(error("ERR Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE"))?;
    let holds = condition.holds(Some(value.as_slice()), given, db.meter())?;
    if holds { keys::del(db, &args[..2]) } else { Ok(flag(false)) }
}

pub fn delifeq(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let value = strings::current(db, db.place(&args[1])?)?.map(|it| it.as_slice());
    let holds = Condition::EQUAL.holds(value, &args[2], db.meter())?;
    if holds { keys::del(db, &args[..2]) } else { Ok(flag(false)) }
}
