//! Keeps a list's shape close to what its contents suggest.
//!
//! Prices and `max_memory` go by the contents alone, since replicas differ in their shapes. So removals
//! and edits must leave neither many tiny blocks, which take time to pass, nor room that holds nothing.

use std::ops::RangeInclusive;

use super::{Address, BLOCK_BYTES, Block, End, GROUP_BLOCKS_MAX, Group, List};

/// Neighbours are joined if they fit in this. It is half a block, so that a join is not soon split again.
const JOINED_BYTES_MAX: usize = BLOCK_BYTES / 2;

impl List {
    /// Call this after any removal. Only the blocks at the ends can have much room, since the others
    /// were shrunk when they got their neighbours, and no cut leaves more.
    #[inline]
    pub(super) fn give_back_room(&mut self) {
        if self.groups.spilled() && self.groups.capacity() > 4 * self.groups.len() {
            self.groups.shrink_to_fit();
        }
        if self.size >= 4 * BLOCK_BYTES {
            return;
        }
        let spare = |end| self.edge(end).map_or(0, |at| self.block(at).spare());
        let is_one_block = matches!(&self.groups[..], [group] if group.len() == 1);
        let spare = spare(End::Left) + if is_one_block { 0 } else { spare(End::Right) };
        // A push leaves less room than this, so pushes and pops in turn copy nothing.
        if spare > self.size / 4 * 3 + 64 {
            self.shrink_edge(End::Left);
            self.shrink_edge(End::Right);
        }
    }

    pub(super) fn shrink_edge(&mut self, end: End) {
        if let Some(at) = self.edge(end) {
            self.edit_block(at, Block::shrink);
        }
    }

    /// Whether a block that shrinks to this size may need [`List::mend`].
    pub(super) fn may_join(&self, Address { group, block }: Address, size: usize) -> bool {
        let blocks = &self.groups[group];
        let before = blocks[..block].last().or_else(|| self.groups[..group].last()?.last());
        let after = blocks.get(block + 1).or_else(|| self.groups.get(group + 1)?.first());
        size == 0 || before.into_iter().chain(after).any(|it| size + it.size() <= JOINED_BYTES_MAX)
    }

    /// Call this after an edit in these groups. It joins small neighbours in and beside them, both
    /// groups and blocks.
    pub(super) fn mend(&mut self, groups: RangeInclusive<usize>) {
        let near = groups.start().saturating_sub(1)..self.groups.len().min(groups.end() + 2);
        for index in near.rev() {
            let len = self.groups[index].len();
            if self.groups.get(index + 1).is_some_and(|it| len + it.len() <= GROUP_BLOCKS_MAX / 2) {
                let next = self.groups.remove(index + 1);
                self.groups[index].append(next);
            }
            if self.groups[index].windows(2).any(|pair| leading_run(pair) == 2) {
                self.groups[index] = joined(&self.groups[index]);
            }
        }
        self.give_back_room();
    }
}

/// How many of the first blocks would fit in one.
fn leading_run(blocks: &[Block]) -> usize {
    let mut size = 0;
    let fits = |block: &&Block| {
        size += block.size();
        size <= JOINED_BYTES_MAX
    };
    blocks.iter().take_while(fits).count()
}

fn joined(mut blocks: &[Block]) -> Group {
    let mut group = Vec::with_capacity(blocks.len());
    while let Some(run) = blocks.split_off(..leading_run(blocks).max(1)) {
        group.push(match run {
            [block] => block.clone(),
            _ => {
                let parts = Vec::from_iter(run.iter().map(Block::framed));
                Block::exact(&parts, run.iter().map(Block::len).sum())
            }
        });
    }
    group.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: [u8; BLOCK_BYTES] = [7; BLOCK_BYTES];

    /// Short items, each alone in a block between two large ones.
    fn alternating() -> List {
        let mut list = List::default();
        for number in 0..2000u32 {
            list.push(End::Right, &number.to_be_bytes());
            list.push(End::Right, &[&number.to_be_bytes()[..], &LARGE].concat());
        }
        list
    }

    #[test]
    fn edits_leave_few_blocks_for_few_bytes() {
        let edits: [fn(&mut List, u32); 3] = [
            |list, number| list.set(2 * number as usize + 1, b""),
            |list, number| {
                list.remove(&[&number.to_be_bytes()[..], &LARGE].concat(), End::Left, 1);
            },
            |list, number| {
                list.remove_before(|item| item[..4] <= number.to_be_bytes()[..], |_| true);
            },
        ];
        for edit in edits {
            let mut list = alternating();
            (0..2000).for_each(|number| edit(&mut list, number));
            let blocks = list.addresses().count();
            assert!(blocks <= 8 * list.size() / BLOCK_BYTES, "{blocks} for {}", list.size());
        }
    }

    #[test]
    fn a_seek_pays_for_each_block_that_it_passes_however_uneven_the_items_are() {
        let (mut list, prices) = (List::default(), level::Level::FIRST.prices());
        (0..10_000).for_each(|_| list.push(End::Right, &[7; 4097]));
        (0..4_000_000).for_each(|_| list.push(End::Right, b""));
        let within_a_block = list.items_in_a_block() * prices.next_item();
        assert!(list.seek_cost(9_999, prices) - within_a_block >= 4 * 9_999);
    }

    #[test]
    fn a_seek_pays_for_the_tiny_items_of_a_list_that_is_large_on_average() {
        let mut list = List::default();
        (0..4000).for_each(|_| list.push(End::Right, b""));
        list.push(End::Right, &vec![7; 16 << 20]);
        assert!(list.seek_cost(3999, level::Level::FIRST.prices()) >= 3999);
    }
}
