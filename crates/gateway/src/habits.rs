//! What a request's client has done with its items so far.
//!
//! A node sees the same when a consumer uses an item as when a scheduler's push reaches nobody. It also sees
//! the same when a job is pushed on its queue as when it is only copied to a log. The earlier follow-ups of
//! the request can tell these apart. They only ever add an entry to the ledger or raise its rank, so to
//! forget them loses nothing that a request without any would keep.

use std::collections::BTreeMap;

use crate::grace::Signature;

/// A request gains one credit for each removal that is handed on to another key, and pays this many for each
/// that is not sighted. While it can pay, it is a scheduler's. A consumer that hands on a job now and then
/// never can.
const PROOF: u32 = 8;

/// After so many items in doubt, a request is taken to drop some by design. Nobody could review them all,
/// and they would fill the shard.
const MISSED_MAX: u64 = 4096;

const REQUESTS_MAX: usize = 4096;

#[derive(Clone, Copy, Default)]
pub struct Habit {
    /// The most keys in which all the items of one removal have been sighted.
    pub copies: usize,
    /// Those of the last calm follow-up that sighted all were in fewer, so the other copies may be rare ones.
    pub fell_short: bool,
    /// That follow-up showed all their writes, since none can have gone through another node.
    pub is_known: bool,
    credit: u32,
    missed: u64,
    last_use: u64,
}

/// A removal whose items were all sighted.
#[derive(Clone, Copy)]
pub struct Sighted {
    /// Each was in so many keys.
    pub copies: usize,
    /// Some went to a key that the request does not name.
    pub is_handed_on: bool,
    pub is_calm: bool,
    /// Its address is also connected to another node.
    pub spans_nodes: bool,
}

#[derive(Default)]
pub struct Habits {
    /// Only requests whose items have been sighted are here.
    by_request: BTreeMap<Signature, Habit>,
    uses: u64,
}

impl Habits {
    pub fn of(&self, request: Signature) -> Habit {
        self.by_request.get(&request).copied().unwrap_or_default()
    }

    pub fn note_sighted(&mut self, request: Signature, sighted: Sighted) {
        let Sighted { copies, is_handed_on, is_calm, spans_nodes } = sighted;
        self.uses += 1;
        if self.by_request.len() == REQUESTS_MAX && !self.by_request.contains_key(&request) {
            // Of requests that all differ, none has more than one credit.
            let mut ranks = Vec::from_iter(self.by_request.values().map(Habit::rank));
            let middle = *ranks.select_nth_unstable(REQUESTS_MAX / 2).1;
            self.by_request.retain(|_, it| it.rank() > middle);
        }
        let habit = self.by_request.entry(request).or_default();
        habit.copies = habit.copies.max(copies);
        if is_calm {
            (habit.fell_short, habit.is_known) = (copies < habit.copies, !spans_nodes);
        }
        habit.credit = habit.credit.saturating_add(is_handed_on.into());
        habit.last_use = self.uses;
    }

    /// Notes a removal of so many items that were not all sighted. Returns whether that is so unlike the
    /// request that a push must have failed.
    pub fn note_missed(&mut self, request: Signature, items: u64) -> bool {
        let Some(habit) = self.by_request.get_mut(&request) else { return false };
        let is_failure = habit.credit >= PROOF && habit.missed < MISSED_MAX;
        habit.credit = habit.credit.saturating_sub(PROOF);
        habit.missed += if is_failure { items } else { 0 };
        is_failure
    }
}

impl Habit {
    /// The lowest are forgotten first.
    fn rank(&self) -> (bool, u64) {
        (self.credit > 1, self.last_use)
    }
}

#[cfg(test)]
mod tests {
    use wire::Op;

    use super::*;

    const PUSHED: Sighted =
        Sighted { copies: 1, is_handed_on: true, is_calm: true, spans_nodes: false };

    fn request(key: usize) -> Signature {
        let words = ["eval".into(), "script".into(), format!("key{key}").into()];
        Signature::of(&Op::Command(words.into_iter().collect()))
    }

    /// The number of failures found among so many removals, of which every `nth` is not sighted.
    fn failures(removals: u64, nth: u64) -> u64 {
        let mut habits = Habits::default();
        let mut is_failure = |turn: &u64| {
            if turn.is_multiple_of(nth) {
                return habits.note_missed(request(0), 1);
            }
            habits.note_sighted(request(0), PUSHED);
            false
        };
        (1..=removals).filter(&mut is_failure).count() as u64
    }

    #[test]
    fn only_a_request_that_nearly_always_hands_on_is_doubted_and_not_without_end() {
        assert_eq!(failures(1000, 8), 0);
        assert_eq!(failures(1000, 10), 100);
        assert_eq!(failures(100_000, 10), MISSED_MAX);
    }

    #[test]
    fn requests_that_all_differ_do_not_crowd_out_a_schedulers() {
        let mut habits = Habits::default();
        let keys = [0; PROOF as usize].into_iter().chain(1..3 * REQUESTS_MAX);
        keys.for_each(|key| habits.note_sighted(request(key), PUSHED));
        assert!(habits.by_request.len() <= REQUESTS_MAX);
        assert!(habits.note_missed(request(0), 1));
    }
}
