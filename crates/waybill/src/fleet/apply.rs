//! `waybill config` and `waybill apply`.
//!
//! An edit is checked by every machine, claimed in a shard's log, and then published. `journal/applying-a-file.md` says
//! why two edits of one revision never both succeed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::thread;

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, Edition, EditionRank, Role, ShardId};
use node::http::SURVEY_TIMEOUT;
use node::init::{Edit, Numbered, REDO};
use node::news::message::{Ask, Condition, File};
use node::news::{NotAnAdmin, OVERTAKEN, Relay, undone_by_first};
use wire::Claim;

use super::access::check_access;
use super::quorum::Quorum;
use super::{Roll, claim, list, machines, share};
use crate::login::LoginArgs;
use crate::status::ClusterFile;

#[derive(clap::Args)]
#[command(after_help = "It needs an admin's login, since the file has the hashes of passwords.")]
pub struct Show {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    login: LoginArgs,
}

#[derive(clap::Args)]
#[command(
    after_help = "Edit the cluster file, and run this with an admin's login. It raises `revision` in that \
    file. It exits with 1 and changes nothing if any node refuses the file, or if another edit has been \
    applied since the file was last current. A node that is down gets the change when it starts. \
    It also exits with 1 if too few nodes answer to rule out another edit."
)]
pub struct Apply {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Log the change in this shard, because the lowest is down. It then cannot add or remove nodes or shards
    #[arg(long, value_name = "N")]
    via_shard: Option<ShardId>,
    /// Go on although the file lacks edits that were made on the hosts
    #[arg(long)]
    undo_host_edits: bool,
    /// Only have the nodes check the file
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    login: LoginArgs,
}

impl Show {
    pub fn run(self) -> Result<()> {
        let (config, credentials) = self.login.locate(&self.cluster)?;
        let text = file_in_force(&mut Relay::new(&config, &credentials)?)?.text;
        match io::stdout().write_all(text.as_bytes()).and_then(|()| io::stdout().flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written.context("cannot print the file"),
        }
    }
}

fn file_in_force(relay: &mut Relay) -> Result<File> {
    let node = relay.node()?;
    relay.ask(node, Ask::File(()))?.into_file()
}

impl Apply {
    pub fn run(self) -> Result<()> {
        let (edit, credentials) = (Edit::read(&self.cluster.path())?, self.login.credentials());
        let config = edit.locate(&credentials)?;
        let mut relay = Relay::new(&config, &credentials)?;
        relay.avoid(&edit.config().security.banned);
        let File { text, latest, .. } = file_in_force(&mut relay)?;
        ensure!(
            !text.starts_with(crate::serve::HEADING),
            "`waybill serve` takes its settings from its options; start it again with --set"
        );
        let present = Config::parse(&text).context("this program cannot read the file in force")?;
        let unchanged = edit.numbered(present.revision, &present)?;
        let is_unchanged = unchanged.was_applied_as(&present);
        let check_edit = |present: &Config, relay: &mut Relay| {
            edit.check_follows(present)?;
            check_access(edit.config(), present, unchanged.text.len(), relay)?;
            check_bans(edit.config(), present, &config)?;
            edit.config().check_new_values(Some(present)).map_err(anyhow::Error::msg)?;
            check_memory(edit.config(), present)
        };
        if !is_unchanged {
            check_edit(&present, &mut relay)?;
        }
        let (shard, is_lowest) = self.shard(edit.config(), &present)?;
        let names = machines_to_ask(edit.config(), &present, &config);
        let mut running = present.clone();
        running.keep_paths_of(&config);
        running.seat(&config.holders());
        let quorum = Quorum { running, new: edit.config(), needs_most: !is_lowest };
        let may_undo = self.undo_host_edits || is_unchanged;
        let mut change =
            Change { edit: &edit, present, latest, names, shard, relay, quorum, may_undo };
        if is_unchanged && change.is_in_force(&unchanged)? {
            println!("This file is in force already, as revision {}.", change.present.revision);
            if !self.dry_run {
                save(&edit, &unchanged);
            }
            return Ok(());
        }
        if is_unchanged {
            // It would undo edits on the hosts, and so is a change after all.
            check_edit(&change.present, &mut change.relay)?;
        }
        if self.dry_run {
            let roll = change.check(&change.numbered(change.present.revision + 1)?)?;
            println!("{} nodes would take this file up.", roll.conditions.len());
            describe(&roll);
            return Ok(());
        }
        change.carry_out()
    }

