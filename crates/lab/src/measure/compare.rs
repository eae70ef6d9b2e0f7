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

/// One load against this build, an older one and Valkey, in turn and several times over
///
/// This build runs under each commit rule, and Valkey waits for as many disks as each does. The generator and the proxies are the same for all. It prints a table of every run, and draws a plot.
#[derive(clap::Args)]
pub struct Compare {
    /// The older build: a commit of the checkout that you are in, a program, or `none`
    #[arg(long, default_value = "da9cfe78")]
    baseline: String,
    /// A name in PATH, or an absolute path. Redis 7.2 or later will do too
    #[arg(long, value_name = "PROGRAM", default_value = "valkey-server")]
    valkey: String,
    /// More arguments of `bench` for Valkey alone, such as `--claim move` for the whole job
    #[arg(long, value_name = "ARGUMENTS", default_value = "", allow_hyphen_values = true)]
    valkey_bench: String,
    /// More options of `local up` for Waybill alone, such as `--shards 3`
    #[arg(long, value_name = "OPTIONS", default_value = "", allow_hyphen_values = true)]
    waybill_up: String,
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

/// A contender, and its options for `local up` and for `bench`.
struct System {
    name: String,
    rig: Rig,
    up: String,
    wait: String,
}

impl Compare {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        fs::create_dir_all(&self.out)?;
        let load = shlex::try_join(self.load.iter().map(String::as_str))?;
        let systems = self.systems()?;
        let contender = |it: &System| Contender { name: it.name.clone(), runs: Vec::new() };
        let mut contenders = Vec::from_iter(systems.iter().map(contender));
        for round in 1..=self.rounds {
            for (index, System { name, rig, up, wait }) in systems.iter().enumerate() {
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

    fn systems(&self) -> Result<Vec<System>> {
        let valkey = self.valkey_release()?;
        let waybill = |name: &str, rig, up: &str| System {
            name: name.into(),
            rig,
            up: format!("{up} {}", self.waybill_up),
            wait: String::new(),
        };
        let mut systems = vec![
            waybill("Waybill", self.rig.clone(), ""),
            waybill("Waybill, nearest", self.rig.clone(), r#"--set 'tuning.commit = "nearest"'"#),
        ];
        systems
            .extend(self.baseline()?.map(|it| waybill("Baseline", self.rig.running(Some(it)), "")));
        let server = format!("--redis --redis-program {}", shlex::try_quote(&self.valkey)?);
        let on_disk = "--set 'appendonly yes' --set 'appendfsync always'";
        // Which of these two is faster depends on the machine and the load, so Valkey gets both.
        let threads = "--set 'io-threads 4' --set 'io-threads-do-reads yes'";
        for replicas in [2, 1] {
            for (label, threads) in [("", ""), (", 4 I/O threads", threads)] {
                systems.push(System {
                    name: format!("{valkey} WAITAOF 1 {replicas}{label}"),
                    rig: self.rig.running(None),
                    up: format!("{server} {on_disk} {threads}"),
                    wait: format!("--wait {replicas} --on-disk {}", self.valkey_bench),
                });
            }
        }
        Ok(systems)
    }

    /// Such as "Valkey 9.1.0".
    fn valkey_release(&self) -> Result<String> {
        let said = output_of(Command::new(&self.valkey).arg("--version")).context(
            "install Valkey, as with `micromamba install valkey-server`, or name it with --valkey",
        )?;
        let (name, version) =
            said.split_once(" server v=").context("that is no Valkey or Redis")?;
        Ok(format!("{name} {}", version.split(' ').next().unwrap_or_default()))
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
