//! A stream's consumer groups: how they are read from either server, and the commands that make them.

use bytes::Bytes;
use keyspace::{ConsumerGroup, LEASES, Skew, StreamId};
use resp::Reply;
use rustc_hash::{FxHashMap, FxHashSet};

use super::connection::{Connection, Result, array, bulk, fixed, integer, unexpected};
use super::read::parse_id;

const PAGE_ENTRIES: usize = 1000;

/// How many milliseconds apart a job's due dates may be. `WB.DEFER` takes a delay, so a copy is due
/// later by the time that its write took to arrive.
const DUE_SLACK: u64 = 10_000;

#[derive(Clone)]
pub struct Group {
    name: Bytes,
    last_id: Bytes,
    /// Redis 6 does not count them, and a later server may have lost count.
    entries_read: Option<i64>,
    consumers: Vec<Bytes>,
    pending: Vec<Pending>,
}

#[derive(Clone)]
struct Pending {
    id: Bytes,
    owner: Bytes,
    /// The Unix millisecond of its delivery, or `None` if it has been handed back. For a leased or
    /// delayed job this is when it is due, which may be in the future.
    date: Option<i64>,
    deliveries: i64,
}

/// The only times that count are the due dates of jobs.
impl PartialEq for Group {
    fn eq(&self, other: &Group) -> bool {
        fn facts(group: &Group) -> impl Iterator<Item = (&Bytes, &Bytes, i64)> {
            group.pending.iter().map(|it| (&it.id, &it.owner, it.deliveries))
        }
        let mut dates =
            self.pending.iter().zip(&other.pending).filter_map(|(a, b)| a.date.zip(b.date));
        (&self.name, &self.last_id, &self.consumers)
            == (&other.name, &other.last_id, &other.consumers)
            && facts(self).eq(facts(other))
            && (self.name != LEASES || dates.all(|(a, b)| a.abs_diff(b) <= DUE_SLACK))
    }
}

/// `None` if the stream or one of its groups goes meanwhile.
pub fn read(server: &mut Connection, key: &[u8]) -> Result<Option<Vec<Group>>> {
    let Some(described) = rows(server, &[b"XINFO", b"GROUPS", key])? else { return Ok(None) };
    let mut groups = Vec::new();
    for fields in described {
        let name = bulk(field(&fields, "name"))?;
        let Some(consumers) = rows(server, &[b"XINFO", b"CONSUMERS", key, &name])? else {
            return Ok(None);
        };
        let Some(pending) = read_pending(server, key, &name)? else { return Ok(None) };
        groups.push(Group {
            name,
            last_id: bulk(field(&fields, "last-delivered-id"))?,
            entries_read: integer(field(&fields, "entries-read")).ok(),
            consumers: consumers.iter().map(|it| bulk(field(it, "name"))).collect::<Result<_>>()?,
            pending,
        });
    }
    Ok(Some(groups))
}

fn read_pending(server: &mut Connection, key: &[u8], group: &[u8]) -> Result<Option<Vec<Pending>>> {
    let (mut all, mut next, count) = (Vec::<Pending>::new(), Some(0), PAGE_ENTRIES.to_string());
    let mut may_be_ahead = false;
    while let Some(first) = next.map(|id: u128| format!("{}-{}", id >> 64, id as u64)) {
        let request = [b"XPENDING", key, group, first.as_bytes(), b"+", count.as_bytes()];
        let Some(page) = rows(server, &request)? else { return Ok(None) };
        let (is_full, now) = (page.len() == PAGE_ENTRIES, server.time()?);
        for row in page {
            let [id, owner, idle, deliveries] = fixed(row)?;
            let (idle, deliveries) = (integer(idle)?, integer(deliveries)?);
            may_be_ahead |= idle == 0;
            let date = (idle >= 0).then(|| now - idle);
            all.push(Pending { id: bulk(id)?, owner: bulk(owner)?, date, deliveries });
        }
        let last = all.last().filter(|_| is_full).map(|it| parse_id(&it.id)).transpose()?;
        next = last.and_then(|id| id.checked_add(1));
    }
    if may_be_ahead && group == LEASES {
        return with_due_dates(server, key, all);
    }
    Ok(Some(all))
}

/// `XPENDING` shows any date in the future as an idle time of 0. Only `XINFO` tells the date itself.
fn with_due_dates(
    server: &mut Connection,
    key: &[u8],
    mut jobs: Vec<Pending>,
) -> Result<Option<Vec<Pending>>> {
    let count = jobs.len().to_string();
    let request = [b"XINFO", &b"STREAM"[..], key, b"FULL", b"COUNT", count.as_bytes()];
    let Some(stream) = rows(server, &request)? else { return Ok(None) };
    let groups = array(field(&Reply::Array(stream), "groups"))?;
    let mut dates = FxHashMap::default();
    for group in groups.iter().filter(|it| bulk(field(it, "name")).is_ok_and(|it| it == LEASES)) {
        for row in array(field(group, "pending"))? {
            let [id, _, date, _] = fixed(row)?;
            dates.insert(bulk(id)?, integer(date)?);
        }
    }
    for job in &mut jobs {
        job.date = job.date.map(|shown| dates.get(&job.id).copied().unwrap_or(shown));
    }
    Ok(Some(jobs))
}

