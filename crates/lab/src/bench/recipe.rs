//! The forms of the whole job: how it is enqueued, claimed and booked, and the replies of each.

use bytes::Bytes;
use clap::{Args, ValueEnum, value_parser};
use resp::Reply;

use super::taking::{GROUP, token_and_item};

/// The README's worker has these.
const LEASE_MS: &str = "30000";
const BLOCK_MS: &str = "2000";

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Enqueue {
    /// The HSET and the push, sent together
    Pipeline,
    /// Both in one transaction
    Multi,
}

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Claim {
    /// WB.TAKE, and WB.DONE in the booking
    Lease,
    /// BLMOVE to the worker's own list, and LREM in the booking. Redis has this too
    Move,
    /// XREADGROUP, and XACK and XDEL in the booking. Redis has this too
    Group,
}

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "The whole job")]
pub struct Recipe {
    /// How a producer saves a job's hash and queues its id
    #[arg(long, value_enum, default_value = "pipeline")]
    pub enqueue: Enqueue,
    /// How a worker takes a job
    #[arg(long, value_enum, default_value = "lease")]
    pub claim: Claim,
    /// The most jobs that a worker takes at once, with a lease or in a group
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub count: u32,
    /// Book the jobs of one take in one transaction, and not in one each
    #[arg(long)]
    pub book_together: bool,
    /// Send the next take behind the booking, without waiting for its reply
    #[arg(long)]
    pub take_behind: bool,
    /// Give the hashes the queue's tag, as a cluster client must
    #[arg(long)]
    pub tagged: bool,
}

/// A queue's keys, as one worker uses them.
pub(super) struct Keys<'a> {
    pub queue: &'a str,
    /// Where the worker's jobs wait until they are booked. A group keeps them in the queue.
    pub taken: &'a str,
}

impl Recipe {
    pub(super) fn push<'a>(&self, queue: &'a [u8], item: &'a [u8]) -> Vec<&'a [u8]> {
        match self.claim {
            Claim::Group => vec![b"XADD", queue, b"*", b"job", item],
            Claim::Lease | Claim::Move => vec![b"RPUSH", queue, item],
        }
    }

    pub(super) fn take(&self, Keys { queue, taken }: &Keys, worker: u64) -> Vec<String> {
        let (count, worker) = (self.count.to_string(), worker.to_string());
        let words: &[&str] = match self.claim {
            Claim::Lease => {
                &["WB.TAKE", queue, taken, LEASE_MS, "COUNT", &count, "BLOCK", BLOCK_MS]
            }
            Claim::Move => &["BLMOVE", queue, taken, "LEFT", "RIGHT", "2"],
            Claim::Group => &[
                "XREADGROUP",
                "GROUP",
                GROUP,
                &worker,
                "COUNT",
                &count,
                "BLOCK",
                BLOCK_MS,
                "STREAMS",
                queue,
                ">",
            ],
        };
        words.iter().map(|&word| word.to_owned()).collect()
    }

    /// Each item in the reply to a take, behind the name by which it is finished.
    pub(super) fn taken<'r>(&self, reply: &'r Reply) -> Option<Vec<(Bytes, &'r Bytes)>> {
        let entries = match (self.claim, reply) {
            (Claim::Move, Reply::Bulk(item)) => return Some(vec![(item.clone(), item)]),
            (Claim::Lease, entries) => entries,
            (Claim::Group, Reply::Array(streams)) if let [Reply::Array(stream)] = &streams[..] => {
                stream.get(1)?
            }
            _ => return None,
        };
        let Reply::Array(entries) = entries else { return None };
        let fits = (1..=self.count as usize).contains(&entries.len());
        entries.iter().map(token_and_item).collect::<Option<_>>().filter(|_| fits)
    }

    /// The commands of a booking that say that a job is done. Each answers `OK` or 1.
    pub(super) fn finish<'a>(&self, keys: &Keys<'a>, name: &'a [u8]) -> Vec<Vec<&'a [u8]>> {
        let (queue, taken) = (keys.queue.as_bytes(), keys.taken.as_bytes());
        match self.claim {
            Claim::Lease => vec![vec![b"WB.DONE", taken, name]],
            Claim::Move => vec![vec![b"LREM", taken, b"1", name]],
            Claim::Group => {
                vec![vec![b"XACK", queue, GROUP.as_bytes(), name], vec![b"XDEL", queue, name]]
            }
        }
    }

    pub(super) fn describe(&self) -> String {
        let parts = [
            (self.enqueue == Enqueue::Multi, "enqueued in MULTI".to_owned()),
            (self.claim == Claim::Move, "with BLMOVE".to_owned()),
            (self.claim == Claim::Group, "in one group".to_owned()),
            (self.count > 1, format!("up to {} at once", self.count)),
            (self.book_together, "booked together".to_owned()),
            (self.take_behind, "the next take behind the booking".to_owned()),
            (self.tagged, "in one slot".to_owned()),
        ];
        parts.into_iter().filter(|it| it.0).map(|it| format!(", {}", it.1)).collect()
    }
}
