//! Loads a replica's order and state from its files, or starts it empty if they are damaged.

use std::num::NonZero;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::bail;
use cluster::ShardId;
use keyspace::Keyspace;
use order::{Now, Order};
use replica::Tables;
use replica::checkpoint::{Checkpointer, Recovered};
use store::{Error, Log};
use tracing::{error, info, warn};

use super::DataFolder;

const MOST_LOADING_THREADS: usize = 8;

pub(crate) struct Restarted {
    pub log: Log,
    pub checkpointer: Checkpointer,
    pub order: Order,
    pub state: Option<(Keyspace, Tables)>,
    pub repaired: bool,
}

/// Loads a replica. If any of its files is damaged, all are set aside. Using the undamaged part
/// would be like starting from an old disk, which is no safer than an empty one, and would rely on
/// a guess of where the damage ends.
pub(super) fn restart(
    folder: &DataFolder,
    shard: ShardId,
    config: order::Config,
    now: &dyn Fn() -> Now,
) -> anyhow::Result<Restarted> {
    let damage = match read(folder, shard, config.clone(), now) {
        Err(damage @ Error::Damaged { .. }) => damage,
        outcome => return Ok(outcome?),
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
    Ok(Restarted { repaired: true, ..read(folder, shard, config, now)? })
}

pub(crate) fn read(
    folder: &DataFolder,
    shard: ShardId,
    config: order::Config,
    now: &dyn Fn() -> Now,
) -> store::Result<Restarted> {
    let began = Instant::now();
    let disk = folder.files.shard(shard.0).map_err(Error::io("open", "the shard's folder"))?;
    let Recovered { log, checkpointer, cut, records, torn_tail } = folder.read(shard, disk)?;
    if torn_tail {
        warn!(%shard, "dropped the end of the log, which a crash had cut short before its sync");
    }
    let state = cut.is_some().then(|| load(&checkpointer)).transpose()?;
    if cut.is_none() && records.is_empty() {
        info!(
            %shard,
            "no data here: waiting to copy it from peers (a new cluster needs `waybill form`)"
        );
    } else {
        let log_bytes = log.end() - checkpointer.log_position();
        let checkpoint_bytes = checkpointer.bytes();
        info!(%shard, checkpoint_bytes, log_bytes, took = ?began.elapsed(), "read the disk");
    }
    let config = order::Config { shard: shard.0, ..config };
    let order = Order::recover(config, cut, records, now()).map_err(|problem| match problem {
        order::Error::OtherShard(shard) => Error::OtherShard { shard },
        problem => Error::unintelligible("the log", problem),
    })?;
    Ok(Restarted { log, checkpointer, order, state, repaired: false })
}

/// Builds the slots on several threads, which is most of the time that a large restart takes.
fn load(checkpointer: &Checkpointer) -> store::Result<(Keyspace, Tables)> {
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
    Ok((keyspace, checkpointer.load_tables()?))
}
