//! A holder's watch on its store. Most holders upload nothing for months, and so would not notice that they cannot.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use archive::{CHECKS_EVERY, Machines, PastRestore, Signer};
use bucket::Access;
use cluster::{EditionRank, Holder, NodeId};
use monitor::stores::StoreView;
use tracing::debug;

use super::admission::Admission;
use super::{restoration, setting, share};
use crate::news::Desk;
use crate::reload::Standing;
use crate::storage::DataFolder;

const INTERVAL: Duration = Duration::from_secs(2);

struct Keeper {
    desk: Arc<Desk>,
    seat: NodeId,
    data: PathBuf,
    restore: Option<PastRestore>,
    /// What it has last put in the archive.
    archived: Option<(Access, Option<EditionRank>, Option<Holder>, Admission)>,
    /// When it last looked whether that is still there.
    checked: Instant,
}

/// From now on the node reports which store it sees. Each file that is applied goes to the archive, and so do the
/// cluster's machines, this one's appointment and the restore that its data came from.
pub(crate) fn watch_store(
    desk: Arc<Desk>,
    seat: NodeId,
    folder: &DataFolder,
    standing: Arc<Mutex<Standing>>,
) -> io::Result<()> {
    let (ring, bell) = mpsc::sync_channel(1);
    desk.watch(move || _ = ring.try_send(()));
    let restore = super::note::past_restore(folder);
    let mut keeper = Keeper {
        desk,
        seat,
        data: folder.files.path().into(),
        restore,
        archived: None,
        checked: Instant::now(),
    };
    let run = move || {
        // Until then its store may be one that the restored cluster must not touch.
        while restoration::is_store_unsettled(&keeper.data) {
            thread::sleep(INTERVAL / 10);
        }
        loop {
            let view = keeper.look();
            standing.lock().expect("no holder panics").store = Some(view);
            // The replicas report a store that fails.
            keeper
                .archive()
                .unwrap_or_else(|why| debug!("cannot archive the cluster file: {why:#}"));
            _ = bell.recv_timeout(INTERVAL);
        }
    };
    thread::Builder::new().name("archive-watch".into()).spawn(run).map(drop)
}

impl Keeper {
    fn look(&self) -> StoreView {
        let (_, config, news) = self.desk.in_force();
        let mut view = StoreView { revision: config.revision, ..StoreView::default() };
        let Some(access) = Access::of(&config.backup) else {
            let planned =
                news.file.as_ref().filter(|it| it.is_planned && it.revision == config.revision);
            view.is_dropped =
                planned.is_some_and(|it| it.stores.iter().any(|&it| it != cluster::NO_STORE));
            return view;
        };
        view.address = Some(format!("{:016x}", archive::destination(&config.backup)));
        if share::folder_of(&config).is_some()
            && let Some(signer) = self.signer(&config)
        {
            match share::open(&access, &signer, INTERVAL) {
                Ok((_, found)) => {
                    view.identity = found.iter().flat_map(|it| it.objects()).cloned().collect();
                }
                Err(why) => view.problem = Some(format!("{why:#}")),
            }
        }
        view
    }

    /// Absent if a restore has gone back to a file without this seat. The node then restarts.
    fn signer(&self, config: &cluster::Config) -> Option<Signer> {
        (self.seat.0 < config.nodes.len()).then(|| Signer::of(config, self.seat))
    }

    fn archive(&mut self) -> anyhow::Result<()> {
        let (news, config) = (self.desk.news(), self.desk.config());
        let own = news.holders.iter().find(|it| it.node.name == self.desk.name());
        let admission = Admission::new(&config, &self.data);
        let Some(access) = Access::of(&config.backup) else { return admission.note_storeless() };
        let Some(signer) = self.signer(&config) else { return Ok(()) };
        let wanted = Some((access.clone(), news.file_rank(), own.cloned(), admission.clone()));
        let is_of_first_shard =
            config.shard_ids().next().is_some_and(|it| config.lane_of(it, self.seat).is_some());
        // A store may have been emptied. The first shard's holders look after what is common to all.
        if wanted == self.archived
            && (is_of_first_shard || own.is_some())
            && self.checked.elapsed() >= CHECKS_EVERY
        {
            self.checked = Instant::now();
            let (store, _) = share::open(&access, &signer, Duration::ZERO)?;
            let file = news.file.as_ref().filter(|_| is_of_first_shard);
            let has_machines = !is_of_first_shard
                || Machines::read(&store, &config.cluster).map_err(anyhow::Error::msg)?
                    != Machines::default();
            if !has_machines || !setting::has(&store.0, &config.cluster, file, own)? {
                self.archived = None;
            }
        }
        if wanted != self.archived {
            let (store, _) = share::open(&access, &signer, Duration::ZERO)?;
            admission.check(&store)?;
            if is_of_first_shard {
                admission.record_machines(&store)?;
            }
            setting::put(&store.0, &config.cluster, &news, own)?;
            let recorded = self.restore.map_or(Ok(()), |it| it.record(&store, &config.cluster));
            recorded.map_err(anyhow::Error::msg)?;
            admission.grant()?;
            self.archived = wanted;
        }
        Ok(())
    }
}
