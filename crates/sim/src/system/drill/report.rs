//! What became of a drill, and what the judge demands of it.

use std::fmt;

use super::{BYSTANDER, Cause, Drill, is_hot};
use crate::Violation;
use crate::system::History;
use crate::system::judge::overload::{
    Closure, check_goes_on, check_goodput, check_lanes_stay_open, check_one_lane_closes,
    check_recovery, check_unnoticed, closures,
};
use crate::system::load::{Command, Load, Span, Traffic};

pub struct Report {
    pub(super) drill: Drill,
    pub(super) load: Load,
    pub(super) history: History,
    pub(super) before: Span,
    pub(super) stages: Vec<Span>,
    pub(super) after: Span,
}

impl Report {
    /// Every promise that the drill broke.
    pub fn verdicts(&self) -> Vec<Violation> {
        let Report { load, history, before, stages, after, .. } = self;
        let (during, all) = (&self.during(), &(before.start..after.end));
        let mut verdicts = Vec::new();
        for reads in [false, true] {
            let is_bystander = |it: &Traffic| it.shard == BYSTANDER && is_read(it) == reads;
            verdicts.push(check_unnoticed(load, is_bystander, before, during));
        }
        verdicts.push(check_recovery(load, history, is_hot_write, before, after));
        match self.drill.cause {
            Cause::SlowNode { region, .. } => {
                verdicts.push(check_goes_on(load, is_hot_write, before, during));
                verdicts.push(check_one_lane_closes(history, region, all));
            }
            // A node that stalls with no warning cannot be told from a dead one.
            Cause::BusyNodes { .. } => {
                verdicts.push(check_lanes_stay_open(history, &(stages[1].start..after.end)));
            }
            Cause::Surge => {
                let spans = [std::slice::from_ref(before), stages].concat();
                verdicts.push(check_goodput(load, is_hot_write, &spans));
                verdicts.push(check_lanes_stay_open(history, all));
            }
        }
        verdicts.into_iter().filter_map(Result::err).collect()
    }

    fn during(&self) -> Span {
        self.before.end..self.after.start
    }

    fn slow_region(&self) -> Option<usize> {
        match self.drill.cause {
            Cause::SlowNode { region, .. } => Some(region),
            _ => None,
        }
    }

    /// The heading for the lines that a report prints as.
    pub const HEADING: &str = "failed  work %   pops p50/p99/most  its region's  reads  closed";
}

fn is_read(traffic: &Traffic) -> bool {
    matches!(traffic.command, Command::Get(_))
}

fn is_hot_write(traffic: &Traffic) -> bool {
    is_hot(traffic) && !is_read(traffic)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (load, during) = (&self.load, &self.during());
        let is_near = |it: &Traffic| Some(it.node % 4) == self.slow_region();
        let is_pop = |it: &Traffic| is_hot(it) && it.command == Command::Pop;
        let pops = load.measure(during, |it| is_pop(it) && !is_near(it));
        let [median, p99, most] = [50, 99, 100].map(|it| pops.percentile(it).as_millis());
        let near = load.measure(during, |it| is_pop(it) && is_near(it)).percentile(99).as_millis();
        let reads = load.measure(during, |it| is_hot(it) && is_read(it) && !is_near(it));
        let reads = reads.percentile(99).as_millis();

        let all = self.before.start..self.after.end;
        let failed = load.measure(&all, is_hot_write).failed();
        let work = |span| load.measure(span, is_hot_write).goodput;
        let work = work(during) / work(&self.before) * 100.0;
        let is_slow = |it: &Closure| Some(it.node) == self.slow_region();
        let (own, others): (Vec<_>, _) =
            closures(&self.history, &all).into_iter().partition(is_slow);
        write!(f, "{failed:6} {work:7.0}   {median:5} {p99:5} {most:5} {near:13} {reads:6} ")?;
        write!(f, "{:3} +{:2}", own.len(), others.len())
    }
}
