//! A report in one line.

use std::collections::BTreeMap;

use crate::bench::{ALL, Class, Misses, Report, Row};

/// A latency that a row has, and its name.
pub(super) type Column = (&'static str, fn(&Row) -> Option<f64>);
pub(super) const P50: Column = ("p50", |row| row.p50_ms);
pub(super) const P99: Column = ("p99", |row| row.p99_ms);
pub(super) const P999: Column = ("p999", |row| row.p999_ms);
pub(super) const MAX: Column = ("max", |row| row.max_ms);

pub(super) fn figure(ms: Option<f64>) -> String {
    ms.map_or("-".into(), |ms| format!("{ms:.*}", if ms < 10.0 { 2 } else { 0 }))
}

/// A figure for each region, with slashes between.
pub(super) fn by_region(report: &Report, ms: impl Fn(&str) -> Option<f64>) -> String {
    Vec::from_iter(report.regions.iter().map(|region| figure(ms(region)))).join("/")
}

pub(super) fn failures(row: &Row) -> u64 {
    row.misses.refused + row.misses.unknown + row.misses.unsent
}

/// The generator's lag, and a broken promise or a check that could not be made.
pub(super) fn verdict(report: &Report) -> String {
    let lag = format!("generator lag p99 {:.1}", report.generator.lag_p99_ms);
    match report.failed || report.jobs.is_none() {
        true => format!("{lag}; FAILED {:?} {:?}", report.jobs, report.wrong_examples.first()),
        false => lag,
    }
}

fn class(report: &Report, class: Class, rows: &BTreeMap<String, Row>, shown: &[Column]) -> String {
    let mut text = format!("{} {:.0}/s", class.name(), rows[ALL].per_second);
    for (name, ms) in shown {
        let figures = match class {
            Class::Booked | Class::Pop | Class::Pickup | Class::Read => {
                by_region(report, |it| ms(&rows[it]))
            }
            _ => figure(ms(&rows[ALL])),
        };
        text += &format!(" {name} {figures}");
    }
    let Misses { nil, refused, unknown, unsent, .. } = rows[ALL].misses;
    let misses = [("nil", nil), ("refused", refused), ("unknown", unknown), ("unsent", unsent)];
    for (name, count) in misses.into_iter().filter(|&(_, count)| count > 0) {
        text += &format!(" {name} {count}");
    }
    text
}

/// `by_second` names the classes whose p99 is also shown over time.
pub(super) fn summarise(report: &Report, by_second: &[String]) -> String {
    let main = report.main_class().unwrap_or(Class::Pop);
    let is_central = |it: Class| it == main || it == Class::Pickup || it == Class::Read;
    let mut parts = Vec::new();
    for (&it, rows) in &report.latency {
        let is_refused = rows[ALL].misses.refused > 0 && report.phases.is_empty();
        if is_central(it) || it == Class::Push && is_refused {
            parts.push(class(report, it, rows, &[P50, P99, P999, MAX]));
        } else if [Class::Write, Class::Queue].contains(&it) {
            parts.push(class(report, it, rows, &[P99]));
        }
    }
    for phase in &report.phases {
        let central = phase.latency.iter().filter(|(it, _)| is_central(**it));
        let classes = central.map(|(&it, rows)| class(report, it, rows, &[P99, MAX]));
        parts.push(format!("after {}: {}", phase.after, Vec::from_iter(classes).join(", ")));
    }
    if let (Some(fault), Some(last)) = (report.faults.first(), report.phases.last()) {
        // From two seconds after the first fault, until the second.
        let seconds = fault.second as usize + 2..last.seconds.start as usize;
        let gone = report.timeline.get(seconds).unwrap_or_default();
        let worst = |region: &str| {
            gone.iter().filter_map(|second| second[&main][region].p99_ms).reduce(f64::max)
        };
        parts.push(format!("meanwhile, the worst second's p99 {}", by_region(report, worst)));
    }
    for it in report.latency.keys().filter(|it| by_second.contains(&it.name().into())) {
        let figures = report.timeline.iter().map(|second| figure(second[it][ALL].p99_ms));
        parts.push(format!("{} p99 by second {}", it.name(), Vec::from_iter(figures).join(" ")));
    }
    parts.push(verdict(report));
    parts.join("; ")
}
