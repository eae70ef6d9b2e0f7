//! List commands, except those that take items off an end, which are in `pops`.

use super::args::{self, at_least, integer, is};
use super::count;
use crate::access::{Place, Reader, Writer};
use crate::collections::{End, List};
use crate::command::Outcome;
use crate::errors::{NO_SUCH_KEY, SYNTAX, error};
use crate::limits::ReplyBudget;
use crate::value::Entry;
use bytes::Bytes;
use resp::Reply;
use std::ops::Range;

/// The rough nanoseconds that it takes to look at one item.
const ITEM_STRAIN: usize = 8;

/// The same for finding an index, which passes whole blocks from the nearer end.
fn seeking(list: &List, index: usize) -> usize {
    index.min(list.len() - index) / 16
}

fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Option<&'a List>, Reply> {
    db.get(key)?.map(Entry::list).transpose()
}

/// Resolves an index that may count from the end.
fn resolve(index: i64, len: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + len as i64 } else { index }).ok().filter(|at| *at < len)
}

/// Resolves an inclusive range whose ends may count from the end, or lie outside the list.
fn resolve_range(start: i64, stop: i64, len: usize) -> Range<usize> {
    let from_start = |index: i64| if index < 0 { index + len as i64 } else { index };
    let clamp = |index: i64| index.clamp(0, len as i64) as usize;
    let start = clamp(from_start(start));
    start..clamp(from_start(stop).saturating_add(1)).max(start)
}

/// Pushes on a list that exists, and returns its length.
#[inline]
fn extend(
    db: &mut Writer,
    place: Place,
    end: End,
    items: &[Bytes],
) -> Result<Option<usize>, Reply> {
    db.edit(place, |entry| {
        let list = entry.list_mut()?;
        items.iter().for_each(|item| list.push(end, item));
        Ok(list.len())
    })
}

pub fn push(db: &mut Writer, key: &Bytes, end: End, items: &[Bytes]) -> Outcome {
    let place = db.place(key)?;
    if let Some(len) = extend(db, place, end, items)? {
        return Ok(count(len));
    }
    let mut list = List::default();
    items.iter().for_each(|item| list.push(end, item));
    db.put(place, Entry::of_list(db.label(place, None), list));
    db.effects.ready.push(key.clone());
    Ok(count(items.len()))
}

pub fn pushx(db: &mut Writer, args: &[Bytes], end: End) -> Outcome {
    Ok(count(extend(db, db.place(&args[1])?, end, &args[2..])?.unwrap_or(0)))
}

pub fn llen(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(read(db, &args[1])?.map_or(0, List::len)))
}

pub fn lindex(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let list = read(db, &args[1])?.ok_or(Reply::Nil)?;
    let index = resolve(integer(&args[2])?, list.len());
    db.strain += index.map_or(0, |index| seeking(list, index));
    Ok(index.and_then(|index| list.iter_from(index).next()).map_or(Reply::Nil, Reply::bulk))
}

pub fn lrange(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (start, stop) = (integer(&args[2])?, integer(&args[3])?);
    let list = read(db, &args[1])?.ok_or(Reply::Array(Vec::new()))?;
    let range = resolve_range(start, stop, list.len());
    db.strain += seeking(list, range.start);
    let items = || list.iter_from(range.start).take(range.len());
    check_reply(list, range.len(), items())?;
    Ok(Reply::Array(items().map(Reply::bulk).collect()))
}

/// Checks that `count` `items` of `list` fit in a reply, if possible without reading them.
pub fn check_reply<'a>(
    list: &List,
    count: usize,
    items: impl Iterator<Item = &'a [u8]>,
) -> Result<(), Reply> {
    ReplyBudget::check(count, list.size()).or_else(|_| {
        ReplyBudget::check(count, 0)?;
        let mut budget = ReplyBudget::default();
        items.take(count).try_for_each(|item| budget.spend(item))
    })
}

