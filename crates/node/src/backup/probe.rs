//! Tries a store before a cluster file that names it is applied.

use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, ensure};
use bucket::Access;
use cluster::StoreUrl;

use crate::http::SURVEY_TIMEOUT;

/// Fails if the store refuses a write. One that is slow to answer passes, since `waybill apply` does not wait for long.
pub(crate) fn try_store(access: Access, cluster: &str, node: &str) -> Result<()> {
    let (url, object) = (access.url.clone(), format!("{cluster}/probe-{node}"));
    let (tell, outcome) = mpsc::channel();
    thread::Builder::new()
        .name("probe".into())
        .spawn(move || drop(tell.send(write(&access, object))))?;
    let outcome = outcome.recv_timeout(SURVEY_TIMEOUT / 2).unwrap_or(Ok(()));
    outcome.with_context(|| format!("the archive at {url} cannot be written"))
}

fn write(access: &Access, object: String) -> Result<()> {
    // Nothing is made in a folder, or its share would later pass for mounted.
    if let StoreUrl::Folder(path) = &access.url {
        let path = path.join(object);
        let nearest = path.ancestors().find(|it| it.exists()).unwrap_or(".".as_ref());
        ensure!(nearest.is_dir(), "{} is not a folder", nearest.display());
        let allowed = rustix::fs::access(nearest, rustix::fs::Access::WRITE_OK);
        return allowed.with_context(|| nearest.display().to_string());
    }
    let bucket = access.open()?;
    bucket.put(&object, Default::default())?;
    // A bucket may forbid deletions.
    _ = bucket.delete(&[object]);
    Ok(())
}
