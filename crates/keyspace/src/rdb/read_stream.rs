//! Reads a stream with its groups and producers, and checks all that the stream commands rely on.

use super::input::{Input, take};
use super::packs::listpack;
use crate::value::{ConsumerGroup, Cursor, Idempotence, Producers, Stream, StreamId, StreamMarks};
use bytes::{Buf, Bytes};
use level::Level;
use std::collections::BTreeMap;

/// The tags from which on a stream has each part.
pub(super) const WITH_COUNTS: u8 = 19;
const WITH_ACTIVE_TIMES: u8 = 21;
const WITH_PRODUCERS: u8 = 26;
pub(super) const WITH_HANDED_BACK: u8 = 27;

const IS_DELETED: i64 = 1;
pub(super) const SAME_FIELDS: i64 = 2;

fn id_of(mut bytes: Bytes) -> Option<StreamId> {
    (bytes.len() == 16).then(|| StreamId::new(bytes.get_u64(), bytes.get_u64()))
}

fn raw_id(input: &mut Input) -> Option<StreamId> {
    id_of(take(&mut input.rest, 16)?)
}

fn id(input: &mut Input) -> Option<StreamId> {
    Some(StreamId::new(input.number()?, input.number()?))
}

/// One that a command could have set.
fn counter(input: &mut Input) -> Option<u64> {
    input.number().filter(|it| i64::try_from(*it).is_ok())
}

fn date(input: &mut Input) -> Option<u64> {
    input.date()?.try_into().ok()
}

pub fn stream(input: &mut Input, tag: u8) -> Option<Stream> {
    let mut stream = Stream::default();
    input.each(|input| node(input, &mut stream))?;
    let (length, last_id) = (input.number()?, id(input)?);
    let mut marks = StreamMarks { last_id, last_deleted: StreamId::MIN, added: length };
    if tag >= WITH_COUNTS {
        (_, marks.last_deleted, marks.added) = (id(input)?, id(input)?, counter(input)?);
    }
    let fits = length == stream.len() as u64 && length <= marks.added;
    (fits && stream.marks().last_id.max(marks.last_deleted) <= last_id).then_some(())?;
    stream.set_marks(marks);
    input.each(|input| group(input, tag, &mut stream))?;
    if tag >= WITH_PRODUCERS {
        stream.producers = producers(input)?;
    }
    Some(stream)
}

/// See `stream_node` in `write`.
fn node(input: &mut Input, stream: &mut Stream) -> Option<()> {
    fn integer(elements: &mut &[Bytes]) -> Option<i64> {
        resp::parse_integer(elements.split_off_first()?)
    }
    let first = id_of(input.string()?)?;
    let elements = listpack(input.string()?, input.meter)?;
    let rest = &mut elements.get(2..)?;
    let count = integer(rest)?;
    let names = rest.split_off(..count.try_into().ok()?)?;
    integer(rest)?;
    while !rest.is_empty() {
        let (flags, millis, sequence) = (integer(rest)?, integer(rest)?, integer(rest)?);
        let strings: Vec<Bytes> = if flags & SAME_FIELDS != 0 {
            let values = rest.split_off(..names.len())?;
            names.iter().zip(values).flat_map(<[_; 2]>::from).cloned().collect()
        } else {
            let count = usize::try_from(integer(rest)?).ok()?;
            rest.split_off(..count.checked_mul(2)?)?.to_vec()
        };
        integer(rest)?;
        let id = StreamId::new(
            first.millis().wrapping_add_signed(millis),
            first.sequence().wrapping_add_signed(sequence),
        );
        strings.iter().all(|it| input.meter.charge(input.meter.copying(it.len()))).then_some(())?;
        if flags & IS_DELETED == 0 {
            (id > stream.marks().last_id && !strings.is_empty()).then_some(())?;
            stream.append(id, &strings);
        }
    }
    Some(())
}

fn group(input: &mut Input, tag: u8, stream: &mut Stream) -> Option<()> {
    let (name, last_id, meter) = (input.string()?, id(input)?, input.meter);
    let read = if tag >= WITH_COUNTS { input.number()? } else { u64::MAX };
    let pay = |bytes| {
        meter.charge(ConsumerGroup::change_cost(name.len() + bytes, meter.prices())).then_some(())
    };
    pay(0).filter(|()| stream.group(&name).is_none())?;
    let entries_read = Some(read).filter(|it| i64::try_from(*it).is_ok());
    stream.add_group(&name, Cursor { last_id, entries_read });
    let pending = input.each(|it| Some((raw_id(it)?, (date(it)?, counter(it)?))).zip(pay(0)))?;
    let mut ownerless = BTreeMap::from_iter(pending.iter().map(|&(entry, ())| entry));
    stream.edit_group(&name, |group| {
        input.each(|input| {
            let (consumer, seen) = (input.string()?, date(input)?);
            let active = if tag >= WITH_ACTIVE_TIMES { input.date()? } else { seen as i64 };
            // `write` gives the entries that were handed back to such a one.
            let owner = Some(&consumer[..]).filter(|it| !it.is_empty() || seen > 0);
            pay(consumer.len())?;
            if let Some(owner) = owner {
                group.visit(owner, |it| (it.seen, it.active) = (seen, active.try_into().ok()));
            }
            input.each(|input| {
                let (id, (since, deliveries)) = ownerless.remove_entry(&raw_id(input)?)?;
                pay(consumer.len()).map(|()| group.assign(id, owner, since, deliveries))
            })
        })?;
        for id in if tag >= WITH_HANDED_BACK { input.each(raw_id)? } else { Vec::new() } {
            let (since, deliveries) = ownerless.remove(&id)?;
            group.assign(id, None, since, deliveries);
        }
        ownerless.is_empty().then_some(())?;
        if meter.level().reaches(Level::THIRD) {
            // Those of one millisecond line up as they are listed, whoever owns them.
            for &((id, _), ()) in &pending {
                let entry = group.pending(id)?.clone();
                let owner = entry.owner.as_deref();
                pay(owner.map_or(0, <[u8]>::len))?;
                group.assign(id, owner, entry.since, entry.deliveries);
            }
        }
        Some(())
    })?
}

fn producers(input: &mut Input) -> Option<Producers> {
    let (mut producers, meter) = (Producers::default(), input.meter);
    let (seconds @ 1..=86_400, most @ 1..=10_000) = (input.number()?, input.number()?) else {
        return None;
    };
    producers.settings = Idempotence { seconds, most, ..Idempotence::default() };
    input.each(|input| {
        let producer = input.string()?;
        input.each(|input| {
            let (message, id) = (input.string()?, id(input)?);
            let cost = Producers::change_cost(producer.len() + message.len(), meter.prices());
            meter.charge(cost).then(|| producers.remember(&producer, &message, id))
        })
    })?;
    (producers.settings.added, producers.settings.duplicates) = (counter(input)?, counter(input)?);
    Some(producers)
}
