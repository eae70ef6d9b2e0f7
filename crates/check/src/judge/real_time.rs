//! When one operation must follow another, because it was sent after that was answered.
//!
//! That is always so, with three exceptions. The last two are recorded only for wall clocks by which
//! nodes may start their clocks, since running nodes ignore them, and for a jump that is too short to notice.
//!
//! - A read under `READONLY` may be stale.
//! - While a minority of clocks is wrong, a client must not cross between regions faster than
//!   Waybill's own links. These clients cross in no time, so the judge allows for the trip.
//! - While most clocks are wrong, only the writes of each shard keep their order.

use crate::history::{History, Op};
use crate::record::{Micros, Mode, SECOND, WrongClocks};

/// How long the cluster's clock may take to settle, beyond the time for which it was led astray.
pub(super) const AFTERMATH: Micros = 3 * SECOND;

pub struct RealTime<'a> {
    history: &'a History,
    /// How far apart the recorders' clocks may be.
    slack: Micros,
    /// The start and end of each period in which some clocks were wrong.
    skews: Vec<(Micros, Micros, WrongClocks)>,
}

impl<'a> RealTime<'a> {
    pub fn new(history: &'a History, slack: Micros) -> RealTime<'a> {
        let skews = history.faults.iter().filter_map(|fault| {
            let settled = fault.ended + (fault.ended - fault.began) + AFTERMATH;
            Some((fault.began, settled, fault.wrong_clocks?))
        });
        RealTime { history, slack, skews: skews.collect() }
    }

    fn skews_during(&self, op: &Op) -> impl Iterator<Item = WrongClocks> {
        // A write in doubt can take effect after its client has given up.
        let end = if op.is_done() { op.answered } else { op.answered + AFTERMATH };
        let overlapping = self.skews.iter().filter(move |it| it.0 <= end && op.sent <= it.1);
        overlapping.map(|it| it.2)
    }

    fn has_wrong_majority(&self, op: &Op) -> bool {
        self.skews_during(op).any(|skew| skew == WrongClocks::Majority)
    }

    /// Whether the operation must follow the answers that had reached its region.
    pub fn is_bound(&self, op: &Op) -> bool {
        (op.writes() || op.mode != Mode::ReadOnly) && !self.has_wrong_majority(op)
    }

    /// When the operation's answer has reached every region.
    pub fn known_everywhere(&self, op: &Op) -> Micros {
        let known = self.skews_during(op).map(|skew| match skew {
            WrongClocks::Minority(trip) => op.answered + trip,
            WrongClocks::Majority => {
                let during = self.skews.iter().filter(|it| it.0 <= op.answered);
                during.map(|it| it.1).max().unwrap_or_default()
            }
        });
        known.fold(op.answered, Micros::max) + self.slack
    }

    /// Whether the operation's answer reaches its own region before the others, and it follows
    /// such answers itself. The attempts of a `WB.ONCE` go to several regions.
    pub fn is_regional(&self, op: &Op) -> bool {
        !op.is_once && !self.has_wrong_majority(op) && self.skews_during(op).next().is_some()
    }

    /// Whether a client that has changed connection between the two still has them in order.
    pub fn survives_reconnect(&self, earlier: &Op, later: &Op) -> bool {
        let is_near = self.history.region(earlier) == self.history.region(later)
            && self.is_regional(earlier)
            && !later.is_once;
        self.is_bound(later)
            && (is_near || self.known_everywhere(earlier) <= later.sent + self.slack)
    }
}
