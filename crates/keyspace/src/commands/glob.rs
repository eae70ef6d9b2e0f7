//! Redis's glob patterns: `*`, `?`, `[a-z]`, `[^a]` and `\` to escape.
//!
//! Only the latest `*` is ever retried, so a match costs at most the product of the two lengths,
//! never exponential time. Even that can be a lot, so each step is charged to a meter.

use crate::meter::Meter;

/// The work of matching one byte of a pattern.
const STEP_COST: usize = 4;

/// Whether `text` fits `pattern`. A match that would cost too much counts as none.
pub fn glob_matches(pattern: &[u8], text: &[u8]) -> bool {
    matches(pattern, text, &Meter::default())
}

/// Whether `text` fits `pattern`. False once the meter is exhausted.
pub fn matches(mut pattern: &[u8], mut text: &[u8], meter: &Meter) -> bool {
    if text.is_empty() {
        return matches!(pattern, b"" | b"*");
    }
    let mut retry = None;
    loop {
        let before = pattern.len();
        let fits = match (pattern, text) {
            ([b'*'], _) | ([], []) => return true,
            ([b'*', rest @ ..], _) => {
                pattern = rest;
                retry = Some((pattern, text));
                true
            }
            (_, []) => return false,
            ([], _) => false,
            (_, [byte, rest @ ..]) => {
                text = rest;
                take_token(&mut pattern, *byte)
            }
        };
        if !meter.charge(STEP_COST * 1.max(before - pattern.len())) {
            return false;
        }
        if !fits {
            let Some((after_star, [_, rest @ ..])) = retry else { return false };
            (pattern, text) = (after_star, rest);
            retry = Some((pattern, text));
        }
    }
}

/// Takes one token that is not `*` off the pattern, and says whether `byte` fits it.
fn take_token(pattern: &mut &[u8], byte: u8) -> bool {
    let (fits, rest) = match *pattern {
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', rest @ ..] => {
            let (found, rest) = in_class(rest, byte);
            (!found, rest)
        }
        [b'[', rest @ ..] => in_class(rest, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
        [] => (false, *pattern),
    };
    *pattern = rest;
    fits
}

/// Whether `byte` is in the class that `class` starts with, and what follows the class.
fn in_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (range, rest) = match class {
            [] => return (found, class),
            [b'\\', literal, rest @ ..] => (*literal..=*literal, rest),
            [b']', rest @ ..] => return (found, rest),
            [from, b'-', to, rest @ ..] => (*from.min(to)..=*from.max(to), rest),
            [literal, rest @ ..] => (*literal..=*literal, rest),
        };
        found |= range.contains(&byte);
        class = rest;
    }
}
