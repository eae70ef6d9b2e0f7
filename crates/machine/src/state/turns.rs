//! Lets the nodes that contend for a watched key take turns. Otherwise the region whose writes are ordered soonest always wins.
//!
//! A node whose transaction has lost gets a *place* in the key's line, for about as long as its client needs to try again.
//! A transaction that would write the key is put off, and so sent again, while another node has waited for longer.
//! Nil still means that a watched key has changed. Places concern no data, so they do not move with their slots.

use std::collections::BTreeSet;

use cluster::Database;
use imbl::{OrdMap, OrdSet};
use keyspace::{Access, Change, Context};
use prost::Message;
use resp::{Args, Reply};
use timestamp::Time;
use wire::Watch;

use super::State;

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Place {
    /// The hash of the key.
    #[prost(fixed64, tag = "1")]
    key: u64,
    #[prost(fixed64, tag = "2")]
    session: u64,
    /// When it first lost.
    #[prost(message, required, tag = "3")]
    since: Time,
    #[prost(message, required, tag = "4")]
    until: Time,
}

#[derive(Clone, Default)]
pub struct Turns {
    places: OrdMap<(u64, u64), Place>,
    by_end: OrdSet<(Time, u64, u64)>,
}

impl Turns {
    pub fn save(&self) -> Vec<Place> {
        self.places.values().copied().collect()
    }

    pub fn insert(&mut self, place @ Place { key, session, until, .. }: Place) {
        self.remove(key, session);
        self.places.insert((key, session), place);
        self.by_end.insert((until, key, session));
    }

    fn remove(&mut self, key: u64, session: u64) {
        if let Some(place) = self.places.remove(&(key, session)) {
            self.by_end.remove(&(place.until, key, session));
        }
    }

    /// Two at a time outrun those that are inserted.
    fn forget_lapsed(&mut self, time: Time) {
        for _ in 0..2 {
            if let Some(&(_, key, session)) = self.by_end.get_min().filter(|it| it.0 <= time) {
                self.remove(key, session);
            }
        }
    }

    fn line(&self, key: u64, time: Time) -> impl Iterator<Item = &Place> {
        self.places
            .range((key, 0)..=(key, u64::MAX))
            .map(|it| it.1)
            .filter(move |it| time < it.until)
    }
}

fn hash(database: Database, key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key, database.number().into())
}

impl State {
    /// As [`State::run_transaction`], or `None` if another node's turn has come.
    pub(super) fn run_in_turn(
        &mut self,
        session: u64,
        watches: &[Watch],
        commands: &[Args],
        context: &mut Context,
    ) -> Option<Reply> {
        let of_guests = self.watches_on_guests().first().cloned();
        if watches.is_empty() && of_guests.is_none() || self.level() == level::Level::FIRST {
            return Some(self.run_transaction(watches, commands, context));
        }
        let (database, now) = (context.database, self.tables.stamp);
        let contended = &watches[..watches.len().min(self.limits().contended_keys())];
        let lost = contended.iter().find(|Watch { key, stamp, began, .. }| {
            context.meter.charge_request(self.prices().lookup() + key.len());
            let seen = (stamp.is_none(), stamp.unwrap_or(*began));
            self.keyspace.change_since((database, key), seen, now) != Change::Untouched
        });
        let lost =
            lost.or(of_guests.as_ref().filter(|_| self.change_of_guests() != Change::Untouched));
        let all = || contended.iter().chain(self.watches_on_guests());
        let read_at = all().next().map_or(now, |it| it.read_at);
        let keys = BTreeSet::from_iter(
            all().take(self.limits().contended_keys()).map(|it| hash(database, &it.key)),
        );
        let places = || keys.iter().flat_map(|&key| self.tables.turns.line(key, now));
        let since = places().filter(|it| it.session == session).map(|it| it.since).min();
        let (since, age) = (since.unwrap_or(now), now.since(read_at));
        // Each attempt at a request across shards takes two commits.
        let longest =
            if of_guests.is_some() { self.lifetimes().hold() } else { self.lifetimes().turn() };
        if let Some(Watch { key, .. }) = lost {
            // Its client hears of the loss in no more time than this attempt took, and the next takes as long again.
            let (key, until) = (hash(database, key), now + longest.min(2 * age));
            self.tables.turns.insert(Place { key, session, since, until });
        } else {
            let ahead = places().filter(|it| (it.since, it.session) < (since, session));
            let ahead = BTreeSet::from_iter(ahead.map(|it| it.key));
            if age < longest && !ahead.is_empty() && self.writes_any(database, commands, &ahead) {
                self.is_taking_turns = of_guests.is_some();
                return None;
            }
            keys.iter().for_each(|&key| self.tables.turns.remove(key, session));
        }
        self.tables.turns.forget_lapsed(now);
        Some(self.run_transaction(watches, commands, context))
    }

    fn writes_any(&self, database: Database, commands: &[Args], keys: &BTreeSet<u64>) -> bool {
        commands.iter().any(|args| {
            let command = keyspace::lookup_at(self.level(), &args[0]);
            let write = command.filter(|it| it.access == Access::Write);
            write.is_some_and(|it| {
                it.keys(args).iter().any(|key| keys.contains(&hash(database, key)))
            })
        })
    }
}
