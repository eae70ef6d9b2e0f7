//! Keeps the replies of all a node's connections within its memory, wherever they wait.
//!
//! A read can be sent again. So an answer for which the node has no room is dropped as it comes, and its connection then reads
//! one at a time. A connection that holds little is never held up, and the reply of a write is always kept.

use std::time::Duration;

use wire::Time;

use super::{Client, STRANGER_OUTPUT_BYTES};
use crate::front::connection::Login;
use crate::node::server::Server;
use crate::node::unfinished::FREE_BYTES;
use crate::shards::{Purpose, ShardResult, View};

/// One client's limit while the node [has too many replies](Server::has_too_many_replies).
const CROWDED_OUTPUT_BYTES: usize = 1 << 20;

/// A client is *stuck* if it has taken less than [`FREE_BYTES`] of its output in this time. A full socket takes
/// more only once a third of its buffer is free, which can be over a megabyte.
pub const STUCK_AFTER: Duration = Duration::from_secs(10);

/// How much of its output a client had taken, when it was first seen to have much left.
#[derive(Clone, Copy)]
pub struct Reading {
    written: u64,
    at: Duration,
}

impl Client {
    /// As [`crate::pipeline::Pipeline::take_result`], but a read comes back void if there is no room for its answer.
    #[inline]
    pub fn take_result(
        &mut self,
        now: Duration,
        (number, purpose): (u64, Purpose),
        mut result: ShardResult,
        (shards, server): (&mut View, &mut Server),
    ) -> Result<(), ShardResult> {
        let held = self.output.len() + self.pipeline.reply_bytes();
        let bytes = if let ShardResult::Answered(it) = &result { held + it.reply.len() } else { 0 };
        let is_large = bytes > FREE_BYTES;
        if is_large
            && self.lacks_room(number, bytes, server)
            && self.pipeline.drop_answer(number, purpose, bytes)
        {
            result = ShardResult::Void { time: Time::ZERO };
        }
        let taken = self.pipeline.take_result(now, number, purpose, result, shards);
        if is_large {
            server.new_reply_bytes +=
                (self.output.len() + self.pipeline.reply_bytes()).saturating_sub(held);
            self.count_usage(server);
        }
        taken
    }

    fn lacks_room(&self, number: u64, bytes: usize, server: &Server) -> bool {
        // One that must wait for an earlier reply counts with the commands, of whose memory it may fill half.
        let (usage, config) = (server.stats.usage, &server.config);
        let is_crowded = match self.pipeline.holds_writes() {
            true => usage.held_bytes >= config.max_held_bytes / 2,
            false => usage.queued_bytes >= config.max_queued_bytes / 2,
        };
        let must_wait = number > self.pipeline.progress().0;
        !server.has_room_for_reply(bytes) || must_wait && is_crowded
    }

    /// Since when it has held much output and taken next to none, as far as the calls of this have seen.
    pub fn stalled_since(&mut self, now: Duration) -> Option<Duration> {
        let written = self.output.written();
        self.reading.take_if(|it| written >= it.written + FREE_BYTES as u64);
        if self.usage.output_bytes <= FREE_BYTES {
            return None;
        }
        Some(self.reading.get_or_insert(Reading { written, at: now }).at)
    }

    /// Whether the client has not logged in in time, or is not reading its replies.
    pub(super) fn must_be_dropped(&self, now: Duration, server: &Server) -> bool {
        let limit = match self.profile.login {
            Login::Stranger { .. } => STRANGER_OUTPUT_BYTES,
            Login::Known(_) if server.has_too_many_replies() => CROWDED_OUTPUT_BYTES,
            Login::Known(_) => server.config.max_output_bytes,
        };
        now >= self.login_deadline() || self.output.len() > limit
    }
}
