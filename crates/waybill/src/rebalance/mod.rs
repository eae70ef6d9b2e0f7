//! `waybill rebalance`: evens out the shards, or drains some, by moving slots.
//!
//! It keeps no state. Each run waits for the moves that are under way, and then plans from what the
//! shards own, so running it again resumes it.
//!
//! ```text
//! survey      sizes and load, from the nodes' reports
//! admin       the commands that start, cancel and show a move
//! runner      one move after another, with a progress bar
//! cancelling  ends the moves that are under way
//! closing     the last step before a shard is removed
//! adopt       `waybill adopt`, for slots that have no owner
//! ```

pub mod admin;
pub mod adopt;
mod cancelling;
mod closing;
mod runner;
mod survey;

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anstream::println;
use anyhow::{Result, ensure};
use balance::{Move, Plan};
use bytesize::ByteSize;
use cluster::{Config, Database, ShardId, SlotSet};
use monitor::words::{self, bytes, count, counted};
use node::http::{SURVEY_TIMEOUT, survey, survey_slots};
use node::redis_client::Credentials;

use self::admin::{Admin, State};
pub use self::closing::close;
use crate::login::LoginArgs;
use crate::status::ClusterFile;

#[derive(clap::Args)]
#[command(
    after_help = "The shards carry out each move themselves. If this command is stopped, the \
    moves that have begun go on: run it again to do the rest, or with --cancel to end them."
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Move all slots off these shards, so that they can be removed
    #[arg(long, value_name = "SHARD,...", value_delimiter = ',')]
    drain: Vec<ShardId>,
    /// Give this slot a shard to itself. `waybill status` names one that needs it
    #[arg(long, value_name = "SLOT")]
    isolate: Option<u16>,
    /// Only show the plan
    #[arg(long)]
    dry_run: bool,
    /// Cancel the moves that are under way. Those that have ended stay done
    #[arg(long, conflicts_with_all = ["drain", "isolate", "dry_run"])]
    cancel: bool,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    login: LoginArgs,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Pace {
    /// The most that one shard sends or receives in a second, or 0 for no limit
    #[arg(long, value_name = "BYTES", default_value = "32MiB")]
    pace: ByteSize,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (config, credentials) = self.login.locate(&self.cluster)?;
        let mut session = Session::open(&config, &credentials, self.pace)?;
        session.isolated = self.isolate;
        if self.cancel {
            return cancelling::cancel(&config, &mut session.admin);
        } else if self.dry_run {
            return session.preview(&self.drain);
        }
        session.rebalance(&self.drain)?;
        if !self.drain.is_empty() {
            println!("`waybill remove-shards` can now remove {}.", words::shards(&self.drain));
            return Ok(());
        }
        let down = words::shards(&session.down);
        ensure!(session.down.is_empty(), "no answer came from {down}; run this again later");
        Ok(())
    }
}

pub struct Session<'a> {
    config: &'a Config,
    admin: Admin<'a>,
    pace: u64,
    isolated: Option<u16>,
    /// These shards keep their slots, and get no more.
    down: Vec<ShardId>,
}

impl<'a> Session<'a> {
    pub fn open(config: &'a Config, credentials: &'a Credentials, pace: Pace) -> Result<Self> {
        node::raise_file_limit();
        let answers = survey(config, &Vec::from_iter(config.node_ids()), SURVEY_TIMEOUT)?;
        let mut admin = Admin::new(config, credentials, survey::serving_nodes(config, &answers)?);
        let mut down = Vec::new();
        for shard in survey::idle_shards(config, &answers) {
            down.extend(admin.status_if_up(shard)?.is_none().then_some(shard));
        }
        Ok(Session { config, admin, pace: pace.pace.0, isolated: None, down })
    }

    fn shards_that_are_up(&self) -> Vec<ShardId> {
        self.config.shard_ids().filter(|it| !self.down.contains(it)).collect()
    }

    fn run(&mut self, moves: Vec<Move>) -> Result<()> {
        runner::run(self.config, &mut self.admin, moves, self.pace, &self.down)
    }

    /// Returns once the shards are balanced, and those in `draining` hold nothing.
    pub fn rebalance(&mut self, draining: &[ShardId]) -> Result<()> {
        let mut resumed = self.under_way()?;
        resumed.retain(|(_, state)| *state != State::Cancelling);
        let resumed = Vec::from_iter(resumed.into_iter().map(|(it, _)| it));
        resumed.iter().for_each(|it| println!("Resuming the move of {}.", describe(it)));
        self.run(resumed)?;
        self.await_idle()?;
        let plan = self.plan(draining)?;
        self.run(plan.moves)?;
        for &shard in draining {
            let status = self.admin.status(shard)?;
            let is_drained = status.owns.is_empty() && status.state.has_ended();
            ensure!(is_drained, "someone else has moved slots to shard {shard}; run this again");
        }
        match &self.down[..] {
            [] => println!("The cluster is balanced."),
            down => println!("The shards are balanced, but for {}.", words::shards(down)),
        }
        Ok(())
    }

