//! What pops have handed to a client, kept so that it can be put back if it never arrives.

use crate::value::Score;
use bytes::Bytes;

/// What an item was popped from, with all that it takes to put it back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    List,
    Set,
    SortedSet(Score),
}

impl Origin {
    /// A number for receipts and checkpoints. A list's is zero, which they need not store.
    #[inline]
    pub fn code(self) -> u64 {
        match self {
            Origin::List => 0,
            Origin::Set => 1,
            Origin::SortedSet(score) => score.position(),
        }
    }

    pub fn from_code(code: u64) -> Origin {
        match Score::at(code) {
            Some(score) => Origin::SortedSet(score),
            None if code == 0 => Origin::List,
            None => Origin::Set,
        }
    }

    /// The command that puts an item back, at the `left` end if it is a list's. A member that has
    /// been added again meanwhile keeps its newer score.
    pub fn put_back(self, key: Bytes, item: Bytes, left: bool) -> Vec<Bytes> {
        match self {
            Origin::List => vec![if left { "lpush" } else { "rpush" }.into(), key, item],
            Origin::Set => vec!["sadd".into(), key, item],
            Origin::SortedSet(score) => vec!["zadd".into(), key, "nx".into(), score.text(), item],
        }
    }
}

/// Items with their keys. Small ones are copied end to end: that costs less than sharing each.
#[derive(Debug, Default, PartialEq)]
pub struct Taken {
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
