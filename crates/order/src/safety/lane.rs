//! One lane as a replica holds it: a gapless sequence of envelopes, and the ends of its terms.
//!
//! ```text
//!   dropped  |  applied, kept for peers  |  unapplied  |  missing  |  early
//!          kept                       cursor          head
//! ```
//!
//! The head passes from one term to the next only through the first one's seal, so holding a
//! position means holding the whole lane before it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::envelope::{Envelope, Partners};
use crate::pieces::{Assembly, Offset, Piece};
use crate::record::{Position, TermRecord};
use crate::{Error, Time, ensure};

/// Envelopes that arrived ahead of a gap are kept up to this size. The rest are fetched later.
const EARLY_BYTES_MAX: usize = 64 << 20;

/// The ends of this many terms are remembered after their envelopes have been dropped.
const DROPPED_TERMS_MAX: usize = 64;

pub(crate) struct Lane {
    index: usize,
    /// The highest term known to exist.
    pub top: u64,
    /// What is known of each term from `kept.term` on. A term that has no fence, accepted proposal
    /// or seal is left out.
    terms: BTreeMap<u64, TermRecord>,
    /// The seals of the latest terms before `kept.term`, by which a returning peer's disk is checked.
    dropped_terms: BTreeMap<u64, u64>,
    /// Envelopes up to here have been dropped from memory.
    pub kept: Position,
    /// The last envelope applied.
    pub cursor: Position,
    /// The last envelope held, or the start of a term of which none is.
    pub head: Position,
    applied: VecDeque<Envelope>,
    unapplied: VecDeque<Envelope>,
    early: BTreeMap<Position, Envelope>,
    assembly: Assembly,
    /// The time of the envelope at `head`, if that is in the head's term.
    pub head_time: Time,
    /// The partners that the envelopes at `head` and at `cursor` name. In a sealed term they mean nothing.
    pub head_names: Partners,
    pub cursor_names: Partners,
    pub applied_bytes: usize,
    pub unapplied_bytes: usize,
    early_bytes: usize,
}

impl Lane {
    pub fn new(index: usize) -> Lane {
        let start = Position::default();
        Lane {
            index,
            top: 0,
            terms: BTreeMap::from([(0, TermRecord::sealed(index, start))]),
            dropped_terms: BTreeMap::new(),
            kept: start,
            cursor: start,
            head: start,
            applied: VecDeque::new(),
            unapplied: VecDeque::new(),
            early: BTreeMap::new(),
            assembly: Assembly::default(),
            head_time: Time::ZERO,
            head_names: Partners::NONE,
            cursor_names: Partners::NONE,
            applied_bytes: 0,
            unapplied_bytes: 0,
            early_bytes: 0,
        }
    }

    /// Checks only the first and last envelopes of each queue, to stay cheap. Every envelope is
    /// first or last at some step.
    pub fn check_invariants(&self) {
        assert!(self.kept <= self.cursor);
        assert!(self.cursor <= self.head);
        assert!(self.head.term <= self.top);
        assert!(self.seal(self.head.term).is_none_or(|seal| self.head.seq <= seal));
        assert!(!self.is_closed() || self.head.term == self.top);

        assert_eq!(self.applied.is_empty(), self.applied_bytes == 0);
        assert_eq!(self.unapplied.is_empty(), self.unapplied_bytes == 0);
        assert_eq!(self.early.is_empty(), self.early_bytes == 0);
        assert!(self.early_bytes <= EARLY_BYTES_MAX);
        assert!(self.applied.front().is_none_or(|first| first.position() > self.kept));
        assert!(self.applied.back().is_none_or(|last| last.position() <= self.cursor));
        assert!(self.unapplied.front().is_none_or(|first| first.position() > self.cursor));
        assert!(self.unapplied.back().is_none_or(|last| last.position() <= self.head));
        let mut newest = self.unapplied.iter().rev();
        if let (Some(last), Some(before)) = (newest.next(), newest.next()) {
            assert!(before.time < last.time);
            assert!(before.term < last.term || before.position().next() == last.position());
        }

        for term in self.live_terms() {
            let Some(accepted) = term.accepted else { continue };
            assert!(term.fence >= Some(accepted.ballot));
            assert!(self.holds_term(term.term, accepted.seq), "an accepted end is not held");
        }
    }

    pub fn term(&self, term: u64) -> TermRecord {
        self.terms.get(&term).copied().unwrap_or(TermRecord::bare(self.index, term))
    }

    pub fn seal(&self, term: u64) -> Option<u64> {
        self.terms.get(&term)?.seal
    }

    /// Whether the term's end was decided, even if the seal itself has since been dropped.
    pub fn is_decided(&self, term: u64) -> bool {
        term < self.head.term || self.seal(term).is_some()
    }

    pub fn seals_from(&self, term: u64) -> impl DoubleEndedIterator<Item = Position> {
        self.terms.range(term..).filter_map(|(&term, it)| Some(Position::new(term, it.seal?)))
    }

