//! Shorthands for common uses of the stack, which need no `unsafe`.
#![deny(unsafe_code)]

use super::{Error, Lua, Table, Value};
use crate::number;

impl<'a> Lua<'a> {
    pub fn table(&self, at: i32) -> Result<Table, Error> {
        match self.get(at) {
            Value::Table(table) => Ok(table),
            _ => Err(self.wrong_type(at, "table")),
        }
    }

    /// An argument that may be anything, even nil, but must be there.
    pub fn any(&self, at: i32) -> Result<Value<'a>, Error> {
        if at > self.top() {
            return Err(Error::Argument(at, "value expected".into()));
        }
        Ok(self.get(at))
    }

    pub fn integer(&self, at: i32) -> Result<i64, Error> {
        self.number(at).map(number::to_integer)
    }

    pub fn integer_or(&self, at: i32, default: i64) -> Result<i64, Error> {
        if let Value::Nil = self.get(at) { Ok(default) } else { self.integer(at) }
    }

    pub fn push_string(&self, text: &[u8]) -> Result<(), Error> {
        self.push(Value::String(text))
    }

    pub fn push_number(&self, number: f64) -> Result<(), Error> {
        self.push(Value::Number(number))
    }

    /// Pushes a function's only result, and counts it.
    pub fn answer(&self, value: Value) -> Result<usize, Error> {
        self.push(value).map(|()| 1)
    }

    /// Pops a value into the table.
    pub fn set_field(&self, table: Table, name: &str) -> Result<(), Error> {
        self.push_string(name.as_bytes())?;
        self.insert(self.top() - 1);
        self.set_pair(table)
    }

    /// Pushes a table with this one field.
    pub fn push_wrapped(&self, name: &str, value: Value) -> Result<(), Error> {
        let table = self.push_table(0)?;
        self.push(value)?;
        self.set_field(table, name)
    }

    /// Calls the function that is below its arguments, and returns its first result, which stays on
    /// the stack. Its error is passed on.
    pub fn call(&self, arguments: i32) -> Result<Value<'a>, Error> {
        match self.call_protected(arguments, Some(1), None)? {
            true => Ok(self.last()),
            false => Err(Error::Thrown),
        }
    }

    /// Adds to a string that is being built outside Lua, and will become one of its strings.
    #[inline]
    pub fn append(&self, text: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        self.expect_memory(out.len() + text.len())?;
        self.hold(text.len())?;
        self.charge(self.prices().memory(text.len()) + 1)?;
        out.extend_from_slice(text);
        Ok(())
    }

    /// As [`Lua::append`], for a number with at most so many digits.
    pub fn append_number(&self, value: f64, digits: usize, out: &mut Vec<u8>) -> Result<(), Error> {
        self.charge(number::price(value, digits, self.prices()))?;
        let before = out.len();
        number::write(value, digits, out);
        self.hold(out.len() - before)
    }
}
