//! Keeps each user that has a share of work to that share, in each shard.
//!
//! A command's work is known only once it has run, which takes a commit. So the user *prepays* what the last commands of
//! that kind have cost, and the difference is settled with the answer. That paces one gateway. A replica counts the work
//! that comes through all of them, and tells each what the user [owes](Debt) and how much of the share it may use.

use std::time::Duration;

use cluster::ShardId;
use rustc_hash::FxHashMap;
use wire::billing::{CREDIT, DEBT_MAX, Debt, Payer};

/// A gateway keeps to its part of the share until this long after the debt has been paid.
const PARTS_LAST: Duration = Duration::from_secs(1);

/// A command of unknown cost prepays this much, so that no other follows until it has had time to commit.
const UNKNOWN_COST: Duration = Duration::from_millis(300);

/// A client can make up any number of scripts. Beyond this many prices, all are forgotten.
const PRICES_MAX: usize = 16_384;

/// Commands that are likely to cost about the same.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    /// By a fingerprint of its name.
    Command(u32),
    /// A script or a transaction, by a fingerprint of what it runs. Its size says nothing of its cost.
    Compound(u32),
    /// The latest of those, which stands in for one that is new.
    AnyCompound,
}

impl Kind {
    pub fn mark(self) -> u32 {
        match self {
            Kind::Command(mark) | Kind::Compound(mark) => mark,
            Kind::AnyCompound => 0,
        }
    }
}

#[derive(Default)]
pub struct Shares {
    tabs: FxHashMap<(Payer, ShardId), Tab>,
    prices: FxHashMap<(Payer, Kind), u32>,
}

/// What one user has spent in one shard.
#[derive(Default)]
struct Tab {
    /// When this gateway's commands will have been paid for.
    paid_at: Duration,
    /// The same for all gateways', as a replica has last told it. No refund lowers this.
    all_paid_at: Duration,
    parts: u32,
}

impl Tab {
    fn time_to_pay(&self, now: Duration, payer: Payer, work: u32) -> Duration {
        let parts = if now < self.all_paid_at + PARTS_LAST { self.parts.max(1) } else { 1 };
        payer.time_to_pay(u64::from(work) * u64::from(parts))
    }
}

impl Shares {
    /// When the user may send its next command to this shard, if that is not now. A connection that has to wait gets
    /// half of the credit at once, so that it need not be woken for each command.
    pub fn opens_at(&self, now: Duration, payer: Payer, shard: ShardId) -> Option<Duration> {
        let tab = self.tabs.get(&(payer, shard))?;
        let paid_at = tab.paid_at.max(tab.all_paid_at);
        (paid_at > now + CREDIT).then(|| paid_at - CREDIT / 2)
    }

    /// What a command of this kind is expected to cost, beside its bytes. Absent if nothing is known.
    pub fn price(&self, payer: Payer, kind: Kind) -> Option<u32> {
        let known = |kind| self.prices.get(&(payer, kind)).copied();
        match kind {
            Kind::Command(_) => known(kind).or(Some(0)),
            _ => known(kind).or_else(|| known(Kind::AnyCompound)),
        }
    }

    /// A price rises at once and falls slowly, since too high a one is refunded and too low a one lets a burst through.
    pub fn learn(&mut self, payer: Payer, kind: Kind, work: u32) {
        if self.prices.len() >= PRICES_MAX {
            self.prices.clear();
        }
        let general = matches!(kind, Kind::Compound(_)).then_some(Kind::AnyCompound);
        for kind in [kind].into_iter().chain(general) {
            let price = self.prices.entry((payer, kind)).or_default();
            *price = work.max(*price - price.saturating_sub(work).div_ceil(4));
        }
    }

