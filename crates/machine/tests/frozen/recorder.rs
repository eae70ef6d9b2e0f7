//! Plays a shard's gateways, and keeps the envelopes that they cause.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use cluster::SlotSet;
use level::Level;
use prost::Message;
use resp::{Args, Protocol, Reply};
use timestamp::Time;
use waybill_machine::{Payload, State};
use wire::{Batch, Grant, Once, Op, OpsWriter, Outcome, Settlement};

use crate::files::Log;

/// The session that confirms the delivery of every item. The others confirm none.
pub const CLIENT: u64 = 1;

/// How far apart envelopes are, unless a scene says otherwise.
pub const TICK: Duration = Duration::from_millis(1);

pub struct Recorder {
    pub state: State,
    /// The time of the last envelope. A scene moves it on to let time pass.
    pub time: Time,
    /// The gateways give this as their node's name.
    pub scene: &'static str,
    pub memory_limit: Option<u64>,
    pub outbox_limit: u64,
    pub long_work: Option<u64>,
    pub log: Log,
    /// For each session, its last batch and the last outcomes that it has.
    sessions: BTreeMap<u64, (u64, u64)>,
}

/// In `line`, the word `x:N` stands for N bytes, and `word*N` for N words.
pub fn args(line: &str) -> Args {
    let words = |word: &str| {
        let repeated =
            word.rsplit_once('*').and_then(|(it, count)| Some((it, count.parse().ok()?)));
        let (word, count) = repeated.unwrap_or((word, 1));
        let bytes =
            word.strip_prefix("x:").map_or(word.into(), |it| "x".repeat(it.parse().unwrap()));
        std::iter::repeat_n(Bytes::from(bytes), count)
    };
    line.split(' ').flat_map(words).collect()
}

pub fn command(line: &str) -> Op {
    Op::Command(args(line))
}

pub fn once(id: &str, line: &str) -> Op {
    Op::Once(
        Once { id: format!("default\0{id}").into(), digest: line.to_owned().into() },
        args(line),
    )
}

pub fn multi(lines: &[&str]) -> Op {
    Op::Transaction { watches: Vec::new(), commands: lines.iter().copied().map(args).collect() }
}

/// A command of the group `scripting`, as an administrator would send it.
pub fn scripting(words: &[&str]) -> Op {
    let grant = Grant { is_admin: true, ..Grant::default() }.to_argument();
    Op::Command(words.iter().map(|&word| word.to_owned().into()).chain([grant]).collect())
}

pub fn eval(source: &str) -> Op {
    scripting(&["eval", source, "0"])
}

impl Recorder {
    pub fn new(state: State, time: Time) -> Recorder {
        let (log, sessions) = Default::default();
        Recorder {
            state,
            time,
            scene: "",
            memory_limit: None,
            outbox_limit: 256 << 20,
            long_work: None,
            log,
            sessions,
        }
    }

    pub fn batch(&mut self, session: u64, ops: &[Op]) -> Batch {
        self.batch_of(session, ops.iter().map(|op| op.encode(Protocol::Resp2)))
    }

    /// A batch that follows the session's last, and parks its pops for a minute.
    pub fn batch_of(&mut self, session: u64, ops: impl IntoIterator<Item = Bytes>) -> Batch {
        let mut writer = OpsWriter::default();
        ops.into_iter().for_each(|op| writer.push(&op));
        let (last, received) = self.sessions.entry(session).or_default();
        *last += u64::from(!writer.is_empty());
        let (seq, received) = (if writer.is_empty() { 0 } else { *last }, *received);
        let (ops, repeats) = writer.finish();
        let settlement = Settlement { through: received, ..Settlement::default() };
        Batch {
            session,
            node: self.scene.into(),
            seq,
            base: seq,
            born: self.time,
            deadline: self.time + Duration::from_secs(60),
            received,
            ops,
            repeats,
            settlement: (session == CLIENT).then_some(settlement),
            ..Batch::default()
        }
    }

    /// Logs and applies an envelope. Returns the last outcome that it gave its last batch's session.
    pub fn apply(&mut self, payload: Payload) -> Option<(Outcome, Reply)> {
        let (memory_limit, outbox_limit) = (self.memory_limit, Some(self.outbox_limit));
        let payload = Payload {
            memory_limit,
            outbox_limit,
            long_work: self.long_work,
            verdicts: self.state.rehearse_at_once(),
            level: Level::OF_THIS_BUILD.0,
            ..payload
        };
        self.time += TICK;
        assert!(self.time > self.state.tables.stamp, "time goes back in {:?}", self.scene);
        self.log.push((self.time, payload.encode_to_vec().into()));
        self.state.apply(self.time, self.log.last().unwrap().1.clone());
        let session = payload.batches.last()?.session;
        let received = &mut self.sessions.entry(session).or_default().1;
        let outcomes = self.state.tables.outcomes_after(session, *received).last()?;
        *received = outcomes.number;
        let (_, outcome, reply) = outcomes.iter().last()?;
        Some((outcome, Reply::decode(&reply).unwrap().map_or(Reply::Nil, |it| it.0)))
    }

    pub fn submit(&mut self, batch: Batch) -> Option<(Outcome, Reply)> {
        self.apply(Payload { batches: vec![batch], ..Payload::empty() })
    }

    pub fn send(&mut self, session: u64, ops: &[Op]) -> Option<(Outcome, Reply)> {
        let batch = self.batch(session, ops);
        self.submit(batch)
    }

    /// Runs each of the commands that semicolons part, in an envelope of its own.
    pub fn run(&mut self, lines: &str) {
        lines.split("; ").for_each(|line| _ = self.send(CLIENT, &[command(line)]));
    }

    /// Makes the next envelope come at this time.
    pub fn wait_until(&mut self, time: Time) {
        self.time = time - TICK;
    }

    /// Lets all sessions and whatever else has a lifetime end.
    pub fn fall_silent(&mut self) {
        for _ in 0..4 {
            self.time += self.state.lifetimes().session();
            self.apply(Payload::empty());
        }
        self.sessions.clear();
    }

    /// Finds the size from which the last of some ops is refused, and logs the ops of that size and
    /// then those of the size below. A refused op changes nothing, so both meet the same state.
    pub fn edge(
        &mut self,
        Range { mut start, mut end }: Range<usize>,
        ops: impl Fn(usize) -> Vec<Op>,
    ) {
        let is_refused = |size| {
            let State { keyspace, tables, .. } = &self.state;
            let state = State::new(SlotSet::all(), keyspace.clone(), tables.clone());
            let mut trial =
                Recorder { state, log: Log::new(), sessions: self.sessions.clone(), ..*self };
            let (outcome, reply) = trial.send(CLIENT, &ops(size)).unwrap();
            outcome == Outcome::Void || reply.is_error()
        };
        assert!(!is_refused(start) && is_refused(end), "{start}..{end} has no edge");
        while end - start > 1 {
            let middle = start.midpoint(end);
            *(if is_refused(middle) { &mut end } else { &mut start }) = middle;
        }
        [end, start].into_iter().for_each(|size| _ = self.send(CLIENT, &ops(size)));
    }

    /// As [`Recorder::edge`], for a command whose limit is known.
    pub fn limit(&mut self, limit: usize, line: impl Fn(usize) -> String) {
        self.edge(limit..limit + 1, |size| vec![command(&line(size))]);
    }
}
