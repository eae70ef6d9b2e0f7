//! Decides whether an op belongs to this shard. A new kind of op says in [`reach`] what it touches.

use bytes::Bytes;
use cluster::{Database, SlotSet};
use keyspace::{Group, Level, Scope};
use smallvec::SmallVec;
use wire::{Grant, LedgerCommand, Op, ScriptCommand};

use super::State;

/// The slots that an op depends on.
#[derive(Default)]
pub struct Reach {
    /// Those of its keys, without neighbouring repeats.
    slots: SmallVec<[u16; 2]>,
    /// It concerns keys that it does not name.
    is_keyless: bool,
    /// It needs all of database 0 in one shard.
    is_unconfined: bool,
    may_publish: bool,
    /// It concerns every database.
    spans_databases: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Placement {
    Here,
    /// Its gateway must send it again, when it knows where to.
    Elsewhere,
    /// It was made for a cluster of one shard, and no one shard has all its keys any more.
    Scattered,
}

pub fn reach(level: Level, database: Database, op: &Op) -> Reach {
    let mut reach = Reach::default();
    match op {
        Op::Command(args) => reach.add_command(level, database, args),
        Op::Once(_, args) => reach = Reach::of_once(level, database, args),
        Op::Transaction { watches, commands } => {
            watches.iter().for_each(|watch| reach.add_key(database, &watch.key));
            commands.iter().for_each(|args| reach.add_command(level, database, args));
            reach.is_unconfined |= reach.is_keyless;
        }
        Op::Bind(once) => reach.add_slot(once.home_slot()),
        Op::Stamp(key) | Op::Return(key) => reach.add_key(database, key),
        Op::Census(_) | Op::Script { .. } | Op::Move(_) | Op::MoveStep(_) | Op::Upgrade(_) => {}
        Op::Across(step) => step.slot().into_iter().for_each(|slot| reach.add_slot(slot)),
        Op::Decide(it) => reach.add_slot(it.terms.attempt.anchor as u16),
        Op::Fragment(_) | Op::Uploaded(_) | Op::Notify(_) | Op::Revise(_) => {}
    }
    reach
}

impl Reach {
    /// A command under `WB.ONCE` always has a slot, since its repeats must find its record. If it
    /// names no key, that is the slot by which gateways route it.
    pub fn of_once(level: Level, database: Database, args: &[Bytes]) -> Reach {
        let mut reach = Reach::default();
        reach.add_command(level, database, args);
        if reach.slots.is_empty() {
            let is_publish =
                keyspace::lookup_at(level, &args[0]).is_some_and(|it| it.group == Group::PubSub);
            match args.get(1).filter(|_| is_publish) {
                Some(channel) => reach.add_key(database, channel),
                None => reach.add_slot(database.slots().start),
            }
        }
        reach
    }

    pub fn first_slot(&self) -> Option<u16> {
        self.slots.first().copied()
    }

    pub fn touches(&self, slots: &SlotSet) -> bool {
        self.slots.iter().any(|&slot| slots.contains(slot))
    }

    fn add_command(&mut self, level: Level, database: Database, args: &[Bytes]) {
        let Some(command) = keyspace::lookup_at(level, &args[0]) else {
            return match LedgerCommand::parse_at(level, args)
                .and_then(Result::ok)
                .map(|it| it.key())
            {
                Some(Some(key)) => self.add_key(database, key),
                Some(None) => self.add_keyless(database),
                None => {}
            };
        };
        self.may_publish |= command.publishes();
        match command.scope {
            _ if command.group == Group::Scripting => self.add_script(database, args),
            _ if command.spans_databases => (self.is_keyless, self.spans_databases) = (true, true),
            Scope::Cursor if !database.is_undivided() => {
                keyspace::cursor_slot(args).into_iter().for_each(|slot| self.add_slot(slot));
            }
            scope if scope.is_keyed() => {
                command.keys(args).into_iter().for_each(|key| self.add_key(database, key));
            }
            _ => self.add_keyless(database),
        }
    }

    fn add_script(&mut self, database: Database, args: &[Bytes]) {
        let Some((grant, sent)) = Grant::split_off(args) else { return };
        let Ok(ScriptCommand::Eval(eval)) = ScriptCommand::parse(sent) else { return };
        self.may_publish |= !eval.is_read_only;
        eval.keys.iter().for_each(|key| self.add_key(database, key));
        match grant.is_confined {
            true => {}
            false if database.is_undivided() => self.add_slot(database.slots().start),
            // If the cluster has grown since, it runs as its gateway would now have it run: confined.
            false if have_one_slot(eval.keys) => {}
            false => self.is_unconfined = true,
        }
    }

    fn add_keyless(&mut self, database: Database) {
        match database.is_undivided() {
            true => self.add_slot(database.slots().start),
            false => self.is_keyless = true,
        }
    }

    fn add_key(&mut self, database: Database, key: &[u8]) {
        self.add_slot(database.slot_of(key));
    }

    /// The first slot of an undivided database stands for them all.
    fn add_slot(&mut self, slot: u16) {
        let database = Database::of_slot(slot);
        let slot = if database.is_undivided() { database.slots().start } else { slot };
        if self.slots.last() != Some(&slot) {
            self.slots.push(slot);
        }
    }
}

fn have_one_slot(keys: &[Bytes]) -> bool {
    let mut slots = keys.iter().map(|key| cluster::slot_of(key));
    slots.next().is_some_and(|first| slots.all(|slot| slot == first))
}

impl State {
    /// Confines a script that was granted all of database 0, if that is no longer all here.
    pub(super) fn confine(&self, mut grant: Grant, database: Database) -> Grant {
        let owns_all = || SlotSet::from(database.slots()).is_subset(self.keyspace.owned());
        grant.is_confined = grant.is_confined || !database.is_undivided() && !owns_all();
        grant
    }

    /// A plain command on a key that is not owned fails without changing anything. So it need not
    /// be placed before it runs, but only if it fails, and ordinary commands pay nothing.
    #[inline]
    pub(super) fn must_place_first(&self, database: Database, op: &Op) -> bool {
        let Op::Command(args) = op else { return true };
        ScriptCommand::is_eval(&args[0])
            || self.tables.moves.is_handing_over()
            || self.keyspace.owned().is_empty()
            || database.is_undivided() && !self.keyspace.owns(database.slots().start)
    }

    #[inline(never)]
    pub(super) fn place(&self, database: Database, op: &Op) -> Placement {
        let Reach { slots, is_keyless, is_unconfined, may_publish, spans_databases } =
            reach(self.level(), database, op);
        let owned = self.keyspace.owned();
        if is_keyless && matches!(op, Op::Command(_)) {
            // Such a command runs in all shards at one time. Slots that are between two shards
            // then would be seen by neither.
            let waits =
                self.tables.moves.is_handing_over() && crate::Rule::KeylessWaitsForTake.is_kept();
            return if waits { Placement::Elsewhere } else { Placement::Here };
        }
        let owns = |database: Database| SlotSet::from(database.slots()).is_subset(owned);
        if is_unconfined && !owns(Database::ZERO) || spans_databases && !Database::all().all(owns) {
            return Placement::Scattered;
        }
        // Any shard could publish it, but subscribers stop listening to one that has been closed.
        let is_unheard =
            may_publish && owned.is_empty() && crate::Rule::OnlyOwnersPublish.is_kept();
        match slots[..] {
            [] if is_unheard => Placement::Elsewhere,
            _ if slots.iter().all(|&slot| owned.contains(slot)) => Placement::Here,
            [_] => Placement::Elsewhere,
            _ => Placement::Scattered,
        }
    }
}
