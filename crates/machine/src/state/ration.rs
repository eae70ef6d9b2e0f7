//! Keeps *long* requests, which need more than the usual limit on work, to a tenth of a shard's time.
//!
//! Some requests cannot get smaller, such as a library's script that moves every job that is due. So
//! they must run in the end, though everything else on the shard waits meanwhile. Each runs up a debt,
//! which time pays off. While the debt is high, requests get only the usual limit, and one that
//! needs more is put off.
//!
//! A script may be endless, so it gets the whole limit only once a [rehearsal](super::rehearsal) has ended.
//!
//! A gateway sends a request that is put off again with every commit. Those attempts must cost next to
//! nothing, so the ration remembers the request's name.

use std::time::Duration;

use bytes::Bytes;
use keyspace::Meter;
use level::{Level, Limits};
use prost::Message;
use timestamp::Time;
use wire::{Op, fingerprint};

use super::rehearsal::{Length, Verdict};

#[derive(Clone, PartialEq, Message)]
pub struct Ration {
    /// When all long requests so far will have been paid for.
    #[prost(message, required, tag = "1")]
    paid_at: Time,
    /// The names of the requests that have lately needed more than they got.
    #[prost(message, required, tag = "4")]
    wanting: Notes,
    /// The calls that have been rehearsed, and have yet to run.
    #[prost(message, required, tag = "5")]
    rehearsed: Notes,
}

/// How many requests this process has seen go beyond the usual limit. It is not replicated.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CostlyCounts {
    /// Those that ran for longer than usual, to whatever end.
    pub long: u64,
    /// Those that would be too costly at any time.
    pub refused: u64,
    /// The attempts that were put off, for a rehearsal or because long requests had had their share.
    pub put_off: u64,
}

/// What [`Ration::admit`] has found out about a request.
#[derive(Clone, Copy)]
pub(super) struct Admission {
    has_script: bool,
    verdict: Option<Length>,
}

impl Ration {
    /// One that lets this call do all that any may.
    pub(super) fn for_rehearsal(now: Time, call: u32, level: Level) -> Ration {
        let mut ration = Ration::default();
        ration.rehearsed.put(now, call, Length::Long, level);
        ration
    }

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
        }
        is_long
    }

    /// Forgets what has lapsed, and takes the verdicts that an envelope brings.
    pub(super) fn end_envelope(&mut self, now: Time, verdicts: &[Verdict], level: Level) {
        self.wanting.forget_lapsed(now);
        self.rehearsed.forget_lapsed(now);
        verdicts.iter().for_each(|it| self.rehearsed.put(now, it.call, it.length(), level));
    }

    /// Whether some script is known to be long, and has yet to run.
    pub(super) fn awaits_long_script(&self) -> bool {
        self.rehearsed.0.iter().any(|it| it.length() == Length::Long)
    }

    pub(super) fn is_long_script(&self, op: &Op) -> bool {
        op.commands().iter().any(|args| is_script(args))
            && self.rehearsed.get(|| call_of(op)) == Some(Length::Long)
    }

    /// Sets the limit of a logged request that has not begun. Its envelope may have no room for a long one.
    #[inline]
    pub(super) fn admit(
        &self,
        now: Time,
        (most_work, has_room): (usize, bool),
        op: &Op,
        meter: &mut Meter,
    ) -> Admission {
        let limits = meter.limits();
        let may_be_long = has_room && self.allows(now, most_work, limits);
        let has_script = op.commands().iter().any(|args| is_script(args));
        if may_be_long && !has_script {
            meter.allow_long(most_work);
            return Admission { has_script, verdict: None };
        }
        let verdict = has_script.then(|| self.rehearsed.get(|| call_of(op))).flatten();
        let is_wanting = || self.wanting.get(|| name_of(op)).is_some();
        match verdict {
            Some(Length::Endless) => {
                meter.limit_to(limits.late_work());
                meter.put_off_if_exceeded(false);
            }
            Some(_) if may_be_long => meter.allow_long(most_work),
            Some(Length::Usual) => meter.put_off_if_exceeded(true),
            Some(Length::Long) => meter.limit_to(limits.late_work()),
            None if is_wanting() => meter.limit_to(limits.late_work()),
            None => {
                if may_be_long {
                    meter.allow_long(most_work.min(limits.unrehearsed_work()));
                }
                meter.put_off_if_exceeded(true);
            }
        }
        Admission { has_script, verdict }
    }

    /// Takes account of a request that has run. Returns its call, if that must be rehearsed.
    #[inline]
    pub(super) fn settle(
        &mut self,
        now: Time,
        (op, admission): (&Op, Admission),
        meter: &Meter,
        counts: &mut CostlyCounts,
    ) -> Option<u32> {
        let is_long = meter.may_be_long() && self.spend(now, meter.work(), meter.limits());
        if !is_long && !meter.has_run_out() && admission.verdict.is_none() {
            return None;
        }
        let is_put_off = meter.has_run_out() && meter.is_put_off();
        counts.long += u64::from(is_long);
        counts.put_off += u64::from(is_put_off);
        counts.refused += u64::from(meter.has_run_out() && !is_put_off);
        match admission.verdict {
            // It only waits for the debt to be paid.
            Some(Length::Long) if is_put_off => {
                self.rehearsed.put(now, call_of(op), Length::Long, meter.level())
            }
            Some(_) => self.rehearsed.remove(call_of(op)),
            None => {}
        }
        // A cheap attempt shows nothing new, and must not keep the name for ever.
        let is_news = !meter.is_tight() || admission.verdict.is_some();
        if meter.has_run_out() && is_news {
            self.wanting.put(now, name_of(op), Length::Long, meter.level());
        } else if is_long {
            self.wanting.remove(name_of(op));
        }
        (is_put_off && admission.has_script && admission.verdict.is_none()).then(|| call_of(op))
    }
}

