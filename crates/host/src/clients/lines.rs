//! The sockets that wait for a turn's attention, in one line for writers and one for readers.

use std::collections::VecDeque;

use gateway::ClientId;

/// What a connection has lately been doing. Each kind has its own part of a turn, so that a flood of reads
/// delays no pop by more than one such part.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Writer,
    Reader,
}

impl Kind {
    /// In the order of their parts.
    pub const ALL: [Kind; 2] = [Kind::Writer, Kind::Reader];
}

#[derive(Default)]
pub struct Lines([VecDeque<ClientId>; 2]);

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    pub fn of(&mut self, kind: Kind) -> &mut VecDeque<ClientId> {
        &mut self.0[kind as usize]
    }
}
