//! The interpreter, and all the `unsafe` code that it takes.
//!
//! Lua reports an error by `longjmp`, which must not cross a Rust frame that owns anything. So Rust
//! code uses only those parts of Lua's interface that can fail for lack of memory alone, and while
//! it runs, the allocator does not fail: it notes that the budget is spent, and the next charge
//! returns an error. Errors are raised in `native`, when every Rust value has been dropped.
//!
//! A spent budget is not one of Lua's errors. It jumps past every handler to the nearest Rust frame,
//! which returns and jumps on. No step of the script runs after it, and the state is thrown away.
#![allow(unsafe_code)]

mod arena;
mod budget;
mod helpers;
mod imports;
mod meter;
mod native;
mod stack;

use std::cell::RefCell;
use std::ffi::c_void;
use std::ptr;
use std::sync::Arc;

use bytes::Bytes;
use level::fixed::compiling::{bytecode_limit, compiling_limit};
use mlua_sys as ffi;
use resp::Reply;

use crate::library::{self, Settings};
use crate::{CompileError, Host, Level, Stopped, refusals};
use arena::{Arena, Image};
use budget::Budget;
pub use native::{Guard, Native};
pub use stack::{Error, Lua, Table, Value};

/// A compiled script. Lua does not check bytecode, so only [`compile`] may make this.
#[derive(Clone)]
pub struct Bytecode(Arc<[u8]>);

/// What belongs to one call. Lua keeps a pointer to it, as its allocator's argument.
struct Context<'a> {
    arena: &'a Arena,
    budget: Budget<'a>,
    settings: Settings,
}

/// A thread's interpreter.
struct Machine {
    arena: Arena,
    state: *mut ffi::lua_State,
    pristine: Image,
    last_loaded: Option<Loaded>,
}

/// The state just after a script was loaded into the pristine one. Loading a library's script takes
/// longer than running it, and one script is often called many times in a row.
struct Loaded {
    bytecode: Bytecode,
    image: Image,
    /// What loading it was charged.
    work: usize,
}

thread_local! {
    static MACHINE: RefCell<Machine> = RefCell::new(Machine::new());
}

/// The host of work that runs no script. It holds the work that is left.
struct Allowance(usize);

impl Host for Allowance {
    /// What is compiled or loaded is kept, so it must be priced alike under every level.
    fn level(&self) -> Level {
        Level::FIRST
    }

    fn call(&mut self, _: &[Bytes]) -> Reply {
        unreachable!("no script is running")
    }

    fn permits(&self, _: &[Bytes]) -> Option<bool> {
        unreachable!("no script is running")
    }

    fn refuse(&mut self, _: &'static str) {}

    fn charge(&mut self, work: usize) -> Option<usize> {
        let left = self.0.checked_sub(work);
        self.0 = left.unwrap_or(0);
        left
    }
}

impl<'a> Context<'a> {
    fn new(arena: &'a Arena, host: &'a mut dyn Host) -> Context<'a> {
        let (budget, settings) = (Budget::new(host), Settings::default());
        Context { arena, budget, settings }
    }

    fn as_pointer(&self) -> *mut c_void {
        ptr::from_ref(self).cast_mut().cast()
    }

    /// # Safety
    /// `state` belongs to a call that is running, and the result is not used after that call.
    unsafe fn of(state: *mut ffi::lua_State) -> &'a Context<'a> {
        let mut pointer = ptr::null_mut();
        // SAFETY: each call sets the allocator's argument to its context before it does anything.
        unsafe {
            ffi::lua_getallocf(state, &mut pointer);
            &*pointer.cast()
        }
    }
}

impl Machine {
    fn new() -> Machine {
        let (arena, mut host) = (Arena::new(), Allowance(usize::MAX));
        let context = Context::new(&arena, &mut host);
        // SAFETY: the context outlives this use of the state, and no allocation here can fail.
        let state = unsafe {
            let state = ffi::lua_newstate(allocate, context.as_pointer());
            ffi::lua_gc(state, ffi::LUA_GCSTOP, 0);
            for open in
                [ffi::luaopen_base, ffi::luaopen_table, ffi::luaopen_string, ffi::luaopen_math]
            {
                ffi::lua_pushcclosure(state, open, 0);
                ffi::lua_call(state, 0, 0);
            }
            library::install(&Lua::new(state, &context)).expect("the library has all it needs");
            ffi::lua_settop(state, 0);
            state
        };
        Machine { state, pristine: arena.image(), arena, last_loaded: None }
    }
}

