//! The cluster's folder in a `file://` store: which of the operator's steps create it, and how a node opens it.
//!
//! A node that finds the folder missing never creates it, since its share may be away. [`archive::Signer`] keeps
//! uploads out of one that a step has created on a bare mount point.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use archive::{Identity, Signer};
use bucket::Access;
use cluster::{Config, StoreUrl};
use tracing::warn;

use super::objects::Objects;

/// A file in the data folder, with the `backup.to` of the host's cluster file as the node last read that.
const LAST_STORE: &str = "last-store";
const SIGNING_TAKES: Duration = Duration::from_secs(3);
const SIGNING_INTERVAL: Duration = Duration::from_millis(100);

/// Absent unless the store is a folder.
pub(super) fn folder_of(config: &Config) -> Option<PathBuf> {
    let Some(StoreUrl::Folder(store)) = &config.backup.to else { return None };
    Some(store.join(&config.cluster))
}

/// The folder is private, even where its parent is not.
pub fn create_archive_folder(config: &Config) -> Result<()> {
    let Some(folder) = folder_of(config) else { return Ok(()) };
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
    made.with_context(|| format!("cannot create {}", folder.display()))
}

/// Creates the folder if the operator has just written another store into the host's `own` file, and that is in force.
pub(crate) fn follow_host_file(data: &Path, own: &Config, in_force: &Config) {
    let store = own.backup.address();
    let last = fs::read_to_string(data.join(LAST_STORE)).ok();
    if last.as_ref() == Some(&store) {
        return;
    }
    let follow = || {
        if last.is_some() && own.backup.to == in_force.backup.to {
            create_archive_folder(own)?;
        }
        crate::small_file::write_bytes(&data.join(LAST_STORE), store.as_bytes())
    };
    // A node runs without its store, and `status` says what is wrong with that.
    follow().unwrap_or_else(|why| warn!("cannot prepare the archive: {why:#}"));
}

/// Opens a store for uploads. An S3 address means the same on every host, and so needs no identity.
///
/// It waits up to `patience` for other hosts to sign a new folder, and so does each request for a store that throttles.
pub(super) fn open(
    access: &Access,
    signer: &Signer,
    patience: Duration,
) -> Result<(Objects, Option<Identity>)> {
    let StoreUrl::Folder(store) = &access.url else {
        return Ok((Objects(access.open()?.with_patience(patience).into()), None));
    };
    let (unproved, began) = (Objects(access.open_for(&signer.cluster)?.into()), Instant::now());
    loop {
        if let Some(identity) =
            signer.identify(&unproved, rand::random()).map_err(|it| anyhow!(it))?
        {
            let object = identity.objects().next().expect("an identity has an object");
            return Ok((Objects(access.open_for(object)?.into()), Some(identity)));
        }
        ensure!(
            began.elapsed() < patience.min(SIGNING_TAKES),
            "too few other hosts have found {}, so it may be on this host's own disk. Mount its share on every host",
            store.join(&signer.cluster).display()
        );
        thread::sleep(SIGNING_INTERVAL);
    }
}
