//! The libraries of functions that a shard holds.
//!
//! Every shard must come to hold the same ones, though it may apply a change later than the others, or learn of it
//! only from one of them. So a change has one *version* in all shards, and of two changes to a library the higher stands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use level::fixed::size;
use prost::Message;
use script::{Function, Script};
use timestamp::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub struct Library {
    pub script: Script,
    pub functions: Vec<Function>,
}

/// A function's library, and its place there.
type Placed = (Arc<Library>, usize);

#[derive(Clone)]
struct Entry {
    version: Time,
    /// Absent if it has been deleted.
    library: Option<Arc<Library>>,
}

#[derive(Clone, Default)]
pub struct Libraries {
    entries: Arc<BTreeMap<Bytes, Entry>>,
    /// By their names in lower case.
    functions: Arc<BTreeMap<Vec<u8>, Placed>>,
    /// The version of the last flush, which stands for every name that has no entry.
    flushed: Time,
    digest: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct SavedLibraries {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<SavedEntry>,
    #[prost(message, required, tag = "2")]
    flushed: Time,
}

#[derive(Clone, PartialEq, Message)]
struct SavedEntry {
    #[prost(bytes = "bytes", tag = "1")]
    name: Bytes,
    #[prost(message, required, tag = "2")]
    version: Time,
    #[prost(bytes = "bytes", optional, tag = "3")]
    source: Option<Bytes>,
    #[prost(message, repeated, tag = "4")]
    functions: Vec<Function>,
}

impl Libraries {
    pub fn get(&self, name: &[u8]) -> Option<&Library> {
        self.entries.get(name)?.library.as_deref()
    }

    /// That of the last change to a library, which may have deleted it.
    pub fn version(&self, name: &[u8]) -> Option<Time> {
        Some(self.entries.get(name)?.version)
    }

    /// See [`wire::MapExchange::library_digest`].
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, &Library)> {
        self.entries.iter().filter_map(|(name, entry)| Some((name, entry.library.as_deref()?)))
    }

    pub fn function(&self, name: &[u8]) -> Option<Placed> {
        self.functions.get(&name.to_ascii_lowercase()).cloned()
    }

    /// A function of this library whose name another library uses too.
    pub fn clash(&self, name: &[u8]) -> Option<&Function> {
        let own = self.get(name)?;
        let mut all =
            self.iter().flat_map(|(_, it)| it.functions.iter().map(move |function| (it, function)));
        let found = all.find(|&(library, function)| {
            let holder = &*self.functions[&function.name.to_ascii_lowercase()].0;
            !std::ptr::eq(holder, library)
                && [holder, library].iter().any(|it| std::ptr::eq(*it, own))
        });
        found.map(|(_, function)| function)
    }

    pub fn weight(&self) -> usize {
        let of_function = |it: &Function| {
            size::FUNCTION + it.name.len() + it.description.as_ref().map_or(0, Bytes::len)
        };
        let of_library = |(_, it): (_, &Library)| {
            it.script.source().len() + it.functions.iter().map(of_function).sum::<usize>()
        };
        self.entries
            .keys()
            .map(|name| size::FUNCTION + name.len())
            .chain(self.iter().map(of_library))
            .sum()
    }

    fn deleted(&self) -> impl Iterator<Item = (Time, &Bytes)> {
        self.entries.iter().filter(|it| it.1.library.is_none()).map(|(name, it)| (it.version, name))
    }

    /// The part of the weight that deleted libraries have.
    pub fn deleted_weight(&self) -> usize {
        self.deleted().map(|(_, name)| size::FUNCTION + name.len()).sum()
    }

    /// The oldest deletions are forgotten first. A shard that has missed one can then bring its library back.
    pub fn forget_deleted_beyond(&mut self, most_weight: usize) {
        let mut surplus = self.deleted_weight().saturating_sub(most_weight);
        if surplus == 0 {
            return;
        }
        let mut deleted = BTreeSet::from_iter(self.deleted().map(|it| (it.0, it.1.clone())));
        while let Some((_, name)) = deleted.pop_first().filter(|_| surplus > 0) {
            surplus = surplus.saturating_sub(size::FUNCTION + name.len());
            Arc::make_mut(&mut self.entries).remove(&name);
        }
    }

