//! Numbers as text, and as integers, with no help from the platform.

use level::LuaPrices;

/// The digits that Lua and `cjson` show.
pub const LUA_DIGITS: usize = 14;

/// The digits that tell any two numbers apart.
pub const ALL_DIGITS: usize = 17;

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

/// Whether [`write`] takes its quick path.
fn is_plain(number: f64, digits: usize) -> bool {
    let fits = |whole: i64| whole.unsigned_abs() < 10u64.pow(digits as u32);
    as_whole(number).is_some_and(fits) && number.to_bits() != (-0f64).to_bits()
}

/// Appends the number as C's `%.{digits}g` shows it. A NaN has no sign, which processors differ on.
pub fn write(number: f64, digits: usize, out: &mut Vec<u8>) {
    if is_plain(number, digits) {
        return out.extend_from_slice(itoa::Buffer::new().format(number as i64).as_bytes());
    }
    if !number.is_finite() {
        return out.extend_from_slice(number.to_string().to_lowercase().as_bytes());
    }
    let scientific = format!("{number:.*e}", digits - 1);
    let (mantissa, exponent) = scientific.split_once('e').expect("it has an exponent");
    let exponent: i32 = exponent.parse().expect("it is an integer");
    if (-4..digits as i32).contains(&exponent) {
        let fixed = format!("{number:.*}", (digits as i32 - 1 - exponent) as usize);
        out.extend_from_slice(without_trailing_zeros(&fixed).as_bytes());
    } else {
        out.extend_from_slice(without_trailing_zeros(mantissa).as_bytes());
        out.extend_from_slice(format!("e{exponent:+03}").as_bytes());
    }
}

fn without_trailing_zeros(text: &str) -> &str {
    if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
}
