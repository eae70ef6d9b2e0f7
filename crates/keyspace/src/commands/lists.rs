//! List commands, except those that take items off an end, which are in `pops`.

use super::args::{self, at_least, integer, is};
use super::count;
use crate::access::{Place, Reader, Writer};
use crate::collections::{End, List, scan_cost};
use crate::command::Outcome;
use crate::errors::{NO_SUCH_KEY, SYNTAX, error};
use crate::meter::Excess;
use crate::taken::Origin;
use crate::value::{Entry, ListView};
use bytes::Bytes;
use level::Level;
use resp::{Reply, Shape};
use std::ops::Range;

fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Option<ListView<'a>>, Reply> {
    db.get(key)?.map(Entry::list).transpose()
}

fn current<'a>(db: &'a Writer, place: Place) -> Result<Option<ListView<'a>>, Reply> {
    db.get(place).map(Entry::list).transpose()
}

/// Resolves an index that may count from the end.
fn resolve(index: i64, len: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + len as i64 } else { index }).ok().filter(|at| *at < len)
}

/// Resolves an inclusive range whose ends may count from the end, or lie outside the collection.
pub fn resolve_range(start: i64, stop: i64, len: usize) -> Range<usize> {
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
    db.charge_request(items.len() * db.prices().push());
    db.edit(place, |entry| {
        let mut list = entry.list_mut()?;
        list.extend(end, items);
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
    Ok(count(items.len()))
}

/// `key depth item`: leaves so many items between the new one and `end`.
pub fn push_behind(db: &mut Writer, args: &[Bytes], end: End) -> Outcome {
    let (prices, place) = (db.prices(), db.place(&args[1])?);
    let list = current(db, place)?.ok_or(NO_SUCH_KEY)?;
    let (depth, len) = ((integer(&args[2])? as usize).min(list.len()), list.len());
    let index = if end == End::Left { depth } else { len - depth };
    db.charge_request(list.seek_cost(index, prices) + list.rewrite_cost(prices));
    db.edit(place, |entry| entry.list_mut().map(|mut list| list.insert(index, &args[3])))?;
    Ok(count(len + 1))
}

pub fn pushx(db: &mut Writer, args: &[Bytes], end: End) -> Outcome {
    Ok(count(extend(db, db.place(&args[1])?, end, &args[2..])?.unwrap_or(0)))
}

pub fn llen(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(read(db, &args[1])?.map_or(0, ListView::len)))
}

pub fn lindex(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let list = read(db, &args[1])?.ok_or(Reply::Nil)?;
    let index = resolve(integer(&args[2])?, list.len());
    let item = index.and_then(|index| list.items_from(index, db.meter).next());
    Ok(item.map_or(Reply::Nil, Reply::bulk))
}

pub fn lrange(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let prices = db.prices();
    let (start, stop) = (integer(&args[2])?, integer(&args[3])?);
    let list = read(db, &args[1])?.ok_or(Reply::Array(Vec::new()))?;
    let range = resolve_range(start, stop, list.len());
    db.meter.expect(Excess::Reply, range.len() * (prices.copy(0) + prices.reply(&Reply::Nil)));
    let items = list.items_from(range.start, db.meter).take(range.len());
    let mut reply = db.compose(Shape::Array, range.len());
    items.for_each(|item| reply.string(&item));
    Ok(reply.finish())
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
    let list = read(db, &args[1])?.unwrap_or(ListView::EMPTY);
    let unless_zero = |limit| if limit == 0 { usize::MAX } else { limit };
    let items = list.scan(if rank > 0 { End::Left } else { End::Right }, db.meter);
    let mut matches = items
        .take(unless_zero(reach))
        .enumerate()
        .filter(|(_, item)| **item == args[2])
        .skip(usize::try_from(rank.unsigned_abs() - 1).unwrap_or(usize::MAX))
        .take_while(|_| db.meter.charge_copy(0))
        .map(|(steps, _)| count(if rank > 0 { steps } else { list.len() - 1 - steps }));
    Ok(match wanted {
        Some(wanted) => Reply::Array(matches.take(unless_zero(wanted)).collect()),
        None => matches.next().unwrap_or(Reply::Nil),
    })
}

pub fn lset(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let prices = db.prices();
    let place = db.place(&args[1])?;
    let list = current(db, place)?.ok_or(NO_SUCH_KEY)?;
    let index = resolve(integer(&args[2])?, list.len()).ok_or(error("ERR index out of range"))?;
    db.meter().charge(list.seek_cost(index, prices) + list.rewrite_cost(prices));
    db.removing_ranks(place, std::slice::from_ref(&(index..index + 1)), |db| {
        db.edit(place, |entry| entry.list_mut().map(|mut list| list.set(index, &args[3])))
    })?;
    Ok(Reply::OK)
}

pub fn linsert(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let prices = db.prices();
    let after = is(&args[2], "after");
    if !after && !is(&args[2], "before") {
        return Err(SYNTAX);
    }
    let place = db.place(&args[1])?;
    let list = current(db, place)?.ok_or(count(0))?;
    let pivot = list.scan(End::Left, db.meter()).position(|item| *item == args[3]);
    let index = pivot.ok_or(Reply::Integer(-1))? + usize::from(after);
    let len = list.len() + 1;
    db.meter().charge(list.seek_cost(index, prices) + list.rewrite_cost(prices));
    db.edit(place, |entry| entry.list_mut().map(|mut list| list.insert(index, &args[4])))?;
    Ok(count(len))
}

pub fn lrem(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let prices = db.prices();
    let wanted = integer(&args[2])?;
    let end = if wanted < 0 { End::Right } else { End::Left };
    let limit = usize::try_from(wanted.unsigned_abs()).ok().filter(|limit| *limit > 0);
    let place = db.place(&args[1])?;
    let list = current(db, place)?.ok_or(count(0))?;
    // The copies are counted first, while the command can still be refused.
    // Each has the number of items that stay between it and the end at which the search began.
    let (mut depths, mut passed, mut bytes) = (Vec::new(), 0, 0);
    for item in list.scan(end, db.meter()) {
        if *item == args[3] {
            depths.push(passed - depths.len());
        }
        passed += 1;
        bytes += item.len();
        if Some(depths.len()) == limit {
            break;
        }
    }
    let (copies, staying) = (depths.len(), list.len() - depths.len());
    if copies == 0 {
        return Ok(count(0));
    }
    let rewriting =
        (copies * list.rewrite_cost(prices)).min(list.rewrite_cost(prices) + bytes + 2 * passed);
    db.meter().charge(scan_cost(passed, bytes, prices) + rewriting + copies * prices.copy(0));
    // A copy belongs at the end to which it was nearer.
    let is_right = |depth: usize| (2 * depth <= staying) == (end == End::Right);
    let origins =
        depths.iter().map(|&it| if is_right(it) { Origin::ListTail } else { Origin::List });
    db.before_removing(place, |removals, _, meter| {
        removals.note_copies(place.key, &args[3], origins.clone(), meter)
    });
    db.edit(place, |entry| entry.list_mut().map(|mut list| list.remove(&args[3], end, copies)))?;
    origins.for_each(|origin| db.context.carried.history.note(place.key, origin, &args[3]));
    Ok(count(copies))
}

pub fn ltrim(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (start, stop) = (integer(&args[2])?, integer(&args[3])?);
    let place = db.place(&args[1])?;
    let len = db.get(place).and_then(|entry| entry.list().ok()).map_or(0, ListView::len);
    let kept = resolve_range(start, stop, len);
    // A list that goes whole has no tail to tell from its head.
    let is_emptied = kept.is_empty() && db.meter().level().reaches(Level::THIRD);
    let gone = if is_emptied { [0..0, 0..len] } else { [0..kept.start, kept.end..len] };
    db.before_removing(place, |removals, entry, meter| {
        gone.iter().for_each(|ranks| removals.note_range(entry, ranks.clone(), meter));
    });
    let trimmed = db.removing_ranks(place, &gone, |db| {
        db.edit(place, |entry| {
            let mut list = entry.list_mut()?;
            let size = list.view().size();
            list.keep(kept);
            Ok((len - list.len(), size - list.view().size()))
        })
    })?;
    // Only the items of two blocks are dropped one by one, and the rest a group at a time.
    let (items, bytes) = trimmed.unwrap_or_default();
    db.charge_request(
        items.min(8192) * db.prices().copy(0) + (bytes >> 3).min(1 << 20) + (bytes >> 12),
    );
    Ok(Reply::OK)
}
