//! Commit latency in virtual time: a replica in each region, steady writes, and no cost for CPU.
//!
//! It shows what the protocol and its timers cost on a given network, apart from everything else.
//! Links behave like TCP: nothing is lost or overtaken, but a lost packet stalls the stream.

use std::collections::BTreeMap;
use std::time::Duration;

use order::{Config, Event, LaneState, MAX_REPLICAS, Order};

use super::machine::EPOCH;
use super::network::Link;
use super::world::World;
use crate::Violation;

pub const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];
/// Round trips in milliseconds between regions. A shard of fewer replicas uses the first ones.
pub type Rtts = [[u64; MAX_REPLICAS]; MAX_REPLICAS];
/// Between the regions above, and a fifth.
pub const DEFAULT_RTTS: Rtts = [
    [0, 60, 80, 150, 120],
    [60, 0, 140, 100, 150],
    [80, 140, 0, 150, 130],
    [150, 100, 150, 0, 110],
    [120, 150, 130, 110, 0],
];

const STEP: Duration = Duration::from_millis(1);
const SYNC_TIME: Duration = Duration::from_micros(500);
const WARM_UP: Duration = Duration::from_secs(3);
const DRAIN: Duration = Duration::from_secs(3);

/// What goes wrong during an experiment. The numbers name regions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    None,
    /// Every link adds a random one-way delay of up to this much.
    Jitter(Duration),
    /// This share of messages on every link waits a round trip for its retransmission.
    Loss(f64),
    /// The same on one link only, with a 200 ms timeout instead.
    BadLink(usize, usize, f64),
    /// One link is dead in both directions.
    BrokenLink(usize, usize),
    /// One node freezes for up to this long, about twice a second.
    Stutter(usize, Duration),
    /// One node stops for 20 to 100 ms at a time, a quarter of the time. Its region is measured too.
    Throttled(usize),
    /// One node is stopped for the first duration in every second one, from a quarter of the way
    /// through until three quarters.
    Pulsed(usize, Duration, Duration),
    /// Every node is, each in its own phase.
    AllPulsed(Duration, Duration),
    /// One node's fsyncs take this long, for the same half of the time.
    SlowDisk(usize, Duration),
    /// Every node's fsyncs do.
    SlowDisks(Duration),
    /// Every node freezes, as on a starved machine.
    Starved(Duration),
    /// Everything that one node sends is this much later.
    Lag(usize, Duration),
    /// One node's wall clock is off by this many milliseconds.
    Skew(usize, i64),
    /// The rest strike once, a quarter of the way through.
    Kill(usize),
    /// Only the process dies, so its links are closed.
    Crash(usize),
    Cut(usize),
    /// A cut that also loses what is in flight, so each survivor stops at a different envelope.
    Sever(usize),
    HangDisk(usize),
    Leave(usize),
    /// The node is killed and started at once.
    Restart(usize),
    /// Only the process dies, and its watcher tells the peers.
    LastWord(usize),
}

impl Trouble {
    /// Whether a shard of this size has the regions that it names, and can outlast it.
    pub fn fits(self, replicas: usize) -> bool {
        use Trouble::*;
        match self {
            BadLink(a, b, _) | BrokenLink(a, b) => a.max(b).max(2) < replicas,
            Throttled(region) | Skew(region, _) => region < replicas,
            _ => self.victim().is_none_or(|region| region.max(2) < replicas),
        }
    }

