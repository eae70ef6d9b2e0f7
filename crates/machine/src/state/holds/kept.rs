//! The verdicts for a shard whose files are set aside, and may be put back. Nothing here is replicated.
//!
//! The other shards keep a decision or a pledge until this one has answered for it. Whatever takes its place answers too,
//! so they forget. Their tables are therefore copied while it is stopped, and it ends its holds and intents by those.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::{SlotSet, slot_of};
use prost::Message;
use timestamp::Time;
use wire::holds::{Fate, Step};
use wire::intents::{Case, Pact, PartId, Ruling, Settle};

use super::intents::Intent;
use super::{Holds, SavedHolds};
use crate::state::{State, Tables};

#[derive(Clone, PartialEq, Message)]
pub struct KeptVerdicts {
    #[prost(message, repeated, tag = "1")]
    others: Vec<SavedHolds>,
    /// It includes the slots whose shards did not answer, and may include the shard's own.
    #[prost(message, required, tag = "2")]
    unheard: SlotSet,
}

/// Where requests across shards may have taken effect only in part.
#[derive(Default)]
pub struct Doubts {
    pub keys: BTreeSet<Bytes>,
    /// The slots of the keys that only a shard which did not answer could name.
    pub slots: BTreeSet<u16>,
}

/// [`KeptVerdicts`], ready for questions.
#[derive(Clone, Default)]
pub struct Verdicts(Vec<Holds>);

impl KeptVerdicts {
    /// `others` are what [`Holds::copy_for_others`] gave in the shards that answered.
    pub fn new(others: Vec<SavedHolds>, unheard: SlotSet) -> KeptVerdicts {
        KeptVerdicts { others, unheard }
    }

    /// The files may be put back and set aside again before their shard has run.
    pub fn add(&mut self, later: KeptVerdicts) {
        self.others.extend(later.others);
        self.unheard = self.unheard.union(&later.unheard);
    }

    /// A shard that did not answer, and has these `slots`, has made its copy after all.
    pub fn add_late(&mut self, holds: SavedHolds, slots: &SlotSet) {
        self.others.push(holds);
        self.unheard = self.unheard.difference(slots);
    }

    pub fn open(&self) -> Verdicts {
        Verdicts(self.others.iter().cloned().map(Holds::load).collect())
    }

    /// What stays in doubt if a shard with these `tables` is put back, after another has run in its place.
    pub fn doubts(&self, tables: &Tables) -> Doubts {
        let (own, owned, verdicts) = (&tables.holds, tables.moves.owned(), self.open());
        let unheard = self.unheard.difference(owned);
        let mut doubts = Doubts::default();
        doubts.keys.extend(own.keys_awaiting(&unheard).map(|it| it.0));
        // A holder that asked the other for a decision was told that there is none.
        for decision in own.decisions.open() {
            let is_held = |key: &Bytes| {
                let mut held = verdicts.0.iter().filter_map(|it| it.held.get(key));
                unheard.contains(slot_of(key)) || held.any(|it| it.has_member(decision.id))
            };
            let changed = decision.keys.iter().filter(|it| it.value.is_some());
            doubts.keys.extend(changed.map(|it| it.key.clone()).filter(is_held));
        }
        // And one that asked for a pledge, that there is none.
        for case in
            own.intents.cases().filter(|it| it.pact.deciding_slots().any(|it| owned.contains(it)))
        {
            let waiting = verdicts.0.iter().filter_map(|it| it.intents.get(case.pact.id));
            if verdicts.commit_time(case).is_some() {
                doubts.keys.extend(waiting.flat_map(keys_of));
            }
            let slots = case.pact.slots_with_intents().into_iter();
            doubts.slots.extend(slots.filter(|&it| unheard.contains(it)));
        }
        doubts
    }
}

fn keys_of(intent: &Intent) -> impl Iterator<Item = Bytes> {
    let streams = intent.jobs.iter().map(|it| it.stream.clone());
    intent.writes.iter().map(|it| it.key.clone()).chain(streams)
}

impl Verdicts {
    /// The steps that give this state's holds and intents their verdicts, each with the slots that it changes. One that
    /// has none here ends in the usual way, with no write.
    pub fn steps(&self, state: &State) -> Vec<(Step, Vec<u16>)> {
        let (own, owned) = (&state.tables.holds, state.keyspace.owned());
        let releases = own.held.attempts(owned, |_| true).into_iter().filter_map(|mut verdict| {
            let id = verdict.id;
            for Fate { key, value } in &mut verdict.keys {
                *value = self.0.iter().find_map(|it| it.decisions.value_by(id, key)).cloned();
            }
            let slots = verdict.keys.iter().map(|it| slot_of(&it.key)).collect();
            let is_decided = verdict.keys.iter().any(|it| it.value.is_some());
            is_decided.then_some((Step::Release(verdict), slots))
        });
        let rulings = own.intents.iter().filter_map(|intent| {
            let case = own.intents.case(intent.id)?;
            let committed =
                self.commit_time(case).filter(|_| !self.is_given_up(&case.pact, owned))?;
            let slots = keys_of(intent).map(|it| slot_of(&it)).filter(|&it| owned.contains(it));
            let part = PartId::new(intent.id, slots);
            let slots = Vec::from_iter(part.slots());
            let rulings = vec![Ruling { part, committed: Some(committed), as_of: Time::ZERO }];
            (!slots.is_empty()).then_some((Step::Settle(Settle { rulings }), slots))
        });
        releases.chain(rulings).collect()
    }

    fn commit_time(&self, own: &Case) -> Option<Time> {
        let others = || self.0.iter().filter_map(|it| it.intents.case(own.pact.id));
        let pledge_of =
            |slot| own.pledged(slot).or_else(|| others().find_map(|it| it.pledged(slot)));
        own.pact.commit_time(level::Level::OF_THIS_BUILD.lifetimes().hold(), pledge_of)
    }

    /// Another shard was still waiting for a pledge of these slots, and so has ended its part with no write.
    fn is_given_up(&self, pact: &Pact, owned: &SlotSet) -> bool {
        pact.deciding_slots().any(|it| owned.contains(it))
            && self.0.iter().any(|it| it.intents.get(pact.id).is_some())
    }
}

impl Holds {
    /// All that another shard's [`KeptVerdicts`] may need of this one.
    pub fn copy_for_others(&self) -> SavedHolds {
        let SavedHolds { held, open, intents, .. } = self.save().unwrap_or_default();
        SavedHolds { held, open, intents, ..SavedHolds::default() }
    }

    /// The keys whose values depend on what these slots have decided or pledged, each with the time since which they do.
    pub fn keys_awaiting(&self, slots: &SlotSet) -> impl Iterator<Item = (Bytes, Time)> {
        let held = self.held.iter().filter(|it| !it.is_intent && slots.contains(it.anchor as u16));
        let awaits = |intent: &&Intent| {
            let case = self.intents.case(intent.id);
            case.is_some_and(|it| it.pact.deciding_slots().any(|it| slots.contains(it)))
        };
        let intents = self.intents.iter().filter(awaits);
        let intended = intents.flat_map(|it| keys_of(it).map(|key| (key, it.since)));
        held.map(|it| (it.key.clone(), it.oldest())).chain(intended)
    }
}
