//! What backups and archives keep beside the data: the applied cluster file, who held each seat, and which store was in use.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use archive::Machines;
use bucket::Bucket;
use cluster::{Config, Edition, Holder, Holders, News, StoreUrl};
use prost::Message;

use super::folder::{Companions, read_headers};
use super::objects::Objects;
use super::{Archive, Source, applied_file};
use crate::small_file::{SmallFile, encode};
use crate::transfer::message::read;

/// Two files in a backup.
const SETTING: SmallFile<Setting> = SmallFile::named("setting");
pub(super) const APPLIED: SmallFile<Edition> = SmallFile::named(applied_file::NAME);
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
    /// Release 0.2.0 writes none, and only a spare needs it.
    fn read(backup: &Path) -> Option<Setting> {
        SETTING.read(backup).ok()?.undamaged().ok()?
    }
}

/// Begins a backup in `folder` with all this.
pub(super) fn save(config: &Config, news: &News, folder: &Path) -> Result<Companions> {
    let store = config.backup.to.as_ref().map(ToString::to_string);
    let setting = Setting {
        cluster: config.cluster.clone(),
        store,
        holders: config.holders(),
        machines: Machines::of(config),
    };
    SETTING.write(folder, &setting)?;
    news.file.iter().try_for_each(|it| APPLIED.write(folder, it))?;
    Ok(Companions { cluster: setting.cluster, applied: news.file.as_ref().map(|it| it.revision) })
}

/// Fails if the source is a backup that was made with a later applied file than the `known` revision.
pub(super) fn check_has_applied(source: &Source, cluster: &str, known: u32) -> Result<()> {
    let Source::Folder(folder) = source else { return Ok(()) };
    // Whoever needs the headers says why they cannot be read.
    let listed =
        read_headers(folder).unwrap_or_default().into_values().filter_map(|it| it.companions);
    let needed = listed.filter(|it| it.cluster == cluster).filter_map(|it| it.applied).max();
    let needed = needed.unwrap_or(0);
    ensure!(
        needed <= known,
        "{source} was saved with revision {needed} of the cluster file, which has the users, but has \
         no sound file `applied` with that. Copy that file there, or that revision to this host"
    );
    Ok(())
}

/// Puts the applied file and this machine's appointment in the archive.
pub(super) fn put(bucket: &Bucket, cluster: &str, news: &News, own: Option<&Holder>) -> Result<()> {
    let file = news.file.iter().map(|it| (applied_file::object_name(it), encode(it)));
    let holder = own.map(|it| (holder_object(it), encode(it)));
    file.chain(holder)
        .try_for_each(|(name, bytes)| bucket.put(&format!("{cluster}/{name}"), bytes.into()))
}

/// Whether the archive still has all that [`put`] would put there.
pub(super) fn has(
    bucket: &Bucket,
    cluster: &str,
    file: Option<&Edition>,
    own: Option<&Holder>,
) -> Result<bool> {
    let file = file.map(|it| (applied_file::NAME, applied_file::object_name(it)));
    let holder = own.map(|it| (HOLDERS, holder_object(it)));
    for (folder, name) in file.into_iter().chain(holder) {
        let name = format!("{cluster}/{name}");
        if !bucket.list(&format!("{cluster}/{folder}"))?.iter().any(|it| it.0 == name) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn holder_object(holder: &Holder) -> String {
    format!("{HOLDERS}/{}", holder.node.name)
}

/// The seat that the source says this machine was given. With every node stopped, nothing else can tell one that has lost
/// its folder. If another knows better, it starts as a spare and deletes the data. It fails unless the source can tell.
pub fn former_seat(source: &Source, cluster: &str, name: &str) -> Result<Option<Holder>> {
    match source {
        Source::Folder(folder) if SETTING.read(folder)?.undamaged()?.is_none() => {
            let headers = read_headers(folder).with_context(|| format!("cannot read {source}"))?;
            let is_listed = headers.values().any(|it| it.companions.is_some());
            ensure!(!is_listed, "{source} lacks its file `setting`");
        }
        Source::Folder(_) => {}
        Source::Archive { access, .. } => _ = Archive::open(access)?.catalog(Some(cluster))?,
    }
    Ok(holders(source, cluster)?.iter().find(|it| it.node.name == name).cloned())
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
