//! What each recorded command and reply means.

use anyhow::{Context, Result, bail};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Access, History, KeyId, Kind, Oddity, Op, OpId, Outcome};
use crate::keys::{self, LOG, TWINS};
use crate::record::{Batch, Call, Got, Tie};

const VERBS: [(&str, Kind); 15] = [
    ("GET", Kind::Read),
    ("HGET", Kind::Read),
    ("MGET", Kind::Read),
    ("LLEN", Kind::Read),
    ("INCR", Kind::Raise),
    ("HINCRBY", Kind::Raise),
    ("SET", Kind::Raise),
    ("DEL", Kind::Raise),
    ("RPUSH", Kind::Push),
    ("LPOP", Kind::Pop),
    ("BLPOP", Kind::Pop),
    ("LMPOP", Kind::Pop),
    ("LMOVE", Kind::Move),
    ("BLMOVE", Kind::Move),
    ("LREM", Kind::Finish),
];
/// Commands that change nothing which the judge follows.
const SET_UP: [&str; 5] = ["CLIENT", "READONLY", "WB.HOLD", "EXPIRE", "WATCH"];

/// What carries over from one batch to a later one.
#[derive(Default)]
pub(super) struct Memory {
    /// By client: the weakest tie since its last operation.
    ties: FxHashMap<u32, Tie>,
    /// By client: its read of the key that it watches.
    watched: FxHashMap<u32, OpId>,
    /// By client: the fuses that it knows to have been set. To it, nil can only mean "gone".
    fuses: FxHashMap<u32, FxHashSet<KeyId>>,
    /// By id: the operation, its command, and its first answer.
    once: FxHashMap<String, (OpId, String, Option<Got>)>,
}

struct Command<'a> {
    verb: &'static str,
    kind: Kind,
    keys: Vec<&'a str>,
    item: Option<&'a str>,
    most: u8,
}

fn parse(text: &str) -> Result<Command<'_>> {
    let words: Vec<&str> = text.split(' ').collect();
    let known = VERBS.iter().find(|(verb, _)| *verb == words[0]);
    let &(verb, kind) = known.with_context(|| format!("the judge does not know \"{text}\""))?;
    let (keys, item) = match (verb, &words[1..]) {
        ("MGET", keys @ [_, ..]) => (keys.to_vec(), None),
        ("LMPOP", &[_, key, ..]) => (vec![key], None),
        ("RPUSH", &[key, item]) | ("LREM", &[key, _, item]) => (vec![key], Some(item)),
        (_, &[key, ..]) => (vec![key], None),
        _ => bail!("\"{text}\" names no key"),
    };
    let kind = if kind == Kind::Push && keys::role(keys[0]) == LOG { Kind::Raise } else { kind };
    let count = words.last().filter(|_| matches!(verb, "LPOP" | "LMPOP"));
    let most = count.and_then(|count| count.parse().ok()).unwrap_or(1);
    Ok(Command { verb, kind, keys, item, most })
}

/// `None` for an error that is outside the contract.
fn outcome_of(got: &Got) -> Option<Outcome> {
    match got {
        Got::Lost => Some(Outcome::Unknown),
        Got::Error(error) => match error.split(' ').next()? {
            "TRYAGAIN" => Some(Outcome::Refused),
            "OOM" => Some(Outcome::Full),
            "UNKNOWN" => Some(Outcome::Unknown),
            _ => None,
        },
        _ => Some(Outcome::Done),
    }
}

/// The items in the reply to any pop or move.
fn taken<'a>(verb: &str, got: &'a Got) -> Option<Vec<&'a str>> {
    let items = match (verb, got) {
        (_, Got::Nil) => &[],
        ("LPOP" | "LMOVE" | "BLMOVE", Got::Text(_)) => std::slice::from_ref(got),
        ("LPOP", Got::List(items)) => &items[..],
        ("BLPOP", Got::List(pair)) if pair.len() == 2 => &pair[1..],
        ("LMPOP", Got::List(pair)) => match &pair[..] {
            [_, Got::List(items)] => &items[..],
            _ => return None,
        },
        _ => return None,
    };
    items
        .iter()
        .map(|item| if let Got::Text(name) = item { Some(&name[..]) } else { None })
        .collect()
}

