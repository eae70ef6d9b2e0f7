//! Reading arguments.

use crate::collections::End;
use crate::errors::{NOT_INTEGER, SYNTAX, error};
use crate::meter::Meter;
use bytes::Bytes;
use level::Level;
use resp::Reply;

/// Whether `arg` is the keyword `word`, in any case.
pub fn is(arg: &[u8], word: &str) -> bool {
    arg.eq_ignore_ascii_case(word.as_bytes())
}

/// As [`is`], for a keyword that the first level did not know.
pub fn is_later(arg: &[u8], word: &str, meter: &Meter) -> bool {
    is(arg, word) && meter.level().reaches(Level::SECOND)
}

/// What C takes for the whole text.
pub fn before_zero(text: &[u8]) -> &[u8] {
    &text[..text.iter().position(|&byte| byte == 0).unwrap_or(text.len())]
}

/// The text without the spaces that C skips before a number. Rust counts one fewer as a space.
pub fn after_spaces(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|byte| matches!(byte, b' ' | b'\t'..=b'\r')).count()..]
}

pub fn integer(arg: &[u8]) -> Result<i64, Reply> {
    resp::parse_integer(arg).ok_or(NOT_INTEGER)
}

/// An integer that can be negated.
pub fn symmetric_integer(arg: &[u8]) -> Result<i64, Reply> {
    match integer(arg)? {
        i64::MIN => Err(error(
            "ERR value is out of range, value must between -9223372036854775807 and \
             9223372036854775807",
        )),
        number => Ok(number),
    }
}

/// An integer of at least `least`, or else the error `complaint`.
pub fn at_least(arg: &[u8], least: usize, complaint: &'static str) -> Result<usize, Reply> {
    let number = resp::parse_integer(arg).and_then(|number| usize::try_from(number).ok());
    number.filter(|number| *number >= least).ok_or(error(complaint))
}

/// The count of a pop.
pub fn count(arg: &[u8]) -> Result<usize, Reply> {
    at_least(arg, 0, "ERR value is out of range, must be positive")
}

/// The end of a sorted set. The lowest score is on the left.
pub fn min_or_max(arg: &[u8]) -> Result<End, Reply> {
    match () {
        () if is(arg, "min") => Ok(End::Left),
        () if is(arg, "max") => Ok(End::Right),
        () => Err(SYNTAX),
    }
}

pub fn end(arg: &[u8]) -> Result<End, Reply> {
    match () {
        () if is(arg, "left") => Ok(End::Left),
        () if is(arg, "right") => Ok(End::Right),
        () => Err(SYNTAX),
    }
}

/// The value that must follow an option.
pub fn value<'a>(rest: &mut impl Iterator<Item = &'a Bytes>) -> Result<&'a Bytes, Reply> {
    rest.next().ok_or(SYNTAX)
}

/// Arguments that come in pairs, or else the arity error of the command called `name`.
pub fn pairs<'a>(name: &[u8], args: &'a [Bytes]) -> Result<&'a [[Bytes; 2]], Reply> {
    match args.as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(crate::errors::arity(&crate::errors::quote(name).to_lowercase())),
    }
}
