//! Writes a connection's replies, in order, and raises its floor by what they show.

use std::time::Duration;

use resp::Reply;
use wire::{Time, Watch};

use super::cut::PAUSE;
use super::entry::{Entry, Path, State};
use super::output::Popped;
use super::{Client, lateness, retries};
use crate::Event;
use crate::context::Context;
use crate::local::slowlog;

impl Client {
    /// True if the queue has changed in a way that may let more be parsed or sent.
    pub(super) fn emit(&mut self, context: &mut Context) -> bool {
        let was_empty = self.output.unwritten().is_empty();
        let deliveries = self.output.deliveries();
        let mut has_moved = false;
        while let Some(entry) = self.queue.front() {
            match entry.state {
                State::Void if self.in_flight.awaited == 0 => self.resolve_void(context),
                State::Done => {
                    if self.holds_refusal_back(context.now) {
                        self.set_timer(context.now + PAUSE / 2, context);
                        break;
                    }
                    if self.holds_failure_back(context.now) || self.repeat_stale_reads(context) {
                        break;
                    }
                    self.emit_head(context);
                }
                _ => break,
            }
            has_moved = true;
        }
        let events = &mut context.outputs.events;
        if was_empty && !self.output.unwritten().is_empty() {
            events.push_back(Event::Output(self.id));
        }
        if self.output.deliveries() > deliveries {
            events.push_back(Event::AwaitDelivery(self.id));
        }
        has_moved
    }

    /// Reads that ran side by side must look as if they ran in turn, and the parts of one command
    /// as if at one time. True if the head does not, and is being read again.
    fn repeat_stale_reads(&mut self, context: &mut Context) -> bool {
        let is_read = |entry: &Entry| {
            entry.path == Path::Read && entry.state == State::Done && entry.failure.is_none()
        };
        let head = &self.queue[0];
        let time = head.parts.iter().map(|part| part.stamp).fold(self.floor, Time::max);
        if !is_read(head) || head.parts.iter().all(|part| part.valid_until >= time) {
            return false;
        }
        self.read_window.note_stale(context.now, head.aim, time);
        self.raise_floor(time, context);
        // One that is still out would miss the aim, and could spoil it for all behind it.
        let sent = self.queue.range(..(self.cursor - self.head) as usize);
        let answered = sent.take_while(|entry| entry.state == State::Done).count() as u64;
        let aim = self.read_window.repeat_aim(context.now, context.pools.highest, self.cursor);
        for number in self.head..self.head + answered {
            if is_read(self.at(number)) {
                self.at(number).aim = aim;
                for part in 0..self.at(number).parts.len() {
                    if self.at(number).parts[part].valid_until < aim {
                        context.stats.repeated_reads += 1;
                        self.send_read(number, part, context);
                    }
                }
            }
        }
        true
    }

    fn emit_head(&mut self, context: &mut Context) {
        let mut entry = self.queue.pop_front().expect("the caller found it");
        self.head += 1;
        self.cursor = self.cursor.max(self.head);
        self.queue_bytes -= entry.bytes;
        *context.stats.bytes_mut(entry.is_held) -= entry.bytes;
        match entry.path {
            Path::None => {}
            Path::Read => {
                self.read_window.widen();
                self.in_flight.reads -= 1;
            }
            Path::Log if self.in_flight.logged == 1 => self.in_flight.reset(),
            Path::Log => self.in_flight.logged -= 1,
        }
        if self.queue.is_empty() {
            self.read_window.rest();
        }
        if let Some(time) = entry.parts.iter().map(|part| part.stamp).max() {
            self.raise_floor(time, context);
        }
        if entry.failure.is_none() {
            context.latencies.record(entry.kind, context.now.saturating_sub(entry.began));
        }
        self.record_watches(&mut entry);
        self.record_if_slow(&mut entry, context);
        let blocks_for = entry.blocking().map_or(Duration::ZERO, |blocking| blocking.timeout);
        match (take_verdict(&mut entry), &entry.parts[..]) {
            (Some(reply), _)
                if entry.begins_pipeline
                    && retries::invites_retry(&reply)
                    && self.may_write_behind(&entry, context.now) =>
            {
                self.output.push_reply(&retries::without_retry(&reply), entry.protocol, context);
            }
            (Some(reply), _) => self.output.push_reply(&reply, entry.protocol, context),
            (None, [part]) => {
                let reply = part.reply.as_deref().unwrap_or_default();
                let whole =
                    entry.extras.as_ref().and_then(|it| it.kept.splice(reply, entry.protocol));
                let reply = whole.as_deref().unwrap_or(reply);
                let popped = part.receipt.map(|receipt| {
                    let hold = self.settings.hold;
                    // Nothing behind a blocking pop is parsed.
                    let followed = (!self.input.is_empty()).then_some(self.last_input);
                    let late_after = lateness::late_after(entry.sent, hold, blocks_for, followed);
                    Popped { shard: part.shard, receipt, late_after }
                });
                self.output.push(reply, popped, context);
            }
            (None, _) => self.output.push_reply(&merge(&entry), entry.protocol, context),
        }
        self.drop_if_not_reading(context);
    }

    pub(super) fn drop_if_not_reading(&mut self, context: &mut Context) {
        if self.output.is_excessive(context) {
            context.outputs.events.push_back(Event::Abort(self.id));
            self.stop_parsing();
            self.disconnect(context);
        }
    }

    fn record_if_slow(&self, entry: &mut Entry, context: &mut Context) {
        let took = context.now.saturating_sub(entry.began);
        if took >= context.config.slow_after
            && !entry.is_held
            && entry.blocking().is_none()
            && let Some(part) = entry.parts.first()
        {
            slowlog::record(self, &part.op, took, context);
        }
    }

    fn record_watches(&mut self, entry: &mut Entry) {
        let Some(extras) = &mut entry.extras else { return };
        if entry.failure.is_some() && !extras.watched.is_empty() {
            // A client that pipelined past the error must not get an unguarded transaction.
            self.transaction.has_lost_watch = true;
        }
        let watches = extras.watched.drain(..).zip(&entry.parts);
        self.transaction
            .watches
            .extend(watches.map(|(key, part)| Watch { key, stamp: part.stamp }));
    }
}

fn take_verdict(entry: &mut Entry) -> Option<Reply> {
    let failure = entry.failure.map(|failure| failure.reply());
    failure.or_else(|| entry.extras.as_mut()?.verdict.take())
}

fn merge(entry: &Entry) -> Reply {
    let replies = entry.parts.iter().map(|part| {
        match Reply::decode(part.reply.as_deref().unwrap_or_default()) {
            Ok(Some((reply, _))) => reply,
            _ => Reply::error("ERR a replica sent a malformed reply"),
        }
    });
    entry.merge.expect("several parts have a merge").merge(replies.collect())
}
