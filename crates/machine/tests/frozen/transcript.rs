//! Says in text what the frozen files give.
//!
//! An envelope's line shows the first ops of its last batch and the first outcomes, for people. The
//! numbers at its end cover the rest: the work that was metered and that was charged to the envelope,
//! the size of the state, and a hash of everything that gateways would hear.

use std::convert::Infallible;
use std::fmt::Write;
use std::path::Path;

use bytes::Bytes;
use cluster::{ALL_SLOTS, ShardId, SlotSet};
use keyspace::Keyspace;
use level::Level;
use prost::Message;
use replica::{Backup, transfer};
use timestamp::Time;
use waybill_machine::{Layout, Payload, State, Tables};
use wire::{Op, Outcome, fingerprint, split_ops};

use crate::files;

pub fn empty_state() -> State {
    State::new(SlotSet::all(), Keyspace::new(SlotSet::all()), Tables::default())
}

pub fn of_numbers(level: Level) -> String {
    let (prices, lua) = (level.prices().entries(), level.lua_prices().entries());
    let (limits, lifetimes) = (level.limits().entries(), level.lifetimes().entries());
    let mut text = String::new();
    for (title, entries) in
        [("price", prices), ("Lua price", lua), ("limit", limits), ("lifetime", lifetimes)]
    {
        entries.iter().for_each(|(name, value)| writeln!(text, "{title} {name} {value}").unwrap());
    }
    text
}

pub fn of_log(folder: &Path) -> String {
    replay(empty_state(), files::read_log(folder))
}

/// The end of [`of_log`], from the checkpoint's place on, after `alter` has changed that part of the log.
pub fn from_checkpoint(folder: &Path, alter: impl FnOnce(&mut files::Log)) -> String {
    let (keyspace, tables) = files::read_checkpoint(folder);
    let mut log = files::read_log(folder);
    log.retain(|&(time, _)| time > tables.stamp);
    alter(&mut log);
    replay(State::new(SlotSet::default(), keyspace, tables), log)
}

/// The states of two shards that share the backup's slots.
pub fn of_backup(folder: &Path) -> String {
    let saved = files::read_backup(folder);
    let layout = Layout::new([(ShardId(0), saved.tables.claims())].into());
    let restore = |shard| {
        let share = layout.share(shard, cluster::founding_slots(shard, 2));
        let read = |_, _: &SlotSet| Ok::<_, Infallible>(saved.clone());
        let Ok(Backup { time, snapshot, .. }) = Backup::of_share(&share, saved.cut.time(), read);
        let state = State::new(SlotSet::default(), snapshot.keyspace, snapshot.tables);
        format!("shard {shard} from {}: {}", time.nanos(), digest(&state))
    };
    [ShardId(0), ShardId(1)].map(restore).concat()
}

fn replay(mut state: State, log: files::Log) -> String {
    let (mut text, mut scene) = (String::new(), Bytes::new());
    for (time, payload) in log {
        let last = Payload::decode(payload.clone()).ok().and_then(|mut it| it.batches.pop());
        let last = last.unwrap_or_default();
        if !last.node.is_empty() && last.node != scene {
            scene = last.node.clone();
            writeln!(text, "{}\n# {}", digest(&state), scene.escape_ascii()).unwrap();
        }
        let ops = last.whole_ops();
        let ops = split_ops(&ops).map(|op| describe(ops.slice_ref(op)));
        writeln!(text, "{} -> {}", first_of(ops), apply(&mut state, time, payload, last.session))
            .unwrap();
    }
    text + &digest(&state)
}

fn apply(state: &mut State, time: Time, payload: Bytes, shown_session: u64) -> String {
    let (mut heard, mut shown) = (Vec::new(), Vec::new());
    for (session, response) in state.apply(time, payload) {
        heard.extend(format!("{session} {response:?}").bytes());
    }
    heard.extend(state.take_publications().flat_map(|it| it.encode_to_vec()));
    let mut sessions = state.take_notified();
    sessions.sort_by_key(|&session| session != shown_session);
    for session in sessions {
        for outcomes in state.tables.outcomes_after(session, 0).filter(|it| it.time == time) {
            heard.extend(outcomes.encode_to_vec());
            shown.extend(outcomes.iter());
        }
    }
    let shown = first_of(shown.iter().map(|(_, outcome, reply)| match outcome {
        Outcome::Replied => words([&reply[..]]),
        other => format!("{other:?} {}", words([&reply[..]])).trim_end().into(),
    }));
    let (metered, charged, bytes) = (state.last_metered(), state.last_work(), state.used_bytes());
    format!("{shown} [{metered} {charged} {bytes} {:08x}]", fingerprint(&heard))
}

fn digest(state: &State) -> String {
    let keys = transfer::digest(&state.keyspace, 0..ALL_SLOTS as u16);
    let (stats, tables) = (state.stats(), fingerprint(&state.tables.encode()));
    format!("{} keys {keys:016x}, {} unclaimed, tables {tables:08x}\n", stats.keys, stats.unclaimed)
}

fn describe(op: Bytes) -> String {
    let Ok((op, _)) = Op::decode(op) else { return "(malformed)".into() };
    let args = words(op.commands().iter().flatten().map(|arg| &arg[..]));
    match op {
        Op::Command(_) => args,
        Op::Transaction { .. } => format!("(multi) {args}"),
        Op::Once(..) => format!("(once) {args}"),
        other => format!("({})", format!("{other:?}").split(['(', ' ']).next().unwrap()),
    }
}

/// The start of some strings, on one line.
fn words<'a>(strings: impl IntoIterator<Item = &'a [u8]>) -> String {
    let bytes = strings.into_iter().flat_map(|it| it.iter().chain(b" ")).filter(|&&it| it != b'\r');
    let legible = |&byte: &u8| if byte.is_ascii_graphic() { byte as char } else { ' ' };
    String::from_iter(bytes.take(36).map(legible)).trim_end().into()
}

fn first_of(mut items: impl Iterator<Item = String>) -> String {
    let shown = Vec::from_iter(items.by_ref().take(2)).join("; ");
    if items.next().is_some() { shown + "; ..." } else { shown }
}
