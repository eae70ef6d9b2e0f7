//! The file with a shard's [`KeptVerdicts`]. It is written as the shard's folder is set aside, and deleted once a replica
//! that has started from that folder has logged them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use cluster::{Config, ShardId, SlotSet};
use replica::{Claims, Doubts, KeptVerdicts, Replica, SavedHolds};
use store::{Changes, RealDisk};
use tracing::warn;

use super::recover::salvage_on;
use super::running::Running;
use crate::small_file::{Found, SmallFile};
use crate::storage::DataFolder;

pub(super) const FILE: SmallFile<KeptVerdicts> = SmallFile::named("verdicts");

/// The verdicts for some `named` shards, which go back in time together, from what the others have told.
pub(super) fn of_answers(
    config: &Config,
    named: &[ShardId],
    claims: &BTreeMap<ShardId, Claims>,
    holds: BTreeMap<ShardId, SavedHolds>,
) -> KeptVerdicts {
    let map = replica::merged_map(claims);
    let is_known = |it| {
        named.contains(&it)
            || holds.contains_key(&it)
            || !claims.is_empty() && map.can_spare(it, config.founding_shards())
    };
    let heard = holds.keys().map(|it| claims[it].owned.clone());
    let heard = heard.fold(map.slots_where(|it| named.contains(&it)), |all, it| all.union(&it));
    let unheard = match config.shard_ids().all(is_known) {
        true => SlotSet::default(),
        false => SlotSet::all().difference(&heard),
    };
    KeptVerdicts::new(holds.into_values().collect(), unheard)
}

/// The same for a command that has not asked them yet, and goes on whether or not they answer.
pub(super) fn ask(config: &Config, name: &str, named: &[ShardId]) -> KeptVerdicts {
    let others = Vec::from_iter(config.shard_ids().filter(|it| !named.contains(it)));
    let told = Running::find(config, name, &others).and_then(|it| it.claims_and_holds());
    let (claims, holds) = told.unwrap_or_default();
    of_answers(config, named, &claims, holds)
}

/// Those of a shard that nobody could be asked about.
pub(super) fn unknown() -> KeptVerdicts {
    KeptVerdicts::new(Vec::new(), SlotSet::all())
}

/// Adds them to any that the shard's folder has.
pub(super) fn keep(changes: &mut Changes, folder: &Path, new: KeptVerdicts) -> Result<()> {
    let mut all = match FILE.read(folder)? {
        Found::Absent => KeptVerdicts::default(),
        Found::Sound(earlier) => earlier,
        Found::Damaged(_) => unknown(),
    };
    all.add(new);
    FILE.write_with(changes, folder, &all);
    Ok(())
}

/// What may be torn once the files of `shard` at `path` are back. `is_whole` says that all shards go back with it.
pub(super) fn doubts(
    folder: &DataFolder,
    shard: ShardId,
    path: &Path,
    is_whole: bool,
) -> Result<Doubts> {
    let kept = match FILE.read(path)? {
        Found::Sound(kept) => kept,
        Found::Absent if is_whole => return Ok(Doubts::default()),
        // Release 0.2 keeps none.
        Found::Absent | Found::Damaged(_) => unknown(),
    };
    if folder.config().shard_count() == 1 {
        return Ok(Doubts::default());
    }
    // A replica whose files cannot be read, or have no keys, goes by its peers.
    let found = salvage_on(folder, shard, RealDisk::new(path)?);
    Ok(found.map(|it| kept.doubts(&it.0.snapshot.tables)).unwrap_or_default())
}

/// The file of a running replica.
pub(crate) struct InUse(PathBuf);

impl InUse {
    /// Gives the replica any verdicts in its folder.
    pub fn open(folder: PathBuf, replica: &mut Replica) -> Result<Option<InUse>> {
        match FILE.read(&folder)? {
            Found::Absent => return Ok(None),
            Found::Sound(kept) => replica.go_by(&kept),
            Found::Damaged(why) => warn!("{why:#}, so requests across shards may be torn"),
        }
        Ok(Some(InUse(folder)))
    }

    pub fn remove(self) -> Result<()> {
        FILE.remove(&self.0)
    }
}
