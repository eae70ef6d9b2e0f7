//! Faults of the machines' clocks.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use lab::local::REGIONS;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{Act, DAY_MILLIS};
use crate::record::{MILLISECOND, WrongClocks};
use lab::local::shim::Knob;

/// In milliseconds. Errors about the size of a commit are the hardest to notice.
const ERRORS: [i64; 5] = [20, 60, 200, 600, 4000];

/// A freeze of both clocks for under 0.6 s is known to hide a late reply, which is bug 19.
const SHORTEST_FREEZE: Duration = Duration::from_secs(1);

impl Act<'_> {
    pub(super) fn skew_node(&mut self, millis: i64) -> Result<()> {
        let struck = self.shim()?.get(self.node, Knob::CallsStruck)?;
        self.jump(millis)?;
        self.remark_if_unfelt(struck)
    }

    pub(super) fn skew_node_by_seconds(&mut self) -> Result<()> {
        let millis = self.random.random_range(2000..=10_000) * self.sign();
        self.skew_node(millis)
    }

    pub(super) fn skew_region(&mut self) -> Result<()> {
        self.aim_at(self.region);
        let millis = self.error();
        self.jump(millis)
    }

    pub(super) fn skew_shard(&mut self) -> Result<()> {
        self.aim_at(&format!("shard {}", self.strike.shard));
        self.window.nodes = REGIONS.map(|region| format!("{region}-{}", self.strike.shard)).into();
        let millis = self.random.random_range(2000..=4000) * self.sign();
        self.jump(millis)
    }

    /// Every node's clock jumps its own way.
    pub(super) fn skew_all(&mut self) -> Result<()> {
        self.aim_at("all");
        self.note_wrong_clocks(String::new());
        for node in self.window.nodes.clone() {
            let micros = self.error() * 1000;
            self.shim()?.set(&node, Knob::ClockOffsetMicros, micros)?;
        }
        self.hold();
        self.set_clocks(0)
    }

    pub(super) fn step_all(&mut self) -> Result<()> {
        self.aim_at("all");
        let millis = [2000, DAY_MILLIS, 20 * 365 * DAY_MILLIS].choose(&mut self.random);
        self.jump(*millis.expect("not empty"))
    }

    /// A monotonic clock cannot be put right again, so the jumps add up. They excuse nothing.
    pub(super) fn jump_monotonic(&mut self) -> Result<()> {
        self.aim_at_node_or_region();
        let millis = *[2000, 60_000, DAY_MILLIS].choose(&mut self.random).expect("not empty");
        self.window.remark = format!("{millis:+} ms");
        let struck = self.shim()?.get(self.node, Knob::CallsStruck)?;
        self.shift_monotonic(millis * 1000)?;
        self.hold();
        self.remark_if_unfelt(struck)
    }

    pub(super) fn nudge(&mut self) -> Result<()> {
        self.aim_at_node_or_region();
        let (millis, moves_both) = (self.random.random_range(5..=500), self.random.random());
        self.note_wrong_clocks(format!("{millis:+} ms{}", if moves_both { ", both" } else { "" }));
        self.shift_monotonic(millis * 1000)?;
        self.set_clocks(if moves_both { millis * 1000 } else { 0 })?;
        self.hold();
        self.set_clocks(0)
    }

    pub(super) fn suspend(&mut self) -> Result<()> {
        self.aim_at_node_or_region();
        let target = self.window.target.clone();
        self.stop_monotonic(self.strike.length)?;
        self.cluster.resume(&target)
    }

    /// It strikes one node, since nothing can show the freeze of a node together with its witness.
    pub(super) fn freeze(&mut self) -> Result<()> {
        let micros = self.stop_monotonic(self.strike.length.max(SHORTEST_FREEZE))?;
        self.set_clocks(-micros)?;
        self.cluster.resume(self.node)?;
        // A time daemon puts the wall clock right in the end.
        self.sleep(500..2500);
        self.set_clocks(0)
    }

    /// Pauses the nodes, and leaves them so with their monotonic clocks set back. Returns by how many microseconds.
    fn stop_monotonic(&mut self, length: Duration) -> Result<i64> {
        self.cluster.pause(&self.window.target)?;
        self.hold_while(|_| thread::sleep(length));
        let micros = (self.window.until - self.window.from) as i64;
        self.shift_monotonic(-micros)?;
        Ok(micros)
    }

    fn shift_monotonic(&self, micros: i64) -> Result<()> {
        let (shim, knob) = (self.shim()?, Knob::MonotonicOffsetMicros);
        let mut nodes = self.window.nodes.iter();
        nodes.try_for_each(|node| shim.set(node, knob, shim.get(node, knob)? + micros))
    }

    pub(super) fn drift(&mut self) -> Result<()> {
        self.aim_at_node_or_region();
        let ppm = [500, 5000, 100_000].choose(&mut self.random).expect("not empty") * self.sign();
        self.note_wrong_clocks(format!("{ppm:+} ppm"));
        self.repeat(|act| {
            thread::sleep(Duration::from_millis(2));
            let elapsed = act.injector.load.recorder.now() - act.window.from;
            act.set_clocks(elapsed as i64 * ppm / 1_000_000)
        })?;
        self.set_clocks(0)
    }

    pub(super) fn start_with_wrong_clock(&mut self) -> Result<()> {
        self.aim_at_node_or_region();
        let millis = self.error();
        self.note_wrong_clocks(format!("{millis:+} ms"));
        self.cluster.kill(&self.window.target)?;
        self.set_clocks(millis * 1000)?;
        self.revive()?;
        self.hold();
        self.set_clocks(0)
    }

    fn jump(&mut self, millis: i64) -> Result<()> {
        self.note_wrong_clocks(format!("{millis:+} ms"));
        self.set_clocks(millis * 1000)?;
        self.hold();
        self.set_clocks(0)
    }

    fn note_wrong_clocks(&mut self, remark: String) {
        let is_minority = 2 * self.window.nodes.len() < self.injector.load.nodes.len();
        let longest = self.injector.rtt.0.into_iter().max().unwrap_or_default();
        let minority = WrongClocks::Minority(u64::from(longest) * MILLISECOND / 2);
        self.window.wrong_clocks = Some(if is_minority { minority } else { WrongClocks::Majority });
        self.window.remark = remark;
    }

    fn set_clocks(&self, micros: i64) -> Result<()> {
        let mut nodes = self.window.nodes.iter();
        nodes.try_for_each(|node| self.shim()?.set(node, Knob::ClockOffsetMicros, micros))
    }

    fn aim_at_node_or_region(&mut self) {
        if self.random.random() {
            self.aim_at(self.region);
        }
    }

    fn error(&mut self) -> i64 {
        ERRORS.choose(&mut self.random).expect("not empty") * self.sign()
    }

    fn sign(&mut self) -> i64 {
        if self.random.random() { 1 } else { -1 }
    }
}
