//! Which cluster file a restore goes by. The applied one is otherwise only in the data folders, so a cluster that had lost
//! those would go back to its hosts' files, with their old users and shards.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use archive::Machines;
use bucket::Access;
use cluster::{Config, Edition, Holder, Holders, News, Node, NodeId, StoreChoice};
use store::Changes;

use super::note::today;
use super::plan::{Plan, with_store_of};
use super::{Archive, Source, setting};
use crate::news::{OwnFile, addresses};
use crate::transfer::message::read;

/// A file in a backup. In an archive it is a folder, with an object for each edition.
pub(super) const NAME: &str = "applied";
const UPLOAD_TAKES: Duration = Duration::from_secs(4);
const WATCH_MAX: Duration = Duration::from_secs(64);

pub(super) fn object_name(file: &Edition) -> String {
    format!("{NAME}/{:010}-{:020}", file.revision, file.time)
}

/// What has become of the source's applied file.
pub enum AppliedFile {
    Taken,
    Unneeded,
    /// The node has one of its own to go by.
    Unreadable(anyhow::Error),
    /// The node takes all but its `[backup]`. See [`StoreChoice`].
    WithOtherStore,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scope {
    Whole,
    /// The other shards run on, and their file stands.
    Shards,
    /// The operator states the store.
    Plan,
}

/// The latest of a host's file, the one that its node has saved, and the source's.
pub(super) struct Choice {
    pub news: News,
    pub outcome: AppliedFile,
    pub plan: Plan,
    /// The settings in force by those news.
    pub config: Config,
    /// The source's cluster is known to have run on these same nodes.
    pub is_same_fleet: bool,
}

impl Choice {
    pub fn make(
        own: &OwnFile,
        name: Option<&str>,
        mut news: News,
        source: &Source,
        scope: Scope,
    ) -> Result<Choice> {
        let found = latest(source, &own.config.cluster)
            .with_context(|| format!("cannot read the cluster file `{NAME}` in {source}"));
        let (found, mut outcome) = match found {
            Ok(found) => (found, AppliedFile::Unneeded),
            Err(why) if news.file.is_some() => (None, AppliedFile::Unreadable(why)),
            Err(why) => bail!(
                "{why:#}. To go on without it, move it away and copy the latest cluster file to each host"
            ),
        };
        // This restore may go back to what an earlier one has left behind.
        news.restoration.take_if(|_| scope != Scope::Shards);
        news.file.iter_mut().for_each(|it| it.is_from_spare = false);
        let stamp = |it: &Edition| (it.revision, it.time);
        // A restore that is repeated chooses its store anew.
        let is_draft = |it: &Edition| {
            found
                .as_ref()
                .is_some_and(|found| stamp(it) == stamp(found) && it.rank() < found.rank())
        };
        news.file.take_if(|it| it.is_planned && is_draft(it));
        let present = own.in_force(name, &news)?.1;
        let known = found.iter().map(|it| it.revision).fold(present.revision, u32::max);
        setting::check_has_applied(source, &own.config.cluster, known)?;
        let is_later = |it: &&Edition| {
            it.revision > present.revision
                && last_applied(news.file.iter().chain([*it]).map(stamp)) == Some(stamp(it))
        };
        if let Some(found) = found.as_ref().filter(is_later)
            && continues(&own.adapt(None, &found.text)?, &present)
            && news.merge(&Edition { is_from_spare: false, ..found.clone() }.into())
        {
            outcome = AppliedFile::Taken;
        }

        let mut former_stores = BTreeSet::new();
        for edition in found.iter().chain(&news.file) {
            former_stores.extend(&edition.stores);
            former_stores.extend(Config::parse(&edition.text).map(|it| it.backup.store_id()));
        }
        let hosts = &own.config.backup;
        if setting::has_used(source, &own.config.cluster, &hosts.address())
            && !found.as_ref().is_some_and(|it| has_address(it, &hosts.address()))
        {
            former_stores.insert(hosts.store_id());
        }
        let former_stores = Vec::from_iter(former_stores);

        let may_change_store = match scope {
            Scope::Whole => true,
            Scope::Shards => matches!(outcome, AppliedFile::Taken),
            Scope::Plan => false,
        };
        let latest = own.in_force(name, &news)?.1;
        if let Some(file) = news.file.as_mut().filter(|_| may_change_store)
            && let Some(other) = other_store(own, file, &latest, &present, scope)?
        {
            (file.text, file.is_planned) = (with_store_of(other, &file.text)?, true);
            file.stores.clone_from(&former_stores);
            outcome = AppliedFile::WithOtherStore;
        }

        let (mut plan, mut is_same_fleet) = (Plan { former_stores, ..Plan::default() }, true);
        if scope != Scope::Shards {
            let mut original = setting::machines(source, &latest.cluster)?;
            let applied = found.iter().filter_map(|it| Config::parse(&it.text).ok());
            applied
                .filter(|it| it.cluster == latest.cluster)
                .for_each(|it| original.add(Machines::of(&it)));
            is_same_fleet = original.shares_a_node_with(&Machines::of(&latest));
            if original.are_foreign_to(&Machines::of(&latest)) {
                plan.strangers = original;
            }
            plan.keep_strangers_out(own, name, &mut news)?;
        }
        let (text, config) = own.in_force(name, &news)?;
        plan.file = Edition { revision: config.revision, text: text.into(), ..Edition::default() };
        Ok(Choice { plan, config, is_same_fleet, news, outcome })
    }
}

/// If so, the edition also tells the store's endpoint, in which the host's store may differ.
fn has_address(edition: &Edition, address: &str) -> bool {
    Config::parse(&edition.text).is_ok_and(|it| it.backup.address() == address)
}

/// The text of the file whose `[backup]` takes the place of that in the `latest` settings, which are those of `edition`.
/// Until now the node has had the `present` ones.
fn other_store<'a>(
    own: &'a OwnFile,
    edition: &Edition,
    latest: &Config,
    present: &Config,
    scope: Scope,
) -> Result<Option<&'a str>> {
    let store = latest.backup.store_id();
    match edition.choose_store(store, &own.config, present.backup.store_id() == store) {
        StoreChoice::Applied => Ok(None),
        StoreChoice::Hosts => Ok(Some(&own.text)),
        // If the cluster still runs elsewhere, this is a copy.
        StoreChoice::Moved => {
            Ok((scope == Scope::Whole && check_unused(latest).is_err()).then_some(""))
        }
        StoreChoice::Unclear if scope == Scope::Shards => Ok(None),
        StoreChoice::Unclear => bail!(
            "the cluster last archived to {}, but {} names {}, which may be a new store or a former \
             one. Say which is meant with `waybill plan-restore --archive keep` or `--archive file`, \
             and restore from that plan",
            latest.backup.address(),
            own.path.display(),
            own.config.backup.address()
        ),
    }
}

