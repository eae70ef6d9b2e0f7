//! What backups and archives keep beside the data: the applied cluster file, who held each seat, and which store was in use.

use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use bucket::Access;
use cluster::{Config, Holder, Holders, News, StoreUrl};
use prost::Message;
use tracing::debug;

use super::{Saved, Source, applied_file};
use crate::news::Desk;
use crate::transfer::message::{read, write};

/// A file in a backup.
const NAME: &str = "setting";
/// A folder in an archive, with an object for each machine that has been given a seat.
const HOLDERS: &str = "holders";
const INTERVAL: Duration = Duration::from_secs(2);

#[derive(Message)]
struct Setting {
    #[prost(string, tag = "1")]
    cluster: String,
    #[prost(string, optional, tag = "2")]
    store: Option<String>,
    #[prost(message, required, tag = "3")]
    holders: Holders,
}

impl Setting {
    /// Release 0.2.0 and `recover` write none.
    fn read(backup: &Path) -> Option<Setting> {
        read(&mut fs::File::open(backup.join(NAME)).ok()?).ok()
    }
}

fn frame(message: &impl Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes, message).expect("memory takes it");
    bytes
}

/// Adds all this to the backup in `folder`.
pub fn save_setting(config: &Config, news: &News, folder: &Path) -> Result<()> {
    let store = config.backup.to.as_ref().map(ToString::to_string);
    let setting = Setting { cluster: config.cluster.clone(), store, holders: config.holders() };
    save(folder, NAME, &setting)?;
    news.file.iter().try_for_each(|it| save(folder, applied_file::NAME, it))
}

fn save(folder: &Path, name: &str, message: &impl Message) -> Result<()> {
    let (copy, draft) = (folder.join(name), folder.join(name).with_extension("draft"));
    let save = || {
        let mut out = fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        out.write_all(&frame(message))?;
        out.sync_all()?;
        fs::rename(&draft, &copy)?;
        fs::File::open(folder)?.sync_all()
    };
    save().with_context(|| format!("cannot write {}", copy.display()))
}

/// From now on, each file that is applied goes to the archive, and so does this machine's appointment.
pub(crate) fn keep_archived(desk: Arc<Desk>) -> io::Result<()> {
    let run = move || {
        let mut archived = None;
        loop {
            let news = desk.news();
            let own = news.holders.iter().find(|it| it.node.name == desk.name());
            if news.file.is_some() || own.is_some() {
                let config = desk.config();
                let wanted =
                    Access::of(&config.backup).map(|it| (it, news.file_rank(), own.cloned()));
                if let Some((access, ..)) = wanted.as_ref().filter(|_| wanted != archived) {
                    match put(access, &config.cluster, &news, own) {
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

fn put(access: &Access, cluster: &str, news: &News, own: Option<&Holder>) -> Result<()> {
    let bucket = access.open_for(cluster, false)?;
    let file = news.file.iter().map(|it| (applied_file::object_name(it), frame(it)));
    let holder = own.map(|it| (format!("{HOLDERS}/{}", it.node.name), frame(it)));
    file.chain(holder)
        .try_for_each(|(name, bytes)| bucket.put(&format!("{cluster}/{name}"), bytes.into()))
}

/// The seat that the source says this machine was given. With every node stopped, nothing else can tell one that has lost
/// its folder. If it is wrong, the machine starts as a spare and deletes the data. A free spare needs no source at all.
pub fn former_seat(source: &Source, cluster: &str, name: &str) -> Option<Holder> {
    match source {
        Source::Folder(folder) => {
            let setting = Setting::read(folder).filter(|it| it.cluster == cluster)?;
            setting.holders.iter().find(|it| it.node.name == name).cloned()
        }
        Source::Archive { access, .. } => {
            let (bucket, object) = (access.open().ok()?, format!("{HOLDERS}/{name}"));
            // The address may end with the cluster's name.
            let bytes = bucket.get(&format!("{cluster}/{object}")).or_else(|_| bucket.get(&object));
            read(&mut &bytes.ok()?[..]).ok()
        }
    }
}

/// Whether a `file://` store should have the restored cluster's folder already, so that its share is not mounted if it
/// does not. Only where the source cannot tell does the store's own folder pass for a sign of the mount.
pub(super) fn expects_archive(config: &Config, source: &Source, saved: &Saved) -> bool {
    let Some(url @ StoreUrl::Folder(store)) = &config.backup.to else { return false };
    match source {
        // If it is the same store, then it is mounted now, but may not be at the start.
        Source::Archive { .. } => {
            store.join(&config.cluster).exists()
                || saved.other_cluster().is_none() && !store.exists()
        }
        Source::Folder(folder) => match Setting::read(folder) {
            Some(it) if it.cluster != config.cluster => false,
            Some(Setting { store: Some(used), .. }) => used == url.to_string(),
            _ => !store.exists(),
        },
    }
}
