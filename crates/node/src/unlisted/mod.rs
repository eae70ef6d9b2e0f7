//! The jobs in doubt that a node has not yet been able to tell a ledger of. It saves them in its folder as soon as it learns
//! of them, so that they are listed at its next start if it stops or is killed.
//! If it is a spare by then, it has no gateway, and a holder lists them for it.

mod keepers;

use std::collections::HashSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::{fs, io, thread};

use anyhow::{Context, Result};
use gateway::Gateway;
use host::news::CALL_INTERVAL;
use prost::Message;
use rand::seq::IteratorRandom;
use tracing::{info, warn};
use wire::{Recalled, Time};

use crate::backup::{today, undone_by_restore};
use crate::net::IO_TIMEOUT;
use crate::news::Desk;
use crate::news::message::{Ask, SavedJobs};
use crate::storage::DataFolder;

const NAME: &str = "unlisted-jobs";

/// A spare hands over about this much at a time, so that a holder can list it before it must answer.
const PORTION_BYTES: usize = 1 << 18;

pub struct Unlisted {
    path: PathBuf,
    /// There may be a file, which goes once the ledgers have its jobs.
    is_pending: bool,
    /// The [`Gateway::unlisted_version`] of the last save.
    version: u64,
    /// The change to the file that is under way.
    writer: Option<JoinHandle<()>>,
    /// See [`undone_by_restore`].
    restore: Option<(Time, Time)>,
    /// Spares' jobs, each with whom to tell once they are listed.
    handed: mpsc::Receiver<(SavedJobs, mpsc::Sender<()>)>,
    listing_for: Option<mpsc::Sender<()>>,
}

fn read(path: &Path) -> Result<SavedJobs> {
    let context = || format!("cannot read the jobs in doubt in {}", path.display());
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(context)?,
    };
    let saved = SavedJobs::decode(&bytes[..])
        .inspect_err(|error| warn!("{}, so they are only in the history: {error}", context()));
    Ok(saved.unwrap_or_default())
}

