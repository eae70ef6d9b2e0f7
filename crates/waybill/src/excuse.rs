//! `waybill excuse`: lets shards that have restarted serve without hearing from one that is down.

use std::collections::BTreeSet;
use std::thread;
use std::time::Instant;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, NodeId, ShardId};
use monitor::report::Replica;
use monitor::{Answer, words};
use node::http::{SURVEY_TIMEOUT, survey};
use node::redis_client::{self, Credentials};

use crate::login::LoginArgs;
use crate::rebalance::admin::{SETTLES_WITHIN, is_final};
use crate::status::ClusterFile;

const RISK: &str = "\
Excuse a shard only if it has really stopped, and no shard that waits has been given old disks or a \
backup since slots last moved. If you are wrong, a slot can have two owners, and its jobs are handed out \
twice. Check the dates on the nodes that remain, too: if they are all ahead, keys expire early. Bringing \
the shard back has no such risk.";

#[derive(clap::Args)]
#[command(
    after_help = "A shard whose replicas have all restarted asks the others whether it still \
    owns its slots. If one is down, and too few are serving to speak for it, as after a power cut, it waits. \
    The excuse holds for the shards that wait now, and for no later start."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The shards that are down
    #[arg(long, value_name = "N[,N...]", value_delimiter = ',', required = true)]
    shard: Vec<ShardId>,
    /// If one runs after all, jobs may be handed out twice. Without this, it only explains the risk
    #[arg(long)]
    accept_risk: bool,
    #[command(flatten)]
    login: LoginArgs,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (config, credentials) =
            (node::news::locate(&self.cluster.path())?, self.login.credentials());
        let excused = &self.shard;
        for &shard in excused {
            ensure!(config.has_shard(shard), "the cluster file has no shard {shard}");
        }
        ensure!(self.accept_risk, "{RISK}\nNothing was changed. To go on, add --accept-risk");
        node::raise_file_limit();
        let nodes = Vec::from_iter(config.node_ids());
        let deadline = Instant::now() + SETTLES_WITHIN;
        // Nodes may still be starting, so each round tells those that wait by then.
        loop {
            let answers = survey(&config, &nodes, SURVEY_TIMEOUT)?;
            let is_serving = |it: &&Replica| it.ownership.is_serving && !it.is_behind();
            let serving = replicas(&answers).filter(is_serving).map(|it| it.shard);
            let serving = BTreeSet::from_iter(serving);
            let waits = |it: &ShardId| !serving.contains(it) && !excused.contains(it);
            let waiting = Vec::from_iter(config.shard_ids().filter(waits));
            if let Some(shard) = excused.iter().find(|it| serving.contains(it)) {
                bail!("shard {shard} is serving, so it cannot be excused; see `waybill status`");
            } else if waiting.is_empty() {
                ensure!(!serving.is_empty(), "that would excuse every shard");
                println!("Every shard serves, but for {}.", words::shards(excused));
                return Ok(());
            } else if Instant::now() >= deadline {
                bail!("{}; see `waybill status`", describe(&answers, &waiting));
            }
            tell_all(&config, &credentials, &answers, excused)?;
            thread::sleep(SURVEY_TIMEOUT / 4);
        }
    }
}

fn replicas(answers: &[Answer]) -> impl Iterator<Item = &Replica> {
    answers.iter().flatten().flat_map(|report| &report.replicas)
}

/// Tells each replica that waits through its own node. It fails only if another try would.
fn tell_all(
    config: &Config,
    credentials: &Credentials,
    answers: &[Answer],
    excused: &[ShardId],
) -> Result<()> {
    let tell = |node: NodeId, shard: ShardId| {
        let shards = [shard].into_iter().chain(excused.iter().copied()).map(|it| it.to_string());
        let command = Vec::from_iter(["WB.MOVE".into(), "EXCUSE".into()].into_iter().chain(shards));
        let client = redis_client::connect(config, node, credentials);
        match client.and_then(|mut it| it.call_ok(&command)) {
            Err(problem) if is_final(problem.as_ref()) => Err(problem),
            _ => Ok(()),
        }
        .with_context(|| format!("{} refuses the excuse", config.nodes[node].name))
    };
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for node in config.node_ids() {
            for it in answers[node].iter().flat_map(|report| &report.replicas) {
                if !it.ownership.is_serving && !excused.contains(&it.shard) {
                    threads.push(scope.spawn(move || tell(node, it.shard)));
                }
            }
        }
        threads.into_iter().try_for_each(|it| it.join().expect("telling does not panic"))
    })
}

fn describe(answers: &[Answer], waiting: &[ShardId]) -> String {
    let own = replicas(answers).filter(|it| waiting.contains(&it.shard) && !it.is_behind());
    let awaited = BTreeSet::from_iter(own.flat_map(|it| it.ownership.awaited.clone()));
    let text = format!("there is still no service from {}", words::shards(waiting));
    match Vec::from_iter(awaited)[..] {
        [] => text,
        ref awaited => format!("{text}, for lack of an answer from {}", words::shards(awaited)),
    }
}
