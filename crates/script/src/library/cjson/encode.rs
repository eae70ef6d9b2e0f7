//! `cjson.encode`. An object's keys come in the table's order, which is the same on every replica.

use super::{Options, only_argument};
use crate::number;
use crate::vm::{Error, Lua, Table, Value};

struct Encoder<'a, 'lua> {
    lua: &'a Lua<'lua>,
    options: Options,
    out: Vec<u8>,
}

pub fn encode(lua: &Lua) -> Result<usize, Error> {
    let mut encoder = Encoder { lua, options: lua.settings().json.get(), out: Vec::new() };
    encoder.value(only_argument(lua)?, 0)?;
    lua.answer(Value::String(&encoder.out))
}

fn refuse(value: Value, reason: &str) -> Error {
    format!("Cannot serialise {}: {reason}", value.type_name()).into()
}

impl Encoder<'_, '_> {
    fn value(&mut self, value: Value, depth: i64) -> Result<(), Error> {
        match value {
            Value::Nil | Value::Null => self.append(b"null"),
            Value::Boolean(truth) => self.append(if truth { b"true" } else { b"false" }),
            Value::Number(number) => self.number(number),
            Value::String(text) => self.string(text),
            Value::Table(_) if depth == self.options.encode_depth => {
                Err(format!("Cannot serialise, excessive nesting ({})", depth + 1).into())
            }
            Value::Table(table) => match self.array_length(table)? {
                0 => self.object(table, depth + 1),
                length => self.array(table, length, depth + 1),
            },
            _ => Err(refuse(value, "type not supported")),
        }
    }

    /// Zero for a table that is to be written as an object.
    fn array_length(&self, table: Table) -> Result<i32, Error> {
        let (mut length, mut items) = (0, 0);
        self.lua.for_each(table, |key, _| {
            let whole = if let Value::Number(key) = key { number::as_whole(key) } else { None };
            let index = whole.and_then(|key| i32::try_from(key).ok()).filter(|&index| index > 0);
            length = index.map_or(0, |index| index.max(length));
            items += 1;
            Ok(index.is_some())
        })?;
        let Options { converts_sparse, sparse_ratio, sparse_safe, .. } = self.options;
        if sparse_ratio == 0 || i64::from(length) <= sparse_safe.max(items * sparse_ratio) {
            Ok(length)
        } else if converts_sparse {
            Ok(0)
        } else {
            Err(refuse(Value::Table(table), "excessively sparse array"))
        }
    }

    fn array(&mut self, table: Table, length: i32, depth: i64) -> Result<(), Error> {
        for index in 1..=length {
            self.append(if index == 1 { b"[" } else { b"," })?;
            self.value(self.lua.item(table, index)?, depth)?;
            self.lua.pop();
        }
        self.append(b"]")
    }

    fn object(&mut self, table: Table, depth: i64) -> Result<(), Error> {
        self.append(b"{")?;
        let start = self.out.len();
        self.lua.for_each(table, |key, value| {
            if self.out.len() > start {
                self.append(b",")?;
            }
            match key {
                Value::String(text) => self.string(text)?,
                Value::Number(number) => {
                    self.append(b"\"")?;
                    self.number(number)?;
                    self.append(b"\"")?;
                }
                _ => return Err(refuse(key, "table key must be a number or string")),
            }
            self.append(b":")?;
            self.value(value, depth).map(|()| true)
        })?;
        self.append(b"}")
    }

    fn number(&mut self, number: f64) -> Result<(), Error> {
        if !number.is_finite() && self.options.writes_null_for_invalid {
            self.append(b"null")
        } else if number.is_finite() || self.options.writes_invalid_numbers {
            self.lua.append_number(number, self.options.digits as usize, &mut self.out)
        } else {
            Err(refuse(Value::Number(number), "must not be NaN or Inf"))
        }
    }

    fn string(&mut self, mut text: &[u8]) -> Result<(), Error> {
        self.lua.charge(self.lua.prices().value() + text.len())?;
        self.append(b"\"")?;
        while let Some(at) =
            text.iter().position(|it| matches!(it, ..b' ' | b'"' | b'/' | b'\\' | 0x7f))
        {
            self.lua.charge(self.lua.prices().value())?;
            self.append(&text[..at])?;
            let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
            match text[at] {
                byte @ (b'"' | b'/' | b'\\') => self.append(&[b'\\', byte]),
                0x08 => self.append(b"\\b"),
                0x0c => self.append(b"\\f"),
                b'\n' => self.append(b"\\n"),
                b'\r' => self.append(b"\\r"),
                b'\t' => self.append(b"\\t"),
                byte => self.append(&[b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)]),
            }?;
            text = &text[at + 1..];
        }
        self.append(text)?;
        self.append(b"\"")
    }

    fn append(&mut self, text: &[u8]) -> Result<(), Error> {
        self.lua.append(text, &mut self.out)
    }
}
