//! Consecutive segments of the log, as one object.

use std::sync::Arc;

use bytes::Bytes;
use cluster::{ScriptCall, ShardId};
use order::Time;
use prost::Message;
use replica::Claims;
use replica::tape::{Entry, Segment};

use crate::name::Name;
use crate::{Error, Result, Span, seal};

/// The fields are those of a [`Segment`].
#[derive(Message)]
pub struct Log {
    #[prost(uint32, tag = "1")]
    pub level: u32,
    #[prost(uint64, tag = "2")]
    pub count: u64,
    #[prost(message, required, tag = "3")]
    claims: Claims,
    #[prost(message, repeated, tag = "4")]
    stops: Vec<Stop>,
    #[prost(bytes = "bytes", tag = "5")]
    entries: Bytes,
}

#[derive(Message)]
struct Stop {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(fixed64, tag = "2")]
    nanos: u64,
}

pub fn seal(shard: ShardId, segments: &[Arc<Segment>]) -> (Span, Bytes) {
    let (first, last) = (&segments[0], &segments[segments.len() - 1]);
    let log = Log {
        level: last.level.0,
        count: first.count,
        claims: first.claims.clone(),
        stops: first.stops.iter().map(|it| Stop { number: it.number, nanos: it.nanos }).collect(),
        entries: Vec::from_iter(segments.iter().map(|it| &it.entries[..])).concat().into(),
    };
    let span = Span { to: last.through, ..Span::of(first) };
    (span, seal::seal(&span.log(shard), &log))
}

impl Log {
    pub fn stops(&self) -> Vec<ScriptCall> {
        self.stops.iter().map(|&Stop { number, nanos }| ScriptCall { number, nanos }).collect()
    }

    /// Each is a copy, so that what the state keeps of one does not keep the whole object in memory.
    pub fn entries(&self, name: &Name) -> impl Iterator<Item = Result<Entry>> {
        let mut rest = &self.entries[..];
        std::iter::from_fn(move || {
            let entry = (!rest.is_empty()).then(|| Entry::decode_length_delimited(&mut rest))?;
            Some(entry.map_err(|why| Error::damaged(name, why)))
        })
    }

    /// Whether its first entry is not later than `time`. Damage counts as such an entry, and so comes to light.
    pub fn has_entry_by(&self, name: &Name, time: Time) -> bool {
        self.entries(name).next().is_some_and(|it| it.map_or(true, |it| it.time <= time))
    }

    /// What the shard claimed at a time that this object covers.
    pub fn claims_at(&self, name: &Name, time: Time) -> Result<Claims> {
        let mut claims = self.claims.clone();
        for entry in self.entries(name) {
            let entry = entry?;
            if entry.time > time {
                break;
            }
            claims.as_of = entry.time.max(claims.as_of.next());
            claims = entry.claims.unwrap_or(claims);
        }
        Ok(claims)
    }
}
