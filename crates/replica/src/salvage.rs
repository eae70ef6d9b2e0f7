//! Founds a shard on a saved state. That is a backup or, as a last resort, what the disk of the
//! only surviving replica holds.

use cluster::{ShardId, SlotSet};
use order::{Envelope, Time};

use crate::checkpoint::Capture;
use crate::{Replica, Share, Snapshot};

/// What a survivor held.
pub struct Salvaged {
    pub snapshot: Snapshot,
    /// For each lane, the time of the last envelope that the survivor has.
    pub last_heard: Vec<Time>,
}

impl Replica {
    /// Applies every envelope held, whether or not it is known to have committed. Any of them may
    /// have been acknowledged, and no one is left to ask.
    pub fn salvage(mut self, replicas: usize) -> Salvaged {
        let mut last_heard = vec![self.order.applied_time(); replicas];
        let mut held: Vec<&Envelope> = self.order.unapplied(Time::ZERO, Time::MAX).collect();
        held.sort_by_key(|envelope| (envelope.time, envelope.lane));
        for envelope in held {
            self.state.apply(envelope.time, envelope.ops.clone());
            self.state.take_notified();
            last_heard[envelope.lane] = envelope.time;
        }
        Salvaged { snapshot: self.snapshot(), last_heard }
    }
}

/// The state of one shard as `backup` or `recover` saved it.
#[derive(Clone)]
pub struct Backup {
    pub shard: usize,
    /// The order time from which a shard founded on this state goes on.
    pub time: Time,
    pub snapshot: Snapshot,
}

impl Backup {
    /// The backup of a restored shard. The arguments are those of [`Share::assemble`].
    pub fn of_share<E>(
        share: &Share,
        time: Time,
        mut read: impl FnMut(ShardId, &SlotSet) -> Result<Snapshot, E>,
    ) -> Result<Backup, E> {
        let mut cut = None;
        let (time, keyspace, tables) = share.assemble(time, |source, slots| {
            let snapshot = read(source, slots)?;
            cut = Some(snapshot.cut);
            Ok((snapshot.keyspace, snapshot.tables))
        })?;
        let cut = cut.expect("a backup has a shard");
        Ok(Backup { shard: share.shard.0, time, snapshot: Snapshot { cut, keyspace, tables } })
    }

    /// A founding is known by its time, so a digest of the keys adds up to a millisecond to that. Disks that were given
    /// different keys then do not take each other for replicas.
    pub fn identified_by_keys(self) -> Backup {
        let digest = crate::transfer::digest(&self.snapshot.keyspace, 0..cluster::ALL_SLOTS as u16);
        self.identified_by(digest)
    }

    /// The same for any other number in which the disks must agree.
    pub fn identified_by(self, digest: u64) -> Backup {
        // The modulus is prime, so that every bit of the digest counts.
        Backup { time: self.time + std::time::Duration::from_nanos(1 + digest % 999_983), ..self }
    }

    /// The first checkpoint of a disk that is to found the shard anew, and whose empty log ends at
    /// `log_position`. `token` must be random.
    pub fn into_founding(
        self,
        replicas: usize,
        token: u64,
        log_position: store::Position,
    ) -> Result<Capture, order::Error> {
        let (cut, restated) = order::founding_at(self.time, self.shard, replicas, token)?;
        let mut snapshot = Snapshot { cut, ..self.snapshot };
        snapshot.tables.end_sessions();
        // The backup may be of other machines. The nodes know their own holders.
        snapshot.tables.seats = Default::default();
        Ok(Capture { snapshot, restated, log_position, shelving: None })
    }
}
