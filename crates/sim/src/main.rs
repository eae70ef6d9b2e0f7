//! The simulators' command line. It is a program of its own so that nothing here, and above all no
//! way to break the protocol, is linked into a node.

use std::process::ExitCode;

use clap::Parser;
use waybill_sim::{link, ordering, system};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs with large values free many huge buffers. By default each would go straight back to the system.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc looks for its options under this name")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &u8 = &b"oversize_threshold:0\0"[0];

/// Waybill's deterministic simulators
#[derive(Parser)]
enum Command {
    Cluster(system::command::Faults),
    Foundings(system::command::Foundings),
    Overload(system::drill::command::Overload),
    Scale(system::scale::Scale),
    Fleet(system::fleet::Fleet),
    Jobs(system::jobs::Jobs),
    Order(ordering::command::Faults),
    Latency(ordering::command::Latency),
    Link(link::command::Measure),
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Cluster(command) => command.run(),
        Command::Foundings(command) => command.run(),
        Command::Overload(command) => command.run(),
        Command::Scale(command) => command.run(),
        Command::Fleet(command) => command.run(),
        Command::Jobs(command) => command.run(),
        Command::Order(command) => command.run(),
        Command::Latency(command) => command.run(),
        Command::Link(command) => command.run(),
    }
}
