//! `string.find`, `match`, `gmatch` and `gsub`, on the matcher of `pattern`.

use std::ops::Range;

use super::pattern::{Capture, Matcher};
use super::strings::from_start;
use crate::number::LUA_DIGITS;
use crate::vm::{Error, Lua, Value};

/// A match, with the captures that it has left in its matcher.
struct Found<'a> {
    text: &'a [u8],
    whole: Range<usize>,
    captures: &'a [Capture],
}

impl<'a> Found<'a> {
    /// A pattern without captures has the whole match as its first.
    fn capture(&self, index: usize) -> Result<Value<'a>, Error> {
        match self.captures.get(index) {
            Some(Capture::Text(range)) => Ok(Value::String(&self.text[range.clone()])),
            Some(Capture::Position(at)) => Ok(Value::Number(*at as f64 + 1.0)),
            Some(Capture::Open { .. }) => Err("unfinished capture".into()),
            None if index == 0 => Ok(Value::String(&self.text[self.whole.clone()])),
            None => Err("invalid capture index".into()),
        }
    }

    /// Pushes the captures, at least so many of them, and counts them.
    fn push_captures(&self, lua: &Lua, least: usize) -> Result<usize, Error> {
        let count = self.captures.len().max(least);
        (0..count).try_for_each(|index| lua.push(self.capture(index)?)).map(|()| count)
    }
}

pub fn find(lua: &Lua) -> Result<usize, Error> {
    let (text, needle, start) = (lua.string(1)?, lua.string(2)?, start(lua)?);
    let push_ends = |whole: &Range<usize>| {
        lua.push_number(whole.start as f64 + 1.0)?;
        lua.push_number(whole.end as f64).map(|()| 2)
    };
    let is_special = |byte| b"^$*+?.([%-".contains(byte);
    if !lua.get(4).is_true() && pattern(lua, 2)?.iter().any(is_special) {
        return search(lua, |found| Ok(push_ends(&found.whole)? + found.push_captures(lua, 0)?));
    }
    // This search takes linear time.
    let found = memchr::memmem::find(&text[start..], needle);
    lua.charge(lua.prices().scan(needle.len()) + found.unwrap_or(text.len() - start) / 2)?;
    match found {
        Some(offset) => push_ends(&(start + offset..start + offset + needle.len())),
        None => lua.answer(Value::Nil),
    }
}

pub fn first_match(lua: &Lua) -> Result<usize, Error> {
    search(lua, |found| found.push_captures(lua, 1))
}

/// The iterator keeps a table of the text, the pattern, and the offset at which to go on.
pub fn gmatch(lua: &Lua) -> Result<usize, Error> {
    lua.string(1).and(lua.string(2))?;
    let state = lua.push_table(3)?;
    for at in [1, 2] {
        lua.push_copy(at)?;
        lua.set_item(state, at)?;
    }
    lua.capture(next_match).map(|()| 1)
}

fn next_match(lua: &Lua) -> Result<usize, Error> {
    lua.truncate(0);
    lua.push_captured()?;
    let state = lua.table(1)?;
    (1..=3).try_for_each(|index| lua.item(state, index).map(drop))?;
    let (text, pattern, start) = (lua.string(2)?, pattern(lua, 3)?, lua.integer_or(4, 0)?);
    let mut matcher = Matcher::new(lua, text);
    for at in start as usize..=text.len() {
        if let Some(end) = matcher.match_at(at, pattern)? {
            lua.push_number(end.max(at + 1) as f64)?;
            lua.set_item(state, 3)?;
            return Found { text, whole: at..end, captures: &matcher.captures }
                .push_captures(lua, 1);
        }
    }
    Ok(0)
}

