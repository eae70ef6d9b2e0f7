//! Keeps the applied cluster file with backups. It is otherwise only in the data folders, so a cluster that had lost
//! those would go back to its hosts' files, with their old users and shards.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use bucket::Access;
use cluster::{Config, Edition, Node};
use tracing::debug;

use super::Source;
use crate::news::{Desk, OwnFile};
use crate::transfer::message::{read, write};

/// A file in a backup. In an archive it is a folder, with an object for each edition.
const NAME: &str = "applied";
const INTERVAL: Duration = Duration::from_secs(2);

fn frame(file: &Edition) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes, file).expect("memory takes it");
    bytes
}

/// From now on, each file that is applied goes to the archive.
pub(crate) fn keep_archived(desk: Arc<Desk>) -> io::Result<()> {
    let run = move || {
        let mut archived = None;
        loop {
            let news = desk.news();
            if let Some(file) = &news.file {
                let config = desk.config();
                let wanted = Access::of(&config.backup).map(|access| (file.rank(), access));
                if let Some((_, access)) = wanted.as_ref().filter(|_| wanted != archived) {
                    match put(access, &config.cluster, file) {
                        Ok(()) => archived = wanted,
                        // The replicas report a store that fails.
                        Err(why) => debug!("cannot archive the cluster file: {why:#}"),
                    }
                }
            }
            thread::sleep(INTERVAL);
        }
    };
    thread::Builder::new().name("archive-file".into()).spawn(run).map(drop)
}

fn put(access: &Access, cluster: &str, file: &Edition) -> Result<()> {
    let name = format!("{cluster}/{NAME}/{:010}-{:020}", file.revision, file.time);
    access.open_for(cluster, false)?.put(&name, frame(file).into())
}

/// Adds the applied file that the node has saved, if any, to the backup in `folder`.
pub fn save_applied_file(path: &Path, name: &str, folder: &Path) -> Result<()> {
    let Some(file) = OwnFile::read(path)?.read_news(name)?.file else { return Ok(()) };
    let (copy, draft) = (folder.join(NAME), folder.join(NAME).with_extension("draft"));
    let save = || {
        let mut out = fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        out.write_all(&frame(&file))?;
        out.sync_all()?;
        fs::rename(&draft, &copy)?;
        fs::File::open(folder)?.sync_all()
    };
    save().with_context(|| format!("cannot write {}", copy.display()))
}

/// Gives the node the source's applied file, if that is a later revision of its own. Returns that revision.
pub fn restore_applied_file(path: &Path, name: &str, source: &Source) -> Result<Option<u32>> {
    let own = OwnFile::read(path)?;
    let found = latest(source, &own.config.cluster);
    let found =
        found.with_context(|| format!("cannot read the cluster file `{NAME}` in {source}"))?;
    let mut news = own.read_news(name)?;
    let present = own.in_force(Some(name), &news)?.1;
    let stamp = |it: &Edition| (it.revision, it.time);
    let is_later = |it: &Edition| {
        it.revision > present.revision
            && last_applied(news.file.iter().chain([it]).map(stamp)) == Some(stamp(it))
    };
    let Some(file) = found.filter(is_later) else { return Ok(None) };
    let later = own.adapt(None, &file.text)?;
    if !continues(&later, &present) {
        return Ok(None);
    }
    news.merge(&file.into());
    own.save_news(name, &news)?;
    Ok(Some(later.revision))
}

/// A new cluster on other machines may have been given the same name.
fn continues(later: &Config, present: &Config) -> bool {
    let is_kept =
        |old: &Node| later.nodes.iter().any(|it| it.name == old.name && it.peer == old.peer);
    later.cluster == present.cluster
        && later.check_follows(present).is_ok()
        && present.nodes.iter().all(is_kept)
}

fn latest(source: &Source, cluster: &str) -> Result<Option<Edition>> {
    let bytes = match source {
        Source::Folder(folder) if !folder.join(NAME).exists() => return Ok(None),
        Source::Folder(folder) => fs::read(folder.join(NAME))?.into(),
        Source::Archive { access, .. } => {
            let bucket = access.open()?;
            let objects = bucket.list(&format!("{cluster}/{NAME}"))?;
            // The address may end with the cluster's name.
            let objects = objects.into_iter().chain(bucket.list(NAME)?);
            let names =
                BTreeMap::from_iter(objects.filter_map(|(name, _)| Some((stamp_in(&name)?, name))));
            let Some(last) = last_applied(names.keys().copied()) else { return Ok(None) };
            bucket.get(&names[&last])?
        }
    };
    read(&mut &bytes[..]).map(Some)
}

/// An edition's revision and time.
type Stamp = (u32, u64);

fn stamp_in(name: &str) -> Option<Stamp> {
    let (revision, time) = name.rsplit('/').next()?.split_once('-')?;
    Some((revision.parse().ok()?, time.parse().ok()?))
}

/// Times decide, since a restore can take revisions back. A provisional edition has no time, and follows the revision
/// before its own.
fn last_applied(mut all: impl Iterator<Item = Stamp> + Clone) -> Option<Stamp> {
    let last = all.clone().max_by_key(|&(revision, time)| (time, revision))?;
    all.find(|&it| it == (last.0.saturating_add(1), 0)).or(Some(last))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_provisional_edition_is_the_last_only_if_it_follows_the_latest_in_time() {
        let last = |all: &[Stamp]| last_applied(all.iter().copied());
        assert_eq!(last(&[(2, 0)]), Some((2, 0)));
        assert_eq!(last(&[(2, 10), (3, 0)]), Some((3, 0)));
        assert_eq!(last(&[(2, 10), (3, 0), (3, 20)]), Some((3, 20)));
        assert_eq!(last(&[(2, 10), (3, 20), (4, 0), (2, 30)]), Some((2, 30)));
    }
}
