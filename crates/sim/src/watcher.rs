//! What outlives a replica's process on a machine that stays up.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use order::Order;

/// Keeps a replica's latest last word.
#[derive(Default)]
pub struct Watcher(Arc<Mutex<Option<Bytes>>>);

impl Watcher {
    pub fn of(order: &mut Order) -> Watcher {
        let latest = Arc::<Mutex<_>>::default();
        let watcher = Watcher(latest.clone());
        order.leave_last_words_with(move |word| *latest.lock().unwrap() = Some(word));
        watcher
    }

    pub fn last_word(&self) -> Option<Bytes> {
        self.0.lock().unwrap().take()
    }
}
