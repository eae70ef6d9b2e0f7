//! Sealing a term: single-decree Paxos on the question "at which seq does it end?"
//!
//! Promising a ballot is a *fence*: the replica stops acknowledging the term and reports how far it
//! holds it. Any saved envelope was acknowledged by one of any majority of fences, so the highest
//! report includes it. Only a replica that holds the term up to the proposed end may accept it, so
//! whatever a seal includes is saved too.
//!
//! The first ballot has no proposer. Its quorum is fixed as *every full replica but the lane's owner*,
//! and each reports once, to everyone. All therefore work out the same value and accept it unasked,
//! and a dead lane is sealed two one-way trips after it is suspected, wherever the survivors are.
//! If one of them is missing too, ordinary ballots take over.

use std::collections::BTreeMap;

use super::disk::Deferred;
use super::{Core, Effect};
use crate::message::{Body, FenceReport, Step, Vote};
use crate::record::{Ballot, Position, Proposal, TermRecord};
use crate::{Error, MAX_REPLICAS, Rule};

fn is_first(ballot: Ballot) -> bool {
    ballot.round == 0
}

/// The votes heard on one undecided term.
#[derive(Default)]
struct Sealing {
    first_reports: [Option<FenceReport>; MAX_REPLICAS],
    /// My own ballot, while it is gathering fences.
    preparing: Option<(Ballot, [Option<FenceReport>; MAX_REPLICAS])>,
    /// A proposal to accept as soon as its envelopes are here.
    offered: Option<Proposal>,
    accepted: [Option<Proposal>; MAX_REPLICAS],
    highest_round: u64,
}

#[derive(Default)]
pub(crate) struct Sealings(BTreeMap<(usize, u64), Sealing>);

impl Sealings {
    /// Stops counting the votes of a replica that has started again.
    pub fn forget(&mut self, replica: usize) {
        for sealing in self.0.values_mut() {
            sealing.first_reports[replica] = None;
            sealing.accepted[replica] = None;
            if let Some((_, reports)) = &mut sealing.preparing {
                reports[replica] = None;
            }
        }
    }
}

fn vote(lane: usize, term: u64, step: Step) -> Vote {
    Vote { lane: lane as u32, term, step: Some(step) }
}

impl Core {
    fn sealing(&mut self, lane: usize, term: u64) -> &mut Sealing {
        self.sealings.0.entry((lane, term)).or_default()
    }

    /// Whether a proposal is waiting for this lane's envelopes.
    pub(crate) fn seal_awaits(&self, lane: usize) -> bool {
        self.sealings
            .0
            .range((lane, 0)..(lane + 1, 0))
            .any(|(_, sealing)| sealing.offered.is_some())
    }

    /// Asks the other replicas to seal my own lane.
    pub(crate) fn ask_for_seal(&mut self) {
        let me = self.config.me;
        if let Some(term) = self.lanes[me].lowest_unsealed() {
            self.join_first_ballot(me, term);
        }
    }

    /// Fences for the first ballot, unless already fenced.
    ///
    /// That ballot's value is unique only because no two reports of one replica ever count. This
    /// holds even for a replica that reports, loses its disk and starts again. If a witness of that
    /// start had fenced, the replica inherits the fence and does not report again. If not, that
    /// witness's report is still to come. It will name the new boot, and so cancel the old report.
    pub(crate) fn join_first_ballot(&mut self, lane: usize, term: u64) {
        if self.lanes[lane].term(term).fence.is_none() {
            self.fence(lane, term, Ballot::default());
            self.effects.push_back(Effect::Fenced { lane, head: self.lanes[lane].head });
        }
    }

    fn fence(&mut self, lane: usize, term: u64, ballot: Ballot) {
        self.learn_own(TermRecord { fence: Some(ballot), ..TermRecord::bare(lane, term) });
        let head = self.lanes[lane].head;
        let held = if head.term == term { head.seq } else { 0 };
        let report = FenceReport { ballot, held, accepted: self.lanes[lane].term(term).accepted };
        // The first ballot does not count the owner's report, which only prompts the others to
        // fence. An owner that gives up its lane for a slow disk must not wait for that disk.
        let counts = lane != self.config.me || !is_first(ballot);
        let durably = counts && Rule::FenceDurability.is_kept();
        self.cast(vote(lane, term, Step::Fenced(report)), durably);
    }