pub fn lpos(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (mut rank, mut wanted, mut reach) = (1, None, 0);
    let mut words = args[3..].iter();
    while let Some(word) = words.next() {
        let value = args::value(&mut words)?;
        match () {
            () if is(word, "rank") => rank = integer(value)?,
            () if is(word, "count") => {
                wanted = Some(at_least(value, 0, "ERR COUNT can't be negative")?)
            }
            () if is(word, "maxlen") => reach = at_least(value, 0, "ERR MAXLEN can't be negative")?,
            () => return Err(SYNTAX),
        }
        if rank == 0 {
            return Err(error(
                "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second \
                 ... or use negative to start from the end of the list",
            ));
        }
    }
    let empty = List::default();
    let list = read(db, &args[1])?.unwrap_or(&empty);
    let unless_zero = |limit| if limit == 0 { usize::MAX } else { limit };
    let mut items = list.iter();
    let mut matches = (0..list.len().min(unless_zero(reach)))
        .inspect(|_| db.strain += ITEM_STRAIN)
        .filter(|_| (if rank > 0 { items.next() } else { items.next_back() }) == Some(&args[2]))
        .skip(usize::try_from(rank.unsigned_abs() - 1).unwrap_or(usize::MAX))
        .map(|steps| count(if rank > 0 { steps } else { list.len() - 1 - steps }));
    let Some(wanted) = wanted else { return Ok(matches.next().unwrap_or(Reply::Nil)) };
    let mut budget = ReplyBudget::default();
    let matches = matches.take(unless_zero(wanted)).map(|index| budget.spend(&[]).map(|()| index));
    matches.collect::<Result<_, _>>().map(Reply::Array)
}

pub fn lset(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let mut strain = 0;
    let edited = db.edit(db.place(&args[1])?, |entry| {
        let list = entry.list_mut()?;
        let index =
            resolve(integer(&args[2])?, list.len()).ok_or(error("ERR index out of range"))?;
        list.set(index, &args[3]);
        strain = seeking(list, index);
        Ok(Reply::OK)
    });
    db.effects.strain += strain;
    edited?.ok_or(NO_SUCH_KEY)
}

pub fn linsert(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let after = is(&args[2], "after");
    if !after && !is(&args[2], "before") {
        return Err(SYNTAX);
    }
    let mut passed = 0;
    let len = db.edit(db.place(&args[1])?, |entry| {
        let list = entry.list_mut()?;
        let pivot = list.iter().inspect(|_| passed += 1).position(|item| item == args[3]);
        list.insert(pivot.ok_or(Reply::Integer(-1))? + usize::from(after), &args[4]);
        Ok(list.len())
    });
    db.effects.strain += passed * ITEM_STRAIN;
    Ok(count(len?.unwrap_or(0)))
}

pub fn lrem(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let wanted = integer(&args[2])?;
    let end = if wanted < 0 { End::Right } else { End::Left };
    let limit = usize::try_from(wanted.unsigned_abs()).ok().filter(|limit| *limit > 0);
    let mut passed = 0;
    let removed = db.edit(db.place(&args[1])?, |entry| {
        let removed;
        (removed, passed) = entry.list_mut()?.remove(&args[3], end, limit.unwrap_or(usize::MAX));
        if removed > 0 { Ok(removed) } else { Err(count(0)) }
    });
    db.effects.strain += passed * ITEM_STRAIN;
    Ok(count(removed?.unwrap_or(0)))
}

pub fn ltrim(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (start, stop) = (integer(&args[2])?, integer(&args[3])?);
    db.edit(db.place(&args[1])?, |entry| {
        let list = entry.list_mut()?;
        let kept = resolve_range(start, stop, list.len());
        list.trim(End::Right, list.len() - kept.end);
        list.trim(End::Left, kept.start);
        Ok(())
    })?;
    Ok(Reply::OK)
}
