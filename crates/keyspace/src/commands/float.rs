//! Redis's floating-point numbers.
//!
//! Redis adds in C's `long double` and prints 17 decimals, which is why it makes 0.1 + 0.2 come
//! out as 0.3 where an `f64` would not. We use the 80-bit format of x86 in software, so that the
//! digits are the same as there, and the same on every replica's processor.

use crate::meter::Meter;
use crate::value::refuse_hexadecimal;
use rustc_apfloat::ieee::X87DoubleExtended as Extended;
use rustc_apfloat::{Float as _, Round, Status};
use std::fmt::Write;

const TEXT_BYTES_MAX: usize = 5 * 1024 - 1;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub struct Float(Extended);

impl std::ops::Neg for Float {
    type Output = Float;

    fn neg(self) -> Float {
        Float(-self.0)
    }
}

impl Float {
    pub const ZERO: Float = Float(Extended::ZERO);

    /// Reads a decimal number or an infinity.
    pub fn parse(text: &[u8]) -> Option<Float> {
        let text = (text.len() <= TEXT_BYTES_MAX).then(|| str::from_utf8(text).ok())??;
        // The standard library's grammar is C's, but for hexadecimal, so it can vet the text.
        let rough: f64 = text.parse().ok().filter(|rough: &f64| !rough.is_nan())?;
        if !text.bytes().any(|byte| byte.is_ascii_digit()) {
            return Some(Float(if rough < 0.0 { -Extended::INFINITY } else { Extended::INFINITY }));
        }
        let parsed = Extended::from_str_r(text, Round::NearestTiesToEven).ok()?;
        let vanished = parsed.status.contains(Status::UNDERFLOW) && parsed.value.is_zero();
        (parsed.value.is_finite() && !vanished).then_some(Float(parsed.value))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// As [`Float::parse`], and charges for reading and printing the number.
    pub fn read(text: &[u8], meter: &Meter) -> Option<Float> {
        refuse_hexadecimal(text, meter);
        let number = meter.charge(Float::parsing_cost(text)).then(|| Float::parse(text))??;
        meter.charge(number.printing_cost()).then_some(number)
    }

    /// A huge number has thousands of digits.
    fn printing_cost(self) -> usize {
        let exponent = if self.0.is_finite_non_zero() { self.0.ilogb().unsigned_abs() } else { 0 };
        1000 + 100 * exponent as usize
    }

    /// The work of [`Float::parse`], which is high for a long text or one with an exponent.
    pub fn parsing_cost(text: &[u8]) -> usize {
        let text = &text[..text.len().min(TEXT_BYTES_MAX)];
        let has_exponent = text.iter().any(|byte| matches!(byte, b'e' | b'E'));
        100 * text.len() + if has_exponent { 100_000 } else { 0 }
    }

    pub fn largest() -> Float {
        Float(Extended::largest())
    }

    pub fn plus(self, other: Float) -> Float {
        Float((self.0 + other.0).value)
    }

    /// The sum as text, unless it is not finite.
    pub fn add(self, other: Float) -> Option<String> {
        let Float(sum) = self.plus(other);
        sum.is_finite().then(|| format(sum))
    }

    /// Seconds as whole milliseconds, rounded up. Too many come out negative, as in Redis.
    pub fn to_millis(self) -> i64 {
        let millis = (self.0 * Extended::from_u128(1000).value).value;
        let whole = millis.to_i128_r(64, Round::TowardPositive, &mut true);
        if whole.status.contains(Status::INVALID_OP) { i64::MIN } else { whole.value as i64 }
    }
}

/// As C's `%.17Lf`, without trailing zeros.
fn format(number: Extended) -> String {
    const SCALE: u128 = 10u128.pow(17);
    let bits = number.to_bits();
    let mantissa = bits as u64;
    let exponent = ((bits >> 64) & 0x7FFF) as i32 - 16383 - 63;
    let sign = if number.is_negative() { "-" } else { "" };
    if exponent >= 0 {
        return format!("{sign}{}", shifted_decimal(mantissa, exponent.unsigned_abs()));
    }
    let (scaled, shift) = (u128::from(mantissa) * SCALE, exponent.unsigned_abs().min(127));
    let half = 1 << (shift - 1);
    let odd = (scaled >> shift) & 1;
    let rounded = (scaled + half - 1 + odd) >> shift;
    if rounded == 0 {
        return "0".into();
    }
    let text = format!("{sign}{}.{:017}", rounded / SCALE, rounded % SCALE);
    text.trim_end_matches('0').trim_end_matches('.').into()
}

/// The digits of `mantissa << shift`, of which there may be thousands.
fn shifted_decimal(mantissa: u64, mut shift: u32) -> String {
    const BASE: u128 = 10u128.pow(18);
    let mut limbs = vec![u128::from(mantissa) % BASE, u128::from(mantissa) / BASE];
    while shift > 0 {
        let step = shift.min(56);
        let mut carry = 0;
        for limb in &mut limbs {
            let product = (*limb << step) + carry;
            (*limb, carry) = (product % BASE, product / BASE);
        }
        limbs.extend((carry > 0).then_some(carry));
        shift -= step;
    }
    let mut text = String::new();
    limbs.iter().rev().for_each(|limb| _ = write!(text, "{limb:018}"));
    text.trim_start_matches('0').into()
}
