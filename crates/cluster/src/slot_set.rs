//! Sets of slots, which are what shards own and hand to each other.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use crate::ALL_SLOTS;

/// Any slots of any databases. It is written as in `0-99,200`.
#[derive(Clone, PartialEq, Eq, prost::Message)]
#[prost(skip_debug)]
pub struct SlotSet {
    /// The start and the end of each range, in strictly ascending order.
    #[prost(uint32, repeated, tag = "1")]
    bounds: Vec<u32>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("slots are written as in 0-99,200, with numbers below {ALL_SLOTS}")]
pub struct BadSlots;

impl SlotSet {
    pub const EMPTY: &SlotSet = &SlotSet { bounds: Vec::new() };

    pub fn all() -> SlotSet {
        SlotSet::from(0..ALL_SLOTS as u16)
    }

    /// Whether a set that was decoded from another process's bytes can be used.
    pub fn is_sound(&self) -> bool {
        self.bounds.len().is_multiple_of(2)
            && self.bounds.is_sorted_by(|a, b| a < b)
            && self.bounds.last().is_none_or(|&end| end as usize <= ALL_SLOTS)
    }

    #[inline]
    pub fn contains(&self, slot: u16) -> bool {
        self.bounds.partition_point(|&bound| bound <= slot.into()) % 2 == 1
    }

    pub fn is_empty(&self) -> bool {
        self.bounds.is_empty()
    }

    pub fn len(&self) -> usize {
        self.ranges().map(|range| range.len()).sum()
    }

    /// The longest ranges that it is made of, in ascending order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u16>> + Clone {
        self.bounds.as_chunks().0.iter().map(|&[start, end]| start as u16..end as u16)
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> + Clone {
        self.ranges().flatten()
    }

    pub fn first(&self) -> Option<u16> {
        self.iter().next()
    }

    /// The first range of its slots at or above `slot`.
    pub fn range_from(&self, slot: u16) -> Option<Range<u16>> {
        let passed = self.bounds.partition_point(|&bound| bound <= slot.into());
        let &[start, end] = self.bounds.as_chunks().0.get(passed / 2)?;
        Some(slot.max(start as u16)..end as u16)
    }

    pub fn union(&self, other: &SlotSet) -> SlotSet {
        self.combine(other, |ours, theirs| ours || theirs)
    }

    pub fn intersection(&self, other: &SlotSet) -> SlotSet {
        self.combine(other, |ours, theirs| ours && theirs)
    }

    pub fn difference(&self, other: &SlotSet) -> SlotSet {
        self.combine(other, |ours, theirs| ours && !theirs)
    }

    pub fn is_subset(&self, other: &SlotSet) -> bool {
        self.difference(other).is_empty()
    }

    pub fn is_disjoint(&self, other: &SlotSet) -> bool {
        self.intersection(other).is_empty()
    }

    fn combine(&self, other: &SlotSet, keep: impl Fn(bool, bool) -> bool) -> SlotSet {
        let mut bounds = [&self.bounds[..], &other.bounds].concat();
        bounds.sort_unstable();
        let mut is_inside = false;
        bounds.retain(|&bound| {
            let is_kept = keep(self.contains(bound as u16), other.contains(bound as u16));
            std::mem::replace(&mut is_inside, is_kept) != is_kept
        });
        SlotSet { bounds }
    }

    fn of_ranges(mut ranges: Vec<Range<u16>>) -> SlotSet {
        ranges.sort_unstable_by_key(|range| range.start);
        let mut bounds: Vec<u32> = Vec::new();
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            assert!(usize::from(range.end) <= ALL_SLOTS, "there are no slots {range:?}");
            match bounds.last_mut() {
                Some(end) if *end >= range.start.into() => *end = u32::max(*end, range.end.into()),
                _ => bounds.extend([range.start, range.end].map(u32::from)),
            }
        }
        SlotSet { bounds }
    }
}

impl serde::Serialize for SlotSet {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for SlotSet {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<SlotSet, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

impl From<Range<u16>> for SlotSet {
    fn from(range: Range<u16>) -> SlotSet {
        SlotSet::of_ranges(vec![range])
    }
}

impl FromIterator<Range<u16>> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Range<u16>>>(ranges: I) -> SlotSet {
        SlotSet::of_ranges(ranges.into_iter().collect())
    }
}

impl FromIterator<u16> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u16>>(slots: I) -> SlotSet {
        slots.into_iter().map(|slot| slot..slot + 1).collect()
    }
}

impl FromStr for SlotSet {
    type Err = BadSlots;

    fn from_str(text: &str) -> Result<SlotSet, BadSlots> {
        let slot = |text: &str| text.parse().ok().filter(|&it: &u16| usize::from(it) < ALL_SLOTS);
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(slot(first)?..slot(last)? + 1).filter(|range| !range.is_empty())
        };
        text.split_terminator(',').map(range).collect::<Option<_>>().ok_or(BadSlots)
    }
}

impl fmt::Display for SlotSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (position, range) in self.ranges().enumerate() {
            write!(f, "{}{}", if position > 0 { "," } else { "" }, range.start)?;
            if range.len() > 1 {
                write!(f, "-{}", range.end - 1)?;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for SlotSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{{{self}}}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_combine_as_bits_do_and_survive_being_written() {
        let set = |bits: u8| SlotSet::from_iter((0..6u16).filter(|slot| bits >> slot & 1 == 1));
        for (a, b) in (0..64).flat_map(|a| (0..64).map(move |b| (a, b))) {
            assert_eq!(set(a).union(&set(b)), set(a | b));
            assert_eq!(set(a).intersection(&set(b)), set(a & b));
            assert_eq!(set(a).difference(&set(b)), set(a & !b));
            assert_eq!(set(a).len(), a.count_ones() as usize);
            assert_eq!(set(a).to_string().parse(), Ok(set(a)));
            assert!(set(a).is_sound());
        }
    }

    #[test]
    fn bad_text_is_refused() {
        for text in ["a", "5-4", "1-", ",", "31744", "0-65535", "1,,2"] {
            assert_eq!(text.parse::<SlotSet>(), Err(BadSlots), "{text}");
        }
    }
}