    /// The shard that logs the change, and whether that is the lowest.
    fn shard(&self, new: &Config, present: &Config) -> Result<(ShardId, bool)> {
        let lowest = present.shard_ids().find(|&it| new.has_shard(it));
        let lowest = lowest.context("the file has none of the shards that are in use")?;
        let Some(other) = self.via_shard.filter(|&it| it != lowest) else {
            return Ok((lowest, true));
        };
        ensure!(present.has_shard(other), "the cluster has no shard {other}");
        let seats = |it: &Config| Vec::from_iter(it.nodes.iter().map(|it| it.shards.clone()));
        ensure!(
            seats(new) == seats(present),
            "only shard {lowest} can log a change of nodes or shards; leave out --via-shard"
        );
        Ok((other, false))
    }
}

/// Until a first file has been applied, `running` has the tables of the edit, and not those in force.
fn machines_to_ask(new: &Config, present: &Config, running: &Config) -> Vec<String> {
    let all = BTreeSet::from_iter([machines(present), machines(running)].concat());
    let is_added = |name: &str| new.listed(name).is_some() && present.listed(name).is_none();
    all.into_iter().filter(|name| !is_added(name) && new.check_not_banned(name).is_ok()).collect()
}

/// A size with no unit is in bytes. Such a limit would refuse every push, and evict every cache key.
fn check_memory(new: &Config, present: &Config) -> Result<()> {
    let bytes = new.limits.max_memory;
    ensure!(
        bytes >= 1000 || bytes == present.limits.max_memory,
        "limits.max_memory is only {bytes} bytes. Give the size with its unit, such as \"8 GiB\""
    );
    Ok(())
}

fn check_bans(new: &Config, present: &Config, running: &Config) -> Result<()> {
    for name in new.security.banned.iter().filter(|name| running.listed(name).is_none()) {
        // A spare that has joined is no longer listed once it is banned.
        if present.check_not_banned(name).is_ok() {
            eprintln!("warning: no node is named {name}, so its ban only stops an unused token.");
        }
    }
    for shard in running.shard_ids() {
        let holders = running.hosts(shard).iter().map(|&seat| running.holder_name(seat));
        let staying = holders.clone().filter(|name| new.check_not_banned(name).is_ok()).count();
        ensure!(
            2 * staying > holders.len(),
            "`security.banned` would leave shard {shard} with no majority; drain those nodes first"
        );
    }
    Ok(())
}

fn check_saved(roll: &Roll) -> Result<()> {
    let unsaved =
        roll.conditions.iter().filter_map(|(name, it)| Some((name, it.unsaved.as_ref()?)));
    let lines = String::from_iter(unsaved.map(|(name, why)| format!("\n  {name}: {why}")));
    ensure!(
        lines.is_empty(),
        "some nodes use it but could not save it, and would lose it if all restarted. They keep \
         trying, so mend their disks and run this again:{lines}"
    );
    Ok(())
}

struct Change<'a> {
    edit: &'a Edit,
    present: Config,
    /// The edition that was edited.
    latest: Option<EditionRank>,
    names: Vec<String>,
    shard: ShardId,
    relay: Relay<'a>,
    quorum: Quorum<'a>,
    /// Whether it may undo edits that were made on the hosts.
    may_undo: bool,
}

