//! Which cluster file a restore goes by. The applied one is otherwise only in the data folders, so a cluster that had lost
//! those would go back to its hosts' files, with their old users and shards.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use cluster::{Config, Edition, Node};

use super::Source;
use crate::news::OwnFile;
use crate::transfer::message::read;

/// A file in a backup. In an archive it is a folder, with an object for each edition.
pub(super) const NAME: &str = "applied";

pub(super) fn object_name(file: &Edition) -> String {
    format!("{NAME}/{:010}-{:020}", file.revision, file.time)
}

pub enum AppliedFile {
    Taken {
        revision: u32,
    },
    Unneeded,
    /// The node has one of its own to go by.
    Unreadable(anyhow::Error),
}

/// Gives the node the source's applied file, if that is a later revision of its own.
pub fn restore_applied_file(
    path: &Path,
    name: &str,
    source: &Source,
    is_whole: bool,
) -> Result<AppliedFile> {
    let own = OwnFile::read(path)?;
    let saved = own.read_news(name)?;
    let found = latest(source, &own.config.cluster)
        .with_context(|| format!("cannot read the cluster file `{NAME}` in {source}"));
    let (found, mut outcome) = match found {
        Ok(found) => (found, AppliedFile::Unneeded),
        Err(why) if saved.file.is_some() => (None, AppliedFile::Unreadable(why)),
        Err(why) => bail!(
            "{why:#}. To go on without it, move it away and copy the latest cluster file to each host"
        ),
    };
    let present = own.in_force(Some(name), &saved)?.1;
    let stamp = |it: &Edition| (it.revision, it.time);
    let is_later = |it: &Edition| {
        it.revision > present.revision
            && last_applied(saved.file.iter().chain([it]).map(stamp)) == Some(stamp(it))
    };
    let mut news = saved.clone();
    // This restore may go back to what an earlier one has left behind.
    news.restoration.take_if(|_| is_whole);
    if let Some(file) = found.filter(is_later)
        && continues(&own.adapt(None, &file.text)?, &present)
    {
        let revision = file.revision;
        if news.merge(&file.into()) {
            outcome = AppliedFile::Taken { revision };
        }
    }
    if news != saved {
        own.save_news(name, &news)?;
    }
    Ok(outcome)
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
