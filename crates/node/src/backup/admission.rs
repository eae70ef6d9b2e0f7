//! Keeps a copy of a cluster out of the original's archive, whatever its files say.
//!
//! A node writes to an archive only if that has no [`Machines`] yet, or has one of its cluster's nodes, or if its data
//! folder has been admitted before. The last lets a cluster change all its addresses. A whole restore takes the
//! admission away, unless its plan names the store.
//!
//! An archive of release 0.2 lists no machines. If a whole restore cannot tell that such a one is its cluster's own, or
//! cannot read the store, the node writes only to an archive that is empty or lists one of its cluster's nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use archive::{Machines, Store};
use bucket::Access;
use cluster::Config;
use store::Changes;

use super::applied_file::{applied_machines, check_unused};
use super::objects::Objects;

/// A file in the data folder, with the digest of the store to which it has been admitted, or `not ` and that.
const NAME: &str = "own-archive";
/// How long a subcommand's look at the archive waits for a store that throttles.
const PATIENCE: Duration = Duration::from_secs(5);

enum Owners {
    Listed(Machines),
    /// The archive has shards' objects, and no list of machines.
    Unlisted,
    Nobody,
}

/// What a whole restore finds of the archive in its cluster file.
#[derive(Clone, Copy)]
pub(super) enum Standing {
    Granted,
    /// The list of machines decides.
    Open,
    /// It may be another cluster's, even if it lists no machines.
    Doubted,
}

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

    fn doubt(&self) -> String {
        format!("not {}", self.store)
    }

    fn is_doubted(&self) -> bool {
        fs::read_to_string(self.data.join(NAME)).is_ok_and(|it| it == self.doubt())
    }

    /// Fails unless the node may write to this store, which must be its config's.
    pub fn check(&self, store: &dyn Store) -> Result<()> {
        if self.is_granted() {
            return Ok(());
        }
        self.check_among(&self.owners(store)?)?;
        // Its own first upload must not make its peers take the archive for another's.
        if self.is_doubted() { self.record_machines(store) } else { Ok(()) }
    }

    fn check_among(&self, owners: &Owners) -> Result<()> {
        let folder = format!("{}/{}", self.address.trim_end_matches('/'), self.cluster);
        match owners {
            Owners::Listed(machines) => ensure!(
                !machines.are_foreign_to(&self.machines),
                "{folder} is the archive of a cluster on other machines, so this may be a copy. If \
                 it replaces that cluster, delete {folder}/machines"
            ),
            Owners::Unlisted => ensure!(
                !self.is_doubted(),
                "{folder} may be the archive of another cluster, so this may be a copy. If it \
                 replaces that cluster, delete the file `{NAME}` in one node's data folder"
            ),
            Owners::Nobody => {}
        }
        Ok(())
    }

    fn owners(&self, store: &dyn Store) -> Result<Owners> {
        // A cluster that doubts lists its machines before it uploads, so the list is read last.
        let folders = store.folders(&self.cluster).map_err(anyhow::Error::msg)?;
        let machines = Machines::read(store, &self.cluster).map_err(anyhow::Error::msg)?;
        Ok(match folders.iter().any(|it| it.starts_with("shard-")) {
            _ if machines != Machines::default() => Owners::Listed(machines),
            true => Owners::Unlisted,
            false => Owners::Nobody,
        })
    }

    fn read_owners(&self, config: &Config) -> Result<Owners> {
        let Some(access) = Access::of(&config.backup) else { return Ok(Owners::Nobody) };
        self.owners(&Objects(access.open_for(&self.cluster)?.with_patience(PATIENCE).into()))
    }

    /// As [`Admission::check`], for a subcommand, which leaves it to the node to say that a store is away.
    pub fn check_in_advance(&self, config: &Config) -> Result<()> {
        match self.read_owners(config) {
            Ok(owners) if !self.is_granted() => self.check_among(&owners),
            _ => Ok(()),
        }
    }

    /// A plan may give the archive of a cluster on other machines to this one, but only once that has stopped.
    /// `is_in_place` says that the node has run in the cluster that is being restored.
    pub fn after_restore(
        &self,
        config: &Config,
        has_plan: bool,
        is_in_place: bool,
    ) -> Result<Standing> {
        // A node that was kept out, or has had another store or none, has not run in the cluster whose archive this is.
        // Only release 0.2 leaves no word of that.
        let is_in_place = is_in_place && (self.is_granted() || !self.data.join(NAME).exists());
        let own = if has_plan { Standing::Granted } else { Standing::Open };
        let owners = match self.read_owners(config) {
            _ if has_plan && self.is_granted() => return Ok(own),
            Ok(Owners::Nobody) => return Ok(own),
            Ok(Owners::Listed(_)) if !has_plan => return Ok(own),
            Ok(Owners::Listed(machines)) => Ok(machines),
            Ok(Owners::Unlisted) => applied_machines(config),
            Err(why) => Err(why),
        };
        let Ok(owners) = owners else {
            return Ok(if is_in_place { Standing::Open } else { Standing::Doubted });
        };
        let is_foreign = owners.are_foreign_to(&self.machines);
        if owners.shares_a_node_with(&self.machines) || is_in_place && !is_foreign {
            return Ok(own);
        } else if !has_plan {
            let is_free = !is_foreign && check_unused(config).is_ok();
            return Ok(if is_free { Standing::Open } else { Standing::Doubted });
        }
        check_unused(config).map(|()| own).with_context(|| {
            format!(
                "the plan goes on with the archive in {}, which may be that of a cluster on other \
                 machines. Stop that first, or make a plan with --archive none",
                self.address
            )
        })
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

    /// For a node that runs with no store. Any earlier word stands.
    pub fn note_storeless(&self) -> Result<()> {
        if self.data.join(NAME).exists() { Ok(()) } else { self.grant() }
    }

    pub fn set_with(&self, changes: &mut Changes, standing: Standing) {
        let path = self.data.join(NAME);
        match standing {
            Standing::Granted => changes.write(&path, self.store.clone().into()),
            Standing::Open => changes.remove(&path),
            Standing::Doubted => changes.write(&path, self.doubt().into()),
        }
    }
}
