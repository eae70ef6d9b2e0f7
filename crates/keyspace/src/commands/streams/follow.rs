//! `XREAD`, with which a client follows streams.
//!
//! Nothing waits here. An `XREAD BLOCK` that finds nothing has a [`Resumption`], which its gateway
//! sends as a read of its own until that finds something. A [`Glimpse`] has the entries that it comes too late for.

use super::{has_groups, ids, read, record_reply, records_reply};
use crate::Meter;
use crate::access::Reader;
use crate::collections::position_of;
use crate::command::Outcome;
use crate::commands::args::{self, integer, is};
use crate::errors::{SYNTAX, WRONG_TYPE, error};
use crate::value::{Stream, StreamId};
use bytes::Bytes;
use cluster::Database;
use resp::Reply;
use std::borrow::Cow;
use std::time::Duration;

/// Marks a resumption. As in Redis, a reader that has waited passes over a key that has become
/// something other than a stream in the meantime.
const WAITED: &str = "wb.waited";

/// As in Redis, a reader that has waited gets at most this many entries of a stream, if it gave no count.
const WAITED_COUNT: usize = 1000;

/// `XREAD` and `XREADGROUP` have one syntax, but for a few words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Alone,
    Group,
}

#[derive(Default)]
pub struct Request<'a> {
    pub keys: &'a [Bytes],
    pub ids: &'a [Bytes],
    pub count: Option<usize>,
    pub block_millis: Option<u64>,
    has_waited: bool,
    /// The group and the consumer.
    pub member: Option<(&'a Bytes, &'a Bytes)>,
    /// How long an entry must have been pending to be taken over.
    pub claim_idle: Option<u64>,
    pub no_ack: bool,
}

impl<'a> Request<'a> {
    pub fn parse(args: &'a [Bytes], form: Form) -> Result<Request<'a>, Reply> {
        let (mut request, mut words) = (Request::default(), args[1..].iter());
        loop {
            match (args::value(&mut words)?, form) {
                (word, _) if is(word, "streams") && words.len() > 0 => break,
                (word, _) if is(word, "block") => {
                    request.block_millis = Some(millis(args::value(&mut words)?)?)
                }
                (word, _) if is(word, "count") => {
                    let number = integer(args::value(&mut words)?)?;
                    request.count = usize::try_from(number).ok().filter(|count| *count > 0);
                }
                (word, Form::Alone) if is(word, WAITED) => request.has_waited = true,
                (word, Form::Alone) if is(word, "group") || is(word, "noack") => {
                    return Err(NO_GROUPS);
                }
                (word, Form::Group) if is(word, "group") => {
                    request.member = Some((args::value(&mut words)?, args::value(&mut words)?));
                }
                (word, Form::Group) if is(word, "noack") => request.no_ack = true,
                (word, Form::Group) if is(word, "claim") => {
                    request.claim_idle = Some(idle(args::value(&mut words)?)?)
                }
                _ => return Err(SYNTAX),
            }
        }
        (request.keys, request.ids) = words.as_slice().split_at(words.len() / 2);
        match form {
            _ if request.keys.len() == request.ids.len() => Ok(request),
            Form::Alone => Err(error(
                "ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be \
                 specified.",
            )),
            Form::Group => Err(error(
                "ERR Unbalanced 'xreadgroup' list of streams: for each stream key an ID or '>' must be \
                 specified.",
            )),
        }
    }

    fn most_entries(&self) -> usize {
        self.count.unwrap_or(if self.has_waited { WAITED_COUNT } else { usize::MAX })
    }

    /// Each key's stream, and the id after which to read it.
    fn cursors<'d>(
        &self,
        db: &mut Reader<'d>,
    ) -> Result<Vec<(Option<&'d Stream>, StreamId)>, Reply> {
        let cursors = self.keys.iter().zip(self.ids).map(|(key, id)| {
            let stream = match read(db, key) {
                Err(error) if self.has_waited && error == WRONG_TYPE => None,
                found => found?,
            };
            match &id[..] {
                b"$" => Ok((stream, stream.map_or(StreamId::MIN, |it| it.marks().last_id))),
                b"+" if has_groups(db.meter) => {
                    let last = stream.and_then(|it| it.unmetered().next_back());
                    let newest = stream.map_or(StreamId::MIN, |it| it.marks().last_id);
                    Ok((stream, last.and_then(|it| it.id().previous()).unwrap_or(newest)))
                }
                b">" => Err(NO_GROUPS),
                id => Ok((stream, ids::exact(id)?)),
            }
        });
        cursors.collect()
    }
}

