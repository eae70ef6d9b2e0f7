//! The name of a key that expires, as its slot's endings keep it.

use std::ops::Deref;

use bytes::Bytes;
use triomphe::Arc;

use super::Member;
use crate::collections::Named;

#[derive(Clone)]
pub enum Key {
    /// The whole of a small packed entry, so that the name takes no memory of its own.
    Within(Arc<[u8]>),
    Own(Member),
}

impl Key {
    /// A copy of the name adds little to a larger entry, which is then spared a look-up each time that it is made anew.
    pub(super) const WITHIN_BYTES_MAX: usize = 256;
}

impl Deref for Key {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Key::Within(entry) => super::entry::unpack(entry).0.key,
            Key::Own(name) => name,
        }
    }
}

impl Named for Key {
    const IS_BUNCHED: bool = true;

    #[inline]
    fn name(&self) -> &[u8] {
        self
    }

    fn bound(&self) -> Bytes {
        if let Key::Own(name) = self { name.bound() } else { Bytes::copy_from_slice(self) }
    }

    #[inline]
    fn warm(&self) {
        std::hint::black_box(self.len());
    }
}
