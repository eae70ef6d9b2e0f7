//! What the first machine does with everyone's results.
//!
//! For each run it keeps `NAME.record`, which `waybill bench merge` reads, and `NAME.costs`.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, thread};

use anstream::println;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::machine::{Machine, collect};
use crate::bench::{ALL, Class, Record, Report, Row};
use crate::measure::cost::{Metrics, spread};
use crate::measure::summary::{by_region, failures, figure, verdict};

pub(super) const METRICS: [&str; 10] = [
    "clock_error_seconds",
    "clock_wall_ahead_seconds",
    "lane_open",
    "lane_head_start_seconds",
    "seals_total",
    "resident_bytes",
    "data_bytes",
    "replica_reads_total",
    "replica_reads_waited_total",
    "replica_read_wait_seconds_total",
];

/// What one run cost one machine.
#[derive(Serialize, Deserialize)]
pub(super) struct Costs {
    /// The system that was measured.
    pub label: String,
    /// The cores that the whole machine used, that its host withheld, and that the server used.
    pub busy: f64,
    pub stolen: f64,
    pub server: f64,
    /// Sent by the whole machine in a second.
    pub packets: f64,
    /// The node's [`METRICS`] in each second.
    pub metrics: Vec<Metrics>,
}

pub(super) fn gather(machine: &Machine, name: &str) -> Result<()> {
    let fetch = |node| {
        let costs: Costs = serde_json::from_slice(&collect(node, &format!("{name}.costs"))?)?;
        let record: Record = serde_json::from_slice(&collect(node, &format!("{name}.record"))?)?;
        anyhow::Ok(((node.name.as_str(), costs), record))
    };
    let (costs, parts): (BTreeMap<_, _>, Vec<_>) = thread::scope(|scope| {
        let fetching =
            Vec::from_iter(machine.nodes.iter().map(|it| scope.spawn(move || fetch(it))));
        fetching.into_iter().filter_map(|it| it.join().expect("it does not panic").ok()).unzip()
    });
    if parts.is_empty() {
        println!("{name}: no generator finished");
        return Ok(());
    }
    let folder = machine.results();
    Record::merged(parts)?.save(&folder.join(format!("{name}.record")))?;
    fs::write(folder.join(format!("{name}.costs")), serde_json::to_vec(&costs)?)?;
    describe(&folder, name)
}

pub(super) fn show(folder: &Path, name: &str) -> Result<()> {
    let runs = (0..).map(|turn| format!("{name}.{turn}"));
    let tried = runs.take_while(|run| folder.join(format!("{run}.part")).exists());
    tried.into_iter().try_for_each(|run| describe(folder, &run))
}

fn report(folder: &Path, name: &str) -> Result<Report> {
    Ok(Report::new(&Record::load(&folder.join(format!("{name}.record")))?))
}

fn failed_percent(rows: &[&Row]) -> f64 {
    let [failed, ok] =
        [failures, |row: &Row| row.ok].map(|of| rows.iter().map(|it| of(it)).sum::<u64>());
    100.0 * failed as f64 / (failed + ok).max(1) as f64
}

