//! Keeps the cluster files and the appointments that a whole restore has left behind from coming back.
//!
//! A machine that was not restored may still have those, with higher numbers. So a restored node takes them only from
//! holders until it serves. It then publishes its own tenure and a [`cluster::Restoration`], which void them on every
//! machine. `restore` cannot do that itself: run on one node by mistake, it would overrule a running cluster.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

use cluster::News;
use host::news::CALL_INTERVAL;
use order::Time;
use tracing::warn;

use super::note::{Note, today};
use crate::news::Desk;
use crate::seats::holder::{tell_peers, tenure};
use crate::serve::SharedReplicas;

/// Until then, the restore's note is also in the data folder itself. It counts only while some shard has the restored
/// data, which an undo takes away.
fn pending(folder: &Path) -> Option<Note> {
    let note = Note::read(folder).ok()??;
    let is_in_use =
        |name: &str| name.strip_prefix("shard-").is_some_and(|it| it.parse::<usize>().is_ok());
    let shards =
        folder.read_dir().ok()?.flatten().filter(|it| is_in_use(&it.file_name().to_string_lossy()));
    let mut notes = shards.filter_map(|it| Note::read(&it.path()).ok()?);
    notes.any(|it| it.date >= note.date).then_some(note)
}

pub(crate) fn is_pending(folder: &Path) -> bool {
    pending(folder).is_some()
}

/// A later restore of single shards would otherwise make the note count again.
pub(super) fn forget_if_undone(folder: &Path) -> anyhow::Result<()> {
    let is_undone = matches!(Note::read(folder), Ok(Some(_))) && !is_pending(folder);
    if is_undone { Note::remove(folder) } else { Ok(()) }
}

pub(crate) fn publish_once_serving(
    desk: Arc<Desk>,
    folder: PathBuf,
    replicas: Arc<SharedReplicas>,
) -> io::Result<()> {
    let Some(note) = pending(&folder) else { return Ok(()) };
    let run = move || {
        let restored = loop {
            match order_time(&replicas) {
                Some(now) => break now - today().since(note.date),
                None => thread::sleep(CALL_INTERVAL / 20),
            }
        };
        keep_seat(&desk, restored);
        keep_own_file(&desk);
        // A holder of another shard may have kept a later file, which takes this long to spread.
        thread::sleep(2 * CALL_INTERVAL);
        while !hear_peers(&desk) {
            thread::sleep(CALL_INTERVAL);
        }
        let published = desk.publish_restoration(restored.nanos());
        if let Err(why) = published.and_then(|()| Note::remove(&folder)) {
            warn!("the restore will be announced again at the next start: {why:#}");
        }
    };
    thread::Builder::new().name("restoration".into()).spawn(run).map(drop)
}

fn keep_seat(desk: &Desk, restored: Time) {
    let Some((seat, _)) = tenure(&desk.config(), desk.name()) else { return };
    let restored_seats = [(seat.0 as u32, restored.nanos())].into();
    // The desk logs a failure, and passes the news on regardless.
    _ = desk.publish(&News { restored_seats, ..desk.news().of_seat(seat) });
}

/// A machine whose edition is voided needs the file that the cluster goes on with, or it would go back to its host's.
fn keep_own_file(desk: &Desk) {
    if let Some(file) = desk.own_edition() {
        // It is refused only if another of that revision has just come.
        _ = desk.publish_file(&file);
    }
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
