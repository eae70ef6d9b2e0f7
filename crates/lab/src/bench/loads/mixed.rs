//! `mixed`: a cache's traffic. Of the writes, 60% go to hashes, 20% to counters and 20% to queues.
//!
//! A client reads on one connection and writes on another, so that reads do not queue behind
//! commits. It remembers the counts that it has seen lately, and checks that none goes backward.

use std::io::Write;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use resp::Reply;

use super::keys::{Keys, SMALL_BYTES};
use super::{Arrivals, Setting, Share, length};
use crate::bench::connection::{Answer, Endpoint, Kind, Request};
use crate::bench::generator::Load;
use crate::bench::jobs::{Job, JobIds};
use crate::bench::pool::Pool;
use crate::bench::tally::{Class, Micros};

/// How many counts a client remembers.
const MEMORY: usize = 32;
const KEYS_PER_COUNTER: u32 = 100;
const SESSION_SECONDS: &[u8] = b"20";

/// A number that only rises.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Count {
    Counter(u32),
    /// The `version` field of a key's hash.
    Version(u32),
}

#[derive(Clone, Copy, Debug)]
pub enum Op {
    /// `seen` is the highest value that the client had seen when it asked.
    Read {
        count: Count,
        seen: i64,
    },
    Increment {
        count: Count,
        seen: i64,
    },
    Store,
    Push(u64),
    Pop,
}

pub struct Mixed {
    run: u64,
    keys: Keys,
    lists: Vec<String>,
    write_percent: u32,
    /// The share of all arrivals that are the added reads of the most popular key.
    hottest_share: f64,
    /// When each client sends. Client `c` reads on connection `2c` and writes on `2c + 1`.
    arrivals: Arrivals,
    memory: Vec<[(Count, i64); MEMORY]>,
    job_bytes: usize,
    ids: JobIds,
    random: SmallRng,
    name: Vec<u8>,
    item: Vec<u8>,
}

impl Count {
    fn place(self) -> usize {
        match self {
            Count::Counter(counter) => MEMORY - 1 - counter as usize % MEMORY,
            Count::Version(key) => key as usize % MEMORY,
        }
    }
}

impl Mixed {
    pub fn new(setting: &Setting, share: Share) -> (Mixed, Vec<Endpoint>) {
        let plan = setting.plan;
        let total = plan.connections / 2;
        let clients = share.part.of(total.into());
        let whole_rate = (plan.rate() + plan.hottest) as f64;
        let rate = whole_rate * length(&clients) as f64 / f64::from(total);
        let load = Mixed {
            run: setting.run,
            keys: Keys::new(plan),
            lists: setting.lists(),
            write_percent: plan.writes,
            hottest_share: plan.hottest as f64 / whole_rate.max(1.0),
            arrivals: Arrivals::new(rate, 0..length(&clients)),
            memory: vec![[(Count::Counter(0), 0); MEMORY]; length(&clients)],
            job_bytes: setting.item_bytes(),
            ids: share.ids,
            random: rand::make_rng(),
            name: Vec::new(),
            item: Vec::new(),
        };
        let pairs = clients.flat_map(|client| [client; 2]);
        (load, pairs.map(|client| setting.endpoint("client", client)).collect())
    }

    /// Puts the name of the count's key in `self.name`, and returns what the client saw of it.
    fn prepare(&mut self, client: usize, count: Count) -> i64 {
        match count {
            Count::Version(key) => self.keys.write_name(key, &mut self.name),
            Count::Counter(counter) => {
                self.name.clear();
                write!(self.name, "wb:counter:{counter}").expect("a Vec takes any write");
            }
        }
        let (remembered, seen) = self.memory[client][count.place()];
        if remembered == count { seen } else { 0 }
    }

    fn remember(&mut self, client: usize, count: Count, value: i64) {
        let place = &mut self.memory[client][count.place()];
        *place = (count, if place.0 == count { value.max(place.1) } else { value });
    }

    fn read(&mut self, client: usize, due: Micros, pool: &mut Pool<Op>) {
        let key = self.keys.pick(&mut self.random);
        let is_counter = self.random.random_ratio(1, 10);
        let count =
            if is_counter { Count::Counter(key / KEYS_PER_COUNTER) } else { Count::Version(key) };
        self.read_count(client, count, due, pool);
    }

    fn read_count(&mut self, client: usize, count: Count, due: Micros, pool: &mut Pool<Op>) {
        let op = Op::Read { count, seen: self.prepare(client, count) };
        let request = Request { connection: 2 * client, due, kind: Kind::Read, op };
        if matches!(count, Count::Counter(_)) || self.keys.small {
            pool.send(request, &[b"GET", &self.name]);
        } else {
            pool.send(request, &[b"HMGET", &self.name, b"body", b"version"]);
        }
    }

