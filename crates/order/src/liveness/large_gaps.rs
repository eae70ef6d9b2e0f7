//! Fetches a large gap from all peers at once.
//!
//! A replica acknowledges nothing new until it holds all that it has missed, so until then its shard
//! has one replica fewer. One source would be slow, and would bear the whole cost. So the gap is cut
//! into *portions* of envelopes. A peer is asked for its next portion when its last begins to arrive, and
//! so brings as much as it can spare. Chunks wait here until the lane has reached their portion.
//!
//! No peer is waited for. One that has nothing else to bring is asked for the portion that is needed next.

use std::collections::VecDeque;
use std::time::Duration;

use super::sources::{FetchIds, can_serve, chunk_patience, held_by, is_in_touch, nearest};
use super::view::View;
use crate::alarm::Alarm;
use crate::message::{Body, Chunk, Fetch, Message};
use crate::record::Position;
use crate::{Config, MAX_REPLICAS};

/// The most portions that are asked for or waiting, for each peer. The one that is needed next is extra.
const PORTIONS_FOR_EACH_PEER: usize = 4;

/// The envelopes of one term with `after < seq <= until`.
struct Portion {
    after: Position,
    until: u64,
    source: usize,
    id: u64,
    asked: Duration,
    /// How many of them have arrived whole.
    arrived: u64,
    /// No more of it will come.
    is_over: bool,
    waiting: VecDeque<Message>,
}

impl Portion {
    /// Gives up whatever has not arrived, so that it is asked for again.
    fn end(&mut self) {
        self.until = self.until.min(self.after.seq + self.arrived.max(1));
        self.is_over = true;
    }
}

#[derive(Default)]
struct Gap {
    /// Its last envelope, while it is being fetched here.
    goal: Option<Position>,
    /// In the lane's order.
    portions: Vec<Portion>,
    /// The envelopes and the bytes that fetches have brought since it was last found small.
    sample: (u64, u64),
}

#[derive(Clone, Copy, Default)]
struct Source {
    /// The last fetch that it was sent, until that has ended.
    pending: Option<Pending>,
    /// When its last chunk came, or when it was asked after a pause.
    heard: Duration,
}

#[derive(Clone, Copy)]
struct Pending {
    lane: usize,
    id: u64,
    has_begun: bool,
    /// Before then the source may still be sending it, and another fetch would replace it.
    sent_by: Duration,
}

#[derive(Default)]
pub(crate) struct LargeGaps {
    gaps: [Gap; MAX_REPLICAS],
    sources: [Source; MAX_REPLICAS],
}

impl LargeGaps {
    /// Takes on the lane up to `goal`, or to the end of its term, if that is a large gap.
    pub fn adopt(&mut self, view: &View, lane: usize, goal: Position) -> bool {
        let (held, gap) = (&view.lanes[lane], &mut self.gaps[lane]);
        let term = held.head.term;
        let end = if goal.term == term { Some(goal.seq) } else { held.seal(term) };
        gap.goal = end.map(|seq| Position::new(term, seq));
        let is_large = gap.missing_bytes(view, lane) >= 2 * least_bytes(view.config);
        if !is_large || sources(view, lane).len() < 2 {
            *gap = Gap::default();
        }
        gap.goal.is_some()
    }

    pub fn is_fetching(&self, lane: usize) -> bool {
        self.gaps[lane].goal.is_some()
    }

    /// Whether this peer is still sending a portion, behind which another fetch would queue.
    pub fn is_busy(&self, peer: usize) -> bool {
        self.sources[peer].pending.is_some()
    }

    pub fn abandon(&mut self, lane: usize) {
        self.gaps[lane] = Gap::default();
    }

    /// Notes a chunk of any fetch. Returns whether it is of a portion, and so waits for [`LargeGaps::poll_chunk`].
    pub fn take_chunk(&mut self, now: Duration, message: &Message, chunk: &Chunk) -> bool {
        if chunk.id == 0 {
            return false;
        }
        let (author, lane) = (message.author as usize, chunk.lane as usize);
        let (source, gap) = (&mut self.sources[author], &mut self.gaps[lane]);
        let is_assembled = chunk.piece.as_ref().is_some_and(|piece| piece.next().is_none());
        let count = message.envelopes.len() as u64 + u64::from(is_assembled);
        let bytes = chunk_bytes(message);
        gap.sample = (gap.sample.0 + count, gap.sample.1 + bytes);
        source.heard = now;
        if let Some(pending) = &mut source.pending
            && (pending.lane, pending.id) == (lane, chunk.id)
        {
            pending.has_begun = true;
            source.pending.take_if(|_| chunk.last);
        }
        for portion in gap.portions.iter_mut().filter(|it| it.source == author && !it.is_over) {
            if portion.id < chunk.id {
                portion.end();
            }
        }
        let is_its_portion =
            |it: &&mut Portion| (it.source, it.id) == (author, chunk.id) && !it.is_over;
        let Some(portion) = gap.portions.iter_mut().find(is_its_portion) else { return false };
        portion.arrived += count;
        portion.waiting.push_back(message.clone());
        if chunk.last {
            portion.end();
        }
        true
    }

