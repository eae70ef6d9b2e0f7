//! The fields of a large hash. Small neighbours in the tree's order share an allocation, and a cell of the tree.
//!
//! Where runs end depends on a hash's history, so no reply, price or weight may.

use std::ops::Range;

use bytes::Bytes;
use inline_array::InlineArray;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;
use triomphe::Arc;

use crate::collections::{Named, framing, position_of};
use crate::value::{Blob, SHARED_BYTES_MIN, end_of};

const NO_EXPIRY: u64 = u64::MAX;

/// A run with more is halved. Each change copies it, and each search passes half of it.
const FIELDS_MAX: usize = 32;
const BYTES_MAX: usize = 632;

/// Framed names and values in turn.
pub(super) type Framed = SmallVec<[u8; 1024]>;

#[derive(Clone, Copy)]
pub(super) struct Field<'a> {
    pub name: &'a [u8],
    pub value: Blob<'a>,
    /// The last age at which it is there, in milliseconds.
    pub expiry: Option<u64>,
}

impl<'a> Field<'a> {
    #[inline]
    pub fn parts(self) -> (&'a [u8], Blob<'a>) {
        (self.name, self.value)
    }

    /// Fields are in the order of these.
    pub fn place(self) -> (u64, &'a [u8]) {
        (position_of(self.name), self.name)
    }

    #[inline]
    pub fn is_alive(self, age: u64) -> bool {
        self.expiry.is_none_or(|it| age < end_of(it))
    }

    fn is_large(self) -> bool {
        self.name.len().max(self.value.as_slice().len()) >= SHARED_BYTES_MIN
    }

    pub fn weight(self) -> usize {
        let own = if self.is_large() { 112 } else { 44 + framing::prefix_size(self.name.len()) };
        let life = self.expiry.map_or(0, |_| level::fixed::size::EXPIRY);
        own + self.name.len() + self.value.as_slice().len() + life
    }

    pub fn frame(self, out: &mut Framed) {
        for string in [self.name, self.value.as_slice()] {
            framing::put(string, |part| out.extend_from_slice(part));
        }
    }

    /// A run of this field, if it can share none.
    pub fn apart(self) -> Option<Run> {
        if self.is_large() {
            let value = Bytes::copy_from_slice(self.value.as_slice());
            let expiry = self.expiry.unwrap_or(NO_EXPIRY);
            return Some(Run::Large(Arc::new((self.name.into(), value, expiry))));
        }
        let mut bytes = Framed::from_slice(&self.expiry?.to_le_bytes());
        self.frame(&mut bytes);
        Some(Run::Expiring(bytes[..].into()))
    }
}

#[derive(Clone)]
pub(super) enum Run {
    /// So many small fields that do not expire, [`Framed`].
    Plain(u8, InlineArray),
    /// One small field behind its expiry.
    Expiring(InlineArray),
    Large(Arc<(Arc<[u8]>, Bytes, u64)>),
}

impl Run {
    /// Makes none, one or two runs of so many framed fields.
    pub fn plain(count: usize, bytes: &[u8]) -> impl Iterator<Item = Run> {
        let first = if count > FIELDS_MAX || bytes.len() > BYTES_MAX { count / 2 } else { 0 };
        let mut fields = Fields::of(bytes, None);
        fields.by_ref().take(first).for_each(drop);
        let (head, rest) = bytes.split_at(bytes.len() - fields.framed.len());
        let halves = [(first, head), (count - first, rest)].into_iter();
        halves.filter(|it| it.0 > 0).map(|(count, bytes)| Run::Plain(count as u8, bytes.into()))
    }

    /// The same with another expiry, if it is a large field. Its name and value are shared, not copied.
    pub fn large_with(&self, expiry: Option<u64>) -> Option<Run> {
        let Run::Large(it) = self else { return None };
        Some(Run::Large(Arc::new((it.0.clone(), it.1.clone(), expiry.unwrap_or(NO_EXPIRY)))))
    }

    #[inline]
    pub fn fields(&self) -> Fields<'_> {
        match self {
            Run::Plain(_, bytes) => Fields::of(bytes, None),
            Run::Expiring(bytes) => {
                let (expiry, rest) = bytes.split_first_chunk().expect("we packed it");
                Fields::of(rest, Some(u64::from_le_bytes(*expiry)))
            }
            Run::Large(it) => {
                let expiry = (it.2 != NO_EXPIRY).then_some(it.2);
                Fields { framed: &[], large: Some((&it.0, &it.1)), expiry }
            }
        }
    }

    #[inline]
    pub fn first(&self) -> Field<'_> {
        self.fields().next().expect("no run is empty")
    }

    #[inline]
    pub fn find(&self, name: &[u8]) -> Option<Field<'_>> {
        self.warm_whole();
        self.fields().find(|it| is_same(it.name, name))
    }
}

/// Names often begin alike, and most comparisons end here without a call.
#[inline]
fn is_same(a: &[u8], b: &[u8]) -> bool {
    a.last() == b.last() && a == b
}

/// Among framed fields, how many come before the one at this place, and which bytes it has. Those are none if it is absent.
pub(super) fn locate(bytes: &[u8], place: (u64, &[u8])) -> (usize, Range<usize>) {
    let (mut fields, mut passed) = (Fields::of(bytes, None), SmallVec::<[_; FIELDS_MAX]>::new());
    let mut start = 0;
    while let Some(Field { name, .. }) = fields.next() {
        let end = bytes.len() - fields.framed.len();
        if is_same(name, place.1) {
            return (passed.len(), start..end);
        }
        passed.push((name, std::mem::replace(&mut start, end)));
    }
    let index = passed.partition_point(|&(name, _)| (position_of(name), name) < place);
    let at = passed.get(index).map_or(bytes.len(), |it| it.1);
    (index, at..at)
}

pub(super) struct Fields<'a> {
    framed: &'a [u8],
    large: Option<(&'a [u8], &'a Bytes)>,
    expiry: Option<u64>,
}

impl<'a> Fields<'a> {
    #[inline]
    fn of(framed: &'a [u8], expiry: Option<u64>) -> Self {
        Fields { framed, large: None, expiry }
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Field<'a>;

    #[inline]
    fn next(&mut self) -> Option<Field<'a>> {
        let (name, value) = match framing::take(&mut self.framed) {
            Some(name) => (name, Blob::Packed(framing::take(&mut self.framed)?)),
            None => self.large.take().map(|(name, value)| (name, Blob::Shared(value)))?,
        };
        Some(Field { name, value, expiry: self.expiry })
    }
}

impl Named for Run {
    const IS_RUN: bool = true;

    #[inline]
    fn count(&self) -> usize {
        if let Run::Plain(count, _) = self { usize::from(*count) } else { 1 }
    }

    #[inline]
    fn warm(&self) {
        std::hint::black_box(match self {
            Run::Plain(_, bytes) | Run::Expiring(bytes) => bytes.len(),
            Run::Large(parts) => Arc::strong_count(parts),
        });
    }

    #[inline]
    fn warm_whole(&self) {
        if let Run::Plain(_, bytes) = self {
            (0..bytes.len()).step_by(64).for_each(|it| prefetch_index(&bytes[..], it));
        }
    }

    #[inline]
    fn name(&self) -> &[u8] {
        self.first().name
    }

    fn bound(&self) -> Bytes {
        if let Run::Large(it) = self { it.0.bound() } else { Bytes::copy_from_slice(self.name()) }
    }
}
