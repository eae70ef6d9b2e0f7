//! Fetching envelopes that never arrived: one lost message, or everything missed in an outage.
//!
//! Beats say what each peer can serve, so the replica that is behind picks the nearest source and
//! asks for one window at a time. The source sends it in paced chunks. If no peer still has the
//! envelopes, the replica is *stranded* and needs a checkpoint.
//!
//! A chunk is small whatever the envelopes' size, and every deadline here is for the next chunk,
//! never for a whole fetch. So a slow link makes a fetch slow, but does not make it start again.

use std::time::Duration;

use bytes::Bytes;

use crate::envelope::{Envelope, Position};
use crate::message::{Body, Chunk, Fetch};
use crate::order::Order;
use crate::pieces::Piece;
use crate::record::TermRecord;
use crate::status::Event;
use crate::{Config, Error, MAX_REPLICAS, Rule};

/// The most that is sent of a lane unasked. The receiver fetches the rest.
const UNASKED_BYTES: u64 = 16 << 20;
/// The most that is sent at a time to a peer that does not hear me. It then goes by every path, and
/// would fill every link. The peer can fetch the rest from a replica that it does hear.
const DETOUR_BYTES: u64 = 256 << 10;
/// Sending may run this far ahead of its pace, since timers are coarse.
const PACE_BURST: Duration = Duration::from_millis(2);
/// A fetch is given up after two round trips and this much more without a chunk.
const FETCH_SLACK: Duration = Duration::from_millis(150);
/// The link may just be slow, so the slack doubles after every second failure, this many times.
const SLACK_DOUBLINGS_MAX: usize = 4;
/// How long one peer is named as the source of a checkpoint before the next gets its turn.
const CHECKPOINT_TURN: Duration = Duration::from_secs(3);
/// A replica that comes back hears its nearest peer first, and waits this long for the rest.
const HEAR_ALL_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Gap {
    /// A position known to exist, and since when it has been missing here.
    missing: Option<(Position, Duration)>,
    asked: Option<Asked>,
    /// Fetches in a row that brought nothing. Each moves on to the next source.
    failures: usize,
}

#[derive(Clone, Copy)]
struct Asked {
    source: usize,
    id: u64,
    /// The lane's frontier at the time.
    frontier: (Position, u64),
    expires: Duration,
}

#[derive(Default)]
pub(crate) struct Fetches {
    gaps: [Gap; MAX_REPLICAS],
    /// For each lane, by when the next chunk of a stream that is under way should have come. Asking
    /// before then would only queue the same bytes again behind that stream.
    chunk_due: [Duration; MAX_REPLICAS],
    /// Whether each lane's owner was heard directly at the last look.
    was_heard: [bool; MAX_REPLICAS],
    last_id: u64,
    stranded_since: Option<Duration>,
    /// What is left of each fetch that I am serving, and for whom.
    serving: Vec<(usize, Fetch)>,
    next_chunk: Duration,
}

impl Fetches {
    pub fn reset(&mut self) {
        (self.gaps, self.stranded_since) = Default::default();
    }
}

impl Order {
    /// A peer to load a checkpoint from, if every peer has dropped envelopes that I lack.
    /// Each gets a turn until [`Order::install`] succeeds. Of those in direct touch the nearest
    /// comes last, since it already does the work of my region's clients.
    pub fn wants_checkpoint(&self) -> Option<usize> {
        let waited = self.now.mono - self.fetches.stranded_since?;
        let is_known = |peer| self.is_in_touch(peer) && self.peers[peer].measured_rtt().is_some();
        if waited < HEAR_ALL_WITHIN && !self.config.others().all(is_known) {
            return None;
        }
        let lanes = 0..self.config.replicas;
        let mut sources = self.nearest(|peer| lanes.clone().any(|lane| self.is_ahead(peer, lane)));
        let in_touch = sources.partition_point(|&peer| self.is_in_touch(peer));
        sources[..in_touch].rotate_left(in_touch.min(1));
        let turn = waited.as_millis() / CHECKPOINT_TURN.as_millis();
        sources.get(turn as usize % sources.len().max(1)).copied()
    }

