//! The record of a run: one JSON [`Entry`] on each line, in words that a person can read.
//!
//! It holds commands and replies, not conclusions, so a record can be judged again by a later judge.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
pub use history::{Answer, Ask};
use resp::Reply;
use serde::{Deserialize, Serialize};

use crate::keys::{self, Keys};

/// Microseconds since the Unix epoch.
pub type Micros = u64;
pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1000 * MILLISECOND;
/// How long the clients that send `WB.HOLD` let their writes wait.
pub const HOLD: Micros = 40 * SECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Opens one recorder's batches. Their client and node numbers are its own.
    Header(Header),
    Batch(Batch),
    Story(Story),
    Fault(Window),
    Holdup(Holdup),
    /// It is recorded before it is asked for, and may then fail.
    Move(Move),
    /// A slot with keys was seen in another shard than before.
    Arrival {
        slot: u16,
        shard: usize,
    },
    /// A key as one node showed it, once the clients and the faults had stopped.
    Final(Final),
    /// The cluster did not recover, or a node stopped by itself or reported damage.
    Incident(String),
    /// Something for the reader of the report, such as a fault that had to be skipped.
    Note(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub keys: Keys,
    /// Names and regions.
    pub nodes: Vec<(String, String)>,
    /// Whether the record lists every fault, so that one which lists none is of a calm run.
    pub knows_faults: bool,
}

/// One pipeline on one connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub client: u32,
    pub node: u32,
    pub tie: Tie,
    pub mode: Mode,
    pub via: Via,
    /// Whether it left the client in pieces, with pauses between them.
    #[serde(default)]
    pub is_dripped: bool,
    /// A time just before the connection was dialled.
    pub opened: Micros,
    /// A time just before the first byte was sent.
    pub sent: Micros,
    /// If it is dripped, a time just after the last byte was sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flushed: Option<Micros>,
    pub calls: Vec<Call>,
    /// The long waits for its replies, in their order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silences: Vec<Silence>,
}

/// A time in which a reply had certainly not reached its client, however late the client's own thread ran.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Silence {
    /// The place of the call in its batch.
    pub call: usize,
    /// The whole batch had been sent by this time.
    pub flushed: Micros,
    /// By this time, so had the replies ahead of it been received.
    pub from: Micros,
    pub until: Micros,
}

/// For `length` in all, between the two times, a node's machine did not let it run or nobody saw whether it did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holdup {
    pub node: String,
    pub from: Micros,
    pub until: Micros,
    pub length: Micros,
}

/// The first word of the reply to `UNSUBSCRIBE`.
pub const UNSUBSCRIBED: &str = "unsubscribe";

/// Stands in place of that reply if the subscriber gave up on a connection that was still open.
pub const TIMED_OUT: &str = "timeout";

/// All that happened to a few keys which nothing else uses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Story {
    pub plot: Plot,
    /// Each connection's batches are in the order sent.
    pub batches: Vec<Batch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Plot {
    /// Several clients send commands of many kinds to one string or list.
    SmallKey,
    /// Several clients send `MSET`, `DEL`, `RENAME` and watched transactions to strings in different shards.
    Across,
    /// A key is given a short life, and is read until after its end.
    Expiry,
    /// Keys are set and then scanned, in one walk or in one at each master.
    Scan { walks: usize },
    /// A blocking pop times out, its connection writes on, and an item comes.
    LatePop,
    /// A pop's client hangs up, and its item is requeued or dropped.
    LostPop,
    /// A client subscribes, another publishes through any nodes, and the first unsubscribes.
    Messages,
    /// A pipeline has a `FLUSHALL` among its writes.
    Flush,
    /// Large values fill the logs.
    Ballast,
}

/// A request, its reply, and when the client had the reply or gave up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call(pub Ask, pub Answer, pub Micros);

/// What ties a batch to its client's earlier ones, from the strongest to the weakest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tie {
    /// The same connection, or one of several that are open to one node.
    #[default]
    Same,
    /// Another connection, to any node.
    Reconnect,
    /// Nothing: a new `READONLY` connection gives up its past.
    Fresh,
}

/// What the connection has asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    #[default]
    Plain,
    ReadOnly,
    Held,
    /// Held, and each pipeline begins with `WB.WRITES STRICT`.
    Strict,
}

impl Mode {
    pub fn holds(self) -> bool {
        matches!(self, Mode::Held | Mode::Strict)
    }
}

