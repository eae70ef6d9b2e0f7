//! Starting: every boot assumes that its disk may be old or empty.
//!
//! A starting replica has its peers record its new boot. That cancels its earlier votes, since
//! every message of those peers then names the new boot. It copies what they know, and fetches the
//! envelopes that they hold. It asks enough peers to include one of every majority that it was ever
//! part of.
//!
//! The same boots of those peers must answer twice. Otherwise one peer could lose its disk, and
//! with it the record of the new boot, before another had answered. Until all this is on disk the
//! replica neither votes nor vouches, but it does answer other starting replicas.
//!
//! A disk that is known not to be old has forgotten nothing. If an operator says so, its next start
//! needs only the peers that make a majority with it.

use std::time::Duration;

use bytes::Bytes;

use crate::envelope::Position;
use crate::message::{Answer, Body, HeldRange, Hello, Message};
use crate::order::Order;
use crate::record::{Boot, Boots, Member, Record, TermRecord};
use crate::safety::barrier::Barriers;
use crate::safety::disk::Deferred;
use crate::safety::peer::Peer;
use crate::safety::seal::Sealings;
use crate::status::Event;
use crate::{Error, MAX_REPLICAS, Rule};

pub(crate) const HELLO_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum Life {
    /// The disk belongs to no founding yet.
    Unfounded {
        next_hello: Duration,
    },
    Asking(Box<Asking>),
    /// The merged state is on its way to disk.
    Flushing,
    Running,
    /// Another machine has taken this replica's place, or the shard has been founded anew.
    Retired,
}

#[derive(Default)]
pub(crate) struct Asking {
    round: u64,
    next_hello: Duration,
    witnesses: [Option<Witness>; MAX_REPLICAS],
    /// Seals that peers have accepted. I take one over only with its envelopes: otherwise it could
    /// outlive every copy of them, and all later ballots would propose an end that no one can hold.
    accepts: Vec<TermRecord>,
}

/// One boot of a peer that has answered.
#[derive(Clone, Copy)]
struct Witness {
    /// My latest round of hellos when its first answer came.
    first_heard: u64,
    /// The latest round that it has answered.
    answered: u64,
    /// How far it held each lane. Its answer counts only once I hold as much.
    held: [Position; MAX_REPLICAS],
}

impl Order {
    /// Whether this boot has relearned all that it may have forgotten, and takes part.
    pub fn is_started(&self) -> bool {
        matches!(self.life, Life::Running)
    }

    /// Whether this boot has heard all that it must, though its start may still wait for the clock.
    pub(crate) fn has_relearned(&self) -> bool {
        match &self.life {
            Life::Asking(asking) => !self.boot().is_tentative() && self.is_witnessed(asking),
            Life::Flushing | Life::Running => true,
            Life::Unfounded { .. } | Life::Retired => false,
        }
    }

    /// Whether a machine at another address has replaced this one, or a majority of the replicas
    /// are in another founding. It then does nothing more.
    pub fn is_retired(&self) -> bool {
        matches!(self.life, Life::Retired)
    }

    /// The log record by which an operator says that this disk is the one that the replica last
    /// wrote. `None` unless it has finished a start at this address, and has not retired.
    pub fn trusting_record(&self) -> Option<Bytes> {
        let member = self.member.filter(|it| it.address == self.config.address && !it.retired)?;
        Some(Record::Member(Member { trusted: true, ..member }).to_bytes())
    }

    /// Whether the shard is known not to have gone back in time as a whole, which its own replicas
    /// cannot tell once they have all restarted. The caller finds that out, and says so with
    /// [`Order::clear`]. A replica passes it on to the peers that start while it runs, so the shard
    /// knows it for as long as any one of them is up. A trusted disk begins with it.
    pub fn is_cleared(&self) -> bool {
        self.is_cleared
    }

    /// See [`Order::is_cleared`].
    pub fn clear(&mut self) {
        self.is_cleared = true;
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.member.is_some_and(|member| member.trusted && member.address == self.config.address)
    }

