//! The record, boiled down to numbered operations, versions and items for the judge.

mod interpret;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
pub use history::Outcome;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::keys::Keys;
use crate::record::{
    self, Answer, Ask, Entry, Final, Holdup, Micros, Mode, Plot, SECOND, Story, Tie, Via, Window,
};

/// An index into [`History::ops`].
pub type OpId = usize;
/// An index into [`History::keys`].
pub type KeyId = usize;
/// An index into [`History::items`].
pub type ItemId = usize;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Read,
    /// Raises counters, adds to a log, or both.
    Raise,
    Push,
    Pop,
    Move,
    /// `LREM` of a moved item.
    Finish,
}

/// This leaves the network 150 ms of the time for which an error waits for the rest of its pipeline.
pub const BRIEF_DRIP: Micros = 100 * crate::record::MILLISECOND;

/// A command, a whole transaction, or all the attempts under one `WB.ONCE` id.
#[derive(Clone, Debug)]
pub struct Op {
    pub kind: Kind,
    /// A transaction that `WATCH` called off counts as refused.
    pub outcome: Outcome,
    pub client: u32,
    pub node: u32,
    pub tie: Tie,
    pub mode: Mode,
    pub via: Via,
    pub is_dripped: bool,
    /// Its pipeline was dripped, but is known to have left within [`BRIEF_DRIP`].
    pub has_dripped_briefly: bool,
    /// Its line in the record. With the client, that also names its pipeline.
    pub line: u32,
    pub opened: Micros,
    pub sent: Micros,
    pub answered: Micros,
    pub verb: &'static str,
    /// The first key that it names.
    pub key: KeyId,
    /// The version that it read or made of that key, or the number of items that it took.
    pub value: u32,
    /// The item that it pushed, logged or finished.
    pub item: Option<u32>,
    /// The most items that it may take.
    pub most: u8,
    /// How long it may block, or zero.
    pub timeout_micros: u32,
    pub is_alone: bool,
    pub is_once: bool,
    pub got_no_reply: bool,
    /// Its error says that it was refused only because of an earlier command of its connection.
    pub is_behind_failure: bool,
    /// It got `OOM`, or the error that a possible retry gets in its place behind one.
    pub lacked_room: bool,
    /// Its reply certainly came this long after it was sent. Zero if the wait was short.
    pub least_wait: Micros,
}

/// A long silence of a node that owed the answer to a write.
pub struct Wait {
    pub node: u32,
    pub mode: Mode,
    /// The call whose reply was next, and its line in the record.
    pub call: record::Call,
    pub line: u32,
    pub from: Micros,
    pub until: Micros,
    /// From the sending to the answer of each other write across shards that named one of its keys, and was older or ran.
    pub rivals: Vec<Range<Micros>>,
}

fn rivals_of(batch: &record::Batch, peers: &[record::Batch]) -> Vec<Range<Micros>> {
    let keys = |call: &record::Call| {
        let commands = call.0.commands();
        let keys =
            commands.iter().filter_map(|it| history::Command::parse(it)).flat_map(|it| it.keys);
        BTreeSet::from_iter(keys.map(String::from))
    };
    let own = BTreeSet::from_iter(batch.calls.iter().flat_map(keys));
    let competes = |call: &&record::Call| {
        let keys = keys(call);
        !call.0.writes().is_empty() && keys.len() > 1 && !keys.is_disjoint(&own)
    };
    let others = peers.iter().filter(|it| !std::ptr::eq(*it, batch));
    let mut rivals = Vec::new();
    for other in others {
        // A younger write that never ran may only have been stuck in the same way.
        let had_turn = |call: &&record::Call| {
            other.sent <= batch.sent || call.1.is_success() || call.1.code() == Some("ERR")
        };
        let calls = other.calls.iter().filter(competes).filter(had_turn);
        rivals.extend(calls.map(|call| other.sent..call.2));
    }
    rivals.sort_by_key(|it| it.start);
    rivals
}

/// An operation's read or write of one version of a counter or a log.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    pub op: OpId,
    pub version: u32,
    pub writes: bool,
}

#[derive(Default)]
pub struct Key {
    pub name: String,
    pub slot: u16,
    pub accesses: Vec<Access>,
    /// Every operation that tried to raise it.
    pub raises: Vec<OpId>,
    pub end: Option<Final>,
}

#[derive(Default)]
pub struct Item {
    pub name: String,
    pub added_by: Option<OpId>,
    /// The list to which it was added.
    pub key: KeyId,
    pub finished_by: Option<OpId>,
    /// The lists that hold it at the end, and its places in them.
    pub listed: Vec<(KeyId, u32)>,
    /// Its ledger entries at the end, and whether each says "undelivered".
    pub unclaimed: Vec<bool>,
    /// When the last listing that called it "undelivered" was sent.
    pub undelivered_at: Option<Micros>,
}

