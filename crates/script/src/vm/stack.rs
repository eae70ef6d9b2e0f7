//! A safe view of one frame of Lua's stack. Positions count from one, and a function's arguments
//! come first. No method here runs a metamethod, or lets Lua raise an error.

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};

use level::LuaPrices;
use mlua_sys as ffi;

use super::{Bytecode, Context};
use crate::library::Settings;
use crate::{Host, Stopped, refusals};

/// The most that one method pushes.
const PUSHES_MAX: c_int = 3;

#[derive(Debug)]
pub enum Error {
    /// Raised with the position of the script that called the function.
    Message(String),
    /// A complaint about the argument with this number.
    Argument(i32, String),
    /// The error is the value on top of the stack.
    Thrown,
    Stopped,
}

impl From<Stopped> for Error {
    fn from(_: Stopped) -> Error {
        Error::Stopped
    }
}

impl<T: Into<String>> From<T> for Error {
    fn from(message: T) -> Error {
        Error::Message(message.into())
    }
}

/// A table, by its position on the stack.
#[derive(Clone, Copy, Debug)]
pub struct Table(pub i32);

/// Nothing is collected during a call, so a string stays valid when it has left the stack.
#[derive(Clone, Copy, Debug)]
pub enum Value<'a> {
    Nil,
    Boolean(bool),
    Number(f64),
    String(&'a [u8]),
    Table(Table),
    /// `cjson.null`, the only userdata that a script can see.
    Null,
    /// These have their positions on the stack.
    Function(i32),
    Thread(i32),
}

impl Value<'_> {
    pub fn type_name(self) -> &'static str {
        match self {
            Value::Nil => "nil",
            Value::Boolean(_) => "boolean",
            Value::Number(_) => "number",
            Value::String(_) => "string",
            Value::Table(_) => "table",
            Value::Null => "userdata",
            Value::Function(_) => "function",
            Value::Thread(_) => "thread",
        }
    }

    pub fn is_true(self) -> bool {
        !matches!(self, Value::Nil | Value::Boolean(false))
    }
}

pub struct Lua<'a> {
    state: *mut ffi::lua_State,
    context: &'a Context<'a>,
    /// The stack is known to have room up to this position.
    room: Cell<c_int>,
}

