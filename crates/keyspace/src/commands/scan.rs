//! Walking keys and fields: `SCAN`, `HSCAN`, `KEYS` and `RANDOMKEY`.
//!
//! Keys are ordered by slot and then by a fixed hash, and a cursor is a place in that order: the
//! slot above the hash's top 32 bits. It means the same on every replica and survives any change,
//! so a scan returns each key that stays put exactly once. It also fits a JavaScript number.

use super::args::{self, integer, is};
use super::glob::Glob;
use crate::access::Reader;
use crate::collections::Named;
use crate::command::Outcome;
use crate::errors::{self, OTHER_SHARD, SYNTAX, error};
use crate::keyspace::Keyspace;
use crate::limits::{REPLY_BYTES_MAX, ReplyBudget, SCAN_COUNT_MAX};
use crate::value::{Blob, Entry, Hash};
use bytes::Bytes;
use cluster::SLOTS;
use resp::Reply;

/// The slot at which a `SCAN` resumes. A shard that runs out of keys returns the cursor of the
/// next shard's first slot, or 0 if it is the last.
pub fn cursor_slot(args: &[Bytes]) -> Result<u16, Reply> {
    let cursor = parse_cursor(args.get(1).ok_or_else(|| errors::arity("scan"))?)?;
    Ok(((cursor >> 32) % SLOTS as u64) as u16)
}

fn parse_cursor(text: &[u8]) -> Result<u64, Reply> {
    let cursor = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    cursor.ok_or(error("ERR invalid cursor"))
}

struct Options<'a> {
    count: usize,
    glob: Glob<'a>,
    type_name: Option<&'a Bytes>,
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes], of_keys: bool) -> Result<Self, Reply> {
        let mut options = Options { count: 10, glob: Glob::new(b"*"), type_name: None };
        let mut words = words.iter();
        while let Some(word) = words.next() {
            let value = args::value(&mut words)?;
            match () {
                () if is(word, "count") && integer(value)? > 0 => {
                    options.count = integer(value)?.min(SCAN_COUNT_MAX as i64) as usize;
                }
                () if is(word, "match") => options.glob = Glob::new(value),
                () if is(word, "type") && of_keys => options.type_name = Some(value),
                () => return Err(SYNTAX),
            }
        }
        Ok(options)
    }
}

/// Visits about `count` items, which come with their cursors. `visit` adds an item to the reply if
/// it belongs there. Returns the reply, with the cursor `last` if the items ran out.
fn page<T>(
    items: impl Iterator<Item = (u64, T)>,
    count: usize,
    last: u64,
    mut visit: impl FnMut(T, &mut Vec<Reply>) -> Result<(), Reply>,
) -> Outcome {
    let (mut found, mut weight, mut previous, mut next) = (Vec::new(), 0, None, last);
    for (visited, (cursor, item)) in items.enumerate() {
        // Items that share a cursor must share a page, or the next page would repeat some.
        if (visited >= count || weight > REPLY_BYTES_MAX / 8) && previous != Some(cursor) {
            next = cursor;
            break;
        }
        previous = Some(cursor);
        let before = found.len();
        visit(item, &mut found)?;
        weight += found[before..].iter().map(Reply::weight).sum::<usize>();
        ReplyBudget::check(found.len(), weight)?;
    }
    Ok(Reply::Array(vec![Reply::Bulk(next.to_string().into()), Reply::Array(found)]))
}

/// Every entry, expired or not, from the one of rank `rank` in slot `first`, with its cursor.
fn entries_from(
    keyspace: &Keyspace,
    first: u16,
    rank: usize,
) -> impl Iterator<Item = (u64, &Entry)> {
    (first..keyspace.slots().end).flat_map(move |slot| {
        let entries = keyspace.slot(slot).entries.iter_from(if slot == first { rank } else { 0 });
        entries.map(move |(position, entry)| (u64::from(slot) << 32 | position >> 32, entry))
    })
}

pub fn scan(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (slot, position) = (cursor_slot(args)?, parse_cursor(&args[1])? << 32);
    let Options { count, mut glob, type_name } = Options::parse(&args[2..], true)?;
    let (keyspace, _) = db.everything();
    if !keyspace.slots().contains(&slot) {
        return Err(OTHER_SHARD);
    }
    let entries = entries_from(keyspace, slot, keyspace.slot(slot).entries.rank(position));
    let next_shard = (u64::from(keyspace.slots().end) % SLOTS as u64) << 32;
    let reply = page(entries, count, next_shard, |entry, found| {
        if entry.label().is_alive(db.time)
            && type_name.is_none_or(|name| is(name, entry.type_name()))
            && glob.matches(entry.name())?
        {
            found.push(Reply::bulk(entry.name()));
        }
        Ok(())
    });
    db.strain += glob.strain() + 64 * count.min(keyspace.key_count());
    reply
}

pub fn hscan(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let position = parse_cursor(&args[2])? << 32;
    let hash = db.get(&args[1])?.map(Entry::hash).transpose()?;
    // Redis does not look at the options when the key is absent.
    let Options { count, mut glob, .. } = Options::parse(hash.map_or(&[], |_| &args[3..]), false)?;
    let visit = |(name, value): (&[u8], Blob), found: &mut Vec<Reply>| {
        if glob.matches(name)? {
            found.extend([Reply::bulk(name), value.to_reply()]);
        }
        Ok(())
    };
    let reply = match hash.unwrap_or(Hash::EMPTY) {
        Hash::Table(table) => {
            page(table.scan(position).map(|(at, f)| (at >> 32, f)), count, 0, visit)
        }
        packed => page(packed.iter().map(|field| (0, field)), count, 0, visit),
    };
    db.strain += glob.strain();
    reply
}

pub fn keys(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (keyspace, _) = db.everything();
    let (mut glob, mut budget, mut found) =
        (Glob::new(&args[1]), ReplyBudget::default(), Vec::new());
    for (_, entry) in entries_from(keyspace, keyspace.slots().start, 0) {
        if entry.label().is_alive(db.time) && glob.matches(entry.name())? {
            budget.spend(entry.name())?;
            found.push(Reply::bulk(entry.name()));
        }
    }
    db.strain += glob.strain();
    Ok(Reply::Array(found))
}

pub fn randomkey(db: &mut Reader, _: &[Bytes]) -> Outcome {
    let (keyspace, 1..) = db.everything() else { return Ok(Reply::Nil) };
    let (mut slot, mut rank) = (keyspace.slots().start, db.draw(keyspace.key_count()));
    while let Some(rest) = rank.checked_sub(keyspace.slot(slot).entries.len()) {
        (slot, rank) = (slot + 1, rest);
    }
    let wrapped = entries_from(keyspace, keyspace.slots().start, 0);
    let mut entries = entries_from(keyspace, slot, rank).chain(wrapped);
    let alive = entries.find(|(_, entry)| entry.label().is_alive(db.time));
    Ok(alive.map_or(Reply::Nil, |(_, entry)| Reply::bulk(entry.name())))
}
