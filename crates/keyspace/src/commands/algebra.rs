//! Unions, intersections and differences. Sets and sorted sets share the code: a set counts as a
//! sorted set whose scores are all one.

use super::args::{self, at_least, integer, is, is_later};
use super::sorted_sets::{assemble, listing};
use super::{count, name_reply, store};
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::errors::{self, SYNTAX, error};
use crate::meter::{Excess, Meter};
use crate::value::{Entry, Name, Score, Set, SetView, SortedSetView};
use bytes::Bytes;
use level::Prices;
use resp::Reply;

const NEGATIVE_LIMIT: &str = "ERR LIMIT can't be negative";

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    Absent,
    Set(SetView<'a>),
    SortedSet(SortedSetView<'a>),
}

impl<'a> Source<'a> {
    fn len(self) -> usize {
        match self {
            Source::Absent => 0,
            Source::Set(set) => set.len(),
            Source::SortedSet(set) => set.len(),
        }
    }

    /// The members with their hashes.
    fn members(self, meter: &'a Meter) -> Box<dyn Iterator<Item = (u64, (Name<'a>, Score))> + 'a> {
        match self {
            Source::Absent => Box::new(std::iter::empty()),
            Source::Set(set) => {
                Box::new(set.hashed(meter).map(|(at, name)| (at, (name, Score::ONE))))
            }
            Source::SortedSet(set) => Box::new(set.hashed(meter)),
        }
    }

    fn score(self, name: &[u8], meter: &Meter) -> Option<Score> {
        match self {
            Source::Absent => None,
            Source::Set(set) => set.contains(name, meter).then_some(Score::ONE),
            Source::SortedSet(set) => set.score(name, meter),
        }
    }
}

#[derive(Clone, Copy)]
struct Operand<'a> {
    source: Source<'a>,
    weight: f64,
}

#[derive(Clone, Copy)]
enum Aggregate {
    Sum,
    Min,
    Max,
    /// Adds up the weights of the operands that have the member.
    Count,
}

impl Aggregate {
    fn weigh(self, weight: f64, score: Score) -> f64 {
        if let Aggregate::Count = self { weight } else { weight * score.get() }
    }

    /// `next` is a weighted score, and so may be NaN.
    fn combine(self, total: Score, next: f64) -> Score {
        match self {
            Aggregate::Sum | Aggregate::Count => or_zero(total.get() + next),
            Aggregate::Min if next < total.get() => or_zero(next),
            Aggregate::Max if next > total.get() => or_zero(next),
            _ => total,
        }
    }
}

/// Redis takes zero for infinity times zero, and for the sum of opposite infinities.
fn or_zero(number: f64) -> Score {
    Score::new(number).unwrap_or(Score::ZERO)
}

/// What a command does with its result, which decides the options that it takes.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Reply,
    Store,
    Count,
}

struct Expression<'a> {
    operation: Operation,
    operands: Vec<Operand<'a>>,
    aggregate: Aggregate,
    with_scores: bool,
    /// An intersection stops at this many members, unless it is zero.
    limit: usize,
    meter: &'a Meter,
}

/// Finds keys, for a command that reads or for one that writes.
trait Lookup<'a>: FnMut(&[u8]) -> Result<Option<&'a Entry>, Reply> {}
impl<'a, F: FnMut(&[u8]) -> Result<Option<&'a Entry>, Reply>> Lookup<'a> for F {}

impl<'a> Expression<'a> {
    fn new(
        operation: Operation,
        keys: &[Bytes],
        takes_sorted_sets: bool,
        meter: &'a Meter,
        mut lookup: impl Lookup<'a>,
    ) -> Result<Self, Reply> {
        let operands = keys.iter().map(|key| {
            let source = match lookup(key)?.map(|entry| (entry.set(), entry.sorted_set())) {
                None => Source::Absent,
                Some((_, Ok(set))) if takes_sorted_sets => Source::SortedSet(set),
                Some((set, _)) => Source::Set(set?),
            };
            Ok(Operand { source, weight: 1.0 })
        });
        let operands = operands.collect::<Result<_, Reply>>()?;
        let aggregate = Aggregate::Sum;
        Ok(Expression { operation, operands, aggregate, with_scores: false, limit: 0, meter })
    }

