//! The faults that a local cluster can suffer: `waybill local fault`.

use std::fmt;
use std::net::TcpStream;
use std::str::FromStr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand, ValueEnum};
use rustix::process::Signal;

use super::network::{Faults, Impairment};
use super::process::{self, Process};
use super::shim::{Disk, Knob, Shim};
use super::state::State;
use super::{Cluster, GRACE};
use crate::system::raise_file_limit;

/// How long `start` waits to see a node listen. A node with much to load may take longer.
const LISTEN_WAIT: Duration = Duration::from_secs(3);

const SLOW_SYNC: Duration = Duration::from_millis(200);

#[derive(Subcommand, Clone, Debug, PartialEq)]
pub enum Fault {
    /// Send SIGKILL to a node, a region or `all`
    Kill { target: String },
    /// Send SIGTERM, and wait for the nodes to leave
    Stop { target: String },
    /// Start nodes that are not running
    Start { target: String },
    /// Send SIGSTOP
    Pause { target: String },
    /// Send SIGCONT
    Resume { target: String },
    /// Empty the disks of killed nodes
    Wipe { target: String },
    /// Silently cut a region off from all others, or from one; cuts add up
    Cut {
        region: String,
        other: Option<String>,
        /// Stop only what REGION sends
        #[arg(long)]
        one_way: bool,
    },
    /// Make a region's links, one link or `all` slow or lossy
    Slow {
        region: String,
        other: Option<String>,
        #[command(flatten)]
        how: Impairment,
    },
    /// Silently cut nodes off from other regions, but not from their own. Needs `up --deep-faults`
    Strand { target: String },
    /// Break the disks of nodes, or make them `sound` again. Needs `up --deep-faults`
    Disk { target: String, how: Disk },
    /// End all cuts and slowness of links
    Heal,
}

impl FromStr for Fault {
    type Err = clap::Error;

    /// Reads a fault as it is written on the command line, such as `cut eu ap`.
    fn from_str(text: &str) -> Result<Fault, clap::Error> {
        #[derive(Parser)]
        #[command(name = "fault", no_binary_name = true)]
        struct Words {
            #[command(subcommand)]
            fault: Fault,
        }
        Ok(Words::try_parse_from(text.split_whitespace())?.fault)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let link = |region: &str, other: &Option<String>| match other {
            Some(other) => format!("{region} {other}"),
            None => region.to_owned(),
        };
        match self {
            Fault::Kill { target } => write!(f, "kill {target}"),
            Fault::Stop { target } => write!(f, "stop {target}"),
            Fault::Start { target } => write!(f, "start {target}"),
            Fault::Pause { target } => write!(f, "pause {target}"),
            Fault::Resume { target } => write!(f, "resume {target}"),
            Fault::Wipe { target } => write!(f, "wipe {target}"),
            Fault::Cut { region, other, one_way } => {
                write!(f, "cut {}{}", link(region, other), if *one_way { " --one-way" } else { "" })
            }
            Fault::Slow { region, other, .. } => write!(f, "slow {}", link(region, other)),
            Fault::Strand { target } => write!(f, "strand {target}"),
            Fault::Disk { target, how } => {
                let how = how.to_possible_value().expect("none is hidden");
                write!(f, "disk {target} {}", how.get_name())
            }
            Fault::Heal => write!(f, "heal"),
        }
    }
}

