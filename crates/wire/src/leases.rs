//! The leases that a reply hands out, so that they can be made due if it reaches no worker.

use bytes::Bytes;
use cluster::{Database, ShardId};
use level::Level;
use prost::Message;
use resp::Protocol;

use crate::{Errand, Op, Time, fingerprint, fingerprint_in};

/// The jobs in the reply of one `WB.TAKE`. They have the first so many of [`Level::tokens_from`].
#[derive(Clone, PartialEq, Message)]
pub struct Leases {
    /// The reply's position in its [`crate::Outcomes`].
    #[prost(uint32, tag = "1")]
    pub position: u32,
    /// The qualified key of the stream of taken jobs.
    #[prost(bytes = "bytes", tag = "2")]
    pub key: Bytes,
    #[prost(uint64, tag = "3")]
    pub first_token: u64,
    #[prost(uint32, tag = "4")]
    pub count: u32,
}

impl Leases {
    /// The id of the errands of [`Leases::hand_back`]. Nobody awaits their results, since a lease ends anyway.
    pub const ERRAND_ID: u64 = u64::MAX;

    /// The errands that make the jobs due. One that comes twice or late finds its token stale, and changes nothing.
    pub fn hand_back(&self, shard: ShardId) -> impl Iterator<Item = Errand> {
        let (database, key) = Database::of_qualified(&self.key);
        Level::FOURTH.tokens_from(self.first_token).take(self.count as usize).map(move |token| {
            let args =
                ["wb.defer".into(), self.key.slice_ref(key), token.to_string().into(), "0".into()];
            Errand {
                id: Leases::ERRAND_ID,
                shard: shard.0 as u32,
                keys: vec![fingerprint_in(database, fingerprint(key))],
                op: Op::Command(args.into_iter().collect()).encode_in(database, Protocol::Resp2),
                ..Errand::default()
            }
        })
    }
}

/// Says that a gateway's process has ended, so that it has delivered no outcome with a later time.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Death {
    #[prost(fixed64, tag = "1")]
    pub session: u64,
    /// The cluster's clock was not beyond this time when the process ended.
    #[prost(message, required, tag = "2")]
    pub by: Time,
}
