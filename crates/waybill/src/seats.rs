//! `waybill nodes`, `drain` and `replace`: who holds each seat, and giving one to a spare.

use std::time::{Duration, Instant};

use anstream::{print, println};
use anyhow::{Result, ensure};
use monitor::seats::{self, State};
use node::http::{SURVEY_TIMEOUT, survey_machines};
use node::news::locate;

use crate::login::LoginArgs;
use crate::status::ClusterFile;

const RISK: &str = "With --accept-risk you say that this node, and every machine that its shards have replaced, \
is off for good. If one of them runs out of reach, writes can be lost and jobs handed out twice.";

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if no node answers.")]
pub struct Nodes {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// How long to wait for a node
    #[arg(long, value_name = "MS", default_value_t = SURVEY_TIMEOUT.as_millis() as u64)]
    timeout: u64,
    // Scripts give every subcommand the same login.
    #[command(flatten)]
    _login: LoginArgs,
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The node that is to give up its seat, as `waybill nodes` names it
    node: String,
    #[command(flatten)]
    login: LoginArgs,
}

#[derive(clap::Args)]
pub struct Replace {
    #[command(flatten)]
    order: Drain,
    /// Go on although another of the shard's replicas is down. The node must be off for good, as must all that
    /// its shards have replaced, or else writes can be lost
    #[arg(long)]
    accept_risk: bool,
}

impl Nodes {
    pub fn run(self) -> Result<()> {
        let config = locate(&self.cluster.path())?;
        node::raise_file_limit();
        let answers = survey_machines(&config, Duration::from_millis(self.timeout))?;
        let machines = seats::machines(&config, &answers);
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(&machines)?),
            false => print!("{}", seats::table(&machines)),
        }
        ensure!(
            machines.iter().any(|it| it.state != State::Down),
            "no node answers, so the seats are shown as the cluster file has them"
        );
        Ok(())
    }
}

impl Drain {
    pub fn run(self) -> Result<()> {
        self.vacate(false)
    }

    fn vacate(self, accepts_risk: bool) -> Result<()> {
        let (began, name) = (Instant::now(), &self.node);
        let (config, credentials) =
            self.login.locate_named(&self.cluster, std::slice::from_ref(name))?;
        let tell = |step| println!("{:5.1} s  {step}", began.elapsed().as_secs_f64());
        let holder = node::seats::vacate(&config, &credentials, name, accepts_risk, tell)?;
        println!(
            "{} holds seat {}, after {:.1?}. {name} can be switched off, and is a spare whenever it runs.",
            holder.node.name,
            config.nodes[holder.seat()].name,
            began.elapsed()
        );
        Ok(())
    }
}

impl Replace {
    pub fn run(self) -> Result<()> {
        if self.accept_risk {
            println!("{RISK}\n");
        }
        self.order.vacate(self.accept_risk)
    }
}
