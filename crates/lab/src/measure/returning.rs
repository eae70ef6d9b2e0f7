//! A replica comes back: `waybill measure heal` and `rebuild`.

use std::fs;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::Result;

use super::cost::{link_traffic, metrics};
use super::rig::{Load, Rig, Trial};
use super::summary::{by_region, failures, figure, verdict};
use crate::bench::{Class, Report};
use crate::local::Impairment;
use crate::system::Interrupt;

/// The region that leaves and returns. It is the farthest from the others.
const AWAY: &str = "ap";
/// A replica that has applied all but this much holds every saved envelope, and so acknowledges the next.
const CURRENT_WITHIN_SECONDS: f64 = 0.5;

/// A region returns after a cut, under the hot queue and reads of hot keys
///
/// It prints when the region's replica was current, so that it counted towards the majority, and when its
/// lane was open. Latencies are in ms from the heal on, for us-east/us-west/eu/ap.
#[derive(clap::Args)]
pub struct Heal {
    /// Seconds that ap is cut off
    #[arg(long, default_value_t = 10)]
    cut: u32,
    /// Kill eu this many seconds after the heal, so that the shard needs ap
    #[arg(long, value_name = "S")]
    kill_after: Option<u32>,
    /// Pops a second
    #[arg(long, default_value_t = 25_000)]
    rate: u64,
    #[command(flatten)]
    rig: Rig,
}

impl Heal {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let (healed, ended) = (self.cut + 1, self.cut + 16);
        let kill = self.kill_after.map(|after| format!("--fault '{}:kill eu'", healed + after));
        let trial = self.rig.up("", interrupt)?;
        let load = trial.load(&format!(
            "mixed --small-keys --keys 1000 --rate 40000 --connections 400 --hot-queue {} \
             --duration {ended} --fault '1:cut {AWAY}' --fault '{healed}:heal' {}",
            self.rate,
            kill.unwrap_or_default()
        ))?;
        let from = load.measured_from + Duration::from_secs(healed.into());
        interrupt.sleep_until(from)?;
        let times = watch_return(&trial, from, load.measured_from + load.duration)?;
        println!("{times}; {}", felt(load, healed)?);
        Ok(())
    }
}

/// A node is rebuilt from an empty disk, under load
///
/// It prints when the new replica was current, and when its lane was open. Latencies are in ms from its
/// start on, for us-east/us-west/eu/ap. The default needs 5 GB of memory, and 8 of disk.
#[derive(clap::Args)]
pub struct Rebuild {
    /// The size of the data
    #[arg(long, default_value_t = 1000)]
    megabytes: u32,
    /// Seconds for which the load runs, and the rebuild is awaited
    #[arg(long, default_value_t = 40)]
    limit: u32,
    /// Let only this many bytes a second pass between ap and eu
    #[arg(long, value_name = "BYTES")]
    slow_peer: Option<u64>,
    /// Pops a second
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    #[command(flatten)]
    rig: Rig,
}

impl Rebuild {
    pub(super) fn run(mut self, interrupt: &Interrupt) -> Result<()> {
        // The links turn bad only once the keys are written.
        let (loss_percent, burst_ms) = (self.rig.wan.loss_percent, self.rig.wan.burst_ms);
        (self.rig.wan.loss_percent, self.rig.wan.burst_ms) = (0.0, 0);
        let links = Impairment { loss_percent, burst_ms, ..Impairment::default() };
        let trial = self.rig.up("", interrupt)?;
        let cluster = &trial.cluster;
        cluster.kill(AWAY)?;
        cluster.wipe(AWAY)?;
        let load = trial.load(&format!(
            "mixed --only us-east,us-west,eu --keys {} --rate 8000 --connections 300 --hot-queue {} \
             --workers 3000 --duration {}",
            self.megabytes * 132,
            self.rate,
            self.limit
        ))?;
        interrupt.sleep_until(load.start)?;
        cluster.slow("all", None, links)?;
        if let Some(rate) = self.slow_peer {
            cluster.slow(AWAY, Some("eu"), Impairment { bytes_per_second: Some(rate), ..links })?;
        }
        interrupt.sleep_until(load.measured_from)?;
        let [bytes_before, _] = link_traffic();
        cluster.start(AWAY)?;
        let times = watch_return(&trial, load.measured_from, load.measured_from + load.duration)?;
        let megabytes = (link_traffic()[0] - bytes_before) / 1e6;
        let traffic = self.rig.wan.packets.then(|| format!("between regions {megabytes:.0} MB; "));
        println!("{times}; {}{}", traffic.unwrap_or_default(), felt(load, 0)?);
        let log = fs::read_to_string(cluster.log_path(&format!("{AWAY}-0")))?;
        let is_step = |line: &&str| ["stripe", "peer's state"].iter().any(|it| line.contains(it));
        log.lines().filter(is_step).for_each(|line| println!("{line}"));
        Ok(())
    }
}

/// Waits until the lane of the replica that returns is open. Says how long after `from` it was current, and open.
fn watch_return(trial: &Trial, from: Instant, until: Instant) -> Result<String> {
    let http = trial.cluster.http_addr(AWAY)?;
    let (mut current, mut open) = (None, None);
    while open.is_none() && Instant::now() < until {
        let metrics = metrics(http, Duration::from_secs(1));
        let lag = metrics.get("replica_lag_seconds").copied().unwrap_or(f64::NAN);
        if lag < CURRENT_WITHIN_SECONDS {
            current.get_or_insert(from.elapsed());
            open = (metrics.get("lane_open") == Some(&1.0)).then(|| from.elapsed());
        }
        trial.sleep(Duration::from_millis(50))?;
    }
    let text = |time: Option<Duration>| time.map_or("never".into(), |it| format!("after {it:.1?}"));
    Ok(format!("current {}; lane open {}", text(current), text(open)))
}

/// What the clients met from this second on.
fn felt(load: Load, from: u32) -> Result<String> {
    let record = load.record()?;
    let report = Report::for_seconds(&record, from..record.duration());
    let mut parts = Vec::new();
    for class in [Class::Pop, Class::Read] {
        let Some(rows) = report.latency.get(&class) else { continue };
        let slowest = by_region(&report, |region| rows[region].max_ms);
        let failed = report.regions.iter().map(|region| failures(&rows[region]).to_string());
        let failed = Vec::from_iter(failed).join("/");
        let gap = figure(Some(rows[crate::bench::ALL].longest_gap_ms as f64));
        parts.push(format!("slowest {} {slowest} failed {failed} longest gap {gap}", class.name()));
    }
    parts.push(verdict(&report));
    Ok(parts.join("; "))
}
