//! Faults that make a replica take a delicate step, wait until it does, and then strike it or a peer.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::Result;
use lab::local::REGIONS;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Act;

/// How long an ambush waits for its step.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    Seal,
    Start,
    Rejoin,
    CatchUp,
    Install,
    Checkpoint,
}

impl Act<'_> {
    pub(super) fn ambush(&mut self, step: Step) -> Result<()> {
        let replicas = REGIONS.map(|region| format!("{region}-{}", self.strike.shard));
        let before = replicas.each_ref().map(|node| self.progress(node, step));
        self.provoke(step)?;
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let has_moved =
                |&(node, before): &(&String, &String)| self.progress(node, step) > *before;
            if let Some((node, _)) = replicas.iter().zip(&before).find(has_moved) {
                let peer = replicas.choose(&mut self.random).expect("there are replicas");
                let is_peer_struck = step != Step::Checkpoint && self.random.random_ratio(1, 3);
                return self.spring(step, if is_peer_struck { peer } else { node });
            }
            self.sleep(5..6);
        }
        self.window.remark = "NOT FELT: no replica took that step".into();
        self.hold_while(|_| ());
        self.revive()
    }

    /// A text that sorts higher each time that the node takes the step.
    fn progress(&self, node: &str, step: Step) -> String {
        let event = match step {
            Step::Seal => "suspected",
            Step::Start => "starting",
            Step::Rejoin => "knocked",
            Step::CatchUp => "needs_checkpoint",
            Step::Install => "installed",
            Step::Checkpoint => {
                let folder =
                    self.cluster.data_dir(node).join(format!("shard-{}", self.strike.shard));
                let files = fs::read_dir(folder).into_iter().flatten().flatten();
                let names = files.map(|file| file.file_name().to_string_lossy().into_owned());
                return names.filter(|name| name.starts_with("pack-")).max().unwrap_or_default();
            }
        };
        format!("{:09}", self.injector.count_in_log(node, &format!("event=\"{event}\"")))
    }

    fn provoke(&mut self, step: Step) -> Result<()> {
        if step == Step::Checkpoint {
            return Ok(());
        }
        self.cluster.kill(self.node)?;
        if step == Step::Seal {
            return Ok(());
        }
        self.sleep(0..1500);
        let _hands = self.injector.hands.lock().unwrap();
        if matches!(step, Step::CatchUp | Step::Install) {
            // Another fault may have started it meanwhile.
            self.cluster.kill(self.node)?;
            self.cluster.wipe(self.node)?;
        }
        // A node that exits again is a finding, which the roll call makes.
        drop(self.cluster.start(self.node));
        Ok(())
    }

    fn spring(&mut self, step: Step, victim: &str) -> Result<()> {
        // The other steps take a few round trips, and may be struck anywhere in them.
        if step != Step::Checkpoint {
            self.sleep(0..200);
        }
        let pauses = self.random.random_ratio(1, 4);
        if pauses { self.cluster.pause(victim) } else { self.cluster.kill(victim) }?;
        if victim != self.node {
            self.aim_at(&format!("{},{victim}", self.node));
        }
        self.window.remark = format!("{} {victim}", if pauses { "paused" } else { "killed" });
        self.hold_while(|act| act.sleep(0..1500));
        self.cluster.resume(victim)?;
        self.revive()
    }
}
