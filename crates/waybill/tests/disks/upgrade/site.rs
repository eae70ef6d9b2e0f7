//! A cluster's folder whose nodes a test starts one by one, each with a program of its choice.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Command;

use lab::Client;
use tempfile::TempDir;

use super::super::rig::Process;
use crate::common::eventually;

/// Each region has a node for each shard, and the nodes are numbered region by region.
#[derive(Clone, Copy)]
pub struct Shape {
    pub name: &'static str,
    /// The level of the release that fills it.
    pub level: u32,
    pub regions: usize,
    pub shards: usize,
    /// The first of its ports. They are fixed, since a folder at another peer address counts as a new machine's.
    pub port: u16,
}

pub struct Site {
    pub shape: Shape,
    running: BTreeMap<usize, Process>,
    /// Keeps other tests off the ports. It is dropped after the processes.
    _lock: UdpSocket,
    folder: TempDir,
}

impl Site {
    pub fn new(shape: Shape) -> Site {
        let lock = eventually("the ports", || UdpSocket::bind(("127.0.0.1", shape.port)).ok());
        let site =
            Site { shape, running: BTreeMap::new(), _lock: lock, folder: TempDir::new().unwrap() };
        let mut file =
            "cluster = 'old'\n[storage]\nlog_size = '8 MiB'\ndigest_interval = '1s'\n".to_owned();
        if shape.level >= 2 {
            let store = site.path("archive");
            file += &format!("[backup]\nto = 'file://{}'\nlog_every = '1s'\n", store.display());
        }
        for node in site.nodes() {
            let [client, peer, http] = [0, 1, 2].map(|kind| site.address(node, kind));
            let (region, shard) = (node / shape.shards, node % shape.shards);
            file += &format!(
                "[[node]]\nname = 'n{node}'\nregion = 'r{region}'\nshards = [{shard}]\n\
                 data = 'data/{node}'\nclient = '{client}'\npeer = '{peer}'\nhttp = '{http}'\n"
            );
        }
        fs::write(site.path("cluster.toml"), file).unwrap();
        site
    }

    fn address(&self, node: usize, kind: u16) -> SocketAddr {
        ([127, 0, 0, 1], self.shape.port + 3 * node as u16 + kind).into()
    }

    pub fn nodes(&self) -> Vec<usize> {
        (0..self.shape.regions * self.shape.shards).collect()
    }

    /// The nodes of the first three regions, which are a majority, and those of the fourth.
    pub fn majority_and_rest(&self) -> (Vec<usize>, Vec<usize>) {
        self.nodes().into_iter().partition(|node| node / self.shape.shards < 3)
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn command(&self, program: &str, words: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.folder).args(words.split(' ')).args(["--config", "cluster.toml"]);
        command
    }

    pub fn start(&mut self, program: &str, nodes: &[usize]) {
        for &node in nodes {
            let log =
                File::options().create(true).append(true).open(self.path(format!("{node}.log")));
            let command = self.command(program, &format!("node --name n{node}"));
            self.running.insert(node, Process::logging_to(command, log.unwrap()));
        }
    }

    pub fn kill(&mut self, nodes: &[usize]) {
        self.running.retain(|node, _| !nodes.contains(node));
    }

    pub fn client(&self, node: usize) -> Client {
        eventually("a node to listen", || Client::connect(self.address(node, 0)).ok())
    }

    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.path(format!("{node}.log"))).unwrap_or_default()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.nodes().into_iter().for_each(|node| eprintln!("--- n{node}\n{}", self.log(node)));
        }
    }
}
