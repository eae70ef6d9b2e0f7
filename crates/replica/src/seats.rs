//! The shard's seats, for the node that decides about them.

use crate::Replica;
use crate::state::{SeatChange, SeatStep, Seats};

impl Replica {
    /// Those of the applied state.
    pub fn seats(&self) -> &Seats {
        &self.state.tables.seats
    }

    /// Puts a step for the seat of `lane` in this replica's next envelope. It is lost if this replica's own lane is
    /// closed, or closes soon, so repeat it until [`Replica::seats`] shows it.
    pub fn propose_for_seat(&mut self, lane: usize, step: SeatStep) {
        if self.term.is_some() {
            self.intake.propose_for_seat(SeatChange::new(lane, step));
        }
    }
}
