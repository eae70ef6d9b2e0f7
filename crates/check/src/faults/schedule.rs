//! Which faults strike where and when. A seed decides all of it.

use std::time::Duration;

use clap::ValueEnum;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Kill,
    KillRegion,
    Pause,
    PauseRegion,
    /// Three kills and starts in quick succession
    Restart,
    /// SIGTERM
    Stop,
    /// A node that runs a quarter of the time
    SlowNode,
    /// A node is stopped for 150 ms in every 200
    Stutter,
    StopRegion,
    /// Two replicas of one shard, at once
    KillTwo,
    PauseTwo,
    /// A third of a region's nodes, at once
    KillSome,
    PauseSome,
    StutterSome,
    /// A replica is killed or paused within 200 ms of beginning a seal, or one of its peers is
    AtSeal,
    /// The same as it starts
    AtStart,
    /// The same as it asks to rejoin
    AtRejoin,
    /// The same as it finds, on an empty disk, that it needs a checkpoint
    AtCatchUp,
    /// The same as it has installed that checkpoint
    AtInstall,
    /// A replica is killed or paused while it writes a checkpoint
    AtCheckpoint,
    CutRegion,
    /// A region is cut off for 6 to 12 s
    LongCut,
    /// A cut goes from region to region, and moves on before the last has rejoined
    RovingCut,
    /// The regions form a line, in which only the middle two reach a majority directly
    Line,
    CutLink,
    /// A node loses its links to other regions, and keeps those to its neighbours
    StrandNode,
    /// A region hears the others, but is not heard
    CutOutbound,
    /// A region is heard, but hears nothing
    CutInbound,
    /// Two regions against two
    Split,
    /// A link, or all of a region's, goes down and up a few times a second
    Flap,
    /// Delay, jitter and loss on a region's links
    SlowLinks,
    /// A region's links lose up to a tenth of their packets, some of them in bursts
    LossyLinks,
    /// A firewall drops the UDP of a link or of a region, throughout or on and off
    BlockUdp,
    /// A region's links silently drop packets above a size between 600 and 1,400 bytes
    SmallPackets,
    /// A region's links repeat old UDP packets, half of them altered
    ForgedPackets,
    SlowDisk,
    FullDisk,
    /// All disks of one shard are full
    FullDisks,
    /// No write or sync returns
    HungDisk,
    /// Writes are dropped and syncs fail
    FailingDisk,
    /// One node loses power in the middle of a write
    TornLog,
    FlippedBits,
    /// A node comes back with a copy of its disk from some seconds before
    OldDisk,
    EmptyDisk,
    /// A node starts empty at a new address while the old process still runs
    Replace,
    /// A clock jumps ahead or back by 2 to 10 seconds
    ClockSeconds,
    ClockDayAhead,
    ClockDayBehind,
    /// All four clocks of one shard jump by 2 to 4 seconds
    ClockShard,
    /// All clocks of a region jump together, by 20 ms to 4 s
    ClockRegion,
    /// Every clock jumps its own way
    ClockAll,
    /// A node's clock, or all of a region's, runs fast or slow by up to a tenth
    ClockDrift,
    /// A node or a region is killed, and starts with wrong clocks
    ClockAtStart,
    /// All wall clocks step ahead together, by 2 s to 20 years, and are then put right
    ClockStep,
    /// The monotonic clock of a node, or of all of a region's, jumps ahead by 2 s to a day
    ClockMonotonic,
    /// The same by 5 to 500 ms, and half of the time the wall clock jumps with it
    ClockNudge,
    /// A node or a region is paused, and its monotonic clocks stand still meanwhile
    Suspend,
    /// A node is paused for a second or more, and both of its clocks stand still
    Freeze,
    KillAll,
    /// All nodes lose power in the middle of their writes
    PowerLoss,
    /// The same after slow syncs, so that much is waiting for every disk when the power goes
    Brownout,
    /// One shard is filled until it refuses writes
    MemoryLimit,
    /// A region's nodes are sent writes as fast as their sockets take them
    Overload,
    /// All nodes share one core
    Starve,
    /// Redis only: a cut-off region promotes its replica, and demotes it after the heal
    Failover,
    /// Only if asked for, to see the check fail: all disks of a shard go back in time
    RollBack,
    /// With --log-only: a region is killed, and so is one node of another
    RegionAndNode,
    /// With --log-only: two regions are cut off, and then the other two instead
    TwoRegions,
    /// The log-only node is killed, paused or cut off
    LogOnlyDown,
    /// It comes back with an empty disk
    LogOnlyEmpty,
}

