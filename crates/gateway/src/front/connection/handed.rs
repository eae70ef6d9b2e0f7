//! Gives a [`Screen`] to the pushes on the lists in `clients.unique_pushes`, and remembers which items the connection has
//! been handed. A worker that pushes one of those is retrying its job, where a producer would be repeating itself.

use std::collections::VecDeque;

use keyspace::{Command, glob_matches};
use resp::{Args, Reply};
use wire::{Op, Screen};

use crate::pipeline::plan::{Growth, Memory, Plan, Work};

/// A job that comes back after more than this many others goes to the ledger instead.
const HANDED_MAX: usize = 512;

/// The hashes of the latest strings in the replies to a connection's pops, scripts and transactions.
#[derive(Default)]
pub struct Handed(VecDeque<u64>);

impl Handed {
    pub fn note(&mut self, reply: &Reply) {
        match reply {
            Reply::Bulk(item) => {
                self.0.truncate(HANDED_MAX - 1);
                self.0.push_front(Screen::hash(item));
            }
            Reply::Array(parts) | Reply::Set(parts) => parts.iter().for_each(|it| self.note(it)),
            _ => {}
        }
    }

    pub fn screen(&self, plan: &mut Plan, patterns: &[String]) {
        if plan.is_once() || plan.change.as_ref().is_none_or(|it| it.growth != Growth::Likely) {
            return;
        }
        let (Some(op), Work::One(piece)) = (plan.decode(), &mut plan.work) else { return };
        let commands = || op.commands().iter().map(|args| (keyspace::lookup(&args[0]), args));
        let is_watched = matches!(&op, Op::Transaction { watches, .. } if !watches.is_empty());
        if is_watched || commands().any(may_take_job) {
            return;
        }
        let mut screen = Screen::default();
        for (_, args) in commands().filter(|it| it.0.is_some_and(|it| it.pushes.is_some())) {
            if patterns.iter().any(|it| args[1] == it || glob_matches(it.as_bytes(), &args[1])) {
                screen.keys.push(args[1].clone());
                screen.handed_back.extend(args[2..].iter().filter_map(|item| self.find(item)));
            }
        }
        if !screen.keys.is_empty() {
            screen.keys.sort();
            screen.keys.dedup();
            screen.handed_back.sort_unstable();
            piece.op = Op::with_screen(&piece.op, &screen);
            plan.crossing.iter_mut().for_each(|it| it.request = piece.op.clone());
            if let Some(change) = &mut plan.change {
                change.memory.get_or_insert(Memory::Items);
            }
        }
    }

    fn find(&self, item: &[u8]) -> Option<u64> {
        self.0.front().map(|_| Screen::hash(item)).filter(|hash| self.0.contains(hash))
    }
}

/// A transaction with such a command may be moving a job, so its pushes all count.
fn may_take_job((command, args): (Option<&Command>, &Args)) -> bool {
    command.is_none_or(|it| it.may_take(args))
}
