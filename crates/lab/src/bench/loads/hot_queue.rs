//! `hot-queue`: every worker in every region pops one list, and producers push as fast.

use std::time::Duration;

use super::{Arrivals, Resting, Setting, Share, length};
use crate::bench::connection::{Answer, Endpoint, Failure, Kind, Request, STALE};
use crate::bench::generator::Load;
use crate::bench::jobs::{Job, JobIds};
use crate::bench::plan::Route;
use crate::bench::pool::Pool;
use crate::bench::taking::{Taking, bookings_of, is_retaken, leases_of, token_and_item};
use crate::bench::tally::{Class, Micros};

#[derive(Debug)]
pub enum Op {
    Pop {
        ends_batch: bool,
    },
    Push(u64),
    Finish(u64),
    /// A part of a transaction, which is judged by its `EXEC`.
    Queued,
}

enum Pace {
    Open {
        pops: Box<Arrivals>,
        pushes: Box<Arrivals>,
    },
    /// Each job that is popped is replaced from the same region, so the list keeps its length.
    Closed {
        resting: Resting,
        producers_by_region: Vec<Vec<usize>>,
    },
}

pub struct HotQueue {
    list: String,
    leases: String,
    taking: Taking,
    /// The number of this thread's first worker.
    first_worker: u64,
    pace: Pace,
    pipeline: u32,
    job_bytes: usize,
    ids: JobIds,
    item: Vec<u8>,
}

impl HotQueue {
    pub fn new(setting: &Setting, share: Share, rate: u64) -> (HotQueue, Vec<Endpoint>) {
        let plan = setting.plan;
        let (workers, producers) =
            (share.part.of(plan.workers.into()), setting.producers(share.part));
        let (worker_count, producer_count) = (length(&workers), length(&producers));
        let first_worker = workers.start;
        let mut endpoints = setting.queue_endpoints(workers, producers);
        for endpoint in &mut endpoints {
            endpoint.only_key = Some(setting.hot_list());
            endpoint.map.take_if(|_| plan.hot_through_gateways && plan.route == Route::Direct);
        }
        let producers = worker_count..worker_count + producer_count;
        let pace = if plan.closed {
            let of_region = |region| {
                let near = producers.clone().filter(|&index| endpoints[index].region == region);
                Some(Vec::from_iter(near))
                    .filter(|near| !near.is_empty())
                    .unwrap_or(producers.clone().collect())
            };
            let producers_by_region = (0..setting.regions.len()).map(of_region).collect();
            Pace::Closed { resting: Resting::at_start(worker_count), producers_by_region }
        } else {
            let batches = rate as f64 / f64::from(plan.pipeline) * worker_count as f64
                / f64::from(plan.workers);
            let arrivals = |connections| Box::new(Arrivals::new(batches, connections));
            Pace::Open { pops: arrivals(0..worker_count), pushes: arrivals(producers) }
        };
        let (list, job_bytes) = (setting.hot_list(), setting.item_bytes());
        let (pipeline, ids) = (plan.pipeline, share.ids);
        let (leases, taking) = (leases_of(&list), plan.take);
        (
            HotQueue {
                list,
                leases,
                taking,
                first_worker,
                pace,
                pipeline,
                job_bytes,
                ids,
                item: Vec::new(),
            },
            endpoints,
        )
    }

    fn pop(&self, (due, connection): (Micros, usize), pool: &mut Pool<Op>) {
        let worker = (self.first_worker + connection as u64).to_string();
        let take = self.taking.take(self.keys(), worker.as_bytes());
        for count in 1..=self.pipeline {
            let op = Op::Pop { ends_batch: count == self.pipeline };
            pool.send_for(
                self.list.as_bytes(),
                Request { connection, due, kind: Kind::Write, op },
                &take,
            );
        }
    }

    fn keys(&self) -> [&[u8]; 2] {
        [&self.list, &self.leases].map(String::as_bytes)
    }

    /// With bookings, a job is its worker's only once it is booked. Another may have got it meanwhile.
    fn judge_finish(&self, id: u64, answer: &Answer<Op>, pool: &mut Pool<Op>) {
        let books = self.taking == Taking::Booking;
        if books && matches!(&answer.1, Err(Failure::Unexpected(it)) if it.contains("STALE")) {
            return pool.count_failure(Class::Write, &answer.0, &STALE);
        }
        let finished = pool.judge(Class::Write, answer, |it| Taking::is_finished(it).then_some(()));
        if books && finished.is_some() {
            pool.account.take(id);
        }
    }

    fn push(&mut self, (due, connection): (Micros, usize), pool: &mut Pool<Op>) {
        let id = self.ids.next();
        Job { id, pushed_at: due }.write(self.job_bytes, &mut self.item);
        let request = Request { connection, due, kind: Kind::Write, op: Op::Push(id) };
        pool.send(request, &self.taking.push(self.list.as_bytes(), &self.item));
    }
}

impl Load for HotQueue {
    type Op = Op;
    const TURN: Duration = Duration::from_micros(200);

    fn next_due(&self) -> Micros {
        match &self.pace {
            Pace::Open { pops, pushes } => pops.next_due().min(pushes.next_due()),
            Pace::Closed { resting, .. } => resting.next_due(),
        }
    }

    fn issue(&mut self, pool: &mut Pool<Op>) {
        let pop = match &mut self.pace {
            Pace::Open { pops, pushes } if pushes.next_due() < pops.next_due() => {
                let push = pushes.take();
                return (0..self.pipeline).for_each(|_| self.push(push, pool));
            }
            Pace::Open { pops, .. } => pops.take(),
            Pace::Closed { resting, .. } => resting.take(),
        };
        self.pop(pop, pool);
    }

    fn handle(&mut self, answer: Answer<Op>, pool: &mut Pool<Op>) {
        let ends_batch = match answer.0.op {
            Op::Push(id) => return pool.judge_push(Class::Push, &answer, id),
            Op::Finish(id) => return self.judge_finish(id, &answer, pool),
            Op::Queued => return,
            Op::Pop { ends_batch } => ends_batch,
        };
        let job = match self.taking {
            Taking::Booking => pool.judge_take(Class::Pop, &answer, self.job_bytes),
            _ => pool.judge_pop(Class::Pop, &answer, self.job_bytes),
        };
        let (worker, now) = (answer.0.connection, pool.now);
        if let (Some(job), Ok(reply)) = (job, &answer.1)
            && let Some((token, _)) = token_and_item(reply)
        {
            pool.account.retaken += u64::from(is_retaken(reply));
            let request =
                || Request { connection: worker, due: now, kind: Kind::Write, op: Op::Queued };
            let booking = match self.taking {
                Taking::Booking => [bookings_of(&self.list, job.id), job.id.to_string()],
                _ => Default::default(),
            };
            let booking = booking.each_ref().map(String::as_bytes);
            let commands = self.taking.finish(self.keys(), &token, booking).into_iter();
            let mut commands = Vec::from_iter(commands.map(|args| (request(), args)));
            commands.last_mut().expect("it takes a command").0.op = Op::Finish(job.id);
            pool.send_together(self.list.as_bytes(), commands);
        }
        let Pace::Closed { resting, producers_by_region } = &mut self.pace else { return };
        let near = &producers_by_region[pool.endpoint(worker).region];
        let producer = near[worker / producers_by_region.len() % near.len()];
        if now >= pool.end {
            return;
        }
        match answer.1 {
            Err(_) if ends_batch => resting.add(now, worker),
            Ok(_) if ends_batch => self.pop((now, worker), pool),
            _ => {}
        }
        if job.is_some() {
            self.push((now, producer), pool);
        }
    }
}
