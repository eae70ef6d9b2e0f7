//! Keeps the gateways from sending this lane more than it can commit in time.
//!
//! The excess waits in the gateways, where it can still be refused for certain. Nothing waits here, and
//! no promise rests on this: a batch beyond its gateway's allowance is stamped like any other.
//!
//! ```text
//! window      how much the lane may have in flight
//! allowances  each gateway's part of that
//! ```

mod allowances;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use order::Time;

use self::allowances::Allowances;
use self::window::Window;
use crate::LinkId;

/// How often the allowances are reviewed, in turns that happen anyway.
const REVIEW_EVERY: Duration = Duration::from_millis(20);

/// A batch that has not been applied.
struct Entry {
    link: LinkId,
    bytes: usize,
    arrived: Duration,
    /// What the lane then had in flight, with this batch.
    in_flight: usize,
}

#[derive(Default)]
pub struct Admission {
    window: Window,
    allowances: Allowances,
    unstamped: Vec<Entry>,
    stamped: BTreeMap<Time, Vec<Entry>>,
    next_review: Duration,
}

impl Admission {
    pub fn open_link(&mut self, now: Duration, link: LinkId) {
        self.allowances.open(link);
        self.allowances.review(now, self.window.limit());
    }

    pub fn close_link(&mut self, link: LinkId) {
        self.allowances.close(link);
    }

    /// A batch of this [weight](wire::Submit::weight) has come. Only one in a run has its time already.
    pub fn note_batch(&mut self, now: Duration, link: LinkId, bytes: usize, time: Option<Time>) {
        if bytes == 0 {
            return;
        }
        self.allowances.add(now, link, bytes, self.window.limit());
        let entry = Entry { link, bytes, arrived: now, in_flight: self.allowances.in_flight() };
        time.map_or(&mut self.unstamped, |time| self.stamped.entry(time).or_default()).push(entry);
    }

    /// The batches that had no time have got this one.
    pub fn note_stamp(&mut self, time: Time) {
        if !self.unstamped.is_empty() {
            self.stamped.entry(time).or_default().append(&mut self.unstamped);
        }
    }

    /// Everything up to `applied` has been applied.
    pub fn advance(&mut self, now: Duration, applied: Time) {
        while let Some(entries) = self.stamped.first_entry().filter(|it| *it.key() <= applied) {
            for Entry { link, bytes, arrived, in_flight } in entries.remove() {
                self.window.note_commit(now, now.saturating_sub(arrived), in_flight);
                self.allowances.remove(link, bytes);
            }
        }
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            self.allowances.review(now, self.window.limit());
        }
    }

    /// Forgets the batches in flight, since their term has ended.
    pub fn clear(&mut self) {
        let stamped = std::mem::take(&mut self.stamped).into_values().flatten();
        for entry in stamped.chain(self.unstamped.drain(..)) {
            self.allowances.remove(entry.link, entry.bytes);
        }
    }

    /// The allowances that have changed.
    pub fn take_news(&mut self) -> impl Iterator<Item = (LinkId, usize)> {
        self.allowances.take_news()
    }
}
