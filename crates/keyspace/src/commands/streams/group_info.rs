//! What `XINFO` says of groups and consumers.

use super::pending::{listed, owner_reply};
use super::{id_reply, map_reply};
use crate::commands::count;
use crate::meter::Meter;
use crate::value::{Consumer, ConsumerGroup, Pending, Skew, Stream, StreamId};
use resp::Reply;

/// One reply for each group or consumer.
fn each<'a, T: 'a>(
    named: impl Iterator<Item = (&'a [u8], &'a T)>,
    meter: &Meter,
    fields: impl Fn(&[u8], &T) -> Vec<(&'static str, Reply)>,
) -> Reply {
    let paid = named.take_while(|(name, _)| {
        meter.charge(2 * meter.prices().lookup()) && meter.charge_copy(name.len())
    });
    let described = paid.map(|(name, it)| {
        map_reply([("name", Reply::bulk(name))].into_iter().chain(fields(name, it)))
    });
    Reply::Array(described.collect())
}

fn progress(stream: &Stream, group: &ConsumerGroup) -> [(&'static str, Reply); 3] {
    let known = |number: Option<i64>| number.map_or(Reply::Nil, Reply::Integer);
    [
        ("last-delivered-id", id_reply(group.cursor.last_id)),
        ("entries-read", known(group.cursor.entries_read.map(|it| it as i64))),
        ("lag", known(stream.lag(group.cursor))),
    ]
}

pub fn groups(stream: &Stream, meter: &Meter) -> Reply {
    each(stream.groups(), meter, |_, group| {
        let sizes = [
            ("consumers", count(group.consumer_count())),
            ("pending", count(group.pending_count())),
        ];
        sizes.into_iter().chain(progress(stream, group)).collect()
    })
}

pub fn consumers(group: &ConsumerGroup, now: u64, meter: &Meter) -> Reply {
    let since = |date: u64| Reply::Integer(now.saturating_sub(date) as i64);
    each(group.consumers(), meter, |_, consumer| {
        vec![
            ("pending", count(consumer.pending_count())),
            ("idle", since(consumer.times.seen)),
            ("inactive", consumer.times.active.map_or(Reply::Integer(-1), since)),
        ]
    })
}

/// The groups of `XINFO STREAM FULL`, with the first `shown` pending entries of each and of each consumer.
pub fn in_full(stream: &Stream, skew: Skew, shown: usize, meter: &Meter) -> Reply {
    each(stream.groups(), meter, |_, group| {
        let pending = |consumer: Option<&[u8]>| {
            let row = |(id, it): (StreamId, &Pending)| {
                let owner = consumer.is_none().then(|| owner_reply(it));
                let numbers =
                    [skew.date(it.since), it.deliveries].map(|it| Reply::Integer(it as i64));
                Reply::Array([id_reply(id)].into_iter().chain(owner).chain(numbers).collect())
            };
            Reply::Array(
                listed(group, consumer, StreamId::MIN, meter).take(shown).map(row).collect(),
            )
        };
        let consumers = each(group.consumers(), meter, |name, consumer: &Consumer| {
            vec![
                ("seen-time", Reply::Integer(skew.date(consumer.times.seen) as i64)),
                (
                    "active-time",
                    Reply::Integer(consumer.times.active.map_or(-1, |it| skew.date(it) as i64)),
                ),
                ("pel-count", count(consumer.pending_count())),
                ("pending", pending(Some(name))),
            ]
        });
        let rest = [
            ("pel-count", count(group.pending_count())),
            ("nacked-count", count(group.ownerless_count())),
            ("pending", pending(None)),
            ("consumers", consumers),
        ];
        progress(stream, group).into_iter().chain(rest).collect()
    })
}
