//! One string or score of a packed collection. Checkpoints hold these bytes, so their meaning may not change.
//!
//! | First byte | The cell is |
//! |---|---|
//! | 0 to 127 | a string of that length |
//! | 128 to 191 | an integer below 16,384, with the next byte |
//! | 192 to 199 | a signed integer of 1 to 8 bytes |
//! | 200 | a string behind two bytes of length |
//! | 201 | a double |
//!
//! A string has only one cell, so cells are compared without being read.

use smallvec::SmallVec;

use crate::value::{Name, Score};

const SMALL: u8 = 128;
const INTEGER: u8 = 192;
const LONG: u8 = 200;
const DOUBLE: u8 = 201;

pub type Coded = SmallVec<[u8; 256]>;

/// The string must be short enough for a packed collection.
pub fn code(string: &[u8]) -> Coded {
    let mut out = Coded::new();
    put_string(string, &mut out);
    out
}

pub fn put_string(string: &[u8], out: &mut Coded) {
    if let Some(integer) = resp::parse_integer(string) {
        return put_integer(integer, out);
    }
    match u16::try_from(string.len()).expect("it is short").to_le_bytes() {
        [len @ ..SMALL, 0] => out.push(len),
        [low, high] => out.extend_from_slice(&[LONG, low, high]),
    }
    out.extend_from_slice(string);
}

/// Negative zero becomes zero, as in a large sorted set.
pub fn put_score(score: Score, out: &mut Coded) {
    let whole = score.get() as i64;
    if whole as f64 == score.get() {
        return put_integer(whole, out);
    }
    out.push(DOUBLE);
    out.extend_from_slice(&score.get().to_le_bytes());
}

fn put_integer(integer: i64, out: &mut Coded) {
    if (0..1 << 14).contains(&integer) {
        return out.extend_from_slice(&[SMALL + (integer >> 8) as u8, integer as u8]);
    }
    out.push(INTEGER + width_of(integer) as u8 - 1);
    out.extend_from_slice(&integer.to_le_bytes()[..width_of(integer)]);
}

/// The fewest bytes that hold it with its sign.
pub fn width_of(integer: i64) -> usize {
    (72 - (integer ^ integer >> 63).leading_zeros() as usize) / 8
}

#[inline]
pub fn signed(bytes: &[u8]) -> i64 {
    let (&last, rest) = bytes.split_last().expect("an integer has a byte");
    rest.iter().rfold(i64::from(last as i8), |sum, &byte| sum << 8 | i64::from(byte))
}

#[derive(Clone, Copy)]
pub struct Cell<'a>(pub &'a [u8]);

impl<'a> Cell<'a> {
    #[inline]
    fn integer(self) -> Option<i64> {
        match *self.0 {
            [high @ SMALL..INTEGER, low] => Some(i64::from(high - SMALL) << 8 | i64::from(low)),
            [INTEGER..LONG, ref bytes @ ..] => Some(signed(bytes)),
            _ => None,
        }
    }

    #[inline]
    pub fn name(self) -> Name<'a> {
        let text = || Name::Plain(&self.0[if self.0[0] == LONG { 3 } else { 1 }..]);
        self.integer().map_or_else(text, Name::of_integer)
    }

    /// `None` if it is none.
    #[inline]
    pub fn score(self) -> Option<Score> {
        Score::new(match self.0 {
            [DOUBLE, bits @ ..] => f64::from_le_bytes(bits.try_into().ok()?),
            _ => self.integer()? as f64,
        })
    }

    /// Members often begin alike, and most comparisons end here without a call.
    #[inline]
    pub fn is(self, coded: &[u8]) -> bool {
        self.0.last() == coded.last() && self.0.get(1) == coded.get(1) && self.0 == coded
    }
}

/// Ends early at what is no whole cell.
#[derive(Clone)]
pub struct Cells<'a>(pub &'a [u8]);

impl<'a> Iterator for Cells<'a> {
    type Item = Cell<'a>;

    #[inline]
    fn next(&mut self) -> Option<Cell<'a>> {
        let width = match *self.0 {
            [len @ ..SMALL, ..] => 1 + usize::from(len),
            [SMALL..INTEGER, ..] => 2,
            [first @ INTEGER..LONG, ..] => 2 + usize::from(first - INTEGER),
            [LONG, ref rest @ ..] => 3 + usize::from(u16::from_le_bytes(*rest.first_chunk()?)),
            [DOUBLE, ..] => 9,
            _ => return None,
        };
        self.0.split_off(..width).map(Cell)
    }
}
