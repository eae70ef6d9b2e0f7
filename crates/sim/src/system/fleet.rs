//! A fleet's mixed load on a network that is slow inside each region too: what its reads wait for, and what it sends.
//!
//! Every key is a counter, so each answer is checked: it is at least what any client had been told when it was asked.

use std::collections::VecDeque;
use std::fmt;
use std::process::ExitCode;
use std::time::Duration;

use anstream::println;
use clap::Parser;
use gateway::Entrance;
use resp::Reply;

use super::counts::Counts;
use super::history::ConnectionId;
use super::judge::overload::closures;
use super::load::{Measure, Outcome, Sample, Span};
use super::{Capacity, Plan, Verdict, World, promise};
use crate::dice::Dice;

/// How often calls are sent and replies collected.
const STEP: Duration = Duration::from_micros(250);
const DRAIN: Duration = Duration::from_millis(1600);
const REGIONS: usize = 4;
const WRITES_ONE_IN: f64 = 10.0;

/// Run a fleet's reads and writes of Zipf keys, and print how long reads wait and what is sent for each operation
#[derive(Parser, Clone, Debug)]
pub struct Fleet {
    /// Each has a node in each of four regions
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=250))]
    pub shards: u16,
    /// Operations a second for each node. A tenth are writes. Only the first region reads, since no read leaves it
    #[arg(long, default_value_t = 8333.0)]
    pub rate: f64,
    /// For each node
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    pub keys: u32,
    /// For each node, half of them for reads
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u16).range(2..))]
    pub connections: u16,
    /// Use the plain address of so many nodes in each region, and no cluster clients
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub gateways: Option<u16>,
    /// Use the plain address of one node in each region that is only a gateway
    #[arg(long, conflicts_with = "gateways")]
    pub gateway_node: bool,
    /// What every trip between two nodes takes at least, beyond the stated round trips
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 1000)]
    pub hop: u64,
    /// The mean of a random extra on that
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 3000)]
    pub hop_jitter: u64,
    /// The most packets that a node can send to others in a second
    #[arg(long, default_value_t = Capacity::VM.packets_per_second)]
    pub packets: f64,
    /// So many nodes in each region are starved: they wait for their cores, and can send only half of those packets
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub starved: usize,
    /// The longest that those wait for a core
    #[arg(long, value_name = "MS", default_value_t = 60)]
    pub core_wait: u64,
    /// Whatever gateways send to the first node's replica is so much later
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub late_node: u64,
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    pub warmup: u64,
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    pub duration: u64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Of the first region, but for the closed lanes.
pub struct Findings {
    pub reads: Measure,
    pub writes: Measure,
    /// The share of reads that waited in their replicas, and for how long on average.
    pub waited: (f64, Duration),
    pub clock_error: Duration,
    pub closed_lanes: usize,
    /// The messages and packets that nodes sent each other for each operation, by kind.
    pub sent: Vec<(String, f64, f64)>,
    /// What the busiest node sent in a second.
    pub most_packets: f64,
}

struct Call {
    sent: Duration,
    key: usize,
    /// The highest count that anyone had been told by then.
    least: i64,
}

struct Line {
    connection: ConnectionId,
    calls: VecDeque<Call>,
}

/// One region's reads, or its writes.
struct Stream {
    region: usize,
    is_write: bool,
    rate: f64,
    next_call: Duration,
    /// By the shard of their node.
    lines: Vec<Vec<Line>>,
    samples: Vec<Sample>,
}

struct Clients {
    dice: Dice,
    is_direct: bool,
    streams: Vec<Stream>,
    /// By key, the highest count that anyone has been told.
    counts: Vec<i64>,
}

impl Fleet {
    pub fn run(self) -> ExitCode {
        match self.play(|_| {}) {
            Ok(findings) => println!("{findings}"),
            Err(violation) => {
                println!("seed {} breaks {violation}", self.seed);
                return ExitCode::FAILURE;
            }
        }
        ExitCode::SUCCESS
    }

