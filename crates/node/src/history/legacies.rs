//! Copies records from other replicas: a replica's gaps from its peers, and the whole history of a shard that is
//! about to be removed.

use std::io::{self, BufReader};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};

use anyhow::{Result, anyhow, ensure};
use cluster::{Lane, ShardId};
use host::history::{Legacy, Part, Query, Want};
use prost::Message;
use tracing::{debug, info};

use super::searches::ask_replica;
use crate::net::hello::Identity;
use crate::storage::Host;
use crate::transfer::message::{self, Ask};

/// Whether one replica may lack a legacy that its peers keep, as after it was away or has lost its disk.
#[derive(Clone)]
pub struct Legacies {
    identity: Arc<RwLock<Arc<Identity>>>,
    /// How many shards had been removed when all its peers last told it of theirs.
    compared_at: Arc<AtomicUsize>,
    /// Two copies at once would fill the same gap.
    copying: Arc<Mutex<()>>,
}

impl Legacies {
    pub(crate) fn new(identity: Arc<RwLock<Arc<Identity>>>) -> Legacies {
        Legacies { identity, compared_at: Arc::default(), copying: Arc::default() }
    }

    pub(crate) fn of_another_replica(self) -> Legacies {
        Legacies::new(self.identity)
    }

    pub(super) fn may_lack_any(&self) -> bool {
        self.compared_at.load(Relaxed) < self.identity().config.removed_shard_count()
    }

    fn identity(&self) -> Arc<Identity> {
        self.identity.read().expect("no holder panics").clone()
    }
}

/// Copies what the peers have and this replica lacks. Returns false if any of them has failed.
pub(super) fn copy_from_peers(host: &Host) -> bool {
    let removed = host.legacies.identity().config.removed_shard_count();
    let mut has_heard_all = true;
    for peer in Lane::all(host.names.len()).filter(|&peer| peer != host.lane) {
        let from = &host.names[peer];
        match copy(host, host.shard, peer) {
            Ok(0) => {}
            Ok(bytes) => info!(from, bytes, "filled a gap in the history"),
            Err(error) => {
                has_heard_all = false;
                debug!(from, "cannot fill a gap in the history: {error:#}");
            }
        }
    }
    if has_heard_all {
        host.legacies.compared_at.store(removed, Relaxed);
    }
    has_heard_all
}

/// Copies the history of a closed shard, and the legacies that it keeps.
pub(super) fn inherit(host: &Host, shard: ShardId) -> Result<()> {
    let Identity { config, me, .. } = &*host.legacies.identity();
    ensure!(config.has_shard(shard) && shard != host.shard, "there is no other shard {shard}");
    let mut outcome = Err(anyhow!("it has no replica"));
    for lane in config.nearest_lanes(*me).swap_remove(shard.0) {
        outcome = outcome.or(copy(host, shard, lane));
        if outcome.is_ok() && host.history.wants().iter().all(|it| it.legacy.is_none()) {
            break;
        }
    }
    outcome.map(|bytes| info!(%shard, bytes, "copied the history of a closed shard"))
}

/// Copies what one replica has, and returns how many bytes that was.
fn copy(host: &Host, shard: ShardId, lane: Lane) -> Result<usize> {
    let _copying = host.legacies.copying.lock().expect("no holder panics");
    let closed = (shard != host.shard).then_some(shard.0 as u32);
    if closed.is_some() || host.legacies.may_lack_any() {
        let mut found = ask_replica((host.dial)(shard, lane)?, &Query::for_nothing())?;
        if let Some(shard) = closed {
            ensure!(found.closed.contains(&shard), "shard {shard} is not closed");
            found.legacies.push(Legacy { shard, end: found.owned_since });
        }
        found.legacies.into_iter().try_for_each(|it| host.history.adopt(it))?;
    }
    let mut bytes = 0;
    host.history.fill_from(|want| {
        if closed.is_some() && want.legacy.is_none() {
            return Ok(None);
        }
        let want = Want { legacy: want.legacy.filter(|&it| Some(it) != closed), ..want };
        let mut link = (host.dial)(shard, lane)?;
        message::ask(&mut link, Ask::HistoryPart(want))?;
        let encoded = message::read_slices(&mut BufReader::new(link)).map_err(io::Error::other)?;
        bytes += encoded.len();
        Ok((!encoded.is_empty()).then(|| Part::decode(encoded)).transpose()?)
    })?;
    Ok(bytes)
}
