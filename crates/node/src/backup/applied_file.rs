//! Which cluster file a restore goes by. The applied one is otherwise only in the data folders, so a cluster that had lost
//! those would go back to its hosts' files, with their old users and shards.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail};
use bucket::Access;
use cluster::{Config, Edition, Holder, Holders, News, Node};
use toml_edit::DocumentMut;

use super::note::today;
use super::{Archive, Source, date_ranges};
use crate::news::{OwnFile, inquire};
use crate::transfer::message::read;

/// A file in a backup. In an archive it is a folder, with an object for each edition.
pub(super) const NAME: &str = "applied";
const UPLOAD_TAKES: Duration = Duration::from_secs(4);
const WATCH_MAX: Duration = Duration::from_secs(64);

pub(super) fn object_name(file: &Edition) -> String {
    format!("{NAME}/{:010}-{:020}", file.revision, file.time)
}

/// What has become of the source's applied file.
pub enum AppliedFile {
    Taken,
    Unneeded,
    /// The node has one of its own to go by.
    Unreadable(anyhow::Error),
    /// Its cluster still runs elsewhere, so this is a copy, which must keep out of that one's archive.
    InUse,
    /// Its store has been changed in the node's own file, or taken out. The node takes all but its `[backup]`.
    TakenWithOwnStore,
}

/// The news with which a node is restored. Nothing is written before [`RestoredNews::save`].
pub struct RestoredNews<'a> {
    own: OwnFile,
    name: &'a str,
    news: News,
    pub file: AppliedFile,
}

impl<'a> RestoredNews<'a> {
    /// The node gets the source's applied file, if that is a later revision of its own.
    pub fn new(path: &Path, name: &'a str, source: &Source, is_whole: bool) -> Result<Self> {
        let own = OwnFile::read(path)?;
        let mut news = own.read_news(name)?;
        let found = latest(source, &own.config.cluster)
            .with_context(|| format!("cannot read the cluster file `{NAME}` in {source}"));
        let (found, mut file) = match found {
            Ok(found) => (found, AppliedFile::Unneeded),
            Err(why) if news.file.is_some() => (None, AppliedFile::Unreadable(why)),
            Err(why) => bail!(
                "{why:#}. To go on without it, move it away and copy the latest cluster file to each host"
            ),
        };
        // This restore may go back to what an earlier one has left behind.
        news.restoration.take_if(|_| is_whole);
        news.file.iter_mut().for_each(|it| it.is_from_spare = false);
        let (text, present) = own.in_force(Some(name), &news)?;
        let stamp = |it: &Edition| (it.revision, it.time);
        let is_later = |it: &Edition| {
            it.revision > present.revision
                && last_applied(news.file.iter().chain([it]).map(stamp)) == Some(stamp(it))
        };
        if let Some(found) = found.filter(is_later)
            && let later = own.adapt(None, &found.text)?
            && continues(&later, &present)
        {
            let found = Edition { is_from_spare: false, ..found };
            let has_other_store = later.backup.to != present.backup.to;
            let is_edited = has_other_store
                && later.backup.to.is_some()
                && found.store_since.is_some_and(|it| it <= present.revision);
            let edited = is_edited.then(|| with_store_of(text, &present, &found)).transpose()?;
            // If this node's own peers have an applied file, they are the ones that write.
            let may_be_copy = has_other_store && {
                let theirs = inquire(path, name)?.1.file_rank();
                theirs < Some(found.rank()) || theirs == edited.as_ref().map(Edition::rank)
            };
            if may_be_copy && is_being_archived(&later).unwrap_or(false) {
                file = AppliedFile::InUse;
            } else if let Some(edited) = edited.filter(|_| may_be_copy) {
                if news.merge(&edited.into()) {
                    file = AppliedFile::TakenWithOwnStore;
                }
            } else if news.merge(&found.into()) {
                file = AppliedFile::Taken;
            }
        }
        Ok(RestoredNews { own, name, news, file })
    }

    /// The settings to restore by, with these holders too. A `former` appointment of this machine is kept only if the
    /// seat would otherwise go back to a banned one.
    pub fn config(&mut self, holders: &Holders, former: Option<&Holder>) -> Result<Config> {
        let mut config = self.own.in_force(Some(self.name), &self.news)?.1;
        config.seat(holders);
        if let Some(former) = former.filter(|it| it.seat().0 < config.nodes.len()) {
            if config.check_not_banned(config.holder_name(former.seat())).is_err() {
                self.news.holders.insert(former);
            }
            config.seat(&former.into());
        }
        Ok(config)
    }

    pub fn save(self) -> Result<()> {
        self.own.save_news(self.name, &self.news)
    }
}

/// The `found` edition with the `[backup]` of the `present` file, which has this `text`.
fn with_store_of(text: &str, present: &Config, found: &Edition) -> Result<Edition> {
    let mut file: DocumentMut = found.text.parse()?;
    file.remove("backup");
    if let Some(table) = text.parse::<DocumentMut>()?.remove("backup") {
        file.insert("backup", table);
    }
    Ok(Edition {
        text: file.to_string(),
        store_since: Some(present.revision),
        has_hosts_store: true,
        ..*found
    })
}

/// Watches the archive until its next segment is overdue.
fn is_being_archived(config: &Config) -> Option<bool> {
    let access = Access::of(&config.backup)?;
    let end = || {
        let archive = Archive::open(&access).ok()?;
        Some(date_ranges(archive.catalog(Some(&config.cluster)).ok()?.spans()).last()?[1])
    };
    let first = end()?;
    let patience = config.backup.log_every + UPLOAD_TAKES;
    let until = Instant::now() + patience.saturating_sub(today().since(first)).min(WATCH_MAX);
    while Instant::now() < until {
        thread::sleep(UPLOAD_TAKES / 4);
        if end()? > first {
            return Some(true);
        }
    }
    Some(false)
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
    fn one_hosts_missing_store_yields_to_the_file_as_it_was_applied() {
        let own = "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = 'a'\nshards = [0]\n\
                   client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\nhttp = '127.0.0.1:3'\n";
        for share in 0..20 {
            let text = format!("{own}[backup]\nto = 'file:///share{share}'\n");
            let applied = Edition { revision: 2, time: 9, text, ..Edition::default() };
            let edited = with_store_of(own, &Config::parse(own).unwrap(), &applied).unwrap();
            assert!(!edited.text.contains("backup") && edited.rank() < applied.rank());
        }
    }

    #[test]
    fn a_provisional_edition_is_the_last_only_if_it_follows_the_latest_in_time() {
        let last = |all: &[Stamp]| last_applied(all.iter().copied());
        assert_eq!(last(&[(2, 0)]), Some((2, 0)));
        assert_eq!(last(&[(2, 10), (3, 0)]), Some((3, 0)));
        assert_eq!(last(&[(2, 10), (3, 0), (3, 20)]), Some((3, 20)));
        assert_eq!(last(&[(2, 10), (3, 20), (4, 0), (2, 30)]), Some((2, 30)));
    }
}
