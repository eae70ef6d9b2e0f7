//! Reads of held keys. Only the deciding shard knows their values, so the holder asks it, and reads a snapshot
//! into which it has put the answers. Nothing here is replicated.

use std::collections::BTreeMap;

use bytes::Bytes;
use cluster::{Database, SlotSet, slot_of};
use keyspace::{Group, Keyspace, Meter, Reading};
use resp::Reply;
use timestamp::Time;
use wire::Op;
use wire::holds::{Fate, Known, Peek, Step, Verdict, to_reply};

use super::held::Held;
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
}

impl Holds {
    /// The questions to which [`Holds::decided`] has the answers, one for each anchor.
    fn peeks<'a>(keys: impl Iterator<Item = &'a Held>, time: Time) -> Vec<Peek> {
        let mut peeks = BTreeMap::new();
        for &Held { ref key, anchor, version, .. } in keys {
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

    /// The slots whose shards decide for its held keys.
    pub fn anchors(&self) -> SlotSet {
        self.anchors_awaited_since(Time::MAX).map(|it| it..it + 1).collect()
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
        self.tables.holds.has_any() && database == Database::ZERO && self.finds_hold(op, floor)
    }

    #[inline(never)]
    fn finds_hold(&self, op: &Op, floor: Time) -> bool {
        let is_held = match op {
            Op::Stamp(key) => {
                self.tables.holds.held.get(key).is_some_and(|it| it.oldest() <= floor)
            }
            _ => !self.held_keys_of(op).is_empty(),
        };
        is_held && self.is_here(Database::ZERO, op) && Rule::HeldKeysStopReads.is_kept()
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
            let has_all = SlotSet::from(Database::ZERO.slots()).is_subset(self.keyspace.owned());
            let slots = Vec::from_iter(keys.iter().map(|key| slot_of(key)));
            held.iter().filter(|it| has_all || slots.contains(&it.slot())).collect()
        } else if command.scope.is_keyed() {
            keys.iter().filter_map(|key| held.get(key)).collect()
        } else {
            held.iter().filter(|it| self.keyspace.owns(it.slot())).collect()
        }
    }

    /// Begins a read that [meets a hold](State::meets_hold). No unapplied write up to `floor` may name its keys.
    pub fn sight(&self, op: &Op, floor: Time) -> (Sight, Vec<Peek>) {
        let (stamp, time) = (self.tables.stamp, floor.max(self.tables.stamp));
        let keys = self.held_keys_of(op);
        let drifts = drifts_of(keys.iter().copied());
        let held_since = keys.iter().map(|it| it.oldest()).min().unwrap_or_default();
        (
            Sight {
                keyspace: self.keyspace.clone(),
                drifts,
                stamp,
                time,
                known_through: time,
                held_since,
            },
            Holds::peeks(keys.into_iter(), time),
        )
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
            _ => Reply::Nil,
        }
    }
}