    /// Sends a vote to every replica, this one included.
    fn cast(&mut self, vote: Vote, durably: bool) {
        let packet = self.pack(None, Body::Vote(vote), Vec::new());
        for deferred in [Deferred::Send(packet), Deferred::CountOwn(self.boot(), vote)] {
            if durably { self.after_sync(deferred) } else { self.run_deferred(deferred) }
        }
    }

    pub(super) fn handle_own_vote(&mut self, vote: Vote) {
        // The other votes are peers' input. A seal that contradicts this replica is dropped, as it is
        // when one of theirs completes it.
        _ = self.handle_vote(self.config.me, vote);
    }

    pub(super) fn handle_vote(&mut self, voter: usize, cast: Vote) -> Result<(), Error> {
        let (lane, term) = (cast.lane as usize, cast.term);
        let Some(step) = cast.step else { return Ok(()) };
        if let Step::Sealed(seq) = step {
            return self.learn(TermRecord::sealed(lane, Position::new(term, seq)));
        }
        if !self.is_started() {
            return Ok(());
        }
        if self.lanes[lane].is_decided(term) {
            // A decided term is never fenced again: a proposer is told its seal instead. If that
            // has been dropped, the proposer will find that it needs a checkpoint.
            if let (Step::Prepare(_) | Step::Accept(_), Some(seq)) =
                (step, self.lanes[lane].seal(term))
            {
                self.reply(voter, vote(lane, term, Step::Sealed(seq)));
            }
            return Ok(());
        }
        match step {
            Step::Prepare(ballot) => {
                if !is_first(ballot) && self.admits(voter, lane, term, ballot) {
                    self.fence(lane, term, ballot);
                }
            }
            Step::Fenced(report) => self.count_fence(voter, lane, term, report),
            Step::Accept(proposal) => {
                if self.admits(voter, lane, term, proposal.ballot) {
                    self.offer(lane, term, proposal);
                }
            }
            Step::Accepted(proposal) => return self.count_accept(voter, lane, term, proposal),
            Step::Refused(ballot) => self.make_way(lane, term, ballot),
            Step::Sealed(_) => {}
        }
        Ok(())
    }

    fn reply(&mut self, to: usize, vote: Vote) {
        if to != self.config.me {
            self.send(Some(to), Body::Vote(vote), Vec::new());
        }
    }

    /// Whether no higher ballot has been promised. If one has, tells the proposer.
    fn admits(&mut self, proposer: usize, lane: usize, term: u64, ballot: Ballot) -> bool {
        if let Some(higher) = self.lanes[lane].term(term).fence.filter(|&fence| fence > ballot) {
            self.reply(proposer, vote(lane, term, Step::Refused(higher)));
            return false;
        }
        self.make_way(lane, term, ballot);
        true
    }

    /// Notes a ballot that is under way, which should get time to finish before I try one.
    fn make_way(&mut self, lane: usize, term: u64, ballot: Ballot) {
        self.effects.push_back(Effect::Ballot { lane, term });
        let sealing = self.sealing(lane, term);
        sealing.highest_round = sealing.highest_round.max(ballot.round);
    }

    fn count_fence(&mut self, voter: usize, lane: usize, term: u64, report: FenceReport) {
        if is_first(report.ballot) {
            self.sealing(lane, term).first_reports[voter] = Some(report);
            // Once one replica has fenced, the term is certain to be sealed, so the others follow
            // at once.
            self.join_first_ballot(lane, term);
            return self.complete_first_ballot(lane, term);
        }
        let majority = self.config.majority();
        let preparing = &mut self.sealing(lane, term).preparing;
        let Some((ballot, reports)) = preparing else { return };
        if *ballot == report.ballot {
            reports[voter] = Some(report);
        }
        if let Some((ballot, reports)) =
            preparing.take_if(|(_, reports)| reports.iter().flatten().count() >= majority)
        {
            let seq = self.choose_end(&reports);
            self.cast(vote(lane, term, Step::Accept(Proposal { ballot, seq })), false);
        }
    }

