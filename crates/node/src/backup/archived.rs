//! Finds a date in an archive, and says what there is instead if it lacks that date.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use archive::{Catalog, Point, Span};
use bucket::Access;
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
    store: Objects,
}

/// One point of an archive.
pub(super) struct Archived {
    pub point: Point,
    /// The nearest dates that the whole cluster has, in words.
    pub alternatives: String,
    store: Objects,
}

impl Archive {
    pub fn open(access: &Access) -> Result<Archive> {
        let open = || {
            let store = Objects(access.open()?.into());
            anyhow::Ok(Archive {
                url: access.url.clone(),
                catalogs: Catalog::list(&store, "")?,
                store,
            })
        };
        open().with_context(|| format!("cannot list {}", access.url))
    }

    /// If a cluster of this name has written there, it takes no other.
    pub(super) fn at(self, date: Time, cluster: Option<&str>) -> Result<Archived> {
        let Archive { url, catalogs, store } = self;
        ensure!(!catalogs.is_empty(), "there is no archive at {url}");
        let mut found =
            Vec::from_iter(catalogs.iter().filter_map(|it| Some((it, it.point_at(date)?))));
        // A date that the cluster's own archive lacks must not bring it another cluster's data.
        if catalogs.iter().any(|it| Some(&it.folder[..]) == cluster) {
            found.retain(|it| Some(&it.0.folder[..]) == cluster);
        }
        let names = Vec::from_iter(found.iter().map(|it| &it.0.folder[..])).join(", ");
        ensure!(
            found.len() <= 1,
            "{url} has several clusters; add one of these to that address: {names}"
        );
        let Some((catalog, point)) = found.pop() else {
            bail!(
                "{url} does not cover {}. {}",
                in_words(date),
                alternatives(catalogs.iter(), date)
            );
        };
        Ok(Archived { point, alternatives: alternatives([catalog], date), store })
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

/// The first and last whole millisecond of each unbroken stretch of dates, in order.
pub fn date_ranges(spans: impl IntoIterator<Item = Span>) -> Vec<[Time; 2]> {
    let floor = |date| replica::tape::last_multiple(date, Duration::from_millis(1));
    let inward = |[from, to]: [Time; 2]| [floor(from + Duration::from_nanos(999_999)), floor(to)];
    let mut ranges = Vec::from_iter(BTreeSet::from_iter(spans.into_iter().map(|it| it.dates())));
    ranges.dedup_by(|[from, to], [_, end]| {
        let joins = *from <= end.next();
        if joins {
            *end = (*end).max(*to);
        }
        joins
    });
    ranges.into_iter().map(inward).filter(|[from, to]| from <= to).collect()
}

fn alternatives<'a>(catalogs: impl IntoIterator<Item = &'a Catalog>, date: Time) -> String {
    let edges = date_ranges(catalogs.into_iter().flat_map(Catalog::spans)).into_flattened();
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
