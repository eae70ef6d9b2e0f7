//! The measurements that the docs report: `waybill measure`. They need Linux.
//!
//! A scenario starts a fresh cluster and its loads (`rig`), reads what they cost (`cost`), and
//! prints a line or a table. The generators are processes of their own, so that their CPU time is
//! counted apart and no one process has to hold every connection.

mod admission;
mod compare;
mod cost;
mod cpu;
mod faults;
mod fleet;
mod large;
mod lossy;
#[cfg(target_os = "linux")]
mod machine;
mod neighbour;
mod returning;
mod rig;
mod rows;
mod storage;
mod streamed;
mod summary;
mod teams;

use anyhow::Result;

use crate::system::Interrupt;

#[derive(clap::Subcommand)]
pub enum Scenario {
    Local(rows::Rows),
    Faults(faults::Faults),
    Lossy(lossy::Lossy),
    Streamed(streamed::Streamed),
    Loaders(admission::Loaders),
    Overload(admission::Overload),
    Room(admission::Room),
    Teams(teams::Teams),
    Compare(compare::Compare),
    Fleet(fleet::Fleet),
    #[cfg(target_os = "linux")]
    Machine(machine::Machine),
    Scaling(cpu::Scaling),
    ReadCpu(cpu::ReadCpu),
    Heal(returning::Heal),
    Rebuild(returning::Rebuild),
    Restart(storage::Restart),
    Checkpoints(storage::Checkpoints),
    Churn(storage::Churn),
    Large(large::Large),
}

impl Scenario {
    pub fn run(self) -> Result<()> {
        // Ctrl-C must not leave a local cluster behind.
        let interrupt = Interrupt::on_signals;
        match self {
            Scenario::Local(it) => it.run(&interrupt()?),
            Scenario::Faults(it) => it.run(&interrupt()?),
            Scenario::Lossy(it) => it.run(&interrupt()?),
            Scenario::Streamed(it) => it.run(&interrupt()?),
            Scenario::Loaders(it) => it.run(&interrupt()?),
            Scenario::Overload(it) => it.run(&interrupt()?),
            Scenario::Room(it) => it.run(&interrupt()?),
            Scenario::Teams(it) => it.run(&interrupt()?),
            Scenario::Compare(it) => it.run(&interrupt()?),
            Scenario::Fleet(it) => it.run(),
            #[cfg(target_os = "linux")]
            Scenario::Machine(it) => it.run(&interrupt()?),
            Scenario::Scaling(it) => it.run(&interrupt()?),
            Scenario::ReadCpu(it) => it.run(&interrupt()?),
            Scenario::Heal(it) => it.run(&interrupt()?),
            Scenario::Rebuild(it) => it.run(&interrupt()?),
            Scenario::Restart(it) => it.run(&interrupt()?),
            Scenario::Checkpoints(it) => it.run(&interrupt()?),
            Scenario::Churn(it) => it.run(&interrupt()?),
            Scenario::Large(it) => it.run(&interrupt()?),
        }
    }
}
