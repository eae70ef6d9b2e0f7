//! Load that comes whether or not the cluster keeps up, for [finite](super::finite) nodes.
//!
//! Its calls stay out of the history, since they are many and alike. It has keys of its own, and checks
//! only that no job is popped twice. The [workload](super::workload) can run beside it.

mod measure;

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use resp::Reply;

pub use self::measure::Measure;
pub(super) use self::measure::{Outcome, Sample};
use super::history::ConnectionId;
use super::{Verdict, World, promise};
use crate::dice::Dice;

/// How often calls are sent and replies collected.
const STEP: Duration = Duration::from_millis(1);

/// A real job or value has this many bytes.
const VALUE_BYTES: usize = 200;

const JOB_DIGITS: usize = 9;

/// From when to when.
pub type Span = Range<Duration>;

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// These two use one list in each shard.
    Push,
    Pop,
    /// These two use one of this many strings, at random.
    Get(usize),
    Set(usize),
    /// Sets one of this many strings, which are spread over all shards.
    SetAnywhere(usize),
    /// Any text, in which `{}` stands for the hash tag of the shard.
    Other(String),
    /// One of these texts, at random.
    Any(Vec<String>),
}

/// Some clients of one node that all send the same kind of command to one shard.
#[derive(Clone, Debug)]
pub struct Traffic {
    pub node: usize,
    pub shard: usize,
    pub command: Command,
    /// Calls a second, which come at random. With infinity every connection is kept full.
    pub rate: f64,
    pub connections: usize,
    /// The most unanswered calls on a connection. A call that finds them all full is *shed*.
    pub depth: usize,
    /// By default, a value has the bytes of all the real ones that it stands for.
    pub value_bytes: Option<usize>,
}

impl Traffic {
    /// From enough connections that none has to pipeline while all is well.
    pub fn new(node: usize, shard: usize, command: Command, rate: f64) -> Traffic {
        let connections = (rate / 4.0).clamp(4.0, 64.0) as usize;
        Traffic { node, shard, command, rate, connections, depth: 16, value_bytes: None }
    }

    /// One connection that keeps `depth` writes in flight.
    pub fn bulk_loader(node: usize, shard: usize, depth: usize) -> Traffic {
        let traffic = Traffic::new(node, shard, Command::Set(200), f64::INFINITY);
        Traffic { connections: 1, depth, ..traffic }
    }
}

struct Line {
    connection: ConnectionId,
    /// When each unanswered call was sent.
    sent: VecDeque<Duration>,
}

struct Source {
    traffic: Traffic,
    tag: String,
    padding: String,
    lines: Vec<Line>,
    next_call: Duration,
    samples: Vec<Sample>,
    /// The calls that were answered with a string, such as a job.
    strings: Vec<Span>,
}

pub struct Load {
    dice: Dice,
    sources: Vec<Source>,
    last_job: usize,
    popped: HashSet<usize>,
}

impl Load {
    pub fn new(dice: Dice) -> Load {
        Load { dice, sources: Vec::new(), last_job: 0, popped: HashSet::new() }
    }

    /// Starts some traffic.
    pub fn add(&mut self, world: &World, traffic: Traffic) {
        let plan = world.plan();
        let scale = plan.capacity.map_or(1, |capacity| capacity.scale as usize);
        let value_bytes = traffic.value_bytes.unwrap_or(VALUE_BYTES * scale);
        let is_in_shard = |tag: &String| {
            cluster::shard_of(cluster::Database::ZERO.slot_of(tag.as_bytes()), plan.shards).0
                == traffic.shard
        };
        let mut tags = (0..).map(|number| format!("{{load{number}}}"));
        let is_unused = |tag: &String| {
            let slot = cluster::Database::ZERO.slot_of(tag.as_bytes());
            plan.used_tags().all(|used| plan.slot_of(&used) != slot)
        };
        self.sources.push(Source {
            tag: tags.find(|tag| is_in_shard(tag) && is_unused(tag)).expect("they never end"),
            padding: "x".repeat(value_bytes.saturating_sub(JOB_DIGITS)),
            traffic,
            lines: Vec::new(),
            next_call: world.now(),
            samples: Vec::new(),
            strings: Vec::new(),
        });
    }

