//! `SLOWLOG`: the latest commands that took this node long to answer.
//!
//! Redis times only a command's execution. Here that is nothing beside the wait for other regions,
//! so the time runs from taking a command up to answering it. Blocking pops and held writes wait
//! because they were asked to, and are left out.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use resp::{Args, Reply};
use wire::{Op, Time};

use crate::words::{help, is, misused};

pub const MAX_RECORDS: usize = 128;
const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;

const VERBS: &[&str] = &["GET [count]", "LEN", "RESET"];

#[derive(Default)]
pub struct SlowLog {
    /// The records, newest first, as `SLOWLOG GET` shows them.
    records: VecDeque<Reply>,
    next_id: i64,
    /// When the last record was made, and how many were made then.
    burst: (Duration, usize),
}

impl SlowLog {
    /// `op` is the command's first op.
    pub fn record(
        &mut self,
        now: Duration,
        time_of_day: Time,
        took: Duration,
        op: &Bytes,
        (peer, name): (SocketAddr, &[u8]),
    ) {
        // After an outage thousands end in one turn, and would only push each other out.
        self.burst = (now, if self.burst.0 == now { self.burst.1 + 1 } else { 1 });
        if self.burst.1 > MAX_RECORDS {
            return;
        }
        let mut args = match Op::decode(op.clone()) {
            Ok((Op::Command(args) | Op::Once(_, args), _)) => args,
            Ok((Op::Stamp(key), _)) => Args::from_iter(["WATCH".into(), key]),
            _ => Args::from_iter(["EXEC".into()]),
        };
        // The gateway has added a `wire::Grant` to a script, and a confined user's permissions to a listing.
        match keyspace::lookup(&args[0]) {
            Some(command) if command.group == keyspace::Group::Scripting => _ = args.pop(),
            Some(command) => {
                let level = level::Level::OF_THIS_BUILD;
                args.truncate(keyspace::split_off_permissions(command, &args, level).0.len());
            }
            None => {}
        }
        let mut words: Vec<_> = args.iter().take(MAX_WORDS).map(|word| shortened(word)).collect();
        if args.len() > MAX_WORDS {
            let more = args.len() - MAX_WORDS + 1;
            words[MAX_WORDS - 1] = Reply::bulk(format!("... ({more} more arguments)"));
        }
        let seconds = time_of_day.nanos() / 1_000_000_000;
        self.records.truncate(MAX_RECORDS - 1);
        self.records.push_front(Reply::Array(vec![
            Reply::Integer(self.next_id),
            Reply::Integer(seconds as i64),
            Reply::Integer(took.as_micros() as i64),
            Reply::Array(words),
            Reply::bulk(peer.to_string()),
            shortened(name),
        ]));
        self.next_id += 1;
    }

    /// Takes over the records of another, as if they had been made just now.
    pub fn absorb(&mut self, other: SlowLog) {
        for mut record in other.records.into_iter().rev() {
            if let Reply::Array(fields) = &mut record {
                fields[0] = Reply::Integer(self.next_id);
            }
            self.records.truncate(MAX_RECORDS - 1);
            self.records.push_front(record);
            self.next_id += 1;
        }
    }

    pub fn run(&mut self, args: &[Bytes]) -> Result<Reply, Reply> {
        let records = &mut self.records;
        let reply = match &args[1..] {
            [verb, count @ ..] if is(verb, "get") && count.len() <= 1 => {
                let count = match count.first().map_or(Some(10), |count| resp::parse_integer(count))
                {
                    Some(-1) => MAX_RECORDS,
                    Some(count @ 0..) => count.min(MAX_RECORDS as i64) as usize,
                    _ => {
                        return Err(Reply::error(
                            "ERR count should be greater than or equal to -1",
                        ));
                    }
                };
                Reply::Array(records.iter().take(count).cloned().collect())
            }
            [verb] if is(verb, "len") => Reply::Integer(records.len() as i64),
            [verb] if is(verb, "reset") => {
                records.clear();
                Reply::OK
            }
            [verb] if is(verb, "help") => help("SLOWLOG", VERBS),
            _ => return Err(misused(args, VERBS)),
        };
        Ok(reply)
    }
}

fn shortened(word: &[u8]) -> Reply {
    match word.split_at_checked(MAX_WORD_BYTES) {
        Some((start, rest @ [_, ..])) => {
            Reply::bulk([start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat())
        }
        _ => Reply::bulk(word),
    }
}
