//! Deletes the objects that no kept point needs.
//!
//! The kept points are every time within `keep_log`, and within `keep` each snapshot and each multiple of `every`. A shard
//! that has missed a multiple keeps the log that leads there, so the other shards' snapshots stay of use.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::Backup;
use order::Time;
use replica::tape::last_multiple;

use crate::catalog::{Catalog, Timeline};
use crate::name::{Name, Object};
use crate::{Error, Result, Settings, Store};

/// How far back snapshots and the log are kept.
#[derive(Clone, Copy)]
struct Horizons {
    snapshots: Time,
    log: Time,
}

/// `now` is the time of the snapshot that has just been written.
pub fn run(store: &dyn Store, settings: &Settings, now: Time) -> Result<()> {
    let own = Catalog::of_shard(store, &settings.cluster, settings.shard)?;
    let horizons = horizons(&own, &settings.backup, now);
    let wards = settings.wards.iter().map(|&it| Catalog::of_shard(store, &settings.cluster, it));
    for catalog in [Ok(own)].into_iter().chain(wards) {
        let timelines = catalog?.timelines;
        let mut inherited = BTreeSet::new();
        for (&(shard, _), timeline) in &timelines {
            let first = timeline.snapshots.keys().next().copied();
            let is_kept =
                first.or(timeline.spans().last().map(|it| it.to)) >= Some(horizons.snapshots);
            for (chain, logs) in timeline.lineage.iter().filter(|_| is_kept) {
                let snapshots = chain.iter().flat_map(|it| it.parts().chain([it.manifest()]));
                let names = snapshots.chain(logs.iter().map(|it| it.log(shard)));
                inherited.extend(names.map(|it| it.object));
            }
        }
        for (&(shard, _), timeline) in &timelines {
            let objects = needless(timeline, horizons, settings.backup.every);
            let objects = objects.filter(|it| !inherited.contains(it));
            let names = objects.map(|object| Name { shard, object }.within(&settings.cluster));
            store.delete(&Vec::from_iter(names)).map_err(Error::Store)?;
        }
    }
    Ok(())
}

/// Age alone deletes nothing: as many objects as would fill the kept time must have followed. So neither an outage
/// nor a leap of the clock empties an archive.
fn horizons(catalog: &Catalog, backup: &Backup, now: Time) -> Horizons {
    let horizon = |times: BTreeSet<Time>, keep: Duration, every: Duration| {
        let count = (keep.as_millis() / every.as_millis()) as usize;
        times.into_iter().nth_back(count).unwrap_or_default().min(now - keep)
    };
    let timelines = || catalog.timelines.values();
    let snapshots = timelines().flat_map(|it| it.snapshots.keys().copied()).collect();
    let snapshots = horizon(snapshots, backup.keep, backup.every);
    let logs = timelines().flat_map(|it| &it.logs).map(|it| it.to).collect();
    let log = horizon(logs, backup.keep_log.min(backup.keep), backup.log_every);
    Horizons { snapshots, log: log.max(snapshots) }
}

fn needless(
    timeline: &Timeline,
    horizons: Horizons,
    every: Duration,
) -> impl Iterator<Item = Object> {
    let end = timeline.spans().last().map(|it| it.to);
    // The first kept point from this time on, if the timeline lasts until then.
    let next_point = move |time: Time| {
        let multiple = last_multiple(time.max(horizons.snapshots).previous(), every) + every;
        Some(multiple.min(horizons.log)).filter(|&it| Some(it) <= end)
    };
    let kept = timeline.snapshots.range(horizons.snapshots..).map(|it| *it.0);
    let chains = kept.chain(next_point(Time::ZERO)).flat_map(|time| timeline.chain(time));
    let needed = BTreeSet::from_iter(chains.map(|it| it.id));
    timeline.objects.keys().copied().filter(move |object| match *object {
        Object::Log { through, .. } if through > horizons.log => false,
        // The object that begins at a point stays too, for dates that are a little past it.
        Object::Log { after, through, .. } => next_point(after).is_none_or(|point| {
            through <= point && timeline.snapshots.range(through..=point).next().is_some()
        }),
        // Until then it may be an attempt that another replica is still at.
        Object::Manifest { id, .. } | Object::Part { id, .. } => {
            id.time < horizons.log && !needed.contains(&id)
        }
    })
}
