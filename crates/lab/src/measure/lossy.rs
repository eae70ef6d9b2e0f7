//! `waybill measure lossy`.

use anstream::println;
use anyhow::Result;

use super::cost::{Metrics, cpu_seconds, link_traffic, summed_metrics};
use super::neighbour::Neighbour;
use super::rig::Rig;
use super::summary::{by_region, failures, figure, verdict};
use crate::bench::{ALL, Class};
use crate::local::Impairment;
use crate::system::Interrupt;

/// The keys are few, so most reads meet a recent write.
const LOAD: &str = "mixed --small-keys --keys 1000 --rate 10000 --connections 400 --duration 20";

/// The hot queue, with reads and writes of hot keys beside it, over links that lose real packets
///
/// Each case gets a fresh cluster, whose links turn bad as the warm-up begins. Latencies are in ms,
/// for us-east/us-west/eu/ap and then over all. Bytes and CPU are those of the measured seconds.
/// Unless you are root, run it in `unshare -rn`.
#[derive(clap::Args)]
pub struct Lossy {
    /// What every link loses [default: each in turn, or only what --loss and --burst say]
    cases: Vec<Case>,
    /// Pops a second
    #[arg(long, default_value_t = 25_000)]
    rate: u64,
    /// Narrow the link between us-east and ap to this, and send a TCP flow through it too
    #[arg(long, value_name = "BYTES-PER-SECOND")]
    bottleneck: Option<u64>,
    /// Measure Redis with WAIT 2 instead
    #[arg(long, conflicts_with = "program")]
    redis: bool,
    #[command(flatten)]
    rig: Rig,
}

#[derive(clap::ValueEnum, Clone, Copy)]
enum Case {
    /// No packet
    None,
    /// One packet in 1,000
    #[value(name = "0.1")]
    Slight,
    /// One packet in 100
    #[value(name = "1")]
    Heavy,
    /// All packets for 10 ms, about every 2 s
    Bursts,
}

impl Case {
    fn impairment(self) -> Impairment {
        let (loss_percent, burst_ms) = match self {
            Case::None => (0.0, 0),
            Case::Slight => (0.1, 0),
            Case::Heavy => (1.0, 0),
            Case::Bursts => (0.0, 10),
        };
        Impairment { loss_percent, burst_ms, ..Impairment::default() }
    }
}

impl Lossy {
    pub(super) fn run(mut self, interrupt: &Interrupt) -> Result<()> {
        self.rig.wan.packets = true;
        let is_lossy = self.rig.wan.loss_percent > 0.0 || self.rig.wan.burst_ms > 0;
        let cases = match &self.cases[..] {
            [] if is_lossy => &[Case::None],
            [] => clap::ValueEnum::value_variants(),
            cases => cases,
        };
        cases.iter().try_for_each(|case| self.measure(case.impairment(), interrupt))
    }

    fn measure(&self, links: Impairment, interrupt: &Interrupt) -> Result<()> {
        let (server, wait) = if self.redis { ("--redis", "--wait 2") } else { ("", "") };
        let trial = self.rig.up(server, interrupt)?;
        let load = trial.load(&format!("{LOAD} --hot-queue {} {wait}", self.rate))?;
        interrupt.sleep_until(load.start)?;
        trial.cluster.slow("all", None, links)?;
        let mut neighbour = None;
        if let bytes_per_second @ Some(_) = self.bottleneck {
            trial.cluster.slow("us-east", Some("ap"), Impairment { bytes_per_second, ..links })?;
            neighbour = Some(Neighbour::start(trial.cluster.peer_addr("us-east", "ap")?.ip())?);
        }
        let neighbours_bytes = || neighbour.as_ref().map_or(0, Neighbour::received_bytes);
        let names = trial.cluster.nodes()?.into_iter().map(|node| node.name);
        let ports = Vec::from_iter(names.filter_map(|name| trial.cluster.http_addr(&name).ok()));
        interrupt.sleep_until(load.measured_from)?;
        let metrics_before = summed_metrics(&ports);
        let neighbours_bytes_before = neighbours_bytes();
        let (nodes, seconds) = (trial.pids("all")?, load.duration.as_secs_f64());
        let (cpu_before, [bytes_before, packets_before]) = (cpu_seconds(&nodes), link_traffic());
        trial.sleep(load.duration)?;
        let (cpu, [bytes, packets]) = (cpu_seconds(&nodes) - cpu_before, link_traffic());
        let neighbours_rate = (neighbours_bytes() - neighbours_bytes_before) as f64 / seconds;
        let (megabytes, packets) = ((bytes - bytes_before) / 1e6, packets - packets_before);
        let repairs = repairs(&metrics_before, &summed_metrics(&ports));

        let report = load.report()?;
        let loss = links.loss_percent.max(self.rig.wan.loss_percent);
        let burst = links.burst_ms.max(self.rig.wan.burst_ms);
        let mut parts = Vec::new();
        for class in [Class::Pop, Class::Read] {
            let Some(rows) = report.latency.get(&class) else { continue };
            let (name, rate, all) = (class.name(), rows[ALL].per_second, figure(rows[ALL].p99_ms));
            let regions = by_region(&report, |region| rows[region].p99_ms);
            let slowest = figure(rows[ALL].max_ms);
            parts.push(format!("{name} {rate:.0}/s p99 {regions} all {all} slowest {slowest}"));
        }
        let failed: u64 = report.latency.values().map(|rows| failures(&rows[ALL])).sum();
        let nil = report.latency.get(&Class::Pop).map_or(0, |rows| rows[ALL].misses.nil);
        parts.extend([
            format!("failed {failed} nil {nil}"),
            format!("between regions {megabytes:.1} MB in {packets:.0} packets"),
            format!("nodes' cpu {cpu:.2} s in {seconds:.0} s"),
            verdict(&report),
        ]);
        parts.extend((!self.redis).then_some(repairs));
        parts.extend(self.bottleneck.map(|rate| {
            format!("the TCP flow got {:.0}% of the link", 100.0 * neighbours_rate / rate as f64)
        }));
        println!("loss {loss}% bursts {burst} ms: {}", parts.join("; "));
        Ok(())
    }
}

/// What the nodes say that they did about the loss.
fn repairs(before: &Metrics, after: &Metrics) -> String {
    let [seals, lost, repaired, parity, fallbacks] = [
        "seals",
        "peer_lost_packets",
        "peer_repaired_packets",
        "peer_parity_bytes",
        "peer_fallbacks",
    ]
    .map(|name| {
        let value = |metrics: &Metrics| *metrics.get(&format!("{name}_total")).unwrap_or(&0.0);
        value(after) - value(before)
    });
    let parity = parity / 1e6;
    format!(
        "QUIC lost {lost} repaired {repaired} parity {parity:.1} MB fallbacks {fallbacks}; seals heard of {seals}"
    )
}
