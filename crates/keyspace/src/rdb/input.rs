//! Reads the format's numbers and strings. A client may have made them up, so nothing is trusted, and `None` means
//! that they are malformed or that the meter is exhausted.

use crate::meter::Meter;
use bytes::{Buf, Bytes};

pub struct Input<'a> {
    pub rest: Bytes,
    pub meter: &'a Meter,
}

pub fn take(input: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= input.len()).then(|| input.split_to(length))
}

/// Redis keeps a string that is an integer as that integer, in so many bytes.
pub fn take_digits(input: &mut Bytes, width: usize) -> Option<Bytes> {
    let unused = 64 - 8 * width as u32;
    Some(digits((input.try_get_uint_le(width).ok()? << unused) as i64 >> unused))
}

pub fn digits(number: i64) -> Bytes {
    Bytes::copy_from_slice(itoa::Buffer::new().format(number).as_bytes())
}

impl Input<'_> {
    pub fn number(&mut self) -> Option<u64> {
        match self.rest.try_get_u8().ok()? {
            first @ ..0x40 => Some(first.into()),
            first @ ..0x80 => {
                Some(u16::from_be_bytes([first & 0x3F, self.rest.try_get_u8().ok()?]).into())
            }
            0x80 => self.rest.try_get_u32().ok().map(u64::from),
            0x81 => self.rest.try_get_u64().ok(),
            _ => None,
        }
    }

    /// In Unix milliseconds.
    pub fn date(&mut self) -> Option<i64> {
        self.rest.try_get_i64_le().ok()
    }

    pub fn string(&mut self) -> Option<Bytes> {
        self.meter.charge(self.meter.copying(0)).then_some(())?;
        let form @ 0xC0.. = *self.rest.first()? else {
            let length = self.length()?;
            return take(&mut self.rest, length);
        };
        self.rest.advance(1);
        match form - 0xC0 {
            width @ 0..3 => take_digits(&mut self.rest, 1 << width),
            3 => {
                let (packed, length) = (self.length()?, self.length()?);
                let packed = take(&mut self.rest, packed)?;
                // No three bytes stand for more than 264.
                (length / 88 <= packed.len()).then_some(())?;
                // The value gets a copy of what is expanded here.
                self.meter.copying(2 * length);
                self.meter.charge(2 * length).then_some(())?;
                expand(&packed, length).map(Bytes::from)
            }
            _ => None,
        }
    }

    /// Reads a count, and then so many things. Each must take some input.
    pub fn each<T>(&mut self, mut read: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.number()?).map(|_| read(self)).collect()
    }

    fn length(&mut self) -> Option<usize> {
        self.number()?.try_into().ok()
    }
}

/// Undoes LZF, in which a byte announces either literal bytes or a copy of earlier ones.
fn expand(mut packed: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut out = Vec::with_capacity(length);
    while let Ok(control) = packed.try_get_u8() {
        let (mut copied, low) = (usize::from(control >> 5), usize::from(control & 0x1F));
        if copied == 0 {
            out.extend_from_slice(packed.split_off(..=low)?);
        } else {
            if copied == 7 {
                copied += usize::from(packed.try_get_u8().ok()?);
            }
            let back = (low << 8 | usize::from(packed.try_get_u8().ok()?)) + 1;
            let start = out.len().checked_sub(back)?;
            // A copy may overlap what it makes.
            (start..start + copied + 2).for_each(|at| out.push(out[at]));
        }
        (out.len() <= length).then_some(())?;
    }
    (out.len() == length).then_some(out)
}
