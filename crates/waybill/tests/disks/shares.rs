//! Hosts that have different folders at the path of a `file://` store.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use super::rig::*;
use crate::common::{TestCluster, WAYBILL, eventually};

/// Each node runs in a folder of its own, where `mnt` leads to the share or is a bare mount point.
const TABLE: &str = "backup = { to = 'file:///proc/self/cwd/mnt', log_every = '1s' }";
/// It is first in the line of writers.
const UNMOUNTED: &str = "us-east-0";

struct Hosts {
    nodes: Vec<Process>,
    cluster: TestCluster,
}

impl Hosts {
    fn start() -> Hosts {
        let mut hosts = Hosts { nodes: Vec::new(), cluster: start(1, "") };
        hosts.cluster.kill("all").unwrap();
        fs::create_dir(hosts.path("share")).unwrap();
        for node in hosts.cluster.nodes().unwrap() {
            let home = hosts.path(&format!("host-{}", node.name));
            fs::create_dir(&home).unwrap();
            match &node.name[..] {
                UNMOUNTED => fs::create_dir(home.join("mnt")).unwrap(),
                _ => symlink(hosts.path("share"), home.join("mnt")).unwrap(),
            }
            let mut command = waybill("node", &hosts.cluster.config_path(), &node.name, "");
            command.current_dir(home);
            hosts.nodes.push(Process::spawn(command));
        }
        hosts.await_output("status", "HEALTHY");
        let file = hosts.cluster.config_path();
        fs::write(&file, format!("{TABLE}\n{}", fs::read_to_string(&file).unwrap())).unwrap();
        hosts
    }

    fn path(&self, name: &str) -> PathBuf {
        self.cluster.dir().join(name)
    }

    fn mount_point(&self) -> PathBuf {
        self.path(&format!("host-{UNMOUNTED}/mnt"))
    }

    fn mount(&self) {
        fs::rename(self.mount_point(), self.path("covered")).unwrap();
        symlink(self.path("share"), self.mount_point()).unwrap();
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(WAYBILL);
        command.args(words.split(' ')).arg("--config").arg(self.cluster.config_path());
        command.current_dir(self.cluster.dir());
        command
    }

    fn await_output(&self, words: &str, text: &str) -> String {
        eventually(text, || {
            let printed = String::from_utf8(self.command(words).output().unwrap().stdout).unwrap();
            printed.contains(text).then_some(printed)
        })
    }

    fn await_archive(&self) {
        self.await_output("backups --from share", "can be restored to:");
    }
}

#[test]
fn apply_refuses_a_share_that_one_host_lacks() {
    let hosts = Hosts::start();
    is_refused(hosts.command("apply"), &format!("cannot be found on {UNMOUNTED}"));
    hosts.mount();
    succeeds(hosts.command("apply"));
    hosts.await_archive();
}

#[test]
fn a_host_that_is_reloaded_without_the_share_uploads_nothing_and_is_named() {
    let mut hosts = Hosts::start();
    hosts.nodes.iter_mut().for_each(|node| drop(node.reload()));
    hosts.await_archive();
    hosts.await_output("status", "may be on this host's own disk");
    assert!(contents(&hosts.mount_point()).values().all(Vec::is_empty));
    hosts.mount();
    hosts.await_output("status", "HEALTHY");
}
