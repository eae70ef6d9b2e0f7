//! Adds and removes the nodes and shards of a running local cluster, as an operator would.
//!
//! A resize adds what the new size lacks, moves the slots, and removes what is then left over. Each
//! step works from what the folder says, so it finishes what an interrupted one began.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, ShardId};
use monitor::Report;
use node::http::{SURVEY_TIMEOUT, survey};
use node::redis_client::Credentials;
use rustix::process::Signal;
use toml_edit::{DocumentMut, Item, Table, value};

use super::layout::{LOG_ONLY, Server, free_ports};
use super::process::Process;
use super::state::{self, State};
use super::{Cluster, GRACE, REGIONS, Size, launch, process};
use crate::proxy;
use crate::system::raise_file_limit;

/// How long running nodes may take over one step.
const NODE_TIMEOUT: Duration = Duration::from_secs(60);

/// The admin that a cluster with users has while it is resized. Its password is stored nowhere.
const RESIZER: &str = "waybill-local-resize";

/// The keys of the cluster file, and of its `[security]`, that the layout writes by itself.
#[rustfmt::skip]
const LAID_OUT: [&str; 13] = [
    "cluster", "revision", "edition", "founding_shards", "removed_shards", "node", "spare", "round_trips", "dial",
    "least_level", "certificates", "client_tls", "trust_everyone_on_the_network",
];

impl Cluster {
    /// Brings the cluster to this size. `rebalance` gets an admin's login and the shards to drain,
    /// and must move the slots and close those shards. A second resize of the same folder waits for the first.
    pub fn resize(
        &self,
        size: Size,
        rebalance: impl FnOnce(Credentials, &[ShardId]) -> Result<()>,
    ) -> Result<()> {
        launch::check_size(size)?;
        ensure!(
            size.regions == REGIONS.len() || !self.has_log_only(),
            "a cluster with a log-only node keeps its four regions"
        );
        raise_file_limit();
        let _lock = state::lock_resizing(&self.dir)?;
        self.check_keeps_holders(size)?;
        let has_users = self.layout().has_users();
        let password = has_users.then(|| format!("{:032x}", rand::random::<u128>()));
        let hash = password.as_ref().map(|it| node::hash_password(it.as_bytes())).transpose()?;
        let surplus = self.extend(size, hash)?;
        let login = password.map(|password| (RESIZER.to_owned(), password));
        let moved = rebalance(Credentials { login, ..Default::default() }, &surplus);
        // After a failure, no shard is removed.
        let finished = self.finish(moved.is_ok().then_some(size));
        moved.and(finished)
    }

    /// Gives the running cluster its log-only node. `program` runs the proxies.
    pub fn add_log_only(&self, program: &std::path::Path) -> Result<()> {
        let _lock = state::lock_resizing(&self.dir)?;
        self.change(|state| {
            ensure!(!state.helpers.is_empty(), "the cluster is down; use `waybill local up`");
            if state.layout.log_only_table.is_none() {
                let mut next = state.clone();
                next.take_in_applied_file(&self.dir)?;
                next.layout.add_log_only()?;
                next.layout.placement.revision += 1;
                next.joining.push(LOG_ONLY);
                Config::parse(&next.cluster_file()?)?;
                *state = next;
            }
            self.start_proxies(state, program)?;
            self.publish(state)
        })?;
        self.reload()?;
        self.change(|state| {
            self.form_joining(state)?;
            self.start_nodes(state, &[LOG_ONLY])
        })
    }

    /// A column is removed with its machines, and one of those may have taken a seat in another.
    fn check_keeps_holders(&self, size: Size) -> Result<()> {
        let layout = self.layout();
        if layout.server != Server::Waybill {
            return Ok(());
        }
        ensure!(
            layout.gateways == 0 || size.regions == layout.placement.size().regions,
            "a local cluster with --gateways keeps its regions"
        );
        let config = node::news::locate(&self.config_path())?;
        let columns = layout.placement.columns(size.shards);
        let stays = |node: usize| {
            node == LOG_ONLY || layout.column(node) < columns && layout.region(node) < size.regions
        };
        for name in layout.nodes().filter(|&it| !stays(it)).map(|it| layout.name(it)) {
            let is_needed = config
                .seat_of(&name, None)
                .is_some_and(|seat| layout.tables().get(seat.0).is_none_or(|&it| stays(it)));
            ensure!(
                !is_needed,
                "{name} would go, but holds a seat that stays; `waybill drain` it first"
            );
        }
        Ok(())
    }

    /// Adds the nodes and the empty shards that a cluster of this size lacks, and starts them.
    /// Returns the shards that it has no place for.
    fn extend(&self, size: Size, resizer_hash: Option<String>) -> Result<Vec<ShardId>> {
        self.change(|state| {
            ensure!(state.layout.server == Server::Waybill, "Redis runs as one shard");
            ensure!(!state.helpers.is_empty(), "the cluster is down; use `waybill local up`");
            state.take_in_applied_file(&self.dir)?;
            self.plan_extension(state, size)?;
            state.set_resizer(resizer_hash);
            self.publish(state)
        })?;
        // The others go first, since they would refuse nodes that they do not know.
        self.reload()?;
        self.change(|state| {
            let joining = state.joining.clone();
            self.form_joining(state)?;
            let is_new = |&spare: &usize| !state.nodes.contains_key(&state.layout.name(spare));
            let spares = Vec::from_iter(state.layout.spares().filter(is_new));
            self.start_nodes(state, &[joining, spares].concat())?;
            Ok(state.layout.placement.surplus(size).into_iter().map(ShardId).collect())
        })
    }

