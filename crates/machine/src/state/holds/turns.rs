//! Who goes first when requests want the same key. Nothing here is needed for safety.
//!
//! Nobody waits in the shard: whoever is turned away comes again. But they leave a *claim*, which turns younger
//! requests away meanwhile. So the holds on a key drain, and the oldest request gets all its keys.

use std::time::Duration;

use bytes::Bytes;
use imbl::OrdMap;
use level::fixed::size;
use prost::Message;
use timestamp::Time;
use wire::holds::{Attempt, Seniority};

use super::detached;
use crate::Rule;

/// The oldest request across shards that has been turned away.
#[derive(Clone, Copy, PartialEq, Message)]
struct Rival {
    #[prost(message, required, tag = "1")]
    seniority: Seniority,
    #[prost(uint32, tag = "2")]
    anchor: u32,
    #[prost(message, required, tag = "3")]
    until: Time,
}

/// The ordinary commands that have been turned away. Nobody knows how many there are.
#[derive(Clone, Copy, PartialEq, Message)]
struct Commands {
    #[prost(message, required, tag = "1")]
    since: Time,
    #[prost(message, required, tag = "2")]
    until: Time,
}

/// Each is void from its `until` on.
#[derive(Clone, Copy, PartialEq, Message)]
struct Claims {
    #[prost(message, required, tag = "1")]
    rival: Rival,
    #[prost(message, required, tag = "2")]
    commands: Commands,
}

#[derive(Clone, Default)]
pub struct Turns {
    claims: OrdMap<Bytes, Claims>,
    /// Until then a command on all keys waits for every hold to end.
    barred_until: Option<Time>,
    bytes: usize,
}

#[derive(Clone, PartialEq, Message)]
pub struct SavedTurns {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    keys: Vec<Bytes>,
    #[prost(message, repeated, tag = "2")]
    claims: Vec<Claims>,
    #[prost(message, optional, tag = "3")]
    barred_until: Option<Time>,
}

impl Turns {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes == 0 && self.barred_until.is_none()
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether no claim on the key goes before the attempt. One for the same anchor loses nothing by its hold.
    pub fn admit(&self, key: &[u8], attempt: &Attempt, time: Time) -> bool {
        self.claims.get(key).is_none_or(|Claims { rival, commands }| {
            let is_behind_rival = time < rival.until
                && rival.seniority < attempt.seniority
                && rival.anchor != attempt.anchor;
            let is_behind_commands =
                time < commands.until && commands.since < attempt.seniority.born;
            !(is_behind_rival || is_behind_commands) || !Rule::OldestRequestGoesFirst.is_kept()
        })
    }

    pub fn note_refused(&mut self, key: &[u8], attempt: &Attempt, time: Time, life: Duration) {
        let (Claims { rival, .. }, &Attempt { seniority, next_anchor: anchor, .. }) =
            (self.entry(key), attempt);
        if time >= rival.until || seniority <= rival.seniority {
            *rival = Rival { seniority, anchor, until: time + life };
        }
    }

    pub fn note_admitted(&mut self, key: &[u8], attempt: &Attempt) {
        if self.claims.get(key).is_some_and(|it| it.rival.seniority == attempt.seniority) {
            self.entry(key).rival = Rival::default();
        }
    }

    /// Returns since when commands have waited for the key.
    pub fn note_command_refused(&mut self, key: &[u8], time: Time, life: Duration) -> Time {
        let commands = &mut self.entry(key).commands;
        let since = if time < commands.until { commands.since } else { time };
        *commands = Commands { since, until: time + life };
        since
    }

    /// The others that were turned away get half as long to come again as the first has waited.
    pub fn note_command_admitted(&mut self, key: &[u8], time: Time) {
        if self.claims.contains_key(key) {
            let commands = &mut self.entry(key).commands;
            commands.until = commands.until.min(time + time.since(commands.since) / 2);
        }
    }

    pub fn is_barred(&self, time: Time) -> bool {
        self.barred_until.is_some_and(|until| time < until)
    }

    pub fn bar(&mut self, until: Option<Time>) {
        self.barred_until = until;
    }

    pub fn forget_lapsed(&mut self, time: Time) {
        self.barred_until.take_if(|until| time >= *until);
        let lapsed =
            self.claims.iter().filter(|(_, it)| time >= it.rival.until.max(it.commands.until));
        for key in Vec::from_iter(lapsed.map(|(key, _)| key.clone())) {
            self.claims.remove(&key);
            self.bytes -= size::HELD_KEY + key.len();
        }
    }

    pub fn save(&self) -> SavedTurns {
        let (keys, claims) = self.claims.iter().map(|(key, it)| (key.clone(), *it)).unzip();
        SavedTurns { keys, claims, barred_until: self.barred_until }
    }

    pub fn load(SavedTurns { keys, claims, barred_until }: SavedTurns) -> Turns {
        let mut turns = Turns { barred_until, ..Turns::default() };
        keys.iter().zip(claims).for_each(|(key, claims)| *turns.entry(key) = claims);
        turns
    }

    fn entry(&mut self, key: &[u8]) -> &mut Claims {
        if !self.claims.contains_key(key) {
            self.bytes += size::HELD_KEY + key.len();
            self.claims.insert(detached(key), Claims::default());
        }
        self.claims.get_mut(key).expect("it was just made")
    }
}
