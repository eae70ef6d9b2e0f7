//! All that a restore of the whole cluster decides before it fills a folder.
//!
//! `waybill plan-restore` makes one plan for every host. A host that is given none makes its own, by the same rules, and
//! [`super::restoration`] settles any difference between those.

use std::fs;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use archive::Machines;
use cluster::{Config, Edition, Holder, Holders, News, StoreId};
use order::Time;
use prost::Message;
use toml_edit::{DocumentMut, value};

use super::applied_file::{AppliedFile, Choice, Scope, is_rival};
use super::{Saved, Source, setting};
use crate::news::OwnFile;
use crate::transfer::message;

#[derive(Clone, PartialEq, Message)]
pub struct Plan {
    /// Random, and present if the plan was made for every host. Only nodes with the same one found a shard together.
    #[prost(fixed32, optional, tag = "1")]
    pub id: Option<u32>,
    /// The whole cluster file.
    #[prost(message, required, tag = "2")]
    pub(super) file: Edition,
    /// The stores that the backup's cluster has had.
    #[prost(fixed32, repeated, tag = "3")]
    pub(super) former_stores: Vec<StoreId>,
    #[prost(message, required, tag = "4")]
    pub holders: Holders,
    /// The moment to restore, in a plan for every host.
    #[prost(message, optional, tag = "5")]
    pub date: Option<Time>,
    /// The machines of the backup's cluster, if the restored one has none of its nodes. That cluster may still run.
    #[prost(message, required, tag = "6")]
    pub(super) strangers: Machines,
}

/// What the operator says of the restored cluster's archive.
#[derive(Clone, Copy, PartialEq)]
pub enum StatedStore {
    /// It has the `[backup]` of the file that the plan is made from.
    OfFile,
    /// It goes on with the archive of the backup's cluster.
    Kept,
    None,
}

impl Plan {
    /// Makes a plan for every host from the cluster file at `path`, and from what the node of this `name` has saved.
    pub fn make(
        path: &Path,
        name: Option<&str>,
        source: &Source,
        saved: &Saved,
        store: StatedStore,
    ) -> Result<Plan> {
        let own = OwnFile::read(path)?;
        let news = name.map(|it| own.read_news(it)).transpose()?.unwrap_or_default();
        let choice = Choice::make(&own, name, news, source, Scope::Plan)?;
        if let AppliedFile::Unreadable(why) = choice.outcome {
            return Err(why);
        }
        let latest = &choice.plan.file;
        let text = match store {
            StatedStore::OfFile => with_store_of(&own.text, &latest.text)?,
            StatedStore::Kept => latest.text.clone(),
            StatedStore::None => with_store_of("", &latest.text)?,
        };
        let (id, mut config) = (rand::random(), Config::parse(&text)?);
        let is_former = choice.plan.former_stores.contains(&config.backup.store_id());
        match (store, &config.backup.to) {
            (StatedStore::OfFile, None) => bail!("{} has no [backup] table", path.display()),
            (StatedStore::Kept, to) => ensure!(
                to.is_some() && is_former,
                "the latest cluster file does not name the archive of the cluster in {source}. Put \
                 that [backup] table in {}, and use --archive file",
                path.display()
            ),
            _ => {}
        }
        config.seat(&choice.news.holders);
        for holder in setting::holders(source, &config.cluster)?.iter() {
            if is_rival(&choice.news, holder) {
                continue;
            }
            // A spare that joined with a token is in no file, so only its cluster's nodes can show whose it is.
            let listed = choice.config.listed(&holder.node.name);
            if choice.is_same_fleet || listed.is_some_and(|it| it.0.peer == holder.node.peer) {
                config.seat(&holder.into());
            }
        }
        replace_banned_holders(&mut config, &own, &choice);
        let file = Edition {
            revision: config.revision,
            // It yields to any applied file of its revision until the restored cluster serves.
            time: 1,
            text: numbered(&text, config.revision, id)?,
            stores: choice.plan.former_stores.clone(),
            is_planned: true,
            ..Edition::default()
        };
        Ok(Plan {
            id: Some(id),
            file,
            holders: config.holders(),
            date: Some(saved.date),
            ..choice.plan
        })
    }

