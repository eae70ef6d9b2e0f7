//! `waybill measure teams`: the whole job, alone and then beside a team that floods the cluster.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result};
use client::{Client, Login};
use monitor::Overview;
use monitor::words::{bytes, percent};
use node::http::{SURVEY_TIMEOUT, survey};
use rand::RngExt;
use rand::rngs::SmallRng;
use resp::Reply;

use super::rig::{Rig, Trial};
use super::summary::{failures, figure, summarise};
use crate::bench::{ALL, Class, Report};
use crate::system::Interrupt;

const FLOODER: &str = "reports";
const DATABASE: &str = "3";

/// The whole job alone, and then beside a user that floods every node with data and scripts
///
/// The flooder is confined to a database of its own, which has a memory cap, and it has a share of
/// work. The job's p99 should hardly rise, none of its commands should fail, and `status` should name
/// the flooder.
#[derive(clap::Args)]
pub struct Teams {
    /// The flooder's work_share
    #[arg(long, default_value = "5%")]
    share: String,
    /// The max_memory of its database. Each shard may have four times that.
    #[arg(long, value_name = "MIB", default_value_t = 64)]
    cap: u64,
    /// Give it neither
    #[arg(long)]
    uncapped: bool,
    /// Its connections of each kind on each node
    #[arg(long, default_value_t = 2)]
    connections: usize,
    #[arg(long, default_value_t = 100_000)]
    value_bytes: usize,
    /// The turns of the loop in its script. A million are about 5 ms of work.
    #[arg(long, default_value_t = 2_000_000)]
    steps: u64,
    #[command(flatten)]
    rig: Rig,
}

/// How many of the flooder's commands have got each code, or `OK`.
type Replies = BTreeMap<String, u64>;

impl Teams {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let password = format!("{:032x}", rand::random::<u128>());
        let settings = self.settings(&node::hash_password(password.as_bytes())?);
        let settings =
            settings.iter().map(|line| Ok(format!(" --set {}", shlex::try_quote(line)?)));
        let login = format!("--user dispatch --password {password}");
        let trial = self.rig.up(
            &format!("--shards 3 {login}{}", Result::<String>::from_iter(settings)?),
            interrupt,
        )?;
        let job = format!("whole-job {login}");

        let alone = trial.load(&job)?.report()?;
        println!("alone: {}", summarise(&alone, &[]));

        let load = trial.load(&job)?;
        let (middle, end) =
            (load.measured_from + load.duration / 2, load.measured_from + load.duration);
        let login =
            Login { user: Some(FLOODER.into()), password: Some(password), ..Login::default() };
        let (this, login, nodes) = (&self, &login, trial.cluster.nodes()?);
        let (status, replies) = thread::scope(|scope| {
            let kinds = nodes.iter().flat_map(|node| [(node.addr, false), (node.addr, true)]);
            let all = kinds.flat_map(|it| vec![it; self.connections]);
            let spawn = |(addr, runs_scripts)| {
                scope.spawn(move || this.flood(addr, login, runs_scripts, end))
            };
            let floods = Vec::from_iter(all.map(spawn));
            let status = interrupt.sleep_until(middle).and_then(|()| top_user(&trial));
            // The end of the nodes ends the floods.
            status.is_err().then(|| trial.cluster.kill("all"));
            let replies = floods.into_iter().map(|it| it.join().expect("no panic"));
            (status, Result::<Vec<_>>::from_iter(replies))
        });
        let (status, mut sums) = (status?, Replies::new());
        replies?
            .into_iter()
            .flatten()
            .for_each(|(code, count)| *sums.entry(code).or_default() += count);
        let flooded = load.report()?;
        println!("flooded: {}", summarise(&flooded, &[]));
        println!("the flooder got {sums:?}; {status}");

        let [before, after] = [&alone, &flooded].map(worst_p99);
        let failed: u64 = flooded.latency.values().map(|rows| failures(&rows[ALL])).sum();
        let change = before
            .zip(after)
            .map_or("-".into(), |(old, new)| format!("{:+.1}%", 100.0 * (new / old - 1.0)));
        println!(
            "the worst region's p99: {} to {} ms, {change}; failed {failed}",
            figure(before),
            figure(after)
        );
        Ok(())
    }

    /// The lines of the cluster file.
    fn settings(&self, hash: &str) -> Vec<String> {
        let share = if self.uncapped {
            String::new()
        } else {
            format!(", hold = '1m', work_share = '{}'", self.share)
        };
        let users = format!(
            "user = [{{ name = 'dispatch', role = 'admin', password_hash = '{hash}' }}, \
             {{ name = '{FLOODER}', role = 'read-write', password_hash = '{hash}', scripts = true, \
             databases = [{DATABASE}]{share} }}]"
        );
        let cap = (!self.uncapped)
            .then(|| format!("database.{DATABASE}.max_memory = '{} MiB'", self.cap));
        [users, format!("limits.max_memory = '{} MiB'", 4 * self.cap)]
            .into_iter()
            .chain(cap)
            .collect()
    }

    /// Keeps a few commands in flight, whatever their replies.
    fn flood(
        &self,
        addr: SocketAddr,
        login: &Login,
        runs_scripts: bool,
        end: Instant,
    ) -> Result<Replies> {
        const DEPTH: usize = 4;
        let mut client = Client::connect_as(addr, login)?;
        client.set_timeout(Duration::from_secs(60))?;
        client.call_ok(&["SELECT", DATABASE])?;
        client.call_ok(&["WB.HOLD", "0"])?;
        let script = format!("for i = 1, {} do end return redis.call('INCR', KEYS[1])", self.steps);
        let (mut random, mut replies) = (rand::make_rng::<SmallRng>(), Replies::new());
        let value =
            String::from_iter((0..self.value_bytes).map(|_| random.random_range('0'..='z')));
        while Instant::now() < end {
            for _ in 0..DEPTH {
                match runs_scripts {
                    true => client.queue(&["EVAL", &script, "1", "report"]),
                    false => client.queue(&["SET", &random.random::<u64>().to_string(), &value]),
                }
            }
            for _ in 0..DEPTH {
                let code = match client.receive()? {
                    Reply::Error(text) => text.split_whitespace().next().unwrap_or_default().into(),
                    _ => "OK".to_owned(),
                };
                *replies.entry(code).or_default() += 1;
            }
        }
        Ok(replies)
    }
}

fn worst_p99(report: &Report) -> Option<f64> {
    let rows = report.latency.get(&Class::Booked)?;
    report.regions.iter().filter_map(|region| rows[region].p99_ms).reduce(f64::max)
}

/// What `waybill status` says of the user with most work, and of the flooder's database.
fn top_user(trial: &Trial) -> Result<String> {
    let config = cluster::Config::load(&trial.cluster.config_path())?;
    let answers = survey(&config, &Vec::from_iter(config.node_ids()), SURVEY_TIMEOUT)?;
    let Overview { users, databases, .. } = Overview::new(&config, &answers);
    let user = users.first().context("no node names a user")?;
    let data =
        databases.iter().find(|it| it.database.to_string() == DATABASE).map_or(0, |it| it.bytes);
    Ok(format!(
        "status names {} first, with {} of a core, and database {DATABASE} has {}",
        user.name,
        percent(user.work),
        bytes(data)
    ))
}
