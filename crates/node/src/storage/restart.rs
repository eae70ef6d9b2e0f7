//! Loads a replica's order and state from its files, or starts it empty if they are damaged.

use std::num::NonZero;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::bail;
use cluster::ShardId;
use host::storage::Restarted;
use keyspace::Keyspace;
use order::Now;
use replica::Tables;
use replica::checkpoint::Checkpointer;
use store::Error;
use tracing::{error, info, warn};

use super::DataFolder;

const MOST_LOADING_THREADS: usize = 8;
/// A smaller checkpoint is loaded in less time than a start takes, so the replica would vote no sooner without it.
const VOTES_FIRST_FROM: u64 = 16 << 20;

/// The checkpoint has proved damaged after the replica began to vote. The node runs anew, and then sets its files aside.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Condemned(pub Error);

/// When a replica gets its keys.
#[derive(Clone, Copy, PartialEq)]
enum Keys {
    AtOnce,
    /// If it has peers, and its checkpoint is large.
    AfterVoting,
}

/// Loads a replica. If any of its files is damaged, all are set aside. Using the undamaged part
/// would be like starting from an old disk, which is no safer than an empty one, and would rely on
/// a guess of where the damage ends. Also returns whether that was done.
pub(super) fn restart(
    folder: &DataFolder,
    shard: ShardId,
    config: order::Config,
    now: &dyn Fn() -> Now,
) -> anyhow::Result<(Restarted, bool)> {
    let damage = match read(folder, shard, config.clone(), now) {
        Err(damage @ Error::Damaged { .. }) => damage,
        outcome => return Ok((outcome?, false)),
    };
    if config.replicas == 1 {
        bail!(
            "{damage}. This is the shard's only replica, so its files are left as they are: mend \
             them, or move the folder away and use `waybill restore`. If only the log's end is \
             lost, deleting the shard's file `watermark` starts it without those writes"
        );
    }
    let aside = folder.files.set_aside(shard.0)?;
    error!(
        %shard,
        "{damage}. Moved the shard's files to {}; this replica starts empty and will copy its \
         peers. Check this machine's disk",
        aside.display()
    );
    Ok((read(folder, shard, config, now)?, true))
}

fn read(
    folder: &DataFolder,
    shard: ShardId,
    config: order::Config,
    now: &dyn Fn() -> Now,
) -> store::Result<Restarted> {
    let disk = folder.files.shard(shard.0).map_err(Error::io("open", "the shard's folder"))?;
    read_with(folder, shard, disk, config, now, Keys::AfterVoting)
}

/// Reads all of some files of `shard`, which may have been set aside.
pub(crate) fn read_on(
    folder: &DataFolder,
    shard: ShardId,
    disk: store::RealDisk,
    config: order::Config,
    now: &dyn Fn() -> Now,
) -> store::Result<Restarted> {
    read_with(folder, shard, disk, config, now, Keys::AtOnce)
}

fn read_with(
    folder: &DataFolder,
    shard: ShardId,
    disk: store::RealDisk,
    config: order::Config,
    now: &dyn Fn() -> Now,
    keys: Keys,
) -> store::Result<Restarted> {
    let began = Instant::now();
    let found = folder.read(shard, disk)?;
    if found.torn_tail {
        warn!(%shard, "dropped the end of the log, which a crash had cut short before its sync");
    }
    let is_empty = found.cut.is_none() && found.records.is_empty();
    let is_worthwhile = config.replicas > 1 && found.checkpointer.bytes() >= VOTES_FIRST_FROM;
    let config = order::Config { shard: shard.0, ..config };
    let restarted = match keys == Keys::AfterVoting && is_worthwhile {
        true => Restarted::before_loading(found, config, load_tables, now)?,
        false => Restarted::new(found, config, load, now)?,
    };
    if is_empty && restarted.order.is_log_only() {
        info!(%shard, "no log here: waiting to join the full replicas");
    } else if is_empty {
        info!(
            %shard,
            "no data here: waiting to copy it from peers (a new cluster needs `waybill form`)"
        );
    } else {
        let Restarted { log, checkpointer, .. } = &restarted;
        let log_bytes = log.end() - checkpointer.log_position();
        let checkpoint_bytes = checkpointer.bytes();
        info!(%shard, checkpoint_bytes, log_bytes, took = ?began.elapsed(), "read the disk");
    }
    Ok(restarted)
}

fn load(checkpointer: &Checkpointer) -> store::Result<(Keyspace, Tables)> {
    let tables = load_tables(checkpointer)?;
    Ok((load_keys(checkpointer)?, tables))
}

/// The tables come first, since the slots of a later level would look like nonsense.
fn load_tables(checkpointer: &Checkpointer) -> store::Result<Tables> {
    let tables = checkpointer.load_tables()?;
    let readable = crate::settings::level().check_reads(tables.levels.in_force());
    readable.map_err(|why| store::Error::unintelligible("the checkpoint", why))?;
    Ok(tables)
}

/// Builds the slots on several threads, which is most of the time that a large restart takes.
pub(super) fn load_keys(checkpointer: &Checkpointer) -> store::Result<Keyspace> {
    let mut keyspace = checkpointer.empty_keyspace();
    let waiting = Mutex::new(checkpointer.saved_slots().collect::<Vec<_>>().into_iter());
    let next = || waiting.lock().expect("no panic under the lock").next();
    let build = || -> store::Result<Vec<_>> {
        let slots = std::iter::from_fn(next);
        slots.map(|slot| Ok((slot, checkpointer.load_slot(&keyspace, slot)?))).collect()
    };
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get);
    let built: store::Result<Vec<_>> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..threads.min(MOST_LOADING_THREADS)).map(|_| scope.spawn(build)).collect();
        threads.into_iter().map(|thread| thread.join().expect("loading does not panic")).collect()
    });
    for (slot, contents) in built?.into_iter().flatten() {
        keyspace.set_slot(slot, contents);
    }
    Ok(keyspace)
}
