//! Commands on the members of a sorted set. The others are in `ranges`, `member_pops` and `algebra`.

use super::args::is;
use super::sample::Sample;
use super::{charge_members, count, name_reply};
use crate::access::{Place, Reader, Writer};
use crate::command::Outcome;
use crate::errors::{NOT_FLOAT, SYNTAX, error};
use crate::meter::Meter;
use crate::taken::Origin;
use crate::value::{Entry, Kind, Name, Score, SortedSet, SortedSetMut, SortedSetView};
use bytes::Bytes;
use resp::{Reply, Shape};
use smallvec::SmallVec;

pub fn read<'a>(db: &mut Reader<'a>, key: &[u8]) -> Result<Option<SortedSetView<'a>>, Reply> {
    db.get(key)?.map(Entry::sorted_set).transpose()
}

/// So many members as the command's reply, with or without their scores.
#[inline]
pub fn listing<'a>(
    db: &mut Reader,
    count: usize,
    members: impl IntoIterator<Item = (Name<'a>, Score)>,
    with_scores: bool,
) -> Reply {
    let mut reply = db.compose(if with_scores { Shape::Pairs } else { Shape::Array }, count);
    members.into_iter().for_each(|(name, score)| {
        reply.member(&name);
        if with_scores {
            reply.score(score);
        }
    });
    reply.finish()
}

/// Makes a sorted set of members that belong to others, unless the meter is exhausted.
pub fn assemble<'a>(
    members: impl IntoIterator<Item = (Name<'a>, Score)>,
    meter: &Meter,
) -> SortedSet {
    // No snapshot shares the new trees, and their nodes are in the processor's cache.
    let members = members.into_iter();
    let members = members
        .take_while(|(name, _)| meter.charge(SortedSet::change_cost(name, meter.prices()) / 2));
    members.map(|(name, score)| (name.member(), score)).collect()
}

/// The options of `ZADD`.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    only_new: bool,
    only_old: bool,
    only_greater: bool,
    only_less: bool,
    counts_changes: bool,
    increments: bool,
}

/// What a `ZADD` did.
#[derive(Default)]
struct Tally {
    added: usize,
    changed: usize,
    /// The score of the last member that met the conditions.
    score: Option<Score>,
}

impl Conditions {
    pub fn new(only_new: bool, only_old: bool, counts_changes: bool) -> Conditions {
        Conditions { only_new, only_old, counts_changes, ..Conditions::default() }
    }

    /// Takes the options off the front of `args`.
    fn parse(args: &mut &[Bytes], mut conditions: Conditions) -> Result<Conditions, Reply> {
        while let [word, rest @ ..] = args {
            *match () {
                () if is(word, "nx") => &mut conditions.only_new,
                () if is(word, "xx") => &mut conditions.only_old,
                () if is(word, "gt") => &mut conditions.only_greater,
                () if is(word, "lt") => &mut conditions.only_less,
                () if is(word, "ch") => &mut conditions.counts_changes,
                () if is(word, "incr") => &mut conditions.increments,
                () => break,
            } = true;
            *args = rest;
        }
        let Conditions { only_new, only_old, only_greater, only_less, increments, .. } = conditions;
        if args.is_empty() || !args.len().is_multiple_of(2) {
            Err(SYNTAX)
        } else if only_new && only_old {
            Err(error("ERR XX and NX options at the same time are not compatible"))
        } else if u8::from(only_new) + u8::from(only_greater) + u8::from(only_less) > 1 {
            Err(error("ERR GT, LT, and/or NX options at the same time are not compatible"))
        } else if increments && args.len() > 2 {
            Err(error("ERR INCR option supports a single increment-element pair"))
        } else {
            Ok(conditions)
        }
    }

    /// The score that a member gets, if it meets the conditions.
    fn new_score(self, old: Option<Score>, given: Score) -> Result<Option<Score>, Reply> {
        let Some(old) = old else { return Ok((!self.only_old).then_some(given)) };
        if self.only_new {
            return Ok(None);
        }
        let new = if self.increments { Score::new(old.get() + given.get()) } else { Some(given) };
        let new = new.ok_or(error("ERR resulting score is not a number (NaN)"))?;
        let is_refused = self.only_greater && new <= old || self.only_less && new >= old;
        Ok((!is_refused).then_some(new))
    }

    /// Only an increment can fail, and it has one member, so a failure has changed nothing.
    fn apply(self, mut set: SortedSetMut, members: &[(&[u8], Score)]) -> Result<Tally, Reply> {
        let mut tally = Tally::default();
        for &(name, given) in members {
            let old = set.unmetered_score(name);
            let Some(new) = self.new_score(old, given)? else { continue };
            tally.score = Some(new);
            if old != Some(new) {
                set.insert(name, new);
                tally.changed += 1;
                tally.added += usize::from(old.is_none());
            }
        }
        Ok(tally)
    }

    /// The reply, which is an early one if nothing changed.
    fn outcome(self, tally: Tally) -> Outcome {
        let reply = match self.increments {
            true => tally.score.map_or(Reply::Nil, |score| Reply::Double(score.text())),
            false => count(if self.counts_changes { tally.changed } else { tally.added }),
        };
        if tally.changed > 0 { Ok(reply) } else { Err(reply) }
    }
}

