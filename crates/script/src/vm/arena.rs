//! The memory of one interpreter: a region in which each block follows the last.
//!
//! Lua hashes a table or a function by the low 32 bits of its address. The region begins at a
//! multiple of 4 GiB, so those bits depend only on what the script has allocated before.

use level::LuaPrices;
use level::fixed::compiling::LONG_MEMORY_MAX;
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ptr;

const REGION_ALIGNMENT: usize = 1 << 32;
const BLOCK_ALIGNMENT: usize = 8;

/// A library function may pass the limit with one allocation before it stops.
const REGION_BYTES: usize = 8 * LONG_MEMORY_MAX;

/// The pages beyond this go back to the system after each call.
const KEPT_BYTES: usize = 4 << 20;

pub struct Arena {
    start: *mut u8,
    used: Cell<usize>,
    /// Only this many bytes may be touched. The system counts those against `ulimit -d` and its commit limit, used or not.
    writable: Cell<usize>,
}

/// A copy of all that an arena holds. It has pointers, so it fits only the arena that it came from.
pub struct Image(Box<[MaybeUninit<u8>]>);

impl Arena {
    /// Panics without address space. Answering with an error would set this replica apart.
    pub fn new() -> Arena {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        let length = REGION_ALIGNMENT + REGION_BYTES;
        // SAFETY: the mapping is new, and every later call names only a part of it.
        let start = unsafe {
            let mapped = libc::mmap(ptr::null_mut(), length, libc::PROT_NONE, flags, -1, 0);
            assert!(mapped != libc::MAP_FAILED, "scripts need 8 GiB of address space (ulimit -v)");
            let before = mapped.addr().next_multiple_of(REGION_ALIGNMENT) - mapped.addr();
            let start = mapped.byte_add(before);
            if before > 0 {
                libc::munmap(mapped, before);
            }
            libc::munmap(start.byte_add(REGION_BYTES), REGION_ALIGNMENT - before);
            // A long script would otherwise spend much of its time on page faults.
            let spare = start.byte_add(KEPT_BYTES);
            libc::madvise(spare, REGION_BYTES - KEPT_BYTES, libc::MADV_HUGEPAGE);
            start.cast()
        };
        Arena { start, used: Cell::new(0), writable: Cell::new(0) }
    }

    #[inline]
    fn set_used(&self, used: usize) {
        if used > self.writable.get() {
            self.set_writable(used.next_multiple_of(KEPT_BYTES));
        }
        self.used.set(used);
    }

    /// Panics if the system has no memory, as any other allocation does.
    #[cold]
    fn set_writable(&self, bytes: usize) {
        assert!(self.used() <= bytes && bytes <= REGION_BYTES);
        let before = self.writable.replace(bytes);
        let access =
            if bytes > before { libc::PROT_READ | libc::PROT_WRITE } else { libc::PROT_NONE };
        // SAFETY: the range is within the region, and has no block.
        let status = unsafe {
            libc::mprotect(self.start.add(before.min(bytes)).cast(), before.abs_diff(bytes), access)
        };
        assert!(status == 0, "the system refused memory for scripts");
    }

    pub fn used(&self) -> usize {
        self.used.get()
    }

    /// Returns a block of `size` bytes that begins with the contents of `block`, or null.
    ///
    /// # Safety
    /// `block` has `old_size` bytes, fewer than `size`, and is from this arena unless it has none.
    pub unsafe fn grow(&self, block: *mut u8, old_size: usize, size: usize) -> *mut u8 {
        let used = self.used.get();
        let old_span = old_size.next_multiple_of(BLOCK_ALIGNMENT);
        let is_last = old_size > 0 && block.addr() + old_span == self.start.addr() + used;
        let offset = if is_last { used - old_span } else { used };
        if size > REGION_BYTES - offset {
            return ptr::null_mut();
        }
        self.set_used(offset + size.next_multiple_of(BLOCK_ALIGNMENT));
        // SAFETY: the new block lies within the region, and behind the old one unless it is that.
        unsafe {
            let grown = self.start.add(offset);
            if !is_last && old_size > 0 {
                ptr::copy_nonoverlapping(block, grown, old_size);
            }
            grown
        }
    }

    pub fn image(&self) -> Image {
        // SAFETY: so many bytes are mapped, and nothing changes them meanwhile.
        Image(unsafe { std::slice::from_raw_parts(self.start.cast(), self.used()) }.into())
    }

    /// Forgets every block, and puts back those of the image.
    pub fn restore(&mut self, Image(image): &Image) {
        self.set_used(image.len());
        // SAFETY: the range is within the region, and `&mut` shows that nothing uses it.
        unsafe { ptr::copy_nonoverlapping(image.as_ptr(), self.start.cast(), image.len()) };
    }

    /// Forgets every block.
    pub fn clear(&mut self) {
        self.used.set(0);
        if let Some(spare @ 1..) = self.writable.get().checked_sub(KEPT_BYTES) {
            // SAFETY: as above.
            unsafe { libc::madvise(self.start.add(KEPT_BYTES).cast(), spare, libc::MADV_DONTNEED) };
            self.set_writable(KEPT_BYTES);
        }
    }
}

impl Image {
    /// The price of taking or restoring it.
    pub fn price(&self, prices: LuaPrices) -> usize {
        prices.bulk(self.0.len()) / 2 + prices.memory(self.0.len().saturating_sub(KEPT_BYTES))
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `new` kept.
        unsafe { libc::munmap(self.start.cast(), REGION_BYTES) };
    }
}
