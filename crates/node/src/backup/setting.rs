//! What backups and archives keep beside the data: the applied cluster file, who held each seat, and which store was in use.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use archive::Machines;
use bucket::Bucket;
use cluster::{Config, Holder, Holders, News, StoreUrl};
use prost::Message;

use super::objects::Objects;
use super::{Source, applied_file};
use crate::transfer::message::{read, write};

/// A file in a backup.
const NAME: &str = "setting";
/// A folder in an archive, with an object for each machine that has been given a seat.
const HOLDERS: &str = "holders";

#[derive(Message)]
struct Setting {
    #[prost(string, tag = "1")]
    cluster: String,
    #[prost(string, optional, tag = "2")]
    store: Option<String>,
    #[prost(message, required, tag = "3")]
    holders: Holders,
    /// Release 0.2 leaves them out.
    #[prost(message, required, tag = "4")]
    machines: Machines,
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
    let setting = Setting {
        cluster: config.cluster.clone(),
        store,
        holders: config.holders(),
        machines: Machines::of(config),
    };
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

/// Puts the applied file and this machine's appointment in the archive.
pub(super) fn put(bucket: &Bucket, cluster: &str, news: &News, own: Option<&Holder>) -> Result<()> {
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

/// Who held each seat that had changed hands, as far as the source knows.
pub(super) fn holders(source: &Source, cluster: &str) -> Result<Holders> {
    let bucket = match source {
        Source::Folder(folder) => {
            let setting = Setting::read(folder).filter(|it| it.cluster == cluster);
            return Ok(setting.map(|it| it.holders).unwrap_or_default());
        }
        Source::Archive { access, .. } => access.open()?,
    };
    let mut all = Holders::default();
    // The address may end with the cluster's name.
    for (name, _) in [bucket.list(&format!("{cluster}/{HOLDERS}"))?, bucket.list(HOLDERS)?].concat()
    {
        all.insert(
            &read(&mut &bucket.get(&name)?[..]).with_context(|| format!("cannot read {name}"))?,
        );
    }
    Ok(all)
}

/// The machines of the source's cluster, if it has this name and has recorded them.
pub(super) fn machines(source: &Source, cluster: &str) -> Result<Machines> {
    let store = match source {
        Source::Folder(folder) => {
            let setting = Setting::read(folder).filter(|it| it.cluster == cluster);
            return Ok(setting.map(|it| it.machines).unwrap_or_default());
        }
        Source::Archive { access, .. } => Objects(access.open()?.into()),
    };
    let mut all = Machines::read(&store, cluster).map_err(anyhow::Error::msg)?;
    // The address may end with the cluster's name.
    all.add(Machines::read(&store, "").map_err(anyhow::Error::msg)?);
    Ok(all)
}

/// Whether the source's cluster archived to this address.
pub(super) fn has_used(source: &Source, cluster: &str, address: &str) -> bool {
    match source {
        Source::Folder(folder) => {
            Setting::read(folder).and_then(|it| it.store).is_some_and(|it| it == address)
        }
        Source::Archive { access, .. } => {
            let own_folder = format!("{}/{cluster}", address.trim_end_matches('/'));
            [address, &own_folder].contains(&&*access.url.to_string())
        }
    }
}

/// Whether the restored cluster is the first of its name in its `file://` store, and so needs a folder there. Otherwise
/// a missing folder means that the share is not mounted.
pub(super) fn is_new_to_store(config: &Config, source: &Source) -> bool {
    let Some(url @ StoreUrl::Folder(store)) = &config.backup.to else { return false };
    match source {
        Source::Archive { .. } => true,
        Source::Folder(folder) => match Setting::read(folder) {
            Some(it) => it.cluster != config.cluster || it.store != Some(url.to_string()),
            None => store.exists(),
        },
    }
}
