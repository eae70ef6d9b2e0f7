//! `XADD`'s options `IDMP` and `IDMPAUTO`, and their settings.

use super::current;
use crate::access::Writer;
use crate::command::Outcome;
use crate::commands::args::{integer, is};
use crate::errors::{NO_SUCH_KEY, SYNTAX, error};
use crate::value::Idempotence;
use bytes::Bytes;
use resp::Reply;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

/// Who sent an entry, and what they call it.
pub struct Sender<'a> {
    pub producer: &'a [u8],
    /// Absent if the entry's contents stand for it.
    message: Option<&'a [u8]>,
}

impl<'a> Sender<'a> {
    /// The sender that an `XADD` names, and the entry's fields and values.
    pub fn of(args: &'a [Bytes]) -> Option<(Sender<'a>, &'a [Bytes])> {
        let (mut words, mut sender) = (args.get(2..)?, None);
        while Sender::take_option(&mut sender, &mut words).ok()? || words.split_off_first()? != "*"
        {
        }
        Some((sender?, words))
    }

    /// Takes the option off the front of `words`. Returns false if they start with something else.
    pub fn take_option(
        sender: &mut Option<Sender<'a>>,
        words: &mut &'a [Bytes],
    ) -> Result<bool, Reply> {
        let (option, producer, message, rest) = match *words {
            [name, producer, rest @ ..] if is(name, "idmpauto") => {
                ("IDMPAUTO", producer, None, rest)
            }
            [name, producer, message, rest @ ..] if is(name, "idmp") => {
                ("IDMP", producer, Some(&message[..]), rest)
            }
            _ => return Ok(false),
        };
        let empty = |what| {
            Reply::error(format!("ERR syntax error, {option} requires a non-empty {what} ID"))
        };
        if sender.replace(Sender { producer, message }).is_some() {
            return Err(error("ERR syntax error, IDMP/IDMPAUTO specified multiple times"));
        } else if producer.is_empty() {
            return Err(empty("producer"));
        } else if message.is_some_and(<[u8]>::is_empty) {
            return Err(empty("idempotent"));
        }
        *words = rest;
        Ok(true)
    }

    /// The name of an entry with these fields and values. As in Redis, their order does not count.
    pub fn message(&self, strings: &[Bytes]) -> Vec<u8> {
        let of_pair = |pair: &[Bytes]| {
            let field = xxh3_128(&pair[0]);
            xxh3_128_with_seed(&pair[1], field as u64).wrapping_add(field >> 64)
        };
        let of_contents = || strings.chunks_exact(2).map(of_pair).fold(0, u128::wrapping_add);
        self.message.map_or_else(|| of_contents().to_le_bytes().into(), <[u8]>::to_vec)
    }
}

pub fn xcfgset(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[1])?;
    let old = current(db, place)?.ok_or(NO_SUCH_KEY)?.producers.settings;
    let (mut seconds, mut most) = (None, None);
    for option in args[2..].chunks(2) {
        let (setting, number, name, limit, unit) = match option {
            [name, number] if is(name, "idmp-duration") => {
                (&mut seconds, number, "IDMP-DURATION", 86_400, "seconds")
            }
            [name, number] if is(name, "idmp-maxsize") => {
                (&mut most, number, "IDMP-MAXSIZE", 10_000, "entries")
            }
            _ => return Err(SYNTAX),
        };
        if setting.is_some() {
            return Err(Reply::error(format!("ERR {name} specified multiple times")));
        }
        let number = u64::try_from(integer(number)?).ok().filter(|it| (1..=limit).contains(it));
        let out_of_range =
            || Reply::error(format!("ERR {name} must be between 1 and {limit} {unit}"));
        *setting = Some(number.ok_or_else(out_of_range)?);
    }
    seconds.or(most).ok_or(error("ERR At least one parameter must be specified"))?;
    let new = Idempotence {
        seconds: seconds.unwrap_or(old.seconds),
        most: most.unwrap_or(old.most),
        ..old
    };
    if new != old {
        db.edit(place, |entry| entry.stream_mut().map(|stream| stream.producers.reset(new)))?;
    }
    Ok(Reply::OK)
}