    /// Shows the plan, or says why there is none, and changes nothing.
    pub fn preview(&mut self, draining: &[ShardId]) -> Result<()> {
        let under_way = self.under_way()?;
        under_way.iter().for_each(|(it, _)| println!("Under way: {}.", describe(it)));
        if under_way.is_empty() { self.plan(draining).map(drop) } else { Ok(()) }
    }

    fn under_way(&mut self) -> Result<Vec<(Move, State)>> {
        let mut moves = Vec::new();
        for shard in self.shards_that_are_up() {
            let status = self.admin.status(shard)?;
            moves.extend((!status.state.has_ended()).then_some((status.last, status.state)));
        }
        Ok(moves)
    }

    fn await_idle(&mut self) -> Result<()> {
        while !self.under_way()?.is_empty() {
            thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// Makes a plan, and shows it. No move may be under way.
    fn plan(&mut self, draining: &[ShardId]) -> Result<Plan> {
        let config = self.config;
        for &shard in draining {
            ensure!(config.has_shard(shard), "the cluster file has no shard {shard}");
            ensure!(!self.down.contains(&shard), "shard {shard} is down; see `waybill status`");
        }
        if !self.down.is_empty() {
            let down = words::shards(&self.down);
            println!("No answer comes from {down}, so no slots move there or from there.");
        }
        let mut owned = BTreeMap::new();
        for shard in self.shards_that_are_up() {
            let status = self.admin.status(shard)?;
            ensure!(
                status.set_aside.is_empty(),
                "shard {shard} keeps the keys of slots that it has lost; see `waybill status`"
            );
            owned.extend((!status.is_closed).then_some((shard, status.owns)));
        }
        let unowned = owned.values().fold(SlotSet::all(), |rest, owns| rest.difference(owns));
        ensure!(
            unowned.is_empty() || !self.down.is_empty(),
            "no shard in the cluster file owns slots {unowned} just now"
        );
        let answers = survey_slots(config, &Vec::from_iter(config.node_ids()))?;
        let shards = survey::shards(config, &answers, owned, draining)?;
        let replicas = |shard| config.full_hosts(shard).len();
        let (plan, left_out) = balance::plan_keeping_copies(&shards, self.isolated, replicas)?;
        if !left_out.is_empty() {
            let left_out = words::shards(&left_out);
            println!("No slots move to {left_out}, where their keys would have fewer copies.");
        }
        if let Some(it) = plan.moves.iter().find(|it| replicas(it.to) < replicas(it.from)) {
            let (before, after) = (replicas(it.from), replicas(it.to));
            println!(
                "The drained keys go from {before} copies to {after}, since no shard that stays has more."
            );
        }
        show(&shards, &plan);
        Ok(plan)
    }
}

fn show(shards: &[balance::Shard], plan: &Plan) {
    for (slots, shard) in &plan.alone {
        println!("Shard {shard} is set aside for {}.", name(slots));
    }
    if plan.moves.is_empty() {
        return println!("Nothing needs to move.");
    }
    let total = bytes(plan.moves.iter().map(|it| it.bytes).sum());
    println!("The plan has {}, of {total} in all:", counted(plan.moves.len(), "move"));
    plan.moves.iter().for_each(|it| println!("  {}", describe(it)));
    println!("\nshard {:>24} {:>20}", "data, before and after", "load of a replica/s");
    for shard in shards {
        let (mut size, mut load) = (shard.used_bytes, shard.load);
        for it in &plan.moves {
            if it.to == shard.id {
                (size, load) = (size + it.bytes, load + it.load);
            } else if it.from == shard.id {
                (size, load) = (size.saturating_sub(it.bytes), (load - it.load).max(0.0));
            }
        }
        let sizes = format!("{} -> {}", bytes(shard.used_bytes), bytes(size));
        let loads = format!("{} -> {}", count(shard.load), count(load));
        println!("{:<5} {sizes:>24} {loads:>20}", shard.id);
    }
    println!();
}

fn describe(it: &Move) -> String {
    format!("{} ({}) from shard {} to {}", name(&it.slots), bytes(it.bytes), it.from, it.to)
}

/// "2048 slots and databases 1, 5".
fn name(slots: &SlotSet) -> String {
    let plain = slots.intersection(&Database::ZERO.slots().into());
    let databases = Database::all().skip(1).filter(|it| slots.contains(it.slots().start));
    let databases = Vec::from_iter(databases.map(|it| it.to_string()));
    let parts = [
        match plain.len() {
            0 => None,
            1 => Some(format!("slot {plain}")),
            many => Some(format!("{many} slots")),
        },
        match &databases[..] {
            [] => None,
            [only] => Some(format!("database {only}")),
            many => Some(format!("databases {}", many.join(", "))),
        },
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" and ")
}
