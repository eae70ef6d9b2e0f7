//! `whole-job`: the README's job, timed from its producer's first byte to the reply that books it.
//!
//! A producer saves the job's hash and queues its id. A waiting worker takes the id and reads the
//! hash, which must be there. It then finishes the job and counts a booking in the hash, in one
//! transaction. That count must come to one.

use std::time::Duration;

use bytes::Bytes;
use resp::Reply;

use super::{Arrivals, Resting, Setting, Share, length};
use crate::bench::connection::{Answer, Endpoint, Failure, Kind, Request, STALE};
use crate::bench::generator::Load;
use crate::bench::jobs::{HEADER_BYTES, Job, JobIds, filler};
use crate::bench::pool::Pool;
use crate::bench::recipe::{Enqueue, Keys, Recipe};
use crate::bench::tally::{Class, Micros, SECOND};

#[derive(Debug)]
pub enum Op {
    Save,
    /// The push, or the `EXEC` around it.
    Push(u64),
    Take,
    Read(Claimed),
    /// The `EXEC` that books these jobs.
    Book(Vec<Job>),
    /// A part of a transaction, which is judged by its `EXEC`.
    Queued,
}

#[derive(Debug)]
pub struct Claimed {
    job: Job,
    /// What its worker finishes it by.
    name: Bytes,
}

struct Worker {
    taken: String,
    take: Vec<String>,
    /// Its unanswered reads and bookings.
    awaited: usize,
    /// The jobs whose hashes it has read, and which it has yet to book.
    read: Vec<Claimed>,
    is_taking: bool,
}

enum Pace {
    Open(Box<Arrivals>),
    /// Each job that is taken or fails to be queued is replaced, so that no worker waits. This has
    /// the producers of the first jobs, and of those that failed.
    Closed(Resting),
}

pub struct WholeJob {
    recipe: Recipe,
    queue: String,
    hash_prefix: String,
    job_bytes: usize,
    workers: Vec<Worker>,
    producers: usize,
    resting: Resting,
    pace: Pace,
    ids: JobIds,
}

impl WholeJob {
    pub fn new(setting: &Setting, share: Share) -> (WholeJob, Vec<Endpoint>) {
        let (plan, queue) = (setting.plan, setting.hot_list());
        let (workers, producers) =
            (share.part.of(plan.workers.into()), setting.producers(share.part));
        let (first_producer, producer_count) = (length(&workers), length(&producers));
        let pace = if plan.closed {
            let in_flight = u64::from(plan.workers) * u64::from(plan.recipe.count);
            let backlog = length(&share.part.of(plan.backlog.unwrap_or(2 * in_flight)));
            let producer = |job| first_producer + job % producer_count;
            Pace::Closed(Resting::spread(SECOND, (0..backlog).map(producer)))
        } else {
            let rate = plan.rate() as f64 / f64::from(share.part.count);
            let connections = first_producer..first_producer + producer_count;
            Pace::Open(Box::new(Arrivals::new(rate, connections)))
        };
        let worker = |number| {
            let taken = setting.taken_by(number);
            let take = plan.recipe.take(&Keys { queue: &queue, taken: &taken }, number);
            Worker { taken, take, awaited: 0, read: Vec::new(), is_taking: false }
        };
        let load = WholeJob {
            recipe: plan.recipe,
            hash_prefix: setting.hash_prefix(),
            job_bytes: plan.job_bytes as usize,
            workers: workers.clone().map(worker).collect(),
            producers: producer_count,
            resting: Resting::at_start(length(&workers)),
            pace,
            ids: share.ids,
            queue,
        };
        let mut endpoints = setting.queue_endpoints(workers, producers);
        endpoints.iter_mut().for_each(|it| it.only_key = Some(load.queue.clone()));
        (load, endpoints)
    }

    fn hash_of(&self, job: Job) -> String {
        format!("{}{:x}", self.hash_prefix, job.id)
    }