    fn write(&mut self, client: usize, due: Micros, pool: &mut Pool<Op>) {
        let request = |op| Request { connection: 2 * client + 1, due, kind: Kind::Write, op };
        let key = self.keys.pick(&mut self.random);
        let list = key as usize % self.lists.len();
        let value = &self.keys.body(key)[..SMALL_BYTES];
        match self.random.random_range(0..100) {
            0..10 => pool.send(request(Op::Pop), &[b"LPOP", self.lists[list].as_bytes()]),
            10..20 => {
                let id = self.ids.next();
                Job { id, pushed_at: due }.write(self.job_bytes, &mut self.item);
                pool.send(
                    request(Op::Push(id)),
                    &[b"RPUSH", self.lists[list].as_bytes(), &self.item],
                );
            }
            20..40 => {
                let count = Count::Counter(key / KEYS_PER_COUNTER);
                let op = Op::Increment { count, seen: self.prepare(client, count) };
                pool.send(request(op), &[b"INCR", &self.name]);
            }
            40..45 => {
                let session =
                    format!("bench:{:x}:session:{:x}", self.run, self.random.random::<u64>());
                pool.send(request(Op::Store), &[b"HSET", session.as_bytes(), b"body", value]);
                pool.send(request(Op::Store), &[b"EXPIRE", session.as_bytes(), SESSION_SECONDS]);
            }
            choice => {
                let count = Count::Version(key);
                let seen = self.prepare(client, count);
                if self.keys.small {
                    pool.send(request(Op::Store), &[b"SET", &self.name, value]);
                } else if choice < 65 {
                    let op = Op::Increment { count, seen };
                    pool.send(request(op), &[b"HINCRBY", &self.name, b"version", b"1"]);
                } else {
                    pool.send(request(Op::Store), &[b"HSET", &self.name, b"note", value]);
                }
            }
        }
    }

    /// The count in a read's reply, if everything else in the reply is right.
    fn count_in(&self, reply: &Reply, count: Count) -> Option<i64> {
        let number = |reply: &Reply| match reply {
            Reply::Nil => Some(0),
            Reply::Bulk(digits) => resp::parse_integer(digits),
            _ => None,
        };
        let Count::Version(key) = count else { return number(reply) };
        let is_body =
            |reply: &Reply| matches!(reply, Reply::Bulk(got) if got == self.keys.body(key));
        match reply {
            Reply::Array(fields) if fields.len() == 2 && is_body(&fields[0]) => number(&fields[1]),
            _ => (self.keys.small && is_body(reply)).then_some(0),
        }
    }
}

impl Load for Mixed {
    type Op = Op;
    /// Reads take a fraction of a millisecond, so none may wait for company.
    const TURN: Duration = Duration::ZERO;

    fn next_due(&self) -> Micros {
        self.arrivals.next_due()
    }

    fn issue(&mut self, pool: &mut Pool<Op>) {
        let (due, client) = self.arrivals.take();
        if self.random.random_bool(self.hottest_share) {
            self.read_count(client, Count::Version(0), due, pool);
        } else if self.random.random_ratio(self.write_percent, 100) {
            self.write(client, due, pool);
        } else {
            self.read(client, due, pool);
        }
    }

    fn handle(&mut self, answer: Answer<Op>, pool: &mut Pool<Op>) {
        let (count, value) = match answer.0.op {
            Op::Read { count, seen } => {
                let check =
                    |reply: &Reply| self.count_in(reply, count).filter(|&value| value >= seen);
                (count, pool.judge(Class::Read, &answer, check))
            }
            Op::Increment { count, seen } => {
                let check = |reply: &Reply| match *reply {
                    Reply::Integer(value) if value > seen => Some(value),
                    _ => None,
                };
                (count, pool.judge(Class::Write, &answer, check))
            }
            Op::Store => {
                let is_done =
                    |reply: &Reply| matches!(reply, Reply::Integer(0 | 1)) || *reply == Reply::OK;
                pool.judge(Class::Write, &answer, |reply| is_done(reply).then_some(()));
                return;
            }
            Op::Push(id) => return pool.judge_push(Class::Queue, &answer, id),
            Op::Pop => {
                pool.judge_pop(Class::Queue, &answer, self.job_bytes);
                return;
            }
        };
        if let Some(value @ 1..) = value {
            self.remember(answer.0.connection / 2, count, value);
        }
    }
}