fn describe(folder: &Path, name: &str) -> Result<()> {
    let (report, mut parts) = (report(folder, name)?, Vec::new());
    let machines: BTreeMap<String, Costs> =
        serde_json::from_slice(&fs::read(folder.join(format!("{name}.costs")))?)?;
    for class in [Class::Booked, Class::Read, Class::Write, Class::Pop] {
        let Some(rows) = report.latency.get(&class) else { continue };
        let [median, tail, max] =
            [rows[ALL].p50_ms, rows[ALL].p99_ms, rows[ALL].max_ms].map(figure);
        let median =
            if class == Class::Booked { by_region(&report, |it| rows[it].p50_ms) } else { median };
        let tail = if [Class::Booked, Class::Pop].contains(&class) {
            by_region(&report, |it| rows[it].p99_ms)
        } else {
            tail
        };
        let mut part = format!("{} p50 {median} p99 {tail} max {max}", class.name());
        if failures(&rows[ALL]) > 0 {
            part += &format!(" failed {:.3}%", failed_percent(&[&rows[ALL]]));
        }
        parts.push(part);
    }
    let totals = Vec::from_iter(report.latency.values().map(|rows| &rows[ALL]));
    let rate: f64 = totals.iter().map(|row| row.per_second).sum();
    parts.push(format!("{rate:.0}/s, {:.3}% failed", failed_percent(&totals)));
    let cores = |of: fn(&Costs) -> f64| {
        let [_, median, most] = spread(machines.values().map(of));
        format!("{median:.2}/{most:.2}")
    };
    let (server, busy, stolen) =
        (cores(|it| it.server), cores(|it| it.busy), cores(|it| it.stolen));
    parts.push(format!("cores (median/most) server {server} machine {busy} stolen {stolen}"));
    let [_, packets, most] = spread(machines.values().map(|it| it.packets));
    let each = machines.values().map(|it| it.packets).sum::<f64>() / rate.max(1.0);
    parts.push(format!("packets/s {packets:.0}/{most:.0}, {each:.2} for each operation"));

    // For each machine, the values that a metric took.
    let series = |metric: &'static str| {
        machines
            .values()
            .map(move |it| it.metrics.iter().filter_map(move |it| it.get(metric).copied()))
    };
    let [_, error, worst] = spread(series("clock_error_seconds").flatten()).map(|it| 1000.0 * it);
    let [behind, _, ahead] = spread(series("clock_wall_ahead_seconds").filter_map(Iterator::last));
    parts.push(format!(
        "clock error {error:.1}/{worst:.1} wall skew {:.0}",
        1000.0 * (ahead - behind)
    ));
    let growth = |metric| {
        let grown = series(metric)
            .filter_map(|values| Some(spread(values.clone())[2] - values.clone().next()?));
        grown.fold(0.0, |sum, it| sum + it)
    };
    let waited = growth("replica_reads_waited_total");
    if waited > 0.0 {
        let percent = 100.0 * waited / growth("replica_reads_total");
        let mean = 1000.0 * growth("replica_read_wait_seconds_total") / waited;
        parts.push(format!("{percent:.1}% of reads waited, {mean:.1} on average"));
    }
    parts.extend([format!("seals {:.0}", growth("seals_total")), verdict(&report)]);
    parts.extend(report.errors.first().map(|(error, count)| format!("{count} of {error}")));
    parts.extend(report.warnings.iter().filter(|it| !it.contains("fell behind")).cloned());
    let label = machines.values().next().map_or("", |it| &it.label);
    println!("{name} {label}: {}", parts.join("; "));
    Ok(())
}

pub(super) fn phases(folder: &Path, name: &str, phases: &[String]) -> Result<()> {
    let report = report(folder, name)?;
    for phase in phases {
        let (seconds, faulty) = phase.split_once(':').unwrap_or((phase, ""));
        let (from, to) = seconds.split_once('-').context("write a phase as in 10-100:eu")?;
        let timeline = report.timeline.iter().take(to.parse()?).skip(from.parse()?);
        let mut parts = Vec::new();
        for class in
            report.latency.keys().filter(|it| [Class::Booked, Class::Pop, Class::Read].contains(it))
        {
            let rows = timeline.clone().flat_map(|second| &second[class]);
            let elsewhere = rows.filter(|(region, _)| ![ALL, faulty].contains(&region.as_str()));
            let rows = Vec::from_iter(elsewhere.map(|(_, row)| row));
            let [.., slowest] = spread(rows.iter().filter_map(|row| row.max_ms));
            let [_, tail, _] = spread(rows.iter().map(|row| row.p99_ms.unwrap_or(0.0)));
            let (name, failed) = (class.name(), failed_percent(&rows));
            parts.push(format!(
                "{name} slowest {slowest:.0}, usual p99 {tail:.0}, {failed:.3}% failed"
            ));
        }
        if let Some(row) = report.latency.get(&Class::Pop).and_then(|rows| rows.get(faulty)) {
            parts.push(format!("the run's longest gap in {faulty}'s pops {}", row.longest_gap_ms));
        }
        println!("{phase}: {}", parts.join("; "));
    }
    Ok(())
}
