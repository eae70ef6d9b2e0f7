//! `waybill restore-keys`: brings keys of an earlier moment into a running cluster.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cluster::Database;
use migrate::import::{RestoreKeys, Target};
use node::backup::Saved;

use super::PointArgs;
use crate::login::LoginArgs;
use crate::status::ClusterFile;

#[derive(clap::Args)]
#[command(
    after_help = "Each key appears whole or not at all. Exits with 1 if any was not restored.",
    mut_arg("key", |it| it.long("cert-key"))
)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// An archive, or a folder that `backup` wrote
    #[arg(long, value_name = "URL-OR-FOLDER")]
    from: PathBuf,
    #[command(flatten)]
    point: PointArgs,
    /// The key to restore. May be repeated
    #[arg(long = "key", value_name = "KEY", required = true, allow_hyphen_values = true)]
    keys: Vec<OsString>,
    /// The name to give it, once for each --key [default: its own]
    #[arg(long = "as", value_name = "KEY", allow_hyphen_values = true)]
    names: Vec<OsString>,
    /// The database of both
    #[arg(long, value_name = "N", default_value_t = 0)]
    db: u8,
    /// Overwrite a key that has that name now
    #[arg(long)]
    replace: bool,
    /// Take away the TTLs of the key and of its fields
    #[arg(long)]
    persist: bool,
    #[command(flatten)]
    login: LoginArgs,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let names = if self.names.is_empty() { &self.keys } else { &self.names };
        ensure!(names.len() == self.keys.len(), "give one --as for each --key, or none");
        let bytes = |it: &OsString| Bytes::copy_from_slice(it.as_bytes());
        let pairs = Vec::from_iter(self.keys.iter().map(bytes).zip(names.iter().map(bytes)));
        let database = Database::new(self.db).context("the databases are numbered from 0 to 15")?;
        let (config, credentials) = self.login.locate(&self.cluster)?;
        let source = self.point.source(&self.from, Some(&config))?;
        let saved = Saved::open(&source)?;
        saved.check_cluster(&source)?;
        let nodes = crate::import::nodes_by_region(&config, None)?;
        let target = Target { config, nodes, credentials };
        let restore =
            RestoreKeys { target, database, replace: self.replace, persist: self.persist };
        let (date, mut missed) = (crate::data::date(saved.date.nanos()), 0);
        restore.run(&saved, &pairs, |(key, name), outcome| {
            let [key, name] = [key, name].map(|it| String::from_utf8_lossy(it));
            missed += usize::from(outcome.is_err());
            match outcome {
                Ok(0) => println!("{name} now has what {key} had at {date}."),
                Ok(expired) => println!(
                    "{name} now has what {key} had at {date}, but for {expired} fields whose TTLs \
                     have run out since. To restore those too, add --replace --persist."
                ),
                Err(why) => eprintln!("{key} of {date} was not restored as {name}: {why}"),
            }
        })?;
        ensure!(missed == 0, "{missed} of {} keys were not restored", pairs.len());
        Ok(())
    }
}
