//! Closes shards, has others copy their histories, and waits until the nodes would take up a cluster file that removes them.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, ensure};
use cluster::{Config, ShardId};
use monitor::report::Replica;
use monitor::{Answer, words};
use node::http::{SURVEY_TIMEOUT, survey};
use node::redis_client::Credentials;

use super::admin::Admin;
use super::survey::serving_nodes;

const PATIENCE: Duration = Duration::from_secs(60);

/// A shard that has never been active need not be running. Closing cannot be undone, so it begins
/// only if all the shards look empty. An earlier run may have closed some, and they are dealt with as if this one had.
pub fn close(
    config: &Config,
    credentials: &Credentials,
    shards: &[ShardId],
    accepts_loss: bool,
) -> Result<()> {
    node::raise_file_limit();
    let nodes = Vec::from_iter(config.node_ids());
    let answers = survey(config, &nodes, SURVEY_TIMEOUT)?;
    let mut running = Vec::new();
    for &shard in shards {
        ensure!(config.has_shard(shard), "the cluster file has no shard {shard}");
        let own = Vec::from_iter(serving(&answers).filter(|it| it.shard == shard));
        if 2 * own.len() > config.full_hosts(shard).len() {
            ensure!(
                own.iter()
                    .any(|it| it.ownership.owned.is_empty() && it.ownership.in_motion.is_empty()),
                "shard {shard} is not empty; run `waybill rebalance --drain {shard}`"
            );
            running.push(shard);
        } else {
            ensure!(
                is_known_spare(config, &answers, shard),
                "too few replicas of shard {shard} serve for it to be closed; see `waybill status`. \
                 If its disks are gone, form it again and start it: it will claim no other's slots"
            );
        }
    }
    let mut answering = shards.to_vec();
    answering.retain(|&shard| answers.iter().flatten().any(|it| it.replica(shard).is_some()));
    await_archive(config, if accepts_loss { &running } else { &answering })?;
    let mut admin = Admin::new(config, credentials, serving_nodes(config, &answers)?);
    for &shard in &running {
        admin.close(shard).with_context(|| format!("cannot close shard {shard}"))?;
    }
    let deadline = Instant::now() + PATIENCE;
    loop {
        let answers = survey(config, &nodes, SURVEY_TIMEOUT)?;
        let mut unknown = shards.to_vec();
        unknown.retain(|&shard| !is_known_spare(config, &answers, shard));
        if unknown.is_empty() {
            break;
        }
        let unknown = words::shards(&unknown);
        ensure!(
            Instant::now() < deadline,
            "too few replicas have heard that the cluster can spare {unknown}; see `waybill status`"
        );
        thread::sleep(Duration::from_millis(100));
    }
    let heirs = heirs(&survey(config, &nodes, SURVEY_TIMEOUT)?);
    ensure!(!heirs.is_empty(), "no shard that stays answers; see `waybill status`");
    let closed = [running, admin.closed_shards(heirs[0])?].concat();
    for (&shard, &heir) in shards.iter().filter(|it| closed.contains(it)).zip(heirs.iter().cycle())
    {
        match admin.inherit(heir, shard) {
            Err(why) if accepts_loss => println!("Gave up the history of shard {shard}: {why:#}"),
            copied => copied.with_context(|| {
                format!(
                    "cannot copy the history of shard {shard} to shard {heir}. Start one of its nodes, \
                     or add --accept-loss if they are gone for good"
                )
            })?,
        }
    }
    Ok(())
}

/// Waits until these empty shards have archived their logs up to now. What they had not would go with their disks.
fn await_archive(config: &Config, shards: &[ShardId]) -> Result<()> {
    let (nodes, began) = (Vec::from_iter(config.node_ids()), Instant::now());
    let mut has_said = false;
    loop {
        let waited = began.elapsed();
        let answers = survey(config, &nodes, SURVEY_TIMEOUT)?;
        let replicas = answers.iter().flatten().flat_map(|report| &report.replicas);
        let backups = Vec::from_iter(
            replicas.filter(|it| shards.contains(&it.shard)).flat_map(|it| &it.backup),
        );
        let has_answered = |&shard| answers.iter().flatten().any(|it| it.replica(shard).is_some());
        if shards.iter().all(has_answered)
            && backups.iter().all(|it| it.unarchived_s <= waited.as_secs_f64())
        {
            return Ok(());
        }
        let (problem, shards) =
            (backups.iter().find_map(|it| it.problem.as_deref()), words::shards(shards));
        let is_failing = problem.is_some() && backups.iter().all(|it| it.is_late);
        ensure!(
            !is_failing && waited < config.backup.log_every + PATIENCE,
            "the archive lacks the last writes of {shards}: {}. Run this again once it has them, or \
             apply a cluster file without [backup] to give those dates up",
            problem.unwrap_or("see `waybill status`")
        );
        if !std::mem::replace(&mut has_said, true) {
            println!("Waiting for the archive to get the last writes of {shards}.");
        }
        thread::sleep(Duration::from_millis(500));
    }
}

/// The active shards, beginning with those that keep the fewest legacies.
fn heirs(answers: &[Answer]) -> Vec<ShardId> {
    let active = serving(answers).filter(|it| it.ownership.needed.contains(&it.shard));
    let legacies = BTreeMap::from_iter(active.map(|it| (it.shard, it.history.legacies)));
    let mut heirs = Vec::from_iter(legacies.keys().copied());
    heirs.sort_by_key(|shard| legacies[shard]);
    heirs
}

/// The replicas that serve, and are up to date.
fn serving(answers: &[Answer]) -> impl Iterator<Item = &Replica> {
    let replicas = answers.iter().flatten().flat_map(|report| &report.replicas);
    replicas.filter(|it| it.ownership.is_serving && !it.is_behind())
}

/// Whether all the replicas that serve know it, and they include most of the other shards that are
/// needed. A shard that restarts after the removal will then hear of it.
fn is_known_spare(config: &Config, answers: &[Answer], shard: ShardId) -> bool {
    let Some(first) = serving(answers).next() else { return false };
    let needed = Vec::from_iter(first.ownership.needed.iter().filter(|&&it| config.has_shard(it)));
    let heard = needed.iter().filter(|&&&id| serving(answers).any(|it| it.shard == id));
    2 * heard.count() > needed.len()
        && serving(answers).all(|it| !it.ownership.needed.contains(&shard))
}
