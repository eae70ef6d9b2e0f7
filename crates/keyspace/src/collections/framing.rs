//! Byte strings packed side by side, each behind its length: one byte, or a marker and four.

pub const LONG: u8 = u8::MAX;

/// The bytes that the length of a string of `length` bytes takes.
#[inline]
pub fn prefix_size(length: usize) -> usize {
    if length < LONG.into() { 1 } else { 5 }
}

pub fn long_length(length: usize) -> [u8; 4] {
    u32::try_from(length).expect("requests are far below 4 GiB").to_le_bytes()
}

#[inline]
pub fn put(string: &[u8], mut append: impl FnMut(&[u8])) {
    if prefix_size(string.len()) == 1 {
        append(&[string.len() as u8]);
    } else {
        append(&[LONG]);
        append(&long_length(string.len()));
    }
    append(string);
}

/// Takes one string off the front of `bytes`. `None` if it is not all there.
#[inline]
pub fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = match *bytes {
        [LONG, rest @ ..] => {
            let (length, rest) = rest.split_first_chunk()?;
            (u32::from_le_bytes(*length) as usize, rest)
        }
        [length, rest @ ..] => (usize::from(*length), rest),
        [] => return None,
    };
    let (string, rest) = rest.split_at_checked(length)?;
    *bytes = rest;
    Some(string)
}
