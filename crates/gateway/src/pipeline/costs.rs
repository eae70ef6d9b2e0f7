//! Foresees which [hand-outs](super::hand_outs) would wait for a commit of their own, even in a [convoy](super::convoy).
//!
//! It goes by the kinds of the commands and the shards of their keys. A save is *loose* if the shard of the next hand-out
//! can decide it, and otherwise *tied* to its own. A hand-out *waits* if a save since the last wait is in another log.

use std::collections::{BTreeMap, VecDeque};

use cluster::SlotMap;
use wire::fingerprint_of_slot;

use super::command::Command;
use super::convoy::{as_guest, is_simple, keys_of};
use super::destinations::Destinations;

/// A pipeline may have this many unanswered hand-outs that wait.
const WAITS_MAX: usize = 3;

/// The last command that has used a key or written to a slot.
#[derive(Clone, Copy)]
struct Use {
    number: u64,
    is_loose: bool,
}

#[derive(Default)]
pub struct Costs {
    /// The commands below this number have been noted.
    end: u64,
    /// The logs that decide the saves, but for the loose ones since the last hand-out.
    logs: Destinations,
    has_loose_save: bool,
    /// By the fingerprint of a key or a slot.
    uses: BTreeMap<u32, Use>,
    /// The size beyond which the uses of answered commands are dropped.
    uses_max: usize,
    /// The numbers of the last few hand-outs that wait.
    waits: VecDeque<u64>,
}

impl Costs {
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Whether too many hand-outs from `head` on would wait.
    pub fn are_high(&self, head: u64) -> bool {
        self.waits.len() > WAITS_MAX && self.waits[0] >= head
    }

    /// Call this for the commands in their order. Those below `head` have been answered.
    pub fn note(&mut self, number: u64, command: &Command, head: u64, map: &SlotMap) {
        self.end = number + 1;
        let plan = command.plan();
        if plan.request().is_none() {
            return;
        }
        let slot = plan.change.as_ref().and_then(|it| it.slot);
        // A guest has already been routed to its deciding shard.
        let home = slot.map(|it| map.owner(it)).or(plan.work.only_shard(map));
        let is_guest = plan.crossing.as_ref().is_some_and(|it| it.is_plain);
        if home.is_none() || !is_guest && !is_simple(command) {
            // A convoy ends here.
            self.logs.note(number, None);
        }
        let is_loose = plan.saves() && !plan.hands_out() && (is_guest || as_guest(plan).is_some());
        let mut ties = false;
        for name in keys_of(plan).into_iter().chain(slot.map(fingerprint_of_slot)) {
            let last = self.uses.insert(name, Use { number, is_loose });
            ties |= last.is_some_and(|it| it.number >= head && it.is_loose != is_loose);
        }
        if ties {
            self.logs.note(number, home);
        }
        if plan.hands_out() {
            if self.logs.has_any_outside(home, head) {
                self.note_wait(number);
            }
            if std::mem::take(&mut self.has_loose_save) || plan.saves() {
                self.logs.note(number, home);
            }
        } else if is_loose {
            self.has_loose_save = true;
        } else if plan.saves() {
            self.logs.note(number, home);
        }
        if self.uses.len() > self.uses_max {
            self.uses.retain(|_, it| it.number >= head);
            self.uses_max = 2 * self.uses.len();
        }
    }

    fn note_wait(&mut self, number: u64) {
        if self.waits.len() > WAITS_MAX {
            self.waits.pop_front();
        }
        self.waits.push_back(number);
        self.logs = Destinations::default();
    }
}