pub fn zadd(db: &mut Writer, args: &[Bytes]) -> Outcome {
    add(db, args, Conditions::default())
}

pub fn zincrby(db: &mut Writer, args: &[Bytes]) -> Outcome {
    add(db, args, Conditions { increments: true, ..Conditions::default() })
}

fn add(db: &mut Writer, args: &[Bytes], implied: Conditions) -> Outcome {
    let mut pairs = &args[2..];
    let conditions = Conditions::parse(&mut pairs, implied)?;
    let members =
        pairs.as_chunks().0.iter().map(|[score, name]| {
            Ok((&name[..], Score::parse(score, db.meter()).ok_or(NOT_FLOAT)?))
        });
    let members: SmallVec<[_; 4]> = members.collect::<Result<_, Reply>>()?;
    add_members(db, &args[1], conditions, &members)
}

pub fn add_members(
    db: &mut Writer,
    key: &[u8],
    conditions: Conditions,
    members: &[(&[u8], Score)],
) -> Outcome {
    let place = db.place(key)?;
    charge_members(
        db.meter(),
        members.iter().map(|(name, _)| SortedSet::scattered_change_cost(name, db.meter())),
    );
    // The new score is not known yet, so an increment pays for the text of the costliest.
    db.charge_request(if conditions.increments { Score::TEXT_COST_MAX } else { 0 });
    let change =
        |entry: &mut Entry| conditions.outcome(conditions.apply(entry.sorted_set_mut()?, members)?);
    if let Some(reply) = db.edit(place, change)? {
        return Ok(reply);
    }
    let mut entry = Entry::of_sorted_set(db.label(place, None), SortedSet::default());
    let reply = change(&mut entry)?;
    db.put(place, entry);
    Ok(reply)
}

pub fn zrem(db: &mut Writer, args: &[Bytes]) -> Outcome {
    charge_members(
        db.meter(),
        args[2..].iter().map(|name| SortedSet::scattered_change_cost(name, db.meter())),
    );
    let place = db.place(&args[1])?;
    db.before_removing(place, |removals, entry, meter| {
        removals.note_names(Kind::SortedSet, entry, &args[2..], meter)
    });
    remove(db, place, &args[2..])
}

/// Removes members, and replies with how many there were. The caller pays.
pub fn remove<T: AsRef<[u8]>>(db: &mut Writer, place: Place, names: &[T]) -> Outcome {
    let removed = db.take_from(place, |entry, history| {
        let mut set = entry.sorted_set_mut()?;
        let mut removed = 0;
        for name in names.iter().map(T::as_ref) {
            if let Some(score) = set.unmetered_score(name) {
                history.note(place.key, Origin::SortedSet(score), name);
                removed += usize::from(set.remove(name));
            }
        }
        if removed > 0 { Ok(removed) } else { Err(count(0)) }
    })?;
    Ok(count(removed.unwrap_or(0)))
}

pub fn zcard(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(count(read(db, &args[1])?.map_or(0, SortedSetView::len)))
}

fn score_or_nil(set: Option<SortedSetView>, name: &[u8], meter: &Meter) -> Reply {
    set.and_then(|set| set.score(name, meter)).map_or(Reply::Nil, |score| score.to_reply(meter))
}

pub fn zscore(db: &mut Reader, args: &[Bytes]) -> Outcome {
    Ok(score_or_nil(read(db, &args[1])?, &args[2], db.meter))
}

pub fn zmscore(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let set = read(db, &args[1])?;
    Ok(Reply::Array(args[2..].iter().map(|name| score_or_nil(set, name, db.meter)).collect()))
}

pub fn zrank(db: &mut Reader, args: &[Bytes], is_reversed: bool) -> Outcome {
    let (with_score, absent) = match &args[3..] {
        [] => (false, Reply::Nil),
        [word] if is(word, "withscore") => (true, Reply::NilArray),
        [_] => return Err(SYNTAX),
        _ => return Err(crate::errors::arity(if is_reversed { "zrevrank" } else { "zrank" })),
    };
    let set = read(db, &args[1])?.ok_or(absent.clone())?;
    let rank = set.rank(&args[2], db.meter).ok_or(absent)?;
    let rank = count(if is_reversed { set.len() - 1 - rank } else { rank });
    let score = with_score.then(|| score_or_nil(Some(set), &args[2], db.meter));
    Ok(if let Some(score) = score { Reply::Array(vec![rank, score]) } else { rank })
}

pub fn zrandmember(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let (sample, meter) = (Sample::parse(&args[2..], "withscores")?, db.meter);
    let set = read(db, &args[1])?.unwrap_or(SortedSetView::EMPTY);
    let nth = |rank| meter.charge(meter.prices().lookup()).then(|| set.nth(rank)).flatten();
    let Some(sample) = sample else {
        return Ok(nth(db.draw(set.len())).map_or(Reply::Nil, |(name, _)| name_reply(&name, meter)));
    };
    let ranks = sample.ranks(db, set.len())?;
    Ok(listing(db, ranks.len(), ranks.into_iter().map_while(nth), sample.has_values))
}
