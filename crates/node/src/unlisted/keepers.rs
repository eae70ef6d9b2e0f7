//! Has other nodes keep a copy of the jobs that this one finds saved, in case a restore since then is undone.
//!
//! A restored shard passes over some of those jobs, and lists the others in a ledger that an undo takes away. The node that
//! saved them may have no folder to put back, or may have lost it by then. So they go into every folder that was set aside.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;

use anyhow::{Result, bail};
use cluster::NodeId;
use host::news::CALL_INTERVAL;
use tracing::warn;

use super::{NAME, add_to_file, delete, portion_of, read};
use crate::backup::set_aside_by_restores;
use crate::news::Desk;
use crate::news::message::{Answer, Ask, SavedJobs};
use crate::storage::DataFolder;

/// The saved jobs that a majority of some shard has yet to be offered.
const OFFERED: &str = "offered-jobs";

/// From now on the node keeps the jobs that were saved before one of its shards was restored.
pub(super) fn keep_for_others(folder: &DataFolder, desk: &Desk) {
    let folders = Mutex::new(set_aside_by_restores(folder));
    desk.add_handler(move |ask| {
        let Ask::Keep(saved) = ask else { return None };
        let folders = folders.lock().unwrap_or_else(PoisonError::into_inner);
        let later = folders.iter().filter(|(date, path)| saved.date < *date && path.exists());
        let kept = later.map(|(_, path)| add_to_file(&path.join(NAME), saved.clone()));
        let kept = kept.collect::<Result<Vec<_>>>();
        Some(kept.map_or_else(Answer::from, |it| Answer::Keeps(!it.is_empty())))
    });
}

/// Call it with the jobs in the node's `folder`, before any is listed. A failure keeps no job from its ledger.
pub(super) fn offer(folder: &Path, saved: &SavedJobs, desk: &Arc<Desk>) {
    let (path, desk) = (folder.join(OFFERED), desk.clone());
    let begin = || -> Result<()> {
        add_to_file(&path, saved.clone())?;
        let saved = read(&path)?;
        if !saved.jobs.is_empty() {
            let run = move || offer_to_all(path, &saved, &desk);
            thread::Builder::new().name("offered".into()).spawn(run)?;
        }
        Ok(())
    };
    if let Err(problem) = begin() {
        warn!("the undo of a restore may miss this node's jobs in doubt: {problem:#}");
    }
}

fn offer_to_all(path: PathBuf, saved: &SavedJobs, desk: &Desk) {
    let mut told = BTreeSet::<NodeId>::new();
    loop {
        let config = desk.config();
        for &seat in config.shard_ids().flat_map(|it| config.hosts(it)).collect::<BTreeSet<_>>() {
            if !told.contains(&seat) && offer_to(config.holder_name(seat), saved, desk).is_ok() {
                told.insert(seat);
            }
        }
        let has_majority = |seats: &[NodeId]| {
            2 * seats.iter().filter(|it| told.contains(it)).count() > seats.len()
        };
        if config.shard_ids().all(|it| has_majority(config.hosts(it))) {
            return delete(&path);
        }
        thread::sleep(CALL_INTERVAL);
    }
}

/// The first portion is empty, since there has seldom been a restore.
fn offer_to(name: &str, saved: &SavedJobs, desk: &Desk) -> Result<()> {
    let (mut portion, mut rest) = (&[][..], &saved.jobs[..]);
    loop {
        match desk.ask(name, Ask::Keep(SavedJobs { jobs: portion.to_vec(), date: saved.date }))? {
            Answer::Keeps(true) if !rest.is_empty() => {
                (portion, rest) = rest.split_at(portion_of(rest).len());
            }
            Answer::Keeps(_) => return Ok(()),
            other => bail!("{name} answered {other:?}"),
        }
    }
}
