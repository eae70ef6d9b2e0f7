//! Forgetting the past.
//!
//! Below the applied time the graph is just a sequence, and a checkpoint stands for all of it. What
//! the order must remember of that prefix is a [`Cut`]: one position for each lane. Applied
//! envelopes stay in memory only until every peer holds them, or up to a limit if one is away.

use std::time::Duration;

use bytes::Bytes;

use crate::envelope::Position;
use crate::founding::{Founding, Mark};
use crate::order::Order;
use crate::record::{self, Boots, Record, TermRecord};
use crate::status::Event;
use crate::{Config, Error, MAX_NUMBER, MAX_REPLICAS, Now, Rule, Time, ensure};

/// Seals of applied terms that are kept for an absent peer, however empty those terms were.
const OLD_TERMS_MAX: u64 = 64;
/// How many times the least limit is retained for a peer that is loading a checkpoint.
const PINNED_FACTOR: usize = 4;
/// How long a peer that has loaded its checkpoint may take to begin fetching what came after.
const PIN_LINGERS: Duration = Duration::from_secs(20);

/// An applied position in the order.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Cut {
    /// The last envelope applied in each lane.
    #[prost(message, repeated, tag = "1")]
    positions: Vec<Position>,
    #[prost(fixed64, tag = "2")]
    applied_time: Time,
    /// The time of the last envelope. Above `applied_time` if another lane shares it.
    #[prost(fixed64, tag = "3")]
    last_time: Time,
    #[prost(uint64, tag = "4")]
    count: u64,
    /// The founding whose order this is a position in.
    #[prost(message, optional, tag = "5")]
    founding: Option<Founding>,
}

impl Cut {
    /// The applied time.
    pub fn time(&self) -> Time {
        self.applied_time
    }

    /// How many envelopes the shard had ever applied.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Whether it includes envelopes that `other` does not. Their times may still be equal, since
    /// lanes can share a time. A cut is never past one of another founding.
    pub fn is_past(&self, other: &Cut) -> bool {
        let is_comparable = match (&self.founding, &other.founding) {
            (Some(mine), Some(theirs)) => mine.is_same_as(theirs),
            (mine, theirs) => mine == theirs,
        };
        is_comparable && self.has_higher_position(other)
    }

    fn has_higher_position(&self, other: &Cut) -> bool {
        // Cuts are prefixes of one sequence, so one that is ahead in any lane is behind in none.
        let mut lanes = self.positions.iter().zip(&other.positions);
        self.lanes() == other.lanes() && lanes.any(|(mine, theirs)| mine > theirs)
    }

    /// Its form in a checkpoint.
    pub fn encode(&self) -> Bytes {
        record::encode(self)
    }

    /// Reads what [`Cut::encode`] wrote.
    pub fn decode(bytes: Bytes) -> Result<Cut, Error> {
        let cut: Cut = record::decode(bytes)?;
        ensure((1..=MAX_REPLICAS).contains(&cut.lanes()), "cut")?;
        ensure(cut.positions.iter().all(|position| position.is_sane()), "cut")?;
        ensure(cut.applied_time.max(cut.last_time).max(cut.count) < MAX_NUMBER, "cut")?;
        cut.founding().map_or(Ok(()), |founding| founding.check(cut.lanes()))?;
        Ok(cut)
    }

    pub(crate) fn founding(&self) -> Option<&Founding> {
        self.founding.as_ref()
    }

    pub(crate) fn lanes(&self) -> usize {
        self.positions.len()
    }
}

/// The cut and the records of a disk that is to found `shard` on a backup taken at `time`.
/// `token` must be random.
pub fn founding_at(
    time: Time,
    shard: usize,
    replicas: usize,
    token: u64,
) -> Result<(Cut, Vec<Bytes>), Error> {
    ensure(time > 0, "time of a backup")?;
    // The backup stands for a first term whose envelopes no one has, so that a replica with an empty
    // disk has to copy the state.
    let end = Position::new(1, time);
    let positions = vec![end; replicas];
    let cut = Cut { positions, applied_time: time, last_time: time, count: 0, founding: None };
    let seals = (0..replicas).map(|lane| Record::Term(TermRecord::sealed(lane, end)));
    let records = seals.chain([Record::Mark(Mark::new(shard, time, token))]);
    Ok((Cut::decode(cut.encode())?, records.map(|record| record.to_bytes()).collect()))
}

#[derive(Default)]
pub(crate) struct Retention {
    /// A checkpoint that a peer is loading.
    pin: Option<Cut>,
    extra_bytes: usize,
    released_at: Option<Duration>,
}

impl Order {
    /// The position that [`Order::poll_commit`] has reached.
    pub fn cut(&self) -> Cut {
        Cut {
            positions: self.lanes.iter().map(|lane| lane.cursor).collect(),
            applied_time: self.progress.applied_time,
            last_time: self.progress.last_time,
            count: self.progress.applied_count,
            founding: self.lineage.founding().cloned(),
        }
    }