/// What is known of a few requests, for a while. The oldest note is first.
#[derive(Clone, PartialEq, Message)]
struct Notes(#[prost(message, repeated, tag = "1")] Vec<Note>);

#[derive(Clone, PartialEq, Message)]
struct Note {
    #[prost(fixed32, tag = "1")]
    mark: u32,
    #[prost(message, required, tag = "2")]
    until: Time,
    #[prost(enumeration = "Length", tag = "3")]
    length: i32,
}

impl Notes {
    #[inline]
    fn get(&self, mark: impl FnOnce() -> u32) -> Option<Length> {
        let mark = (!self.0.is_empty()).then(mark)?;
        self.0.iter().find(|it| it.mark == mark).map(Note::length)
    }

    fn put(&mut self, now: Time, mark: u32, length: Length, level: Level) {
        self.remove(mark);
        if self.0.len() == level.limits().waiting_long_requests() {
            self.0.remove(0);
        }
        let until = now + level.lifetimes().long_request();
        self.0.push(Note { mark, until, length: length.into() });
    }

    fn remove(&mut self, mark: u32) {
        self.0.retain(|it| it.mark != mark);
    }

    fn forget_lapsed(&mut self, now: Time) {
        self.0.retain(|it| now < it.until);
    }
}

fn time_to_pay(work: usize, limits: Limits) -> Duration {
    Duration::from_nanos(work as u64) * limits.long_share()
}

#[inline]
fn is_script(args: &[Bytes]) -> bool {
    wire::ScriptCommand::is_eval(&args[0])
}

/// Stands for all the calls of a script, whatever their arguments, or for a command and its first keys.
#[cold]
fn name_of(op: &Op) -> u32 {
    match op.commands().iter().find(|args| is_script(args)) {
        Some(args) => mark_of(args.iter().take(2)),
        None => mark_of(op.commands().iter().flatten().take(4)),
    }
}

#[cold]
fn call_of(op: &Op) -> u32 {
    mark_of(op.commands().iter().flatten())
}

fn mark_of<'a>(words: impl Iterator<Item = &'a Bytes>) -> u32 {
    words.fold(0, |mark: u32, word| mark.wrapping_mul(31) ^ fingerprint(word))
}
