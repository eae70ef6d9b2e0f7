//! What each recorded command and reply means.

use anyhow::{Context, Result};
use history::{Command, Effect};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Access, BRIEF_DRIP, History, KeyId, Kind, Oddity, Op, OpId, Outcome};
use crate::keys::{self, LOG, TWINS};
use crate::record::{Answer, Ask, Batch, Call, Micros, Tie, Via};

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
    once: FxHashMap<String, (OpId, String, Option<Answer>)>,
}

fn parse(text: &str) -> Result<Command<'_>> {
    Command::parse(text).with_context(|| format!("the judge does not know \"{text}\""))
}

fn kind(command: &Command) -> Kind {
    match command.effect {
        Effect::Read => Kind::Read,
        Effect::Push if keys::role(command.keys[0]) != LOG => Kind::Push,
        Effect::Pop => Kind::Pop,
        Effect::Move => Kind::Move,
        Effect::Remove => Kind::Finish,
        _ => Kind::Raise,
    }
}

impl History {
    pub(super) fn interpret(&mut self, batch: &Batch, line: u32) -> Result<()> {
        let tie = self.memory.ties.entry(batch.client).or_default();
        *tie = batch.tie.max(*tie);
        let watched = self.memory.watched.remove(&batch.client).filter(|_| batch.tie == Tie::Same);
        if batch.tie == Tie::Fresh {
            self.memory.fuses.remove(&batch.client);
        }
        for (place, call) in batch.calls.iter().enumerate() {
            self.direct_calls += usize::from(batch.via != Via::Gateway);
            match &call.0 {
                Ask::Transaction { commands, .. } => {
                    self.add_transaction(batch, line, call, commands, watched)?;
                }
                Ask::Once(id, command) => self.add_attempt(batch, line, call, id, command)?,
                Ask::Read(text) | Ask::Write(text) if !text.starts_with("PEXPIRE") => {
                    let commands = [parse(text)?];
                    let op = self.open_op(batch, line, &commands);
                    self.close_op(op, line, call, &commands, std::slice::from_ref(&call.1));
                    let silence = batch.silences.iter().rfind(|it| it.call <= place);
                    self.ops[op].least_wait = silence.map_or(0, |it| it.until - it.flushed);
                    if matches!(batch.calls[0].0, Ask::Watch(_)) && self.ops[op].is_done() {
                        self.memory.watched.insert(batch.client, op);
                    }
                }
                Ask::Unclaimed(queue) if call.1.is_success() => {
                    self.add_ledger(queue, &call.1, batch.sent, line)
                }
                // These change nothing that the judge follows.
                _ => _ = self.judge_error(call, line),
            }
        }
        Ok(())
    }

    fn judge_error(&mut self, Call(ask, got, _): &Call, line: u32) -> Outcome {
        got.outcome().unwrap_or_else(|| {
            self.oddities.push((Oddity::Reply, format!("{ask:?} got {got:?}, line {line}")));
            Outcome::Unknown
        })
    }

    fn add_ledger(&mut self, queue: &str, entries: &Answer, sent: Micros, line: u32) {
        let key = self.key_id(queue);
        for entry in entries.items() {
            let [Answer::Number(id), Answer::Text(name), .., Answer::Text(status)] = entry.items()
            else {
                return self
                    .oddities
                    .push((Oddity::Reply, format!("{entry} is no entry, line {line}")));
            };
            let item = self.item_id(name);
            let at = &mut self.items[item].undelivered_at;
            *at = (status == "undelivered").then_some(sent).max(*at);
            if self.ledger_entries.insert((key, *id), item).is_some_and(|other| other != item) {
                let text = format!("id {id} of {queue} named another item before line {line}");
                self.oddities.push((Oddity::Ledger, text));
            }
        }
    }

