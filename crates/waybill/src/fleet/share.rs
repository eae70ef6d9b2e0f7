//! Before a file with a new `file://` store is applied, every host must find the same folder there.

use anyhow::{Result, bail};
use node::news::message::ArchiveFolder;

use super::{Roll, list};

/// The machine that is to create the cluster's folder, if none has found it. The others must then see that one's.
pub fn creator(roll: &Roll) -> Option<&String> {
    folders(roll).next().filter(|_| !folders(roll).any(|it| it.1.exists)).map(|it| it.0)
}

/// Fails unless all hosts have found one folder, or none has found any.
pub fn check_shared(roll: &Roll) -> Result<()> {
    let rank = |it: &(_, &ArchiveFolder)| (it.1.exists, !it.1.identity.is_empty());
    let Some((_, best)) = folders(roll).max_by_key(rank) else { return Ok(()) };
    let is_alike = |it: &ArchiveFolder| {
        it.exists == best.exists
            && (it.identity == best.identity
                || it.identity.iter().any(|it| best.identity.contains(it)))
    };
    let names = |alike: bool| {
        Vec::from_iter(folders(roll).filter(|it| is_alike(it.1) == alike).map(|it| it.0.clone()))
    };
    if names(false).is_empty() {
        return Ok(());
    }
    bail!(
        "the folder {} of {} cannot be found on {}. Mount the same share on every host. The file was \
         not applied",
        best.path,
        list(&names(true)),
        list(&names(false))
    )
}

fn folders(roll: &Roll) -> impl Iterator<Item = (&String, &ArchiveFolder)> {
    roll.conditions.iter().filter_map(|(name, it)| Some((name, it.archive_folder.as_ref()?)))
}
