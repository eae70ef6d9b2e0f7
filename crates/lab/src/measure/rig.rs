//! What the scenarios share: a cluster that lasts for one run, and the programs that load it.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tempfile::TempDir;

use crate::bench::{LoadKind, Plan, Record, Report};
use crate::local::{Cluster, Wan};
use crate::system::Interrupt;

/// One process may hold only so many connections.
const CONNECTIONS_PER_GENERATOR: u32 = 10_000;

/// The options of every scenario that runs on this machine.
#[derive(clap::Args, Clone)]
#[command(next_help_heading = "The cluster and the load")]
pub(super) struct Rig {
    #[command(flatten)]
    pub wan: Wan,
    /// Run the nodes with another build of waybill
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// A line to add to the cluster file; may be repeated
    #[arg(long, value_name = "LINE")]
    set: Vec<String>,
    /// More for `local up`, such as '--rtt 60'
    #[arg(long, value_name = "WORDS", default_value = "", allow_hyphen_values = true)]
    up: String,
    /// More for `bench`, such as '--duration 10'
    #[arg(long, value_name = "WORDS", default_value = "", allow_hyphen_values = true)]
    bench: String,
    /// Seconds that a generator has for connecting and for filling its queues
    #[arg(long, value_name = "S", default_value_t = 3)]
    lead: u64,
    /// The cluster's first port [default: any free ones]
    #[arg(long, value_name = "P")]
    port: Option<u16>,
    /// Where the clusters' folders go [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Rig {
    /// The same for another server, which gets none of the user's settings.
    pub fn running(&self, program: Option<PathBuf>) -> Rig {
        Rig { program, set: Vec::new(), ..self.clone() }
    }

    /// The build of waybill that runs the nodes.
    pub fn program(&self) -> Result<PathBuf> {
        Ok(self.program.as_ref().map_or_else(env::current_exe, fs::canonicalize)?)
    }

    /// The same, with a script that runs [`Rig::program`] in its own way.
    pub fn through(&self, launcher: PathBuf) -> Rig {
        Rig { program: Some(launcher), ..self.clone() }
    }

    /// Starts a cluster with these options of `local up`, and with the user's.
    pub fn up<'a>(&'a self, options: &str, interrupt: &'a Interrupt) -> Result<Trial<'a>> {
        let folder = tempfile::tempdir_in(self.dir.clone().unwrap_or_else(env::temp_dir))?;
        let Wan { jitter_ms, loss_percent, burst_ms, packets, inside_rtt_ms, inside_jitter_ms } =
            self.wan;
        let mut more = words(&self.up)?;
        for (option, value) in [
            ("--jitter", jitter_ms.into()),
            ("--loss", loss_percent),
            ("--burst", burst_ms.into()),
            ("--inside-rtt", inside_rtt_ms.into()),
            ("--inside-jitter", inside_jitter_ms.into()),
        ] {
            more.extend(if value > 0.0 { vec![option.into(), value.to_string()] } else { vec![] });
        }
        let mut up = waybill()?;
        up.args(["local", "up", "--detach", "--port", &self.port.unwrap_or(0).to_string()]);
        up.arg("--dir").arg(folder.path()).args(overridden(words(options)?, more));
        up.args(self.set.iter().map(|line| format!("--set={line}")));
        up.args(self.program.iter().flat_map(|path| [OsStr::new("--program"), path.as_ref()]));
        if packets {
            // Only root may. Anyone else is in a namespace already, or hears of it from `local up`.
            #[cfg(target_os = "linux")]
            let _ = crate::proxy::tunnel::enter_new_namespace();
            up.arg("--packets");
        }
        let began = Instant::now();
        output_of(&mut up)?;
        let (cluster, ready_after) = (Cluster::open(folder.path())?, began.elapsed());
        Ok(Trial { cluster, ready_after, interrupt, rig: self, _folder: folder })
    }
}

/// A cluster that ends, and whose folder goes, when this is dropped.
pub(super) struct Trial<'a> {
    pub cluster: Cluster,
    pub ready_after: Duration,
    interrupt: &'a Interrupt,
    rig: &'a Rig,
    _folder: TempDir,
}