    fn enqueue(&mut self, (due, connection): (Micros, usize), pool: &mut Pool<Op>) {
        let (job, mut item) = (Job { id: self.ids.next(), pushed_at: due }, Vec::new());
        job.write(HEADER_BYTES, &mut item);
        let hash = self.hash_of(job);
        let save = vec![b"HSET", hash.as_bytes(), b"body", filler(job.id, self.job_bytes)];
        let push = self.recipe.push(self.queue.as_bytes(), &item);
        let request = |op| Request { connection, due, kind: Kind::Write, op };
        let commands = match self.recipe.enqueue {
            Enqueue::Pipeline => vec![(request(Op::Save), save), (request(Op::Push(job.id)), push)],
            Enqueue::Multi => transaction([save, push], request(Op::Push(job.id))),
        };
        pool.send_together(self.queue.as_bytes(), commands);
    }

    fn take(&mut self, connection: usize, pool: &mut Pool<Op>) {
        let worker = &mut self.workers[connection];
        if pool.now < pool.end && !worker.is_taking && worker.read.is_empty() {
            worker.is_taking = true;
            let request = Request { connection, due: pool.now, kind: Kind::Parked, op: Op::Take };
            let words = Vec::from_iter(worker.take.iter().map(String::as_bytes));
            pool.send_for(self.queue.as_bytes(), request, &words);
        }
    }

    fn claimed_in(&self, reply: &Reply) -> Option<Vec<Claimed>> {
        let claimed =
            |(name, item): (_, &Bytes)| Some(Claimed { job: Job::read(item, HEADER_BYTES)?, name });
        self.recipe.taken(reply)?.into_iter().map(claimed).collect()
    }

    fn on_take(&mut self, mut request: Request<Op>, reply: &Reply, pool: &mut Pool<Op>) {
        let (connection, now) = (request.connection, pool.now);
        if matches!(reply, Reply::Nil | Reply::NilArray) {
            return self.take(connection, pool);
        }
        let Some(jobs) = self.claimed_in(reply) else {
            let wrong = Failure::Unexpected(format!("a take got {reply:?}"));
            pool.count_failure(Class::Pickup, &request, &wrong);
            return self.resting.add(now, connection);
        };
        for claimed in jobs {
            request.due = claimed.job.pushed_at;
            pool.count_success(Class::Pickup, &request);
            let hash = self.hash_of(claimed.job);
            let read = Request { connection, due: now, kind: Kind::Read, op: Op::Read(claimed) };
            pool.send(read, &[b"HGETALL", hash.as_bytes()]);
            self.workers[connection].awaited += 1;
            if self.pace.is_closed() && now < pool.end {
                self.enqueue((now, self.workers.len() + connection % self.producers), pool);
            }
        }
    }

    /// Another worker may have booked a job whose lease ran out, so it can have more fields.
    fn is_hash_of(&self, job: Job, reply: &Reply) -> bool {
        let Reply::Array(fields) = reply else { return false };
        let body = [Reply::bulk("body"), Reply::bulk(filler(job.id, self.job_bytes))];
        fields.chunks(2).any(|pair| pair == body)
    }

    fn book(&mut self, connection: usize, pool: &mut Pool<Op>) {
        let read = std::mem::take(&mut self.workers[connection].read);
        let size = if self.recipe.book_together { read.len() } else { 1 };
        for some in read.chunks(size) {
            let keys = Keys { queue: &self.queue, taken: &self.workers[connection].taken };
            let hashes = Vec::from_iter(some.iter().map(|it| self.hash_of(it.job)));
            let commands = some.iter().zip(&hashes).flat_map(|(claimed, hash)| {
                let count = vec![b"HINCRBY", hash.as_bytes(), b"booked", b"1"];
                self.recipe.finish(&keys, &claimed.name).into_iter().chain([count])
            });
            let op = Op::Book(some.iter().map(|it| it.job).collect());
            let exec = Request { connection, due: pool.now, kind: Kind::Write, op };
            pool.send_together(self.queue.as_bytes(), transaction(commands, exec));
            self.workers[connection].awaited += 1;
        }
        if self.recipe.take_behind {
            self.take(connection, pool);
        }
    }

    /// Goes on with a worker that has got the answer to a read or a booking.
    fn go_on(&mut self, connection: usize, has_failed: bool, pool: &mut Pool<Op>) {
        let worker = &mut self.workers[connection];
        worker.awaited -= 1;
        match worker.awaited {
            1.. => {}
            0 if !worker.read.is_empty() => self.book(connection, pool),
            0 if has_failed && !worker.is_taking => self.resting.add(pool.now, connection),
            0 => self.take(connection, pool),
        }
    }
}