    pub(crate) fn is_stranded(&self) -> bool {
        self.fetches.stranded_since.is_some()
    }

    /// How far a peer holds a lane. An owner holds what it has promised after, even unsynced.
    fn held_by(&self, peer: usize, lane: usize) -> Position {
        let word = &self.peers[peer].word;
        let written = word.promise.filter(|_| peer == lane).map(|promise| promise.last);
        word.stocks[lane].held.max(written.unwrap_or_default())
    }

    fn is_ahead(&self, peer: usize, lane: usize) -> bool {
        !self.lanes[lane].holds(self.held_by(peer, lane)) && self.is_present(peer)
    }

    fn can_serve(&self, peer: usize, lane: usize) -> bool {
        self.is_ahead(peer, lane) && self.lanes[lane].holds(self.peers[peer].word.stocks[lane].kept)
    }

    /// The peers that qualify, those with a working direct link first, and then by distance.
    fn nearest(&self, qualifies: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut peers: Vec<usize> = self.config.others().filter(|&peer| qualifies(peer)).collect();
        peers.sort_by_key(|&peer| (!self.is_in_touch(peer), self.peers[peer].rtt()));
        peers
    }

    fn is_in_touch(&self, peer: usize) -> bool {
        self.hears_directly(peer) && !self.peers[peer].is_deaf_to(self.config.me)
    }

    pub(crate) fn advance_fetches(&mut self) {
        let mut stranded = false;
        for lane in 0..self.config.replicas {
            self.hold_early(lane);
            self.bridge_stall(lane);
            let ahead = self.config.others().filter(|&peer| self.is_ahead(peer, lane));
            match ahead.map(|peer| self.held_by(peer, lane)).max() {
                None => self.fetches.gaps[lane] = Gap::default(),
                Some(furthest) if self.config.others().any(|peer| self.can_serve(peer, lane)) => {
                    self.close_gap(lane, furthest);
                }
                Some(_) => stranded = true,
            }
        }
        if stranded != self.is_stranded() {
            self.fetches.stranded_since = stranded.then_some(self.now.mono);
            if stranded {
                self.emit(Event::NeedsCheckpoint);
            }
        }
        self.serve_fetches();
    }

    /// When an owner's link goes quiet, the others start to relay what it sends from then on. This
    /// asks at once for what it sent in between, a round trip before their beats would show it.
    fn bridge_stall(&mut self, lane: usize) {
        let heard = self.hears_directly(lane);
        let was_heard = std::mem::replace(&mut self.fetches.was_heard[lane], heard);
        if was_heard && !heard && self.is_started() && !self.lanes[lane].is_closed() {
            let sources = self.nearest(|peer| peer != lane && self.hears_directly(peer));
            if let Some(&source) = sources.first() {
                let goal = Position::new(self.lanes[lane].top, u64::MAX);
                self.ask(source, lane, goal, self.config.fetch_window_bytes);
            }
        }
    }

