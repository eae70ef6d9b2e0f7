//! `XINFO`.

use super::trimming::PAGE_ENTRIES;
use super::{id_reply, read, record_reply, records_reply};
use crate::access::Reader;
use crate::command::Outcome;
use crate::commands::args::{integer, is};
use crate::commands::count;
use crate::errors::{self, NO_SUCH_KEY, quote};
use crate::value::{Record, Stream, StreamId};
use bytes::Bytes;
use resp::Reply;

const HELP: [&str; 4] = [
    "XINFO <subcommand> [<arg> ...]. Subcommands are:",
    "STREAM key [FULL [COUNT count]]",
    "GROUPS key",
    "HELP",
];

/// The entries that `FULL` shows unless it is given a count.
const FULL_ENTRIES: usize = 10;

pub fn xinfo(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let verb = quote(&args[1]);
    let mut stream = |key| read(db, key)?.ok_or(NO_SUCH_KEY);
    match (verb.to_lowercase().as_str(), &args[2..]) {
        ("help", []) => Ok(Reply::Array(HELP.map(Reply::simple).into())),
        ("stream", [key, options @ ..]) => {
            let stream = stream(key)?;
            describe(db, stream, &verb, options)
        }
        ("groups", [key]) => stream(key).map(|_| Reply::Array(Vec::new())),
        ("consumers", [key, group]) => {
            stream(key)?;
            let (key, group) = (quote(key), quote(group));
            Err(Reply::error(format!(
                "NOGROUP No such consumer group '{group}' for key name '{key}'"
            )))
        }
        (known @ ("help" | "stream" | "groups" | "consumers"), _) => {
            Err(errors::arity(&format!("xinfo|{known}")))
        }
        _ => Err(Reply::error(format!("ERR unknown subcommand '{verb}'. Try XINFO HELP."))),
    }
}

fn describe(db: &Reader, stream: &Stream, verb: &str, options: &[Bytes]) -> Outcome {
    let shown = match options {
        [] => None,
        [full] if is(full, "full") => Some(FULL_ENTRIES),
        [full, name, number] if is(full, "full") && is(name, "count") => {
            Some(match integer(number)? {
                0 => usize::MAX,
                number => usize::try_from(number).unwrap_or(FULL_ENTRIES),
            })
        }
        _ => {
            return Err(Reply::error(format!(
                "ERR unknown subcommand or wrong number of arguments for '{verb}'. Try XINFO HELP."
            )));
        }
    };
    let (marks, pages) = (stream.marks(), stream.len().div_ceil(PAGE_ENTRIES));
    let first_id = stream.unmetered().next().map_or(StreamId::MIN, Record::id);
    let mut fields = vec![
        ("length", count(stream.len())),
        // There is no such tree here, but clients expect the fields.
        ("radix-tree-keys", count(pages)),
        ("radix-tree-nodes", count(pages + 1)),
        ("last-generated-id", id_reply(marks.last_id)),
        ("max-deleted-entry-id", id_reply(marks.last_deleted)),
        ("entries-added", Reply::Integer(marks.added as i64)),
        ("recorded-first-entry-id", id_reply(first_id)),
    ];
    let mut oldest = stream.ascending(StreamId::MIN, StreamId::MAX, db.meter);
    if let Some(shown) = shown {
        fields
            .extend([("entries", records_reply(oldest, shown)), ("groups", Reply::Array(vec![]))]);
    } else {
        let newest = stream.descending(StreamId::MIN, StreamId::MAX, db.meter).next();
        let ends = [("first-entry", oldest.next()), ("last-entry", newest)];
        fields.push(("groups", count(0)));
        fields.extend(ends.map(|(name, record)| (name, record.map_or(Reply::Nil, record_reply))));
    }
    Ok(Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect()))
}
