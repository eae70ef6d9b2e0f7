//! `XCLAIM` and `XAUTOCLAIM`, which give pending entries to another consumer, and `XNACK`, which gives them to none.

use super::consume::one_more;
use super::groups::{self, no_key_or_group};
use super::{Page, id_reply, ids, record_reply};
use crate::access::Writer;
use crate::command::Outcome;
use crate::commands::args::{at_least, integer, is};
use crate::commands::count;
use crate::errors::{SYNTAX, error, quote};
use crate::value::{ConsumerGroup, Pending, Stream, StreamId};
use bytes::Bytes;
use resp::Reply;

/// `XAUTOCLAIM` looks at up to this many pending entries for each that it may return.
const LOOKS_FOR_EACH: usize = 10;

fn number(arg: &[u8], what: &str, command: &str) -> Result<i64, Reply> {
    integer(arg).map_err(|_| Reply::error(format!("ERR Invalid {what} argument for {command}")))
}

/// What `XCLAIM` and `XAUTOCLAIM` have in common.
struct Claim<'a> {
    consumer: &'a [u8],
    least_idle: i64,
    now: u64,
    /// The date of delivery to record.
    since: u64,
    /// The count of deliveries to record, in place of one more.
    deliveries: Option<u64>,
    just_ids: bool,
}

impl<'a> Claim<'a> {
    fn new(args: &'a [Bytes], command: &str) -> Result<Claim<'a>, Reply> {
        let least_idle = number(&args[4], "min-idle-time", command)?;
        Ok(Claim {
            consumer: &args[3],
            least_idle,
            now: 0,
            since: 0,
            deliveries: None,
            just_ids: false,
        })
    }

    /// Call it once the stream has been found.
    fn read_clock(&mut self, db: &Writer, stream: &Stream) {
        self.now = stream.now(db.present());
        self.since = self.now;
    }

    fn allows(&self, pending: &Pending) -> bool {
        pending.owner.is_none() || self.now.saturating_sub(pending.since) as i64 >= self.least_idle
    }

    fn take(&self, group: &mut ConsumerGroup, id: StreamId, deliveries: u64) {
        let counted = if self.just_ids { deliveries } else { one_more(deliveries) };
        group.assign(id, Some(self.consumer), self.since, self.deliveries.unwrap_or(counted));
    }

    fn note_visit(&self, group: &mut ConsumerGroup, has_claimed: bool) {
        group.visit(self.consumer, |times| {
            (times.seen, times.active) =
                (self.now, has_claimed.then_some(self.now).or(times.active));
        });
    }
}

pub fn xclaim(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, name) = (db.place(&args[1])?, &args[2]);
    let (stream, _) =
        groups::find(db, place, name)?.ok_or_else(|| no_key_or_group(place.key, name, ""))?;
    let mut claim = Claim::new(args, "XCLAIM")?;
    claim.read_clock(db, stream);
    let ids = Vec::from_iter(args[5..].iter().map_while(|id| ids::exact(id).ok()));
    let (mut words, mut is_forced, mut last_id) =
        (args[5 + ids.len()..].iter(), false, StreamId::MIN);
    let now = claim.now;
    let past = |date: i64| u64::try_from(date).map_or(now, |date| date.min(now));
    while let Some(word) = words.next() {
        let option = quote(word).to_uppercase();
        let takes_value = words.len() > 0;
        let mut value =
            || number(words.next().expect("there is one"), &format!("{option} option"), "XCLAIM");
        match option.as_str() {
            "FORCE" => is_forced = true,
            "JUSTID" => claim.just_ids = true,
            "IDLE" if takes_value => claim.since = past((now as i64).wrapping_sub(value()?)),
            "TIME" if takes_value => {
                let skew = stream.skew(|| db.present().calendar);
                claim.since = u64::try_from(value()?).map_or(now, |it| skew.time(it).min(now));
            }
            "RETRYCOUNT" if takes_value => claim.deliveries = u64::try_from(value()?).ok(),
            "LASTID" if takes_value => last_id = ids::exact(words.next().expect("there is one"))?,
            _ => {
                return Err(Reply::error(format!(
                    "ERR Unrecognized XCLAIM option '{}'",
                    quote(word)
                )));
            }
        }
    }
    let each = ConsumerGroup::change_cost(name.len() + claim.consumer.len(), db.prices());
    db.meter().charge((ids.len() + 1).saturating_mul(each));
    let shown = |id| match claim.just_ids {
        true => stream.has(id, db.meter()).then(|| id_reply(id)),
        false => stream.find(id, db.meter()).map(record_reply),
    };
    let entries = Vec::from_iter(ids.into_iter().map(|id| (id, shown(id))));
    groups::edit(db, place, name, |group| {
        group.cursor.last_id = group.cursor.last_id.max(last_id);
        claim.note_visit(group, false);
        let mut claimed = Vec::new();
        for (id, entry) in entries {
            let deliveries = match group.pending(id) {
                Some(pending) => claim.allows(pending).then_some(pending.deliveries),
                None => is_forced.then_some(1),
            };
            match (entry, deliveries) {
                (None, _) => _ = group.forget(id),
                (Some(_), None) => {}
                (Some(entry), Some(deliveries)) => {
                    claim.take(group, id, deliveries);
                    claimed.push(entry);
                }
            }
        }
        claim.note_visit(group, !claimed.is_empty());
        Ok(Reply::Array(claimed))
    })
}

