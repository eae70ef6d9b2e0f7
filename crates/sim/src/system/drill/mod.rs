//! Seeded overloads with no fault beside them, so that the judge can excuse nothing.
//!
//! The cluster has two shards in four regions, on [finite](super::finite) nodes. The *hot* shard is
//! struck by a [`Cause`], and the other is a bystander.

pub mod command;
mod report;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use cluster::ReadProof;

use anstream::println;

pub use self::report::Report;
use super::judge::overload::RECOVERY;
use super::load::{Command, Load, Span, Traffic};
pub use super::pressure::Shortage;
use super::{Capacity, Plan, Verdict, World, judge};
use crate::bandwidth::Bandwidth;
use crate::dice::Dice;

const HOT: usize = 0;
const HOT_NODES: Range<usize> = 0..4;
const BYSTANDER: usize = 1;
const OTHER_NODES: Range<usize> = 4..8;

const WARM_UP: Duration = Duration::from_secs(1);
/// How long it is measured before the cause, and once it should have recovered.
const CALM: Duration = Duration::from_secs(2);
/// A cause has this many stages. Only a surge differs from one to the next.
const STAGES: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub enum Cause {
    /// One of the hot shard's nodes runs short. At a `severity` of 1 it can carry about half the load.
    SlowNode { region: usize, shortage: Shortage, severity: u32 },
    /// All its nodes have to wait for their cores, each up to this many milliseconds at a time.
    BusyNodes { longest_waits: [u64; 4] },
    /// Its clients offer four times as much, then eight, then sixteen.
    Surge,
}

#[derive(Clone, Copy, Debug)]
pub struct Drill {
    pub seed: u64,
    /// Scales the round trips between regions.
    pub distance: f64,
    pub jitter: Duration,
    /// Whether a loader in each region writes to the hot shard as fast as it is answered.
    pub has_loaders: bool,
    pub cause: Cause,
    /// How long the cause lasts.
    pub length: Duration,
    pub reads: ReadProof,
}

impl Drill {
    pub fn draw(seed: u64) -> Drill {
        use Shortage::*;
        let mut dice = Dice::named(seed, "drill");
        let (distance, jitter) = (dice.pick(&[1.0, 1.0, 0.4, 2.0]), dice.millis(&[0, 1, 10]));
        let cause = match seed % 8 {
            0 => Cause::Surge,
            1 => {
                let worst = dice.pick(&[30, 60, 120]);
                Cause::BusyNodes { longest_waits: [(); 4].map(|()| worst / dice.pick(&[1, 2, 3])) }
            }
            kind => Cause::SlowNode {
                region: dice.below(4),
                shortage: [ReplicaCpu, Cores, Packets, Outbound, Inbound, Disk][kind as usize - 2],
                severity: dice.pick(&[1, 3, 10]),
            },
        };
        let has_loaders = dice.chance(0.6) && matches!(cause, Cause::SlowNode { .. });
        let (length, reads) = (Duration::from_secs(12), ReadProof::default());
        Drill { seed, distance, jitter, has_loaders, cause, length, reads }
    }

    /// Fails only on a wrong answer. [`Report::verdicts`] judges the rest.
    pub fn run(self, is_traced: bool) -> Verdict<Report> {
        // A bystander needs a witness that is not in trouble, so an idle shard gives each region a third node.
        let shards = if self.reads == ReadProof::Local { 2 } else { 3 };
        let Drill { distance, jitter, reads, .. } = self;
        let plan = Plan { distance, jitter, reads, ..Plan::finite(shards, 4) };
        let mut world = World::new(plan, self.seed);
        HOT_NODES.for_each(|node| world.set_capacity(node, self.usual_capacity()));
        world.wait_until_whole()?;
        world.run_for(WARM_UP)?;
        world.net.traces_lanes = is_traced;
        let load = self.load(&world);
        let mut run = Run { world, load, is_traced };
        run.go_on(WARM_UP)?;
        let before = run.go_on(CALM)?;

        let mut stages = Vec::new();
        for stage in 0..STAGES {
            self.strike(&mut run, stage);
            stages.push(run.go_on(self.length / STAGES)?);
        }
        self.relent(&mut run);
        let after = run.go_on(RECOVERY + CALM)?;

        let Run { mut world, mut load, .. } = run;
        load.finish(&mut world)?;
        world.wind_down()?;
        judge::judge(&world)?;
        Ok(Report { drill: self, load, history: world.history, before, stages, after })
    }

    /// Smaller nodes fill with less load, which is quicker to simulate.
    fn usual_capacity(self) -> Capacity {
        match self.cause {
            Cause::SlowNode { .. } => Capacity::VM,
            Cause::BusyNodes { .. } | Cause::Surge => Capacity::VM.with_cores(0.2),
        }
    }