/// Things that are wrong on their face, found while reading.
#[derive(Clone, Copy, PartialEq)]
pub enum Oddity {
    /// A reply of the wrong shape, or an error that the contract does not allow.
    Reply,
    /// Twins that differ, or a transaction that ran although its watched key had changed.
    Transaction,
    Once,
    /// A key that was set, and is gone without a `DEL` or an expiry.
    Vanished,
    /// An id in a ledger that named two items.
    Ledger,
    Incident,
}

#[derive(Default)]
pub struct History {
    /// Each client's are in the order sent.
    pub ops: Vec<Op>,
    pub keys: Vec<Key>,
    pub items: Vec<Item>,
    /// Each item that a pop or a move returned; for each client in the order returned.
    pub takes: Vec<(OpId, ItemId)>,
    /// Each story, and its line in the record.
    pub stories: Vec<(Story, u32)>,
    /// The item that each id in each queue's ledger was seen to name.
    pub ledger_entries: FxHashMap<(KeyId, i64), ItemId>,
    /// Names and regions.
    pub nodes: Vec<(String, String)>,
    pub layout: Option<Keys>,
    pub knows_faults: bool,
    pub faults: Vec<Window>,
    pub waits: Vec<Wait>,
    /// By node.
    pub holdups: FxHashMap<String, Vec<Holdup>>,
    /// The slots that anyone has asked to move, so far.
    pub moved: cluster::SlotSet,
    /// The shards that they were to leave or enter.
    moving_shards: FxHashSet<usize>,
    pub arrivals: usize,
    pub notes: Vec<String>,
    pub oddities: Vec<(Oddity, String)>,
    pub clients: u32,
    pub recorders: usize,
    pub began: Micros,
    pub ended: Micros,
    /// How many of each were checked while reading.
    pub twins_compared: usize,
    pub watches_passed: usize,
    pub once_repeats: usize,
    pub direct_calls: usize,
    pub final_reads: usize,
    key_ids: FxHashMap<String, KeyId>,
    item_ids: FxHashMap<String, ItemId>,
    /// The current recorder's first client and first node.
    offsets: (u32, u32),
    memory: interpret::Memory,
}

impl Op {
    pub fn is_done(&self) -> bool {
        self.outcome == Outcome::Done
    }

    pub fn writes(&self) -> bool {
        self.kind != Kind::Read
    }

    /// A pop or a move that has found nothing to take, which a node may answer as a read.
    pub fn is_idle(&self) -> bool {
        matches!(self.kind, Kind::Pop | Kind::Move) && self.is_done() && self.value == 0
    }

    pub fn shares_pipeline_with(&self, other: &Op) -> bool {
        (self.client, self.line) == (other.client, other.line)
    }

    pub fn connection(&self) -> (u32, u32, Micros) {
        (self.client, self.node, self.opened)
    }
}

impl History {
    pub fn read(paths: &[PathBuf]) -> Result<History> {
        let mut history = History::default();
        for path in paths {
            record::read(path, |entry, line| history.add(entry, line))?;
        }
        Ok(history)
    }

    pub fn add(&mut self, entry: Entry, line: u32) -> Result<()> {
        match entry {
            Entry::Header(header) => {
                let layout = self.layout.get_or_insert_with(|| header.keys.clone());
                ensure!(*layout == header.keys, "this record is of another run, {:?}", header.keys);
                self.offsets = (self.clients, self.nodes.len() as u32);
                self.nodes.extend(header.nodes);
                self.knows_faults |= header.knows_faults;
                self.recorders += 1;
            }
            Entry::Batch(mut batch) => {
                batch.client += self.offsets.0;
                batch.node += self.offsets.1;
                self.nodes.get(batch.node as usize).context("no header lists this node")?;
                self.include(&batch, line, &[]);
                self.interpret(&batch, line)?;
            }
            Entry::Story(mut story) => {
                for batch in &mut story.batches {
                    batch.client += self.offsets.0;
                    batch.node += self.offsets.1;
                    self.nodes.get(batch.node as usize).context("no header lists this node")?;
                }
                let peers = if story.plot == Plot::Across { &story.batches[..] } else { &[] };
                story.batches.iter().for_each(|batch| self.include(batch, line, peers));
                self.stories.push((story, line));
            }
            Entry::Fault(window) => self.faults.push(window),
            Entry::Holdup(it) => self.holdups.entry(it.node.clone()).or_default().push(it),
            Entry::Move(it) => {
                self.moved = self.moved.union(&it.slots.parse()?);
                self.moving_shards.extend([it.from, it.to]);
            }
            Entry::Arrival { .. } => self.arrivals += 1,
            Entry::Final(end) => self.add_final(end),
            Entry::Incident(text) => self.oddities.push((Oddity::Incident, text)),
            Entry::Note(text) if !self.notes.contains(&text) => self.notes.push(text),
            Entry::Note(_) => {}
        }
        Ok(())
    }

