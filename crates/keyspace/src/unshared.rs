//! Which strings can be edited in place without being copied first.

use std::collections::BTreeSet;

use level::Level;

/// The positions of the strings that have been edited since anything could come to share them.
#[derive(Default)]
pub struct UnsharedStrings {
    positions: BTreeSet<u64>,
    /// What has been charged for copies that only a replica with a snapshot has made.
    pub unsure_work: usize,
}

impl UnsharedStrings {
    /// Call it whenever a snapshot may have been taken, or an undo log begins.
    #[inline]
    pub fn clear(&mut self) {
        if !self.positions.is_empty() {
            self.positions.clear();
        }
    }

    /// Returns whether the string may have been shared until this edit. Below level 3 only the last is remembered.
    pub(crate) fn note_edit(&mut self, position: u64, level: Level) -> bool {
        if !level.reaches(Level::THIRD) {
            self.positions.retain(|&it| it == position);
        }
        self.positions.insert(position)
    }

    #[inline]
    pub(crate) fn note_store(&mut self, position: u64, level: Level) {
        if level.reaches(Level::THIRD) {
            _ = self.positions.remove(&position)
        } else {
            self.clear()
        }
    }
}
