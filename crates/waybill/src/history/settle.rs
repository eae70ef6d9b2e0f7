//! Puts items of the history back, or dismisses them, each only once.
//!
//! The write goes under a `WB.ONCE` id that names the record, and the shard notes that in its history. So an earlier
//! attempt shows in the search that comes first, and one that overlaps this is stopped by `WB.ONCE`.
//! The ledger is read before that search, so an entry that someone requeues meanwhile shows in one or the other.
//! The write says when that search was, and from level 4 the shard refuses it if the item has been requeued since.

use std::collections::{HashMap, HashSet};
use std::time::SystemTime;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use client::Client;
use host::history::{Find, Found, Query, Question, Removal, Settlements};
use resp::Reply;
use wire::{ONCE_WINDOW, Once, RecordName, Time};

use super::shards::Shards;
use crate::unclaimed::{self, NEWER_VALUE, Place};

/// So many writes are sent together.
const PIPELINE: usize = 100;

#[derive(Clone, Copy, PartialEq)]
pub enum Settlement {
    PutBack,
    Dismiss,
}

pub struct Settled {
    how: Settlement,
    pub now: usize,
    pub before: usize,
}

impl Settled {
    pub fn print(&self, is_json: bool) {
        let Settled { now, before, .. } = self;
        if is_json {
            return println!("{}", serde_json::json!({ "settled": now, "settled_before": before }));
        }
        println!(
            "{}: {now}.",
            if self.how == Settlement::PutBack { "Put back" } else { "Dismissed" }
        );
        if *before > 0 {
            println!("Left alone, since they were put back or dismissed before: {before}.");
        }
    }
}

pub struct Records {
    /// Oldest first.
    pub removals: Vec<Removal>,
    /// The ids of those that have been settled.
    pub settled: HashSet<u64>,
    /// The time up to which that is complete, if all shards can be told it.
    looked: Option<Time>,
}

/// The records with these ids. `scope` may narrow the search.
pub fn records(shards: &Shards, ids: &[u64], scope: Query) -> Result<Records> {
    let find = Find { ids: ids.into(), limit: u64::MAX, with_equals: true, ..Find::default() };
    let answers = shards.find(&Query { question: Some(Question::Find(find)), ..scope });
    let shortfalls = answers.shortfalls();
    ensure!(shortfalls.is_empty(), "{}", shortfalls.join("; "));
    let (settled, wanted) =
        (Settlements::among(answers.current()), HashSet::<&u64>::from_iter(ids));
    let removed = Found::lack_removed_shard(answers.current(), &shards.config);
    let unknown = answers.current().map(|it| it.settled_after).chain(removed).max();
    let mut removals = Vec::from_iter(answers.current().flat_map(|it| it.removals.clone()));
    removals.retain(|it| wanted.contains(&it.id));
    removals.sort_by_key(|it| (it.time, it.index, it.id));
    removals.dedup_by_key(|it| it.id);
    if let Some(Removal { id, .. }) = removals.first().filter(|it| Some(it.time) <= unknown) {
        bail!("the history no longer tells whether {id:016x} has been put back");
    }
    let looked = answers.current().map(|it| it.dates_put_backs.then_some(it.now)).min().flatten();
    Ok(Records { removals, settled, looked })
}

