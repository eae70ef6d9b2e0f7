//! Keeps *long* requests, which need more than the usual limit on work, to a tenth of a shard's time.
//!
//! Some requests cannot get smaller, such as a library's script that moves every job that is due. So
//! they must run in the end, though everything else on the shard waits meanwhile. Each runs up a debt,
//! which time pays off. While the debt is high, requests get only the usual limit, and one that
//! needs more is put off.
//!
//! A script that has used up its own steps is most likely in an endless loop. So for a while the very
//! same call gets only the usual limit, and a client that repeats it holds up nobody.

use std::time::Duration;

use keyspace::{Excess, Meter};
use level::Limits;
use prost::Message;
use timestamp::Time;
use wire::{Op, fingerprint};

/// So many words name a request's command or script, and a key.
const NAMING_WORDS: usize = 4;

#[derive(Clone, PartialEq, Message)]
pub struct Ration {
    /// When all long requests so far will have been paid for.
    #[prost(message, required, tag = "1")]
    paid_at: Time,
    /// The marks of the requests that have been put off since the last long one ran, oldest first.
    #[prost(fixed32, repeated, tag = "2")]
    waiting: Vec<u32>,
    /// Oldest first.
    #[prost(message, repeated, tag = "3")]
    runaways: Vec<Runaway>,
}

/// A call of a script that has run out of its own steps or memory in a long request.
#[derive(Clone, PartialEq, Message)]
struct Runaway {
    #[prost(fixed32, tag = "1")]
    mark: u32,
    #[prost(message, required, tag = "2")]
    until: Time,
}

/// How many requests this process has seen go beyond the usual limit. It is not replicated.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CostlyCounts {
    /// Those that ran for longer than usual, to whatever end.
    pub long: u64,
    /// Those that would be too costly at any time.
    pub refused: u64,
    /// The attempts that were put off, because long requests had had their share.
    pub put_off: u64,
}

impl Ration {
    /// Whether a request may do `most_work` now. A debt of half that much is no obstacle, so that a few
    /// moderate requests can follow each other.
    #[inline]
    pub fn allows(&self, now: Time, most_work: usize, limits: Limits) -> bool {
        self.paid_at <= now || self.paid_at.since(now) < time_to_pay(most_work / 2, limits)
    }

    /// Counts what a request has done. Returns whether it was a long one.
    #[inline]
    pub fn spend(&mut self, now: Time, work: usize, limits: Limits) -> bool {
        let is_long = work > limits.script_work();
        if is_long {
            self.paid_at = self.paid_at.max(now) + time_to_pay(work, limits);
            self.waiting.clear();
        }
        is_long
    }

    /// Sets the limit of a logged request that has not begun.
    #[inline]
    pub(super) fn admit(&self, now: Time, most_work: usize, op: &Op, meter: &mut Meter) {
        if self.runaways.last().is_some_and(|it| now < it.until) && self.has_run_away(now, op) {
            return;
        }
        if self.allows(now, most_work, meter.limits()) {
            meter.allow_long(most_work);
        } else if self.waiting.contains(&mark_of(op, NAMING_WORDS)) {
            // Its gateway sends it again with every commit, and those attempts must cost next to nothing.
            meter.limit_to(meter.limits().late_work());
        } else {
            meter.put_off_if_long();
        }
    }

    fn has_run_away(&self, now: Time, op: &Op) -> bool {
        op.is_compound() && {
            let mark = mark_of(op, usize::MAX);
            self.runaways.iter().any(|it| it.mark == mark && now < it.until)
        }
    }

    /// Takes account of a request that [`Ration::admit`] has let in.
    #[inline]
    pub(super) fn settle(&mut self, now: Time, op: &Op, meter: &Meter, counts: &mut CostlyCounts) {
        if meter.may_be_long() {
            let is_long = self.spend(now, meter.work(), meter.limits());
            counts.long += u64::from(is_long);
            counts.refused += u64::from(meter.has_run_out());
            // The debt bounds how many of these come within their lifetime.
            if is_long && meter.check() == Err(Excess::Script) && meter.work_left() > 0 {
                self.runaways.retain(|it| now < it.until);
                let until = now + meter.level().lifetimes().runaway();
                self.runaways.push(Runaway { mark: mark_of(op, usize::MAX), until });
            }
        } else if meter.has_run_out() && !meter.is_put_off() {
            counts.refused += 1;
        } else if meter.has_run_out() {
            counts.put_off += 1;
            let mark = mark_of(op, NAMING_WORDS);
            if !self.waiting.contains(&mark) {
                if self.waiting.len() == meter.limits().waiting_long_requests() {
                    self.waiting.remove(0);
                }
                self.waiting.push(mark);
            }
        }
    }
}

fn time_to_pay(work: usize, limits: Limits) -> Duration {
    Duration::from_nanos(work as u64) * limits.long_share()
}

/// Tells a request from most others by so many of its first words.
#[cold]
fn mark_of(op: &Op, words: usize) -> u32 {
    let words = op.commands().iter().flat_map(|args| args.iter()).take(words);
    words.fold(op.commands().len() as u32, |mark, word| mark.wrapping_mul(31) ^ fingerprint(word))
}