// Every `unsafe` block below rests on the same facts. The state is valid, as `new` demands. A
// position is checked against the top, and a table against its type, before Lua is given it.
// `reserve` comes before each push. And allocations do not fail while Rust code runs.
impl<'a> Lua<'a> {
    /// # Safety
    /// `state` belongs to the running call of `context`, and its frame has just begun.
    pub(super) unsafe fn new(state: *mut ffi::lua_State, context: &'a Context<'a>) -> Lua<'a> {
        let room = Cell::new(unsafe { ffi::lua_gettop(state) } + ffi::LUA_MINSTACK);
        Lua { state, context, room }
    }

    pub(super) fn state(&self) -> *mut ffi::lua_State {
        self.state
    }

    // The call.

    #[inline]
    pub fn charge(&self, work: usize) -> Result<(), Error> {
        Ok(self.context.budget.charge(work)?)
    }

    #[inline]
    pub fn prices(&self) -> LuaPrices {
        self.context.budget.meter.prices()
    }

    pub fn with_host<R>(&self, ask: impl FnOnce(&mut dyn Host) -> R) -> Result<R, Error> {
        Ok(self.context.budget.with_host(ask)?)
    }

    /// Stops the script, for a reason that Redis would not have had. Pass the result on.
    #[cold]
    pub fn refuse(&self, reason: &'static str) -> Error {
        _ = self.with_host(|host| host.refuse(reason));
        self.context.budget.stop();
        Error::Stopped
    }

    pub fn level(&self) -> level::Level {
        level::Level(self.context.budget.meter.level.get())
    }

    pub fn settings(&self) -> &'a Settings {
        &self.context.settings
    }

    /// Stops the script if a string of this length could never be made.
    pub fn expect_memory(&self, bytes: usize) -> Result<(), Error> {
        let used = self.context.arena.used().saturating_add(self.context.budget.held.get());
        if used.saturating_add(bytes) > self.context.budget.memory_max {
            self.context.budget.stop();
        }
        self.charge(0)
    }

    /// Counts bytes that are about to be allocated outside the arena, until the running function returns.
    #[inline]
    pub fn hold(&self, bytes: usize) -> Result<(), Error> {
        if !self.level().reaches(level::Level::THIRD) {
            return Ok(());
        }
        self.context.budget.held.update(|held| held.saturating_add(bytes));
        self.expect_memory(0)
    }

    // Reading.

    pub fn top(&self) -> i32 {
        unsafe { ffi::lua_gettop(self.state) }
    }

    /// A position beyond the top holds nil.
    pub fn get(&self, at: i32) -> Value<'a> {
        if !self.holds(at) {
            return Value::Nil;
        }
        unsafe {
            match ffi::lua_type(self.state, at) {
                ffi::LUA_TNIL => Value::Nil,
                ffi::LUA_TBOOLEAN => Value::Boolean(ffi::lua_toboolean(self.state, at) != 0),
                ffi::LUA_TNUMBER => Value::Number(ffi::lua_tonumber(self.state, at)),
                ffi::LUA_TSTRING => Value::String(self.bytes(at)),
                ffi::LUA_TTABLE => Value::Table(Table(at)),
                ffi::LUA_TFUNCTION => Value::Function(at),
                ffi::LUA_TTHREAD => Value::Thread(at),
                _ => Value::Null,
            }
        }
    }

    pub fn last(&self) -> Value<'a> {
        self.get(self.top())
    }

    /// An argument that is a string, or a number, which becomes a string in its place.
    pub fn string(&self, at: i32) -> Result<&'a [u8], Error> {
        match self.get(at) {
            Value::String(text) => Ok(text),
            Value::Number(_) => self.charge(self.prices().value()).map(|()| self.bytes(at)),
            _ => Err(self.wrong_type(at, "string")),
        }
    }

    /// An argument that is a number, or a string that spells one.
    pub fn number(&self, at: i32) -> Result<f64, Error> {
        match self.get(at) {
            Value::Number(number) => return Ok(number),
            Value::String(_) => self.charge(self.prices().value())?,
            _ => return Err(self.wrong_type(at, "number")),
        }
        if unsafe { ffi::lua_isnumber(self.state, at) } == 0 {
            return Err(self.wrong_type(at, "number"));
        }
        Ok(unsafe { ffi::lua_tonumber(self.state, at) })
    }

    /// The low 32 bits of the address of a table, function or thread.
    pub fn address(&self, at: i32) -> u32 {
        assert!(self.holds(at));
        unsafe { ffi::lua_topointer(self.state, at) }.addr() as u32
    }

    pub fn wrong_type(&self, at: i32, expected: &str) -> Error {
        let found = if self.holds(at) { self.get(at).type_name() } else { "no value" };
        Error::Argument(at, format!("{expected} expected, got {found}"))
    }

    // Changing the stack.

    #[inline]
    pub fn push(&self, value: Value) -> Result<(), Error> {
        self.reserve()?;
        match value {
            Value::Nil => unsafe { ffi::lua_pushnil(self.state) },
            Value::Boolean(truth) => unsafe { ffi::lua_pushboolean(self.state, truth.into()) },
            Value::Number(number) => unsafe { ffi::lua_pushnumber(self.state, number) },
            Value::Null => unsafe { ffi::lua_pushlightuserdata(self.state, std::ptr::null_mut()) },
            Value::String(text) => {
                self.expect_memory(text.len())?;
                self.charge(self.prices().step())?;
                unsafe { ffi::lua_pushlstring_(self.state, text.as_ptr().cast(), text.len()) }
            }
            Value::Table(Table(at)) | Value::Function(at) | Value::Thread(at) => {
                self.push_copy(at)?
            }
        }
        Ok(())
    }

    pub fn push_copy(&self, at: i32) -> Result<(), Error> {
        assert!(self.holds(at) || at <= ffi::LUA_REGISTRYINDEX);
        self.reserve()?;
        unsafe { ffi::lua_pushvalue(self.state, at) };
        Ok(())
    }

    /// Pushes a new table, with room for so many items.
    pub fn push_table(&self, items: usize) -> Result<Table, Error> {
        self.expect_memory(items.saturating_mul(16))?;
        self.reserve()?;
        unsafe { ffi::lua_createtable(self.state, items as c_int, 0) };
        Ok(Table(self.top()))
    }

    pub fn push_globals(&self) -> Result<Table, Error> {
        self.push_copy(ffi::LUA_GLOBALSINDEX).map(|()| Table(self.top()))
    }

    /// Pushes a table that scripts cannot reach.
    pub fn push_registry(&self) -> Result<Table, Error> {
        self.push_copy(ffi::LUA_REGISTRYINDEX).map(|()| Table(self.top()))
    }

    /// Pops the table in which all code that is loaded from now on finds its globals.
    pub fn replace_globals(&self) {
        self.check(Table(self.top()));
        unsafe { ffi::lua_replace(self.state, ffi::LUA_GLOBALSINDEX) }
    }

    /// Drops the values above this position.
    pub fn truncate(&self, top: i32) {
        unsafe { ffi::lua_settop(self.state, top.clamp(0, self.top())) }
    }

    pub fn pop(&self) {
        self.truncate(self.top() - 1);
    }

    /// Moves the value on top down to this position.
    pub fn insert(&self, at: i32) {
        assert!(self.holds(at));
        unsafe { ffi::lua_insert(self.state, at) }
    }

    // Tables.

    pub fn length(&self, table: Table) -> usize {
        unsafe { ffi::lua_objlen(self.state, self.check(table)) }
    }

    /// Pushes an item, and returns it.
    pub fn item(&self, table: Table, index: i32) -> Result<Value<'a>, Error> {
        self.charge(self.prices().value())?;
        self.reserve()?;
        unsafe { ffi::lua_rawgeti_(self.state, self.check(table), index) };
        Ok(self.last())
    }

    /// Pushes a field, and returns it.
    pub fn field(&self, table: Table, name: &str) -> Result<Value<'a>, Error> {
        self.push(Value::String(name.as_bytes()))?;
        unsafe { ffi::lua_rawget_(self.state, self.check(table)) };
        Ok(self.last())
    }

    /// Pops a value into the table.
    pub fn set_item(&self, table: Table, index: i32) -> Result<(), Error> {
        self.charge(self.prices().value())?;
        unsafe { ffi::lua_rawseti_(self.state, self.check(table), index) };
        Ok(())
    }

    /// Pops a value, and the key below it, into the table.
    pub fn set_pair(&self, table: Table) -> Result<(), Error> {
        self.charge(self.prices().value())?;
        let complaint = match self.get(self.top() - 1) {
            Value::Nil => b"table index is nil",
            Value::Number(key) if key.is_nan() => b"table index is NaN",
            _ => {
                // Resizing a table whose keys collide takes quadratic time, so this must be stoppable.
                let table = self.check(table);
                return self.in_lua(|| unsafe { ffi::lua_rawset(self.state, table) });
            }
        };
        self.push(Value::String(complaint)).and(Err(Error::Thrown))
    }

    /// Calls `visit` with each key and value. It must not add to the table, or pop what it did not
    /// push, and may end the walk by returning false.
    pub fn for_each(
        &self,
        table: Table,
        mut visit: impl FnMut(Value<'a>, Value<'a>) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        self.push(Value::Nil)?;
        let key = self.top();
        while unsafe { ffi::lua_next(self.state, self.check(table)) } != 0 {
            self.charge(self.prices().value())?;
            if !visit(self.get(key), self.get(key + 1))? {
                break;
            }
            self.truncate(key);
        }
        self.truncate(key - 1);
        Ok(())
    }

    /// Pushes a value's metatable, if it has one.
    pub fn metatable(&self, at: i32) -> Result<Option<Table>, Error> {
        self.reserve()?;
        let has_one = self.holds(at) && unsafe { ffi::lua_getmetatable(self.state, at) } != 0;
        Ok(has_one.then(|| Table(self.top())))
    }

    /// Pops a table, which becomes the metatable of another.
    pub fn set_metatable(&self, table: Table) {
        self.check(Table(self.top()));
        unsafe { ffi::lua_setmetatable(self.state, self.check(table)) };
    }

    // Code.

    /// Calls the function that is below its arguments, on top of the stack. Returns whether it has
    /// left its results there, all of them or so many, rather than an error.
    pub fn call_protected(
        &self,
        arguments: i32,
        results: Option<u8>,
        handler: Option<i32>,
    ) -> Result<bool, Error> {
        assert!(self.holds(self.top() - arguments) && handler.is_none_or(|at| self.holds(at)));
        assert!(results.is_none_or(|results| c_int::from(results) <= PUSHES_MAX));
        self.charge(2 * self.prices().function())?;
        self.reserve()?;
        let (results, handler) = (results.map_or(-1, c_int::from), handler.unwrap_or(0));
        let status =
            self.in_lua(|| unsafe { ffi::lua_pcall(self.state, arguments, results, handler) })?;
        Ok(status == ffi::LUA_OK)
    }

    /// Pushes the function that a text compiles to, or else the compiler's message. Returns which.
    pub fn load_text(&self, code: &[u8], name: &CStr) -> Result<bool, Error> {
        // Lua tells bytecode by its first byte, which no valid text begins with.
        let is_binary = code.first() == ffi::LUA_SIGNATURE.first();
        self.load(if is_binary { b" \x1b" } else { code }, name)
    }

    /// As [`Lua::load_text`]. Lua checks the code again, and its checker has refused valid code before.
    pub(super) fn load_bytecode(&self, Bytecode(bytecode): &Bytecode) -> Result<bool, Error> {
        self.charge(self.prices().bulk(bytecode.len()))?;
        self.load(bytecode, c"bytecode")
    }

    /// The bytecode of the Lua function on top of the stack, unless it is longer than `limit`.
    pub(super) fn dump(&self, limit: usize) -> Option<Vec<u8>> {
        unsafe extern "C-unwind" fn append(
            _: *mut ffi::lua_State,
            piece: *const c_void,
            length: usize,
            out: *mut c_void,
        ) -> c_int {
            let (out, limit) = unsafe { &mut *out.cast::<(Vec<u8>, usize)>() };
            if out.len() + length > *limit {
                return 1;
            }
            if length > 0 {
                out.extend_from_slice(unsafe { std::slice::from_raw_parts(piece.cast(), length) });
            }
            0
        }
        assert!(matches!(self.last(), Value::Function(_)));
        let mut out = (Vec::<u8>::new(), limit);
        let status = unsafe { ffi::lua_dump_(self.state, append, (&raw mut out).cast()) };
        (status == 0).then_some(out.0)
    }

    /// The place in a script from which this function was called, as `user_script:3: `.
    pub(super) fn caller_prefix(&self) -> String {
        unsafe { ffi::luaL_where(self.state, 1) };
        let prefix = String::from_utf8_lossy(self.bytes(self.top())).into_owned();
        self.pop();
        prefix
    }

    /// The source and line of the caller so many levels up, if that is Lua code.
    pub fn position(&self, level: i32) -> Option<(String, i32)> {
        unsafe {
            let mut frame: ffi::lua_Debug = std::mem::zeroed();
            let is_found = ffi::lua_getstack(self.state, level, &mut frame) != 0
                && ffi::lua_getinfo(self.state, c"Sl".as_ptr(), &mut frame) != 0;
            (is_found && frame.currentline >= 0)
                .then(|| (CStr::from_ptr(frame.source).to_string_lossy().into(), frame.currentline))
        }
    }

    fn load(&self, code: &[u8], name: &CStr) -> Result<bool, Error> {
        self.reserve()?;
        let (start, name) = (code.as_ptr().cast(), name.as_ptr());
        let status =
            self.in_lua(|| unsafe { ffi::luaL_loadbuffer(self.state, start, code.len(), name) })?;
        Ok(status == ffi::LUA_OK)
    }

    /// Runs an operation that raises no ordinary error, and that may be stopped at any point. The
    /// caller must then pass the error on, without using the stack again.
    fn in_lua<R: Copy>(&self, operation: impl Fn() -> R + Copy) -> Result<R, Error> {
        let budget = &self.context.budget;
        Ok(unsafe { budget.meter.in_lua(operation) }.inspect_err(|_| budget.stop())?)
    }

    #[inline]
    pub(super) fn reserve(&self) -> Result<(), Error> {
        let needed = self.top() + PUSHES_MAX;
        if needed > self.room.get() {
            if unsafe { ffi::lua_checkstack(self.state, PUSHES_MAX) } == 0 {
                return Err(self.refuse(refusals::VALUES));
            }
            self.room.set(needed);
        }
        Ok(())
    }

    fn holds(&self, at: i32) -> bool {
        (1..=self.top()).contains(&at)
    }

    #[inline]
    fn check(&self, Table(at): Table) -> c_int {
        assert!(self.holds(at) && unsafe { ffi::lua_type(self.state, at) } == ffi::LUA_TTABLE);
        at
    }

    /// The position must hold a string or a number.
    fn bytes(&self, at: i32) -> &'a [u8] {
        let mut length = 0;
        unsafe {
            let start = ffi::lua_tolstring(self.state, at, &mut length);
            std::slice::from_raw_parts(start.cast(), length)
        }
    }
}
