//! Waybill seen from outside, as a client or an operator sees it.
//!
//! - [`local`] runs a four-region cluster on one machine and injects faults into it.
//! - [`proxy`] is the wide-area network between those regions.
//! - [`bench`](mod@bench) puts load on any Redis-protocol server, and checks every answer.
//! - [`measure`] joins them into the scenarios that the docs report.
//!
//! Nodes are child processes, reached only through their sockets.

pub mod bench;
pub mod local;
pub mod measure;
mod nodes;
pub mod proxy;
pub mod system;

pub use client::{Authority, Client, Login};
pub use nodes::{Node, read_nodes};
