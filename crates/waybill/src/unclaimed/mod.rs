//! `waybill unclaimed`: lists the jobs whose pops may not have reached a worker, and requeues or drops them.

mod entries;
mod settle;

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ArgGroup;
use client::Client;
use cluster::Database;

pub use self::entries::{Entry, List, entries};
use self::entries::{Listing, select};
pub use self::settle::{NEWER_VALUE, Place, are_taken};
use self::settle::{Outcome, Verb};
use crate::history::shards::Shards;
use crate::login::LoginArgs;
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

impl Args {
    /// It does what it can in the shards that answer, and then fails if anything was left out.
    pub fn run(self) -> Result<()> {
        let (shards, Listing { lists, mut problems }) = self.find_lists()?;
        if self.list.is_none() && !self.has_condition() {
            self.print_lists(&lists, problems.is_empty());
        } else {
            self.handle_all(&shards, &lists, &mut problems);
        }
        ensure!(
            problems.is_empty(),
            "jobs may have been left out; it is safe to run this again\n  {}",
            problems.join("\n  ")
        );
        Ok(())
    }

    /// A node that can read the ledgers, and the lists that are asked about.
    fn find_lists(&self) -> Result<(Shards, Listing)> {
        let Some(key) = &self.list else {
            let shards = Shards::connect(&self.cluster, &self.login, self.node.as_deref())?;
            let listing = entries::lists(&shards, self.db);
            return Ok((shards, listing));
        };
        let key = Bytes::copy_from_slice(key.as_bytes());
        let list = List { database: self.db.unwrap_or_default(), key };
        let shards = Shards::choose(&self.cluster, &self.login, self.node.as_deref(), |shards| {
            let mut client = shards.client()?;
            select(&mut client, list.database)?;
            client.call_ok(&[b"WB.UNCLAIMED", &list.key[..], b"0"]).map(|_| 0)
        })?;
        Ok((shards, Listing { lists: vec![(list, 0)], problems: Vec::new() }))
    }

    fn handle_all(&self, shards: &Shards, lists: &[(List, u64)], problems: &mut Vec<String>) {
        let (mut outcomes, mut idle) = (Vec::new(), None);
        for (list, _) in lists {
            // A connection on which something has failed may yet get replies, so it is not used again.
            let mut client = match idle.take().map_or_else(|| shards.client(), Ok) {
                Ok(client) => client,
                Err(why) => {
                    problems.push(format!("{} and the lists after it: {why:#}", list.describe()));
                    break;
                }
            };
            match self.handle(&mut client, list) {
                Ok(more) => {
                    outcomes.extend(more);
                    idle = Some(client);
                }
                Err(why) => problems.push(format!("{}: {why:#}", list.describe())),
            }
        }
        if !self.json && (problems.is_empty() || !outcomes.is_empty()) {
            self.print_summary(&outcomes);
        }
        if let failed @ 1.. = outcomes.iter().filter_map(Outcome::failure).count() {
            problems.push(format!("{failed} could not be settled, and stay in the ledger"));
        }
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
            Some(verb) => settle::settle(client, &list.key, &chosen, verb)?,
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

    fn print_lists(&self, lists: &[(List, u64)], is_whole: bool) {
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
