//! How long a command may wait.
//!
//! A client gives up after a silence, so a command's time runs from its arrival or from the last reply
//! ahead of it, whichever is later. While replies flow, a pipeline is therefore slowed and not refused.

use std::time::Duration;

use super::Pipeline;
use super::command::{ANSWER_WITHIN, Command, Deadline};

/// A write is refused if it has less time than this left to commit, because it would probably end as
/// `UNKNOWN`. This allows for a detour through another region.
const LAST_COMMIT: Duration = Duration::from_millis(400);

/// A shard that keeps writes waiting has a queue of its own, so its commits take longer.
const LAST_COMMIT_UNDER_LOAD: Duration = Duration::from_millis(650);

/// A write is answered within 1.5 s, and the least patient stock client waits for this long.
pub const LATE_AFTER: Duration = Duration::from_secs(2);

/// An upload needs all the time that it can get, and its fragments have just shown that commits work.
const LAST_COMMIT_OF_UPLOAD: Duration = Duration::from_millis(250);

/// The time that replies have earned for all the commands behind them. It is never taken back, since
/// a copy of a write may be valid for that long.
pub struct Extension {
    until: Duration,
    /// It lets no write leave the queue later than this. One that has left keeps all its time.
    last_send: Duration,
}

impl Default for Extension {
    fn default() -> Extension {
        Extension { until: Duration::ZERO, last_send: Duration::MAX }
    }
}

impl Extension {
    #[inline]
    pub fn note_reply(&mut self, now: Duration) {
        self.until = now + ANSWER_WITHIN;
    }
}

impl Pipeline {
    /// The connection must end, so replies let no write be sent after `time`.
    pub fn stop_sending_at(&mut self, time: Duration) {
        self.extension.last_send = self.extension.last_send.min(time);
    }

    /// The commands that had arrived by `time` wait for room in a shard, or for this node to read them.
    pub fn note_slowed(&mut self, time: Duration) {
        self.slowed_at = self.slowed_at.max(Some(time));
    }

    #[inline]
    pub(super) fn is_slowed(&self, command: &Command) -> bool {
        self.slowed_at >= Some(command.waiting_since())
    }

    /// When the command must have its reply. Absent while its deadline is suspended.
    #[inline]
    pub(super) fn deadline(&self, command: &Command) -> Option<Duration> {
        let Deadline::At(own) = command.own_deadline() else { return None };
        Some(own.max(self.extension.until))
    }

    /// The last moment at which a write may leave the queue, unless a reply gives it more time.
    #[inline]
    pub(super) fn leave_by(&self, command: &Command) -> Option<Duration> {
        let Deadline::At(own) = command.own_deadline() else { return None };
        let is_slowed = self.is_slowed(command);
        let commit = match (command.is_large(), is_slowed) {
            (true, _) => LAST_COMMIT_OF_UPLOAD,
            (false, true) => LAST_COMMIT_UNDER_LOAD,
            (false, false) => LAST_COMMIT,
        };
        let extended = self.extension.until.saturating_sub(commit).min(self.extension.last_send);
        let last = own.saturating_sub(commit).max(extended);
        Some(if is_slowed { last.min(self.late_at(command).saturating_sub(commit)) } else { last })
    }

    /// A pop that is answered after this puts its job in the ledger, whatever replies came before it. A
    /// connection that has chosen to wait takes that risk.
    fn late_at(&self, command: &Command) -> Duration {
        if !command.plan().takes() || self.holds_writes() || self.policy.is_strict {
            return Duration::MAX;
        }
        let blocks_for = command.plan().blocks_for().unwrap_or_default();
        (command.waiting_since() + LATE_AFTER).saturating_add(blocks_for)
    }

    /// Whether it is a write that has too little time left to be sent now.
    #[inline]
    pub(super) fn is_late(&self, now: Duration, command: &Command) -> bool {
        command.plan().is_write() && self.leave_by(command).is_some_and(|last| now > last)
    }
}