    /// How many peers this start must hear.
    fn witnesses_needed(&self) -> usize {
        if self.is_trusted() { self.config.majority() - 1 } else { self.config.start_quorum() }
    }

    /// Whether this disk has been part of the shard, and so may answer other starting replicas.
    fn is_member(&self) -> bool {
        self.member.is_some() || self.lineage.is_founder(self.config.me)
    }

    /// Whether this machine has had its lane, rather than coming to claim it from another.
    fn has_had_lane(&self) -> bool {
        self.member.is_some() || self.lineage.is_first_in(self.config.me)
    }

    /// Begins a boot above the highest one known.
    pub(crate) fn begin_boot(&mut self) {
        let boot = self.boot().successor(self.config.address, self.has_had_lane(), &mut self.rng);
        self.ask_as(boot);
    }

    fn ask_as(&mut self, boot: Boot) {
        self.boots[self.config.me] = boot;
        self.log_boots();
        self.life = Life::Asking(Box::default());
        self.peers.fill_with(Peer::default);
        self.tenure.abandon();
        self.sealings = Sealings::default();
        self.barriers = Barriers::default();
        self.reset_heuristics();
        self.emit(Event::Starting { boot: boot.number });
    }

    fn log_boots(&mut self) {
        self.log(Record::Boots(Boots { boots: self.boots.clone() }));
    }

    pub(crate) fn learn_boots(&mut self, boots: &[Boot]) {
        for peer in self.config.others() {
            if boots[peer] > self.boots[peer] {
                self.boots[peer] = boots[peer];
                self.log_boots();
                self.forget_votes_of(peer);
            }
        }
        let (me, address) = (self.config.me, self.config.address);
        if boots[me] <= self.boot() {
            return;
        }
        let settled_here =
            self.has_had_lane() && self.member.is_none_or(|it| it.address == address);
        if settled_here && boots[me].address != address {
            self.retire();
        } else {
            self.boots[me] = boots[me];
            self.begin_boot();
        }
    }

    /// Stops this replica for good at this address. Its disk is now an old one, and must not answer
    /// another replica's start. If it is given a new address, it claims the lane again as any
    /// replacement would.
    pub(crate) fn retire(&mut self) {
        self.life = Life::Retired;
        self.tenure.abandon();
        self.log_member(true);
        self.emit(Event::Retired);
    }

    fn log_member(&mut self, retired: bool) {
        let member = Member { address: self.config.address, retired, trusted: false };
        self.member = Some(member);
        self.log(Record::Member(member));
    }

    fn forget_votes_of(&mut self, peer: usize) {
        if !self.config.keeps(Rule::CrashVectors) {
            let said = &mut self.peers[peer];
            said.newest = 0;
            said.heartbeat = None;
            said.fetch_ids.fill(0);
            return;
        }
        self.peers[peer] = Peer::default();
        self.sealings.forget(peer);
        if let Life::Asking(asking) = &mut self.life {
            asking.witnesses[peer] = None;
        }
    }

    pub(crate) fn handle_hello(&mut self, message: &Message, hello: Hello) {
        if !self.is_member() {
            return;
        }
        let answer = Answer {
            round: hello.round,
            asked: message.sent,
            clock: self.clock.latest,
            ranges: self
                .lanes
                .iter()
                .map(|it| HeldRange { kept: it.kept, held: it.head })
                .collect(),
            terms: self.lanes.iter().flat_map(|lane| lane.live_terms()).collect(),
        };
        let to = Some(message.author as usize);
        self.after_sync(Deferred::Send(self.pack(to, Some(Body::Answer(answer)), Vec::new())));
    }

