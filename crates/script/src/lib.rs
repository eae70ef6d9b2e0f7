//! Runs Lua scripts as Redis does, for a shard whose replicas must all get the same result.
//!
//! The interpreter is Lua 5.1.5. The folder `lua` has our changes to it, most of which only charge for work.
//!
//! - **No call sees another.** Each begins with a byte-for-byte copy of one pristine state that has
//!   loaded its script, and the collector never runs. Even the addresses of objects are the same everywhere, as far as Lua
//!   looks at them, so tables have the same order and memory runs out at the same point.
//! - **Everything is charged** to the caller's budget: steps, memory, and each loop of the interpreter,
//!   the compiler or a library whose length a script can choose. No clock is involved. The crate `level`
//!   has the numbers.
//! - **A script that has run out cannot go on**, whatever it wraps itself in. Nor can one that meets a
//!   limit or a gap that Redis does not have. Only Redis's own errors can be caught.
//!
//! `vm` is the only part with `unsafe` code: it owns the interpreter, and offers a safe view of its
//! stack. `library` has all that a script can call, and `convert` turns replies into Lua values and
//! back. This crate knows no command: a [`Host`] runs them.

mod convert;
mod functions;
mod library;
mod number;
mod portable;
mod refusals;
mod source;
mod vm;

use std::fmt::Display;

use bytes::Bytes;
use resp::Reply;

pub use functions::{Function, call, library_name, register};
pub use level::Level;
pub use level::fixed::compiling::{MEMORY_MAX, SOURCE_BYTES_MAX};
pub use portable::source_for_redis;
pub use source::{CompileError, Flags, Script, Sha};
use vm::Value;

/// What a script runs against.
pub trait Host {
    /// The level whose prices the script pays.
    fn level(&self) -> Level;

    /// The bytes that the call may allocate.
    fn memory_max(&self) -> usize {
        MEMORY_MAX
    }

    /// Runs a command, which has at least a name. The host charges for that itself.
    fn call(&mut self, args: &[Bytes]) -> Reply;

    /// Hears of a call that gets `error` because one of its arguments is neither a string nor a number.
    fn note_bad_call(&mut self, _name: &[u8], _error: &Reply) {}

    /// Whether the script's user may run a command. Absent if there is no such command.
    fn permits(&self, args: &[Bytes]) -> Option<bool>;

    /// Takes the reason for which the script is about to be [`Stopped`]: it needs something that only
    /// Redis has or allows. The text is an error for its client.
    fn refuse(&mut self, reason: &'static str);

    /// Counts work that has been done, in estimated nanoseconds. Returns how much more may be done,
    /// or `None` if the request has been stopped.
    fn charge(&mut self, work: usize) -> Option<usize>;
}

/// One call's input.
pub struct Input<'a> {
    pub keys: &'a [Bytes],
    pub arguments: &'a [Bytes],
    /// Where `math.random` starts.
    pub seed: u64,
    /// The call comes straight after one of the same script, as every replica knows. The script is
    /// then still loaded, so the call costs less.
    pub is_repeat: bool,
}

/// The script ran out of work, memory or stack, was refused, or its host stopped it. The caller must
/// undo what it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stopped;

/// Runs a script. Its own errors are replies like any other.
pub fn run(script: &Script, input: &Input, host: &mut dyn Host) -> Result<Reply, Stopped> {
    // This may compile the script, which takes the interpreter too.
    let bytecode = script.bytecode();
    vm::with_script(bytecode, input.is_repeat, host, |lua| {
        lua.charge(lua.prices().call())?;
        library::begin_call(lua, input)?;
        run_on_stack(lua, 0, &script.sha())
    })
}

/// Calls the function that is below its arguments. An error says that it was in the script `name`.
fn run_on_stack(lua: &vm::Lua, arguments: i32, name: &dyn Display) -> Result<Reply, vm::Error> {
    lua.push_native(library::note_error_position)?;
    lua.insert(1);
    let is_function = matches!(lua.get(lua.top() - arguments), Value::Function(_));
    if is_function && lua.call_protected(arguments, Some(1), Some(1))? {
        convert::to_reply(lua, lua.top())
    } else if matches!(lua.last(), Value::String(text) if text.ends_with(b"stack overflow")) {
        // Endless recursion ends in an ordinary error of Lua's, which would undo nothing.
        Err(vm::Error::Stopped)
    } else {
        convert::to_error_reply(lua, lua.top(), name)
    }
}