    fn close_gap(&mut self, lane: usize, furthest: Position) {
        let (now, mut gap) = (self.now.mono, self.fetches.gaps[lane]);
        if gap.missing.is_none_or(|(goal, _)| self.lanes[lane].holds(goal)) {
            gap = Gap { missing: Some((furthest, now)), ..Gap::default() };
        }
        self.fetches.gaps[lane] = gap;
        if !self.is_due(self.fetches.chunk_due[lane]) {
            return;
        }
        let has_timed_out = gap.asked.take_if(|asked| self.is_due(asked.expires)).is_some();
        gap.failures += usize::from(has_timed_out);
        self.fetches.gaps[lane] = gap;
        let (goal, since) = gap.missing.expect("just set");
        // Usually the envelopes are simply still on their way from their author.
        let urgent = !self.is_started() || self.sealings.awaits(lane);
        let overdue = urgent || self.is_due(since + self.config.repair_after);
        if gap.asked.is_none() && overdue && !self.is_disk_behind() {
            let sources = self.nearest(|peer| self.can_serve(peer, lane));
            let source = sources[gap.failures % sources.len()];
            // The window that timed out may yet arrive, so a retry asks for one chunk only.
            let Config { chunk_bytes, fetch_window_bytes: window, .. } = self.config;
            let bytes = if has_timed_out { chunk_bytes.min(window) } else { window };
            self.fetches.gaps[lane].asked = Some(self.ask(source, lane, goal, bytes));
        }
    }

    fn ask(&mut self, source: usize, lane: usize, goal: Position, bytes: usize) -> Asked {
        self.fetches.last_id += 1;
        let (id, held) = (self.fetches.last_id, &self.lanes[lane]);
        let frontier = held.frontier();
        let fetch = Fetch {
            lane: lane as u32,
            id,
            after: held.head,
            until: held.fetch_end().unwrap_or(goal),
            bytes: bytes as u64,
            resume: held.partial(),
        };
        self.send(source, Body::Fetch(fetch));
        Asked { source, id, frontier, expires: self.chunk_deadline(source, lane) }
    }

    fn chunk_deadline(&self, source: usize, lane: usize) -> Duration {
        let doublings = (self.fetches.gaps[lane].failures / 2).min(SLACK_DOUBLINGS_MAX);
        let doublings = if self.config.keeps(Rule::Pieces) { doublings } else { 0 };
        self.now.mono + self.peers[source].rtt() * 2 + FETCH_SLACK * (1 << doublings)
    }

    /// Notes that `source` is sending what comes next in `lane`.
    pub(crate) fn expect_chunks(&mut self, source: usize, lane: usize) {
        self.fetches.chunk_due[lane] = self.chunk_deadline(source, lane);
    }

    pub(crate) fn handle_chunk(
        &mut self,
        source: usize,
        chunk: &Chunk,
        records: &[Bytes],
    ) -> Result<(), Error> {
        let lane = chunk.lane as usize;
        let before = self.lanes[lane].frontier();
        let assembled = chunk.piece.as_ref().and_then(|piece| self.lanes[lane].add_piece(piece));
        self.learn_envelopes(records)?;
        self.learn_envelopes(assembled.as_slice())?;
        chunk.seals.iter().try_for_each(|&end| self.learn(TermRecord::sealed(lane, end)))?;
        let frontier = self.lanes[lane].frontier();
        let expires = self.chunk_deadline(source, lane);
        if frontier != before {
            self.fetches.chunk_due[lane] = if chunk.last { Duration::ZERO } else { expires };
        }
        let gap = &mut self.fetches.gaps[lane];
        let Some(asked) = gap.asked.as_mut().filter(|asked| asked.source == source) else {
            return Ok(());
        };
        // A late chunk of an earlier fetch shows that the source is working towards this one.
        // Answers to later ones do not, and must not keep a lost request alive.
        if chunk.id <= asked.id {
            asked.expires = expires;
        }
        if chunk.last && chunk.id >= asked.id && frontier != asked.frontier {
            gap.asked = None;
        }
        Ok(())
    }

    pub(crate) fn handle_fetch(&mut self, peer: usize, fetch: Fetch) {
        // A request that takes a detour arrives once by each path, and must be served only once.
        let latest = &mut self.peers[peer].word.fetch_ids[fetch.lane as usize];
        if fetch.id <= *latest {
            return;
        }
        *latest = fetch.id;
        let serving = &mut self.fetches.serving;
        serving.retain(|(other, earlier)| (*other, earlier.lane) != (peer, fetch.lane));
        serving.push((peer, fetch));
    }

