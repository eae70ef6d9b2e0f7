//! `waybill plan-restore` and `waybill restore`.

use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Context, Result, anyhow};
use cluster::{Config, ShardId};
use node::backup::{self, AppliedFile, Plan, RestoredNews, StatedStore};
use node::news::{inquire, knows_own_seat};
use node::storage::{describe_spare, seat_of};

use crate::archive::PointArgs;
use crate::data::{Node, date, is_spare};

#[derive(clap::Args)]
pub struct PlanArgs {
    /// The cluster file. A later one in the backup takes its place
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A node whose data folder is on this host, for the file and the holders that it has saved
    #[arg(long, value_name = "NODE")]
    name: Option<String>,
    /// An archive, such as s3://bucket/jobs, or the folder that `backup` or `recover` wrote
    #[arg(long, value_name = "URL-OR-FOLDER")]
    from: PathBuf,
    #[command(flatten)]
    point: PointArgs,
    /// Where the restored cluster archives to
    #[arg(long, value_name = "WHERE")]
    archive: Archive,
    /// Allow a date that only some shards have archived
    #[arg(long)]
    accept_loss: bool,
    /// A new file for the plan
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Archive {
    /// The store of the cluster that it replaces
    Keep,
    /// The store that --config names
    File,
    /// Nowhere, as in a rehearsal
    None,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Node,
    /// An archive, such as s3://bucket/jobs, or the folder that `backup` or `recover` wrote
    #[arg(long, value_name = "URL-OR-FOLDER")]
    from: PathBuf,
    /// What `plan-restore` wrote. It has the date, the cluster file and the holders of the seats
    #[arg(long, value_name = "FILE", conflicts_with_all = ["at", "shard"])]
    plan: Option<PathBuf>,
    #[command(flatten)]
    point: PointArgs,
    /// Restore only these shards, with the slots that the running ones know to be theirs
    #[arg(long, value_name = "N[,N...]", value_delimiter = ',')]
    shard: Vec<ShardId>,
    /// Set aside the data that the node has now
    #[arg(long)]
    replace: bool,
    /// Let slots that the backup does not hold begin with no keys
    #[arg(long)]
    accept_loss: bool,
    /// Vouch that the backup is of the running cluster, though their calendars differ
    #[arg(long)]
    same_cluster: bool,
}

impl PlanArgs {
    pub fn run(self) -> Result<()> {
        let source = self.point.source_or_latest(&self.from, &Config::load(&self.config)?)?;
        let store = match self.archive {
            Archive::Keep => StatedStore::Kept,
            Archive::File => StatedStore::OfFile,
            Archive::None => StatedStore::None,
        };
        let saved = backup::Saved::open(&source)?;
        if !self.accept_loss {
            saved.check_covered()?;
        }
        let plan = Plan::make(&self.config, self.name.as_deref(), &source, &saved, store)?;
        let (config, path) = (plan.config()?, self.to.display());
        plan.write(&self.to)?;
        let (id, moment) = plan.id.zip(plan.date).expect("it is for every host");
        println!("Plan {id:08x} restores {} as of {}.", config.cluster, date(moment.nanos()));
        saved.earlier_restore().inspect(|it| println!("{it}"));
        println!("It has {}.", describe_file(&config));
        for holder in plan.holders.iter() {
            println!("{} has the seat of {}.", holder.node.name, config.nodes[holder.seat()].name);
        }
        print_store(&config);
        println!("Copy {path} to every host, and add --plan {path} to `waybill restore` there.");
        Ok(())
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (path, name, is_whole) =
            (&self.node.config, &self.node.name[..], self.shard.is_empty());
        let plan = self.plan.as_deref().map(Plan::read).transpose()?;
        let (known, heard) = &inquire(path, name)?;
        if seat_of(known, name)?.is_some_and(|seat| known.nodes[seat].gateway_only) {
            println!("{name} is only a gateway. It needs no data, so nothing was changed.");
            return Ok(());
        }
        let (from, mut news, former_seat) = match plan {
            Some(plan) => {
                let from = self.point.source_of_plan(&self.from, known, &plan)?;
                (from, RestoredNews::of_plan(path, name, plan)?, None)
            }
            None => {
                let source = self.point.source(&self.from, Some(known));
                let seat = match &source {
                    _ if !is_whole => Ok(None),
                    Ok(from) => backup::former_seat(from, &known.cluster, name),
                    Err(why) => Err(anyhow!("{why:#}")),
                };
                let may_hold = seat_of(known, name)?.is_none() && !knows_own_seat(known, name);
                let seat = if may_hold { seat } else { seat.or(Ok(None)) }.with_context(|| {
                    format!("cannot tell whether the spare {name} held a seat, and needs data")
                })?;
                let prepare = |from| Ok((RestoredNews::new(path, name, &from, is_whole)?, from));
                match source.and_then(prepare) {
                    // A free spare needs no source.
                    Err(_) if seat.is_none() && is_spare(known, name)? => return Ok(()),
                    prepared => prepared.map(|(news, from)| (from, news, seat))?,
                }
            }
        };
        let config = &news.config(&known.holders(), former_seat.as_ref())?;
        if !is_whole {
            news.hear(heard);
        }
        let restore = backup::Restore {
            config,
            name,
            from: &from,
            plan: news.plan(),
            only: &self.shard,
            replace: self.replace,
            accept_loss: self.accept_loss,
            is_same_cluster: self.same_cluster,
        };
        if seat_of(config, name)?.is_none() {
            pass_over_spare(&restore);
            if seat_of(known, name)?.is_some() {
                println!(
                    "If its successor is gone for good, add that to `security.banned`, and restore again on an empty folder, with a new plan or none."
                );
            }
            return Ok(());
        }
        let restored = restore.run(Some(&news))?;
        print_applied_file(news.outcome(), &restore, path);
        let is_log_only = seat_of(config, name)?.is_some_and(|seat| config.nodes[seat].log_only);
        restored.iter().for_each(|restored| print_restored(restored, config, is_log_only));
        restored.iter().find_map(|it| it.earlier_restore.as_ref()).inspect(|it| println!("{it}"));
        if let Some(id) = news.plan().id {
            println!("It went by plan {id:08x}, and joins only the nodes that did too.");
        } else if is_whole && config.nodes.len() > 1 {
            println!(
                "It went by {}. If you have a later one, copy that here and restore again.",
                describe_file(config)
            );
        }
        match restore.prepare_archive() {
            Ok(()) if is_whole => print_store(config),
            Ok(()) => {}
            Err(why) => println!("NOTHING WILL BE ARCHIVED yet: {why:#}."),
        }
        if let Some(id) = restored.iter().find_map(|it| it.undo_id.as_ref()) {
            println!("To undo this on {name}, run `waybill undo-restore` with --id {id}");
        }
        println!(
            "Start the nodes once all replicas are stopped and restored to this same state. To \
             mend one node, do not restore it: start it with an empty folder."
        );
        Ok(())
    }
}

fn pass_over_spare(restore: &backup::Restore) {
    let spare = describe_spare(restore.config, restore.name);
    match restore.defer() {
        Ok(false) => println!("{spare}. It needs no data, so nothing was changed."),
        Ok(true) => println!(
            "{spare}. It needs no data. Should its peers know of a seat that it has taken since, it \
             restores that from {} as it starts. If they have lost their folders too, add the machines \
             that are gone to `security.banned`. `waybill plan-restore` then gives their seats to spares.",
            restore.from
        ),
        Err(why) => println!(
            "{spare}. It needs no data, so nothing was changed. Should its peers know of a seat that \
             it has taken since, it cannot restore that: {why:#}."
        ),
    }
}

fn describe_file(config: &Config) -> String {
    let shards = monitor::words::shards(&Vec::from_iter(config.shard_ids()));
    format!("revision {} of the cluster file, with {shards}", config.revision)
}

fn print_store(config: &Config) {
    match &config.backup.to {
        Some(store) => println!("The restored cluster will archive to {store}."),
        None => println!("The restored cluster will have no archive."),
    }
}

fn print_applied_file(file: &AppliedFile, restore: &backup::Restore, path: &Path) {
    let (backup::Restore { from, name, config, .. }, path) = (restore, path.display());
    let taken = format!(
        "{from} has revision {} of the cluster file, which {name} now uses",
        config.revision
    );
    match file {
        AppliedFile::Taken => println!("{taken} in place of {path}."),
        AppliedFile::Unneeded => {}
        AppliedFile::Unreadable(why) => {
            println!("warning: {why:#}. {name} keeps the one that it has.")
        }
        AppliedFile::WithOtherStore if config.backup.to.is_some() => {
            println!(
                "{name} uses the last applied cluster file, except for its `[backup]`. That is as in {path}."
            )
        }
        AppliedFile::WithOtherStore => println!(
            "{name} uses the last applied cluster file, except for its `[backup]`. {path} does not name \
             that store, so {name} may be part of a copy, and NOTHING WILL BE ARCHIVED. If this cluster \
             replaces the original, put the table in {path} and restore again, or apply it once the \
             cluster runs."
        ),
    }
}

fn print_restored(restored: &backup::Restored, config: &Config, is_log_only: bool) {
    let backup::Restored { shard, date: time, slots, keys, bytes, set_aside, .. } = restored;
    if is_log_only {
        println!("Shard {shard} has an empty log here, and will follow its restored replicas.");
    } else {
        println!("Restored shard {shard}: {keys} keys, going on from {}.", date(time.nanos()));
        println!(
            "Its slots: {}.",
            if slots.is_empty() { "none".into() } else { slots.to_string() }
        );
    }
    if let Some(other) = &restored.other_cluster {
        println!("Its keys are those of cluster {other}, the only one that has an archive there.");
    }
    if restored.is_running {
        println!(
            "Shard {shard} still runs on other nodes, and this overrules none of them. Stop and \
             restore them too, or run `waybill undo-restore` here."
        );
    }
    if *bytes > config.limits.max_memory {
        let size = bytesize::ByteSize(*bytes as u64);
        println!(
            "Its {size} are more than limits.max_memory. Raise that, or it will refuse writes."
        );
    }
    if let Some(path) = set_aside {
        println!(
            "Its earlier files are in {}. Delete that once you need no undo, since it leaves the shard less room.",
            path.display()
        );
    }
}