    /// Reads the arguments of `ZUNION` or one of its relatives.
    fn parse(
        operation: Operation,
        purpose: Purpose,
        args: &[Bytes],
        meter: &'a Meter,
        lookup: impl Lookup<'a>,
    ) -> Result<Self, Reply> {
        let counted = &args[if purpose == Purpose::Store { 2 } else { 1 }..];
        let Ok(key_count @ 1..) = usize::try_from(integer(&counted[0])?) else {
            let name = errors::quote(&args[0]).to_lowercase();
            return Err(Reply::error(format!(
                "ERR at least 1 input key is needed for '{name}' command"
            )));
        };
        let (keys, options) = counted[1..].split_at_checked(key_count).ok_or(SYNTAX)?;
        let mut expression = Expression::new(operation, keys, true, meter, lookup)?;
        expression.parse_options(purpose, options)?;
        Ok(expression)
    }

    fn parse_options(&mut self, purpose: Purpose, options: &[Bytes]) -> Result<(), Reply> {
        let is_weighted = self.operation != Operation::Difference && purpose != Purpose::Count;
        let mut words = options.iter();
        while let Some(word) = words.next() {
            if is(word, "weights") && is_weighted && words.len() >= self.operands.len() {
                for (operand, text) in self.operands.iter_mut().zip(&mut words) {
                    let weight = Score::parse(text, self.meter);
                    operand.weight = weight.ok_or(error("ERR weight value is not a float"))?.get();
                }
            } else if is(word, "aggregate") && is_weighted {
                self.aggregate = match args::value(&mut words)? {
                    name if is(name, "sum") => Aggregate::Sum,
                    name if is(name, "min") => Aggregate::Min,
                    name if is(name, "max") => Aggregate::Max,
                    name if is_later(name, "count", self.meter) => Aggregate::Count,
                    _ => return Err(SYNTAX),
                };
            } else if is(word, "withscores") && purpose == Purpose::Reply {
                self.with_scores = true;
            } else if is(word, "limit") && purpose == Purpose::Count {
                self.limit = at_least(args::value(&mut words)?, 0, NEGATIVE_LIMIT)?;
            } else {
                return Err(SYNTAX);
            }
        }
        Ok(())
    }

    /// The members of the result.
    fn evaluate(mut self) -> Vec<(Name<'a>, Score)> {
        if self.operation != Operation::Difference {
            // An intersection walks its smallest operand. Redis also adds up scores in this order,
            // which shows in their last digits.
            self.operands.sort_by_key(|operand| operand.source.len());
        }
        match self.operation {
            Operation::Union => self.union(),
            Operation::Intersection => self.intersection(),
            Operation::Difference => self.difference(),
        }
    }

    fn union(&self) -> Vec<(Name<'a>, Score)> {
        let total: usize = self.operands.iter().map(|operand| operand.source.len()).sum();
        self.meter.expect(Excess::Work, total.saturating_mul(self.meter.prices().next_entry()));
        let mut all = Vec::new();
        for Operand { source, weight } in &self.operands {
            let members = source.members(self.meter);
            let members = members.take_while(|(_, (name, _))| {
                self.meter.charge(sorting_cost(name, self.meter.prices()))
            });
            all.extend(members.map(|(at, (name, score))| {
                (at, name, or_zero(self.aggregate.weigh(*weight, score)))
            }));
        }
        if self.meter.check().is_err() {
            return Vec::new();
        }
        all.sort_by(|a, b| (a.0, &a.1[..]).cmp(&(b.0, &b.1[..])));
        let copies = all.chunk_by(|a, b| a.0 == b.0 && a.1[..] == b.1[..]);
        let members = copies.map(|copies| {
            let others = copies[1..].iter().map(|(_, _, score)| score.get());
            (copies[0].1, others.fold(copies[0].2, |total, it| self.aggregate.combine(total, it)))
        });
        members.collect()
    }

