//! Keeps a hold from taking a pipeline by surprise. Nothing here is needed for safety.
//!
//! A pipelined write that is turned away cannot come again if the next has gone ahead in another shard. So a key is held
//! only once it has had *notice* for about a commit, which replicas pass on to the gateways that pipeline. So that
//! few holds wait for that, the first gives notice of all keys with its key's first word, which stands until a pipeline
//! meets it. Words fall into 64 *families*. If many words of one are held, and below level 3, the whole family has notice.
//!
//! A booking does not wait for the notice of a hash that nobody has just written. That is its job's, which has one worker.

use bytes::Bytes;
use keyspace::Kind;
use level::Level;
use prost::Message;
use timestamp::Time;
use wire::fingerprint;
use wire::holds::{Attempt, family_of, word_of};

use super::Holds;
use crate::Rule;
use crate::state::State;

/// A family tells so many of its words apart.
const WORDS_MAX: usize = 2;

/// A first word whose keys all have notice.
#[derive(Clone, Copy, PartialEq, Message)]
struct Word {
    #[prost(fixed64, tag = "1")]
    hash: u64,
    #[prost(message, required, tag = "2")]
    since: Time,
}

/// A family of which some key has been held.
#[derive(Clone, PartialEq, Message)]
pub struct Family {
    #[prost(fixed64, tag = "1")]
    bit: u64,
    /// It has notice, or else a pipeline has ended that.
    #[prost(bool, tag = "2")]
    has_notice: bool,
    #[prost(message, required, tag = "3")]
    since: Time,
    /// Unless this is empty, only these have notice.
    #[prost(message, repeated, tag = "4")]
    words: Vec<Word>,
}

impl Family {
    /// Extends its notice to the word. Returns since when that has had it.
    fn cover(&mut self, hash: u64, time: Time) -> Time {
        match self.words.iter().find(|it| it.hash == hash) {
            Some(word) => return word.since,
            None if self.words.is_empty() => return self.since,
            None if self.words.len() < WORDS_MAX => self.words.push(Word { hash, since: time }),
            None => (self.words, self.since) = (Vec::new(), time),
        }
        time
    }
}

impl Holds {
    pub fn noticed_families(&self) -> u64 {
        self.families.iter().filter(|it| it.has_notice).fold(0, |all, it| all | it.bit)
    }

    /// See [`wire::holds::Notices::words`].
    pub fn noticed_words(&self) -> impl Iterator<Item = u64> {
        self.families.iter().flat_map(|it| &it.words).map(|it| it.hash)
    }

    pub(in crate::state) fn note_pipelined(&mut self, families: u64, time: Time) {
        for family in self.families.iter_mut().filter(|it| it.bit & families != 0) {
            (family.has_notice, family.since) = (false, time);
            family.words.clear();
        }
    }

    /// Returns since when the key's first word has had notice, unless a pipeline has lately ended that.
    fn notice_family(&mut self, key: &[u8], time: Time, level: Level) -> Option<Time> {
        let word = Word { hash: word_of(key), since: time };
        let (bit, first) = (family_of(word.hash), level.reaches(Level::THIRD).then_some(word));
        let new = || Family { bit, has_notice: true, since: time, words: Vec::from_iter(first) };
        let position = self.families.binary_search_by_key(&bit, |it| it.bit);
        let (Ok(position) | Err(position)) =
            position.inspect_err(|&it| self.families.insert(it, new()));
        let family = &mut self.families[position];
        if !family.has_notice && time >= family.since + level.lifetimes().pipeline() {
            *family = new();
        }
        family.has_notice.then(|| family.cover(word.hash, time))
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
        books_job: bool,
    ) -> Time {
        let (time, level, lifetimes) = (self.tables.stamp, self.level(), self.lifetimes());
        let (holds, notice) = (&mut self.tables.holds, attempt.notice().min(lifetimes.claim()));
        let mut due = time;
        for key in keys {
            self.notices.push((fingerprint(key), true));
            let of_family = holds.notice_family(key, time, level).unwrap_or(time);
            let is_quiet = || {
                self.keyspace
                    .outline(key, time)
                    .is_some_and(|it| it.kind == Kind::Hash && it.stamp + notice / 2 <= time)
            };
            let is_jobs_own = || books_job && level.reaches(Level::FOURTH) && is_quiet();
            if holds.turns.line(key).is_some() || time < of_family + notice && !is_jobs_own() {
                let is_held = holds.held.get(key).is_some();
                let own = holds.turns.edit(key, |line| line.note_asked(attempt, time, lifetimes));
                due = if is_held { due } else { due.max(own.min(of_family) + notice) };
            }
        }
        if Rule::HoldsGiveNotice.is_kept() { due } else { time }
    }

    /// Gives notice of all keys with this one's first word. Returns whether they have had it for so long.
    pub(super) fn has_had_notice(&mut self, key: &[u8], notice: std::time::Duration) -> bool {
        let (time, level) = (self.tables.stamp, self.level());
        let since = self.tables.holds.notice_family(key, time, level);
        since.is_some_and(|it| it + notice.min(level.lifetimes().claim()) <= time)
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
