//! Reads of held keys. Only the deciding shard knows their values, so the holder asks it, and reads a snapshot
//! into which it has put the answers. Nothing here is replicated.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{Database, SlotSet, slot_of};
use keyspace::{Group, Keyspace, Meter, Reading};
use resp::Reply;
use timestamp::Time;
use wire::Op;
use wire::holds::{Fate, Known, Peek, Step, Verdict, from_reply, to_reply};
use wire::intents::{Judge, Judged};

use super::held::Held;
use super::intents::Intent;
use super::{Holds, deadline};
use crate::Rule;
use crate::state::State;

type Drifts = BTreeMap<Bytes, i64>;

fn drifts_of<'a>(keys: impl Iterator<Item = &'a Held>) -> Drifts {
    keys.filter(|it| it.drift != 0).map(|it| (it.key.clone(), it.drift)).collect()
}

/// A shard's keys as of one order time.
pub struct Sight {
    keyspace: Keyspace,
    /// Those of the held keys that have any.
    drifts: Drifts,
    /// That of the state from which it was taken.
    stamp: Time,
    time: Time,
    /// The deciding shards have told of all up to this time. It is below `time` only for a stale read.
    known_through: Time,
    /// The time of the oldest hold on its keys. Each decision comes after its holds, so none is missing up to here.
    held_since: Time,
    /// Those that the read could see. The first of its questions is about them, if there are any.
    intents: Vec<Intent>,
}

impl Holds {
    /// The questions to which [`Holds::decided`] has the answers, one for each anchor.
    fn peeks<'a>(keys: impl Iterator<Item = &'a Held>, time: Time) -> Vec<Peek> {
        let mut peeks = BTreeMap::new();
        for &Held { ref key, anchor, version, .. } in keys.filter(|it| !it.is_intent) {
            let peek = peeks.entry(anchor).or_insert(Peek { anchor, time, ..Peek::default() });
            peek.keys.push(Known { key: key.clone(), version });
        }
        peeks.into_values().collect()
    }

    fn decided(&self, Peek { anchor, time, keys, .. }: &Peek) -> Verdict {
        let fates = keys.iter().filter_map(|Known { key, version }| {
            let value = self.decisions.value_at(key, *version, *time)?;
            Some(Fate { key: key.clone(), value: Some(value.clone()) })
        });
        Verdict { anchor: *anchor, as_of: *time, keys: fates.collect(), ..Verdict::default() }
    }

    /// The slots whose shards decide for its held keys and its intents.
    pub fn anchors(&self) -> SlotSet {
        let of_intents = self.intents.iter().filter_map(|it| self.intents.case(it.id));
        let of_intents = of_intents.flat_map(|it| it.pact.deciding_slots());
        self.anchors_awaited_since(Time::MAX).chain(of_intents).map(|it| it..it + 1).collect()
    }

    /// Puts a verdict on its held keys into a copy of those.
    pub(super) fn show(&self, keyspace: &mut Keyspace, verdict: &Verdict) {
        let held = verdict.keys.iter().filter_map(|it| self.held.get(&it.key));
        show(keyspace, &drifts_of(held), verdict);
    }

    /// Gives the held keys of a backup what the shards of the same backup had decided for them.
    pub fn complete(&self, keyspace: &mut Keyspace, deciders: &[(&SlotSet, &Holds)]) {
        let drifts = drifts_of(self.held.iter());
        for peek in Holds::peeks(self.held.iter(), Time::MAX) {
            for (_, decider) in deciders.iter().filter(|it| it.0.contains(peek.anchor as u16)) {
                show(keyspace, &drifts, &decider.decided(&peek));
            }
        }
    }
}

fn show(keyspace: &mut Keyspace, drifts: &Drifts, verdict: &Verdict) {
    for Fate { key, value } in &verdict.keys {
        if let Some(value) = value {
            let shift = value.shift.saturating_add(drifts.get(key).copied().unwrap_or(0));
            let unpacked = keyspace.unpack(key, &value.packed, shift);
            keyspace.lodge(key, unpacked, value.version.time);
        }
    }
}

impl Sight {
    pub fn time(&self) -> Time {
        self.time
    }

    pub fn known_through(&self) -> Time {
        self.known_through
    }

    /// How far the deciding shards' replicas must be, for a stale read by a connection with this floor.
    pub fn floor_for_deciders(&self, floor: Time) -> Time {
        if floor <= self.held_since { Time::ZERO } else { floor }
    }

