//! `DUMP` and `RESTORE`, which carry one key's value, and `OBJECT`, which describes it.

use super::args::{self, integer, is};
use super::count;
use super::expiry::Unit;
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::errors::{self, SYNTAX, error};
use crate::listing::Contents;
use crate::meter::Excess;
use crate::rdb;
use crate::value::{Entry, Type};
use bytes::Bytes;
use resp::Reply;

fn contents<'a>(db: &mut Reader<'a>, entry: &'a Entry) -> Result<Contents<'a>, Reply> {
    if let Ok(stream) = entry.stream() {
        return Ok(stream.dated(stream.skew(|| db.present().calendar)));
    }
    match entry.table().and_then(|it| it.first_end()) {
        Some(_) => Ok(db.whole_hash(entry)?.dated(db.present().calendar)),
        None => Ok(entry.value().export()),
    }
}

pub fn dump(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let entry = db.get(&args[1])?.ok_or(Reply::Nil)?;
    let contents = contents(db, entry)?;
    let walking = contents.len() * db.prices().argument() + entry.weight() / 2;
    db.meter.copying(entry.weight());
    db.meter.charge_as(Excess::Reply, walking);
    db.meter.check().map_err(Excess::reply)?;
    Ok(Reply::Bulk(rdb::dump(contents).into()))
}

pub fn restore(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (mut replaces, mut unit, mut hint) = (false, Unit::Millis, None);
    let mut words = args[4..].iter();
    while let Some(word) = words.next() {
        let is_frequency = is(word, "freq");
        if is(word, "replace") {
            replaces = true;
        } else if is(word, "absttl") {
            unit = Unit::UnixMillis;
        } else if (is_frequency || is(word, "idletime")) && hint != Some(!is_frequency) {
            // These are for Redis's own eviction, so they are only checked.
            match (integer(args::value(&mut words)?)?, hint.insert(is_frequency)) {
                (..0 | 256.., true) => {
                    return Err(error("ERR Invalid FREQ value, must be >= 0 and <= 255"));
                }
                (..0, false) => return Err(error("ERR Invalid IDLETIME value, must be >= 0")),
                _ => {}
            }
        } else {
            return Err(SYNTAX);
        }
    }
    let place = db.place(&args[1])?;
    if !replaces && db.get(place).is_some() {
        return Err(error("BUSYKEY Target key name already exists."));
    }
    let expiry = match integer(&args[2])? {
        ..0 => return Err(error("ERR Invalid TTL value, must be >= 0")),
        0 => None,
        _ => Some(unit.positive(&args[2], db, args)?),
    };
    db.charge_request(db.prices().copy(args[3].len()));
    let body = rdb::body_of(&args[3]).ok_or(rdb::WRONG_SEAL)?;
    let entry = rdb::decode(body, db.label(place, expiry), db.present().calendar, db.meter());
    db.meter().check().map_err(Excess::reply)?;
    // Redis may know the type, so a script that counts on that must not go on.
    db.put(place, entry.ok_or_else(|| db.meter().refuse(error("ERR Bad data format")))?);
    Ok(Reply::OK)
}

pub fn object(db: &mut Reader, args: &[Bytes]) -> Outcome {
    const VERBS: [&str; 4] = ["ENCODING", "FREQ", "IDLETIME", "REFCOUNT"];
    let verb = VERBS.into_iter().find(|verb| is(&args[1], verb));
    let (verb, key) = match (verb, &args[2..]) {
        (Some(verb), [key]) => (verb, key),
        (Some(verb), _) => return Err(errors::arity(&format!("object|{}", verb.to_lowercase()))),
        (None, []) if is(&args[1], "help") => {
            let title = Reply::simple("OBJECT <subcommand> <key>. Subcommands are:");
            return Ok(Reply::Array([title].into_iter().chain(VERBS.map(Reply::simple)).collect()));
        }
        (None, _) => {
            let name = errors::quote(&args[1]);
            return Err(Reply::error(format!("ERR unknown subcommand '{name}'. Try OBJECT HELP.")));
        }
    };
    let entry = db.get(key)?.ok_or(Reply::Nil)?;
    match verb {
        "ENCODING" => {
            let ended = entry.table().map_or(0, |it| it.ended_count(db.age));
            db.meter.charge(entry.weight().min(16 << 10) + ended * db.prices().next_entry());
            db.meter.check().map_err(Excess::reply)?;
            Ok(Reply::bulk(encoding(contents(db, entry)?)))
        }
        // A read leaves no trace that replicas share, so only writes count as use.
        "IDLETIME" => {
            db.present();
            Ok(count((db.time.saturating_sub(entry.label().stamp) / 1_000_000_000) as usize))
        }
        "REFCOUNT" => Ok(count(1)),
        _ => {
            Err(error("ERR An LFU maxmemory policy is not selected, access frequency not tracked."))
        }
    }
}

/// The form in which Redis, with its default settings, would keep these contents.
fn encoding(contents: Contents) -> &'static str {
    let is_short = |string: &[u8]| string.len() <= 64;
    let is_integer = |string: &[u8]| resp::parse_integer(string).is_some();
    let (is_packed, unpacked) = match contents {
        Contents::String(string) if is_integer(string) => return "int",
        Contents::String(string) => return if string.len() <= 44 { "embstr" } else { "raw" },
        Contents::Stream(..) => return "stream",
        Contents::List((count, items)) => {
            (count < 4096 && items.map(|it| it.len() + 2).sum::<usize>() < 8192, "quicklist")
        }
        Contents::Set((count, members)) => match Vec::from_iter(members.take(512)) {
            members if count <= 512 && members.iter().all(|it| is_integer(it)) => return "intset",
            members => (count <= 128 && members.iter().all(|it| is_short(it)), "hashtable"),
        },
        Contents::Hash((count, mut fields)) => {
            (count <= 512 && fields.all(|it| is_short(it.0) && is_short(it.1)), "hashtable")
        }
        Contents::ExpiringHash((count, mut fields)) => {
            let is_packed = count <= 512 && fields.all(|it| is_short(it.0) && is_short(it.1));
            return if is_packed { "listpackex" } else { "hashtable" };
        }
        Contents::SortedSet((count, mut members)) => {
            (count <= 128 && members.all(|it| is_short(&it.0)), "skiplist")
        }
    };
    if is_packed { "listpack" } else { unpacked }
}
