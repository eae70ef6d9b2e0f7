//! `waybill import`: copies a running Redis or Redis Cluster into a cluster.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anstream::{eprint, eprintln, println};
use anyhow::{Context, Result};
use bytesize::ByteSize;
use cluster::{Address, Config, Database, NodeId};
use migrate::import::{Import, Mode, Pair, Progress, Report, Sample, Source, Stage, Target};
use node::net::tls::ForeignTls;

use crate::login::LoginArgs;
use crate::status::ClusterFile;

const SOMETHING_LEFT_OUT: u8 = 3;

/// How often progress is printed when it goes to a file.
const LINE_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Redis is only read. It is safe to interrupt an import and run it again. It exits \
    with 0 if every key of Redis is now the same in Waybill, 3 if that is so but for what it names \
    as left out, and 1 if keys differ, a mirror leaves keys that Redis lacks, or it could not finish."
)]
pub struct Args {
    /// The Redis to copy, or any node of a Redis Cluster
    #[arg(long, value_name = "HOST:PORT", value_parser = |text: &str| Address::try_from(text.to_owned()))]
    from: Address,
    #[command(flatten)]
    cluster: ClusterFile,
    /// Also replace the keys that differ, and delete those that Redis lacks
    #[arg(long)]
    mirror: bool,
    /// Only compare, and write nothing
    #[arg(long, conflicts_with = "mirror")]
    verify_only: bool,
    /// Copy only this database of Redis [default: all]
    #[arg(long, value_name = "NUMBER")]
    db: Option<u32>,
    /// The database of Waybill that it goes to [default: the same]
    #[arg(long, value_name = "NUMBER", requires = "db")]
    to_db: Option<u32>,
    /// Write through this region's nodes while they answer [default: the cluster file's first]
    #[arg(long)]
    region: Option<String>,
    /// How many connections to use to each side. Fewer leave more for other clients
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=256))]
    connections: u16,
    #[command(flatten, next_help_heading = "Logging in to Waybill")]
    login: LoginArgs,
    #[command(flatten, next_help_heading = "Logging in to Redis")]
    redis: RedisLogin,
}

#[derive(clap::Args)]
struct RedisLogin {
    /// The user, if Redis has users
    #[arg(long, value_name = "USER", requires = "from_password")]
    from_user: Option<String>,
    /// The password
    #[arg(long, value_name = "PASSWORD", env = "REDISCLI_AUTH", hide_env_values = true)]
    from_password: Option<String>,
    /// Speak TLS, and trust the authorities in this file
    #[arg(long, value_name = "FILE")]
    from_cacert: Option<PathBuf>,
    /// A certificate to show, if Redis asks for one
    #[arg(long, value_name = "FILE", requires_all = ["from_cacert", "from_key"])]
    from_cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let import = self.plan()?;
        // Each worker may have a socket to every master.
        node::raise_file_limit();
        let (started, mut meter) = (Instant::now(), Meter::new());
        let report = import.run(&mut |progress| meter.show(progress));
        meter.clear();
        Ok(conclude(&report?, import.mode, started.elapsed()))
    }

    fn plan(self) -> Result<Import> {
        let (config, credentials) = self.login.locate(&self.cluster)?;
        let RedisLogin { from_user, from_password, from_cacert, from_cert, from_key } = self.redis;
        let identity = from_cert.as_deref().zip(from_key.as_deref());
        let tls = from_cacert.map(|path| ForeignTls::load(&path, identity)).transpose()?;
        let pair = |from| {
            let to = Database::new(self.to_db.unwrap_or(from));
            anyhow::Ok(Pair { from, to: to.context("Waybill has databases 0 to 15; see --to-db")? })
        };
        let mode = match (self.mirror, self.verify_only) {
            (true, _) => Mode::Mirror,
            (_, true) => Mode::Verify,
            _ => Mode::Add,
        };
        let nodes = nodes_by_region(&config, self.region.as_deref())?;
        Ok(Import {
            source: Source { address: self.from, user: from_user, password: from_password, tls },
            target: Target { config, nodes, credentials },
            only: self.db.map(pair).transpose()?,
            mode,
            workers: self.connections.into(),
        })
    }
}