    /// Takes the reply to the question with this index. Returns false if the read must begin again.
    pub fn take_answer(&mut self, index: usize, reply: &[u8]) -> bool {
        if index > 0 || self.intents.is_empty() {
            return from_reply(reply).is_some_and(|it| self.learn(&it));
        }
        let judged = from_reply::<Judged>(reply).filter(|it| it.times.len() == self.intents.len());
        let Some(Judged { times, as_of }) = judged else { return false };
        self.intents.clone().iter().zip(times).all(|(intent, time)| {
            let committed = Some(time).filter(|&it| it > Time::ZERO && it <= self.time);
            intent.show_jobs(&mut self.keyspace, committed.is_some());
            self.learn(
                &intent.verdict(committed, if time > Time::ZERO { self.time } else { as_of }),
            )
        })
    }

    /// Takes the reply to one of its peeks. Returns false if it has a life that would be over, unless
    /// a release at the sight's stamp would have found that too. The shard has timed no later end.
    pub fn learn(&mut self, verdict: &Verdict) -> bool {
        let values = verdict.keys.iter().filter_map(|it| Some((&it.key, it.value.as_ref()?)));
        let lives =
            Vec::from_iter(values.filter(|(_, it)| !it.packed.is_empty()).map(|(key, it)| {
                (key, it.keeps_life && self.keyspace.outline(key, self.stamp).is_some())
            }));
        show(&mut self.keyspace, &self.drifts, verdict);
        self.known_through = self.known_through.min(verdict.as_of.max(self.held_since));
        let is_alive = |key, time| self.keyspace.outline(key, time).is_some();
        lives.into_iter().all(|(key, may_be_put_off)| {
            is_alive(key, self.time) || !may_be_put_off && !is_alive(key, self.stamp)
        })
    }

    /// As [`State::read`]. `state` is the one from which it was taken, or a later one.
    pub fn read(&self, state: &State, op: &Op, salt: u64) -> Reading {
        if let Op::Command(args) = op
            && let Some(command) = keyspace::lookup_at(state.level(), &args[0])
            && command.group != Group::Scripting
        {
            let (database, meter) = (Database::ZERO, Meter::at(state.level()));
            return self.keyspace.read_metered(database, command, args, self.time, salt, &meter);
        }
        self.snapshot(state).read(Database::ZERO, op, self.time, salt)
    }

    /// As [`State::snapshot_for_reads`].
    pub fn snapshot(&self, state: &State) -> State {
        let mut snapshot = state.snapshot_for_reads();
        (snapshot.keyspace, snapshot.tables.stamp) = (self.keyspace.clone(), self.stamp);
        snapshot
    }
}

impl State {
    /// Whether the read depends on a held key, so that this state alone cannot answer it. `WATCH` needs only
    /// the stamps that the holds up to its `floor` leave.
    #[inline]
    pub fn meets_hold(&self, database: Database, op: &Op, floor: Time) -> bool {
        self.tables.holds.has_any_doubt()
            && database == Database::ZERO
            && self.finds_hold(op, floor)
    }

    #[inline(never)]
    fn finds_hold(&self, op: &Op, floor: Time) -> bool {
        let is_held = match op {
            Op::Stamp(key) => {
                self.tables.holds.held.get(key).is_some_and(|it| it.oldest() <= floor)
                    || self.in_doubt_since(key).is_some_and(|it| it <= floor)
            }
            _ => self.meets_held_key(op) || !self.intents_on_jobs_of(op).is_empty(),
        };
        is_held && self.is_here(Database::ZERO, op) && Rule::HeldKeysStopReads.is_kept()
    }

    /// Whether it is a script that is only tried as a read, while a verdict is overdue. The shard that would be asked may be
    /// down, and in the log the script waits only for the keys that it does use.
    pub fn must_end_try(&self, op: &Op, floor: Time) -> bool {
        let overdue = floor - self.lifetimes().hold();
        matches!(op, Op::Command(_))
            && op.is_compound()
            && self.tables.holds.anchors_awaited_since(overdue).next().is_some()
    }

    /// Whether the read depends on a held key, and not only on jobs that are in doubt.
    pub fn meets_held_key(&self, op: &Op) -> bool {
        self.tables.holds.has_any() && !self.held_keys_of(op).is_empty()
    }

