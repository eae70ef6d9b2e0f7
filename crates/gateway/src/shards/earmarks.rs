//! Room for writes that have been admitted, but must wait for something else before they leave.
//!
//! A [bundle's](crate::pipeline) decision would lapse if it waited for its turn. So it has its room from when its other parts
//! leave, and a shard admits no more writes while a window's worth is earmarked.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub struct Earmarks(Arc<AtomicUsize>);

/// Its bytes count until it is dropped, whatever becomes of its connection.
pub struct Earmark {
    all: Arc<AtomicUsize>,
    bytes: usize,
}

impl Earmarks {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn add(&self, bytes: usize) -> Earmark {
        self.0.fetch_add(bytes, Relaxed);
        Earmark { all: self.0.clone(), bytes }
    }
}

impl Drop for Earmark {
    fn drop(&mut self) {
        self.all.fetch_sub(self.bytes, Relaxed);
    }
}
