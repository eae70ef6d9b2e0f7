//! How often each command has been called.

use super::table::{COMMANDS, catalog};
use crate::plan::DataCommand;
use crate::words::is;

/// One counter for each row of the catalog, so that counting takes no second look-up by name.
pub struct CallCounts(Box<[u64]>);

impl Default for CallCounts {
    fn default() -> CallCounts {
        CallCounts(catalog().map(|_| 0).collect())
    }
}

impl CallCounts {
    #[inline]
    pub(super) fn note_data(&mut self, command: &DataCommand) {
        let row = command.spec().and_then(|spec| keyspace::commands().element_offset(spec));
        // The ledger's commands are not in that table, and are rare.
        let row = row.or_else(|| catalog().position(|it| is(&command.args()[0], it.name)));
        self.0[row.expect("the catalog has every command")] += 1;
    }

    /// `row` is a position in [`COMMANDS`], which ends the catalog.
    pub(super) fn note_local(&mut self, row: usize) {
        self.0[self.0.len() - COMMANDS.len() + row] += 1;
    }

    /// The commands that have been called, by name.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let all = catalog().map(|command| command.name).zip(self.0.iter().copied());
        all.filter(|&(_, count)| count > 0)
    }
}
