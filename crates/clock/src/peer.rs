//! What pings prove about one peer.
//!
//! The peer read its monotonic clock after our ping left and before its answer arrived. That bounds
//! the offset between the two monotonic clocks. Each end of the bound keeps the best value that any
//! ping gave, and loosens as the clocks may drift. So a slow answer takes nothing away.

use crate::message::Pong;
use crate::span::Span;
use crate::{DRIFT_PPM, MICROSECOND, MILLISECOND, Nanos, Rule, SECOND, parts_per_million};

/// The least RTT is taken over the current period of this length and the one before.
const RTT_PERIOD: Nanos = 60 * SECOND;
const NEW_FOR: Nanos = 500 * MILLISECOND;
/// The estimate of a one-way trip is never trusted more closely than this.
const LEAST_DOUBT: Nanos = 50 * MICROSECOND;

/// A peer, from its first answer on. What is known of the link outlives the peer's restarts.
pub struct Contact {
    /// The answer to the newest ping that has been answered.
    pong: Pong,
    /// When that ping left. Its answer is no older than this.
    asked: Nanos,
    /// The peer's monotonic clock minus ours, as of `heard`.
    offset: Span,
    heard: Nanos,
    first_heard: Nanos,
    /// In the current period and the one before.
    least_rtt: [Nanos; 2],
    /// How far the estimate of a one-way trip may be off. It shrinks as RTTs confirm each other.
    doubt: Nanos,
}

/// A peer's last answer, with the means to bring its times up to date.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub pong: &'a Pong,
    /// How much the peer's steady clock has gained since.
    pub gained: Span,
    /// The least that it has gained, even if the link is not symmetric.
    pub surely_gained: Nanos,
}

impl Contact {
    pub fn new(now: Nanos, asked: Nanos, pong: Pong) -> Contact {
        let offset = measure(now, asked, &pong);
        let (least_rtt, doubt) = ([offset.width(); 2], offset.width() / 2);
        Contact { pong, asked, offset, first_heard: now, heard: now, least_rtt, doubt }
    }

    pub fn hear(&mut self, now: Nanos, asked: Nanos, pong: Pong) {
        if asked <= self.asked {
            return;
        }
        // No overlap means that one of the monotonic clocks stood still, as on a suspended machine.
        let measured = measure(now, asked, &pong);
        let overlap = self.offset_at(now).overlap(measured);
        let offset = overlap.filter(|_| pong.life == self.pong.life).unwrap_or(measured);
        // Pings that were under way together may have been held up by one and the same pause.
        if asked > self.first_heard {
            let disagreement = (now - asked - self.least_rtt()).abs();
            self.doubt = disagreement.clamp(self.doubt / 4, self.doubt);
        }
        self.least_rtt = match now / RTT_PERIOD == self.heard / RTT_PERIOD {
            true => [self.least_rtt[0].min(offset.width()), self.least_rtt[1]],
            false => [offset.width(), self.least_rtt[0]],
        };
        self.pong = pong;
        self.asked = asked;
        self.offset = offset;
        self.heard = now;
    }

    /// Whether the link is still being measured for the first time.
    pub fn is_new(&self, now: Nanos) -> bool {
        now - self.first_heard < NEW_FOR
    }

    /// `None` if the last answer is older than `life`. For a peer in another region, each direction
    /// is assumed to take at least half of the least RTT. Within a region nothing is assumed.
    pub fn read(&self, now: Nanos, life: Nanos, is_far: bool) -> Option<Reading<'_>> {
        if now - self.asked > life && Rule::VotesExpire.is_kept() {
            return None;
        }
        let elapsed = self.offset_at(now).plus(Span::point(now - self.pong.mono));
        let proved = elapsed.widened(parts_per_million(elapsed.high, trim_ppm()));
        // A node that has started while a link is slow learns the link's usual RTT from its peer.
        let least_rtt = self.least_rtt().min(self.pong.least_rtt.unwrap_or(Nanos::MAX));
        let estimate = (least_rtt / 2 - self.doubt - LEAST_DOUBT).max(0);
        let one_way = if is_far { estimate } else { 0 };
        let gained = proved.widened(-one_way.min(proved.width() / 2));
        Some(Reading { pong: &self.pong, gained, surely_gained: proved.low })
    }

    pub fn least_rtt(&self) -> Nanos {
        self.least_rtt[0].min(self.least_rtt[1])
    }

    fn offset_at(&self, now: Nanos) -> Span {
        self.offset.widened(parts_per_million(now - self.heard, drift_ppm()))
    }
}

/// The offset that one round trip proves, as of its end.
fn measure(now: Nanos, asked: Nanos, pong: &Pong) -> Span {
    let offset = Span { low: pong.mono - now, high: pong.mono - asked };
    match Rule::RoundTrip.is_kept() {
        true => offset.widened(parts_per_million(now - asked, drift_ppm())),
        false => Span::point(offset.middle()),
    }
}

fn drift_ppm() -> i64 {
    if Rule::Drift.is_kept() { DRIFT_PPM } else { 0 }
}

fn trim_ppm() -> i64 {
    if Rule::Drift.is_kept() { crate::TRIM_PPM } else { 0 }
}
