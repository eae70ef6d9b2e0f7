//! Counts the bytes that a request holds in memory until it ends.
//!
//! The limit on work does not bound those: copying is so cheap that a second of it fills gigabytes.

use level::Limits;

/// The bytes of some strings.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Built {
    total: usize,
    longest: usize,
}

impl Built {
    #[inline]
    pub fn bytes(self) -> usize {
        self.total
    }

    #[inline]
    pub fn with(self, bytes: usize, limits: Limits) -> Built {
        let bytes = bytes.saturating_add(limits.built_string());
        Built { total: self.total.saturating_add(bytes), longest: self.longest.max(bytes) }
    }

    /// The longest string has an allowance of its own, so that a request can always handle one value.
    #[inline]
    pub fn exceeds(self, limit: usize) -> bool {
        self.total - self.longest.min(limit) > limit
    }
}
