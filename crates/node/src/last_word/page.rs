//! The memory that a replica shares with its watcher.
//!
//! The watcher learns of the node's end from a robust lock. The kernel releases that as soon as its holder
//! dies, whereas pipes and sockets close only once gigabytes of memory have been freed.
//!
//! No promise rests on that signal. To take the word also closes the page, in one atomic step, and a replica
//! that finds it closed stops before its next envelope can leave. So a word that has been taken is true.

#![allow(unsafe_code, reason = "two processes share a lock and a buffer")]

use std::cell::UnsafeCell;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

/// The bits of [`Layout::state`]. The rest is the length of the word.
const CLOSED: usize = 1 << 31;
const IN_SECOND_BUFFER: usize = 1 << 30;

#[repr(C)]
struct Layout {
    life: UnsafeCell<libc::pthread_mutex_t>,
    state: AtomicUsize,
    /// They take turns, so that a process which dies in the middle of a copy leaves the word before it whole.
    buffers: [[AtomicU64; order::LAST_WORD_BYTES_MAX.div_ceil(8)]; 2],
}

pub struct Page {
    file: File,
    map: MmapRaw,
}

/// The replica's process lives for as long as a thread of it holds this.
pub struct Life<'a>(&'a UnsafeCell<libc::pthread_mutex_t>);

impl Page {
    pub fn create() -> io::Result<Page> {
        let file = File::from(memfd_create("waybill-last-word", MemfdFlags::CLOEXEC)?);
        file.set_len(size_of::<Layout>() as u64)?;
        let page = Page::open(file)?;
        let mut kind = MaybeUninit::uninit();
        let kind = kind.as_mut_ptr();
        // SAFETY: the first call initialises `kind`, and nobody else has the page yet.
        unsafe {
            check(libc::pthread_mutexattr_init(kind))?;
            check(libc::pthread_mutexattr_setpshared(kind, libc::PTHREAD_PROCESS_SHARED))?;
            check(libc::pthread_mutexattr_setrobust(kind, libc::PTHREAD_MUTEX_ROBUST))?;
            check(libc::pthread_mutex_init(page.layout().life.get(), kind))?;
        }
        Ok(page)
    }

    /// Maps what [`Page::share`] has returned.
    pub fn open(file: File) -> io::Result<Page> {
        if file.metadata()?.len() != size_of::<Layout>() as u64 {
            return Err(io::Error::other("it is no node's shared memory"));
        }
        Ok(Page { map: MmapRaw::map_raw(&file)?, file })
    }

    pub fn share(&self) -> io::Result<File> {
        self.file.try_clone()
    }

    /// Waits until no living thread holds the lock, and takes it.
    pub fn lock(&self) -> io::Result<Life<'_>> {
        let life = &self.layout().life;
        // SAFETY: `create` has initialised the lock, and the guard keeps it mapped while it is held.
        match unsafe { libc::pthread_mutex_lock(life.get()) } {
            0 | libc::EOWNERDEAD => Ok(Life(life)),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    /// Replaces the word, unless it has been taken. One thread at a time may call this.
    #[must_use]
    pub fn leave(&self, word: &[u8]) -> bool {
        assert!(word.len() <= order::LAST_WORD_BYTES_MAX);
        let (state, before) = (&self.layout().state, self.layout().state.load(SeqCst));
        let after = !before & IN_SECOND_BUFFER | word.len();
        for (place, part) in self.buffer(after).iter().zip(word.chunks(8)) {
            let mut bytes = [0; 8];
            bytes[..part.len()].copy_from_slice(part);
            place.store(u64::from_ne_bytes(bytes), Relaxed);
        }
        state.compare_exchange(before & !CLOSED, after, SeqCst, SeqCst).is_ok()
    }

    /// Closes the page, and returns its word. That is empty if none was left.
    pub fn take(&self) -> Vec<u8> {
        let state = self.layout().state.fetch_or(CLOSED, SeqCst);
        let bytes = self.buffer(state).iter().flat_map(|it| it.load(Relaxed).to_ne_bytes());
        bytes.take(state % IN_SECOND_BUFFER).collect()
    }

    fn buffer(&self, state: usize) -> &[AtomicU64] {
        &self.layout().buffers[usize::from(state & IN_SECOND_BUFFER != 0)]
    }

    fn layout(&self) -> &Layout {
        // SAFETY: the mapping begins at a page and is long enough, any bits are valid, and every field
        // may change behind a shared reference.
        unsafe { &*self.map.as_ptr().cast() }
    }
}

impl Drop for Life<'_> {
    fn drop(&mut self) {
        // SAFETY: this thread has locked it, since the guard cannot be sent to another.
        unsafe { libc::pthread_mutex_unlock(self.0.get()) };
    }
}

fn check(code: libc::c_int) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(code)) }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn both_ends() -> (Page, Page) {
        let page = Page::create().unwrap();
        (Page::open(page.share().unwrap()).unwrap(), page)
    }

    #[test]
    fn the_latest_word_outlives_the_holder_of_the_lock() {
        let (watcher, node) = both_ends();
        let longest = Vec::from_iter((0..order::LAST_WORD_BYTES_MAX).map(|it| it as u8));
        thread::scope(|scope| {
            scope.spawn(|| {
                std::mem::forget(node.lock().unwrap());
                assert!(node.leave(b"first") && node.leave(b"second") && node.leave(&longest));
            });
        });
        let _life = watcher.lock().unwrap();
        assert_eq!(watcher.take(), longest);
    }

    #[test]
    fn a_word_that_is_taken_too_early_is_still_the_last() {
        for _ in 0..200 {
            let (watcher, node) = both_ends();
            let word = |number: u64| number.to_le_bytes().repeat(1 + number as usize % 99);
            assert!(node.leave(&word(0)));
            thread::scope(|scope| {
                let refused = scope.spawn(|| (1..).find(|&number| !node.leave(&word(number))));
                thread::sleep(std::time::Duration::from_micros(200));
                let taken = watcher.take();
                assert_eq!(taken, word(refused.join().unwrap().unwrap() - 1));
            });
        }
    }
}