impl Cluster {
    /// Returns once the fault is in force.
    pub fn inject(&self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Kill { target } => self.kill(target),
            Fault::Stop { target } => self.stop(target),
            Fault::Start { target } => self.start(target),
            Fault::Pause { target } => self.pause(target),
            Fault::Resume { target } => self.resume(target),
            Fault::Wipe { target } => self.wipe(target),
            Fault::Cut { region, other, one_way: false } => self.cut(region, other.as_deref()),
            Fault::Cut { region, other, .. } => self.cut_one_way(region, other.as_deref()),
            Fault::Slow { region, other, how } => self.slow(region, other.as_deref(), *how),
            Fault::Strand { target } => self.change_network(|faults| self.strand(faults, target)),
            Fault::Disk { target, how } => self.break_disks(target, *how),
            Fault::Heal => self.heal(),
        }
    }

    pub fn kill(&self, target: &str) -> Result<()> {
        self.change(|state| process::end(&self.running(state, target)?, Duration::ZERO))
    }

    /// A node may wait for an outage to end before it leaves, so the folder is not locked meanwhile.
    pub fn stop(&self, target: &str) -> Result<()> {
        process::end(&self.change(|state| self.running(state, target))?, GRACE)?;
        self.refresh().map(drop)
    }

    /// Returns once every thread has stopped, which on a busy machine is well after the signal.
    pub fn pause(&self, target: &str) -> Result<()> {
        self.change(|state| {
            process::pause(&self.running(state, target)?);
            Ok(())
        })
    }

    pub fn resume(&self, target: &str) -> Result<()> {
        self.signal(target, Signal::CONT)
    }

    /// Starts the target's nodes that are not running. [`Self::wait_ready`] waits for them to serve.
    pub fn start(&self, target: &str) -> Result<()> {
        raise_file_limit();
        let nodes = self.select(target)?;
        let state = self.change(|state| {
            ensure!(!state.helpers.is_empty(), "the cluster is down; use `waybill local up`");
            self.start_nodes(state, &nodes)?;
            Ok(state.clone())
        })?;
        let deadline = Instant::now() + LISTEN_WAIT;
        for node in nodes {
            let addr = state.layout.client_addr(node);
            while TcpStream::connect_timeout(&addr, LISTEN_WAIT).is_err()
                && !self.waits_as_spare(node)
                && Instant::now() < deadline
            {
                ensure!(
                    state.running(node).is_some(),
                    self.describe_exit(&state.layout.name(node))
                );
                thread::sleep(Duration::from_millis(5));
            }
        }
        Ok(())
    }

    pub fn wipe(&self, target: &str) -> Result<()> {
        self.change(|state| {
            ensure!(self.running(state, target)?.is_empty(), "{target} is running; kill it first");
            self.select(target)?
                .into_iter()
                .try_for_each(|node| self.empty_disk(&state.layout.name(node)))
        })
    }

    /// Cuts `region` off from `other`, or from all others.
    pub fn cut(&self, region: &str, other: Option<&str>) -> Result<()> {
        self.change_network(|faults| faults.cut(region, other, false))
    }

    /// Stops what `region` sends to `other`, or to all others. It still hears them.
    pub fn cut_one_way(&self, region: &str, other: Option<&str>) -> Result<()> {
        self.change_network(|faults| faults.cut(region, other, true))
    }

    pub fn slow(&self, region: &str, other: Option<&str>, how: Impairment) -> Result<()> {
        self.change_network(|faults| faults.impair(region, other, how))
    }

    pub fn heal(&self) -> Result<()> {
        self.heal_except(&[])
    }

    /// Leaves exactly these cuts and slow links in force, with no healthy moment in between.
    pub fn heal_except(&self, remaining: &[Fault]) -> Result<()> {
        self.change_network(|faults| {
            *faults = Faults::default();
            remaining.iter().try_for_each(|fault| match fault {
                Fault::Cut { region, other, one_way } => {
                    faults.cut(region, other.as_deref(), *one_way)
                }
                Fault::Slow { region, other, how } => faults.impair(region, other.as_deref(), *how),
                Fault::Strand { target } => self.strand(faults, target),
                _ => anyhow::bail!("\"{fault}\" is not a fault of the network"),
            })
        })
    }

    pub fn break_disks(&self, target: &str, how: Disk) -> Result<()> {
        let state = State::require(&self.dir)?;
        let shim = shim_of(&state)?;
        self.select(target)?.into_iter().map(|node| state.layout.name(node)).try_for_each(|node| {
            shim.set(&node, Knob::SyncDelayMicros, SLOW_SYNC.as_micros() as i64)?;
            shim.set(&node, Knob::Disk, how as i64)
        })
    }

    fn strand(&self, faults: &mut Faults, target: &str) -> Result<()> {
        let state = State::require(&self.dir)?;
        shim_of(&state)?;
        ensure!(!state.layout.wan.packets, "with --packets, only whole regions can be cut off");
        let ports = self.select(target)?.into_iter().map(|it| state.layout.peer_addr(it).port());
        faults.stranded.extend(ports);
        Ok(())
    }

    fn change_network(&self, change: impl FnOnce(&mut Faults) -> Result<()>) -> Result<()> {
        self.change(|state| {
            change(&mut state.faults)?;
            state.layout.links().try_for_each(|link| state.send_conditions(link))
        })
    }

    fn signal(&self, target: &str, signal: Signal) -> Result<()> {
        self.change(|state| {
            self.running(state, target)?.iter().for_each(|process| process.signal(signal));
            Ok(())
        })
    }

    fn running(&self, state: &State, target: &str) -> Result<Vec<Process>> {
        Ok(self.select(target)?.into_iter().filter_map(|node| state.running(node)).collect())
    }
}

fn shim_of(state: &State) -> Result<Shim> {
    Shim::of(&state.program)
        .context("this fault needs a cluster from `waybill local up --deep-faults`")
}
