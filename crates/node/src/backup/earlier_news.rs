//! Takes back, at an undo, what a whole restore did to the cluster file.
//!
//! A folder that is set aside keeps a copy of the news that went with it. If the restored node has never started, an undo
//! puts that copy back. Otherwise other machines may have the restore's file, and only a later revision can displace it.
//! So the node publishes one with its earlier `[backup]`, once it serves, and uploads nothing until then.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io, thread};

use anyhow::Result;
use cluster::{Config, NO_STORE, News, Restoration, StoreId};
use host::news::CALL_INTERVAL;
use store::Changes;
use tracing::warn;

use super::restoration::{
    ask_each, forget_if_undone, hear_peers, order_time, publish_after, shard_peers,
};
use crate::news::{Desk, OwnFile, SAVED};
use crate::serve::SharedReplicas;

/// A file in a shard's folder that has been set aside, and in the data folder from an undo until the node serves. It is
/// empty if the node had saved no news.
const NAME: &str = "earlier-news";

/// What a node had before the restore that has just been undone on it.
#[derive(Clone)]
pub(crate) struct Earlier {
    pub store: StoreId,
    /// The cluster file that names that store.
    text: String,
    restoration: Option<Restoration>,
}

impl Earlier {
    pub fn read(own: &OwnFile, name: &str) -> Option<Earlier> {
        let news = match fs::read(own.data_folder(name).ok()?.join(NAME)).ok()? {
            bytes if bytes.is_empty() => News::default(),
            bytes => OwnFile::decode_news(bytes).ok()?,
        };
        let (text, config) = own.in_force(Some(name), &news).ok()?;
        Some(Earlier {
            store: config.backup.store_id(),
            text: text.into(),
            restoration: news.restoration,
        })
    }
}

/// Copies the node's news to the folder of a shard that is about to be set aside.
pub(super) fn keep(changes: &mut Changes, data: &Path, shard: &Path) -> io::Result<()> {
    let news = changes.read(&data.join(SAVED[0]))?.unwrap_or_default();
    changes.write(&shard.join(NAME), news);
    Ok(())
}

/// Call it before the `earlier` folder takes the place of the `present` one. `is_unheard` says that the node has not run
/// since its news were last replaced.
pub(super) fn take_back(
    changes: &mut Changes,
    data: &Path,
    [present, earlier]: [&Path; 2],
    is_unheard: bool,
) -> io::Result<()> {
    let Some(kept) = changes.read(&earlier.join(NAME))? else { return Ok(()) };
    // If they are equal, the undo of another of the node's shards may have put them back.
    if present.exists() && changes.read(&data.join(SAVED[0]))?.unwrap_or_default() != kept {
        keep(changes, data, present)?;
    }
    changes.write(&data.join(NAME), kept.clone());
    for path in SAVED.map(|it| data.join(it)).iter().filter(|_| is_unheard) {
        if kept.is_empty() { changes.remove(path) } else { changes.write(path, kept.clone()) }
    }
    changes.remove(&earlier.join(NAME));
    Ok(())
}

pub(super) fn is_pending(data: &Path) -> bool {
    data.join(NAME).exists()
}

pub(super) fn forget_with(changes: &mut Changes, data: &Path) {
    changes.remove(&data.join(NAME));
}

fn forget(data: &Path) -> Result<()> {
    crate::small_file::remove(&data.join(NAME))
}

pub(crate) fn publish_once_serving(
    desk: Arc<Desk>,
    data: PathBuf,
    replicas: Arc<SharedReplicas>,
) -> io::Result<()> {
    if !is_pending(&data) {
        return Ok(());
    }
    let run = move || {
        let now = loop {
            match order_time(&replicas) {
                Some(now) if hear_peers(&desk) => break now,
                _ => thread::sleep(CALL_INTERVAL / 5),
            }
        };
        if let Some(earlier) = desk.before_undone_restore() {
            loop {
                let (text, config, news) = desk.in_force();
                let file = (&text[..], config.revision);
                match is_due(&desk, &config, &news, &earlier) {
                    Some(true) => break publish_after(&desk, file, &earlier.text, Vec::new(), now),
                    Some(false) => break,
                    None => thread::sleep(CALL_INTERVAL),
                }
            }
        }
        if let Err(why) = forget_if_undone(&data).and_then(|()| forget(&data)) {
            warn!("nothing will be archived until the next start: {why:#}");
        }
    };
    thread::Builder::new().name("undo".into()).spawn(run).map(drop)
}

/// Whether the earlier store is to take the place of the one in force. Absent while too few peers answer.
fn is_due(desk: &Desk, config: &Config, news: &News, earlier: &Earlier) -> Option<bool> {
    let store = config.backup.store_id();
    let is_planned =
        news.file.as_ref().is_some_and(|it| it.is_planned && it.revision == config.revision);
    if store == earlier.store || news.restoration == earlier.restoration {
        return Some(store != earlier.store && is_planned);
    }
    // The restored cluster has served, and an operator may have given it a store since.
    if !is_planned && store != NO_STORE {
        return Some(false);
    }
    // If this node alone went back, it serves only by copying the restored cluster.
    let peers = shard_peers(desk);
    let answers = ask_each(desk, &peers);
    let undone = 1 + answers.values().filter(|it| it.has_undone_restore).count();
    let is_half = |count: usize| 2 * count > peers.len();
    let is_known = is_half(undone) || !is_half(undone + peers.len() - answers.len());
    is_known.then_some(is_half(undone))
}
