//! Hash commands.

use super::args::{self, integer};
use super::float::Float;
use super::sample::Sample;
use super::{count, flag};
use crate::access::{Place, Reader, Writer};
use crate::command::Outcome;
use crate::composer::Composer;
use crate::errors::{NOT_FINITE, NOT_FLOAT, OVERFLOW, error};
use crate::value::Kind;
use crate::value::{Blob, Entry, Hash, Label, Table, end_of};
use bytes::Bytes;
use resp::{Reply, Shape};
use smallvec::SmallVec;
use std::collections::BTreeSet;

type Fields<'a> = SmallVec<[(&'a [u8], &'a [u8]); 16]>;

/// What becomes of the expiry of a field that is set.
#[derive(Clone, Copy)]
pub(super) enum Lifetime {
    Unlimited,
    Kept,
    Until(u64),
}

/// An absent key reads as an empty hash.
#[inline]
fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Hash<'a>, Reply> {
    db.get(key)?.map_or(Ok(Hash::EMPTY), |entry| db.whole_hash(entry))
}

pub(super) fn hash_at<'a>(db: &'a Writer, place: Place) -> Result<Hash<'a>, Reply> {
    Ok(db.get(place).map_or(Ok(Hash::EMPTY), Entry::hash)?.at(db.age()))
}

fn current<'a>(db: &'a Writer, place: Place, name: &[u8]) -> Result<Option<&'a [u8]>, Reply> {
    Ok(hash_at(db, place)?.get(name, db.meter()).map(Blob::as_slice))
}

/// Makes a table of a hash that is packed.
pub(super) fn table_of(entry: &mut Entry) -> Result<&mut Table, Reply> {
    if entry.table().is_none() {
        let table = unpacked(entry.hash()?).into_iter().collect();
        *entry = Entry::of_table(entry.label(), table);
    }
    Ok(entry.table_mut().expect("it is one now"))
}

fn unpacked(hash: Hash<'_>) -> Fields<'_> {
    hash.unmetered().map(|(name, value)| (name, value.as_slice())).collect()
}

/// Charges for changing more than one field. The change to the key pays for the first.
#[inline]
fn charge_fields(db: &Writer, place: Place, fields: usize) {
    if fields > 1 {
        let is_packed = db.get(place).is_none_or(|entry| entry.packed_size().is_some());
        let each =
            if is_packed && Hash::may_pack(fields) { fields } else { 3 * db.prices().lookup() };
        db.meter().charge(fields * each);
    }
}

/// Sets fields, making the hash if need be, and counts the new ones.
pub(super) fn store<T: AsRef<[u8]>>(
    db: &mut Writer,
    place: Place,
    pairs: &[[T; 2]],
    lifetime: Lifetime,
) -> Result<usize, Reply> {
    charge_fields(db, place, pairs.len());
    let age = db.age();
    let edited = db.edit(place, |entry| {
        if let Some(table) = entry.table_mut() {
            return Ok(insert_all(table, pairs, lifetime, age));
        }
        let added;
        (*entry, added) = rebuilt(entry.label(), entry.hash()?, pairs, lifetime);
        Ok(added)
    })?;
    Ok(edited.unwrap_or_else(|| {
        let (entry, added) = rebuilt(db.label(place, None), Hash::EMPTY, pairs, lifetime);
        db.put(place, entry);
        added
    }))
}

fn insert_all<T: AsRef<[u8]>>(
    table: &mut Table,
    pairs: &[[T; 2]],
    lifetime: Lifetime,
    age: u64,
) -> usize {
    let set = |[name, value]: &&[T; 2]| {
        let expiry = match lifetime {
            Lifetime::Unlimited => None,
            Lifetime::Kept => table.expiry_of(name.as_ref()).filter(|&it| age < end_of(it)),
            Lifetime::Until(expiry) => Some(expiry),
        };
        table.set(name.as_ref(), value.as_ref(), expiry, age)
    };
    pairs.iter().filter(set).count()
}

/// A packed hash with `pairs` set in it, and how many of them were new.
fn rebuilt<T: AsRef<[u8]>>(
    label: Label,
    old: Hash,
    pairs: &[[T; 2]],
    lifetime: Lifetime,
) -> (Entry, usize) {
    let mut fields = unpacked(old);
    if !Hash::may_pack(pairs.len()) || matches!(lifetime, Lifetime::Until(_)) {
        let mut table = fields.into_iter().collect();
        let added = insert_all(&mut table, pairs, lifetime, 0);
        return (Entry::of_table(label, table), added);
    }
    let before = fields.len();
    for [name, value] in pairs {
        match fields.iter_mut().find(|field| field.0 == name.as_ref()) {
            Some(field) => field.1 = value.as_ref(),
            None => fields.push((name.as_ref(), value.as_ref())),
        }
    }
    (Entry::of_fields(label, &fields), fields.len() - before)
}

pub fn hset(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let pairs = args::pairs(&args[0], &args[2..])?;
    store(db, db.place(&args[1])?, pairs, Lifetime::Unlimited).map(count)
}

pub fn hmset(db: &mut Writer, args: &[Bytes]) -> Outcome {
    hset(db, args).map(|_| Reply::OK)
}

pub fn hsetnx(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[1])?;
    match current(db, place, &args[2])? {
        Some(_) => Ok(count(0)),
        None => hset(db, args).inspect(|_| db.mark_as_lock(place)),
    }
}

