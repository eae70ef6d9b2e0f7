//! Describes a list by what it shares with an earlier state of it, without reading the shared items.

use std::collections::BTreeMap;

use super::{Block, End, GROUP_BLOCKS_MAX, Group, List};

/// One step in making a list from an earlier one. Both are gone through from left to right.
#[derive(Clone, Copy)]
pub enum Splice<'a> {
    /// The earlier list's next `skip` items are gone, and the `len` after them come next.
    Keep {
        skip: usize,
        len: usize,
    },
    Push(&'a [u8]),
}

impl List {
    /// The steps that make it from `earlier`, and how many they are. A changed block is sent whole.
    pub fn splices(
        &self,
        earlier: &List,
    ) -> (usize, impl Iterator<Item = Splice<'_>> + Send + use<'_>) {
        // Nothing writes to a buffer while two lists hold it, so equal addresses mean equal items.
        let identity = |block: &Block| (block.framed().as_ptr(), block.size());
        let mut next = 0;
        let starts = BTreeMap::from_iter(earlier.groups.iter().flatten().map(|block| {
            next += block.len();
            (identity(block), next - block.len())
        }));
        let (mut parts, mut passed) = (Vec::new(), 0);
        for block in self.groups.iter().flatten() {
            let Some(&start) = starts.get(&identity(block)).filter(|&&it| it >= passed) else {
                parts.push(Part::New(block));
                continue;
            };
            match parts.last_mut() {
                Some(Part::Kept { len, .. }) if start == passed => *len += block.len(),
                _ => parts.push(Part::Kept { skip: start - passed, len: block.len() }),
            }
            passed = start + block.len();
        }
        let count =
            parts.iter().map(|it| if let Part::New(block) = it { block.len() } else { 1 }).sum();
        let splices = parts.into_iter().flat_map(|part| {
            let (keep, block) = match part {
                Part::Kept { skip, len } => (Some(Splice::Keep { skip, len }), None),
                Part::New(block) => (None, Some(block)),
            };
            keep.into_iter().chain(block.into_iter().flat_map(Block::items).map(Splice::Push))
        });
        (count, splices)
    }

    /// Moves the first `count` items of `other` to this list's right end. Whole blocks are not copied.
    pub fn take_from(&mut self, other: &mut List, count: usize) {
        let keep = other.len - count;
        let first_seam = self.groups.len().saturating_sub(1);
        self.shrink_edge(End::Right);
        other.shrink_edge(End::Left);
        while let Some(at) = other.edge(End::Left).filter(|_| other.len > keep) {
            let (wanted, group) = (other.len - keep, &other.groups[at.group]);
            let (len, size) = if wanted < other.block(at).len() {
                self.push(End::Right, &other.pop(End::Left).expect("it has an edge"));
                continue;
            } else if group.len() > GROUP_BLOCKS_MAX / 2 && group.items() <= wanted {
                let group = other.groups.remove(at.group);
                let sums = (group.items(), group.iter().map(Block::size).sum());
                self.groups.push(group);
                sums
            } else {
                let block = other.block(at).clone();
                other.remove_block(at);
                let sums = (block.len(), block.size());
                match self.groups.last_mut().filter(|last| last.len() < GROUP_BLOCKS_MAX) {
                    Some(last) => last.insert(last.len(), block),
                    None => self.groups.push(Group::of(block)),
                }
                sums
            };
            (self.len, self.size) = (self.len + len, self.size + size);
            (other.len, other.size) = (other.len - len, other.size - size);
        }
        // The first block that was moved may have lost most of its items, and so may the one before it.
        self.mend(first_seam..=first_seam);
    }
}

enum Part<'a> {
    Kept { skip: usize, len: usize },
    New(&'a Block),
}
