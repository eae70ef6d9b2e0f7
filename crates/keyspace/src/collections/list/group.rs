//! Some neighbouring blocks of a list, which know how many items they hold, so that a seek can pass them in one step.

use std::ops::Deref;

use ecow::EcoVec;

use super::Block;

#[derive(Clone)]
pub(super) struct Group {
    blocks: EcoVec<Block>,
    items: usize,
}

impl Group {
    /// It has no spare room, since most lists never need a second block.
    pub fn of(block: Block) -> Group {
        let mut group = Group { blocks: EcoVec::with_capacity(1), items: 0 };
        group.insert(0, block);
        group
    }

    pub fn items(&self) -> usize {
        self.items
    }

    pub fn insert(&mut self, index: usize, block: Block) {
        self.items += block.len();
        self.blocks.insert(index, block);
    }

    pub fn remove(&mut self, index: usize) {
        self.items -= self.blocks.remove(index).len();
        if self.blocks.capacity() > 4 * self.blocks.len() {
            self.blocks = EcoVec::from(&self.blocks[..]);
        }
    }

    pub fn append(&mut self, next: Group) {
        self.items += next.items;
        self.blocks.extend(next.blocks);
    }

    /// The only way to change a block, so that the count stays true.
    #[inline(always)]
    pub fn edit<R>(&mut self, index: usize, change: impl FnOnce(&mut Block) -> R) -> R {
        let block = &mut self.blocks.make_mut()[index];
        let others = self.items - block.len();
        let result = change(block);
        self.items = others + block.len();
        result
    }
}

impl From<Vec<Block>> for Group {
    fn from(blocks: Vec<Block>) -> Group {
        Group { items: blocks.iter().map(Block::len).sum(), blocks: blocks.into() }
    }
}

impl Deref for Group {
    type Target = [Block];

    #[inline]
    fn deref(&self) -> &[Block] {
        &self.blocks
    }
}

impl<'a> IntoIterator for &'a Group {
    type Item = &'a Block;
    type IntoIter = std::slice::Iter<'a, Block>;

    fn into_iter(self) -> Self::IntoIter {
        self.blocks.iter()
    }
}
