//! Counts what each user with a share of work owes this shard, and tells the gateways through which it works.
//!
//! Every replica applies every write, so each knows what a user's writes cost through all gateways, with no message
//! between them. It adds the reads that it has answered itself. Time pays the debt off at the rate of the share.
//! Nothing here is replicated, and only gateways act on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use order::Time;
use wire::billing::{CREDIT, DEBT_MAX, Debt, Payer};

use crate::LinkId;

/// A sender is forgotten once its own work has been paid for and it has been silent for this long.
const MEMORY: Duration = Duration::from_secs(2);

/// A gateway, as the origin of writes or of reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    Session(u64),
    Link(LinkId),
}

#[derive(Default)]
pub struct Debts {
    accounts: BTreeMap<Payer, Account>,
    /// Those that have been charged since they were last told.
    untold: BTreeSet<(Payer, Sender)>,
    next_review: Time,
}

#[derive(Default)]
struct Account {
    paid_at: Time,
    /// Each sender's recent work, which halves at each review, and when it last owed anything.
    senders: BTreeMap<Sender, (u64, Time)>,
}

impl Debts {
    /// `time` is when the work was ordered, so a log that is replayed quickly runs up no debt.
    pub fn charge(&mut self, time: Time, payer: Payer, sender: Sender, work: u64) {
        let account = self.accounts.entry(payer).or_default();
        account.paid_at =
            (account.paid_at.max(time) + payer.time_to_pay(work)).min(time + DEBT_MAX);
        let (recent, owed_until) = account.senders.entry(sender).or_default();
        (*recent, *owed_until) = (*recent + work, account.paid_at);
        self.untold.insert((payer, sender));
    }

    /// What the senders that have just been charged must hear. A small debt is within every gateway's own credit.
    pub fn take_news(&mut self, now: Time) -> Vec<(Sender, Debt)> {
        let news = std::mem::take(&mut self.untold).into_iter().filter_map(|(payer, sender)| {
            let account = &self.accounts[&payer];
            let owed = account.paid_at.since(now).min(DEBT_MAX);
            let micros = owed.as_micros() as u32;
            (owed > CREDIT / 2)
                .then(|| (sender, Debt { payer, micros, parts: account.parts_for(sender) }))
        });
        let news = news.collect();
        if now >= self.next_review {
            self.next_review = now + MEMORY;
            self.accounts.retain(|_, account| account.review(now));
        }
        news
    }
}

impl Account {
    /// A sender keeps the part of the share that it has lately used, and is sure of an equal part.
    fn parts_for(&self, sender: Sender) -> u32 {
        let total: u64 = self.senders.values().map(|&(recent, _)| recent).sum();
        let own = self.senders[&sender].0.max(1);
        ((total + own / 2) / own).clamp(1, self.senders.len() as u64) as u32
    }

    /// Returns whether it is still in use.
    fn review(&mut self, now: Time) -> bool {
        self.senders.retain(|_, (_, owed_until)| now < *owed_until + MEMORY);
        if self.paid_at < now + MEMORY {
            self.senders.values_mut().for_each(|(recent, _)| *recent /= 2);
        }
        !self.senders.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Role, User, WorkShare};

    use super::*;

    const MILLISECOND: u64 = 1_000_000;

    fn tenth() -> Payer {
        let work_share = WorkShare::of_percent(10.0);
        Payer::of(&User { work_share, ..User::new("reports", Role::ReadWrite) }).unwrap()
    }

    fn news(debts: &mut Debts, now: Time) -> Vec<(u32, u32)> {
        debts.take_news(now).iter().map(|(_, it)| (it.micros / 1000, it.parts)).collect()
    }

    #[test]
    fn all_gateways_run_up_one_debt_and_each_is_told_its_part_of_the_share() {
        let (mut debts, now) = (Debts::default(), Time::from_nanos(1));
        for (session, millis) in [(1, 30), (2, 29), (3, 1)] {
            debts.charge(now, tenth(), Sender::Session(session), millis * MILLISECOND);
        }
        assert_eq!(news(&mut debts, now), [(600, 2), (600, 2), (600, 3)]);
        assert_eq!(news(&mut debts, now), []);
    }

    #[test]
    fn a_replayed_log_leaves_no_debt_and_no_account() {
        let mut debts = Debts::default();
        for second in 0..1000 {
            let time = Time::ZERO + Duration::from_secs(second);
            debts.charge(time, tenth(), Sender::Session(1), 100 * MILLISECOND);
        }
        assert_eq!(news(&mut debts, Time::ZERO + Duration::from_secs(1003)), []);
        assert!(debts.accounts.is_empty());
    }

    #[test]
    fn a_debt_has_a_bound() {
        let (mut debts, now) = (Debts::default(), Time::from_nanos(1));
        (0..100).for_each(|_| debts.charge(now, tenth(), Sender::Link(1), 1000 * MILLISECOND));
        assert_eq!(news(&mut debts, now), [(60_000, 1)]);
    }
}
