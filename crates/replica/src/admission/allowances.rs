//! Divides a lane's window among the gateways.
//!
//! Each has an *allowance*: the bytes that it may have in flight to this replica. A quiet gateway has an
//! equal part of the window, so all can begin at once and the lane still copes. One that uses half of its
//! allowance is given more while the window has room, which takes one round trip within the region. When
//! the window is full, those that use the most are cut to a common level.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::LinkId;

/// A gateway keeps a raised allowance for this long after it last needed it.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// An allowance is raised to at most this many times what is in use.
const GROWTH: usize = 4;

#[derive(Default)]
struct Account {
    in_flight: usize,
    /// The most that has been in flight since the last review.
    peak: usize,
    /// What the gateway has been told.
    allowance: usize,
    raised_until: Duration,
}

impl Account {
    /// Returns the new allowance, if it differs enough to be worth a message.
    fn change(&mut self, allowance: usize) -> Option<usize> {
        let is_news = allowance.abs_diff(self.allowance) > self.allowance / 16;
        is_news.then(|| {
            self.allowance = allowance;
            allowance
        })
    }
}

#[derive(Default)]
pub struct Allowances {
    accounts: BTreeMap<LinkId, Account>,
    in_flight: usize,
    /// As of the last review: the most that any gateway may have, and how many had more than the least.
    level: usize,
    raised: usize,
    news: Vec<(LinkId, usize)>,
}

impl Allowances {
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn open(&mut self, link: LinkId) {
        self.accounts.insert(link, Account::default());
    }

    pub fn close(&mut self, link: LinkId) {
        self.accounts.remove(&link);
    }

    pub fn add(&mut self, now: Duration, link: LinkId, bytes: usize, window: usize) {
        self.in_flight += bytes;
        let Some(account) = self.accounts.get_mut(&link) else { return };
        account.in_flight += bytes;
        account.peak = account.peak.max(account.in_flight);
        if account.in_flight * 2 < account.allowance {
            return;
        }
        self.raised += usize::from(account.raised_until <= now);
        account.raised_until = now + KEPT_FOR;
        let part = window.saturating_sub(self.in_flight) / self.raised.max(1);
        let raised = (account.in_flight + part).min(account.in_flight * GROWTH).min(self.level);
        if raised > account.allowance && part > 0 {
            self.news.extend(account.change(raised).map(|bytes| (link, bytes)));
        }
    }

    pub fn remove(&mut self, link: LinkId, bytes: usize) {
        self.in_flight -= bytes;
        if let Some(account) = self.accounts.get_mut(&link) {
            account.in_flight -= bytes;
        }
    }

    /// Cuts the allowances that are too high or no longer needed, and raises those that are below the least.
    pub fn review(&mut self, now: Duration, window: usize) {
        let least = window / self.accounts.len().max(1);
        self.level = level(self.accounts.values().map(|it| it.peak).collect(), window);
        self.raised = 0;
        for (&link, account) in &mut self.accounts {
            let is_raised = now < account.raised_until;
            self.raised += usize::from(is_raised);
            let kept = if is_raised { account.allowance.min(self.level) } else { 0 };
            self.news.extend(account.change(kept.max(least)).map(|bytes| (link, bytes)));
            account.peak = account.in_flight;
        }
    }

    pub fn take_news(&mut self) -> impl Iterator<Item = (LinkId, usize)> {
        self.news.drain(..)
    }
}

/// The highest limit at which these users would share `total`, if the largest wanted all it could get.
fn level(mut used: Vec<usize>, total: usize) -> usize {
    used.sort_unstable();
    let (mut left, mut users) = (total, used.len());
    for bytes in used {
        if users == 1 || bytes * users >= left {
            break;
        }
        (left, users) = (left - bytes, users - 1);
    }
    left / users.max(1)
}