    fn intersection(&self) -> Vec<(Name<'a>, Score)> {
        let (first, others) = self.operands.split_first().expect("the arity demands a key");
        let members = first.source.members(self.meter).filter_map(|(_, (name, score))| {
            let start = or_zero(self.aggregate.weigh(first.weight, score));
            let total = others.iter().try_fold(start, |total, other| {
                let score = other.source.score(&name, self.meter)?;
                Some(self.aggregate.combine(total, self.aggregate.weigh(other.weight, score)))
            });
            Some((name, total?))
        });
        members.take(if self.limit == 0 { usize::MAX } else { self.limit }).collect()
    }

    fn difference(&self) -> Vec<(Name<'a>, Score)> {
        let (first, others) = self.operands.split_first().expect("the arity demands a key");
        // Looking in an absent key is free, so it must not be done for each member.
        let others: Vec<_> = others.iter().map(|it| it.source).filter(|it| it.len() > 0).collect();
        let members = first.source.members(self.meter).map(|(_, member)| member);
        let is_kept =
            |name: &[u8]| others.iter().all(|other| other.score(name, self.meter).is_none());
        members.filter(|(name, _)| is_kept(name)).collect()
    }
}

/// One member's share of a sort, which may compare its name once for each halving.
pub fn sorting_cost(name: &[u8], prices: Prices) -> usize {
    prices.next_entry() + 4 * prices.compare(name.len())
}

pub fn of_sets(db: &mut Reader, args: &[Bytes], operation: Operation) -> Outcome {
    let meter = db.meter;
    let members =
        Expression::new(operation, &args[1..], false, meter, |key: &[u8]| db.get(key))?.evaluate();
    Ok(Reply::Set(members.into_iter().map(|(name, _)| name_reply(&name, meter)).collect()))
}

pub fn store_set(db: &mut Writer, args: &[Bytes], operation: Operation) -> Outcome {
    let (view, meter) = (&*db, db.meter());
    let lookup = |key: &[u8]| Ok(view.get(view.place(key)?));
    let members = Expression::new(operation, &args[2..], false, meter, lookup)?.evaluate();
    let members = members.into_iter().map(|(name, _)| name.member());
    let set: Set =
        members.take_while(|name| meter.charge(sorting_cost(name, db.prices()))).collect();
    store(db, &args[1], set.len(), |label| Entry::of_set(label, set))
}

pub fn sintercard(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let key_count = at_least(&args[1], 1, "ERR numkeys should be greater than 0")?;
    let (keys, options) = args[2..]
        .split_at_checked(key_count)
        .ok_or(error("ERR Number of keys can't be greater than number of args"))?;
    let mut limit = 0;
    for option in options.chunks(2) {
        match option {
            [word, number] if is(word, "limit") => limit = at_least(number, 0, NEGATIVE_LIMIT)?,
            _ => return Err(SYNTAX),
        }
    }
    let expression =
        Expression::new(Operation::Intersection, keys, false, db.meter, |key: &[u8]| db.get(key))?;
    Ok(count(Expression { limit, ..expression }.evaluate().len()))
}

pub fn of_sorted_sets(db: &mut Reader, args: &[Bytes], operation: Operation) -> Outcome {
    let meter = db.meter;
    let expression =
        Expression::parse(operation, Purpose::Reply, args, meter, |key: &[u8]| db.get(key))?;
    let with_scores = expression.with_scores;
    let mut members = expression.evaluate();
    if members.iter().all(|(name, _)| meter.charge(sorting_cost(name, db.prices()))) {
        members.sort_unstable_by_key(|&(name, score)| (score.position(), name));
    }
    Ok(listing(db, members.len(), members, with_scores))
}

pub fn store_sorted_set(db: &mut Writer, args: &[Bytes], operation: Operation) -> Outcome {
    let (view, meter) = (&*db, db.meter());
    let lookup = |key: &[u8]| Ok(view.get(view.place(key)?));
    let members = Expression::parse(operation, Purpose::Store, args, meter, lookup)?.evaluate();
    let set = assemble(members, meter);
    store(db, &args[1], set.len(), |label| Entry::of_sorted_set(label, set))
}

pub fn zintercard(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (operation, meter) = (Operation::Intersection, db.meter);
    let expression =
        Expression::parse(operation, Purpose::Count, args, meter, |key: &[u8]| db.get(key))?;
    Ok(count(expression.evaluate().len()))
}
