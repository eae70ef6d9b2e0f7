//! Commands on places. They are members of a sorted set, whose scores say where they are.

mod earth;
mod query;
mod search;

pub use query::{Form, destination};
pub use search::{search, search_or_store};

use super::args::is;
use super::sorted_sets::{self, read};
use crate::access::{Reader, Writer};
use crate::command::Outcome;
use crate::errors::{NOT_FLOAT, SYNTAX, error};
use crate::meter::Meter;
use crate::value::{Score, SortedSetView};
use bytes::Bytes;
use earth::Point;
use resp::Reply;

fn parse_point([longitude, latitude]: [&Bytes; 2], meter: &Meter) -> Result<Point, Reply> {
    let degrees = |text| Score::parse(text, meter).map(Score::get).ok_or(NOT_FLOAT);
    let (longitude, latitude) = (degrees(longitude)?, degrees(latitude)?);
    Some(Point { longitude, latitude }).filter(|it| it.is_on_the_map()).ok_or_else(|| {
        meter.charge(8 * Score::TEXT_COST_MAX);
        Reply::error(format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}"))
    })
}

/// The metres in a unit.
fn parse_unit(word: &[u8]) -> Result<f64, Reply> {
    let units = [("m", 1.0), ("km", 1000.0), ("ft", 0.3048), ("mi", 1609.34)];
    let unit = units.into_iter().find(|(name, _)| is(word, name));
    Ok(unit.ok_or(error("ERR unsupported unit provided. please use M, KM, FT, MI"))?.1)
}

fn point_at(score: Score) -> Point {
    Point::of_code(score.get() as u64)
}

fn locate(set: Option<SortedSetView>, member: &[u8], meter: &Meter) -> Option<Point> {
    set?.score(member, meter).map(point_at)
}

fn distance_reply(distance: f64, meter: &Meter) -> Reply {
    meter.charge(meter.prices().distance());
    let parts = libm::rint(distance * 10_000.0) as u64;
    Reply::Bulk(format!("{}.{:04}", parts / 10_000, parts % 10_000).into())
}

fn point_reply(point: Point, meter: &Meter) -> Reply {
    meter.charge(3 * meter.prices().distance());
    let text = |it: f64| if it.abs() < 1e-3 { format!("{it:e}") } else { it.to_string() };
    Reply::Array([point.longitude, point.latitude].map(|it| Reply::Double(text(it).into())).into())
}

pub fn geoadd(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let is_option = |word: &&Bytes| ["nx", "xx", "ch"].iter().any(|it| is(word, it));
    let (options, places) = args[2..].split_at(args[2..].iter().take_while(is_option).count());
    let [only_new, only_old, counts_changes] =
        ["nx", "xx", "ch"].map(|name| options.iter().any(|it| is(it, name)));
    let ((places @ [_, ..], []), false) = (places.as_chunks(), only_new && only_old) else {
        return Err(SYNTAX);
    };
    let members = places.iter().map(|[longitude, latitude, name]| {
        let code = parse_point([longitude, latitude], db.meter())?.code();
        Ok((&name[..], Score::new(code as f64).expect("an integer is a number")))
    });
    let members: Vec<_> = members.collect::<Result<_, Reply>>()?;
    let conditions = sorted_sets::Conditions::new(only_new, only_old, counts_changes);
    sorted_sets::add_members(db, &args[1], conditions, &members)
}

pub fn geodist(db: &mut Reader, args: &[Bytes]) -> Outcome {
    let unit = match &args[4..] {
        [] => 1.0,
        [unit] => parse_unit(unit)?,
        _ => return Err(SYNTAX),
    };
    let set = read(db, &args[1])?;
    let ends = locate(set, &args[2], db.meter).zip(locate(set, &args[3], db.meter));
    Ok(ends.map_or(Reply::Nil, |(from, to)| distance_reply(from.distance_to(to) / unit, db.meter)))
}

pub fn geohash(db: &mut Reader, args: &[Bytes]) -> Outcome {
    describe(db, args, Reply::Nil, |point, _| Reply::bulk(point.geohash()))
}

pub fn geopos(db: &mut Reader, args: &[Bytes]) -> Outcome {
    describe(db, args, Reply::NilArray, point_reply)
}

fn describe(
    db: &mut Reader,
    args: &[Bytes],
    absent: Reply,
    reply: fn(Point, &Meter) -> Reply,
) -> Outcome {
    let set = read(db, &args[1])?;
    let points = args[2..].iter().map(|name| locate(set, name, db.meter));
    let replies = points.map(|point| point.map_or(absent.clone(), |it| reply(it, db.meter)));
    Ok(Reply::Array(replies.collect()))
}