    /// Starts a queue in the shard, with a producer and workers on each of these nodes.
    pub fn add_queue(&mut self, world: &World, nodes: &[usize], shard: usize, rate_each: f64) {
        for &node in nodes {
            // A little more is pushed, so that the list is seldom empty.
            self.add(world, Traffic::new(node, shard, Command::Push, rate_each * 1.02));
            self.add(world, Traffic::new(node, shard, Command::Pop, rate_each));
        }
    }

    /// Multiplies the rate of some traffic. Zero ends it.
    pub fn scale_rate(&mut self, which: impl Fn(&Traffic) -> bool, factor: f64) {
        for source in self.sources.iter_mut().filter(|source| which(&source.traffic)) {
            source.traffic.rate = if factor == 0.0 { 0.0 } else { source.traffic.rate * factor };
        }
    }

    /// Runs the world under this load, and returns from when to when it did.
    pub fn run_for(&mut self, world: &mut World, time: Duration) -> Verdict<Span> {
        let span = world.now()..world.now() + time;
        while world.now() < span.end {
            self.poll(world)?;
            world.run_for(STEP.min(span.end - world.now()))?;
        }
        self.poll(world)?;
        Ok(span)
    }

    /// Ends all traffic, waits for the last replies, and hangs up.
    pub fn finish(&mut self, world: &mut World) -> Verdict {
        self.stop(world)?;
        self.hang_up(world);
        Ok(())
    }

    /// Ends all traffic, and waits for the last replies.
    pub fn stop(&mut self, world: &mut World) -> Verdict {
        self.scale_rate(|_| true, 0.0);
        let deadline = world.now() + Duration::from_secs(60);
        while self.sources.iter().flat_map(|it| &it.lines).any(|line| !line.sent.is_empty()) {
            promise!("progress", world.now() < deadline, "the load never gets its answers");
            self.run_for(world, STEP * 10)?;
        }
        Ok(())
    }

    pub fn hang_up(&mut self, world: &mut World) {
        for line in self.sources.iter_mut().flat_map(|source| source.lines.drain(..)) {
            world.hang_up(line.connection, false);
        }
    }

    /// Collects replies, and sends the calls that are due.
    pub fn poll(&mut self, world: &mut World) -> Verdict {
        for source in &mut self.sources {
            for job in source.collect(world) {
                promise!("exactly once", self.popped.insert(job), "job {job} was popped twice");
            }
            source.send(world, &mut self.dice, &mut self.last_job);
        }
        Ok(())
    }

    /// How many calls of some traffic await their replies.
    pub fn unanswered(&self, which: impl Fn(&Traffic) -> bool) -> usize {
        let sources = self.sources.iter().filter(|source| which(&source.traffic));
        sources.flat_map(|source| &source.lines).map(|line| line.sent.len()).sum()
    }

    /// How many jobs came `within` this time, but were unanswered together with a call of their traffic that failed.
    pub fn jobs_beside_failures(&self, within: Duration) -> usize {
        let count = |Source { samples, strings, .. }: &Source| {
            let failures = samples
                .iter()
                .filter(|it| matches!(it.outcome, Outcome::Refused | Outcome::Unknown));
            let is_beside =
                |job: &Span| failures.clone().any(|it| it.sent < job.end && job.start < it.ended);
            strings.iter().filter(|job| job.end - job.start <= within && is_beside(job)).count()
        };
        self.sources.iter().map(count).sum()
    }

    /// What became of the calls that some traffic made in a span. Any that are still unanswered are
    /// left out, so run on for a while first.
    pub fn measure(&self, span: &Span, which: impl Fn(&Traffic) -> bool) -> Measure {
        let sources = self.sources.iter().filter(|source| which(&source.traffic));
        Measure::of(span, sources.flat_map(|source| &source.samples))
    }
}

