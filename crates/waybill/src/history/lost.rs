//! `waybill lost`: the jobs that a scheduler has taken from its schedule, and that have reached no queue.

use std::collections::{BTreeSet, HashSet};
use std::process::ExitCode;
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Context, Error, Result};
use cluster::{JobRoute, ShardId};
use host::history::{
    Ask, DEFAULT_GRACE, Found, Query, Removal, Sighted, Verdicts, Watch, sightings,
};
use serde_json::json;

use super::settle::{self, Settled, Settlement};
use super::shards::{Shards, each_of};
use super::{Scope, outages, print, record_id};
use crate::status::CANNOT_TELL;

/// So many of the jobs whose delivery is unproven are shown.
const UNPROVEN_SHOWN: usize = 20;

#[derive(clap::Args)]
#[command(
    after_help = "For Sidekiq: waybill lost --from schedule --from retry --into 'queue:*' --id jid\n\n\
    Exits with 0 if no job is lost or all have now been settled, with 1 if some are lost, and with 3 if it \
    cannot tell. A [[lost]] table in the cluster file, with the same keys, makes this an alarm."
)]
pub struct Args {
    /// The key from which the scheduler takes jobs, or a pattern. May be repeated
    #[arg(long, value_name = "KEY", required = true)]
    from: Vec<String>,
    /// The list, set or sorted set to which it then adds them, or a pattern. May be repeated
    #[arg(long, value_name = "KEY", required = true)]
    into: Vec<String>,
    /// The field of a job's JSON that identifies it, such as jid or headers.id [default: whole jobs are
    /// compared]
    #[arg(long, value_name = "FIELD")]
    id: Option<String>,
    /// For jobs that are not JSON: a regular expression whose first match, or its first group, identifies one
    #[arg(long, value_name = "REGEX", conflicts_with = "id")]
    id_pattern: Option<String>,
    /// How long a scheduler may hold jobs without delivering any of them [default: 5s, and for as long as a
    /// node is silent or cut off]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    grace: Option<Duration>,
    /// Put the lost jobs with these ids back where they were taken from, once you know that they have not run. Each goes
    /// back only once. This is refused if any has turned up where the options do not look, or if no job at all has arrived
    /// where they do. With no id, it only makes those checks
    #[arg(long, value_name = "ID", num_args = 0.., value_delimiter = ',', value_parser = record_id)]
    put_back: Option<Vec<u64>>,
    /// A key that is no queue, but keeps copies of jobs, as a log does. Or a pattern. May be repeated
    #[arg(long, value_name = "KEY", requires = "put_back")]
    ignore: Vec<String>,
    /// Put them back all the same. You vouch for --into and --id, or jobs run twice
    #[arg(long, requires = "put_back")]
    accept_risk: bool,
    /// Give the lost jobs up, so that they are named no more
    #[arg(long, conflicts_with = "put_back")]
    dismiss: bool,
    #[command(flatten)]
    scope: Scope,
}

struct Outcome {
    verdicts: Verdicts,
    lost: Vec<Removal>,
    /// The latest of [`Verdicts::unproven`].
    unproven: Vec<Removal>,
    /// Why there may be more.
    doubts: Vec<String>,
    /// Why they have not been put back.
    objections: Vec<String>,
    settled: Option<Settled>,
    /// How many of the lost jobs have been neither put back nor dismissed.
    left: usize,
}

impl Args {
    pub fn run(self) -> ExitCode {
        let outcome = match self.examine() {
            Ok(outcome) => outcome,
            Err(error) => {
                eprintln!("error: {error:#}");
                return CANNOT_TELL.into();
            }
        };
        if self.scope.json {
            outcome.print_json()
        } else {
            outcome.print(&self.from.join(" or "))
        }
        if !outcome.objections.is_empty() {
            CANNOT_TELL.into()
        } else if outcome.left > 0 {
            ExitCode::FAILURE
        } else if outcome.doubts.is_empty() {
            ExitCode::SUCCESS
        } else {
            CANNOT_TELL.into()
        }
    }

