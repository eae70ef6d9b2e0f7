//! `waybill demo`: the main job on a local cluster, with a region killed part-way.

use std::env;
use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result};
use clap::{Args, Parser};
use lab::bench::{self, Class, Plan, Report, Taking, TimedFault};
use lab::local::{Cluster, Fault, Options, REGIONS, Wan, free_ports};
use lab::system::{Interrupt, cores, raise_file_limit};

const WORKERS_MAX: u64 = 5000;
/// What one core carries with ease, while it also runs its share of the nodes and the network.
const WORKERS_PER_CORE: u64 = 500;
const JOBS_PER_WORKER: u64 = 2;
const VICTIM: &str = "us-east";

#[derive(Args)]
pub struct Command {
    /// Seconds of load; a region is killed half-way
    #[arg(long, value_name = "S", default_value_t = 16, value_parser = clap::value_parser!(u32).range(4..))]
    duration: u32,
    /// Seconds to leave the cluster running afterwards, to try it out [default: 60 at a terminal]
    #[arg(long, value_name = "S")]
    stay: Option<u64>,
    /// The first of the 34 ports to use [default: any that are free]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    #[command(flatten)]
    wan: Wan,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let interrupt = Interrupt::on_signals()?;
        let folder = tempfile::Builder::new().prefix("waybill-demo-").tempdir()?;
        let mut options = Options::new(folder.path(), env::current_exe()?);
        options.port = Some(self.port.map_or_else(|| free_ports(1), Ok)?);
        (options.wan, options.interrupt) = (self.wan, interrupt.clone());
        println!("Starting four nodes, one for each region, with 60 to 150 ms between them.");
        let outcome = Cluster::up(&options).and_then(|cluster| self.show(&cluster, &interrupt));
        folder.close()?;
        println!("The cluster is stopped, and its data deleted.");
        if outcome.is_err() && interrupt.is_raised() { Ok(ExitCode::from(130)) } else { outcome }
    }

    fn show(&self, cluster: &Cluster, interrupt: &Interrupt) -> Result<ExitCode> {
        explain_access(cluster)?;
        let plan = self.plan(cluster);
        println!(
            "{} workers, a quarter in each region, lease {} jobs a second.",
            plan.workers,
            plan.rate()
        );
        println!("Each books its job as it finishes it. A lease lasts 3 s.");
        println!("A take is answered once three regions have it on disk.");
        println!("After {} s, {VICTIM} is killed with SIGKILL.\n", plan.faults[0].second);
        let report = Report::new(&bench::run(&plan, interrupt)?.context("nothing was measured")?);
        summarise(&report)?;

        let at_terminal = io::stdin().is_terminal() && io::stdout().is_terminal();
        let stay = self.stay.unwrap_or(if at_terminal { 60 } else { 0 });
        if stay > 0 {
            cluster.start(VICTIM)?;
            println!("{VICTIM} is back. The cluster stays up for {stay} s, or until Ctrl-C.");
            explain_access(cluster)?;
            // Ctrl-C is an ordinary way to end the stay.
            let _ = interrupt.sleep_until(Instant::now() + Duration::from_secs(stay));
        }
        println!("For a cluster that stays: waybill local up --dir DIR, then redis-cli -p 7000");
        Ok(if report.failed || report.jobs.is_none() {
            ExitCode::FAILURE
        } else {
            ExitCode::SUCCESS
        })
    }

    fn plan(&self, cluster: &Cluster) -> Plan {
        // The generator also holds a producer for every 25 workers, and a few files of its own.
        let fit_files = raise_file_limit().saturating_sub(150) / 26 * 25;
        let workers =
            WORKERS_MAX.min(WORKERS_PER_CORE * cores() as u64).min(fit_files).max(4) / 4 * 4;
        let fault = Fault::Kill { target: VICTIM.into() };
        Plan {
            nodes: cluster.nodes_path(),
            workers: workers as u32,
            rate: Some(workers * JOBS_PER_WORKER),
            duration: self.duration,
            warmup: 2,
            take: Taking::Booking,
            faults: vec![TimedFault { second: self.duration / 2, fault }],
            ..Plan::parse_from(["hot-queue"])
        }
    }
}

fn explain_access(cluster: &Cluster) -> Result<()> {
    println!();
    for region in REGIONS {
        println!("  {region:10} redis-cli -p {}", cluster.addr(region)?.port());
    }
    println!("  {:10} http://{}\n", "live page", cluster.http_addr("eu")?);
    Ok(())
}

fn summarise(report: &Report) -> Result<()> {
    let [before, after] = &report.phases[..] else { anyhow::bail!("the kill came too late") };
    let ms = |ms: Option<f64>| ms.map_or("-".into(), |ms| format!("{ms:.0}"));
    println!("\nTake latency, ms   all four regions       through and after the kill");
    println!("                 p50    p99    max        p50    p99    max   longest gap");
    for region in REGIONS {
        let [before, after] = [before, after].map(|phase| &phase.latency[&Class::Pop][region]);
        let [before_ms, after_ms] = [before, after]
            .map(|row| format!("{:>7}{:>7}{:>7}", ms(row.p50_ms), ms(row.p99_ms), ms(row.max_ms)));
        match region {
            VICTIM => println!("  {region:11}{before_ms}        killed"),
            _ => println!("  {region:11}{before_ms}    {after_ms}{:>14}", after.longest_gap_ms),
        }
    }
    if let Some(jobs) = report.jobs {
        let total = jobs.popped + jobs.still_listed + jobs.in_doubt + jobs.lost;
        let row = |name: &str, count: u64, note: &str| {
            println!("{}", format!("  {name:18}{count:>9}  {note}").trim_end());
        };
        println!("\nJobs that went in");
        row("acknowledged", jobs.pushed, "");
        row("unacknowledged", jobs.unacknowledged, "saved, but the push's reply never came");
        row("in all", jobs.pushed + jobs.unacknowledged, "");
        println!("Where they are");
        row("booked", jobs.popped, "");
        row("still queued", jobs.still_listed, "");
        row("still leased", jobs.in_doubt, "");
        row("lost", jobs.lost, "");
        row("in all", total, "");
        println!("Came back by themselves when their leases ended: {}", jobs.retaken);
        println!("Booked twice: {}", jobs.duplicated);
    }
    for trouble in report.wrong_examples.iter().chain(&report.warnings) {
        println!("{}", textwrap::fill(&format!("Warning: {trouble}"), 80));
    }
    println!("{}", if report.failed { "FAILED: a promise was broken.\n" } else { "" });
    Ok(())
}
