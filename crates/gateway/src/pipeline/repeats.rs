//! Leaves it to the shard whether a write repeats an earlier one, where the gateway would otherwise have to refuse it.

use std::time::Duration;

use cluster::ShardId;
use wire::{Op, Screen};

use super::Pipeline;
use super::failure::Failure;
use super::plan::{Growth, Memory, Plan, Work};
use crate::shards::{Shards, View};

/// A write that has waited for longer than this tells its shard when it came.
const DATED_AFTER: Duration = Duration::from_secs(5);

impl Pipeline {
    #[inline]
    pub(super) fn review_repeat(&mut self, now: Duration, shards: &mut View) {
        let number = self.queue.cursor();
        let Some(command) = self.queue.get(number) else { return };
        let plan = command.plan();
        if !plan.may_be_left_to_shard(shards) || !command.is_unsent() {
            return;
        }
        let change = plan.change.as_ref().expect("it is a write");
        let is_full = |shard| shards.get(shard).is_full_for(plan.database());
        let cut = self.cut_of(number);
        let lacks_room = cut == Some(Failure::Full)
            || match &plan.crossing {
                Some(crossing) => crossing.filled_shards(shards.map()).any(is_full),
                None => {
                    change.growth == Growth::Likely && plan.work.shards(shards.map()).any(is_full)
                }
            };
        let needs_date = change.memory == Some(Memory::Items) && !change.is_dated;
        let age = needs_date.then(|| command.age_of_first_try(now, wire::Time::ZERO, shards));
        let first_try = (age.filter(|&it| it > DATED_AFTER).zip(plan.owners(shards).next()))
            .map(|(age, shard)| shards.get(shard).next_time(now) - age);
        let is_fenced = lacks_room && cut.is_some_and(Failure::is_lack_of_room);
        if is_fenced {
            self.fences.note_delegated(number, change.slot);
        }
        if lacks_room || first_try.is_some() {
            if plan.crossing.as_ref().is_some_and(|it| it.attempt().is_some()) {
                self.hold_again_from(number, shards);
            }
            let news = Screen {
                admits_only_repeat: lacks_room,
                is_fenced,
                first_try,
                ..Screen::default()
            };
            self.queue.replan(number, |it| it.leave_to_shard(&news));
            self.rename_upload(number, shards);
        }
    }
}

impl Plan {
    /// Whether shards remember the write, and those that it needs can be told to judge it.
    #[inline]
    fn may_be_left_to_shard(&self, shards: &Shards) -> bool {
        let judges = |shard: &crate::shards::Shard| {
            shard.is_open() && shard.writer_status().is_some_and(|it| it.admits_repeats)
        };
        self.memory().is_some() && self.owners(shards).all(|it| judges(shards.get(it)))
    }

    /// Whether shards remember the write, and none of its own is known to be unable to judge it. The node must then not
    /// answer `OOM` by itself, however long some of them stay out of reach.
    pub(super) fn may_be_repeat(&self, shards: &Shards) -> bool {
        let may_judge = |it| shards.get(it).writer_status().is_none_or(|it| it.admits_repeats);
        self.memory().is_some() && self.owners(shards).all(may_judge)
    }

    /// Whether a request across shards will begin again as a repeat, since one of them is full.
    pub(super) fn may_pass_full_holder(&self, shards: &Shards) -> bool {
        let mut filled = self.crossing.iter().flat_map(|it| it.filled_shards(shards.map()));
        self.may_be_repeat(shards) && filled.any(|it| shards.get(it).is_full_for(self.database()))
    }

    /// Whether its database is at its own cap in one of its shards.
    pub fn meets_cap(&self, shards: &Shards) -> bool {
        let mut statuses = self.owners(shards).filter_map(|it| shards.get(it).writer_status());
        statuses.any(|it| it.is_at_cap(self.database()))
    }

    /// The shards that have its keys.
    pub(super) fn owners<'a>(&'a self, shards: &'a Shards) -> impl Iterator<Item = ShardId> {
        let crossed = self.crossing.iter().flat_map(|it| it.slots());
        let own = self.work.shards(shards.map()).filter(|_| self.crossing.is_none());
        crossed.map(|it| shards.map().owner(it)).chain(own)
    }

    /// `OOM` says that a write was not applied, and of a retry only its shard knows that. See [`Screen`].
    pub(super) fn leave_to_shard(&mut self, news: &Screen) {
        let Screen { admits_only_repeat: lacks_room, is_fenced, first_try, .. } = *news;
        let may_store = self.may_store();
        let (Work::One(piece), Some(change)) = (&mut self.work, &mut self.change) else { return };
        let mut screen: Screen = Op::screen_of(&piece.op).unwrap_or_default();
        screen.admits_only_repeat |= lacks_room;
        screen.is_fenced |= is_fenced;
        screen.first_try = screen.first_try.or(first_try);
        piece.op = Op::with_screen(&piece.op, &screen);
        change.is_dated = screen.first_try.is_some();
        if lacks_room {
            // Its connection has counted it by `may_store`, so that must not change.
            if may_store {
                change.growth = Growth::Unsure;
            }
            self.crossing.iter_mut().for_each(|it| it.add_no_data());
        }
        if let Some(crossing) = &mut self.crossing {
            (crossing.request, crossing.uploaded) = (piece.op.clone(), None);
        }
    }
}
