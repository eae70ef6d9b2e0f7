//! `XACK`, and the deletions that take groups into account.

use super::{current, edit, groups, ids};
use crate::access::Writer;
use crate::command::Outcome;
use crate::commands::args::{at_least, is};
use crate::commands::count;
use crate::errors::{SYNTAX, error};
use crate::value::{ConsumerGroup, Stream, StreamId, Type};
use bytes::Bytes;
use level::Prices;
use resp::Reply;

const UNKNOWN_ID: Reply = Reply::Integer(-1);
const DELETED: Reply = Reply::Integer(1);
const STILL_NEEDED: Reply = Reply::Integer(2);

/// What a deletion does about the groups that have not acknowledged its entry.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum References {
    /// The entry goes, and stays pending.
    #[default]
    Keep,
    /// It goes, and is no longer pending.
    Delete,
    /// It stays.
    Respect,
}

impl References {
    pub fn parse(word: &[u8]) -> Option<References> {
        let all = [
            ("keepref", References::Keep),
            ("delref", References::Delete),
            ("acked", References::Respect),
        ];
        all.into_iter().find(|(name, _)| is(word, name)).map(|(_, it)| it)
    }

    /// The work of dealing with one entry's references.
    pub fn cost(self, stream: &Stream, prices: Prices) -> usize {
        let groups = if self == References::Keep { 0 } else { stream.group_count() };
        groups * ConsumerGroup::change_cost(0, prices)
    }

    /// Returns whether the entry may go.
    fn release(self, stream: &mut Stream, id: StreamId) -> bool {
        if self == References::Delete {
            stream.forget_everywhere(id);
        }
        self != References::Respect || !stream.is_needed(id)
    }
}

pub fn xack(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, name) = (db.place(&args[1])?, &args[2]);
    groups::find(db, place, name)?.ok_or(count(0))?;
    let ids = ids::all(&args[3..])?;
    db.meter().charge(ids.len() * ConsumerGroup::change_cost(0, db.prices()));
    groups::edit(db, place, name, |group| {
        match ids.iter().filter(|id| group.forget(**id)).count() {
            0 => Err(count(0)),
            acknowledged => Ok(count(acknowledged)),
        }
    })
}

fn parse(mut words: &[Bytes]) -> Result<(References, &[Bytes]), Reply> {
    let (mut references, mut ids) = (None, None);
    while let Some(word) = words.split_off_first() {
        if references.is_none()
            && let Some(named) = References::parse(word)
        {
            references = Some(named);
            continue;
        }
        let length = words.split_off_first().filter(|_| is(word, "ids")).ok_or(SYNTAX)?;
        let length = at_least(length, 1, "ERR Number of IDs must be a positive integer")?;
        let too_few = error("ERR The `numids` parameter must match the number of arguments");
        ids = Some(words.split_off(..length).ok_or(too_few)?);
    }
    Ok((references.unwrap_or_default(), ids.ok_or(error("ERR IDS option is required"))?))
}

pub fn xackdel(db: &mut Writer, args: &[Bytes]) -> Outcome {
    delete(db, &args[1], Some(&args[2]), &args[3..])
}

pub fn xdelex(db: &mut Writer, args: &[Bytes]) -> Outcome {
    delete(db, &args[1], None, &args[2..])
}

/// With a group, only the entries that it acknowledges are deleted.
fn delete(db: &mut Writer, key: &[u8], group: Option<&[u8]>, options: &[Bytes]) -> Outcome {
    let (place, prices) = (db.place(key)?, db.prices());
    let stream = current(db, place)?;
    let (references, named) = parse(options)?;
    let stream = stream.filter(|stream| group.is_none_or(|name| stream.group(name).is_some()));
    let stream = stream.ok_or_else(|| Reply::Array(vec![UNKNOWN_ID; named.len()]))?;
    let ids = ids::all(named)?;
    let acknowledging = group.map_or(0, |name| ConsumerGroup::change_cost(name.len(), prices));
    let each = stream.deletion_cost(prices) + references.cost(stream, prices) + acknowledging;
    db.meter().charge(ids.len().saturating_mul(each));
    edit(db, place, |stream| {
        let before = (stream.len(), stream.weight());
        let delete = |&id: &StreamId| {
            if group.is_some_and(|name| stream.edit_group(name, |it| it.forget(id)) != Some(true)) {
                UNKNOWN_ID
            } else if !references.release(stream, id) {
                STILL_NEEDED
            } else if stream.delete(id) || group.is_some() {
                DELETED
            } else {
                UNKNOWN_ID
            }
        };
        let reply = Reply::Array(ids.iter().map(delete).collect());
        if (stream.len(), stream.weight()) == before { Err(reply) } else { Ok(reply) }
    })
}
