//! Which store a restored cluster archives to.
//!
//! A backup's applied file names its cluster's store, and a rehearsal restores the very same file. So that file alone
//! never gives a node a store: its host's file, its own data folder or a plan must say so too.

use crate::{Backup, Config, Edition};

/// A digest of a store's address and endpoint.
pub type StoreId = u32;

/// That of a file without `[backup]`.
pub const NO_STORE: StoreId = 0;

impl Backup {
    pub fn store_id(&self) -> StoreId {
        let Some(to) = &self.to else { return NO_STORE };
        let endpoint = self.endpoint.as_ref().map_or("", |it| it.as_str());
        crc32fast::hash(format!("{endpoint} {to}").as_bytes()).max(NO_STORE + 1)
    }
}

/// Whose `[backup]` a node is restored with, if its host's file is older than the applied one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreChoice {
    Applied,
    /// The applied file's, since the host's names a store that the cluster has left.
    Moved,
    /// The host's file has been given another store, or has none.
    Hosts,
    /// The applied file is of release 0.2, and cannot tell whether the host's store is a new one or a former one.
    Unclear,
}

impl Edition {
    /// `applied` is this edition's store. `is_nodes_own` says that the node's data folder has been archiving to that.
    pub fn choose_store(&self, applied: StoreId, host: &Config, is_nodes_own: bool) -> StoreChoice {
        let hosts = host.backup.store_id();
        let is_edit = match &self.stores[..] {
            [] => self.store_since.is_some_and(|it| it <= host.revision),
            stores => !stores.contains(&hosts),
        };
        if hosts == applied {
            StoreChoice::Applied
        } else if is_edit || applied == NO_STORE && self.is_planned {
            StoreChoice::Hosts
        } else if is_nodes_own || applied == NO_STORE {
            StoreChoice::Applied
        } else if hosts == NO_STORE {
            StoreChoice::Hosts
        } else if self.stores.is_empty() {
            StoreChoice::Unclear
        } else {
            StoreChoice::Moved
        }
    }
}

/// The stores with which the nodes of one shard have been restored. They differ if the hosts' files did.
pub struct PlannedStores<'a> {
    pub own: StoreId,
    /// Absent for a peer that has not just been restored.
    pub peers: Vec<Option<StoreId>>,
    /// Those that the backup's cluster has had.
    pub former: &'a [StoreId],
}

impl PlannedStores<'_> {
    /// Only an edit can have put such a store in a file, whereas a host that was overlooked has a former one or none.
    pub fn is_new(&self, store: StoreId) -> bool {
        store != NO_STORE && !self.former.contains(&store)
    }

    /// Whether this node may give its store to the whole cluster. One that was restored alone never may.
    pub fn prevails(&self) -> bool {
        let (replicas, peers) = (1 + self.peers.len(), || self.peers.iter().flatten());
        let are_half = |count: usize| 2 * count >= replicas && count >= replicas.min(2);
        let agreeing = 1 + peers().filter(|&&it| it == self.own).count();
        match self.own {
            own if self.is_new(own) => are_half(1 + peers().count()),
            _ if peers().any(|&it| self.is_new(it)) => false,
            // A cluster with no archive says so, but a rehearsal in the real archive would not.
            NO_STORE => are_half(agreeing),
            _ => 2 * agreeing > replicas,
        }
    }

    pub fn differ(&self) -> bool {
        self.peers.iter().flatten().any(|&it| it != self.own)
    }
}

/// What a holder says of the store, just after a restore.
#[derive(Clone, Copy)]
pub enum Wish {
    /// It has been restored with this one, and has yet to announce that.
    Planned(StoreId),
    /// Whether it has the same one in force as the node that asks.
    Settled(bool),
}

/// Whether a shard of so many `replicas` lets the cluster go on with one of its `former` stores. If not, it has yet to
/// answer, or is about to give the cluster a new store or none.
pub fn consents(wishes: impl Iterator<Item = Wish>, replicas: usize, former: &[StoreId]) -> bool {
    let mut ayes = 0;
    for wish in wishes {
        match wish {
            Wish::Planned(NO_STORE) | Wish::Settled(false) => {}
            Wish::Planned(store) if !former.contains(&store) => return false,
            Wish::Planned(_) | Wish::Settled(true) => ayes += 1,
        }
    }
    2 * ayes > replicas
}

#[cfg(test)]
mod tests {
    use super::StoreChoice::*;
    use super::*;

    fn host(store: &str) -> Config {
        let table =
            if store.is_empty() { "".into() } else { format!("backup.to = 'file:///{store}'") };
        let node = "[[node]]\nname = 'a'\nregion = 'eu'\nclient = '127.0.0.1:1'\n\
                    peer = '127.0.0.1:2'\ndata = 'a'\nshards = [0]";
        Config::parse(&format!("cluster = 'c'\nrevision = 1\nfounding_shards = 1\n{table}\n{node}"))
            .unwrap()
    }

    fn id(store: &str) -> StoreId {
        host(store).backup.store_id()
    }

    fn choices(edition: Edition, is_nodes_own: bool) -> [StoreChoice; 4] {
        ["present", "former", "new", ""]
            .map(|it| edition.choose_store(id("present"), &host(it), is_nodes_own))
    }

    #[test]
    fn a_stale_file_neither_brings_back_a_former_store_nor_gives_a_copy_the_present_one() {
        let edition =
            Edition { stores: ["", "former", "present"].map(id).into(), ..Edition::default() };
        assert_eq!(choices(edition.clone(), false), [Applied, Moved, Hosts, Hosts]);
        assert_eq!(choices(edition, true), [Applied, Applied, Hosts, Applied]);
    }

    #[test]
    fn an_edition_of_release_0_2_decides_only_what_it_can_prove() {
        let since = |store_since| choices(Edition { store_since, ..Edition::default() }, false);
        assert_eq!(since(Some(1)), [Applied, Hosts, Hosts, Hosts]);
        assert_eq!(since(Some(2)), [Applied, Unclear, Unclear, Hosts]);
        assert_eq!(since(None), [Applied, Unclear, Unclear, Hosts]);
    }

    #[test]
    fn a_former_store_needs_most_of_a_shard_and_no_node_with_a_new_one() {
        let [none, old, new] = [NO_STORE, 1, 2].map(Wish::Planned);
        let consent = |wishes: &[Wish]| consents(wishes.iter().copied(), 4, &[NO_STORE, 1]);
        assert!(consent(&[none, old, old, old]) && consent(&[old, old, Wish::Settled(true)]));
        assert!(!consent(&[old, old]) && !consent(&[none, none, old, old]));
        assert!(!consent(&[old, old, old, new]) && !consent(&[Wish::Settled(false); 4]));
    }

    #[test]
    fn a_new_store_prevails_and_otherwise_most_nodes_do() {
        let [none, old, new] = [NO_STORE, 1, 2].map(Some);
        let winners = |all: [Option<StoreId>; 4]| {
            let prevailing = |node: usize| {
                let mut peers = all.to_vec();
                let own = peers.remove(node)?;
                PlannedStores { own, peers, former: &[1] }.prevails().then_some(Some(own))
            };
            Vec::from_iter(std::collections::BTreeSet::from_iter((0..4).filter_map(prevailing)))
        };
        assert_eq!(winners([new, old, old, old]), [new]);
        assert_eq!(winners([new, none, none, none]), [new]);
        assert_eq!(winners([none, old, old, old]), [old]);
        assert_eq!(winners([none, none, old, old]), [none]);
        assert_eq!(winners([new, None, None, None]), []);
    }
}
