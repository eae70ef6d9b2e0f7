//! Read-only views of tables, since Redis refuses a script that changes a global or a library.
//!
//! Safety does not rest on this: whatever a script changes is gone when it ends.

use crate::refusals;
use crate::vm::{Error, Lua, Table, Value};

const REFUSAL: &str = "Attempt to modify a readonly table";

/// The field that marks a view's metatable. No script can get at one, nor would it give its own this name.
const MARK: &str = "\0 a read-only view";

/// Pushes an empty table that reads from `contents`.
pub fn push_view(lua: &Lua, contents: Table) -> Result<Table, Error> {
    let view = lua.push_table(0)?;
    let metatable = push_metatable(lua)?;
    lua.push(Value::Table(contents))?;
    lua.set_field(metatable, "__index")?;
    hide(lua, metatable)?;
    lua.set_metatable(view);
    Ok(view)
}

/// Makes `getmetatable` return a table that can be neither read nor changed in place of this one.
pub fn hide(lua: &Lua, metatable: Table) -> Result<(), Error> {
    let decoy = lua.push_table(0)?;
    let its_own = push_metatable(lua)?;
    lua.push(Value::Boolean(false))?;
    lua.set_field(its_own, "__metatable")?;
    lua.push_native(|lua| Err(lua.refuse(refusals::METATABLE)))?;
    lua.set_field(its_own, "__index")?;
    lua.set_metatable(decoy);
    lua.set_field(metatable, "__metatable")
}

/// The guard of the functions that change their first argument without asking its metatable.
pub fn refuse_view(lua: &Lua) -> Result<(), Error> {
    let top = lua.top();
    if let Some(metatable) = lua.metatable(1)?
        && lua.field(metatable, MARK)?.is_true()
    {
        lua.push_string(REFUSAL.as_bytes())?;
        return Err(Error::Thrown);
    }
    lua.truncate(top);
    Ok(())
}

/// The guard of `rawget`, which would find a view empty. It puts the contents in the view's place.
pub fn look_through_view(lua: &Lua) -> Result<(), Error> {
    let top = lua.top();
    if top > 1
        && let Some(metatable) = lua.metatable(1)?
        && lua.field(metatable, MARK)?.is_true()
    {
        let Value::Table(_) = lua.field(metatable, "__index")? else {
            return Err(lua.refuse(refusals::METATABLE));
        };
        lua.insert(1);
        lua.push_copy(3)?;
        lua.insert(2);
    }
    lua.truncate(top);
    Ok(())
}

/// The guard of the functions that go through a table, and would find a view empty.
pub fn refuse_listing(lua: &Lua) -> Result<(), Error> {
    refuse_if_view(lua, refusals::LISTING)
}

/// The guard of `getmetatable`, which would find one where a library has none in Redis.
pub fn refuse_metatable(lua: &Lua) -> Result<(), Error> {
    refuse_if_view(lua, refusals::METATABLE)
}

fn refuse_if_view(lua: &Lua, reason: &'static str) -> Result<(), Error> {
    let top = lua.top();
    if let Some(metatable) = lua.metatable(1)?
        && lua.field(metatable, MARK)?.is_true()
    {
        return Err(lua.refuse(reason));
    }
    lua.truncate(top);
    Ok(())
}

fn push_metatable(lua: &Lua) -> Result<Table, Error> {
    lua.push_wrapped(MARK, Value::Boolean(true))?;
    let metatable = Table(lua.top());
    lua.push_native(|_| Err(REFUSAL.into()))?;
    lua.set_field(metatable, "__newindex")?;
    Ok(metatable)
}
