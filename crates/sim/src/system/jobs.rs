//! The whole job, or a hot queue's pops, while hosts take their nodes' cores away in fits.
//!
//! The queue is in the first shard, whose nodes are 0 to 3. Each job must have its hash, and is handed out once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use anstream::println;
use clap::Parser;
use resp::Reply;

use super::history::ConnectionId;
use super::judge::overload::{Closure, closures};
use super::load::{Measure, Outcome, Sample, Span};
use super::{Capacity, Crash, Plan, Verdict, World, promise};
use crate::dice::Dice;

/// How often calls are sent and replies collected.
const STEP: Duration = Duration::from_micros(500);
const WARM_UP: Duration = Duration::from_secs(2);
const DRAIN: Duration = Duration::from_secs(3);
const REGIONS: usize = 4;
/// Its slot is in the first shard of up to 50.
const TAG: &str = "{06S}";

/// Run the whole job while some nodes stand still again and again, and print how long it takes in each region
#[derive(Parser, Clone, Debug)]
pub struct Jobs {
    /// Each has a node in each of four regions. Node n is in shard n / 4 and region n % 4
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..=50))]
    pub shards: u16,
    /// Jobs a second
    #[arg(long, default_value_t = 400.0)]
    pub rate: f64,
    /// There are as many producers
    #[arg(long, default_value_t = 600)]
    pub workers: usize,
    /// Only push and pop, with no hash and no booking, through the queue's own nodes
    #[arg(long)]
    pub pops: bool,
    /// Nodes that stand still, for how many ms at a time, and for what percentage of the time, as in 0-3:10-100:8
    #[arg(long, value_name = "NODES:MS:PERCENT")]
    pub fits: Vec<Fits>,
    /// A node that loses its power after a second
    #[arg(long, value_name = "NODE")]
    pub dead: Option<usize>,
    /// Have no clients at that node, nor at those which stand still for a quarter of the time
    #[arg(long)]
    pub elsewhere: bool,
    /// What every trip between two nodes takes at least, beyond the stated round trips
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 1000)]
    pub hop: u64,
    /// The mean of a random extra on that
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 1500)]
    pub hop_jitter: u64,
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub duration: u64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Clone, Debug)]
pub struct Fits {
    nodes: (u64, u64),
    millis: (u64, u64),
    percent: u32,
}

impl FromStr for Fits {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Fits, Self::Err> {
        let range = |text: &str| {
            let (least, most) = text.split_once('-').unwrap_or((text, text));
            least.parse().ok().zip(most.parse().ok()).filter(|(least, most)| least <= most)
        };
        let fits = || {
            let [nodes, millis, percent] = Vec::from_iter(text.split(':')).try_into().ok()?;
            let percent = str::parse(percent).ok().filter(|it| (1..100).contains(it))?;
            Some(Fits { nodes: range(nodes)?, millis: range(millis)?, percent })
        };
        fits().ok_or("it must be like 3:50-500:90")
    }
}

impl Fits {
    fn has(&self, node: usize) -> bool {
        (self.nodes.0..=self.nodes.1).contains(&(node as u64))
    }

    /// How long a node stands still, and how long it then runs.
    fn draw(&self, dice: &mut Dice) -> (Duration, Duration) {
        let [least, most] = [self.millis.0, self.millis.1].map(Duration::from_millis);
        let mean_run = (least + most) / 2 * (100 - self.percent) / self.percent;
        (least + dice.up_to(most - least), mean_run / 4 + dice.exponential(mean_run * 3 / 4))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Push,
    /// From the producer's first byte. A plain pop is timed by itself.
    Pickup,
    Read,
    Booking,
    WholeJob,
}

pub struct Findings {
    /// By region.
    pub phases: BTreeMap<Phase, [Measure; REGIONS]>,
    pub errors: BTreeMap<String, usize>,
    pub closures: Vec<Closure>,
}

struct Call {
    phase: Phase,
    sent: Duration,
    /// How many replies are still to come.
    replies: usize,
    job: usize,
    token: String,
}

struct Client {
    connection: ConnectionId,
    region: usize,
    calls: VecDeque<Call>,
}

struct Run<'a> {
    jobs: &'a Jobs,
    world: World,
    dice: Dice,
    /// The workers, and then the producers.
    clients: Vec<Client>,
    next_job: Duration,
    /// When each job's producer began.
    begun: Vec<Duration>,
    taken: BTreeSet<usize>,
    /// The nodes that have fits, and when each has its next.
    fits: Vec<(usize, &'a Fits, Duration, Dice)>,
    samples: BTreeMap<(Phase, usize), Vec<Sample>>,
    errors: BTreeMap<String, usize>,
}

impl Jobs {
    pub fn run(self) -> ExitCode {
        match self.play() {
            Ok(findings) => println!("{findings}"),
            Err(violation) => {
                println!("seed {} breaks {violation}", self.seed);
                return ExitCode::FAILURE;
            }
        }
        ExitCode::SUCCESS
    }