/// Gives `work` a state that holds only the script's function, or else the reason why Lua refused it.
/// Loading is charged whether or not this thread must do it again, unless the call `is_repeat`.
pub fn with_script<R>(
    bytecode: &Bytecode,
    is_repeat: bool,
    host: &mut dyn Host,
    work: impl FnOnce(&Lua) -> Result<R, Error>,
) -> Result<R, Stopped> {
    MACHINE.with_borrow_mut(|Machine { arena, state, pristine, last_loaded }| {
        let loaded = match last_loaded.take().filter(|it| Arc::ptr_eq(&it.bytecode.0, &bytecode.0))
        {
            Some(loaded) => {
                arena.restore(&loaded.image);
                loaded
            }
            None => {
                // The compiler has made the same strings within its limit, which so bounds this too.
                let mut allowance = Allowance(usize::MAX);
                arena.restore(pristine);
                enter(arena, *state, &mut allowance, |lua| lua.load_bytecode(bytecode))
                    .inspect_err(|_| arena.clear())?;
                let image = arena.image();
                let work = usize::MAX - allowance.0 + image.price(allowance.level().lua_prices());
                Loaded { bytecode: bytecode.clone(), image, work }
            }
        };
        let price =
            if is_repeat { loaded.image.price(host.level().lua_prices()) } else { loaded.work };
        *last_loaded = Some(loaded);
        let result = enter(arena, *state, host, |lua| lua.charge(price).and_then(|()| work(lua)));
        arena.clear();
        result
    })
}

/// Gives `work` a state that nothing has used.
fn with_fresh_state<R>(
    host: &mut dyn Host,
    work: impl FnOnce(&Lua) -> Result<R, Error>,
) -> Result<R, Stopped> {
    MACHINE.with_borrow_mut(|Machine { arena, state, pristine, .. }| {
        arena.restore(pristine);
        let result = enter(arena, *state, host, work);
        arena.clear();
        result
    })
}

/// Gives `work` the machine's state, which its arena must hold whole.
fn enter<R>(
    arena: &Arena,
    state: *mut ffi::lua_State,
    host: &mut dyn Host,
    work: impl FnOnce(&Lua) -> Result<R, Error>,
) -> Result<R, Stopped> {
    let context = Context::new(arena, host);
    // SAFETY: the state is not used again before the next call has set its own context.
    let lua = unsafe {
        ffi::lua_setallocf(state, allocate, context.as_pointer());
        Lua::new(state, &context)
    };
    let result = work(&lua);
    context.budget.settle().and(result.or(Err(Stopped)))
}

/// Compiles a text, which is never taken for bytecode. Also returns the work that the compiler metered.
pub fn compile(code: &[u8], is_library: bool) -> (Result<Bytecode, CompileError>, usize) {
    let (name, kind) = match is_library {
        true => (c"@user_function", "function"),
        false => (c"@user_script", "script (new function)"),
    };
    let limit = compiling_limit(code.len());
    let mut allowance = Allowance(limit);
    let compiled = with_fresh_state(&mut allowance, |lua| {
        Ok(match lua.load_text(code, name)? {
            true => match lua.dump(bytecode_limit(code.len())) {
                Some(bytecode) => Ok(Bytecode(bytecode.into())),
                None => Err(CompileError::Refused(refusals::COMPILED_SIZE)),
            },
            false => Err(match lua.string(lua.top())? {
                message if is_nested_too_deeply(message) => {
                    CompileError::Refused(refusals::SYNTAX_LEVELS)
                }
                message => CompileError::Invalid(Reply::error(format!(
                    "ERR Error compiling {kind}: {}",
                    String::from_utf8_lossy(message)
                ))),
            }),
        })
    });
    let too_costly = |Stopped| Err(CompileError::Refused(refusals::COMPILING_TIME));
    (compiled.unwrap_or_else(too_costly), limit - allowance.0)
}

/// Whether the compiler's message is about its depth, of which ours counts more than Redis's does.
pub fn is_nested_too_deeply(message: &[u8]) -> bool {
    message.ends_with(b"chunk has too many syntax levels")
}

/// Lua's allocator. Nothing is freed, and a block that shrinks stays where it is.
unsafe extern "C" fn allocate(
    context: *mut c_void,
    block: *mut c_void,
    old_size: usize,
    size: usize,
) -> *mut c_void {
    if size <= old_size {
        return if size == 0 { ptr::null_mut() } else { block };
    }
    // SAFETY: Lua passes back the context that it was given.
    let context: &Context = unsafe { &*context.cast() };
    if context.arena.used().saturating_add(size) > context.budget.memory_max {
        context.budget.stop();
    }
    if context.budget.charge(context.budget.meter.prices().memory(size)).is_err()
        && context.budget.meter.is_in_lua()
    {
        return ptr::null_mut();
    }
    // SAFETY: Lua passes a block from this allocator with its size, or null and zero.
    unsafe { context.arena.grow(block.cast(), old_size, size).cast() }
}
