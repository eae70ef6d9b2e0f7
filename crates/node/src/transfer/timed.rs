//! Hands threads the snapshots that they have asked to have taken at a time.

use std::sync::mpsc;

use order::Time;
use replica::{Replica, Snapshot};

#[derive(Default)]
pub(crate) struct TimedSnapshots {
    awaited: Vec<(Time, mpsc::Sender<Snapshot>)>,
}

impl TimedSnapshots {
    /// The state at exactly `time`. The channel closes if the replica is past it, or leaps over it.
    pub fn at(&mut self, replica: &mut Replica, time: Time) -> mpsc::Receiver<Snapshot> {
        let (sender, snapshot) = mpsc::channel();
        replica.snapshot_at(time);
        self.awaited.push((time, sender));
        snapshot
    }

    pub fn deliver(&mut self, replica: &mut Replica) {
        while let Some((time, snapshot)) = replica.poll_snapshot() {
            for (_, sender) in self.awaited.extract_if(.., |(awaited, _)| *awaited == time) {
                if let Some(snapshot) = &snapshot {
                    let _ = sender.send(snapshot.clone());
                }
            }
        }
    }
}