pub fn gsub(lua: &Lua) -> Result<usize, Error> {
    let (text, (pattern, is_anchored)) = (lua.string(1)?, without_anchor(pattern(lua, 2)?));
    let limit = lua.integer_or(4, i64::MAX)?;
    let replacement = match lua.get(3) {
        Value::String(_) | Value::Number(_) => Value::String(lua.string(3)?),
        table @ Value::Table(_) => push_lookup(lua, table)?,
        function @ Value::Function(_) => function,
        _ => return Err(Error::Argument(3, "string/function/table expected".into())),
    };
    let mut matcher = Matcher::new(lua, text);
    let (mut out, mut count) = (Vec::new(), 0);
    // The text below `copied` is accounted for in `out`.
    let (mut at, mut copied) = (0, 0);
    while count < limit && at <= text.len() {
        let end = matcher.match_at(at, pattern)?;
        if let Some(end) = end {
            lua.append(&text[copied..at], &mut out)?;
            let found = Found { text, whole: at..end, captures: &matcher.captures };
            replace(lua, &found, replacement, &mut out)?;
            (count, copied) = (count + 1, end);
        }
        at = end.unwrap_or(0).max(at + 1);
        if is_anchored {
            break;
        }
    }
    lua.append(&text[copied..], &mut out)?;
    lua.push_string(&out)?;
    lua.push_number(count as f64).map(|()| 2)
}

/// Pushes a function that looks its first argument up in the table, metamethods and all.
fn push_lookup<'a>(lua: &Lua<'a>, table: Value) -> Result<Value<'a>, Error> {
    lua.load_text(b"local t = ... return function(key) return t[key] end", c"=gsub")?;
    lua.push(table)?;
    lua.call(1)
}

fn replace(lua: &Lua, found: &Found, replacement: Value, out: &mut Vec<u8>) -> Result<(), Error> {
    let whole = &found.text[found.whole.clone()];
    let mut append = |value| match value {
        Value::String(text) => lua.append(text, out),
        Value::Number(number) => lua.append_number(number, LUA_DIGITS, out),
        Value::Nil | Value::Boolean(false) => lua.append(whole, out),
        other => Err(format!("invalid replacement value (a {})", other.type_name()).into()),
    };
    let Value::String(mut template) = replacement else {
        lua.push(replacement)?;
        let count = found.push_captures(lua, 1)?;
        append(lua.call(count as i32)?)?;
        lua.pop();
        return Ok(());
    };
    while let Some(percent) = memchr::memchr(b'%', template) {
        lua.charge(lua.prices().value())?;
        append(Value::String(&template[..percent]))?;
        append(match template.get(percent + 1) {
            Some(b'0') => Value::String(whole),
            Some(digit @ b'1'..=b'9') => found.capture(usize::from(digit - b'1'))?,
            other => Value::String(std::slice::from_ref(other.unwrap_or(&0))),
        })?;
        template = template.get(percent + 2..).unwrap_or_default();
    }
    append(Value::String(template))
}

/// Looks for the first match, with the arguments of `string.match`.
fn search(lua: &Lua, answer: impl FnOnce(Found) -> Result<usize, Error>) -> Result<usize, Error> {
    let (text, (pattern, is_anchored)) = (lua.string(1)?, without_anchor(pattern(lua, 2)?));
    let start = start(lua)?;
    let mut matcher = Matcher::new(lua, text);
    for at in start..=if is_anchored { start } else { text.len() } {
        if let Some(end) = matcher.match_at(at, pattern)? {
            return answer(Found { text, whole: at..end, captures: &matcher.captures });
        }
    }
    lua.answer(Value::Nil)
}

/// The offset in the first argument at which the third says to begin.
fn start(lua: &Lua) -> Result<usize, Error> {
    let length = lua.string(1)?.len();
    Ok((from_start(lua.integer_or(3, 1)?, length) - 1).clamp(0, length as i64) as usize)
}

/// In Lua 5.1 a pattern ends at its first zero.
fn pattern<'a>(lua: &Lua<'a>, at: i32) -> Result<&'a [u8], Error> {
    let pattern = lua.string(at)?;
    lua.charge(lua.prices().scan(pattern.len()))?;
    Ok(&pattern[..memchr::memchr(0, pattern).unwrap_or(pattern.len())])
}

fn without_anchor(pattern: &[u8]) -> (&[u8], bool) {
    pattern.strip_prefix(b"^").map_or((pattern, false), |rest| (rest, true))
}
