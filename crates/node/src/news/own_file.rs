//! A machine's own cluster file, and the news that it has saved. Together they give the file in force.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cluster::{Config, Contact, Edition, Joined, News, Spare};
use prost::Message;
use store::{Changes, Folder, FolderError};
use tracing::warn;

use super::addresses::Addresses;
use crate::passwords::check_hashes;
use crate::small_file::{self, Found, SmallFile, decode, encode};

/// The names of the saved news in the data folder. Release 0.2 writes only the first, so the second may be older.
pub(crate) const SAVED: [&str; 2] = ["news", "news.copy"];
const NEWS: SmallFile<Saved> = SmallFile::named(SAVED[0]);
const COPY: SmallFile<Saved> = SmallFile::named(SAVED[1]);
/// A copy of [`News::restored_seats`], which release 0.2.0 leaves out whenever it saves the news.
const RESTORED_SEATS: SmallFile<News> = SmallFile::named("restored-seats");
/// An empty file. The news has been lost, and what has been saved since may be that of a machine which is behind.
const UNSURE: &str = "unsure-of-users";
const JOINED: &str = "joined";

#[derive(Clone)]
pub struct OwnFile {
    pub path: PathBuf,
    pub text: String,
    pub config: Config,
    /// If the machine has joined with a token, its cluster file does not list it. A file beside that does.
    pub joined: Option<Joined>,
    pub addresses: Addresses,
}

#[derive(Message)]
struct Saved {
    #[prost(string, tag = "1")]
    cluster: String,
    #[prost(message, required, tag = "2")]
    news: News,
}

/// What the machine of this name would start with, if no other answered. It only reads files.
pub fn last_in_force(path: &Path, name: &str) -> Result<Config> {
    let own = OwnFile::read(path)?;
    Ok(own.in_force(Some(name), &own.read_news(name)?)?.1)
}

/// The latest applied file that can be read in any of the data folders which `text` would name at `path`.
pub fn last_applied(path: &Path, text: String) -> Option<Edition> {
    let own = OwnFile::with_text(path, text).ok()?;
    let mut all = News::default();
    for machine in own.config.contacts() {
        all.merge(&own.read_saved(&machine.name).unwrap_or_default());
    }
    all.file
}

/// The file in force as an edition, if it has been revised on the hosts and the news has none as late.
pub(super) fn unapplied_edition(text: &str, config: &Config, news: &News) -> Option<Edition> {
    let is_revised = config.edition.is_some() || config.revision > 1;
    let is_later = news.file.as_ref().is_none_or(|it| it.revision < config.revision);
    // Every holder must give it the same time. This is the earliest that is not provisional.
    (is_revised && is_later).then(|| Edition {
        revision: config.revision,
        time: 1,
        text: text.into(),
        ..Edition::default()
    })
}

/// Whether the machine's data folder would show it if it had taken a seat.
pub fn knows_own_seat(config: &Config, name: &str) -> bool {
    config.listed(name).is_some_and(|it| has_saved_news(it.1))
}

pub(crate) fn has_saved_news(folder: &Path) -> bool {
    NEWS.path(folder).exists()
}

/// The file is written before its copy, so one that has only a copy left counts as damaged.
fn read_first(folder: &Path) -> Result<Found<Saved>> {
    Ok(match NEWS.read(folder)? {
        Found::Absent if COPY.path(folder).exists() => {
            Found::Damaged(anyhow::anyhow!("{} is missing", NEWS.path(folder).display()))
        }
        found => found,
    })
}

impl OwnFile {
    /// Refuses a file that every node would refuse.
    pub fn read(path: &Path) -> Result<OwnFile> {
        OwnFile::with_text(path, Config::read(path)?)
    }

    pub fn with_text(path: &Path, text: String) -> Result<OwnFile> {
        let mut config = Config::parse_at(&text, path)?;
        check_hashes(&config.users)?;
        let beside = path.with_extension(JOINED);
        let joined = beside.exists().then(|| decode::<Joined>(&fs::read(&beside)?));
        let joined =
            joined.transpose().with_context(|| format!("cannot read {}", beside.display()))?;
        if let Some(it) = joined.as_ref().filter(|it| config.listed(&it.node.name).is_none()) {
            config.spares.push(Spare::new(it.node.clone(), path.with_file_name("data")));
        }
        let addresses = Addresses::beside(path, &config);
        Ok(OwnFile { path: path.into(), text, config, joined, addresses })
    }

