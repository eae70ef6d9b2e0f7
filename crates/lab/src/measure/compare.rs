//! `waybill measure compare`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anstream::println;
use anyhow::{Context, Result, ensure};

use super::rig::{Rig, output_of};
use crate::bench::Report;
use crate::bench::plot::{self, Contender};
use crate::system::Interrupt;

/// One load against this build, an older one, and Redis with WAIT 2, in turn and several times over
///
/// The generator and the proxies are the same for all. It prints a table of every run, and draws a plot.
#[derive(clap::Args)]
pub struct Compare {
    /// The older build: a commit of the checkout that you are in, a program, or `none`
    #[arg(long, default_value = "3a91789")]
    baseline: String,
    /// Runs of each system
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Where the records, the table and the plot go
    #[arg(long, default_value = "target/compare")]
    out: PathBuf,
    /// The arguments of `bench`. They come last
    #[arg(trailing_var_arg = true, default_values = ["hot-queue", "--closed"])]
    load: Vec<String>,
    #[command(flatten)]
    rig: Rig,
}

impl Compare {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        fs::create_dir_all(&self.out)?;
        let load = shlex::try_join(self.load.iter().map(String::as_str))?;
        let version = output_of(Command::new("redis-server").arg("--version"))?;
        let version = version.split_once(" v=").and_then(|(_, rest)| rest.split(' ').next());
        let redis = format!("Redis {} WAIT 2", version.unwrap_or_default());
        let mut systems = vec![("Waybill".to_owned(), self.rig.clone(), "", "")];
        if let Some(program) = self.baseline()? {
            systems.push(("Baseline".into(), self.rig.running(Some(program)), "", ""));
        }
        // Which of these two is faster depends on the machine and the load, so Redis gets both.
        let threads = "--redis --set 'io-threads 4' --set 'io-threads-do-reads yes'";
        for (name, up) in [(redis.clone(), "--redis"), (redis + ", 4 I/O threads", threads)] {
            systems.push((name, self.rig.running(None), up, "--wait 2"));
        }
        let contender = |name: &String| Contender { name: name.clone(), runs: Vec::new() };
        let mut contenders = Vec::from_iter(systems.iter().map(|system| contender(&system.0)));
        for round in 1..=self.rounds {
            for (index, (name, rig, up, wait)) in systems.iter().enumerate() {
                println!("\n== {name}, round {round}");
                let record = rig.up(up, interrupt)?.load(&format!("{load} {wait}"))?.record()?;
                record.save(&self.out.join(format!("run-{round}-{index}.json")))?;
                let report = Report::new(&record);
                println!("{report}");
                contenders[index].runs.push(report);
            }
        }
        let (table, picture) = (plot::comparison_table(&contenders)?, self.out.join("compare.svg"));
        fs::write(self.out.join("compare.md"), &table)?;
        fs::write(&picture, plot::comparison(&contenders)?)?;
        println!("{table}\nThe plot is {}", picture.display());
        let mut runs = contenders.iter().flat_map(|contender| &contender.runs);
        ensure!(!runs.any(|run| run.failed), "a run broke a promise, and is marked in the table");
        Ok(())
    }

    /// Builds the commit, unless an earlier run has.
    fn baseline(&self) -> Result<Option<PathBuf>> {
        let name = &self.baseline;
        if name == "none" || fs::exists(name)? {
            return Ok((name != "none").then(|| name.into()));
        }
        let git = || Command::new("git");
        let commit = output_of(git().args(["rev-parse", "--short", &format!("{name}^{{commit}}")]))
            .context("fetch the whole history, or give another --baseline")?;
        let program = self.out.join(format!("waybill-{}", commit.trim()));
        if !program.exists() {
            println!("Building {name}.");
            let folder = tempfile::tempdir_in(&self.out)?;
            let (source, archive) = (folder.path(), folder.path().join("source.tar"));
            output_of(git().args(["archive", commit.trim(), "-o"]).arg(&archive))?;
            output_of(Command::new("tar").args(["-xf", "source.tar"]).current_dir(source))?;
            let build = ["build", "--release", "--locked", "-p", "waybill", "--target-dir=target"];
            output_of(Command::new("cargo").args(build).current_dir(source))?;
            fs::copy(source.join("target/release/waybill"), &program)?;
        }
        Ok(Some(program))
    }
}
