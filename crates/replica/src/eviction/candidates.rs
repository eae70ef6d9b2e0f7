//! The keys that this replica may choose to evict.
//!
//! They are listed, so that a choice costs the same however rare cache keys are among the others. New keys are added
//! as they are written. Those that have gone are dropped when they are drawn, or else by the next *survey*, which
//! walks through the shard and makes the list anew.

use std::cmp::Reverse;

use cluster::Database;
use keyspace::{Candidate, Evictable, Sketch, Survey, position_of};
use order::Time;

use crate::state::State;

/// Each victim is the least used of so many.
const SAMPLE: usize = 16;

/// A turn surveys this many keys, which takes about 0.1 ms.
const SURVEYED_IN_TURN: usize = 2048;

/// A survey begins once a quarter of the shard's size has been written, or this much if that is more. It then costs
/// less than one look for each small write.
const WRITTEN_BETWEEN_SURVEYS_MIN: usize = 4 << 20;

#[derive(Default)]
pub struct Candidates {
    /// Present if it lists only the keys of this database.
    database: Option<Database>,
    listed: Vec<Candidate>,
    survey: Option<Survey>,
    /// The bytes that have been written since the last survey began, and when the shard had then got its slots.
    written: usize,
    owned_since: Time,
    draws: u64,
}

/// What one draw has found.
pub enum Draw<'a> {
    Victim(Evictable<'a>),
    /// The key has gone, or has been written lately.
    Nothing,
}

impl Candidates {
    /// Replicas with different lanes draw differently.
    pub fn new(lane: usize, database: Option<Database>) -> Candidates {
        Candidates { database, draws: (lane as u64) << 56, ..Candidates::default() }
    }

    pub fn len(&self) -> usize {
        self.listed.len().max(self.survey.as_ref().map_or(0, |survey| survey.found.len()))
    }

    pub fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    /// Whether every key that can be evicted has been drawn.
    pub fn is_exhausted(&self) -> bool {
        self.listed.is_empty() && self.survey.is_none()
    }

    pub fn begin_survey(&mut self) {
        (self.survey, self.written) = (Some(Survey::of(self.database)), 0);
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.written += bytes;
    }

    pub fn extend(&mut self, more: impl IntoIterator<Item = Candidate>) {
        let own =
            more.into_iter().filter(|it| self.database.is_none_or(|own| own == it.database()));
        self.survey.as_mut().map_or(&mut self.listed, |survey| &mut survey.found).extend(own);
    }

    /// Goes on with a survey, if one is due. As that ends, returns the memory of the keys that may not be evicted.
    pub fn advance(&mut self, state: &State) -> Option<usize> {
        let owned_since = state.tables.moves.owned_since();
        let is_worn = self.written > WRITTEN_BETWEEN_SURVEYS_MIN.max(state.used_bytes() / 4);
        if std::mem::replace(&mut self.owned_since, owned_since) != owned_since
            || is_worn && !self.is_surveying()
        {
            self.begin_survey();
        }
        let survey =
            self.survey.take_if(|it| state.keyspace.continue_survey(it, SURVEYED_IN_TURN))?;
        self.listed = survey.found;
        Some(survey.kept_bytes)
    }

    /// Takes the least used of a few candidates off the list. Absent if there are none.
    pub fn draw<'a>(&mut self, state: &'a State, sketch: &Sketch) -> Option<Draw<'a>> {
        let list = match &mut self.survey {
            Some(survey) if survey.found.len() > self.listed.len() => &mut survey.found,
            _ if self.listed.is_empty() => return None,
            _ => &mut self.listed,
        };
        // In three passes, so that the cache misses of each overlap.
        let places = [(); SAMPLE].map(|()| {
            self.draws += 1;
            ((u128::from(position_of(&self.draws.to_le_bytes())) * list.len() as u128) >> 64)
                as usize
        });
        let sample = places.map(|place| (place, list[place]));
        let sample =
            sample.map(|(place, it)| (sketch.count(it.hash), it.age(state.tables.stamp), place));
        // The newest has had the least time to be read, so it is spared.
        let newest = sample.iter().map(|&(_, age, _)| age).min();
        let worth = |&(count, age, _): &_| (Some(age) == newest, count, Reverse(age));
        let (.., place) = sample.into_iter().min_by_key(worth)?;
        let drawn = list.swap_remove(place);
        Some(match state.keyspace.evictable(drawn) {
            Some(key) if key.candidate == drawn => Draw::Victim(key),
            // A write counts as a use.
            Some(rewritten) => {
                sketch.note(drawn.hash);
                list.push(rewritten.candidate);
                Draw::Nothing
            }
            None => Draw::Nothing,
        })
    }
}
