//! This crate's tests are one program, so that they are linked once and run side by side.

mod bad_input;
mod bandwidth;
mod bench;
mod cache;
mod check;
mod cluster_address;
mod command_line;
mod common;
mod compaction;
mod compatibility;
mod crossings;
mod databases;
mod demo;
mod deploying;
mod disks;
mod events;
mod follow_ups;
mod functions;
mod gateway_nodes;
mod gateways;
#[path = "../../keyspace/tests/support/generate.rs"]
mod generate;
mod guarantees;
mod heal;
mod history;
mod last_word;
mod later_release;
mod leases;
mod leaving_workers;
mod local;
mod main_job;
mod migrating;
mod moves;
mod nearest;
mod packets;
mod pubsub;
mod queues;
mod reads;
#[path = "../../keyspace/tests/support/redis.rs"]
mod redis;
mod resizing;
mod returns;
mod scripts;
mod seats;
mod seeing;
mod serve;
mod sick_nodes;
mod sockets;
mod stale_reads;
mod straggler;
mod streams;
mod teams;

#[allow(clippy::single_component_path_imports, reason = "`generate` looks for it here")]
use keyspace;
