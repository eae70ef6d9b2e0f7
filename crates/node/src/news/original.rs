//! A copy of the host's cluster file as the node first saw its revision. By it a cluster's first `apply` tells an edit on
//! the hosts from the operator's own change.

use std::fs;
use std::path::Path;

use cluster::Config;
use tracing::warn;

use super::OwnFile;
use crate::small_file::write_bytes;

/// Its name in the data folder.
const NAME: &str = "original";

/// Absent unless the node runs on an edit that is still in its file. The operator may be applying that very file.
pub fn of_edited(folder: &Path, own: &OwnFile) -> Option<String> {
    let is_current = Config::read(&own.path).is_ok_and(|it| it == own.text);
    read(folder).filter(|it| is_current && *it != own.text)
}

fn read(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(NAME)).ok()
}

/// A node runs without the copy, so a failure is only logged.
pub fn keep(folder: &Path, own: &OwnFile) {
    let kept = read(folder).and_then(|it| Config::parse(&it).ok());
    if kept.is_none_or(|it| it.revision != own.config.revision)
        && let Err(why) = write_bytes(&folder.join(NAME), own.text.as_bytes())
    {
        warn!("{why:#}");
    }
}