    pub fn play(&self, alter: impl FnOnce(&mut Plan)) -> Verdict<Findings> {
        let packets_per_second = self.packets;
        let capacity =
            Capacity { scale: 1, packets_per_second, has_one_queue: true, ..Capacity::VM };
        let mut plan = Plan {
            capacity: Some(capacity),
            hop: Duration::from_micros(self.hop),
            hop_jitter: Duration::from_micros(self.hop_jitter),
            ..Plan::finite(self.shards.into(), REGIONS)
        };
        if self.gateway_node {
            plan.add_gateway_nodes();
        }
        alter(&mut plan);
        let mut dice = Dice::new(self.seed);
        let mut world = World::new(plan, dice.bits());
        world.wait_until_whole()?;
        // The clocks' first votes are wide, and last for longer in a larger region.
        world.run_for(Duration::from_secs(4) + Duration::from_millis(80) * self.shards.into())?;
        self.starve(&mut world, capacity);
        world.delay_requests(0, Duration::from_millis(self.late_node));
        let mut clients = Clients::new(self, &mut world, dice);
        clients.run_for(&mut world, Duration::from_millis(self.warmup))?;

        let before = read_waits(&world);
        world.begin_counting();
        let span = clients.run_for(&mut world, Duration::from_millis(self.duration))?;
        let (after, counts) = (read_waits(&world), world.end_counting());
        let mut errors =
            Vec::from_iter(first_region(&world).filter_map(|it| world.clock_error(it)));
        errors.sort();
        clients.streams.iter_mut().for_each(|it| it.next_call = Duration::MAX);
        clients.run_for(&mut world, DRAIN)?;

        let [reads, writes] = [false, true].map(|is_write| {
            let streams =
                clients.streams.iter().filter(|it| (it.region, it.is_write) == (0, is_write));
            Measure::of(&span, streams.flat_map(|it| &it.samples))
        });
        let operations = reads.done() + reads.failed() + writes.done() + writes.failed();
        let (answered, waited) = (after.0 - before.0, after.1 - before.1);
        let seconds = (span.end - span.start).as_secs_f64();
        let packets_of = |node| counts.total(|it| it == node).packets as f64 / seconds;
        Ok(Findings {
            reads,
            writes,
            waited: (waited as f64 / answered as f64, (after.2 - before.2) / waited.max(1) as u32),
            clock_error: errors.get(errors.len() / 2).copied().unwrap_or(Duration::MAX),
            closed_lanes: closures(&world.history, &span).len(),
            sent: for_each(operations, &counts, world.plan()),
            most_packets: first_region(&world).map(packets_of).fold(0.0, f64::max),
        })
    }

    /// Each region has its starved nodes in other shards, as far as there are enough.
    fn starve(&self, world: &mut World, capacity: Capacity) {
        let capacity = Capacity {
            packets_per_second: capacity.packets_per_second / 2.0,
            longest_wait_for_core: Duration::from_millis(self.core_wait),
            ..capacity.with_cores(0.5)
        };
        let (shards, count) = (usize::from(self.shards), self.starved * REGIONS);
        for index in 0..count {
            let node = world.plan().host(index * shards / count, index % REGIONS);
            world.set_capacity(node, capacity);
        }
    }
}

fn first_region(world: &World) -> impl Iterator<Item = usize> {
    (0..world.plan().nodes()).filter(|&node| world.plan().region(node) == 0)
}

/// How many reads all replicas have answered, how many of them waited, and for how long in all.
fn read_waits(world: &World) -> (u64, u64, Duration) {
    let all = world.replicas().map(|(_, replica)| replica.read_waits());
    all.fold(Default::default(), |sum: (u64, u64, Duration), it| {
        (sum.0 + it.answered, sum.1 + it.waited, sum.2 + it.total_wait)
    })
}

fn for_each(operations: usize, counts: &Counts, plan: &Plan) -> Vec<(String, f64, f64)> {
    let share = |count| count as f64 / operations as f64;
    let kinds = counts.by_kind(|node| plan.region(node) == 0).into_iter();
    let mut sent = Vec::from_iter(
        kinds.map(|(kind, it)| (kind.into(), share(it.messages), share(it.packets))),
    );
    sent.sort_by(|a, b| b.2.total_cmp(&a.2));
    sent
}

impl Findings {
    /// The packets between nodes for each operation that begin with one of these kinds, or with any.
    pub fn packets(&self, kinds: &[&str]) -> f64 {
        let sent = self.sent.iter().filter(|it| kinds.is_empty() || kinds.contains(&&*it.0));
        sent.map(|it| it.2).sum()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Findings { reads, writes, clock_error, closed_lanes, most_packets, .. } = self;
        writeln!(f, "reads: {reads}\nwrites: {writes}")?;
        write!(
            f,
            "{:.1}% of reads waited, {:.1?} on average; ",
            100.0 * self.waited.0,
            self.waited.1
        )?;
        writeln!(f, "clock error {clock_error:.1?}; {closed_lanes} lanes closed")?;
        write!(f, "{:.2} packets between nodes for each operation, ", self.packets(&[]))?;
        write!(f, "and {most_packets:.0} a second from the busiest. Packets (messages) by kind:")?;
        let mut common = self.sent.iter().filter(|it| it.1 >= 0.0005);
        common.try_for_each(|(kind, messages, packets)| {
            write!(f, " {kind} {packets:.3} ({messages:.3})")
        })
    }
}