    /// The next chunk that the lane has reached, with its size.
    pub fn poll_chunk(&mut self, view: &View, lane: usize) -> Option<(Message, u64)> {
        if view.core.is_disk_behind() {
            return None;
        }
        let portions = self.gaps[lane].portions.iter_mut();
        let mut reached = portions.take_while(|portion| view.lanes[lane].holds(portion.after));
        let message = reached.find_map(|portion| portion.waiting.pop_front())?;
        let bytes = chunk_bytes(&message);
        Some((message, bytes))
    }

    /// Returns the fetches to send now, each with its source.
    pub fn review(
        &mut self,
        view: &View,
        ids: &mut FetchIds,
        alarm: &mut Alarm,
    ) -> Vec<(usize, Fetch)> {
        self.forget_what_has_ended(view, alarm);
        if self.gaps.iter().all(|gap| gap.goal.is_none()) {
            return Vec::new();
        }
        let mut fetches = Vec::new();
        for peer in nearest(view, |_| !view.core.is_disk_behind()) {
            let hole = match self.sources[peer].pending {
                None => self.next_hole(view, peer).or_else(|| self.take_over(view, peer, alarm)),
                Some(Pending { has_begun: false, .. }) => None,
                Some(Pending { sent_by, .. }) if view.now.mono < sent_by => {
                    alarm.set(sent_by);
                    None
                }
                Some(_) => self.next_hole(view, peer),
            };
            fetches.extend(hole.map(|hole| (peer, self.ask(view, peer, hole, ids))));
        }
        fetches
    }

    fn forget_what_has_ended(&mut self, view: &View, alarm: &mut Alarm) {
        let now = view.now.mono;
        for peer in view.config.others() {
            // A peer that has failed is left out for as long again, so that another gets its portion.
            let (source, patience) = (&mut self.sources[peer], chunk_patience(view, peer));
            source.pending.take_if(|_| now >= source.heard + 2 * patience);
            alarm.set(source.pending.map(|_| source.heard + 2 * patience));
        }
        for (gap, held) in self.gaps.iter_mut().zip(view.lanes) {
            for portion in gap.portions.iter_mut().filter(|portion| !portion.is_over) {
                let expires =
                    self.sources[portion.source].heard + chunk_patience(view, portion.source);
                if now >= expires { portion.end() } else { alarm.set(expires) }
            }
            gap.portions.retain(|portion| {
                let is_spent = portion.is_over && portion.waiting.is_empty();
                !is_spent && !held.holds(Position::new(portion.after.term, portion.until))
            });
            gap.goal.take_if(|goal| held.holds(*goal));
        }
    }

    /// The first envelopes that nobody has been asked for, in the lane that has the fewest portions.
    fn next_hole(&self, view: &View, peer: usize) -> Option<Hole> {
        let portions: usize = self.gaps.iter().map(|gap| gap.portions.len()).sum();
        let has_room = portions < PORTIONS_FOR_EACH_PEER * (view.config.replicas - 1);
        let holes = (0..view.config.replicas).filter_map(|lane| {
            let hole = self.gaps[lane].first_hole(view, lane)?;
            let is_next = hole.after == view.lanes[lane].head;
            (hole.is_held_by(view, peer) && (has_room || is_next)).then_some(hole)
        });
        holes.min_by_key(|hole| self.gaps[hole.lane].portions.len())
    }

    /// Gives up the oldest portion that a lane waits for, if it has had the time that a fetch takes.
    fn take_over(&mut self, view: &View, peer: usize, alarm: &mut Alarm) -> Option<Hole> {
        let awaited =
            self.gaps.iter().zip(view.lanes).enumerate().filter_map(|(lane, (gap, held))| {
                let portion =
                    gap.portions.first().filter(|it| it.waiting.is_empty() && it.source != peer)?;
                let hole = Hole { lane, after: held.head, until: portion.until };
                let due = portion.asked + chunk_patience(view, portion.source);
                (held.holds(portion.after) && hole.is_held_by(view, peer)).then_some((due, hole))
            });
        let (due, hole) = awaited.min_by_key(|&(due, _)| due)?;
        if view.now.mono < due {
            alarm.set(due);
            return None;
        }
        self.gaps[hole.lane].portions.remove(0);
        Some(hole)
    }

