//! Finds the members in an area.

use super::earth::Shape;
use super::query::{Form, Options, Query};
use super::{distance_reply, point_at, point_reply};
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::commands::sorted_sets::{assemble, read};
use crate::commands::{name_reply, store};
use crate::meter::Meter;
use crate::value::{Entry, Name, Score, SortedSetView};
use bytes::Bytes;
use resp::Reply;
use smallvec::SmallVec;
use std::ops::Range;

/// Looking at so many members costs less than working out a smaller area.
const FEW: usize = 48;

struct Hit<'a> {
    name: Name<'a>,
    score: Score,
    rank: usize,
    metres: f64,
}

type Ranks = SmallVec<[Range<usize>; 16]>;

struct Search<'a, 'q> {
    set: SortedSetView<'a>,
    query: &'q Query<'q>,
    meter: &'a Meter,
}

impl<'a> Search<'a, '_> {
    /// The ranks of the members that may be in this shape.
    fn candidates(&self, shape: Shape) -> Ranks {
        self.meter.charge(8 * self.meter.prices().distance());
        let rank = |code: u64| {
            let score = Score::new(code as f64).expect("an integer is a number");
            self.set.count_below_score(score, false, self.meter)
        };
        let ranks =
            shape.cover(self.query.centre).into_iter().map(|it| rank(it.start)..rank(it.end));
        ranks.filter(|it| !it.is_empty()).collect()
    }

    fn hits(&self, ranks: Ranks) -> impl Iterator<Item = Hit<'a>> + use<'a> {
        let (&Search { set, meter, .. }, &Query { centre, shape, .. }) = (self, self.query);
        let members = ranks.into_iter().flat_map(move |it| it.clone().zip(set.range(it, meter)));
        let members = members.take_while(|_| meter.charge(meter.prices().distance()));
        members.filter_map(move |(rank, (name, score))| {
            Some(Hit { name, score, rank, metres: shape.admits(centre, point_at(score))? })
        })
    }

    /// Members in the shape, among which are the `count` nearest. The tree counts a range without walking it,
    /// so the search can begin with a circle that holds few more than are wanted, and widen that as it must.
    fn nearest(&self, count: usize) -> Vec<Hit<'a>> {
        let (whole, reach) = (self.candidates(self.query.shape), self.query.shape.reach());
        let wanted = count.saturating_mul(4).saturating_add(FEW);
        let size = |ranks: &Ranks| ranks.iter().map(Range::len).sum::<usize>();
        let (mut radius, mut ranks) = (reach, whole.clone());
        while size(&ranks) / 2 > wanted && radius > 1.0 {
            radius = (radius * libm::sqrt(wanted as f64 / size(&ranks) as f64)).max(1.0);
            ranks = self.candidates(Shape::Circle { radius });
        }
        while radius < reach && size(&ranks) < size(&whole) / 2 {
            if size(&ranks) >= count {
                let near = Vec::from_iter(self.hits(ranks).filter(|it| it.metres <= radius));
                if near.len() >= count {
                    return near;
                }
            }
            radius *= 2.0;
            ranks = self.candidates(Shape::Circle { radius });
        }
        self.hits(whole).collect()
    }
}

fn find<'a>(set: Option<SortedSetView<'a>>, query: &Query, meter: &'a Meter) -> Vec<Hit<'a>> {
    let Some(set) = set else { return Vec::new() };
    let (search, Options { is_nearest_first, count, takes_any, .. }) =
        (Search { set, query, meter }, &query.options);
    let all = || search.hits(search.candidates(query.shape));
    let mut hits = match *count {
        Some(count) if *takes_any => all().take(count).collect(),
        Some(count) if *is_nearest_first == Some(true) => search.nearest(count),
        _ => all().collect(),
    };
    if let Some(is_nearest_first) = *is_nearest_first {
        // A distance is never negative, so its bits sort as it does.
        let flip = if is_nearest_first { 0 } else { u64::MAX };
        let order = |hit: &Hit| (hit.metres.to_bits() ^ flip, hit.rank);
        if let Some(count) = count.filter(|count| *count < hits.len()) {
            hits.select_nth_unstable_by_key(count, order);
            hits.truncate(count);
        }
        hits.sort_unstable_by_key(order);
    }
    hits
}

fn listing(hits: Vec<Hit>, Query { unit, options, .. }: &Query, meter: &Meter) -> Reply {
    let replies = hits.into_iter().take_while(|_| meter.check().is_ok()).map(|hit| {
        let name = name_reply(&hit.name, meter);
        if !options.has_details() {
            return name;
        }
        let details = [
            Some(name),
            options.with_distance.then(|| distance_reply(hit.metres / unit, meter)),
            options.with_hash.then(|| Reply::Integer(hit.score.get() as i64)),
            options.with_point.then(|| point_reply(point_at(hit.score), meter)),
        ];
        Reply::Array(details.into_iter().flatten().collect())
    });
    Reply::Array(replies.collect())
}

pub fn search(db: &mut Reader, args: &[Bytes], form: Form) -> Outcome {
    let (set, meter) = (read(db, &args[1])?, db.meter);
    let query = Query::parse(args, form, false, set, meter)?;
    Ok(listing(find(set, &query, meter), &query, meter))
}

pub fn search_or_store(db: &mut Writer, args: &[Bytes], form: Form) -> Outcome {
    let set = db.get(db.place(&args[form.source_at()])?).map(Entry::sorted_set).transpose()?;
    let query = Query::parse(args, form, true, set, db.meter())?;
    let hits = find(set, &query, db.meter());
    let Some(destination) = query.options.destination else {
        return Ok(listing(hits, &query, db.meter()));
    };
    let members = hits.into_iter().map(|hit| {
        let distance =
            Score::new(hit.metres / query.unit).filter(|_| query.options.stores_distance);
        (hit.name, distance.unwrap_or(hit.score))
    });
    let found = assemble(members, db.meter());
    store(db, destination, found.len(), |label| Entry::of_sorted_set(label, found))
}
