//! The packed list in which Redis keeps a stream's entries.

/// Its size in bytes (4), and its number of elements (2).
const HEADER_BYTES: usize = 6;

/// At three sizes of an element, servers differ in the width of its trailer, and each reads only its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Trailers {
    /// Redis up to 8.6 and Valkey up to 9.0 put a zero in front.
    Padded,
    /// Redis 8.8 and Valkey 9.1 do not.
    Shortest,
}

impl Trailers {
    pub(super) fn differ_at(size: usize) -> bool {
        matches!(size, 16_383 | 2_097_151 | 268_435_455)
    }

    pub(super) fn width(self, size: usize) -> usize {
        let is_padded = self == Trailers::Padded && Trailers::differ_at(size);
        size.ilog2() as usize / 7 + 1 + usize::from(is_padded)
    }
}

pub struct Listpack {
    trailers: Trailers,
    /// Whether the other kind of trailers would have given other bytes.
    pub depends_on_trailers: bool,
    bytes: Vec<u8>,
    elements: usize,
}

impl Listpack {
    pub fn new(trailers: Trailers) -> Listpack {
        Listpack { trailers, depends_on_trailers: false, bytes: vec![0; HEADER_BYTES], elements: 0 }
    }

    pub fn len(&self) -> usize {
        self.elements
    }

    pub fn integer(&mut self, number: i64) {
        match (number, i16::try_from(number)) {
            (0..128, _) => self.element(&[number as u8], &[]),
            (_, Ok(short)) => self.element(&[0xF1], &short.to_le_bytes()),
            _ => self.element(&[0xF4], &number.to_le_bytes()),
        }
    }

    pub fn string(&mut self, string: &[u8]) {
        match string.len() {
            length @ 0..64 => self.element(&[0x80 | length as u8], string),
            length @ 64..4096 => self.element(&(0xE000 | length as u16).to_be_bytes(), string),
            length => self.element(&[&[0xF0], &(length as u32).to_le_bytes()[..]].concat(), string),
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.push(0xFF);
        let size = self.bytes.len() as u32;
        // The highest count means that there are too many to count.
        let count = u16::try_from(self.elements).unwrap_or(u16::MAX);
        self.bytes[..4].copy_from_slice(&size.to_le_bytes());
        self.bytes[4..HEADER_BYTES].copy_from_slice(&count.to_le_bytes());
        self.bytes
    }

    /// An element ends with its own size, in groups of seven bits that are read backward.
    fn element(&mut self, prefix: &[u8], body: &[u8]) {
        self.bytes.extend_from_slice(prefix);
        self.bytes.extend_from_slice(body);
        self.elements += 1;
        let size = prefix.len() + body.len();
        self.depends_on_trailers |= Trailers::differ_at(size);
        let groups = self.trailers.width(size) - 1;
        self.bytes.push((size >> (7 * groups)) as u8);
        self.bytes.extend((0..groups).rev().map(|group| (size >> (7 * group)) as u8 | 0x80));
    }
}
