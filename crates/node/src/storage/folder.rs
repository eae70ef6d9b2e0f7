//! A node's data folder, as the cluster file describes it, and the act of founding a cluster.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use cluster::Config;
use replica::checkpoint::{self, Recovered};
use store::{Disk, Folder, Identity, Options};

/// Locked for as long as it lives.
pub struct DataFolder {
    pub(crate) files: Folder,
    config: Config,
    node: usize,
}

impl DataFolder {
    /// Refuses a folder that is in use, someone else's, or of a newer format.
    pub fn open(config: &Config, name: &str) -> anyhow::Result<DataFolder> {
        let node = config.node_index(name)?;
        let mut identity = Identity {
            cluster: config.cluster.clone(),
            node: name.to_owned(),
            shards: config.shard_count() as u64,
            ..Identity::default()
        };
        for &shard in &config.nodes[node].shards {
            let lane = config.lane_of(shard, node).expect("the node hosts its own shards");
            identity.lanes.insert(shard as u64, lane as u64);
            identity.replicas.insert(shard as u64, config.hosts(shard).len() as u64);
        }
        let path = &config.nodes[node].data;
        let files = Folder::open(path, &identity)
            .with_context(|| format!("cannot use the data folder {}", path.display()))?;
        Ok(DataFolder { files, config: config.clone(), node })
    }

    pub(crate) fn count_start(&self) -> anyhow::Result<u8> {
        self.files.count_start().with_context(|| format!("cannot count this start in {self}"))
    }

    pub(crate) fn config(&self) -> &Config {
        &self.config
    }

    pub(crate) fn shards(&self) -> &[usize] {
        &self.config.nodes[self.node].shards
    }

    pub(crate) fn slots(&self, shard: usize) -> Range<u16> {
        cluster::slots_of(shard, self.config.shard_count())
    }

    /// Recovers the files of `shard` that lie on `disk`.
    pub(crate) fn read(&self, shard: usize, disk: impl Disk + 'static) -> store::Result<Recovered> {
        let salt = RandomState::new().hash_one(shard);
        let options = Options::new(self.config.storage.log_size as u64, salt);
        checkpoint::open(Arc::new(disk), options, self.slots(shard))
    }
}

impl fmt::Display for DataFolder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.config.nodes[self.node].data.display().fmt(formatter)
    }
}

/// Marks the node's empty folder as that of a founding member of a new, empty cluster.
///
/// An empty folder without this mark waits to copy its peers, because it may have lost its data.
pub fn form(config: &Config, name: &str) -> anyhow::Result<()> {
    let folder = DataFolder::open(config, name)?;
    let founding = [order::founding_record()];
    for &shard in folder.shards() {
        let Recovered { mut log, cut, records, .. } =
            folder.read(shard, folder.files.shard(shard)?)?;
        if cut.is_none() && records == founding {
            continue;
        }
        ensure!(
            cut.is_none() && records.is_empty(),
            "{folder} has been used, and only a new folder can found a cluster. To start the node, \
             run `waybill node`; to found a new cluster, stop every node and empty every folder"
        );
        log.append(&founding)?;
    }
    Ok(())
}
