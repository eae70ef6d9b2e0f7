//! Faults of a process: its death, its pauses, and its double.

use std::fs::{self, File};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use lab::local::{Cluster, free_ports};

use super::Act;
use super::watch::STARTED;
use lab::local::shim::Shim;

impl Act<'_> {
    pub(super) fn take_down(
        &mut self,
        target: &str,
        end: fn(&Cluster, &str) -> Result<()>,
    ) -> Result<()> {
        self.aim_at(target);
        end(self.cluster, target)?;
        self.hold();
        self.revive()
    }

    /// Starts whichever of the struck nodes are down, and waits for them.
    pub(super) fn revive(&mut self) -> Result<()> {
        let (injector, hands) = (self.injector, self.injector.hands.lock().unwrap());
        let mut down = self.cluster.nodes()?;
        down.retain(|node| node.pid.is_none() && self.window.nodes.contains(&node.name));
        let starts =
            Vec::from_iter(down.iter().map(|node| injector.count_in_log(&node.name, STARTED)));
        // A node that exits again is a finding, which the roll call makes.
        drop(self.cluster.start(&self.window.target));
        drop(hands);
        for (node, before) in down.iter().zip(starts) {
            let runs = || matches!(injector.pid(&node.name), Ok(Some(_)));
            if !injector.wait_for_start(&node.name, before, runs) && runs() {
                break;
            }
        }
        Ok(())
    }

    /// Starts the node if it is down, and kills it while it is finding its feet.
    pub(super) fn false_start(&mut self) -> Result<()> {
        let hands = self.injector.hands.lock().unwrap();
        drop(self.cluster.start(self.node));
        drop(hands);
        self.sleep(0..900);
        self.cluster.kill(self.node)
    }

    pub(super) fn restart(&mut self) -> Result<()> {
        self.cluster.kill(self.node)?;
        self.hold_while(|act| act.false_start().and_then(|()| act.false_start()))?;
        self.revive()
    }

    pub(super) fn pause(&mut self, target: &str) -> Result<()> {
        self.aim_at(target);
        self.cluster.pause(target)?;
        self.hold();
        self.cluster.resume(target)
    }

    pub(super) fn slow_node(&mut self) -> Result<()> {
        self.repeat(|act| {
            act.cluster.pause(act.node)?;
            act.sleep(20..130);
            act.cluster.resume(act.node)?;
            act.sleep(10..40);
            Ok(())
        })
    }

    pub(super) fn stutter(&mut self) -> Result<()> {
        self.repeat(|act| {
            act.cluster.pause(act.node)?;
            thread::sleep(Duration::from_millis(150));
            act.cluster.resume(act.node)?;
            thread::sleep(Duration::from_millis(50));
            Ok(())
        })
    }

    /// The pauses are about as long as a gateway waits before it tries another replica, so what the
    /// nodes held arrives just before or after its second copy.
    pub(super) fn stutter_unevenly(&mut self, target: &str) -> Result<()> {
        self.aim_at(target);
        self.repeat(|act| {
            act.cluster.pause(target)?;
            act.sleep(10..300);
            act.cluster.resume(target)?;
            act.sleep(50..400);
            Ok(())
        })
    }

    /// Clients go on using the old process. Afterwards the double is replaced in its turn, by an
    /// empty disk at the first address.
    pub(super) fn replace(&mut self) -> Result<()> {
        let name = format!("{}-double-{:04x}", self.node, self.strike.seed as u16);
        let config_path = self.cluster.dir().join(format!("{name}.toml"));
        fs::write(&config_path, self.config_of_double(&name)?)?;
        let log = File::create(self.cluster.log_path(&name))?;
        // It is another machine, so the faults of the old one's disk and clock must not reach it.
        let program = self.injector.shim.map(Shim::bare_program);
        let mut double = Command::new(program.map_or_else(|| self.cluster.node_program(), Ok)?);
        double.args(["node", "--name", self.node, "--config"]).arg(&config_path);
        let mut double = double.stdout(log.try_clone()?).stderr(log).spawn()?;
        let double_runs = std::cell::RefCell::new(|| matches!(double.try_wait(), Ok(None)));
        let has_started = self.hold_while(|act| {
            thread::sleep(act.strike.length);
            act.injector.wait_for_start(&name, 0, || double_runs.borrow_mut()())
        });
        // If another fault restarts the old machine, that one is the newer and the double retires.
        if !has_started && double_runs.borrow_mut()() {
            self.injector.incident(format!("{name} does not start at its new address"));
        }
        let has_retired = self.injector.pid(self.node).is_ok_and(|pid| pid.is_none());
        self.window.remark =
            if has_retired { "the old one retired" } else { "the old one ran on" }.into();
        double.kill().and_then(|()| double.wait())?;
        fs::remove_dir_all(self.cluster.data_dir(&name))?;
        fs::remove_file(config_path)?;
        self.tamper(|act| act.cluster.wipe(act.node))
    }

    fn config_of_double(&self, name: &str) -> Result<String> {
        let config = cluster::Config::load(&self.cluster.config_path())?;
        let old = &config.nodes[config.node_id(self.node)?];
        let text = fs::read_to_string(self.cluster.config_path())?;
        let mut text = text.replace(&format!("data/{}\"", self.node), &format!("data/{name}\""));
        let addresses = [&old.client, &old.peer, old.http.as_ref().context("no HTTP address")?];
        for (address, port) in addresses.into_iter().chain(&old.cluster).zip(free_ports(1)?..) {
            let host = address.resolve()?.ip();
            text = text.replace(&format!("\"{address}\""), &format!("\"{host}:{port}\""));
        }
        Ok(text)
    }
}
