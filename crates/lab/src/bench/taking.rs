//! The ways in which the hot queue's workers can take jobs, and the commands and replies of each.

use bytes::Bytes;
use clap::ValueEnum;
use resp::Reply;

pub(super) const GROUP: &str = "workers";

/// No run lasts this many milliseconds, so a job that is taken twice is always a fault.
const LEASE: &[u8] = b"86400000";

/// Long enough for a worker whose node is well, and short enough to see the jobs of a dead one come back.
const SHORT_LEASE: &[u8] = b"3000";

const BOOKING_HASHES: u64 = 8192;

const FILL_STREAM: &[u8] = b"redis.pcall('XGROUP', 'CREATE', KEYS[1], 'workers', 0, 'MKSTREAM') \
    for _, job in ipairs(ARGV) do redis.call('XADD', KEYS[1], '*', 'job', job) end return #ARGV";

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Taking {
    /// RPUSH and LPOP
    Pop,
    /// XADD and XREADGROUP, and then XACKDEL
    Group,
    /// RPUSH and WB.TAKE, and then WB.DONE
    Lease,
    /// The same with short leases, and WB.DONE in a transaction that books the job
    Booking,
}

/// Where a leased list's jobs wait until they are done.
pub(super) fn leases_of(list: &str) -> String {
    if list.contains('{') { format!("{list}:taken") } else { format!("{{{list}}}:taken") }
}

/// The hash in which a job's bookings are counted. It is in any slot, and so usually in another shard than the list.
pub(super) fn bookings_of(list: &str, job: u64) -> String {
    format!("{{{}}}:{list}:booked", job % BOOKING_HASHES)
}

pub(super) fn all_bookings_of(list: &str) -> impl Iterator<Item = String> {
    (0..BOOKING_HASHES).map(|job| bookings_of(list, job))
}

impl Taking {
    pub(super) fn push<'a>(self, queue: &'a [u8], job: &'a [u8]) -> Vec<&'a [u8]> {
        match self {
            Taking::Group => vec![b"XADD", queue, b"*", b"job", job],
            _ => vec![b"RPUSH", queue, job],
        }
    }

    /// The words that go before the jobs of a backlog.
    pub(super) fn fill(self, queue: &[u8]) -> Vec<&[u8]> {
        match self {
            Taking::Group => vec![b"EVAL", FILL_STREAM, b"1", queue],
            _ => vec![b"RPUSH", queue],
        }
    }

    pub(super) fn take<'a>(
        self,
        [queue, leases]: [&'a [u8]; 2],
        worker: &'a [u8],
    ) -> Vec<&'a [u8]> {
        match self {
            Taking::Pop => vec![b"LPOP", queue],
            Taking::Group => vec![
                b"XREADGROUP",
                b"GROUP",
                GROUP.as_bytes(),
                worker,
                b"COUNT",
                b"1",
                b"STREAMS",
                queue,
                b">",
            ],
            Taking::Lease => vec![b"WB.TAKE", queue, leases, LEASE],
            Taking::Booking => vec![b"WB.TAKE", queue, leases, SHORT_LEASE],
        }
    }

    /// The commands that say that a job is done.
    pub(super) fn finish<'a>(
        self,
        [queue, leases]: [&'a [u8]; 2],
        token: &'a [u8],
        [bookings, job]: [&'a [u8]; 2],
    ) -> Vec<Vec<&'a [u8]>> {
        let done = || vec![b"WB.DONE", leases, token];
        match self {
            Taking::Group => vec![vec![b"XACKDEL", queue, GROUP.as_bytes(), b"IDS", b"1", token]],
            Taking::Booking => {
                vec![vec![b"MULTI"], done(), vec![b"HINCRBY", bookings, job, b"1"], vec![b"EXEC"]]
            }
            _ => vec![done()],
        }
    }

    pub(super) fn is_finished(reply: &Reply) -> bool {
        let Reply::Array(parts) = reply else { return *reply == Reply::OK };
        matches!(parts[..], [Reply::Integer(1)] | [Reply::Simple(_), Reply::Integer(1..)])
    }
}

/// Whether `WB.TAKE` has returned a job that had been taken before.
pub(super) fn is_retaken(reply: &Reply) -> bool {
    let Reply::Array(jobs) = reply else { return false };
    matches!(&jobs[..], [Reply::Array(job)] if matches!(job[..], [_, _, Reply::Integer(2..)]))
}

/// The token and the item in the reply to `XREADGROUP` or `WB.TAKE`, or in an entry of `XRANGE`.
pub(super) fn token_and_item(reply: &Reply) -> Option<(Bytes, &Bytes)> {
    let Reply::Array(parts) = reply else { return None };
    match &parts[..] {
        [Reply::Integer(token), Reply::Bulk(item), _] => Some((token.to_string().into(), item)),
        [Reply::Bulk(token), Reply::Bulk(item), _] => Some((token.clone(), item)),
        [Reply::Bulk(id), Reply::Array(fields)] if let [_, Reply::Bulk(item), ..] = &fields[..] => {
            Some((id.clone(), item))
        }
        [only] | [Reply::Bulk(_), only] => token_and_item(only),
        _ => None,
    }
}
