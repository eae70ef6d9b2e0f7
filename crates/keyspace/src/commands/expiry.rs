//! The `EXPIRE` and `TTL` families. "Now" is always the command's order time.

use super::args::{integer, is};
use super::flag;
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::errors::{error, quote};
use bytes::Bytes;
use resp::Reply;

/// How a command states a moment.
#[derive(Clone, Copy, PartialEq)]
pub enum Unit {
    Seconds,
    Millis,
    UnixSeconds,
    UnixMillis,
}

impl Unit {
    pub fn of_option(word: &[u8]) -> Option<Unit> {
        use Unit::*;
        let options =
            [("ex", Seconds), ("px", Millis), ("exat", UnixSeconds), ("pxat", UnixMillis)];
        options.into_iter().find(|(name, _)| is(word, name)).map(|(_, unit)| unit)
    }

    /// The milliseconds in one unit, and the Unix millisecond that it counts from.
    fn scale_and_origin(self, now: i64) -> (i64, i64) {
        match self {
            Unit::Seconds => (1000, now),
            Unit::Millis => (1, now),
            Unit::UnixSeconds => (1000, 0),
            Unit::UnixMillis => (1, 0),
        }
    }

    fn to_unix_millis(self, amount: i64, now: i64) -> Option<i64> {
        let (scale, origin) = self.scale_and_origin(now);
        amount.checked_mul(scale)?.checked_add(origin)
    }

    /// The expiry for a command that insists on an amount above zero.
    pub fn positive(self, amount: &[u8], now: i64, command: &[u8]) -> Result<u64, Reply> {
        let amount = integer(amount)?;
        let expiry = self.to_unix_millis(amount, now).filter(|_| amount > 0);
        expiry.map(i64::unsigned_abs).ok_or_else(|| invalid_time(command))
    }
}

fn invalid_time(command: &[u8]) -> Reply {
    Reply::error(format!("ERR invalid expire time in '{}' command", quote(command).to_lowercase()))
}

pub fn expire(db: &mut Writer, args: &[Bytes], unit: Unit) -> Outcome {
    const CONDITIONS: [&str; 4] = ["nx", "xx", "gt", "lt"];
    if let Some(unknown) = args[3..].iter().find(|word| !CONDITIONS.iter().any(|c| is(word, c))) {
        return Err(Reply::error(format!("ERR Unsupported option {}", quote(unknown))));
    }
    let [nx, xx, gt, lt] = CONDITIONS.map(|name| args[3..].iter().any(|word| is(word, name)));
    if nx && (xx || gt || lt) {
        return Err(error("ERR NX and XX, GT or LT options at the same time are not compatible"));
    } else if gt && lt {
        return Err(error("ERR GT and LT options at the same time are not compatible"));
    }
    let new = unit.to_unix_millis(integer(&args[2])?, db.now_millis());
    let new = new.ok_or_else(|| invalid_time(&args[0]))?;
    let place = db.place(&args[1])?;
    let allowed = match db.get(place).ok_or(flag(false))?.label().expiry {
        None => !(xx || gt),
        Some(old) => !(nx || (gt && new <= old as i64) || (lt && new >= old as i64)),
    };
    if allowed {
        db.set_expiry(place, Some(new));
    }
    Ok(flag(allowed))
}

pub fn persist(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[1])?;
    let expires = db.get(place).is_some_and(|entry| entry.label().expiry.is_some());
    if expires {
        db.set_expiry(place, None);
    }
    Ok(flag(expires))
}

pub fn ttl(db: &mut Reader, args: &[Bytes], unit: Unit) -> Outcome {
    let entry = db.get(&args[1])?.ok_or(Reply::Integer(-2))?;
    let expiry = entry.label().expiry.ok_or(Reply::Integer(-1))?;
    let (scale, origin) = unit.scale_and_origin(db.now_millis());
    let millis = expiry.saturating_sub(origin as u64);
    Ok(Reply::Integer(((millis + scale as u64 / 2) / scale as u64) as i64))
}