    pub fn lowest_unsealed(&self) -> Option<u64> {
        (self.head.term..=self.top).find(|&term| self.seal(term).is_none())
    }

    /// Whether the lane is closed: its highest term is sealed, and held up to the seal.
    pub fn is_closed(&self) -> bool {
        self.seal(self.head.term) == Some(self.head.seq)
    }

    /// Whether the highest term is neither fenced nor decided.
    pub fn is_open(&self) -> bool {
        !self.is_decided(self.top) && self.term(self.top).fence.is_none()
    }

    /// Whether everything up to `position` is held, leaving aside what a seal made void.
    pub fn holds(&self, position: Position) -> bool {
        position <= self.head || (position.term == self.head.term && self.is_closed())
    }

    /// Whether the first `count` envelopes of a term are held.
    pub fn holds_term(&self, term: u64, count: u64) -> bool {
        count == 0 || self.holds(Position::new(term, count))
    }

    /// Whether the head's term is fenced and undecided, so that it may not be acknowledged.
    pub fn is_fenced(&self) -> bool {
        let term = self.terms.get(&self.head.term);
        term.is_some_and(|term| term.fence.is_some() && term.seal.is_none())
    }

    /// The records that restore everything known about the terms from the cursor on.
    pub fn live_terms(&self) -> impl Iterator<Item = TermRecord> {
        let known = self.terms.range(self.cursor.term..self.top).map(|(_, &term)| term);
        known.chain([self.term(self.top)])
    }

    /// The seals that are still known of the terms before the cursor's.
    pub fn past_terms(&self) -> impl Iterator<Item = TermRecord> {
        let dropped = self.dropped_terms.iter().map(|(&term, &seq)| Position::new(term, seq));
        let kept = self.seals_from(0).take_while(|end| end.term < self.cursor.term);
        dropped.chain(kept).map(|end| TermRecord::sealed(self.index, end))
    }

    /// The term's seal, even if its envelopes have been dropped.
    pub fn end_of(&self, term: u64) -> Option<u64> {
        self.seal(term).or(self.dropped_terms.get(&term).copied())
    }

    pub fn note_dropped(&mut self, term: TermRecord) {
        self.dropped_terms.extend(term.seal.map(|seq| (term.term, seq)));
        if self.dropped_terms.len() > DROPPED_TERMS_MAX {
            self.dropped_terms.pop_first();
        }
    }

    /// Merges in news of a term. Returns whether anything changed.
    pub fn learn(&mut self, news: TermRecord) -> Result<bool, Error> {
        if news.term < self.kept.term {
            return Ok(false);
        }
        let known = self.term(news.term);
        if let Some(seal) = news.seal {
            ensure(known.seal.is_none_or(|known| known == seal), "seal: it has another end")?;
            let cuts_applied = self.cursor.term == news.term && self.cursor.seq > seal;
            ensure(!cuts_applied, "seal: it ends before an applied envelope")?;
        }
        let merged = match known.seal.or(news.seal) {
            Some(seq) => TermRecord::sealed(self.index, Position::new(news.term, seq)),
            None => TermRecord {
                fence: known.fence.max(news.fence),
                accepted: known.accepted.max(news.accepted),
                ..known
            },
        };
        if merged == known && news.term <= self.top {
            return Ok(false);
        }
        self.top = self.top.max(news.term);
        if merged != known {
            self.terms.insert(news.term, merged);
        }
        self.settle();
        Ok(true)
    }

    /// Drops the envelopes that a seal made void, and moves the head past the terms that are
    /// complete.
    fn settle(&mut self) {
        while let Some(seal) = self.seal(self.head.term) {
            let end = Position::new(self.head.term, seal);
            while let Some(void) = self.unapplied.pop_back_if(|last| last.position() > end) {
                self.unapplied_bytes -= void.weight();
            }
            self.head = self.head.min(end);
            if self.head < end || self.head.term == self.top {
                break;
            }
            self.head = Position::new(end.term + 1, 0);
            (self.head_time, self.head_names) = (Time::ZERO, Partners::NONE);
        }
        while self.partial().is_some_and(|it| self.has_arrived(it.position)) {
            self.assembly.discard_first();
        }
    }

    pub fn fits(&self, envelope: &Envelope) -> bool {
        envelope.position() == self.head.next() && !self.is_closed()
    }

    pub fn push(&mut self, mut envelope: Envelope) {
        assert!(self.fits(&envelope));
        envelope.partners = std::mem::replace(&mut self.head_names, envelope.names);
        self.head = envelope.position();
        self.head_time = envelope.time;
        self.unapplied_bytes += envelope.weight();
        self.unapplied.push_back(envelope);
        self.settle();
    }

    fn has_arrived(&self, position: Position) -> bool {
        self.holds(position) || self.early.contains_key(&position)
    }

    /// Takes a piece of an envelope, and returns the envelope's record once it is whole.
    pub fn add_piece(&mut self, piece: &Piece) -> Option<Bytes> {
        if self.has_arrived(piece.position()) { None } else { self.assembly.add(piece) }
    }

