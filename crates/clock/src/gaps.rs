//! Keeps a node from moving anyone's clock ahead on its own word.
//!
//! A node brings its peers' answers up to date by its own monotonic clock. If both its clocks jump, it thus finds
//! that every wall clock agrees with it, and nothing but the gap between two of its turns shows otherwise. A stall
//! leaves the same gap, so the node keeps its proof. But until its peers have answered again, it does not vouch for
//! the wall clocks, and the gap does not count for its `earliest`.
//!
//! A long turn is no gap if another thread has seen the time pass, which [`Watch`] tells.
//!
//! Until a majority has borne its clock out, it tells starting nodes how far ahead that may be.

use std::time::Duration;

use crate::view::BORNE_OUT_WITHIN;
use crate::{Nanos, Rule, SECOND, nanos};

/// Some thread of a node must read its clocks this often, or they will seem to have jumped.
pub const TURN_WITHIN: Duration = Duration::from_millis(30);
/// A node that is not stalled takes a turn more often than this.
pub const GAP_BEYOND: Duration = Duration::from_millis(50);
/// A longer gap is a skip, after which the clock needs witnesses anyway. This leaves room for two short ones.
pub const UNWITNESSED_MAX: Nanos = SECOND;

/// The rule that the cluster simulator can take out, to show that it would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum GapRule {
    /// A gap does not count for `earliest` until the peers have answered again.
    AwaitAnswers,
    /// No answer from before a standstill counts after it.
    DropOldAnswers,
}

switch::rules!(GapRule);

/// Adds up the gaps between the readings that all threads of a process take of its monotonic clock.
#[derive(Clone, Copy, Default)]
pub struct Watch {
    last: Option<Duration>,
    unseen: Duration,
}

impl Watch {
    /// Notes a reading. Returns the sum of all gaps so far.
    pub fn read(&mut self, mono: Duration) -> Duration {
        let step = mono.saturating_sub(self.last.unwrap_or(mono));
        self.last = self.last.max(Some(mono));
        if step > GAP_BEYOND {
            self.unseen += step;
        }
        self.unseen
    }
}

#[derive(Default)]
pub struct Gaps {
    last_turn: Option<Nanos>,
    /// When the last gap ended, and the longest since the peers last bore this node out.
    unverified: Option<(Nanos, Nanos)>,
    /// See [`Gaps::unwitnessed`].
    unwitnessed: Nanos,
}

impl Gaps {
    /// Gaps count from the first turn on.
    pub fn begin(&mut self, now: Nanos) {
        self.last_turn.get_or_insert(now);
    }

    /// There has been no gap up to this instant.
    pub fn note_watched(&mut self, until: Nanos) {
        self.last_turn = self.last_turn.map(|last| last.max(until));
    }

    /// The monotonic clock has been read. Returns the length of the gap that this ends, or zero.
    pub fn note(&mut self, now: Nanos) -> Nanos {
        let Some(last) = &mut self.last_turn else { return 0 };
        let gap = now - *last;
        *last = now.max(*last);
        if gap <= nanos(GAP_BEYOND) || !Rule::GapsVouchForNoWalls.is_kept() {
            return 0;
        }
        self.unverified = Some((now, gap.max(self.doubt())));
        self.unwitnessed = (self.unwitnessed + gap).min(UNWITNESSED_MAX);
        gap
    }

    /// The clock has followed others ahead, which may be a few that have jumped.
    pub fn note_move(&mut self, by: Nanos) {
        if by > BORNE_OUT_WITHIN && Rule::FollowersNeedWitnesses.is_kept() {
            self.unwitnessed = (self.unwitnessed + by).min(UNWITNESSED_MAX);
        }
    }

    /// A majority's clocks have got as far as this node's, by answers that are newer than every gap.
    pub fn note_witnesses(&mut self) {
        self.unwitnessed = 0;
    }

    /// The sum of the gaps and the moves ahead since then, which is how far this node's clock may have jumped.
    pub fn unwitnessed(&self) -> Nanos {
        self.unwitnessed
    }

    /// Every answer in use is to a ping that left at `asked` or later.
    pub fn verify(&mut self, asked: Nanos) {
        self.unverified.take_if(|(ended, _)| asked >= *ended);
    }

    /// How far the peers' clocks may be behind what this node takes them to read.
    pub fn doubt(&self) -> Nanos {
        self.unverified.map_or(0, |(_, longest)| longest)
    }
}