    pub fn play(&self) -> Verdict<Findings> {
        let plan = Plan {
            capacity: Some(Capacity { scale: 1, ..Capacity::VM }),
            hop: Duration::from_micros(self.hop),
            hop_jitter: Duration::from_micros(self.hop_jitter),
            ..Plan::finite(self.shards.into(), REGIONS)
        };
        let mut world = World::new(plan, self.seed);
        world.wait_until_whole()?;
        // The clocks' first votes are wide.
        world.run_for(Duration::from_secs(5))?;
        let mut run = Run::new(self, world);
        run.go_on(WARM_UP)?;

        let start = run.world.now();
        for (node, fits) in (0..run.world.plan().nodes()).filter_map(|it| self.fits_of(it)) {
            let mut dice = Dice::named(self.seed, &format!("fits {node}"));
            run.fits.push((node, fits, start + fits.draw(&mut dice).1, dice));
        }
        run.go_on(Duration::from_secs(1))?;
        self.dead.into_iter().for_each(|node| run.world.crash(node, Crash::PowerLoss));
        run.go_on(Duration::from_secs(self.duration.saturating_sub(1)))?;
        let span = start..run.world.now();
        run.next_job = Duration::MAX;
        run.go_on(DRAIN)?;
        Ok(run.findings(&span))
    }

    fn fits_of(&self, node: usize) -> Option<(usize, &Fits)> {
        self.fits.iter().find(|it| it.has(node)).map(|it| (node, it))
    }