fn rows(server: &mut Connection, request: &[&[u8]]) -> Result<Option<Vec<Reply>>> {
    server.send(request);
    match server.receive()? {
        Reply::Error(text)
            if ["NOGROUP", "WRONGTYPE", "ERR no such key"]
                .iter()
                .any(|it| text.starts_with(it)) =>
        {
            Ok(None)
        }
        error @ Reply::Error(_) => Err(unexpected(&error)),
        rows => array(rows).map(Some),
    }
}

/// Nil if there is no such field.
fn field(fields: &Reply, name: &str) -> Reply {
    let Reply::Array(fields) = fields else { return Reply::Nil };
    let found = fields.chunks_exact(2).find(|pair| pair[0] == Reply::bulk(name));
    found.map_or(Reply::Nil, |pair| pair[1].clone())
}

impl Group {
    /// That of a saved stream, which `has` some ids.
    pub fn of_saved(
        name: &[u8],
        group: &ConsumerGroup,
        skew: Skew,
        has: impl Fn(StreamId) -> bool,
    ) -> Group {
        let pending =
            group.pending_from(StreamId::MIN).filter(|it| has(it.0)).map(|(id, it)| Pending {
                id: id.to_string().into(),
                owner: Bytes::copy_from_slice(it.owner.as_deref().unwrap_or_default()),
                date: it.owner.as_ref().map(|_| skew.date(it.since) as i64),
                deliveries: it.deliveries as i64,
            });
        Group {
            name: Bytes::copy_from_slice(name),
            last_id: group.cursor.last_id.to_string().into(),
            entries_read: group.cursor.entries_read.map(|it| it as i64),
            consumers: group.consumers().map(|it| Bytes::copy_from_slice(it.0)).collect(),
            pending: pending.collect(),
        }
    }

    pub fn pending_ids(&self) -> impl Iterator<Item = &Bytes> {
        self.pending.iter().map(|it| &it.id)
    }

    /// Leaves out the pending ids whose entries have been deleted. They have nothing to deliver, and no command makes them.
    pub fn leave_out(&mut self, deleted: &FxHashSet<Bytes>) {
        self.pending.retain(|it| !deleted.contains(&it.id));
    }

    /// The steps that give this group to a stream which has its entries and marks.
    pub fn steps(&self) -> impl Iterator<Item = Step<'_>> {
        let parts = [Part::Cursor].into_iter().chain(self.consumers.iter().map(Part::Consumer));
        parts.chain(self.pending.iter().map(Part::Pending)).map(|part| Step { group: self, part })
    }
}

pub struct Step<'a> {
    group: &'a Group,
    part: Part<'a>,
}

enum Part<'a> {
    Cursor,
    Consumer(&'a Bytes),
    Pending(&'a Pending),
}

impl Step<'_> {
    /// Its commands for the stream `key`. `now` is Waybill's time, in Unix milliseconds.
    pub fn commands(self, key: &[u8], now: i64) -> Vec<Vec<Bytes>> {
        let line =
            |words: &[&[u8]]| Vec::from_iter(words.iter().map(|it| Bytes::copy_from_slice(it)));
        let digits = |number: i64| number.to_string().into_bytes();
        let Group { name, last_id, entries_read, .. } = self.group;
        match self.part {
            Part::Cursor => {
                let read = digits(entries_read.unwrap_or(-1));
                vec![line(&[b"XGROUP", b"CREATE", key, name, last_id, b"ENTRIESREAD", &read])]
            }
            Part::Consumer(it) => vec![line(&[b"XGROUP", b"CREATECONSUMER", key, name, it])],
            Part::Pending(Pending { id, owner, date, deliveries }) => {
                let mut claim = match date.map(|it| digits(it.max(0))) {
                    None => line(&[b"XNACK", key, name, b"FAIL", b"IDS", b"1", id]),
                    Some(date) => {
                        line(&[b"XCLAIM", key, name, owner, b"0", id, b"JUSTID", b"TIME", &date])
                    }
                };
                claim.extend(line(&[b"FORCE", b"RETRYCOUNT", &digits(*deliveries)]));
                // `XCLAIM` takes no date in the future.
                let due = date.filter(|&it| it > now && name == LEASES);
                let defer = (id.strip_suffix(b"-0").zip(due))
                    .map(|(token, due)| line(&[b"WB.DEFER", key, token, &digits(due - now)]));
                [claim].into_iter().chain(defer).collect()
            }
        }
    }
}
