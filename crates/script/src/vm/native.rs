//! Rust functions as Lua functions, and guards in front of Lua's own.

use std::ffi::{c_char, c_int, c_void};

use mlua_sys as ffi;

use super::{Context, Error, Lua};

/// A function for scripts. It returns how many of the values on top of the stack are its results.
pub type Native = fn(&Lua) -> Result<usize, Error>;

/// Looks at the arguments of one of Lua's own functions first, to charge for them or refuse them.
pub type Guard = fn(&Lua) -> Result<(), Error>;

/// How a native function ends, in terms that own nothing.
enum Exit {
    Return(c_int),
    Throw,
    BadArgument(c_int, *const c_char),
    Stop,
}

impl Lua<'_> {
    pub fn push_native(&self, function: Native) -> Result<(), Error> {
        self.push_closure(call_native, function as *mut c_void, 0)
    }

    /// Makes a function that keeps the value on top of the stack, for [`Lua::push_captured`].
    pub fn capture(&self, function: Native) -> Result<(), Error> {
        self.push_closure(call_native, function as *mut c_void, 1)
    }

    /// Pushes the value that the running function has captured.
    pub fn push_captured(&self) -> Result<(), Error> {
        self.push_copy(ffi::lua_upvalueindex(2))
    }

    /// Puts a guard in front of the function on top of the stack, which is one of Lua's own.
    pub fn guard(&self, guard: Guard) -> Result<(), Error> {
        // SAFETY: the index is valid, since the stack is not empty.
        assert!(self.top() > 0 && unsafe { ffi::lua_iscfunction(self.state(), -1) } == 1);
        self.push_closure(call_guarded, guard as *mut c_void, 1)
    }

    fn push_closure(
        &self,
        entry: ffi::lua_CFunction,
        function: *mut c_void,
        captured: c_int,
    ) -> Result<(), Error> {
        assert!(self.top() >= captured);
        self.reserve()?;
        // SAFETY: there is room for the pointer, and the captured values are there.
        unsafe {
            ffi::lua_pushlightuserdata(self.state(), function);
            ffi::lua_insert(self.state(), -1 - captured);
            ffi::lua_pushcclosure(self.state(), entry, 1 + captured);
        }
        Ok(())
    }

    /// Leaves on the stack whatever the error needs.
    fn exit_for(&self, error: Error) -> Exit {
        if self.charge(0).is_err() {
            return Exit::Stop;
        }
        if matches!(error, Error::Message(_) | Error::Argument(..)) {
            self.truncate(0);
        }
        let exit = match error {
            Error::Stopped => Ok(Exit::Stop),
            Error::Thrown => Ok(Exit::Throw),
            Error::Message(text) => {
                self.push_string((self.caller_prefix() + &text).as_bytes()).map(|()| Exit::Throw)
            }
            Error::Argument(number, text) => self
                .push_string(text.as_bytes())
                .and_then(|()| self.string(1))
                .map(|text| Exit::BadArgument(number, text.as_ptr().cast())),
        };
        exit.unwrap_or(Exit::Stop)
    }
}

/// Runs Rust code on behalf of Lua, and raises its error, if any, once that code has returned.
///
/// # Safety
/// Lua has called the caller, whose frame owns nothing.
unsafe fn enter(
    state: *mut ffi::lua_State,
    work: impl Fn(&Lua) -> Result<usize, Error> + Copy,
) -> c_int {
    // SAFETY: nothing that needs dropping outlives the statement that computes `exit`. The text of
    // a bad argument is a Lua string, which ends with a zero and is never freed.
    unsafe {
        let context = Context::of(state);
        let lua = Lua::new(state, context);
        let run = || match lua.charge(lua.prices().function()).and_then(|()| work(&lua)) {
            Ok(results) => {
                assert!(results <= lua.top() as usize);
                Exit::Return(results as c_int)
            }
            Err(error) => lua.exit_for(error),
        };
        let held = context.budget.held.get();
        let exit = context.budget.meter.in_rust(run);
        context.budget.held.set(held);
        match exit {
            Exit::Return(results) => results,
            Exit::Throw => ffi::lua_error(state),
            Exit::BadArgument(number, text) => ffi::luaL_argerror(state, number, text),
            Exit::Stop => context.budget.meter.stop(),
        }
    }
}

unsafe extern "C-unwind" fn call_native(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: this closure's first upvalue is a `Native`. Scripts have no way to change upvalues.
    unsafe {
        let pointer = ffi::lua_touserdata(state, ffi::lua_upvalueindex(1));
        enter(state, std::mem::transmute::<*mut c_void, Native>(pointer))
    }
}

/// The guarded function runs in the guard's own Lua frame, so its errors name it as usual.
unsafe extern "C-unwind" fn call_guarded(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: this closure's upvalues are a `Guard`, and a C function that has no upvalues.
    unsafe {
        let pointer = ffi::lua_touserdata(state, ffi::lua_upvalueindex(1));
        let guard = std::mem::transmute::<*mut c_void, Guard>(pointer);
        enter(state, |lua| guard(lua).map(|()| 0));
        ffi::lua_tocfunction(state, ffi::lua_upvalueindex(2)).expect("it was checked")(state)
    }
}
