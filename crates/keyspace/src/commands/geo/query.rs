//! The arguments of `GEOSEARCH`, and of the older commands that do the same.

use super::earth::{Point, Shape};
use super::{locate, parse_point, parse_unit};
use crate::commands::args::{integer, is, value};
use crate::errors::{SYNTAX, error, quote};
use crate::meter::Meter;
use crate::value::{Score, SortedSetView};
use bytes::Bytes;
use resp::Reply;
use std::slice::Iter;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Radius,
    RadiusByMember,
    Search,
    SearchStore,
}

impl Form {
    /// The place among the arguments of the key that is searched.
    pub fn source_at(self) -> usize {
        if self == Form::SearchStore { 2 } else { 1 }
    }
}

/// The key that the options of a `GEORADIUS` or `GEORADIUSBYMEMBER` name for its result.
pub fn destination(args: &[Bytes], form: Form) -> Option<&Bytes> {
    let mut words = args.get(if form == Form::Radius { 6 } else { 5 }..)?.iter();
    let mut last = None;
    while let Some(word) = words.next() {
        if is(word, "store") || is(word, "storedist") {
            last = words.next().or(last);
        }
    }
    last
}

pub struct Query<'a> {
    pub centre: Point,
    pub shape: Shape,
    /// The metres in the unit of its distances.
    pub unit: f64,
    pub options: Options<'a>,
}

#[derive(Default)]
pub struct Options<'a> {
    /// Absent if any order will do.
    pub is_nearest_first: Option<bool>,
    pub count: Option<usize>,
    /// The search may end once it has found `count` members.
    pub takes_any: bool,
    pub with_distance: bool,
    pub with_hash: bool,
    pub with_point: bool,
    pub destination: Option<&'a Bytes>,
    pub stores_distance: bool,
}

struct Parser<'a, 's> {
    words: Iter<'a, Bytes>,
    set: Option<SortedSetView<'s>>,
    meter: &'s Meter,
}

impl Parser<'_, '_> {
    /// Where there is no set, no centre matters.
    fn centre(&mut self, is_member: bool) -> Result<(Point, bool), Reply> {
        let first = value(&mut self.words)?;
        let centre = match self.set {
            _ if !is_member => parse_point([first, value(&mut self.words)?], self.meter)?,
            None => Point::default(),
            set => locate(set, first, self.meter)
                .ok_or(error("ERR could not decode requested zset member"))?,
        };
        Ok((centre, is_member))
    }

    /// With its unit.
    fn shape(&mut self, is_box: bool) -> Result<(Shape, f64), Reply> {
        if self.words.len() < 2 + usize::from(is_box) {
            return Err(SYNTAX);
        }
        let mut length = |complaint| {
            let number = Score::parse(value(&mut self.words)?, self.meter);
            number.map(Score::get).ok_or(error(complaint))
        };
        let (width, height, negative) = if is_box {
            let sizes = (length("ERR need numeric width")?, length("ERR need numeric height")?);
            (sizes.0, sizes.1, "ERR height or width cannot be negative")
        } else {
            (length("ERR need numeric radius")?, 0.0, "ERR radius cannot be negative")
        };
        if width < 0.0 || height < 0.0 {
            return Err(error(negative));
        }
        let unit = parse_unit(value(&mut self.words)?)?;
        let (width, height) = (width * unit, height * unit);
        Ok((
            if is_box { Shape::Box { width, height } } else { Shape::Circle { radius: width } },
            unit,
        ))
    }
}

impl<'a> Query<'a> {
    pub fn parse(
        args: &'a [Bytes],
        form: Form,
        may_store: bool,
        set: Option<SortedSetView>,
        meter: &Meter,
    ) -> Result<Query<'a>, Reply> {
        let mut parser = Parser { words: args[form.source_at() + 1..].iter(), set, meter };
        let is_old = matches!(form, Form::Radius | Form::RadiusByMember);
        let mut centre = is_old.then(|| parser.centre(form != Form::Radius)).transpose()?;
        let mut shape = if form == Form::RadiusByMember && set.is_none() {
            // Redis does not look at the radius then.
            parser.words.nth(1).map(|_| (Shape::Circle { radius: 0.0 }, 1.0))
        } else {
            is_old.then(|| parser.shape(false)).transpose()?
        };
        let destination = (form == Form::SearchStore).then(|| &args[1]);
        let mut options = Options { destination, ..Options::default() };
        while let Some(word) = parser.words.next() {
            let (is_member, is_box) = (is(word, "frommember"), is(word, "bybox"));
            let is_alike = |(old, _)| matches!(old, Shape::Box { .. }) == is_box;
            match () {
                () if is(word, "withdist") => options.with_distance = true,
                () if is(word, "withhash") => options.with_hash = true,
                () if is(word, "withcoord") => options.with_point = true,
                () if is(word, "any") => options.takes_any = true,
                () if is(word, "asc") || is(word, "desc") => {
                    options.is_nearest_first = Some(is(word, "asc"));
                }
                () if is(word, "count") => match integer(value(&mut parser.words)?)? {
                    ..=0 => return Err(error("ERR COUNT must be > 0")),
                    count => options.count = Some(count as usize),
                },
                () if is_old && may_store && (is(word, "store") || is(word, "storedist")) => {
                    options.destination = Some(value(&mut parser.words)?);
                    options.stores_distance = is(word, "storedist");
                }
                () if is_old => return Err(SYNTAX),
                () if form == Form::SearchStore && is(word, "storedist") => {
                    options.stores_distance = true;
                }
                () if (is_member || is(word, "fromlonlat"))
                    && centre.is_none_or(|(_, was_member)| was_member == is_member) =>
                {
                    centre = Some(parser.centre(is_member)?);
                }
                () if (is_box || is(word, "byradius")) && shape.is_none_or(is_alike) => {
                    shape = Some(parser.shape(is_box)?);
                }
                () => return Err(SYNTAX),
            }
        }
        if options.destination.is_some() && options.has_details() {
            let name = if is_old { "STORE option in GEORADIUS" } else { "GEOSEARCHSTORE" };
            return Err(Reply::error(format!(
                "ERR {name} is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
            )));
        }
        let needs = |words| {
            let name = quote(&args[0]);
            Reply::error(format!("ERR exactly one of {words} can be specified for {name}"))
        };
        let (centre, _) = centre.ok_or_else(|| needs("FROMMEMBER or FROMLONLAT"))?;
        let (shape, unit) = shape.ok_or_else(|| needs("BYRADIUS and BYBOX"))?;
        match (options.count, options.takes_any) {
            (None, true) => return Err(error("ERR the ANY argument requires COUNT argument")),
            (Some(_), false) => _ = options.is_nearest_first.get_or_insert(true),
            _ => {}
        }
        Ok(Query { centre, shape, unit, options })
    }
}

impl Options<'_> {
    pub fn has_details(&self) -> bool {
        self.with_distance || self.with_hash || self.with_point
    }
}
