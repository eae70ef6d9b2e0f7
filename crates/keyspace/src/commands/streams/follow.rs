//! `XREAD`, with which a client follows streams.
//!
//! Nothing waits here. An `XREAD BLOCK` that finds nothing has a [`Resumption`], which its gateway
//! sends as a read of its own until that finds something.

use super::{ids, read, records_reply};
use crate::access::Reader;
use crate::collections::position_of;
use crate::command::Outcome;
use crate::commands::args::{self, integer, is};
use crate::errors::{SYNTAX, WRONG_TYPE, error};
use crate::value::{Stream, StreamId};
use bytes::Bytes;
use resp::Reply;
use std::time::Duration;

/// Marks a resumption. As in Redis, a reader that has waited passes over a key that has become
/// something other than a stream in the meantime.
const WAITED: &str = "wb.waited";

/// As in Redis, a reader that has waited gets at most this many entries of a stream, if it gave no count.
const WAITED_COUNT: usize = 1000;

struct Request<'a> {
    keys: &'a [Bytes],
    ids: &'a [Bytes],
    count: Option<usize>,
    block_millis: Option<u64>,
    has_waited: bool,
}

impl<'a> Request<'a> {
    fn parse(args: &'a [Bytes]) -> Result<Request<'a>, Reply> {
        let (mut count, mut block_millis, mut has_waited) = (None, None, false);
        let mut words = args[1..].iter();
        loop {
            match args::value(&mut words)? {
                word if is(word, "streams") && words.len() > 0 => break,
                word if is(word, "block") => block_millis = Some(millis(args::value(&mut words)?)?),
                word if is(word, "count") => {
                    let number = integer(args::value(&mut words)?)?;
                    count = usize::try_from(number).ok().filter(|count| *count > 0);
                }
                word if is(word, WAITED) => has_waited = true,
                word if is(word, "group") || is(word, "noack") => return Err(NO_GROUPS),
                _ => return Err(SYNTAX),
            }
        }
        let (keys, ids) = words.as_slice().split_at(words.len() / 2);
        if keys.len() != ids.len() {
            return Err(error(
                "ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be \
                 specified.",
            ));
        }
        Ok(Request { keys, ids, count, block_millis, has_waited })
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
                b">" => Err(NO_GROUPS),
                id => Ok((stream, ids::exact(id)?)),
            }
        });
        cursors.collect()
    }
}

const NO_GROUPS: Reply = error("ERR streams have no consumer groups here; use XREAD with an ID");

fn millis(arg: &[u8]) -> Result<u64, Reply> {
    let millis = integer(arg).or(Err(error("ERR timeout is not an integer or out of range")))?;
    u64::try_from(millis).or(Err(error("ERR timeout is negative")))
}

/// Where the keys begin. Half of the arguments from there on are keys.
pub fn first_key_at(args: &[Bytes]) -> Option<usize> {
    Request::parse(args).ok().map(|request| args.len() - 2 * request.keys.len())
}

/// Zero if it does not wait at all.
pub fn timeout(args: &[Bytes]) -> Result<Option<Duration>, Reply> {
    Ok(match Request::parse(args)?.block_millis {
        Some(0) => None,
        millis => {
            Some(Duration::from_millis(millis.unwrap_or(0).min(crate::command::BLOCK_MILLIS_MAX)))
        }
    })
}

pub fn xread(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let request = Request::parse(args)?;
    let count = request.count.unwrap_or(if request.has_waited { WAITED_COUNT } else { usize::MAX });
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
    /// Its keys, as [`crate::position_of`] hashes them.
    pub streams: Vec<u64>,
}

pub fn resumption(db: &mut Reader, args: &[Bytes]) -> Result<Resumption, Reply> {
    let request = Request::parse(args)?;
    let count = request.count.unwrap_or(0).to_string();
    let words = ["xread", WAITED, "count", &count, "streams"].map(String::from).map(Bytes::from);
    let ids = request.cursors(db)?.into_iter().map(|(_, id)| id.to_string().into());
    Ok(Resumption {
        args: words.into_iter().chain(request.keys.iter().cloned()).chain(ids).collect(),
        streams: request.keys.iter().map(|key| position_of(key)).collect(),
    })
}
