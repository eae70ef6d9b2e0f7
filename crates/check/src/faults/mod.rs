//! Injecting a [`Schedule`] of faults into a local cluster, all from outside its processes.
//!
//! Each fault is one function that breaks something, calls [`Act::hold`], and mends it. The faults
//! of an episode run on threads of their own.

mod ambushes;
mod clocks;
mod disks;
mod log_only;
mod network;
mod pressure;
mod processes;
mod schedule;
mod watch;

use std::sync::{Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lab::local::shim::Disk;
pub use lab::local::shim::Shim;
use lab::local::{Cluster, Fault, REGIONS, RoundTrips};
use lab::system::Interrupt;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::ambushes::Step;
use self::schedule::{Episode, Strike};
pub use self::schedule::{Kind, Schedule};
use crate::clients::Load;
use crate::record::{Entry, Window};

const DAY_MILLIS: i64 = 24 * 3600 * 1000;

pub struct Injector<'a> {
    cluster: &'a Cluster,
    load: &'a Load<'a>,
    shim: Option<&'a Shim>,
    rtt: RoundTrips,
    interrupt: &'a Interrupt,
    /// Held while processes are killed and started, so that none starts on a half-swapped disk.
    hands: Mutex<()>,
    /// The cuts and slow links in force, by the seed of the strike that made them.
    network: Mutex<Vec<(u64, Fault)>>,
    /// A node's name for each time that its files were damaged on purpose.
    damaged: Mutex<Vec<String>>,
    /// Held for reading while the nodes are starved of the processor.
    starvation: RwLock<()>,
}

/// One fault in progress.
struct Act<'a> {
    injector: &'a Injector<'a>,
    cluster: &'a Cluster,
    strike: &'a Strike,
    region: &'static str,
    node: &'a str,
    random: ChaCha8Rng,
    window: Window,
}

impl<'a> Injector<'a> {
    pub fn new(
        cluster: &'a Cluster,
        load: &'a Load<'a>,
        shim: Option<&'a Shim>,
        rtt: RoundTrips,
        interrupt: &'a Interrupt,
    ) -> Injector<'a> {
        let (hands, network, damaged, starvation) = Default::default();
        Injector { cluster, load, shim, rtt, interrupt, hands, network, damaged, starvation }
    }

    /// Plays episodes until `deadline`, or until the cluster fails to recover from one.
    pub fn play(
        &self,
        schedule: Schedule,
        deadline: Option<Instant>,
        announce: &dyn Fn(&str),
    ) -> Result<()> {
        for episode in schedule {
            if deadline.is_some_and(|deadline| Instant::now() > deadline) {
                break;
            }
            let name =
                |strike: &Strike| format!("{} {}", strike.kind.name(), REGIONS[strike.region]);
            announce(&Vec::from_iter(episode.strikes.iter().map(name)).join(" + "));
            self.play_episode(&episode)?;
            self.interrupt.check()?;
            if !self.roll_call()? {
                break;
            }
            thread::sleep(episode.rest);
        }
        Ok(())
    }

    fn play_episode(&self, episode: &Episode) -> Result<()> {
        thread::scope(|scope| {
            let starts_clocks = episode.strikes.iter().any(|it| it.kind.starts_clocks_by_walls());
            let spawn = |strike| scope.spawn(move || self.perform(strike, starts_clocks));
            let acts: Vec<_> = episode.strikes.iter().map(spawn).collect();
            acts.into_iter().try_for_each(|act| act.join().expect("a fault panicked"))
        })
    }

    /// Wrong wall clocks excuse something only in an episode that `starts_clocks` by them. A nudge may go unnoticed, so it always counts.
    fn perform(&self, strike: &Strike, starts_clocks: bool) -> Result<()> {
        thread::sleep(strike.delay);
        let recorder = self.load.recorder;
        let region = REGIONS[strike.region];
        let node = &format!("{region}-{}", strike.shard);
        let random = ChaCha8Rng::seed_from_u64(strike.seed);
        let window =
            Window { kind: strike.kind.name(), began: recorder.now(), ..Window::default() };
        let mut act =
            Act { injector: self, cluster: self.cluster, strike, region, node, random, window };
        act.window.has_log_only = self.cluster.has_log_only();
        act.aim_at(node);
        act.perform()?;
        let wrong_clocks =
            act.window.wrong_clocks.filter(|_| starts_clocks || strike.kind == Kind::ClockNudge);
        recorder.add(&Entry::Fault(Window { ended: recorder.now(), wrong_clocks, ..act.window }));
        Ok(())
    }

    fn incident(&self, text: String) {
        self.load.recorder.add(&Entry::Incident(text));
    }
}

