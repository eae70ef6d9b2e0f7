//! Finds the glob patterns that may fit a name, without looking at the others.

use std::cmp::Reverse;

use bytes::Bytes;
use imbl::OrdMap;

/// Only this much of a pattern is indexed, which bounds the searches for one name.
const PREFIX_BYTES_MAX: usize = 64;

/// Counts that are filed by a pattern's *prefix*, the plain text before its first special
/// character, and by a key. `K::default()` must be the least key. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct ByPrefix<K: Ord + Clone>(OrdMap<(Bytes, Reverse<K>), u32>);

/// One step of [`ByPrefix::candidates`].
pub enum Visit<'a, K> {
    /// The index is about to be searched.
    Search,
    Candidate(&'a K, u32),
}

impl<K: Ord + Clone + Default> ByPrefix<K> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, pattern: &Bytes, key: K) -> u32 {
        self.0.get(&(prefix_of(pattern), Reverse(key))).copied().unwrap_or(0)
    }

    /// A count of zero removes the entry.
    pub fn set(&mut self, pattern: &Bytes, key: K, count: u32) {
        let place = (prefix_of(pattern), Reverse(key));
        match count {
            0 => self.0.remove(&place),
            _ => self.0.insert(place, count),
        };
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, u32)> {
        self.0.iter().map(|((_, Reverse(key)), &count)| (key, count))
    }

    /// Visits the entries whose prefix begins `name`, longest first, until `visit` returns false.
    pub fn candidates(&self, name: &Bytes, mut visit: impl FnMut(Visit<K>) -> bool) {
        let mut length = name.len().min(PREFIX_BYTES_MAX);
        'search: while !self.is_empty() && visit(Visit::Search) {
            let last = (name.slice(..length), Reverse(K::default()));
            for ((prefix, Reverse(key)), &count) in self.0.range(..=last).rev() {
                if !name.starts_with(prefix) {
                    // No earlier prefix has more in common with the name than this one.
                    length = prefix.iter().zip(name).take_while(|(a, b)| a == b).count();
                    continue 'search;
                } else if !visit(Visit::Candidate(key, count)) {
                    return;
                }
            }
            return;
        }
    }
}

pub fn prefix_of(pattern: &Bytes) -> Bytes {
    let plain = pattern.iter().take(PREFIX_BYTES_MAX).take_while(|it| !b"*?[\\".contains(it));
    // Copied, since one entry can stand for many patterns and outlive this one.
    Bytes::copy_from_slice(&pattern[..plain.count()])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::glob_matches;

    #[test]
    fn the_candidates_are_those_whose_prefix_fits_and_include_every_match() {
        let words = |letters: &'static [u8], longest: u32| {
            let base = letters.len();
            (0..=longest).flat_map(move |length| {
                let letter = move |number: usize, place| letters[number / base.pow(place) % base];
                (0..base.pow(length))
                    .map(move |number| Bytes::from_iter((0..length).map(|it| letter(number, it))))
            })
        };
        let patterns = Vec::from_iter(words(b"abc*?\\", 4).step_by(3));
        let mut index = ByPrefix::default();
        patterns.iter().for_each(|pattern| index.set(pattern, pattern.clone(), 1));
        for name in words(b"abc*", 4) {
            let mut found = Vec::new();
            index.candidates(&name, |visit| {
                if let Visit::Candidate(pattern, _) = visit {
                    found.push(pattern.clone());
                }
                true
            });
            for pattern in &patterns {
                let times = found.iter().filter(|&it| it == pattern).count();
                assert_eq!(times, usize::from(name.starts_with(&prefix_of(pattern))));
                assert!(times == 1 || !glob_matches(pattern, &name), "{pattern:?}, {name:?}");
            }
        }
    }
}
