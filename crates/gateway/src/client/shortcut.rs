//! The most common command takes a shorter path: a read of this node's own shard, on a connection
//! with nothing in flight.
//!
//! The queue, the encoded op and the ticket exist to keep order and to survive a failed replica.
//! A read that the replica next door can answer this instant needs none of them. It is judged by
//! the same rules, and the first command that does not qualify takes the usual path, as do all
//! behind it.

use keyspace::Access;
use resp::Args;
use wire::{Op, Question, Validity};

use super::{Client, Life};
use crate::context::Context;
use crate::latency::Kind;
use crate::local::Consistency;
use crate::{Event, Nearby};

/// So that one client cannot hold up the node, or run far ahead of its socket.
const COMMANDS_MAX: usize = 1024;
const OUTPUT_BYTES_MAX: usize = 256 << 10;

impl Client {
    /// Returns whether it has dealt with all the input.
    pub(super) fn take_shortcut(&mut self, nearby: Nearby, context: &mut Context) -> bool {
        let is_idle = self.queue.is_empty() && self.deferred.is_none() && self.survey.is_none();
        let may_read = self.login.role.is_some() && !self.transaction.is_open();
        if !is_idle || !may_read || self.settings.consistency == Consistency::Linearizable {
            return false;
        }
        let was_empty = self.output.unwritten().is_empty();
        for _ in 0..COMMANDS_MAX {
            if self.deferred.is_some() || self.output.unwritten().len() > OUTPUT_BYTES_MAX {
                break;
            }
            let Some(args) = self.next_command(context) else { break };
            self.deferred = self.read_nearby(args, nearby, context);
        }
        if was_empty && !self.output.unwritten().is_empty() {
            context.outputs.events.push_back(Event::Output(self.id));
        }
        self.drop_if_not_reading(context);
        self.life == Life::Open && self.input.is_empty() && self.deferred.is_none()
    }

    /// Gives the command back if it must take the usual path.
    fn read_nearby(&mut self, args: Args, nearby: Nearby, context: &mut Context) -> Option<Args> {
        let Some(shard) = shard_of_read(&args, context.shards.len()) else { return Some(args) };
        let (op, floor) = (Op::Command(args), self.read_floor(context));
        let since = (self.settings.consistency == Consistency::Causal).then_some(self.opened);
        let found = nearby(shard, Question { op: &op, floor, since, validity: Validity::ToFloor });
        let Some(found) = found.filter(|it| it.valid_until >= it.stamp.max(self.floor)) else {
            let Op::Command(args) = op else { unreachable!("made just above") };
            return Some(args);
        };
        self.raise_floor(found.stamp, context);
        self.output.push_reply(&found.reply, self.settings.protocol, context);
        context.stats.commands += 1;
        context.latencies.record(Kind::Read, Default::default());
        None
    }
}

/// `None` unless it is a well-formed read of one key.
fn shard_of_read(args: &Args, shards: usize) -> Option<usize> {
    let command = keyspace::lookup(&args[0]).filter(|command| command.access == Access::Read)?;
    if !command.scope.is_keyed() {
        return None;
    }
    command.check_arity(args).ok()?;
    let [key] = command.keys(args)[..] else { return None };
    Some(if shards == 1 { 0 } else { cluster::shard_of(cluster::slot_of(key), shards) })
}
