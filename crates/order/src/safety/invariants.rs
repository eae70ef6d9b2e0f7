//! What holds of a replica's state between any two calls.

use super::Core;
use crate::Time;

impl Core {
    /// Checks the replica's own state. The simulators call this after every step, so its cost does
    /// not grow with the number of envelopes.
    ///
    /// # Panics
    /// If the state is one that the rules should have made impossible.
    pub fn check_invariants(&self) {
        // With a rule removed on purpose, it is the simulators' judges that must catch it.
        if !crate::Rule::are_all_kept() {
            return;
        }
        self.lanes.iter().for_each(|lane| lane.check_invariants());
        self.disk.check_invariants();
        self.barriers.check_invariants();
        self.check_times();
        self.check_what_was_said();
        self.check_tenure();
    }

    fn check_times(&self) {
        let progress = &self.progress;
        assert!(progress.applied_time <= progress.horizon);
        assert!(progress.horizon <= self.clock.latest);
        assert!(progress.vouched <= self.clock.latest);
        assert!(progress.last_time <= self.clock.latest);
        assert!(self.disk.durable.ceiling <= self.clock.ceiling);
        for (lane, peer) in self.lanes.iter().zip(&self.peers) {
            assert!(lane.head_time <= self.clock.latest);
            assert!(peer.time <= self.clock.latest);
            assert!(peer.usable_promise <= peer.promise);
            assert!(peer.promise.is_none_or(|promise| promise.last.term <= lane.top));
        }
    }

    /// Nothing is said before it is on disk, or by a boot that has not started.
    fn check_what_was_said(&self) {
        let said = &self.peers[self.config.me];
        assert!(said.time <= self.disk.durable.ceiling);
        assert!(said.promise.is_none_or(|promise| promise.time <= said.time));
        assert!(said.promise.is_none_or(|promise| promise.time <= self.promised()));
        assert!(said.my_term <= self.disk.durable.lanes[self.config.me].top);
        for (lane, durable) in self.lanes.iter().zip(&self.disk.durable.lanes) {
            assert!(durable.top <= lane.top);
            assert!(lane.holds(durable.held));
        }
        if !self.is_started() && !self.is_retired() {
            assert!(
                self.peers.iter().all(|peer| peer.time == Time::ZERO && peer.promise.is_none())
            );
        }
    }

    fn check_tenure(&self) {
        let Some(term) = self.open_term() else { return };
        let lane = &self.lanes[self.config.me];
        assert!(self.is_started());
        assert_eq!(lane.head.term, term);
        assert!(lane.head_time <= self.promised());
        assert!(self.progress.horizon <= self.promised(), "my next envelope could be passed by");
    }
}
