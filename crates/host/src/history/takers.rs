//! Asks the nodes through which jobs without ids were taken whether those connections have pushed them.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{Config, Database, NodeId, ShardId, SlotSet};
use order::Time;
use wire::{LoneTakes, fingerprint};

use super::lost::{Ask, SIMULTANEOUS};
use super::query::{Found, Query, Question, TakesAt, Trail};

/// The answers, by the fingerprints of their nodes' names.
#[derive(Default)]
pub(super) struct Takers(BTreeMap<u32, Account>);

struct Account {
    /// The node knows nothing of the takes up to this time, at which it started.
    started: Time,
    /// By slot and [`LoneTakes::is_over`], the first time of each span in rising order, with the latest time that any so far has reached.
    spans: BTreeMap<(u16, bool), Vec<(Time, Time)>>,
}

/// Outside database 0 a request may go by another slot than its key's, so all slots of such a database count as its first.
fn place_of(slot: u32) -> u16 {
    match Database::of_slot(slot as u16) {
        Database::ZERO => slot as u16,
        database => database.slots().start,
    }
}

impl Takers {
    pub fn ask<'a>(takes: impl Iterator<Item = &'a Trail>, config: &Config, ask: Ask) -> Takers {
        let mut slots = BTreeMap::<u32, SlotSet>::new();
        let places = BTreeSet::from_iter(takes.map(|it| (it.node, place_of(it.slot))));
        for (node, slot) in places {
            let database = Database::of_slot(slot);
            let range = if database == Database::ZERO { slot..slot + 1 } else { database.slots() };
            let all = slots.entry(node).or_default();
            *all = all.union(&SlotSet::from_iter([range]));
        }
        let name = |node: NodeId| fingerprint(config.holder_name(node).as_bytes());
        let mut takers = Takers::default();
        // A query goes to a shard, so each round asks one host of each, or else a node that is only a gateway.
        loop {
            let round = BTreeMap::from_iter(config.shard_ids().filter_map(|shard| {
                let unasked = |node: NodeId| Some((shard, (node, slots.remove(&name(node))?)));
                config
                    .hosts(shard)
                    .iter()
                    .copied()
                    .chain(config.gateway_only_ids())
                    .find_map(unasked)
            }));
            if round.is_empty() {
                return takers;
            }
            let query = |shard: ShardId| {
                let (node, slots) = round[&shard].clone();
                let asked = TakesAt { node: node.0 as u32, slots };
                Query { question: Some(Question::LoneTakes(asked.into())), ..Query::default() }
            };
            let answers = ask(&Vec::from_iter(round.keys().copied()), &query);
            for (&(node, _), answer) in round.values().zip(answers) {
                takers.0.extend(answer.ok().map(|it| (name(node), Account::new(it))));
            }
        }
    }

    /// Whether the take's connection may have failed to store its item, and either can or cannot do so yet.
    /// A node that cannot say proves nothing.
    pub fn may_be_lone(&self, take: &Trail, is_over: bool) -> bool {
        let Some(account) = self.0.get(&take.node).filter(|it| it.started < take.time) else {
            return is_over;
        };
        account.spans.get(&(place_of(take.slot), is_over)).is_some_and(|spans| {
            let begun = &spans[..spans.partition_point(|it| it.0 <= take.time + SIMULTANEOUS)];
            begun.last().is_some_and(|it| take.time <= it.1 + SIMULTANEOUS)
        })
    }
}

impl Account {
    fn new(Found { mut lone_takes, outages, .. }: Found) -> Account {
        lone_takes.sort_by_key(|it| it.first);
        let mut spans = BTreeMap::<_, Vec<(Time, Time)>>::new();
        for LoneTakes { slot, first, last, is_over } in lone_takes {
            let spans = spans.entry((place_of(slot), is_over)).or_default();
            spans.push((first, spans.last().map_or(last, |it| it.1.max(last))));
        }
        let started = outages.first().map_or(Time::MAX, |it| Time::from_nanos(it.through));
        Account { started, spans }
    }
}
