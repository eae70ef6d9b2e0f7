//! The global functions. Those that reach files, environments or the collector are left out.

use level::fixed::compiling::{SOURCE_BYTES_MAX, compiling_price};
use std::ffi::CString;

use super::Member::{Constant, Guarded, Ours, Stock};
use super::{Library, read_only, tables};
use crate::number::LUA_DIGITS;
use crate::refusals;
use crate::vm::{Error, Lua, Value, is_nested_too_deeply};

/// The most values that Lua passes to or from a C function.
pub const VALUES_MAX: i64 = 8000;

pub const LIBRARY: Library = &[
    ("_VERSION", Constant(Value::String(b"Lua 5.1"))),
    ("assert", Stock),
    ("collectgarbage", Ours(collectgarbage)),
    ("error", Stock),
    ("getmetatable", Guarded(read_only::refuse_metatable)),
    ("ipairs", Stock),
    ("loadstring", Ours(loadstring)),
    ("next", Guarded(read_only::refuse_listing)),
    ("pairs", Ours(pairs)),
    ("pcall", Ours(pcall)),
    ("rawequal", Stock),
    ("rawget", Guarded(read_only::look_through_view)),
    ("rawset", Guarded(read_only::refuse_view)),
    ("select", Stock),
    ("setmetatable", Guarded(read_only::refuse_view)),
    ("tonumber", Guarded(charge_for_strings)),
    ("tostring", Ours(tostring)),
    ("type", Stock),
    ("unpack", Guarded(check_unpack)),
    ("xpcall", Guarded(|lua| lua.charge(4 * lua.prices().function()))),
];

pub const COROUTINES: Library = &[
    ("create", Stock),
    ("resume", Stock),
    ("running", Stock),
    ("status", Stock),
    ("wrap", Stock),
    ("yield", Stock),
];

/// The guard of a function that may go through each byte of its arguments.
pub fn charge_for_strings(lua: &Lua) -> Result<(), Error> {
    (1..=lua.top()).try_for_each(|at| match lua.get(at) {
        Value::String(text) => lua.charge(lua.prices().value() + lua.prices().scan(text.len())),
        _ => lua.charge(lua.prices().value()),
    })
}

/// The collector never runs. A script may ask for it to, but not for an answer that would show that.
fn collectgarbage(lua: &Lua) -> Result<usize, Error> {
    match lua.get(1) {
        Value::Nil | Value::String(b"collect" | b"stop" | b"restart") => {
            lua.answer(Value::Number(0.0))
        }
        Value::String(b"step") => lua.answer(Value::Boolean(true)),
        _ => Err(lua.refuse(refusals::COLLECTOR)),
    }
}

/// Lua's own count of the values overflows, and it then writes past its stack (CVE-2025-46817).
fn check_unpack(lua: &Lua) -> Result<(), Error> {
    let length = lua.length(lua.table(1)?) as i64;
    let count = tables::index_or(lua, 3, length)? - tables::index_or(lua, 2, 1)? + 1;
    if count > VALUES_MAX {
        return Err("too many results to unpack".into());
    }
    Ok(())
}

/// Lua's own cannot have a guard, since it has an upvalue. Its loops use the `next` that has no guard.
fn pairs(lua: &Lua) -> Result<usize, Error> {
    lua.table(1)?;
    read_only::refuse_listing(lua)?;
    lua.field(lua.push_registry()?, super::STOCK_NEXT)?;
    lua.push_copy(1)?;
    lua.push(Value::Nil).map(|()| 3)
}

/// As in Redis, a command's error is caught as a string, though it was raised as a table.
fn pcall(lua: &Lua) -> Result<usize, Error> {
    lua.any(1)?;
    lua.charge(lua.top() as usize)?;
    lua.push(Value::Boolean(true))?;
    lua.insert(1);
    if lua.call_protected(lua.top() - 2, None, None)? {
        return Ok(lua.top() as usize);
    }
    if let Value::Table(table) = lua.last()
        && !matches!(lua.field(table, "err")?, Value::String(_))
    {
        lua.pop();
    }
    lua.push(Value::Boolean(false))?;
    lua.insert(lua.top() - 1);
    Ok(2)
}

/// Unlike Lua's own, this shows only the part of an address that is the same on every replica.
fn tostring(lua: &Lua) -> Result<usize, Error> {
    let value = lua.any(1)?;
    if let Value::Table(_) = value
        && let Some(metatable) = lua.metatable(1)?
        && !matches!(lua.field(metatable, "__tostring")?, Value::Nil)
    {
        lua.push(value)?;
        return lua.call(1).map(|_| 1);
    }
    let mut text = Vec::new();
    match value {
        Value::String(_) => return lua.push_copy(1).map(|()| 1),
        Value::Number(number) => lua.append_number(number, LUA_DIGITS, &mut text)?,
        Value::Nil => text.extend(b"nil"),
        Value::Boolean(truth) => text.extend(truth.to_string().bytes()),
        Value::Null => text.extend(b"userdata: (nil)"),
        _ => {
            lua.charge(lua.prices().digits())?;
            text.extend(format!("{}: {:#010x}", value.type_name(), lua.address(1)).bytes())
        }
    }
    lua.answer(Value::String(&text))
}

/// Takes text only: forged bytecode could read and write any memory.
fn loadstring(lua: &Lua) -> Result<usize, Error> {
    let code = lua.string(1)?;
    let name = if let Value::Nil = lua.get(2) { code } else { lua.string(2)? };
    let name: Vec<u8> = name.iter().copied().take(100).take_while(|&byte| byte != 0).collect();
    if code.len() > SOURCE_BYTES_MAX {
        return Err(lua.refuse(refusals::CHUNK));
    }
    lua.charge(compiling_price(code.len()))?;
    if lua.load_text(code, &CString::new(name).expect("it has no zero"))? {
        return Ok(1);
    } else if is_nested_too_deeply(lua.string(lua.top())?) {
        return Err(lua.refuse(refusals::CHUNK));
    }
    lua.push(Value::Nil)?;
    lua.insert(lua.top() - 1);
    Ok(2)
}