    /// The region whose own clients would go elsewhere, and are not measured.
    fn victim(self) -> Option<usize> {
        use Trouble::*;
        match self {
            Stutter(region, _) | Lag(region, _) | Sever(region) | LastWord(region) => Some(region),
            Pulsed(region, ..) | SlowDisk(region, _) | Crash(region) => Some(region),
            Kill(region) | Cut(region) | HangDisk(region) | Leave(region) | Restart(region) => {
                Some(region)
            }
            _ => Option::None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Experiment {
    pub config: Config,
    pub rtts: Rtts,
    pub trouble: Trouble,
    pub length: Duration,
    /// The chance that a region has a write in any one millisecond.
    pub load: f64,
    /// Whether every region reads keys that are being written.
    pub has_contended_reads: bool,
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// Each region's sorted times from a write's arrival until its place in the order is final.
    pub latencies: [Vec<Duration>; MAX_REPLICAS],
    /// The times until its reply, which also waits for the clock to reach the write's time.
    pub replies: [Vec<Duration>; MAX_REPLICAS],
    /// How far the horizon was behind the clock, in each millisecond and region, sorted.
    /// Every read waits that long.
    pub horizon_lags: Vec<Duration>,
    /// How far the oldest envelope that was not final was behind. Reads of its keys wait that long.
    pub final_lags: Vec<Duration>,
    /// For each millisecond, what was true of the victim.
    pub victim: Vec<Victim>,
    /// Terms that were sealed.
    pub seals: usize,
    /// The messages that one node sends in a second.
    pub messages_per_second: f64,
    pub fsyncs_per_second: f64,
}

/// The troubled replica and its effect on the others, at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Victim {
    /// Whether any other replica waits for its lane.
    pub is_waited_for: bool,
    pub knows_it_is_slow: bool,
    /// The furthest that another replica's horizon is behind the clock.
    pub horizon_lag: Duration,
}

impl Outcome {
    pub fn percentile(&self, region: usize, percent: f64) -> Option<Duration> {
        percentile(&self.latencies[region], percent)
    }

    pub fn slowest(&self) -> Duration {
        self.latencies.iter().filter_map(|sorted| sorted.last()).copied().max().unwrap_or_default()
    }
}

pub fn percentile(sorted: &[Duration], percent: f64) -> Option<Duration> {
    sorted.get((sorted.len().checked_sub(1)? as f64 * percent / 100.0) as usize).copied()
}

/// One region's clients. A write that a seal makes void is sent again, and keeps its arrival time.
#[derive(Default)]
struct Clients {
    waiting: Vec<Duration>,
    in_flight: BTreeMap<usize, Vec<Duration>>,
}

impl Experiment {
    pub fn new(config: Config, trouble: Trouble) -> Experiment {
        Experiment {
            config,
            rtts: DEFAULT_RTTS,
            trouble,
            length: Duration::from_secs(20),
            load: 0.5,
            has_contended_reads: false,
        }
    }

    pub fn run(&self) -> Result<Outcome, Violation> {
        let mut world = self.build()?;
        let replicas = self.config.replicas;
        if self.has_contended_reads {
            (0..replicas).for_each(|region| world.call(region, Order::note_contended_read));
            world.run_for(WARM_UP)?;
        }
        let mut outcome = Outcome::default();
        let mut clients: Vec<Clients> = (0..replicas).map(|_| Clients::default()).collect();
        let mut thaw = [Duration::ZERO; MAX_REPLICAS];
        let steps = self.length.as_millis() as usize;
        let witness = (self.trouble.victim().unwrap_or(3) + 1) % replicas;
        let counters = |world: &World| {
            let now = world.machines[witness].clocks(world.now);
            world.order(witness).expect("the witness lives").status(now).counters
        };
        let before = counters(&world);
        for step in 0..steps + DRAIN.as_millis() as usize {
            if step == steps / 4 {
                self.strike(&mut world)?;
            }
            if (steps / 4..=steps * 3 / 4).contains(&step) {
                self.slow_down(&mut world, step - steps / 4, step == steps * 3 / 4);
            }
            if step == steps {
                let (after, seconds) = (counters(&world), self.length.as_secs_f64());
                outcome.messages_per_second =
                    (after.messages_sent - before.messages_sent) as f64 / seconds;
                outcome.fsyncs_per_second = (after.writes - before.writes) as f64 / seconds;
            }
            for (region, clients) in clients.iter_mut().enumerate() {
                self.stutter(&mut world, region, &mut thaw[region]);
                if step < steps && world.dice.chance(self.load) {
                    clients.waiting.push(world.now);
                }
                clients.submit(&mut world, region)?;
            }
            world.run_for(STEP)?;
            self.sample_lags(&world, &mut outcome);
            for (op, replied) in world.replies.drain(..) {
                let region = world.judge.ops[op].lane;
                let due = world.judge.ops[op].time.since(EPOCH);
                let arrivals = clients[region].in_flight.remove(&op).unwrap_or_default();
                outcome.latencies[region].extend(arrivals.iter().map(|&arrived| replied - arrived));
                outcome.replies[region].extend(arrivals.iter().map(|&it| replied.max(due) - it));
            }
        }
        for (region, clients) in clients.iter().enumerate() {
            let unanswered = clients.waiting.iter().chain(clients.in_flight.values().flatten());
            for times in [&mut outcome.latencies[region], &mut outcome.replies[region]] {
                times.extend(unanswered.clone().map(|&arrived| world.now - arrived));
                times.retain(|_| Some(region) != self.trouble.victim());
                times.sort();
            }
        }
        outcome.horizon_lags.sort();
        outcome.final_lags.sort();
        outcome.seals = count_seals(&world.events);
        Ok(outcome)
    }

    fn sample_lags(&self, world: &World, outcome: &mut Outcome) {
        let clock = EPOCH + world.now;
        let lag = |time| clock.since(time);
        let regions = (0..self.config.replicas).filter(|&it| Some(it) != self.trouble.victim());
        let others = regions.filter_map(|region| Some((region, world.order(region)?)));
        if let Some(victim) = self.trouble.victim() {
            let waits = |(region, order): (usize, &Order)| {
                let now = world.machines[region].clocks(world.now);
                order.status(now).lanes[victim].state != LaneState::Sealed
            };
            outcome.victim.push(Victim {
                is_waited_for: others.clone().any(waits),
                knows_it_is_slow: world.order(victim).is_some_and(Order::is_slow),
                horizon_lag: others.clone().map(|it| lag(it.1.horizon())).max().unwrap_or_default(),
            });
        }
        for (_, order) in others {
            outcome.horizon_lags.push(lag(order.horizon()));
            outcome.final_lags.push(lag(order.applied_time()));
        }
    }

    fn build(&self) -> Result<World, Violation> {
        let mut world = World::new(self.config.clone());
        for region in 0..self.config.replicas {
            for to in 0..self.config.replicas {
                world.links[region][to] = self.link(region, to);
            }
            world.machines[region].sync_time = SYNC_TIME;
            if let Trouble::Skew(wrong, millis) = self.trouble {
                world.machines[wrong].skew = millis * 1_000_000;
            }
            world.power_on(region)?;
        }
        let out_of_step = world.dice.up_to(Duration::from_millis(100));
        world.run_for(WARM_UP + out_of_step)?;
        Ok(world)
    }

    fn link(&self, from: usize, to: usize) -> Link {
        let rtt = Duration::from_millis(self.rtts[from][to]);
        let link = Link { delay: rtt / 2, in_order: true, ..Link::default() };
        let joins = |a, b| (from, to) == (a, b) || (from, to) == (b, a);
        match self.trouble {
            Trouble::Jitter(jitter) => Link { jitter, ..link },
            Trouble::Loss(stalls) => Link { stalls, stall: rtt, ..link },
            Trouble::BadLink(a, b, stalls) if joins(a, b) => {
                Link { stalls, stall: rtt + Duration::from_millis(200), ..link }
            }
            Trouble::BrokenLink(a, b) if joins(a, b) => Link { blocked: Link::ALL_KINDS, ..link },
            _ => link,
        }
    }

    fn strike(&self, world: &mut World) -> Result<(), Violation> {
        match self.trouble {
            Trouble::Kill(region) => world.crash(region),
            Trouble::Crash(region) => world.end_process(region),
            Trouble::Restart(region) => {
                world.crash(region);
                world.power_on(region)?;
            }
            Trouble::Cut(region) => world.cut_off(region),
            Trouble::Sever(region) => {
                world.cut_off(region);
                world.lose_in_flight(region);
            }
            Trouble::Lag(region, lag) => {
                world.links[region].iter_mut().for_each(|it| it.delay += lag)
            }
            Trouble::HangDisk(region) => world.machines[region].disk_hung = true,
            Trouble::LastWord(region) => world.kill_watched(region),
            Trouble::Leave(region) => world.leave(region),
            _ => {}
        }
        Ok(())
    }

    /// Plays the troubles that last for a while, `elapsed` steps after they began.
    fn slow_down(&self, world: &mut World, elapsed: usize, is_over: bool) {
        let or_usual = |sync_time| if is_over { SYNC_TIME } else { sync_time };
        let mut pulse = |region, millis: usize, stop: Duration, period: Duration| {
            if !is_over && millis as u128 % period.as_millis() < stop.as_millis() {
                world.pause(region);
            } else {
                world.resume(region);
            }
        };
        match self.trouble {
            Trouble::Pulsed(region, stop, period) => pulse(region, elapsed, stop, period),
            Trouble::AllPulsed(stop, period) => {
                (0..self.config.replicas).for_each(|it| pulse(it, elapsed + it * 37, stop, period));
            }
            Trouble::SlowDisk(region, time) => world.machines[region].sync_time = or_usual(time),
            Trouble::SlowDisks(time) => {
                world.machines.iter_mut().for_each(|it| it.sync_time = or_usual(time));
            }
            _ => {}
        }
    }

    fn stutter(&self, world: &mut World, region: usize, thaw: &mut Duration) {
        let ms = Duration::from_millis;
        let (chance, least, longest) = match self.trouble {
            Trouble::Stutter(slow, longest) if slow == region => (0.002, ms(0), longest),
            Trouble::Throttled(slow) if slow == region => (0.005, ms(20), ms(100)),
            Trouble::Starved(longest) => (0.002, ms(0), longest),
            _ => return,
        };
        if world.now >= *thaw {
            world.resume(region);
            if world.dice.chance(chance) {
                *thaw = world.now + least + world.dice.up_to(longest - least);
                world.pause(region);
            }
        }
    }
}

impl Clients {
    fn submit(&mut self, world: &mut World, region: usize) -> Result<(), Violation> {
        let applied_time =
            world.order(region).map(|order| order.applied_time()).unwrap_or_default();
        while let Some(oldest) = self.in_flight.first_entry()
            && world.judge.ops[*oldest.key()].time <= applied_time
        {
            self.waiting.extend(oldest.remove());
        }
        if !self.waiting.is_empty()
            && let Some(op) = world.write(region)?
        {
            self.in_flight.insert(op, std::mem::take(&mut self.waiting));
        }
        Ok(())
    }
}

fn count_seals(events: &[Event]) -> usize {
    let sealed = events.iter().filter_map(|event| match event {
        Event::Sealed { lane, end } => Some((lane, end.term)),
        _ => None,
    });
    sealed.collect::<std::collections::BTreeSet<_>>().len()
}
