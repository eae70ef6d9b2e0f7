//! Keeps the cluster files that a whole restore has left behind from coming back.
//!
//! A machine that was not restored may still have one, of a higher revision. So a restored node takes files only from the
//! holders, who were restored with it, until it serves. It then publishes a [`cluster::Restoration`], which voids those
//! files on every machine. `restore` cannot do that itself: run on one node by mistake, it would overrule a running cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

use host::news::CALL_INTERVAL;
use order::Time;
use tracing::warn;

use super::note::{Note, today};
use crate::news::Desk;
use crate::seats::holder::{tell_peers, tenure};
use crate::serve::SharedReplicas;

/// Until then, the restore's note is also in the data folder itself.
pub(crate) fn is_pending(folder: &Path) -> bool {
    matches!(Note::read(folder), Ok(Some(_)))
}

pub(crate) fn publish_once_serving(
    desk: Arc<Desk>,
    folder: PathBuf,
    replicas: Arc<SharedReplicas>,
) -> io::Result<()> {
    let Ok(Some(note)) = Note::read(&folder) else { return Ok(()) };
    let run = move || {
        let now = loop {
            let has_served = order_time(&replicas).is_some();
            // A holder of another shard may have kept a later file, which takes this long to spread.
            thread::sleep(if has_served { 2 * CALL_INTERVAL } else { CALL_INTERVAL / 10 });
            if has_served
                && hear_peers(&desk)
                && let Some(now) = order_time(&replicas)
            {
                break now;
            }
        };
        let restored = now - today().since(note.date);
        let published = desk.publish_restoration(restored.nanos());
        if let Err(why) = published.and_then(|()| Note::remove(&folder)) {
            warn!("the restore will be announced again at the next start: {why:#}");
        }
    };
    thread::Builder::new().name("restoration".into()).spawn(run).map(drop)
}

/// Absent until a replica takes writes. Before that, its time may still be the backup's.
fn order_time(replicas: &SharedReplicas) -> Option<Time> {
    let side = replicas.lock();
    let all = side.hosted().iter().map(|it| &it.replica);
    let serving = all.filter(|it| it.is_serving() && it.can_append());
    serving.map(|it| it.order().applied_time()).max()
}

/// Returns whether a majority of each of the node's shards has told its news. A node that is restored late needs that.
fn hear_peers(desk: &Arc<Desk>) -> bool {
    let config = desk.config();
    let Some((seat, _)) = tenure(&config, desk.name()) else { return false };
    tell_peers(desk, seat).iter().for_each(drop);
    config.nodes[seat].shards.iter().all(|&shard| {
        let hosts = config.hosts(shard);
        let heard =
            hosts.iter().filter(|&&it| it == seat || desk.has_heard(config.holder_name(it)));
        2 * heard.count() > hosts.len()
    })
}
