//! A shard that was stopped during the restore of another could not be asked for its [verdicts](crate::put_back). Its replica
//! copies them instead, as it applies the envelope that marks the shard's next start. The shard has then served nobody since
//! it stopped, so it has forgotten and given up nothing.
//!
//! That is a place in the log. So a replica that starts late makes the same copy, or none if it is sent a later state.

use cluster::{ShardId, SlotSet};
use wire::OwnerMap;

use crate::Replica;
use crate::state::{SavedHolds, State};

pub(crate) struct LateVerdicts {
    own: ShardId,
    restored: Vec<ShardId>,
    /// The shard's map at the time of the restore.
    known: OwnerMap,
    outcome: Option<CopiedVerdicts>,
}

pub enum CopiedVerdicts {
    /// With the shard's slots.
    Made(Box<(SavedHolds, SlotSet)>),
    TooLate,
}

impl LateVerdicts {
    fn has_started(&self, shard: ShardId, state: &State) -> bool {
        state.tables.moves.owners().map().start(shard).began > self.known.start(shard).began
    }

    /// Whether this state is from before the start, and has not heard of a restored shard either.
    pub fn are_ahead_of(&self, state: &State) -> bool {
        self.restored.iter().chain([&self.own]).all(|&it| !self.has_started(it, state))
    }

    /// Call it after each envelope, with what [`Self::are_ahead_of`] gave before that.
    pub fn follow(&mut self, were_ahead: bool, state: &State) {
        if !were_ahead {
            self.outcome.get_or_insert(CopiedVerdicts::TooLate);
        } else if self.has_started(self.own, state) {
            let copy = (state.tables.holds.copy_for_others(), state.tables.moves.owned().clone());
            self.outcome = Some(CopiedVerdicts::Made(copy.into()));
        }
    }
}

impl Replica {
    /// Call it before the first turn.
    pub fn copy_verdicts_at_start(&mut self, restored: Vec<ShardId>, known: OwnerMap) {
        let own = self.config.shard;
        self.late_verdicts = Some(LateVerdicts { own, restored, known, outcome: None });
    }

    pub fn take_copied_verdicts(&mut self) -> Option<CopiedVerdicts> {
        self.late_verdicts.take_if(|it| it.outcome.is_some())?.outcome
    }
}
