//! Finds a date in an archive, and says what there is instead if it lacks that date.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use archive::{Catalog, PastRestore, Point, Span};
use bucket::{Access, Listing};
use cluster::{ShardId, StoreUrl};
use order::Time;
use replica::{Claims, Snapshot};

use super::objects::Objects;
use super::running::in_parallel;

/// What a store listed when it was opened.
pub struct Archive {
    pub url: StoreUrl,
    /// One for each cluster that has written there.
    pub catalogs: Vec<Catalog>,
    /// The folders that cannot be listed, and why. Each may have a cluster that is not among the catalogs.
    pub unreadable: BTreeMap<String, anyhow::Error>,
    store: Objects,
}

/// One point of an archive.
pub(super) struct Archived {
    pub point: Point,
    /// The nearest dates that the whole cluster has, in words.
    pub alternatives: String,
    /// Its cluster's folder, unless the cluster file or the address has named that.
    pub other_cluster: Option<String>,
    /// The last of [`Archive::restores`] that this point follows.
    pub earlier_restore: Option<String>,
    store: Objects,
}

impl Archive {
    pub fn open(access: &Access) -> Result<Archive> {
        let open = || {
            let store = Objects(access.open()?.into());
            let Listing { objects, mut unreadable } = store.0.list_all()?;
            unreadable.remove("lost+found");
            // The address may end with the cluster's name.
            if let Some((_, why)) = unreadable.iter().find(|it| it.0.starts_with("shard-")) {
                bail!("{why:#}");
            }
            let catalogs = Catalog::of_listing(&store, &objects);
            Ok(Archive { url: access.url.clone(), catalogs, unreadable, store })
        };
        open().with_context(|| format!("cannot list {}", access.url))
    }

    /// That of the named cluster, or else the only one that the store has.
    pub fn catalog(&self, cluster: Option<&str>) -> Result<&Catalog> {
        let (url, mut found) = (&self.url, Vec::from_iter(&self.catalogs));
        if let Some(own) = found.iter().find(|it| Some(&it.folder[..]) == cluster) {
            return Ok(own);
        }
        let own = cluster.and_then(|it| self.unreadable.get(it));
        if let Some(why) = own.or(self.unreadable.values().next()) {
            bail!("cannot list {url}: {why:#}");
        }
        let names = Vec::from_iter(found.iter().map(|it| &it.folder[..])).join(", ");
        ensure!(
            found.len() <= 1,
            "{url} has several clusters; add one of these to that address: {names}"
        );
        found.pop().with_context(|| format!("there is no archive at {url}"))
    }

    /// Describes each whole restore before this date, if the archive still has the cluster that it replaced.
    pub fn restores(&self, catalog: &Catalog, before: Time) -> Result<Vec<String>> {
        let all = PastRestore::list(&self.store, &catalog.folder).map_err(anyhow::Error::msg)?;
        let ends = Vec::from_iter(date_ranges(catalog.spans()).into_iter().map(|[_, end]| end));
        let describe = |it: PastRestore| {
            let last = *ends.iter().rfind(|&&end| end <= it.date)?;
            let [date, backup_date, last] = [it.date, it.backup_date, last].map(in_words);
            Some(format!(
                "The cluster was restored at {date} to its state of {backup_date}, and the later \
                 dates follow from that. The last date before that restore is {last}."
            ))
        };
        Ok(all.into_iter().filter(|it| it.date < before).filter_map(describe).collect())
    }

    pub(super) fn at(self, date: Time, cluster: Option<&str>) -> Result<Archived> {
        let catalog = self.catalog(cluster)?;
        let alternatives = alternatives(catalog.spans(), date);
        let Some(point) = catalog.point_at(date) else {
            bail!("{} does not cover {}. {alternatives}", self.url, in_words(date));
        };
        let is_named = catalog.folder.is_empty() || catalog.folder.rsplit('/').next() == cluster;
        let other_cluster = (!is_named).then(|| catalog.folder.clone());
        let earlier_restore = self.restores(catalog, date)?.pop();
        Ok(Archived { point, alternatives, other_cluster, earlier_restore, store: self.store })
    }
}

impl Archived {
    pub fn claims(&self) -> Result<BTreeMap<ShardId, Claims>> {
        let claims =
            in_parallel(self.point.shards(), |shard| self.point.claims(&self.store, shard));
        claims.into_iter().map(|(shard, claims)| Ok((shard, claims?))).collect()
    }

    pub fn read(&self, shard: ShardId) -> Result<Snapshot> {
        Ok(self.point.state(&self.store, shard, replica::Level::OF_THIS_BUILD)?)
    }
}

/// The first and last whole millisecond of each unbroken stretch of dates. They keep the order of the spans,
/// so the latest state is last even if wrong clocks have given an earlier one a higher date.
pub fn date_ranges(spans: impl IntoIterator<Item = Span>) -> Vec<[Time; 2]> {
    let floor = |date| replica::tape::last_multiple(date, Duration::from_millis(1));
    let inward = |[from, to]: [Time; 2]| [floor(from + Duration::from_nanos(999_999)), floor(to)];
    let mut ranges = Vec::from_iter(spans.into_iter().map(|it| it.dates()));
    ranges.dedup_by(|[from, to], [begin, end]| {
        let joins = (*begin..=end.next()).contains(from);
        if joins {
            *end = *to;
        }
        joins
    });
    ranges.into_iter().map(inward).filter(|[from, to]| from <= to).collect()
}

fn alternatives(spans: Vec<Span>, date: Time) -> String {
    let mut edges = date_ranges(spans).into_flattened();
    let latest = edges.last().copied();
    edges.retain(|&it| Some(it) <= latest);
    edges.sort();
    let (earlier, later) = edges.split_at(edges.partition_point(|&it| it <= date));
    match [earlier.last(), later.first()].map(|it| it.copied().map(in_words)) {
        [Some(a), Some(b)] => format!("The nearest dates that every shard has are {a} and {b}"),
        [Some(last), None] => format!("The last date that every shard has is {last}"),
        [None, Some(first)] => format!("The first date that every shard has is {first}"),
        [None, None] => "There is no date that every shard has; see `waybill backups`".into(),
    }
}

pub(super) fn in_words(date: Time) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + date.since(Time::ZERO)).to_string()
}

#[cfg(test)]
mod tests {
    use order::Calendar;
    use replica::tape::Context;

    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    fn span(from: u64, to: u64, calendar: i64) -> Span {
        let calendar = Calendar::from_millis(1000 * calendar);
        let context = Context { timeline: Time::ZERO, calendar, shards: 1, parent: None };
        Span { from: at(from), to: at(to), context }
    }

    #[test]
    fn the_latest_state_is_last_after_clocks_were_ahead() {
        let stepped = vec![span(0, 10, 0), span(10, 14, 86_400), span(14, 30, 0)];
        assert_eq!(date_ranges(stepped.clone()).last(), Some(&[at(14), at(30)]));
        for date in [at(40), at(100_000)] {
            assert!(alternatives(stepped.clone(), date).ends_with("is 1970-01-01T00:00:30.000Z"));
        }
        let leapt = [span(0, 310, 0), span(310, 330, -300)];
        assert_eq!(date_ranges(leapt), [[at(0), at(30)]]);
    }
}
