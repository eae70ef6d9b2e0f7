//! Frees huge values on another thread.
//!
//! Deleting a hash of ten million fields is one step for the state machine and ten million for
//! the allocator. This is the crate's only thread, and nothing it does can be observed.

use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};

/// Freeing less than this takes a few milliseconds at worst, and usually microseconds.
const INLINE_BYTES_MAX: usize = 256 << 10;

/// One `DEL` can free a hundred thousand values, so each may make only a few calls to the allocator.
const INLINE_ALLOCATIONS_MAX: usize = 8;

static REAPER: LazyLock<Sender<Box<dyn Send>>> = LazyLock::new(|| {
    let (sender, receiver) = channel();
    // Without the thread every send fails, which drops the value on the spot.
    let _ =
        std::thread::Builder::new().name("reaper".into()).spawn(|| receiver.into_iter().count());
    sender
});

/// Drops `value`, which holds about `bytes`.
pub fn discard(value: impl Send + 'static, bytes: usize) {
    if bytes > INLINE_BYTES_MAX {
        let _ = REAPER.send(Box::new(value));
    }
}

/// Drops a value that holds about `bytes`, in about so many `allocations`.
#[inline]
pub fn discard_value(value: impl Send + 'static, bytes: usize, allocations: usize) {
    discard(value, if is_cheap(bytes, allocations) { 0 } else { usize::MAX });
}

/// Whether freeing such a value costs less than waking the thread would.
#[inline]
pub fn is_cheap(bytes: usize, allocations: usize) -> bool {
    bytes <= INLINE_BYTES_MAX && allocations <= INLINE_ALLOCATIONS_MAX
}
