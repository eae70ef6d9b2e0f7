//! The library `string`. Its functions that take patterns are in `searching`.

use super::Member::{Guarded, Ours, Stock};
use super::base::{VALUES_MAX, charge_for_strings};
use super::{Library, searching};
use crate::vm::{Error, Lua, Value};
use level::fixed::compiling::compiling_price;

pub const LIBRARY: Library = &[
    ("byte", Guarded(charge_for_bytes)),
    ("char", Guarded(charge_for_strings)),
    ("dump", Guarded(|lua| lua.charge(compiling_price(10_000)))),
    ("find", Ours(searching::find)),
    ("format", Guarded(charge_for_strings)),
    ("gfind", Ours(searching::gmatch)),
    ("gmatch", Ours(searching::gmatch)),
    ("gsub", Ours(searching::gsub)),
    ("len", Stock),
    ("lower", Ours(|lua| change(lua, <[u8]>::make_ascii_lowercase))),
    ("match", Ours(searching::first_match)),
    ("rep", Ours(rep)),
    ("reverse", Ours(|lua| change(lua, <[u8]>::reverse))),
    ("sub", Ours(sub)),
    ("upper", Ours(|lua| change(lua, <[u8]>::make_ascii_uppercase))),
];

/// A position from one, or from the end if it is negative, as a position from one.
pub fn from_start(position: i64, length: usize) -> i64 {
    if position < 0 { position.saturating_add(length as i64 + 1).max(0) } else { position }
}

/// The part of a text between two positions, both included.
fn between(text: &[u8], first: i64, last: i64) -> &[u8] {
    let start = from_start(first, text.len()).max(1) - 1;
    let end = from_start(last, text.len()).min(text.len() as i64);
    text.get(start as usize..end as usize).unwrap_or_default()
}

fn sub(lua: &Lua) -> Result<usize, Error> {
    lua.answer(Value::String(between(lua.string(1)?, lua.integer(2)?, lua.integer_or(3, -1)?)))
}

fn charge_for_bytes(lua: &Lua) -> Result<(), Error> {
    let (text, first) = (lua.string(1)?, lua.integer_or(2, 1)?);
    let count = between(text, first, lua.integer_or(3, first)?).len();
    lua.charge(count.min(VALUES_MAX as usize) * lua.prices().step())
}

fn change(lua: &Lua, edit: fn(&mut [u8])) -> Result<usize, Error> {
    let mut text = Vec::new();
    lua.append(lua.string(1)?, &mut text)?;
    edit(&mut text);
    lua.answer(Value::String(&text))
}

/// Lua's own takes seconds to repeat an empty string.
fn rep(lua: &Lua) -> Result<usize, Error> {
    let (text, count) = (lua.string(1)?, lua.integer(2)?.max(0) as usize);
    let length = text.len().saturating_mul(count);
    lua.hold(length)?;
    lua.expect_memory(length)?;
    lua.charge(lua.prices().memory(length))?;
    lua.answer(Value::String(&text.repeat(count.min(length))))
}
