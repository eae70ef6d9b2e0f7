//! Tells the folder that all hosts share from one on a host's own disk, such as the mount point of a share that is away.
//!
//! ```text
//! CLUSTER/hosts/NODE     each host that has found the folder signs it
//! CLUSTER/identity/ID    written once enough hosts have signed
//! ```
//!
//! Nothing is uploaded to a folder that has no identity. Only one host can sign a folder on its own disk, so that never
//! gets one.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::{Config, NodeId};

use crate::Store;

/// The names of a folder's identity objects. Hosts that write one at the same moment each add their own.
#[derive(Clone, Debug, PartialEq)]
pub struct Identity(BTreeSet<String>);

impl Identity {
    pub fn read(store: &dyn Store, cluster: &str) -> Result<Option<Identity>, String> {
        let objects = store.list(&format!("{cluster}/identity"))?;
        let names = BTreeSet::from_iter(objects.into_iter().map(|it| it.0));
        Ok((!names.is_empty()).then_some(Identity(names)))
    }

    /// There is at least one. Two hosts see the same folder if they have any in common.
    pub fn objects(&self) -> impl Iterator<Item = &String> {
        self.0.iter()
    }
}

/// A machine that holds a seat.
#[derive(Clone, Debug, PartialEq)]
pub struct Signer {
    pub cluster: String,
    name: String,
    /// This many hosts must have signed, with this one.
    quorum: usize,
}

impl Signer {
    /// A shard that takes writes has a majority, so the quorum keeps no such shard from its archive.
    pub fn of(config: &Config, seat: NodeId) -> Signer {
        let replicas = config.nodes[seat].shards.iter().map(|&it| config.hosts(it).len()).max();
        let seats = config.node_ids().count();
        Signer {
            cluster: config.cluster.clone(),
            name: config.holder_name(seat).into(),
            quorum: (replicas.unwrap_or(0) / 2 + 1).max(seats.min(2)),
        }
    }

    /// Reads the identity of the cluster's folder, or does this host's part in giving it one. `id` must be random.
    /// Returns `None` while too few hosts have signed.
    pub fn identify(&self, store: &dyn Store, id: u64) -> Result<Option<Identity>, String> {
        let cluster = &self.cluster;
        if let Some(identity) = Identity::read(store, cluster)? {
            return Ok(Some(identity));
        }
        // An archive of release 0.2 has no identity, and its hosts cannot sign until they are upgraded.
        let is_begun = store.folders(cluster)?.iter().any(|it| it.starts_with("shard-"));
        if !is_begun && self.sign(store)? < self.quorum {
            return Ok(None);
        }
        store.put(&format!("{cluster}/identity/{id:016x}"), Bytes::new())?;
        Identity::read(store, cluster)
    }

    /// Returns how many hosts have signed.
    fn sign(&self, store: &dyn Store) -> Result<usize, String> {
        let folder = format!("{}/hosts", self.cluster);
        store.put(&format!("{folder}/{}", self.name), Bytes::new())?;
        Ok(store.list(&folder)?.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    fn identify(host: u64, store: &MemoryStore) -> Option<Identity> {
        let signer = Signer { cluster: "c".into(), name: host.to_string(), quorum: 3 };
        signer.identify(store, host).unwrap()
    }

    #[test]
    fn only_a_folder_that_most_hosts_share_gets_an_identity() {
        let [share, mount_point] = [(); 2].map(|()| MemoryStore::default());
        for _ in 0..5 {
            assert_eq!(identify(0, &mount_point), None);
            assert_eq!([identify(1, &share), identify(2, &share)], [None, None]);
        }
        let identity = identify(3, &share).unwrap();
        assert!((0..4).all(|host| identify(host, &share).as_ref() == Some(&identity)));
    }

    #[test]
    fn an_archive_of_an_earlier_release_needs_no_other_host() {
        let share = MemoryStore::default();
        share.put("c/shard-0/1/log/3_2_0_1", Bytes::new()).unwrap();
        assert!(identify(0, &share).is_some());
    }
}
