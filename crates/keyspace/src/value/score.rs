//! The scores of sorted sets: IEEE doubles, read and written as Redis 7.0 does.
//!
//! Every replica must get the same bits. Adding, multiplying and converting to and from text are
//! all exactly rounded, so they do, whatever the processor. Nothing else is done to a score.

use crate::errors::error;
use crate::meter::{Excess, Meter};
use bytes::Bytes;
use level::Prices;
use resp::Reply;

const SIGN: u64 = 1 << 63;

/// The significant digits of a score's text, which are enough to read it back exactly.
const DIGITS: i32 = 17;

/// Stops the request if the text begins as a hexadecimal number does. Redis reads those, as C does.
pub(crate) fn refuse_hexadecimal(text: &[u8], meter: &Meter) {
    if let [b'+' | b'-', b'0', b'x' | b'X', _, ..] | [b'0', b'x' | b'X', _, ..] = text {
        meter.refuse(error("ERR value is not a valid float: it must be written in decimal"));
    }
}

/// A number that is not NaN.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Score(f64);

impl Score {
    pub const ZERO: Score = Score(0.0);
    pub const ONE: Score = Score(1.0);
    pub(crate) const TEXT_COST_MAX: usize = 700 + 4 * 1024;

    pub fn new(number: f64) -> Option<Score> {
        (!number.is_nan()).then_some(Score(number))
    }

    pub fn get(self) -> f64 {
        self.0
    }

    /// Reads a number, unless it is too large for a double or so small that it would become zero.
    pub(crate) fn parse(text: &[u8], meter: &Meter) -> Option<Score> {
        let score = Score::parse_rounded(text, meter)?;
        let has_nonzero_digit = || mantissa(text).iter().any(|byte| matches!(byte, b'1'..=b'9'));
        let is_lost = (score.0 == 0.0 || score.0.is_infinite()) && has_nonzero_digit();
        (!is_lost).then_some(score)
    }

    /// Reads a number, and takes zero or an infinity for one that is out of range.
    pub(crate) fn parse_rounded(text: &[u8], meter: &Meter) -> Option<Score> {
        // More than 19 digits can take arbitrary-precision arithmetic.
        let is_long = mantissa(text).iter().filter(|byte| byte.is_ascii_digit()).count() > 19;
        meter.charge(4 * text.len() + if is_long { 20_000 } else { 30 }).then_some(())?;
        let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
        if number.is_none() {
            refuse_hexadecimal(text, meter);
        }
        Score::new(number?)
    }

    /// An integer that sorts as the score does. Both zeros have the same one.
    pub(crate) fn position(self) -> u64 {
        let bits = (self.0 + 0.0).to_bits();
        if bits & SIGN == 0 { bits | SIGN } else { !bits }
    }

    /// `None` for the lowest and highest integers, which are no score's position.
    pub(crate) fn at(position: u64) -> Option<Score> {
        Score::new(f64::from_bits(if position & SIGN == 0 { !position } else { position ^ SIGN }))
    }

    /// As C's `%.17g`.
    pub fn text(self) -> Bytes {
        self.with_text(Bytes::copy_from_slice)
    }

    #[inline]
    pub(crate) fn with_text<R>(self, take: impl FnOnce(&[u8]) -> R) -> R {
        if let Some(whole) = self.whole() {
            take(itoa::Buffer::new().format(whole).as_bytes())
        } else if let Some(text) = self.fraction_text(&mut [b'0'; 22]) {
            take(text)
        } else {
            take(&self.any_text())
        }
    }

