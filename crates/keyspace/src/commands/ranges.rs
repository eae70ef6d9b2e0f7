//! Commands on a range of a sorted set. Whether it is given by rank, by score or by name, it is
//! first turned into a range of ranks.

use super::args::{after_spaces, integer, is};
use super::lists::resolve_range;
use super::sorted_sets::{self, assemble, listing, read};
use super::{charge_members, count, store};
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::errors::{SYNTAX, error};
use crate::meter::{Excess, Meter};
use crate::value::{Entry, Member, Score, SortedSet, SortedSetView};
use bytes::Bytes;
use resp::Reply;
use std::ops::Range;

#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Rank,
    Score,
    Name,
}

/// A point between two members.
enum Boundary<'a> {
    BeforeAll,
    AfterAll,
    Score { score: Score, is_after: bool },
    Name { name: &'a [u8], is_after: bool },
}

impl<'a> Boundary<'a> {
    fn of_score(text: &[u8], is_upper: bool, meter: &Meter) -> Option<Self> {
        let open = text.strip_prefix(b"(");
        let score = match open.unwrap_or(text) {
            b"" => Score::ZERO,
            number => Score::parse_rounded(after_spaces(number), meter)?,
        };
        Some(Boundary::Score { score, is_after: is_upper != open.is_some() })
    }

    fn of_name(text: &'a [u8], is_upper: bool) -> Option<Self> {
        match text {
            b"-" => Some(Boundary::BeforeAll),
            b"+" => Some(Boundary::AfterAll),
            [b'[', name @ ..] => Some(Boundary::Name { name, is_after: is_upper }),
            [b'(', name @ ..] => Some(Boundary::Name { name, is_after: !is_upper }),
            _ => None,
        }
    }

    /// How many members come before it.
    fn rank(&self, set: SortedSetView, meter: &Meter) -> usize {
        match *self {
            Boundary::BeforeAll => 0,
            Boundary::AfterAll => set.len(),
            Boundary::Score { score, is_after } => set.count_below_score(score, is_after, meter),
            Boundary::Name { name, is_after } => set.count_below_name(name, is_after, meter),
        }
    }
}

enum Span<'a> {
    Ranks { start: i64, stop: i64 },
    Between(Boundary<'a>, Boundary<'a>),
}

impl<'a> Span<'a> {
    fn parse(by: By, min: &'a [u8], max: &'a [u8], meter: &Meter) -> Result<Self, Reply> {
        let (min, max) = match by {
            By::Rank => return Ok(Span::Ranks { start: integer(min)?, stop: integer(max)? }),
            By::Score => Boundary::of_score(min, false, meter)
                .zip(Boundary::of_score(max, true, meter))
                .ok_or(error("ERR min or max is not a float"))?,
            By::Name => Boundary::of_name(min, false)
                .zip(Boundary::of_name(max, true))
                .ok_or(error("ERR min or max not valid string range item"))?,
        };
        Ok(Span::Between(min, max))
    }

    fn ranks(&self, set: SortedSetView, meter: &Meter) -> Range<usize> {
        match self {
            Span::Ranks { start, stop } => resolve_range(*start, *stop, set.len()),
            Span::Between(min, max) => {
                let start = min.rank(set, meter);
                start..max.rank(set, meter).max(start)
            }
        }
    }
}

/// What a command's name settles. `ZRANGE` and `ZRANGESTORE` leave both to their options.
pub type Implied = Option<(By, Direction)>;

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Up,
    Down,
}

/// The arguments of `ZRANGE` and its relatives, after the key.
struct Query<'a> {
    span: Span<'a>,
    direction: Direction,
    offset: i64,
    /// Negative for no limit.
    limit: i64,
    with_scores: bool,
}

impl<'a> Query<'a> {
    fn parse(
        args: &'a [Bytes],
        implied: Implied,
        stores: bool,
        meter: &Meter,
    ) -> Result<Self, Reply> {
        let (mut by, mut direction) = implied.unzip();
        let (mut offset, mut limit, mut with_scores) = (0, -1, false);
        let mut options = &args[2..];
        while let Some(word) = options.split_off_first() {
            match options {
                _ if is(word, "withscores") && !stores => with_scores = true,
                [first, count, rest @ ..] if is(word, "limit") => {
                    (offset, limit, options) = (integer(first)?, integer(count)?, rest);
                }
                _ if is(word, "rev") && direction.is_none() => direction = Some(Direction::Down),
                _ if is(word, "bylex") && by.is_none() => by = Some(By::Name),
                _ if is(word, "byscore") && by.is_none() => by = Some(By::Score),
                _ => return Err(SYNTAX),
            }
        }
        let (by, direction) = (by.unwrap_or(By::Rank), direction.unwrap_or(Direction::Up));
        if by == By::Rank && limit != -1 {
            return Err(error(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            ));
        }
        if by == By::Name && with_scores {
            return Err(error(
                "ERR syntax error, WITHSCORES not supported in combination with BYLEX",
            ));
        }
        let span = match (by, direction) {
            (By::Rank, _) | (_, Direction::Up) => Span::parse(by, &args[0], &args[1], meter)?,
            (_, Direction::Down) => Span::parse(by, &args[1], &args[0], meter)?,
        };
        Ok(Query { span, direction, offset, limit, with_scores })
    }

