//! Which applied envelopes to keep in memory for peers that lack them.
//!
//! They stay until every peer holds them, or up to a limit if one is away. A peer that finds them
//! gone loads a checkpoint instead.

use std::time::Duration;

use super::view::View;
use crate::Config;
use crate::record::Position;

/// An absent peer can keep at most this many applied terms in memory here. The limit on bytes would
/// not bound terms that are empty.
const OLD_TERMS_MAX: u64 = 64;
/// While a peer loads a checkpoint, at least this many times `Config::retained_bytes` is kept.
const PINNED_FACTOR: usize = 4;
/// How long a peer that has loaded its checkpoint may take to begin fetching what came after.
const PIN_LINGERS: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Retention {
    /// The size of the state that the envelopes are applied to.
    state_bytes: usize,
    pin: Option<Pin>,
}

/// A checkpoint that a peer is loading. The envelopes that follow it are kept up to a higher limit.
struct Pin {
    positions: Vec<Position>,
    extra_bytes: usize,
    released_at: Option<Duration>,
}

impl Pin {
    fn has_lapsed(&self, now: Duration) -> bool {
        self.released_at.is_some_and(|at| now >= at + PIN_LINGERS)
    }
}

impl Retention {
    pub fn note_state(&mut self, bytes: usize) {
        self.state_bytes = bytes;
    }

    pub fn pin(&mut self, positions: Vec<Position>, extra_bytes: usize) {
        // Another peer may still be fetching what followed an earlier checkpoint.
        let extra_bytes = extra_bytes.max(self.pin.as_ref().map_or(0, |pin| pin.extra_bytes));
        self.pin = Some(Pin { positions, extra_bytes, released_at: None });
    }

    pub fn release(&mut self, now: Duration) {
        if let Some(pin) = &mut self.pin {
            pin.released_at.get_or_insert(now);
        }
    }

    pub fn forget_lapsed_pin(&mut self, now: Duration) {
        self.pin.take_if(|pin| pin.has_lapsed(now));
    }

    /// The position up to which no peer needs `lane` any more.
    pub fn unneeded_through(&self, view: &View, lane: usize) -> Position {
        let cursor = view.lanes[lane].cursor;
        let held = view.config.others().map(|peer| view.gossip[peer].ranges[lane].held);
        let ancient = Position::new(cursor.term.saturating_sub(OLD_TERMS_MAX), 0);
        held.min().unwrap_or(cursor).max(ancient)
    }

    /// Whether more is kept than the ordinary limit allows. A pinned checkpoint has a higher limit.
    pub fn is_over_limit(&self, view: &View) -> bool {
        view.core.retained_bytes() > self.limit(view.config)
    }

    /// The lane and position of the oldest envelope, if it has to go although a peer lacks it.
    pub fn next_to_evict(&self, view: &View) -> Option<(usize, Position)> {
        if !self.is_over_limit(view) {
            return None;
        }
        let fronts = view.lanes.iter().filter_map(|lane| lane.oldest_applied());
        let fronts = fronts.filter(|it| it.position() <= view.core.droppable_through(it.lane));
        let oldest = fronts.min_by_key(|it| (it.time, it.lane))?;
        let (lane, position) = (oldest.lane, oldest.position());
        let is_spared = self.pin.as_ref().is_some_and(|pin| {
            let follows_pin = position > pin.positions[lane] && !pin.has_lapsed(view.now.mono);
            (follows_pin || is_being_fetched(view, lane, position))
                && view.core.retained_bytes() <= self.pinned_limit(view.config, pin)
        });
        (!is_spared).then_some((lane, position))
    }

    pub fn limit(&self, config: &Config) -> usize {
        config.retained_bytes.max((self.state_bytes as f64 * config.retained_share) as usize)
    }

    fn pinned_limit(&self, config: &Config, pin: &Pin) -> usize {
        let least = config.retained_bytes.saturating_mul(PINNED_FACTOR);
        let wanted = self.limit(config).max(least).saturating_add(pin.extra_bytes);
        wanted.min(least.saturating_add(self.state_bytes))
    }
}

/// Whether a peer that is present lacks `position`, and lacks nothing that I have already dropped.
fn is_being_fetched(view: &View, lane: usize, position: Position) -> bool {
    let present = view.config.others().filter(|&peer| view.is_present(peer));
    let mut held = present.map(|peer| view.gossip[peer].ranges[lane].held);
    held.any(|held| (view.lanes[lane].kept..position).contains(&held))
}
