//! `cjson.decode`. It takes more than JSON allows, such as strings that are not UTF-8, and scripts
//! show its errors to people, so no JSON library would do.

use std::borrow::Cow;

use super::{Options, only_argument};
use crate::number;
use crate::vm::{Error, Lua, Value};

enum Token<'a> {
    /// One of `{}[]:,`.
    Mark(u8),
    String(Cow<'a, [u8]>),
    Plain(Value<'a>),
    End,
    Invalid(&'static str),
}

struct Decoder<'a, 'lua> {
    lua: &'a Lua<'lua>,
    options: Options,
    text: &'a [u8],
    at: usize,
    /// Where the last token began, or where it went wrong.
    token_at: usize,
}

pub fn decode(lua: &Lua) -> Result<usize, Error> {
    only_argument(lua)?;
    let text = lua.string(1)?;
    lua.charge(text.len())?;
    let mut decoder = Decoder { lua, options: lua.settings().json.get(), text, at: 0, token_at: 0 };
    let first = decoder.next()?;
    decoder.value(first, 0)?;
    match decoder.next()? {
        Token::End => Ok(1),
        other => Err(decoder.expected("the end", &other)),
    }
}

impl<'a> Decoder<'a, '_> {
    /// Pushes the value that begins with this token.
    fn value(&mut self, token: Token, depth: i64) -> Result<(), Error> {
        match token {
            Token::Plain(value) => self.lua.push(value),
            Token::String(text) => self.lua.push_string(&text),
            Token::Mark(b'{' | b'[') if depth == self.options.decode_depth => {
                let (depth, at) = (depth + 1, self.at);
                Err(format!("Found too many nested data structures ({depth}) at character {at}")
                    .into())
            }
            Token::Mark(b'{') => self.object(depth + 1),
            Token::Mark(b'[') => self.array(depth + 1),
            other => Err(self.expected("value", &other)),
        }
    }

    fn array(&mut self, depth: i64) -> Result<(), Error> {
        let (table, mut index) = (self.lua.push_table(0)?, 0);
        self.members(b']', "comma or array end", |decoder, token| {
            decoder.value(token, depth)?;
            index += 1;
            decoder.lua.set_item(table, index)
        })
    }

    fn object(&mut self, depth: i64) -> Result<(), Error> {
        let table = self.lua.push_table(0)?;
        self.members(b'}', "comma or object end", |decoder, token| {
            match token {
                Token::String(key) => decoder.lua.push_string(&key)?,
                other => return Err(decoder.expected("object key string", &other)),
            }
            match decoder.next()? {
                Token::Mark(b':') => decoder.next().and_then(|it| decoder.value(it, depth))?,
                other => return Err(decoder.expected("colon", &other)),
            }
            decoder.lua.set_pair(table)
        })
    }

    /// Calls `member` with the first token of each member, up to the mark `end`.
    fn members(
        &mut self,
        end: u8,
        after_member: &str,
        mut member: impl FnMut(&mut Self, Token) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut token = self.next()?;
        if matches!(token, Token::Mark(mark) if mark == end) {
            return Ok(());
        }
        loop {
            member(self, token)?;
            match self.next()? {
                Token::Mark(b',') => token = self.next()?,
                Token::Mark(mark) if mark == end => return Ok(()),
                other => return Err(self.expected(after_member, &other)),
            }
        }
    }

    fn expected(&self, wanted: &str, token: &Token) -> Error {
        let found = match token {
            Token::Mark(b'{') => "T_OBJ_BEGIN",
            Token::Mark(b'}') => "T_OBJ_END",
            Token::Mark(b'[') => "T_ARR_BEGIN",
            Token::Mark(b']') => "T_ARR_END",
            Token::Mark(b':') => "T_COLON",
            Token::Mark(_) => "T_COMMA",
            Token::String(_) => "T_STRING",
            Token::Plain(Value::Number(_)) => "T_NUMBER",
            Token::Plain(Value::Boolean(_)) => "T_BOOLEAN",
            Token::Plain(_) => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(reason) => reason,
        };
        format!("Expected {wanted} but found {found} at character {}", self.token_at + 1).into()
    }

    fn next(&mut self) -> Result<Token<'a>, Error> {
        self.lua.charge(self.lua.prices().value())?;
        self.at += self.count(|byte| b" \t\r\n".contains(&byte));
        self.token_at = self.at;
        let (token, length) = match self.text[self.at..] {
            [] | [0, ..] => (Token::End, 0),
            [mark @ (b'{' | b'}' | b'[' | b']' | b':' | b','), ..] => (Token::Mark(mark), 1),
            [b't', b'r', b'u', b'e', ..] => (Token::Plain(Value::Boolean(true)), 4),
            [b'f', b'a', b'l', b's', b'e', ..] => (Token::Plain(Value::Boolean(false)), 5),
            [b'n', b'u', b'l', b'l', ..] => (Token::Plain(Value::Null), 4),
            [b'"', ..] => return self.string(),
            _ => return self.number(),
        };
        self.at += length;
        Ok(token)
    }

    /// How many of the next bytes pass the test.
    fn count(&self, test: impl Fn(u8) -> bool) -> usize {
        self.text[self.at..].iter().take_while(|&&byte| test(byte)).count()
    }

    fn number(&mut self) -> Result<Token<'a>, Error> {
        let length = self.count(|byte| byte.is_ascii_alphanumeric() || b"+-.".contains(&byte));
        self.lua.charge(self.lua.prices().value() + self.lua.prices().scan(length))?;
        let word = str::from_utf8(&self.text[self.at..self.at + length]).expect("it is ASCII");
        let unsigned = word.trim_start_matches(['-', '+']);
        let number = match unsigned.strip_prefix("0x").or(unsigned.strip_prefix("0X")) {
            Some(digits) => u64::from_str_radix(digits, 16)
                .ok()
                .map(|number| if word.starts_with('-') { -(number as f64) } else { number as f64 }),
            None => word.parse().ok().filter(|_| !word.starts_with('.')),
        };
        self.lua.charge(number.map_or(0, |number| long_arithmetic_price(word, number)))?;
        let is_json = !word.starts_with('+')
            && matches!(
                unsigned.as_bytes(),
                [b'1'..=b'9', ..] | [b'0'] | [b'0', b'.' | b'e' | b'E', ..]
            );
        self.at += length;
        Ok(match number {
            Some(number) if is_json || self.options.reads_invalid_numbers => {
                Token::Plain(Value::Number(number))
            }
            _ if matches!(word.as_bytes(), [b'-' | b'0'..=b'9', ..]) => {
                Token::Invalid("invalid number")
            }
            _ => Token::Invalid("invalid token"),
        })
    }

    fn string(&mut self) -> Result<Token<'a>, Error> {
        self.at += 1;
        let mut unescaped = Vec::new();
        let reason = loop {
            let rest = &self.text[self.at..];
            let plain = &rest[..memchr::memchr3(b'"', b'\\', 0, rest).unwrap_or(rest.len())];
            self.at += plain.len();
            if self.text.get(self.at) == Some(&b'"') && unescaped.is_empty() {
                self.at += 1;
                return Ok(Token::String(plain.into()));
            }
            self.lua.charge(self.lua.prices().value())?;
            unescaped.extend_from_slice(plain);
            let (character, length) = match self.text[self.at..] {
                [b'"', ..] => {
                    self.at += 1;
                    return Ok(Token::String(unescaped.into()));
                }
                [b'\\', b'u', ..] => match unicode_escape(&self.text[self.at..]) {
                    Some(escape) => escape,
                    None => break "invalid unicode escape code",
                },
                [b'\\', byte @ (b'"' | b'\\' | b'/'), ..] => (byte.into(), 2),
                [b'\\', b'b', ..] => ('\x08', 2),
                [b'\\', b'f', ..] => ('\x0c', 2),
                [b'\\', b'n', ..] => ('\n', 2),
                [b'\\', b'r', ..] => ('\r', 2),
                [b'\\', b't', ..] => ('\t', 2),
                [b'\\', ..] => break "invalid escape code",
                _ => break "unexpected end of string",
            };
            unescaped.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
            self.at += length;
        };
        self.token_at = self.at;
        Ok(Token::Invalid(reason))
    }
}

/// Reading a number with more digits than fit in 64 bits may take a pass over them for every few
/// powers of two between it and one.
fn long_arithmetic_price(word: &str, value: f64) -> usize {
    let digits = word.bytes().take_while(|it| !b"eE".contains(it)).filter(u8::is_ascii_digit);
    let exponent = if value.is_normal() { number::exponent(value).unsigned_abs() } else { 1074 };
    match digits.count() {
        ..20 => 0,
        digits => (digits + exponent as usize / 3) * (10 + exponent as usize / 16),
    }
}

/// Reads `\uXXXX`, or two of them that make one character. Returns that, and its length in the text.
fn unicode_escape(text: &[u8]) -> Option<(char, usize)> {
    let unit = |at: usize| {
        let digits = text.get(at..at + 6)?.strip_prefix(b"\\u")?;
        digits.iter().try_fold(0, |unit, &it| Some(unit << 4 | char::from(it).to_digit(16)? as u16))
    };
    let character = char::decode_utf16([unit(0)?].into_iter().chain(unit(6))).next()?.ok()?;
    Some((character, 6 * character.len_utf16()))
}
