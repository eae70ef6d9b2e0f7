//! `waybill bench`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::{print, println};
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use lab::bench::plot::{self, Contender};
use lab::bench::{self, Plan, Record, Report};
use lab::system::Interrupt;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_value_name = "TOOL")]
pub struct Command {
    #[command(subcommand)]
    tool: Option<Tool>,
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Tool {
    /// Join the records of a run's parts, account for every job, and report
    Merge {
        #[arg(required = true, value_name = "RECORD")]
        records: Vec<PathBuf>,
        /// Report latencies from this second of the measurement on
        #[arg(long, value_name = "S", default_value_t = 0)]
        from: u32,
        /// Report latencies up to this second
        #[arg(long, value_name = "S")]
        to: Option<u32>,
        #[command(flatten)]
        output: Output,
    },
    /// Set the runs of several systems side by side, in a Markdown table
    Compare {
        /// Repeat a name for each of that system's runs
        #[arg(required = true, value_name = "NAME=RECORD")]
        runs: Vec<String>,
        /// Draw them too
        #[arg(long, value_name = "FILE.svg")]
        plot: Option<PathBuf>,
    },
}

#[derive(Args)]
#[command(next_help_heading = "Output")]
struct Output {
    /// Print the report as JSON, with a timeline
    #[arg(long)]
    json: bool,
    /// Draw throughput and latency over time
    #[arg(long, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
    /// Save all that was measured, for `merge` and `compare`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self.tool {
            None => match bench::run(&self.plan, &Interrupt::default())? {
                Some(record) => self.output.emit(&record, &Report::new(&record)),
                None => Ok(ExitCode::SUCCESS),
            },
            Some(Tool::Merge { records, from, to, output }) => {
                let mut record = Record::load(&records[0])?;
                for path in &records[1..] {
                    record
                        .merge(Record::load(path)?)
                        .with_context(|| path.display().to_string())?;
                }
                let (to, duration) = (to.unwrap_or(record.duration()), record.duration());
                ensure!(from < to && to <= duration, "the run has seconds 0 to {duration}");
                output.emit(&record, &Report::for_seconds(&record, from..to))
            }
            Some(Tool::Compare { runs, plot }) => compare(&runs, plot.as_deref()),
        }
    }
}

impl Output {
    fn emit(&self, record: &Record, report: &Report) -> Result<ExitCode> {
        if let Some(path) = &self.record {
            record.save(path)?;
        }
        if self.json {
            println!("{}", serde_json::to_string(report)?);
        } else {
            print!("{report}");
        }
        if let Some(path) = &self.plot {
            write(path, &plot::timeline(report)?)?;
        }
        Ok(if report.failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
    }
}

fn compare(runs: &[String], picture: Option<&Path>) -> Result<ExitCode> {
    let mut contenders: Vec<Contender> = Vec::new();
    for run in runs {
        let (name, path) = run.split_once('=').context("write each run as NAME=RECORD")?;
        let report = Report::new(&Record::load(Path::new(path))?);
        match contenders.iter_mut().find(|contender| contender.name == name) {
            Some(contender) => contender.runs.push(report),
            None => contenders.push(Contender { name: name.to_owned(), runs: vec![report] }),
        }
    }
    print!("{}", plot::comparison_table(&contenders)?);
    if let Some(path) = picture {
        write(path, &plot::comparison(&contenders)?)?;
    }
    Ok(ExitCode::SUCCESS)
}

fn write(path: &Path, text: &str) -> Result<()> {
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
