//! Commands on the members of a set. `SPOP` is in `member_pops`, and commands on whole sets are in
//! `algebra`.

use super::sample::Sample;
use super::{charge_members, count, flag, name_reply};
use crate::access::{Place, Reader, Writer};
use crate::command::Outcome;
use crate::errors::SYNTAX;
use crate::meter::Excess;
use crate::taken::Origin;
use crate::value::{Entry, Kind, Member, Set, SetView};
use bytes::Bytes;
use resp::{Reply, Shape};

fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Option<SetView<'a>>, Reply> {
    db.get(key)?.map(Entry::set).transpose()
}

/// Adds members, making the set if need be, and counts the new ones. The caller pays.
fn add(db: &mut Writer, place: Place, names: &[Bytes]) -> Result<usize, Reply> {
    let edited = db.edit(place, |entry| {
        let mut set = entry.set_mut()?;
        let added = names.iter().filter(|name| set.insert(name)).count();
        if added > 0 { Ok(added) } else { Err(count(0)) }
    })?;
    Ok(edited.unwrap_or_else(|| {
        let set: Set = names.iter().map(|name| Member::from(&name[..])).collect();
        let added = set.len();
        db.put(place, Entry::of_set(db.label(place, None), set));
        added
    }))
}

/// Removes members and counts them. The caller pays.
fn remove(db: &mut Writer, place: Place, names: &[Bytes]) -> Result<usize, Reply> {
    let removed = db.take_from(place, |entry, history| {
        let mut set = entry.set_mut()?;
        let removed = names.iter().filter(|name| set.remove(name));
        let removed = removed.inspect(|name| history.note(place.key, Origin::Set, name)).count();
        if removed > 0 { Ok(removed) } else { Err(count(0)) }
    })?;
    Ok(removed.unwrap_or(0))
}

pub fn sadd(db: &mut Writer, args: &[Bytes]) -> Outcome {
    charge_members(db.meter(), args[2..].iter().map(|name| Set::change_cost(name, db.prices())));
    add(db, db.place(&args[1])?, &args[2..]).map(count)
}

pub fn srem(db: &mut Writer, args: &[Bytes]) -> Outcome {
    charge_members(db.meter(), args[2..].iter().map(|name| Set::change_cost(name, db.prices())));
    let place = db.place(&args[1])?;
    db.before_removing(place, |removals, entry, meter| {
        removals.note_names(Kind::Set, entry, &args[2..], meter)
    });
    remove(db, place, &args[2..]).map(count)
}

pub fn smove(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (source, target) = (db.place(&args[1])?, db.place(&args[2])?);
    let set = db.get(source).ok_or(count(0))?.set()?;
    db.get(target).map(Entry::set).transpose()?;
    if source.key == target.key {
        return Ok(flag(set.contains(&args[3], db.meter())));
    }
    db.charge_request(2 * Set::change_cost(&args[3], db.prices()));
    db.moving_to(&args[2], |db| remove(db, source, &args[3..]))?;
    // This gives an early reply if the target has the member already, which is no failure.
    _ = add(db, target, &args[3..]);
    Ok(count(1))
}

pub fn scard(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(read(db, &args[1])?.map_or(0, SetView::len)))
}

pub fn sismember(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(flag(read(db, &args[1])?.is_some_and(|set| set.contains(&args[2], db.meter))))
}

pub fn smismember(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let set = read(db, &args[1])?;
    let found = args[2..].iter().map(|name| set.is_some_and(|set| set.contains(name, db.meter)));
    Ok(Reply::Array(found.map(flag).collect()))
}

pub fn smembers(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let prices = db.prices();
    let set = read(db, &args[1])?.ok_or(Reply::Set(Vec::new()))?;
    db.meter.expect(Excess::Reply, set.len() * (prices.next_entry() + prices.copy(0)));
    let mut reply = db.compose(Shape::Set, set.len());
    set.members(db.meter).for_each(|name| reply.member(&name));
    Ok(reply.finish())
}

pub fn srandmember(db: &mut Reader, args: &[Bytes]) -> Outcome {
    if args.len() > 3 {
        return Err(SYNTAX);
    }
    let (sample, meter) = (Sample::parse(&args[2..], "")?, db.meter);
    let set = read(db, &args[1])?.unwrap_or(SetView::EMPTY);
    let reply = |rank| {
        let name = meter.charge(meter.prices().lookup()).then(|| set.nth(rank)).flatten();
        name.map_or(Reply::Nil, |name| name_reply(&name, meter))
    };
    Ok(match sample {
        Some(sample) => Reply::Array(sample.ranks(db, set.len())?.into_iter().map(reply).collect()),
        None => reply(db.draw(set.len())),
    })
}
