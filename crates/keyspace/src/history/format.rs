//! How records are packed. Each frame begins with a tag, and an event shares the frames before it.
//!
//! ```text
//! ENVELOPE  time:8 unix_ms:8
//! CONTEXT   index:4 database:1 request:1 node command key is_move:1 [target]
//! LIST_ITEM item | ITEM origin:8 item | UNLISTED count:8 | FLUSHED | SETTLED id:8
//! ```
//!
//! A string follows its length, which has four bytes. The files are compressed, so the zeroes cost little.

use bytes::{Buf, BufMut};
use cluster::Database;
use timestamp::Time;

use super::{Event, Record, Request};
use crate::Origin;

const ENVELOPE: u8 = 0;
const CONTEXT: u8 = 1;
const LIST_ITEM: u8 = 2;
const ITEM: u8 = 3;
const UNLISTED: u8 = 4;
const FLUSHED: u8 = 5;
const SETTLED: u8 = 6;
/// This id stands for [`Event::StreamGone`]. Release 0.2.0 passes over it, and would stop reading at a new tag.
const STREAM_GONE: u64 = 0;

pub(super) fn put_envelope(time: Time, unix_ms: u64, out: &mut Vec<u8>) {
    put_number(ENVELOPE, time.nanos(), out);
    out.put_u64_le(unix_ms);
}

pub(super) fn put_context(record: &Record, out: &mut Vec<u8>) {
    out.push(CONTEXT);
    out.put_u32_le(record.index);
    out.extend([record.database.number(), record.request as u8]);
    [record.node, record.command, record.key].into_iter().for_each(|it| put_string(it, out));
    out.push(record.moved_to.is_some().into());
    record.moved_to.into_iter().for_each(|target| put_string(target, out));
}

#[inline]
pub(super) fn put_event(event: Event, out: &mut Vec<u8>) {
    match event {
        Event::Removed(Origin::List, _) => out.push(LIST_ITEM),
        Event::Removed(origin, _) => put_number(ITEM, origin.code(), out),
        Event::Unlisted(count) => put_number(UNLISTED, count, out),
        Event::Flushed => out.push(FLUSHED),
        Event::Settled(id) => put_number(SETTLED, id, out),
        Event::StreamGone => put_number(SETTLED, STREAM_GONE, out),
    }
    if let Event::Removed(_, item) = event {
        put_string(item, out);
    }
}

fn put_number(tag: u8, number: u64, out: &mut Vec<u8>) {
    out.push(tag);
    out.put_u64_le(number);
}

#[inline]
fn put_string(string: &[u8], out: &mut Vec<u8>) {
    out.put_u32_le(string.len() as u32);
    out.extend_from_slice(string);
}

/// The records in one series of some batches, oldest first.
pub fn records(mut packed: &[u8]) -> impl Iterator<Item = Record<'_>> {
    let mut shared = Record::default();
    std::iter::from_fn(move || {
        let event = get_event(&mut packed, &mut shared)?;
        let record = Record { event, ..shared };
        shared.index = shared.index.wrapping_add(1);
        Some(record)
    })
}

#[inline]
fn get_event<'a>(input: &mut &'a [u8], shared: &mut Record<'a>) -> Option<Event<'a>> {
    let number = |input: &mut &[u8]| input.try_get_u64_le().ok();
    loop {
        match input.try_get_u8().ok()? {
            ENVELOPE => {
                shared.time = Time::from_nanos(number(input)?);
                shared.unix_ms = number(input)?;
            }
            CONTEXT => get_context(input, shared)?,
            LIST_ITEM => return Some(Event::Removed(Origin::List, get_string(input)?)),
            ITEM => {
                return Some(Event::Removed(Origin::from_code(number(input)?), get_string(input)?));
            }
            UNLISTED => return number(input).map(Event::Unlisted),
            FLUSHED => return Some(Event::Flushed),
            SETTLED => {
                return number(input).map(|id| {
                    if id == STREAM_GONE { Event::StreamGone } else { Event::Settled(id) }
                });
            }
            _ => return None,
        }
    }
}

fn get_context<'a>(input: &mut &'a [u8], shared: &mut Record<'a>) -> Option<()> {
    shared.index = input.try_get_u32_le().ok()?;
    shared.database = Database::new(input.try_get_u8().ok()?)?;
    shared.request = *Request::ALL.get(usize::from(input.try_get_u8().ok()?))?;
    shared.node = get_string(input)?;
    shared.command = get_string(input)?;
    shared.key = get_string(input)?;
    shared.moved_to = if input.try_get_u8().ok()? == 0 { None } else { Some(get_string(input)?) };
    Some(())
}

#[inline]
fn get_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.try_get_u32_le().ok()? as usize;
    input.split_off(..length)
}