pub fn settle(shards: &Shards, ids: &[u64], scope: Query, how: Settlement) -> Result<Settled> {
    let began = SystemTime::now();
    let mut removals = records(shards, ids, scope.clone())?.removals;
    let found = HashSet::<u64>::from_iter(removals.iter().map(|it| it.id));
    if let Some(id) = ids.iter().find(|id| !found.contains(id)) {
        bail!("the history has no item with the id {id:016x}; nothing was changed");
    }
    let lacks_place = |it: &&Removal| how == Settlement::PutBack && it.put_back().is_none();
    if let Some(Removal { id, .. }) = removals.iter().find(lacks_place) {
        bail!("{id:016x} has no item, or was in a stream of leases; nothing was changed");
    }
    // The last to leave a list goes back first, so that they are in their old order.
    removals.reverse();
    removals.sort_by_key(|it| (it.database, it.key.clone()));
    let mut client = shards.client()?;
    let mut keys = Vec::new();
    for of_key in removals.chunk_by(|a, b| (a.database, &a.key) == (b.database, &b.key)) {
        client.call_ok(&["SELECT", &of_key[0].database.to_string()])?;
        keys.push((of_key, Ledger::read(&mut client, &of_key[0].key)?));
    }
    let after = removals.iter().map(|it| it.time.previous()).min().unwrap_or_default();
    let Records { settled, looked, .. } = records(shards, ids, Query { after, ..scope })?;
    let (mut now, mut blocked) = (0, Vec::new());
    // Nothing is written behind a write that has failed, so that another run keeps the order.
    client.call_ok(&["WB.WRITES", "STRICT"])?;
    for (of_key, mut ledger) in keys {
        client.call_ok(&["SELECT", &of_key[0].database.to_string()])?;
        let mut open = Vec::from_iter(of_key.iter().filter(|it| !settled.contains(&it.id)));
        if how == Settlement::PutBack {
            let places = Vec::from_iter(open.iter().map(|it| place(it)));
            let mut are_taken =
                unclaimed::are_taken(&mut client, &of_key[0].key, &places)?.into_iter();
            let left_out = open.extract_if(.., |_| are_taken.next() == Some(true));
            blocked.extend(left_out.map(|it| format!("{:016x}", it.id)));
        }
        for some in open.chunks(PIPELINE) {
            let is_fresh = began.elapsed().is_ok_and(|age| age < ONCE_WINDOW / 2);
            ensure!(is_fresh, "this takes too long to be safe; run it again for the rest");
            now += write(&mut client, some, (how, looked), &mut ledger)
                .context("not all were settled; it is safe to run this again")?;
        }
    }
    ensure!(
        blocked.is_empty(),
        "{now} went back, but not {}: {NEWER_VALUE}. It is safe to run this again",
        blocked.join(", ")
    );
    Ok(Settled { how, now, before: found.len() - now })
}

fn place(removal: &Removal) -> Place {
    match removal.put_back().as_deref() {
        Some([command, ..]) if command == "setnx" => Place::WholeKey,
        Some([command, _, name, _]) if command == "hsetnx" => Place::Field(name.clone()),
        _ => Place::Free,
    }
}

/// Returns how many it has settled. Someone else has taken the others off the ledger meanwhile.
fn write(
    client: &mut Client,
    removals: &[&Removal],
    (how, looked): (Settlement, Option<Time>),
    ledger: &mut Ledger,
) -> Result<usize> {
    let entries = Vec::from_iter(removals.iter().map(|it| ledger.take(it)));
    for (removal, &entry) in removals.iter().zip(&entries) {
        let Removal { id, time, index, .. } = **removal;
        let name = RecordName { id, time, index };
        let id = looked
            .map_or_else(|| Once::id_to_settle(name), |it| Once::id_to_settle_as_of(name, it));
        let once = ["WB.ONCE".into(), id.into()];
        client.queue(&[&once[..], &command(removal, how, entry)?].concat());
    }
    client.flush()?;
    removals.iter().zip(entries).try_fold(0, |count, (removal, entry)| match client.receive()? {
        Reply::Error(why) => bail!("{:016x}: {why}", removal.id),
        Reply::Integer(0) if entry.is_some() => Ok(count),
        _ => Ok(count + 1),
    })
}

/// An item that the ledger has too is settled there, so that nobody requeues it a second time.
fn command(removal: &Removal, how: Settlement, entry: Option<i64>) -> Result<Vec<Bytes>> {
    let (key, end) = (removal.key.clone(), if removal.is_from_left() { "LEFT" } else { "RIGHT" });
    Ok(match (how, entry.map(|id| Bytes::from(id.to_string()))) {
        (Settlement::PutBack, Some(id)) => vec!["WB.REQUEUE".into(), key, id, end.into()],
        (Settlement::PutBack, None) => removal.put_back().context("that record has no item")?,
        (Settlement::Dismiss, Some(id)) => vec!["WB.DROP".into(), key, id],
        // This write changes nothing, since no key's expiry is earlier.
        (Settlement::Dismiss, None) => vec!["PEXPIREAT".into(), key, "0".into(), "GT".into()],
    })
}

/// The ids of one key's entries in the ledger, by their items and the times of their pops.
struct Ledger(HashMap<(Bytes, u64), Vec<i64>>);

impl Ledger {
    fn read(client: &mut Client, key: &[u8]) -> Result<Ledger> {
        let mut ids = HashMap::<_, Vec<_>>::new();
        for unclaimed::Entry { id, job, popped_ms, .. } in unclaimed::entries(client, key)? {
            ids.entry((job, popped_ms)).or_default().push(id);
        }
        Ok(Ledger(ids))
    }

    fn take(&mut self, removal: &Removal) -> Option<i64> {
        self.0.get_mut(&(Bytes::copy_from_slice(removal.value()?), removal.unix_ms))?.pop()
    }
}
