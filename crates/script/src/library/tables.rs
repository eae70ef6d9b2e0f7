//! The library `table`.

use super::Member::{Guarded, Ours, Stock};
use super::{Library, read_only};
use crate::number::LUA_DIGITS;
use crate::refusals;
use crate::vm::{Error, Lua, Value};

pub const LIBRARY: Library = &[
    ("concat", Ours(concat)),
    ("foreach", Guarded(read_only::refuse_listing)),
    ("foreachi", Stock),
    ("getn", Stock),
    ("insert", Stock),
    ("maxn", Stock),
    ("remove", Stock),
    ("setn", Stock),
    ("sort", Stock),
];

/// An optional index. Lua would cut one that is beyond 32 bits.
pub fn index_or(lua: &Lua, at: i32, default: i64) -> Result<i64, Error> {
    let index = lua.integer_or(at, default)?;
    i32::try_from(index).map(i64::from).map_err(|_| lua.refuse(refusals::INDEX))
}

/// Lua's own leaves several times its result behind as garbage.
fn concat(lua: &Lua) -> Result<usize, Error> {
    let separator = if let Value::Nil = lua.get(2) { &[] } else { lua.string(2)? };
    let table = lua.table(1)?;
    let (first, last) = (index_or(lua, 3, 1)?, index_or(lua, 4, lua.length(table) as i64)?);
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
