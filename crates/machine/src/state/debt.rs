//! Keeps costly ops to half of a shard's time, however many envelopes bring them.
//!
//! The [budget](super::budget) bounds one envelope, but each lane appends one every few milliseconds. So costly ops also
//! run up a debt, which order time pays off. While that is high they are put off, and their gateways send them again.
//!
//! An op's cost is known only once it has run. So the debt is kept by *kind* of op too: the many attempts of a flood
//! are then cut short, and an occasional costly op of another kind still runs.
//!
//! From level 4, work counts for as long as it [really takes](crate::Payload::slowness_percent).

use std::time::Duration;

use level::Limits;
use prost::Message;
use timestamp::Time;
use wire::{Op, ScriptCommand, fingerprint};

use super::budget::Budget;

#[derive(Clone, PartialEq, Message)]
pub struct Debt {
    /// When it will have been paid.
    #[prost(message, required, tag = "1")]
    paid_at: Time,
    #[prost(message, repeated, tag = "2")]
    accounts: Vec<Account>,
}

#[derive(Clone, PartialEq, Message)]
struct Account {
    #[prost(fixed32, tag = "1")]
    kind: u32,
    #[prost(message, required, tag = "2")]
    paid_at: Time,
}

/// What the debt lets an op do.
#[derive(Clone, Copy, PartialEq)]
pub enum Allowance {
    Full,
    /// It is put off if it needs more than this, beside its free work.
    UpTo(usize),
    /// It is put off untried, since a meter cannot stop every command.
    Nothing,
}

impl Debt {
    #[inline]
    pub fn allowance(&self, now: Time, op: &Op, limits: Limits) -> Allowance {
        let most = time_to_pay(limits.most_debt(), limits.debt_share());
        if self.paid_at <= now || self.paid_at.since(now) <= most || op.commands().is_empty() {
            return Allowance::Full;
        }
        let kind = kind_of(op);
        let most_of_kind = time_to_pay(limits.most_debt_of_kind(), limits.kind_share());
        let is_to_blame =
            self.accounts.iter().any(|it| it.kind == kind && it.paid_at.since(now) > most_of_kind);
        match (is_to_blame, self.paid_at.since(now)) {
            (true, owed) if owed > most * 3 / 2 => Allowance::Nothing,
            (true, _) => Allowance::UpTo(limits.trial_work()),
            (false, owed) if owed > most * 2 => Allowance::UpTo(limits.debtless_work()),
            (false, _) => Allowance::Full,
        }
    }

    /// Counts what an op has caused beyond its free work.
    #[inline]
    pub fn add(&mut self, now: Time, op: &Op, work: usize, budget: &Budget) {
        let limits = budget.level().limits();
        if work > limits.debtless_work() && !op.commands().is_empty() {
            // The ration answers for the rest of a long request.
            let owed = work.min(limits.script_work()) - limits.debtless_work();
            self.add_owed(now, kind_of(op), budget.real_work(owed), limits);
        }
    }

    fn add_owed(&mut self, now: Time, kind: u32, owed: usize, limits: Limits) {
        self.paid_at = self.paid_at.max(now) + time_to_pay(owed, limits.debt_share());
        let own = self.accounts.iter().find(|it| it.kind == kind);
        let from = own.map_or(now, |it| it.paid_at.max(now));
        // A kind may use the time that others leave, and is not blamed for that for long.
        let latest = now + time_to_pay(limits.work(), limits.kind_share());
        let paid_at = latest.min(from + time_to_pay(owed, limits.kind_share()));
        self.accounts.retain(|it| it.kind != kind && it.paid_at > now);
        if self.accounts.len() >= limits.indebted_kinds() {
            self.accounts.remove(0);
        }
        self.accounts.push(Account { kind, paid_at });
    }
}

#[inline]
fn time_to_pay(work: usize, share: u32) -> Duration {
    Duration::from_nanos(work as u64) * share
}

/// Ops are of one kind if they begin with the same commands or scripts, each with about as many arguments.
fn kind_of(op: &Op) -> u32 {
    op.commands().iter().take(4).fold(0, |kind: u32, args| {
        let words = args.iter().take(if ScriptCommand::is_eval(&args[0]) { 2 } else { 1 });
        let marks = words.map(|it| fingerprint(it)).chain([args.len().ilog(16)]);
        marks.fold(kind, |kind, mark| kind.wrapping_mul(31) ^ mark)
    })
}
