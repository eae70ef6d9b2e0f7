//! The options with which `XADD` and `XTRIM` drop a stream's oldest entries.

use super::ids;
use crate::access::Writer;
use crate::commands::args::{integer, is};
use crate::errors::error;
use crate::value::{Stream, StreamId};
use bytes::Bytes;
use resp::Reply;

/// `~` trims in whole pages of this many entries, as Redis does by default. Pages are counted from
/// the first entry that was ever added, and have nothing to do with how entries are stored.
pub const PAGE_ENTRIES: usize = 100;
const DEFAULT_LIMIT: usize = 100 * PAGE_ENTRIES;

#[derive(Clone, Copy)]
enum Threshold {
    Length(usize),
    Id(StreamId),
}

#[derive(Default)]
pub struct Trimming {
    threshold: Option<Threshold>,
    is_approximate: bool,
    limit: Option<usize>,
}

impl Trimming {
    /// Takes one option off the front of `words`. Returns false if they start with something else.
    pub fn take_option(&mut self, words: &mut &[Bytes]) -> Result<bool, Reply> {
        let natural = |arg, complaint| usize::try_from(integer(arg)?).or(Err(error(complaint)));
        let (name, value, rest) = match *words {
            [name, limit, rest @ ..] if is(name, "limit") => {
                self.limit = Some(natural(limit, "ERR The LIMIT argument must be >= 0.")?);
                *words = rest;
                return Ok(true);
            }
            [name, ..] if !is(name, "maxlen") && !is(name, "minid") => return Ok(false),
            [name, sign, value, rest @ ..] if sign == "~" || sign == "=" => {
                self.is_approximate = sign == "~";
                (name, value, rest)
            }
            [name, value, rest @ ..] => (name, value, rest),
            _ => return Ok(false),
        };
        if self.threshold.is_some() {
            return Err(error(
                "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
            ));
        }
        self.threshold = Some(if is(name, "minid") {
            Threshold::Id(ids::exact(value)?)
        } else {
            Threshold::Length(natural(value, "ERR The MAXLEN argument must be >= 0.")?)
        });
        *words = rest;
        Ok(true)
    }

    /// Checks that the options make sense together.
    pub fn check(&self, needs_threshold: bool) -> Result<(), Reply> {
        Err(error(match (self.threshold, self.limit) {
            (None, Some(1..)) => {
                "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy"
            }
            (None, _) if needs_threshold => {
                "ERR syntax error, XTRIM must be called with a trimming strategy"
            }
            (_, Some(_)) if !self.is_approximate => {
                "ERR syntax error, LIMIT cannot be used without the special ~ option"
            }
            _ => return Ok(()),
        }))
    }

    /// How many entries to drop, once the one with id `new`, if any, has been added. The request is
    /// charged for dropping them, which takes time for each block and not for each entry.
    pub fn count(&self, stream: &Stream, new: Option<StreamId>, db: &Writer) -> usize {
        let prices = db.prices();
        let length = stream.len() + usize::from(new.is_some());
        let surplus = match self.threshold {
            None => return 0,
            Some(Threshold::Length(wanted)) => length.saturating_sub(wanted),
            Some(Threshold::Id(least)) => {
                let rank = stream.rank(least);
                db.charge_request(
                    stream.items().search_cost(prices) + stream.items().seek_cost(rank, prices),
                );
                rank + usize::from(new.is_some_and(|id| id < least))
            }
        };
        let count =
            if self.is_approximate { self.in_pages(surplus, length, stream) } else { surplus };
        // The entries of the last block that it reaches are dropped one at a time.
        let item_bytes = stream.items().size() / stream.len().max(1);
        db.charge_request(
            count.min(8192 / item_bytes.max(16)) * prices.copy(item_bytes) + count / 16,
        );
        count
    }

    fn in_pages(&self, surplus: usize, length: usize, stream: &Stream) -> usize {
        let count = match self.limit.unwrap_or(DEFAULT_LIMIT) {
            0 => surplus,
            limit => surplus.min(limit),
        };
        let gone = stream.marks().added.saturating_sub(stream.len() as u64) as usize % PAGE_ENTRIES;
        if count == length { count } else { count.saturating_sub((gone + count) % PAGE_ENTRIES) }
    }
}
