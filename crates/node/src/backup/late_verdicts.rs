//! The file by which `restore --shard` has the node's other shards, which have stopped with it, add to its [verdicts](super::verdicts) later.

use std::path::{Path, PathBuf};

use anyhow::Result;
use cluster::ShardId;
use prost::Message;
use replica::{CopiedVerdicts, Replica};
use store::Changes;
use tracing::{info, warn};
use wire::OwnerMap;

use super::verdicts;
use crate::small_file::{Found, SmallFile};

const FILE: SmallFile<Owed> = SmallFile::named("owed-verdicts");

#[derive(Message)]
struct Owed {
    #[prost(message, required, tag = "1")]
    known: OwnerMap,
    #[prost(message, repeated, tag = "2")]
    to: Vec<SetAside>,
}

#[derive(Clone, Message)]
pub(super) struct SetAside {
    #[prost(uint64, tag = "1")]
    pub shard: u64,
    /// The name of its folder.
    #[prost(string, tag = "2")]
    pub name: String,
    /// That folder is to get the copy. It is not if it lacks verdicts for another reason too.
    #[prost(bool, tag = "3")]
    pub is_owed: bool,
}

/// `known` is the map of the stopped shard in this `folder`, and is absent if the shard has answered or cannot be read.
pub(super) fn owe(
    changes: &mut Changes,
    folder: &Path,
    known: Option<&OwnerMap>,
    set_aside: &[SetAside],
) -> Result<()> {
    // The node may have had other shards restored since it stopped.
    let mut to = match FILE.read(folder)? {
        Found::Sound(earlier) if known == Some(&earlier.known) => earlier.to,
        _ => Vec::new(),
    };
    to.retain(|it| set_aside.iter().all(|new| new.name != it.name));
    to.extend(set_aside.iter().filter(|it| it.is_owed).cloned());
    match known.filter(|_| !to.is_empty()) {
        Some(known) => FILE.write_with(changes, folder, &Owed { known: known.clone(), to }),
        None if FILE.path(folder).exists() => changes.remove(&FILE.path(folder)),
        None => {}
    }
    Ok(())
}

/// The file of a running replica.
pub(crate) struct Owing {
    folder: PathBuf,
    to: Vec<SetAside>,
}

impl Owing {
    /// If the file is damaged, an undo names the keys that may be torn.
    pub fn open(folder: PathBuf, replica: &mut Replica) -> Result<Option<Owing>> {
        let Found::Sound(Owed { known, to }) = FILE.read(&folder)? else { return Ok(None) };
        replica.copy_verdicts_at_start(
            to.iter().map(|it| ShardId(it.shard as usize)).collect(),
            known,
        );
        Ok(Some(Owing { folder, to }))
    }

    pub fn settle(self, copied: CopiedVerdicts) {
        if let Err(problem) = self.hand_over(copied).and_then(|()| FILE.remove(&self.folder)) {
            warn!("the undo of a restore may tear requests across shards: {problem:#}");
        }
    }

    fn hand_over(&self, copied: CopiedVerdicts) -> Result<()> {
        let CopiedVerdicts::Made(copy) = copied else { return Ok(()) };
        for path in self.to.iter().map(|it| self.folder.with_file_name(&it.name)) {
            if let Found::Sound(mut kept) = verdicts::FILE.read(&path)? {
                kept.add_late(copy.0.clone(), &copy.1);
                verdicts::FILE.write(&path, &kept)?;
                info!("kept a stopped shard's verdicts in {}", path.display());
            }
        }
        Ok(())
    }
}
