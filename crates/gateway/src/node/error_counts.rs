//! Counts the error replies that clients got, by their first word, for `INFO errorstats`.

use std::collections::BTreeMap;

/// A script can make up any code. Those beyond these limits count only in the total.
const CODES_MAX: usize = 128;
const CODE_BYTES_MAX: usize = 32;

#[derive(Default)]
pub struct ErrorCounts {
    total: u64,
    by_code: BTreeMap<String, u64>,
}

impl ErrorCounts {
    /// Counts an error reply, given without its `-`.
    #[cold]
    pub fn note(&mut self, text: &[u8]) {
        self.total += 1;
        let code = text.split(u8::is_ascii_whitespace).next().unwrap_or_default();
        let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
        if !(1..=CODE_BYTES_MAX).contains(&code.len()) || !code.iter().all(is_plain) {
            return;
        }
        self.add_code(String::from_utf8_lossy(code).into_owned(), 1);
    }

    /// Takes over what another has counted.
    #[inline]
    pub fn absorb(&mut self, other: &mut ErrorCounts) {
        if other.total > 0 {
            let ErrorCounts { total, by_code } = std::mem::take(other);
            self.total += total;
            by_code.into_iter().for_each(|(code, count)| self.add_code(code, count));
        }
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn by_code(&self) -> impl Iterator<Item = (&String, &u64)> {
        self.by_code.iter()
    }

    fn add_code(&mut self, code: String, count: u64) {
        if self.by_code.len() < CODES_MAX || self.by_code.contains_key(&code) {
            *self.by_code.entry(code).or_default() += count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_codes_cannot_fill_the_table_or_break_its_lines() {
        let (mut node, mut connection) = (ErrorCounts::default(), ErrorCounts::default());
        for number in 0..500 {
            for text in [format!("E{number} x"), "ERR\r\n".into(), "a:b c".into()] {
                connection.note(text.as_bytes());
            }
            node.absorb(&mut connection);
        }
        assert_eq!((node.total(), node.by_code().count()), (1500, CODES_MAX));
        assert_eq!((node.by_code["ERR"], node.by_code.get("a:b")), (500, None));
    }
}
