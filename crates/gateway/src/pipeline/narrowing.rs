//! Finds the first reply of a `WB.ONCE` that could not run now, because its keys are in several slots.
//!
//! It may have run while the cluster had one shard, or while its values were smaller. Its id is then remembered in the slot of its
//! first key. So it is *narrowed*: it goes there with that key in place of all the others, and [may only be a repeat](Screen).
//! It gets `CROSSSLOT` only if that shard does not know the id.

use std::time::Duration;

use bytes::Bytes;
use cluster::slot_of;
use resp::{Protocol, Reply};
use wire::{Op, Screen, Time};

use super::Pipeline;
use super::plan::{Piece, Plan, Refusal, Work};
use crate::shards::{ShardResult, View};

impl Plan {
    pub(super) fn narrow(&mut self) {
        let request = self.request().expect("it is one op").clone();
        let Ok((Op::Once(once, mut args), protocol)) = Op::decode(request) else {
            unreachable!("only a WB.ONCE has a refusal")
        };
        let keys = keyspace::lookup(&args[0]).expect("it has several keys").keys(&args);
        let first = keys[0].clone();
        let places = Vec::from_iter(keys.into_iter().filter_map(|it| args.element_offset(it)));
        places.into_iter().for_each(|place| args[place] = first.clone());
        self.crossing = None;
        self.work =
            Work::One(Piece { slot: slot_of(&first), op: Op::Once(once, args).encode(protocol) });
        // Nothing is sent behind it, so its shard need void nothing.
        self.leave_to_shard(&Screen {
            admits_only_repeat: true,
            is_fenced: true,
            ..Screen::default()
        });
        self.refusal.iter_mut().for_each(|it| it.is_narrowed = true);
    }

    pub(super) fn has_keys_in_several_slots(&self) -> bool {
        let is_spread = |spec: &keyspace::Command, args: &resp::Args| {
            let slots = || spec.keys(args).into_iter().map(|it| slot_of(it));
            slots().min() != slots().max()
        };
        !self.database().is_undivided() && self.has_only(is_spread)
    }
}

impl Pipeline {
    /// Narrows the next command if it has a refusal, or gives it that if its shard is too old to be asked.
    #[inline]
    pub(super) fn narrow_next(&mut self, now: Duration, shards: &mut View) {
        let number = self.queue.cursor();
        let unsent =
            self.queue.get(number).filter(|it| it.plan().refusal.is_some() && it.is_unsent());
        let Some(refusal) = unsent.and_then(|it| it.plan().refusal.as_ref()) else { return };
        let error = refusal.error.clone();
        if !refusal.is_narrowed {
            self.narrow(number, shards);
        }
        if !self.queue.at(number).plan().may_be_repeat(shards) {
            self.refuse(now, number, error, shards);
        }
    }

    /// An unsent command cannot run across slots.
    pub(super) fn refuse_unless_repeat(
        &mut self,
        now: Duration,
        number: u64,
        error: Reply,
        shards: &mut View,
    ) {
        if self.queue.at(number).plan().is_once() {
            self.hold_again_from(number, shards);
            self.queue.update(number, |command| command.set_refusal(Refusal::of(error)));
            self.narrow(number, shards);
        } else {
            self.refuse(now, number, error, shards);
        }
    }

    fn refuse(&mut self, now: Duration, number: u64, error: Reply, shards: &mut View) {
        self.abandon(number, shards);
        if let Reply::Error(text) = &error {
            self.note_refusal(now, number, text.as_bytes());
        }
        self.queue.update(number, |command| command.reply(error));
    }

    fn narrow(&mut self, number: u64, shards: &mut View) {
        let whole_bytes_max = self.sizes.whole_bytes_max;
        self.queue.replan(number, |command| command.narrow(whole_bytes_max));
        self.rename_upload(number, shards);
    }

    /// Turns a shard's word that a narrowed command is no repeat into its refusal. If a shard has refused a `WB.ONCE` for its slots,
    /// that comes again narrowed.
    #[inline]
    pub(super) fn review_narrowing(&mut self, number: u64, result: &mut ShardResult) {
        let plan = self.queue.at(number).plan();
        let ShardResult::Answered(answer) = result else { return };
        if !plan.is_once() || !answer.reply.starts_with(b"-") {
            return;
        }
        let Ok(Some((error, _))) = Reply::decode(&answer.reply) else { return };
        if let Some(refusal) = &plan.refusal {
            if error == keyspace::errors::NO_ROOM {
                answer.reply = encoded(&refusal.error);
            }
        } else if answer.reply.starts_with(b"-CROSSSLOT ")
            && plan.has_keys_in_several_slots()
            && self.queue.cursor() == number + 1
        {
            self.queue.update(number, |command| command.set_refusal(Refusal::of(error)));
            *result = ShardResult::Void { time: Time::ZERO };
        }
    }
}

fn encoded(reply: &Reply) -> Bytes {
    let mut bytes = Vec::new();
    reply.encode(Protocol::Resp2, &mut bytes);
    bytes.into()
}
