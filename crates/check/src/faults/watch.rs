//! Watching the nodes themselves: whether they run, and what they log.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;

use super::Injector;

/// Words from the nodes' logs.
pub(super) const STARTED: &str = "started as boot";
pub(super) const SEALED: &str = " is sealed";
const ASKING: &str = "asking peers to record boot";
const DAMAGED: &str = "this replica starts empty";
const ALARMS: [&str; 3] = ["panicked", "REPLICAS DIFFER", "will copy everything afresh"];

/// This limit only turns a hang into a verdict.
const START_LIMIT: Duration = Duration::from_secs(90);

impl Injector<'_> {
    fn log(&self, node: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.cluster.log_path(node)).unwrap_or_default()).into()
    }

    pub(super) fn count_in_log(&self, node: &str, words: &str) -> usize {
        self.log(node).matches(words).count()
    }

    pub(super) fn pid(&self, node: &str) -> Result<Option<u32>> {
        Ok(self.cluster.voters()?.into_iter().find(|found| found.name == node).and_then(|n| n.pid))
    }

    /// Waits until a log says that its replica has started more than `before` times.
    pub(super) fn wait_for_start(&self, log: &str, before: usize, runs: impl Fn() -> bool) -> bool {
        let deadline = Instant::now() + START_LIMIT;
        while self.load.is_waybill && self.count_in_log(log, STARTED) <= before {
            if Instant::now() > deadline || !runs() || self.interrupt.is_raised() {
                return false;
            }
            thread::sleep(Duration::from_millis(50));
        }
        true
    }

    /// After an episode every node must run and have started. Returns whether faults may go on: a
    /// second disk must not be lost before the first has been replaced.
    pub(super) fn roll_call(&self) -> Result<bool> {
        let mut is_whole = true;
        for node in self.cluster.voters()? {
            let has_started = || {
                let log = self.log(&node.name);
                !self.load.is_waybill || log.rfind(STARTED) > log.rfind(ASKING)
            };
            let deadline = Instant::now() + START_LIMIT;
            while is_whole && node.pid.is_some() && !has_started() && Instant::now() < deadline {
                self.interrupt.check()?;
                thread::sleep(Duration::from_millis(50));
            }
            let problem = match node.pid {
                None => "stopped by itself",
                Some(_) if !has_started() => "does not start",
                Some(_) => continue,
            };
            let log = self.log(&node.name);
            let mut tail: Vec<&str> = log.lines().rev().take(4).collect();
            tail.reverse();
            self.incident(format!("{} {problem}:\n{}", node.name, tail.join("\n")));
            // If it runs again, the other promises can still be judged.
            drop(self.cluster.start(&node.name));
            is_whole = false;
        }
        Ok(is_whole)
    }

    /// Reports panics, replicas that differ, and damage that was not done on purpose.
    pub fn read_logs(&self) -> Result<()> {
        self.roll_call()?;
        let damaged = self.damaged.lock().unwrap();
        for node in self.cluster.voters()?.iter().map(|node| &node.name) {
            let log = self.log(node);
            let excused = damaged.iter().filter(|&name| name == node).count();
            let repairs = log.lines().filter(|line| line.contains(DAMAGED)).skip(excused);
            let alarms = log.lines().filter(|line| ALARMS.iter().any(|alarm| line.contains(alarm)));
            alarms.chain(repairs).for_each(|line| self.incident(format!("{node}: {line}")));
        }
        Ok(())
    }
}
