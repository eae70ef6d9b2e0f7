//! A replica that has applied writes which its shard has lost halts, and leaves its disk as it is.
//!
//! A shard loses writes only if an operator's word was false, or if too many of its disks were old. A replica that
//! was away meanwhile may have the last copy, which catching up would erase. So it logs how far it has applied with
//! each ceiling, and says so in its hellos. A peer *contradicts* it by answering that its own order lacks those
//! envelopes, or by sending a seal that ends before them.
//!
//! The replica refuses such messages. It halts only once it can have no majority without the peers that contradict
//! it, so that one wrong disk stops no other replica.

use bytes::Bytes;

use super::Core;
use super::lane::Lane;
use super::start::Life;
use crate::record::{self, Applied, CeilingEntry, Position, TermRecord};
use crate::status::Event;

impl Core {
    /// The furthest that this disk is known to have been applied, in this boot or an earlier one.
    pub(super) fn ever_applied(&self) -> Applied {
        if self.applied_before.last_time > self.progress.last_time {
            return self.applied_before.clone();
        }
        let positions = self.lanes.iter().map(|lane| lane.cursor).collect();
        Applied { positions, last_time: self.progress.last_time }
    }

    pub(super) fn ceiling_record(&self, past_terms: Vec<TermRecord>) -> Bytes {
        record::encode(&CeilingEntry {
            ceiling: self.clock.ceiling,
            applied: self.ever_applied(),
            past_terms,
        })
    }

    /// Whether the news is of a seal that would make an applied envelope void.
    pub(super) fn voids_applied(&self, news: TermRecord) -> bool {
        let lane = news.lane as usize;
        let is_void =
            |at: &Position| at.term == news.term && news.seal.is_some_and(|it| it < at.seq);
        is_void(&self.lanes[lane].cursor)
            || self.applied_before.positions.get(lane).is_some_and(is_void)
    }

    /// Whether this replica's order surely lacks an envelope that a peer has applied.
    pub(super) fn lacks(&self, theirs: &Applied) -> bool {
        let has_passed = self.applied_time() >= theirs.last_time;
        let lacks = |(lane, &at): (&Lane, &Position)| {
            lane.end_of(at.term).is_some_and(|end| end < at.seq)
                || has_passed && lane.cursor < at
                // Old disks can open a term again, and fill its positions with other envelopes.
                || lane.applied_up_to(at).is_some_and(|it| it.time > theirs.last_time)
        };
        self.lanes.iter().zip(&theirs.positions).any(lacks)
    }

    pub(super) fn contradicting_peers(&self) -> usize {
        self.peers.iter().filter(|it| it.contradicts).count()
    }

    pub(super) fn note_contradiction(&mut self, peer: usize) {
        self.peers[peer].contradicts = true;
        if self.contradicting_peers() >= self.config.start_quorum() {
            // Nothing is logged, so the disk is as good as ever if the peers' disks are put back.
            self.life = Life::Retired;
            self.tenure.abandon();
            self.emit(Event::HoldsLostWrites);
        }
    }
}