    fn complete_first_ballot(&mut self, lane: usize, term: u64) {
        let Some(sealing) = self.sealings.0.get(&(lane, term)) else { return };
        let mut reports = sealing.first_reports;
        reports[lane] = None;
        let full_replicas = self.config.full_replicas();
        reports[full_replicas..].fill(None);
        let count = reports.iter().flatten().count();
        if count == full_replicas - 1 && count >= self.config.majority() {
            let seq = self.choose_end(&reports);
            self.offer(lane, term, Proposal { ballot: Ballot::default(), seq });
        }
    }

    fn choose_end(&self, reports: &[Option<FenceReport>]) -> u64 {
        if let Some(earlier) = reports.iter().flatten().filter_map(|it| it.accepted).max() {
            return earlier.seq;
        }
        let held = reports.iter().flatten().map(|report| report.held);
        let end = if Rule::HighestSeq.is_kept() { held.max() } else { held.min() };
        end.expect("a majority has reported")
    }

    fn offer(&mut self, lane: usize, term: u64, proposal: Proposal) {
        let sealing = self.sealing(lane, term);
        sealing.offered = sealing.offered.max(Some(proposal));
        self.accept_if_held(lane, term);
    }

    fn accept_if_held(&mut self, lane: usize, term: u64) {
        let Some(proposal) = self.sealing(lane, term).offered else { return };
        let known = self.lanes[lane].term(term);
        let outdated = self.lanes[lane].is_decided(term) || known.fence > Some(proposal.ballot);
        let held = self.lanes[lane].holds_term(term, proposal.seq);
        if outdated {
            self.sealing(lane, term).offered = None;
        } else if held || !Rule::HoldBeforeAccept.is_kept() {
            self.sealing(lane, term).offered = None;
            let (fence, accepted) = (Some(proposal.ballot), Some(proposal));
            self.learn_own(TermRecord { fence, accepted, ..known });
            self.cast(vote(lane, term, Step::Accepted(proposal)), true);
        }
    }

    fn count_accept(
        &mut self,
        voter: usize,
        lane: usize,
        term: u64,
        proposal: Proposal,
    ) -> Result<(), Error> {
        let accepted = &mut self.sealing(lane, term).accepted;
        accepted[voter] = accepted[voter].max(Some(proposal));
        if accepted.iter().filter(|&&it| it == Some(proposal)).count() >= self.config.majority() {
            return self.learn(TermRecord::sealed(lane, Position::new(term, proposal.seq)));
        }
        // Another replica's accept tells me the ballot's value, so I need not wait for the
        // proposer.
        if voter != self.config.me && self.lanes[lane].term(term).accepted < Some(proposal) {
            self.offer(lane, term, proposal);
        }
        Ok(())
    }

    pub(crate) fn is_sealing(&self) -> bool {
        !self.sealings.0.is_empty()
    }

    /// Forgets the votes on decided terms, and accepts the proposals whose envelopes have come.
    pub(crate) fn advance_seals(&mut self) {
        self.sealings.0.retain(|&(lane, term), _| !self.lanes[lane].is_decided(term));
        for (lane, term) in self.sealings.0.keys().copied().collect::<Vec<_>>() {
            self.accept_if_held(lane, term);
        }
    }

    /// Begins a ballot of my own, above every one that I know of for the term.
    pub(crate) fn propose(&mut self, lane: usize, term: u64) {
        let fence = self.lanes[lane].term(term).fence.unwrap_or_default();
        let (replica, boot) = (self.config.me as u32, self.boot());
        let sealing = self.sealing(lane, term);
        let ballot = Ballot { round: sealing.highest_round.max(fence.round) + 1, replica, boot };
        sealing.preparing = Some((ballot, Default::default()));
        self.cast(vote(lane, term, Step::Prepare(ballot)), false);
    }
}
