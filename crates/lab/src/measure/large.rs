//! `waybill measure large`.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::Result;
use clap::ValueEnum;
use resp::Reply;

use super::cost::spread;
use super::rig::{Rig, Trial};
use crate::Client;
use crate::local::{Cluster, Impairment};
use crate::system::Interrupt;

const MIB: usize = 1 << 20;
/// Each one's name, region and command.
const BYSTANDERS: [(&str, &str, [&str; 2]); 4] = [
    ("write here", "us-east", ["INCR", "here"]),
    ("write eu", "eu", ["INCR", "there"]),
    ("read here", "us-east", ["GET", "other"]),
    ("read eu", "eu", ["GET", "other"]),
];

/// How long one large request holds up other clients
///
/// Four bystanders use the same shard: a writer on the same node, a writer in eu, and a reader in
/// each of the two. Each sends a command every 10 ms without waiting for replies, on connections of
/// its own. "held" is its slowest answer during the large request, less its median before, in ms.
#[derive(clap::Args)]
pub struct Large {
    #[arg(required = true)]
    cases: Vec<Case>,
    /// Requests on each cluster
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    #[command(flatten)]
    rig: Rig,
}

#[derive(ValueEnum, Clone, Copy, PartialEq)]
enum Case {
    /// A PING
    Nothing,
    /// Four items of 15 MiB
    Push,
    /// One item of 8 MiB
    #[value(name = "push-8")]
    Push8,
    /// Four items of 5 MiB under WB.HOLD, while the links to eu and ap carry 5 MB a second
    SlowPush,
    /// The same without WB.HOLD
    SlowPushUnheld,
    /// A value of 60 MiB
    Get,
    /// An item of 60 MiB
    Pop,
}

impl Case {
    fn is_slow(self) -> bool {
        matches!(self, Case::SlowPush | Case::SlowPushUnheld)
    }

    /// What is sent beforehand, and the request.
    fn commands(self) -> (Vec<Vec<String>>, Vec<String>) {
        let command = |words: &str, values: usize, mebibytes: usize| {
            let values = vec!["x".repeat(mebibytes * MIB); values];
            Vec::from_iter(words.split(' ').map(String::from).chain(values))
        };
        let hold = command("WB.HOLD 60000", 0, 0);
        match self {
            Case::Nothing => (vec![], command("PING", 0, 0)),
            Case::Push => (vec![], command("RPUSH big", 4, 15)),
            Case::Push8 => (vec![], command("RPUSH big", 1, 8)),
            Case::SlowPush => (vec![hold], command("RPUSH big", 4, 5)),
            Case::SlowPushUnheld => (vec![], command("RPUSH big", 4, 5)),
            Case::Get => (vec![hold, command("SET big", 1, 60)], command("GET big", 0, 0)),
            Case::Pop => (vec![hold, command("RPUSH big", 1, 60)], command("LPOP big", 0, 0)),
        }
    }

    /// Returns when the request was under way, and its reply's first line.
    fn send(self, trial: &Trial) -> Result<(Range<Instant>, String)> {
        let mut socket = BufReader::new(TcpStream::connect(trial.cluster.addr("us-east")?)?);
        let mut call = |command: &[String]| {
            let (mut bytes, mut line) = (Vec::new(), String::new());
            resp::encode_command(command, &mut bytes);
            let began = Instant::now();
            socket.get_mut().write_all(&bytes)?;
            socket.read_line(&mut line)?;
            if let Some(Ok(length)) = line.trim().strip_prefix('$').map(str::parse::<u64>) {
                io::copy(&mut (&mut socket).take(length + 2), &mut io::sink())?;
            }
            anyhow::Ok((began..Instant::now(), line.trim().to_owned()))
        };
        let (before, request) = self.commands();
        before.iter().try_for_each(|command| call(command).map(drop))?;
        trial.sleep(Duration::from_millis(if before.is_empty() { 500 } else { 1500 }))?;
        call(&request)
    }
}

