//! Every replica's history has every item that was removed, and `waybill lost` names the jobs that schedulers dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::JobRoute;
use host::history::{Find, Found, Query, Question, Removal, Watch};
use order::Time;

use super::model::{Effect, Model};
use crate::system::history::FollowUp;
use crate::system::storage::Hosted;
use crate::system::workload::large;
use crate::system::{Verdict, World, promise};

/// Returns how many records the shards have, and how many jobs were rightly named as lost.
pub fn check(world: &World, model: &Model) -> Verdict<(u64, u64)> {
    world.fill_history_gaps();
    let mut shards = BTreeMap::new();
    for hosted in world.hosted() {
        let found = read_all(hosted);
        check_replica(world, model, hosted.shard, &found)?;
        shards.insert(hosted.shard, found);
    }
    let records = Vec::from_iter(shards.values().flat_map(|it| &it.removals));
    let is_whole = shards.values().all(|it| it.gaps.is_empty())
        && records.iter().all(|it| it.item.is_some())
        && world.history.removals.is_empty();
    let is_on_record = |take: &Effect| {
        let is_removed = world.history.removals.iter().any(|&(shard, _)| shard == take.shard);
        let has_it = |it: &Found| !it.gaps.iter().any(|gap| gap.contains(take.stamp.nanos()));
        !is_removed && shards.get(&take.shard).is_some_and(has_it)
    };
    Ok((records.len() as u64, check_lost(world, model, &records, is_whole, is_on_record)?))
}

impl World {
    /// The whole history of each shard, as one of its replicas has it.
    pub fn records_by_shard(&self) -> BTreeMap<usize, Found> {
        let replicas = BTreeMap::from_iter(self.hosted().map(|it| (it.shard, it)));
        replicas.into_iter().map(|(shard, it)| (shard, read_all(it))).collect()
    }
}

fn read_all(hosted: &Hosted) -> Found {
    let question = Some(Question::Find(Find { limit: u64::MAX, ..Find::default() }));
    let query = Query { question, ..Query::default() };
    query.find_all(|page| hosted.search(page)).expect("that is a valid query")
}

fn name_of(removal: &Removal) -> String {
    large::deflate(&String::from_utf8_lossy(removal.value().unwrap_or_default()))
}

fn check_replica(world: &World, model: &Model, shard: usize, found: &Found) -> Verdict {
    // The only replica that applied an envelope may have lost its disk before any peer could copy the records.
    // On a small disk, the history gives way to the log.
    let (gaps, may_lack) = (&found.gaps, world.has_lost_disks || world.has_small_disks);
    promise!("history", gaps.is_empty() || may_lack, "shard {shard} lacks {gaps:?}");
    let mut unmatched = BTreeMap::<(Time, String), Vec<&Removal>>::new();
    for removal in found.removals.iter().filter(|it| it.moved_to.is_none()) {
        unmatched.entry((removal.time, name_of(removal))).or_default().push(removal);
    }
    let is_lone_pop = |it: &Removal| it.request == "command" && it.command.contains("pop");
    unmatched.values_mut().for_each(|equal| equal.sort_by_key(|it| is_lone_pop(it)));
    let is_covered =
        |time: Time| time <= found.now && !gaps.iter().any(|it| it.contains(time.nanos()));
    for (&write, effect) in &model.effects {
        for item in effect.took.iter().filter(|_| effect.shard == shard && is_covered(effect.stamp))
        {
            let record = unmatched.get_mut(&(effect.stamp, item.clone())).and_then(Vec::pop);
            let describe = || world.history.describe(write);
            promise!("history", record.is_some(), "{item} is on no record, after {}", describe());
        }
    }
    // The model does not follow the keys of a background load.
    let keys = world.history.calls.iter().filter_map(|it| it.ask.key());
    let keys = BTreeSet::from_iter(keys.map(str::as_bytes));
    let is_modelled = |it: &Removal| keys.contains(&it.key[..]) && is_covered(it.time);
    let invented = unmatched.values().flatten().find(|it| is_lone_pop(it) && is_modelled(it));
    promise!("history", invented.is_none(), "no pop made this record: {invented:?}");
    Ok(())
}

/// Ordinary workers take from the schedulers' keys too, and push nothing. So this judges only the schedulers' items.
fn check_lost(
    world: &World,
    model: &Model,
    records: &[&Removal],
    is_whole: bool,
    is_on_record: impl Fn(&Effect) -> bool,
) -> Verdict<u64> {
    let history = &world.history;
    let from = history.follow_ups.iter().filter_map(|it| history.calls[it.removal].ask.key());
    let from = BTreeSet::from_iter(from).into_iter().map(String::from).collect::<Vec<_>>();
    if from.is_empty() {
        return Ok(0);
    }
    let route = JobRoute { from, into: vec!["*sent*".into()], ..JobRoute::default() };
    let looked = world.look_for_lost_jobs(&mut Watch::new(route, None, Duration::ZERO, None));
    promise!("history", looked.is_ok(), "{looked:?}");
    let verdicts = looked.unwrap_or_default();
    promise!("history", verdicts.beyond_reach == 0 || !is_whole, "it cannot tell: {verdicts:?}");
    let ids = BTreeSet::from_iter(verdicts.lost.iter().map(|(_, id)| id));
    let named = records.iter().filter(|it| ids.contains(&it.id));
    let named = BTreeSet::from_iter(named.map(|it| (it.time, name_of(it))));
    let (mut lost, mut untraced) = (0, 0);
    for FollowUp { removal, item, push, .. } in &history.follow_ups {
        // A long item is known here only by its beginning.
        let Some((_, taken)) = model.effect_of(*removal).filter(|(_, it)| it.took.contains(item))
        else {
            continue;
        };
        let is_named = named.contains(&(taken.stamp, item.clone()));
        let describe = || history.describe(*removal);
        if let Some(push) = push.filter(|&push| model.effect_of(push).is_some()) {
            let is_same =
                history.calls[push].ask.writes().iter().any(|it| it.ends_with(&format!(" {item}")));
            promise!("history", !(is_same && is_named), "{item} is not lost: {}", describe());
        } else if model.settled.iter().all(|(settled, _)| settled != item) {
            // The take's own record may have gone with its shard or its disks. The verdict must then begin later.
            let mut dates = world.hosted().map(|it| it.replica.calendar().date(taken.stamp));
            let is_too_old =
                !is_on_record(taken) && dates.any(|date| Some(date) <= verdicts.whole_since);
            // Any other job that it does not name must be counted among those that it cannot trace.
            untraced += usize::from(!is_named && !is_too_old);
            let is_told = untraced <= verdicts.beyond_reach;
            promise!("history", is_told, "{item} is lost, and not named: {}", describe());
            lost += u64::from(is_named);
        }
    }
    Ok(lost)
}
