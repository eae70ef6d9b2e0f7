//! What one command may cost. These are constants rather than settings because they decide
//! replies, which must be the same on every replica.

use resp::Reply;

/// How far `APPEND` and `SETRANGE` may grow a string.
pub const STRING_BYTES_MAX: usize = 16 << 20;

/// The largest reply, counting [`REPLY_ELEMENT_BYTES`] for each element beside its contents.
pub const REPLY_BYTES_MAX: usize = 128 << 20;
pub const REPLY_ELEMENT_BYTES: usize = 64;

/// The largest table that `LCS` fills: what Redis allows itself when strings have the same limit.
pub const LCS_CELLS_MAX: usize = STRING_BYTES_MAX / 4;

/// `COUNT` is only a hint, and a scan takes no more than this from it.
pub const SCAN_COUNT_MAX: usize = 100_000;

/// The most fields that one `HRANDFIELD` may return.
pub const DRAWS_MAX: usize = 100_000;

/// A longer timeout is cut to this, a century, so that it can be added to any time.
pub const BLOCK_MILLIS_MAX: u64 = 100 * 365 * 24 * 3_600_000;

/// The backtracking that one command may spend on its pattern.
pub const GLOB_STEPS_MAX: usize = 1 << 24;

/// Counts a reply's elements against [`REPLY_BYTES_MAX`].
#[derive(Default)]
pub(crate) struct ReplyBudget(usize);

impl ReplyBudget {
    pub fn spend(&mut self, element: &[u8]) -> Result<(), Reply> {
        self.0 += element.len() + REPLY_ELEMENT_BYTES;
        Self::check(0, self.0)
    }

    pub fn check(elements: usize, bytes: usize) -> Result<(), Reply> {
        if elements.saturating_mul(REPLY_ELEMENT_BYTES).saturating_add(bytes) > REPLY_BYTES_MAX {
            return Err(crate::errors::REPLY_TOO_LARGE);
        }
        Ok(())
    }
}
