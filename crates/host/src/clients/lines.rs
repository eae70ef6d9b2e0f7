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

/// How much of the readers' input a turn takes: some 500 commands, or 60 while writers are left waiting.
const READERS_BYTES: isize = 16 << 10;
const READERS_BYTES_LEAST: isize = 2 << 10;

/// One read of a socket can bring far more than that. The readers then sit out turns, for as long as writers wait.
#[derive(Default)]
pub struct ReadersShare {
    /// Negative while they are in debt.
    bytes: isize,
}

impl ReadersShare {
    /// Returns the bytes that they may have in this turn.
    pub fn renew(&mut self, writers_wait: bool) -> usize {
        self.bytes =
            if writers_wait { self.bytes.min(0) + READERS_BYTES_LEAST } else { READERS_BYTES };
        self.bytes.max(0).unsigned_abs()
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes.cast_signed();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_pay_off_a_large_read_only_while_writers_wait() {
        let mut share = ReadersShare::default();
        share.renew(true);
        share.spend(64 << 10);
        assert_eq!((0..100).take_while(|_| share.renew(true) == 0).count(), 31);
        share.spend(64 << 10);
        assert_eq!(share.renew(false), 16 << 10);
    }
}
