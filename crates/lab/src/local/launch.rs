//! Starting a local cluster's processes, and what the helpers among them run.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;

use super::layout::{Layout, Server, first_busy, port_count};
use super::network::{Faults, LINKS, REGIONS};
use super::process::{self, Gate, Process, gated};
use super::state::{self, State};
use super::{Cluster, DEFAULT_PORT, Options};
use crate::proxy::{self, Link, Relay};
use crate::system::raise_file_limit;

/// The state that `up` should start from, given what the folder holds.
pub(super) fn plan(dir: &Path, options: &Options) -> Result<State> {
    let old = State::load(dir)?;
    let old_layout = old.as_ref().map(|old| &old.layout);
    let shards = options.shards.or(old_layout.map(|old| old.shards)).unwrap_or(1);
    let port = match options.port {
        Some(0) => super::free_ports(shards)?,
        port => port.or(old_layout.map(|old| old.port)).unwrap_or(DEFAULT_PORT),
    };
    let layout = Layout {
        server: options.server,
        shards,
        port,
        rtt: options.rtt,
        jitter_ms: options.jitter_ms,
        settings: options.settings.clone(),
        tls: options.tls,
    };
    ensure!((1..=1000).contains(&shards), "a local cluster has 1 to 1000 shards");
    ensure!(shards == 1 || layout.server == Server::Waybill, "Redis runs as one shard");
    let ports = port_count(shards);
    ensure!(port > 0 && usize::from(port) + ports <= 65_536, "{ports} ports do not fit at {port}");
    let program = options.node_program.as_ref().unwrap_or(&options.program);
    let mut state = State {
        id: format!("local-{:08x}", rand::random::<u32>()),
        program: program.canonicalize().with_context(|| format!("cannot find {program:?}"))?,
        layout,
        formed: false,
        nodes: BTreeMap::new(),
        helpers: BTreeMap::new(),
        faults: Faults::default(),
    };
    if let Some(old) = old
        && take_over(old, &mut state, options)?
    {
        return Ok(state);
    }
    if let Some(busy) = first_busy(port, ports) {
        bail!("port {busy} is in use; this cluster takes {ports} ports from {port}, so try --port");
    }
    Ok(state)
}

/// Carries the folder's last run over into `state`. Returns whether its processes go on running.
fn take_over(old: State, state: &mut State, options: &Options) -> Result<bool> {
    if old.formed {
        let (shards, server) = (old.layout.shards, old.layout.server);
        ensure!(
            (shards, server) == (state.layout.shards, state.layout.server),
            "this folder holds {server:?} data in {shards} shards; keep that, or use another folder"
        );
        (state.id, state.formed) = (old.id, true);
    }
    if !old.nodes.values().any(Process::is_running) {
        process::end(&Vec::from_iter(old.helpers.into_values()), Duration::ZERO)?;
        return Ok(false);
    }
    ensure!(
        old.layout == state.layout && options.detach,
        "this cluster is running already; stop it first with `waybill local down`"
    );
    (state.nodes, state.helpers) = (old.nodes, old.helpers);
    Ok(true)
}

impl Cluster {
    /// Starts whatever is not running. The caller holds the folder's lock.
    pub(super) fn launch(&mut self, mut state: State, options: &Options) -> Result<()> {
        raise_file_limit();
        let outcome = self.start_helpers(&mut state, options).and_then(|()| {
            self.prepare_nodes(&mut state)?;
            self.trust_authority()?;
            state.nodes.values().for_each(|node| node.signal(Signal::CONT));
            self.start_nodes(&mut state, &self.select("all")?)
        });
        state.save(&self.dir).and(outcome)
    }

    fn start_helpers(&mut self, state: &mut State, options: &Options) -> Result<()> {
        let helper = |mut command: Command, role: &str| {
            command.args(["local", role, "--dir"]).arg(&self.dir);
            command
        };
        if !options.detach {
            let log = self.log_path("keeper");
            let mut command = helper(Command::new(&options.program), "keeper");
            let (keeper, child) = Process::spawn(command.stdin(Stdio::piped()), &log)?;
            state.helpers.insert("keeper".into(), keeper);
            self.keeper = Some((keeper, child));
        }
        let names = LINKS.map(|[a, b]| format!("link-{}-{}", REGIONS[a], REGIONS[b]));
        let mut gates = Vec::new();
        for (link, name) in names.iter().enumerate() {
            if !state.helpers.get(name).is_some_and(Process::is_running) {
                let mut command = helper(gated(&options.program), "proxy");
                let (proxy, gate) =
                    Process::spawn_gated(command.arg(link.to_string()), &self.log_path(name))?;
                state.helpers.insert(name.clone(), proxy);
                gates.push(gate);
            }
        }
        state.save(&self.dir)?;
        gates.into_iter().for_each(Gate::open);
        let deadline = Instant::now() + Duration::from_secs(30);
        for (link, name) in names.iter().enumerate() {
            while let Err(error) = state.send_conditions(link) {
                ensure!(state.helpers[name].is_running(), self.describe_exit(name));
                ensure!(Instant::now() < deadline, error);
                thread::sleep(Duration::from_millis(5));
            }
        }
        Ok(())
    }