    /// The machines that this one may call besides those that it `knows`. One that its file lists needs none, since
    /// all others have its address.
    pub fn leads(&self, knows: &Config) -> Vec<Contact> {
        self.joined.as_ref().map(|_| self.addresses.beyond(knows)).unwrap_or_default()
    }

    pub fn save_joined(path: &Path, joined: &Joined) -> Result<()> {
        small_file::write_bytes(&path.with_extension(JOINED), &encode(joined))
    }

    /// The text of the file in force, and its settings with the present holders. A subcommand has no `name`.
    pub fn in_force<'a>(&'a self, name: Option<&str>, news: &'a News) -> Result<(&'a str, Config)> {
        let (mut text, mut config) = (&self.text, self.config.clone());
        if let Some(file) = news.file.as_ref().filter(|it| it.revision >= self.config.revision) {
            let applied = self.adapt(name, &file.text).with_context(|| {
                format!("revision {} is in force, and this program cannot read it", file.revision)
            })?;
            if !self.config.is_based_on(&applied) {
                (text, config) = (&file.text, applied);
            }
        }
        // A holder must find its data, even if the file was changed as it took its seat.
        if news.holders.iter().any(|it| Some(&*it.node.name) == name) {
            self.keep_spare(name, &mut config);
        }
        config.take_in(news);
        Ok((text, config))
    }

    /// Reads a file that has come from elsewhere. All that says where and who this machine is stays its own.
    pub fn adapt(&self, name: Option<&str>, text: &str) -> Result<Config> {
        let mut config = Config::parse_at(text, &self.path.with_file_name("(applied)"))?;
        check_hashes(&config.users)?;
        config.keep_paths_of(&self.config);
        self.keep_spare(self.joined.as_ref().map(|it| &*it.node.name), &mut config);
        // With another generation, a table of this name is that of a machine which replaces this one.
        for (table, own) in config.nodes.iter_mut().zip(&self.config.nodes) {
            if Some(&*own.name) == name && table.generation != own.generation {
                *table = cluster::Node { shards: table.shards.clone(), ..own.clone() };
            }
        }
        Ok(config)
    }

    fn keep_spare(&self, name: Option<&str>, config: &mut Config) {
        let own = self.config.spares.iter().find(|it| Some(&*it.name) == name);
        config.spares.extend(own.filter(|it| config.listed(&it.name).is_none()).cloned());
    }

    pub fn read_news(&self, name: &str) -> Result<News> {
        let joined = self.joined.iter().map(|it| (it.node.name.clone(), it.clone())).collect();
        let mut news = News { joined, ..News::default() };
        news.merge(&self.read_saved(name)?);
        Ok(news)
    }

    /// Reads a copy of the file that [`OwnFile::save_news`] wrote.
    pub fn decode_news(bytes: Vec<u8>) -> Result<News> {
        Ok(decode::<Saved>(&bytes)?.news)
    }

    /// A damaged file gives way to its copy, or counts as none. See [`OwnFile::is_unsure`].
    fn read_saved(&self, name: &str) -> Result<News> {
        let folder = self.data_folder(name)?;
        Folder::finish_changes(folder).with_context(|| {
            format!("cannot finish the restore or the undo that was begun in {}", folder.display())
        })?;
        let mut saved = read_first(folder)?;
        if let Found::Damaged(why) = &saved {
            warn!("{why:#}");
            saved = COPY.read(folder)?;
        }
        let Found::Sound(Saved { cluster: found, mut news }) = saved else {
            return Ok(News::default());
        };
        if found != self.config.cluster {
            let error = FolderError::OtherCluster { found, wanted: self.config.cluster.clone() };
            return Err(error).context(format!("cannot use the data folder {}", folder.display()));
        }
        if news.restored_seats.is_empty()
            && let Found::Sound(copy) = RESTORED_SEATS.read(folder)?
        {
            news.restored_seats = copy.restored_seats;
        }
        Ok(news)
    }

    /// Whether the node may have lost an applied file, and with it the removal of some user. If so, this stays true until
    /// [`OwnFile::end_doubt`]. It fails if the node has lost one, and has no peer to tell it.
    pub fn is_unsure(&self, name: &str) -> Result<bool> {
        let (folder, news) = (self.data_folder(name)?, self.read_news(name)?);
        let config = self.in_force(Some(name), &news).map_or(self.config.clone(), |it| it.1);
        let last = Folder::revision_at(folder, &config.cluster, name).unwrap_or(0);
        let is_damaged = matches!(read_first(folder)?, Found::Damaged(_));
        ensure!(
            !is_damaged || last <= config.revision || config.node_ids().count() > 1,
            "{} is damaged, and had revision {last} of the cluster file, with its users. Copy that \
             revision to {}",
            NEWS.path(folder).display(),
            self.path.display()
        );
        if is_damaged || last > config.revision {
            // A disk that refuses this takes no new news either.
            _ = small_file::write_bytes(&folder.join(UNSURE), &[]);
            return Ok(true);
        }
        Ok(folder.join(UNSURE).try_exists()?)
    }

    /// Call it once the news of enough peers has been saved.
    pub fn end_doubt(&self, name: &str) -> Result<()> {
        small_file::remove(&self.data_folder(name)?.join(UNSURE))
    }

    pub fn save_news(&self, name: &str, news: &News) -> Result<()> {
        let files = self.files_of(name, news)?;
        files.iter().try_for_each(|(path, bytes)| small_file::write_bytes(path, bytes))
    }

    pub fn save_news_with(&self, changes: &mut Changes, name: &str, news: &News) -> Result<()> {
        self.files_of(name, news)?
            .into_iter()
            .for_each(|(path, bytes)| changes.write(&path, bytes));
        Ok(())
    }

    /// In the order in which they must be written.
    fn files_of(&self, name: &str, news: &News) -> Result<Vec<(PathBuf, Vec<u8>)>> {
        let (folder, mut files) = (self.data_folder(name)?, Vec::new());
        if matches!(read_first(folder)?, Found::Damaged(_)) {
            files.push((folder.join(UNSURE), Vec::new()));
        }
        let saved = encode(&Saved { cluster: self.config.cluster.clone(), news: news.clone() });
        files.extend([(NEWS.path(folder), saved.clone()), (COPY.path(folder), saved)]);
        // It goes last, or a crash could leave it beside the holders that it has voided.
        if !news.restored_seats.is_empty() {
            let copy = News { restored_seats: news.restored_seats.clone(), ..News::default() };
            files.push((RESTORED_SEATS.path(folder), encode(&copy)));
        }
        Ok(files)
    }

    pub fn data_folder(&self, name: &str) -> Result<&Path> {
        Ok(self.config.listed(name).ok_or_else(|| cluster::Error::NoSuchNode(name.into()))?.1)
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Holder, NodeId};

    use super::*;

    #[test]
    fn news_that_is_missing_gives_way_to_its_copy() {
        let site = tempfile::tempdir().unwrap();
        let text = "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = '.'\nshards = [0]\n\
            client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
        let own = OwnFile::with_text(&site.path().join("cluster.toml"), text.into()).unwrap();
        let file = Edition {
            revision: 2,
            time: 5,
            text: format!("revision = 2\n{text}"),
            ..Edition::default()
        };
        own.save_news("a", &file.into()).unwrap();
        NEWS.remove(site.path()).unwrap();
        assert_eq!(own.read_news("a").unwrap().file.map(|it| it.revision), Some(2));
    }

    #[test]
    fn an_appointment_under_release_0_2_still_follows_the_last_restore() {
        let site = tempfile::tempdir().unwrap();
        let text = "cluster = 'c'\n[[node]]\nname = 'a'\nregion = 'eu'\ndata = '.'\nshards = [0]\n\
            client = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n";
        let own = OwnFile::with_text(&site.path().join("cluster.toml"), text.into()).unwrap();
        let restored = News { restored_seats: [(0, 50)].into(), ..News::default() };
        own.save_news("a", &restored).unwrap();
        let holder = Holder::new(NodeId(0), 1, own.config.contacts().remove(0));
        let news = News { holders: (&holder).into(), ..News::default() };
        NEWS.write(site.path(), &Saved { cluster: "c".into(), news }).unwrap();
        let mut read = own.read_news("a").unwrap();
        read.merge(&restored);
        assert_eq!(read.holders.get(NodeId(0)), Some(&holder));
    }
}
