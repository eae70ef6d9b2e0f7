//! The library `bit`: operations on signed integers of 32 bits.

use super::Library;
use super::Member::Ours;
use crate::vm::{Error, Lua, Value};

pub const LIBRARY: Library = &[
    ("arshift", Ours(|lua| shift(lua, |bits, by| (bits as i32 >> by) as u32))),
    ("band", Ours(|lua| fold(lua, |all, next| all & next))),
    ("bnot", Ours(|lua| answer(lua, !bits(lua, 1)?))),
    ("bor", Ours(|lua| fold(lua, |all, next| all | next))),
    ("bswap", Ours(|lua| answer(lua, bits(lua, 1)?.swap_bytes()))),
    ("bxor", Ours(|lua| fold(lua, |all, next| all ^ next))),
    ("lshift", Ours(|lua| shift(lua, |bits, by| bits << by))),
    ("rol", Ours(|lua| shift(lua, u32::rotate_left))),
    ("ror", Ours(|lua| shift(lua, u32::rotate_right))),
    ("rshift", Ours(|lua| shift(lua, |bits, by| bits >> by))),
    ("tobit", Ours(|lua| answer(lua, bits(lua, 1)?))),
    ("tohex", Ours(tohex)),
];

/// An argument, rounded and taken modulo 2^32. Redis gets that as the low word of a sum with 2^52 + 2^51. From 2^51 on
/// that word is something else, on which the hashes of some scripts depend.
fn bits(lua: &Lua, at: i32) -> Result<u32, Error> {
    const BIAS: f64 = (3u64 << 51) as f64;
    let number = lua.number(at)?;
    // A NaN's payload may differ between processors.
    Ok(match lua.level().reaches(level::Level::FOURTH) && !number.is_nan() {
        true => (number + BIAS).to_bits() as u32,
        false => number.round_ties_even() as i64 as u32,
    })
}

fn answer(lua: &Lua, bits: u32) -> Result<usize, Error> {
    lua.answer(Value::Number((bits as i32).into()))
}

fn shift(lua: &Lua, operation: fn(u32, u32) -> u32) -> Result<usize, Error> {
    answer(lua, operation(bits(lua, 1)?, bits(lua, 2)? % 32))
}

fn fold(lua: &Lua, operation: fn(u32, u32) -> u32) -> Result<usize, Error> {
    lua.charge(lua.top() as usize * lua.prices().value())?;
    let mut all = bits(lua, 1)?;
    for at in 2..=lua.top() {
        all = operation(all, bits(lua, at)?);
    }
    answer(lua, all)
}

/// A negative count of digits asks for capitals.
fn tohex(lua: &Lua) -> Result<usize, Error> {
    let value = bits(lua, 1)?;
    let count = if lua.top() < 2 { 8 } else { bits(lua, 2)? as i32 };
    lua.charge(4 * lua.prices().value())?;
    let digits = if count < 0 { format!("{value:08X}") } else { format!("{value:08x}") };
    lua.answer(Value::String(&digits.as_bytes()[8 - count.unsigned_abs().min(8) as usize..]))
}
