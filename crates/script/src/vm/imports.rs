//! What the patched Lua takes from Rust. `lua/waybill.h` declares these.

use std::{ptr, slice};

use super::meter::Meter;
use crate::number::{self, LUA_DIGITS};

/// `LUAI_MAXNUMBER2STR`.
const NUMBER_BYTES_MAX: usize = 32;

/// # Safety
/// `text` has so many bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn wb_hash(text: *const u8, length: usize) -> u32 {
    // SAFETY: as the caller promises.
    xxhash_rust::xxh3::xxh3_64(unsafe { slice::from_raw_parts(text, length) }) as u32
}

/// The C library's `pow` rounds differently from version to version, and even from one processor to
/// another.
#[unsafe(no_mangle)]
extern "C" fn wb_pow(base: f64, exponent: f64) -> f64 {
    libm::pow(base, exponent)
}

/// Writes what `tostring` gives, and a zero. Returns the price of that.
///
/// # Safety
/// `out` has room for [`NUMBER_BYTES_MAX`].
#[unsafe(no_mangle)]
unsafe extern "C" fn wb_write_number(out: *mut u8, value: f64) -> i64 {
    let mut text = [0; NUMBER_BYTES_MAX];
    number::write(value, LUA_DIGITS, &mut &mut text[..NUMBER_BYTES_MAX - 1]);
    // SAFETY: as the caller promises.
    unsafe { ptr::copy_nonoverlapping(text.as_ptr(), out, text.len()) };
    number::price(value, LUA_DIGITS, Meter::of_this_thread().prices()) as i64
}