/// How a pipeline came to its node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// By the plain address.
    #[default]
    Gateway,
    /// By the cluster address.
    Direct,
}

/// A reply as it is recorded.
pub fn answer(reply: Reply) -> Answer {
    Answer::new(reply, keys::contract)
}

/// A fault, and the time for which it was in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Window {
    pub kind: String,
    pub target: String,
    /// A time just before the fault was injected.
    pub began: Micros,
    /// The fault was certainly in force from `from` to `until`.
    pub from: Micros,
    pub until: Micros,
    /// Its nodes were back in service.
    pub ended: Micros,
    /// The nodes that it struck. All others are "elsewhere".
    pub nodes: Vec<String>,
    /// The one shard that it struck, if so.
    pub shard: Option<usize>,
    /// The regions that it kept from reaching a majority.
    pub isolated: Vec<String>,
    /// Those regions still heard the others.
    pub is_outbound: bool,
    /// The cluster had a fifth voter, in a region with no clients.
    #[serde(default)]
    pub has_log_only: bool,
    /// It parted two regions from two, under `commit = "nearest"`.
    pub leaves_pairs: bool,
    pub wrong_clocks: Option<WrongClocks>,
    /// What the injector saw meanwhile.
    pub remark: String,
}

/// A move of slots between two shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    /// The slots, written as in `0-99,200`.
    pub slots: String,
    pub from: usize,
    pub to: usize,
    pub at: Micros,
}

/// How many nodes' wall clocks a fault made wrong.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WrongClocks {
    /// With the longest one-way trip between two regions.
    Minority(Micros),
    Majority,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Final {
    pub node: String,
    pub key: String,
    pub got: Answer,
    /// The key's unclaimed ledger: each item, and whether it is marked as certainly undelivered.
    pub unclaimed: Vec<(String, bool)>,
}

/// Writes entries for many threads, and tells them the time.
pub struct Recorder {
    file: Mutex<(BufWriter<File>, std::io::Result<()>)>,
    path: PathBuf,
    started: Instant,
    started_wall: Micros,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Recorder> {
        let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        let started_wall = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as Micros;
        let file = Mutex::new((BufWriter::with_capacity(1 << 18, file), Ok(())));
        Ok(Recorder { file, path: path.into(), started: Instant::now(), started_wall })
    }

    /// The wall clock, read once and never stepped.
    pub fn now(&self) -> Micros {
        self.started_wall + self.started.elapsed().as_micros() as Micros
    }

    pub fn add(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("an entry is plain data");
        line.push(b'\n');
        let (file, outcome) = &mut *self.file.lock().unwrap();
        if outcome.is_ok() {
            *outcome = file.write_all(&line);
        }
    }

    /// False if it writes to a pipe.
    pub fn is_readable(&self) -> bool {
        self.path.is_file()
    }

    /// Like [`read`], for the entries that have been added by now. More may be added meanwhile.
    pub fn read_so_far(&self, take: impl FnMut(Entry, u32) -> Result<()>) -> Result<()> {
        let bytes = {
            let (file, _) = &mut *self.file.lock().unwrap();
            file.flush().context("cannot write the record")?;
            file.get_ref().metadata()?.len()
        };
        read_up_to(&self.path, bytes, take)
    }

    /// Fails if any entry could not be written: a record with holes must not be judged.
    pub fn finish(self) -> Result<()> {
        let (mut file, outcome) = self.file.into_inner().unwrap();
        outcome.and_then(|()| file.flush()).context("cannot write the record")
    }
}

/// Calls `take` with each entry and its line number.
pub fn read(path: &Path, take: impl FnMut(Entry, u32) -> Result<()>) -> Result<()> {
    read_up_to(path, u64::MAX, take)
}

fn read_up_to(
    path: &Path,
    bytes: u64,
    mut take: impl FnMut(Entry, u32) -> Result<()>,
) -> Result<()> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?.take(bytes);
    for (line, number) in BufReader::with_capacity(1 << 20, file).lines().zip(1..) {
        let outcome = serde_json::from_str(&line?).map_err(Into::into);
        outcome
            .and_then(|entry| take(entry, number))
            .with_context(|| format!("{}, line {number}", path.display()))?;
    }
    Ok(())
}

/// The first entry of a file, if that is a header.
pub fn read_header(path: &Path) -> Option<Header> {
    let line = BufReader::new(File::open(path).ok()?).lines().next()?.ok()?;
    if let Ok(Entry::Header(header)) = serde_json::from_str(&line) { Some(header) } else { None }
}
