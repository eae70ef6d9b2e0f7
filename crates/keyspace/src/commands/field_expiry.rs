//! The commands that give the fields of a hash lives of their own. Times are as in [`super::expiry`].

use std::collections::BTreeSet;

use bytes::Bytes;
use level::Level;
use resp::Reply;

use super::args::{at_least, integer, is};
use super::expiry::{Unit, invalid_time};
use super::hashes::{self, Lifetime, hash_at};
use super::{blob_or_nil, flag};
use crate::access::{Place, Present, Reader, Writer};
use crate::command::Outcome;
use crate::errors::{error, quote};
use crate::life::Life;
use crate::meter::Excess;
use crate::value::{Entry, Hash, Kind};

pub const FIELD_LIVES: Level = Level(2);

/// The last Unix millisecond that Redis takes.
const DATE_MAX: i64 = (1 << 46) - 1;

const NO_FIELD: i64 = -2;
const NO_EXPIRY: i64 = -1;
const NOT_ALLOWED: i64 = 0;
const CHANGED: i64 = 1;
const DELETED: i64 = 2;

/// What a command does to the fields that it names.
#[derive(Clone, Copy)]
enum Change {
    Persist,
    /// `is_length` unless it was given as a date.
    Expire {
        expiry: u64,
        is_length: bool,
    },
    Delete,
}

/// A moment as a command has stated it.
#[derive(Clone, Copy)]
struct Moment {
    expiry: i64,
    change: Change,
}

impl Moment {
    fn parse(amount: &[u8], unit: Unit, now: Present, command: &[u8]) -> Result<Moment, Reply> {
        let amount = integer(amount)?;
        if amount < 0 {
            return Err(error("ERR invalid expire time, must be >= 0"));
        }
        let is_length = !unit.is_date();
        let most = DATE_MAX - if is_length { now.unix_millis() as i64 } else { 0 };
        let millis = amount.checked_mul(unit.millis()).filter(|&it| it <= most);
        let millis = millis.ok_or_else(|| invalid_time(command))?;
        let expiry =
            if is_length { now.millis + millis } else { now.calendar.order_millis(millis) };
        let change = if expiry > now.millis {
            Change::Expire { expiry: expiry as u64, is_length }
        } else {
            Change::Delete
        };
        Ok(Moment { expiry, change })
    }
}

/// The names in `FIELDS count name...`, which must be all that follows the key.
fn only_fields(args: &[Bytes]) -> Result<&[Bytes], Reply> {
    if !is(&args[2], "fields") {
        return Err(error("ERR Mandatory argument FIELDS is missing or not at the right position"));
    }
    if at_least(&args[3], 1, "ERR Number of fields must be a positive integer")? != args.len() - 4 {
        return Err(error("ERR The `numfields` parameter must match the number of arguments"));
    }
    Ok(&args[4..])
}

const FIELDS_TWICE: Reply = error("ERR FIELDS keyword specified multiple times");
const NO_FIELDS: Reply = error("ERR missing FIELDS argument");

/// Takes a count off `rest`, and then `width` words for each.
fn take_fields<'a>(
    rest: &mut &'a [Bytes],
    width: usize,
    complaint: &'static str,
) -> Result<&'a [Bytes], Reply> {
    const TOO_FEW: Reply = error("ERR wrong number of arguments");
    let count = at_least(rest.split_off_first().ok_or(TOO_FEW)?, 1, complaint)?;
    i32::try_from(count).map_err(|_| error(complaint))?;
    rest.split_off(..count * width).ok_or(TOO_FEW)
}

fn unknown(word: &[u8]) -> Reply {
    Reply::error(format!("ERR unknown argument: {}", quote(word)))
}

/// The arguments of `HSETEX` or `HGETEX`, which may come in any order.
#[derive(Default)]
struct Options<'a> {
    fields: &'a [Bytes],
    change: Option<Change>,
    keeps_expiry: bool,
    /// Whether all the fields must exist, or none.
    must_exist: Option<bool>,
}

