//! A sorted set and a set in each slot, used as queues beside the lists. Only a plan with
//! `has_sets` draws any of this, so other runs go as they would without it.

use super::Workload;
use crate::system::history::Ask;

pub const SORTED_SET: &str = "z";
pub const SET: &str = "s";

/// Reads that give all the members, in the order in which the model keeps them.
pub fn reads(tag: &str) -> [Ask; 2] {
    [format!("ZRANGE {tag}{SORTED_SET} 0 -1"), format!("SORT_RO {tag}{SET} ALPHA")].map(Ask::Read)
}

impl Workload {
    /// Whether to use a set or sorted set this time, in place of a list.
    pub(super) fn prefers_members(&mut self) -> bool {
        self.has_sets && self.dice.chance(0.6)
    }

    pub(super) fn add_member(&mut self, tag: &str) -> String {
        let member = self.new_value("m");
        if self.dice.chance(0.2) {
            return format!("SADD {tag}{SET} {member}");
        }
        format!("ZADD {tag}{SORTED_SET} {} {member}", self.dice.pick(&[-7, 0, 0, 3, 20]))
    }

    /// As with lists, the second key only makes the command unlike any other.
    pub(super) fn pop_members(&mut self, tag: &str) -> String {
        let (number, count) = (self.next_number(), self.dice.pick(&[1, 1, 3]));
        format!("ZMPOP 2 {tag}{SORTED_SET} {tag}{number} MIN COUNT {count}")
    }

    pub(super) fn wait_for_member(&mut self, tag: &str, number: u64, timeout: &str) -> String {
        let verb = self.dice.pick(&["BZPOPMIN", "BZPOPMAX"]);
        format!("{verb} {tag}{SORTED_SET} {tag}{number} {timeout}")
    }

    /// It takes no second key, so it needs an id to be unlike any other.
    pub(super) fn pop_at_random(&mut self, tag: &str) -> Ask {
        Ask::Once(format!("{}{}", self.tag(), self.next_number()), format!("SPOP {tag}{SET}"))
    }

    /// The name of any collection of a slot.
    pub(super) fn queue(&mut self) -> &'static str {
        let names = if self.prefers_members() { [SORTED_SET, SET] } else { super::LISTS };
        self.dice.pick(&names)
    }
}