    fn examine(&self) -> Result<Outcome> {
        let (from, into) = (self.from.clone(), self.into.clone());
        let route =
            JobRoute { from, into, id: self.id.clone(), id_pattern: self.id_pattern.clone() };
        route.id_regex().context("--id-pattern is no regular expression")?;
        let shards = self.scope.connect()?;
        let mut outcome =
            self.judge(route.clone(), &shards).context("cannot tell which jobs are lost")?;
        if let Some(ids) = &self.put_back {
            self.put_back(ids, &route, &mut outcome, &shards)?;
        } else if let Some((ids, scope)) =
            search_for_lost(&outcome.verdicts).filter(|_| self.dismiss)
        {
            outcome.settled = Some(settle::settle(&shards, &ids, scope, Settlement::Dismiss)?);
            outcome.left = 0;
        }
        Ok(outcome)
    }

    /// A job that its scheduler has run itself looks lost too. Only the operator can tell, so no job goes back unless it is named.
    fn put_back(
        &self,
        ids: &[u64],
        route: &JobRoute,
        outcome: &mut Outcome,
        shards: &Shards,
    ) -> Result<()> {
        let mut others = BTreeSet::from_iter(ids.iter().copied());
        let is_meant = |it: &&Removal| ids.is_empty() || others.remove(&it.id);
        let meant = Vec::from_iter(outcome.lost.iter().filter(is_meant).cloned());
        if !others.is_empty() {
            let others = Vec::from_iter(others);
            let settled = settle::records(shards, &others, Query::default())?.settled;
            let unknown = others.iter().filter(|id| !settled.contains(id));
            outcome
                .objections
                .extend(unknown.map(|id| format!("{id:016x} is not among the lost jobs.")));
        }
        if !self.accept_risk && !meant.is_empty() {
            let objections = self.objections(route, &meant, &outcome.verdicts, shards);
            let objections = objections.context("cannot check the options; nothing was changed")?;
            outcome.objections.extend(objections);
        }
        if outcome.objections.is_empty() && !ids.is_empty() {
            let after =
                meant.first().filter(|_| meant.len() == ids.len()).map(|it| it.time.previous());
            let scope = Query { after: after.unwrap_or_default(), ..Query::default() };
            outcome.settled = Some(settle::settle(shards, ids, scope, Settlement::PutBack)?);
            outcome.left -= meant.len();
        }
        Ok(())
    }

    fn judge(&self, route: JobRoute, shards: &Shards) -> Result<Outcome> {
        let grace = self.grace.unwrap_or(DEFAULT_GRACE);
        let mut watch = Watch::new(route, self.scope.db, grace, self.scope.since);
        let mut look = || {
            watch
                .look(&shards.config, &mut |all, query| ask_each(shards, all, query))
                .map_err(Error::msg)
        };
        let mut verdicts = look()?;
        if let Some(wait) = verdicts.look_again_after {
            std::thread::sleep(wait);
            let earlier = std::mem::replace(&mut verdicts, look()?).unproven;
            let unproven = BTreeSet::from_iter(earlier.into_iter().chain(verdicts.unproven));
            verdicts.unproven = unproven.into_iter().collect();
        }
        let (mut lost, mut doubts) = (Vec::new(), self.doubts(&verdicts));
        if let Some((ids, scope)) = search_for_lost(&verdicts) {
            lost = settle::records(shards, &ids, scope)?.removals;
        }
        let mut unproven = Vec::new();
        if let Some(latest) = verdicts.unproven.rchunks(UNPROVEN_SHOWN).next() {
            let scope = Query { after: latest[0].0.previous(), ..Query::default() };
            let ids = Vec::from_iter(latest.iter().map(|it| it.1));
            unproven = settle::records(shards, &ids, scope)?.removals;
        }
        let mut objections = Vec::new();
        if self.grace.is_none() && !lost.is_empty() {
            let stalled = outages::stalled(shards, &lost);
            // An outage may have ended only just before its nodes were asked.
            if self.put_back.is_some() {
                std::thread::sleep(grace);
            }
            let mut ids = HashSet::<u64>::from_iter(look()?.lost.iter().map(|it| it.1));
            lost.iter()
                .filter(|it| stalled.contains(&it.node))
                .for_each(|it| _ = ids.remove(&it.id));
            lost.retain(|it| ids.contains(&it.id));
            verdicts.in_flight += verdicts.lost.extract_if(.., |it| !ids.contains(&it.1)).count();
            let reasons = if self.put_back.is_some() { &mut objections } else { &mut doubts };
            reasons.extend(stalled.iter().map(|node| {
                format!(
                    "{node} is silent or cannot write, so jobs may yet be pushed through it. \
                     Ask again when it is back, or give --grace if it or their scheduler is gone."
                )
            }));
        }
        let left = verdicts.lost.len();
        Ok(Outcome { verdicts, lost, unproven, doubts, objections, settled: None, left })
    }

