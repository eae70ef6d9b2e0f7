//! The subcommands that found, save and salvage data: `form`, `backup`, `restore`, `undo-restore`,
//! `recover`, `trust-disk` and `take-over`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anstream::println;
use anyhow::{Result, ensure};
use cluster::{Config, ShardId, SlotSet};
use node::backup;
use node::news::locate_for;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a node's empty folder a founding member of a new cluster
    Form(Node),
    /// Save a running cluster, with all shards at one point in the order of writes
    ///
    /// Run it on a node's machine: it uses that node's certificate and its nearest replicas.
    Backup {
        #[command(flatten)]
        node: Node,
        /// A new folder for the backup
        #[arg(long, value_name = "FOLDER")]
        to: PathBuf,
    },
    /// Decide once how the whole cluster is restored, for `restore --plan` on every host
    ///
    /// The plan has an id, the date, the cluster file and the holders of the seats. Without --at it takes
    /// the archive's latest date. This changes no node and no store.
    PlanRestore(crate::restore::PlanArgs),
    /// Fill a stopped node's folder from a backup or an archive, in place of `form`; run it for every node
    ///
    /// The cluster may have any number of shards. The slots are divided evenly among them.
    Restore(crate::restore::Args),
    /// Put back the data that `restore --replace` set aside on a stopped node; run it for every node
    ///
    /// What was written since the restore is set aside in its turn. Nothing is deleted.
    UndoRestore {
        #[command(flatten)]
        node: Node,
        /// The id that `restore` printed on this node; without it, the node next waits for all its peers
        #[arg(long, conflicts_with = "to")]
        id: Option<String>,
        /// The shards whose restore is meant, of which the node undoes its own; with several shards, give this or --id
        #[arg(long, value_name = "N[,N...]", value_delimiter = ',')]
        shard: Vec<ShardId>,
        /// Put back this one of the node's folders, such as shard-0.replaced-1
        #[arg(long, value_name = "NAME", conflicts_with = "shard")]
        to: Option<String>,
    },
    /// Save what a stopped survivor holds of a shard that has lost its majority for good
    ///
    /// This changes nothing. It says what may be lost, and how to go on with `restore`.
    Recover {
        #[command(flatten)]
        node: Node,
        #[arg(long)]
        shard: ShardId,
        /// A new folder for the shard's state
        #[arg(long, value_name = "FOLDER")]
        to: PathBuf,
    },
    /// Let a stopped node start with a bare majority, on your word that its disk is not an old copy
    ///
    /// A node cannot tell whether its disk has lost writes, so with three or five regions it starts
    /// only while one more replica than a majority is up. Without --accept-risk this only explains the
    /// risk.
    TrustDisk {
        #[command(flatten)]
        node: Node,
        /// Only this one of the node's shards
        #[arg(long)]
        shard: Option<ShardId>,
        /// If all of a shard's replicas have restarted, let it serve without hearing from these shards
        #[arg(long, value_name = "N[,N...]", value_delimiter = ',')]
        without_shard: Vec<ShardId>,
        /// If the disk is old after all, acknowledged writes may be lost and jobs handed out twice
        #[arg(long)]
        accept_risk: bool,
    },
    /// Let a stopped node start with two of its three peers, on your word that replaced machines are off
    ///
    /// With four regions, a new machine waits for all three of its peers, since the one that it replaces
    /// may only be cut off. So may an empty disk. Without --accept-risk this only explains the risk.
    TakeOver {
        #[command(flatten)]
        node: Node,
        /// Only this one of the node's shards
        #[arg(long)]
        shard: Option<ShardId>,
        /// If a replaced machine runs again, acknowledged writes may be lost and jobs handed out twice
        #[arg(long)]
        accept_risk: bool,
    },
}

const TAKE_OVER_RISK: &str = "\
Take over only if every machine that this node's shards have replaced is off and will never start \
again, no running peer has an old disk, and this node has the latest cluster file. \
If you are wrong, a replaced machine and the absent \
replica can later make a majority with any node that loses its disk. Acknowledged writes are then \
lost, and jobs are handed out twice. Bringing the absent replica back has no such risk.";

const TRUST_RISK: &str = "\
Trust a disk only if it is the very one that this node last ran on, and has lost nothing since: it \
is no snapshot, backup or copy, and it does not lie about fsync. If you are wrong, the writes that \
only it and the absent replicas had are lost although they were acknowledged, jobs may be handed out \
twice, and the absent replicas may come back with other data than the rest. Slots that \
have moved since to a shard which you name in --without-shard will have two owners if that shard runs \
out of reach. Check the dates on the nodes that remain, too: if they are all ahead, keys expire early. \
Bringing an absent replica back has no such risk.";

