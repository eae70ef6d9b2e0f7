//! A cluster with a small log, data whose every byte is known, and ways to get at its files.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use lab::Client;
use lab::local::free_ports;
use resp::Reply;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::common::{TestCluster, WAYBILL, call, eventually};

/// Checkpoints come every few hundred keys, and a replica that misses as many needs a transfer.
pub const SMALL: &str = r#"
storage.log_size = "1 MiB"
storage.digest_interval = "1s"
tuning.retain_for_peers = "128 KiB"
"#;

pub const INSTALLED: &str = "installed a peer's state";

pub fn start(shards: usize, settings: &str) -> TestCluster {
    TestCluster::start_with(shards, |options| options.settings = settings.into())
}

/// Returns once the log shows the new start, so that no line of an earlier one can pass for it.
pub fn start_again(cluster: &TestCluster, target: &str) {
    let starts = |node: &str| cluster.log(node).matches("listening").count();
    let mut stopped = cluster.nodes().unwrap();
    stopped
        .retain(|node| node.pid.is_none() && ["all", &node.region, &node.name].contains(&target));
    let before: Vec<usize> = stopped.iter().map(|node| starts(&node.name)).collect();
    cluster.start(target).unwrap();
    for (node, before) in stopped.iter().zip(before) {
        eventually("the node to start", || (starts(&node.name) > before).then_some(()));
    }
}

fn value(key: usize) -> String {
    format!("{key:09},").repeat(100)
}

/// Writes 1 KB under each of `keys`, and returns once all are acknowledged.
pub fn fill(cluster: &TestCluster, target: &str, keys: Range<usize>) {
    let mut client = cluster.client(target);
    for batch in Vec::from_iter(keys).chunks(200) {
        eventually("a batch of writes", || {
            batch
                .iter()
                .for_each(|&key| client.queue(&["SET", &format!("key:{key}"), &value(key)]));
            let replies: Vec<Reply> = batch.iter().map(|_| client.receive().unwrap()).collect();
            replies.iter().all(|reply| *reply == Reply::OK).then_some(())
        });
    }
}

pub fn assert_has(client: &mut Client, keys: Range<usize>) {
    call(client, "GET key:0");
    for batch in Vec::from_iter(keys).chunks(200) {
        batch.iter().for_each(|key| client.queue(&["GET", &format!("key:{key}")]));
        let replies: Vec<Reply> = batch.iter().map(|_| client.receive().unwrap()).collect();
        for (&key, reply) in batch.iter().zip(replies) {
            // A node that a busy machine has kept from its peers refuses reads for a moment.
            let is_refused =
                matches!(&reply, Reply::Error(it) if it.contains("is up to date; READONLY"));
            let reply = if is_refused { call(client, &format!("GET key:{key}")) } else { reply };
            assert_eq!(reply, Reply::bulk(value(key)), "key:{key}");
        }
    }
}

/// Checks a restarted node's own copy, by cutting its region off so that it can ask no one else.
pub fn assert_holds_alone(cluster: &TestCluster, region: &str, keys: Range<usize>) {
    await_open_lane(cluster, &format!("{region}-0"));
    assert_has(&mut cluster.client(region), keys.clone());
    cluster.cut(region, None).unwrap();
    let mut client = cluster.client(region);
    call(&mut client, "READONLY");
    assert_has(&mut client, keys);
    cluster.heal().unwrap();
    cluster.assert_replicas_agree();
}

/// Waits for that in the node's latest start.
pub fn await_open_lane(cluster: &TestCluster, node: &str) {
    eventually("the node to open its lane", || {
        cluster.log(node).rsplit("listening").next()?.contains("opened").then_some(())
    });
}

pub fn await_log(cluster: &TestCluster, node: &str, text: &str) {
    eventually(text, || cluster.log(node).contains(text).then_some(()));
}

