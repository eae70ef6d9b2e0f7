//! Keeps commands from seeing the jobs that are in doubt.
//!
//! The commands for leases go on, since they pass over those jobs or wait only for their own. But no take answers nil
//! while one of them is due. Any other use of the stream waits in its line, which keeps new intents away meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use cluster::{Database, slot_of};
use keyspace::{Command, Context, Excess, Group, UndoLog};
use resp::Reply;
use wire::holds::AttemptId;
use wire::{Op, Time, Watch};

use super::super::holder::is_line_moving;
use super::table::Intent;
use crate::Rule;
use crate::state::State;

impl State {
    /// Whether the command names a job that is in doubt. It then comes again, with no place in any line.
    pub(in crate::state) fn names_job_in_doubt(&self, command: &Command, args: &[Bytes]) -> bool {
        let intents = &self.tables.holds.intents;
        intents.has_jobs()
            && command.token_in(args).is_some_and(|token| intents.has_any_job(&args[1], &[token]))
    }

    /// Whether this key has a job in doubt that one of its verdicts would leave due.
    pub(in crate::state) fn hides_due_job(&self, key: &[u8], time: Time) -> bool {
        self.tables.holds.intents.has_stream(key) && self.keyspace.has_postponed_due_job(key, time)
    }

    /// Whether the command is a take that passes over such a job.
    #[inline]
    pub(in crate::state) fn passes_due_job(
        &self,
        (database, time): (Database, Time),
        command: &Command,
        args: &[Bytes],
    ) -> bool {
        database == Database::ZERO
            && command.takes_jobs()
            && self.tables.holds.intents.has_jobs()
            && command.keys(args).into_iter().any(|key| self.hides_due_job(key, time))
    }

    /// Runs such a take. If it gets no other job and cannot park, its request is put off.
    #[cold]
    pub(in crate::state) fn take_past_due_job(
        &mut self,
        command: &Command,
        args: &[Bytes],
        context: &mut Context,
    ) -> Reply {
        let is_lone = context.removals.is_none();
        let can_park = is_lone && command.timeout(args) != Ok(Some(Duration::ZERO));
        // One that answers nil may have buried jobs.
        if !can_park && context.undo.is_none() {
            context.undo = Some(UndoLog::default());
            context.carried.unshared.clear();
        }
        let reply = self.keyspace.execute(command, args, self.tables.stamp, context);
        if can_park || reply != Reply::NilArray {
            return reply;
        }
        context.meter.stop(Excess::DueKey);
        Excess::DueKey.reply()
    }

    /// Whether a push in doubt, if it commits, has changed a list of database 0 since it was watched.
    pub(in crate::state) fn doubts_watch(&self, watches: &[Watch]) -> bool {
        let intents = &self.tables.holds.intents;
        if watches.is_empty() || !intents.has_jobs() {
            return false;
        }
        let mut began = BTreeMap::new();
        for watch in watches.iter().filter(|it| it.stamp.is_none()) {
            let first = began.entry(&watch.key).or_insert(Time::MAX);
            *first = watch.began.min(*first);
        }
        let slots = BTreeSet::from_iter(began.keys().map(|key| slot_of(key)));
        // A list is in the slot of its stream.
        let streams = intents.streams().filter(|it| slots.contains(&slot_of(it)));
        streams.flat_map(|it| intents.on_stream(it)).any(|intent| {
            let watched = intent.handover.as_ref().and_then(|it| began.get(&it.list));
            watched.is_some_and(|&began| began < intent.since)
        })
    }

    /// The time of the oldest intent on this stream's jobs.
    pub(in crate::state) fn in_doubt_since(&self, stream: &Bytes) -> Option<Time> {
        self.tables.holds.intents.on_stream(stream).map(|it| it.since).min()
    }

    /// Whether a command that is not for leases may use these keys. If not, it gets a place in their lines.
    pub(in crate::state) fn admit_to_streams<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a Bytes>,
    ) -> bool {
        let (time, level, mut is_free) = (self.tables.stamp, self.level(), true);
        for key in keys {
            let Some(since) = self.in_doubt_since(key) else { continue };
            is_free = false;
            self.is_taking_turns |= is_line_moving(since, time, level);
            let turns = &mut self.tables.holds.turns;
            turns.edit(key, |line| line.note_refused(None, time, level.lifetimes()));
        }
        is_free || !Rule::HeldKeysStopCommands.is_kept()
    }

    /// The intents on the jobs that a read could see.
    pub(in crate::state) fn intents_on_jobs_of(&self, op: &Op) -> BTreeSet<AttemptId> {
        let (intents, mut found) = (&self.tables.holds.intents, BTreeSet::new());
        let mut add = |it: &Intent| _ = found.insert(it.id);
        for args in op.commands().iter().filter(|_| intents.has_jobs()) {
            match keyspace::lookup(&args[0]) {
                // A script can reach any key of its slots, or any at all if this shard has them all.
                Some(script) if script.group == Group::Scripting => {
                    let slots = Vec::from_iter(script.keys(args).iter().map(|key| slot_of(key)));
                    let is_reached =
                        |it: &&Intent| slots.contains(&(it.anchor as u16)) || self.has_all_slots();
                    intents
                        .iter()
                        .filter(|it| !it.jobs.is_empty())
                        .filter(is_reached)
                        .for_each(&mut add);
                }
                Some(command) if command.scope.is_keyed() && !command.keeps_leases() => {
                    let streams = command.keys(args).into_iter();
                    streams.flat_map(|it| intents.on_stream(it)).for_each(&mut add);
                }
                _ => {}
            }
        }
        found
    }
}
