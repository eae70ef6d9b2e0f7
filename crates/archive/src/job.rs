//! One upload, from beginning to end.

use std::sync::Arc;

use replica::tape::{Segment, Still, last_multiple};

use crate::progress::{Progress, Stretch};
use crate::seal::Folder;
use crate::snapshot::{self, Base, Manifest, all_slots};
use crate::{Catalog, Error, Result, Settings, Store, log, prune};

/// A restore reads at most this many snapshots. The next increment builds on the full one again.
const CHAIN_MAX: usize = 32;

pub struct Job {
    pub(crate) settings: Arc<Settings>,
    pub(crate) work: Work,
}

pub(crate) enum Work {
    Log(Vec<Arc<Segment>>),
    Snapshot(Box<Still>),
}

/// For [`crate::Archiver::handle_outcome`].
pub struct Outcome {
    pub is_snapshot: bool,
    pub result: Result<Written>,
}

#[derive(Default)]
pub struct Written {
    pub bytes: u64,
    pub is_full: bool,
    /// Why old objects could not be deleted after it.
    pub unpruned: Option<Error>,
    pub(crate) progress: Progress,
}

impl Job {
    pub fn is_snapshot(&self) -> bool {
        matches!(self.work, Work::Snapshot(_))
    }

    /// `attempt` must be random. `goes_on` is told the size of each part of a snapshot, and may wait or give up.
    pub fn run(
        self,
        store: &dyn Store,
        attempt: u32,
        goes_on: impl FnMut(usize) -> bool,
    ) -> Outcome {
        let (is_snapshot, settings) = (self.is_snapshot(), &self.settings);
        let folder = Folder { store, path: &settings.cluster };
        let result = match self.work {
            Work::Log(segments) => log::write(folder, settings.shard, &segments).map(|bytes| {
                let log =
                    segments.iter().map(|it| Stretch { after: it.after, through: it.through });
                let progress = Progress { log: log.collect(), ..Progress::default() };
                Written { bytes, progress, ..Written::default() }
            }),
            Work::Snapshot(still) => write_snapshot(folder, settings, *still, attempt, goes_on),
        };
        Outcome { is_snapshot, result }
    }

    /// For when the store cannot even be opened.
    pub fn fail(self, why: String) -> Outcome {
        Outcome { is_snapshot: self.is_snapshot(), result: Err(Error::Store(why)) }
    }
}

fn write_snapshot(
    folder: Folder,
    settings: &Settings,
    still: Still,
    attempt: u32,
    mut goes_on: impl FnMut(usize) -> bool,
) -> Result<Written> {
    let (time, base) = (still.time, choose_base(folder, settings, &still)?);
    let pace = |bytes| goes_on(bytes).then_some(()).ok_or(Error::Cancelled);
    let id = (settings.shard, attempt);
    Ok(Written {
        bytes: snapshot::write(folder, id, still, base.unwrap_or_default(), pace)?,
        is_full: base.is_none(),
        unpruned: prune::run(folder.store, settings, time).err(),
        progress: Progress { snapshot: time, ..Progress::default() },
    })
}

/// Absent if the snapshot is to be a full one. This goes by what the store has now, so an archive that has lost
/// objects mends itself.
fn choose_base(folder: Folder, settings: &Settings, still: &Still) -> Result<Option<Base>> {
    let catalog = Catalog::of_shard(folder.store, folder.path, settings.shard)?;
    let timeline = catalog.timelines.get(&(settings.shard, still.context.timeline));
    let mut chain = timeline.map(|it| it.chain(still.time.previous())).unwrap_or_default();
    if chain.len() >= CHAIN_MAX {
        chain.truncate(1);
    }
    let (Some(full), Some(base)) = (chain.first(), chain.last()) else { return Ok(None) };
    let keyspace = &still.snapshot.keyspace;
    let changed = all_slots().filter(|&slot| keyspace.slot_changed(slot) > base.time());
    let changed = changed.map(|slot| keyspace.clone_slot(slot).bytes_since(base.time()));
    if full.time() < last_multiple(still.time, settings.backup.full_every)
        || chain[1..].iter().map(|it| it.bytes).sum::<u64>() > full.bytes
        || changed.sum::<usize>() > keyspace.used_bytes() / 2
    {
        return Ok(None);
    }
    match folder.get::<Manifest>(base.manifest()) {
        Ok(Manifest { level, removals_floor, .. }) => {
            let is_alike = level == still.snapshot.tables.levels.in_force().0;
            Ok(is_alike.then_some(Base { time: base.time(), removals_floor }))
        }
        Err(Error::Damaged { .. } | Error::LaterRelease(_)) => Ok(None),
        Err(other) => Err(other),
    }
}