impl Trial<'_> {
    /// Writes the load's keys, and starts its generators, which wait for [`Load::start`].
    pub fn load(&self, options: &str) -> Result<Load> {
        self.preload(options)?;
        self.launch(options)
    }

    pub fn preload(&self, options: &str) -> Result<()> {
        let (mut bench, plan) = self.bench(options)?;
        if plan.load == LoadKind::Mixed {
            output_of(bench.args(["--preload", "only"]))?;
        }
        Ok(())
    }

    pub fn launch(&self, options: &str) -> Result<Load> {
        let [load] = self.launch_together([options.to_owned()])?;
        Ok(load)
    }

    /// Starts loads whose warm-ups begin in the same second.
    pub fn launch_together<const N: usize>(&self, options: [String; N]) -> Result<[Load; N]> {
        const JOBS_FILLED_IN_A_SECOND: u64 = 150_000;
        let (mut parts, mut jobs) = (0, 0);
        for options in &options {
            let plan = self.bench(options)?.1;
            parts += plan.connections.div_ceil(CONNECTIONS_PER_GENERATOR);
            jobs += plan.backlog.or(plan.hot_rate()).unwrap_or(0);
        }
        let filling = jobs / JOBS_FILLED_IN_A_SECOND;
        let start_at = unix_time().as_secs() + 2 + filling + self.rig.lead * u64::from(parts);
        let launch = |(index, options): (usize, &String)| self.launch_at(options, start_at, index);
        let loads = Result::<Vec<_>>::from_iter(options.iter().enumerate().map(launch))?;
        Ok(loads.try_into().unwrap_or_else(|_| unreachable!("there is one for each")))
    }

    fn launch_at(&self, options: &str, start_at: u64, index: usize) -> Result<Load> {
        let plan = self.bench(options)?.1;
        let parts = plan.connections.div_ceil(CONNECTIONS_PER_GENERATOR);
        let mut generators = Vec::new();
        for part in 0..parts {
            let record = self.cluster.dir().join(format!("load-{index}-part-{part}.json"));
            let mut bench = self.bench(options)?.0;
            let share = format!("--preload no --part {part}/{parts} --start-at {start_at}");
            bench.args(words(&share)?).arg("--record").arg(&record);
            generators.push((Job::spawn(bench.stdout(Stdio::null()))?, record));
        }
        let start = instant_of(start_at);
        let measured_from = start + Duration::from_secs(plan.warmup.into());
        let duration = Duration::from_secs(plan.duration.into());
        Ok(Load { start, measured_from, duration, generators, interrupt: self.interrupt.clone() })
    }

    fn bench(&self, options: &str) -> Result<(Command, Plan)> {
        let args = overridden(words(options)?, words(&self.rig.bench)?);
        let mut bench = waybill()?;
        bench.arg("bench").args(&args).args(["--quiet", "--nodes"]).arg(self.cluster.nodes_path());
        if self.cluster.authority_path().exists() {
            bench.arg("--cacert").arg(self.cluster.authority_path());
        }
        Ok((bench, Plan::try_parse_from(args)?))
    }

    /// A `redis-benchmark` against the target's first node.
    pub fn redis_benchmark(&self, target: &str, options: &str) -> Result<Command> {
        redis_benchmark(self.cluster.addr(target)?.port(), options)
    }

    /// The processes of the running nodes that `target` names.
    pub fn pids(&self, target: &str) -> Result<Vec<u32>> {
        let mut nodes = self.cluster.nodes()?;
        nodes.retain(|node| ["all", &node.region, &node.name].contains(&target));
        Ok(nodes.iter().filter_map(|node| node.pid).collect())
    }

    /// Every line that the nodes and the proxies have logged.
    pub fn log_lines(&self) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        for log in fs::read_dir(self.cluster.dir().join("logs"))? {
            lines.extend(fs::read_to_string(log?.path())?.lines().map(String::from));
        }
        Ok(lines)
    }

    pub fn sleep(&self, time: Duration) -> Result<()> {
        self.interrupt.sleep_until(Instant::now() + time)
    }
}

impl Drop for Trial<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.cluster.kill("all").and_then(|()| self.cluster.down()) {
            eprintln!("cannot end the cluster in {}: {error:#}", self.cluster.dir().display());
        }
    }
}

/// The generators of one run.
pub(super) struct Load {
    /// When the warm-up begins.
    pub start: Instant,
    pub measured_from: Instant,
    pub duration: Duration,
    generators: Vec<(Job, PathBuf)>,
    interrupt: Interrupt,
}

impl Load {
    pub fn pids(&self) -> Vec<u32> {
        self.generators.iter().map(|(job, _)| job.0.id()).collect()
    }

    /// Waits for the end. A run that broke a promise still has a record, which says so.
    pub fn record(self) -> Result<Record> {
        let mut records = Vec::new();
        for (mut job, path) in self.generators {
            while job.is_running() {
                self.interrupt.sleep_until(Instant::now() + Duration::from_millis(50))?;
            }
            records.push(Record::load(&path).context("a generator failed")?);
        }
        Record::merged(records)
    }

    pub fn report(self) -> Result<Report> {
        Ok(Report::new(&self.record()?))
    }
}

/// A process that is killed when this is dropped.
pub(super) struct Job(pub Child);

impl Job {
    pub fn spawn(command: &mut Command) -> Result<Job> {
        Ok(Job(command
            .spawn()
            .with_context(|| format!("cannot run {:?}", command.get_program()))?))
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // It may have ended by itself.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// This very program.
pub(super) fn waybill() -> Result<Command> {
    Ok(Command::new(env::current_exe()?))
}

pub(super) fn redis_benchmark(port: u16, options: &str) -> Result<Command> {
    let mut command = Command::new("redis-benchmark");
    command.args(["-q", "-p", &port.to_string()]).args(words(options)?);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    Ok(command)
}

/// Runs a command that must succeed.
pub(super) fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {}", complaint.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Splits a text as a shell would.
pub(super) fn words(text: &str) -> Result<Vec<String>> {
    shlex::split(text).with_context(|| format!("a quote is not closed in: {text}"))
}

/// Appends `more`, whose options replace those of the same name unless they may be repeated.
fn overridden(args: Vec<String>, more: Vec<String>) -> Vec<String> {
    let (mut kept, mut is_replaced) = (Vec::new(), false);
    for word in args {
        if word.starts_with("--") {
            is_replaced = more.contains(&word) && !["--fault", "--set"].contains(&word.as_str());
        }
        kept.extend((!is_replaced).then_some(word));
    }
    [kept, more].concat()
}

pub(super) fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub(super) fn instant_of(unix_second: u64) -> Instant {
    Instant::now() + Duration::from_secs(unix_second).saturating_sub(unix_time())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_users_options_replace_a_scenarios_and_faults_add_up() {
        let args = words("mixed --hot-queue --rate 5 --fault '1:kill eu' --closed").unwrap();
        let more = words("--hot-queue 9 --fault 2:heal").unwrap();
        let expected = "mixed --rate 5 --fault '1:kill eu' --closed --hot-queue 9 --fault 2:heal";
        assert_eq!(overridden(args, more), words(expected).unwrap());
    }
}