impl Act<'_> {
    fn perform(&mut self) -> Result<()> {
        let (node, region) = (self.node, self.region);
        match self.strike.kind {
            Kind::Kill => self.take_down(node, Cluster::kill),
            Kind::KillRegion => self.take_down(region, Cluster::kill),
            Kind::KillAll => self.take_down("all", Cluster::kill),
            Kind::Stop => self.take_down(node, Cluster::stop),
            Kind::Pause => self.pause(node),
            Kind::PauseRegion => self.pause(region),
            Kind::Restart => self.restart(),
            Kind::SlowNode => self.slow_node(),
            Kind::Stutter => self.stutter(),
            Kind::StopRegion => self.take_down(region, Cluster::stop),
            Kind::KillTwo => self.take_down(&self.two_replicas(), Cluster::kill),
            Kind::PauseTwo => self.pause(&self.two_replicas()),
            Kind::KillSome => self.take_down(&self.some_neighbours(), Cluster::kill),
            Kind::PauseSome => self.pause(&self.some_neighbours()),
            Kind::StutterSome => self.stutter_unevenly(&self.some_neighbours()),
            Kind::AtSeal => self.ambush(Step::Seal),
            Kind::AtStart => self.ambush(Step::Start),
            Kind::AtRejoin => self.ambush(Step::Rejoin),
            Kind::AtCatchUp => self.ambush(Step::CatchUp),
            Kind::AtInstall => self.ambush(Step::Install),
            Kind::AtCheckpoint => self.ambush(Step::Checkpoint),
            Kind::Replace => self.replace(),
            Kind::ClockDayAhead => self.skew_node(DAY_MILLIS),
            Kind::ClockDayBehind => self.skew_node(-DAY_MILLIS),
            Kind::ClockSeconds => self.skew_node_by_seconds(),
            Kind::ClockRegion => self.skew_region(),
            Kind::ClockAll => self.skew_all(),
            Kind::ClockDrift => self.drift(),
            Kind::ClockAtStart => self.start_with_wrong_clock(),
            Kind::ClockShard => self.skew_shard(),
            Kind::ClockStep => self.step_all(),
            Kind::ClockMonotonic => self.jump_monotonic(),
            Kind::ClockNudge => self.nudge(),
            Kind::Suspend => self.suspend(),
            Kind::Freeze => self.freeze(),
            Kind::CutRegion | Kind::LongCut => self.cut_region(),
            Kind::RovingCut => self.rove(),
            Kind::Line => self.form_line(),
            Kind::StrandNode => self.strand_node(),
            Kind::CutLink => self.cut_link(),
            Kind::CutOutbound => self.cut_outbound(),
            Kind::CutInbound => self.cut_inbound(),
            Kind::Split => self.split(),
            Kind::Flap => self.flap(),
            Kind::SlowLinks => self.slow_links(),
            Kind::LossyLinks => self.lose_packets(),
            Kind::BlockUdp => self.block_udp(),
            Kind::SmallPackets => self.shrink_packets(),
            Kind::ForgedPackets => self.forge_packets(),
            Kind::Failover => self.fail_over(),
            Kind::SlowDisk => self.break_disk(Disk::Slow),
            Kind::FullDisk => self.break_disk(Disk::Full),
            Kind::FullDisks => self.fill_disks_of_shard(),
            Kind::HungDisk => self.break_disk(Disk::Hung),
            Kind::FailingDisk => self.break_disk(Disk::Failing),
            Kind::TornLog => self.cut_power(node),
            Kind::PowerLoss => self.cut_power("all"),
            Kind::Brownout => self.brown_out(),
            Kind::FlippedBits => self.flip_bits(),
            Kind::OldDisk => self.old_disk(),
            Kind::RollBack => self.roll_back(),
            Kind::EmptyDisk => self.empty_disk(),
            Kind::MemoryLimit => self.fill_memory(),
            Kind::Overload => self.overload(),
            Kind::Starve => self.starve(),
            Kind::RegionAndNode => self.kill_region_and_node(),
            Kind::TwoRegions => self.cut_two_regions(),
            Kind::LogOnlyDown => self.take_log_only_down(),
            Kind::LogOnlyEmpty => self.empty_log_only(),
        }
    }

    /// Says in the record that the fault strikes some nodes, a region or `all`.
    fn aim_at(&mut self, target: &str) {
        let nodes = self.injector.load.nodes.iter();
        let nodes = nodes.filter(|node| {
            target.split(',').any(|it| ["all", &node.name, &node.region].contains(&it))
        });
        self.window.nodes = nodes.map(|node| node.name.clone()).collect();
        self.window.shard = (target == self.node).then_some(self.strike.shard);
        self.window.target = target.to_owned();
    }

    fn two_replicas(&self) -> String {
        format!("{},{}-{}", self.node, REGIONS[self.strike.other], self.strike.shard)
    }

    fn some_neighbours(&self) -> String {
        let shards = self.cluster.shards();
        let name = |next| format!("{}-{}", self.region, (self.strike.shard + next) % shards);
        Vec::from_iter((0..shards.div_ceil(3)).map(name)).join(",")
    }

    /// The fault is in force: waits out its length.
    fn hold(&mut self) {
        self.hold_while(|act| thread::sleep(act.strike.length));
    }

    /// The fault is in force for as long as `action` runs.
    fn hold_while<T>(&mut self, action: impl FnOnce(&mut Self) -> T) -> T {
        self.window.from = self.injector.load.recorder.now();
        let outcome = action(self);
        self.window.until = self.injector.load.recorder.now();
        outcome
    }

    /// The fault consists of doing `step` over and over.
    fn repeat(&mut self, mut step: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        let end = Instant::now() + self.strike.length;
        self.hold_while(|act| {
            while Instant::now() < end {
                step(act)?;
            }
            Ok(())
        })
    }

    fn sleep(&mut self, ms: std::ops::Range<u64>) {
        thread::sleep(Duration::from_millis(self.random.random_range(ms)));
    }
}
