//! The subcommands that read an archive, and the options that name one.

mod dates;
pub mod keys;
pub mod list;

use std::path::Path;

use anyhow::{Result, bail, ensure};
use cluster::{Config, Endpoint, StoreCredentials, StoreUrl};
use node::backup::{Access, Archive, Plan, Source, date_ranges};
use timestamp::Time;

#[derive(clap::Args)]
pub struct StoreArgs {
    /// An S3 store other than Amazon's [default: the cluster file's, or AWS_ENDPOINT_URL]
    #[arg(long, value_name = "URL")]
    endpoint: Option<Endpoint>,
    /// A file with the store's keys, or "instance" [default: the cluster file's, or the environment]
    #[arg(long, value_name = "FILE")]
    credentials: Option<StoreCredentials>,
}

impl StoreArgs {
    fn access(self, url: StoreUrl, config: Option<&Config>) -> Access {
        let file = config.map(|it| it.backup.clone()).unwrap_or_default();
        let (endpoint, credentials) =
            (self.endpoint.or(file.endpoint), self.credentials.or(file.credentials));
        Access { url, endpoint, credentials }
    }
}

/// What goes with a `--from` that may be an archive.
#[derive(clap::Args)]
pub struct PointArgs {
    /// The moment to take from an archive, as `date` prints it, or such as 2027-01-08T17:44:41Z
    #[arg(long, value_name = "DATE", value_parser = dates::parse)]
    at: Option<Time>,
    #[command(flatten)]
    store: StoreArgs,
}

impl PointArgs {
    pub fn source(self, from: &Path, config: Option<&Config>) -> Result<Source> {
        let has_date = self.at.is_some();
        match self.find(from, config)? {
            // The archive may still grow, so each node would find another latest date.
            Source::Archive { date, .. } if !has_date => bail!(
                "say which moment to restore, the same for every node. The latest is --at {}",
                crate::data::date(date.nanos())
            ),
            source => Ok(source),
        }
    }

    pub fn source_or_latest(self, from: &Path, config: &Config) -> Result<Source> {
        self.find(from, Some(config))
    }

    pub fn source_of_plan(self, from: &Path, config: &Config, plan: &Plan) -> Result<Source> {
        PointArgs { at: plan.date.filter(|_| !is_backup(from)), ..self }.find(from, Some(config))
    }

    fn find(self, from: &Path, config: Option<&Config>) -> Result<Source> {
        if self.at.is_none() && !from.to_string_lossy().contains("://") {
            return Ok(Source::Folder(from.into()));
        }
        ensure!(
            !is_backup(from),
            "{} is a backup of a single moment, so leave out --at",
            from.display()
        );
        let access = self.store.access(url_of(from)?, config);
        let cluster = config.map(|it| it.cluster.clone());
        let date = self.at.map_or_else(|| latest_date(&access, cluster.as_deref()), Ok)?;
        Ok(Source::Archive { access, date, cluster })
    }
}

fn is_backup(folder: &Path) -> bool {
    let is_header = |it: std::fs::DirEntry| it.path().extension().is_some_and(|it| it == "slots");
    folder.read_dir().is_ok_and(|entries| entries.flatten().any(is_header))
}

fn latest_date(access: &Access, cluster: Option<&str>) -> Result<Time> {
    let archive = Archive::open(access)?;
    let catalog = archive.catalog(cluster)?;
    catalog.check_one_history()?;
    match date_ranges(catalog.spans()).last() {
        Some(&[_, last]) => Ok(last),
        None => bail!("{} has nothing to restore; see `waybill backups`", access.url),
    }
}

/// On a command line, a plain path will do for a folder.
fn url_of(from: &Path) -> Result<StoreUrl> {
    match from.to_str().filter(|it| it.contains("://")) {
        Some(url) => url.parse().map_err(anyhow::Error::msg),
        None => Ok(StoreUrl::Folder(std::path::absolute(from)?)),
    }
}
