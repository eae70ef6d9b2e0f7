//! `WB.MOVE` and the other commands of an admin, through whichever node answers.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use balance::Move;
use client::Client;
use cluster::{Config, NodeId, ShardId, SlotSet};
use host::history::{Found, Query, Question};
use node::redis_client::{self, Credentials};
use prost::Message;
use resp::Reply;

/// How long one command is tried, through any outage.
const PATIENCE: Duration = Duration::from_secs(120);
/// And how long if its shard may be down, and there is other work to do.
const BRIEF_PATIENCE: Duration = Duration::from_secs(5);
/// How long shards that are up may take to do what they have been told, such as to end a move.
pub const SETTLES_WITHIN: Duration = Duration::from_secs(30);
/// The errors that another try would only repeat.
const FINAL_ERRORS: [&str; 4] = ["ERR", "NOAUTH", "NOPERM", "WRONGPASS"];

pub struct Admin<'a> {
    config: &'a Config,
    credentials: &'a Credentials,
    /// The nodes to try, in turn.
    nodes: Vec<NodeId>,
    client: Option<Client>,
}

/// What a shard owns, and its last move as a giver.
pub struct Status {
    pub owns: SlotSet,
    /// The slots of the unfinished moves to it.
    pub taking: SlotSet,
    pub forgotten: SlotSet,
    pub set_aside: SlotSet,
    pub is_closed: bool,
    /// Its `bytes` are zero once it has ended.
    pub last: Move,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    /// The share of it that has been copied.
    Running(f64),
    Cancelling,
    /// Also if there never was one.
    Done,
    Cancelled,
    /// The taker had no room for it.
    Full,
}

impl State {
    pub fn has_ended(self) -> bool {
        !matches!(self, State::Running(_) | State::Cancelling)
    }
}

