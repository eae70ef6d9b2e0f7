//! Holds a replica's stripes to the rate that [`StripeRate`] allows.

use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use host::storage::{Commits, StripeRate};

use crate::storage::{Pacer, Remote};

/// A large value is paid for in slices, so that the rate is reviewed meanwhile and other links get their turns.
const SLICE_BYTES: usize = 64 << 10;

/// All links that carry one replica's stripes share this.
pub struct GivingWay {
    created: Instant,
    limit: Mutex<(StripeRate, Pacer)>,
}

impl GivingWay {
    pub fn new() -> GivingWay {
        let rate = StripeRate::default();
        let pacer = Pacer::new(rate.bytes_per_second());
        GivingWay { created: Instant::now(), limit: Mutex::new((rate, pacer)) }
    }

    /// Sleeps for as long as these bytes, which have been sent, call for.
    pub fn after(&self, bytes: usize, replica: &Remote) {
        for paid in (0..bytes).step_by(SLICE_BYTES) {
            self.after_slice(SLICE_BYTES.min(bytes - paid), replica);
        }
    }

    fn after_slice(&self, bytes: usize, replica: &Remote) {
        let mut limit = self.limit.lock().expect("no panic under the lock");
        let ((rate, pacer), now) = (&mut *limit, self.created.elapsed());
        if rate.note_sent(now, bytes)
            && let Ok(commits) = replica.call(|turn| Commits::of(turn.replica.order(), turn.now))
        {
            rate.review(now, commits);
            pacer.set_rate(rate.bytes_per_second());
        }
        let wait = pacer.charge(bytes);
        drop(limit);
        thread::sleep(wait);
    }
}