    /// The ranks that it selects, counted from the lowest score whatever the direction.
    fn ranks(&self, set: SortedSetView, meter: &Meter) -> Range<usize> {
        let ranks = self.span.ranks(set, meter);
        let (whole, page) = match self.span {
            Span::Ranks { .. } => (0..set.len(), ranks),
            Span::Between(..) => {
                let at_most =
                    |number, most: usize| usize::try_from(number).map_or(most, |n| n.min(most));
                let skipped = at_most(self.offset, ranks.len());
                let page = skipped..skipped + at_most(self.limit, ranks.len() - skipped);
                (ranks, page)
            }
        };
        match self.direction {
            Direction::Up => whole.start + page.start..whole.start + page.end,
            Direction::Down => whole.end - page.end..whole.end - page.start,
        }
    }
}

pub fn zrange(db: &mut Reader, args: &[Bytes], implied: Implied) -> Outcome {
    let prices = db.prices();
    let query = Query::parse(&args[2..], implied, false, db.meter)?;
    let set = read(db, &args[1])?.ok_or(Reply::Array(Vec::new()))?;
    let ranks = query.ranks(set, db.meter);
    db.meter.expect(Excess::Reply, ranks.len() * (prices.next_entry() + prices.copy(0)));
    let mut members: Vec<_> = set.range(ranks, db.meter).collect();
    if query.direction == Direction::Down {
        members.reverse();
    }
    Ok(listing(db, members.len(), members, query.with_scores))
}

pub fn zrangestore(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let meter = db.meter();
    let query = Query::parse(&args[3..], None, true, meter)?;
    let source = db.get(db.place(&args[2])?).map(Entry::sorted_set).transpose()?;
    let copy = source.map(|set| assemble(set.range(query.ranks(set, meter), meter), meter));
    let copy = copy.unwrap_or_default();
    store(db, &args[1], copy.len(), |label| Entry::of_sorted_set(label, copy))
}

pub fn count_range(db: &mut Reader, args: &[Bytes], by: By) -> Outcome {
    let span = Span::parse(by, &args[2], &args[3], db.meter)?;
    Ok(count(read(db, &args[1])?.map_or(0, |set| span.ranks(set, db.meter).len())))
}

/// The work is in proportion to the members that go or to those that stay, whichever is less.
pub fn remove_range(db: &mut Writer, args: &[Bytes], by: By) -> Outcome {
    let prices = db.prices();
    let span = Span::parse(by, &args[2], &args[3], db.meter())?;
    let place = db.place(&args[1])?;
    db.before_removing(place, |removals, entry, meter| {
        let gone = entry.sorted_set().map_or(0..0, |set| span.ranks(set, meter));
        removals.note_range(entry, gone, meter);
    });
    let meter = db.meter();
    let entry = db.get(place).ok_or(count(0))?;
    let set = entry.sorted_set()?;
    let gone = span.ranks(set, meter);
    let kept = set.len() - gone.len();
    if kept == 0 {
        db.empty(place);
    } else if gone.len() > kept {
        let rest = set.range(0..gone.start, meter).chain(set.range(gone.end..set.len(), meter));
        let label = db.label(place, entry.label().expiry);
        let rest = Entry::of_sorted_set(label, assemble(rest, meter));
        db.removing_ranks(place, std::slice::from_ref(&gone), |db| db.put_remainder(place, rest));
    } else {
        meter.expect(
            Excess::Work,
            gone.len().saturating_sub(1) * SortedSet::change_cost(b"", prices),
        );
        let names: Vec<Member> = set.range(gone, meter).map(|(name, _)| name.member()).collect();
        charge_members(meter, names.iter().map(|name| SortedSet::change_cost(name, prices)));
        return sorted_sets::remove(db, place, &names);
    }
    Ok(count(gone.len()))
}