impl Clients {
    fn new(fleet: &Fleet, world: &mut World, dice: Dice) -> Clients {
        let shards = usize::from(fleet.shards);
        let gateways = fleet.gateways.or(fleet.gateway_node.then_some(1));
        let nodes = gateways.map_or(shards, |it| shards.min(it.into()));
        let entrance = if gateways.is_some() { Entrance::Plain } else { Entrance::Cluster };
        let kinds = (0..REGIONS).map(|region| (region, true)).chain([(0, false)]);
        let streams = kinds.map(|(region, is_write)| {
            let share = if is_write { 1.0 } else { WRITES_ONE_IN - 1.0 } / WRITES_ONE_IN;
            let lines = (0..nodes).map(|index| {
                // The gateways are spread over the shards.
                let node = match fleet.gateway_node {
                    true => world.plan().founding_nodes() + region,
                    false => world.plan().host(index * shards / nodes, region),
                };
                let line = |_| Line {
                    connection: world.connect_raw_at(node, entrance),
                    calls: VecDeque::new(),
                };
                Vec::from_iter((0..usize::from(fleet.connections / 2) * shards / nodes).map(line))
            });
            Stream {
                lines: lines.collect(),
                region,
                is_write,
                rate: fleet.rate * shards as f64 * share,
                next_call: world.now(),
                samples: Vec::new(),
            }
        });
        let counts = vec![0; fleet.keys as usize * shards * REGIONS];
        Clients { dice, is_direct: gateways.is_none(), streams: streams.collect(), counts }
    }

    fn run_for(&mut self, world: &mut World, time: Duration) -> Verdict<Span> {
        let span = world.now()..world.now() + time;
        while world.now() < span.end {
            self.send(world);
            world.run_for(STEP)?;
            self.collect(world)?;
        }
        Ok(span)
    }

    fn send(&mut self, world: &mut World) {
        for stream in &mut self.streams {
            while stream.next_call <= world.now() {
                stream.next_call +=
                    self.dice.exponential(Duration::from_secs_f64(1.0 / stream.rate));
                // Zipf's law, with an exponent of one.
                let share = self.dice.bits() as f64 / u64::MAX as f64;
                let key = ((self.counts.len() as f64).powf(share) as usize).max(1) - 1;
                let name = format!("count:{key}");
                let node = match self.is_direct {
                    true => cluster::shard_of(world.plan().slot_of(&name), stream.lines.len()).0,
                    false => self.dice.below(stream.lines.len()),
                };
                let line = self.dice.below(stream.lines[node].len());
                let line = &mut stream.lines[node][line];
                line.calls.push_back(Call { sent: world.now(), key, least: self.counts[key] });
                let verb = if stream.is_write { "INCR" } else { "GET" };
                world.send_raw(line.connection, &[format!("{verb} {name}")]);
            }
        }
    }

    fn collect(&mut self, world: &mut World) -> Verdict {
        for Stream { lines, samples, is_write, .. } in &mut self.streams {
            for line in lines.iter_mut().flatten().filter(|it| !it.calls.is_empty()) {
                for (ended, reply) in world.take_raw(line.connection) {
                    let Call { sent, key, least } = line.calls.pop_front().expect("it was asked");
                    samples.push(Sample { sent, ended, outcome: Outcome::of(&reply) });
                    let Some(count) = count_in(&reply) else { continue };
                    let least = least + i64::from(*is_write);
                    promise!("real time", count >= least, "key {key} went from {least} to {count}");
                    self.counts[key] = self.counts[key].max(count);
                }
            }
        }
        Ok(())
    }
}

fn count_in(reply: &Reply) -> Option<i64> {
    match reply {
        Reply::Error(_) => None,
        Reply::Integer(count) => Some(*count),
        Reply::Bulk(digits) => {
            Some(String::from_utf8_lossy(digits).parse().expect("it is a count"))
        }
        _ => Some(0),
    }
}
