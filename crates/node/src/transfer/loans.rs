//! Tracks the snapshots that transfer threads have taken of the replica, or are waiting for.

use std::collections::BTreeMap;
use std::sync::mpsc;

use order::{Cut, Time};
use replica::{Replica, Snapshot};

/// A snapshot that a peer is loading. It will need the envelopes after the cut.
struct Loan {
    cut: Cut,
    /// How many bytes of those envelopes are kept beyond the usual limit.
    extra_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Loans {
    open: BTreeMap<u64, Loan>,
    next_id: u64,
    awaited: Vec<(Time, mpsc::Sender<Snapshot>)>,
}

impl Loans {
    /// Takes a snapshot, and keeps what follows it until [`Loans::end`].
    pub fn begin(&mut self, replica: &mut Replica) -> (u64, Snapshot) {
        let snapshot = replica.snapshot();
        self.next_id += 1;
        self.open.insert(self.next_id, Loan { cut: snapshot.cut.clone(), extra_bytes: 0 });
        self.retain(replica);
        (self.next_id, snapshot)
    }

    pub fn extend(&mut self, replica: &mut Replica, id: u64, bytes: usize) {
        self.open.entry(id).and_modify(|loan| loan.extra_bytes += bytes);
        self.retain(replica);
    }

    pub fn end(&mut self, replica: &mut Replica, id: u64) {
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

    /// The state at exactly `time`. The channel closes if the replica is past it, or leaps over it.
    pub fn snapshot_at(&mut self, replica: &mut Replica, time: Time) -> mpsc::Receiver<Snapshot> {
        let (sender, snapshot) = mpsc::channel();
        replica.snapshot_at(time);
        self.awaited.push((time, sender));
        snapshot
    }

    pub fn deliver_snapshots(&mut self, replica: &mut Replica) {
        while let Some((time, snapshot)) = replica.poll_snapshot() {
            for (_, sender) in self.awaited.extract_if(.., |(awaited, _)| *awaited == time) {
                if let Some(snapshot) = &snapshot {
                    let _ = sender.send(snapshot.clone());
                }
            }
        }
    }
}
