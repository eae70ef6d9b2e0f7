//! `waybill export`: writes a cluster's keys as a file that Redis starts from.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use cluster::ShardId;
use migrate::export::{
    Exported, Form, Place, StreamLimits, TargetNeeded, Trailers, Unclaimed, export,
    export_set_aside,
};
use node::backup::{self, Saved, Source};

use crate::unclaimed::{Entry, List};

#[derive(clap::Args)]
#[command(
    after_help = "The file is of one point in the order of writes. Redis 7.0 or later reads it."
)]
pub struct Args {
    /// An archive, or a folder that `backup` wrote
    #[arg(
        long,
        value_name = "URL-OR-FOLDER",
        required_unless_present = "config",
        conflicts_with = "config"
    )]
    from: Option<PathBuf>,
    #[command(flatten)]
    point: crate::archive::PointArgs,
    /// Or the file of a running cluster, which is first backed up beside the output
    #[arg(long, value_name = "FILE", requires = "name", conflicts_with = "at")]
    config: Option<PathBuf>,
    /// The node whose certificate and nearest replicas that backup uses
    #[arg(long, value_name = "NODE", requires = "config")]
    name: Option<String>,
    /// A new file, such as dump.rdb
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// Write only the keys that this shard has kept of the slots that it lost; see `waybill status`
    #[arg(long, value_name = "SHARD")]
    set_aside: Option<ShardId>,
    /// The file is for Redis 7.0 to 8.6, or Valkey up to 9.0. Only rare stream values need this, and the export then asks for it
    #[arg(long = "for-redis-up-to-8-6")]
    is_for_older_servers: bool,
    /// The same for Redis from 8.8, or Valkey from 9.1
    #[arg(long = "for-redis-from-8-8", conflicts_with = "is_for_older_servers")]
    is_for_newer_servers: bool,
}

const OLDER: &str = "Redis 7.0 to 8.6 and Valkey up to 9.0";
const NEWER: &str = "Redis from 8.8 and Valkey from 9.1";

impl Args {
    pub fn run(self) -> Result<()> {
        let trailers = (self.is_for_older_servers.then_some(Trailers::Padded))
            .or(self.is_for_newer_servers.then_some(Trailers::Shortest));
        let Some((config, name)) = self.config.zip(self.name) else {
            let from = self.from.expect("it is required without --config");
            return write(&self.point.source(&from, None)?, self.set_aside, &self.to, trailers);
        };
        ensure!(!self.to.exists(), "{} exists already; name a new file", self.to.display());
        // What a run that was killed has left must not be in the way.
        let folder = self
            .to
            .with_added_extension(format!("{:08x}.backup", RandomState::new().hash_one(()) as u32));
        backup::take(&config, &name, &folder)?;
        let written = write(&Source::Folder(folder.clone()), self.set_aside, &self.to, trailers);
        fs::remove_dir_all(&folder)?;
        written
    }
}

fn write(
    source: &Source,
    set_aside: Option<ShardId>,
    to: &Path,
    trailers: Option<Trailers>,
) -> Result<()> {
    let saved = Saved::open(source)?;
    let form = Form {
        trailers,
        describe: |key, entry| Ok(Entry::parse(entry)?.json(&List::of_qualified(key)).to_string()),
    };
    let exported = match set_aside {
        Some(shard) => export_set_aside(&saved, shard, to, form),
        None => export(&saved, to, form),
    };
    let Exported { keys, bytes, unclaimed, depends_on_trailers, stream_limits } = exported
        .map_err(|why| match why.is::<TargetNeeded>() {
            true => anyhow!(
                "{why}. No file was written. Add --for-redis-up-to-8-6 for {OLDER}, or \
                 --for-redis-from-8-8 for {NEWER}"
            ),
            false => why,
        })?;
    let (date, size) = (crate::data::date(saved.date.nanos()), ByteSize(bytes));
    println!("Wrote {keys} keys as of {date} to {} ({size}).", to.display());
    if depends_on_trailers {
        let suited = if trailers == Some(Trailers::Padded) { OLDER } else { NEWER };
        println!("This file is only for {suited}. Other servers crash on one of its streams.");
    }
    if !stream_limits.is_empty() {
        println!(
            "Left out: the XCFGSET limits of {} streams, for which the file has no place. To set \
             them in Redis 8.6 or later, give these lines to redis-cli:",
            stream_limits.len()
        );
    }
    for StreamLimits { database, key, seconds, most } in stream_limits {
        let key = key.escape_ascii();
        println!(
            "SELECT {database}\nXCFGSET \"{key}\" IDMP-DURATION {seconds} IDMP-MAXSIZE {most}"
        );
    }
    if let Some(Unclaimed { jobs, place }) = unclaimed {
        let place = match place {
            Place::File(path) => path.display().to_string(),
            Place::List(key) => format!("the file's list {key}"),
        };
        println!(
            "Saved {jobs} unclaimed jobs as JSON in {place}. They had been popped, and may not have \
             reached a worker. Push those that have not run on their keys again."
        );
    }
    Ok(())
}
