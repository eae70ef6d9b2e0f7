//! What reads and ops cost, and who pays for them.
//!
//! *Work* is an estimate of the nanoseconds for which something occupies one replica. A replica tells it with every
//! reply, and the gateway adds it up by user, command and key. None of this is a part of the replicated state.

use std::time::Duration;

use prost::Message;

/// What an op takes beside what its meter counts. No read or op costs less.
pub const LEAST_WORK: u32 = 600;

/// What it takes to log one byte of an op, and to send it to the peers or receive it.
const WORK_PER_BYTE: usize = 4;

/// A user may be this far ahead of its share, so that its commands need not go one by one.
pub const CREDIT: Duration = Duration::from_millis(100);

/// No user has to wait for longer than this, whatever it has caused.
pub const DEBT_MAX: Duration = Duration::from_secs(60);

/// The work of an op of this size, whose meter has counted so much.
#[inline]
pub fn work_of_op(metered: usize, op_bytes: usize) -> u32 {
    saturated(metered + LEAST_WORK as usize + WORK_PER_BYTE * op_bytes)
}

#[inline]
pub fn saturated(work: impl TryInto<u32>) -> u32 {
    work.try_into().unwrap_or(u32::MAX)
}

/// A user that has a share of work. The share travels with its requests, so a replica needs no settings, and a user
/// whose share is changed begins with no debt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Message)]
pub struct Payer {
    #[prost(fixed64, tag = "1")]
    hash_of_name: u64,
    #[prost(uint32, tag = "2")]
    millionths: u32,
}

impl Payer {
    pub fn of(user: &cluster::User) -> Option<Payer> {
        let millionths = user.work_share?.millionths();
        Some(Payer { hash_of_name: xxhash_rust::xxh3::xxh3_64(user.name.as_bytes()), millionths })
    }

    /// How long it takes the user to earn this much work.
    pub fn time_to_pay(self, work: u64) -> Duration {
        let nanos = work.saturating_mul(1_000_000) / u64::from(self.millionths.max(1));
        Duration::from_nanos(nanos).min(DEBT_MAX)
    }
}

/// Consecutive ops of a batch that have one payer.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct PaidOps {
    #[prost(uint32, tag = "1")]
    pub index: u32,
    #[prost(uint32, tag = "2")]
    pub count: u32,
    #[prost(message, required, tag = "3")]
    pub payer: Payer,
}

/// Tells a gateway that a user has had more than its share of the shard, through all gateways together.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Debt {
    #[prost(message, required, tag = "1")]
    pub payer: Payer,
    /// How long it will take to pay, in microseconds.
    #[prost(uint32, tag = "2")]
    pub micros: u32,
    /// The gateway should use only one of so many equal parts of the share, since others use the rest.
    #[prost(uint32, tag = "3")]
    pub parts: u32,
}