    /// Removes the resizer's login, the drained shards that a cluster of this size has no place for,
    /// and the nodes that then host none.
    fn finish(&self, size: Option<Size>) -> Result<()> {
        self.change(|state| {
            size.inspect(|&size| state.layout.placement.remove_surplus(size));
            state.set_resizer(None);
            self.publish(state)
        })?;
        // Until every other node has done with them, the removed ones stay and serve their clients.
        self.reload()?;
        self.change(|state| {
            let staying = Vec::from_iter(state.layout.processes().map(|it| state.layout.name(it)));
            let mut removed = state.nodes.clone();
            removed.retain(|name, _| !staying.contains(name));
            process::end(&Vec::from_iter(removed.values().copied()), GRACE)?;
            for name in removed.keys() {
                self.empty_disk(name)?;
                fs::remove_dir(self.data_dir(name))?;
                state.nodes.remove(name);
            }
            Ok(())
        })?;
        let layout = self.layout();
        let first = layout.nodes().next().context("the cluster has no node")?;
        node::news::pass_on_own_file(&self.config_path(), &layout.name(first))
    }

    fn plan_extension(&self, state: &mut State, size: Size) -> Result<()> {
        let old = state.layout.clone();
        let mut new = old.clone();
        let columns = |size: Size| old.placement.columns(size.shards);
        for column in columns(old.placement.size())..columns(size) {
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
        (0..layout.proxies().len())
            .try_for_each(|link| proxy::set_routes(layout.control_addr(link), layout.routes(link)))
    }

    /// Has every running node take up the cluster file. One that is down will read it as it starts.
    fn reload(&self) -> Result<()> {
        let config = node::news::locate(&self.config_path())?;
        self.await_nodes(&config, "does not take up the new cluster file", |process, report| {
            let is_current = report.revision == config.revision;
            if !is_current {
                process.signal(Signal::HUP);
            }
            is_current
        })?;
        let state = State::require(&self.dir)?;
        let has_no_seat = |&node: &usize| config.seat_of(&state.layout.name(node), None).is_none();
        let spares = state.layout.processes().filter(has_no_seat);
        spares.filter_map(|node| state.running(node)).for_each(|it| it.signal(Signal::HUP));
        Ok(())
    }

    /// Asks each running node for reports until `is_done` accepts one.
    fn await_nodes(
        &self,
        config: &Config,
        complaint: &str,
        is_done: impl Fn(Process, &Report) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + NODE_TIMEOUT;
        let mut awaited = Vec::from_iter(config.node_ids());
        loop {
            let answers = survey(config, &awaited, SURVEY_TIMEOUT)?;
            let state = State::require(&self.dir)?;
            awaited.retain(|&node| {
                let is_done = |process| answers[node].as_ref().is_ok_and(|it| is_done(process, it));
                let process = state.nodes.get(config.holder_name(node)).copied();
                !process.filter(Process::is_running).is_none_or(is_done)
            });
            let Some(&node) = awaited.first() else { return Ok(()) };
            self.interrupt.check()?;
            if Instant::now() > deadline {
                let name = config.holder_name(node);
                bail!("{name} {complaint}; see {}", self.log_path(name).display());
            }
            thread::sleep(Duration::from_millis(100));
        }
    }
}

impl State {
    fn set_resizer(&mut self, password_hash: Option<String>) {
        self.layout.placement.revision += u32::from(self.resizer_hash != password_hash);
        self.resizer_hash = password_hash;
    }

    /// Makes the next cluster file follow any that has been applied, and keep its settings.
    pub(super) fn take_in_applied_file(&mut self, dir: &std::path::Path) -> Result<()> {
        let (text, revision) =
            (self.layout.cluster_file(&self.id)?, self.layout.placement.revision);
        let applied = node::news::last_applied(&dir.join("cluster.toml"), text);
        let Some(applied) = applied.filter(|it| it.revision >= revision) else { return Ok(()) };
        let mut file: DocumentMut = applied.text.parse()?;
        file.retain(|key, _| !LAID_OUT.contains(&key));
        if let Some(security) = file.get_mut("security").and_then(Item::as_table_like_mut) {
            LAID_OUT.iter().for_each(|key| drop(security.remove(key)));
        }
        self.applied_settings = Some(file.to_string());
        self.layout.placement.revision = applied.revision + 1;
        Ok(())
    }

    pub(super) fn cluster_file(&self) -> Result<String> {
        let mut layout = self.layout.clone();
        layout.settings = self.applied_settings.clone().unwrap_or(layout.settings);
        let file = layout.cluster_file(&self.id)?;
        let Some(hash) = &self.resizer_hash else { return Ok(file) };
        let mut file: DocumentMut = file.parse()?;
        let users = file.remove("user").and_then(|users| users.into_array_of_tables().ok());
        let mut users = users.context("the settings given to `waybill local up` have no users")?;
        let fields = [("name", RESIZER), ("role", "admin"), ("password_hash", hash)];
        users.push(Table::from_iter(fields.map(|(key, text)| (key, value(text)))));
        file.insert("user", Item::ArrayOfTables(users));
        Ok(file.to_string())
    }
}