impl Source {
    /// Returns the jobs that were popped.
    fn collect(&mut self, world: &mut World) -> Vec<usize> {
        let mut jobs = Vec::new();
        for line in &mut self.lines {
            for (ended, reply) in world.take_raw(line.connection) {
                let sent = line.sent.pop_front().expect("no reply comes unasked");
                if let Reply::Error(text) = &reply {
                    let Traffic { node, command, .. } = &self.traffic;
                    world
                        .net
                        .trace_lanes(|| format!("  n{node} {command:?} of {sent:.3?}: {text}"));
                }
                self.samples.push(Sample { sent, ended, outcome: Outcome::of(&reply) });
                self.strings.extend(matches!(reply, Reply::Bulk(_)).then_some(sent..ended));
                if let (Command::Pop, Reply::Bulk(job)) = (&self.traffic.command, &reply) {
                    let digits = str::from_utf8(&job[..JOB_DIGITS]).ok();
                    jobs.push(digits.and_then(|it| it.parse().ok()).expect("it is a job"));
                }
            }
            if !world.is_open(line.connection) {
                let lost = |sent| Sample { sent, ended: world.now(), outcome: Outcome::Unknown };
                self.samples.extend(line.sent.drain(..).map(lost));
            }
        }
        self.lines.retain(|line| world.is_open(line.connection));
        jobs
    }

    fn send(&mut self, world: &mut World, dice: &mut Dice, last_job: &mut usize) {
        let (now, Traffic { node, rate, connections, depth, .. }) =
            (world.now(), self.traffic.clone());
        if rate == 0.0 {
            return;
        }
        if self.lines.len() < connections && world.is_serving(world.balanced(node)) {
            let open = |_| Line { connection: world.connect_raw(node), sent: VecDeque::new() };
            self.lines.extend((self.lines.len()..connections).map(open));
        }
        let mut due = 0;
        if rate.is_infinite() {
            due = self.lines.iter().map(|line| depth - line.sent.len()).sum();
        }
        while rate.is_finite() && self.next_call <= now {
            self.next_call += dice.exponential(Duration::from_secs_f64(1.0 / rate));
            due += 1;
        }
        let mut batches = vec![Vec::new(); self.lines.len()];
        for _ in 0..due {
            let emptiest = self.lines.iter_mut().enumerate().min_by_key(|(_, it)| it.sent.len());
            let Some((index, line)) = emptiest.filter(|(_, line)| line.sent.len() < depth) else {
                self.samples.push(Sample { sent: now, ended: now, outcome: Outcome::Shed });
                continue;
            };
            line.sent.push_back(now);
            batches[index].push(self.next_command(dice, last_job));
        }
        for (line, batch) in self.lines.iter().zip(batches).filter(|(_, it)| !it.is_empty()) {
            world.send_raw(line.connection, &batch);
        }
    }

    fn next_command(&self, dice: &mut Dice, last_job: &mut usize) -> String {
        let Source { tag, padding, .. } = self;
        match &self.traffic.command {
            Command::Push => {
                *last_job += 1;
                format!("RPUSH {tag}jobs {last_job:0JOB_DIGITS$}{padding}")
            }
            Command::Pop => format!("LPOP {tag}jobs"),
            Command::Get(keys) => format!("GET {tag}{}", dice.below(*keys)),
            Command::Set(keys) => {
                let value = dice.below(1_000_000_000);
                format!("SET {tag}{} {value:0JOB_DIGITS$}{padding}", dice.below(*keys))
            }
            Command::SetAnywhere(keys) => {
                let value = dice.below(1_000_000_000);
                format!("SET load{} {value:0JOB_DIGITS$}{padding}", dice.below(*keys))
            }
            Command::Other(text) => text.replace("{}", tag),
            Command::Any(texts) => texts[dice.below(texts.len())].clone(),
        }
    }
}
