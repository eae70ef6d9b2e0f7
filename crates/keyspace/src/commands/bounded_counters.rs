//! `INCREX`: a counter with bounds and an expiry, which makes a rate limiter in one write.

use super::args::{self, integer, is};
use super::expiry::Unit;
use super::float::Float;
use super::strings;
use crate::access::Writer;
use crate::command::Outcome;
use crate::errors::{NOT_FINITE, NOT_FLOAT, SYNTAX, error};
use crate::meter::Meter;
use bytes::Bytes;
use resp::Reply;

const CROSSED_BOUNDS: Reply = error("ERR LBOUND can't be greater than UBOUND");

#[derive(Default)]
struct Options<'a> {
    /// With whether it is a fraction.
    amount: Option<(&'a Bytes, bool)>,
    lowest: Option<&'a Bytes>,
    highest: Option<&'a Bytes>,
    /// A sum beyond a bound becomes that bound. Otherwise it changes nothing.
    saturates: bool,
    /// `Some(None)` is `PERSIST`.
    lifetime: Option<Option<(Unit, &'a Bytes)>>,
    keeps_any_expiry: bool,
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes]) -> Result<Self, Reply> {
        let (mut options, mut words) = (Options::default(), words.iter());
        while let Some(word) = words.next() {
            let mut value = || args::value(&mut words);
            let is_repeated = match Unit::of_option(word) {
                Some(unit) => options.lifetime.replace(Some((unit, value()?))).is_some(),
                _ if is(word, "persist") => options.lifetime.replace(None).is_some(),
                _ if is(word, "byint") || is(word, "byfloat") => {
                    options.amount.replace((value()?, is(word, "byfloat"))).is_some()
                }
                _ if is(word, "lbound") => options.lowest.replace(value()?).is_some(),
                _ if is(word, "ubound") => options.highest.replace(value()?).is_some(),
                _ if is(word, "saturate") => std::mem::replace(&mut options.saturates, true),
                _ if is(word, "enx") => std::mem::replace(&mut options.keeps_any_expiry, true),
                _ => true,
            };
            if is_repeated {
                return Err(SYNTAX);
            }
        }
        match options.lifetime {
            Some(None) if options.keeps_any_expiry => Err(SYNTAX),
            None if options.keeps_any_expiry => Err(error("ERR ENX flag requires an expiration")),
            _ => Ok(options),
        }
    }

    /// The amount and the two bounds.
    fn numbers<T: Copy + PartialOrd>(
        &self,
        defaults: [T; 3],
        kind: &str,
        parse: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<[T; 3], Reply> {
        let given = [self.amount.map(|it| it.0), self.lowest, self.highest];
        let mut numbers = defaults;
        for (at, name) in ["Increment", "LBOUND", "UBOUND"].into_iter().enumerate() {
            let Some(text) = given[at] else { continue };
            numbers[at] =
                parse(text).ok_or_else(|| Reply::error(format!("ERR {name} is not {kind}")))?;
        }
        if numbers[1] > numbers[2] { Err(CROSSED_BOUNDS) } else { Ok(numbers) }
    }
}

/// An amount and two bounds.
enum Step {
    Whole([i64; 3]),
    Fraction([Float; 3]),
}

impl Step {
    fn parse(options: &Options, meter: &Meter) -> Result<Step, Reply> {
        if options.amount.is_none_or(|(_, is_fraction)| !is_fraction) {
            let kind = "an integer or out of range";
            return options
                .numbers([1, i64::MIN, i64::MAX], kind, resp::parse_integer)
                .map(Step::Whole);
        }
        let defaults = [Float::ZERO, -Float::largest(), Float::largest()];
        match options.numbers(defaults, "a valid float", |it| Float::read(it, meter))? {
            numbers if numbers[0].is_finite() => Ok(Step::Fraction(numbers)),
            _ => Err(error("ERR BYFLOAT increment cannot be Infinity")),
        }
    }

    /// The counter's new text unless the step is refused, and the reply: its value and how far it moved.
    fn take(
        self,
        old: Option<&[u8]>,
        saturates: bool,
        meter: &Meter,
    ) -> Result<(Option<String>, [Reply; 2]), Reply> {
        match self {
            Step::Whole([amount, lowest, highest]) => {
                let old = old.map_or(Ok(0), integer)?;
                let within = old.saturating_add(amount).clamp(lowest, highest);
                let new =
                    Some(within).filter(|it| saturates || old.checked_add(amount) == Some(*it));
                let moved = new.unwrap_or(old).checked_sub(old);
                let moved = moved.ok_or(error("ERR applied increment would overflow"))?;
                Ok((new.map(|it| it.to_string()), [old + moved, moved].map(Reply::Integer)))
            }
            Step::Fraction([amount, lowest, highest]) => {
                let old = old.map_or(Some(Float::ZERO), |it| Float::read(it, meter));
                let old = old.ok_or(NOT_FLOAT)?;
                if !old.is_finite() {
                    return Err(error("ERR value cannot be Infinity"));
                }
                let new = match old.plus(amount) {
                    sum if sum < lowest => saturates.then_some(lowest),
                    sum if sum > highest => saturates.then_some(highest),
                    sum => Some(sum),
                };
                let moved = new.unwrap_or(old).add(-old);
                let moved = moved.ok_or(error("ERR applied increment would be Infinity"))?;
                let text = new.unwrap_or(old).add(Float::ZERO).ok_or(NOT_FINITE)?;
                Ok((new.map(|_| text.clone()), [text, moved].map(|it| Reply::Double(it.into()))))
            }
        }
    }
}

pub fn increx(db: &mut Writer, args: &[Bytes]) -> Outcome {
    let options = Options::parse(&args[2..])?;
    let step = Step::parse(&options, db.meter())?;
    let stated = options.lifetime.flatten().map(|(unit, amount)| unit.positive(amount, db, args));
    let stated = stated.transpose()?;
    let place = db.place(&args[1])?;
    let old = strings::current(db, place)?.map(|it| it.as_slice());
    let (new, reply) = step.take(old, options.saturates, db.meter())?;
    if let Some(new) = new {
        let before = db.get(place).and_then(|entry| entry.label().expiry);
        let expiry = match before {
            kept @ Some(_) if options.keeps_any_expiry || options.lifetime.is_none() => kept,
            _ => stated,
        };
        strings::store(db, place, new.as_bytes(), expiry);
        if stated.is_some()
            && db.get(place).is_some()
            && !(options.keeps_any_expiry && before.is_some())
        {
            db.context.mention(crate::Kind::String, "expire", place.key);
        } else if before.is_some() && expiry.is_none() {
            db.context.mention(crate::Kind::String, "persist", place.key);
        }
    }
    Ok(Reply::Array(reply.into()))
}