pub fn hdel(db: &mut Writer, args: &[Bytes]) -> Outcome {
    remove(db, db.place(&args[1])?, &args[2..], false)
}

/// Deletes fields, and replies with their count. The command may also return their values.
pub(super) fn remove(
    db: &mut Writer,
    place: Place,
    names: &[Bytes],
    are_returned: bool,
) -> Outcome {
    charge_fields(db, place, names.len());
    db.before_removing(place, |removals, entry, meter| match are_returned {
        true => removals.note_shown_names(entry, names, meter),
        false => removals.note_names(Kind::Hash, entry, names, meter),
    });
    let age = db.age();
    let removed = db.edit(place, |entry| {
        if let Some(table) = entry.table_mut() {
            let remove = |name: &&Bytes| {
                table.expiry_of(name).is_none_or(|it| age < end_of(it)) && table.remove(name)
            };
            let removed = names.iter().filter(remove).count();
            return if removed > 0 { Ok(removed) } else { Err(count(0)) };
        }
        let (smaller, removed) = {
            let mut fields = unpacked(entry.hash()?);
            let before = fields.len();
            if names.len() <= fields.inline_size() {
                fields.retain(|field| !names.iter().any(|name| name == field.0));
            } else {
                let mut kept: BTreeSet<&[u8]> = fields.iter().map(|field| field.0).collect();
                names.iter().for_each(|name| _ = kept.remove(&name[..]));
                fields.retain(|field| kept.contains(field.0));
            }
            if fields.len() == before {
                return Err(count(0));
            }
            (Entry::of_fields(entry.label(), &fields), before - fields.len())
        };
        *entry = smaller;
        Ok(removed)
    })?;
    Ok(count(removed.unwrap_or(0)))
}

pub fn hincrby(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (amount, place) = (integer(&args[3])?, db.place(&args[1])?);
    let old = current(db, place, &args[2])?.map_or(Some(0), resp::parse_integer);
    let new = old
        .ok_or(error("ERR hash value is not an integer"))?
        .checked_add(amount)
        .ok_or(OVERFLOW)?;
    store(
        db,
        place,
        &[[&args[2][..], itoa::Buffer::new().format(new).as_bytes()]],
        Lifetime::Kept,
    )?;
    Ok(Reply::Integer(new))
}