    fn load(self, world: &World) -> Load {
        let mut load = Load::new(Dice::named(self.seed, "load"));
        // A slow node's own clients cannot be helped. A busy shard's come by the direct route.
        let is_direct = !matches!(self.cause, Cause::SlowNode { .. });
        let gateways = if is_direct { HOT_NODES } else { OTHER_NODES };
        load.add_queue(world, &Vec::from_iter(gateways.clone()), HOT, 40.0);
        for node in gateways {
            load.add(world, Traffic::new(node, HOT, Command::Get(200), 20.0));
            if self.has_loaders {
                load.add(world, Traffic::bulk_loader(node, HOT, 32));
            }
        }
        load.add_queue(world, &Vec::from_iter(OTHER_NODES), BYSTANDER, 15.0);
        for node in OTHER_NODES {
            load.add(world, Traffic::new(node, BYSTANDER, Command::Get(10), 25.0));
        }
        load
    }

    fn strike(self, Run { world, load, .. }: &mut Run, stage: u32) {
        match self.cause {
            Cause::Surge => load.scale_rate(is_hot, if stage == 0 { 4.0 } else { 2.0 }),
            _ if stage > 0 => {}
            Cause::SlowNode { region, shortage, severity } => {
                world.set_capacity(region, slow_capacity(shortage, severity));
            }
            Cause::BusyNodes { longest_waits } => {
                for (node, wait) in HOT_NODES.zip(longest_waits.map(Duration::from_millis)) {
                    let busy = Capacity { longest_wait_for_core: wait, ..Capacity::VM };
                    world.set_capacity(node, busy.with_cores(0.3));
                }
            }
        }
    }

    fn relent(self, Run { world, load, .. }: &mut Run) {
        match self.cause {
            Cause::Surge => load.scale_rate(is_hot, 1.0 / 16.0),
            _ => HOT_NODES.for_each(|node| world.set_capacity(node, self.usual_capacity())),
        }
    }
}

fn is_hot(traffic: &Traffic) -> bool {
    traffic.shard == HOT
}

fn slow_capacity(shortage: Shortage, severity: u32) -> Capacity {
    let (mut capacity, share) = (Capacity::VM, 1.0 / f64::from(severity));
    match shortage {
        Shortage::GatewayCpu => capacity.gateway_cores = 0.1 * share,
        Shortage::ReplicaCpu => capacity.replica_cores = 0.06 * share,
        Shortage::Cores => {
            capacity = capacity.with_cores(0.2);
            capacity.longest_wait_for_core = Duration::from_millis(50) * severity;
        }
        Shortage::Packets => capacity.packets_per_second = 5000.0 * share,
        Shortage::Outbound => capacity.network_bytes_per_second = 4e6 * share,
        Shortage::Inbound => {
            capacity.inbound =
                Bandwidth { bytes_per_second: 1_500_000 / severity, ..capacity.inbound };
        }
        Shortage::Disk => capacity.disk_bytes_per_second = 6e6 * share,
    }
    capacity
}

struct Run {
    world: World,
    load: Load,
    is_traced: bool,
}

impl Run {
    fn go_on(&mut self, time: Duration) -> Verdict<Span> {
        let span = self.world.now()..self.world.now() + time;
        while self.world.now() < span.end {
            self.load.run_for(&mut self.world, Duration::from_millis(500))?;
            if self.is_traced {
                self.print_replicas();
            }
        }
        Ok(span)
    }

    fn print_replicas(&self) {
        let describe = |node: usize| {
            let process = self.world.nodes[node].process.as_ref().expect("no drill ends a node");
            let now = process.replica_side.now(process.clocks(&self.world.net).mono);
            let order = process.replica_side.hosted()[0].replica.order();
            let order::Status { lag, head_start, patience, .. } = order.status(now);
            let states = [
                (order.open_term().is_none(), " closed"),
                (order.is_slow(), " slow"),
                (order.is_left_behind(), " behind"),
                (!order.hears_majority(), " alone"),
            ];
            let states = String::from_iter(states.iter().filter(|it| it.0).map(|it| it.1));
            let [lag, head_start, patience] = [lag, head_start, patience].map(|it| it.as_millis());
            format!("{lag:5} {head_start:3} {patience:4}{states:<20}")
        };
        let (time, replicas) = (self.world.now().as_secs_f64(), HOT_NODES.map(describe));
        let replicas = Vec::from_iter(replicas).join("|");
        println!("{time:10.6} lag, head start, patience: {replicas}");
    }
}

impl fmt::Display for Drill {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Drill { seed, distance, jitter, has_loaders, cause, .. } = *self;
        write!(f, "{seed}: ")?;
        match cause {
            Cause::SlowNode { region, shortage, severity } => {
                write!(f, "{shortage:?} {severity} in {region}")?;
            }
            Cause::BusyNodes { longest_waits } => write!(f, "busy {longest_waits:?}")?,
            Cause::Surge => write!(f, "surge")?,
        }
        let loaders = if has_loaders { ", loaders" } else { "" };
        write!(f, "{loaders}, RTTs x{distance} +{}", jitter.as_millis())
    }
}