    pub(crate) fn handle_answer(
        &mut self,
        message: &Message,
        answer: &Answer,
    ) -> Result<(), Error> {
        let (author, now) = (message.author as usize, self.now.mono);
        if !matches!(self.life, Life::Asking(_)) || message.boots[self.config.me] != self.boot() {
            return Ok(());
        }
        let mut held = [Position::default(); MAX_REPLICAS];
        if self.config.keeps(Rule::StartMerge) {
            self.clock.raise(answer.clock);
            answer.terms.iter().try_for_each(|&term| self.merge(term))?;
            for (held, range) in held.iter_mut().zip(&answer.ranges) {
                *held = range.held;
            }
        }
        self.links[author].record_rtt(now, now.saturating_sub(Duration::from_nanos(answer.asked)));
        let peer = &mut self.peers[author];
        for (known, range) in peer.ranges.iter_mut().zip(&answer.ranges) {
            if range.held >= known.held || message.sent == peer.newest {
                *known = *range;
            }
        }
        let Life::Asking(asking) = &mut self.life else { return Ok(()) };
        let fresh = Witness { first_heard: asking.round, answered: 0, held };
        let witness = asking.witnesses[author].get_or_insert(fresh);
        // Only the first confirming answer sets how much I must hold. If later ones raised it, I
        // could never catch up with a busy shard.
        if witness.answered <= witness.first_heard && answer.round > witness.answered {
            witness.held = held;
        }
        witness.answered = witness.answered.max(answer.round);
        Ok(())
    }

    fn merge(&mut self, term: TermRecord) -> Result<(), Error> {
        if let Life::Asking(asking) = &mut self.life
            && term.accepted.is_some()
            && !asking.accepts.contains(&term)
        {
            asking.accepts.push(term);
        }
        self.learn(TermRecord { accepted: None, ..term })
    }

    pub(crate) fn advance_start(&mut self) {
        let needed = self.witnesses_needed();
        let Life::Asking(asking) = &self.life else { return };
        if !self.boot().is_tentative() {
            if self.is_witnessed(asking) {
                self.start_delay.begin(self.now.mono);
                let ends_at = self.start_delay.ends_at(self);
                if self.now.mono >= ends_at {
                    return self.flush_start();
                }
                self.alarm.set(ends_at);
            }
        } else if asking.witnesses.iter().flatten().count() >= needed {
            let boot = self.boot().promoted(&mut self.rng);
            self.ask_as(boot);
        }
        let Life::Asking(asking) = &self.life else { return };
        let witnesses = || asking.witnesses.iter().flatten();
        let confirmable = witnesses().filter(|it| it.first_heard < asking.round).count();
        let can_confirm = confirmable < needed && witnesses().count() >= needed;
        if !can_confirm {
            self.alarm.set(asking.next_hello);
        }
        if (can_confirm || self.now.mono >= asking.next_hello)
            && let Life::Asking(asking) = &mut self.life
        {
            asking.round += 1;
            asking.next_hello = self.now.mono + HELLO_INTERVAL;
            let round = asking.round;
            self.broadcast(Body::Hello(Hello { round, mark: None }));
        }
    }

    /// Whether enough peers have answered both before and after one round of hellos. A peer counts
    /// only once I hold all the envelopes that it reported.
    fn is_witnessed(&self, asking: &Asking) -> bool {
        let needed = self.witnesses_needed();
        if needed == 0 {
            return self.is_member();
        }
        let holds_all = |it: &&Witness| self.lanes.iter().zip(it.held).all(|(l, at)| l.holds(at));
        let witnesses = || asking.witnesses.iter().flatten().filter(holds_all);
        witnesses().map(|witness| witness.answered).any(|round| {
            witnesses().filter(|it| it.first_heard < round && round <= it.answered).count()
                >= needed
        })
    }

    fn flush_start(&mut self) {
        if let Life::Asking(asking) = std::mem::replace(&mut self.life, Life::Flushing) {
            for term in asking.accepts {
                let lane = &self.lanes[term.lane as usize];
                if term.accepted.is_some_and(|accepted| lane.holds_term(term.term, accepted.seq)) {
                    self.learn_own(TermRecord { seal: None, ..term });
                }
            }
        }
        self.renew_ceiling();
        self.log_member(false);
        self.after_sync(Deferred::FinishStart(self.boot()));
    }

    pub(crate) fn finish_start(&mut self) {
        if matches!(self.life, Life::Flushing) {
            self.life = Life::Running;
            self.heartbeat_timer.hurry();
            self.emit(Event::Started { boot: self.boot().number });
        }
    }
}
