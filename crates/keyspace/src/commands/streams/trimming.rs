//! The options with which `XADD` and `XTRIM` drop a stream's oldest entries.

use super::acks::References;
use super::{has_groups, ids};
use crate::access::Writer;
use crate::commands::args::{integer, is};
use crate::errors::error;
use crate::meter::Meter;
use crate::value::{ConsumerGroup, Stream, StreamId};
use bytes::Bytes;
use level::Level;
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
    references: Option<References>,
}

/// The entries that a trim drops.
#[derive(Default)]
pub struct Dropped {
    /// So many of the oldest.
    oldest: usize,
    /// Those behind an entry that stays.
    scattered: Vec<StreamId>,
    /// Those that must no longer be pending.
    forgotten: Vec<StreamId>,
}

impl Dropped {
    pub fn count(&self) -> usize {
        self.oldest + self.scattered.len()
    }

    pub fn apply(&self, stream: &mut Stream) {
        stream.trim(self.oldest);
        self.scattered.iter().for_each(|id| _ = stream.take_out(*id));
        self.forgotten.iter().for_each(|id| stream.forget_everywhere(*id));
    }
}

impl Trimming {
    /// Takes one option off the front of `words`. Returns false if they start with something else.
    pub fn take_option(&mut self, words: &mut &[Bytes], db: &Writer) -> Result<bool, Reply> {
        let references = words.first().and_then(|word| References::parse(word));
        if references.is_some() && self.references.is_none() && has_groups(db.meter()) {
            (self.references, *words) = (references, &words[1..]);
            return Ok(true);
        }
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

    /// The entries to drop, once the one with id `new`, if any, has been added. The request is charged for that.
    pub fn plan(&self, stream: &Stream, new: Option<StreamId>, db: &Writer) -> Dropped {
        let prices = db.prices();
        let length = stream.len() + usize::from(new.is_some());
        let surplus = match self.threshold {
            None => return Dropped::default(),
            Some(Threshold::Length(wanted)) => length.saturating_sub(wanted),
            Some(Threshold::Id(least)) => {
                let rank = stream.rank(least);
                db.charge_request(
                    stream.items().search_cost(prices) + stream.items().seek_cost(rank, prices),
                );
                rank + usize::from(new.is_some_and(|id| id < least))
            }
        };
        let count = match self.references.unwrap_or_default() {
            References::Keep if self.is_approximate => self.in_pages(surplus, length, stream),
            References::Keep => surplus,
            _ if stream.group_count() == 0 => self.limited(surplus),
            references => {
                return self.one_by_one(stream, new, self.limited(surplus), references, db);
            }
        };
        // Dropping takes time for each block, and for each entry only in the last block that it reaches.
        let item_bytes = stream.items().size() / stream.len().max(1);
        db.charge_request(
            count.min(8192 / item_bytes.max(16)) * prices.copy(item_bytes) + count / 16,
        );
        Dropped { oldest: count, ..Dropped::default() }
    }

    /// Asks the groups about each entry. An `XADD`, and a trim with `~`, stop short and are not refused.
    fn one_by_one(
        &self,
        stream: &Stream,
        new: Option<StreamId>,
        most: usize,
        references: References,
        db: &Writer,
    ) -> Dropped {
        let (meter, prices, mut dropped) = (db.meter(), db.prices(), Dropped::default());
        let (each, may_stop) =
            (references.cost(stream, prices), new.is_some() || self.is_approximate);
        let pause = if may_stop { meter.work() + db.limits().work() / 4 } else { usize::MAX };
        let is_kept = |id: StreamId| references == References::Respect && stream.is_needed(id);
        let is_unread = |id| {
            references == References::Respect
                && stream.groups().any(|(_, it)| it.cursor.last_id < id)
        };
        let passes_pending =
            references == References::Respect && most > 0 && meter.level().reaches(Level::THIRD);
        let mut pending =
            (passes_pending && meter.charge(each)).then(|| pending_test(stream, meter));
        for (index, id) in stream.unmetered().map(|it| it.id()).chain(new).enumerate() {
            let is_done = dropped.count() == most
                || matches!(self.threshold, Some(Threshold::Id(least)) if id >= least);
            if is_done || meter.work() > pause {
                break;
            } else if pending.as_mut().is_some_and(|is_pending| is_pending(id)) {
                continue;
            } else if !meter.charge(each) || is_unread(id) {
                break;
            } else if is_kept(id) {
                continue;
            } else if index == dropped.oldest {
                dropped.oldest += 1;
            } else {
                meter.charge(stream.deletion_cost(prices));
                dropped.scattered.push(id);
            }
            dropped.forgotten.extend((references == References::Delete).then_some(id));
        }
        dropped
    }

    fn limited(&self, surplus: usize) -> usize {
        match self.limit.unwrap_or(DEFAULT_LIMIT) {
            limit @ 1.. if self.is_approximate => surplus.min(limit),
            _ => surplus,
        }
    }

    fn in_pages(&self, surplus: usize, length: usize, stream: &Stream) -> usize {
        let count = self.limited(surplus);
        let gone = stream.marks().added.saturating_sub(stream.len() as u64) as usize % PAGE_ENTRIES;
        if count == length { count } else { count.saturating_sub((gone + count) % PAGE_ENTRIES) }
    }
}

/// Tells whether some group has an entry pending, for ids in rising order. It walks beside them, and so seldom searches.
fn pending_test<'a>(stream: &'a Stream, meter: &'a Meter) -> impl FnMut(StreamId) -> bool {
    let walk =
        |group: &'a ConsumerGroup, first| group.pending_from(first).map(|it| it.0).peekable();
    let mut walks = Vec::from_iter(stream.groups().map(|(_, it)| (it, walk(it, StreamId::MIN))));
    move |id| {
        walks.iter_mut().any(|(group, ids)| {
            ids.next_if(|&it| it < id);
            if ids.peek().is_some_and(|&it| it < id) && meter.charge(meter.prices().lookup()) {
                *ids = walk(group, id);
            }
            meter.charge(meter.prices().next_pending()) && ids.peek() == Some(&id)
        })
    }
}
