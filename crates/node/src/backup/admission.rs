//! Keeps a copy of a cluster out of the original's archive, whatever its files say.
//!
//! A node writes to an archive only if that has no [`Machines`] yet, or has one of its cluster's nodes, or if its data
//! folder has been admitted before. The last lets a cluster change all its addresses. A whole restore takes the
//! admission away, unless its plan names the store.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use archive::{Machines, Store};
use bucket::Access;
use cluster::Config;
use store::Changes;

use super::objects::Objects;

/// A file in the data folder, with the digest of the store to which it has been admitted.
const NAME: &str = "own-archive";
/// How long a subcommand's look at the archive waits for a store that throttles.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, PartialEq)]
pub(super) struct Admission {
    data: PathBuf,
    cluster: String,
    address: String,
    store: String,
    machines: Machines,
}

impl Admission {
    pub fn new(config: &Config, data: &Path) -> Admission {
        Admission {
            data: data.into(),
            cluster: config.cluster.clone(),
            address: config.backup.address(),
            store: format!("{:016x}", archive::destination(&config.backup)),
            machines: Machines::of(config),
        }
    }

    pub fn is_granted(&self) -> bool {
        fs::read_to_string(self.data.join(NAME)).is_ok_and(|it| it == self.store)
    }

    /// Fails unless the node may write to this store, which must be its config's.
    pub fn check(&self, store: &dyn Store) -> Result<()> {
        if self.is_granted() {
            return Ok(());
        }
        self.check_among(&Machines::read(store, &self.cluster).map_err(anyhow::Error::msg)?)
    }

    pub fn check_among(&self, owners: &Machines) -> Result<()> {
        let folder = format!("{}/{}", self.address.trim_end_matches('/'), self.cluster);
        ensure!(
            !owners.are_foreign_to(&self.machines) || self.is_granted(),
            "{folder} is the archive of a cluster on other machines, so this may be a copy. If it \
             replaces that cluster, delete {folder}/machines"
        );
        Ok(())
    }

    /// The machines of the archive's cluster, for a subcommand.
    pub fn read_owners(&self, config: &Config) -> Result<Machines> {
        let Some(access) = Access::of(&config.backup) else { return Ok(Machines::default()) };
        let bucket = access.open_for(&self.cluster)?.with_patience(PATIENCE);
        Machines::read(&Objects(bucket.into()), &self.cluster).map_err(anyhow::Error::msg)
    }

    /// Call it only after [`Admission::check`].
    pub fn record_machines(&self, store: &dyn Store) -> Result<()> {
        self.machines.record(store, &self.cluster).map_err(anyhow::Error::msg)
    }

    pub fn grant(&self) -> Result<()> {
        if self.is_granted() {
            return Ok(());
        }
        crate::small_file::write_bytes(&self.data.join(NAME), self.store.as_bytes())
    }

    pub fn set_with(&self, changes: &mut Changes, is_granted: bool) {
        match is_granted {
            true => changes.write(&self.data.join(NAME), self.store.clone().into()),
            false => changes.remove(&self.data.join(NAME)),
        }
    }
}
