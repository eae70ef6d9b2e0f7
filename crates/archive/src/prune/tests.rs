//! A snapshot and its pruning, in a store that fails each call in turn, or leaves each object out of its listings.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use order::Calendar;
use replica::tape::{Context, Still};
use replica::{Level, Snapshot};

use super::*;
use crate::job::{Job, Outcome, Work};
use crate::name::SnapshotId;
use crate::{Backlog, MemoryStore, Span};

const NOW: u64 = 400;

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

fn context(timeline: u64, parent: Option<u64>) -> Context {
    let calendar = Calendar::from_millis(0);
    Context { timeline: at(timeline), calendar, shards: 1, parent: parent.map(at) }
}

/// Shard 0 has a snapshot every 10 s but at 300, and is down from 332 to 345. Shard 1 was removed at 290, and shard 2 at 90.
fn archive() -> MemoryStore {
    let store = MemoryStore::default();
    let add = |shard, object| {
        store.objects().insert(Name { shard: ShardId(shard), object }.within("c"), Bytes::new());
    };
    for (shard, begin, end) in [(0, 10, 332), (0, 345, NOW), (1, 10, 290), (2, 10, 90)] {
        let (context, mut base) = (context(begin, None), 0);
        for time in (begin..end).filter(|it| it % 10 == 0 && *it != 300) {
            base = if time % 80 == 0 { 0 } else { base };
            let id = SnapshotId { time: at(time), base: at(base), attempt: 1 };
            add(shard, Object::Manifest { context, id, parts: 2 });
            (0..2).for_each(|index| add(shard, Object::Part { timeline: at(begin), id, index }));
            base = time;
        }
        for after in (begin..end).step_by(5) {
            add(shard, Object::Log { context, after: at(after), through: at(end.min(after + 5)) });
        }
    }
    add(0, Object::Log { context: context(345, Some(10)), after: at(332), through: at(345) });
    store
}

enum Fault {
    None,
    /// The call with this number fails, and may have taken effect.
    Failing {
        call: usize,
        takes_effect: bool,
    },
    /// No listing has the objects whose names begin with this.
    Omitting(String),
}

struct Faulty {
    store: MemoryStore,
    fault: Fault,
    calls: AtomicUsize,
}

impl Faulty {
    fn call<T>(&self, call: impl FnOnce() -> Result<T, String>) -> Result<T, String> {
        let number = self.calls.fetch_add(1, Relaxed);
        match self.fault {
            Fault::Failing { call: failing, takes_effect } if failing == number => {
                takes_effect.then(call);
                Err("it has failed".into())
            }
            _ => call(),
        }
    }
}

type Result<T, E = Error> = std::result::Result<T, E>;

impl Store for Faulty {
    fn put(&self, name: &str, contents: Bytes) -> Result<(), String> {
        self.call(|| self.store.put(name, contents))
    }

    fn get(&self, names: Vec<String>) -> Box<dyn Iterator<Item = Result<Bytes, String>> + '_> {
        Box::new(self.store.get(names).map(|it| self.call(|| it)))
    }

    fn list(&self, folder: &str) -> Result<Vec<(String, u64)>, String> {
        let mut objects = self.call(|| self.store.list(folder))?;
        objects
            .retain(|it| !matches!(&self.fault, Fault::Omitting(name) if it.0.starts_with(name)));
        Ok(objects)
    }

    fn folders(&self, folder: &str) -> Result<BTreeSet<String>, String> {
        self.call(|| self.store.folders(folder))
    }

    fn delete(&self, names: &[String]) -> Result<(), String> {
        names.chunks(1).try_for_each(|name| self.call(|| self.store.delete(name)))
    }
}

fn write_snapshot(fault: Fault) -> (Faulty, Outcome) {
    let [every, log_every, keep, keep_log] = [10, 5, 200, 30].map(Duration::from_secs);
    let settings = Settings {
        cluster: "c".into(),
        shard: ShardId(0),
        backup: Backup { every, log_every, keep, keep_log, ..Backup::default() },
        rank: 0,
        replicas: 1,
        wards: vec![ShardId(1)],
        first_dropped: Some(ShardId(2)),
    };
    let cut = order::founding_at(at(NOW), 0, 1, 1).unwrap().0;
    let keyspace = keyspace::Keyspace::new(cluster::SlotSet::default());
    let snapshot = Snapshot { cut, keyspace, tables: Default::default() };
    let job = Job {
        settings: settings.into(),
        backlog: Backlog::open(Arc::new(store::SimulatedDisk::default()), ShardId(0)).into(),
        work: Work::Snapshot(Still { context: context(345, None), time: at(NOW), snapshot }.into()),
        prunes_at: Some(at(NOW)),
    };
    let store = Faulty { store: archive(), fault, calls: 0.into() };
    let outcome = job.run(|| Ok(&store), 7, |_| true);
    (store, outcome)
}

/// The seconds to which a shard can be restored.
fn covered(store: &MemoryStore, shard: usize) -> BTreeSet<u64> {
    let catalog = Catalog::of_shard(store, "c", ShardId(shard)).unwrap();
    let spans: Vec<Span> = catalog.spans_of(ShardId(shard)).collect();
    (0..=NOW).filter(|&time| spans.iter().any(|it| it.contains(at(time)))).collect()
}

fn lost_dates(store: &MemoryStore) -> Vec<(usize, u64)> {
    let kept = (NOW - 200..NOW).step_by(10).chain(NOW - 30..=NOW).map(|it| (0, it));
    let kept = kept.chain((NOW - 200..=290).step_by(10).map(|it| (1, it)));
    let covered = [0, 1].map(|shard| covered(store, shard));
    kept.filter(|(shard, time)| !covered[*shard].contains(time)).collect()
}

#[test]
fn only_the_kept_dates_stay() {
    let (Faulty { store, .. }, _) = write_snapshot(Fault::None);
    assert_eq!(lost_dates(&store), []);
    assert_eq!(
        [0, 1, 2].map(|it| covered(&store, it).first().copied()),
        [Some(160), Some(160), None]
    );
    assert!(!covered(&store, 0).contains(&357));
}

#[test]
fn no_kept_date_is_lost_to_a_listing_that_lacks_an_object_or_a_folder() {
    let objects = Vec::from_iter(archive().objects().keys().cloned());
    let folders = objects.iter().map(|it| it[..=it.rfind('/').unwrap()].to_owned());
    for name in BTreeSet::from_iter(folders.chain(objects.clone())) {
        let (Faulty { store, .. }, _) = write_snapshot(Fault::Omitting(name.clone()));
        assert_eq!(lost_dates(&store), [], "without {name}");
    }
}

#[test]
fn no_kept_date_is_lost_to_a_call_that_fails_and_the_outcome_tells_of_it() {
    let calls = write_snapshot(Fault::None).0.calls.into_inner();
    for (call, takes_effect) in (0..calls).flat_map(|it| [(it, false), (it, true)]) {
        let (Faulty { store, .. }, outcome) = write_snapshot(Fault::Failing { call, takes_effect });
        assert_eq!(lost_dates(&store), [], "at call {call}");
        assert!(outcome.result.as_ref().map_or(true, |it| it.unpruned.is_some()), "at call {call}");
        let catalog = Catalog::of_shard(&store, "c", ShardId(0)).unwrap();
        if outcome.result.is_ok() {
            let point = catalog.point(at(NOW), Calendar::from_millis(0));
            point.state(&store, ShardId(0), Level::OF_THIS_BUILD).map(drop).unwrap();
        }
    }
}