impl Kind {
    pub fn name(self) -> String {
        self.to_possible_value().expect("no kind is hidden").get_name().to_owned()
    }

    pub fn for_waybill(has_log_only: bool) -> Vec<Kind> {
        Kind::value_variants()
            .iter()
            .copied()
            .filter(|kind| !matches!(kind, Kind::Failover | Kind::RollBack))
            .filter(|kind| has_log_only || !kind.needs_log_only())
            .collect()
    }

    pub fn needs_log_only(self) -> bool {
        use Kind::*;
        matches!(self, RegionAndNode | TwoRegions | LogOnlyDown | LogOnlyEmpty)
    }

    pub fn needs_shim(self) -> bool {
        use Kind::*;
        matches!(self, SlowDisk | FullDisk | FailingDisk | TornLog | PowerLoss | Brownout)
            || matches!(self, FullDisks | HungDisk | StrandNode)
            || self.skews_clock()
    }

    fn skews_clock(self) -> bool {
        use Kind::*;
        matches!(self, ClockSeconds | ClockDayAhead | ClockDayBehind | ClockShard)
            || matches!(self, ClockRegion | ClockAll | ClockDrift | ClockAtStart)
            || matches!(self, ClockStep | ClockMonotonic | ClockNudge | Suspend | Freeze)
    }

    /// Whether nodes start with nothing but wall clocks to go by, or with wrong ones.
    pub(super) fn starts_clocks_by_walls(self) -> bool {
        matches!(self, Kind::KillAll | Kind::PowerLoss | Kind::Brownout | Kind::ClockAtStart)
    }

    /// Whether it may resume or restart a node outside its own region.
    fn reaches_other_processes(self) -> bool {
        use Kind::*;
        matches!(self, KillTwo | PauseTwo | KillAll | PowerLoss | Brownout | RollBack | FullDisks)
            || matches!(self, AtSeal | AtStart | AtRejoin | AtCatchUp | AtInstall | AtCheckpoint)
            || self == RegionAndNode
    }

    /// The promises allow a shard one such disk at a time.
    fn loses_disk(self) -> bool {
        use Kind::*;
        matches!(
            self,
            FlippedBits
                | OldDisk
                | EmptyDisk
                | Replace
                | AtCatchUp
                | AtInstall
                | RollBack
                | LogOnlyEmpty
        )
    }

