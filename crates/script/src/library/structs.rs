//! The library `struct`: values laid out in bytes by a format, as on a 64-bit little-endian machine.

use super::Library;
use super::Member::Ours;
use crate::number;
use crate::refusals;
use crate::vm::{Error, Lua, Value};

pub const LIBRARY: Library =
    &[("pack", Ours(pack)), ("size", Ours(size)), ("unpack", Ours(unpack))];

const INTEGER_BYTES_MAX: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// A size of zero stands for the whole string, or on reading, for the number read before.
    Characters,
    ZeroTerminated,
}

struct Field {
    kind: Kind,
    size: usize,
    /// It begins at a multiple of this.
    alignment: usize,
    is_big_endian: bool,
}

impl Field {
    /// Converts between the field's byte order and little-endian.
    fn reorder(&self, bytes: &[u8]) -> Vec<u8> {
        if self.is_big_endian { bytes.iter().rev().copied().collect() } else { bytes.to_vec() }
    }
}

/// Calls `visit` with each field of the format, which is the first argument.
fn for_each_field(
    lua: &Lua,
    mut visit: impl FnMut(Field) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut format = lua.string(1)?;
    let (mut is_big_endian, mut alignment_max) = (false, 1);
    while let Some(&letter) = format.split_off_first() {
        lua.charge(3 * lua.prices().value())?;
        let integer = if letter.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
        let (kind, size) = match letter {
            b'b' | b'B' => (integer, 1),
            b'h' | b'H' => (integer, 2),
            b'l' | b'L' | b'T' => (integer, 8),
            b'i' | b'I' => match take_number(lua, &mut format)?.unwrap_or(4) {
                size @ 1..=INTEGER_BYTES_MAX => (integer, size),
                0 => return Err(lua.refuse(refusals::EMPTY_INTEGER)),
                size => return Err(format!("integral size {size} is not 1 to 32").into()),
            },
            b'f' => (Kind::Float, 4),
            b'd' => (Kind::Float, 8),
            b'x' => (Kind::Padding, 1),
            b'c' => (Kind::Characters, take_number(lua, &mut format)?.unwrap_or(1)),
            b's' => (Kind::ZeroTerminated, 0),
            b' ' => continue,
            b'<' | b'>' => {
                is_big_endian = letter == b'>';
                continue;
            }
            b'!' => {
                alignment_max = take_number(lua, &mut format)?.unwrap_or(8);
                if !alignment_max.is_power_of_two() {
                    return Err(format!("alignment {alignment_max} is not a power of 2").into());
                }
                continue;
            }
            _ => {
                let letter = char::from(letter);
                return Err(Error::Argument(1, format!("invalid format option '{letter}'")));
            }
        };
        let alignment = if kind == Kind::Characters { 1 } else { size.clamp(1, alignment_max) };
        visit(Field { kind, size, alignment, is_big_endian })?;
    }
    Ok(())
}

fn take_number(lua: &Lua, format: &mut &[u8]) -> Result<Option<usize>, Error> {
    let length = format.iter().take_while(|byte| byte.is_ascii_digit()).count();
    lua.charge(lua.prices().scan(length))?;
    let digits = format.split_off(..length).expect("they were counted");
    let number = str::from_utf8(digits).expect("they are ASCII").parse::<i32>();
    match number {
        Ok(number) => Ok(Some(number as usize)),
        Err(_) if length == 0 => Ok(None),
        Err(_) => Err("integral size overflow".into()),
    }
}

fn size(lua: &Lua) -> Result<usize, Error> {
    let mut total = 0usize;
    for_each_field(lua, |field| {
        if field.size == 0 {
            return Err(Error::Argument(1, "options 'c0' - 's' have undefined sizes".into()));
        }
        total = total.next_multiple_of(field.alignment) + field.size;
        Ok(())
    })?;
    lua.answer(Value::Number(total as f64))
}

fn pack(lua: &Lua) -> Result<usize, Error> {
    let (mut out, mut at) = (Vec::new(), 1);
    for_each_field(lua, |field| {
        out.resize(out.len().next_multiple_of(field.alignment), 0);
        at += i32::from(field.kind != Kind::Padding);
        let bytes = match field.kind {
            Kind::Padding => vec![0],
            Kind::Signed | Kind::Unsigned => {
                let value = lua.number(at)?;
                let bits =
                    if value < 0.0 { number::to_integer(value) as u64 } else { value as u64 };
                let mut bytes = bits.to_le_bytes().to_vec();
                bytes.resize(field.size, 0);
                field.reorder(&bytes)
            }
            Kind::Float if field.size == 4 => {
                let value = lua.number(at)? as f32;
                let bits = if value.is_nan() { 0x7fc0 << 16 } else { value.to_bits() };
                field.reorder(&bits.to_le_bytes())
            }
            Kind::Float => field.reorder(&number::canonical(lua.number(at)?).to_le_bytes()),
            Kind::ZeroTerminated => [lua.string(at)?, &[0]].concat(),
            Kind::Characters if field.size == 0 => lua.string(at)?.to_vec(),
            Kind::Characters => match lua.string(at)?.get(..field.size) {
                Some(text) => text.to_vec(),
                None => return Err(Error::Argument(at, "string too short".into())),
            },
        };
        lua.append(&bytes, &mut out)
    })?;
    lua.answer(Value::String(&out))
}

/// Returns the values, and then the position at which it stopped.
fn unpack(lua: &Lua) -> Result<usize, Error> {
    let (data, start) = (lua.string(2)?, lua.integer_or(3, 1)?);
    if start < 1 {
        return Err(Error::Argument(3, "offset must be 1 or greater".into()));
    }
    let (mut at, arguments) = (start as usize - 1, lua.top());
    let too_short = || Error::Argument(2, "data string too short".into());
    for_each_field(lua, |field| {
        at = at.next_multiple_of(field.alignment);
        let rest = data.get(at..).ok_or_else(too_short)?;
        let size = match (field.kind, lua.last()) {
            (Kind::ZeroTerminated, _) => {
                lua.charge(lua.prices().bulk(rest.len()))?;
                memchr::memchr(0, rest).ok_or("unfinished string in data")? + 1
            }
            _ if field.size > 0 => field.size,
            (_, Value::Number(size)) if lua.top() > arguments => {
                lua.pop();
                size as usize
            }
            _ => return Err("format 'c0' needs a previous size".into()),
        };
        let bytes = rest.get(..size).ok_or_else(too_short)?;
        at += size;
        match field.kind {
            Kind::Padding => Ok(()),
            Kind::Characters => lua.push_string(bytes),
            Kind::ZeroTerminated => lua.push_string(&bytes[..size - 1]),
            kind => lua.push_number(to_number(kind, &field.reorder(bytes))),
        }
    })?;
    lua.push_number(at as f64 + 1.0)?;
    Ok((lua.top() - arguments) as usize)
}

fn to_number(kind: Kind, little_endian: &[u8]) -> f64 {
    let bits = little_endian.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
    let spare = 64 - 8 * little_endian.len().min(8);
    match kind {
        Kind::Float if spare > 0 => f32::from_bits(bits as u32).into(),
        Kind::Float => f64::from_bits(bits),
        Kind::Signed => ((bits << spare) as i64 >> spare) as f64,
        _ => bits as f64,
    }
}
