//! Disks and memory: `waybill measure restart`, `checkpoints` and `churn`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::{Duration, Instant};

use anstream::{print, println};
use anyhow::{Context, Result, ensure};
use resp::Reply;

use super::cost::{resident_bytes, spread};
use super::rig::{Job, Rig, Trial, output_of, unix_time, waybill};
use crate::system::{Interrupt, cores};

/// How long a lone node of 5 GB takes from a kill to its first read. Needs 8 GB of memory, 12 of disk
#[derive(clap::Args)]
pub struct Restart {
    #[command(flatten)]
    rig: Rig,
}

impl Restart {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let trial = self.rig.up("--regions 1", interrupt)?;
        let cluster = &trial.cluster;
        trial.preload("mixed --keys 660000")?;
        for cores in [cores(), 2, cores(), 2] {
            cluster.kill("all")?;
            // This drops these files, and no others, from the page cache.
            for file in fs::read_dir(cluster.data_dir("us-east-0").join("shard-0"))? {
                let input = format!("if={}", file?.path().display());
                output_of(Command::new("dd").args([&input, "iflag=nocache", "count=0"]))?;
            }
            let (began, mut start) = (Instant::now(), Command::new("taskset"));
            start.args(["-c", &format!("0-{}", cores - 1)]).arg(waybill()?.get_program());
            output_of(
                start.args(["local", "fault", "--dir"]).arg(cluster.dir()).args(["start", "all"]),
            )?;
            let keys = loop {
                match cluster.connect("all").and_then(|mut client| client.call(&["DBSIZE"])) {
                    Ok(Reply::Integer(keys)) => break keys,
                    _ => ensure!(!trial.pids("all")?.is_empty(), "the node has stopped"),
                }
                trial.sleep(Duration::from_millis(50))?;
            };
            println!("{cores} cores: {keys} keys after {} ms", began.elapsed().as_millis());
        }
        print_log(&trial, "us-east-0", &["read the disk"])
    }
}

/// The slowest pop while nodes of 2 GB write checkpoints, restart, and are rebuilt from an empty disk
///
/// Half of the data is one list, which keeps changing, and half is keys, all of whose slots keep
/// changing. So every checkpoint writes everything. Needs 12 GB of memory, and 18 of disk.
#[derive(clap::Args)]
pub struct Checkpoints {
    /// A small log makes checkpoints frequent
    #[arg(long, default_value = "256 MiB")]
    log_size: String,
    /// Items in the list
    #[arg(long, default_value_t = 10_000_000)]
    items: u64,
    #[command(flatten)]
    rig: Rig,
}

impl Checkpoints {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        const LOAD: &str = "mixed --only us-east,us-west,ap --keys 130000 --uniform --rate 6000 \
            --writes 50 --connections 300 --hot-queue 10000 --workers 3000 --duration 160 \
            --fault '70:kill eu' --fault '80:start eu' \
            --fault '110:kill eu' --fault '115:wipe eu' --fault '120:start eu'";
        let setting = format!("--set \"storage.log_size = '{}'\"", self.log_size);
        let trial = self.rig.up(&setting, interrupt)?;
        trial.preload(LOAD)?;
        let pushes = format!("-n {} -c 10 -P 20 RPUSH long", self.items / 100);
        let items = (1..=100).map(|item| format!("{item:0100}"));
        output_of(trial.redis_benchmark("us-east", &pushes)?.args(items))?;
        let length = trial.cluster.connect("us-east")?.call(&["LLEN", "long"])?;
        println!("The list's length is {length:?}.");
        let rotate = "-n 2000000000 -c 10 LMOVE long long LEFT RIGHT";
        let _rotation = Job::spawn(&mut trial.redis_benchmark("us-east", rotate)?)?;
        let load = trial.launch(LOAD)?;
        let second =
            (unix_time() + (load.measured_from - Instant::now())).as_secs_f64().round() as u64;
        let (hour, minute) = (second / 3600 % 24, second / 60 % 60);
        println!("The measurement starts at {hour:02}:{minute:02}:{:02} UTC.", second % 60);
        print!("{}", load.report()?);
        print_log(&trial, "us-east-0", &["wrote a checkpoint"])?;
        let steps = ["read the disk", "no data here", "peer's state", "will try again", "opened"];
        print_log(&trial, "eu-0", &steps)
    }
}

