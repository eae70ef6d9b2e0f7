//! Sharing out the parts of a turn that need nothing of each other.

use std::sync::Mutex;

/// Threads that help with a turn. The work is the same with any number of them.
pub trait Hands: Send + Sync {
    /// How many there are now, with the caller's own.
    fn count(&self) -> usize;

    /// Calls `task` here, and perhaps on other threads too. Returns once no call is under way.
    fn run(&self, task: &(dyn Fn() + Sync));
}

/// The caller's thread does the work of so many.
pub struct OneThread(pub usize);

impl Hands for OneThread {
    fn count(&self) -> usize {
        self.0
    }

    fn run(&self, task: &(dyn Fn() + Sync)) {
        task();
    }
}

impl dyn Hands {
    /// Fewer pieces are done sooner than another thread could join in.
    pub const PIECES_MIN: usize = 4;

    /// Has `work` done on all the items, in pieces of `size`.
    pub fn share<T: Send>(&self, items: &mut [T], size: usize, work: impl Fn(&mut [T]) + Sync) {
        let pieces = items.chunks_mut(size);
        if pieces.len() < Self::PIECES_MIN || self.count() == 1 {
            return pieces.for_each(work);
        }
        let pieces = Mutex::new(pieces);
        let next = || pieces.lock().expect("no holder panics").next();
        self.run(&|| std::iter::from_fn(next).for_each(&work));
    }
}
