//! Redis's glob patterns: `*`, `?`, `[a-z]`, `[^a]` and `\` to escape.
//!
//! Only the latest `*` is ever retried, so a match costs at most the product of the two lengths,
//! never exponential time. Even that can be a lot, so each step is charged to a meter.

use crate::meter::Meter;
use level::Prices;

/// Whether `text` fits `pattern`. A match that would cost too much counts as none.
pub fn glob_matches(pattern: &[u8], text: &[u8]) -> bool {
    matches(pattern, text, &Meter::default())
}

/// Whether a pattern fits only itself.
pub fn is_literal(pattern: &[u8]) -> bool {
    !pattern.iter().any(|byte| b"*?[\\".contains(byte))
}

/// Whether `text` fits `pattern`. False once the meter is exhausted.
pub fn matches(pattern: &[u8], text: &[u8], meter: &Meter) -> bool {
    Matching::default()
        .resume(pattern, text, meter.prices(), |work| meter.charge(work))
        .unwrap_or(false)
}

/// How far one match has come, so that a long one can be done in parts.
#[derive(Clone, Copy, Default)]
pub struct Matching {
    /// Offsets in the pattern and in the text.
    at: (usize, usize),
    /// Both offsets just after the latest `*`.
    retry: Option<(usize, usize)>,
}

impl Matching {
    /// Says whether `text` fits `pattern`, unless `charge` returns false for a step that was just
    /// taken. It can then be called again, with the same two.
    #[inline]
    pub fn resume(
        &mut self,
        pattern: &[u8],
        text: &[u8],
        prices: Prices,
        mut charge: impl FnMut(usize) -> bool,
    ) -> Option<bool> {
        if text.is_empty() {
            return Some(matches!(pattern, b"" | b"*"));
        }
        let rests = |(in_pattern, in_text)| (&pattern[in_pattern..], &text[in_text..]);
        let offsets = |(a, b): (&[u8], &[u8])| (pattern.len() - a.len(), text.len() - b.len());
        let ((mut pattern, mut text), mut retry) = (rests(self.at), self.retry.map(rests));
        loop {
            let before = pattern.len();
            let fits = match (pattern, text) {
                ([b'*'], _) | ([], []) => return Some(true),
                ([b'*', rest @ ..], _) => {
                    pattern = rest;
                    retry = Some((pattern, text));
                    true
                }
                (_, []) => return Some(false),
                ([], _) => false,
                (_, [byte, rest @ ..]) => {
                    text = rest;
                    take_token(&mut pattern, *byte)
                }
            };
            let may_go_on = charge(prices.glob_step() * 1.max(before - pattern.len()));
            if !fits {
                let Some((after_star, [_, rest @ ..])) = retry else { return Some(false) };
                (pattern, text) = (after_star, rest);
                retry = Some((pattern, text));
            }
            if !may_go_on {
                *self = Matching { at: offsets((pattern, text)), retry: retry.map(offsets) };
                return None;
            }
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
