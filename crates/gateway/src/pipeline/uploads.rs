//! Sends a large write's op in fragments, so that other clients' writes go between them.
//!
//! The fragments change no key and need no place in the connection's order. The write itself is a
//! small reference to them, which follows the last one without waiting for its commit. If any was
//! lost, the reference comes back void, and the write is sent again like any other.
//!
//! An upload that fails leaves a [`Remnant`], from which the same write goes on if it comes again.

use std::time::Duration;

use bytes::Bytes;
use cluster::ShardId;
use resp::{Protocol, Reply};
use wire::{Fragment, Op, UploadId};

use super::Pipeline;
use super::command::Deadline;
use super::dispatch::Wait;
use crate::shards::{Applicant, Order, Purpose, Remnant, ShardResult, Shards, Ticket, View};

/// How far the connection's next command has been uploaded. The shard checks all of this itself.
pub struct Upload {
    number: u64,
    shard: ShardId,
    since: Duration,
    sent_bytes: usize,
    /// What the shard last said that it has.
    held_bytes: usize,
    in_flight: usize,
    /// A fragment was not kept, so neither will those behind it be.
    has_gap: bool,
}

impl Pipeline {
    /// Succeeds once all of the next command, which is large, has been sent.
    pub(super) fn await_upload(
        &mut self,
        now: Duration,
        shard: ShardId,
        shards: &mut View,
    ) -> Result<(), Wait> {
        let number = self.queue.cursor();
        let known = self.upload.take().filter(|it| (it.number, it.shard) == (number, shard));
        let mut upload = known.unwrap_or_else(|| self.begin_upload(now, shard, shards));
        let sent = self.review_upload(now, &mut upload, shards);
        self.upload = Some(upload);
        sent
    }

    /// As [`Pipeline::await_upload`], but succeeds only once the shard has it all. Returns the op that names it.
    pub(super) fn await_whole_upload(
        &mut self,
        now: Duration,
        shard: ShardId,
        shards: &mut View,
    ) -> Result<Bytes, Wait> {
        self.await_upload(now, shard, shards)?;
        let is_whole = self.upload.as_ref().is_some_and(|it| it.in_flight == 0);
        if is_whole { Ok(self.finish_upload()) } else { Err(Wait::Results) }
    }

    fn begin_upload(&mut self, now: Duration, shard: ShardId, shards: &mut View) -> Box<Upload> {
        let (head, number) = (self.queue.head(), self.queue.cursor());
        self.resumed = self.resumed.split_off(&head);
        let op = self.queue.at(number).plan().work.op(0);
        let remnant = op.and_then(|op| shards.remnants().find(shard, op));
        let sent_bytes = remnant.map_or(0, |remnant| {
            self.resumed.insert(number, remnant.id);
            // The last fragment goes again, and its outcome says what the shard really has.
            (remnant.sent_bytes - 1) / self.sizes.fragment_bytes * self.sizes.fragment_bytes
        });
        if let Some(op) = remnant.map(|it| it.op.clone()) {
            shards.order(Order::TakeRemnant(shard, op));
        }
        let (held_bytes, in_flight, has_gap) = (0, 0, false);
        Box::new(Upload { number, shard, since: now, sent_bytes, held_bytes, in_flight, has_gap })
    }

    /// The command's op has been replaced, so what has been sent is no part of it.
    pub(super) fn forget_upload(&mut self, number: u64) {
        self.resumed.remove(&number);
        self.upload.take_if(|it| it.number == number);
    }

    /// The same, and the shard must not join the new op's fragments to the old one's.
    pub(super) fn rename_upload(&mut self, number: u64, shards: &mut View) {
        self.forget_upload(number);
        if self.queue.at(number).is_large() {
            let id = UploadId { client: self.client, command: !shards.next_attempt().number };
            self.resumed.insert(number, id);
        }
    }

    /// The command is failing. If it was being uploaded, a retry may go on from here.
    pub(super) fn leave_upload(&mut self, now: Duration, number: u64, shards: &mut View) {
        if let Some(upload) = self.upload.take_if(|it| it.number == number)
            && let Upload { shard, sent_bytes, .. } = *upload
            && sent_bytes > 0
            && let Some(op) = self.queue.at(number).plan().work.op(0).cloned()
        {
            let id = self.upload_id(number);
            shards.order(Order::KeepRemnant(Remnant { shard, op, id, sent_bytes }, now));
        }
    }

    /// After [`Wait::Upload`]: what the shard must admit, before [`Pipeline::take_fragment`].
    pub fn applicant(&self, now: Duration) -> (ShardId, Applicant) {
        let upload = self.upload.as_ref().expect("it waits to upload");
        (upload.shard, self.applicant_for(now, upload))
    }

