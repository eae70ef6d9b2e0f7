//! The restore of a spare that has lost its folder, and may hold a seat that the backup does not know of.
//!
//! With every node stopped, nothing can tell it. So `restore` leaves its source in the folder, and the node restores
//! itself if its peers then give it a seat in a shard that has yet to start.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use bucket::Access;
use cluster::{Config, News, StoreCredentials};
use order::Time;
use prost::Message;
use store::{Changes, Folder};
use tracing::{info, warn};

use super::running::Running;
use super::{Plan, Restore, Saved, Source};
use crate::news::Desk;
use crate::small_file::{Found, SmallFile};

const FILE: SmallFile<Deferred> = SmallFile::named("deferred-restore");

#[derive(Message)]
struct Deferred {
    /// An archive's address, or else empty.
    #[prost(string, tag = "1")]
    url: String,
    #[prost(string, optional, tag = "2")]
    endpoint: Option<String>,
    #[prost(string, optional, tag = "3")]
    credentials: Option<String>,
    /// A single backup's path.
    #[prost(bytes, tag = "4")]
    folder: Vec<u8>,
    #[prost(message, required, tag = "5")]
    date: Time,
    /// The order time of that date.
    #[prost(message, required, tag = "6")]
    time: Time,
    #[prost(bool, tag = "7")]
    accept_loss: bool,
    #[prost(message, required, tag = "8")]
    plan: Plan,
}

impl Restore<'_> {
    /// Leaves this restore for the node's start, unless its folder knows that it has no seat. Returns whether it did.
    pub fn defer(&self) -> Result<bool> {
        let data = data_folder(self.config, self.name)?;
        if !self.only.is_empty() || crate::news::has_saved_news(data) {
            return Ok(false);
        }
        let Saved { date, time, .. } = Saved::open(self.from)?;
        let (accept_loss, plan) = (self.accept_loss, self.plan.clone());
        let mut deferred = Deferred { date, time, accept_loss, plan, ..Deferred::default() };
        match self.from {
            Source::Folder(path) => {
                deferred.folder = std::path::absolute(path)?.into_os_string().into_vec();
            }
            Source::Archive { access, .. } => {
                deferred.url = access.url.to_string();
                deferred.endpoint = access.endpoint.as_ref().map(|it| it.as_str().into());
                deferred.credentials = match &access.credentials {
                    Some(StoreCredentials::File(it)) => {
                        Some(std::path::absolute(it)?.display().to_string())
                    }
                    Some(StoreCredentials::Instance) => Some("instance".into()),
                    None => None,
                };
            }
        }
        let _lock = Folder::open_as_spare(data, &self.config.cluster, self.name)?;
        FILE.write(data, &deferred)?;
        Ok(true)
    }
}

/// A restore that fills the folder takes the place of one that was left for the start.
pub(super) fn forget_with(changes: &mut Changes, data: &Path) {
    changes.remove(&FILE.path(data));
}

/// Call it before the node decides whether it has a seat. One that a restore has passed over must not take back the seat
/// of its table, or the first machines could found a second cluster while their successors are away.
pub(crate) fn recall_planned_holders(desk: &Desk) -> Result<()> {
    let (config, news) = (desk.config(), desk.news());
    if let Found::Sound(deferred) = FILE.read(data_folder(&config, desk.name())?)?
        && news.restored_seats.is_empty()
    {
        // The desk logs a failure, and goes by the news regardless.
        _ = desk.publish(&deferred.plan.holders.into());
    }
    Ok(())
}

/// Call it before the node takes up a seat. Returns whether it has restored itself, and so must begin anew.
pub(crate) fn restore_if_deferred(config: &Config, name: &str, news: &News) -> Result<bool> {
    let data = data_folder(config, name)?;
    let outcome = match FILE.read(data)? {
        Found::Absent => return Ok(false),
        Found::Sound(deferred) => deferred.run(config, name, news),
        Found::Damaged(why) => Err(why),
    };
    FILE.remove(data)?;
    Ok(outcome.unwrap_or_else(|why| {
        warn!(
            "this node cannot restore the seat that it has, and waits to copy its peers: {why:#}"
        );
        false
    }))
}

impl Deferred {
    fn run(self, config: &Config, name: &str, news: &News) -> Result<bool> {
        let seat = config.seat_of(name, None).context("it has no seat")?;
        // Its peers have later writes than the backup by now.
        if news.restoration.is_some_and(|it| it.time > self.time.nanos())
            || !Running::find(config, name, &config.nodes[seat].shards)?.shards().is_empty()
        {
            return Ok(false);
        }
        let (from, plan, accept_loss) = (&self.source(config)?, &self.plan, self.accept_loss);
        info!("restoring the seat that this node has from {from}");
        Restore {
            config,
            name,
            from,
            plan,
            only: &[],
            replace: false,
            accept_loss,
            is_same_cluster: false,
        }
        .run(None)?;
        Ok(true)
    }

    fn source(&self, config: &Config) -> Result<Source> {
        if self.url.is_empty() {
            return Ok(Source::Folder(OsString::from_vec(self.folder.clone()).into()));
        }
        let access = Access {
            url: self.url.parse().map_err(|why: String| anyhow!(why))?,
            endpoint: self
                .endpoint
                .as_deref()
                .map(str::parse)
                .transpose()
                .map_err(|why: String| anyhow!(why))?,
            credentials: self.credentials.clone().map(StoreCredentials::from),
        };
        Ok(Source::Archive { access, date: self.date, cluster: Some(config.cluster.clone()) })
    }
}

pub(super) fn data_folder<'a>(config: &'a Config, name: &str) -> Result<&'a Path> {
    Ok(config.listed(name).ok_or_else(|| cluster::Error::NoSuchNode(name.into()))?.1)
}
