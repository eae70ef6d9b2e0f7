//! What waits for a subscriber, and the memory that it takes on the whole node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cluster::ShardId;
use keyspace::Topic;
use resp::Reply;
use wire::{Publication, Time};

use super::census::Version;
use super::feed::Popped;
use super::offers::Sender;

/// Roughly the memory of a message or an answer beside its bytes, and of one place in an inbox.
const OVERHEAD_BYTES: usize = 256;
const PLACE_BYTES: usize = 2 * size_of::<Notice>();

/// Roughly what RESP adds to a message.
const FRAMING_BYTES: usize = 32;

/// Numbers bundles and answers in the order in which this node made them.
pub type Serial = u64;

/// Has a bit for each message of a bundle.
pub type Mask = u64;

/// Messages that were released together, in order. All their receivers share one.
pub struct Bundle {
    pub serial: Serial,
    pub messages: Vec<Message>,
}

/// The messages of a bundle that are for one subscriber.
#[derive(Clone, Copy)]
pub struct Part {
    /// It has subscribed to their channels.
    pub by_name: Mask,
    /// Each is delivered once for every one of its patterns that fits, if any does.
    pub by_pattern: Mask,
}

/// Where a message was published, and its place in the order.
#[derive(Clone, Copy, Default)]
pub struct Origin {
    pub shard: ShardId,
    pub time: Time,
    pub rank: u64,
    /// It is a late notification, and a later one of its key may have been released.
    pub is_overtaken: bool,
    pub sender: Sender,
}

pub struct Message {
    pub origin: Origin,
    pub is_sharded: bool,
    pub channel: Bytes,
    pub payload: Bytes,
}

/// The reply to a subscriber's command, or to one name in it.
pub struct Answer {
    pub serial: Serial,
    pub content: Content,
    pub effect: Option<Effect>,
    pub counted: Counted,
    /// The place of its effect in the order, once it has one.
    pub time: Time,
}

pub enum Content {
    /// RESP3 sends it as a push.
    Confirmation(Reply),
    /// An ordinary reply that had to wait for earlier confirmations.
    Reply(Reply),
}

pub enum Effect {
    Join(Topic),
    Leave(Topic),
}

/// What an answer waits for: that the shards count its subscription, or else a deadline.
#[derive(Clone, Copy)]
pub struct Counted {
    pub version: Version,
    pub or_at: Duration,
}

pub enum Notice {
    Messages(Arc<Bundle>, Part),
    Answer(Box<Answer>),
}

/// Something for a connection's output.
pub enum Delivery<'a> {
    Message { words: &'a [&'a [u8]], payload: &'a Bytes, origin: Origin },
    Confirmation(&'a Reply),
    Reply(&'a Reply),
}

impl Bundle {
    fn memory(&self) -> usize {
        self.messages.iter().map(|message| OVERHEAD_BYTES + message.bytes()).sum()
    }

    fn bytes_in(&self, mask: Mask) -> usize {
        let messages = self.messages.iter().enumerate();
        messages.filter(|(index, _)| mask >> index & 1 == 1).map(|(_, it)| it.bytes()).sum()
    }
}

impl Message {
    pub fn new(Popped { shard, message, is_overtaken }: Popped, sender: Sender) -> Message {
        let Publication { time, rank, is_sharded, channel, payload, .. } = message;
        Message {
            origin: Origin { shard, time, rank, is_overtaken, sender },
            is_sharded,
            channel,
            payload,
        }
    }

    pub fn bytes(&self) -> usize {
        FRAMING_BYTES + self.channel.len() + self.payload.len()
    }

    /// Passes it to `write`, as it is sent for this pattern or for none. Returns its size.
    pub fn deliver(&self, pattern: Option<&[u8]>, write: &mut impl FnMut(Delivery)) -> usize {
        let words: &[&[u8]] = match pattern {
            Some(pattern) => &[b"pmessage", pattern, &self.channel],
            None if self.is_sharded => &[b"smessage", &self.channel],
            None => &[b"message", &self.channel],
        };
        write(Delivery::Message { words, payload: &self.payload, origin: self.origin });
        self.bytes() + pattern.map_or(0, <[u8]>::len)
    }
}

impl Answer {
    pub fn bytes(&self) -> usize {
        let (Content::Confirmation(reply) | Content::Reply(reply)) = &self.content;
        reply.weight()
    }
}

impl Notice {
    pub fn serial(&self) -> Serial {
        match self {
            Notice::Messages(bundle, _) => bundle.serial,
            Notice::Answer(answer) => answer.serial,
        }
    }

    /// Roughly how much output it makes.
    pub fn bytes(&self) -> usize {
        match self {
            Notice::Messages(bundle, part) => {
                bundle.bytes_in(part.by_name) + bundle.bytes_in(part.by_pattern)
            }
            Notice::Answer(answer) => answer.bytes(),
        }
    }
}

/// Counts the memory of all notices, in which a bundle is counted once however many wait for it.
/// Whatever is made here must be given back here.
#[derive(Default)]
pub struct Pool {
    bytes: usize,
    last_serial: Serial,
}

impl Pool {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bundle(&mut self, messages: &[Message]) -> Arc<Bundle> {
        let messages = messages.iter().map(|message @ Message { channel, payload, .. }| {
            // Copied, or a short message would keep a poll's whole answer in memory.
            let [channel, payload] = [channel, payload].map(|it| Bytes::copy_from_slice(it));
            Message { channel, payload, ..*message }
        });
        let bundle = Bundle { serial: self.next_serial(), messages: messages.collect() };
        self.bytes += PLACE_BYTES + bundle.memory();
        Arc::new(bundle)
    }

    pub fn share(&mut self, bundle: &Arc<Bundle>) -> Arc<Bundle> {
        self.bytes += PLACE_BYTES;
        bundle.clone()
    }

    pub fn answer(&mut self, content: Content, effect: Option<Effect>, counted: Counted) -> Answer {
        let answer =
            Answer { serial: self.next_serial(), content, effect, counted, time: Time::ZERO };
        self.bytes += OVERHEAD_BYTES + answer.bytes();
        answer
    }

    pub fn free(&mut self, notice: Notice) {
        match notice {
            Notice::Messages(bundle, _) => self.free_bundle(bundle),
            Notice::Answer(answer) => _ = self.free_answer(*answer),
        }
    }

    pub fn free_bundle(&mut self, bundle: Arc<Bundle>) {
        self.bytes -= PLACE_BYTES + Arc::into_inner(bundle).map_or(0, |last| last.memory());
    }

    pub fn free_answer(&mut self, answer: Answer) -> Option<Effect> {
        self.bytes -= OVERHEAD_BYTES + answer.bytes();
        answer.effect
    }

    fn next_serial(&mut self) -> Serial {
        self.last_serial += 1;
        self.last_serial
    }
}
