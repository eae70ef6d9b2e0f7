//! The library `table`.

use super::Library;
use super::Member::{Guarded, Ours, Stock};
use crate::number::LUA_DIGITS;
use crate::price;
use crate::vm::{Error, Lua, Value};

pub const LIBRARY: Library = &[
    ("concat", Ours(concat)),
    ("foreach", Guarded(charge_for_pairs)),
    ("foreachi", Guarded(|lua| lua.charge(length(lua)? as usize * 2 * price::FUNCTION))),
    ("getn", Stock),
    ("insert", Guarded(|lua| if lua.top() == 3 { charge_for_shift(lua) } else { Ok(()) })),
    ("maxn", Guarded(charge_for_pairs)),
    ("remove", Guarded(charge_for_shift)),
    ("sort", Guarded(meter_sort)),
];

/// An optional index. Lua would cut one that is beyond 32 bits, and processors differ in how.
pub fn index_or(lua: &Lua, at: i32, default: i64) -> Result<i64, Error> {
    let index = lua.integer_or(at, default)?;
    i32::try_from(index).map(i64::from).map_err(|_| Error::Argument(at, "out of range".into()))
}

/// This can be huge for a table with few items, since any index before a gap will do.
fn length(lua: &Lua) -> Result<i64, Error> {
    Ok(lua.length(lua.table(1)?) as i64)
}

fn charge_for_pairs(lua: &Lua) -> Result<(), Error> {
    lua.for_each(lua.table(1)?, |_, _| lua.charge(2 * price::FUNCTION).map(|()| true))
}

fn charge_for_shift(lua: &Lua) -> Result<(), Error> {
    let length = length(lua)?;
    let shifted = length - index_or(lua, 2, length)?;
    lua.charge(shifted.max(0) as usize * 2 * price::STEP)
}

/// A crafted table makes Lua's sort quadratic, so each comparison must be charged. One in Lua is
/// charged for its steps, and the default is replaced by one that charges.
fn meter_sort(lua: &Lua) -> Result<(), Error> {
    let length = length(lua)? as usize;
    lua.charge(length * length.max(1).ilog2() as usize * 2 * price::VALUE)?;
    if let Value::Nil = lua.get(2) {
        lua.truncate(1);
        lua.push_less_than(|lua| match lua.get(1) {
            Value::String(text) => lua.charge(price::VALUE + price::bulk(text.len())),
            _ => Ok(()),
        })?;
    }
    Ok(())
}

/// Lua's own leaves several times its result behind as garbage.
fn concat(lua: &Lua) -> Result<usize, Error> {
    let separator = if let Value::Nil = lua.get(2) { &[] } else { lua.string(2)? };
    let table = lua.table(1)?;
    let (first, last) = (index_or(lua, 3, 1)?, index_or(lua, 4, length(lua)?)?);
    let mut out = Vec::new();
    for index in first..=last {
        match lua.item(table, index as i32)? {
            Value::String(text) => lua.append(text, &mut out)?,
            Value::Number(number) => lua.append_number(number, LUA_DIGITS, &mut out)?,
            other => {
                let found = other.type_name();
                return Err(format!(
                    "invalid value ({found}) at index {index} in table for 'concat'"
                )
                .into());
            }
        }
        lua.pop();
        if index < last {
            lua.append(separator, &mut out)?;
        }
    }
    lua.answer(Value::String(&out))
}