    /// As [`Libraries::absorb`], but two shards that do this at once agree even on changes of one version.
    pub fn reconcile(&mut self, mut other: Libraries) {
        let rank = |it: &Entry| (it.version, it.library.as_ref().map(|it| it.script.sha()));
        Arc::make_mut(&mut other.entries)
            .retain(|name, entry| self.entries.get(name).is_none_or(|own| rank(own) < rank(entry)));
        self.absorb(&other);
    }

    /// Sets or deletes libraries, after a flush if it `flushes`. Whatever has a higher version stays.
    pub fn change(
        &mut self,
        version: Time,
        flushes: bool,
        changes: &[(Bytes, Option<Arc<Library>>)],
    ) {
        if flushes {
            Arc::make_mut(&mut self.entries).retain(|_, entry| entry.version > version);
        }
        let entries =
            changes.iter().cloned().map(|(name, library)| (name, Entry { version, library }));
        let flushed = if flushes { version } else { Time::ZERO };
        self.absorb(&Libraries {
            entries: Arc::new(entries.collect()),
            flushed,
            ..Libraries::default()
        });
    }

    /// Takes whatever another shard has that is not older than this one's.
    pub fn absorb(&mut self, other: &Libraries) {
        let entries = Arc::make_mut(&mut self.entries);
        for (name, entry) in other.entries.iter() {
            if entries.get(name).is_none_or(|own| own.version <= entry.version) {
                entries.insert(Bytes::copy_from_slice(name), entry.clone());
            }
        }
        self.flushed = self.flushed.max(other.flushed);
        entries.retain(|_, entry| entry.version >= self.flushed);
        let libraries = entries.values().filter_map(|entry| entry.library.as_ref());
        let functions = libraries.flat_map(|library| {
            let names = library.functions.iter().map(|it| it.name.to_ascii_lowercase());
            names.enumerate().map(|(at, name)| (name, (library.clone(), at)))
        });
        self.functions = Arc::new(functions.collect());
        self.digest =
            self.iter().fold(0, |all, (_, it)| xxh3_64_with_seed(&it.script.sha().0, all));
    }

    /// Absent if no library was ever loaded.
    pub fn save(&self) -> Option<SavedLibraries> {
        let entries = self.entries.iter().map(|(name, Entry { version, library })| SavedEntry {
            name: name.clone(),
            version: *version,
            source: library.as_ref().map(|it| it.script.source().clone()),
            functions: library.as_ref().map_or(Vec::new(), |it| it.functions.clone()),
        });
        let saved = SavedLibraries { entries: entries.collect(), flushed: self.flushed };
        Some(saved).filter(|it| *it != SavedLibraries::default())
    }

    pub fn load(SavedLibraries { entries, flushed }: SavedLibraries) -> Libraries {
        // The strings are copied, since they may be slices of a whole checkpoint.
        let copy =
            |it: &Function| Function::decode(&it.encode_to_vec()[..]).expect("we encoded it");
        let entries = entries.into_iter().map(|SavedEntry { name, version, source, functions }| {
            let functions = functions.iter().map(copy).collect();
            let library =
                source.map(|it| Library { script: Script::of_library(&it), functions }.into());
            (name, Entry { version, library })
        });
        let mut libraries = Libraries::default();
        libraries.absorb(&Libraries {
            entries: Arc::new(entries.collect()),
            flushed,
            ..Libraries::default()
        });
        libraries
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn shards_agree_whatever_the_order_of_changes_and_whichever_came_by_a_move() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300 {
            let mut changes = Vec::from_iter((1..9u8).map(|number| {
                let script = Script::of_library(&[number]);
                let library =
                    rng.random_bool(0.7).then(|| Library { script, functions: vec![] }.into());
                let name = Bytes::from(rng.random_range(0..3).to_string());
                (Time::from_nanos(number.into()), rng.random_bool(0.15), [(name, library)])
            }));
            let apply = |changes: &[(Time, bool, [_; 1])]| {
                let mut libraries = Libraries::default();
                changes
                    .iter()
                    .for_each(|(version, flushes, it)| libraries.change(*version, *flushes, it));
                libraries
            };
            let in_order = apply(&changes).save();
            changes.shuffle(&mut rng);
            let (own, givers) = changes.split_at(rng.random_range(0..=8));
            let mut taker = apply(own);
            taker.absorb(&Libraries::load(apply(givers).save().unwrap_or_default()));
            assert_eq!(taker.save(), in_order);
        }
    }
}