    fn add_transaction(
        &mut self,
        batch: &Batch,
        line: u32,
        exec: &Call,
        body: &[String],
        watched: Option<OpId>,
    ) -> Result<()> {
        let commands = body.iter().map(|text| parse(text)).collect::<Result<Vec<_>>>()?;
        anyhow::ensure!(!commands.is_empty(), "an empty transaction");
        let op = self.open_op(batch, line, &commands);
        self.ops[op].verb = "MULTI";
        if exec.1 == Answer::Nil && watched.is_some() {
            (self.ops[op].outcome, self.ops[op].answered) = (Outcome::Refused, exec.2);
            return Ok(());
        }
        self.close_op(op, line, exec, &commands, exec.1.items());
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
            self.once_repeats += usize::from(got.is_success());
            if first_text == text {
                self.judge_error(call, line);
            }
            if got.is_success() && (first_text != text || *got != answer) {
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
            .insert(id.to_owned(), (op, first_text, got.is_success().then(|| got.clone())));
        Ok(())
    }

    /// Notes what an operation asked for.
    fn open_op(&mut self, batch: &Batch, line: u32, commands: &[Command]) -> OpId {
        let (op, mut item) = (self.ops.len(), None);
        for command in commands {
            let key = self.key_id(command.keys[0]);
            if kind(command) == Kind::Raise {
                self.keys[key].raises.push(op);
            }
            let name =
                command.value.filter(|_| matches!(command.effect, Effect::Push | Effect::Remove));
            let Some(id) = name.map(|name| self.item_id(name)) else { continue };
            item = Some(id as u32);
            match kind(command) {
                Kind::Finish => self.items[id].finished_by = Some(op),
                _ => (self.items[id].added_by, self.items[id].key) = (Some(op), key),
            }
        }
        let Batch { client, node, mode, via, is_dripped, opened, sent, .. } = *batch;
        let key = self.key_id(commands[0].keys[0]);
        self.ops.push(Op {
            kind: kind(&commands[0]),
            outcome: Outcome::Unknown,
            client,
            node,
            tie: self.memory.ties.remove(&client).unwrap_or_default(),
            mode,
            via,
            is_dripped,
            has_dripped_briefly: batch.flushed.is_some_and(|it| it < sent + BRIEF_DRIP),
            line,
            opened,
            sent,
            answered: sent,
            verb: commands[0].verb,
            key,
            value: 0,
            item,
            most: commands[0].count,
            timeout_micros: commands[0].timeout.map_or(0, |it| it.as_micros() as u32),
            is_alone: batch.calls.len() == 1,
            is_once: false,
            got_no_reply: false,
            is_behind_failure: false,
            lacked_room: false,
            least_wait: 0,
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
        replies: &[Answer],
    ) {
        self.ops[op].outcome = self.judge_error(call, line);
        self.ops[op].answered = call.2;
        self.ops[op].got_no_reply |= call.1 == Answer::Lost;
        self.ops[op].is_behind_failure =
            matches!(&call.1, Answer::Error(text) if text.contains("an earlier write"));
        self.ops[op].lacked_room = self.ops[op].outcome == Outcome::Full
            || matches!(&call.1, Answer::Error(text) if text.contains("found no room"));
        if !self.ops[op].is_done() {
            return;
        }
        let mut versions = Vec::new();
        let is_sound = replies.len() == commands.len()
            && (commands.iter().zip(replies))
                .all(|(command, got)| self.read_reply(op, command, got, &mut versions).is_some());
        if !is_sound {
            self.ops[op].outcome = Outcome::Unknown;
            let text = format!("{:?} got {:?}, line {line}", call.0, call.1);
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
        got: &Answer,
        versions: &mut Vec<(KeyId, u32)>,
    ) -> Option<()> {
        match kind(command) {
            _ if keys::is_fuse(command.keys[0]) => self.read_fuse(op, command, got, versions)?,
            Kind::Read | Kind::Raise => {
                for (key, value) in command.values(got)? {
                    let version =
                        value.number().filter(|&v| v > 0 || kind(command) == Kind::Read)?;
                    versions.push((self.key_id(key), version));
                }
            }
            Kind::Push | Kind::Finish => self.ops[op].value = got.number()?,
            Kind::Pop | Kind::Move => {
                for name in command.taken(got)? {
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
        got: &Answer,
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