impl Pace {
    fn is_closed(&self) -> bool {
        matches!(self, Pace::Closed(_))
    }
}

fn transaction<'a>(
    commands: impl IntoIterator<Item = Vec<&'a [u8]>>,
    exec: Request<Op>,
) -> Vec<(Request<Op>, Vec<&'a [u8]>)> {
    let Request { connection, due, kind, .. } = exec;
    let queued = |words| (Request { connection, due, kind, op: Op::Queued }, words);
    let commands = [vec![&b"MULTI"[..]]].into_iter().chain(commands);
    commands.map(queued).chain([(exec, vec![&b"EXEC"[..]])]).collect()
}

/// Counts each job of a booking, and says whether it succeeded.
fn judge_booking((request, outcome): Answer<Op>, pool: &mut Pool<Op>) -> bool {
    let Op::Book(jobs) = &request.op else { unreachable!("it is a booking") };
    let is_one = |it: &Reply| *it == Reply::OK || *it == Reply::Integer(1);
    let failure = match outcome {
        Ok(Reply::Array(parts)) if parts.iter().all(is_one) => None,
        Ok(reply) => Some(Failure::Unexpected(format!("the booking of {jobs:?} got {reply:?}"))),
        // Another worker has the job by now.
        Err(Failure::Unexpected(error)) if error.contains("STALE") => Some(STALE),
        Err(failure) => Some(failure),
    };
    for job in jobs {
        let whole = Request { due: job.pushed_at, op: Op::Queued, ..request };
        match &failure {
            Some(failure) => pool.count_failure(Class::Booked, &whole, failure),
            None => {
                pool.count_success(Class::Booked, &whole);
                pool.count_success(Class::Write, &request);
                pool.account.take(job.id);
            }
        }
    }
    failure.is_none()
}

impl Load for WholeJob {
    type Op = Op;
    const TURN: Duration = Duration::from_micros(200);

    fn next_due(&self) -> Micros {
        self.resting.next_due().min(match &self.pace {
            Pace::Open(jobs) => jobs.next_due(),
            Pace::Closed(owed) => owed.next_due(),
        })
    }

    fn issue(&mut self, pool: &mut Pool<Op>) {
        if self.resting.next_due() == self.next_due() {
            let (_, worker) = self.resting.take();
            return self.take(worker, pool);
        }
        let job = match &mut self.pace {
            Pace::Open(jobs) => jobs.take(),
            Pace::Closed(owed) => owed.take(),
        };
        self.enqueue(job, pool);
    }

    fn handle(&mut self, mut answer: Answer<Op>, pool: &mut Pool<Op>) {
        let connection = answer.0.connection;
        match &answer.0.op {
            Op::Queued => {}
            // The push behind it has the latency.
            Op::Save => match answer.1 {
                Ok(Reply::Integer(1)) => {}
                _ => _ = pool.judge(Class::Push, &answer, |_| None::<()>),
            },
            &Op::Push(id) => {
                if let Ok(Reply::Array(parts)) = &answer.1
                    && let [Reply::Integer(1), push] = &parts[..]
                {
                    answer.1 = Ok(push.clone());
                }
                pool.judge_push(Class::Push, &answer, id);
                if let (Pace::Closed(owed), Err(_)) = (&mut self.pace, &answer.1) {
                    owed.add(pool.now, connection);
                }
            }
            Op::Take => {
                self.workers[connection].is_taking = false;
                match answer {
                    (request, Ok(reply)) => self.on_take(request, &reply, pool),
                    (request, Err(failure)) => {
                        pool.count_failure(Class::Pickup, &request, &failure);
                        self.resting.add(pool.now, connection);
                    }
                }
            }
            Op::Read(Claimed { job, .. }) => {
                let is_right = |reply: &Reply| self.is_hash_of(*job, reply).then_some(());
                let is_read = pool.judge(Class::Read, &answer, is_right).is_some();
                if let (true, Op::Read(claimed)) = (is_read, answer.0.op) {
                    self.workers[connection].read.push(claimed);
                }
                self.go_on(connection, !is_read, pool);
            }
            Op::Book(_) => {
                let is_booked = judge_booking(answer, pool);
                self.go_on(connection, !is_booked, pool);
            }
        }
    }
}
