//! `waybill unclaimed`: lists the jobs whose pops may not have reached a worker, and requeues or drops them.

mod entries;
mod settle;

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::ArgGroup;
use client::Client;
use cluster::Database;
use node::redis_client;

pub use self::entries::{Entry, entries};
use self::entries::{Ledgers, List, select};
use self::settle::{Outcome, Verb};
use crate::history::shards::Shards;
use crate::login::{LoginArgs, nodes_to_try};
use crate::status::ClusterFile;

#[derive(clap::Args)]
#[command(
    after_help = "A job that is in doubt may have run, so --requeue and --drop need --state or --id. Any role may list.\n\
    For example: waybill unclaimed jobs --requeue --state in-doubt --through eu-0 --dry-run",
    group = ArgGroup::new("verb").requires("choice"),
    group = ArgGroup::new("choice").multiple(true)
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Only the jobs of this list. With no list and no other condition, the lists that have any but unseen ones
    /// are named
    list: Option<OsString>,
    /// Only this database [default: 0 for a list, and otherwise all]
    #[arg(long, value_name = "N", value_parser = crate::history::database)]
    db: Option<Database>,
    /// Only the jobs in this state. May be repeated
    #[arg(long, group = "choice", value_parser = ["undelivered", "in-doubt", "repeated", "unseen"])]
    state: Vec<String>,
    /// Only the job of the list that has this id. May be repeated
    #[arg(long, group = "choice", requires = "list")]
    id: Vec<i64>,
    /// Only the jobs that were popped through this node. May be repeated
    #[arg(long, value_name = "NODE")]
    through: Vec<String>,
    /// Only those that were popped at least this long ago, such as 10m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    older_than: Option<Duration>,
    /// Put them back where they were popped from, in their old order
    #[arg(long, group = "verb")]
    requeue: bool,
    /// Forget them. The history still has them
    #[arg(long, group = "verb")]
    drop: bool,
    /// Show what would be requeued or dropped, and change nothing
    #[arg(long, requires = "verb")]
    dry_run: bool,
    /// Print a line of JSON for each list or job
    #[arg(long)]
    json: bool,
    /// The node to ask [default: the first that can answer]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    #[command(flatten)]
    login: LoginArgs,
}

