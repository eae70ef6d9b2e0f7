//! Plans a write again if the cluster has got another shard while the write was waiting.
//!
//! One shard runs any keys together, so a write for it takes no holds, and its scripts are not confined to a slot.
//! A shard that has given slots away would answer such a write with `CROSSSLOT`.

use cluster::SlotMap;
use keyspace::Group;
use resp::{Args, Reply};
use wire::{Grant, Op};

use super::Pipeline;
use super::command::Stage;
use super::crossing::Crossing;
use super::plan::{CROSS_SLOT, Plan, Refusal, Setup, Work};
use crate::shards::View;

impl Pipeline {
    #[inline]
    pub(super) fn widen_next(&mut self, shards: &mut View) {
        let number = self.queue.cursor();
        if let Some(command) = self.queue.get(number)
            && command.plan().change.as_ref().is_some_and(|it| it.assumes_one_shard)
            && shards.map().shard_count() > 1
            && command.is_unsent()
        {
            let former = command.plan().work.op(0).cloned();
            self.queue.replan(number, |command| command.widen());
            let plan = self.queue.at(number).plan();
            if plan.crossing.is_some() || plan.work.op(0) != former.as_ref() {
                self.rename_upload(number, shards);
            }
            if self.queue.at(number).plan().crossing.is_some() {
                self.crossings.note_pushed(number);
            }
        }
    }

    /// Has a `SCRIPT LOAD` that is ready to be sent first reach the shards that were added while it waited.
    #[inline]
    pub(super) fn load_in_added_shards(&mut self, map: &SlotMap) {
        let number = self.queue.cursor();
        if let Some(command) = self.queue.get(number)
            && let Some(setup) = &command.plan().setup
            && matches!(command.stage(), Stage::Queued)
            && let Some(setup) = setup.for_added_shards(map)
        {
            self.queue.replan(number, |command| command.require_setup(setup));
            self.setups.push_front(number);
        }
    }
}

impl Setup {
    fn for_added_shards(&self, map: &SlotMap) -> Option<Setup> {
        let added = || map.shards().filter(|shard| !self.known_shards.contains(shard));
        let loads = self.pins.iter().flat_map(|op| added().map(|shard| (shard, op.clone())));
        let loads = Vec::from_iter(loads);
        (!loads.is_empty()).then(|| Setup {
            loads,
            pins: self.pins.clone(),
            has_been_sent: self.has_been_sent,
            known_shards: map.shard_list().to_vec(),
            ..Setup::default()
        })
    }
}

impl Plan {
    /// Makes the plan of a write for one shard fit for several.
    pub(super) fn widen(&mut self) {
        self.change.iter_mut().for_each(|change| change.assumes_one_shard = false);
        let Work::One(piece) = &mut self.work else { return };
        if Op::database_of(&piece.op).is_undivided() || self.crossing.is_some() {
            return;
        }
        let (mut op, protocol) = Op::decode(piece.op.clone()).expect("it was encoded here");
        match &mut op {
            Op::Command(args) | Op::Once(_, args) => confine_script(args),
            Op::Transaction { commands, .. } => commands.iter_mut().for_each(confine_script),
            _ => return,
        }
        self.crossing = crossing_of(&op);
        let (screen, widened) = (Op::screen_of(&piece.op), op.encode(protocol));
        piece.op = screen.map(|it| Op::with_screen(&widened, &it)).unwrap_or(widened);
        self.crossing.iter_mut().for_each(|it| it.request = piece.op.clone());
        if self.is_once() && self.crossing.is_none() && self.has_keys_in_several_slots() {
            self.refusal = Some(Refusal::of(Reply::error(CROSS_SLOT)));
        }
    }
}

fn confine_script(args: &mut Args) {
    if keyspace::lookup(&args[0]).is_some_and(|spec| spec.group == Group::Scripting)
        && let Some((grant, sent)) = Grant::split_off(args)
    {
        let last = sent.len();
        args[last] = Grant { is_confined: true, ..grant }.to_argument();
    }
}

/// Absent if it has only one slot, or cannot span shards.
fn crossing_of(op: &Op) -> Option<Box<Crossing>> {
    let watches = if let Op::Transaction { watches, .. } = op { &watches[..] } else { &[] };
    let mut crossing = Crossing::of(op.commands().iter().map(|it| &it[..]), watches)?;
    if let Op::Once(_, args) = op {
        crossing.pin_to(keyspace::lookup(&args[0])?.keys(args).first()?);
    }
    let has_several_slots = crossing.slots().min() != crossing.slots().max();
    let fits = crossing.key_count() <= level::Level::OF_THIS_BUILD.limits().keys();
    (has_several_slots && fits).then_some(crossing)
}