    /// Sends the other replicas, unasked, what they seem to lack of a lane that is being sealed.
    /// They may accept the seal only once they hold it, and asking would take another round trip.
    pub(crate) fn share_tail(&mut self, lane: usize) {
        let until = self.lanes[lane].head;
        for peer in self.config.others().filter(|&peer| peer != lane) {
            let after = self.peers[peer].word.stocks[lane].held;
            if after.term == until.term && after < until && self.is_present(peer) {
                self.send_unasked(peer, lane, after);
            }
        }
    }

    /// Sends `peer` what I hold of `lane` past `after`, as if it had asked for that.
    pub(crate) fn send_unasked(&mut self, peer: usize, lane: usize, after: Position) {
        let (lane, until) = (lane as u32, self.lanes[lane].head);
        let serving = &mut self.fetches.serving;
        // Two streams of one lane would take turns, and their pieces would arrive mixed.
        match serving.iter_mut().find(|(other, fetch)| (*other, fetch.lane) == (peer, lane)) {
            Some((_, fetch)) => {
                fetch.until = fetch.until.max(until);
                fetch.bytes = fetch.bytes.max(UNASKED_BYTES);
            }
            None => {
                let fetch = Fetch { lane, id: 0, after, until, bytes: UNASKED_BYTES, resume: None };
                serving.push((peer, fetch));
            }
        }
    }

    fn serve_fetches(&mut self) {
        while !self.fetches.serving.is_empty()
            && self.is_due(self.fetches.next_chunk.saturating_sub(PACE_BURST))
        {
            let (peer, fetch) = self.fetches.serving.remove(0);
            if let Some(rest) = self.send_chunk(peer, fetch) {
                self.fetches.serving.push((peer, rest));
            }
        }
    }

    /// Sends the next chunk of a fetch, and returns what is left of it.
    fn send_chunk(&mut self, peer: usize, mut fetch: Fetch) -> Option<Fetch> {
        if self.peers[peer].is_deaf_to(self.config.me) {
            fetch.bytes = fetch.bytes.min(DETOUR_BYTES);
        }
        let lane = &self.lanes[fetch.lane as usize];
        let seals = lane.seals_from(fetch.after.term).collect();
        let until = fetch.until;
        let mut wanted = lane.after(fetch.after).take_while(|it| it.position() <= until).peekable();
        let chunk_bytes = self.config.chunk_bytes;
        let is_large =
            |it: &Envelope| it.record.len() > chunk_bytes && self.config.keeps(Rule::Pieces);
        let (mut records, mut bytes) = (Vec::new(), 0);
        let limit = (chunk_bytes as u64).min(fetch.bytes.max(1));
        while let Some(envelope) = wanted.next_if(|it| bytes < limit && !is_large(it)) {
            bytes += envelope.record.len() as u64;
            fetch.after = envelope.position();
            records.push(envelope.record.clone());
        }
        let large = wanted.peek().filter(|_| records.is_empty());
        let piece = large.map(|envelope| Piece::cut(envelope, fetch.resume, chunk_bytes));
        if let Some(piece) = &piece {
            bytes += piece.len();
            fetch.resume = piece.next();
            if fetch.resume.is_none() {
                fetch.after = piece.position();
                wanted.next();
            }
        }
        fetch.bytes = fetch.bytes.saturating_sub(bytes);
        let last = fetch.bytes == 0 || wanted.peek().is_none();
        drop(wanted);
        let chunk = Chunk { lane: fetch.lane, id: fetch.id, seals, last, piece };
        self.post(self.pack(Some(peer), Some(Body::Chunk(chunk)), records));

        let cost =
            Duration::from_secs(bytes).as_nanos() / self.config.fetch_bytes_per_second as u128;
        self.fetches.next_chunk =
            self.fetches.next_chunk.max(self.now.mono) + Duration::from_nanos(cost as u64);
        (!last).then_some(fetch)
    }
}
