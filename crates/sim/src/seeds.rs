//! Running many seeds on many threads.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs every seed and passes each result to `collect`, or stops at the lowest seed that fails.
pub fn sweep<T, E: Send>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> Result<T, E> + Sync,
    collect: impl FnMut(T) + Send,
) -> Result<(), (u64, E)> {
    name_the_seed_on_panic();
    let jitter = crate::jitter::current();
    let run = |seed| {
        RUNNING.set(Some(seed));
        crate::jitter::under(jitter, || run(seed))
    };
    on_threads(seeds, threads, run, collect)
}

/// The same for any numbered runs.
pub(crate) fn on_threads<T, E: Send>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> Result<T, E> + Sync,
    collect: impl FnMut(T) + Send,
) -> Result<(), (u64, E)> {
    let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let (collect, failures) = (Mutex::new(collect), Mutex::new(Vec::new()));
    let work = || {
        loop {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= end.load(Ordering::Relaxed) {
                return;
            }
            match run(seed) {
                Ok(result) => collect.lock().unwrap()(result),
                Err(failure) => {
                    end.fetch_min(seed, Ordering::Relaxed);
                    failures.lock().unwrap().push((seed, failure));
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    failures.into_inner().unwrap().into_iter().min_by_key(|failure| failure.0).map_or(Ok(()), Err)
}

fn name_the_seed_on_panic() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if let Some(seed) = RUNNING.get() {
                eprintln!("seed {seed} panicked");
            }
            report(panic);
        }));
    });
}
