//! The `waybill` command line. Each subcommand has a module, which parses and prints; the work is
//! done in the crates below.

mod bench;
mod demo;
mod local;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// See workers in four regions share one queue, and survive the loss of a region
    Demo(demo::Command),
    /// Run a four-region cluster on this machine, and break it on purpose
    #[command(subcommand)]
    Local(local::Command),
    /// Put load on any Redis-protocol server, and check every answer
    Bench(Box<bench::Command>),
}

fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo(command) => return command.run(),
        Command::Bench(command) => return command.run(),
        Command::Local(command) => command.run()?,
    }
    Ok(ExitCode::SUCCESS)
}
