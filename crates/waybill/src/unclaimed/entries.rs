//! Reads the ledgers, and shows their entries.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use client::Client;
use cluster::{Database, ShardId};
use host::history::{LedgerKey, Query, Question};
use level::Level;
use resp::Reply;
use serde_json::{Value, json};

use crate::history::shards::{Shards, each_of};

/// How many jobs to ask for at once. The node may send fewer.
const PAGE: &str = "1000";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct List {
    pub database: Database,
    pub key: Bytes,
}

impl List {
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

/// The shards whose lists can be named, and those that have turned out to be down.
pub struct Ledgers {
    up: Vec<ShardId>,
    pub down: Vec<ShardId>,
    /// Those that are up, and could not be asked for more lists than `WB.UNCLAIMED` names.
    unsearched: Vec<ShardId>,
}

impl Ledgers {
    pub fn new(shards: impl Iterator<Item = ShardId>) -> Ledgers {
        Ledgers { up: shards.collect(), down: Vec::new(), unsearched: Vec::new() }
    }

    /// The lists that have entries, with how many, in the one database or in all that the user may see.
    /// It fails if most shards seem down, since the node is then the one that is cut off.
    pub fn lists(
        &mut self,
        client: &mut Client,
        only: Option<Database>,
    ) -> Result<Vec<(List, i64)>> {
        let is_outage = |error: &anyhow::Error| error.to_string().starts_with("TRYAGAIN");
        if self.down.is_empty() {
            match lists(client, only, &["WB.UNCLAIMED"]) {
                Err(error) if is_outage(&error) && self.up.len() > 1 => {}
                all => return all,
            }
        }
        let (mut all, half) = (Vec::new(), (self.up.len() + self.down.len()) / 2);
        for shard in std::mem::take(&mut self.up) {
            match lists(client, only, &["WB.LEDGER", &shard.to_string()]) {
                Err(error) if is_outage(&error) && self.down.len() < half => self.down.push(shard),
                some => {
                    all.extend(some.with_context(|| format!("shard {shard}"))?);
                    self.up.push(shard);
                }
            }
        }
        all.sort();
        Ok(all)
    }

    /// Adds the lists past each shard's first, which `WB.UNCLAIMED` leaves out.
    pub fn complete(
        &mut self,
        shards: &Shards,
        only: Option<Database>,
        named: Vec<(List, i64)>,
    ) -> Vec<(List, i64)> {
        let mut all = BTreeMap::from_iter(named);
        for (&shard, found) in self.up.iter().zip(each_of(&self.up, |it| search(shards, it, only)))
        {
            match found {
                Ok(lists) => all.extend(lists),
                Err(_) => self.unsearched.push(shard),
            }
        }
        all.into_iter().collect()
    }

    /// Fails if a shard may have more lists than it has named among `named`.
    pub fn ensure_all_named(&self, client: &mut Client, named: &[(List, i64)]) -> Result<()> {
        let of_databases = named.chunk_by(|a, b| a.0.database == b.0.database);
        for database in of_databases.filter(|it| fills_a_listing(it)).map(|it| it[0].0.database) {
            for shard in &self.unsearched {
                let own = lists(client, Some(database), &["WB.LEDGER", &shard.to_string()])?;
                ensure!(
                    !fills_a_listing(&own),
                    "shard {shard} names only its first {} lists of database {database}, so jobs may be \
                     left out. Name a list, or settle some of these to see the next",
                    own.len()
                );
            }
        }
        Ok(())
    }
}

fn search(shards: &Shards, shard: ShardId, only: Option<Database>) -> Result<Vec<(List, i64)>> {
    let (mut lists, mut first) = (Vec::new(), Vec::new());
    loop {
        let databases = Vec::from_iter(only.map(Database::number));
        let question = Some(Question::LedgerKeys(first));
        let found = shards.ask(shard, &Query { question, databases, ..Query::default() })?;
        ensure!(!found.is_behind, "no replica is up to date");
        let Some(last) = found.ledger_keys.last() else { return Ok(lists) };
        first = [&last.key[..], b"\0"].concat();
        for LedgerKey { key, entries } in found.ledger_keys {
            let (database, plain) = Database::of_qualified(&key);
            lists.push((List { database, key: key.slice_ref(plain) }, entries as i64));
        }
    }
}

fn fills_a_listing(lists: &[(List, i64)]) -> bool {
    let limits = Level::OF_THIS_BUILD.limits();
    lists.len() >= limits.listing_keys()
        || lists.iter().map(|it| it.0.key.len()).sum::<usize>() >= limits.listing_bytes()
}

fn lists(
    client: &mut Client,
    only: Option<Database>,
    command: &[&str],
) -> Result<Vec<(List, i64)>> {
    let mut lists = Vec::new();
    for database in Database::all().filter(|&it| only.is_none_or(|only| it == only)) {
        let listing = match select(client, database).and_then(|()| client.call_ok(command)) {
            Err(error) if only.is_none() && error.to_string().starts_with("NOPERM") => continue,
            listing => listing?,
        };
        for entry in elements(&listing)? {
            let [Reply::Bulk(key), Reply::Integer(jobs)] = elements(entry)? else {
                bail!("unexpected entry {entry:?}");
            };
            lists.push((List { database, key: key.clone() }, *jobs));
        }
    }
    lists.sort();
    Ok(lists)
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
    use Reply::{Bulk, Integer};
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
            entries.push(Entry { id, job, popped_ms, order, node, state, origin });
        }
    }
}

impl Entry {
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
