//! Advances a node's busy replicas side by side, each on a thread of its own.
//!
//! That step appends, applies and answers, and is most of a replica's work. The links and the clock stay with the
//! replica part, which waits for all the threads. So nothing but the time that a turn takes can tell the difference.

use std::time::{Duration, Instant};

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tracing::warn;

use super::STACK_BYTES;

/// A shorter step costs more to hand over than to do.
const WORTH_A_THREAD: Duration = Duration::from_micros(60);
/// A replica's steps are averaged over about so many turns.
const TURNS_REMEMBERED: u32 = 8;

pub struct ShardThreads {
    /// How many it may have beside the caller's.
    most: usize,
    /// It is made when it is first needed.
    pool: Option<ThreadPool>,
    /// How long each replica's steps have lately taken.
    steps: Vec<Duration>,
}

impl ShardThreads {
    /// One of the node's cores is left to its clients.
    pub fn new(cores: f64) -> ShardThreads {
        ShardThreads { most: (cores as usize).saturating_sub(2), pool: None, steps: Vec::new() }
    }

    pub fn for_each<T: Send>(&mut self, replicas: &mut [T], step: impl Fn(&mut T) + Sync) {
        let wanted = self.most.min(replicas.len().saturating_sub(1));
        if wanted == 0 {
            return replicas.iter_mut().for_each(step);
        }
        self.steps.resize(replicas.len(), Duration::ZERO);
        let timed = |(replica, average): (&mut T, &mut Duration)| {
            let began = Instant::now();
            step(replica);
            *average = (*average * (TURNS_REMEMBERED - 1) + began.elapsed()) / TURNS_REMEMBERED;
        };
        let busy = self.steps.iter().filter(|&&it| it >= WORTH_A_THREAD).count();
        if busy > 1 && self.pool.as_ref().is_none_or(|it| it.current_num_threads() < wanted) {
            self.start(wanted);
        }
        let all = replicas.iter_mut().zip(&mut self.steps);
        let Some(pool) = self.pool.as_ref().filter(|_| busy > 1) else {
            return all.for_each(timed);
        };
        let (mut handed, kept): (Vec<_>, Vec<_>) = all.partition(|it| *it.1 >= WORTH_A_THREAD);
        let own = handed.remove(0);
        pool.in_place_scope(|scope| {
            handed.into_iter().for_each(|it| scope.spawn(|_| timed(it)));
            kept.into_iter().chain([own]).for_each(timed);
        });
    }

    fn start(&mut self, threads: usize) {
        let pool = ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES);
        match pool.thread_name(|index| format!("shard-{}", index + 2)).build() {
            Ok(pool) => self.pool = Some(pool),
            Err(error) => {
                warn!(%error, "cannot start more threads, so this node's shards share one");
                self.most = 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn busy_replicas_step_at_the_same_time_if_there_are_cores_for_them() {
        let long_step = |it: &mut _| {
            thread::sleep(WORTH_A_THREAD * TURNS_REMEMBERED * 2);
            *it = thread::current().id();
        };
        let (here, mut threads) = (thread::current().id(), ShardThreads::new(4.0));
        let mut replicas = [here; 3];
        threads.for_each(&mut replicas, long_step);
        assert_eq!(replicas, [here; 3]);
        let all_have_begun = Barrier::new(3);
        threads.for_each(&mut replicas, |_| _ = all_have_begun.wait());

        let mut threads = ShardThreads::new(2.0);
        (0..2).for_each(|_| threads.for_each(&mut replicas, long_step));
        assert_eq!(replicas, [here; 3]);
    }
}