    /// Notes its waits, and widens the run's time and its count of clients. The keys of its `peers` span shards.
    fn include(&mut self, batch: &record::Batch, line: u32, peers: &[record::Batch]) {
        for &record::Silence { call, flushed, from, until } in &batch.silences {
            // A read holds up the replies of the writes behind it. After anything else they have not been taken up.
            let rest = batch.calls.get(call..).unwrap_or_default();
            let next = rest.iter().find(|it| !matches!(it.0, Ask::Read(_)));
            if next.is_some_and(|it| !it.0.writes().is_empty()) {
                // A failure ahead gives it no more time, unless that call held it up.
                let gives_time = |it: &&record::Call| {
                    !matches!(it.1.code(), Some("TRYAGAIN" | "UNKNOWN"))
                        || it.0.timeout().is_some()
                        || it.0.writes().is_empty() && !matches!(it.0, Ask::Read(_))
                };
                let last_reply = batch.calls[..call].iter().rfind(gives_time);
                let from = from.min(last_reply.map_or(flushed, |it| it.2.max(flushed)));
                let (node, mode, call) = (batch.node, batch.mode, rest[0].clone());
                let rivals = rivals_of(batch, peers);
                self.waits.push(Wait { node, mode, call, line, from, until, rivals });
            }
        }
        self.clients = self.clients.max(batch.client + 1);
        self.began = if self.ended == 0 { batch.sent } else { self.began.min(batch.sent) };
        self.ended = self.ended.max(batch.calls.last().map_or(0, |call| call.2));
    }

    fn add_final(&mut self, end: Final) {
        let key = self.key_id(&end.key);
        self.final_reads += 1;
        if let Some(first) = &self.keys[key].end {
            if (&first.got, &first.unclaimed) != (&end.got, &end.unclaimed) {
                let text = format!("{} and {} disagree on {}", first.node, end.node, end.key);
                self.oddities.push((Oddity::Incident, text));
            }
            return;
        }
        if let Answer::List(items) = &end.got {
            for (item, place) in items.iter().zip(0..) {
                let item = self.item_id(if let Answer::Text(name) = item { name } else { "?" });
                self.items[item].listed.push((key, place));
            }
        }
        for (name, is_undelivered) in &end.unclaimed {
            let item = self.item_id(name);
            self.items[item].unclaimed.push(*is_undelivered);
        }
        self.keys[key].end = Some(end);
    }

    fn key_id(&mut self, name: &str) -> KeyId {
        if let Some(&id) = self.key_ids.get(name) {
            return id;
        }
        let slot = cluster::slot_of(name.as_bytes());
        self.keys.push(Key { name: name.to_owned(), slot, ..Key::default() });
        self.key_ids.insert(name.to_owned(), self.keys.len() - 1);
        self.keys.len() - 1
    }

    fn item_id(&mut self, name: &str) -> ItemId {
        if let Some(&id) = self.item_ids.get(name) {
            return id;
        }
        // A damaged value can be long.
        self.items.push(Item { name: name.chars().take(60).collect(), ..Item::default() });
        self.item_ids.insert(name.to_owned(), self.items.len() - 1);
        self.items.len() - 1
    }

    pub fn shards(&self) -> usize {
        self.layout.as_ref().map_or(1, |layout| layout.shards)
    }

    pub fn shard(&self, op: &Op) -> usize {
        self.shard_of(self.keys[op.key].slot)
    }

    pub fn may_be_in(&self, op: &Op, shard: usize) -> bool {
        let has_moved = self.moved.contains(self.keys[op.key].slot);
        self.shard(op) == shard || has_moved && self.moving_shards.contains(&shard)
    }

    /// Two slots have the same number only if they have certainly been in one shard all along. So a
    /// slot that may have moved counts as a shard of its own.
    fn shard_of(&self, slot: u16) -> usize {
        match self.moved.contains(slot) {
            true => self.shards() + usize::from(slot),
            false => cluster::shard_of(slot, self.shards()).0,
        }
    }

    pub fn node(&self, op: &Op) -> &String {
        &self.nodes[op.node as usize].0
    }

    pub fn region(&self, op: &Op) -> &String {
        &self.nodes[op.node as usize].1
    }

    pub fn regions(&self) -> Vec<&String> {
        let mut regions = Vec::new();
        for (_, region) in &self.nodes {
            if !regions.contains(&region) {
                regions.push(region);
            }
        }
        regions
    }

    /// Seconds into the run.
    pub fn seconds(&self, time: Micros) -> f64 {
        (time as f64 - self.began as f64) / SECOND as f64
    }

    pub fn describe(&self, op: OpId) -> String {
        let op = &self.ops[op];
        let result = match op.outcome {
            Outcome::Done => op.value.to_string(),
            outcome => format!("{outcome:?}").to_lowercase(),
        };
        let once = if op.is_once { "WB.ONCE " } else { "" };
        format!(
            "[{once}{} {} -> {result}; client {} at {}, {:.3}-{:.3} s, line {}]",
            op.verb,
            self.keys[op.key].name,
            op.client,
            self.node(op),
            self.seconds(op.sent),
            self.seconds(op.answered),
            op.line
        )
    }
}
