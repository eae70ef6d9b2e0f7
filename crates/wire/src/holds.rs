//! The steps of a request whose keys are in several shards. docs/internals/transactions.md explains them.
//!
//! All its keys are in database 0, since no other is divided among shards.

use std::time::Duration;

use bytes::Bytes;
use prost::{Enumeration, Message, Oneof};
use resp::{Protocol, Reply};

use crate::intents::{Ask, Discard, Judge, Part, Settle};
use crate::{Malformed, Op, Time};

/// Names one attempt at a request. No two attempts share a name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct AttemptId {
    #[prost(fixed64, tag = "1")]
    pub session: u64,
    #[prost(uint64, tag = "2")]
    pub number: u64,
}

/// Of two rivals, the lesser goes first. All attempts at a request have the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Seniority {
    #[prost(message, required, tag = "1")]
    pub born: Time,
    #[prost(message, required, tag = "2")]
    pub first: AttemptId,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Attempt {
    #[prost(message, required, tag = "1")]
    pub id: AttemptId,
    #[prost(message, required, tag = "2")]
    pub seniority: Seniority,
    /// The slot whose shard decides.
    #[prost(uint32, tag = "3")]
    pub anchor: u32,
    /// That of the next attempt, should this one be turned away.
    #[prost(uint32, tag = "4")]
    pub next_anchor: u32,
    #[prost(uint32, tag = "5")]
    pub notice_ms: u32,
    /// The request has only one slot, and goes this way to share a hold that it has met.
    #[prost(bool, tag = "6")]
    pub is_plain: bool,
    /// The request has no key in the deciding shard, and has taken its anchor over from another.
    #[prost(bool, tag = "7")]
    pub is_borrowed: bool,
}

impl Attempt {
    /// A little more than a commit takes in any region.
    pub fn notice(&self) -> Duration {
        Duration::from_millis(self.notice_ms.into())
    }
}

/// The keys that a shard holds or may be about to, as fingerprints. It has only what has changed since the link's last.
#[derive(Clone, PartialEq, Message)]
pub struct Notices {
    /// Any key of these [families](family_of) may be held at any time. This is always whole.
    #[prost(fixed64, tag = "1")]
    pub families: u64,
    #[prost(fixed32, repeated, tag = "2")]
    pub given: Vec<u32>,
    #[prost(fixed32, repeated, tag = "3")]
    pub ended: Vec<u32>,
    /// In a family of which any [words](word_of) are here, only those have notice. This is always whole.
    #[prost(fixed64, repeated, tag = "4")]
    pub words: Vec<u64>,
}

impl Notices {
    /// A notice that is not given again may be forgotten after this long.
    pub const LIFE: Duration = crate::ERRAND_LIFE;

    /// What stands for a stream whose jobs may be in doubt. It is not held, so the commands for leases need no notice.
    pub fn of_jobs(stream: &[u8]) -> u32 {
        !crate::fingerprint(stream)
    }
}

