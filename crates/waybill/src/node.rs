//! `waybill node`: one process of a cluster.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use clap::ValueEnum;
use node::{Inheritance, Sequel};
use tracing::Level;
use tracing_appender::non_blocking::WorkerGuard;

/// Tells a supervisor that starting the node again would do harm.
const RETIRED: u8 = 3;

/// How long a node that ends waits for its last lines to be written.
const LAST_LINES_WITHIN: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, unless a later one has been applied. SIGHUP reads it and the certificates again
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Which of the file's nodes this is
    #[arg(long, value_name = "NODE")]
    name: String,
    #[command(flatten)]
    log: LogArgs,
}

#[derive(clap::Args)]
pub struct Watch {
    node: String,
    shard: usize,
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct LogArgs {
    /// error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: Level,
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        Ok(self.log.run_node(&self.config, &self.name, Sequel::prepare()?))
    }
}

impl Watch {
    pub fn run(self) -> anyhow::Result<()> {
        node::watch(&self.config, &self.node, cluster::ShardId(self.shard))
    }
}

impl LogArgs {
    /// The same options, for another subcommand's line.
    pub fn words(&self) -> [String; 2] {
        let format = self.log_format.to_possible_value().expect("none is skipped");
        [format!("--log-level={}", self.log_level), format!("--log-format={}", format.get_name())]
    }

    pub fn run_node(
        &self,
        config: &Path,
        name: &str,
        (sequel, inheritance): (Sequel, Inheritance),
    ) -> ExitCode {
        let (writer, flush_on_drop) = tracing_appender::non_blocking::NonBlockingBuilder::default()
            // A full disk or a stuck pipe must cost log lines, never heartbeats.
            .lossy(true)
            .buffered_lines_limit(4096)
            .thread_name("log")
            .finish(io::stderr());
        let flush_on_drop = LastLines(Some(flush_on_drop));
        let log = tracing_subscriber::fmt().with_writer(writer).with_target(false);
        let log = log.with_max_level(self.log_level).with_ansi(io::stderr().is_terminal());
        match self.log_format {
            Format::Text => log.init(),
            Format::Json => log.json().flatten_event(true).init(),
        }
        let error = match node::run(config, name, inheritance) {
            Ok(then) => {
                drop(flush_on_drop);
                let Err(error) = sequel.carry_out(then) else { return ExitCode::SUCCESS };
                anstream::eprintln!("error: cannot run this program anew: {error}");
                return ExitCode::FAILURE;
            }
            Err(error) => error,
        };
        tracing::error!("{error:#}");
        if error.is::<node::Retired>() { RETIRED.into() } else { ExitCode::FAILURE }
    }
}

/// Writes out the log when it is dropped. If that is stuck, the guard complains on standard output, which may be the same pipe.
struct LastLines(Option<WorkerGuard>);

impl Drop for LastLines {
    fn drop(&mut self) {
        let (done, waiting) = mpsc::channel::<()>();
        let in_order = (self.0.take(), done);
        _ = thread::Builder::new().name("last-lines".into()).spawn(move || drop(in_order));
        _ = waiting.recv_timeout(LAST_LINES_WITHIN);
    }
}
