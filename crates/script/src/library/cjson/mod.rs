//! The library `cjson`. Its options last until the script ends.

mod decode;
mod encode;

use super::Library;
use super::Member::{Constant, Ours};
use crate::number::LUA_DIGITS;
use crate::refusals;
use crate::vm::{Error, Lua, Value};

/// A script may lower the limits on nesting, but not raise them, since they bound our own stack.
const DEPTH_MAX: i64 = 1000;

pub const LIBRARY: Library = &[
    ("_NAME", Constant(Value::String(b"cjson"))),
    ("_VERSION", Constant(Value::String(b"2.1.0"))),
    ("decode", Ours(decode::decode)),
    ("decode_invalid_numbers", Ours(|lua| switch(lua, 1, |it| &mut it.reads_invalid_numbers))),
    ("decode_max_depth", Ours(|lua| depth(lua, |it| &mut it.decode_depth))),
    ("encode", Ours(encode::encode)),
    ("encode_invalid_numbers", Ours(encode_invalid_numbers)),
    ("encode_keep_buffer", Ours(|lua| switch(lua, 1, |it| &mut it.keeps_buffer))),
    ("encode_max_depth", Ours(|lua| depth(lua, |it| &mut it.encode_depth))),
    ("encode_number_precision", Ours(|lua| limit(lua, 1, 1..=14, |it| &mut it.digits))),
    ("encode_sparse_array", Ours(encode_sparse_array)),
    ("new", Ours(|lua| Err(lua.refuse(refusals::CJSON_NEW)))),
    ("null", Constant(Value::Null)),
];

#[derive(Clone, Copy)]
pub struct Options {
    decode_depth: i64,
    encode_depth: i64,
    digits: i64,
    /// These concern infinities, NaN, and for reading, forms that JSON lacks.
    reads_invalid_numbers: bool,
    writes_invalid_numbers: bool,
    writes_null_for_invalid: bool,
    /// This has no effect, and is only remembered.
    keeps_buffer: bool,
    /// An array is too sparse if it is longer than `sparse_safe`, and `sparse_ratio` times as long as
    /// it has items. It is then an error, or else is written as an object.
    converts_sparse: bool,
    sparse_ratio: i64,
    sparse_safe: i64,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            decode_depth: DEPTH_MAX,
            encode_depth: DEPTH_MAX,
            digits: LUA_DIGITS as i64,
            reads_invalid_numbers: true,
            writes_invalid_numbers: false,
            writes_null_for_invalid: false,
            keeps_buffer: true,
            converts_sparse: false,
            sparse_ratio: 2,
            sparse_safe: 10,
        }
    }
}

fn only_argument<'a>(lua: &Lua<'a>) -> Result<Value<'a>, Error> {
    if lua.top() != 1 {
        return Err(Error::Argument(1, "expected 1 argument".into()));
    }
    Ok(lua.get(1))
}

/// Sets an option, if there is a new value for it, and returns its value.
fn update<T: Copy>(lua: &Lua, value: Option<T>, field: fn(&mut Options) -> &mut T) -> T {
    let mut options = lua.settings().json.get();
    let value = value.unwrap_or(*field(&mut options));
    *field(&mut options) = value;
    lua.settings().json.set(options);
    value
}

fn switch(lua: &Lua, at: i32, field: fn(&mut Options) -> &mut bool) -> Result<usize, Error> {
    let value = match lua.get(at) {
        Value::Nil => None,
        Value::Boolean(true) | Value::String(b"on") => Some(true),
        Value::Boolean(false) | Value::String(b"off") => Some(false),
        _ => return Err(Error::Argument(at, "invalid option".into())),
    };
    lua.answer(Value::Boolean(update(lua, value, field)))
}

fn limit(
    lua: &Lua,
    at: i32,
    range: std::ops::RangeInclusive<i64>,
    field: fn(&mut Options) -> &mut i64,
) -> Result<usize, Error> {
    let value = lua.get(at).is_true().then(|| lua.integer(at)).transpose()?;
    if value.is_some_and(|value| !range.contains(&value)) {
        let (low, high) = range.into_inner();
        return Err(Error::Argument(at, format!("expected integer between {low} and {high}")));
    }
    lua.answer(Value::Number(update(lua, value, field) as f64))
}

fn depth(lua: &Lua, field: fn(&mut Options) -> &mut i64) -> Result<usize, Error> {
    if lua.integer(1).is_ok_and(|depth| depth > DEPTH_MAX) {
        return Err(lua.refuse(refusals::JSON_DEPTH));
    }
    limit(lua, 1, 1..=DEPTH_MAX, field)
}

fn encode_invalid_numbers(lua: &Lua) -> Result<usize, Error> {
    let is_null = lua.any(1).ok().map(|value| matches!(value, Value::String(b"null")));
    if update(lua, is_null, |it| &mut it.writes_null_for_invalid) {
        return lua.answer(Value::String(b"null"));
    }
    switch(lua, 1, |it| &mut it.writes_invalid_numbers)
}

fn encode_sparse_array(lua: &Lua) -> Result<usize, Error> {
    while lua.top() < 3 {
        lua.push(Value::Nil)?;
    }
    let any = || 0..=i32::MAX.into();
    Ok(switch(lua, 1, |it| &mut it.converts_sparse)?
        + limit(lua, 2, any(), |it| &mut it.sparse_ratio)?
        + limit(lua, 3, any(), |it| &mut it.sparse_safe)?)
}
