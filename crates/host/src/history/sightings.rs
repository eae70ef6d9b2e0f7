//! Looks for the jobs that seem lost where their route does not, since a wrong route makes any job seem so.
//!
//! A job is *sighted* if, since its take, a key outside the route has had it, or any key has had an item with the
//! same *likeness*: the same random-looking words, such as ids, whatever else has changed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cluster::{Config, Database, JobRoute};
use keyspace::glob_matches;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::identity::Identity;
use super::lost::{Ask, ask_all};
use super::query::{Query, Question, Removal, Sighting, Trace};

/// Dates and times have no word of letters and digits that is this long. A UUID has two.
const WORD_BYTES: usize = 8;

/// Absent if the item has no such word.
pub(super) fn likeness(database: Database, item: &[u8]) -> Option<u64> {
    let is_random = |word: &&[u8]| {
        word.len() >= WORD_BYTES
            && word.iter().any(u8::is_ascii_digit)
            && word.iter().any(u8::is_ascii_alphabetic)
    };
    let words = item.split(|byte| !byte.is_ascii_alphanumeric()).filter(is_random);
    words
        .map(|word| xxh3_64_with_seed(word, !u64::from(database.number())))
        .reduce(u64::wrapping_add)
}

/// The records of the lost jobs that one key has had since.
#[derive(Default)]
pub struct Sighted {
    /// The key has had these under the same identity, and is not in the route.
    pub same: BTreeSet<u64>,
    /// It has had these under another.
    pub changed: BTreeSet<u64>,
}

/// Keys that fit a pattern in `ignored` are known to hold only copies.
pub fn sightings(
    (route, ignored): (&JobRoute, &[String]),
    lost: &[Removal],
    config: &Config,
    ask: Ask,
) -> Result<BTreeMap<Bytes, Sighted>, String> {
    let identity = Identity::of(route)?;
    let jobs = lost.iter().filter_map(|removal| {
        let (database, item) = (Database::new(removal.database)?, removal.value()?);
        Some((removal, identity.trail(database, item).job, likeness(database, item)))
    });
    let jobs = Vec::from_iter(jobs);
    let wanted = jobs.iter().flat_map(|&(_, job, likeness)| likeness.into_iter().chain([job]));
    let query = Query {
        question: Some(Question::Sightings(Trace { route: route.clone(), jobs: wanted.collect() })),
        databases: BTreeSet::from_iter(lost.iter().map(|it| it.database as u8))
            .into_iter()
            .collect(),
        after: lost.iter().map(|it| it.time.previous()).min().unwrap_or_default(),
        ..Query::default()
    };
    let answers = ask_all(&Vec::from_iter(config.shard_ids()), |_| query.clone(), ask)?;
    let mut seen = BTreeMap::<u64, Vec<&Sighting>>::new();
    for sighting in answers.iter().flat_map(|it| &it.sightings) {
        for name in sighting.likeness.into_iter().chain([sighting.trail.job]) {
            seen.entry(name).or_default().push(sighting);
        }
    }
    let fits = |patterns: &[String], key: &[u8]| {
        patterns.iter().any(|it| it.as_bytes() == key || glob_matches(it.as_bytes(), key))
    };
    let mut sighted = BTreeMap::<Bytes, Sighted>::new();
    for &(take, job, likeness) in &jobs {
        let under = |name: Option<u64>| name.and_then(|it| seen.get(&it)).into_iter().flatten();
        let is_later = |it: &&&Sighting| {
            (it.trail.time, it.trail.index) > (take.time, take.index) && !fits(ignored, &it.key)
        };
        for Sighting { key, .. } in under(Some(job)).filter(is_later) {
            if !fits(&route.from, key) && !fits(&route.into, key) {
                sighted.entry(key.clone()).or_default().same.insert(take.id);
            }
        }
        // Words that many jobs share, such as the name of a class, are no id.
        let mut others = under(likeness).filter(|it| it.trail.job != job);
        if let Some(first) = others.next()
            && others.all(|it| it.trail.job == first.trail.job)
            && is_later(&first)
        {
            sighted.entry(first.key.clone()).or_default().changed.insert(take.id);
        }
    }
    Ok(sighted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_likeness_goes_by_ids_and_not_by_times_or_order() {
        let of = |item: &str| likeness(Database::ZERO, item.as_bytes());
        let job = of(r#"{"jid":"4be19f00c2","to":"u7a7a7a7a","at":1800000000.5}"#);
        assert!(job.is_some());
        assert_eq!(
            of(r#"{"to":"u7a7a7a7a","jid":"4be19f00c2","on":"2027-01-08T09:19:10.133Z"}"#),
            job
        );
        assert_ne!(of(r#"{"jid":"4be19f00c3","to":"u7a7a7a7a","at":1800000000.5}"#), job);
        assert_eq!(of(r#"{"class":"Newsletter","id":1234567890}"#), None);
    }
}
