//! Voids the writes of level 1 that found a key whose time was up.
//!
//! Such a key ended a commit later, once the replicas had [measured its life](super::ageing). What a write had added
//! to it would have gone with it, so a *patient* write was void. Above level 1 no write is patient, and no key is due.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::Database;
use keyspace::{Command, Context, Group, Kind};
use resp::{Args, Reply};
use timestamp::Time;
use wire::{LedgerCommand, Op};

use crate::state::execute::Decoded;
use crate::state::waiters::Waiter;
use crate::state::{State, blocking, qualified};

impl State {
    /// Whether the op that is about to run must be void for a key that it names. A script's keys are checked as it comes to them.
    #[inline]
    pub(in crate::state) fn names_due_key(&self, encoded: &[u8], decoded: &Decoded) -> bool {
        let (Some(age), Ok((op, _))) = (self.due_through(), decoded) else {
            return false;
        };
        let database = Op::database_of(encoded);
        let is_due = |key: &Bytes| self.is_due(database, key, age);
        let finds_one = |args: &[Bytes]| match keyspace::lookup_at(self.level(), &args[0]) {
            Some(command) => self.finds_due_key(database, command, args),
            None => {
                matches!(LedgerCommand::parse(args), Some(Ok(LedgerCommand::Requeue { key, .. })) if is_due(key))
            }
        };
        op.commands().iter().any(|args| finds_one(args))
            || matches!(op, Op::Transaction { watches, .. } if watches.iter().any(|it| is_due(&it.key)))
    }

    /// Whether the op that is running must be void for a key whose old value matters to this command of it.
    #[inline]
    pub(in crate::state) fn finds_due_key(
        &self,
        database: Database,
        command: &Command,
        args: &[Bytes],
    ) -> bool {
        self.due_through().is_some_and(|age| {
            command.scope.is_keyed()
                && command.group != Group::Scripting
                && !command.overwrites(args)
                && command.keys(args).into_iter().any(|key| self.is_due(database, key, age))
        })
    }

    /// Whether the op that is about to run may be stopped by [`State::wakes_move_to_due_key`].
    #[inline]
    pub(in crate::state) fn may_wake_move_to_due_key(
        &self,
        database: Database,
        commands: &[Args],
    ) -> bool {
        let waiters = &self.tables.waiters;
        let is_awaited = |key: &Bytes| waiters.is_awaited(&qualified(database, key));
        let may_wake = |args: &Args| match keyspace::lookup_at(self.level(), &args[0]) {
            Some(command) => command.keys(args).into_iter().any(is_awaited),
            None => true,
        };
        waiters.has_moves() && self.due_through().is_some() && commands.iter().any(may_wake)
    }

    /// Whether the op that has just run must be void, since an item of the lists that it has made would be moved
    /// to a key that is due. Each woken move can wake another.
    pub(in crate::state) fn wakes_move_to_due_key(&self, context: &Context) -> bool {
        let (waiters, database) = (&self.tables.waiters, context.database);
        let Some(age) = self.due_through().filter(|_| waiters.has_moves()) else { return false };
        let length = |key: &Bytes| {
            let key = key.slice_ref(Database::of_qualified(key).1);
            let op = Op::Command([Bytes::from_static(b"llen"), key].into_iter().collect());
            match self.read(database, &op, self.tables.stamp, 0).reply {
                Reply::Integer(length) => length as usize,
                _ => 0,
            }
        };
        let made = context.effects.changed.as_slice().iter().filter(|it| it.how.may_give_item());
        let awaited = made.map(|it| &it.key).filter(|key| waiters.is_awaited(key));
        let mut pushes = Vec::from_iter(awaited.map(|key| (key.clone(), length(key))));
        let mut lines = BTreeMap::new();
        while let Some((key, mut items)) = pushes.pop() {
            let first =
                || waiters.lines.whole(key.clone(), keyspace::Need::Item(Kind::List)).into_iter();
            let line = lines.entry(key.clone()).or_insert_with(first);
            while items > 0
                && let Some(waiter) = line.next()
            {
                context.meter.charge_request(self.prices().lookup() * waiter.wait.needs.len());
                items -= usize::from(self.would_take_from(waiter, &key));
                let Some(destination) = waiter.wait.destinations.first() else { continue };
                if self.is_due(database, Database::of_qualified(destination).1, age) {
                    return true;
                }
                pushes.push((destination.clone(), 1));
            }
        }
        false
    }

    /// Whether this pop would take an item of that list when its turn came, and not leave it to the next.
    fn would_take_from(&self, waiter: &Waiter, list: &Bytes) -> bool {
        let kind = |key: &Bytes| self.keyspace.kind_of(key, self.tables.stamp);
        blocking::may_be_woken(self, waiter)
            && waiter.wait.keys().all(|key| key == list || kind(key) != Some(Kind::List))
            && waiter.wait.destinations.first().and_then(kind).is_none_or(|it| it == Kind::List)
    }

    /// Whether this is a move whose item would go with its destination. [`State::wakes_move_to_due_key`] cannot foresee
    /// all that the pops ahead of it will do, so this is asked again as it is woken.
    pub(in crate::state) fn moves_to_due_key(&self, waiter: &Waiter) -> bool {
        let count = if self.level().reaches(level::Level::FOURTH) { usize::MAX } else { 1 };
        waiter.wait.destinations.iter().take(count).any(|destination| {
            let (database, key) = Database::of_qualified(destination);
            self.due_at_stamp().is_some_and(|age| self.is_due(database, key, age))
        })
    }

    /// The age as of which the op in progress must find no due key, if there may be one. That goes by its stamp,
    /// since its gateway's idea of the time is behind by as long as the last status took to be heard.
    #[inline]
    fn due_through(&self) -> Option<Time> {
        self.is_op_patient.then(|| self.due_at_stamp())?
    }

    #[inline]
    fn due_at_stamp(&self) -> Option<Time> {
        let age = Time::from_nanos(self.tables.ageing.at(self.tables.stamp.nanos()));
        let may_be_due = self.tables.ended_age() < age && self.keyspace.next_end()? <= age;
        may_be_due.then_some(age)
    }

    fn is_due(&self, database: Database, key: &[u8], age: Time) -> bool {
        let end = self.keyspace.end_of(database, key);
        end.is_some_and(|end| self.tables.ended_age() < end && end <= age)
    }
}
