//! Finds what two states of one list have in common, without reading their items.

use std::collections::BTreeMap;

use super::{Block, List};

/// A series of items that two lists share, and where it begins in each.
#[derive(Clone, Copy, Default)]
pub struct Overlap {
    pub start: usize,
    pub earlier_start: usize,
    pub len: usize,
}

impl List {
    /// The longest series of blocks that it still shares with `earlier`.
    pub fn overlap(&self, earlier: &List) -> Overlap {
        // Nothing writes to a buffer while two lists hold it, so equal addresses mean equal items.
        let identity = |block: &Block| (block.framed().as_ptr(), block.size());
        let starts = BTreeMap::from_iter(earlier.blocks().map(|(at, block)| (identity(block), at)));
        let (mut longest, mut current) = (Overlap::default(), Overlap::default());
        for (start, block) in self.blocks() {
            let Some(&earlier_start) = starts.get(&identity(block)) else { continue };
            let ends = (current.start + current.len, current.earlier_start + current.len);
            if ends != (start, earlier_start) {
                current = Overlap { start, earlier_start, len: 0 };
            }
            current.len += block.len();
            if current.len > longest.len {
                longest = current;
            }
        }
        longest
    }

    /// The items before `index`, last first. A block must begin there.
    pub fn unmetered_before(&self, index: usize) -> impl Iterator<Item = &[u8]> + Send {
        let blocks = Vec::from_iter(self.blocks().take_while(|(start, _)| *start < index));
        blocks.into_iter().rev().flat_map(|(_, block)| block.items().rev())
    }

    /// The items from `index` on. A block must begin there, or the list must end.
    pub fn unmetered_from(&self, index: usize) -> impl Iterator<Item = &[u8]> + Send {
        let blocks = self.blocks().skip_while(move |(start, _)| *start < index);
        blocks.flat_map(|(_, block)| block.items())
    }

    /// Each block, with the index of its first item.
    fn blocks(&self) -> impl Iterator<Item = (usize, &Block)> + Send {
        self.groups
            .iter()
            .flatten()
            .scan(0, |next, block| Some((std::mem::replace(next, *next + block.len()), block)))
    }
}
