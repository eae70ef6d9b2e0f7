//! A fifth replica that keeps only the log.
//!
//! It votes, vouches and starts as any of five does, so no quorum is its own. But it has no state, and its checkpoint
//! stands for nothing. Three rules keep every saved envelope on three disks all the same.
//!
//! 1. An envelope is *covered* once three full replicas have it on disk. Only then may this one forget it. Those that a
//!    checkpoint would cut from the log before that are written to a *volume*, from which it can still serve them.
//! 2. It may skip to a peer's cut, since it has acknowledged none of the envelopes that it lacks, and so they were covered
//!    when they were saved. That is not known of a disk that may be old, so during a start the whole cut must be covered.
//! 3. A shard of four can gain it while it runs. Three of four and three of five always meet, and the first ballot of a
//!    seal has the same voters in both. But a shard of four starts on two peers, and may count pairs. So a message names
//!    the fifth only once its author knows a boot of that, and a replica that knows of no fifth cannot read it. The fifth
//!    starts only when three peers have recorded its boot. Those include one of any two, and the fifth copies all that
//!    they had acknowledged until then.

use bytes::Bytes;

use super::Core;
use super::cut::Cut;
use super::lane::Lane;
use super::peer::Peer;
use crate::envelope::Envelope;
use crate::message::{Heartbeat, HeldRange};
use crate::record::{Boot, Catalogue, Position, Record, Span, TermRecord};
use crate::{Config, Error, MAX_REPLICAS, Rule, ensure, nth_highest};

/// The volumes on this disk, and how much of each lane needs none.
#[derive(Default)]
pub(crate) struct Shelf {
    catalogue: Catalogue,
    covered: [Position; MAX_REPLICAS],
    /// The peers that have sent this process anything, and so know that it exists.
    callers: [bool; MAX_REPLICAS],
}

impl Shelf {
    pub(super) fn replay(&mut self, catalogue: Catalogue, config: &Config) -> Result<(), Error> {
        let fits = |it: &Span| [it.after.len(), it.through.len()] == [config.full_replicas(); 2];
        ensure(config.is_log_only(config.me), "checkpoint: it is a log-only replica's")?;
        ensure(catalogue.spans.iter().all(fits), "catalogue")?;
        self.catalogue = catalogue;
        Ok(())
    }

    /// The volumes that have envelopes of this lane.
    fn spans_of(&self, lane: usize) -> impl DoubleEndedIterator<Item = &Span> {
        self.catalogue.spans.iter().filter(move |it| it.after.get(lane) < it.through.get(lane))
    }

    /// Every envelope up to here is covered or in a volume.
    fn safe_through(&self, lane: usize) -> Position {
        let shelved = self.spans_of(lane).next_back().map(|it| it.through[lane]);
        self.covered[lane].max(shelved.unwrap_or_default())
    }

    fn is_needed(&self, span: &Span) -> bool {
        let lanes = span.after.iter().zip(&span.through).zip(self.covered);
        lanes.into_iter().any(|((&after, &through), covered)| after.max(covered) < through)
    }
}

/// What a log-only replica's checkpoint changes among its volumes.
#[derive(Clone)]
pub struct Shelving {
    /// The number and the records of a volume that must be durable before the checkpoint is.
    pub new: Option<(u64, Vec<Bytes>)>,
    catalogue: Catalogue,
}

impl Shelving {
    /// The volumes that the checkpoint names, in order. Any other may be deleted once it is durable.
    pub fn kept(&self) -> impl Iterator<Item = u64> {
        self.catalogue.spans.iter().map(|it| it.number)
    }
}

/// A volume that has been read back.
#[derive(Default)]
pub(crate) struct Volume {
    /// By lane, and in order.
    pub envelopes: [Vec<Envelope>; MAX_REPLICAS],
    pub seals: [Vec<Position>; MAX_REPLICAS],
}

impl Volume {
    pub fn decode(records: Vec<Bytes>, config: &Config) -> Result<Volume, Error> {
        let (mut volume, lanes) = (Volume::default(), config.full_replicas());
        for bytes in records {
            match Record::from_bytes(bytes.clone())? {
                Record::Envelope(fields) => {
                    let envelope = Envelope::from_record(fields, bytes, lanes)?;
                    volume.envelopes[envelope.lane].push(envelope);
                }
                Record::Term(term @ TermRecord { seal: Some(seq), .. }) => {
                    term.check(lanes)?;
                    volume.seals[term.lane as usize].push(Position::new(term.term, seq));
                }
                _ => return Err(Error::Invalid("volume")),
            }
        }
        Ok(volume)
    }
}

impl Core {
    /// Whether this replica keeps only the log.
    pub fn is_log_only(&self) -> bool {
        self.config.is_log_only(self.config.me)
    }

    /// See [`Config::full_replicas`].
    pub fn full_replicas(&self) -> usize {
        self.config.full_replicas()
    }

    pub(super) fn full_lanes(&self) -> &[Lane] {
        &self.lanes[..self.full_replicas()]
    }

    /// How many replicas my messages and my log name.
    pub(super) fn named_replicas(&self) -> usize {
        let fifth = self.boots.get(self.full_replicas());
        let has_run = fifth.is_some_and(|&it| it != Boot::default());
        if has_run || self.is_log_only() { self.config.replicas } else { self.full_replicas() }
    }

    /// Whether a message leaves out a fifth replica that this one does not know of. Only a test gets past that.
    pub(crate) fn reads_messages_of_five(&self) -> bool {
        self.config.replicas == MAX_REPLICAS - 1 && !Rule::FifthShutsOutFours.is_kept()
    }

