//! Keeps a hold from taking a pipeline by surprise. Nothing here is needed for safety.
//!
//! A pipelined write that is turned away cannot come again if the next has gone ahead in another shard. So a key is held
//! only once it has had *notice* for about a commit, which replicas pass on to the gateways that pipeline. So that
//! few holds wait for that, the first gives notice of its key's whole *family*, which stands until a pipeline meets it.

use bytes::Bytes;
use level::Lifetimes;
use prost::Message;
use timestamp::Time;
use wire::fingerprint;
use wire::holds::{Attempt, family_of};

use super::Holds;
use crate::Rule;
use crate::state::State;

/// A family of which some key has been held.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Family {
    #[prost(fixed64, tag = "1")]
    bit: u64,
    /// All its keys have notice, or else a pipeline has ended that.
    #[prost(bool, tag = "2")]
    has_notice: bool,
    #[prost(message, required, tag = "3")]
    since: Time,
}

impl Holds {
    pub fn noticed_families(&self) -> u64 {
        self.families.iter().filter(|it| it.has_notice).fold(0, |all, it| all | it.bit)
    }

    pub(in crate::state) fn note_pipelined(&mut self, families: u64, time: Time) {
        for family in self.families.iter_mut().filter(|it| it.bit & families != 0) {
            (family.has_notice, family.since) = (false, time);
        }
    }

    /// Returns since when the key's whole family has had notice, unless a pipeline has lately ended that.
    fn notice_family(&mut self, key: &[u8], time: Time, lifetimes: Lifetimes) -> Option<Time> {
        let new = Family { bit: family_of(key), has_notice: true, since: time };
        let position = self.families.binary_search_by_key(&new.bit, |it| it.bit);
        let (Ok(position) | Err(position)) =
            position.inspect_err(|&it| self.families.insert(it, new));
        let family = &mut self.families[position];
        if !family.has_notice && time >= family.since + lifetimes.pipeline() {
            *family = new;
        }
        family.has_notice.then_some(family.since)
    }
}

impl State {
    /// The fingerprints of the keys whose notice the last envelope has given or ended, each with whether it stands.
    pub fn notices(&self) -> &[(u32, bool)] {
        &self.notices
    }

    /// Returns the time from which the attempt may hold all these keys.
    pub(super) fn give_notice<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a Bytes>,
        attempt: &Attempt,
    ) -> Time {
        let (time, lifetimes) = (self.tables.stamp, self.lifetimes());
        let (holds, notice) = (&mut self.tables.holds, attempt.notice().min(lifetimes.claim()));
        let mut due = time;
        for key in keys {
            self.notices.push((fingerprint(key), true));
            let of_family = holds.notice_family(key, time, lifetimes).unwrap_or(time);
            if time < of_family + notice || holds.turns.line(key).is_some() {
                let is_held = holds.held.get(key).is_some();
                let own = holds.turns.edit(key, |line| line.note_asked(attempt, time, lifetimes));
                due = if is_held { due } else { due.max(own.min(of_family) + notice) };
            }
        }
        if Rule::HoldsGiveNotice.is_kept() { due } else { time }
    }

    /// For the holds and lines that a move has brought.
    pub(in crate::state) fn give_notice_of_held_keys(&mut self) {
        let Holds { held, turns, .. } = &self.tables.holds;
        let keys = held.iter().map(|it| &it.key).chain(turns.keys());
        self.notices.extend(keys.map(|key| (fingerprint(key), true)));
    }

    pub(super) fn end_notice_if_free(&mut self, key: &[u8]) {
        let Holds { held, turns, .. } = &self.tables.holds;
        if held.get(key).is_none() && turns.line(key).is_none() {
            self.notices.push((fingerprint(key), false));
        }
    }
}
