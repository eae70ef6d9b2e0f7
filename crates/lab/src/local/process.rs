//! A process that outlives the command which started it, and is later found again by its id.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, WaitOptions, getpriority_process, kill_process, setpriority_process,
    test_kill_process, waitpid,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Process {
    pub pid: u32,
    /// Tells it from a later process with the same id, on systems that have `/proc`.
    started: Option<u64>,
}

struct Stat {
    started: u64,
    /// Its last thread has gone, so its ports and file locks are free.
    has_ended: bool,
}

/// Keeps a process from running its program until its id is on record, since nobody could end it
/// otherwise. If this is dropped, as when we are killed, the process exits instead.
pub(super) struct Gate(ChildStdin);

impl Gate {
    pub fn open(mut self) {
        // It may have been killed already.
        let _ = self.0.write_all(b"\n");
    }
}

/// A command for [`Process::spawn_gated`]: a shell that waits for a line, and then becomes `program`.
pub(super) fn gated(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"read -r go && exec "$@" </dev/null"#, "sh"]).arg(program);
    command
}

impl Process {
    /// Starts `command` in a process group of its own, out of reach of the terminal's Ctrl-C.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<(Process, Child)> {
        let log = File::options().create(true).append(true).open(log)?;
        let child = command.process_group(0).stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let started = stat(child.id()).map(|stat| stat.started);
        Ok((Process { pid: child.id(), started }, child))
    }

    pub fn spawn_gated(command: &mut Command, log: &Path) -> Result<(Process, Gate)> {
        let (process, mut child) = Process::spawn(command.stdin(Stdio::piped()), log)?;
        Ok((process, Gate(child.stdin.take().expect("it was piped"))))
    }

    pub fn is_running(&self) -> bool {
        let Some(pid) = Pid::from_raw(self.pid as i32) else { return false };
        let stat = stat(self.pid);
        if stat.as_ref().map(|stat| stat.started) != self.started {
            return false;
        }
        // Reaps it, if it is a child of ours that has ended.
        let _ = waitpid(Some(pid), WaitOptions::NOHANG);
        test_kill_process(pid).is_ok() && !stat.is_some_and(|stat| stat.has_ended)
    }

    /// Lowers its priority. Threads that it starts later inherit that.
    pub fn yield_to_others(&self) {
        if let (Some(pid), Ok(mine)) = (Pid::from_raw(self.pid as i32), getpriority_process(None)) {
            let _ = setpriority_process(Some(pid), mine + 5);
        }
    }

    /// Keeps it, and the threads that it starts later, to one group of the cores that we may use.
    /// Hundreds of busy processes that are free to go anywhere were seen to queue for tens of
    /// milliseconds while cores were idle.
    #[cfg(target_os = "linux")]
    pub fn confine(&self, turn: usize) {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        const GROUP_CORES: usize = 8;
        let (Some(pid), Ok(ours)) = (Pid::from_raw(self.pid as i32), sched_getaffinity(None))
        else {
            return;
        };
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| ours.is_set(core)));
        let groups = (cores.len() / GROUP_CORES).max(1);
        let edge = |group| group * cores.len() / groups;
        let mut group = CpuSet::new();
        cores[edge(turn % groups)..edge(turn % groups + 1)]
            .iter()
            .for_each(|&core| group.set(core));
        let _ = sched_setaffinity(Some(pid), &group);
    }

    pub fn signal(&self, signal: Signal) {
        if let (true, Some(pid)) = (self.is_running(), Pid::from_raw(self.pid as i32)) {
            // It may have ended just now.
            let _ = kill_process(pid, signal);
        }
    }
}

/// Ends the processes: with SIGTERM for as long as `grace` allows, then with SIGKILL.
pub(super) fn end(processes: &[Process], grace: Duration) -> Result<()> {
    let signal = |signal| processes.iter().for_each(|process| process.signal(signal));
    if !grace.is_zero() {
        signal(Signal::TERM);
        signal(Signal::CONT);
        wait_for_end(processes, grace);
    }
    signal(Signal::KILL);
    anyhow::ensure!(wait_for_end(processes, Duration::from_secs(60)), "a process survived SIGKILL");
    Ok(())
}

/// Gives up waiting after a second, since a thread that is inside the kernel may take any time.
pub(super) fn pause(processes: &[Process]) {
    processes.iter().for_each(|process| process.signal(Signal::STOP));
    let deadline = Instant::now() + Duration::from_secs(1);
    for process in processes {
        while has_runnable_thread(process.pid) && Instant::now() < deadline {
            thread::sleep(Duration::from_micros(200));
        }
    }
}

fn has_runnable_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut stats =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    stats.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['R', 'S'])))
}

fn wait_for_end(processes: &[Process], timeout: Duration) -> bool {
    let deadline = Instant::now() + timeout;
    processes.iter().all(|process| {
        while process.is_running() {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(Duration::from_millis(2));
        }
        true
    })
}

fn stat(pid: u32) -> Option<Stat> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The fields after the program's name, which may itself hold spaces; see proc_pid_stat(5).
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    Some(Stat { started: started.parse().ok()?, has_ended: state == "Z" && threads == "1" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gated_process_runs_its_program_only_if_its_gate_is_opened() {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        for (word, opens) in [("dropped", false), ("opened", true)] {
            let (process, gate) = Process::spawn_gated(gated("echo").arg(word), &log).unwrap();
            if opens {
                gate.open()
            } else {
                drop(gate)
            }
            assert!(wait_for_end(&[process], Duration::from_secs(60)));
        }
        assert_eq!(fs::read_to_string(log).unwrap(), "opened\n");
    }
}