/// The node's files of shard 0 whose names begin with `prefix`, oldest first.
pub fn files(data: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(data.join("shard-0")).unwrap().map(Result::unwrap);
    let wanted = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    let mut paths: Vec<PathBuf> = wanted.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

/// Flips a bit inside each copy of one key's value, and says how many there were.
pub fn damage_value(paths: &[PathBuf], key: usize) -> usize {
    let value = value(key);
    let damage = |path: &&PathBuf| {
        let mut bytes = fs::read(path).unwrap();
        let found = bytes.windows(value.len()).position(|window| window == value.as_bytes());
        found.inspect(|at| bytes[at + 500] ^= 1).is_some() && fs::write(path, bytes).is_ok()
    };
    paths.iter().filter(damage).count()
}

pub fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

/// Every file below `folder`, with its bytes.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

/// A node that is its shard's only replica. Its data folder does not exist yet.
pub struct Lone {
    pub data: PathBuf,
    pub config: PathBuf,
    port: u16,
    _folder: TempDir,
}

impl Lone {
    pub fn new() -> Lone {
        Lone::on(free_ports(1).unwrap())
    }

    /// Another host with the same file. The two cannot run at once.
    pub fn twin(&self) -> Lone {
        let twin = Lone::on(self.port);
        fs::copy(&self.config, &twin.config).unwrap();
        twin
    }

    fn on(port: u16) -> Lone {
        let folder = TempDir::new().unwrap();
        let (config, data) = (folder.path().join("cluster.toml"), folder.path().join("data"));
        let addresses = format!("client = '127.0.0.1:{port}'\npeer = '127.0.0.1:{}'", port + 1);
        let node = "name = 'dev'\nregion = 'here'\ndata = 'data'\nshards = [0]";
        fs::write(&config, format!("cluster = 'dev'\n[[node]]\n{node}\n{addresses}")).unwrap();
        Lone { data, config, port, _folder: folder }
    }

    pub fn waybill(&self, subcommand: &str, rest: &str) -> Command {
        waybill(subcommand, &self.config, "dev", rest)
    }

    pub fn run(&self) -> (Process, Client) {
        let process = Process::spawn(self.waybill("node", ""));
        let connect = || Client::connect(([127, 0, 0, 1], self.port).into()).ok();
        (process, eventually("the node", connect))
    }
}

/// `waybill SUBCOMMAND --config CONFIG --name NAME REST`.
pub fn waybill(subcommand: &str, config: &Path, name: &str, rest: &str) -> Command {
    let mut command = Command::new(WAYBILL);
    command
        .args([subcommand, "--name", name, "--config"])
        .arg(config)
        .args(rest.split_whitespace());
    command
}

/// Returns what the command printed.
pub fn succeeds(mut command: Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// The option by which `undo-restore` knows the restore that printed this.
pub fn id_option(printed: &str) -> String {
    printed.lines().find_map(|line| Some(&line[line.find("--id ")?..])).unwrap().into()
}

pub fn is_refused(command: Command, reason: &str) {
    Process::spawn(command).assert_fails_with(reason);
}

/// A process beside the cluster's own, which ends with the test.
pub struct Process(Child);

impl Process {
    pub fn spawn(mut command: Command) -> Process {
        Process(command.stderr(Stdio::piped()).spawn().unwrap())
    }

    pub fn logging_to(mut command: Command, log: fs::File) -> Process {
        Process(command.stderr(log).spawn().unwrap())
    }

    /// Has a node read its cluster file again, and returns the line in which it says how that went.
    pub fn reload(&mut self) -> String {
        kill_process(Pid::from_child(&self.0), Signal::HUP).unwrap();
        self.await_line("reloaded")
    }

    /// Reads the node's log up to the next line that has `text`, and returns that line.
    pub fn await_line(&mut self, text: &str) -> String {
        let mut lines = BufReader::new(self.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line.contains(text)).expect("the node has stopped")
    }

    pub fn assert_fails_with(mut self, reason: &str) {
        let status = eventually("the process to end", || self.0.try_wait().unwrap());
        let said = std::io::read_to_string(self.0.stderr.take().unwrap()).unwrap();
        assert!(status.code().is_some_and(|code| code != 0), "{status}: {said}");
        assert!(said.contains(reason), "expected \"{reason}\" in: {said}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