const NO_GROUPS: Reply = error("ERR streams have no consumer groups here; use XREAD with an ID");

const NEEDS_GROUP: Reply = error("ERR GROUP, NOACK and the > ID are only supported by XREADGROUP");

fn idle(arg: &[u8]) -> Result<u64, Reply> {
    let millis =
        integer(arg).or(Err(error("ERR min-idle-time is not an integer or out of range")))?;
    u64::try_from(millis).or(Err(error("ERR min-idle-time must be a positive integer")))
}

pub fn millis(arg: &[u8]) -> Result<u64, Reply> {
    let millis = integer(arg).or(Err(error("ERR timeout is not an integer or out of range")))?;
    u64::try_from(millis).or(Err(error("ERR timeout is negative")))
}

/// Where the keys begin. Half of the arguments from there on are keys.
pub fn first_key_at(args: &[Bytes], form: Form) -> Option<usize> {
    Request::parse(args, form).ok().map(|request| args.len() - 2 * request.keys.len())
}

/// Zero if it does not wait at all.
pub fn timeout(args: &[Bytes], form: Form) -> Result<Option<Duration>, Reply> {
    Ok(blocking_time(Request::parse(args, form)?.block_millis))
}

/// As [`timeout`], given what follows `BLOCK`.
pub fn blocking_time(millis: Option<u64>) -> Option<Duration> {
    let limited = millis.unwrap_or(0).min(crate::command::BLOCK_MILLIS_MAX);
    (millis != Some(0)).then(|| Duration::from_millis(limited))
}

pub fn xread(db: &mut Reader, args: &[Bytes]) -> Outcome {
    follow(db, args).map_err(|error| {
        if error == NO_GROUPS && has_groups(db.meter) { NEEDS_GROUP } else { error }
    })
}

fn follow(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let request = Request::parse(args, Form::Alone)?;
    let count = request.most_entries();
    let cursors = request.cursors(db)?;
    let found = request.keys.iter().zip(cursors).filter_map(|(key, (stream, after))| {
        let stream = stream.filter(|stream| stream.marks().last_id > after)?;
        let records =
            records_reply(stream.ascending(after.next()?, StreamId::MAX, db.meter), count);
        (records != Reply::Array(Vec::new())).then(|| (Reply::bulk(key), records))
    });
    let found: Vec<_> = found.collect();
    Ok(if found.is_empty() { Reply::NilArray } else { Reply::Keyed(found) })
}

/// How an `XREAD` that has found nothing goes on.
pub struct Resumption {
    /// A command that finds what comes later, on any replica: each `$` has become the id it stood for.
    pub args: Vec<Bytes>,
    /// Its qualified keys, as [`position_of`] hashes them, each with the id after which it reads.
    pub cursors: Vec<(u64, StreamId)>,
}

pub fn resumption(
    db: &mut Reader,
    database: Database,
    args: &[Bytes],
) -> Result<Resumption, Reply> {
    let request = Request::parse(args, Form::Alone)?;
    let count = request.count.unwrap_or(0).to_string();
    let words = ["xread", WAITED, "count", &count, "streams"].map(String::from).map(Bytes::from);
    let ids = Vec::from_iter(request.cursors(db)?.into_iter().map(|(_, id)| id));
    let texts = ids.iter().map(|id| id.to_string().into());
    let streams = request.keys.iter().map(|key| position_of(&database.qualify(key)));
    Ok(Resumption {
        args: words.into_iter().chain(request.keys.iter().cloned()).chain(texts).collect(),
        cursors: streams.zip(ids).collect(),
    })
}

/// The entries that a request added to a stream, as it left them. Redis answers blocked readers at that moment.
pub struct Glimpse {
    /// It is qualified by its database.
    key: Bytes,
    entries: Entries,
    /// The id of the entry that stood before them, if any did.
    previous: Option<StreamId>,
    /// The id of its last entry.
    pub newest: StreamId,
}