    /// Writes the cluster file and, on the folder's first run, marks the founding members.
    fn prepare_nodes(&self, state: &mut State) -> Result<()> {
        if self.layout.server == Server::Waybill {
            state::replace(&self.config_path(), &self.layout.cluster_file(&state.id)?)?;
            let config = cluster::Config::load(&self.config_path())?;
            if self.layout.tls {
                if !state.formed && self.authority_path().exists() {
                    fs::remove_file(self.authority_path())?;
                }
                if !self.authority_path().exists() {
                    node::certificates::create(&config)?;
                }
            }
            let founders = if state.formed { Vec::new() } else { self.select("all")? };
            for batch in founders.chunks(32) {
                self.interrupt.check()?;
                self.form(state, batch)?;
            }
        }
        state.formed = true;
        state.save(&self.dir)
    }

    fn form(&self, state: &State, nodes: &[usize]) -> Result<()> {
        let mut children = Vec::new();
        for name in nodes.iter().map(|&node| self.layout.name(node)) {
            // No node has run yet, so all that can be here is a mark from an `up` that failed.
            self.empty_disk(&name)?;
            let mut command = self.waybill(Command::new(&state.program), "form", &name);
            children.push((Process::spawn(&mut command, &self.log_path(&name))?.1, name));
        }
        let exits: Vec<_> = children.iter_mut().map(|(child, _)| child.wait()).collect();
        for (exit, (_, name)) in exits.into_iter().zip(&children) {
            ensure!(exit?.success(), self.describe_exit(name));
        }
        Ok(())
    }

    pub(super) fn empty_disk(&self, node: &str) -> Result<()> {
        let dir = self.data_dir(node);
        if dir.exists() {
            fs::remove_dir_all(&dir)?;
        }
        Ok(fs::create_dir_all(dir)?)
    }

    fn waybill(&self, mut command: Command, verb: &str, node: &str) -> Command {
        command.args([verb, "--name", node, "--config"]).arg(self.config_path());
        command
    }

    /// Starts those that are not running.
    pub(super) fn start_nodes(&self, state: &mut State, nodes: &[usize]) -> Result<()> {
        let mut gates = Vec::new();
        for &node in nodes {
            if state.running(node).is_none() {
                gates.push(self.spawn_node(state, node)?);
            }
        }
        state.save(&self.dir)?;
        gates.into_iter().for_each(Gate::open);
        Ok(())
    }

    fn spawn_node(&self, state: &mut State, node: usize) -> Result<Gate> {
        let name = self.layout.name(node);
        let mut command = match self.layout.server {
            Server::Waybill => self.waybill(gated(&state.program), "node", &name),
            Server::Redis => {
                let dir = self.data_dir(&name);
                fs::create_dir_all(&dir)?;
                fs::write(dir.join("redis.conf"), self.layout.redis_file(node))?;
                let mut command = gated("redis-server");
                command.arg("./redis.conf").current_dir(dir);
                command
            }
        };
        command.env("WAYBILL_CORES", self.layout.cores_per_node().to_string());
        let (process, gate) = Process::spawn_gated(&mut command, &self.log_path(&name))?;
        if self.layout.is_crowded() {
            // A real network and real clients would not have to queue for the nodes' cores.
            process.yield_to_others();
            // Neither a busy region nor a busy shard ends up in one group.
            #[cfg(target_os = "linux")]
            process.confine(self.layout.region(node) + node % self.layout.shards);
        }
        state.nodes.insert(name, process);
        Ok(gate)
    }

    pub(super) fn describe_exit(&self, name: &str) -> String {
        let path = self.log_path(name);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(8)..].join("\n");
        format!("{name} is not running; {} ends with:\n{tail}", path.display())
    }
}

impl State {
    fn conditions(&self, link: usize) -> [proxy::Conditions; 2] {
        self.faults.conditions(link, self.layout.rtt, self.layout.jitter_ms)
    }

    pub(super) fn send_conditions(&self, link: usize) -> Result<()> {
        proxy::set_conditions(self.layout.control_addr(link), self.conditions(link))
    }
}

/// `waybill local proxy`: serves one link of the cluster in `dir`.
pub fn run_proxy(dir: &Path, link: usize) -> Result<()> {
    ensure!(link < LINKS.len(), "there is no link {link}");
    raise_file_limit();
    let state = State::require(dir)?;
    let (control, routes) = (state.layout.control_addr(link), state.layout.routes(link));
    let mut relay = Relay::bind(&Link { control, routes, conditions: state.conditions(link) })?;
    if state.layout.is_crowded() {
        relay.round = Duration::from_millis(1);
    }
    relay.run()
}

/// `waybill local keeper`: ends the cluster in `dir` when its owner dies, even by SIGKILL.
pub fn run_keeper(dir: &Path) -> Result<()> {
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Cluster::open(dir)?.end(Duration::ZERO)
}
