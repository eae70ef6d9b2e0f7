//! Applies neighbouring pushes and pops of one list with one look-up.
//!
//! Every replica applies every op, so this bounds what a hot queue can do. The first op of a run takes the usual
//! path. Once that has succeeded, the list is known to be here and to be a list, and those behind it need few
//! checks. A run ends before any op that could have another effect than on the list, the history and its
//! own outcome. It never makes or empties a list, so it wakes nobody. See journal/peak-throughput.md.

use std::iter::Peekable;

use cluster::Database;
use keyspace::{Context, End, Level, Meter, Origin};
use wire::Op;

use super::outcomes::OutcomesBuilder;
use super::{State, StepKind};

/// `LPUSH`, `RPUSH`, `LPOP` or `RPOP` of one item.
#[derive(Clone, Copy)]
pub struct QueueOp<'a> {
    database: Database,
    key: &'a [u8],
    end: End,
    /// Absent for a pop.
    pushed: Option<&'a [u8]>,
}

impl<'a> QueueOp<'a> {
    #[inline(always)]
    pub fn parse(encoded: &'a [u8]) -> Option<QueueOp<'a>> {
        let (name, key, pushed) = Op::short_command(encoded)?;
        let (side, verb) = name.split_first()?;
        let end = match side.to_ascii_lowercase() {
            b'l' => End::Left,
            b'r' => End::Right,
            _ => return None,
        };
        let is_known = match pushed {
            Some(_) => verb.eq_ignore_ascii_case(b"push"),
            None => verb.eq_ignore_ascii_case(b"pop"),
        };
        is_known.then(|| QueueOp { database: Op::database_of(encoded), key, end, pushed })
    }

    /// The op, if it is for the same list as this one.
    #[inline(always)]
    fn follower(self, encoded: &'a [u8]) -> Option<QueueOp<'a>> {
        QueueOp::parse(encoded).filter(|it| it.key == self.key && it.database == self.database)
    }
}

impl State {
    /// `first` has just succeeded, and has woken nobody, so the context is still its own.
    /// Takes from `rest` the ops that can run with it, and adds their outcomes.
    #[inline]
    pub(super) fn run_queue<'a>(
        &mut self,
        first: QueueOp<'a>,
        rest: &mut Peekable<impl Iterator<Item = &'a [u8]>>,
        context: &mut Context,
        out: &mut OutcomesBuilder,
    ) {
        let level = self.level();
        if rest.peek().and_then(|op| first.follower(op)).is_none()
            || !level.reaches(Level::SECOND)
            || self.stopped_by_ledger().is_some()
            || context.carried.events.publish(keyspace::EventClasses::LIST)
        {
            return;
        }
        let room = self.budget.room_until_full(self.used_bytes());
        let Some(mut room) = room.min(self.free_bytes_of(first.database)) else { return };
        let (prices, limits, stamp) = (level.prices(), level.limits(), self.tables.stamp);
        let qualified = first.database.qualify(first.key);
        out.key_ends_at = self.end_for_receipts(self.keyspace.end_of(first.database, first.key));
        let State { keyspace, budget, trail, ops_applied, .. } = self;
        context.meter = Meter::at(level);
        keyspace.edit_queue(first.key, stamp, context, |mut queue| {
            while !out.is_large(limits)
                && !budget.is_spent()
                && let Some(&encoded) = rest.peek()
                && let Some(op) = first.follower(encoded)
            {
                let mark = out.mark();
                let work = match op.pushed {
                    Some(item) if item.len() < room => {
                        room -= item.len() + 1;
                        queue.push(op.end, item);
                        resp::encode_length(queue.length(), &mut out.replies);
                        prices.push() + prices.copy(item.len())
                    }
                    None if queue.length() > 1 => {
                        let origin = Origin::of_end(op.end);
                        let bytes = queue.pop(op.end, |item| {
                            resp::encode_bulk(item, &mut out.replies);
                            out.add_receipt_for_reply(&qualified, item.len(), origin.code(), &[]);
                            item.len()
                        });
                        prices.copy(bytes.unwrap_or(0)) + 2 * prices.copy(first.key.len())
                    }
                    _ => return,
                };
                out.bill(wire::billing::work_of_op(work, encoded.len()));
                out.push_reply(mark);
                budget.charge_op(work, encoded.len(), None);
                let reply = || StepKind::Ran(out.replies[mark.replies..].to_vec().into());
                trail.record(stamp, encoded, reply);
                *ops_applied += 1;
                rest.next();
            }
        });
        self.follow_changes(context);
    }
}
