//! Lets the deciding shard tell that a guest's life has ended since its hold.
//!
//! Order time alone does not show that, since it may have leapt. The holder has timed the life up to its last finding.
//! In a *vigil*, the deciding shard's replicas time the rest, as they would a life of their own.

use prost::Message;
use timestamp::Time;
use wire::holds::Loan;

use crate::Rule;
use crate::state::State;

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Vigil {
    #[prost(message, required, tag = "1")]
    since: Time,
    #[prost(message, required, tag = "2")]
    pub until: Time,
    /// The stamp of the envelope that began it. No gate has kept that one waiting.
    #[prost(message, required, tag = "4")]
    began: Time,
    /// What the shard had written off when it began.
    #[prost(uint64, tag = "3")]
    written_off: u64,
}

impl State {
    /// Whether order time has truly passed since the holder last timed it. If that is unknown, the next attempt can tell.
    pub(in crate::state) fn keep_vigil(&mut self, loan: &Loan) -> bool {
        let (time, written_off) = (self.tables.stamp, self.tables.written_off());
        let kept = self.tables.holds.vigil;
        let kept = kept.filter(|it| time < it.until && it.written_off == written_off);
        let (since, until) = (self.tables.finding().at, time + self.lifetimes().long_request());
        let vigil = kept.unwrap_or(Vigil { since, until, began: time, written_off });
        self.tables.holds.vigil = Some(Vigil { until, ..vigil });
        vigil.began < time && vigil.since <= loan.timed || !Rule::DecidersTimeGuestsLives.is_kept()
    }
}
