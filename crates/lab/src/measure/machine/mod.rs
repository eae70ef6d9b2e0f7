//! What one large machine serves, beside Valkey on the same cores: `waybill measure machine`.
//!
//! ```text
//! cores   which cores the server, the other nodes and the load get
//! loads   each load, as streams of commands
//! driver  the threads that send those, and check every answer
//! ```

mod cores;
mod driver;
mod loads;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use self::cores::Cores;
use self::driver::{Driver, Outcome, Span};
use self::loads::{Load, Store, Target};
use super::cost::{Threads, spread};
use super::rig::{Job, Rig, Trial};
use crate::local::{REGIONS, free_ports};
use crate::system::{Interrupt, raise_file_limit};
use crate::{Authority, Login};

/// What one node serves on cores of its own, beside Valkey on the same cores
///
/// The cluster has two nodes in each region, and us-east-0 is measured. Keys have 200 bytes, and Zipf's
/// popularity. No thread of a server is pinned. It needs `taskset`, and is meant for 32 cores.
#[derive(clap::Args)]
pub struct Machine {
    #[arg(value_enum, value_delimiter = ',', default_value = "get,get16,mix,mix16,share")]
    loads: Vec<Load>,
    /// A valkey-server to compare with. It has an I/O thread for each core, and saves nothing
    #[arg(long, value_name = "FILE")]
    valkey: Option<PathBuf>,
    /// The cores of the server, its neighbour, the other regions and the load [default: as 0-7/8-11/12-21/22-31 of 32]
    #[arg(long, value_name = "A-B/C-D/E-F/G-H")]
    cores: Option<Cores>,
    /// Keys on each node
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(100..400_000_000))]
    keys: u32,
    /// How often each server gets each load, in turn
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// The seconds of a round that are measured
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The seconds before those
    #[arg(long, default_value_t = 2)]
    warmup: u64,
    #[command(flatten)]
    rig: Rig,
}

struct Server {
    name: &'static str,
    pid: u32,
    target: Target,
    store: Store,
    /// Only Valkey is a child of this process.
    child: Option<Job>,
}

/// One server under one load.
struct Round {
    /// By the name of the stream.
    outcomes: BTreeMap<&'static str, Outcome>,
    /// What its own clients had answered in a second.
    rate: f64,
    /// The cores that each kind of thread has used.
    threads: BTreeMap<String, f64>,
}

impl Machine {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        raise_file_limit();
        let cores = self.cores.clone().map_or_else(Cores::of_this_process, Ok)?;
        let folder = tempfile::tempdir()?;
        let launcher = cores.write_launcher(folder.path(), &self.rig.program()?)?;
        let rig = self.rig.through(launcher);
        cores.far.take()?;
        let trial = rig.up("--shards 2", interrupt)?;
        cores.load.take()?;
        let mut servers = vec![self.waybill(&trial)?];
        if let Some(program) = &self.valkey {
            let like = &servers[0].target;
            servers.push(self.start_valkey(program, (&cores, folder.path()), like, interrupt)?);
        }
        let driver = Driver { cores: &cores.load, interrupt };
        for server in &servers {
            server.fill(&driver)?;
            server.signal(Signal::STOP)?;
        }
        let mut wrong = 0;
        for &load in &self.loads {
            let mut rounds = Vec::from_iter(servers.iter().map(|_| Vec::new()));
            for _ in 0..self.rounds {
                for (server, rounds) in servers.iter().zip(&mut rounds) {
                    rounds.push(self.measure(load, server, &driver)?);
                }
            }
            let medians = Vec::from_iter(rounds.iter().map(|it| rates(it)[1]));
            for (server, rounds) in servers.iter().zip(&mut rounds) {
                println!("{load:11} {:7} {}", server.name, describe(rounds));
                wrong += rounds
                    .iter()
                    .flat_map(|it| it.outcomes.values())
                    .map(|it| it.wrong)
                    .sum::<u64>();
            }
            if let [ours, theirs] = medians[..] {
                println!("{load:11} {:.2} times Valkey's rate", ours / theirs);
            }
        }
        ensure!(wrong == 0, "{wrong} answers were wrong");
        Ok(())
    }

    fn waybill(&self, trial: &Trial) -> Result<Server> {
        let (cluster, name) = (&trial.cluster, |region| format!("{region}-0"));
        let cacert = Some(cluster.authority_path()).filter(|it| it.exists());
        let cacert = cacert.map(|path| Authority::load(&path)).transpose()?;
        let far = REGIONS[1..cluster.size().regions].iter().map(|it| cluster.addr(&name(it)));
        let target = Target {
            addr: cluster.addr(&name(&REGIONS[0]))?,
            far: far.collect::<Result<_>>()?,
            login: Login { cacert, ..Login::default() },
        };
        let pid = trial.pids(&name(&REGIONS[0]))?[0];
        Ok(Server { name: "Waybill", pid, target, store: Store::new(self.keys), child: None })
    }

    fn start_valkey(
        &self,
        program: &Path,
        (cores, folder): (&Cores, &Path),
        like: &Target,
        interrupt: &Interrupt,
    ) -> Result<Server> {
        ensure!(like.login.cacert.is_none(), "Valkey is measured without TLS");
        let addr = SocketAddr::from((Ipv4Addr::LOCALHOST, free_ports(1)?));
        let mut command = Command::new("taskset");
        command.args(["-c", &cores.server.to_string()]).arg(program).arg("--dir").arg(folder);
        command.args(["--bind", "127.0.0.1", "--port", &addr.port().to_string(), "--save", ""]);
        command.args(["--io-threads", &cores.server.count().to_string(), "--tcp-backlog", "4096"]);
        let mut child = Job::spawn(command.stdout(Stdio::null()))?;
        while TcpStream::connect(addr).is_err() {
            ensure!(child.is_running(), "{} has ended", program.display());
            interrupt.check()?;
            std::thread::sleep(Duration::from_millis(20));
        }
        let target = Target { addr, far: Vec::new(), login: Login::default() };
        let (pid, store) = (child.0.id(), Store::new(self.keys));
        Ok(Server { name: "Valkey", pid, target, store, child: Some(child) })
    }

    fn measure(&self, load: Load, server: &Server, driver: &Driver) -> Result<Round> {
        let [warmup, measured] = [self.warmup, self.seconds].map(Duration::from_secs);
        let streams = load.streams(&server.target, &server.store);
        server.signal(Signal::CONT)?;
        let sample = || Threads::of(&[server.pid]);
        let (results, samples) =
            driver.run(&streams, &server.store, Some(Span { warmup, measured }), sample)?;
        server.signal(Signal::STOP)?;
        let mut round = Round { outcomes: BTreeMap::new(), rate: 0.0, threads: BTreeMap::new() };
        for (stream, outcome) in streams.iter().zip(results) {
            let own = if stream.addr == server.target.addr { outcome.answered } else { 0 };
            round.rate += own as f64 / measured.as_secs_f64();
            round.outcomes.entry(stream.name).or_default().add(outcome);
        }
        for thread in samples[1].since(&samples[0]) {
            *round.threads.entry(thread.name).or_default() +=
                thread.ran_seconds / measured.as_secs_f64();
        }
        Ok(round)
    }
}

