//! Numbers as text, and as integers, with no help from the platform.

use bytes::BufMut;
use level::LuaPrices;

/// The digits that Lua and `cjson` show.
pub const LUA_DIGITS: usize = 14;

/// The digits that tell any two numbers apart.
pub const ALL_DIGITS: usize = 17;

const POWERS_OF_TEN: [u128; ALL_DIGITS + 4] = {
    let (mut powers, mut exponent) = ([1; _], 1);
    while exponent < ALL_DIGITS + 4 {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

/// The number as an integer, if it is exactly one.
pub fn as_whole(number: f64) -> Option<i64> {
    let whole = to_integer(number);
    (whole as f64 == number).then_some(whole)
}

/// Drops the fraction. A number out of range gives what Redis gives on x86.
pub fn to_integer(number: f64) -> i64 {
    if number.abs() < i64::MAX as f64 { number as i64 } else { i64::MIN }
}

/// The same number, but only one of the many NaNs, since processors differ in which they make.
pub fn canonical(number: f64) -> f64 {
    if number.is_nan() { f64::from_bits(0x7ff8 << 48) } else { number }
}

/// The price of [`write`].
pub fn price(number: f64, digits: usize, prices: LuaPrices) -> usize {
    if is_plain(number, digits) {
        return 3 * prices.value();
    }
    prices.digits() + prices.exponent() * exponent(number).unsigned_abs() as usize
}

/// The power of two that is next above the number's size. It is zero if there is none.
pub fn exponent(number: f64) -> i32 {
    libm::frexp(number).1
}

/// Whether [`write`] shows the number as an integer.
fn is_plain(number: f64, digits: usize) -> bool {
    let fits = |whole: i64| whole.unsigned_abs() < 10u64.pow(digits as u32);
    as_whole(number).is_some_and(fits) && number.to_bits() != (-0f64).to_bits()
}

/// Appends the number as C's `%.{digits}g` shows it. A NaN has no sign, which processors differ on.
pub fn write(number: f64, digits: usize, out: &mut impl BufMut) {
    if is_plain(number, digits) {
        return out.put_slice(itoa::Buffer::new().format(number as i64).as_bytes());
    }
    match Fraction::of(number, digits) {
        Some(fraction) => fraction.write(out),
        None => write_any(number, digits, out),
    }
}

/// A number that `%g` shows without an exponent, rounded to its digits.
struct Fraction {
    is_negative: bool,
    digits: u64,
    /// How many places those reach behind the point.
    places: usize,
}

impl Fraction {
    /// The product of a mantissa and a power of ten fits in 128 bits for these numbers, so the rounding is exact.
    #[inline]
    fn of(number: f64, count: usize) -> Option<Fraction> {
        if !(1e-4..1e13).contains(&number.abs()) || !(LUA_DIGITS..=ALL_DIGITS).contains(&count) {
            return None;
        }
        let bits = number.abs().to_bits();
        let (mantissa, shift) = (u128::from(bits & ((1 << 52) - 1) | 1 << 52), 1075 - (bits >> 52));
        let ten_thousandths = ((mantissa * 10_000) >> shift) as u64;
        let mut places = count + 3 - ten_thousandths.ilog10() as usize;
        let scaled = mantissa * POWERS_OF_TEN[places];
        let to_even = (1 << (shift - 1)) - 1 + (scaled >> shift & 1);
        let mut digits = ((scaled + to_even) >> shift) as u64;
        for (zeros, power) in
            [(16, 10u64.pow(16)), (8, 100_000_000), (4, 10_000), (2, 100), (1, 10)]
        {
            if places >= zeros && digits.is_multiple_of(power) {
                (digits, places) = (digits / power, places - zeros);
            }
        }
        Some(Fraction { is_negative: number < 0.0, digits, places })
    }

    fn write(&self, out: &mut impl BufMut) {
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(self.digits).as_bytes();
        let (whole, fraction) = digits.split_at(digits.len().saturating_sub(self.places));
        if self.is_negative {
            out.put_u8(b'-');
        }
        out.put_slice(if whole.is_empty() { b"0" } else { whole });
        if self.places > 0 {
            out.put_u8(b'.');
            (fraction.len()..self.places).for_each(|_| out.put_u8(b'0'));
            out.put_slice(fraction);
        }
    }
}

fn write_any(number: f64, digits: usize, out: &mut impl BufMut) {
    if !number.is_finite() {
        return out.put_slice(number.to_string().to_lowercase().as_bytes());
    }
    let scientific = format!("{number:.*e}", digits - 1);
    let (mantissa, exponent) = scientific.split_once('e').expect("it has an exponent");
    let exponent: i32 = exponent.parse().expect("it is an integer");
    if (-4..digits as i32).contains(&exponent) {
        let fixed = format!("{number:.*}", (digits as i32 - 1 - exponent) as usize);
        out.put_slice(without_trailing_zeros(&fixed).as_bytes());
    } else {
        out.put_slice(without_trailing_zeros(mantissa).as_bytes());
        out.put_slice(format!("e{exponent:+03}").as_bytes());
    }
}

fn without_trailing_zeros(text: &str) -> &str {
    if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fraction_is_written_as_the_general_code_writes_it() {
        let random = (0..100_000u64).map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()));
        // Numbers with few bits end in a five, and so are ties at some number of digits.
        let scattered = random.map(|it| (it >> (11 + it % 47)) as f64 / (1u64 << (it % 59)) as f64);
        let powers = (-5..15).map(|it| format!("1e{it}").parse::<f64>().unwrap().to_bits());
        let edges = powers.flat_map(|bits| bits - 99..bits + 99).map(f64::from_bits);
        for number in scattered.chain(edges).flat_map(|it| [it, -it]) {
            for digits in [LUA_DIGITS, ALL_DIGITS] {
                let (mut quick, mut general) = (Vec::new(), Vec::new());
                write(number, digits, &mut quick);
                write_any(number, digits, &mut general);
                assert_eq!(str::from_utf8(&quick), str::from_utf8(&general), "{number:e}");
            }
        }
    }
}