enum Entries {
    /// To share them would make the next `XADD` copy a whole block.
    Appended(Box<[u8]>),
    /// The request stored the stream whole, and its blocks are shared.
    All(Box<Stream>),
}

impl Glimpse {
    /// About what one takes beside its key and entries, with its keeper's lists.
    const OVERHEAD: usize = 256;

    /// See [`crate::Keyspace::glimpse`].
    pub(crate) fn of(db: &mut Reader, key: &Bytes, after: Option<StreamId>) -> Option<Glimpse> {
        let stream = read(db, Database::of_qualified(key).1).ok()??;
        let newest = stream.unmetered().next_back()?.id();
        let entries = match after {
            Some(after) if newest <= after => return None,
            Some(after) => Entries::Appended(stream.copy_above(after)),
            None => Entries::All(Box::new(stream.only_entries())),
        };
        let mut ids = stream.unmetered().rev().map(|it| it.id());
        let previous = after.and_then(|after| ids.find(|&id| id <= after));
        Some(Glimpse { key: key.clone(), entries, previous, newest })
    }

    /// As in [`Resumption::cursors`].
    pub fn stream(&self) -> u64 {
        position_of(&self.key)
    }

    /// The memory that it keeps once its stream is gone.
    pub fn bytes(&self) -> usize {
        let entries = match &self.entries {
            Entries::Appended(copy) => copy.len(),
            Entries::All(stream) => size_of::<Stream>() + stream.items().size(),
        };
        Glimpse::OVERHEAD + self.key.len() + entries
    }
}

/// Where a resumption reads on in one of its streams.
pub struct Bookmark<'a> {
    key: &'a Bytes,
    qualified: Cow<'a, [u8]>,
    first: StreamId,
    count: usize,
}

impl<'a> Bookmark<'a> {
    pub fn all_of(database: Database, args: &'a [Bytes]) -> Vec<Bookmark<'a>> {
        let request = Request::parse(args, Form::Alone).unwrap_or_default();
        let bookmark = |(key, id): (&'a Bytes, &Bytes)| {
            let (first, count) = (ids::exact(id).ok()?.next()?, request.most_entries());
            Some(Bookmark { key, qualified: database.qualify(key), first, count })
        };
        request.keys.iter().zip(request.ids).filter_map(bookmark).collect()
    }

    /// As in [`Resumption::cursors`].
    pub fn stream(&self) -> u64 {
        position_of(&self.qualified)
    }

    /// Whether its reader would have found something at the moment of the glimpse.
    pub fn finds_any_in(&self, glimpse: &Glimpse) -> bool {
        self.first <= glimpse.newest && *self.qualified == *glimpse.key
    }

    /// What its reader would have got then, unless the `present` reply has all of that. It has no more than the usual
    /// limit on work allows.
    pub fn reply_unless_in(&self, present: &Reply, glimpse: &Glimpse) -> Option<Reply> {
        // The reader would skip an earlier entry, whose own glimpse is forgotten or was taken in another shard.
        if glimpse.previous >= Some(self.first) {
            return None;
        }
        let stream = match &glimpse.entries {
            Entries::Appended(copy) => &Stream::of_copy(copy),
            Entries::All(stream) => stream,
        };
        let (key, count, meters) =
            (Reply::bulk(self.key), self.count, [(); 2].map(|()| Meter::default()));
        let [scanned, records] =
            meters.each_ref().map(|it| stream.ascending(self.first, StreamId::MAX, it));
        let streams = if let Reply::Keyed(streams) = present { &streams[..] } else { &[] };
        let mut found = streams.iter().filter(|it| it.0 == key).flat_map(|it| items_of(&it.1));
        // A stream that was made anew may have another entry under the same id.
        let has_all = scanned.take(count).all(|it| found.next() == Some(&record_reply(it)));
        (!has_all).then(|| Reply::Keyed(vec![(key, records_reply(records, count))]))
    }
}

fn items_of(reply: &Reply) -> &[Reply] {
    if let Reply::Array(items) = reply { items } else { &[] }
}