impl History {
    pub(super) fn interpret(&mut self, batch: &Batch, line: u32) -> Result<()> {
        let tie = self.memory.ties.entry(batch.client).or_default();
        *tie = batch.tie.max(*tie);
        let watched = self.memory.watched.remove(&batch.client).filter(|_| batch.tie == Tie::Same);
        if batch.tie == Tie::Fresh {
            self.memory.fuses.remove(&batch.client);
        }
        let mut calls = &batch.calls[..];
        while let [call @ Call(text, got, _), rest @ ..] = calls {
            calls = rest;
            let (verb, arguments) = text.split_once(' ').unwrap_or((text, ""));
            if SET_UP.contains(&verb) {
                self.judge_error(call, line);
            } else if verb == "MULTI" {
                let exec = rest.iter().position(|call| call.0 == "EXEC").context("no EXEC")?;
                self.add_transaction(batch, line, &rest[..=exec], watched)?;
                calls = &rest[exec + 1..];
            } else if verb == "WB.ONCE" {
                let (id, command) = arguments.split_once(' ').context("no command")?;
                self.add_attempt(batch, line, call, id, command)?;
            } else {
                let commands = [parse(text)?];
                let op = self.open_op(batch, line, &commands);
                self.close_op(op, line, call, &commands, std::slice::from_ref(got));
                if batch.calls[0].0.starts_with("WATCH") && self.ops[op].is_done() {
                    self.memory.watched.insert(batch.client, op);
                }
            }
        }
        Ok(())
    }

    fn judge_error(&mut self, Call(text, got, _): &Call, line: u32) -> Outcome {
        outcome_of(got).unwrap_or_else(|| {
            self.oddities.push((Oddity::Reply, format!("{text} got {got:?}, line {line}")));
            Outcome::Unknown
        })
    }

    fn add_transaction(
        &mut self,
        batch: &Batch,
        line: u32,
        calls: &[Call],
        watched: Option<OpId>,
    ) -> Result<()> {
        let (exec, body) = calls.split_last().expect("it ends with EXEC");
        let commands = body.iter().map(|call| parse(&call.0)).collect::<Result<Vec<_>>>()?;
        anyhow::ensure!(!commands.is_empty(), "an empty transaction");
        let op = self.open_op(batch, line, &commands);
        self.ops[op].verb = "MULTI";
        let was_refused = body
            .iter()
            .any(|call| matches!(outcome_of(&call.1), Some(Outcome::Refused | Outcome::Full)));
        let is_called_off = match &exec.1 {
            Got::Nil => watched.is_some(),
            Got::Error(error) => was_refused && error.starts_with("EXECABORT"),
            _ => false,
        };
        if is_called_off {
            (self.ops[op].outcome, self.ops[op].answered) = (Outcome::Refused, exec.2);
            return Ok(());
        }
        let replies = if let Got::List(replies) = &exec.1 { &replies[..] } else { &[] };
        self.close_op(op, line, exec, &commands, replies);
        if let Some(read) = watched.filter(|_| self.ops[op].is_done()) {
            self.watches_passed += 1;
            if self.ops[op].value != self.ops[read].value + 1 {
                let text =
                    format!("{} ran after WATCH and {}", self.describe(op), self.describe(read));
                self.oddities.push((Oddity::Transaction, text));
            }
        }
        Ok(())
    }

    fn add_attempt(
        &mut self,
        batch: &Batch,
        line: u32,
        call: &Call,
        id: &str,
        text: &str,
    ) -> Result<()> {
        let (commands, got) = ([parse(text)?], &call.1);
        let known = self.memory.once.get(id).cloned();
        let is_repeat = known.is_some();
        let (op, first_text, answer) =
            known.unwrap_or_else(|| (self.open_op(batch, line, &commands), text.to_owned(), None));
        self.ops[op].is_once = true;
        if let Some(answer) = answer {
            self.once_repeats += usize::from(got.is_answer());
            if first_text == text {
                self.judge_error(call, line);
            }
            if got.is_answer() && (first_text != text || *got != answer) {
                let first = self.describe(op);
                let text =
                    format!("{first} got {answer:?}, then {text} got {got:?} on line {line}");
                self.oddities.push((Oddity::Once, text));
            }
            return Ok(());
        }
        let was_in_doubt = is_repeat && self.ops[op].outcome == Outcome::Unknown;
        self.close_op(op, line, call, &commands, std::slice::from_ref(got));
        let merged = &mut self.ops[op];
        merged.tie = merged.tie.max(batch.tie);
        // A refusal speaks only for its own attempt.
        if was_in_doubt && !merged.is_done() {
            merged.outcome = Outcome::Unknown;
        }
        self.memory
            .once
            .insert(id.to_owned(), (op, first_text, got.is_answer().then(|| got.clone())));
        Ok(())
    }

