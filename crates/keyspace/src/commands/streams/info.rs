//! `XINFO`.

use super::groups::{no_group, no_such_form};
use super::trimming::PAGE_ENTRIES;
use super::{group_info, has_groups, id_reply, map_reply, read, record_reply, records_reply};
use crate::access::Reader;
use crate::command::Outcome;
use crate::commands::args::{integer, is};
use crate::commands::count;
use crate::errors::{self, NO_SUCH_KEY, quote};
use crate::value::{Stream, StreamId};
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

pub fn xinfo<'a>(db: &mut Reader<'a>, args: &[Bytes]) -> Outcome {
    let verb = quote(&args[1]);
    let stream = |db: &mut Reader<'a>, key: &Bytes| read(db, key)?.ok_or(NO_SUCH_KEY);
    match (verb.to_lowercase().as_str(), &args[2..]) {
        ("help", []) if has_groups(db.meter) => {
            let (known, help) = HELP.split_at(3);
            let lines = known.iter().chain(&["CONSUMERS key group"]).chain(help);
            Ok(Reply::Array(lines.map(|line| Reply::simple(line)).collect()))
        }
        ("help", []) => Ok(Reply::Array(HELP.map(Reply::simple).into())),
        ("stream", [key, options @ ..]) => {
            let stream = stream(db, key)?;
            describe(db, stream, &args[1], options)
        }
        ("groups", [key]) => Ok(group_info::groups(stream(db, key)?, db.meter)),
        ("consumers", [key, name]) => {
            let stream = stream(db, key)?;
            let group = stream.group(name).ok_or_else(|| no_group(key, name))?;
            Ok(group_info::consumers(group, stream.now(db.present()), db.meter))
        }
        (known @ ("help" | "stream" | "groups" | "consumers"), _) => {
            Err(errors::arity(&format!("xinfo|{known}")))
        }
        _ => Err(Reply::error(format!("ERR unknown subcommand '{verb}'. Try XINFO HELP."))),
    }
}

fn describe(db: &mut Reader, stream: &Stream, verb: &[u8], options: &[Bytes]) -> Outcome {
    let shown = match options {
        [] => None,
        [full] if is(full, "full") => Some(FULL_ENTRIES),
        [full, name, number] if is(full, "full") && is(name, "count") => {
            Some(match integer(number)? {
                0 => usize::MAX,
                number => usize::try_from(number).unwrap_or(FULL_ENTRIES),
            })
        }
        _ => return Err(no_such_form("XINFO", verb)),
    };
    let (marks, pages) = (stream.marks(), stream.len().div_ceil(PAGE_ENTRIES));
    let mut fields = vec![
        ("length", count(stream.len())),
        // There is no such tree here, but clients expect the fields.
        ("radix-tree-keys", count(pages)),
        ("radix-tree-nodes", count(pages + 1)),
        ("last-generated-id", id_reply(marks.last_id)),
        ("max-deleted-entry-id", id_reply(marks.last_deleted)),
        ("entries-added", Reply::Integer(marks.added as i64)),
        ("recorded-first-entry-id", id_reply(stream.first_id())),
    ];
    if has_groups(db.meter) {
        let (producers, settings) = (&stream.producers, stream.producers.settings);
        // Only a stream that remembers messages has a description that changes with time.
        let now = if producers.producer_count() > 0 { db.present().unix_millis() } else { 0 };
        let numbers = [
            ("idmp-duration", settings.seconds),
            ("idmp-maxsize", settings.most),
            ("pids-tracked", producers.producer_count() as u64),
            ("iids-tracked", producers.message_count(now) as u64),
            ("iids-added", settings.added),
            ("iids-duplicates", settings.duplicates),
        ];
        fields.extend(numbers.map(|(name, number)| (name, Reply::Integer(number as i64))));
    }
    let mut oldest = stream.ascending(StreamId::MIN, StreamId::MAX, db.meter);
    if let Some(shown) = shown {
        let skew = stream.skew(|| db.present().calendar);
        fields.extend([
            ("entries", records_reply(oldest, shown)),
            ("groups", group_info::in_full(stream, skew, shown, db.meter)),
        ]);
    } else {
        let newest = stream.descending(StreamId::MIN, StreamId::MAX, db.meter).next();
        let ends = [("first-entry", oldest.next()), ("last-entry", newest)];
        fields.push(("groups", count(stream.group_count())));
        fields.extend(ends.map(|(name, record)| (name, record.map_or(Reply::Nil, record_reply))));
    }
    Ok(map_reply(fields))
}
