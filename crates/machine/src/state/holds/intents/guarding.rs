//! Keeps commands from seeing the jobs that are in doubt.
//!
//! The commands for leases go on, since they pass over those jobs or wait only for their own. Any other use of the
//! stream waits in its line, which keeps new intents away meanwhile.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::slot_of;
use keyspace::{Command, Group};
use wire::holds::AttemptId;
use wire::{Op, Time};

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