impl<'a> Options<'a> {
    fn parse(args: &'a [Bytes], sets: bool, now: Present) -> Result<Options<'a>, Reply> {
        let (mut options, mut rest) = (Options::default(), &args[2..]);
        while let Some(word) = rest.split_off_first() {
            let unit = Unit::of_option(word);
            if is(word, "fields") {
                if !options.fields.is_empty() {
                    return Err(FIELDS_TWICE);
                }
                options.fields =
                    take_fields(&mut rest, 1 + usize::from(sets), "ERR invalid number of fields")?;
            } else if unit.is_some() || is(word, if sets { "keepttl" } else { "persist" }) {
                if options.change.is_some() || options.keeps_expiry {
                    let last = if sets { "KEEPTTL" } else { "PERSIST" };
                    return Err(Reply::error(format!(
                        "ERR Only one of EX, PX, EXAT, PXAT or {last} arguments can be specified"
                    )));
                }
                match unit {
                    Some(unit) => {
                        let amount =
                            rest.split_off_first().ok_or(error("ERR missing expire time"))?;
                        options.change = Some(Moment::parse(amount, unit, now, &args[0])?.change);
                    }
                    None if sets => options.keeps_expiry = true,
                    None => options.change = Some(Change::Persist),
                }
            } else if sets && (is(word, "fxx") || is(word, "fnx")) {
                if options.must_exist.replace(is(word, "fxx")).is_some() {
                    return Err(error("ERR Only one of FXX or FNX arguments can be specified"));
                }
            } else {
                return Err(unknown(word));
            }
        }
        if options.fields.is_empty() { Err(NO_FIELDS) } else { Ok(options) }
    }
}

/// Charges for indexing the expiries of these fields, and lists their lives if they were given a length.
fn begin_lives<'a>(
    db: &mut Writer,
    (key, place): (&Bytes, Place),
    names: impl ExactSizeIterator<Item = &'a Bytes>,
    change: Change,
) -> Result<(), Reply> {
    let unpacked =
        if let packed @ Hash::Packed(_) = hash_at(db, place)? { packed.len() } else { 0 };
    db.meter().charge((unpacked + 4 * names.len()) * db.prices().lookup());
    db.meter().charge(names.len() * key.len() * db.prices().life_key_byte());
    db.meter().check().map_err(Excess::reply)?;
    if let Change::Expire { expiry, is_length: true } = change {
        let database = db.context.database;
        db.context
            .effects
            .lives
            .extend(names.map(|name| Life::of_field(database, key, name, expiry)));
    }
    Ok(())
}

/// Changes each field whose present expiry `allows` that, and returns a code for each. The command may also return their values.
fn change_fields(
    db: &mut Writer,
    (key, place): (&Bytes, Place),
    (names, are_returned): (&[Bytes], bool),
    change: Change,
    allows: impl Fn(Option<u64>) -> bool,
) -> Result<Vec<i64>, Reply> {
    let expiry = if let Change::Expire { expiry, .. } = change { Some(expiry) } else { None };
    let (hash, mut changed) = (hash_at(db, place)?, BTreeSet::new());
    let codes = Vec::from_iter(names.iter().map(|name| {
        let (value, old) = hash.find(name, db.meter());
        let is_repeat = changed.contains(name);
        let old = if is_repeat { expiry } else { old };
        let code = match change {
            _ if value.is_none() => NO_FIELD,
            Change::Delete if is_repeat => NO_FIELD,
            Change::Persist if old.is_none() => NO_EXPIRY,
            _ if !allows(old) => NOT_ALLOWED,
            Change::Delete => DELETED,
            _ => CHANGED,
        };
        changed.extend((code >= CHANGED).then_some(name));
        code
    }));
    match change {
        _ if changed.is_empty() => return Ok(codes),
        Change::Delete => {
            _ = hashes::remove(
                db,
                place,
                &Vec::from_iter(changed.into_iter().cloned()),
                are_returned,
            )?
        }
        _ => {
            begin_lives(db, (key, place), changed.iter().copied(), change)?;
            db.edit(place, |entry| {
                let table = hashes::table_of(entry)?;
                changed.iter().for_each(|name| table.set_expiry(name, expiry));
                Ok(())
            })?;
        }
    }
    let event = match change {
        Change::Persist => "hpersist",
        Change::Expire { .. } => "hexpire",
        Change::Delete => "hdel",
    };
    db.context.mention(Kind::Hash, event, key);
    if db.get(place).is_none() {
        db.context.mention(Kind::Hash, "del", key);
    }
    Ok(codes)
}

fn integers(codes: Vec<i64>) -> Reply {
    Reply::Array(codes.into_iter().map(Reply::Integer).collect())
}

/// Redis looks at the key's type before it reads most of these commands' arguments.
fn place_of_hash<'k>(db: &Writer, key: &'k [u8]) -> Result<Place<'k>, Reply> {
    db.place(key).and_then(|place| hash_at(db, place).map(|_| place))
}

