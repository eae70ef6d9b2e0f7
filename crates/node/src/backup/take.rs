//! A backup of a running cluster, at one point of the serial order.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use cluster::Config;
use order::Time;

use super::folder::{Header, Saved, write_folder, write_shard};
use super::running::Running;
use crate::transfer::message::{self, Ask};

pub struct Backup {
    pub time: Time,
    pub bytes: u64,
}

/// Saves every shard into the new folder `to`, from the replicas nearest to node `name`, whose
/// certificate it uses.
pub fn take(config: &Config, name: &str, to: &Path) -> Result<Backup> {
    let (near, shards) = (config.node_id(name)?, Vec::from_iter(config.shard_ids()));
    let save = |folder: &Path| {
        let running = Running::find(config, near, &shards)?.all()?;
        let time = running.pick_time()?;
        let sizes = running.at(time, Ask::StateAt, |shard, claims, input| {
            let header = Header::new(shard, &shards, time, claims);
            write_shard(folder, &header, || message::read_piece(input))
        })?;
        let whole = Saved::open(folder)?.layout.check_whole();
        whole.map_err(|problem| anyhow!("{problem}; does the cluster file list every shard?"))?;
        anyhow::Ok(Backup { time, bytes: sizes.values().sum() })
    };
    write_folder(to, |folder| save(folder).context("cannot back up the cluster"))
}
