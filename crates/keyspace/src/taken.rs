//! What pops have handed to a client, kept so that it can be put back if it never arrives.

use std::ops::Range;

use crate::collections::End;
use crate::value::Score;
use bytes::Bytes;

/// What an item was popped from, with all that it takes to put it back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    List,
    /// The right end of a list. A receipt has this for a pop from level 2, and for any removal from level 3.
    ListTail,
    Set,
    SortedSet(Score),
    /// The item is the value of a string. Only a script or transaction takes one.
    String,
    /// The item is the name of a hash's field, which has this length, and then its value. The same holds.
    Field(u32),
}

/// Above the code of any field.
const LIST_TAIL: u64 = 1 << 33;

impl Origin {
    /// The end from which it was taken, if that was a list's.
    pub fn list_end(self) -> Option<crate::End> {
        match self {
            Origin::List => Some(crate::End::Left),
            Origin::ListTail => Some(crate::End::Right),
            _ => None,
        }
    }

    #[inline]
    pub fn of_end(end: End) -> Origin {
        if end == End::Right { Origin::ListTail } else { Origin::List }
    }

    /// That of the items with these ranks in a list of this length. Those of the tail count as popped, the last first.
    pub(crate) fn of_ranks(ranks: &Range<usize>, length: usize) -> Origin {
        if ranks.start > 0 && ranks.end == length { Origin::ListTail } else { Origin::List }
    }

    /// A number for receipts and checkpoints. A list's is zero, which they need not store. No score has
    /// a position as low as any of the others.
    #[inline]
    pub fn code(self) -> u64 {
        match self {
            Origin::List => 0,
            Origin::ListTail => LIST_TAIL,
            Origin::Set => 1,
            Origin::SortedSet(score) => score.position(),
            Origin::String => 2,
            Origin::Field(name_bytes) => 3 + u64::from(name_bytes),
        }
    }

    pub fn from_code(code: u64) -> Origin {
        match (Score::at(code), code) {
            (Some(score), _) => Origin::SortedSet(score),
            (None, 0) => Origin::List,
            (None, LIST_TAIL) => Origin::ListTail,
            (None, 1) => Origin::Set,
            (None, 2) => Origin::String,
            (None, _) => Origin::Field((code - 3) as u32),
        }
    }

    /// Parts an item into the name of its field, which is empty unless it has one, and its value.
    pub fn split(self, item: &Bytes) -> (Bytes, Bytes) {
        let at = item.len() - self.value(item).len();
        (item.slice(..at), item.slice(at..))
    }

    /// An item without the name of its field.
    pub fn value(self, item: &[u8]) -> &[u8] {
        let at = if let Origin::Field(bytes) = self { item.len().min(bytes as usize) } else { 0 };
        &item[at..]
    }

    /// The command that puts an item back, at the `left` end if it is a list's. A member, field or
    /// string that has been set again meanwhile keeps its newer score or value.
    pub fn put_back(self, key: Bytes, item: Bytes, left: bool) -> Vec<Bytes> {
        match self {
            Origin::List | Origin::ListTail => {
                vec![if left { "lpush" } else { "rpush" }.into(), key, item]
            }
            Origin::Set => vec!["sadd".into(), key, item],
            Origin::SortedSet(score) => vec!["zadd".into(), key, "nx".into(), score.text(), item],
            Origin::String => vec!["setnx".into(), key, item],
            Origin::Field(_) => {
                let (name, value) = self.split(&item);
                vec!["hsetnx".into(), key, name, value]
            }
        }
    }
}

/// Items with their keys. Small ones are copied end to end: that costs less than sharing each.
#[derive(Debug, Default, PartialEq)]
pub struct Taken {
    /// The age at which the key that was last edited was to end. A lone pop has only one key, which may be gone now.
    pub key_end: Option<u64>,
    bytes: Vec<u8>,
    lengths: Vec<(usize, usize, Origin)>,
    large_items: Vec<Bytes>,
}

impl Taken {
    const KEPT_BYTES: usize = 64 << 10;
    const LARGE_BYTES: usize = 4 << 10;

    #[inline]
    pub(crate) fn push(&mut self, key: &[u8], item: &Bytes, origin: Origin) {
        self.bytes.extend_from_slice(key);
        if item.len() < Self::LARGE_BYTES {
            self.bytes.extend_from_slice(item);
        } else {
            self.large_items.push(item.clone());
        }
        self.lengths.push((key.len(), item.len(), origin));
    }

    /// Each key with its item and origin.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8], Origin)> {
        let (mut rest, mut large_items) = (&self.bytes[..], self.large_items.iter());
        self.lengths.iter().map(move |&(key, item, origin)| {
            let mut take = |length| rest.split_off(..length).expect("it was pushed");
            let key = take(key);
            if item < Self::LARGE_BYTES {
                (key, take(item), origin)
            } else {
                (key, &large_items.next().expect("it was pushed")[..], origin)
            }
        })
    }

    #[inline]
    pub fn clear(&mut self) {
        self.lengths.clear();
        self.large_items.clear();
        self.bytes.clear();
        self.bytes.shrink_to(Self::KEPT_BYTES);
    }
}
