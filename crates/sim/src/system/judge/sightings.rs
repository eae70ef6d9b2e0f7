//! Which version of its key each read saw. A value can recur, absence above all, so that is a range.

use std::collections::HashMap;
use std::time::Duration;

use history::Command;
use history::model::{Cause, Version, fingerprint};
use history::stream::{Part, Stream};

use super::model::{Model, WriteId, is_idle_on};
use crate::system::history::{Answer, Ask, CallId};
use crate::system::{History, Verdict, promise};

/// A read of one key, which saw some version from `first` to `last`.
pub struct Sighting<'a> {
    pub call: CallId,
    pub key: &'a str,
    pub first: usize,
    pub last: usize,
}

impl Sighting<'_> {
    /// The version that made the key what the read found, at the earliest.
    pub fn first_with_its_value(&self, model: &Model) -> Version {
        let versions = &model.keys.versions[self.key][..=self.first];
        let is_same = |it: &&Version| it.fingerprint == versions[self.first].fingerprint;
        *versions.iter().rev().take_while(is_same).last().expect("it is the same as itself")
    }
}

pub fn sightings<'a>(history: &'a History, model: &'a Model) -> Verdict<Vec<Sighting<'a>>> {
    // Each place comes with the time at which the last of the writes up to there was sent.
    let mut places: HashMap<(&str, u64), Vec<(usize, Duration)>> = HashMap::new();
    let mut sendings: HashMap<&str, Vec<Duration>> = HashMap::new();
    let mut made: HashMap<WriteId, Vec<(&str, usize)>> = HashMap::new();
    for (key, versions) in &model.keys.versions {
        let mut sent = Duration::ZERO;
        for (place, version) in versions.iter().enumerate() {
            if let Cause::Write(write) = version.cause {
                made.entry(write).or_default().push((key, place));
                sent = sent.max(history.calls[write].sent);
            }
            sendings.entry(key).or_default().push(sent);
            places.entry((key, version.fingerprint)).or_default().push((place, sent));
        }
    }
    // Take the earliest that the connection has not already passed.
    let (mut all, mut passed) = (Vec::new(), HashMap::new());
    for (id, call) in history.calls.iter().enumerate() {
        let Some((answered, answer)) = call.success() else { continue };
        let written = model.effect_of(id).and_then(|(write, _)| made.get(&write));
        let mut seen = written.cloned().unwrap_or_default();
        let idle = model.idle_write(history, id);
        let lock = idle.as_ref().filter(|it| it.effect == history::Effect::Set);
        let values = match &idle {
            Some(write) => Some(write.sources().iter().map(|&key| (key, answer)).collect()),
            None => values_read(&call.ask, answer),
        };
        promise!("answers", values.is_some(), "misshapen: {}", history.describe(id));
        for (key, value) in values.into_iter().flatten().map(|(key, it)| (key, fingerprint(it))) {
            let is_nothing = value == fingerprint(&Answer::Nil) || *answer == Answer::Number(0);
            if !model.keys.versions.contains_key(key) && is_nothing && lock.is_none() {
                continue;
            }
            let partial = places_of_part(&call.ask, answer, key, model, &sendings).or_else(|| {
                let (lock, all) =
                    (lock?, sendings.get(key).into_iter().flatten().copied().enumerate());
                Some(all.filter(|it| is_idle_on(lock, &model.keys.versions[key][it.0])).collect())
            });
            let whole = || places.get(&(key, value)).map_or(&[][..], Vec::as_slice);
            let places = partial.as_deref().unwrap_or_else(whole);
            let places = &places[..places.partition_point(|&(_, sent)| sent < answered)];
            promise!("answers", !places.is_empty(), "{key} had not held {}", history.describe(id));
            let least = passed.get(&(call.connection, key)).copied().unwrap_or(0);
            let last = places[places.len() - 1].0;
            let first = places.iter().map(|it| it.0).find(|&it| it >= least).unwrap_or(last);
            all.push(Sighting { call: id, key, first, last });
            seen.push((key, first));
        }
        for (key, place) in seen {
            let least = passed.entry((call.connection, key)).or_default();
            *least = place.max(*least);
        }
    }
    Ok(all)
}

/// For a read that shows only a part of a stream, the places of the versions that have that part.
fn places_of_part(
    ask: &Ask,
    answer: &Answer,
    key: &str,
    model: &Model,
    sendings: &HashMap<&str, Vec<Duration>>,
) -> Option<Vec<(usize, Duration)>> {
    let Ask::Read(command) = ask else { return None };
    let (part, absent) = (Part::of(command, answer)?, Stream::default());
    let streams = model.keys.streams_of(key);
    let places = sendings.get(key).into_iter().flatten().copied().enumerate();
    Some(places.filter(|&(place, _)| streams.get(place).unwrap_or(&absent).has(&part)).collect())
}

/// Each key of a read, with what it held.
fn values_read<'a>(ask: &'a Ask, answer: &'a Answer) -> Option<Vec<(&'a str, &'a Answer)>> {
    let Ask::Read(command) = ask else { return Some(Vec::new()) };
    Command::parse(command)?.values(answer)
}
