//! One machine of the fleet, and the programs that run on it between the steps.

use std::fs::{self, File};
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use resp::Reply;
use rustix::process::{Pid, Signal, kill_process};

use super::run::Server;
use super::{Member, Options, REDIS_PORT};
use crate::Client;
use crate::measure::cost::{Metrics, metrics};
use crate::measure::rig::{output_of, waybill};
use crate::measure::rows::stutter;

/// A second Redis on each machine holds its results, for the first machine to fetch.
const RESULTS_PORT: u16 = 8379;

/// Start whatever is not running, and wait until the node's lane is open
#[derive(clap::Args)]
pub(super) struct Start {
    /// For a new cluster
    #[arg(long)]
    form: bool,
    /// Run the node with another build of waybill
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// What runs as Redis, such as valkey-server
    #[arg(long, value_name = "PROGRAM", default_value = "redis-server")]
    redis_program: PathBuf,
    /// Where Redis and the results listen
    #[arg(long, default_value = "0.0.0.0")]
    bind: String,
    /// A line for cluster.toml, such as "tuning.commit_margin='20ms'"; may be repeated
    #[arg(long, value_name = "LINE")]
    set: Vec<String>,
}

pub(super) struct Machine<'a> {
    pub options: &'a Options,
    own: Member,
    /// Those that host a shard. Only they make load.
    pub nodes: Vec<Member>,
    /// Its position in `nodes`, or past them if it is only a gateway.
    pub index: usize,
    site: PathBuf,
    work: PathBuf,
}

