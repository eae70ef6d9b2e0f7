//! One upload, from beginning to end.

use std::sync::Arc;

use cluster::ShardId;
use order::Time;
use replica::tape::{Still, last_multiple};

use crate::backlog::{Backlog, Batch};
use crate::legacy::Bequest;
use crate::name::{self, Name, Object};
use crate::progress::{Progress, Stretch};
use crate::seal::Folder;
use crate::snapshot::{self, Base, Manifest, all_slots};
use crate::{Catalog, Error, Result, Settings, Store, destination, log, prune};

/// A restore reads at most this many snapshots. The next increment builds on the full one again.
const CHAIN_MAX: usize = 32;

pub struct Job {
    pub(crate) settings: Arc<Settings>,
    pub(crate) backlog: Arc<Backlog>,
    pub(crate) work: Work,
    /// Present if a failure is to be followed by pruning, as of this time. The store may be full.
    pub(crate) prunes_at: Option<Time>,
}

pub(crate) enum Work {
    /// If `checks`, it also looks whether the store still has a snapshot for this log to build on.
    Log {
        batch: Batch,
        checks: bool,
    },
    Bequest(Bequest),
    Snapshot(Box<Still>),
    /// The objects of a snapshot in the spool, the manifest last.
    SpooledSnapshot(Vec<Name>),
    Spool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Log,
    Snapshot,
    /// It needs no store.
    Spool,
}

/// For [`crate::Archiver::handle_outcome`].
pub struct Outcome {
    pub kind: Kind,
    pub result: Result<Written>,
}

#[derive(Default)]
pub struct Written {
    pub bytes: u64,
    pub is_full: bool,
    /// Why old objects could not be deleted after it.
    pub unpruned: Option<Error>,
    pub(crate) progress: Progress,
    pub(crate) lacks_snapshot: bool,
}

impl Job {
    pub fn kind(&self) -> Kind {
        match self.work {
            Work::Log { .. } | Work::Bequest(_) => Kind::Log,
            Work::Snapshot(_) | Work::SpooledSnapshot(_) => Kind::Snapshot,
            Work::Spool => Kind::Spool,
        }
    }

    /// `attempt` must be random. `goes_on` is told the size of each part of a snapshot, and may wait or give up.
    pub fn run<'a>(
        self,
        open_store: impl FnOnce() -> std::result::Result<&'a dyn Store, String>,
        attempt: u32,
        goes_on: impl FnMut(usize) -> bool,
    ) -> Outcome {
        let (kind, settings) = (self.kind(), &*self.settings);
        let upload = |write: Box<dyn FnOnce(Folder) -> Result<Written> + '_>| {
            let store = open_store().map_err(Error::Store)?;
            let result = write(Folder { store, path: &settings.cluster });
            if let (Err(Error::Store(_)), Some(now)) = (&result, self.prunes_at) {
                // The upload's own failure is the one to report.
                let _ = prune::run(store, settings, now);
            }
            result
        };
        let result = match self.work {
            Work::Log { batch, checks } => {
                upload(Box::new(|it| write_log(it, settings, &self.backlog, batch, checks)))
            }
            Work::Bequest(bequest) => {
                upload(Box::new(|it| write_bequest(it, settings, &self.backlog, bequest)))
            }
            Work::Snapshot(still) => {
                upload(Box::new(|it| write_snapshot(it, settings, *still, attempt, goes_on)))
            }
            Work::SpooledSnapshot(names) => {
                upload(Box::new(|it| write_spooled(it, &self.backlog, &names, goes_on)))
            }
            Work::Spool => self.backlog.sync().map(|()| Written::default()).map_err(Error::Spool),
        };
        Outcome { kind, result }
    }
}

fn write_log(
    folder: Folder,
    settings: &Settings,
    backlog: &Backlog,
    batch: Batch,
    checks: bool,
) -> Result<Written> {
    let (span, object) = match batch {
        Batch::Segments(segments) => log::seal(settings.shard, &segments),
        Batch::Spooled(span) => (span, backlog.read(span.log(settings.shard))?),
    };
    let bytes = folder.put(span.log(settings.shard), object)?;
    let log = vec![Stretch { after: span.from, through: span.to }];
    // A listing that fails shows nothing, and the log has arrived all the same.
    let lacks_snapshot =
        checks && has_full_snapshot(folder, settings.shard, span.context.timeline) == Ok(false);
    let progress = Progress { log, ..Progress::default() };
    Ok(Written { bytes, progress, lacks_snapshot, ..Written::default() })
}

/// Whether this timeline has one with its manifest and all its parts. That mostly takes two listings of a page.
fn has_full_snapshot(
    folder: Folder,
    shard: ShardId,
    timeline: Time,
) -> std::result::Result<bool, String> {
    let timeline = name::timeline_within(folder.path, shard, timeline);
    for full in
        folder.store.folders(&timeline)?.iter().rev().filter(|it| name::is_of_full_snapshot(it))
    {
        let listed = folder.store.list(&format!("{timeline}/{full}"))?;
        let objects =
            Vec::from_iter(listed.iter().filter_map(|it| Some(Name::parse(&it.0)?.1.object)));
        let is_last = |it: &Object| matches!(*it, Object::Manifest { parts, .. } if objects.len() > parts as usize);
        if objects.iter().any(is_last) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn write_bequest(
    folder: Folder,
    settings: &Settings,
    backlog: &Backlog,
    bequest: Bequest,
) -> Result<Written> {
    let is_wanted = bequest.is_for(destination(&settings.backup));
    let put = |object| if is_wanted { folder.put(bequest.name, object) } else { Ok(0) };
    Ok(Written { bytes: backlog.hand_on(bequest, put)?, ..Written::default() })
}

/// Another try writes the same objects, so a failure leaves nothing to take back.
fn write_spooled(
    folder: Folder,
    backlog: &Backlog,
    names: &[Name],
    mut goes_on: impl FnMut(usize) -> bool,
) -> Result<Written> {
    let mut written = Written { is_full: true, ..Written::default() };
    for &name in names {
        let object = backlog.read(name)?;
        goes_on(object.len()).then_some(()).ok_or(Error::Cancelled)?;
        written.bytes += folder.put(name, object)?;
        written.progress.snapshot = name.object.time();
    }
    Ok(written)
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
    let mut sent = Vec::new();
    let put = |name, object| {
        sent.push(name);
        folder.put(name, object)
    };
    let written =
        snapshot::write((settings.shard, attempt), still, base.unwrap_or_default(), pace, put);
    // Nothing can show that a manifest which was sent has not arrived, so its parts stay.
    if written.is_err() && sent.iter().all(|it| matches!(it.object, Object::Part { .. })) {
        _ = folder.delete(sent.into_iter());
    }
    Ok(Written {
        bytes: written?,
        is_full: base.is_none(),
        unpruned: prune::run(folder.store, settings, time).err(),
        progress: Progress { snapshot: time, ..Progress::default() },
        lacks_snapshot: false,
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