impl Change<'_> {
    /// Whether the nodes run on the file that was last applied, and not on edits of it.
    fn is_in_force(&mut self, file: &Numbered) -> Result<bool> {
        let mut roll = self.check(file)?;
        if host_edits(&roll).is_some() {
            return Ok(false);
        }
        if self.latest.is_some_and(EditionRank::is_provisional) {
            self.quorum.needs_most = true;
            let behind =
                roll.conditions.extract_if(.., |_, it| it.revision < self.present.revision);
            roll.silent.extend(behind.map(|(name, _)| name));
        }
        ensure!(self.quorum.is_in(&roll)?, "{}", may_have_rival(&roll));
        check_saved(&roll).map(|()| true)
    }

    fn carry_out(&mut self) -> Result<()> {
        let (claim, file, checked) = self.claim()?;
        let (revision, new) = (claim.revision, self.edit.config());
        let is_provisional = !self.quorum.is_in(&checked)?;
        // It must rank below any rival, and its nodes must be able to take that up in its place.
        let can_yield = revision == claim.base + 1
            && !self.latest.is_some_and(EditionRank::is_provisional)
            && Config::parse(&file.text)?.has_same_placement(&self.present);
        ensure!(
            !is_provisional || can_yield,
            "too few nodes answer to rule out another edit, so nothing was changed. Start {}, or edit \
             the file on the hosts and reload them",
            list(&checked.silent)
        );
        let time = if is_provisional { 0 } else { claim.logged.nanos() };
        let edition = Edition { revision, time, text: file.text.clone(), ..Edition::default() };
        let names = Vec::from_iter(checked.conditions.keys().cloned());
        let published = Roll::call(&mut self.relay, &names, Ask::Publish(edition));
        // Another edit may have ended the login too.
        let ends_login = self.present.users.is_empty() != new.users.is_empty()
            || self
                .present
                .users
                .iter()
                .any(|it| it.role == Role::Admin && !new.users.contains(it));
        if ends_login && published.as_ref().is_err_and(|it| it.is::<NotAnAdmin>()) {
            save(self.edit, &file);
            println!("Revision {revision} is in force, and has ended this login.");
            println!("`waybill status` names any node that could not save it.");
            describe(&checked);
            ensure!(!is_provisional, "{}", may_have_rival(&checked));
            return Ok(());
        }
        let mut roll = published
            .with_context(|| format!("revision {revision} may be in force; run this again"))?;
        let last = match claim::make(&mut self.relay, self.shard, claim) {
            Err(problem) if problem.is::<NotAnAdmin>() => claim,
            last => last
                .with_context(|| format!("revision {revision} may be in force; run this again"))?,
        };
        // A node that has a later revision may never have had this one.
        let is_outranked = roll.conditions.values().any(|it| it.revision > revision);
        ensure!(
            (last == claim || last.base >= revision)
                && !is_outranked
                && !roll.refusals.contains_key(OVERTAKEN),
            "another edit was applied at the same time, and may have replaced this one. See `waybill config`"
        );
        save(self.edit, &file);
        for (name, condition) in roll.conditions.extract_if(.., |_, it| it.revision < revision) {
            let why = condition.refusal.unwrap_or("it keeps an earlier revision".into());
            roll.refusals.entry(why).or_default().push(name);
        }
        println!("Revision {revision} is in force on {} nodes.", roll.conditions.len());
        if let (Some(store), None) = (&self.present.backup.to, &new.backup.to) {
            println!("It has no [backup], so NOTHING IS ARCHIVED to {store} any more.");
        }
        roll.silent.splice(..0, checked.silent.clone());
        describe(&Roll { silent: roll.silent.clone(), ..checked });
        if let Some(lines) = roll.complaint() {
            bail!("some nodes have not taken it up:{lines}");
        }
        ensure!(!is_provisional && self.quorum.is_in(&roll)?, "{}", may_have_rival(&roll));
        check_saved(&roll)
    }

    /// If another claim is in the way, its operator may have died before any node had the file. So this waits for that
    /// file to show, and otherwise claims the revision after it.
    fn claim(&mut self) -> Result<(Claim, Numbered, Roll)> {
        let (base, shard) = (self.present.revision, self.shard);
        let mut last = base;
        loop {
            let revision = last.checked_add(1).context("no revision is left; use --via-shard")?;
            let file = self.numbered(revision)?;
            let mut checked = self.check(&file)?;
            if let Some(creator) = share::creator(&checked) {
                let ask = Ask::CreateArchive(self.request(&file));
                self.relay.ask(creator, ask).context("the file was not applied")?;
                checked = self.check(&file)?;
            }
            let own = Claim { revision, base, edition: file.edition, ..Claim::default() };
            let standing = claim::make(&mut self.relay, shard, own).with_context(|| {
                format!(
                    "shard {shard} does not log the change, so nothing was changed. If it is down, name \
                     another with --via-shard"
                )
            })?;
            if standing != (Claim { logged: standing.logged, ..own }) {
                ensure!(last == base, "{OVERTAKEN}. {REDO}");
                thread::sleep(2 * SURVEY_TIMEOUT);
                last = standing.revision;
                continue;
            }
            if last != base {
                checked = self.check(&file)?;
                // Only holders count for an edit, and replaced machines may be silent for good.
                let running = &self.quorum.running;
                let heard =
                    checked.conditions.keys().filter(|it| running.seat_of(it, None).is_some());
                ensure!(
                    heard.count() > checked.silent_holders(running).len(),
                    "revision {last} may be in force on the nodes that do not answer, so nothing was changed"
                );
            }
            return Ok((standing, file, checked));
        }
    }

    fn numbered(&self, revision: u32) -> Result<Numbered> {
        self.edit.numbered(revision, &self.present)
    }

    fn request(&self, file: &Numbered) -> File {
        File { text: file.text.clone(), latest: self.latest, original: None }
    }

    fn check(&mut self, file: &Numbered) -> Result<Roll> {
        let ask = Ask::Check(self.request(file));
        let mut roll = Roll::call(&mut self.relay, &self.names, ask)?;
        ensure!(!roll.refusals.contains_key(OVERTAKEN), "{OVERTAKEN}. {REDO}");
        if let Some(lines) = roll.complaint() {
            bail!("the file was refused, and nothing was changed:{lines}");
        }
        if self.latest.is_none() {
            self.compare_hosts(&mut roll, &file.text)?;
        }
        if let Some(edits) = host_edits(&roll).filter(|_| !self.may_undo) {
            bail!(
                "this file would undo {edits}. Nothing was changed. Make the same edits in it, or add \
                 --undo-host-edits"
            );
        }
        share::check_shared(&roll)?;
        Ok(roll)
    }

    /// Before the first edition, no node can tell by itself whether its host's file has been edited.
    fn compare_hosts(&mut self, roll: &mut Roll, new: &str) -> Result<()> {
        let (mut names, mut hosts) =
            (Vec::from_iter(roll.conditions.keys().cloned()), BTreeMap::new());
        // A spare that has joined has its token's file.
        names.retain(|name| self.edit.config().listed(name).is_some());
        let mut originals = BTreeMap::<String, usize>::new();
        // A large fleet's files would not fit one reply.
        for some in names.chunks(16) {
            for (name, answer) in self.relay.ask_all(some, Ask::File(()))? {
                if let Ok(Ok(File { text, original, .. })) = answer.map(|it| it.into_file()) {
                    *originals.entry(original.unwrap_or_else(|| text.clone())).or_default() += 1;
                    hosts.entry(text).or_insert_with(Vec::new).push(name);
                }
            }
        }
        let most = originals.values().max();
        let bases = Vec::from_iter(originals.iter().filter(|it| Some(it.1) == most).take(2));
        for (own, names) in &hosts {
            let are_most = 2 * names.len() > originals.values().sum();
            let edits = Vec::from_iter(
                bases.iter().flat_map(|it| undone_by_first(own, are_most, it.0, new)),
            );
            for name in names {
                roll.conditions
                    .entry(name.clone())
                    .and_modify(|it| it.host_edits.extend_from_slice(&edits));
            }
        }
        Ok(())
    }
}

