//! A stream's consumer groups: how they are read from either server, and the commands that make them.

use bytes::Bytes;
use keyspace::{ConsumerGroup, StreamId};
use resp::Reply;
use rustc_hash::FxHashSet;

use super::connection::{Connection, Result, array, bulk, fixed, integer, unexpected};
use super::read::parse_id;

const PAGE_ENTRIES: usize = 1000;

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
    /// Negative if the entry has been handed back.
    idle: i64,
    deliveries: i64,
}

/// Times are left out, since they run on.
impl PartialEq for Group {
    fn eq(&self, other: &Group) -> bool {
        fn facts(group: &Group) -> impl Iterator<Item = (&Bytes, &Bytes, i64)> {
            group.pending.iter().map(|it| (&it.id, &it.owner, it.deliveries))
        }
        (&self.name, &self.last_id, &self.consumers)
            == (&other.name, &other.last_id, &other.consumers)
            && facts(self).eq(facts(other))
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
    while let Some(first) = next.map(|id: u128| format!("{}-{}", id >> 64, id as u64)) {
        let request = [b"XPENDING", key, group, first.as_bytes(), b"+", count.as_bytes()];
        let Some(page) = rows(server, &request)? else { return Ok(None) };
        let is_full = page.len() == PAGE_ENTRIES;
        for row in page {
            let [id, owner, idle, deliveries] = fixed(row)?;
            let (idle, deliveries) = (integer(idle)?, integer(deliveries)?);
            all.push(Pending { id: bulk(id)?, owner: bulk(owner)?, idle, deliveries });
        }
        let last = all.last().filter(|_| is_full).map(|it| parse_id(&it.id)).transpose()?;
        next = last.and_then(|id| id.checked_add(1));
    }
    Ok(Some(all))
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
    /// That of a saved stream, which `has` some ids. `now` is in Unix milliseconds.
    pub fn of_saved(
        name: &[u8],
        group: &ConsumerGroup,
        now: i64,
        has: impl Fn(StreamId) -> bool,
    ) -> Group {
        let pending =
            group.pending_from(StreamId::MIN).filter(|it| has(it.0)).map(|(id, it)| Pending {
                id: id.to_string().into(),
                owner: Bytes::copy_from_slice(it.owner.as_deref().unwrap_or_default()),
                idle: if it.owner.is_some() { (now - it.since as i64).max(0) } else { -1 },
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

    /// The commands that give the stream `key`, which has its entries and marks, this group.
    pub fn commands(&self, key: &[u8]) -> impl Iterator<Item = Vec<Bytes>> {
        let line =
            |words: &[&[u8]]| Vec::from_iter(words.iter().map(|it| Bytes::copy_from_slice(it)));
        let (name, read) = (&self.name[..], self.entries_read.unwrap_or(-1).to_string());
        let group = line(&[
            b"XGROUP",
            b"CREATE",
            key,
            name,
            &self.last_id,
            b"ENTRIESREAD",
            read.as_bytes(),
        ]);
        let consumers = self
            .consumers
            .iter()
            .map(move |it| line(&[b"XGROUP", b"CREATECONSUMER", key, name, it]));
        let pending = self.pending.iter().map(move |Pending { id, owner, idle, deliveries }| {
            let mut command = match idle {
                ..0 => line(&[b"XNACK", key, name, b"FAIL", b"IDS", b"1", id]),
                _ => line(&[
                    b"XCLAIM",
                    key,
                    name,
                    owner,
                    b"0",
                    id,
                    b"JUSTID",
                    b"IDLE",
                    idle.to_string().as_bytes(),
                ]),
            };
            command.extend(line(&[b"FORCE", b"RETRYCOUNT", deliveries.to_string().as_bytes()]));
            command
        });
        [group].into_iter().chain(consumers).chain(pending)
    }
}
