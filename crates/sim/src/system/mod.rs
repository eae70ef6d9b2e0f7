//! A whole cluster under a virtual clock: gateways, replicas, their disks, and Redis clients.
//!
//! A [`World`] runs the nodes and the network between them, and writes all that clients send and
//! get into a [`History`]. The [`judge`] holds that against the promises. Worlds are driven by
//! the [`adversary`], which draws a [`workload`] and faults from a seed, by the [`operator`], who
//! founds a shard anew, and by the scripts in `tests/cluster`. The adversary has
//! operators of its own, in `rebalancer`, `resizer`, `restorer` and `upgrader`.
//!
//! Only sockets, threads and disks are modelled, in `node`, `sockets` and `storage`. Everything
//! that decides, from the `host` crate down, is the code that ships.

pub mod adversary;
pub mod archiving;
mod backlog_faults;
mod clients;
mod clock_faults;
mod cluster_file;
pub mod command;
mod commit_rules;
pub mod counts;
mod directory;
pub mod drill;
pub mod features;
pub mod finite;
pub mod fleet;
pub mod history;
pub mod jobs;
pub mod judge;
pub mod load;
pub mod maps;
mod network;
mod node;
pub mod operator;
mod packet_faults;
mod packets;
pub mod plan;
mod pressure;
mod readings;
mod rebalancer;
mod resizer;
pub mod restorer;
mod rollback;
pub mod scale;
mod seats;
mod sockets;
mod storage;
pub mod teams;
pub mod tearing;
mod timekeeping;
pub mod troubles;
mod upgrader;
mod wind_down;
pub mod workload;
mod world;

pub use features::{Feature, Features};
pub use finite::Capacity;
pub use history::History;
pub use node::{Crash, Side};
pub use plan::Plan;
pub use rollback::{Disks, Saved};
pub use world::World;

use crate::Violation;

pub type Verdict<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named promise unless the condition holds.
macro_rules! promise {
    ($name:literal, $holds:expr, $($detail:tt)*) => {
        if !$holds {
            return Err($crate::Violation { promise: $name, detail: format!($($detail)*) });
        }
    };
}
use promise;