pub fn nodes_by_region(config: &Config, first: Option<&str>) -> Result<Vec<Vec<NodeId>>> {
    let mut regions = config.regions();
    if let Some(first) = first {
        let place = regions.iter().position(|&region| region == first);
        regions.rotate_left(place.with_context(|| format!("the cluster has no region {first}"))?);
    }
    let nodes_of = |region| config.node_ids().filter(move |&it| config.nodes[it].region == region);
    Ok(regions.into_iter().map(|region| nodes_of(region).collect()).collect())
}

/// Shows progress on standard error: one line that is redrawn, or a new line now and then.
struct Meter {
    is_terminal: bool,
    last_line: Option<(Stage, Instant)>,
}

impl Meter {
    fn new() -> Meter {
        Meter { is_terminal: io::stderr().is_terminal(), last_line: None }
    }

    fn show(&mut self, Progress { stage, keys, total_keys, copied_bytes }: Progress) {
        let percent = (100 * keys).checked_div(total_keys).map_or(100, |it| it.min(100));
        let done = format!("{keys} of about {total_keys} keys ({percent}%)");
        let line = match stage {
            Stage::Copying => format!("Copying: {done}, {} written", ByteSize(copied_bytes)),
            Stage::Verifying => format!("Verifying: {done}"),
        };
        if self.is_terminal {
            eprint!("\r{line:<78}");
        } else if self.last_line.is_none_or(|(last, at)| last != stage || at.elapsed() > LINE_EVERY)
        {
            self.last_line = Some((stage, Instant::now()));
            eprintln!("{line}");
        }
    }

    fn clear(&self) {
        if self.is_terminal {
            eprint!("\r{:78}\r", "");
        }
    }
}

fn conclude(report: &Report, mode: Mode, took: Duration) -> ExitCode {
    let Report { copied, copied_bytes, deleted, same, different, extra, .. } = report;
    report.left_out.iter().for_each(|(name, reason)| println!("Left out: {name}: {reason}"));
    report.also_left_out.iter().for_each(|what| println!("Left out: {what}"));
    print_sample("Differs", different);
    print_sample("Kept", extra);
    report.warnings.iter().for_each(|warning| println!("{warning}"));
    for (database, keys) in &report.extra_databases {
        println!(
            "Database {database} is empty in Redis, and was left alone. Waybill has {keys} keys in it."
        );
    }
    if mode != Mode::Verify {
        let deleted =
            if mode == Mode::Mirror { format!(", and deleted {deleted}") } else { "".into() };
        println!("Copied {copied} keys ({}){deleted}.", ByteSize(*copied_bytes));
    }
    let left_out = report.left_out.len() + report.also_left_out.len();
    println!(
        "Verified {same} keys. Different: {}. Only in Waybill: {}. Left out: {left_out}. Took {:.1} s.",
        different.count,
        extra.count,
        took.as_secs_f64()
    );
    let unmirrored = report.extra_databases.first().filter(|_| mode == Mode::Mirror);
    if let Some((database, _)) = unmirrored {
        println!(
            "That is no mirror of Redis. If an earlier import wrote those keys, they may be finished \
             jobs: delete them with --db {database} --mirror, and import again. If they are another \
             application's, mirror each of this one's databases with --db."
        );
    }
    if different.count == 0 && unmirrored.is_none() {
        return ExitCode::from(if left_out == 0 { 0 } else { SOMETHING_LEFT_OUT });
    }
    match mode {
        Mode::Add => println!(
            "No key that Waybill already had was changed. To make them as they are in Redis, stop \
             all that writes to either, and import again with --mirror."
        ),
        Mode::Mirror if different.count > 0 => {
            println!("Something is still writing. Stop it, and import again.")
        }
        Mode::Mirror | Mode::Verify => {}
    }
    ExitCode::FAILURE
}

fn print_sample(heading: &str, sample: &Sample) {
    sample.first.iter().for_each(|(name, finding)| println!("{heading}: {name} {finding}"));
    if let more @ 1.. = sample.count - sample.first.len() as u64 {
        println!("{heading}: {more} more keys");
    }
}
