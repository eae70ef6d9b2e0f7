//! Lends the replica's state to peers that catch up, and keeps the envelopes after it until they can
//! ask for them.
//!
//! During a repeated fetch, one more byte of envelopes is kept for each byte sent. So no third is
//! needed as long as the link is faster than the writes, and a peer that stalls takes no more memory.

use std::collections::BTreeMap;
use std::time::Duration;

use order::Cut;
use replica::{Replica, Snapshot};

use super::Changes;

/// How long a peer that has saved the state may take to begin fetching the envelopes after it.
const LINGER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoanId(u64);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Sending,
    Resending,
    /// The peer has the whole state, and writes it as a checkpoint.
    Saving,
    Lingering {
        until: Duration,
    },
}

/// A snapshot that a peer is loading. It will need the envelopes after the cut.
struct Loan {
    cut: Cut,
    /// How many bytes of those envelopes are kept beyond the usual limit.
    extra_bytes: usize,
    stage: Stage,
}

pub struct Loans {
    log_size: usize,
    open: BTreeMap<LoanId, Loan>,
    last_id: LoanId,
}

impl Loans {
    pub fn new(log_size: usize) -> Loans {
        Loans { log_size, open: BTreeMap::new(), last_id: LoanId::default() }
    }

    /// Takes a snapshot to send, unless this replica has none, or is no further along than the asker.
    pub fn begin(&mut self, replica: &mut Replica, asked: &Changes) -> Option<(LoanId, Snapshot)> {
        if !replica.has_state() {
            return None;
        }
        let snapshot = if asked.wants_outline { replica.outline() } else { replica.snapshot() };
        let stage = if asked.is_repeat { Stage::Resending } else { Stage::Sending };
        self.last_id.0 += 1;
        self.open.insert(self.last_id, Loan { cut: snapshot.cut.clone(), extra_bytes: 0, stage });
        self.retain(replica);
        if !asked.would_gain_from(&snapshot.cut) {
            self.end(replica, self.last_id);
            return None;
        }
        Some((self.last_id, snapshot))
    }

    pub fn handle_sent(&mut self, replica: &mut Replica, id: LoanId, bytes: usize) {
        let loan = self.loan(id);
        if loan.stage == Stage::Resending {
            loan.extra_bytes += bytes;
            self.retain(replica);
        }
    }

    /// The log may grow by half its size during the peer's checkpoint, so that much more is kept.
    pub fn handle_sent_all(&mut self, replica: &mut Replica, id: LoanId) {
        let growth = self.log_size / 2;
        let loan = self.loan(id);
        loan.extra_bytes += growth;
        loan.stage = Stage::Saving;
        self.retain(replica);
    }

    /// The link has ended. Nothing more may be said of this loan.
    pub fn handle_closed(&mut self, now: Duration, replica: &mut Replica, id: LoanId) {
        match &mut self.loan(id).stage {
            stage @ Stage::Saving => *stage = Stage::Lingering { until: now + LINGER },
            _ => self.end(replica, id),
        }
    }

    pub fn advance(&mut self, now: Duration, replica: &mut Replica) {
        let is_over = |it: &Loan| matches!(it.stage, Stage::Lingering { until } if now >= until);
        while let Some((&id, _)) = self.open.iter().find(|(_, loan)| is_over(loan)) {
            self.end(replica, id);
        }
    }

    fn loan(&mut self, id: LoanId) -> &mut Loan {
        self.open.get_mut(&id).expect("a loan lasts as long as its link")
    }

    fn end(&mut self, replica: &mut Replica, id: LoanId) {
        self.open.remove(&id);
        self.retain(replica);
    }

    fn retain(&self, replica: &mut Replica) {
        let extra_bytes = self.open.values().map(|loan| loan.extra_bytes).max();
        match self.open.values().next().zip(extra_bytes) {
            Some((oldest, extra_bytes)) => {
                replica.order_mut().retain_from(&oldest.cut, extra_bytes)
            }
            None => replica.order_mut().end_retention(),
        }
    }
}
