//! The [work](wire::billing) of the last envelope's ops, for their gateways and their payers. It is not replicated.

use std::ops::Range;

use wire::Batch;
use wire::billing::Payer;

#[derive(Default)]
pub struct Bills {
    work: Vec<u32>,
    /// For each `Outcomes`: its session, its number, and where its ops are in `work`.
    posts: Vec<(u64, u64, Range<usize>)>,
    charges: Vec<Charge>,
}

/// Work that a user with a share has caused through one session.
pub struct Charge {
    pub session: u64,
    pub payer: Payer,
    pub work: u64,
}

impl Bills {
    pub(super) fn clear(&mut self) {
        self.work.clear();
        self.posts.clear();
        self.charges.clear();
    }

    pub(super) fn note_post(&mut self, session: u64, number: u64, work: &[u32]) {
        if !work.is_empty() {
            self.posts.push((session, number, self.work.len()..self.work.len() + work.len()));
            self.work.extend_from_slice(work);
        }
    }

    /// Charges the batch's payers for its ops from the index `first` on.
    pub(super) fn charge(&mut self, batch: &Batch, first: u32, work: &[u32]) {
        let place = |index: u32| work.len().min(index.saturating_sub(first) as usize);
        for ops in &batch.payers {
            let own = &work[place(ops.index)..place(ops.index.saturating_add(ops.count))];
            if let work @ 1.. = own.iter().copied().map(u64::from).sum() {
                self.charges.push(Charge { session: batch.session, payer: ops.payer, work });
            }
        }
    }

    /// The session and the number of each `Outcomes`, with the work of its ops.
    pub fn posts(&self) -> impl Iterator<Item = (u64, u64, &[u32])> {
        self.posts.iter().map(|(session, number, ops)| (*session, *number, &self.work[ops.clone()]))
    }

    pub fn charges(&self) -> &[Charge] {
        &self.charges
    }
}
