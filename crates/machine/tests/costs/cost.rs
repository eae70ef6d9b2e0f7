//! What some code really does, in numbers that are the same at every run.
//!
//! A *step* is an allocation or a comparison of strings, or 16 bytes of either. Hashing and arithmetic are not seen.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static STEPS: Cell<usize> = const { Cell::new(0) };
    static LIVE: Cell<isize> = const { Cell::new(0) };
    static PEAK: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count_steps(bytes: usize) {
    STEPS.set(STEPS.get() + 1 + bytes / 16);
}

fn grow(bytes: isize) {
    count_steps(bytes.max(0) as usize);
    LIVE.set(LIVE.get() + bytes);
    PEAK.set(PEAK.get().max(LIVE.get()));
}

// SAFETY: each call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        grow(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        grow(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        grow(size as isize - layout.size() as isize);
        unsafe { System.realloc(pointer, layout, size) }
    }
}

/// Takes the place of the C library's.
#[unsafe(no_mangle)]
unsafe extern "C" fn memcmp(one: *const u8, other: *const u8, bytes: usize) -> i32 {
    let mut at = 0;
    // SAFETY: the caller has that many bytes at each address.
    unsafe {
        let word = |string: *const u8, at| string.add(at).cast::<u128>().read_unaligned();
        while at + 16 <= bytes && word(one, at) == word(other, at) {
            at += 16;
        }
        while at < bytes && one.add(at).read_volatile() == *other.add(at) {
            at += 1;
        }
        count_steps(at);
        if at == bytes { 0 } else { i32::from(*one.add(at)) - i32::from(*other.add(at)) }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn bcmp(one: *const u8, other: *const u8, bytes: usize) -> i32 {
    // SAFETY: the two have one contract.
    unsafe { memcmp(one, other, bytes) }
}

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub steps: usize,
    pub peak_bytes: usize,
}

impl Cost {
    pub fn of<R>(work: impl FnOnce() -> R) -> Cost {
        let (steps, live) = (STEPS.get(), LIVE.get());
        PEAK.set(live);
        drop(std::hint::black_box(work()));
        Cost { steps: STEPS.get() - steps, peak_bytes: (PEAK.get() - live) as usize }
    }

    pub fn beyond(self, other: Cost) -> Cost {
        let steps = self.steps.saturating_sub(other.steps);
        Cost { steps, peak_bytes: self.peak_bytes.saturating_sub(other.peak_bytes) }
    }
}