    pub fn take_fragment(&mut self) -> (Ticket, Bytes) {
        let upload = self.upload.as_mut().expect("it waits to upload");
        let (number, index) = (upload.number, upload.sent_bytes / self.sizes.fragment_bytes);
        upload.sent_bytes = (index + 1) * self.sizes.fragment_bytes;
        upload.in_flight += 1;
        let op = self.fragment(number, index).expect("the command is unsent");
        (self.ticket(number, Purpose::Fragment(index as u32)), op)
    }

    fn applicant_for(&self, now: Duration, upload: &Upload) -> Applicant {
        let command = self.queue.at(upload.number);
        let total = command.plan().work.op(0).map_or(0, Bytes::len);
        let time_left = self.leave_by(command).map_or(Duration::MAX, |it| it.saturating_sub(now));
        let unsent_bytes = total.saturating_sub(upload.sent_bytes);
        let fragment_bytes = unsent_bytes.min(self.sizes.fragment_bytes);
        let (client, since) = (self.client, upload.since);
        Applicant { client, since, fragment_bytes, unsent_bytes, time_left }
    }

    fn review_upload(
        &self,
        now: Duration,
        upload: &mut Upload,
        shards: &Shards,
    ) -> Result<(), Wait> {
        let shard = upload.shard;
        if upload.has_gap && upload.in_flight > 0 {
            return Err(Wait::Results);
        } else if std::mem::take(&mut upload.has_gap) {
            upload.sent_bytes = upload.held_bytes;
        }
        let Applicant { unsent_bytes, time_left, .. } = self.applicant_for(now, upload);
        if unsent_bytes > 0 {
            let is_ready = shards.get(shard).is_ready();
            return Err(if is_ready { Wait::Upload(now) } else { Wait::Shard(shard) });
        }
        // Behind late fragments the reference might end as `UNKNOWN`. A refusal is certain, and
        // its retry has nothing left to upload.
        if upload.in_flight > 0 && time_left < shards.get(shard).upload_lag(now) * 3 / 2 {
            return Err(Wait::Results);
        }
        Ok(())
    }

    /// The op for one fragment of a command, unless the command has been answered.
    pub(super) fn fragment(&self, number: u64, index: usize) -> Option<Bytes> {
        let command = self.queue.get(number).filter(|it| !it.is_answered() && it.is_large())?;
        let offset = index * self.sizes.fragment_bytes;
        let whole = command.plan().work.op(0).filter(|op| offset < op.len())?;
        let fragment = Fragment {
            id: self.upload_id(number),
            total: whole.len() as u64,
            offset: offset as u64,
            bytes: whole.slice(offset..whole.len().min(offset + self.sizes.fragment_bytes)),
        };
        Some(Op::Fragment(Box::new(fragment)).encode(Protocol::Resp2))
    }

    pub(super) fn take_fragment_result(
        &mut self,
        now: Duration,
        number: u64,
        index: usize,
        result: ShardResult,
    ) {
        let Some(upload) = self.upload.as_mut().filter(|it| it.number == number) else {
            return;
        };
        let offset = index * self.sizes.fragment_bytes;
        if let ShardResult::Answered(answer) = result {
            upload.held_bytes = match Reply::decode(&answer.reply) {
                Ok(Some((Reply::Integer(held), _))) => usize::try_from(held).unwrap_or(0),
                _ => offset + self.sizes.fragment_bytes,
            };
        }
        upload.has_gap |= upload.held_bytes <= offset;
        upload.sent_bytes = upload.sent_bytes.max(upload.held_bytes);
        // The result may be of an earlier upload of the command, to the slot's former owner.
        upload.in_flight = upload.in_flight.saturating_sub(1);
        // A large transaction also takes long to run, so its time counts from its last fragment's commit. An
        // upload that begins late earns no time, or one that is put off again and again would never end.
        let earns_time = |command: &super::Command| {
            command.plan().work.op(0).is_some_and(|op| Op::is_large_transaction(op))
                && Deadline::At(upload.since) < command.own_deadline()
        };
        if !upload.has_gap && self.queue.get(number).is_some_and(earns_time) {
            self.extension.note_reply(now);
        }
    }

    /// The op that runs the next command, all of whose fragments have been sent.
    pub(super) fn finish_upload(&mut self) -> Bytes {
        let Upload { number, .. } = *self.upload.take().expect("it has just been sent");
        self.reference(number)
    }

    pub(super) fn reference(&self, number: u64) -> Bytes {
        Op::Uploaded(self.upload_id(number)).encode(Protocol::Resp2)
    }

    fn upload_id(&self, number: u64) -> UploadId {
        let own = UploadId { client: self.client, command: number };
        self.resumed.get(&number).copied().unwrap_or(own)
    }
}