pub fn hexpire(db: &mut Writer, args: &[Bytes], unit: Unit) -> Outcome {
    let place = place_of_hash(db, &args[1])?;
    let Moment { expiry, change } = Moment::parse(&args[2], unit, db.present(), &args[0])?;
    let (mut rest, mut names, mut conditions) = (&args[3..], None, [false; 4]);
    while let Some(word) = rest.split_off_first() {
        match ["nx", "xx", "gt", "lt"].iter().position(|it| is(word, it)) {
            Some(index) => conditions[index] = true,
            None if !is(word, "fields") => return Err(unknown(word)),
            None if names.is_some() => return Err(FIELDS_TWICE),
            None if rest.len() < 2 => {
                return Err(error("ERR FIELDS requires at least numfields and one field argument"));
            }
            None => {
                names = Some(take_fields(
                    &mut rest,
                    1,
                    "ERR Parameter `numFields` should be greater than 0",
                )?)
            }
        }
    }
    let (names, [nx, xx, gt, lt]) = (names.ok_or(NO_FIELDS)?, conditions);
    if conditions.into_iter().filter(|&it| it).count() > 1 {
        return Err(error("ERR Multiple condition flags specified"));
    }
    let allows = |old: Option<u64>| match old {
        None => !(xx || gt),
        Some(old) => !(nx || (gt && expiry <= old as i64) || (lt && expiry >= old as i64)),
    };
    change_fields(db, (&args[1], place), (names, false), change, allows).map(integers)
}

pub fn hpersist(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, names) = (place_of_hash(db, &args[1])?, only_fields(args)?);
    change_fields(db, (&args[1], place), (names, false), Change::Persist, |_| true).map(integers)
}

pub fn httl(db: &mut Reader, args: &[Bytes], unit: Unit) -> Outcome {
    let entry = db.get(&args[1])?;
    entry.map(Entry::hash).transpose()?;
    let codes = only_fields(args)?.iter().map(|name| {
        let Some((_, expiry)) = db.field(entry, name)? else { return Ok(NO_FIELD) };
        let Some(expiry) = expiry.map(|it| it as i64) else { return Ok(NO_EXPIRY) };
        let now = db.present();
        let millis =
            if unit.is_date() { now.calendar.unix_millis(expiry) } else { expiry - now.millis };
        Ok((millis.max(0) as u64).div_ceil(unit.millis() as u64) as i64)
    });
    codes.collect::<Result<_, _>>().map(integers)
}

/// Returns the values of some fields, and may change those.
fn get_and_change(
    db: &mut Writer,
    key: (&Bytes, Place),
    names: &[Bytes],
    change: Option<Change>,
) -> Outcome {
    let hash = hash_at(db, key.1)?;
    let mut values =
        Vec::from_iter(names.iter().map(|name| blob_or_nil(hash.get(name, db.meter()))));
    // A reply that is too large must be refused while nothing has changed.
    for value in &values {
        if let Reply::Bulk(value) = value {
            db.meter().copying(value.len());
        }
    }
    db.meter().expect(Excess::Reply, values.iter().map(|it| db.prices().reply(it)).sum());
    db.meter().check().map_err(Excess::reply)?;
    if let Some(change) = change {
        let codes = change_fields(db, key, (names, true), change, |_| true)?;
        values
            .iter_mut()
            .zip(codes)
            .filter(|it| it.1 == NO_FIELD)
            .for_each(|it| *it.0 = Reply::Nil);
    }
    Ok(Reply::Array(values))
}

pub fn hgetdel(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, names) = (place_of_hash(db, &args[1])?, only_fields(args)?);
    get_and_change(db, (&args[1], place), names, Some(Change::Delete))
}

pub fn hgetex(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = place_of_hash(db, &args[1])?;
    let Options { fields, change, .. } = Options::parse(args, false, db.present())?;
    get_and_change(db, (&args[1], place), fields, change)
}

pub fn hsetex(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let Options { fields, change, keeps_expiry, must_exist } =
        Options::parse(args, true, db.present())?;
    let (place, pairs) = (db.place(&args[1])?, fields.as_chunks::<2>().0);
    let (hash, names) = (hash_at(db, place)?, pairs.iter().map(|[name, _]| name));
    if must_exist
        .is_some_and(|must| names.clone().any(|it| hash.find(it, db.meter()).0.is_some() != must))
    {
        return Ok(flag(false));
    }
    let lifetime = match change {
        Some(change @ Change::Expire { expiry, .. }) => {
            begin_lives(db, (&args[1], place), names.clone(), change)?;
            Lifetime::Until(expiry)
        }
        _ if keeps_expiry => Lifetime::Kept,
        _ => Lifetime::Unlimited,
    };
    hashes::store(db, place, pairs, lifetime)?;
    db.meter().check().map_err(Excess::reply)?;
    db.context.mention(Kind::Hash, "hset", &args[1]);
    if let Some(Change::Delete) = change {
        let names = Vec::from_iter(names.cloned());
        change_fields(db, (&args[1], place), (&names, false), Change::Delete, |_| true)?;
    } else if change.is_some() {
        db.context.mention(Kind::Hash, "hexpire", &args[1]);
    }
    Ok(flag(true))
}
