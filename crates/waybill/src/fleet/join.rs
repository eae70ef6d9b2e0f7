//! `waybill invite` and `waybill join`.

use std::path::PathBuf;
use std::{env, process};

use anstream::{eprintln, println};
use anyhow::{Context, Result};
use node::init::{Invitation, Token, joined_in};

use crate::login::LoginArgs;
use crate::node::LogArgs;
use crate::status::ClusterFile;

const TOKEN_VARIABLE: &str = "WAYBILL_TOKEN";

#[derive(clap::Args)]
#[command(
    after_help = "Run it where ca.key is. The token holds the new node's private key, so guard it as one, and use it \
    on one machine only. If it leaks, add the node's name to `security.banned`."
)]
pub struct Invite {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The new machine's region
    #[arg(long)]
    region: String,
    /// Its address, as the other nodes and the clients reach it
    #[arg(long)]
    host: String,
    /// The client port. The next three are for other nodes, for HTTP and for cluster clients
    #[arg(long, default_value_t = 6379)]
    port: u16,
    /// By default REGION-spare-NUMBER
    #[arg(long)]
    name: Option<String>,
    // Scripts give every subcommand the same login.
    #[command(flatten)]
    _login: LoginArgs,
}

#[derive(clap::Args)]
#[command(
    after_help = "It runs until it is stopped. To start the node again, leave out the token."
)]
pub struct Join {
    /// The folder for the node's cluster file, certificates and data
    #[arg(long)]
    dir: PathBuf,
    /// What `waybill invite` has printed
    #[arg(long, env = TOKEN_VARIABLE, hide_env_values = true)]
    token: Option<String>,
    /// Only fill the folder, for a service that will run the node
    #[arg(long)]
    no_start: bool,
    #[command(flatten)]
    log: LogArgs,
}

impl Invite {
    pub fn run(self) -> Result<()> {
        let Invite { cluster, region, host, port, name, .. } = self;
        let warn = |why| {
            eprintln!(
                "warning: {why:#}, so this file finds the cluster only while a machine that it lists runs."
            )
        };
        let token = Invitation { name, region, host, port }.issue(&cluster.path(), warn)?;
        println!("{}", token.reveal());
        Ok(())
    }
}

impl Join {
    pub fn run(self) -> Result<()> {
        let process = (!self.no_start).then(node::Sequel::prepare).transpose()?;
        if let Some(token) = &self.token {
            Token::parse(token)?.redeem(&self.dir)?;
        }
        let (path, name) = joined_in(&self.dir)?;
        let Some((sequel, _inheritance)) = process else {
            println!(
                "Start the spare with `waybill node --config {} --name {name}`.",
                std::path::absolute(&path)?.display()
            );
            return Ok(());
        };
        // The token must not stay in the list of processes.
        let mut node = process::Command::new(env::args_os().next().unwrap_or_default());
        node.args(["node", "--config"]).arg(path).args(["--name", &name]).args(self.log.words());
        node.env_remove(TOKEN_VARIABLE);
        sequel.run(node).context("cannot run the node")
    }
}
