//! An item of a list, or a member of a set or sorted set, however it is stored.

use std::cmp::Ordering;
use std::ops::Deref;

use super::Member;

#[derive(Clone, Copy)]
pub enum Name<'a> {
    Plain(&'a [u8]),
    Shared(&'a Member),
    /// The length and the text of what is stored as an integer.
    Digits(u8, [u8; 20]),
}

impl Name<'_> {
    #[inline]
    pub(super) fn of_integer(integer: i64) -> Self {
        let (mut buffer, mut digits) = (itoa::Buffer::new(), [0; 20]);
        let text = buffer.format(integer).as_bytes();
        digits[..text.len()].copy_from_slice(text);
        Name::Digits(text.len() as u8, digits)
    }

    /// A member of a large set is shared, not copied.
    pub(crate) fn member(self) -> Member {
        if let Name::Shared(member) = self { member.clone() } else { self[..].into() }
    }
}

impl Deref for Name<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Name::Plain(bytes) => bytes,
            Name::Shared(member) => member,
            Name::Digits(len, digits) => &digits[..usize::from(*len)],
        }
    }
}

impl AsRef<[u8]> for Name<'_> {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Name<'_> {
    fn eq(&self, other: &Self) -> bool {
        self[..] == other[..]
    }
}

impl Eq for Name<'_> {}

impl PartialOrd for Name<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Name<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self[..].cmp(&other[..])
    }
}
