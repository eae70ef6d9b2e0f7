//! Explores every schedule of two requests across shards, beside a plain write, an expiry, a flush and a move.
//!
//! Events come in the order of their order times. Any op may be lost, late or repeated, and a gateway may die at any
//! point, since nothing has to happen. Each write adds a bit to a key's value, and `truth` has the values that
//! one serial order gives. The floors that keep each step above the one before are taken for granted.
//!
//! That is the route by holds. [`intents`] models the route that takes one commit.

pub mod intents;

use std::collections::HashSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    HeldKeysStopCommands,
    HeldKeysStopReads,
    KeylessAwaitsReleases,
    OneAnchorAtATime,
    DecisionByDeadline,
    InquiryAfterDeadline,
    ReplicasEndOverdueHolds,
    DecisionsBuildOnEachOther,
    DecisionsOutlastHolds,
    LatestDecisionStays,
    ForgetAfterAllReleases,
    FlushVoidsDecisions,
    OnlyHoldersEndLives,
    HoldsMove,
    DecisionsMove,
}

/// The last tick, and the ticks for which a hold lasts.
const END: u8 = 4;
const HOLD_LIFE: u8 = 1;

/// The bits of a value, beside those of the two requests. A life may be over from tick 1 on.
const WRITTEN: u8 = 4;
const HAS_LIFE: u8 = 8;

/// Shards 0 and 1 each have the key with their number, and shard 2 has none.
#[derive(Clone, Copy)]
struct Request {
    anchor: usize,
    held: usize,
}

