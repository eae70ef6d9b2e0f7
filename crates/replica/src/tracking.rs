//! The keys that the gateways' clients have cached, and the news of their changes.
//!
//! None of this is replicated. A gateway registers a key after it has been read, wherever and however that was,
//! and says as of when. The key's stamp shows whether it has changed in between, so no read has to come through here.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cluster::{Database, SlotSet};
use keyspace::{ByPrefix, Visit};
use order::Time;
use wire::{ChangedKey, Invalidations, KeyId, Response, Track, key_id, key_ids_in};

use crate::links::Links;
use crate::state::{Author, State};
use crate::{LinkId, Rule};

/// The most keys that are followed, with each counted once for each gateway. They take about 90 MB, or twice that with TTLs.
const KEYS_MAX: usize = 2 << 20;

/// How many keys one turn looks through for those of registrations that have ended.
const TIDIED_PER_TURN: usize = 1024;

/// A key that more ops of one envelope have changed counts as changed by another gateway.
const OWN_OPS_MAX: usize = 64;

/// How long the news of an expiry may wait for the sweep.
const SWEEP_LAG_MAX: std::time::Duration = std::time::Duration::from_millis(100);

/// This replica's number for a registration. None is used twice.
type Number = u64;

struct Registration {
    link: LinkId,
    /// The gateway's number for it.
    name: u64,
    session: u64,
    prefixes: Vec<Bytes>,
    key_count: usize,
}

#[derive(Default)]
pub struct Tracking {
    registrations: BTreeMap<Number, Registration>,
    by_link: BTreeMap<LinkId, Number>,
    last_number: Number,
    /// Each with the age at which it, or a field of it, was to end when it was registered.
    keys: BTreeMap<(KeyId, Number), Time>,
    by_end: BTreeSet<(Time, (KeyId, Number))>,
    prefixes: ByPrefix<(Bytes, Number)>,
    /// How many of the keys are left from registrations that have ended.
    orphans: usize,
    /// Where the search for those, or for keys to give up, goes on.
    cursor: (KeyId, Number),
    /// When the shard had last gained or lost a slot, as of the last envelope that was followed.
    owned_since: Time,
    /// When the caches of prefixes were last emptied because the sweep was behind.
    emptied_at: Time,
    /// What the gateways have yet to be sent. Empty between calls.
    news: BTreeMap<Number, Invalidations>,
}