fn may_have_rival(roll: &Roll) -> String {
    format!(
        "the nodes that answer have this file, but they are too few to rule out another edit, which would \
         replace it. Run this again once more of these are back: {}",
        list(&roll.silent)
    )
}

/// The nodes that name any `settings`, and those settings.
fn summarize(roll: &Roll, settings: fn(&Condition) -> &[String]) -> Option<(String, String)> {
    let naming = roll.conditions.iter().filter(|(_, it)| !settings(it).is_empty());
    let names = Vec::from_iter(naming.clone().map(|(name, _)| name.clone()));
    let all = BTreeSet::from_iter(naming.flat_map(|(_, it)| settings(it)).cloned());
    (!names.is_empty()).then(|| (list(&names), Vec::from_iter(all).join(", ")))
}

fn host_edits(roll: &Roll) -> Option<String> {
    let (names, settings) = summarize(roll, |it| &it.host_edits)?;
    Some(format!("edits on the hosts of {names}: {settings}"))
}

/// The change stands even if this fails.
fn save(edit: &Edit, file: &Numbered) {
    if let Err(problem) = edit.save(file) {
        eprintln!("warning: {problem:#}. Make your next change in what `waybill config` prints.");
    }
}

fn describe(roll: &Roll) {
    if !roll.silent.is_empty() {
        println!("No answer from {}. Each gets the file when it is back.", list(&roll.silent));
    }
    if let Some(edits) = host_edits(roll) {
        println!("It undoes {edits}.");
    }
    if let Some((names, settings)) = summarize(roll, |it| &it.awaits_restart) {
        println!("These wait for `waybill restart` on {names}: {settings}.");
    }
}
