//! Faults of a cluster that has a log-only node: those that only it survives, and those of that node.

use std::time::Duration;

use anyhow::Result;
use lab::local::{Cluster, LOG_ONLY_REGION, REGIONS};
use rand::RngExt;

use super::Act;
use super::network::cut;
use super::watch::STARTED;

fn log_only_node() -> String {
    format!("{LOG_ONLY_REGION}-0")
}

impl Act<'_> {
    pub(super) fn kill_region_and_node(&mut self) -> Result<()> {
        let node = format!("{}-{}", REGIONS[self.strike.other], self.strike.shard);
        self.take_down(&format!("{},{node}", self.region), Cluster::kill)
    }

    /// The second two can get what the first two have written only from the log-only node.
    pub(super) fn cut_two_regions(&mut self) -> Result<()> {
        let first = [self.region, REGIONS[self.strike.other]];
        let second = Vec::from_iter(REGIONS.into_iter().filter(|it| !first.contains(it)));
        self.aim_at("all");
        self.window.target = format!("{}, then {}", first.join("+"), second.join("+"));
        // Where only little is kept in memory, a few seconds fill a volume.
        let length = self.strike.length.max(Duration::from_secs(3));
        self.hold_while(|act| {
            [&first[..], &second].into_iter().try_for_each(|regions| {
                act.set_links(&Vec::from_iter(regions.iter().map(|it| cut(it, None, false))))?;
                std::thread::sleep(length);
                anyhow::Ok(())
            })
        })?;
        self.set_links(&[])
    }

    pub(super) fn take_log_only_down(&mut self) -> Result<()> {
        self.aim_at(LOG_ONLY_REGION);
        match self.random.random_range(0..3) {
            0 => self.pause(LOG_ONLY_REGION),
            1 => self.hold_links(&[cut(LOG_ONLY_REGION, None, false)]),
            _ => self.restart_log_only(|_| Ok(())),
        }
    }

    pub(super) fn empty_log_only(&mut self) -> Result<()> {
        self.aim_at(LOG_ONLY_REGION);
        self.restart_log_only(|cluster| cluster.wipe(LOG_ONLY_REGION))
    }

    /// Returns once every shard's replica has started, since no other disk may be lost before that.
    fn restart_log_only(&mut self, change: fn(&Cluster) -> Result<()>) -> Result<()> {
        let (injector, node) = (self.injector, log_only_node());
        self.cluster.kill(&node)?;
        self.hold();
        let hands = injector.hands.lock().unwrap();
        // Another fault may have started it meanwhile.
        self.cluster.kill(&node)?;
        change(self.cluster)?;
        let all_but_one = injector.count_in_log(&node, STARTED) + self.cluster.shards() - 1;
        // A node that exits again is a finding, which the roll call makes.
        drop(self.cluster.start(&node));
        drop(hands);
        injector.wait_for_start(&node, all_but_one, || matches!(injector.pid(&node), Ok(Some(_))));
        Ok(())
    }
}
