//! Holds a replica's stripes to the rate that [`StripeRate`] allows.

use std::io::{self, Write};
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use host::storage::{Commits, StripeRate};

use crate::storage::{Pacer, Remote};

/// A large value leaves in slices, since heartbeats would queue behind one burst of it.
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

    /// The same link, at no more than its share of the rate.
    pub fn on<'a, W>(&'a self, link: &'a mut W, replica: &'a Remote) -> Yielding<'a, W> {
        Yielding { link, giving_way: self, replica }
    }

    /// Sleeps for as long as these bytes, which have been sent, call for.
    fn after(&self, bytes: usize, replica: &Remote) {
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

pub struct Yielding<'a, W> {
    link: &'a mut W,
    giving_way: &'a GivingWay,
    replica: &'a Remote,
}

impl<W: Write> Write for Yielding<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.link.write(&bytes[..bytes.len().min(SLICE_BYTES)])?;
        self.giving_way.after(written, self.replica);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.link.flush()
    }
}