impl Machine<'_> {
    pub fn new(options: &Options) -> Result<Machine<'_>> {
        let site = options.site.canonicalize().context("there is no site; run `plan` first")?;
        let mut nodes: Vec<Member> = serde_json::from_slice(&fs::read(site.join("nodes.json"))?)?;
        let own_name = || fs::read_to_string("/proc/sys/kernel/hostname");
        let host = options.host.clone().map_or_else(own_name, Ok)?;
        let index = nodes.iter().position(|node| node.host() == host.trim());
        let index =
            index.with_context(|| format!("{} is not in the plan; use --host", host.trim()))?;
        fs::create_dir_all(options.work.join("results"))?;
        // A cluster client has a connection to each node of its region.
        crate::system::raise_file_limit();
        let own = nodes[index].clone();
        nodes.retain(|it| !it.gateway_only);
        Ok(Machine { options, own, nodes, index, site, work: options.work.canonicalize()? })
    }

    pub fn node(&self) -> &Member {
        &self.own
    }

    /// The nodes of its region.
    pub fn neighbours(&self) -> Vec<&Member> {
        self.nodes.iter().filter(|node| node.region == self.node().region).collect()
    }

    pub fn results(&self) -> PathBuf {
        self.work.join("results")
    }

    /// The process that `launch` started under this name, if it still runs.
    pub fn pid(&self, name: &str) -> Option<u32> {
        let pid = fs::read_to_string(self.work.join(format!("{name}.pid"))).ok()?.parse().ok()?;
        (fs::read_link(format!("/proc/{pid}/cwd")).ok()? == self.work).then_some(pid)
    }

    fn launch(&self, name: &str, command: &mut Command) -> Result<()> {
        if self.pid(name).is_none() {
            let log = self.work.join(format!("{name}.log"));
            let log = File::options().create(true).append(true).open(log)?;
            command.current_dir(&self.work).stdin(Stdio::null()).stdout(log.try_clone()?);
            let child =
                command.stderr(log).spawn().with_context(|| format!("cannot run {name}"))?;
            fs::write(self.work.join(format!("{name}.pid")), child.id().to_string())?;
        }
        Ok(())
    }

    /// `waybill ARGS` with the servers' list, and with a login if they ask for one.
    pub fn client(&self, args: &[String], server: Server) -> Result<Command> {
        let mut command = waybill()?;
        command.args(args).arg("--nodes").arg(self.site.join(server.list()));
        command.env_remove("WAYBILL_PASSWORD");
        if let (Server::Waybill, Ok(password)) =
            (server, fs::read_to_string(self.site.join("password")))
        {
            command.env("WAYBILL_PASSWORD", password).args(["--user=admin", "--tls-name=fleet"]);
            command.arg("--cacert").arg(self.site.join("certs/ca.pem"));
        }
        Ok(command)
    }

    pub fn metrics(&self) -> Metrics {
        let http = self.node().http.to_socket_addrs().ok().and_then(|all| all.min());
        http.map(|http| metrics(http, Duration::from_secs(1))).unwrap_or_default()
    }

    pub fn start(&self, start: &Start) -> Result<()> {
        let data = std::path::absolute(&self.options.data)?;
        let config = fs::read_to_string(self.site.join("cluster.toml"))?
            .replace(
                "certificates = \"certs\"",
                &format!("certificates = {:?}", self.site.join("certs")),
            )
            .replace("data = \"data/", &format!("data = \"{}/", data.display()));
        let path = self.work.join("cluster.toml");
        fs::write(&path, start.set.join("\n") + "\n" + &config)?;
        let node = |verb| {
            let mut command = match &start.program {
                Some(program) => Command::new(program.canonicalize()?),
                None => waybill()?,
            };
            command.args([verb, "--name", &self.node().name, "--config"]).arg(&path);
            anyhow::Ok(command)
        };
        if start.form {
            output_of(&mut node("form")?)?;
        }
        let began = Instant::now();
        self.launch("node", &mut node("node")?)?;
        for (name, port) in [("redis", REDIS_PORT), ("results", RESULTS_PORT)] {
            let mut redis = Command::new(&start.redis_program);
            redis.args(["--bind", &start.bind, "--port", &port.to_string(), "--save", ""]);
            redis.args([
                "--protected-mode",
                "no",
                "--maxclients",
                "19000",
                "--tcp-backlog",
                "16384",
            ]);
            self.launch(name, &mut redis)?;
        }
        let sign = if self.own.gateway_only { "ready" } else { "lane_open" };
        while self.metrics().get(sign).is_none_or(|&open| open == 0.0) {
            ensure!(
                self.pid("node").is_some(),
                "the node stopped; see {:?}",
                self.work.join("node.log")
            );
            thread::sleep(Duration::from_millis(250));
        }
        println!("{} open after {:.1} s", self.node().name, began.elapsed().as_secs_f64());
        Ok(())
    }

    pub fn kill(&self, wipe: bool) -> Result<()> {
        while let Some(pid) = self.pid("node").and_then(|pid| Pid::from_raw(pid as i32)) {
            // It may have ended just now.
            let _ = kill_process(pid, Signal::KILL);
            thread::sleep(Duration::from_millis(50));
        }
        let disk = self.options.data.join(&self.node().name);
        if wipe && disk.exists() {
            fs::remove_dir_all(disk)?;
        }
        Ok(())
    }

    pub fn stutter(&self, seconds: f64) -> Result<()> {
        let (pid, (alive, is_over)) = (self.pid("node").context("no node runs")?, mpsc::channel());
        let time = Duration::try_from_secs_f64(seconds)?;
        thread::spawn(move || {
            thread::sleep(time);
            drop(alive);
        });
        stutter(pid, 150, 50, &is_over);
        Ok(())
    }

    pub fn publish(&self, name: &str, value: &[u8]) -> Result<()> {
        let reply = results_of(self.node())?.call(&[b"SET", name.as_bytes(), value])?;
        ensure!(reply == Reply::OK, "cannot publish {name}: {reply:?}");
        Ok(())
    }
}

/// Fetches what a machine has published, or will within half a minute.
pub(super) fn collect(node: &Member, name: &str) -> Result<Vec<u8>> {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        match results_of(node).and_then(|mut results| results.call(&["GET", name])) {
            Ok(Reply::Bulk(value)) => return Ok(value.to_vec()),
            other if Instant::now() > deadline => bail!("{} has no {name}: {other:?}", node.name),
            _ => thread::sleep(Duration::from_millis(200)),
        }
    }
}

fn results_of(node: &Member) -> Result<Client> {
    let addr = format!("{}:{RESULTS_PORT}", node.host()).to_socket_addrs()?.min();
    Client::connect(addr.context("the host has no address")?)
}