    /// Returns the time that it has charged. `work` is absent if that is not known.
    pub fn charge(
        &mut self,
        now: Duration,
        payer: Payer,
        shard: ShardId,
        work: Option<u32>,
    ) -> Duration {
        let tab = self.tabs.entry((payer, shard)).or_default();
        let time = work.map_or(UNKNOWN_COST, |work| tab.time_to_pay(now, payer, work));
        tab.paid_at = (tab.paid_at.max(tab.all_paid_at).max(now) + time).min(now + DEBT_MAX);
        time
    }

    /// Replaces a prepayment by the true work. The time since the command left has already paid for some of it.
    pub fn settle(
        &mut self,
        now: Duration,
        payer: Payer,
        shard: ShardId,
        prepaid: Duration,
        work: u32,
    ) {
        let tab = self.tabs.entry((payer, shard)).or_default();
        let time = tab.time_to_pay(now, payer, work);
        tab.paid_at = match time.checked_sub(prepaid) {
            Some(rest) => (tab.paid_at + rest).min(now + DEBT_MAX),
            None => tab.paid_at.saturating_sub(prepaid - time),
        };
    }

    pub fn hear(&mut self, now: Duration, shard: ShardId, debt: Debt) {
        if let Some(tab) = self.tabs.get_mut(&(debt.payer, shard)) {
            let owed = Duration::from_micros(debt.micros.into()).min(DEBT_MAX);
            (tab.all_paid_at, tab.parts) = (tab.all_paid_at.max(now + owed), debt.parts);
        }
    }

    /// Forgets the users that have gone, and the shares that have been changed.
    pub fn retain(&mut self, users: &[cluster::User]) {
        let payers = Vec::from_iter(users.iter().filter_map(Payer::of));
        self.tabs.retain(|(payer, _), _| payers.contains(payer));
        self.prices.retain(|(payer, _), _| payers.contains(payer));
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Role, User, WorkShare};

    use super::*;

    const SHARD: ShardId = ShardId(0);

    fn tenth() -> Payer {
        let work_share = WorkShare::of_percent(10.0);
        Payer::of(&User { work_share, ..User::new("reports", Role::ReadWrite) }).unwrap()
    }

    /// How many commands of a millisecond get through in this second.
    fn flood(shares: &mut Shares, second: u64) -> usize {
        let times = (0..10_000).map(|step| Duration::from_micros(second * 1_000_000 + step * 100));
        let mut admits = |now| {
            let is_open = shares.opens_at(now, tenth(), SHARD).is_none();
            is_open.then(|| shares.charge(now, tenth(), SHARD, Some(1_000_000))).is_some()
        };
        times.filter(|&now| admits(now)).count()
    }

    #[test]
    fn a_flood_gets_its_share_after_its_credit_and_leaves_other_shards_open() {
        let shares = &mut Shares::default();
        assert_eq!([flood(shares, 5), flood(shares, 6)], [110, 100]);
        assert_eq!(shares.opens_at(Duration::from_secs(6), tenth(), ShardId(1)), None);
    }

    #[test]
    fn a_replicas_word_outlasts_a_refund_and_divides_the_share_for_a_while() {
        let (shares, now) = (&mut Shares::default(), Duration::from_secs(5));
        let prepaid = shares.charge(now, tenth(), SHARD, None);
        shares.hear(now, SHARD, Debt { payer: tenth(), micros: 1_100_000, parts: 4 });
        shares.settle(now, tenth(), SHARD, prepaid, 0);
        assert_eq!([5, 6, 8].map(|second| flood(shares, second)), [0, 25, 110]);
    }

    #[test]
    fn a_new_script_is_priced_like_the_last_and_a_new_command_by_its_size() {
        let (mut shares, [old, new]) = (Shares::default(), [1, 2].map(Kind::Compound));
        assert_eq!(shares.price(tenth(), new), None);
        shares.learn(tenth(), old, 8000);
        shares.learn(tenth(), old, 0);
        assert_eq!(
            [new, Kind::Command(1)].map(|it| shares.price(tenth(), it)),
            [Some(6000), Some(0)]
        );
    }
}
