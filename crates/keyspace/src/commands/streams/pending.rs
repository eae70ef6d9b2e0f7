//! `XPENDING`.

use super::groups::no_key_or_group;
use super::{id_reply, ids, read};
use crate::access::Reader;
use crate::command::Outcome;
use crate::commands::args::{integer, is};
use crate::commands::count;
use crate::errors::SYNTAX;
use crate::meter::Meter;
use crate::value::{ConsumerGroup, Pending, StreamId};
use bytes::Bytes;
use resp::Reply;

struct Query<'a> {
    least_idle: i64,
    first: StreamId,
    last: StreamId,
    count: usize,
    consumer: Option<&'a Bytes>,
}

impl<'a> Query<'a> {
    fn parse(words: &'a [Bytes]) -> Result<Query<'a>, Reply> {
        let (least_idle, words) = match words {
            _ if !(3..=6).contains(&words.len()) => return Err(SYNTAX),
            [name, idle, rest @ ..] if is(name, "idle") => (integer(idle)?, rest),
            _ => (0, words),
        };
        let [first, last, count, rest @ ..] = words else { return Err(SYNTAX) };
        let count = integer(count)?.max(0) as usize;
        let (first, last) = (ids::first(first)?, ids::last(last)?);
        Ok(Query { least_idle, first, last, count, consumer: rest.first() })
    }
}

pub fn xpending(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let query = (args.len() > 3).then(|| Query::parse(&args[3..])).transpose()?;
    let found = read(db, &args[1])?.and_then(|it| Some((it, it.group(&args[2])?)));
    let (stream, group) = found.ok_or_else(|| no_key_or_group(&args[1], &args[2], ""))?;
    let Some(query) = query else { return Ok(summary(group, db.meter)) };
    let now = stream.now(db.present());
    let idle = |it: &Pending| it.owner.as_ref().map(|_| now.saturating_sub(it.since) as i64);
    let found = listed(group, query.consumer.map(|it| &it[..]), query.first, db.meter)
        .take_while(|(id, _)| *id <= query.last)
        .filter(|(_, it)| idle(it).is_none_or(|idle| idle >= query.least_idle));
    let row = |(id, it): (StreamId, &Pending)| {
        let numbers = [idle(it).unwrap_or(-1), it.deliveries as i64].map(Reply::Integer);
        Reply::Array([id_reply(id), owner_reply(it)].into_iter().chain(numbers).collect())
    };
    Ok(Reply::Array(found.take(query.count).map(row).collect()))
}

pub fn owner_reply(pending: &Pending) -> Reply {
    Reply::bulk(pending.owner.as_deref().unwrap_or_default())
}

/// The pending entries of a group or of one of its consumers, each charged as if it were shown.
pub fn listed<'a>(
    group: &'a ConsumerGroup,
    consumer: Option<&[u8]>,
    first: StreamId,
    meter: &'a Meter,
) -> impl Iterator<Item = (StreamId, &'a Pending)> + use<'a> {
    let all = consumer.is_none().then(|| group.pending_from(first)).into_iter().flatten();
    let own = consumer.and_then(|name| group.consumer(name)).into_iter();
    let own = own.flat_map(move |it| it.pending_from(first));
    let found = all.chain(own.map(|id| (id, group.pending(id).expect("its owner has it"))));
    found.take_while(|(_, it)| {
        meter.charge(meter.prices().lookup())
            && meter.charge_copy(it.owner.as_ref().map_or(0, |it| it.len()))
    })
}

fn summary(group: &ConsumerGroup, meter: &Meter) -> Reply {
    let Some([first, last]) = group.pending_span() else {
        return Reply::Array(vec![count(0), Reply::Nil, Reply::Nil, Reply::NilArray]);
    };
    let owners = group.consumers().take_while(|(name, _)| meter.charge_copy(name.len()));
    let owners = owners.filter(|(_, it)| it.pending_count() > 0).map(|(name, it)| {
        Reply::Array(vec![Reply::bulk(name), Reply::Bulk(it.pending_count().to_string().into())])
    });
    let owners = Reply::Array(owners.collect());
    Reply::Array(vec![count(group.pending_count()), id_reply(first), id_reply(last), owners])
}
