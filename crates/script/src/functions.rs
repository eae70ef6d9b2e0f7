//! Libraries of functions, as `FUNCTION LOAD` takes them.
//!
//! No call sees another, so a library's own code runs again before each call of one of its functions.

use bytes::Bytes;
use resp::Reply;

use crate::library::{self, registration};
use crate::vm::{self, Lua, Value};
use crate::{CompileError, Flags, Host, Input, Script, Stopped, convert};

/// The flags that a function may have, in the order of their bits.
pub const FLAG_NAMES: [&str; 5] =
    ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];

/// What a library has said about one of its functions.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Function {
    #[prost(bytes = "bytes", tag = "1")]
    pub name: Bytes,
    #[prost(bytes = "bytes", optional, tag = "2")]
    pub description: Option<Bytes>,
    #[prost(uint32, tag = "3")]
    pub(crate) flag_bits: u32,
}

impl Function {
    pub fn flags(&self) -> Flags {
        Flags { is_read_only: self.flag_bits & 1 != 0, allows_oom: self.flag_bits & 2 != 0 }
    }

    pub fn flag_names(&self) -> impl Iterator<Item = &'static str> {
        (0..).zip(FLAG_NAMES).filter(|(bit, _)| self.flag_bits >> bit & 1 != 0).map(|it| it.1)
    }
}

pub(crate) const BAD_NAME: &str = "ERR Library names can only contain letters, numbers, or \
    underscores(_) and must be at least one character long";

pub(crate) fn is_name(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(|byte| byte.is_ascii_alphanumeric() || *byte == b'_')
}

/// The name on a library's first line, as in `#!lua name=jobs`.
pub fn library_name(source: &[u8]) -> Result<Bytes, CompileError> {
    let refuse = |text: String| Err(Reply::error(text).into());
    Script::check_length(source)?;
    let text = source.strip_prefix(b"#!").ok_or(Reply::error("ERR Missing library metadata"))?;
    let end = memchr::memchr(b'\n', text).ok_or(Reply::error("ERR Invalid library metadata"))?;
    let line = String::from_utf8_lossy(&text[..end.min(1024)]).replace(['"', '\''], "");
    let (engine, options) =
        line.trim_end().split_once([' ', '\t']).unwrap_or((line.trim_end(), ""));
    let mut name = None;
    for option in options.split_ascii_whitespace() {
        match option.split_once('=').filter(|(key, _)| key.eq_ignore_ascii_case("name")) {
            None => return refuse(format!("ERR Invalid metadata value given: {option}")),
            Some((_, given)) if name.replace(given).is_none() => {}
            _ => {
                return refuse(
                    "ERR Invalid metadata value, name argument was given multiple times".into(),
                );
            }
        }
    }
    match name {
        None => refuse("ERR Library name was not given".into()),
        _ if !engine.eq_ignore_ascii_case("lua") => {
            refuse(format!("ERR Engine '{engine}' not found"))
        }
        Some(name) if is_name(name.as_bytes()) && end <= 1024 => Ok(name.to_owned().into()),
        _ => refuse(BAD_NAME.into()),
    }
}

/// Runs a library's own code, and returns the functions that it registers, or its error.
pub fn register(
    library: &Script,
    host: &mut dyn Host,
) -> Result<Result<Vec<Function>, Reply>, Stopped> {
    vm::with_script(library.bytecode(), false, host, |lua| {
        if run_own_code(lua)? {
            return Ok(Ok(lua.settings().registered.take().unwrap_or_default()));
        }
        let Reply::Error(text) = convert::to_error_reply(lua, lua.top(), &"")? else {
            unreachable!("it makes only errors")
        };
        Ok(Err(Reply::error(format!("ERR Error registering functions: {text}"))))
    })
}

/// Runs one of the functions that [`register`] has found. Its own errors are replies like any other.
pub fn call(
    (library, function): (&Script, &Function),
    input: &Input,
    host: &mut dyn Host,
) -> Result<Reply, Stopped> {
    let name = String::from_utf8_lossy(&function.name);
    vm::with_script(library.bytecode(), input.is_repeat, host, |lua| {
        if !run_own_code(lua)? {
            return convert::to_error_reply(lua, lua.top(), &name);
        }
        lua.settings().registered.take();
        registration::push_callback(lua, &name)?;
        library::push_input(lua, input)?;
        crate::run_on_stack(lua, 2, &name)
    })
}

/// Returns false, with the error on the stack, if that code fails.
pub(crate) fn run_own_code(lua: &Lua) -> Result<bool, vm::Error> {
    lua.charge(lua.prices().call())?;
    registration::open(lua)?;
    Ok(matches!(lua.last(), Value::Function(_)) && lua.call_protected(0, Some(0), None)?)
}
