//! Keeps the cluster files and the appointments that a whole restore has left behind from coming back.
//!
//! A machine that was not restored may still have those, with higher numbers. So a restored node takes them only from
//! holders until it serves. It then publishes its own tenure and a [`cluster::Restoration`], which void them on every
//! machine. `restore` cannot do that itself: run on one node by mistake, it would overrule a running cluster.
//!
//! The same holds for the store in its [`Plan`]. The node compares that with its peers', and uploads nothing until the
//! store that prevails is in force. It goes on with a store of the backup's cluster only if every shard wants one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, thread};

use cluster::{Config, Edition, NO_STORE, News, PlannedStores, StoreId, Wish};
use host::news::CALL_INTERVAL;
use order::Time;
use tracing::{info, warn};

use super::note::{NOTE, Note, today};
use super::plan::{Plan, numbered, with_store_of};
use crate::news::Desk;
use crate::news::message::{Ask, Condition};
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

/// Whether a restore, or the undo of one, has yet to settle which store the node may touch.
pub(super) fn is_store_unsettled(folder: &Path) -> bool {
    is_pending(folder) || super::earlier_news::is_pending(folder)
}

pub(crate) fn planned_store(folder: &Path) -> Option<StoreId> {
    store_in(&pending(folder)?.plan?.file)
}

fn store_in(file: &Edition) -> Option<StoreId> {
    Some(Config::parse(&file.text).ok()?.backup.store_id())
}

/// A later restore of single shards would otherwise make the note count again.
pub(super) fn forget_if_undone(folder: &Path) -> anyhow::Result<()> {
    let is_undone = matches!(Note::read(folder), Ok(Some(_))) && !is_pending(folder);
    if is_undone { NOTE.remove(folder) } else { Ok(()) }
}

pub(crate) fn publish_once_serving(
    desk: Arc<Desk>,
    folder: PathBuf,
    replicas: Arc<SharedReplicas>,
) -> io::Result<()> {
    let Some(note) = pending(&folder) else { return Ok(()) };
    let run = move || {
        let mut peers = PeerPlans::default();
        let now = loop {
            let now = order_time(&replicas);
            peers.ask(&desk);
            match now {
                Some(now) => break now,
                None => thread::sleep(CALL_INTERVAL / 20),
            }
        };
        let restored = now - today().since(note.date);
        keep_seat(&desk, restored);
        note.plan.iter().for_each(|it| await_consent(&desk, it, &mut peers, now));
        let settle = || note.plan.iter().for_each(|it| settle_store(&desk, it, &peers, now));
        settle();
        keep_own_file(&desk);
        loop {
            // A holder of another shard may have kept a later file, which takes this long to spread.
            thread::sleep(2 * CALL_INTERVAL);
            while !hear_peers(&desk) {
                thread::sleep(CALL_INTERVAL);
            }
            let heard = desk.config().backup.store_id();
            settle();
            if desk.config().backup.store_id() == heard {
                break;
            }
        }
        let published = desk.publish_restoration(restored.nanos());
        if let Err(why) = published.and_then(|()| NOTE.remove(&folder)) {
            warn!("the restore will be announced again at the next start: {why:#}");
        }
    };
    thread::Builder::new().name("restoration".into()).spawn(run).map(drop)
}

/// Keeps one replica's uploads back while [its store is unsettled](is_store_unsettled).
pub(super) struct HeldUploads {
    /// The data folder, until then.
    awaited: Option<PathBuf>,
    jobs: Vec<archive::Job>,
}

impl HeldUploads {
    pub fn new(folder: &Path) -> HeldUploads {
        HeldUploads { awaited: is_store_unsettled(folder).then(|| folder.into()), jobs: Vec::new() }
    }

    /// Takes new jobs, and returns all that may run now.
    pub fn pass(&mut self, jobs: Vec<archive::Job>) -> Vec<archive::Job> {
        self.jobs.extend(jobs);
        self.awaited.take_if(|it| !self.jobs.is_empty() && !is_store_unsettled(it));
        let may_run =
            |it: &mut archive::Job| self.awaited.is_none() || it.kind() == archive::Kind::Spool;
        self.jobs.extract_if(.., may_run).collect()
    }

    /// Drops the jobs for a store that is no longer the cluster's. The backlog still has their log.
    pub fn clear(&mut self) {
        self.jobs.clear();
    }
}

/// By name, the [`crate::news::message::Condition::planned_store`] of each peer that has answered.
#[derive(Default)]
struct PeerPlans(BTreeMap<String, Option<StoreId>>);

impl PeerPlans {
    fn ask(&mut self, desk: &Desk) {
        let mut unasked = shard_peers(desk);
        unasked.retain(|it| !self.0.contains_key(it));
        self.0.extend(
            ask_each(desk, &unasked).into_iter().map(|(name, it)| (name, it.planned_store)),
        );
    }
}

/// The conditions of those of these machines that answer.
pub(super) fn ask_each(desk: &Desk, names: &[String]) -> BTreeMap<String, Condition> {
    let ask = |name: &String| {
        Some((name.clone(), desk.ask(name, Ask::Condition(())).ok()?.into_condition().ok()?))
    };
    thread::scope(|scope| {
        let calls = Vec::from_iter(names.iter().map(|it| scope.spawn(move || ask(it))));
        calls.into_iter().filter_map(|it| it.join().expect("a panic ends the process")).collect()
    })
}

