//! Which commands a release has, as one number.

use crate::{Command, lookup};

/// A release that adds commands has a higher level than the release before it, and gives its new
/// commands that level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(pub u32);

impl Level {
    /// The level of release 0.2.
    pub const FIRST: Level = Level(1);
    pub const OF_THIS_BUILD: Level = Level(1 + cfg!(feature = "next-release") as u32);

    /// Finds a command as a release of this level would.
    #[inline]
    pub fn lookup(self, name: &[u8]) -> Option<&'static Command> {
        lookup(name).filter(|command| command.level <= self)
    }
}