#[derive(Default)]
struct Bystander {
    idle: Mutex<Vec<Client>>,
    /// When each command was under way, and whether it failed.
    answers: Mutex<Vec<(Range<Instant>, bool)>>,
}

impl Bystander {
    fn ask(&self, connect: impl Fn() -> Result<Client>, command: [&str; 2]) {
        let idle = self.idle.lock().unwrap().pop();
        let client = idle.map_or_else(connect, Ok);
        let sent = Instant::now();
        let answered = client.and_then(|mut client| Ok((client.call(&command)?, client)));
        let has_failed = matches!(answered, Err(_) | Ok((Reply::Error(_), _)));
        self.answers.lock().unwrap().push((sent..Instant::now(), has_failed));
        self.idle.lock().unwrap().extend(answered.map(|(_, client)| client));
    }

    /// The least, median and greatest ms of the answers since `time`, and how many were errors.
    fn since(&self, time: Instant) -> ([f64; 3], usize) {
        let answers = self.answers.lock().unwrap();
        let recent = answers.iter().filter(|(span, _)| span.end > time);
        (spread(recent.clone().map(|(span, _)| ms(span))), recent.filter(|it| it.1).count())
    }
}

fn ms(span: &Range<Instant>) -> f64 {
    1000.0 * (span.end - span.start).as_secs_f64()
}

impl Large {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        for &case in &self.cases {
            let trial = self.rig.up("--set \"limits.max_value = '62 MiB'\"", interrupt)?;
            for region in ["eu", "ap"].into_iter().filter(|_| case.is_slow()) {
                let cap = Impairment { bytes_per_second: Some(5_000_000), ..Impairment::default() };
                trial.cluster.slow(region, None, cap)?;
            }
            let (bystanders, is_over) = (Default::default(), AtomicBool::new(false));
            thread::scope(|scope| {
                let asking = scope.spawn(|| stand_by(&trial.cluster, &bystanders, &is_over));
                let outcome = self.measure(case, &trial, &bystanders);
                is_over.store(true, Ordering::Relaxed);
                outcome.and(asking.join().expect("it does not panic"))
            })?;
        }
        Ok(())
    }

    fn measure(&self, case: Case, trial: &Trial, bystanders: &[Bystander; 4]) -> Result<()> {
        let name = case.to_possible_value().expect("no case is hidden");
        let suspicions = || {
            anyhow::Ok(
                trial.log_lines()?.iter().filter(|it| it.contains("event=\"suspected\"")).count(),
            )
        };
        let start = Instant::now();
        trial.sleep(Duration::from_secs(1))?;
        let usual = bystanders.each_ref().map(|it| it.since(start).0[1]);
        for _ in 0..self.repeats {
            let (earlier, (span, reply)) = (suspicions()?, case.send(trial)?);
            // A bystander that is still held up has its answer within 1.5 s.
            trial.sleep(Duration::from_millis(if case.is_slow() { 1500 } else { 800 }))?;
            let (mut held, mut errors) = (Vec::new(), 0);
            for (index, (who, ..)) in BYSTANDERS.iter().enumerate() {
                let ([.., slowest], failed) = bystanders[index].since(span.start);
                held.push(format!("{who} {:.0}", slowest - usual[index]));
                errors += failed;
            }
            println!(
                "{}: {reply:.9} in {:.0}; held: {}; {errors} errors, {} suspicions",
                name.get_name(),
                ms(&span),
                held.join(", "),
                suspicions()? - earlier
            );
        }
        Ok(())
    }
}

fn stand_by(cluster: &Cluster, bystanders: &[Bystander; 4], is_over: &AtomicBool) -> Result<()> {
    let addrs = BYSTANDERS.iter().map(|it| cluster.addr(it.1)).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| {
        while !is_over.load(Ordering::Relaxed) {
            for ((bystander, &addr), (.., command)) in bystanders.iter().zip(&addrs).zip(BYSTANDERS)
            {
                scope.spawn(move || bystander.ask(|| Client::connect(addr), command));
            }
            thread::sleep(Duration::from_millis(10));
        }
    });
    Ok(())
}