    /// The text of a fraction of ordinary size, for which 128 bits are exact. It is written over zeros.
    fn fraction_text(self, padded: &mut [u8; 22]) -> Option<&[u8]> {
        let size = Some(self.0.abs()).filter(|size| (1e-3..1e15).contains(size))?;
        let mantissa = u128::from(size.to_bits() & ((1 << 52) - 1) | 1 << 52);
        let shift = 1075 - (size.to_bits() >> 52);
        let decimals = DIGITS as u32 + 3 - (((mantissa * 10_000) >> shift) as u64).ilog10();
        let scaled = mantissa * u128::from(10u64.pow(decimals));
        // A tie goes to the even digit.
        let rounded = (scaled + (1 << (shift - 1)) - 1 + (scaled >> shift & 1)) >> shift;
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(rounded as u64).as_bytes();
        let (start, point) = (padded.len() - digits.len(), padded.len() - decimals as usize);
        padded[start..].copy_from_slice(digits);
        let end = padded.iter().rposition(|&it| it != b'0').map_or(0, |it| it + 1).max(point);
        let first = start.min(point - 1);
        padded.copy_within(first..point, first - 1);
        (padded[first - 2], padded[point - 1]) = (b'-', b'.');
        Some(&padded[first - 1 - usize::from(self.0 < 0.0)..end - usize::from(end == point)])
    }

    fn any_text(self) -> Bytes {
        let scientific = format!("{:.*e}", DIGITS as usize - 1, self.0.abs());
        let sign = if self.0.is_sign_negative() { "-" } else { "" };
        let Some((mantissa, exponent)) = scientific.split_once('e') else {
            return format!("{sign}inf").into();
        };
        let exponent: i32 = exponent.parse().expect("we wrote it");
        let (first, rest) = (&mantissa[..1], &mantissa[2..]);
        let trimmed = |text: String| text.trim_end_matches('0').trim_end_matches('.').to_owned();
        Bytes::from(match exponent {
            0..DIGITS => {
                let (whole, fraction) = rest.split_at(exponent as usize);
                trimmed(format!("{sign}{first}{whole}.{fraction}"))
            }
            -4..0 => {
                trimmed(format!("{sign}0.{}{first}{rest}", &"000"[..(-exponent - 1) as usize]))
            }
            _ => format!("{}e{exponent:+03}", trimmed(format!("{sign}{mantissa}"))),
        })
    }

    /// The work of [`Score::text`], which grows with the exponent.
    pub fn text_cost(self, prices: Prices) -> usize {
        let exponent = ((self.0.to_bits() & !SIGN) >> 52).abs_diff(1023) as usize;
        match self.whole() {
            Some(_) => prices.copy(0),
            None if self.0.is_normal() || self.0.is_subnormal() => 700 + 4 * exponent,
            None => 300,
        }
    }

    /// The score for a reply. Once the meter is exhausted, nobody will see that reply.
    pub(crate) fn to_reply(self, meter: &Meter) -> Reply {
        let is_allowed = meter.charge_as(Excess::Reply, self.text_cost(meter.prices()));
        if is_allowed { Reply::Double(self.text()) } else { Reply::Nil }
    }

    /// The score as an integer, if that is how it is written.
    fn whole(self) -> Option<i64> {
        let whole = self.0 as i64;
        let is_exact = (whole as f64).to_bits() == self.0.to_bits();
        (is_exact && whole.unsigned_abs() < 10u64.pow(DIGITS as u32)).then_some(whole)
    }
}

/// The part of a number's text before any exponent.
fn mantissa(text: &[u8]) -> &[u8] {
    text.split(|byte| matches!(byte, b'e' | b'E')).next().unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn texts_read_back_exactly_and_positions_sort_as_scores_do() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut previous = Score::ZERO;
        for _ in 0..20_000 {
            let scaled = f64::from(rng.random::<i32>()) * 10f64.powi(rng.random_range(-16..12));
            let number = if rng.random() { f64::from_bits(rng.random()) } else { scaled };
            let Some(score) = Score::new(number) else { continue };
            assert_eq!(Score::parse(&score.text(), &Meter::default()), Some(score));
            let dyadic =
                Score((rng.random::<i64>() >> 11) as f64 / f64::from(1 << rng.random_range(0..30)));
            for score in [score, dyadic, Score(10f64.powi(rng.random_range(-5..17)).next_down())] {
                assert_eq!(score.text(), score.any_text());
            }
            assert_eq!(Score::at(score.position()), Some(score));
            assert_eq!(previous < score, previous.position() < score.position());
            previous = score;
        }
    }
}
