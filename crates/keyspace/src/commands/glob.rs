//! Redis's glob patterns: `*`, `?`, `[a-z]`, `[^a]` and `\` to escape.
//!
//! Only the latest `*` is ever retried, so a match costs at most the product of the two lengths,
//! never exponential time. Even that can be a lot, so a command has a budget.

use crate::errors::COSTLY_PATTERN;
use crate::limits::GLOB_STEPS_MAX;
use resp::Reply;

/// Each text brings this much budget of its own, so ordinary patterns can visit any number of keys.
const STEPS_PER_TEXT: usize = 512;

pub struct Glob<'a> {
    pattern: &'a [u8],
    steps_left: usize,
    budget: usize,
}

/// Whether `text` fits `pattern`. A match that would cost too much counts as none.
pub fn glob_matches(pattern: &[u8], text: &[u8]) -> bool {
    Glob::new(pattern).matches(text).unwrap_or(false)
}

impl<'a> Glob<'a> {
    pub fn new(pattern: &'a [u8]) -> Self {
        Glob { pattern, steps_left: GLOB_STEPS_MAX, budget: GLOB_STEPS_MAX }
    }

    /// The rough nanoseconds spent so far, with those of fetching each text.
    pub fn strain(&self) -> usize {
        (self.budget - GLOB_STEPS_MAX) / 8 + 4 * (self.budget - self.steps_left)
    }

    pub fn matches(&mut self, mut text: &[u8]) -> Result<bool, Reply> {
        let mut pattern = self.pattern;
        if text.is_empty() {
            return Ok(matches!(pattern, b"" | b"*"));
        }
        self.steps_left += STEPS_PER_TEXT;
        self.budget += STEPS_PER_TEXT;
        let mut retry = None;
        loop {
            let before = pattern.len();
            let fits = match (pattern, text) {
                ([b'*'], _) | ([], []) => return Ok(true),
                ([b'*', rest @ ..], _) => {
                    pattern = rest;
                    retry = Some((pattern, text));
                    true
                }
                (_, []) => return Ok(false),
                ([], _) => false,
                (_, [byte, rest @ ..]) => {
                    text = rest;
                    take_token(&mut pattern, *byte)
                }
            };
            let left = self.steps_left.checked_sub(1.max(before - pattern.len()));
            self.steps_left = left.ok_or(COSTLY_PATTERN)?;
            if !fits {
                let Some((after_star, [_, rest @ ..])) = retry else { return Ok(false) };
                (pattern, text) = (after_star, rest);
                retry = Some((pattern, text));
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
