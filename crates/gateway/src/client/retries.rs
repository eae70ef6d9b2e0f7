//! Keeps `TRYAGAIN` from making a client repeat a write that was applied.
//!
//! go-redis sends a whole pipeline again if its first reply starts with `TRYAGAIN`, whatever the other
//! replies say. So the first command of a pipeline gets that error only if no write behind it can have
//! an effect. Otherwise it gets `UNKNOWN`, which no client retries by itself. The protocol does not mark
//! pipelines, so every command that finds its connection idle is taken to begin one.

use std::time::Duration;

use resp::Reply;

use super::Client;
use super::cut::HOLD_ERROR_FOR;
use super::entry::{Entry, Failure};

pub fn invites_retry(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("TRYAGAIN "))
}

/// The same error, under a code that clients do not retry.
pub fn without_retry(reply: &Reply) -> Reply {
    let Reply::Error(text) = reply else { unreachable!("only errors invite a retry") };
    let reason = &text["TRYAGAIN ".len()..];
    Reply::error(format!(
        "UNKNOWN this command failed, but writes pipelined behind it may be applied, so do not \
         send the whole pipeline again ({reason})"
    ))
}

impl Client {
    /// Whether the head is a refusal that must wait for the rest of its pipeline to arrive. A
    /// refused write waits for that anyway, in [`super::cut`].
    pub(super) fn holds_refusal_back(&self, now: Duration) -> bool {
        let head = &self.queue[0];
        let verdict = head.extras.as_ref().and_then(|extras| extras.verdict.as_ref());
        let is_refused = matches!(head.failure, Some(Failure::Unreadable | Failure::Overloaded))
            || verdict.is_some_and(invites_retry);
        is_refused
            && head.begins_pipeline
            && now < head.began + HOLD_ERROR_FOR
            && !self.has_paused(now)
    }

    /// Whether a write behind `head`, which has just left the queue, may have an effect.
    pub(super) fn may_write_behind(&self, head: &Entry, now: Duration) -> bool {
        // A strict pipeline ends at its first failed write.
        if self.settings.is_strict && head.is_write() {
            return false;
        }
        if !self.input.is_empty() || self.deferred.is_some() || self.transaction.is_open() {
            return true;
        }
        let is_refused = |entry: &Entry| entry.failure.is_some_and(|it| it != Failure::Unknown);
        let is_still_arriving = !self.queue.is_empty() && !self.has_paused(now);
        is_still_arriving || self.queue.iter().any(|entry| entry.is_write() && !is_refused(entry))
    }
}
