//! A key's value as the import sees it, and how two are compared.

use bytes::Bytes;
use keyspace::Kind;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// One element of a value, as the arguments that would add it: a string, a list's item, a field with
/// its value and any expiry, a member, a score and its member, or a stream entry's id, fields and values.
pub type Item = SmallVec<[Bytes; 2]>;

pub fn size_of(items: &[Item]) -> usize {
    items.iter().flatten().map(Bytes::len).sum()
}

/// What is known of a key before its items are read.
#[derive(Clone, Copy)]
pub struct Head {
    pub kind: Kind,
    /// When the key expires, in Unix milliseconds.
    pub expiry: Option<i64>,
    /// An estimate, except for a string.
    pub bytes: usize,
}

/// What a stream has beside its entries.
#[derive(Clone, Default)]
pub struct Marks {
    pub last_id: Bytes,
    /// How many entries were ever added, and the highest id deleted. Redis 6 has neither.
    pub history: Option<(i64, Bytes)>,
    /// The duration and the size that `XCFGSET` sets, if the server has that command.
    pub idmp_limits: Option<[u64; 2]>,
    pub has_groups: bool,
    /// Only a key that is read as a large one comes with them.
    pub groups: Vec<super::groups::Group>,
}

/// All that is compared of a key.
pub struct Summary {
    pub head: Head,
    pub digest: u128,
    pub marks: Option<Marks>,
}

impl Summary {
    /// How `copy` differs from this, if it does. Expiries may be `slack` milliseconds apart.
    pub fn difference(&self, copy: &Summary, slack: u64) -> Option<&'static str> {
        let expiries_agree = match (self.head.expiry, copy.head.expiry) {
            (Some(ours), Some(theirs)) => ours.abs_diff(theirs) <= slack,
            (ours, theirs) => ours == theirs,
        };
        let marks_agree = self.marks.iter().zip(&copy.marks).all(|(ours, theirs)| {
            ours.last_id == theirs.last_id
                && (ours.history.is_none() || ours.history == theirs.history)
        });
        let limits = |it: &Summary| it.marks.as_ref()?.idmp_limits;
        if self.head.kind != copy.head.kind {
            Some("has another type in Waybill")
        } else if self.digest != copy.digest || !marks_agree {
            Some("has another value in Waybill")
        } else if self
            .marks
            .iter()
            .zip(&copy.marks)
            .any(|(ours, theirs)| ours.groups != theirs.groups)
        {
            Some("has other consumer groups in Waybill")
        } else if limits(self).zip(limits(copy)).is_some_and(|(ours, theirs)| ours != theirs) {
            Some("has other XCFGSET limits in Waybill")
        } else {
            (!expiries_agree).then_some("has another expiry in Waybill")
        }
    }
}

/// A hash of a value's items that does not depend on how they were paged, nor on their order where
/// the type has none.
pub struct Digest {
    kind: Kind,
    sum: u128,
    /// A scan may return an item twice.
    seen: FxHashSet<u64>,
}

impl Digest {
    pub fn new(kind: Kind) -> Digest {
        Digest { kind, sum: 0, seen: FxHashSet::default() }
    }

    pub fn add(&mut self, items: &[Item]) {
        for item in items {
            match self.kind {
                Kind::String | Kind::List | Kind::Stream => {
                    // The first step marks where an entry begins.
                    self.sum =
                        item.iter().fold(chain(!self.sum, b""), |sum, word| chain(sum, word));
                }
                Kind::Hash | Kind::Set => {
                    self.add_unordered(item.iter().fold(0, |sum, word| chain(sum, word)));
                }
                Kind::SortedSet => self.add_unordered(chain(score_bits(&item[0]), &item[1])),
            }
        }
    }

    pub fn finish(self) -> u128 {
        self.sum
    }

    fn add_unordered(&mut self, hash: u128) {
        if self.seen.insert(hash as u64) {
            self.sum = self.sum.wrapping_add(hash);
        }
    }
}

fn chain(before: u128, word: &[u8]) -> u128 {
    xxh3_128_with_seed(word, before as u64).wrapping_add(before >> 64)
}

/// Versions of Redis print the same score with different digits, and Waybill stores -0 as 0.
fn score_bits(text: &[u8]) -> u128 {
    let score = str::from_utf8(text).ok().and_then(|text| text.parse::<f64>().ok());
    score.map_or_else(|| chain(0, text), |score| (score + 0.0).to_bits().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(kind: Kind, items: &[&str]) -> u128 {
        let item = |words: &&str| words.split(' ').map(|it| Bytes::from(it.to_owned())).collect();
        let mut digest = Digest::new(kind);
        items.iter().for_each(|words| digest.add(&[item(words)]));
        digest.finish()
    }

    #[test]
    fn a_list_has_an_order_and_may_repeat_an_item() {
        let list = |items| digest(Kind::List, items);
        assert_ne!(list(&["a", "b"]), list(&["b", "a"]));
        assert_ne!(list(&["a", "b"]), list(&["a", "b", "b"]));
        assert_ne!(list(&["ab", ""]), list(&["a", "b"]));
    }

    #[test]
    fn a_scan_may_reorder_and_repeat_fields_but_not_swap_their_values() {
        let hash = |items| digest(Kind::Hash, items);
        assert_eq!(hash(&["a 1", "b 2"]), hash(&["b 2", "a 1", "b 2"]));
        assert_ne!(hash(&["a 1", "b 2"]), hash(&["a 2", "b 1"]));
    }

    #[test]
    fn scores_are_compared_as_numbers() {
        let set = |items| digest(Kind::SortedSet, items);
        assert_eq!(set(&["0.10000000000000001 a", "-0 b"]), set(&["0.1 a", "0 b"]));
        assert_ne!(set(&["inf a"]), set(&["-inf a"]));
    }
}