/// The news with which a node is restored. It is written together with the data.
pub struct RestoredNews<'a> {
    own: OwnFile,
    name: &'a str,
    news: News,
    outcome: AppliedFile,
    plan: Plan,
}

impl<'a> RestoredNews<'a> {
    /// The node makes a plan of its own.
    pub fn new(path: &Path, name: &'a str, source: &Source, is_whole: bool) -> Result<Self> {
        let (own, scope) =
            (OwnFile::read(path)?, if is_whole { Scope::Whole } else { Scope::Shards });
        let Choice { mut news, outcome, mut plan, config, is_same_fleet } =
            Choice::make(&own, Some(name), own.read_news(name)?, source, scope)?;
        if is_whole {
            // Whoever needs the holders says why they cannot be read.
            let holders = setting::holders(source, &own.config.cluster).unwrap_or_default();
            note_addresses(&own, &holders, &plan)?;
            if is_same_fleet {
                plan.holders = whole_shards_of_successors(&config, &news, name, &holders);
                news.holders.merge(&plan.holders);
            }
        }
        Ok(RestoredNews { own, name, news, outcome, plan })
    }

    /// Fails if the node knows of a later file or holder than the plan, since it would bring that back at its start.
    pub fn of_plan(path: &Path, name: &'a str, plan: Plan) -> Result<Self> {
        let own = OwnFile::read(path)?;
        let (mut news, planned) = (own.read_news(name)?, plan.config()?);
        plan.keep_strangers_out(&own, Some(name), &mut news)?;
        let present = own.in_force(Some(name), &news)?.1;
        let advice = format!(
            "Make the plan on this host, with --name {name}, and restore every node from that"
        );
        if let Err(why) = planned.check_follows(&present) {
            bail!("{name} cannot take up the plan's cluster file: {why}. {advice}");
        }
        for seat in present.node_ids().filter(|&it| !planned.nodes[it].is_removed()) {
            // A plan that replaces a banned machine may issue a generation for the second time. Whichever holder then
            // lost the seat would delete its data, with no undo.
            let has_rival = plan.holders.get(seat).is_some_and(|it| is_rival(&news, it))
                && planned.check_not_banned(present.holder_name(seat)).is_ok();
            ensure!(
                present.nodes[seat].generation <= planned.nodes[seat].generation && !has_rival,
                "the plan does not know that {} has taken the seat of {}. {advice}",
                present.holder_name(seat),
                present.nodes[seat].name
            );
        }
        (news.file, news.restoration) = (Some(plan.file.clone()), None);
        news.holders.merge(&plan.holders);
        note_addresses(&own, &plan.holders, &plan)?;
        Ok(RestoredNews { own, name, news, outcome: AppliedFile::Unneeded, plan })
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn outcome(&self) -> &AppliedFile {
        &self.outcome
    }

    /// The settings to restore by, with these holders too. The machine claims its `former` seat, unless it knows better.
    ///
    /// Each claims only its own, so a seat whose spare is not restored goes back to the machine of its table.
    pub fn config(&mut self, holders: &Holders, former: Option<&Holder>) -> Result<Config> {
        let mut config = self.own.in_force(Some(self.name), &self.news)?.1;
        config.seat(holders);
        if let Some(former) = former.filter(|it| it.seat().0 < config.nodes.len()) {
            let is_own = config.listed(self.name).is_some_and(|it| it.0.peer == former.node.peer);
            let knows_better = config.seat_of(self.name, None).is_some()
                || self.news.restored_seats.contains_key(&(former.seat().0 as u32));
            if is_own && !knows_better
                || config.check_not_banned(config.holder_name(former.seat())).is_err()
            {
                self.news.holders.insert(former);
            }
            config.seat(&former.into());
        }
        Ok(config)
    }

    /// Takes in what the machines that run have told. A node that is restored beside them would hear it only after its start.
    pub fn hear(&mut self, news: &News) {
        self.news.merge(news);
    }

    pub(super) fn save_with(&self, changes: &mut Changes) -> Result<()> {
        self.own.save_news_with(changes, self.name, &self.news)
    }
}

/// Whether the news has another machine in that seat, with the same generation.
pub(super) fn is_rival(news: &News, holder: &Holder) -> bool {
    let known = news.holders.get(holder.seat());
    known.is_some_and(|it| it.generation == holder.generation && it.node.name != holder.node.name)
}

/// The source's `holders` of each of this machine's shards in which all seats have changed hands. The machine must yield
/// to those, or they and the first machines could each found the shard. In any other shard the two sets share a machine.
fn whole_shards_of_successors(
    config: &Config,
    news: &News,
    name: &str,
    holders: &Holders,
) -> Holders {
    let successor = |&seat: &NodeId| {
        holders.get(seat).filter(|it| {
            it.generation > config.nodes[seat].generation
                && config.check_not_banned(&it.node.name).is_ok()
                && !news.restored_seats.contains_key(&(seat.0 as u32))
        })
    };
    let mut found = Holders::default();
    for &shard in config.seat_of(name, None).iter().flat_map(|&it| &config.nodes[it].shards) {
        let all: Option<Vec<_>> = config.full_hosts(shard).iter().map(successor).collect();
        all.into_iter().flatten().for_each(|it| _ = found.insert(it));
    }
    found
}

/// A machine that has joined may have lost the only addresses of its peers with its data folder.
fn note_addresses(own: &OwnFile, holders: &Holders, plan: &Plan) -> Result<()> {
    let machines = holders.iter().map(|it| it.node.clone());
    let machines = machines.filter(|it| own.joined.is_some() && !plan.strangers.has(&it.peer));
    own.addresses.note(&own.config, addresses::Source::Heard, machines.collect())
}

/// Fails unless the archive shows that its cluster has stopped writing. This watches it until its next segment is overdue.
pub(super) fn check_unused(config: &Config) -> Result<()> {
    let Some(access) = Access::of(&config.backup) else { return Ok(()) };
    // One shard may write on while another is down.
    let end = || {
        let archive = Archive::open(&access)?;
        let own = archive.catalogs.iter().find(|it| it.folder == config.cluster);
        let own = own.context("it shows nothing of that cluster")?;
        let ends = own.shards().into_iter().map(|it| own.last_date(it));
        anyhow::Ok(Vec::from_iter(ends))
    };
    let first = end().context("it cannot be read")?;
    let quiet = today().since(first.iter().copied().max().unwrap_or_default());
    let overdue_in = (config.backup.log_every + UPLOAD_TAKES).saturating_sub(quiet);
    ensure!(
        overdue_in <= WATCH_MAX,
        "its next segment is not overdue for another {} s",
        overdue_in.as_secs()
    );
    let until = Instant::now() + overdue_in;
    while Instant::now() < until {
        thread::sleep(UPLOAD_TAKES / 4);
        ensure!(end().context("it cannot be read")? == first, "that is still writing to it");
    }
    Ok(())
}

/// The machines in the last applied file that the cluster's own store has, if it has any.
pub(super) fn applied_machines(config: &Config) -> Result<Machines> {
    let Some(access) = Access::of(&config.backup) else { return Ok(Machines::default()) };
    let source = Source::Archive { access, date: Default::default(), cluster: None };
    let applied =
        latest(&source, &config.cluster)?.map(|it| Config::parse(&it.text)).transpose()?;
    Ok(applied.as_ref().map(Machines::of).unwrap_or_default())
}

/// A new cluster on other machines may have been given the same name.
fn continues(later: &Config, present: &Config) -> bool {
    let is_kept =
        |old: &Node| later.nodes.iter().any(|it| it.name == old.name && it.peer == old.peer);
    later.cluster == present.cluster
        && later.check_follows(present).is_ok()
        && present.nodes.iter().all(is_kept)
}

fn latest(source: &Source, cluster: &str) -> Result<Option<Edition>> {
    let bytes = match source {
        Source::Folder(folder) => return setting::APPLIED.read(folder)?.undamaged(),
        Source::Archive { access, .. } => {
            let bucket = access.open()?;
            let objects = bucket.list(&format!("{cluster}/{NAME}"))?;
            // The address may end with the cluster's name.
            let objects = objects.into_iter().chain(bucket.list(NAME)?);
            let names =
                BTreeMap::from_iter(objects.filter_map(|(name, _)| Some((stamp_in(&name)?, name))));
            let Some(last) = last_applied(names.keys().copied()) else { return Ok(None) };
            bucket.get(&names[&last])?
        }
    };
    read(&mut &bytes[..]).map(Some)
}

/// An edition's revision and time.
type Stamp = (u32, u64);

fn stamp_in(name: &str) -> Option<Stamp> {
    let (revision, time) = name.rsplit('/').next()?.split_once('-')?;
    Some((revision.parse().ok()?, time.parse().ok()?))
}

/// Times decide, since a restore can take revisions back. A provisional edition has no time, and follows the revision
/// before its own.
fn last_applied(mut all: impl Iterator<Item = Stamp> + Clone) -> Option<Stamp> {
    let last = all.clone().max_by_key(|&(revision, time)| (time, revision))?;
    all.find(|&it| it == (last.0.saturating_add(1), 0)).or(Some(last))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_provisional_edition_is_the_last_only_if_it_follows_the_latest_in_time() {
        let last = |all: &[Stamp]| last_applied(all.iter().copied());
        assert_eq!(last(&[(2, 0)]), Some((2, 0)));
        assert_eq!(last(&[(2, 10), (3, 0)]), Some((3, 0)));
        assert_eq!(last(&[(2, 10), (3, 0), (3, 20)]), Some((3, 20)));
        assert_eq!(last(&[(2, 10), (3, 20), (4, 0), (2, 30)]), Some((2, 30)));
    }
}