    /// The evidence that the jobs only seem lost, because the options are wrong.
    fn objections(
        &self,
        route: &JobRoute,
        lost: &[Removal],
        verdicts: &Verdicts,
        shards: &Shards,
    ) -> Result<Vec<String>> {
        let ask: Ask = &mut |all, query| ask_each(shards, all, query);
        let sighted = sightings((route, &self.ignore), lost, &shards.config, ask);
        let mut objections = Vec::new();
        let deleted = Vec::from_iter(lost.iter().filter(|it| it.may_be_no_take()));
        objections.extend(deleted.first().map(|Removal { id, command, .. }| {
            format!(
                "{} went with a whole key, such as {id:016x} by {command}, so no scheduler may have had them. Add --accept-risk if they are still to run.",
                jobs(deleted.len())
            )
        }));
        for (key, Sighted { same, changed, is_trimmed }) in sighted.map_err(Error::msg)? {
            let key = key.escape_ascii();
            objections.extend(same.first().map(|id| {
                format!(
                    "{key} has since had {}, such as {id:016x}. Name it with --into if it is a queue, or with --ignore.",
                    jobs(same.len())
                )
            }));
            objections.extend(changed.first().map(|id| {
                format!(
                    "{key} has since had {} in another form, such as {id:016x}. Give an --id that stays the same, or name the key with --ignore if those are other jobs.",
                    jobs(changed.len())
                )
            }));
            objections.extend(is_trimmed.then(|| {
                format!(
                    "The stream {key} has changed since, and has dropped entries. Name it with --ignore if the scheduler adds none to it."
                )
            }));
        }
        if objections.is_empty() && !verdicts.has_any_arrived {
            objections.push(
                "Not one job has arrived, so nothing shows that --into and --id are right. Check them, and then \
                 ask about a longer time or add --accept-risk."
                    .into(),
            );
        }
        Ok(objections)
    }

    fn doubts(&self, verdicts: &Verdicts) -> Vec<String> {
        let Verdicts { beyond_reach, without_id, whole_since, .. } = *verdicts;
        let mut doubts = Vec::new();
        if let Some(stream) = verdicts.stream.as_ref().filter(|_| beyond_reach > 0) {
            doubts.push(format!(
                "The history cannot tell what became of {}, since it does not follow jobs into the stream {}. \
                 If the scheduler adds none there, name only lists, sets and sorted sets.",
                jobs(beyond_reach),
                stream.escape_ascii()
            ));
        } else if beyond_reach > 0 {
            doubts.push(format!(
                "The history cannot tell what became of {}: it lacks some of what the queues have held since. \
                 Ask about a shorter time with --since. If it is too short, raise storage.history_size.",
                jobs(beyond_reach)
            ));
        } else if whole_since.is_some()
            && (self.scope.since.is_some() || verdicts.taken == 0 || verdicts.lacks_removed_shard)
        {
            doubts.push("The history cannot tell of jobs that were taken before that.".into());
        }
        if without_id > 0 {
            let id = self.id.as_ref().or(self.id_pattern.as_ref()).map_or("", String::as_str);
            let jobs = jobs(without_id);
            doubts.push(format!("The history cannot tell what became of {jobs} without \"{id}\"."));
        }
        if !verdicts.unproven.is_empty() {
            doubts.push(format!(
                "The delivery of {} is unproven: the connection that took each is not known to have pushed it, \
                 and the equal item that has arrived may be another job. \
                 Give --id, or --id-pattern '.+' if no two jobs are equal.",
                jobs(verdicts.unproven.len())
            ));
        }
        doubts
    }
}

