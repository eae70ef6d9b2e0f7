//! `waybill backups`: the dates to which an archive can restore its cluster.

use std::path::PathBuf;

use anstream::println;
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use cluster::ShardId;
use node::backup::{Archive, Catalog, Span, date_ranges};
use serde::Serialize;

use super::{StoreArgs, url_of};
use crate::data::date;

#[derive(clap::Args)]
#[command(after_help = "Exits with 1 if there is no date that every shard has.")]
pub struct Args {
    /// The archive, such as s3://bucket/jobs or file:///mnt/jobs [default: the cluster file's]
    #[arg(long, value_name = "URL", required_unless_present = "config")]
    from: Option<PathBuf>,
    /// A cluster file, for its `[backup]` table
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
    /// Print JSON, with every snapshot
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Cluster {
    cluster: String,
    covers: Vec<Range>,
    shards: Vec<Shard>,
}

#[derive(Serialize)]
struct Range {
    from: String,
    to: String,
}

#[derive(Serialize)]
struct Shard {
    shard: ShardId,
    covers: Vec<Range>,
    snapshots: Vec<Snapshot>,
    log_bytes: u64,
}

#[derive(Serialize)]
struct Snapshot {
    date: String,
    kind: &'static str,
    bytes: u64,
}

const KINDS: [&str; 2] = ["full", "increment"];

impl Args {
    pub fn run(self) -> Result<()> {
        let config = self.config.as_deref().map(node::news::locate).transpose()?;
        let named = self.from.as_deref().map(url_of).transpose()?;
        let url = named.or_else(|| config.as_ref()?.backup.to.clone());
        let url =
            url.context("the cluster file has no [backup] table; name an archive with --from")?;
        let archive = Archive::open(&self.store.access(url, config.as_ref()))?;
        let clusters = Vec::from_iter(archive.catalogs.iter().map(Cluster::new));
        if self.json {
            println!("{}", serde_json::to_string_pretty(&clusters)?);
        } else {
            for (cluster, catalog) in clusters.iter().zip(&archive.catalogs) {
                cluster.print();
                archive
                    .restores(catalog, timestamp::Time::MAX)?
                    .iter()
                    .for_each(|it| println!("\n{it}"));
            }
        }
        let own = config.map(|it| it.cluster);
        if !archive.unreadable.is_empty() {
            archive.catalog(own.as_deref())?;
        }
        ensure!(!clusters.is_empty(), "there is no archive at {}", archive.url);
        let mut meant = Vec::from_iter(&clusters);
        if self.from.is_none() || meant.iter().any(|it| Some(&it.cluster) == own.as_ref()) {
            meant.retain(|it| Some(&it.cluster) == own.as_ref());
        }
        ensure!(!meant.is_empty(), "{} has no archive of this cluster", archive.url);
        ensure!(
            meant.iter().any(|it| !it.covers.is_empty()),
            "there is no date that every shard has"
        );
        let is_meant = |catalog: &&Catalog| meant.iter().any(|it| it.cluster == catalog.folder);
        Ok(archive.catalogs.iter().filter(is_meant).try_for_each(Catalog::check_one_history)?)
    }
}

fn ranges(spans: impl IntoIterator<Item = Span>) -> Vec<Range> {
    let dates =
        date_ranges(spans).into_iter().map(|ends| ends.map(|it| date(it.nanos()).to_string()));
    dates.map(|[from, to]| Range { from, to }).collect()
}

impl Cluster {
    fn new(catalog: &Catalog) -> Cluster {
        let shards = catalog.shards().into_iter().map(|shard| {
            let snapshots = catalog.snapshots(shard).map(|it| Snapshot {
                date: date(it.context.calendar.date(it.time()).nanos()).to_string(),
                kind: KINDS[usize::from(!it.is_full())],
                bytes: it.bytes,
            });
            let (covers, log_bytes) = (ranges(catalog.spans_of(shard)), catalog.log_bytes(shard));
            Shard { shard, covers, snapshots: snapshots.collect(), log_bytes }
        });
        Cluster {
            cluster: catalog.folder.clone(),
            covers: ranges(catalog.spans()),
            shards: shards.collect(),
        }
    }

    fn print(&self) {
        let name = if self.cluster.is_empty() { "The cluster" } else { &self.cluster };
        println!(
            "{name} can be restored to{}",
            if self.covers.is_empty() { " no date." } else { ":" }
        );
        for Range { from, to } in &self.covers {
            println!("  {}", if from == to { from.clone() } else { format!("{from} to {to}") });
        }
        let row = |cells: [&str; 5]| {
            let [shard, end, full, increment, log] = cells;
            println!("{shard:<7}{end:<26}{full:<22}{increment:<22}{log}");
        };
        println!();
        row(["shard", "archived through", "full snapshots", "increments", "log"]);
        for Shard { shard, covers, snapshots, log_bytes } in &self.shards {
            let [full, increment] = KINDS.map(|kind| {
                let mut all = snapshots.iter().filter(|it| it.kind == kind);
                let count = all.clone().count();
                all.next_back()
                    .map_or("0".into(), |it| format!("{count}, last {}", ByteSize(it.bytes)))
            });
            let end = covers.last().map_or("-", |it| &it.to);
            row([&shard.to_string(), end, &full, &increment, &ByteSize(*log_bytes).to_string()]);
        }
    }
}