    pub(super) fn has_all_slots(&self) -> bool {
        SlotSet::from(Database::ZERO.slots()).is_subset(self.keyspace.owned())
    }

    fn held_keys_of(&self, op: &Op) -> Vec<&Held> {
        op.commands().iter().flat_map(|args| self.held_keys_in(args)).collect()
    }

    fn held_keys_in(&self, args: &[Bytes]) -> Vec<&Held> {
        let held = &self.tables.holds.held;
        let Some(command) = keyspace::lookup(&args[0]) else { return Vec::new() };
        let keys = command.keys(args);
        if command.group == Group::Scripting {
            // A script can reach any key of its slots, or any at all if this shard has them all.
            let has_all = self.has_all_slots();
            let slots = Vec::from_iter(keys.iter().map(|key| slot_of(key)));
            held.iter().filter(|it| has_all || slots.contains(&it.slot())).collect()
        } else if command.scope.is_keyed() {
            keys.iter().filter_map(|key| held.get(key)).collect()
        } else {
            held.iter().filter(|it| self.keyspace.owns(it.slot())).collect()
        }
    }

    /// Begins a read that [meets a hold](State::meets_hold). No unapplied write up to `floor` may name its keys.
    /// `stale_floor` is the connection's own, if the read may be stale.
    pub fn sight(&self, op: &Op, floor: Time, stale_floor: Option<Time>) -> (Sight, Vec<Step>) {
        let (stamp, time) = (self.tables.stamp, floor.max(self.tables.stamp));
        let (keys, on_jobs) = (self.held_keys_of(op), self.intents_on_jobs_of(op));
        let mut wanted = BTreeMap::from_iter(on_jobs.iter().map(|&it| (it, Vec::new())));
        for (id, held) in keys.iter().filter_map(|it| Some((it.intended_by()?, it))) {
            wanted.entry(id).or_default().push(&held.key);
        }
        let (table, mut intents, mut cases) = (&self.tables.holds.intents, Vec::new(), Vec::new());
        for (id, keys) in wanted {
            let Some((intent, case)) = table.get(id).zip(table.case(id)) else { continue };
            cases.push(case.abridged(keys.iter().map(|key| slot_of(key))));
            intents.push(intent.excerpt(keys.into_iter(), on_jobs.contains(&id)));
        }
        // A decision commits at the time of its own pledge.
        let doubted = intents.iter().map(|it| it.since.previous());
        let sight = Sight {
            keyspace: self.keys_for(op),
            drifts: drifts_of(keys.iter().copied()),
            stamp,
            time,
            known_through: time,
            held_since: keys.iter().map(|it| it.oldest()).chain(doubted).min().unwrap_or_default(),
            intents,
        };
        let stale_floor = stale_floor.map(|it| sight.floor_for_deciders(it));
        let judge =
            (!cases.is_empty()).then_some(Judge { cases, time, stale_floor, settles: false });
        let peeks = Holds::peeks(keys.into_iter(), time).into_iter();
        let peeks = peeks.map(|it| Step::Peek(Peek { stale_floor, ..it }));
        (sight, judge.map(Step::Judge).into_iter().chain(peeks).collect())
    }

    /// A snapshot with all that the read can see.
    fn keys_for(&self, op: &Op) -> Keyspace {
        if let Op::Command(args) = op
            && let Some(command) = keyspace::lookup(&args[0])
            && matches!(command.group, Group::String | Group::Hash)
            && command.scope.is_keyed()
        {
            return self.keyspace.excerpt(command.keys(args).into_iter().map(|key| slot_of(key)));
        }
        self.keyspace.clone()
    }

    /// Answers a holder, as the deciding shard, as of `time`.
    pub(in crate::state) fn read_step(&self, step: &Step, time: Time) -> Reply {
        let holds = &self.tables.holds;
        match step {
            // Later, a decision that the holder had not stored may have faded.
            Step::Peek(peek) if self.tables.stamp <= deadline(peek.time, self.lifetimes()) => {
                to_reply(&holds.decided(peek))
            }
            Step::Inquire(asked) if time >= asked.as_of => {
                let mut verdict = Verdict { as_of: time.max(self.tables.stamp), ..asked.clone() };
                for Fate { key, value } in &mut verdict.keys {
                    *value = holds.decisions.value_by(asked.id, key).cloned();
                }
                to_reply(&verdict)
            }
            Step::Ask(ask) => self.read_pledges(ask),
            _ => Reply::Nil,
        }
    }
}
