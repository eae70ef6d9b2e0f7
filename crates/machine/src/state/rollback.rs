//! What becomes of the gateways' sessions when a shard goes back to an earlier state.
//!
//! A gateway may keep running while a shard is restored, recovered or formed again. It has then
//! seen outcomes that the shard no longer has, and would take new ones with the same numbers for
//! repeats. So the shard restarts such a session, and says so in [`wire::Outcomes::is_restart`]. It
//! keeps only the number of the next batch, so that no batch is applied twice.

use wire::Batch;

use super::Tables;

impl Tables {
    /// Ends every session, for a state on which a shard is to be founded. Parked pops are dropped,
    /// and popped items whose delivery was not confirmed go to the ledger.
    pub fn end_sessions(&mut self) {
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

    /// Restarts the batch's session if its gateway remembers a past that this shard does not.
    /// Returns whether it did.
    pub(super) fn restart_if_rolled_back(&mut self, batch: &Batch) -> bool {
        if !self.sessions[&batch.session].is_rolled_back(batch) {
            return false;
        }
        self.end_session(batch.session);
        let session = self.sessions.get_mut(&batch.session).expect("it was just found");
        session.restart(batch.received, self.stamp);
        true
    }
}