impl Server {
    /// A busy machine may refuse some writes, and it then sends all again.
    fn fill(&self, driver: &Driver) -> Result<()> {
        let (streams, mut attempts) = (self.store.fill(&self.target), 0);
        loop {
            let outcomes = driver.run(&streams, &self.store, None, || ())?.0;
            let Some(fault) = outcomes.iter().find_map(|it| it.first_fault.as_ref()) else {
                return Ok(());
            };
            attempts += 1;
            ensure!(attempts < 10, "cannot fill {}: {fault}", self.name);
        }
    }

    /// Valkey is paused between its turns, since its idle threads may spin.
    fn signal(&self, signal: Signal) -> Result<()> {
        let child = self.child.as_ref().map(|it| Pid::from_child(&it.0));
        Ok(child.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }
}

fn rates(rounds: &[Round]) -> [f64; 3] {
    spread(rounds.iter().map(|it| it.rate))
}

/// Rates and latencies are the rounds' medians, with the worst in brackets. Failures are those of all rounds.
fn describe(rounds: &mut [Round]) -> String {
    rounds.sort_by(|a, b| a.rate.total_cmp(&b.rate));
    let ([worst, rate, _], median) = (rates(rounds), &rounds[rounds.len() / 2]);
    let cores: f64 = median.threads.values().sum();
    let threads = median.threads.iter().filter(|(_, used)| **used >= 0.02);
    let threads = Vec::from_iter(threads.map(|(name, used)| format!("{name} {used:.2}")));
    let mut line = format!("{rate:.0}/s ({worst:.0}) on {cores:.2} cores [{}]", threads.join(", "));
    let mut all = Outcome::default();
    for name in median.outcomes.keys() {
        let outcomes = || rounds.iter().map(|it| &it.outcomes[name]);
        let [[_, p50, _], [_, p99, worst]] = [0.5, 0.99]
            .map(|quantile| spread(outcomes().filter_map(|it| it.latencies.quantile_ms(quantile))));
        line += &format!("; {name} p50 {p50:.2}, p99 {p99:.1} ({worst:.1}) ms");
        outcomes().for_each(|it| all.add(it.clone()));
    }
    let Outcome { failed, wrong, empty, first_fault, .. } = all;
    line += &format!("; {failed} failed, {wrong} wrong");
    line.extend((empty > 0).then(|| format!(", {empty} empty pops")));
    line.extend(first_fault.map(|it| format!(", such as: {it}")));
    line
}
