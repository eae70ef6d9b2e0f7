//! The sending end of a transfer link.
//!
//! The receiver gives up on a link that is silent for some seconds. Neither the rate limit nor a
//! large value may cause such a silence, so bytes are paced in small slices, and a sender that is
//! busy sends heartbeats.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use super::message::{self, Answer};
use crate::storage::Pacer;

const BUFFER_BYTES: usize = 64 << 10;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A receiver reads nothing while it checks a slot, which may be the whole state. It is assumed to
/// check at least this fast.
const CHECKED_BYTES_PER_SECOND: u32 = 16 << 20;

/// A link whose rate is limited. Links that share a pacer share the limit.
pub struct Paced<'a, W> {
    link: &'a mut W,
    pacer: Arc<Mutex<Pacer>>,
    /// How long the receiver may take nothing, if that is longer than the link's own timeout.
    patience: Duration,
}

impl<'a, W: Write> Paced<'a, W> {
    pub fn new(link: &'a mut W, pacer: Arc<Mutex<Pacer>>, state_bytes: usize) -> Self {
        let patience = Duration::from_secs(state_bytes as u64) / CHECKED_BYTES_PER_SECOND;
        Paced { link, pacer, patience }
    }

    fn patiently<T>(&mut self, mut action: impl FnMut(&mut W) -> io::Result<T>) -> io::Result<T> {
        let began = Instant::now();
        loop {
            match action(self.link) {
                Err(error) if is_timeout(&error) && began.elapsed() < self.patience => {}
                outcome => return outcome,
            }
        }
    }
}

impl<W: Write> Write for Paced<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let slice_bytes = self.pacer.lock().expect("no panic under the lock").slice_bytes();
        let slice = &bytes[..bytes.len().min(slice_bytes)];
        let written = self.patiently(|link| link.write(slice))?;
        // The lock is released before the sleep, so that the links take turns.
        let wait = self.pacer.lock().expect("no panic under the lock").charge(written);
        thread::sleep(wait);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.patiently(W::flush)
    }
}

pub fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut)
}

/// Runs `work`, which sends answers through the function that it is given and learns their sizes.
/// Meanwhile another thread sends empty answers as heartbeats, and flushes what is buffered.
pub fn with_heartbeats<W: Write + Send, T>(
    link: W,
    work: impl FnOnce(&dyn Fn(&Answer) -> io::Result<usize>) -> io::Result<T>,
) -> io::Result<T> {
    let link = Mutex::new(BufWriter::with_capacity(BUFFER_BYTES, link));
    let lock = || link.lock().expect("no panic under the lock");
    let send = |answer: &Answer| message::write(&mut *lock(), answer);
    let (running, stopped) = mpsc::channel::<()>();
    thread::scope(|scope| {
        let heartbeats = thread::Builder::new().spawn_scoped(scope, move || {
            while stopped.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                send(&Answer::default())?;
                lock().flush()?;
            }
            io::Result::Ok(())
        })?;
        let outcome = work(&send);
        drop(running);
        let heartbeats = heartbeats.join().expect("sending does not panic");
        let value = outcome?;
        heartbeats?;
        lock().flush()?;
        Ok(value)
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    /// Takes whatever it is given, after timing out some number of times.
    #[derive(Default)]
    struct Recorder {
        timeouts: usize,
        writes: Vec<usize>,
    }

    impl Write for Recorder {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            if self.timeouts > 0 {
                self.timeouts -= 1;
                return Err(ErrorKind::WouldBlock.into());
            }
            self.writes.push(bytes.len());
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn pacer(bytes_per_second: usize) -> Arc<Mutex<Pacer>> {
        Arc::new(Mutex::new(Pacer::new(bytes_per_second)))
    }

    #[test]
    fn a_large_value_leaves_in_slices_of_a_fraction_of_a_second() {
        let mut link = Recorder::default();
        Paced::new(&mut link, pacer(100_000), 0).write_all(&[0; 20_000]).unwrap();
        assert_eq!(link.writes.iter().sum::<usize>(), 20_000);
        assert!(link.writes.iter().all(|&bytes| bytes <= 10_000), "{:?}", link.writes);
    }

    #[test]
    fn the_receiver_of_a_large_state_may_stall_for_longer() {
        let outlasts_timeouts = |state_bytes| {
            let mut link = Recorder { timeouts: 3, ..Recorder::default() };
            Paced::new(&mut link, pacer(1 << 30), state_bytes).write_all(b"piece").is_ok()
        };
        assert_eq!([0, 5 << 30].map(outlasts_timeouts), [false, true]);
    }

    #[test]
    fn a_busy_sender_is_not_silent() {
        let (sender, mut receiver) = UnixStream::pair().unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let heard = with_heartbeats(sender, |_| Ok(message::read_answer(&mut receiver)));
        assert_eq!(heard.unwrap().unwrap(), Answer::default());
    }
}