impl<'a> Admin<'a> {
    pub fn new(config: &'a Config, credentials: &'a Credentials, nodes: Vec<NodeId>) -> Admin<'a> {
        Admin { config, credentials, nodes, client: None }
    }

    /// For a move that is running, this only changes the pace.
    pub fn start(&mut self, it: &Move, bytes_per_second: u64) -> Result<()> {
        let (from, to, slots) = (it.from, it.to, &it.slots);
        self.call(&format!("WB.MOVE START {from} {to} {slots} PACE {bytes_per_second}")).map(drop)
    }

    pub fn cancel(&mut self, shard: ShardId) -> Result<()> {
        self.call(&format!("WB.MOVE CANCEL {shard}")).map(drop)
    }

    pub fn close(&mut self, shard: ShardId) -> Result<()> {
        self.call(&format!("WB.MOVE CLOSE {shard}")).map(drop)
    }

    /// Returns once most replicas of `heir` have the closed shard's history on their disks.
    pub fn inherit(&mut self, heir: ShardId, closed: ShardId) -> Result<()> {
        let question = Some(Question::Inherit(closed.0 as u32));
        let query = Query { question, ..Query::default() }.encode_to_vec();
        self.send(&[b"WB.HISTORY", heir.to_string().as_bytes(), &query], PATIENCE).map(drop)
    }

    /// Those that `shard` knows to be closed. One that was never active and has never been closed is not among them.
    pub fn closed_shards(&mut self, shard: ShardId) -> Result<Vec<ShardId>> {
        let (name, query) = (shard.to_string(), Query::for_nothing().encode_to_vec());
        let reply = self.send(&[b"WB.HISTORY", name.as_bytes(), &query], PATIENCE)?;
        let Reply::Bulk(found) = reply else { bail!("WB.HISTORY gave {reply:?}") };
        let found = Found::decode(found)?;
        ensure!(!found.is_behind, "no replica of shard {shard} is up to date; run this again");
        Ok(found.closed.into_iter().map(|it| ShardId(it as usize)).collect())
    }

    pub fn adopt(&mut self, shard: ShardId, slots: &SlotSet) -> Result<()> {
        self.call(&format!("WB.MOVE ADOPT {shard} {slots}")).map(drop)
    }

    pub fn upgrade(&mut self, shard: ShardId, level: u32) -> Result<()> {
        self.call(&format!("WB.UPGRADE {shard} {level}")).map(drop)
    }

    pub fn status(&mut self, shard: ShardId) -> Result<Status> {
        self.status_within(shard, PATIENCE)
    }

    /// `None` if the shard does not answer soon.
    pub fn status_if_up(&mut self, shard: ShardId) -> Result<Option<Status>> {
        match self.status_within(shard, BRIEF_PATIENCE) {
            Err(problem) if !is_final(problem.root_cause()) => Ok(None),
            status => status.map(Some),
        }
    }

    fn status_within(&mut self, shard: ShardId, patience: Duration) -> Result<Status> {
        let reply = self.call_within(&format!("WB.MOVE STATUS {shard}"), patience)?;
        parse_status(shard, &reply).with_context(|| format!("WB.MOVE STATUS gave {reply:?}"))
    }

    fn call(&mut self, words: &str) -> Result<Reply> {
        self.call_within(words, PATIENCE)
    }

    fn call_within(&mut self, words: &str, patience: Duration) -> Result<Reply> {
        self.send(&Vec::from_iter(words.split(' ').map(str::as_bytes)), patience)
    }

    /// Each of these commands may be sent twice.
    fn send(&mut self, command: &[&[u8]], patience: Duration) -> Result<Reply> {
        let deadline = Instant::now() + patience;
        loop {
            let problem = match self.connect().and_then(|client| client.call_ok(command)) {
                Ok(reply) => return Ok(reply),
                Err(problem) => problem,
            };
            // A reply that is still to come would pass for that of the next command.
            self.client = None;
            let node = self.config.holder_name(self.nodes[0]);
            self.nodes.rotate_left(1);
            if is_final(problem.as_ref()) || Instant::now() > deadline {
                let verb = command[..2].join(&b' ');
                return Err(problem.context(format!("{} failed on {node}", verb.escape_ascii())));
            }
            thread::sleep(Duration::from_millis(100));
        }
    }

    fn connect(&mut self) -> Result<&mut Client> {
        let client = match self.client.take() {
            Some(client) => client,
            None => redis_client::connect(self.config, self.nodes[0], self.credentials)?,
        };
        Ok(self.client.insert(client))
    }
}

pub fn is_final(problem: &dyn std::error::Error) -> bool {
    FINAL_ERRORS.iter().any(|code| problem.to_string().starts_with(code))
}

fn parse_status(from: ShardId, reply: &Reply) -> Result<Status> {
    let Reply::Array(words) = reply else { bail!("it is not an array") };
    let mut fields = BTreeMap::new();
    for pair in words.chunks(2) {
        let [Reply::Bulk(name), Reply::Bulk(value)] = pair else { bail!("it is not of pairs") };
        fields.insert(str::from_utf8(name)?, str::from_utf8(value)?);
    }
    let field = |name| fields.get(name).copied().with_context(|| format!("it lacks {name}"));
    let (copied, bytes): (u64, u64) =
        (field("copied_bytes")?.parse()?, field("total_bytes")?.parse()?);
    let state = match (field("phase")?, field("last")?) {
        ("idle", "cancelled") => State::Cancelled,
        ("idle", "full") => State::Full,
        ("idle", _) => State::Done,
        ("cancelling", _) => State::Cancelling,
        ("copying", _) => State::Running(copied as f64 / bytes.max(1) as f64),
        _ => State::Running(1.0),
    };
    let (to, slots) = (field("to")?.parse()?, field("slots")?.parse()?);
    let last = Move { from, to, slots, bytes, load: 0.0 };
    let (owns, is_closed) = (field("owns")?.parse()?, field("shard")? == "closed");
    let (forgotten, set_aside) = (field("forgotten")?.parse()?, field("set_aside")?.parse()?);
    Ok(Status {
        owns,
        taking: field("taking")?.parse()?,
        forgotten,
        set_aside,
        is_closed,
        last,
        state,
    })
}
