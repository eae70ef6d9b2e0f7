//! `redis.register_function`, which only a library's own code may call.

use bytes::Bytes;

use super::GLOBALS;
use super::redis::raise;
use crate::functions::{BAD_NAME, FLAG_NAMES, Function, is_name};
use crate::vm::{Error, Lua, Table, Value};

/// The registry's name for the table of callbacks. Its keys are in lower case.
const CALLBACKS: &str = "callbacks";

/// Gives a fresh state the function. Scripts lack it, and their prices depend on the size of their state.
pub fn open(lua: &Lua) -> Result<(), Error> {
    let top = lua.top();
    let registry = lua.push_registry()?;
    lua.push_table(0)?;
    lua.set_field(registry, CALLBACKS)?;
    let (_, members) = push_globals_and_redis(lua, registry)?;
    lua.push_native(register_function)?;
    lua.set_field(members, "register_function")?;
    lua.truncate(top);
    lua.settings().registered.replace(Some(Vec::new()));
    Ok(())
}

/// The tables that really hold the globals and the members of `redis`.
fn push_globals_and_redis(lua: &Lua, registry: Table) -> Result<(Table, Table), Error> {
    let inner = |table, name| lua.field(table, name).and_then(|_| lua.table(lua.top()));
    let globals = inner(registry, GLOBALS)?;
    let view = inner(globals, "redis")?;
    Ok((globals, inner(lua.metatable(view.0)?.ok_or("a view has no metatable")?, "__index")?))
}

/// Makes it an error to name anything that Redis hides from a library's own code.
pub fn hide_as_redis_does(lua: &Lua) -> Result<(), Error> {
    let top = lua.top();
    let (globals, members) = push_globals_and_redis(lua, lua.push_registry()?)?;
    for (table, shown) in [(globals, &["redis"][..]), (members, &["log", "LOG_", "REDIS_VERSION"])]
    {
        lua.for_each(table, |key, _| {
            let begins_with =
                |it: &&str| matches!(key, Value::String(name) if name.starts_with(it.as_bytes()));
            if !shown.iter().any(begins_with) {
                lua.push(key)?;
                lua.push(Value::Nil)?;
                lua.set_pair(table)?;
            }
            Ok(true)
        })?;
        let metatable = lua.push_table(0)?;
        lua.push_native(|_| Err("Redis hides this name".into()))?;
        lua.set_field(metatable, "__index")?;
        lua.set_metatable(table);
    }
    lua.truncate(top);
    Ok(())
}

pub fn push_callback(lua: &Lua, name: &str) -> Result<(), Error> {
    lua.field(push_callbacks(lua)?, &name.to_ascii_lowercase()).map(drop)
}

fn push_callbacks(lua: &Lua) -> Result<Table, Error> {
    lua.field(lua.push_registry()?, CALLBACKS)?;
    lua.table(lua.top())
}

fn register_function(lua: &Lua) -> Result<usize, Error> {
    if lua.settings().registered.borrow().is_none() {
        return raise(
            lua,
            "ERR redis.register_function can only be called on FUNCTION LOAD command",
        );
    }
    let (function, callback) = match describe(lua)? {
        Ok(described) => described,
        Err(complaint) => return raise(lua, &format!("ERR {complaint}")),
    };
    if !is_name(&function.name) {
        return raise(lua, BAD_NAME);
    }
    let (callbacks, key) = (push_callbacks(lua)?, function.name.to_ascii_lowercase());
    let key = String::from_utf8_lossy(&key);
    if lua.field(callbacks, &key)?.is_true() {
        return raise(lua, "ERR Function already exists in the library");
    }
    lua.push(callback)?;
    lua.set_field(callbacks, &key)?;
    lua.settings().registered.borrow_mut().get_or_insert_default().push(function);
    Ok(0)
}

/// What the arguments say, or what is wrong with them. They are a name and a callback, or one table.
fn describe<'a>(lua: &Lua<'a>) -> Result<Result<(Function, Value<'a>), String>, Error> {
    const FIELDS: [&str; 4] = ["function_name", "callback", "description", "flags"];
    let complain = |text: &str| Ok(Err(text.replace('@', "redis.register_function")));
    let mut given = [lua.get(1), lua.get(2), Value::Nil, Value::Nil];
    match (lua.top(), given[0], given[1]) {
        (2, Value::String(_), Value::Function(_)) => {}
        (2, Value::String(_), _) => return complain("second argument to @ must be a function"),
        (2, ..) => return complain("first argument to @ must be a string"),
        (1, Value::Table(table), _) => {
            let mut are_known = true;
            lua.for_each(table, |key, _| {
                are_known = matches!(key, Value::String(key) if FIELDS.iter().any(|it| it.as_bytes() == key));
                Ok(are_known)
            })?;
            if !are_known {
                return complain("unknown argument given to @");
            }
            for (value, field) in given.iter_mut().zip(FIELDS) {
                *value = lua.field(table, field)?;
            }
        }
        (1, ..) => {
            return complain(
                "calling @ with a single argument is only applicable to Lua table (representing named arguments).",
            );
        }
        _ => return complain("wrong number of arguments to @"),
    }
    let copy = |text: &[u8]| {
        lua.charge(lua.prices().scan(text.len())).map(|()| Bytes::copy_from_slice(text))
    };
    let description = match given[2] {
        Value::Nil => None,
        Value::String(text) => Some(copy(text)?),
        _ => return complain("description argument given to @ must be a string"),
    };
    let flag_bits = match given[3] {
        Value::Nil => Some(0),
        Value::Table(flags) => flag_bits(lua, flags)?,
        _ => return complain("flags argument to @ must be a table representing function flags"),
    };
    match (given[0], given[1], flag_bits) {
        (.., None) => complain("unknown flag given"),
        (Value::String(name), callback @ Value::Function(_), Some(flag_bits)) => {
            Ok(Ok((Function { name: copy(name)?, description, flag_bits }, callback)))
        }
        (Value::Nil, ..) => complain("@ must get a function name argument"),
        (Value::String(_), Value::Nil, _) => complain("@ must get a callback argument"),
        (Value::String(_), ..) => complain("callback argument given to @ must be a function"),
        _ => complain("function_name argument given to @ must be a string"),
    }
}

/// `None` if one of them is unknown.
fn flag_bits(lua: &Lua, flags: Table) -> Result<Option<u32>, Error> {
    let mut bits = 0;
    for index in 1.. {
        let bit = match lua.item(flags, index)? {
            Value::Nil => break,
            Value::String(flag) => {
                FLAG_NAMES.iter().position(|it| flag.eq_ignore_ascii_case(it.as_bytes()))
            }
            _ => None,
        };
        lua.pop();
        lua.charge(lua.prices().value())?;
        let Some(bit) = bit else { return Ok(None) };
        bits |= 1 << bit;
    }
    Ok(Some(bits))
}
