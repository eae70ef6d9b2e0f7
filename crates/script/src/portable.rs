//! Makes a library of functions fit for Redis.
//!
//! While Redis loads a library, its code sees no global but `redis`, and little of that. Here it sees them all.

use std::borrow::Cow;

use bytes::Bytes;
use resp::Reply;

use crate::library::registration;
use crate::{Function, Host, Level, Script, functions, vm};

/// Every name by which a library's own code can reach `register_function`.
const NAMES: &str = "redis, server, _G";

/// Follows the library's own code, which has become the function `load_library`.
const LAZY_LOADER: &str = "
end
local callbacks
local function lazily(name)
  return function(keys, args)
    if not callbacks then
      local found = {}
      local function register(given, callback)
        if type(given) == 'table' then given, callback = given.function_name, given.callback end
        found[given] = callback
      end
      local api = setmetatable({register_function = register}, {__index = redis})
      local globals = setmetatable({redis = api, server = api}, {__index = _G})
      globals._G = globals
      load_library(api, api, globals)
      callbacks = found
    end
    return callbacks[name](keys, args)
  end
end
";

/// A text that Redis loads. If it would refuse the library's own, that code is put off until a function is first called.
pub fn source_for_redis<'a>(library: &'a Script, functions: &[Function]) -> Cow<'a, [u8]> {
    let source = &library.source()[..];
    // Valkey reads a library only up to its first zero byte.
    let has_zero = source.contains(&0);
    if !has_zero && loads_in_redis(library) {
        return source.into();
    }
    let (shebang, code) = source.split_at(memchr::memchr(b'\n', source).map_or(0, |at| at + 1));
    let compiler = has_zero.then(|| {
        let function =
            [format!("return function({NAMES}, ...) ").as_bytes(), code, b"\nend"].concat();
        format!("assert(loadstring({}))()({NAMES})", quoted(&function))
    });
    let opening = format!("local function load_library({NAMES}, ...) ");
    let code = compiler.as_ref().map_or(code, String::as_bytes);
    let mut text = [shebang, opening.as_bytes(), code, LAZY_LOADER.as_bytes()].concat();
    text.extend(functions.iter().flat_map(|it| registration_of(it).into_bytes()));
    text.into()
}

fn registration_of(function: &Function) -> String {
    let name = String::from_utf8_lossy(&function.name);
    let flags = String::from_iter(function.flag_names().map(|flag| format!("'{flag}',")));
    let description = function.description.as_deref().map_or("nil".into(), quoted);
    format!(
        "redis.register_function{{function_name = '{name}', callback = lazily('{name}'), \
         flags = {{{flags}}}, description = {description}}}\n"
    )
}

/// A Lua string with these bytes.
fn quoted(bytes: &[u8]) -> String {
    format!("'{}'", String::from_iter(bytes.iter().map(|byte| format!("\\{byte}"))))
}

fn loads_in_redis(library: &Script) -> bool {
    let load = |lua: &vm::Lua| {
        registration::hide_as_redis_does(lua)?;
        functions::run_own_code(lua)
    };
    vm::with_script(library.bytecode(), false, &mut Trial, load) == Ok(true)
}

/// The host of code that has been loaded before, and so is known to end.
struct Trial;

impl Host for Trial {
    fn level(&self) -> Level {
        Level::OF_THIS_BUILD
    }

    fn call(&mut self, _: &[Bytes]) -> Reply {
        unreachable!("a library cannot run commands while it is loaded")
    }

    fn permits(&self, _: &[Bytes]) -> Option<bool> {
        None
    }

    fn refuse(&mut self, _: &'static str) {}

    fn charge(&mut self, _: usize) -> Option<usize> {
        Some(self.level().limits().script_work())
    }
}
