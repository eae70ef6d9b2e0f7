//! `dispatch`: the whole life of a job.
//!
//! A producer saves the job's hash, then pushes its id. A parked worker takes the id, reads the
//! hash, which must be there, and marks it done. Half of the lists' workers
//! use `BLPOP`, and the others `BLMOVE` and later `LREM`.

use std::time::Duration;

use resp::Reply;

use super::{Arrivals, Resting, Setting, Share, length};
use crate::bench::connection::{Answer, Endpoint, Kind, Request};
use crate::bench::generator::Load;
use crate::bench::jobs::{HEADER_BYTES, Job, JobIds, filler};
use crate::bench::pool::{Pool, job_in};
use crate::bench::tally::{Class, Micros};

const FINISHED_JOB_SECONDS: &[u8] = b"30";

#[derive(Clone, Copy, Debug)]
pub enum Op {
    Save {
        id: u64,
        list: usize,
    },
    Push(u64),
    Take,
    Read(Job),
    /// One of the writes that finish a job. Each adds or removes exactly one thing.
    Finish {
        is_last: bool,
    },
}

pub struct Dispatch {
    run: u64,
    /// Each list, and its list of jobs in progress.
    lists: Vec<(String, String)>,
    list_of_worker: Vec<usize>,
    bursts: Arrivals,
    burst: u32,
    resting: Resting,
    job_bytes: usize,
    ids: JobIds,
    item: Vec<u8>,
}

impl Dispatch {
    pub fn new(setting: &Setting, share: Share) -> (Dispatch, Vec<Endpoint>) {
        let plan = setting.plan;
        let (workers, producers) =
            (share.part.of(plan.workers.into()), setting.producers(share.part));
        let lists = Vec::from_iter(setting.lists().into_iter().map(|list| {
            let in_progress = Setting::in_progress(&list);
            (list, in_progress)
        }));
        // Neighbouring workers are in different regions, so each list is served from all of them.
        let list_of = |worker| worker as usize * lists.len() / plan.workers as usize;
        let bursts = plan.rate() as f64 / f64::from(plan.burst) / f64::from(share.part.count);
        let first_producer = length(&workers);
        let load = Dispatch {
            run: setting.run,
            list_of_worker: workers.clone().map(list_of).collect(),
            lists,
            bursts: Arrivals::new(bursts, first_producer..first_producer + length(&producers)),
            burst: plan.burst,
            resting: Resting::at_start(length(&workers)),
            job_bytes: plan.job_bytes as usize,
            ids: share.ids,
            item: Vec::new(),
        };
        (load, setting.queue_endpoints(workers, producers))
    }

    fn hash_key(&self, id: u64) -> Vec<u8> {
        format!("bench:{:x}:job:{id:x}", self.run).into_bytes()
    }

    /// The worker's list, and where it keeps its jobs in progress if it does.
    fn lists_of(&self, worker: usize) -> (&[u8], Option<&[u8]>) {
        let index = self.list_of_worker[worker];
        let (list, in_progress) = &self.lists[index];
        (list.as_bytes(), (index % 2 == 1).then_some(in_progress.as_bytes()))
    }

    fn park(&self, worker: usize, pool: &mut Pool<Op>) {
        let request =
            Request { connection: worker, due: pool.now, kind: Kind::Parked, op: Op::Take };
        match self.lists_of(worker) {
            _ if pool.now >= pool.end => {}
            (list, None) => pool.send(request, &[b"BLPOP", list, b"0"]),
            (list, Some(to)) => pool.send(request, &[b"BLMOVE", list, to, b"LEFT", b"RIGHT", b"0"]),
        }
    }

    fn finish(&mut self, worker: usize, job: Job, pool: &mut Pool<Op>) {
        let (key, due) = (self.hash_key(job.id), pool.now);
        let write = |is_last| Request {
            connection: worker,
            due,
            kind: Kind::Write,
            op: Op::Finish { is_last },
        };
        job.write(HEADER_BYTES, &mut self.item);
        pool.send(write(false), &[b"HSET", &key, b"state", b"done"]);
        if let (_, Some(in_progress)) = self.lists_of(worker) {
            pool.send(write(false), &[b"LREM", in_progress, b"1", &self.item]);
        }
        pool.send(write(true), &[b"EXPIRE", &key, FINISHED_JOB_SECONDS]);
    }
}

impl Load for Dispatch {
    type Op = Op;
    const TURN: Duration = Duration::from_micros(200);

    fn next_due(&self) -> Micros {
        self.bursts.next_due().min(self.resting.next_due())
    }

    fn issue(&mut self, pool: &mut Pool<Op>) {
        if self.resting.next_due() <= self.bursts.next_due() {
            let (_, worker) = self.resting.take();
            return self.park(worker, pool);
        }
        let (due, connection) = self.bursts.take();
        let list = rand::random_range(0..self.lists.len());
        for _ in 0..self.burst {
            let id = self.ids.next();
            let request = Request { connection, due, kind: Kind::Write, op: Op::Save { id, list } };
            pool.send(request, &[b"HSET", &self.hash_key(id), b"body", filler(id, self.job_bytes)]);
        }
    }

    fn handle(&mut self, mut answer: Answer<Op>, pool: &mut Pool<Op>) {
        let (connection, now) = (answer.0.connection, pool.now);
        let next = |kind, op| Request { connection, due: now, kind, op };
        let is_one = |reply: &Reply| (*reply == Reply::Integer(1)).then_some(());
        match answer.0.op {
            Op::Save { id, list } => {
                if pool.judge(Class::Write, &answer, is_one).is_some() {
                    Job { id, pushed_at: now }.write(HEADER_BYTES, &mut self.item);
                    let list = self.lists[list].0.as_bytes();
                    pool.send(next(Kind::Write, Op::Push(id)), &[b"RPUSH", list, &self.item]);
                }
            }
            Op::Push(id) => pool.judge_push(Class::Push, &answer, id),
            Op::Take => {
                let job = answer.1.as_ref().ok().and_then(|reply| job_in(reply, HEADER_BYTES));
                answer.0.due = job.map_or(now, |job| job.pushed_at);
                match pool.judge_pop(Class::Pickup, &answer, HEADER_BYTES) {
                    Some(job) => {
                        let key = self.hash_key(job.id);
                        pool.send(next(Kind::Read, Op::Read(job)), &[b"HGET", &key, b"body"]);
                    }
                    None => self.resting.add(now, connection),
                }
            }
            Op::Read(job) => {
                let body = filler(job.id, self.job_bytes);
                let is_body =
                    |reply: &Reply| matches!(reply, Reply::Bulk(got) if got == body).then_some(());
                pool.judge(Class::Read, &answer, is_body);
                self.finish(connection, job, pool);
            }
            Op::Finish { is_last } => match pool.judge(Class::Write, &answer, is_one) {
                Some(()) if is_last => self.park(connection, pool),
                None if is_last => self.resting.add(now, connection),
                _ => {}
            },
        }
    }
}
