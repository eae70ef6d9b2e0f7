//! The numbers that may be the tokens of leased jobs.
//!
//! A token has 16 digits, and Lua's `tostring`, `..` and `cjson` round a number to 14. The result ends in 00, so from
//! level 4 no token does, and a rounded one can never finish another job.

use crate::Level;

impl Level {
    /// Whether this may be a rounded token, and so is given to no job.
    #[inline]
    pub const fn is_round_token(self, token: u64) -> bool {
        token.is_multiple_of(100) && self.reaches(Level::FOURTH)
    }

    /// The tokens from `least` on. From level 4 they end where a number of Lua or JavaScript would be rounded.
    #[inline]
    pub fn tokens_from(self, least: u64) -> impl Iterator<Item = u64> + Clone {
        let end = if self.reaches(Level::FOURTH) { 1 << 53 } else { i64::MAX as u64 };
        (least..end).filter(move |&it| !self.is_round_token(it))
    }
}
