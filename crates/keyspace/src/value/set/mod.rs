//! Large sets. One is a tree, in the order of its members' hashes.

mod stored;

use crate::collections::{Named, Tree, position_of};
use crate::meter::Meter;
use level::Prices;
use level::fixed::size;

/// The name of a member of a set or sorted set. Those that are computed from others share it.
/// It takes one word, which holds up to seven bytes itself. A longer name has only two bytes of header.
pub type Member = inline_array::InlineArray;

/// Hashing a member's name, finding it, and comparing it with a few others.
pub fn lookup_cost(name: &[u8], prices: Prices) -> usize {
    prices.lookup() + 2 * prices.compare(name.len())
}

#[derive(Clone, Default)]
pub struct Set {
    members: Tree<Member>,
    weight: usize,
}

impl Set {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// The work of adding or removing a member of a set that a snapshot may share.
    pub fn change_cost(name: &[u8], prices: Prices) -> usize {
        2 * prices.lookup() + lookup_cost(name, prices)
    }

    /// False once the meter is exhausted.
    pub fn contains(&self, name: &[u8], meter: &Meter) -> bool {
        meter.charge(lookup_cost(name, meter.prices()))
            && self.members.get(position_of(name), name).is_some()
    }

    /// The members whose hashes are `position` or above, with those hashes.
    pub fn scan(&self, position: u64, meter: &Meter) -> impl Iterator<Item = (u64, &Member)> {
        let members = self.members.iter_from(self.members.rank(position)).reading_ahead();
        members.take_while(|_| meter.charge(meter.prices().next_entry()))
    }

    /// The member of this rank. The caller pays for finding it.
    pub fn nth(&self, rank: usize) -> Option<&Member> {
        self.members.nth(rank).map(|(_, member)| member)
    }

    /// Every member, for checkpoints and digests.
    pub fn unmetered(&self) -> impl Iterator<Item = &[u8]> {
        self.members.iter().reading_ahead().map(|(_, member)| member.name())
    }

    /// Calls `visit` with each member that only one of the two has, and whether this one does.
    pub fn compare<'a>(&'a self, earlier: &'a Set, mut visit: impl FnMut(&'a [u8], bool)) {
        self.members.compare(&earlier.members, |_, new, old| {
            new.xor(old).inspect(|member| visit(&member[..], new.is_some()));
        });
    }

    /// Returns whether the member is new.
    pub fn insert(&mut self, member: Member) -> bool {
        let is_new = self.members.insert(position_of(&member), &member, member.clone()).is_none();
        self.weight += if is_new { size::SET_MEMBER + member.len() } else { 0 };
        is_new
    }

    pub fn remove(&mut self, name: &[u8]) -> bool {
        let removed = self.members.remove(position_of(name), name);
        removed.inspect(|_| self.weight -= size::SET_MEMBER + name.len()).is_some()
    }
}

impl FromIterator<Member> for Set {
    fn from_iter<I: IntoIterator<Item = Member>>(members: I) -> Set {
        let mut set = Set::default();
        members.into_iter().for_each(|member| _ = set.insert(member));
        set
    }
}