/// A node that can read the ledgers, and the lists that are asked about.
struct Opening {
    client: Client,
    ledgers: Ledgers,
    lists: Vec<(List, i64)>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Opening { mut client, ledgers, lists } = self.connect()?;
        if self.list.is_none() && !self.has_condition() {
            self.print_lists(&lists, ledgers.down.is_empty());
        } else {
            self.handle_all(&mut client, &lists)?;
        }
        ledgers.ensure_all_named(&mut client, &lists)?;
        let down = monitor::words::shards(&ledgers.down);
        ensure!(ledgers.down.is_empty(), "no answer came from {down}, whose jobs are left out");
        Ok(())
    }

    fn handle_all(&self, client: &mut Client, lists: &[(List, i64)]) -> Result<()> {
        let mut outcomes = Vec::new();
        for (list, _) in lists {
            outcomes.extend(self.handle(client, list)?);
        }
        if !self.json {
            self.print_summary(&outcomes);
        }
        let failed = outcomes.iter().filter(|it| matches!(it, Outcome::Failed(_))).count();
        ensure!(failed == 0, "{failed} could not be settled; it is safe to run this again");
        Ok(())
    }

    fn connect(&self) -> Result<Opening> {
        let config = node::news::locate(&self.cluster.path())?;
        let (credentials, mut problems) = (self.login.credentials(), Vec::new());
        for node in nodes_to_try(&config, self.node.as_deref())? {
            let asked =
                redis_client::connect(&config, node, &credentials).and_then(|mut client| {
                    let mut ledgers = Ledgers::new(config.shard_ids());
                    let mut lists = self.find_lists(&mut client, &mut ledgers)?;
                    if self.list.is_none() {
                        let shards = Shards::through(node, &config, self.login.credentials());
                        lists = ledgers.complete(&shards, self.db, lists);
                    }
                    Ok(Opening { client, ledgers, lists })
                });
            match asked {
                Err(problem) => problems.push(format!("{}: {problem:#}", config.holder_name(node))),
                asked => return asked,
            }
        }
        bail!("no node could list the unclaimed jobs\n  {}", problems.join("\n  "))
    }

    fn find_lists(&self, client: &mut Client, ledgers: &mut Ledgers) -> Result<Vec<(List, i64)>> {
        let Some(key) = &self.list else { return ledgers.lists(client, self.db) };
        let list = List {
            database: self.db.unwrap_or_default(),
            key: Bytes::copy_from_slice(key.as_bytes()),
        };
        select(client, list.database)?;
        client.call_ok(&[b"WB.UNCLAIMED", &list.key[..], b"0"])?;
        Ok(vec![(list, 0)])
    }

    fn verb(&self) -> Option<Verb> {
        self.requeue.then_some(Verb::Requeue).or(self.drop.then_some(Verb::Drop))
    }

    fn has_condition(&self) -> bool {
        self.state.len() + self.id.len() + self.through.len() > 0 || self.older_than.is_some()
    }

    fn is_chosen(&self, entry: &Entry) -> bool {
        let is_among =
            |names: &[String], name: &Bytes| names.is_empty() || names.iter().any(|it| it == name);
        is_among(&self.state, &entry.state)
            && is_among(&self.through, &entry.node)
            && (self.id.is_empty() || self.id.contains(&entry.id))
            && self
                .older_than
                .is_none_or(|least| entry.popped().elapsed().is_ok_and(|age| age >= least))
    }

    /// Settles and prints the chosen jobs of one list.
    fn handle(&self, client: &mut Client, list: &List) -> Result<Vec<Outcome>> {
        select(client, list.database)?;
        let mut chosen = entries(client, &list.key)?;
        chosen.retain(|it| self.is_chosen(it));
        let outcomes = match self.verb().filter(|_| !self.dry_run) {
            Some(verb) => settle::settle(client, &list.key, &chosen, verb)
                .context("not all were settled; it is safe to run this again")?,
            None => vec![Outcome::Listed; chosen.len()],
        };
        let mut lines = Vec::new();
        if !self.json && !chosen.is_empty() {
            lines.extend(self.list.is_none().then(|| list.describe()));
            lines.push(Entry::heading());
        }
        for (entry, outcome) in chosen.iter().zip(&outcomes) {
            lines.push(match self.json {
                true => outcome.add_to(entry.json(list)).to_string(),
                false => entry.describe() + &outcome.remark(),
            });
        }
        lines.chunks(1000).for_each(|some| println!("{}", some.join("\n")));
        Ok(outcomes)
    }

    fn print_lists(&self, lists: &[(List, i64)], is_whole: bool) {
        match lists {
            _ if self.json => {}
            [] if !is_whole => {}
            [] => println!("No job is unclaimed."),
            _ => println!("{:>8}  list", "jobs"),
        }
        for (list, jobs) in lists {
            let mut object = list.json();
            object["jobs"] = (*jobs).into();
            if self.json {
                println!("{object}")
            } else {
                println!("{jobs:>8}  {}", list.describe())
            }
        }
    }

    fn print_summary(&self, outcomes: &[Outcome]) {
        let settled = outcomes.iter().filter(|it| matches!(it, Outcome::Settled(_))).count();
        match self.verb() {
            _ if outcomes.is_empty() && self.has_condition() => {
                println!("No such job is unclaimed.")
            }
            _ if outcomes.is_empty() => println!("No job is unclaimed."),
            Some(verb) if self.dry_run => {
                println!("Would be {}: {}. Nothing was changed.", verb.done(), outcomes.len())
            }
            Some(verb) => println!("Jobs {}: {settled}.", verb.done()),
            None => {}
        }
    }
}
