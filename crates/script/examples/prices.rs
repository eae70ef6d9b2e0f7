//! Runs each kind of work in `tests/costly.txt` until its script is stopped, and compares the
//! processor time with what was charged. It fails if any takes five times its price.
//!
//!     cargo run --release -p waybill-script --example prices [PART OF A LINE]

#[path = "../tests/support/mod.rs"]
mod support;

use std::process::ExitCode;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use support::{Case, WORK, run_within};

const RATIO_MAX: f64 = 5.0;
const RUNS: usize = 3;

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn main() -> ExitCode {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let mut worst = 0f64;
    println!("best ms  worst ms  ratio");
    for case in Case::all().filter(|it| it.work.contains(&filter) || it.setup.contains(&filter)) {
        let script = case.script(1 << 40);
        let mut runs = [(); RUNS].map(|()| {
            let began = processor_time();
            let (result, left) = run_within(WORK, &script);
            assert!(result.is_err(), "{script}: {result:?}");
            (processor_time() - began, WORK - left.unwrap_or(0))
        });
        runs.sort();
        let ratio = runs[0].0.as_nanos() as f64 / runs[0].1 as f64;
        let [best, .., slowest] = runs.map(|(time, _)| time.as_millis());
        println!(
            "{best:7}  {slowest:8}  {ratio:5.1}  {:.50}  after  {:.70}",
            case.work, case.setup
        );
        worst = worst.max(ratio);
    }
    println!("at worst, {worst:.1} times the price");
    ExitCode::from(u8::from(worst > RATIO_MAX))
}