    /// Takes the [`Plan::strangers`] out of a node's news, which may be a copy of one of theirs. Fails if its file has any.
    pub(super) fn keep_strangers_out(
        &self,
        own: &OwnFile,
        name: Option<&str>,
        news: &mut News,
    ) -> Result<()> {
        news.joined.retain(|_, it| !self.strangers.has(&it.node.peer));
        let known = std::mem::take(&mut news.holders);
        known
            .iter()
            .filter(|it| !self.strangers.has(&it.node.peer))
            .for_each(|it| _ = news.holders.insert(it));
        let contacts = own.in_force(name, news)?.1.contacts();
        let Some(stranger) = contacts.iter().find(|it| self.strangers.has(&it.peer)) else {
            return Ok(());
        };
        bail!(
            "{} at {} is a machine of the cluster that was backed up, whose nodes are others than \
             these. It would join the two clusters, so take it out of {}. If that cluster is gone \
             for good, add it again once this one runs",
            stranger.name,
            stranger.peer,
            own.path.display()
        )
    }

    /// Its settings, with no host's paths.
    pub fn config(&self) -> Result<Config> {
        let mut config = Config::parse(&self.file.text)?;
        config.seat(&self.holders);
        Ok(config)
    }

    pub fn read(path: &Path) -> Result<Plan> {
        let read = || {
            let plan: Plan = message::read(&mut fs::File::open(path)?)?;
            ensure!(plan.id.is_some() && plan.date.is_some(), "it has no id");
            Ok(plan)
        };
        read().with_context(|| {
            format!("cannot read {} as a plan of `waybill plan-restore`", path.display())
        })
    }

    /// It replaces no file, since some hosts may have been restored from that. The plan has the hashes of passwords.
    pub fn write(&self, path: &Path) -> Result<()> {
        let write = || {
            let mut file =
                fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
            message::write(&mut file, self)?;
            file.sync_all()
        };
        write().with_context(|| format!("cannot create {}", path.display()))
    }
}

/// Gives the seat of each banned machine to a free one of its region. A seat may have changed hands since the backup, and
/// once every folder is lost nothing knows of that. Only a plan may choose, since all hosts must choose alike.
fn replace_banned_holders(config: &mut Config, own: &OwnFile, choice: &Choice) {
    let is_banned = |name: &str| {
        [&own.config, &choice.config].iter().any(|it| it.check_not_banned(name).is_err())
    };
    let mut joined = own.addresses.beyond(&choice.config);
    joined.retain(|it| choice.config.listed(&it.name).is_none());
    let machines = [joined, choice.config.contacts()].concat();
    for seat in Vec::from_iter(config.node_ids()) {
        let node = &config.nodes[seat];
        if node.gateway_only || !is_banned(config.holder_name(seat)) {
            continue;
        }
        let free = machines.iter().filter(|it| {
            it.region == node.region
                && config.seat_of(&it.name, None).is_none()
                && !is_banned(&it.name)
                && !choice.plan.strangers.has(&it.peer)
        });
        if let Some(machine) = free.min_by_key(|it| it.name != node.name) {
            let holder = Holder::new(seat, node.generation + 1, machine.clone()).settled();
            config.seat(&(&holder).into());
        }
    }
}

/// The cluster file `text`, with the `[backup]` of another in place of its own.
pub(super) fn with_store_of(other: &str, text: &str) -> Result<String> {
    let mut file: DocumentMut = text.parse()?;
    file.remove("backup");
    if let Some(table) = other.parse::<DocumentMut>()?.remove("backup") {
        file.insert("backup", table);
    }
    Ok(file.to_string())
}

/// With an `edition` of its own, no host's file passes for an edited copy of this one.
pub(super) fn numbered(text: &str, revision: u32, edition: u32) -> Result<String> {
    let (mut file, config) = (text.parse::<DocumentMut>()?, Config::parse(text)?);
    file["founding_shards"].or_insert(value(config.founding_shards() as i64));
    file["revision"] = value(i64::from(revision));
    file["edition"] = value(format!("{edition:08x}"));
    Ok(file.to_string())
}
