//! Looks for the jobs that seem lost where their route does not, since a wrong route makes any job seem so.
//!
//! A job is *sighted* if, since its take, a key outside the route has had it, or any key has had something with the
//! same *likeness*: the same ids, whatever else has changed. Keys of every type and database count.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cluster::{Config, Database, JobRoute};
use keyspace::glob_matches;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::identity::Identity;
use super::lost::{Ask, SIMULTANEOUS, ask_all};
use super::query::{Query, Question, Removal, Sighting, Trace};

/// Dates and times have no word of letters and digits that is this long. A UUID has two.
const WORD_BYTES: usize = 8;

/// One for all its random-looking words together. If it has none, one for each number, with the word before that.
pub(super) fn likenesses(item: &[u8]) -> impl Iterator<Item = u64> {
    let words = item.split(|byte| !byte.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    let has_digit = |word: &[u8]| word.iter().any(u8::is_ascii_digit);
    let is_random = |word: &&[u8]| {
        word.len() >= WORD_BYTES && has_digit(word) && word.iter().any(u8::is_ascii_alphabetic)
    };
    let hash = |word: &[u8]| xxh3_64_with_seed(word, u64::MAX);
    let random = words.clone().filter(is_random).map(hash).reduce(u64::wrapping_add);
    let pairs = words.clone().zip(words.skip(1)).take_while(move |_| random.is_none());
    let numbers = pairs.filter(move |(name, number)| !has_digit(name) && has_digit(number));
    numbers.map(move |(name, number)| xxh3_64_with_seed(number, hash(name))).chain(random)
}

pub(super) fn job_in_any_database(identity: &Identity, item: &[u8]) -> u64 {
    identity.trail(Database::ZERO, item).job
}

/// The records of the lost jobs that one key has had since.
#[derive(Default)]
pub struct Sighted {
    /// The key has had these under the same identity, and is not in the route or not in their database.
    pub same: BTreeSet<u64>,
    /// It has had these under another.
    pub changed: BTreeSet<u64>,
    /// It is a stream that may have had any, since it has changed and has dropped entries.
    pub is_trimmed: bool,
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
        let item = removal.value()?;
        Some((removal, job_in_any_database(&identity, item), item))
    });
    let jobs = Vec::from_iter(jobs);
    let wanted = jobs.iter().flat_map(|&(_, job, item)| likenesses(item).chain([job]));
    let query = Query {
        question: Some(Question::Sightings(Trace { route: route.clone(), jobs: wanted.collect() })),
        after: lost.iter().map(|it| it.time - SIMULTANEOUS).min().unwrap_or_default(),
        ..Query::default()
    };
    let answers = ask_all(&Vec::from_iter(config.shard_ids()), |_| query.clone(), ask)?;
    let mut seen = BTreeMap::<u64, Vec<&Sighting>>::new();
    for sighting in answers.iter().flat_map(|it| &it.sightings) {
        seen.entry(sighting.name).or_default().push(sighting);
    }
    let fits = |patterns: &[String], key: &[u8]| {
        patterns.iter().any(|it| it.as_bytes() == key || glob_matches(it.as_bytes(), key))
    };
    let mut sighted = BTreeMap::<Bytes, Sighted>::new();
    for key in answers.iter().flat_map(|it| &it.trimmed_streams).filter(|it| !fits(ignored, it)) {
        sighted.entry(key.clone()).or_default().is_trimmed = true;
    }
    let all = BTreeSet::from_iter(jobs.iter().map(|it| it.1));
    for &(take, job, item) in &jobs {
        let under = |name| seen.get(&name).into_iter().flatten();
        let is_in =
            |patterns, it: &Sighting| it.trail.database == take.database && fits(patterns, &it.key);
        let is_later = |it: &&&Sighting| {
            let may_follow = match is_in(&route.from, it) {
                true => (it.trail.time, it.trail.index) > (take.time, take.index),
                false => it.trail.time >= take.time - SIMULTANEOUS,
            };
            may_follow && !fits(ignored, &it.key)
        };
        for it in under(job).filter(is_later) {
            if !is_in(&route.from, it) && !is_in(&route.into, it) {
                sighted.entry(it.key.clone()).or_default().same.insert(take.id);
            }
        }
        for likeness in likenesses(item) {
            let mut others = under(likeness).filter(|it| it.trail.job != job);
            // What other jobs of the schedule have too, such as the name of a class or a due time, is no id.
            let is_shared = others.clone().any(|it| is_in(&route.from, it))
                && BTreeSet::from_iter(others.clone().map(|it| it.trail.job)).len() > 1;
            if !is_shared
                && let Some(later) = others.find(|it| is_later(it) && !all.contains(&it.trail.job))
            {
                sighted.entry(later.key.clone()).or_default().changed.insert(take.id);
            }
        }
    }
    Ok(sighted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_likeness_goes_by_ids_and_not_by_times_or_order() {
        let of = |item: &str| Vec::from_iter(likenesses(item.as_bytes()));
        let job = of(r#"{"jid":"4be19f00c2","to":"u7a7a7a7a","at":1800000000.5}"#);
        assert_eq!(job.len(), 1);
        assert_eq!(
            of(r#"{"to":"u7a7a7a7a","jid":"4be19f00c2","on":"2027-01-08T09:19:10.133Z"}"#),
            job
        );
        assert_ne!(of(r#"{"jid":"4be19f00c3","to":"u7a7a7a7a","at":1800000000.5}"#), job);
        let numbered = of(r#"{"class":"Newsletter","id":17}"#);
        assert!(numbered.len() == 1 && of("at 5 id 17").contains(&numbered[0]));
        assert!(!of("at 17 id 5").contains(&numbered[0]));
    }
}