/// A hash that is the same for all keys that begin with the same word, as `job:17` and `{job:18}:log` do.
#[inline]
pub fn word_of(key: &[u8]) -> u64 {
    let start = key.iter().take(32).skip_while(|it| !it.is_ascii_alphabetic());
    let word = start.take_while(|it| it.is_ascii_alphabetic());
    word.fold(0u64, |hash, &it| (hash ^ u64::from(it)).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// One bit, which stands for a 64th of all [words](word_of).
#[inline]
pub fn family_of(word: u64) -> u64 {
    1 << (word >> 58)
}

/// What a request needs of a key. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Enumeration)]
pub enum Need {
    /// It replaces or removes whatever is there.
    Nothing = 0,
    /// It may replace what is there, or only find that there is something.
    Presence = 1,
    /// It only watches the key.
    Stamp = 2,
    Value = 3,
}

#[derive(Clone, PartialEq, Message)]
pub struct Wanted {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(enumeration = "Need", tag = "2")]
    pub need: i32,
}

/// Asks a shard to hold all these keys, or none. The reply is a [`Loan`], or nil if it is worth asking again.
/// If they have not had notice for long enough, it is the milliseconds that are lacking.
#[derive(Clone, PartialEq, Message)]
pub struct Hold {
    #[prost(message, required, tag = "1")]
    pub attempt: Attempt,
    #[prost(message, repeated, tag = "2")]
    pub keys: Vec<Wanted>,
    /// An encoded [`Op::Transaction`] with the watches on these keys, if there are any.
    #[prost(bytes = "bytes", tag = "3")]
    pub watches: Bytes,
    /// The request may add data.
    #[prost(bool, tag = "4")]
    pub grows: bool,
    /// These are the deciding shard's own keys. It holds none, and only says whether it is the request's turn at them.
    #[prost(bool, tag = "5")]
    pub only_asks: bool,
    /// The request books a job, and its deciding shard keeps to [`Loan::room`]. So a full shard lends its keys all the same.
    #[prost(bool, tag = "6")]
    pub is_measured: bool,
}

/// A place among the decisions of one anchor.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Version {
    #[prost(message, required, tag = "1")]
    pub time: Time,
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

/// How much of a key goes to the deciding shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Enumeration)]
pub enum Form {
    Absent = 0,
    /// All but its contents. Unless it is a plain string, a holder of level 3 packs a [`Stub`] in their place.
    Stub = 1,
    Whole = 2,
    /// It is a collection or too large, and is not held.
    Withheld = 3,
}

/// What a command can learn of a key that it replaces or removes. Each expiry is a last millisecond.
#[derive(Clone, PartialEq, Message)]
pub struct Stub {
    #[prost(uint32, required, tag = "1")]
    pub kind: u32,
    #[prost(uint64, optional, tag = "2")]
    pub expiry: Option<u64>,
    #[prost(uint64, optional, tag = "3")]
    pub first_field_expiry: Option<u64>,
    /// Absent unless all its fields expire.
    #[prost(uint64, optional, tag = "4")]
    pub last_field_expiry: Option<u64>,
    #[prost(bool, tag = "5")]
    pub is_lock: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Guest {
    #[prost(message, required, tag = "1")]
    pub wanted: Wanted,
    #[prost(enumeration = "Form", tag = "2")]
    pub form: i32,
    #[prost(bytes = "bytes", tag = "3")]
    pub packed: Bytes,
    #[prost(uint64, optional, tag = "4")]
    pub expiry: Option<u64>,
    /// It has the effect of every decision up to this one.
    #[prost(message, required, tag = "5")]
    pub version: Version,
    /// See [`Value::shift`].
    #[prost(sint64, tag = "6")]
    pub drift: i64,
    /// It may have a life that is about to end, and that its holder may yet put off.
    #[prost(bool, tag = "7")]
    pub is_unsettled: bool,
    /// The bytes that a stub stands for, if its hold [is measured](Hold::is_measured).
    #[prost(uint64, tag = "8")]
    pub weight: u64,
}

/// The keys that one shard holds for an attempt.
#[derive(Clone, PartialEq, Message)]
pub struct Loan {
    #[prost(message, required, tag = "1")]
    pub since: Time,
    /// The milliseconds by which its age, and so each expiry, is behind order time.
    #[prost(sint64, tag = "2")]
    pub written_off: i64,
    #[prost(message, repeated, tag = "3")]
    pub guests: Vec<Guest>,
    /// Whether a watched key has changed. Absent if the shard cannot tell.
    #[prost(bool, optional, tag = "4")]
    pub has_changed: Option<bool>,
    /// `written_off` has every leap of order time up to here.
    #[prost(message, required, tag = "5")]
    pub timed: Time,
    /// If the shard is full, the bytes that the request may add to these keys.
    #[prost(uint64, optional, tag = "6")]
    pub room: Option<u64>,
    /// Who sends these keys' notifications. Present from level 4 on, while those are turned on.
    #[prost(message, optional, tag = "17")]
    pub roster: Option<crate::Roster>,
}

/// The terms on which the deciding shard runs a request.
#[derive(Clone, PartialEq, Message)]
pub struct Terms {
    #[prost(message, required, tag = "1")]
    pub attempt: Attempt,
    #[prost(message, repeated, tag = "2")]
    pub loans: Vec<Loan>,
}

pub const CANNOT_SPAN: Malformed = Malformed::Content("a request that cannot span shards");

/// Its reply is the request's, with a [`Verdict::trailer`]. From level 3 on, the request may be an [`Op::Uploaded`].
#[derive(Clone, Debug, PartialEq)]
pub struct Decide {
    pub terms: Terms,
    pub request: Op,
    pub encoded_request: Bytes,
}

/// What a decision has made of a held key.
#[derive(Clone, PartialEq, Message)]
pub struct Value {
    /// Empty if the key is gone.
    #[prost(bytes = "bytes", tag = "1")]
    pub packed: Bytes,
    /// Added to its expiries, this gives them as the holder counted when the key was first held. Moves and
    /// restores have added the key's *drift* since.
    #[prost(sint64, tag = "2")]
    pub shift: i64,
    /// It has the life that it came with, which its holder may have made longer meanwhile.
    #[prost(bool, tag = "3")]
    pub keeps_life: bool,
    #[prost(message, required, tag = "4")]
    pub version: Version,
    /// The holder need not announce an end of the old value, since that was replaced in time or its end has been announced.
    #[prost(bool, tag = "5")]
    pub settles_end: bool,
    /// The expiry that is packed, if a [part](crate::intents) has counted that from its own time. It may yet be put off.
    #[prost(uint64, optional, tag = "6")]
    pub given_life: Option<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Fate {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    /// Absent if the key is unchanged.
    #[prost(message, optional, tag = "2")]
    pub value: Option<Value>,
}

/// How an attempt has ended for some of its keys.
#[derive(Clone, PartialEq, Message)]
pub struct Verdict {
    #[prost(message, required, tag = "1")]
    pub id: AttemptId,
    #[prost(uint32, tag = "2")]
    pub anchor: u32,
    /// The order time at which this was so. It is zero if the attempt's own gateway has given it up.
    #[prost(message, required, tag = "3")]
    pub as_of: Time,
    #[prost(message, repeated, tag = "4")]
    pub keys: Vec<Fate>,
}

impl Verdict {
    /// What follows the request's own reply in that of a [`Decide`].
    pub fn trailer(&self) -> Vec<u8> {
        let mut trailer = self.encode_to_vec();
        trailer.extend((trailer.len() as u32).to_le_bytes());
        trailer
    }

    pub fn split_off_trailer(reply: &mut Bytes) -> Option<Verdict> {
        let (rest, length) = reply.split_last_chunk()?;
        let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
        let verdict = Verdict::decode(reply.slice(start..rest.len())).ok()?;
        reply.truncate(start);
        Some(verdict)
    }
}

/// The holders have stored all that these attempts changed.
#[derive(Clone, PartialEq, Message)]
pub struct Forget {
    #[prost(uint32, tag = "1")]
    pub anchor: u32,
    /// The time of the earliest of their releases.
    #[prost(message, required, tag = "2")]
    pub as_of: Time,
    #[prost(message, repeated, tag = "3")]
    pub ids: Vec<AttemptId>,
}

#[derive(Clone, PartialEq, Message)]
pub struct Known {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(message, required, tag = "2")]
    pub version: Version,
}

/// Asks what held keys had become by `time`. The reply is a [`Verdict`] of those with later versions.
#[derive(Clone, PartialEq, Message)]
pub struct Peek {
    #[prost(uint32, tag = "1")]
    pub anchor: u32,
    #[prost(message, required, tag = "2")]
    pub time: Time,
    #[prost(message, repeated, tag = "3")]
    pub keys: Vec<Known>,
    /// Present for a stale read. The verdict may then be as of any time from this one on.
    #[prost(message, optional, tag = "4")]
    pub stale_floor: Option<Time>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Step {
    #[prost(message, tag = "1")]
    Hold(Hold),
    /// The reply is nil, and nothing is done, unless the shard has all the keys.
    #[prost(message, tag = "2")]
    Release(Verdict),
    #[prost(message, tag = "3")]
    Forget(Forget),
    /// A read.
    #[prost(message, tag = "4")]
    Peek(Peek),
    /// A read about an attempt that can no longer be decided. The reply is the same verdict, with any values.
    #[prost(message, tag = "5")]
    Inquire(Verdict),
    /// Keeps new holds away for a flush that has waited since this time. It is put off until there are none.
    #[prost(message, tag = "6")]
    Bar(Time),
    #[prost(message, tag = "7")]
    Part(Part),
    #[prost(message, tag = "8")]
    Settle(Settle),
    #[prost(message, tag = "9")]
    Discard(Discard),
    #[prost(message, tag = "10")]
    Ask(Ask),
    #[prost(message, tag = "11")]
    Judge(Judge),
}

#[derive(Message)]
struct StepFrame {
    #[prost(oneof = "Step", tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11")]
    step: Option<Step>,
}

impl Step {
    pub(crate) fn decode(bytes: Bytes) -> Result<Step, Malformed> {
        let step = StepFrame::decode(bytes)?.step.filter(Step::is_sound);
        step.ok_or(Malformed::Content("an unknown step of a request across shards"))
    }

    fn is_sound(&self) -> bool {
        match self {
            Step::Part(it) => it.is_sound(),
            Step::Settle(it) => it.rulings.iter().all(|it| it.part.is_sound()),
            Step::Discard(Discard { parts, .. }) | Step::Ask(Ask { parts }) => {
                parts.iter().all(|it| it.is_sound())
            }
            Step::Judge(it) => it.cases.iter().all(|it| it.is_sound()),
            _ => is_slot(self.anchor()),
        }
    }

    pub fn anchor(&self) -> u32 {
        match self {
            Step::Hold(it) => it.attempt.anchor,
            Step::Release(it) | Step::Inquire(it) => it.anchor,
            Step::Forget(it) => it.anchor,
            Step::Peek(it) => it.anchor,
            Step::Part(it) => it.home().into(),
            Step::Bar(_) | Step::Settle(_) | Step::Discard(_) | Step::Ask(_) | Step::Judge(_) => 0,
        }
    }

    /// The slot by which it is routed, unless it goes to the shard of its keys.
    pub fn slot(&self) -> Option<u16> {
        matches!(self, Step::Forget(_) | Step::Peek(_) | Step::Inquire(_) | Step::Part(_))
            .then(|| self.anchor() as u16)
    }

    pub fn into_op(self) -> Bytes {
        Op::Across(Box::new(self)).encode(Protocol::Resp2)
    }
}

pub(crate) fn is_slot(anchor: u32) -> bool {
    (anchor as usize) < cluster::SLOTS
}

/// The anchor that a shard has named in turning an op away. Below level 3 it says nothing, and all rivals meet at slot 0.
pub fn anchor_in_deferral(reply: &[u8]) -> Option<u16> {
    match Reply::decode(reply) {
        _ if reply.is_empty() => Some(0),
        Ok(Some((Reply::Integer(it), _))) => {
            u16::try_from(it).ok().filter(|&it| is_slot(it.into()))
        }
        _ => None,
    }
}

pub fn to_reply(message: &impl Message) -> Reply {
    Reply::Bulk(message.encode_to_vec().into())
}

/// The inverse of [`to_reply`], once that is encoded.
pub fn from_reply<M: Message + Default>(reply: &[u8]) -> Option<M> {
    let Reply::Bulk(bytes) = Reply::decode(reply).ok()??.0 else { return None };
    M::decode(bytes).ok()
}