    /// Records that replace all earlier ones, together with a checkpoint at `cut` and every later
    /// write. That is the present [`Order::cut`], or a peer's that is further along.
    ///
    /// Envelopes within the cut are left out. For a replica that restarted too far behind, and so
    /// has applied nothing, those are its whole log.
    pub fn restate(&self, cut: &Cut) -> Vec<Bytes> {
        let boots = Record::Boots(Boots { boots: self.boots.clone() });
        let mut records = vec![boots.to_bytes(), Record::Ceiling(self.clock.ceiling).to_bytes()];
        for (lane, &covered) in self.lanes.iter().zip(&cut.positions) {
            records.extend(lane.live_terms().map(|term| Record::Term(term).to_bytes()));
            records.extend(lane.after(covered).map(|envelope| envelope.record.clone()));
        }
        records.extend(self.lineage.records().map(|record| record.to_bytes()));
        records.extend(self.member.map(|member| Record::Member(member).to_bytes()));
        records
    }

    /// Whether `cut` includes envelopes that have not been applied here.
    pub fn is_behind(&self, cut: &Cut) -> bool {
        if self.config.keeps(Rule::FoundingIdentity) {
            cut.is_past(&self.cut())
        } else {
            cut.has_higher_position(&self.cut())
        }
    }

    /// Jumps to a peer's checkpoint, which must already be durable here.
    /// Returns false, having done nothing, if this replica is already as far.
    pub fn install(&mut self, now: Now, cut: Cut) -> bool {
        self.set_now(now);
        let is_ahead = self.is_behind(&cut);
        if is_ahead {
            self.skip_to(&cut);
            self.fetches.reset();
            // Any write will do, to bring the new positions into what beats may say.
            self.log(Record::Ceiling(self.clock.ceiling));
            self.emit(Event::Installed { time: cut.applied_time });
            self.wake_now();
        }
        is_ahead
    }

    /// Whether the peers still have the envelopes that follow `cut`, as last heard.
    pub fn can_follow(&self, cut: &Cut) -> bool {
        let present = || self.config.others().filter(|&peer| self.is_present(peer));
        cut.positions.iter().enumerate().all(|(lane, &position)| {
            present().any(|peer| self.peers[peer].word.stocks[lane].kept <= position)
        })
    }

    /// Keeps the envelopes past `cut` while a peer loads that checkpoint: up to a higher limit, and
    /// `extra_bytes` above that, though never much more than the state's own size.
    pub fn retain_from(&mut self, cut: &Cut, extra_bytes: usize) {
        if cut.lanes() == self.lanes.len() {
            // Another peer may still be fetching what followed an earlier checkpoint.
            let extra_bytes = extra_bytes.max(self.retention.extra_bytes);
            self.retention = Retention { pin: Some(cut.clone()), extra_bytes, released_at: None };
        }
    }

    /// The checkpoint is loaded or given up. What follows it stays while the peer is fetching that.
    pub fn end_retention(&mut self) {
        self.retention.released_at.get_or_insert(self.now.mono);
    }

    pub(crate) fn skip_to(&mut self, cut: &Cut) {
        for (lane, &position) in self.lanes.iter_mut().zip(&cut.positions) {
            lane.skip_to(position);
        }
        self.clock.raise(cut.applied_time.max(cut.last_time));
        let progress = &mut self.progress;
        progress.horizon = progress.horizon.max(cut.applied_time);
        progress.applied_time = progress.applied_time.max(cut.applied_time);
        progress.last_time = cut.last_time;
        progress.applied_count = cut.count;
    }

    /// Says how large the state is that the envelopes are applied to.
    pub fn note_state(&mut self, bytes: usize) {
        self.state_bytes = bytes;
    }

    pub(crate) fn prune(&mut self) {
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            let held = self.config.others().map(|peer| self.peers[peer].word.stocks[index].held);
            let ancient = Position::new(lane.cursor.term.saturating_sub(OLD_TERMS_MAX), 0);
            lane.drop_through(held.min().unwrap_or(lane.cursor).max(ancient));
        }
        let Config { retained_bytes, retained_share, .. } = self.config;
        let limit = retained_bytes.max((self.state_bytes as f64 * retained_share) as usize);
        let least_pinned = retained_bytes.saturating_mul(PINNED_FACTOR);
        let pinned_limit = (limit.max(least_pinned).saturating_add(self.retention.extra_bytes))
            .min(least_pinned.saturating_add(self.state_bytes));
        let lapsed = self.retention.released_at.is_some_and(|at| self.now.mono >= at + PIN_LINGERS);
        while self.retained_bytes() > limit {
            let fronts = self.lanes.iter().filter_map(|lane| lane.oldest_applied());
            let Some(oldest) = fronts.min_by_key(|it| (it.time, it.lane)) else { return };
            let (lane, position) = (oldest.lane, oldest.position());
            let is_wanted = self.retention.pin.as_ref().is_some_and(|pin| {
                (position > pin.positions[lane] && !lapsed) || self.is_being_fetched(lane, position)
            });
            if is_wanted && self.retained_bytes() <= pinned_limit {
                return;
            }
            self.lanes[lane].drop_through(position);
        }
        if lapsed {
            self.retention = Retention::default();
        }
    }

    /// Whether a peer that is present lacks `position`, and nothing before it that I have dropped.
    fn is_being_fetched(&self, lane: usize, position: Position) -> bool {
        let present = self.config.others().filter(|&peer| self.is_present(peer));
        let mut held = present.map(|peer| self.peers[peer].word.stocks[lane].held);
        held.any(|held| (self.lanes[lane].kept..position).contains(&held))
    }

    pub(crate) fn retained_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.applied_bytes).sum()
    }
}