#[derive(clap::Args)]
pub struct Node {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Which of the file's nodes this is
    #[arg(long, value_name = "NODE")]
    pub name: String,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Form(Node { config, name }) => {
                let config = node::news::last_in_force(&config, &name)?;
                if is_spare(&config, &name)? {
                    return Ok(());
                }
                node::storage::form(&config, &name)?;
                println!("{name} is a founding member. Start it with `waybill node`.");
            }
            Command::Backup { node: Node { config, name }, to } => {
                let backup::Backup { date: time, bytes, lacking, missed } =
                    backup::take(&config, &name, &to)?;
                if let Some(problem) = missed.values().next() {
                    anyhow::bail!(
                        "the backup in {} lacks {}, and so slots {lacking}. It has the other shards; keep your last whole backup too\n  {problem:#}",
                        to.display(),
                        monitor::words::shards(&Vec::from_iter(missed.keys().copied()))
                    );
                }
                println!(
                    "Saved the cluster as of {} in {} ({bytes} bytes).",
                    date(time.nanos()),
                    to.display()
                );
                anyhow::ensure!(
                    lacking.is_empty(),
                    "it lacks slots {lacking}, which have no owner. Keep your last whole backup too, and see `waybill status`"
                );
            }
            Command::PlanRestore(plan) => plan.run()?,
            Command::Restore(restore) => restore.run()?,
            Command::UndoRestore { node: Node { config, name }, id, shard, to } => {
                let undo = to.map_or(backup::Undo::Restore { only: shard, id }, backup::Undo::To);
                let all = undo.run(&config, &name)?;
                all.iter().for_each(print_undone);
                println!(
                    "Start the nodes once all that were restored have been put back. Then run \
                     `waybill status`, which names any slots that moved in between."
                );
                ensure!(
                    all.iter().all(|it| it.doubted_keys.is_empty() && it.doubted_slots.is_empty()),
                    "the data is back, but requests across shards may be torn. Check the keys above \
                     once the shard serves"
                );
            }
            Command::Recover { node: Node { config, name }, shard, to } => {
                let recovery = backup::recover(&config, &name, shard, &to)?;
                println!("Saved {} keys of shard {shard} in {}.\n", recovery.keys, to.display());
                print_losses(&name, shard, &recovery);
            }
            Command::TrustDisk {
                node: Node { config, name },
                shard,
                without_shard,
                accept_risk,
            } => {
                ensure!(
                    accept_risk,
                    "{TRUST_RISK}\nNothing was changed. To go on, add --accept-risk"
                );
                let shards = node::storage::trust_disk(
                    &locate_for(&config, &name)?,
                    &name,
                    shard,
                    &without_shard,
                )?;
                println!("{TRUST_RISK}\n");
                println!("The next start of {name}, and no later one, trusts shards {shards:?}.");
                print_waiver_terms();
            }
            Command::TakeOver { node: Node { config, name }, shard, accept_risk } => {
                ensure!(
                    accept_risk,
                    "{TAKE_OVER_RISK}\nNothing was changed. To go on, add --accept-risk"
                );
                let shards = node::storage::take_over(&locate_for(&config, &name)?, &name, shard)?;
                println!("{TAKE_OVER_RISK}\n");
                println!(
                    "The next start of {name}, and no later one, takes over shards {shards:?}."
                );
                print_waiver_terms();
            }
        }
        Ok(())
    }
}

fn print_waiver_terms() {
    let minutes = node::storage::WAIVER_MINUTES;
    println!("Start it within {minutes} minutes, from this very folder, and without a reboot.");
}

/// Says so if it is. A script that forms or restores every node need not know which are spares.
pub fn is_spare(config: &Config, name: &str) -> Result<bool> {
    let is_spare = node::storage::seat_of(config, name)?.is_none();
    if is_spare {
        let spare = node::storage::describe_spare(config, name);
        println!("{spare}. It needs no data, so nothing was changed.");
    }
    Ok(is_spare)
}

fn print_undone(undone: &backup::Undone) {
    let backup::Undone { shard, from, set_aside, guessed, doubted_keys, doubted_slots } = undone;
    match from {
        Some(from) if from.contains("undone") => println!("Shard {shard} is back on {from}."),
        Some(from) => {
            println!("Shard {shard} has its data from before the restore, out of {from}.")
        }
        None => println!("Shard {shard} keeps the data that it went back to, and is sure of it."),
    }
    if let Some(path) = set_aside {
        println!("The files that it had since are in {path}.");
    }
    if let Some(restore) = guessed {
        println!(
            "That was {restore}. This replica will wait until every other has gone back to the same \
             data. If one is gone for good, run this again, with that id as --id."
        );
    }
    print_keys(
        "THESE KEYS MAY LACK their part of a request that took effect in another shard:",
        doubted_keys,
    );
    if !doubted_slots.is_empty() {
        println!(
            "The same goes for keys in these slots, whose shards did not answer when the data was \
             set aside: {}",
            SlotSet::from_iter(doubted_slots.iter().map(|&it| it as u16..it as u16 + 1))
        );
    }
}

fn print_keys(heading: &str, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    for (number, key) in keys.into_iter().enumerate() {
        if number == 0 {
            println!("{heading}");
        }
        println!("  {}", key.as_ref().escape_ascii());
    }
}

fn print_losses(name: &str, shard: ShardId, recovery: &backup::Recovery) {
    println!("WHAT MAY BE LOST: acknowledged writes that never reached {name}. Those were taken");
    for (node, time) in &recovery.last_heard {
        println!("  by {node} after {}", date(time.nanos()));
    }
    print_keys(
        "These keys awaited another shard's verdict on a request, and may lack their part of it:",
        &recovery.held_keys,
    );
    println!(
        "
If any were:
  - pushed jobs are gone, and jobs that were already popped will be handed out again;
  - writes just after them are applied without them, and may come out differently;
  - other shards keep what was written there in consequence.
Writes that were under way, and never answered, may now take effect.

If there is another survivor, recover it too, and use the one with the later times. Then:
  1. Make sure that no replica of shard {shard} runs, and that the lost ones never will.
  2. On every node of the shard, new machines included, run
       waybill restore --config FILE --name NODE --shard {shard} --from FOLDER --replace
  3. Start those nodes.
If other shards are lost too, recover each, put all the files in one folder, and in step 2 name
all those shards, as in --shard 0,1,2."
    );
}

pub fn date(time: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_nanos(time))
}