/// Requests that share a hold, that each need the other's key, and that want one key for two deciding shards.
const SCENES: [[Request; 2]; 3] = {
    const FIRST: Request = Request { anchor: 0, held: 1 };
    [[FIRST; 2], [FIRST, Request { anchor: 1, held: 0 }], [FIRST, Request { anchor: 2, held: 1 }]]
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Loan {
    since: u8,
    value: u8,
    version: u8,
    is_before_flush: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    None,
    Open,
    Fading(u8),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Attempt {
    loan: Option<Loan>,
    holds: bool,
    /// The version and the value that it gave its held key.
    decided: Option<(u8, u8)>,
    record: Record,
    /// A release without a value is on its way.
    is_aborted: bool,
    is_stored: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    time: u8,
    stored: [u8; 2],
    versions: [u8; 2],
    truth: [u8; 2],
    attempts: [Attempt; 2],
    is_written: bool,
    is_life_over: bool,
    /// Once a flush has been sent, the shards that have yet to run it.
    unflushed: Option<[bool; 2]>,
    /// Once slots have been given, the shard whose slots nobody has taken yet.
    moving: Option<Option<usize>>,
    saw_wrong_value: bool,
}

struct Model {
    requests: [Request; 2],
    without: Option<Rule>,
}

impl State {
    fn shown(&self, value: u8) -> u8 {
        if self.is_life_over && value & HAS_LIFE != 0 { 0 } else { value }
    }

    fn is_owned(&self, shard: usize) -> bool {
        self.moving != Some(Some(shard))
    }

    fn awaits_flush(&self, shard: usize) -> bool {
        self.unflushed.is_some_and(|it| it.get(shard) == Some(&true))
    }

    fn decisions(&self) -> u8 {
        self.attempts.iter().filter(|it| it.decided.is_some()).count() as u8
    }

    fn write(&mut self, key: usize, bit: u8) {
        (self.stored[key], self.truth[key]) =
            (self.shown(self.stored[key]) | bit, self.shown(self.truth[key]) | bit);
    }
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The anchor for which the key is held.
    fn holder_of(&self, state: &State, key: usize) -> Option<usize> {
        let mut all = self.requests.iter().zip(state.attempts);
        all.find(|(request, it)| request.held == key && it.holds).map(|(request, _)| request.anchor)
    }

    /// The latest value that a deciding shard has for the key, beyond this version.
    fn newer(&self, state: &State, Request { anchor, held }: Request, known: u8) -> Option<u8> {
        let all = self.requests.iter().zip(state.attempts);
        let kept = all.filter(|(it, its)| {
            (it.anchor, it.held) == (anchor, held) && its.record != Record::None
        });
        kept.filter_map(|(_, it)| it.decided).filter(|it| it.0 > known).max().map(|it| it.1)
    }

    fn hold(&self, mut state: State, index: usize) -> Option<State> {
        let (Request { anchor, held }, since) = (self.requests[index], state.time);
        match self.holder_of(&state, held) {
            _ if state.attempts[index].loan.is_some() || since + HOLD_LIFE >= END => return None,
            _ if !state.is_owned(held) || state.awaits_flush(held) => return None,
            Some(other) if other != anchor && self.keeps(Rule::OneAnchorAtATime) => return None,
            Some(_) => {}
            None => state.versions[held] = state.decisions(),
        }
        let (value, version) = (state.shown(state.stored[held]), state.versions[held]);
        let loan = Some(Loan { since, value, version, is_before_flush: false });
        state.attempts[index] = Attempt { loan, holds: true, ..Attempt::default() };
        Some(state)
    }

    fn decide(&self, mut state: State, index: usize) -> Option<State> {
        let (request @ Request { anchor, held }, attempt) =
            (self.requests[index], state.attempts[index]);
        let loan = attempt.loan.filter(|_| attempt.decided.is_none() && state.is_owned(anchor))?;
        let newer = self.newer(&state, request, loan.version);
        let mut value =
            newer.filter(|_| self.keeps(Rule::DecisionsBuildOnEachOther)).unwrap_or(loan.value);
        let may_be_over = value & HAS_LIFE != 0 && state.time >= 1;
        let obstacles = [
            (Rule::DecisionByDeadline, state.time > loan.since + HOLD_LIFE),
            (Rule::HeldKeysStopCommands, self.holder_of(&state, anchor).is_some()),
            (Rule::FlushVoidsDecisions, loan.is_before_flush || state.awaits_flush(anchor)),
            (Rule::OnlyHoldersEndLives, may_be_over),
        ];
        if obstacles.iter().any(|&(rule, applies)| applies && self.keeps(rule)) {
            return None;
        } else if may_be_over {
            value = 0;
        }
        state.saw_wrong_value |= value != state.shown(state.truth[held]);
        // The second request also takes the key's expiry away.
        state.truth[held] = if index == 0 { value | 1 } else { value & !HAS_LIFE | 2 };
        if anchor < 2 {
            state.write(anchor, 1 << index);
        }
        let decided = Some((state.decisions() + 1, state.truth[held]));
        state.attempts[index] = Attempt { decided, record: Record::Open, ..attempt };
        Some(state)
    }

    /// A holder's replica asks the deciding shard, and finds no decision.
    fn inquire(&self, mut state: State, index: usize) -> Option<State> {
        let attempt = state.attempts[index];
        let is_lapsed = state.time > attempt.loan?.since + HOLD_LIFE;
        let finds_none = attempt.holds
            && attempt.record != Record::Open
            && state.is_owned(self.requests[index].anchor)
            && (is_lapsed || !self.keeps(Rule::InquiryAfterDeadline));
        state.attempts[index].is_aborted |= finds_none && self.keeps(Rule::ReplicasEndOverdueHolds);
        Some(state)
    }

    fn release(&self, mut state: State, index: usize, has_value: bool) -> Option<State> {
        let (key, attempt) = (self.requests[index].held, state.attempts[index]);
        if !state.is_owned(key) || !has_value && !attempt.is_aborted {
            return None;
        }
        if has_value {
            let (version, value) = attempt.decided?;
            if attempt.holds
                && (version > state.versions[key] || !self.keeps(Rule::LatestDecisionStays))
            {
                (state.versions[key], state.stored[key]) = (version, value);
            }
        }
        state.attempts[index] =
            Attempt { holds: false, is_stored: attempt.is_stored || has_value, ..attempt };
        Some(state)
    }

    fn forget(&self, mut state: State, index: usize) -> Option<State> {
        let (attempt, time) = (&mut state.attempts[index], state.time);
        attempt.record = match attempt.record {
            Record::Open if !attempt.is_stored && self.keeps(Rule::ForgetAfterAllReleases) => {
                return None;
            }
            Record::Open if self.keeps(Rule::DecisionsOutlastHolds) => {
                Record::Fading(time + HOLD_LIFE)
            }
            Record::Fading(end) if time <= end => return None,
            _ => Record::None,
        };
        state.is_owned(self.requests[index].anchor).then_some(state)
    }

    /// It is sent to all shards for one time, and then again to those that put it off.
    fn flush(&self, mut state: State) -> Option<State> {
        let mut unflushed = state.unflushed.unwrap_or([true; 2]);
        for (key, is_due) in unflushed.iter_mut().enumerate() {
            if *is_due
                && (self.holder_of(&state, key).is_none()
                    || !self.keeps(Rule::KeylessAwaitsReleases))
            {
                (state.stored[key], state.truth[key], *is_due) = (0, 0, false);
                let decided_here = (0..2).filter(|&it| self.requests[it].anchor == key);
                for index in decided_here {
                    state.attempts[index].loan.iter_mut().for_each(|it| it.is_before_flush = true);
                }
            }
        }
        state.moving.flatten().is_none().then_some(State { unflushed: Some(unflushed), ..state })
    }

    fn write(&self, mut state: State) -> Option<State> {
        let is_held = self.holder_of(&state, 1).is_some() && self.keeps(Rule::HeldKeysStopCommands);
        let may_write = !is_held && !state.is_written && state.is_owned(1);
        state.write(1, WRITTEN);
        may_write.then_some(State { is_written: true, ..state })
    }

    fn take(&self, mut state: State) -> Option<State> {
        let shard = state.moving.as_mut()?.take()?;
        for (request, attempt) in self.requests.iter().zip(&mut state.attempts) {
            attempt.holds &= request.held != shard || self.keeps(Rule::HoldsMove);
            if request.anchor == shard && !self.keeps(Rule::DecisionsMove) {
                attempt.record = Record::None;
            }
        }
        Some(state)
    }

    fn steps(&self, state: State) -> Vec<State> {
        let of_request = |index| {
            let [stored, aborted] = [true, false].map(|it| self.release(state, index, it));
            let (held, decided) = (self.hold(state, index), self.decide(state, index));
            [held, decided, self.inquire(state, index), stored, aborted, self.forget(state, index)]
        };
        let give =
            |shard| state.moving.is_none().then_some(State { moving: Some(Some(shard)), ..state });
        let others = [
            Some(State { time: END.min(state.time + 1), ..state }),
            Some(State { is_life_over: state.time >= 1, ..state }),
            self.take(state),
            give(0),
            give(1),
            self.write(state),
            self.flush(state),
        ];
        (0..2).flat_map(of_request).chain(others).flatten().filter(|it| *it != state).collect()
    }

    fn read(&self, state: &State, key: usize) -> u8 {
        let anchor = self.holder_of(state, key).filter(|_| self.keeps(Rule::HeldKeysStopReads));
        let newer = anchor.and_then(|anchor| {
            self.newer(state, Request { anchor, held: key }, state.versions[key])
        });
        state.shown(newer.unwrap_or(state.stored[key]))
    }

    fn check(&self, state: &State, is_last: bool) -> Result<(), &'static str> {
        let is_torn = |index: usize| {
            self.requests[index].anchor < 2 && (state.truth[0] ^ state.truth[1]) >> index & 1 == 1
        };
        if state.saw_wrong_value {
            Err("a request saw a wrong value")
        } else if (0..2).any(|key| self.read(state, key) != state.shown(state.truth[key])) {
            Err("a read or a backup is wrong")
        } else if state.unflushed == Some([false; 2]) && !state.is_life_over && (0..2).any(is_torn)
        {
            Err("a flush left half of a request")
        } else if is_last && state.attempts.iter().any(|it| it.holds || it.record == Record::Open) {
            Err("a hold or a decision is left for good")
        } else {
            Ok(())
        }
    }
}

/// Returns the number of states, or the first fault.
pub fn explore(without: Option<Rule>) -> Result<usize, &'static str> {
    let count = |requests| {
        let (model, values) = (Model { requests, without }, [0, HAS_LIFE]);
        let start = State { stored: values, truth: values, ..State::default() };
        let (mut seen, mut stack) = (HashSet::from([start]), vec![start]);
        while let Some(state) = stack.pop() {
            let steps = model.steps(state);
            model.check(&state, steps.is_empty())?;
            stack.extend(steps.into_iter().filter(|&it| seen.insert(it)));
        }
        assert!(
            seen.iter().any(|it| it.attempts.iter().all(|it| it.is_stored)),
            "none ran to the end"
        );
        Ok(seen.len())
    };
    SCENES.into_iter().map(count).sum()
}

#[cfg(test)]
mod tests {
    use super::Rule::*;
    use super::explore;

    #[test]
    fn no_schedule_has_a_fault() {
        println!("{} states", explore(None).unwrap());
    }

    #[test]
    fn each_rule_is_needed() {
        for rule in [
            HeldKeysStopCommands,
            HeldKeysStopReads,
            KeylessAwaitsReleases,
            OneAnchorAtATime,
            DecisionByDeadline,
            InquiryAfterDeadline,
            ReplicasEndOverdueHolds,
            DecisionsBuildOnEachOther,
            DecisionsOutlastHolds,
            LatestDecisionStays,
            ForgetAfterAllReleases,
            FlushVoidsDecisions,
            OnlyHoldersEndLives,
            HoldsMove,
            DecisionsMove,
        ] {
            println!("without {rule:?}: {}", explore(Some(rule)).expect_err(&format!("{rule:?}")));
        }
    }
}
