//! Reads the three forms in which Redis packs a small collection into one string.

use super::input::{digits, take, take_digits};
use super::listpack::Trailers;
use crate::meter::Meter;
use bytes::{Buf, Bytes};

const END: u8 = 0xFF;

/// Gives a string's elements, or `None` if it is malformed or the meter is exhausted.
pub type Unpack = fn(Bytes, &Meter) -> Option<Vec<Bytes>>;

/// The elements between a header that begins with the whole size, and a last byte.
fn elements(
    mut pack: Bytes,
    header_bytes: usize,
    meter: &Meter,
    next: impl Fn(&mut Bytes) -> Option<Bytes>,
) -> Option<Vec<Bytes>> {
    let size = pack.len();
    (take(&mut pack, header_bytes)?.get_u32_le() as usize == size).then_some(())?;
    let mut elements = Vec::new();
    while pack != [END][..] {
        meter.charge(meter.copying(0)).then_some(())?;
        elements.push(next(&mut pack)?);
    }
    Some(elements)
}

/// Since Redis 7.0.
pub fn listpack(pack: Bytes, meter: &Meter) -> Option<Vec<Bytes>> {
    elements(pack, 6, meter, |pack| {
        let before = pack.len();
        let first = pack.try_get_u8().ok()?;
        let mut wide = || Some(u16::from_be_bytes([first, pack.try_get_u8().ok()?]));
        let element = match first {
            ..0x80 => digits(first.into()),
            0x80..0xC0 => take(pack, usize::from(first & 0x3F))?,
            0xC0..0xE0 => digits(((wide()? << 3) as i16 >> 3).into()),
            0xE0..0xF0 => {
                let length = wide()? & 0xFFF;
                take(pack, length.into())?
            }
            0xF0 => {
                let length = pack.try_get_u32_le().ok()?;
                take(pack, length as usize)?
            }
            _ => take_digits(pack, *[2, 3, 4, 8].get(usize::from(first - 0xF1))?)?,
        };
        let is_padded = pack.first() == Some(&0) || !meter.level().reaches(level::Level::THIRD);
        let trailers = if is_padded { Trailers::Padded } else { Trailers::Shortest };
        take(pack, trailers.width(before - pack.len()))?;
        Some(element)
    })
}

/// Before Redis 7.0. Each element begins with the size of the one before.
pub fn ziplist(pack: Bytes, meter: &Meter) -> Option<Vec<Bytes>> {
    elements(pack, 10, meter, |pack| {
        if pack.try_get_u8().ok()? == 0xFE {
            take(pack, 4)?;
        }
        let length = match pack.try_get_u8().ok()? {
            first @ ..0x40 => first.into(),
            first @ ..0x80 => u16::from_be_bytes([first & 0x3F, pack.try_get_u8().ok()?]).into(),
            0x80 => pack.try_get_u32().ok()? as usize,
            first @ 0xF1..=0xFD => return Some(digits((first - 0xF1).into())),
            first => {
                let widths = [(0xFE, 1), (0xC0, 2), (0xF0, 3), (0xD0, 4), (0xE0, 8)];
                return take_digits(pack, widths.iter().find(|it| it.0 == first)?.1);
            }
        };
        take(pack, length)
    })
}

pub fn intset(mut pack: Bytes, meter: &Meter) -> Option<Vec<Bytes>> {
    let (width, count) = (pack.try_get_u32_le().ok()?, pack.try_get_u32_le().ok()? as usize);
    let is_sound = matches!(width, 2 | 4 | 8) && pack.len() == count * width as usize;
    (is_sound && (0..count).all(|_| meter.charge(meter.copying(0)))).then_some(())?;
    (0..count).map(|_| take_digits(&mut pack, width as usize)).collect()
}