impl Tracking {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.registrations.is_empty()
    }

    pub fn handle(&mut self, link: LinkId, track: Track, state: &State, links: &mut Links) {
        let known = self.by_link.get(&link).copied();
        let known = known.filter(|it| self.registrations[it].name == track.registration);
        let Some(number) = known.or_else(|| self.register(link, &track, state)) else { return };
        track.dropped.into_iter().for_each(|id| _ = self.remove((id, number)));
        let registration = self.registrations.get_mut(&number).expect("it was just found");
        for cached in track.keys {
            let id = key_id(&cached.key);
            if state.is_unchanged_since(&cached.key, cached.as_of)
                || !Rule::CachedKeysAreChecked.is_kept()
            {
                let (entry, end) = ((id, number), state.keyspace.first_end_in(&cached.key));
                match self.keys.insert(entry, end.unwrap_or(Time::MAX)) {
                    Some(old) => _ = self.by_end.remove(&(old, entry)),
                    None => registration.key_count += 1,
                }
                self.by_end.extend(end.map(|end| (end, entry)));
            } else {
                self.news.entry(number).or_default().lost.push(id);
            }
        }
        if let Some(prefixes) = track.prefixes {
            self.set_prefixes(number, &prefixes.all);
            self.news.entry(number).or_default().prefixes = Some(prefixes.version);
        }
        while self.keys.len() > KEYS_MAX {
            let victim = self.next_key();
            self.give_up(victim);
        }
        self.send(state, links);
    }

    pub fn forget_link(&mut self, link: LinkId) {
        if let Some(number) = self.by_link.remove(&link) {
            self.set_prefixes(number, &[]);
            self.orphans += self.registrations.remove(&number).expect("it has a link").key_count;
        }
    }

    /// Tells the gateways of the envelope that has just been applied.
    pub fn follow(&mut self, state: &State, links: &mut Links) {
        let mut changes: BTreeMap<&Bytes, Vec<Option<Author>>> = BTreeMap::new();
        // A hot list is changed many times in a row.
        for run in state.changed_keys.keys.chunk_by(|a, b| a.0 == b.0) {
            let key = &run[0].0;
            if !self.followers_of(key).is_empty() {
                changes.entry(key).or_default().extend(run.iter().map(|(_, author)| *author));
            }
        }
        for (key, authors) in changes {
            for number in self.followers_of(key) {
                if !self.remove((key_id(key), number)) {
                    continue;
                }
                let session = self.registrations[&number].session;
                let is_own =
                    |(author, _): &Author| *author == session && authors.len() <= OWN_OPS_MAX;
                let own_ops: Option<Vec<_>> =
                    authors.iter().map(|it| Some(it.filter(is_own)?.1)).collect();
                let changed = ChangedKey { key: key.clone(), own_ops: own_ops.unwrap_or_default() };
                self.news.entry(number).or_default().changed.push(changed);
            }
        }
        if let Some(since) = state.unswept_since() {
            self.anticipate_sweep(since, state);
        }
        if state.changed_keys.has_flush {
            self.tell_all(|news| news.is_flush = true);
        }
        let owned_since = state.tables.moves.owned_since();
        if std::mem::replace(&mut self.owned_since, owned_since) != owned_since {
            self.follow_move(state);
        }
        self.send(state, links);
    }

    /// The state has jumped to a snapshot, past changes that this replica never saw.
    pub fn note_skip(&mut self, state: &State, links: &mut Links) {
        self.tell_all(|news| news.is_over = true);
        self.send(state, links);
        Vec::from_iter(self.by_link.keys().copied())
            .into_iter()
            .for_each(|it| self.forget_link(it));
    }

    /// Frees some of the keys of registrations that have ended.
    #[inline]
    pub fn tidy(&mut self) {
        for _ in 0..TIDIED_PER_TURN {
            if self.orphans == 0 {
                return;
            }
            let entry @ (_, number) = self.next_key();
            if !self.registrations.contains_key(&number) {
                self.remove(entry);
            }
        }
    }

    fn register(&mut self, link: LinkId, track: &Track, state: &State) -> Option<Number> {
        self.forget_link(link);
        let &Track { registration: name @ 1.., session, .. } = track else { return None };
        self.owned_since = state.tables.moves.owned_since();
        self.last_number += 1;
        self.by_link.insert(link, self.last_number);
        let registration = Registration { link, name, session, prefixes: Vec::new(), key_count: 0 };
        self.registrations.insert(self.last_number, registration);
        Some(self.last_number)
    }

    fn set_prefixes(&mut self, number: Number, prefixes: &[Bytes]) {
        let own = &mut self.registrations.get_mut(&number).expect("it has not ended").prefixes;
        own.drain(..).for_each(|prefix| self.prefixes.set(&prefix, (prefix.clone(), number), 0));
        own.extend(prefixes.iter().map(|prefix| Bytes::copy_from_slice(prefix)));
        own.iter().for_each(|prefix| self.prefixes.set(prefix, (prefix.clone(), number), 1));
    }

    /// The registrations that have the key or a prefix of it, with some that have ended.
    fn followers_of(&self, qualified: &Bytes) -> Vec<Number> {
        let id = key_id(qualified);
        let mut numbers =
            Vec::from_iter(self.keys.range((id, 0)..=(id, Number::MAX)).map(|(&(_, it), _)| it));
        if !self.prefixes.is_empty() {
            let key = qualified.slice_ref(Database::of_qualified(qualified).1);
            self.prefixes.candidates(&key, |visit| {
                if let Visit::Candidate((prefix, number), _) = visit {
                    numbers.extend(key.starts_with(prefix).then_some(number));
                }
                true
            });
            numbers.sort_unstable();
            numbers.dedup();
        }
        numbers
    }

    /// Tells of the keys that have ended, though the sweep has not got to them. It is behind `since` this time.
    fn anticipate_sweep(&mut self, since: Time, state: &State) {
        let (age, stamp) = (state.tables.age(), state.tables.stamp);
        while let Some(&(_, entry)) = self.by_end.first().filter(|it| it.0 <= age) {
            self.give_up(entry);
        }
        // Only the sweep can name the keys of a prefix.
        if stamp.since(since.max(self.emptied_at)) > SWEEP_LAG_MAX {
            self.emptied_at = stamp;
            for (&number, _) in self.registrations.iter().filter(|it| !it.1.prefixes.is_empty()) {
                self.news.entry(number).or_default().are_prefixes_behind = true;
            }
        }
    }

    fn follow_move(&mut self, state: &State) {
        self.tell_all(|news| news.have_slots_moved = true);
        let gone = SlotSet::all().difference(state.keyspace.owned());
        for ids in gone.ranges().map(key_ids_in).filter(|_| Rule::MovesInvalidate.is_kept()) {
            while let Some((&entry, _)) = self.keys.range((ids.start, 0)..(ids.end, 0)).next() {
                self.give_up(entry);
            }
        }
    }

    /// Goes round the keys, of which there must be some.
    fn next_key(&mut self) -> (KeyId, Number) {
        let next = self.keys.range(self.cursor..).next().or(self.keys.first_key_value());
        let entry @ (id, number) = *next.expect("there are keys").0;
        self.cursor = (id, number + 1);
        entry
    }

    fn give_up(&mut self, entry @ (id, number): (KeyId, Number)) {
        if self.remove(entry) {
            self.news.entry(number).or_default().lost.push(id);
        }
    }

    /// Removes the entry, if there is one. Returns whether its registration goes on.
    fn remove(&mut self, entry @ (_, number): (KeyId, Number)) -> bool {
        let end = self.keys.remove(&entry).inspect(|&end| _ = self.by_end.remove(&(end, entry)));
        let removed = usize::from(end.is_some());
        let registration = self.registrations.get_mut(&number);
        let goes_on = registration.is_some();
        *registration.map_or(&mut self.orphans, |it| &mut it.key_count) -= removed;
        goes_on
    }

    fn tell_all(&mut self, tell: impl Fn(&mut Invalidations)) {
        self.registrations.keys().for_each(|&number| tell(self.news.entry(number).or_default()));
    }

    fn send(&mut self, state: &State, links: &mut Links) {
        for (number, news) in std::mem::take(&mut self.news) {
            let Registration { link, name: registration, .. } = self.registrations[&number];
            let news = Invalidations { registration, stamp: state.tables.stamp, ..news };
            links.send(link, Response::Invalidations(Box::new(news)));
        }
    }
}