/// Memory and disk over time, while one region is away for good
///
/// The data stays the same size, but keys, jobs, WB.ONCE ids and connections keep coming and going.
#[derive(clap::Args)]
pub struct Churn {
    #[arg(default_value_t = 30)]
    minutes: u32,
    #[command(flatten)]
    rig: Rig,
}

impl Churn {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        const ONCE: &str =
            "-n 2000000000 -r 2000000000 WB.ONCE __rand_int__ SET gone:__rand_int__ x PX 5000";
        let trial = self.rig.up("", interrupt)?;
        trial.cluster.kill("ap")?;
        let load = trial.load(&format!(
            "mixed --only us-east,us-west,eu --keys 20000 --rate 8000 --writes 30 --connections 300 \
             --hot-queue 2000 --workers 600 --duration {}",
            60 * self.minutes
        ))?;
        let start =
            |how| Job::spawn(&mut trial.redis_benchmark("us-east", &format!("{how} {ONCE}"))?);
        let mut churners = Vec::new();
        for how in ["-c 100", "-c 5 -k 0"] {
            churners.push((how, start(how)?));
        }
        println!("us-east-0, sampled every second; the low and the high of each minute, in MiB");
        println!(
            "minute        memory          data          disk    checkpoint           log  unclaimed   once-ids"
        );
        for minute in 1..=self.minutes {
            let mut samples = Vec::new();
            for _ in 0..60 {
                // redis-benchmark stops at the first error, and about once a minute it draws an id twice.
                for (how, job) in &mut churners {
                    if !job.is_running() {
                        *job = start(how)?;
                    }
                }
                samples.push(sizes(&trial)?);
                trial.sleep(Duration::from_secs(1))?;
            }
            print!("{minute:6}");
            for column in 0..samples[0].len() {
                let [low, _, high] =
                    spread(samples.iter().map(|it| it[column] / f64::from(1 << 20)));
                print!("{low:8.0}-{high:<5.0}");
            }
            println!("{:11}{:11}", info(&trial, "unclaimed")?, info(&trial, "once_ids")?);
        }
        print!("{}", load.report()?);
        let mut warnings = trial.log_lines()?;
        warnings.retain(|line| line.contains("WARN") || line.contains("ERROR"));
        println!("{} warnings in the logs.\n{}", warnings.len(), warnings.join("\n"));
        Ok(())
    }
}

/// The bytes of us-east-0's memory, data, whole disk, checkpoint and log.
fn sizes(trial: &Trial) -> Result<[f64; 5]> {
    let folder = fs::read_dir(trial.cluster.data_dir("us-east-0").join("shard-0"))?;
    let files = Vec::from_iter(folder.flatten());
    let on_disk = |prefixes: &[&str]| {
        let is_named = |file: &&fs::DirEntry| {
            prefixes.iter().any(|prefix| file.file_name().to_string_lossy().starts_with(prefix))
        };
        let found = files.iter().filter(is_named).filter_map(|file| file.metadata().ok());
        found.map(|file| 512 * file.blocks()).sum::<u64>() as f64
    };
    let memory = trial.pids("us-east-0")?.into_iter().map(resident_bytes).sum();
    let data = info(trial, "used_memory_dataset")?;
    Ok([memory, data, on_disk(&[""]), on_disk(&["pack-", "manifest"]), on_disk(&["log-"])])
}

fn info(trial: &Trial, field: &str) -> Result<f64> {
    let reply = trial.cluster.connect("us-east")?.call(&["INFO", "everything"])?;
    let text = if let Reply::Bulk(text) = &reply { str::from_utf8(text)? } else { "" };
    let value = text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'));
    Ok(value.with_context(|| format!("INFO has no {field}"))?.parse()?)
}

fn print_log(trial: &Trial, node: &str, phrases: &[&str]) -> Result<()> {
    let log = fs::read_to_string(trial.cluster.log_path(node))?;
    for line in log.lines().filter(|line| phrases.iter().any(|phrase| line.contains(phrase))) {
        println!("{line}");
    }
    Ok(())
}