pub fn xautoclaim(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (mut claim, first) = (Claim::new(args, "XAUTOCLAIM")?, ids::first(&args[5])?);
    let (mut words, mut wanted) = (args[6..].iter(), 100);
    while let Some(word) = words.next() {
        const BAD_COUNT: &str = "ERR COUNT must be > 0";
        if is(word, "justid") {
            claim.just_ids = true;
        } else {
            wanted =
                at_least(words.next().filter(|_| is(word, "count")).ok_or(SYNTAX)?, 1, BAD_COUNT)?;
            if wanted > i64::MAX as usize / 16 {
                return Err(error(BAD_COUNT));
            }
        }
    }
    let (place, name) = (db.place(&args[1])?, &args[2]);
    let (stream, group) =
        groups::find(db, place, name)?.ok_or_else(|| no_key_or_group(place.key, name, ""))?;
    claim.read_clock(db, stream);
    let mut page = Page::new(db, name.len() + claim.consumer.len());
    page.begin(wanted, db);
    let (mut claimed, mut replies, mut deleted, mut next) = (vec![], vec![], vec![], StreamId::MIN);
    for (looks, (id, pending)) in group.pending_from(first).enumerate() {
        if looks == wanted * LOOKS_FOR_EACH || !page.has_room(db) {
            next = id;
            break;
        } else if !stream.has(id, db.meter()) {
            page.add(db);
            deleted.push(id);
        } else if claim.allows(pending) {
            page.add(db);
            claimed.push((id, pending.deliveries));
            let entry = (!claim.just_ids).then(|| stream.find(id, db.meter())).flatten();
            replies.push(entry.map_or_else(|| id_reply(id), record_reply));
        }
    }
    groups::edit(db, place, name, |group| {
        claim.note_visit(group, !claimed.is_empty());
        deleted.iter().for_each(|id| _ = group.forget(*id));
        claimed.into_iter().for_each(|(id, deliveries)| claim.take(group, id, deliveries));
        let deleted = deleted.into_iter().map(id_reply).collect();
        Ok(Reply::Array(vec![id_reply(next), Reply::Array(replies), Reply::Array(deleted)]))
    })
}

pub fn xnack(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let (place, name) = (db.place(&args[1])?, &args[2]);
    let (stream, _) =
        groups::find(db, place, name)?.ok_or_else(|| no_key_or_group(place.key, name, ""))?;
    let recount: fn(u64) -> u64 = match &args[3] {
        mode if is(mode, "silent") => |deliveries| deliveries.saturating_sub(1),
        mode if is(mode, "fail") => |deliveries| deliveries,
        mode if is(mode, "fatal") => |_| i64::MAX as u64,
        _ => return Err(error("ERR mode must be SILENT, FAIL, or FATAL")),
    };
    let (mut words, mut named, mut is_forced, mut stated) = (&args[4..], None, false, None);
    while let Some(word) = words.split_off_first() {
        if is(word, "force") {
            is_forced = true;
        } else if is(word, "ids")
            && let Some(length) = words.split_off_first()
        {
            const BAD_LENGTH: &str = "ERR numids must be a positive integer";
            let length = at_least(length, 1, BAD_LENGTH)?;
            i32::try_from(length).or(Err(error(BAD_LENGTH)))?;
            named = Some(
                words.split_off(..length).ok_or(error("ERR number of IDs doesn't match numids"))?,
            );
        } else if is(word, "retrycount")
            && let Some(number) = words.split_off_first()
        {
            let number = u64::try_from(integer(number)?);
            stated = Some(number.or(Err(error("ERR Invalid RETRYCOUNT value, must be >= 0")))?);
        } else {
            return Err(Reply::error(format!("ERR Unrecognized XNACK option '{}'", quote(word))));
        }
    }
    let ids = ids::all(named.ok_or(error("ERR syntax error, expected IDS keyword"))?)?;
    db.meter()
        .charge(ids.len().saturating_mul(ConsumerGroup::change_cost(name.len(), db.prices())));
    let ids =
        Vec::from_iter(ids.into_iter().map(|id| (id, is_forced && stream.has(id, db.meter()))));
    groups::edit(db, place, name, |group| {
        let hand_back = |&(id, may_be_new): &(StreamId, bool)| {
            let deliveries =
                group.pending(id).map(|it| it.deliveries).or(may_be_new.then_some(0))?;
            group.assign(id, None, 0, stated.unwrap_or(recount(deliveries)));
            Some(())
        };
        match ids.iter().filter_map(hand_back).count() {
            0 => Err(count(0)),
            handed_back => Ok(count(handed_back)),
        }
    })
}
