//! The two threads that keep one replica's history whole: one writes it, and one fills its gaps.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use host::history::History;
use monitor::report;
use order::Time;
use replica::Replica;
use tracing::warn;

use super::legacies::copy_from_peers;
use crate::storage::Host;

/// Records gather for this long, since larger blocks take fewer writes and compress better.
const WRITE_INTERVAL: Duration = Duration::from_millis(50);
/// How soon a new gap is noticed, and how soon the peers are asked again for one that none of them could fill.
const GAP_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const GAP_RETRY_MAX: Duration = Duration::from_secs(60);
/// A new holder stops waiting for a peer that fails, once so many tries in a row have brought nothing.
const FRUITLESS_TRIES_MAX: usize = 3;

/// The loop's handle on the threads. They end when it is dropped.
pub(crate) struct Keeper {
    history: Arc<History>,
    wake_writer: mpsc::Sender<()>,
    _stop_filler: mpsc::Sender<()>,
}

impl Keeper {
    pub fn spawn(host: &Host) -> io::Result<Keeper> {
        let ((wake_writer, wakes), (_stop_filler, stop)) = (mpsc::channel(), mpsc::channel());
        let (history, filler) = (host.history.clone(), host.clone());
        if !host.is_log_only() {
            host.spawn_background("history", move || write(&history, wakes))?;
            host.spawn_background("gaps", move || fill_gaps(&filler, stop))?;
        }
        Ok(Keeper { history: host.history.clone(), wake_writer, _stop_filler })
    }

    pub fn awaits_copy(&self) -> bool {
        self.history.uncopied().is_some()
    }

    pub fn collect(&self, replica: &mut Replica) {
        if self.history.collect(replica) {
            self.wake_writer.send(()).expect("the writer outlives this handle");
        }
    }

    /// `now` is an order time.
    pub fn status(&self, now: Time) -> report::History {
        let status = self.history.status();
        let age = |time: Time| (time > Time::ZERO).then(|| now.since(time).as_secs_f64());
        let [commands, scripts, schedules] = status.whole_after;
        report::History {
            bytes: status.bytes,
            reach_s: age(commands.max(scripts).max(schedules)),
            schedules_reach_s: age(schedules),
            dropped_bytes: status.dropped_bytes,
            legacies: status.legacies,
        }
    }
}

fn write(history: &History, wakes: mpsc::Receiver<()>) {
    let mut is_failing = false;
    // Without any record, it still has to notice a gap, and to give way on a disk that others are filling.
    while wakes.recv_timeout(GAP_CHECK_INTERVAL) != Err(RecvTimeoutError::Disconnected) {
        std::thread::sleep(WRITE_INTERVAL);
        let written = history.write();
        if let (Err(error), false) = (&written, is_failing) {
            warn!("the history has a gap, until the peers can fill it: {error}");
        }
        is_failing = written.is_err();
    }
}

fn fill_gaps(host: &Host, stop: mpsc::Receiver<()>) {
    let (mut unfilled, mut last_try, mut pause) = (Vec::new(), Instant::now(), Duration::ZERO);
    let mut fruitless_tries = 0;
    while stop.recv_timeout(GAP_CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        // Only a write shows the gap. The writer tells of any failure.
        let uncopied = host.history.uncopied().inspect(|_| _ = host.history.write());
        let wants = host.history.wants();
        let mut has_all = wants.is_empty() && !host.legacies.may_lack_any();
        if !has_all && (uncopied.is_some() || wants != unfilled || last_try.elapsed() >= pause) {
            has_all = copy_from_peers(host);
            pause = if wants == unfilled {
                (2 * pause).clamp(GAP_CHECK_INTERVAL, GAP_RETRY_MAX)
            } else {
                GAP_CHECK_INTERVAL
            };
            (unfilled, last_try) = (host.history.wants(), Instant::now());
        }
        fruitless_tries =
            if uncopied.is_some() && wants == unfilled { fruitless_tries + 1 } else { 0 };
        if let Some(through) =
            uncopied.filter(|_| has_all || fruitless_tries >= FRUITLESS_TRIES_MAX)
        {
            host.history.note_copied(through);
        }
    }
}