    /// Notes a message on the link from a peer, and says whether to heed it. A new fifth shuts out every replica that does
    /// not know of it, so it stays out itself until three do.
    pub(crate) fn is_expected(&mut self, from: usize) -> bool {
        self.shelf.callers[from] = true;
        !self.is_log_only()
            || self.lineage.founding().is_some()
            || self.shelf.callers.iter().filter(|it| **it).count() >= self.config.majority()
    }

    pub(crate) fn add_log_only(&mut self) {
        assert_eq!(self.config.replicas, MAX_REPLICAS - 1, "only a shard of four gains a fifth");
        self.lanes.push(Lane::new(self.config.replicas));
        self.peers.push(Peer::default());
        self.boots.push(Boot::default());
        self.started.push(Boot::default());
        (self.config.replicas, self.config.has_log_only) = (MAX_REPLICAS, true);
    }

    /// Notes how far a full replica has each lane on disk. That stops counting if it starts again.
    pub(super) fn count_copies(&mut self, author: usize, heartbeat: &Heartbeat) {
        for (lane, report) in heartbeat.lanes.iter().enumerate() {
            let held = &mut self.peers[author].held[lane];
            *held = report.range.held.max(*held);
            let copies =
                self.config.majority() - usize::from(!Rule::TrimsAwaitThreeCopies.is_kept());
            let covered = nth_highest(self.peers.iter().map(|peer| peer.held[lane]), copies);
            // An envelope that is not applied may yet be void, and the next term's may be on other disks.
            let covered = covered.min(self.lanes[lane].cursor);
            self.shelf.covered[lane] = self.shelf.covered[lane].max(covered);
        }
    }

    /// Whether this replica may count a peer's cut as held, without the envelopes that it lacks.
    pub(super) fn can_do_without(&self, cut: &Cut) -> bool {
        let is_covered = |(lane, &position): (usize, &Position)| {
            let held = self.peers.iter().map(|peer| peer.held[lane]);
            position <= nth_highest(held, self.config.majority()).max(self.lanes[lane].head)
        };
        !self.is_log_only()
            || self.is_started()
            || self.is_trusted()
            || cut.positions().iter().enumerate().all(is_covered)
            || !Rule::SkipsAwaitThreeCopies.is_kept()
    }

    /// How far this lane's applied envelopes may leave the memory.
    pub(crate) fn droppable_through(&self, lane: usize) -> Position {
        if self.is_log_only() { self.shelf.safe_through(lane) } else { self.lanes[lane].cursor }
    }

    /// What I can serve of a lane that I hold up to `held`.
    pub(super) fn held_range(&self, lane: usize, held: Position) -> HeldRange {
        let shelved = self.shelf.spans_of(lane).next().map(|it| it.after[lane]);
        HeldRange { kept: self.lanes[lane].kept, held, shelved }
    }

    /// The volume that has what follows `after` in this lane, if that has left the memory.
    pub(crate) fn volume_after(&self, lane: usize, after: Position) -> Option<u64> {
        let mut spans = self.shelf.spans_of(lane).filter(|_| after < self.lanes[lane].kept);
        spans.find(|it| after < it.through[lane]).map(|it| it.number)
    }

    /// How many volumes this replica has on disk.
    pub fn volumes(&self) -> usize {
        self.shelf.catalogue.spans.len()
    }

    /// Whether a checkpoint would let some volume go.
    pub fn has_covered_volumes(&self) -> bool {
        self.shelf.catalogue.spans.first().is_some_and(|it| !self.shelf.is_needed(it))
    }

    /// The catalogue of a checkpoint at `cut`.
    pub(super) fn next_catalogue(&self, cut: &Cut) -> Catalogue {
        let (lanes, number) = (self.full_lanes(), self.shelf.catalogue.next_number);
        let after = |(index, lane): (usize, &Lane)| lane.kept.max(self.shelf.safe_through(index));
        let new = Span {
            number,
            after: lanes.iter().enumerate().map(after).collect(),
            through: lanes
                .iter()
                .zip(cut.positions())
                .map(|(lane, &it)| lane.head.min(it))
                .collect(),
        };
        let spans = self.shelf.catalogue.spans.iter().cloned().chain([new]);
        Catalogue {
            spans: spans.filter(|it| self.shelf.is_needed(it)).collect(),
            next_number: number + 1,
        }
    }

    /// What must go with a checkpoint at `cut`, if this replica keeps only the log. Ask for it together with
    /// [`Core::restate`].
    pub fn shelving(&self, cut: &Cut) -> Option<Shelving> {
        let catalogue = self.is_log_only().then(|| self.next_catalogue(cut))?;
        let new = catalogue.spans.last().filter(|it| it.number + 1 == catalogue.next_number);
        let records = |span: &Span| {
            let mut records = Vec::new();
            for (index, lane) in self.full_lanes().iter().enumerate() {
                let (after, through) = (span.after[index], span.through[index]);
                let seals = lane.seals_from(after.term).map(|end| TermRecord::sealed(index, end));
                records.extend(seals.map(|seal| Record::Term(seal).to_bytes()));
                let envelopes = lane.after(after).take_while(|it| it.position() <= through);
                records.extend(envelopes.map(|it| it.record.clone()));
            }
            (span.number, records)
        };
        Some(Shelving { new: new.map(records), catalogue })
    }

    pub(crate) fn handle_shelved(&mut self, shelving: Shelving) {
        self.shelf.catalogue = shelving.catalogue;
    }
}
