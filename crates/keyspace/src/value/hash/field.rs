//! One field of a large hash.

use bytes::Bytes;
use smallvec::SmallVec;
use triomphe::Arc;

use crate::collections::{Named, framing};
use crate::value::{Blob, SHARED_BYTES_MIN, end_of};

const NO_EXPIRY: u64 = u64::MAX;
/// It is how an empty name is framed, so a field with that name always has the long form.
const LONG_FORM: u8 = 0;

#[derive(Clone)]
pub(super) enum Field {
    /// The framed name, then the value. In the long form, [`LONG_FORM`] and the expiry come first.
    Packed(Arc<[u8]>),
    Shared(Arc<(Arc<[u8]>, Bytes, u64)>),
}

impl Field {
    pub fn new(name: &[u8], value: &[u8], expiry: Option<u64>) -> Field {
        let stored = expiry.unwrap_or(NO_EXPIRY);
        if value.len().max(name.len()) >= SHARED_BYTES_MIN {
            return Field::Shared(Arc::new((name.into(), Bytes::copy_from_slice(value), stored)));
        }
        let mut bytes = SmallVec::<[u8; 512]>::new();
        if expiry.is_some() || name.is_empty() {
            bytes.push(LONG_FORM);
            bytes.extend_from_slice(&stored.to_le_bytes());
        }
        framing::put(name, |part| bytes.extend_from_slice(part));
        bytes.extend_from_slice(value);
        Field::Packed(bytes[..].into())
    }

    /// A large name or value is shared, not copied.
    pub fn with_expiry(&self, expiry: Option<u64>) -> Field {
        match self {
            Field::Packed(_) => Field::new(self.name(), self.parts().1.as_slice(), expiry),
            Field::Shared(it) => {
                Field::Shared(Arc::new((it.0.clone(), it.1.clone(), expiry.unwrap_or(NO_EXPIRY))))
            }
        }
    }

    #[inline]
    pub fn parts(&self) -> (&[u8], Blob<'_>) {
        match self {
            Field::Packed(bytes) => {
                let mut rest = split_expiry(bytes).1;
                (framing::take(&mut rest).expect("we packed it"), Blob::Packed(rest))
            }
            Field::Shared(parts) => (&parts.0, Blob::Shared(&parts.1)),
        }
    }

    /// The last age at which it is there, in milliseconds.
    #[inline]
    pub fn expiry(&self) -> Option<u64> {
        let stored = match self {
            Field::Packed(bytes) => split_expiry(bytes).0,
            Field::Shared(parts) => parts.2,
        };
        (stored != NO_EXPIRY).then_some(stored)
    }

    #[inline]
    pub fn is_alive(&self, age: u64) -> bool {
        self.expiry().is_none_or(|it| age < end_of(it))
    }

    pub fn weight(&self) -> usize {
        let own = match self {
            Field::Packed(bytes) => 44 + split_expiry(bytes).1.len(),
            Field::Shared(parts) => 112 + parts.0.len() + parts.1.len(),
        };
        own + self.expiry().map_or(0, |_| level::fixed::size::EXPIRY)
    }
}

#[inline]
fn split_expiry(bytes: &[u8]) -> (u64, &[u8]) {
    let [LONG_FORM, rest @ ..] = bytes else { return (NO_EXPIRY, bytes) };
    let (expiry, rest) = rest.split_first_chunk().expect("we packed it");
    (u64::from_le_bytes(*expiry), rest)
}

impl Named for Field {
    #[inline]
    fn warm(&self) {
        std::hint::black_box(match self {
            Field::Packed(bytes) => Arc::strong_count(bytes) + usize::from(bytes[0]),
            Field::Shared(parts) => Arc::strong_count(parts),
        });
    }

    #[inline]
    fn name(&self) -> &[u8] {
        self.parts().0
    }

    fn bound(&self) -> Bytes {
        match self {
            Field::Packed(_) => Bytes::copy_from_slice(self.name()),
            Field::Shared(parts) => parts.0.bound(),
        }
    }
}
