//! Deletes the objects that no kept point needs.
//!
//! The kept points are every time within `keep_log`, and within `keep` each snapshot and each multiple of `every`. A shard
//! that has missed a multiple keeps the log that leads there, so the other shards' snapshots stay of use.

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::{Backup, ShardId};
use order::Time;
use replica::tape::last_multiple;

use crate::catalog::{Catalog, Timeline};
use crate::name::{Name, Object};
use crate::seal::Folder;
use crate::{Error, Result, Settings, Store};

/// How far back snapshots and the log are kept.
#[derive(Clone, Copy)]
struct Horizons {
    snapshots: Time,
    log: Time,
}

/// Ages count back from the last snapshot up to `now`.
pub fn run(store: &dyn Store, settings: &Settings, now: Time) -> Result<()> {
    let own = Catalog::of_shard(store, &settings.cluster, settings.shard)?;
    let now = own.snapshots(settings.shard).map(|it| it.time().min(now)).max().unwrap_or_default();
    let horizons = horizons(&own, &settings.backup, now);
    let dropped = match settings.first_dropped {
        Some(first) => shards_in(store, &settings.cluster)?.split_off(&first),
        None => BTreeSet::new(),
    };
    let wards = settings.wards.iter().chain(&dropped);
    let wards = wards.map(|&it| Catalog::of_shard(store, &settings.cluster, it));
    for catalog in [Ok(own)].into_iter().chain(wards) {
        let timelines = catalog?.timelines;
        let inherited = timelines.iter().flat_map(|(key, it)| inheritance(key.0, it, horizons));
        let inherited = BTreeSet::from_iter(inherited);
        for (&(shard, _), timeline) in &timelines {
            let objects = needless(timeline, horizons, settings.backup.every);
            let names = objects.map(|object| Name { shard, object });
            Folder { store, path: &settings.cluster }
                .delete(names.filter(|it| !inherited.contains(it)))?;
        }
    }
    Ok(())
}

fn shards_in(store: &dyn Store, cluster: &str) -> Result<BTreeSet<ShardId>> {
    let folders = store.folders(cluster).map_err(Error::Store)?;
    Ok(folders
        .iter()
        .filter_map(|it| it.strip_prefix("shard-")?.parse().ok().map(ShardId))
        .collect())
}

/// What a timeline needs of earlier ones, while it has kept points before its first snapshot.
fn inheritance(
    shard: ShardId,
    timeline: &Timeline,
    horizons: Horizons,
) -> impl Iterator<Item = Name> {
    let first = timeline.snapshots.keys().next().copied();
    let is_kept = first.or(timeline.spans().last().map(|it| it.to)) >= Some(horizons.snapshots);
    timeline.lineage.iter().filter(move |_| is_kept).flat_map(move |(chain, logs)| {
        let snapshots = chain.iter().flat_map(|it| it.parts().chain([it.manifest()]));
        snapshots.chain(logs.iter().map(move |it| it.log(shard)))
    })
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
