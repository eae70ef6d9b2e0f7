//! Adds and removes the nodes and shards of a running local cluster, as an operator would.
//!
//! A resize is [`Cluster::extend`], then moving the slots, then [`Cluster::remove_surplus`]. Each
//! step works from what the folder says, so it finishes what an interrupted one began.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, bail, ensure};
use cluster::{Config, NodeId, ShardId};
use node::http::{SURVEY_TIMEOUT, survey};
use rustix::process::Signal;

use super::layout::{Server, free_ports};
use super::network::LINKS;
use super::state::State;
use super::{Cluster, GRACE, Size, launch, process};
use crate::proxy;
use crate::system::raise_file_limit;

/// How long running nodes may take to adopt a revision.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(60);

impl Cluster {
    /// Adds the nodes and the empty shards that a cluster of this size lacks, and starts them.
    /// Returns the shards that it has no place for.
    pub fn extend(&self, size: Size) -> Result<Vec<ShardId>> {
        launch::check_size(size)?;
        raise_file_limit();
        self.change(|state| {
            ensure!(state.layout.server == Server::Waybill, "Redis runs as one shard");
            ensure!(!state.helpers.is_empty(), "the cluster is down; use `waybill local up`");
            self.plan_extension(state, size)?;
            self.publish(state)
        })?;
        // The others go first, since they would refuse nodes that they do not know.
        self.reload()?;
        self.change(|state| {
            let joining = state.joining.clone();
            self.form_joining(state)?;
            self.start_nodes(state, &joining)?;
            Ok(state.layout.placement.surplus(size).into_iter().map(ShardId).collect())
        })
    }

    /// Removes the shards that a cluster of this size has no place for, and stops the nodes that
    /// then host none. The shards must have been drained.
    pub fn remove_surplus(&self, size: Size) -> Result<()> {
        self.change(|state| {
            state.layout.placement.remove_surplus(size);
            self.publish(state)
        })?;
        // Until every other node has done with them, the removed ones stay and serve their clients.
        self.reload()?;
        self.change(|state| {
            let staying = Vec::from_iter(state.layout.nodes().map(|it| state.layout.name(it)));
            let mut removed = state.nodes.clone();
            removed.retain(|name, _| !staying.contains(name));
            process::end(&Vec::from_iter(removed.values().copied()), GRACE)?;
            for name in removed.keys() {
                fs::remove_dir_all(self.data_dir(name))?;
                state.nodes.remove(name);
            }
            Ok(())
        })
    }

    fn plan_extension(&self, state: &mut State, size: Size) -> Result<()> {
        let old = state.layout.clone();
        let mut new = old.clone();
        for column in old.placement.size().shards..size.shards {
            new.placement.added_ports.insert(column, free_ports(1)?);
        }
        new.placement.extend(size);
        let joining = Vec::from_iter(new.nodes().filter(|&node| old.hosted(node).is_empty()));
        // An interrupted resize may have left a removed node running.
        let leftovers = joining.iter().filter_map(|&node| state.nodes.get(&new.name(node)));
        process::end(&Vec::from_iter(leftovers.copied()), GRACE)?;
        state.joining.extend(joining);
        state.layout = new;
        state.save(&self.dir)
    }

    /// Makes the cluster file and the proxies agree with the state.
    fn publish(&self, state: &State) -> Result<()> {
        state.save(&self.dir)?;
        self.write_cluster_file(state)?;
        let layout = &state.layout;
        (0..LINKS.len())
            .try_for_each(|link| proxy::set_routes(layout.control_addr(link), layout.routes(link)))
    }

    /// Has every running node take up the cluster file. One that is down will read it as it starts.
    fn reload(&self) -> Result<()> {
        let config = Config::load(&self.config_path())?;
        let deadline = Instant::now() + RELOAD_TIMEOUT;
        let mut behind = Vec::from_iter(config.node_ids());
        loop {
            let (answers, state) =
                (survey(&config, &behind, SURVEY_TIMEOUT)?, State::require(&self.dir)?);
            behind.retain(|&node| match (state.running(node.0), &answers[node]) {
                (None, _) => false,
                (_, Ok(report)) if report.revision == config.revision => false,
                (Some(process), answer) => {
                    // The signal would kill a process that has only just started.
                    answer.iter().for_each(|_| process.signal(Signal::HUP));
                    true
                }
            });
            let Some(&NodeId(node)) = behind.first() else { return Ok(()) };
            self.interrupt.check()?;
            if Instant::now() > deadline {
                let name = state.layout.name(node);
                let log = self.log_path(&name);
                bail!("{name} does not take up the new cluster file; see {}", log.display());
            }
            thread::sleep(Duration::from_millis(100));
        }
    }
}
