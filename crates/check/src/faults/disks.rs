//! Faults of a disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Act, Shim};
use lab::local::shim::{Disk, Knob};

/// Long enough for a node that acknowledged unsynced writes to acknowledge some that it lost.
const LAST_GASP: Duration = Duration::from_millis(400);

/// A sync in a brownout. It is below [`LAST_GASP`], and above any delay between regions.
const BROWNOUT_SYNC: Duration = Duration::from_millis(200);

/// These words are in the last line of a node that stops because of its disk.
const GIVES_UP: &str = "nothing acknowledged is lost";
const EXIT_TIME: Duration = Duration::from_millis(200);

impl Act<'_> {
    pub(super) fn shim(&self) -> Result<&Shim> {
        self.injector.shim.context("this fault needs the shim")
    }

    pub(super) fn remark_if_unfelt(&mut self, struck_before: i64) -> Result<()> {
        if self.shim()?.get(self.node, Knob::CallsStruck)? == struck_before {
            self.window.remark = "NOT FELT: the node made no call that it affects".into();
        }
        Ok(())
    }

    pub(super) fn break_disk(&mut self, disk: Disk) -> Result<()> {
        let struck = self.shim()?.get(self.node, Knob::CallsStruck)?;
        let gave_up = self.injector.count_in_log(self.node, GIVES_UP);
        let delay_ms = *[20, 100, 400, 2000].choose(&mut self.random).unwrap();
        self.shim()?.set(self.node, Knob::SyncDelayMicros, 1000 * delay_ms)?;
        self.shim()?.set(self.node, Knob::Disk, disk as i64)?;
        self.hold_while(|act| {
            // A node that recycles its log can go a long time without growing a file.
            let later = if disk == Disk::Full { Disk::Exhausted } else { disk };
            std::thread::sleep(act.strike.length / 2);
            act.shim()?.set(act.node, Knob::Disk, later as i64)?;
            std::thread::sleep(act.strike.length / 2);
            anyhow::Ok(())
        })?;
        self.shim()?.set(self.node, Knob::Disk, Disk::Sound as i64)?;
        if disk == Disk::Slow {
            self.window.remark = format!("{delay_ms} ms a sync");
            return self.remark_if_unfelt(struck);
        }
        // A node may stop when its disk fails, and may be about to.
        self.sleep(200..201);
        if self.injector.count_in_log(self.node, GIVES_UP) > gave_up {
            self.await_starved_exit()?;
        }
        let has_stopped = self.injector.pid(self.node)?.is_none();
        self.window.remark = if has_stopped { "it stopped" } else { "it ran on" }.into();
        self.remark_if_unfelt(struck)?;
        self.revive()
    }

    pub(super) fn fill_disks_of_shard(&mut self) -> Result<()> {
        let replicas = lab::local::REGIONS.map(|region| format!("{region}-{}", self.strike.shard));
        let target = replicas.join(",");
        self.aim_at(&target);
        self.cluster.break_disks(&target, Disk::Full)?;
        self.hold();
        self.cluster.break_disks(&target, Disk::Sound)?;
        // One that another fault has started meanwhile may have found no room for that.
        self.revive()
    }

    /// A node's time to exit does not run while another fault starves it.
    fn await_starved_exit(&self) -> Result<()> {
        let mut deadline = Instant::now();
        while self.injector.pid(self.node)?.is_some() {
            if self.injector.starvation.try_write().is_err() {
                deadline = Instant::now() + EXIT_TIME;
            }
            if Instant::now() >= deadline {
                break;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    pub(super) fn cut_power(&mut self, target: &str) -> Result<()> {
        self.aim_at(target);
        let struck = self.shim()?.get(self.node, Knob::CallsStruck)?;
        let (shim, hands) = (self.shim()?, self.injector.hands.lock().unwrap());
        let switch =
            |off| self.window.nodes.iter().try_for_each(|n| shim.set(n, Knob::PowerIsOff, off));
        switch(1)?;
        std::thread::sleep(LAST_GASP);
        self.cluster.kill(target)?;
        switch(0)?;
        drop(hands);
        self.remark_if_unfelt(struck)?;
        self.hold();
        self.revive()
    }

    /// A node that acknowledges a write before its sync does so for one batch only, and then hangs.
    /// With quick disks those batches are small and differ from node to node, so some other disk
    /// nearly always has the write. Slow syncs make them large enough to overlap on all nodes.
    pub(super) fn brown_out(&mut self) -> Result<()> {
        self.aim_at("all");
        for node in &self.window.nodes {
            self.shim()?.set(node, Knob::SyncDelayMicros, BROWNOUT_SYNC.as_micros() as i64)?;
            self.shim()?.set(node, Knob::Disk, Disk::Slow as i64)?;
        }
        std::thread::sleep(BROWNOUT_SYNC * 7 / 2);
        self.cut_power("all")?;
        let mut nodes = self.window.nodes.iter();
        nodes.try_for_each(|node| self.shim()?.set(node, Knob::Disk, Disk::Sound as i64))
    }

    pub(super) fn empty_disk(&mut self) -> Result<()> {
        self.cluster.kill(self.node)?;
        self.hold();
        self.tamper(|act| act.cluster.wipe(act.node))
    }

    pub(super) fn old_disk(&mut self) -> Result<()> {
        let disk = self.cluster.data_dir(self.node);
        let copy = disk.with_extension("old");
        let hands = self.injector.hands.lock().unwrap();
        self.cluster.pause(self.node)?;
        self.sleep(10..11);
        copy_folder(&disk, &copy)?;
        self.cluster.resume(self.node)?;
        drop(hands);
        self.hold();
        // A node that was still in a system call has left a copy that no crash could have left.
        self.injector.damaged.lock().unwrap().push(self.node.to_owned());
        self.tamper(|_| Ok(fs::remove_dir_all(&disk).and_then(|()| fs::rename(&copy, &disk))?))
    }

    /// No system could survive this.
    pub(super) fn roll_back(&mut self) -> Result<()> {
        let replicas = lab::local::REGIONS.map(|region| format!("{region}-{}", self.strike.shard));
        let (disks, target) =
            (replicas.each_ref().map(|it| self.cluster.data_dir(it)), replicas.join(","));
        self.aim_at(&target);
        self.cluster.pause(&target)?;
        disks.iter().try_for_each(|disk| copy_folder(disk, &disk.with_extension("old")))?;
        self.cluster.resume(&target)?;
        self.hold();
        self.cluster.kill(&target)?;
        for disk in disks {
            fs::remove_dir_all(&disk)?;
            fs::rename(disk.with_extension("old"), disk)?;
        }
        self.revive()
    }

    pub(super) fn flip_bits(&mut self) -> Result<()> {
        self.cluster.kill(self.node)?;
        self.hold();
        self.injector.damaged.lock().unwrap().push(self.node.to_owned());
        self.tamper(|act| {
            let folder = act.cluster.data_dir(act.node).join(format!("shard-{}", act.strike.shard));
            let files = list(&folder)?;
            let Some(path) = files.choose(&mut act.random) else { return Ok(()) };
            let bytes = fs::read(path)?;
            // A log ends in zeroes that it has not used yet.
            let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(()) };
            let file = fs::File::options().write(true).open(path)?;
            for _ in 0..act.random.random_range(1..20) {
                let at = act.random.random_range(0..=last);
                file.write_all_at(&[bytes[at] ^ (1 << act.random.random_range(0..8))], at as u64)?;
            }
            act.window.remark = format!("in {}", path.file_name().unwrap_or_default().display());
            Ok(())
        })
    }

    /// Kills the node, changes its disk and starts it. Some are killed again as they catch up.
    pub(super) fn tamper(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let hands = self.injector.hands.lock().unwrap();
        self.cluster.kill(self.node)?;
        change(self)?;
        drop(hands);
        if self.random.random_ratio(1, 3) {
            self.false_start()?;
        }
        self.revive()
    }
}

fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot list {folder:?}"))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for path in list(from)? {
        let target = to.join(path.file_name().unwrap_or_default());
        if path.is_dir() {
            copy_folder(&path, &target)?;
        } else if let Err(error) = fs::copy(&path, target) {
            // Another fault may have woken the node, which then deletes files as it goes.
            anyhow::ensure!(!path.exists(), error);
        }
    }
    Ok(())
}