    fn ask(&mut self, view: &View, peer: usize, hole: Hole, ids: &mut FetchIds) -> Fetch {
        let (Hole { lane, after, .. }, now) = (hole, view.now.mono);
        // Portions shrink towards the end, so that the peers finish together. One that is queued on a slow
        // link cannot be taken back.
        let lanes = 0..view.config.replicas;
        let missing: u64 = lanes.map(|lane| self.gaps[lane].missing_bytes(view, lane)).sum();
        let share = missing / (4 * (view.config.replicas as u64 - 1));
        let (source, gap) = (&mut self.sources[peer], &mut self.gaps[lane]);
        let window = view.config.fetch_window_bytes as u64;
        let bytes = share.min(window).max(least_bytes(view.config));
        let count = bytes.div_ceil(gap.envelope_bytes(view, lane));
        let until = hole.until.min(after.seq + count);
        // The count is an estimate, so the limit on bytes leaves it some room.
        let (id, bytes) = (ids.next(lane), window.min(bytes + bytes / 2));

        let sending = Duration::from_secs(bytes).div_f64(view.config.fetch_bytes_per_second as f64);
        let pending = Pending { lane, id, has_begun: false, sent_by: now + sending };
        (source.pending, source.heard) = (Some(pending), now);
        let waiting = VecDeque::new();
        let portion = Portion {
            after,
            until,
            source: peer,
            id,
            asked: now,
            arrived: 0,
            is_over: false,
            waiting,
        };
        gap.portions.insert(gap.portions.partition_point(|it| it.after < after), portion);
        let (until, resume) = (Position::new(after.term, until), view.lanes[lane].partial());
        let resume = resume.filter(|_| after == view.lanes[lane].head);
        Fetch { lane: lane as u32, id, after, until, bytes, resume }
    }
}

/// Envelopes that nobody has been asked for, bounded as those of a [`Portion`].
#[derive(Clone, Copy)]
struct Hole {
    lane: usize,
    after: Position,
    until: u64,
}

impl Hole {
    fn is_held_by(&self, view: &View, peer: usize) -> bool {
        sources(view, self.lane).contains(&peer) && held_by(view, peer, self.lane) > self.after
    }
}

impl Gap {
    /// The last envelope to fetch. Those that have arrived early continue from there.
    fn end(&self, view: &View, lane: usize) -> Option<u64> {
        let goal = self.goal.filter(|goal| !view.lanes[lane].holds(*goal))?;
        Some(view.lanes[lane].fetch_end().map_or(goal, |end| end.min(goal)).seq)
    }

    fn first_hole(&self, view: &View, lane: usize) -> Option<Hole> {
        let (mut after, mut until) = (view.lanes[lane].head, self.end(view, lane)?);
        for portion in &self.portions {
            if portion.after > after {
                until = until.min(portion.after.seq);
                break;
            }
            after.seq = after.seq.max(portion.until);
        }
        (after.seq < until).then_some(Hole { lane, after, until })
    }

    fn missing_bytes(&self, view: &View, lane: usize) -> u64 {
        let count = self.end(view, lane).unwrap_or(0).saturating_sub(view.lanes[lane].head.seq);
        count.saturating_mul(self.envelope_bytes(view, lane))
    }

    /// The likely size of a missing envelope.
    fn envelope_bytes(&self, view: &View, lane: usize) -> u64 {
        let fetched = self.sample.1.checked_div(self.sample.0);
        let live = || view.lanes[lane].mean_early_bytes().map(|it| it as u64);
        fetched.or_else(live).unwrap_or(view.config.chunk_bytes as u64 / 8).max(1)
    }
}

/// The peers that can serve the lane over their own links, or else all that can.
fn sources(view: &View, lane: usize) -> Vec<usize> {
    let mut able = nearest(view, |peer| can_serve(view, peer, lane));
    if able.iter().any(|&peer| is_in_touch(view, peer)) {
        able.retain(|&peer| is_in_touch(view, peer));
    }
    able
}

/// The size of the smallest portion. A gap of two such is large.
pub fn least_bytes(config: &Config) -> u64 {
    (config.fetch_window_bytes as u64).div_ceil(8)
}

fn chunk_bytes(message: &Message) -> u64 {
    let whole: u64 = message.envelopes.iter().map(|record| record.len() as u64).sum();
    match &message.body {
        Some(Body::Chunk(Chunk { piece: Some(piece), .. })) => whole + piece.len(),
        _ => whole,
    }
}
