//! What the loop keeps track of for threads that borrow the replica's state.

use std::collections::BTreeMap;
use std::sync::mpsc;

use order::{Cut, Time};
use replica::{Replica, Snapshot};

#[derive(Default)]
pub(crate) struct Loans {
    /// The cuts of the snapshots that peers are loading. They will need the envelopes after them.
    cuts: BTreeMap<u64, Cut>,
    next_id: u64,
    awaited: Vec<(Time, mpsc::Sender<Snapshot>)>,
}

impl Loans {
    /// Takes a snapshot, and keeps what follows it until [`Loans::end`].
    pub fn begin(&mut self, replica: &mut Replica) -> (u64, Snapshot) {
        let snapshot = replica.snapshot();
        self.next_id += 1;
        self.cuts.insert(self.next_id, snapshot.cut.clone());
        replica.order_mut().retain_from(self.cuts.values().next());
        (self.next_id, snapshot)
    }

    pub fn end(&mut self, replica: &mut Replica, id: u64) {
        self.cuts.remove(&id);
        replica.order_mut().retain_from(self.cuts.values().next());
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
