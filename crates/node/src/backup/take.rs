//! A backup of a running cluster, at one point of the serial order.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use cluster::{ShardId, SlotSet};
use order::Time;
use replica::Layout;

use super::folder::{Header, write_folder, write_shard};
use super::running::Running;
use super::setting;
use crate::news::inquire;
use crate::transfer::message::{self, Ask};

pub struct Backup {
    pub date: Time,
    pub bytes: u64,
    /// The slots that it lacks, because their owners have forgotten them or were missed.
    pub lacking: SlotSet,
    /// The shards that were down, and how that showed.
    pub missed: BTreeMap<ShardId, anyhow::Error>,
}

/// Saves every running shard into the new folder `to`, from the replicas nearest to node `name`, whose
/// certificate it uses. `path` is that of the cluster file.
pub fn take(path: &Path, name: &str, to: &Path) -> Result<Backup> {
    let (config, news) = &inquire(path, name)?;
    let shards = Vec::from_iter(config.shard_ids());
    let save = |folder: &Path| {
        let companions = setting::save(config, news, folder)?;
        let running = Running::find(config, name, &shards)?;
        let shards = running.shards();
        let calendar = running.calendar()?;
        let moment = running.pick_moment()?;
        let time = moment.time;
        let saved = running.at(&moment, Ask::StateAt, |shard, claims, _, input| {
            let header = Header::new(shard, &shards, time, calendar, claims.clone(), &companions);
            Ok((write_shard(folder, &header, || message::read_piece(input))?, claims))
        })?;
        let bytes = saved.values().map(|(bytes, _)| bytes).sum();
        let claims = saved.into_iter().map(|(shard, (_, claims))| (shard, claims)).collect();
        let missed = running.missed(config, &claims);
        let layout = Layout::new(claims);
        let whole = if missed.is_empty() { layout.check_whole() } else { Ok(()) };
        whole.map_err(|problem| anyhow!("{problem}; does the cluster file list every shard?"))?;
        anyhow::Ok(Backup { date: calendar.date(time), bytes, lacking: layout.lacking(), missed })
    };
    write_folder(to, |folder| save(folder).context("cannot back up the cluster"))
}
