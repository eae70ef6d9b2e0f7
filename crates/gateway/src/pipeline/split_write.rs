//! A write of cache keys in several slots: `DEL`, `UNLINK`, `MSET`, or a transaction that watches nothing.
//!
//! Many clients refill a hot key at once, so no cache key may wait for another shard. The write is therefore split,
//! and its pieces go out as one run. Success means that all ran at one time. If only some did, the reply is `UNKNOWN`.

use std::collections::BTreeMap;

use cluster::{Database, slot_of};
use keyspace::{Access, Group, KeySpec, Merge, Scope};
use resp::{Args, Protocol};
use smallvec::SmallVec;
use wire::{Op, fingerprint};

use super::plan::{Change, DataCommand, Plan, Planner, Work};
use super::split::{Piece, Split, SplitWrite};

impl Planner<'_> {
    /// The plan for a lone command or a transaction, if that may be split and has to be.
    #[inline]
    pub(super) fn split_write(
        &self,
        commands: &[DataCommand],
        is_transaction: bool,
    ) -> Option<Plan> {
        let has_shards = self.map.shard_count() > 1 && !self.database.is_undivided();
        (!self.cache_keys.is_empty() && has_shards && self.may_split(commands))
            .then(|| plan(commands, is_transaction, self.protocol))
    }

    fn may_split(&self, commands: &[DataCommand]) -> bool {
        let keys = || commands.iter().flat_map(DataCommand::keys);
        commands.iter().all(has_steps)
            && keys().zip(keys().skip(1)).any(|(key, next)| slot_of(key) != slot_of(next))
            && keys().all(|key| self.cache_keys.contains(self.database, key))
            && !may_take_value(commands)
    }
}

/// How the replies of a command's steps merge, if it may have several.
fn merge_of(command: &DataCommand) -> Option<Merge> {
    let spec = command.spec()?;
    if let Scope::EachKey(merge) = spec.scope { Some(merge) } else { spec.divides }
}

/// How many arguments go with each key of a command that has several steps.
fn stride(command: &DataCommand) -> usize {
    match command.spec().map(|spec| spec.key_spec) {
        Some(KeySpec::Range { step, .. }) => step,
        _ => 1,
    }
}

/// Whether it is one that a cache sends, and is the same as one command for each of its keys.
fn has_steps(command: &DataCommand) -> bool {
    let Some(spec) = command.spec() else { return false };
    if merge_of(command).is_some() {
        return (command.args().len() - 1).is_multiple_of(stride(command));
    }
    let removes_nothing =
        spec.access == Access::Read || spec.grows || spec.may_set_ttl(command.args());
    command.keys().len() == 1
        && match spec.group {
            Group::String | Group::Bitmap | Group::Hash => removes_nothing,
            group => group == Group::Key,
        }
}

/// Whether a key may be read and then deleted. Its value is then a job like a popped one, which only a reply from
/// one shard can have a receipt for.
fn may_take_value(commands: &[DataCommand]) -> bool {
    let mut seen = std::collections::BTreeSet::new();
    commands.len() > 1
        && commands.iter().any(|command| match command.spec() {
            Some(spec) if spec.divides.is_some() => {
                !spec.grows && command.keys().iter().any(|key| seen.contains(key))
            }
            _ => {
                seen.extend(command.keys());
                false
            }
        })
}

fn plan(commands: &[DataCommand], is_transaction: bool, protocol: Protocol) -> Plan {
    let mut write = SplitWrite {
        is_transaction,
        commands: Vec::new(),
        piece_of_step: Vec::new(),
        keys: Vec::new(),
    };
    let (mut pieces, mut piece_of_slot) = (Vec::<(u16, Vec<Args>)>::new(), BTreeMap::new());
    for command in commands {
        let (keys, merge) = (command.keys(), merge_of(command));
        let (name, rest) = command.args().split_first().expect("a command has a name");
        let is_write = command.spec().is_some_and(|spec| spec.access == Access::Write);
        write.commands.push((keys.len(), merge));
        let steps = rest.chunks(merge.map_or(rest.len(), |_| stride(command)));
        for (key, words) in keys.into_iter().zip(steps) {
            let (slot, next) = (slot_of(key), pieces.len());
            let piece =
                if is_transaction { *piece_of_slot.entry(slot).or_insert(next) } else { next };
            if piece == next {
                pieces.push((slot, Vec::with_capacity(1)));
                write.keys.push(SmallVec::new());
            }
            pieces[piece].1.push([name].into_iter().chain(words).cloned().collect());
            write.keys[piece].extend(is_write.then(|| fingerprint(key)));
            write.piece_of_step.push(piece as u32);
        }
    }
    let encode = |(slot, mut commands): (u16, Vec<Args>)| {
        let op = match is_transaction {
            true => Op::Transaction { watches: Vec::new(), commands },
            false => Op::Command(commands.remove(0)),
        };
        Piece { slot, op: op.encode_in(Database::ZERO, protocol) }
    };
    let split = Split::of_write(pieces.into_iter().map(encode).collect(), write);
    let growth = commands.iter().map(DataCommand::growth).max().unwrap_or_default();
    let change = Some(Change { growth, ..Change::default() });
    Plan { work: Work::Split(Box::new(split)), change, ..Plan::default() }
}
