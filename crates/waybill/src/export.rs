//! `waybill export`: writes a cluster's keys as a file that Redis starts from.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Result, ensure};
use bytesize::ByteSize;
use cluster::ShardId;
use migrate::export::{Exported, StreamLimits, Trailers, export, export_set_aside};
use node::backup::{self, Saved, Source};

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
    /// Encode streams as Redis 7.0 to 8.6 and Valkey up to 9.0 do. It matters only for rare values, and the export then says so
    #[arg(long = "for-redis-up-to-8-6")]
    is_for_older_servers: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let trailers =
            if self.is_for_older_servers { Trailers::Padded } else { Trailers::Shortest };
        let Some((config, name)) = self.config.zip(self.name) else {
            let from = self.from.expect("it is required without --config");
            return write(&self.point.source(&from, None)?, self.set_aside, &self.to, trailers);
        };
        ensure!(!self.to.exists(), "{} exists already; name a new file", self.to.display());
        // What a run that was killed has left must not be in the way.
        let folder = self
            .to
            .with_added_extension(format!("{:08x}.backup", RandomState::new().hash_one(()) as u32));
        backup::take(&node::news::locate_for(&config, &name)?, &name, &folder)?;
        let written = write(&Source::Folder(folder.clone()), self.set_aside, &self.to, trailers);
        fs::remove_dir_all(&folder)?;
        written
    }
}

fn write(source: &Source, set_aside: Option<ShardId>, to: &Path, trailers: Trailers) -> Result<()> {
    let saved = Saved::open(source)?;
    let Exported { keys, bytes, unclaimed, depends_on_trailers, stream_limits } = match set_aside {
        Some(shard) => export_set_aside(&saved, shard, to, trailers)?,
        None => export(&saved, to, trailers)?,
    };
    let (date, size) = (crate::data::date(saved.date.nanos()), ByteSize(bytes));
    println!("Wrote {keys} keys as of {date} to {} ({size}).", to.display());
    if depends_on_trailers {
        let (older, newer) =
            ("Redis 7.0 to 8.6 and Valkey up to 9.0", "Redis from 8.8 and Valkey from 9.1");
        let (suited, others, change) = match trailers {
            Trailers::Shortest => (newer, older, "with"),
            Trailers::Padded => (older, newer, "without"),
        };
        println!(
            "THIS FILE IS ONLY FOR {suited}. A stream has a value of a length that {others} encode \
             otherwise, and they crash when they read it. For those, export again {change} \
             --for-redis-up-to-8-6."
        );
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
    if unclaimed > 0 {
        println!(
            "Left out: {unclaimed} unclaimed jobs, which are in no list. To keep them, see `waybill \
             unclaimed`, send WB.REQUEUE for each, and export again."
        );
    }
    Ok(())
}
