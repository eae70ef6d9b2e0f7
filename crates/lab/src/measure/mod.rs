//! The measurements that the docs report: `waybill measure`. They need Linux.
//!
//! A scenario starts a fresh cluster and its loads (`rig`), reads what they cost (`cost`), and
//! prints a line or a table. The generators are processes of their own, so that their CPU time is
//! counted apart and no one process has to hold every connection.

mod cost;
mod lossy;
mod rig;
mod rows;
mod summary;

use anyhow::Result;

use crate::system::Interrupt;

#[derive(clap::Subcommand)]
pub enum Scenario {
    Local(rows::Rows),
    Lossy(lossy::Lossy),
}

impl Scenario {
    pub fn run(self) -> Result<()> {
        let interrupt = &Interrupt::on_signals()?;
        match self {
            Scenario::Local(it) => it.run(interrupt),
            Scenario::Lossy(it) => it.run(interrupt),
        }
    }
}