    /// How much has arrived of an envelope that is coming in pieces.
    pub fn partial(&self) -> Option<Offset> {
        self.assembly.progress()
    }

    /// The head, and how many bytes of the envelope after it have arrived.
    pub fn frontier(&self) -> (Position, u64) {
        let next = self.partial().filter(|it| it.position == self.head.next());
        (self.head, next.map_or(0, |next| next.bytes))
    }

    /// Sets aside an envelope that does not fit yet, or that the disk cannot take yet.
    pub fn push_early(&mut self, envelope: Envelope) {
        if self.has_arrived(envelope.position()) {
            return;
        }
        self.early_bytes += envelope.weight();
        self.early.insert(envelope.position(), envelope);
        // The oldest are dropped, so that a replica which is catching up eventually reaches the
        // envelopes that arrive live. The one that is needed next is kept too, even if it alone
        // exceeds the limit.
        let next = self.head.next();
        while self.early_bytes > EARLY_BYTES_MAX
            && let Some(&oldest) = self.early.keys().find(|&&position| position != next)
        {
            self.early_bytes -= self.early.remove(&oldest).expect("just found").weight();
        }
    }

    /// The early envelope that now fits, if any.
    pub fn pop_early(&mut self) -> Option<Envelope> {
        loop {
            let first = self.first_early()?;
            if !self.holds(first) && first != self.head.next() {
                return None;
            }
            if let Some(envelope) = self.pop_first_early().filter(|it| self.fits(it)) {
                return Some(envelope);
            }
        }
    }

    fn pop_first_early(&mut self) -> Option<Envelope> {
        let (_, envelope) = self.early.pop_first()?;
        self.early_bytes -= envelope.weight();
        Some(envelope)
    }

    fn first_early(&self) -> Option<Position> {
        self.early.first_key_value().map(|(&position, _)| position)
    }

    pub fn mean_early_bytes(&self) -> Option<usize> {
        self.early_bytes.checked_div(self.early.len())
    }

    /// The position at which a fetch can stop, because the early envelopes continue from there.
    /// `None` if those are piling up: the oldest would then be dropped before the fetch reached
    /// them, again and again.
    pub fn fetch_end(&self) -> Option<Position> {
        let first = self.first_early().filter(|&first| first > self.head)?;
        let is_piling_up = self.early_bytes >= EARLY_BYTES_MAX / 2;
        (!is_piling_up).then_some(Position::new(first.term, first.seq - 1))
    }

    pub fn next_unapplied(&self) -> Option<&Envelope> {
        self.unapplied.front()
    }

    pub fn unapplied(&self, above: Time, up_to: Time) -> impl Iterator<Item = &Envelope> {
        let start = self.unapplied.partition_point(|envelope| envelope.time <= above);
        self.unapplied.range(start..).take_while(move |envelope| envelope.time <= up_to)
    }

    pub fn apply_next(&mut self) -> Option<&Envelope> {
        let envelope = self.unapplied.pop_front()?;
        self.unapplied_bytes -= envelope.weight();
        self.applied_bytes += envelope.weight();
        (self.cursor, self.cursor_names) = (envelope.position(), envelope.names);
        self.applied.push_back(envelope);
        self.applied.back()
    }

    /// The envelopes in memory that come after `position`.
    pub fn after(&self, position: Position) -> impl Iterator<Item = &Envelope> {
        [&self.applied, &self.unapplied].into_iter().flat_map(move |run| {
            run.range(run.partition_point(|envelope| envelope.position() <= position)..)
        })
    }

    /// The last applied envelope in memory that is not after `position`.
    pub fn applied_up_to(&self, position: Position) -> Option<&Envelope> {
        let count = self.applied.partition_point(|envelope| envelope.position() <= position);
        self.applied.get(count.checked_sub(1)?)
    }

    pub fn oldest_applied(&self) -> Option<&Envelope> {
        self.applied.front()
    }

    /// Forgets the applied part of the lane up to `position`.
    pub fn drop_through(&mut self, position: Position) {
        self.kept = self.kept.max(position.min(self.cursor));
        while let Some(old) = self.applied.pop_front_if(|first| first.position() <= self.kept) {
            self.applied_bytes -= old.weight();
        }
        while let Some(first) = self.terms.first_entry().filter(|it| *it.key() < self.kept.term) {
            let term = first.remove();
            self.note_dropped(term);
        }
    }

    /// Counts everything up to `position` as applied, because a checkpoint includes it. The envelope
    /// there `names` these partners.
    pub fn skip_to(&mut self, position: Position, names: Partners) {
        if position <= self.cursor {
            return;
        }
        while let Some(old) = self.unapplied.pop_front_if(|first| first.position() <= position) {
            self.unapplied_bytes -= old.weight();
        }
        if position > self.head {
            self.head = position;
            (self.head_time, self.head_names) = (Time::ZERO, names);
        }
        self.top = self.top.max(position.term);
        (self.cursor, self.cursor_names) = (position, names);
        self.drop_through(position);
        self.settle();
    }
}
