//! Reading one stream.

use super::{ids, read};
use crate::access::Reader;
use crate::command::Outcome;
use crate::commands::args::{integer, is};
use crate::commands::count;
use crate::errors::SYNTAX;
use crate::value::{Record, Stream};
use bytes::Bytes;
use resp::{Reply, Shape};

pub fn xlen(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(read(db, &args[1])?.map_or(0, Stream::len)))
}

pub fn xrange(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (first, last) = (ids::first(&args[2])?, ids::last(&args[3])?);
    let (stream, count) = stream_and_count(db, args)?;
    Ok(listing(db, stream.ascending(first, last, db.meter).take(count).collect()))
}

pub fn xrevrange(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (first, last) = (ids::first(&args[3])?, ids::last(&args[2])?);
    let (stream, count) = stream_and_count(db, args)?;
    Ok(listing(db, stream.descending(first, last, db.meter).take(count).collect()))
}

fn listing(db: &mut Reader, records: Vec<Record>) -> Reply {
    let mut reply = db.compose(Shape::Array, records.len());
    for record in records {
        reply.array(2, |entry| {
            entry.string(&record.id().text());
            entry.array(record.strings().count(), |all| {
                record.strings().for_each(|it| all.string(it))
            });
        });
    }
    reply.finish()
}

fn stream_and_count<'a>(db: &mut Reader<'a>, args: &[Bytes]) -> Result<(&'a Stream, usize), Reply> {
    let mut count = usize::MAX;
    for option in args[4..].chunks(2) {
        match option {
            [name, number] if is(name, "count") => count = integer(number)?.max(0) as usize,
            _ => return Err(SYNTAX),
        }
    }
    let stream = read(db, &args[1])?.ok_or(Reply::Array(Vec::new()))?;
    if count == 0 { Err(Reply::NilArray) } else { Ok((stream, count)) }
}
