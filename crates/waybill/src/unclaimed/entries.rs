//! Reads the ledgers, and shows their entries.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use client::Client;
use cluster::{Database, ShardId};
use host::history::{Found, Query, Question};
use resp::Reply;
use serde_json::{Value, json};

use super::settle::Place;
use crate::history::shards::Shards;

/// How many jobs to ask for at once. The node may send fewer.
const PAGE: &str = "1000";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct List {
    pub database: Database,
    pub key: Bytes,
}

impl List {
    pub fn of_qualified(key: &Bytes) -> List {
        let (database, plain) = Database::of_qualified(key);
        List { database, key: key.slice_ref(plain) }
    }

    pub fn describe(&self) -> String {
        let List { database, key } = self;
        let place =
            if database.is_undivided() { format!("  (--db {database})") } else { "".into() };
        format!("{}{place}", key.escape_ascii())
    }

    pub fn json(&self) -> Value {
        let mut object = json!({ "db": self.database.number() });
        add_bytes(&mut object, "key", &self.key);
        object
    }
}

pub fn select(client: &mut Client, database: Database) -> Result<()> {
    client.call_ok(&["SELECT", &database.to_string()]).map(drop)
}

pub struct Listing {
    /// The lists that have entries, with how many.
    pub lists: Vec<(List, u64)>,
    /// Why there may be more.
    pub problems: Vec<String>,
}

/// It covers the one database, or all that the user may see.
pub fn lists(shards: &Shards, only: Option<Database>) -> Listing {
    let answers = shards.ask_all(|shard| ledger_keys(shards, shard, only));
    let all = answers.current().flat_map(|it| &it.ledger_keys);
    let lists = BTreeMap::from_iter(all.map(|it| (List::of_qualified(&it.key), it.entries)));
    Listing { lists: lists.into_iter().collect(), problems: answers.shortfalls() }
}

/// All pages of one shard's answer.
fn ledger_keys(shards: &Shards, shard: ShardId, only: Option<Database>) -> Result<Found> {
    let page = |first| {
        let databases = Vec::from_iter(only.map(Database::number));
        let question = Some(Question::LedgerKeys(first));
        shards.ask(shard, &Query { question, databases, ..Query::default() })
    };
    let mut all = page(Vec::new())?;
    while let Some(last) = all.ledger_keys.last() {
        let next = page([&last.key[..], b"\0"].concat())?;
        all.is_behind |= next.is_behind;
        all.owned = all.owned.intersection(&next.owned);
        if next.ledger_keys.is_empty() {
            break;
        }
        all.ledger_keys.extend(next.ledger_keys);
    }
    Ok(all)
}

pub struct Entry {
    pub id: i64,
    pub job: Bytes,
    pub popped_ms: u64,
    /// Sorts a key's entries as they were popped. Empty until the cluster's upgrade is finished.
    pub order: Bytes,
    pub node: Bytes,
    pub state: Bytes,
    origin: Vec<Reply>,
}

/// All that the ledger has for one key of the client's database.
pub fn entries(client: &mut Client, list: &[u8]) -> Result<Vec<Entry>> {
    match read_entries(client, list, true) {
        Err(error) if error.to_string().starts_with("ERR wrong number") => {
            read_entries(client, list, false)
        }
        entries => entries,
    }
}

fn read_entries(client: &mut Client, list: &[u8], with_order: bool) -> Result<Vec<Entry>> {
    let mut entries = Vec::<Entry>::new();
    loop {
        let last_id = entries.last().map_or(0, |it| it.id).to_string();
        let mut command = vec![b"WB.UNCLAIMED", list, PAGE.as_bytes(), last_id.as_bytes()];
        command.extend(with_order.then_some(&b"WITHORDER"[..]));
        let page = client.call_ok(&command)?;
        if elements(&page)?.is_empty() {
            return Ok(entries);
        }
        for entry in elements(&page)? {
            entries.push(Entry::parse(entry)?);
        }
    }
}

impl Entry {
    /// Reads an element of the reply to `WB.UNCLAIMED key`.
    pub fn parse(entry: &Reply) -> Result<Entry> {
        use Reply::{Bulk, Integer};
        let (order, fields) = match elements(entry)? {
            [Bulk(order), fields @ ..] => (order.clone(), fields),
            fields => (Bytes::new(), fields),
        };
        let [Integer(id), Bulk(job), Integer(popped_ms), Bulk(node), Bulk(state), origin @ ..] =
            fields
        else {
            bail!("unexpected entry {entry:?}");
        };
        let [job, node, state] = [job, node, state].map(Bytes::clone);
        let (id, popped_ms, origin) = (*id, popped_ms.unsigned_abs(), origin.to_vec());
        Ok(Entry { id, job, popped_ms, order, node, state, origin })
    }

    pub fn place(&self) -> Place {
        match &self.origin[..] {
            [Reply::Bulk(kind)] if kind == "string" => Place::WholeKey,
            [Reply::Bulk(kind), Reply::Bulk(name)] if kind == "hash" => Place::Field(name.clone()),
            _ => Place::Free,
        }
    }

    pub fn heading() -> String {
        row(["id", "state", "popped at", "through"], "job")
    }

    pub fn popped(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.popped_ms)
    }

    pub fn describe(&self) -> String {
        let popped = humantime::format_rfc3339_seconds(self.popped()).to_string();
        let [state, node, job] =
            [&self.state, &self.node, &self.job].map(|it| it.escape_ascii().to_string());
        let place = self.detail().map(|(name, it)| format!("  ({name} {})", it.escape_ascii()));
        row([&self.id.to_string(), &state, &popped, &node], &(job + &place.unwrap_or_default()))
    }

    pub fn json(&self, list: &List) -> Value {
        let mut object = list.json();
        object["id"] = self.id.into();
        object["time"] = humantime::format_rfc3339_millis(self.popped()).to_string().into();
        object["ms"] = self.popped_ms.into();
        let kind =
            if let Some(Reply::Bulk(kind)) = self.origin.first() { kind } else { &b"list"[..] };
        let strings =
            [("state", &self.state[..]), ("node", &self.node), ("item", &self.job), ("type", kind)];
        for (name, bytes) in strings.into_iter().chain(self.detail()) {
            add_bytes(&mut object, name, bytes);
        }
        object
    }

    fn detail(&self) -> Option<(&'static str, &[u8])> {
        match &self.origin[..] {
            [Reply::Bulk(kind), Reply::Bulk(name)] if kind == "hash" => Some(("field", name)),
            [_, Reply::Bulk(score) | Reply::Double(score)] => Some(("score", score)),
            _ => None,
        }
    }
}

/// Bytes that are no text also get an exact form.
fn add_bytes(object: &mut Value, name: &str, bytes: &[u8]) {
    object[name] = String::from_utf8_lossy(bytes).into();
    if str::from_utf8(bytes).is_err() {
        object[format!("{name}_base64")] = BASE64_STANDARD.encode(bytes).into();
    }
}

fn row([id, state, popped, node]: [&str; 4], job: &str) -> String {
    format!("{id:>8}  {state:11}  {popped:20}  {node:12}  {job}")
}

fn elements(reply: &Reply) -> Result<&[Reply]> {
    match reply {
        Reply::Array(elements) => Ok(elements),
        _ => bail!("unexpected reply {reply:?}"),
    }
}