    /// Notes what an operation asked for.
    fn open_op(&mut self, batch: &Batch, line: u32, commands: &[Command]) -> OpId {
        let (op, mut item) = (self.ops.len(), None);
        for command in commands {
            let key = self.key_id(command.keys[0]);
            if command.kind == Kind::Raise {
                self.keys[key].raises.push(op);
            }
            let Some(id) = command.item.map(|name| self.item_id(name)) else { continue };
            item = Some(id as u32);
            match command.kind {
                Kind::Finish => self.items[id].finished_by = Some(op),
                _ => (self.items[id].added_by, self.items[id].key) = (Some(op), key),
            }
        }
        let Batch { client, node, mode, opened, sent, .. } = *batch;
        let key = self.key_id(commands[0].keys[0]);
        self.ops.push(Op {
            kind: commands[0].kind,
            outcome: Outcome::Unknown,
            client,
            node,
            tie: self.memory.ties.remove(&client).unwrap_or_default(),
            mode,
            line,
            opened,
            sent,
            answered: sent,
            verb: commands[0].verb,
            key,
            value: 0,
            item,
            most: commands[0].most,
            is_alone: batch.calls.len() == 1,
            is_once: false,
            got_no_reply: false,
        });
        op
    }

    /// Notes what it got: `call`'s reply, which is made of one of `replies` for each command.
    fn close_op(
        &mut self,
        op: OpId,
        line: u32,
        call: &Call,
        commands: &[Command],
        replies: &[Got],
    ) {
        self.ops[op].outcome = self.judge_error(call, line);
        self.ops[op].answered = call.2;
        self.ops[op].got_no_reply |= call.1 == Got::Lost;
        if !self.ops[op].is_done() {
            return;
        }
        let mut versions = Vec::new();
        let is_sound = replies.len() == commands.len()
            && (commands.iter().zip(replies))
                .all(|(command, got)| self.read_reply(op, command, got, &mut versions).is_some());
        if !is_sound {
            self.ops[op].outcome = Outcome::Unknown;
            let text = format!("{} got {:?}, line {line}", call.0, call.1);
            return self.oddities.push((Oddity::Reply, text));
        }
        let writes = self.ops[op].writes();
        for &(key, version) in versions.iter().rev() {
            self.keys[key].accesses.push(Access { op, version, writes });
            self.ops[op].value = version;
        }
        self.compare_twins(op, &versions);
    }

    fn read_reply(
        &mut self,
        op: OpId,
        command: &Command,
        got: &Got,
        versions: &mut Vec<(KeyId, u32)>,
    ) -> Option<()> {
        match command.kind {
            _ if keys::is_fuse(command.keys[0]) => self.read_fuse(op, command, got, versions)?,
            Kind::Read | Kind::Raise => {
                let values = if let Got::List(all) = got { all } else { std::slice::from_ref(got) };
                (values.len() == command.keys.len()).then_some(())?;
                for (key, value) in command.keys.iter().zip(values) {
                    let version =
                        value.number().filter(|&v| v > 0 || command.kind == Kind::Read)?;
                    versions.push((self.key_id(key), version));
                }
            }
            Kind::Push | Kind::Finish => self.ops[op].value = got.number()?,
            Kind::Pop | Kind::Move => {
                for name in taken(command.verb, got)? {
                    let item = self.item_id(name);
                    self.takes.push((op, item));
                    self.ops[op].value += 1;
                }
            }
        }
        Some(())
    }

    fn read_fuse(
        &mut self,
        op: OpId,
        command: &Command,
        got: &Got,
        versions: &mut Vec<(KeyId, u32)>,
    ) -> Option<()> {
        let key = self.key_id(command.keys[0]);
        let known = self.memory.fuses.entry(self.ops[op].client).or_default();
        match (command.verb, got.number()) {
            ("SET", _) | ("GET", Some(1)) => {
                known.insert(key);
                versions.push((key, 1));
            }
            ("GET", Some(0)) => versions.extend(known.contains(&key).then_some((key, 2))),
            ("DEL", Some(1)) => versions.push((key, 2)),
            ("DEL", Some(0)) => {
                let text = format!("{} found its key gone", self.describe(op));
                self.oddities.push((Oddity::Vanished, text));
            }
            _ => return None,
        }
        Some(())
    }

    fn compare_twins(&mut self, op: OpId, versions: &[(KeyId, u32)]) {
        let find =
            |twin| versions.iter().find(|(key, _)| keys::role(&self.keys[*key].name) == twin);
        if let [Some((_, left)), Some((_, right))] = TWINS.map(find) {
            self.twins_compared += 1;
            if left != right {
                let text = format!("{} saw twins at {left} and {right}", self.describe(op));
                self.oddities.push((Oddity::Transaction, text));
            }
        }
    }
}