impl Outcome {
    fn print(&self, from: &str) {
        let Verdicts { ref lost, in_flight, taken, whole_since, .. } = self.verdicts;
        if !self.lost.is_empty() {
            print::table(&Vec::from_iter(&self.lost), &HashSet::new());
        }
        let since = whole_since.map(|it| format!(" since {}", print::date(it))).unwrap_or_default();
        match taken {
            0 => println!(
                "No job has been taken from {from}{since}. Those that were leased or moved to another key do not count."
            ),
            _ => println!(
                "{} left {from}{since}: {} lost, {in_flight} in flight.",
                jobs(taken),
                lost.len()
            ),
        }
        self.doubts.iter().for_each(|doubt| println!("{doubt}"));
        if self.lost.is_empty() && !self.unproven.is_empty() {
            println!("The latest of the unproven:");
            print::table(&Vec::from_iter(&self.unproven), &HashSet::new());
        }
        self.objections.iter().for_each(|objection| println!("{objection}"));
        if !self.objections.is_empty() {
            return println!("Nothing was put back.");
        } else if lost.len() == taken && taken > 1 && self.settled.is_none() {
            println!(
                "Not one has arrived. Check that --into names every queue, and that --id is right."
            );
        }
        self.settled.iter().for_each(|it| it.print(false));
        if self.left > 0 {
            println!(
                "Not put back: {}. A job that its scheduler ran itself looks lost too. Name those that have not run \
                 with --put-back ID..., and then give up the rest with --dismiss.",
                self.left
            );
        }
    }

    fn print_json(&self) {
        let Verdicts { in_flight, beyond_reach, without_id, taken, whole_since, .. } =
            self.verdicts;
        let outcome = json!({
            "lost": Vec::from_iter(self.lost.iter().map(|it| print::json(it, &HashSet::new()))),
            "unproven": self.verdicts.unproven.len(),
            "latest_unproven": Vec::from_iter(self.unproven.iter().map(|it| print::json(it, &HashSet::new()))),
            "taken": taken,
            "in_flight": in_flight,
            "cannot_tell": beyond_reach + without_id,
            "doubts": self.doubts,
            "objections": self.objections,
            "since": whole_since.map(print::date),
            "settled": self.settled.as_ref().map(|it| it.now),
        });
        println!("{outcome:#}");
    }
}

fn ask_each(
    shards: &Shards,
    asked: &[ShardId],
    query: &(dyn Fn(ShardId) -> Query + Sync),
) -> Vec<Result<Found, String>> {
    each_of(asked, |it| shards.ask(it, &query(it)).map_err(|why| format!("{why:#}")))
}

/// The ids of the lost jobs' records, and how far back those are. Absent if none is lost.
fn search_for_lost(Verdicts { lost, .. }: &Verdicts) -> Option<(Vec<u64>, Query)> {
    let scope = Query { after: lost.first()?.0.previous(), ..Query::default() };
    Some((lost.iter().map(|&(_, id)| id).collect(), scope))
}

fn jobs(count: usize) -> String {
    format!("{count} job{}", if count == 1 { "" } else { "s" })
}
