//! Inline commands: one line of words, as typed into telnet, with shell-like quotes.

use crate::Args;

/// Splits a line into arguments. `None` means unbalanced quotes.
pub(crate) fn split(mut line: &[u8]) -> Option<Args> {
    let mut args = Args::new();
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Some(args);
        }
        let mut word = Vec::new();
        while let [byte, rest @ ..] = line {
            line = rest;
            match byte {
                _ if byte.is_ascii_whitespace() => break,
                b'"' | b'\'' => {
                    line = quoted(*byte, rest, &mut word)?;
                    break;
                }
                _ => word.push(*byte),
            }
        }
        args.push(word.into());
    }
}

/// Reads up to the closing `quote`, which must end the word, and returns what follows it.
fn quoted<'a>(quote: u8, mut text: &'a [u8], word: &mut Vec<u8>) -> Option<&'a [u8]> {
    let hex = |digit: &u8| char::from(*digit).to_digit(16).map(|value| value as u8);
    loop {
        let (byte, rest) = match (quote, text) {
            (_, []) => return None,
            (_, [byte, rest @ ..]) if *byte == quote => {
                return rest.first().is_none_or(u8::is_ascii_whitespace).then_some(rest);
            }
            (b'"', [b'\\', b'x', high, low, rest @ ..]) if hex(high).and(hex(low)).is_some() => {
                (hex(high)? << 4 | hex(low)?, rest)
            }
            (b'"', [b'\\', escaped, rest @ ..]) => (unescape(*escaped), rest),
            (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [byte, rest @ ..]) => (*byte, rest),
        };
        word.push(byte);
        text = rest;
    }
}

fn unescape(letter: u8) -> u8 {
    match letter {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}