/// Waits for as long as the node would go on with a store of the backup's cluster, and some shard may yet overrule that.
/// A shard that does so publishes a revision, and an operator's revision ends the wait too.
fn await_consent(desk: &Desk, plan: &Plan, peers: &mut PeerPlans, now: Time) {
    let is_former = |store: StoreId| store != NO_STORE && plan.former_stores.contains(&store);
    let Some(own) =
        store_in(&plan.file).filter(|&it| plan.id.is_none() && (it == NO_STORE || is_former(it)))
    else {
        return;
    };
    let (mut unsure, mut logged) = (Vec::from_iter(desk.config().shard_ids()), None);
    loop {
        peers.ask(desk);
        if own == NO_STORE {
            settle_store(desk, plan, peers, now);
        }
        let (_, config, news) = desk.in_force();
        let is_decided = news.file.as_ref().is_some_and(|it| {
            it.revision > plan.file.revision && (it.is_planned || it.time >= now.nanos())
        });
        let store = config.backup.store_id();
        if is_decided || !is_former(store) && (own == NO_STORE || store != NO_STORE) {
            return;
        }
        let consents = |shard| {
            let holders = config.hosts(shard).iter().map(|&it| config.holder_name(it).to_owned());
            let answers = ask_each(desk, &Vec::from_iter(holders));
            let wishes = answers.values().map(|it| match it.planned_store {
                Some(planned) => Wish::Planned(planned),
                None => Wish::Settled(it.store.is_none_or(|it| it == store)),
            });
            cluster::consents(wishes, config.hosts(shard).len(), &plan.former_stores)
        };
        while unsure.pop_if(|&mut it| !config.has_shard(it) || consents(it)).is_some() {}
        let Some(&shard) = unsure.last() else { return };
        if logged.replace(shard) != Some(shard) {
            info!(
                "nothing is archived until most nodes of shard {shard} run, and have the same store"
            );
        }
        thread::sleep(CALL_INTERVAL / 2);
    }
}

/// The other holders of the node's first shard.
pub(super) fn shard_peers(desk: &Desk) -> Vec<String> {
    let config = desk.config();
    let shard =
        tenure(&config, desk.name()).and_then(|(seat, _)| config.nodes[seat].shards.first());
    let holders =
        shard.into_iter().flat_map(|&it| config.hosts(it)).map(|&it| config.holder_name(it));
    holders.filter(|&it| it != desk.name()).map(String::from).collect()
}

/// Publishes the file in force with the plan's `[backup]`, as the next revision, if that store prevails and some machine
/// would otherwise have another.
fn settle_store(desk: &Desk, plan: &Plan, peers: &PeerPlans, now: Time) {
    let Some(own) = store_in(&plan.file) else { return };
    let peers = shard_peers(desk).iter().map(|it| *peers.0.get(it)?).collect();
    let stores = PlannedStores { own, peers, former: &plan.former_stores };
    let (text, config, news) = desk.in_force();
    let edition = news.file.as_ref().filter(|it| it.revision == config.revision);
    let (store, is_planned) = (config.backup.store_id(), edition.is_some_and(|it| it.is_planned));
    let is_needed = if config.revision <= plan.file.revision {
        is_planned || stores.differ() || edition.is_some_and(|it| store_in(it) != Some(own))
    } else if is_planned {
        stores.is_new(own) && !stores.is_new(store)
    } else if edition.is_some_and(|it| it.time >= now.nanos()) {
        // An operator has applied it to the restored cluster.
        false
    } else {
        // Another holder has kept a later file, and the cluster may have left a former store by that.
        store != own && (own == NO_STORE || stores.is_new(own))
    };
    if is_needed && stores.prevails() {
        publish_after(
            desk,
            (&text, config.revision),
            &plan.file.text,
            plan.former_stores.clone(),
            now,
        );
    }
}

/// Publishes the file with this text and revision as the next one, with the `[backup]` of the `other` file.
pub(super) fn publish_after(
    desk: &Desk,
    (text, revision): (&str, u32),
    other: &str,
    stores: Vec<StoreId>,
    now: Time,
) {
    let revision = revision.saturating_add(1);
    let text = with_store_of(other, text)
        .and_then(|it| numbered(&it, revision, crc32fast::hash(it.as_bytes())));
    match text {
        // It is refused only if a peer's has just come.
        Ok(text) => {
            _ = desk.publish_file(&Edition {
                revision,
                time: now.nanos(),
                text,
                stores,
                is_planned: true,
                ..Edition::default()
            });
        }
        Err(why) => warn!("cannot give the cluster its store: {why:#}"),
    }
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
pub(super) fn order_time(replicas: &SharedReplicas) -> Option<Time> {
    let side = replicas.lock();
    let all = side.hosted().iter().map(|it| &it.replica);
    let serving = all.filter(|it| it.is_on_duty());
    serving.map(|it| it.order().applied_time()).max()
}

/// Returns whether a majority of each of the node's shards has told its news. A node that is restored late needs that.
pub(super) fn hear_peers(desk: &Arc<Desk>) -> bool {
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
