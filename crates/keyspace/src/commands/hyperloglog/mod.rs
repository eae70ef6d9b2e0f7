//! Commands that estimate how many distinct items they have been given.

mod estimate;
mod sketch;

use super::{bits, flag, strings};
use crate::access::{Place, Reader, Writer};
use crate::command::Outcome;
use crate::meter::{Excess, Meter};
use crate::value::Blob;
use bytes::Bytes;
use resp::Reply;
use sketch::{Mark, REGISTERS, Sketch};
use std::cmp::Reverse;

fn sketch_in(string: Option<Blob<'_>>) -> Result<Sketch<'_>, Reply> {
    string.map_or(Ok(Sketch::EMPTY), |it| Sketch::of(it.as_slice()))
}

fn scan(sketch: Sketch, meter: &Meter, visit: impl FnMut(usize, u8)) -> Result<(), Reply> {
    meter.charge(sketch.scan_cost());
    meter.check().map_err(Excess::reply)?;
    sketch.visit(visit)
}

/// The highest value of each register, and whether any of the sketches is dense.
fn union<'a>(
    strings: impl Iterator<Item = Result<Option<Blob<'a>>, Reply>>,
    meter: &Meter,
) -> Result<(Vec<u8>, bool), Reply> {
    meter.charge(REGISTERS);
    let (mut values, mut is_dense) = (vec![0; REGISTERS], false);
    for string in strings {
        let sketch = sketch_in(string?)?;
        is_dense |= matches!(sketch, Sketch::Dense(_));
        scan(sketch, meter, |index, value| values[index] = value.max(values[index]))?;
    }
    Ok((values, is_dense))
}

/// Keeps the key's expiry.
fn replace(db: &mut Writer, place: Place, string: &[u8]) {
    db.charge_request(string.len());
    let expiry = db.get(place).and_then(|entry| entry.label().expiry);
    strings::store(db, place, string, expiry);
}

pub fn pfadd(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let place = db.place(&args[1])?;
    let old = strings::current(db, place)?;
    let sketch = sketch_in(old)?;
    db.charge_request(args[2..].iter().map(|it| db.prices().copy(it.len())).sum());
    let mut given = Vec::from_iter(args[2..].iter().map(|item| estimate::mark_of(item)));
    if let Sketch::Dense(body) = sketch {
        given.retain(|mark| sketch::would_raise(body, *mark));
        if !given.is_empty() {
            bits::edit(db, place, 0, |string| {
                sketch::raise(string, &given);
                true
            })?;
        }
        return Ok(flag(!given.is_empty()));
    }
    let mut marks = Vec::new();
    scan(sketch, db.meter(), |index, value| marks.push((index as u16, value)))?;
    let is_below = |old: &Mark, new: &Mark| old.0 != new.0 || old.1 < new.1;
    given.retain(|new| {
        marks.get(marks.partition_point(|old| old.0 < new.0)).is_none_or(|old| is_below(old, new))
    });
    if given.is_empty() && old.is_some() {
        return Ok(flag(false));
    }
    marks.extend(given);
    marks.sort_by_key(|&(index, value)| (index, Reverse(value)));
    marks.dedup_by_key(|(index, _)| *index);
    replace(db, place, &sketch::encode(&marks));
    Ok(flag(true))
}

pub fn pfcount(db: &mut Reader, args: &[Bytes]) -> Outcome {
    // Neighbours are often equal, and one counter would make each wait for the last.
    let (mut tallies, meter) = ([[0; 64]; 4], db.meter);
    let mut tally = |index: usize, value: u8| tallies[index % 4][usize::from(value % 64)] += 1;
    if let [key] = &args[1..] {
        scan(sketch_in(strings::read(db, key)?)?, meter, tally)?;
    } else {
        let (values, _) = union(args[1..].iter().map(|key| strings::read(db, key)), meter)?;
        values.into_iter().enumerate().for_each(|(index, value)| tally(index, value));
    }
    meter.charge(meter.prices().lookup());
    let histogram = std::array::from_fn(|value| tallies.iter().map(|it| it[value]).sum());
    Ok(Reply::Integer(estimate::count(&histogram)))
}

pub fn pfmerge(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let strings = args[1..].iter().map(|key| strings::current(db, db.place(key)?));
    let (values, is_dense) = union(strings, db.meter())?;
    let string = match is_dense {
        true => sketch::encode_dense(&values),
        false => sketch::encode(&Vec::from_iter((0..).zip(values).filter(|(_, value)| *value > 0))),
    };
    replace(db, db.place(&args[1])?, &string);
    Ok(Reply::OK)
}