    fn has_clients_at(&self, node: usize) -> bool {
        let is_ill =
            self.dead == Some(node) || self.fits_of(node).is_some_and(|it| it.1.percent >= 25);
        !(self.elsewhere && is_ill) && (!self.pops || node < REGIONS)
    }
}

impl<'a> Run<'a> {
    fn new(jobs: &'a Jobs, mut world: World) -> Run<'a> {
        let nodes = (0..world.plan().nodes()).filter(|&it| jobs.has_clients_at(it));
        let nodes = Vec::from_iter(nodes).into_iter().cycle();
        let nodes = nodes.clone().take(jobs.workers).chain(nodes.take(jobs.workers));
        let clients = Vec::from_iter(nodes.map(|node| Client {
            connection: world.connect_raw(node),
            region: node % REGIONS,
            calls: VecDeque::new(),
        }));
        let mut run = Run {
            jobs,
            next_job: world.now() + WARM_UP / 4,
            world,
            dice: Dice::named(jobs.seed, "jobs"),
            clients,
            begun: Vec::new(),
            taken: BTreeSet::new(),
            fits: Vec::new(),
            samples: BTreeMap::new(),
            errors: BTreeMap::new(),
        };
        (0..jobs.workers).filter(|_| !jobs.pops).for_each(|worker| run.take(worker));
        run
    }

    fn go_on(&mut self, time: Duration) -> Verdict {
        let end = self.world.now() + time;
        while self.world.now() < end {
            let now = self.world.now();
            for (node, fits, next, dice) in self.fits.iter_mut().filter(|it| it.2 <= now) {
                let (stop, run) = fits.draw(dice);
                self.world.pause(*node, 0, stop);
                *next = now + stop + run;
            }
            while self.next_job <= now {
                let gap = Duration::from_secs_f64(1.0 / self.jobs.rate);
                self.next_job += self.dice.exponential(gap);
                self.begin_job();
            }
            self.world.run_for(STEP)?;
            for client in 0..self.clients.len() {
                if !self.clients[client].calls.is_empty() {
                    self.collect(client)?;
                }
            }
        }
        Ok(())
    }

    fn begin_job(&mut self) {
        let (job, workers) = (self.begun.len(), self.jobs.workers);
        self.begun.push(self.world.now());
        let mut commands = vec![format!("RPUSH {TAG}jobs {job}")];
        if self.jobs.pops {
            self.send(job % workers, Phase::Pickup, job, &[format!("LPOP {TAG}jobs")]);
        } else {
            commands.insert(0, format!("HSET job:{job} state new"));
        }
        self.send(workers + job % workers, Phase::Push, job, &commands);
    }

    fn take(&mut self, worker: usize) {
        let command = format!("WB.TAKE {TAG}jobs {TAG}taken 30000 COUNT 1 BLOCK 2000");
        self.send(worker, Phase::Pickup, 0, &[command]);
    }

    fn send(&mut self, client: usize, phase: Phase, job: usize, commands: &[String]) -> &mut Call {
        let (client, sent) = (&mut self.clients[client], self.world.now());
        self.world.send_raw(client.connection, commands);
        let call = Call { phase, sent, replies: commands.len(), job, token: String::new() };
        client.calls.push_back(call);
        client.calls.back_mut().expect("it was just added")
    }

    fn collect(&mut self, index: usize) -> Verdict {
        for (ended, reply) in self.world.take_raw(self.clients[index].connection) {
            if let Reply::Error(text) = &reply {
                *self.errors.entry(text.to_string()).or_default() += 1;
            }
            let calls = &mut self.clients[index].calls;
            calls.front_mut().expect("it was asked").replies -= 1;
            if let Some(call) = calls.pop_front_if(|it| it.replies == 0) {
                self.follow(index, call, ended, reply)?;
            }
        }
        Ok(())
    }

    /// Notes the call's last reply, and has its client go on.
    fn follow(&mut self, client: usize, call: Call, ended: Duration, reply: Reply) -> Verdict {
        let (outcome, region) = (Outcome::of(&reply), self.clients[client].region);
        let mut note = |phase, sent| {
            self.samples.entry((phase, region)).or_default().push(Sample { sent, ended, outcome })
        };
        match (call.phase, lease_in(&reply)) {
            (Phase::Push, _) => note(Phase::Push, call.sent),
            _ if self.jobs.pops => note(Phase::Pickup, call.sent),
            (Phase::Pickup, Some((token, job))) => {
                note(Phase::Pickup, self.begun[job]);
                promise!("popped once", self.taken.insert(job), "job {job} came again");
                self.send(client, Phase::Read, job, &[format!("HGET job:{job} state")]).token =
                    token;
            }
            (Phase::Read, _) if outcome == Outcome::Done => {
                note(Phase::Read, call.sent);
                let Call { job, token, .. } = call;
                promise!(
                    "jobs have data",
                    matches!(reply, Reply::Bulk(_)),
                    "job {job} has {reply:?}"
                );
                let done = format!("WB.DONE {TAG}taken {token}");
                let commands =
                    ["MULTI".into(), format!("HSET job:{job} state done"), done, "EXEC".into()];
                self.send(client, Phase::Booking, job, &commands);
            }
            (phase, _) => {
                if phase != Phase::Pickup || outcome != Outcome::Done {
                    note(phase, call.sent);
                }
                if phase == Phase::Booking {
                    note(Phase::WholeJob, self.begun[call.job]);
                }
                self.take(client);
            }
        }
        Ok(())
    }

    fn findings(self, span: &Span) -> Findings {
        let of = |phase, region| self.samples.get(&(phase, region)).into_iter().flatten();
        let by_region = |phase| std::array::from_fn(|region| Measure::of(span, of(phase, region)));
        let phases = self.samples.keys().map(|&(phase, _)| (phase, by_region(phase))).collect();
        let mut closures = closures(&self.world.history, span);
        for it in &mut closures {
            let since_start = |time: Duration| time.min(span.end).saturating_sub(span.start);
            it.span = since_start(it.span.start)..since_start(it.span.end);
        }
        Findings { phases, errors: self.errors, closures }
    }
}

/// The token and the job in the reply to a take.
fn lease_in(reply: &Reply) -> Option<(String, usize)> {
    let Reply::Array(leases) = reply else { return None };
    let Reply::Array(lease) = leases.first()? else { return None };
    let [Reply::Integer(token), Reply::Bulk(job), ..] = &lease[..] else { return None };
    Some((token.to_string(), String::from_utf8_lossy(job).parse().ok()?))
}

impl Findings {
    /// The time within which so many in a hundred had ended, in the worst region.
    pub fn worst(&self, phase: Phase, percent: usize) -> Duration {
        self.phases[&phase].iter().map(|it| it.percentile(percent)).max().unwrap_or_default()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (phase, regions) in &self.phases {
            write!(f, "{:9}", format!("{phase:?}"))?;
            for it in regions {
                let [median, p99, most] = [50, 99, 100].map(|rank| it.percentile(rank).as_millis());
                write!(
                    f,
                    "| {median:4} {p99:4} {most:4} ms, {:4} of {:5} failed ",
                    it.failed(),
                    it.failed() + it.done()
                )?;
            }
            writeln!(f)?;
        }
        self.errors.iter().try_for_each(|(text, count)| writeln!(f, "{count} times {text}"))?;
        write!(f, "{} lanes closed", self.closures.len())?;
        self.closures.iter().try_for_each(|it| write!(f, ", n{} {:.1?}", it.node, it.span))
    }
}