fn write(path: &Path, saved: &SavedJobs) -> io::Result<()> {
    let staged = path.with_extension("new");
    let mut file = fs::File::create(&staged)?;
    file.write_all(&saved.encode_to_vec()).and(file.sync_all())?;
    fs::rename(&staged, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}

fn delete(path: &Path) {
    if let Err(error) = fs::remove_file(path)
        && error.kind() != ErrorKind::NotFound
    {
        warn!("cannot delete {}: {error}", path.display());
    }
}

/// Copies the saved jobs to the folder of a shard that a restore is about to set aside. The restored node passes over
/// some of them, and lists the others in ledgers that an undo takes away.
pub(crate) fn keep_for_undo(folder: &Path, shard: &Path) -> Result<()> {
    add_to(shard, folder).map(drop)
}

/// Makes the jobs that were [kept](keep_for_undo) the node's again.
pub(crate) fn take_back(folder: &Path, shard: &Path) -> Result<()> {
    if add_to(folder, shard)? {
        delete(&shard.join(NAME));
    }
    Ok(())
}

/// Returns whether the `source` folder has any jobs.
fn add_to(folder: &Path, source: &Path) -> Result<bool> {
    add_to_file(&folder.join(NAME), read(&source.join(NAME))?)
}

/// Returns whether there are any to add.
fn add_to_file(path: &Path, mut saved: SavedJobs) -> Result<bool> {
    if saved.jobs.is_empty() {
        return Ok(false);
    }
    let mut seen = HashSet::new();
    saved.jobs.extend(read(path)?.jobs);
    saved.jobs.retain(|it| seen.insert(it.encode_to_vec()));
    crate::small_file::write_bytes(path, &saved.encode_to_vec())?;
    Ok(true)
}

/// The first of these jobs that go in one request.
fn portion_of(jobs: &[Recalled]) -> &[Recalled] {
    let mut bytes = 0;
    let fits = |job: &&Recalled| {
        let has_room = bytes < PORTION_BYTES;
        bytes += job.encoded_len();
        has_room
    };
    &jobs[..jobs.iter().take_while(fits).count()]
}

/// Has holders list the jobs in a spare's folder. If the spare gets a seat first, its own gateway does that.
pub fn hand_to_holder(folder: &Path, desk: Arc<Desk>) -> Result<()> {
    let path = folder.join(NAME);
    let saved = read(&path)?;
    keepers::offer(folder, &saved, &desk);
    let SavedJobs { mut jobs, date } = saved;
    if jobs.is_empty() {
        return Ok(());
    }
    let run = move || {
        while let config = desk.config()
            && config.seat_of(desk.name(), None).is_none()
        {
            if jobs.is_empty() {
                info!("the jobs in doubt from this node's last stop have been listed");
                return delete(&path);
            }
            let portion = portion_of(&jobs).to_vec();
            let (count, ask) = (portion.len(), Ask::List(SavedJobs { jobs: portion, date }));
            let seat = config.node_ids().choose(&mut rand::rng()).expect("a cluster has a node");
            match desk.ask(config.holder_name(seat), ask) {
                Ok(_) => drop(jobs.drain(..count)),
                Err(_) => thread::sleep(CALL_INTERVAL),
            }
        }
    };
    Ok(thread::Builder::new().name("unlisted".into()).spawn(run).map(drop)?)
}

impl Unlisted {
    /// From now on the node also takes the jobs of spares.
    pub fn load(folder: &DataFolder, desk: &Arc<Desk>, gateway: &mut Gateway) -> Result<Unlisted> {
        let (path, (hand, handed)) = (folder.files.path().join(NAME), mpsc::channel());
        let (saved, answering) = (read(&path)?, desk.clone());
        keepers::keep_for_others(folder, desk);
        keepers::offer(folder.files.path(), &saved, desk);
        desk.add_handler(move |ask| {
            let Ask::List(saved) = ask else { return None };
            let (done, listed) = mpsc::channel();
            _ = hand.send((saved.clone(), done));
            let listed = listed.recv_timeout(IO_TIMEOUT / 2).context("they are not listed yet");
            Some(listed.map(|()| answering.condition()).into())
        });
        let (is_pending, restore) = (!saved.jobs.is_empty(), undone_by_restore(folder));
        let (version, writer) = (gateway.unlisted_version(), None);
        let unlisted =
            Unlisted { path, is_pending, version, writer, restore, handed, listing_for: None };
        unlisted.list(saved, gateway);
        Ok(unlisted)
    }

    /// A job whose pop a later restore has undone is in its list again.
    fn list(&self, SavedJobs { mut jobs, date }: SavedJobs, gateway: &mut Gateway) {
        if let Some((_, backup)) = self.restore.filter(|&(restored, _)| date < restored) {
            jobs.retain(|it| it.popped_at <= backup);
        }
        gateway.list_jobs(jobs);
    }

    /// It lists one portion of a spare's at a time, and refuses any other meanwhile.
    pub fn tick(&mut self, gateway: &mut Gateway) {
        self.review(gateway);
        if let Some(done) = self.listing_for.take_if(|_| !gateway.has_unlisted_jobs()) {
            _ = done.send(());
        }
        while let Ok((saved, done)) = self.handed.try_recv() {
            if self.listing_for.is_none() {
                self.list(saved, gateway);
                self.listing_for = Some(done);
            }
        }
    }

    /// Brings the file up to date, without waiting for the disk.
    #[inline]
    pub fn review(&mut self, gateway: &Gateway) {
        let is_outdated = self.version != gateway.unlisted_version();
        let is_needless = self.is_pending && !gateway.has_unlisted_jobs();
        if (is_outdated || is_needless) && self.writer.as_ref().is_none_or(JoinHandle::is_finished)
        {
            self.begin_change(gateway);
        }
    }

    #[cold]
    fn begin_change(&mut self, gateway: &Gateway) {
        let saved = SavedJobs { jobs: gateway.unlisted_jobs(), date: today() };
        let (path, jobs) = (self.path.clone(), saved.jobs.len());
        let change = move || match jobs {
            0 => delete(&path),
            _ => write(&path, &saved).unwrap_or_else(|error| {
                warn!(jobs, "cannot save the jobs in doubt that no ledger has yet: {error}")
            }),
        };
        if jobs > 0 || self.is_pending {
            // If there is no thread to be had, the next turn tries again.
            let Ok(writer) = thread::Builder::new().name("unlisted".into()).spawn(change) else {
                return;
            };
            self.writer = Some(writer);
        }
        (self.version, self.is_pending) = (gateway.unlisted_version(), jobs > 0);
    }

    /// Brings the file up to date as the node stops, and waits for that.
    pub fn save(&mut self, gateway: &Gateway) {
        self.writer.take().into_iter().for_each(|it| _ = it.join());
        let saved = SavedJobs { jobs: gateway.unlisted_jobs(), date: today() };
        let jobs = saved.jobs.len();
        (self.version, self.is_pending) = (gateway.unlisted_version(), jobs > 0);
        if jobs == 0 {
            return delete(&self.path);
        }
        match write(&self.path, &saved) {
            Ok(()) => warn!(jobs, "some jobs in doubt will be listed when this node starts again"),
            Err(error) => warn!(jobs, "some jobs in doubt are only in the history: {error}"),
        }
    }
}