    fn may_overlap(self, other: Kind) -> bool {
        let both = |is: fn(Kind) -> bool| is(self) && is(other);
        let is_pressure = |kind| matches!(kind, Kind::Overload | Kind::Starve | Kind::Failover);
        // These set the state of several disks, and would end another fault of one.
        let sets_many_disks = |kind| matches!(kind, Kind::Brownout | Kind::FullDisks);
        let sets_disks = |kind| {
            sets_many_disks(kind)
                || matches!(
                    kind,
                    Kind::SlowDisk | Kind::FullDisk | Kind::FailingDisk | Kind::HungDisk
                )
        };
        if sets_disks(self)
            && sets_disks(other)
            && (sets_many_disks(self) || sets_many_disks(other))
        {
            return false;
        }
        // A replica that has lost its disk needs room for a copy.
        if [self, other].contains(&Kind::FullDisks) && (self.loses_disk() || other.loses_disk()) {
            return false;
        }
        // A cold start just after every wall clock has stepped cannot tell the step from a long stop.
        if [self, other].contains(&Kind::ClockStep)
            && both(|it| it == Kind::ClockStep || it.starts_clocks_by_walls())
        {
            return false;
        }
        // Clocks are set back by the length of a suspension, so their node must not have run meanwhile.
        let either = |is: fn(Kind) -> bool| is(self) || is(other);
        if either(|it| matches!(it, Kind::Suspend | Kind::Freeze))
            && either(Kind::reaches_other_processes)
        {
            return false;
        }
        !(both(Kind::loses_disk)
            || both(Kind::needs_log_only)
            || both(Kind::skews_clock)
            || both(is_pressure))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Strike {
    pub kind: Kind,
    pub region: usize,
    /// Another region, for the faults that need two.
    pub other: usize,
    pub shard: usize,
    /// How long after the start of its episode it comes.
    pub delay: Duration,
    pub length: Duration,
    /// The seed from which the fault draws its own details.
    pub seed: u64,
}

/// Faults that overlap, each in a different region. All have ended before the next episode.
#[derive(Clone, Debug, PartialEq)]
pub struct Episode {
    pub strikes: Vec<Strike>,
    pub rest: Duration,
}

pub struct Schedule {
    random: ChaCha8Rng,
    kinds: Vec<Kind>,
    shards: usize,
    /// Each kind in each region, dealt like cards, so that a short run meets most kinds.
    deck: Vec<(Kind, usize)>,
    is_tour: bool,
}

impl Schedule {
    /// A tour is each kind in each region, one at a time. Any other schedule has no end, and most
    /// of its faults overlap.
    pub fn new(seed: u64, kinds: Vec<Kind>, shards: usize, is_tour: bool) -> Schedule {
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut schedule = Schedule { random, kinds, shards, deck: Vec::new(), is_tour };
        schedule.shuffle();
        schedule
    }

    fn shuffle(&mut self) {
        let mut firsts: Vec<_> =
            self.kinds.iter().map(|&kind| (kind, self.random.random_range(0..4))).collect();
        for turn in 0..4 {
            firsts.shuffle(&mut self.random);
            self.deck.extend(firsts.iter().map(|&(kind, first)| (kind, (first + turn) % 4)));
        }
    }

    fn strike(&mut self, kind: Kind, region: usize, shard: usize, delay_ms: u64) -> Strike {
        // Short faults end while the cluster is still reacting; long ones outlast its timeouts.
        let lengths = [100..1000, 3000..4500, 3000..4500, 5500..7500];
        let length = if self.is_tour { 1 } else { self.random.random_range(0..lengths.len()) };
        let millis = if kind == Kind::LongCut { 6000..12_000 } else { lengths[length].clone() };
        Strike {
            kind,
            region,
            other: (region + self.random.random_range(1..4)) % 4,
            shard,
            delay: Duration::from_millis(delay_ms),
            length: Duration::from_millis(self.random.random_range(millis)),
            seed: self.random.random(),
        }
    }
}

impl Iterator for Schedule {
    type Item = Episode;

    fn next(&mut self) -> Option<Episode> {
        if self.deck.is_empty() && !self.is_tour {
            self.shuffle();
        }
        let (kind, region) = self.deck.pop()?;
        // Faults meet only if they strike the same shard.
        let shard = self.random.random_range(0..self.shards);
        let mut strikes = vec![self.strike(kind, region, shard, 0)];
        let extra = if self.is_tour { 0 } else { self.random.random_range(0..4) };
        for _ in 0..extra {
            let fits = |&(kind, region): &(Kind, usize)| {
                strikes.iter().all(|other| other.region != region && other.kind.may_overlap(kind))
            };
            let Some(card) = self.deck.iter().rposition(fits) else { break };
            let (kind, region) = self.deck.remove(card);
            // Some land within the first one's seal, and some within its recovery.
            let first = strikes[0].length.as_millis() as u64;
            let delays = [0..400, 0..first, first..first + 800];
            let delay = delays.choose(&mut self.random).unwrap().clone();
            let delay = self.random.random_range(delay);
            strikes.push(self.strike(kind, region, shard, delay));
        }
        let rest = if strikes.len() == 1 { 3000 } else { 2200 };
        Some(Episode { strikes, rest: Duration::from_millis(rest) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tour_takes_each_fault_to_each_region_once() {
        let tour = Schedule::new(1, Kind::for_waybill(false), 3, true);
        let strikes: Vec<Strike> = tour.flat_map(|episode| episode.strikes).collect();
        for kind in Kind::for_waybill(false) {
            let of_kind = strikes.iter().filter(|strike| strike.kind == kind);
            let mut regions: Vec<usize> = of_kind.map(|strike| strike.region).collect();
            regions.sort();
            assert_eq!(regions, [0, 1, 2, 3]);
        }
    }

    #[test]
    fn a_seed_repeats_and_faults_overlap_with_at_most_one_lost_disk() {
        let draw = |seed| {
            Vec::from_iter(Schedule::new(seed, Kind::for_waybill(false), 3, false).take(500))
        };
        assert_eq!(draw(7), draw(7));
        assert_ne!(draw(7), draw(8));
        assert!(draw(7).iter().any(|episode| episode.strikes.len() == 4));
        for episode in draw(7) {
            assert!(episode.strikes.iter().filter(|strike| strike.kind.loses_disk()).count() <= 1);
        }
    }
}
