//! The library `math`. What C libraries may round differently comes from a portable one.

use super::Library;
use super::Member::{Constant, Guarded, Ours, Stock};
use super::base::charge_for_strings;
use crate::vm::{Error, Lua, Value};
use crate::{number, refusals};

pub const LIBRARY: Library = &[
    ("abs", Stock),
    ("acos", Ours(|lua| unary(lua, libm::acos))),
    ("asin", Ours(|lua| unary(lua, libm::asin))),
    ("atan", Ours(|lua| unary(lua, libm::atan))),
    ("atan2", Ours(|lua| binary(lua, libm::atan2))),
    ("ceil", Stock),
    ("cos", Ours(|lua| unary(lua, libm::cos))),
    ("cosh", Ours(|lua| unary(lua, libm::cosh))),
    ("deg", Stock),
    ("exp", Ours(|lua| unary(lua, libm::exp))),
    ("floor", Stock),
    ("fmod", Ours(fmod)),
    ("frexp", Stock),
    ("huge", Constant(Value::Number(f64::INFINITY))),
    ("ldexp", Guarded(|lua| lua.charge(2 * lua.prices().value()))),
    ("log", Ours(|lua| unary(lua, libm::log))),
    ("log10", Ours(|lua| unary(lua, libm::log10))),
    ("max", Guarded(charge_for_strings)),
    ("min", Guarded(charge_for_strings)),
    ("mod", Ours(fmod)),
    ("modf", Stock),
    ("pi", Constant(Value::Number(std::f64::consts::PI))),
    ("pow", Ours(|lua| binary(lua, libm::pow))),
    ("rad", Stock),
    ("random", Ours(random)),
    ("randomseed", Ours(randomseed)),
    ("sin", Ours(|lua| unary(lua, libm::sin))),
    ("sinh", Ours(|lua| unary(lua, libm::sinh))),
    ("sqrt", Stock),
    ("tan", Ours(|lua| unary(lua, libm::tan))),
    ("tanh", Ours(|lua| unary(lua, libm::tanh))),
];

fn unary(lua: &Lua, function: fn(f64) -> f64) -> Result<usize, Error> {
    answer(lua, function(lua.number(1)?))
}

fn binary(lua: &Lua, function: fn(f64, f64) -> f64) -> Result<usize, Error> {
    answer(lua, function(lua.number(1)?, lua.number(2)?))
}

/// It may take a step for each power of two between its arguments.
fn fmod(lua: &Lua) -> Result<usize, Error> {
    let (dividend, divisor) = (lua.number(1)?, lua.number(2)?);
    lua.charge((number::exponent(dividend) - number::exponent(divisor)).max(0) as usize)?;
    answer(lua, libm::fmod(dividend, divisor))
}

fn answer(lua: &Lua, result: f64) -> Result<usize, Error> {
    lua.charge(3 * lua.prices().value())?;
    lua.answer(Value::Number(result))
}

/// The generator is POSIX's `lrand48`, so a script that sets the seed draws what it does in Redis.
fn random(lua: &Lua) -> Result<usize, Error> {
    let state = &lua.settings().random;
    state.set(state.get().wrapping_mul(0x5_DEEC_E66D).wrapping_add(11) % (1 << 48));
    let fraction = ((state.get() >> 17) % i32::MAX as u64) as f64 / f64::from(i32::MAX);
    let (low, high) = match lua.top() {
        0 => return lua.answer(Value::Number(fraction)),
        1 => (1.0, lua.integer(1)? as f64),
        2 => (lua.integer(1)? as f64, lua.integer(2)? as f64),
        _ => return Err("wrong number of arguments".into()),
    };
    if low > high && (low as i64 as i32) <= high as i64 as i32 {
        // Redis keeps only 32 bits of each.
        return Err(lua.refuse(refusals::RANDOM));
    } else if low > high {
        return Err(Error::Argument(lua.top(), "interval is empty".into()));
    }
    lua.answer(Value::Number((fraction * (high - low + 1.0)).floor() + low))
}

fn randomseed(lua: &Lua) -> Result<usize, Error> {
    lua.settings().random.set(u64::from(lua.integer(1)? as u32) << 16 | 0x330E);
    Ok(0)
}
