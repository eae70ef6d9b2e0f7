//! Pairs: in a shard of four, two disks can save an envelope.
//!
//! Any two of four disks meet every majority, so a seal finds what a pair has saved. A start may not,
//! since it hears only two peers and cannot trust its own disk. So each envelope names the *partners*
//! that may save the next one together with the owner. Whoever holds a lane up to some envelope thus
//! knows who else can have saved more of it. The first envelope of a term has no partners.
//!
//! A replica is *tied* to a peer if the head of either's lane names the other, and that term has no end
//! yet. A start must hear every peer that it is tied to. An owner stops naming a peer that has gone quiet,
//! and that peer's own term is sealed, so a start during an outage needs only two peers.
//!
//! The rule in force is thus in the lane itself, and replicas need not agree on any setting.

use super::Core;
use crate::Rule;
use crate::record::TermRecord;

impl Core {
    /// How many peers can each save my next envelope together with me.
    pub fn partner_count(&self) -> u32 {
        self.open_term().map_or(0, |_| self.lanes[self.config.me].head_names.0.count_ones())
    }

    /// Extends the saved part of a lane by one envelope at a time.
    ///
    /// It goes on only from an envelope whose acknowledgements I have counted myself, and never from a
    /// checkpoint. Those acknowledgements name any boot that has started without the next envelope,
    /// and so cancel what the boot before it had acknowledged.
    pub(super) fn count_pairs(&mut self, lane: usize) {
        let saved = &mut self.progress.saved[lane];
        for envelope in self.lanes[lane].after(*saved) {
            let acknowledges = |replica: usize| {
                let seen = self.peers[replica].seen[lane];
                seen.term == envelope.term && seen.seq >= envelope.seq
            };
            let is_partner = |&replica: &usize| {
                replica != lane
                    && (envelope.partners.contains(replica) || !Rule::NamedPartners.is_kept())
            };
            let is_paired = envelope.position() == saved.next()
                && (0..self.config.replicas).filter(is_partner).any(acknowledges)
                && acknowledges(lane);
            if !is_paired {
                return;
            }
            *saved = envelope.position();
        }
    }

    /// Whether this peer and an earlier boot of mine may be the only holders of a saved envelope that I
    /// lack. `accepts` are the ends that my witnesses have accepted.
    pub(super) fn is_tied_to(&self, peer: usize, accepts: &[TermRecord]) -> bool {
        let names = |owner: usize, partner: usize| {
            let (lane, term) = (&self.lanes[owner], self.lanes[owner].head.term);
            // No end is proposed below a saved envelope, so an accepted one does as well as a seal.
            let theirs = accepts.iter().filter(|it| (it.lane as usize, it.term) == (owner, term));
            let mut ends = theirs.filter_map(|it| it.accepted).chain(lane.term(term).accepted);
            lane.head_names.contains(partner)
                && !lane.is_decided(term)
                && !ends.any(|end| lane.holds_term(term, end.seq))
        };
        let me = self.config.me;
        (names(me, peer) && Rule::TiedByOwnLane.is_kept())
            || (names(peer, me) && Rule::TiedByPeersLane.is_kept())
    }
}
