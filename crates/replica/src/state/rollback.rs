//! What becomes of the gateways' sessions when a shard goes back to an earlier state.
//!
//! A gateway may keep running while a shard is restored, recovered or formed again. It has then seen
//! outcomes that the shard no longer has, and would take new ones with the same numbers for repeats.
//! So the shard restarts such a session, and says so in [`wire::Outcomes::is_restart`]. It keeps only
//! the number of the next batch, so that no batch is applied twice.

use wire::Batch;

use super::{State, Tables};

impl Tables {
    /// Ends every session, for a state on which a shard is to be founded. Parked pops are dropped,
    /// and popped items whose delivery was not confirmed go to the ledger.
    pub(crate) fn end_sessions(&mut self) {
        let sessions: Vec<u64> = self.sessions.keys().copied().collect();
        sessions.into_iter().for_each(|session| self.end_session(session));
    }

    fn end_session(&mut self, id: u64) {
        while let Some(op) = self.waiters.first_of(id) {
            self.waiters.remove(id, op);
        }
        if let Some(session) = self.sessions.get_mut(&id) {
            session.end(&mut self.ledger);
        }
    }
}

impl State {
    #[cfg(feature = "mutations")]
    pub fn without_session_restarts(self, is_without: bool) -> State {
        State { restarts_sessions: !is_without, ..self }
    }

    /// Restarts the batch's session if its gateway remembers a past that this shard does not.
    pub(super) fn restart_if_rolled_back(&mut self, batch: &Batch) {
        if self.restarts_sessions && self.session(batch.session).is_rolled_back(batch) {
            let time = self.tables.stamp;
            self.tables.end_session(batch.session);
            self.session(batch.session).restart(batch.received, time);
            self.notified.push(batch.session);
        }
    }
}
