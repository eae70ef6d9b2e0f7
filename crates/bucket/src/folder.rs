//! Lists a folder of the file system. `object_store` would leave out, with no error, each file on which `stat` fails.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result};

use crate::Level;

/// What lies directly in `folder`, by names that begin at `root`. Only what is known to be gone is left out.
pub fn list(root: &Path, folder: &str) -> Result<Level> {
    let (path, mut level) = (root.join(folder), Level::default());
    let cannot_read = |path: &Path| format!("cannot read {}", path.display());
    let entries = unless_gone(fs::read_dir(&path)).with_context(|| cannot_read(&path))?;
    for entry in entries.into_iter().flatten() {
        let entry = entry.with_context(|| cannot_read(&path))?;
        let Ok(own) = entry.file_name().into_string() else { continue };
        let (name, path) = (Path::new(folder).join(&own).display().to_string(), entry.path());
        // A folder that cannot be entered must not hide its neighbours.
        if entry.file_type().is_ok_and(|it| it.is_dir()) {
            level.folders.push(name);
        } else if !is_draft(&own) {
            match unless_gone(fs::metadata(&path)).with_context(|| cannot_read(&path))? {
                Some(found) if found.is_dir() => level.folders.push(name),
                Some(found) => level.objects.push((name, found.len())),
                None => {}
            }
        }
    }
    Ok(level)
}

/// Every object under `folder`, at any depth.
pub fn list_deep(root: &Path, folder: &str) -> Result<Vec<(String, u64)>> {
    let Level { mut objects, folders } = list(root, folder)?;
    for folder in folders {
        objects.extend(list_deep(root, &folder)?);
    }
    Ok(objects)
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// `object_store` writes an object as `NAME#NUMBER`, and then renames it.
fn is_draft(name: &str) -> bool {
    name.split_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}
