//! One subscriber's notices, which become output only as fast as its socket takes that.
//!
//! Patterns are matched here, a little in each turn. So costly patterns delay only their own
//! connection's messages, and a message that fits many patterns takes the memory of one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyspace::{Matching, Topic, TopicKind};
use wire::Time;

use super::census::Version;
use super::notice::{
    Answer, Bundle, Content, Counted, Delivery, Effect, Message, Notice, Pool, Serial,
};

/// A published message of this size is not copied, since every subscriber would have a copy.
pub const SHARED_BYTES_MIN: usize = 32 << 10;

/// A connection is handed notices until they make this much output. A payload that the output
/// shares is thus always the last of its batch.
const BATCH_BYTES: usize = SHARED_BYTES_MIN;

/// The work of trying a pattern, beside its steps. Work is in estimated nanoseconds.
const PATTERN_WORK: usize = 50;

/// Why an inbox has stopped handing out notices.
pub enum Pause {
    Empty,
    /// The socket must take this batch first.
    BatchIsFull,
    OutOfWork,
    Uncounted(Counted),
}

/// What an inbox may do in one call.
pub struct Allowance {
    pub now: Duration,
    /// The shards count all subscriptions up to this version.
    pub counted: Version,
    pub work: usize,
}

/// The patterns that are in effect for the first notice.
#[derive(Default)]
struct Patterns {
    /// With the times at which they began.
    all: BTreeMap<Bytes, Time>,
    /// If a message has been tried on only some: the pattern to go on with.
    resume_at: Option<(Bytes, Matching)>,
}

#[derive(Default)]
pub struct Inbox {
    notices: VecDeque<Notice>,
    bytes: usize,
    patterns: Patterns,
    /// The last bundle that was handed out, with which the connection's output may share a payload.
    writing: Option<Arc<Bundle>>,
    answers: usize,
}

impl Inbox {
    /// It has nothing to hand out, and the output shares nothing with it.
    pub fn is_empty(&self) -> bool {
        self.notices.is_empty() && self.writing.is_none()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn answers(&self) -> usize {
        self.answers
    }

    pub fn oldest(&self) -> Option<Serial> {
        self.writing.as_ref().map(|it| it.serial).or(self.notices.front().map(Notice::serial))
    }

    /// Returns whether it is the only one that waits.
    pub fn push(&mut self, notice: Notice) -> bool {
        self.bytes += notice.bytes();
        self.answers += usize::from(matches!(notice, Notice::Answer(_)));
        self.notices.push_back(notice);
        self.notices.len() == 1
    }

    /// Passes the next batch to `write`. The socket must have taken the last.
    pub fn take_batch(
        &mut self,
        allowance: &mut Allowance,
        pool: &mut Pool,
        write: &mut impl FnMut(Delivery),
    ) -> Pause {
        self.writing.take().into_iter().for_each(|bundle| pool.free_bundle(bundle));
        // The pool counts the queue's memory by its length.
        self.notices.shrink_to((4 * self.notices.len()).max(8));
        let mut room = BATCH_BYTES;
        while room > 0 {
            let (bundle, part) = match self.notices.front_mut() {
                None => {
                    self.notices.shrink_to(8);
                    return Pause::Empty;
                }
                Some(Notice::Messages(bundle, part)) => (bundle, part),
                Some(Notice::Answer(answer)) => {
                    let counted = answer.counted;
                    if counted.version > allowance.counted && allowance.now < counted.or_at {
                        return Pause::Uncounted(counted);
                    }
                    room = room.saturating_sub(answer.bytes());
                    deliver_answer(answer, &mut self.patterns.all, write);
                    (self.answers, self.bytes) = (self.answers - 1, self.bytes - answer.bytes());
                    pool.free(self.notices.pop_front().expect("it was just delivered"));
                    continue;
                }
            };
            let index = (part.by_name | part.by_pattern).trailing_zeros();
            let (message, bit) = (&bundle.messages[index as usize], 1 << index);
            if part.by_name & bit != 0 {
                room = room.saturating_sub(message.deliver(None, write));
                part.by_name &= !bit;
            } else if let Some(pause) = self.patterns.try_all(message, allowance, &mut room, write)
            {
                return pause;
            } else {
                part.by_pattern &= !bit;
            }
            self.bytes -= message.bytes();
            if part.by_name | part.by_pattern == 0 {
                self.writing = (room == 0).then(|| pool.share(bundle));
                pool.free(self.notices.pop_front().expect("it was just delivered"));
            }
        }
        Pause::BatchIsFull
    }

    pub fn free(self, pool: &mut Pool) {
        self.writing.into_iter().for_each(|bundle| pool.free_bundle(bundle));
        self.notices.into_iter().for_each(|notice| pool.free(notice));
    }
}

impl Patterns {
    /// Delivers the message for each pattern that fits. Returns a pause unless all have been tried.
    fn try_all(
        &mut self,
        message: &Message,
        allowance: &mut Allowance,
        room: &mut usize,
        write: &mut impl FnMut(Delivery),
    ) -> Option<Pause> {
        let (first, mut matching) = self.resume_at.take().unwrap_or_default();
        let work = &mut allowance.work;
        for (pattern, &since) in self.all.range(first..) {
            let fits = (*room > 0 && *work > 0).then(|| {
                *work = work.saturating_sub(PATTERN_WORK);
                matching.resume(
                    pattern,
                    &message.channel,
                    level::Level::OF_THIS_BUILD.prices(),
                    |step| {
                        *work = work.saturating_sub(step);
                        *work > 0
                    },
                )
            });
            let Some(Some(fits)) = fits else {
                self.resume_at = Some((pattern.clone(), matching));
                return Some(if *room == 0 { Pause::BatchIsFull } else { Pause::OutOfWork });
            };
            if fits && since < message.origin.time {
                *room = room.saturating_sub(message.deliver(Some(pattern), write));
            }
            matching = Matching::default();
        }
        None
    }
}

fn deliver_answer(
    answer: &Answer,
    patterns: &mut BTreeMap<Bytes, Time>,
    write: &mut impl FnMut(Delivery),
) {
    match &answer.effect {
        Some(Effect::Join(Topic { kind: TopicKind::Pattern, name })) => {
            patterns.insert(name.clone(), answer.time);
        }
        Some(Effect::Leave(Topic { kind: TopicKind::Pattern, name })) => _ = patterns.remove(name),
        _ => {}
    }
    write(match &answer.content {
        Content::Confirmation(array) => Delivery::Confirmation(array),
        Content::Reply(reply) => Delivery::Reply(reply),
    });
}