pub fn hincrbyfloat(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (amount, place) =
        (Float::read(&args[3], db.meter()).ok_or(NOT_FLOAT)?, db.place(&args[1])?);
    if !amount.is_finite() {
        return Err(error("ERR value is NaN or Infinity"));
    }
    let old = current(db, place, &args[2])?
        .map_or(Some(Float::ZERO), |text| Float::read(text, db.meter()));
    let old = old.ok_or(error("ERR hash value is not a float"))?;
    let new = old.add(amount).ok_or(NOT_FINITE)?;
    store(db, place, &[[&args[2][..], new.as_bytes()]], Lifetime::Kept)?;
    Ok(Reply::Bulk(new.into()))
}

#[inline]
fn value<'a>(
    db: &mut Reader<'a>,
    entry: Option<&'a Entry>,
    name: &[u8],
) -> Result<Option<Blob<'a>>, Reply> {
    Ok(db.field(entry, name)?.map(|it| it.0).filter(|it| db.meter.charge_copy(it.copied_bytes())))
}

fn field<'a>(db: &mut Reader<'a>, args: &[Bytes]) -> Result<Option<Blob<'a>>, Reply> {
    db.get(&args[1]).and_then(|entry| value(db, entry, &args[2]))
}

pub fn hget(db: &mut Reader, args: &[Bytes]) -> Outcome {
    field(db, args).map(|value| db.reply_with(value))
}

pub fn hmget(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let entry = db.get(&args[1])?;
    let mut reply = db.compose(Shape::Array, args.len() - 2);
    for name in &args[2..] {
        reply.blob_or_nil(value(db, entry, name)?);
    }
    Ok(reply.finish())
}

pub fn hexists(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(flag(field(db, args)?.is_some()))
}

pub fn hlen(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(read(db, &args[1])?.len()))
}

pub fn hstrlen(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(field(db, args)?.map_or(0, |value| value.as_slice().len())))
}

pub fn hgetall(db: &mut Reader, args: &[Bytes]) -> Outcome {
    show_all(db, &args[1], Shape::Map, |reply, name, value| {
        reply.string(name);
        reply.blob(value);
    })
}

pub fn hkeys(db: &mut Reader, args: &[Bytes]) -> Outcome {
    show_all(db, &args[1], Shape::Array, |reply, name, _| reply.string(name))
}

pub fn hvals(db: &mut Reader, args: &[Bytes]) -> Outcome {
    show_all(db, &args[1], Shape::Array, |reply, _, value| reply.blob(value))
}

#[inline]
fn show_all(
    db: &mut Reader,
    key: &[u8],
    shape: Shape,
    show: impl Fn(&mut Composer, &[u8], Blob),
) -> Outcome {
    let hash = read(db, key)?;
    let mut reply = db.compose(shape, hash.len());
    hash.fields(db.meter).for_each(|(name, value)| show(&mut reply, name, value));
    Ok(reply.finish())
}

fn names<'a>(fields: impl Iterator<Item = (&'a [u8], Blob<'a>)>) -> Reply {
    Reply::Array(fields.map(|(name, _)| Reply::bulk(name)).collect())
}

fn pairs<'a>(fields: impl Iterator<Item = (&'a [u8], Blob<'a>)>) -> Vec<(Reply, Reply)> {
    fields.map(|(name, value)| (Reply::bulk(name), value.to_reply())).collect()
}

pub fn hrandfield(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let Some(sample) = Sample::parse(&args[2..], "withvalues")? else {
        let hash = read(db, &args[1])?;
        let field = hash.pick(vec![db.draw(hash.len())], db.meter).next();
        return Ok(field.map_or(Reply::Nil, |(name, _)| Reply::bulk(name)));
    };
    let hash = read(db, &args[1])?;
    let ranks = sample.ranks(db, hash.len())?;
    let fields = hash.pick(ranks, db.meter);
    Ok(if sample.has_values { Reply::Pairs(pairs(fields)) } else { names(fields) })
}
