//! Turns a connection's input into entries on its queue.

use resp::{Args, Reply};

use super::entry::{Entry, Failure, State};
use super::{Client, Life};
use crate::context::Context;
use crate::local::{self, Action};

/// Unanswered commands of one connection, unless it holds its writes.
const QUEUE_BYTES: usize = 32 << 20;

/// Commands parsed in one turn, so that one client's backlog cannot hold up the node.
const PARSE_BUDGET: usize = 4096;
const REPLY_BYTES_PER_COMMAND: usize = 64;

impl Client {
    pub(super) fn parse(&mut self, context: &mut Context) {
        self.is_parsing_blocked = false;
        while self.turn_spent < PARSE_BUDGET && self.survey.is_none() {
            self.turn_spent += 1;
            if self.life >= Life::Draining {
                return;
            }
            if !self.has_room(context) {
                self.is_parsing_blocked = !self.input.is_empty() || self.deferred.is_some();
                return;
            }
            let Some(args) = self.next_command(context) else { return };
            match local::interpret(self, args, self.queue.is_empty(), context) {
                Action::Defer(args) => self.deferred = Some(args),
                Action::Reply(reply) => self.answer(reply, context),
                Action::Send(plan) => {
                    self.enqueue(
                        Entry::planned(plan, self.settings.protocol, context.now),
                        context,
                    );
                }
                Action::Survey(args) => self.survey = Some(args),
                Action::Exec(plan, kept) => {
                    let mut entry = Entry::planned(plan, self.settings.protocol, context.now);
                    entry.bytes += kept.weight();
                    entry.extras_mut().kept = kept;
                    self.enqueue(entry, context);
                }
                Action::Watch(plan, keys) => {
                    let mut entry = Entry::planned(plan, self.settings.protocol, context.now);
                    entry.extras_mut().watched = keys;
                    self.enqueue(entry, context);
                }
            }
        }
        self.is_parsing_blocked = true;
        self.wake(context);
    }

    fn has_room(&self, context: &Context) -> bool {
        let Some(last) = self.queue.back() else { return !self.login.is_checking };
        let has_space = if self.settings.hold.is_zero() {
            self.queue_bytes < QUEUE_BYTES
        } else {
            context.stats.held_bytes < context.config.max_held_bytes
        };
        has_space && !last.is_barrier() && self.deferred.is_none()
    }

    pub(super) fn next_command(&mut self, context: &mut Context) -> Option<Args> {
        if self.deferred.is_some() {
            return self.deferred.take();
        }
        self.command_sent = self.arrivals.oldest(self.input.len()).unwrap_or(context.now);
        match self.parser.parse(&mut self.input, self.login.limits(context)) {
            Ok(args) => args,
            Err(error) => {
                self.answer(error.reply(), context);
                self.stop_parsing();
                None
            }
        }
    }

    /// Counts a reply made here against the turn's budget: `COMMAND` costs far more than `PING`.
    pub fn spend_turn(&mut self, reply: &Reply) {
        self.turn_spent += reply.weight() / REPLY_BYTES_PER_COMMAND;
    }

    pub fn answer(&mut self, reply: Reply, context: &mut Context) {
        self.spend_turn(&reply);
        self.enqueue(Entry::answered(reply, self.settings.protocol, context.now), context);
    }

    fn enqueue(&mut self, mut entry: Entry, context: &mut Context) {
        let number = self.tail();
        entry.note_freeze(&context.freeze);
        entry.sent = self.command_sent;
        entry.begins_pipeline = self.queue.is_empty() && self.output.unwritten().is_empty();
        let stats = &mut context.stats;
        entry.is_held = !self.settings.hold.is_zero();
        let is_refused = !entry.is_held
            && entry.state == State::Unsent
            && stats.queued_bytes >= context.config.max_queued_bytes;
        if is_refused {
            // It waits only for its turn to be answered, and must not weigh on the node meanwhile.
            entry.parts.clear();
            entry.bytes = size_of::<Entry>();
        }
        stats.commands += 1;
        *stats.bytes_mut(entry.is_held) += entry.bytes;
        self.queue_bytes += entry.bytes;
        if entry.is_write() {
            self.writes_end = number + 1;
        }
        if entry.claim().is_some() {
            self.claims.push_back(number);
        }
        self.queue.push_back(entry);
        if is_refused {
            self.fail(number, Failure::Overloaded, context);
        } else if self.life == Life::InputEnded {
            self.abandon_blocking_pop(context);
        }
    }
}
