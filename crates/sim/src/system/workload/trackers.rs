//! Clients that cache what they read under `CLIENT TRACKING`. Each of their copies goes into `History::copies`.
//!
//! A key is written only for a moment, so that no later change makes up for a lost invalidation. Beside each client,
//! a second connection to the same node reads the cached keys again, and so finds the copies that are out of date.

use std::collections::BTreeMap;
use std::time::Duration;

use super::line::{Heard, Line};
use crate::dice::Dice;
use crate::system::history::{Answer, ConnectionId};
use crate::system::{Feature, World};

/// The keys get new names this often.
const GENERATION: Duration = Duration::from_millis(250);
const AUDIT_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct CachedCopy {
    pub connection: ConnectionId,
    pub key: String,
    pub value: Answer,
    pub made: Duration,
    /// When a later read through the same node first showed another value.
    pub outdated: Option<Duration>,
    pub invalidated: Option<Duration>,
}

/// The keys whose values end a reply.
type Keys = Vec<String>;

struct Tracker {
    line: Line<Keys>,
    opts_in: bool,
    /// Each key's place in `History::copies`.
    copies: BTreeMap<String, usize>,
    auditor: Line<Vec<usize>>,
    next_audit: Duration,
}

pub struct Trackers {
    dice: Dice,
    tags: Vec<String>,
    trackers: Vec<Option<Tracker>>,
    writer: Option<Line<Keys>>,
    written: u64,
}

impl Tracker {
    fn open(dice: &mut Dice, world: &mut World) -> Tracker {
        let mut line = Line::open(dice.below(world.plan().nodes()), world);
        let mode = dice.pick(&["", "", " OPTIN", " OPTOUT", " BCAST PREFIX t:"]);
        line.send(&[format!("CLIENT TRACKING ON{mode}")], None, world);
        let auditor = Line::open(world.history.connections[line.connection].node, world);
        Tracker {
            line,
            opts_in: mode == " OPTIN",
            copies: BTreeMap::new(),
            auditor,
            next_audit: world.now(),
        }
    }

    fn hear(&mut self, world: &mut World) {
        for (at, heard, answer) in self.line.hear(world) {
            let all = &mut world.history.copies;
            let keys = match heard {
                Heard::Reply(keys) => {
                    for (key, value) in keys.into_iter().rev().zip(answer.items().iter().rev()) {
                        // A client may keep either of two replies. The first is the harder case.
                        self.copies.entry(key.clone()).or_insert_with(|| {
                            let (connection, value) = (self.line.connection, value.clone());
                            all.push(CachedCopy {
                                connection,
                                key,
                                value,
                                made: at,
                                outdated: None,
                                invalidated: None,
                            });
                            all.len() - 1
                        });
                    }
                    continue;
                }
                Heard::Push if answer.items()[1] == Answer::Nil => {
                    Vec::from_iter(self.copies.keys().cloned())
                }
                Heard::Push => answer.items()[1].items().iter().map(Answer::to_string).collect(),
            };
            keys.iter()
                .filter_map(|key| self.copies.remove(key))
                .for_each(|it| all[it].invalidated = Some(at));
        }
        for (at, heard, answer) in self.auditor.hear(world) {
            let Heard::Reply(places) = heard else {
                panic!("a push for a connection that does not track")
            };
            for (place, value) in places.into_iter().zip(answer.items()) {
                let copy = &mut world.history.copies[place];
                copy.outdated = copy.outdated.or((copy.value != *value).then_some(at));
            }
        }
    }

    fn audit(&mut self, world: &mut World) {
        let is_due = world.now() >= self.next_audit && !self.copies.is_empty();
        if is_due && self.auditor.is_idle() && world.is_open(self.auditor.connection) {
            let keys = Vec::from_iter(self.copies.keys().cloned()).join(" ");
            self.auditor.send(
                &[format!("MGET {keys}")],
                Some(self.copies.values().copied().collect()),
                world,
            );
            self.next_audit = world.now() + AUDIT_EVERY;
        }
    }
}

impl Trackers {
    pub fn new(world: &World, dice: Dice) -> Option<Trackers> {
        let (tags, trackers) = (world.plan().used_tags().collect(), vec![None, None, None]);
        let is_wanted = world.plan().features.contains(Feature::Tracking);
        is_wanted.then_some(Trackers { dice, tags, trackers, writer: None, written: 0 })
    }

    /// Records what has come, and looks for copies that are out of date.
    pub fn watch(&mut self, world: &mut World) {
        for tracker in self.trackers.iter_mut().flatten() {
            tracker.hear(world);
            tracker.audit(world);
        }
    }

    pub fn poll(&mut self, world: &mut World) {
        self.watch(world);
        if self.dice.chance(0.05) {
            let open = self.writer.take().filter(|it| world.is_open(it.connection));
            let mut line =
                open.unwrap_or_else(|| Line::open(self.dice.below(world.plan().nodes()), world));
            line.hear(world);
            if line.unanswered() < 20 {
                line.send(&[self.write(world)], None, world);
            }
            self.writer = Some(line);
        }
        if self.dice.chance(0.3) {
            let place = self.dice.below(self.trackers.len());
            let open = self.trackers[place].take().filter(|it| world.is_open(it.line.connection));
            let mut tracker = open.unwrap_or_else(|| Tracker::open(&mut self.dice, world));
            if tracker.line.unanswered() < 3 {
                self.read(&mut tracker, world);
            }
            self.trackers[place] = Some(tracker);
        }
    }

    /// A key of this generation, or of one up to `back` before it.
    fn key(&mut self, back: usize, world: &World) -> String {
        let generation = world.now().as_millis() / GENERATION.as_millis();
        let generation = generation.saturating_sub(self.dice.below(back + 1) as u128);
        format!("t:{}{generation}", self.tags[self.dice.below(self.tags.len())])
    }

    fn write(&mut self, world: &World) -> String {
        let key = self.key(0, world);
        self.written += 1;
        match self.dice.below(8) {
            0 => format!("DEL {key}"),
            1 | 2 => format!("SET {key} {} PX {}", self.written, self.dice.pick(&[300, 900])),
            3 | 4 if world.plan().features.contains(Feature::Crossings) => {
                format!("MSET {key} {0} {1} {0}", { self.written }, self.key(0, world))
            }
            _ => format!("SET {key} {}", self.written),
        }
    }

    fn read(&mut self, tracker: &mut Tracker, world: &mut World) {
        let mut keys = Vec::from_iter((0..self.dice.pick(&[1, 1, 3])).map(|_| self.key(2, world)));
        keys.retain(|key| !tracker.copies.contains_key(key));
        let mut commands = match &keys[..] {
            [] => return,
            [key] if self.dice.chance(0.4) => {
                // With `PING` it goes through the log.
                let first =
                    if self.dice.chance(0.2) { "PING".into() } else { format!("PTTL {key}") };
                vec!["MULTI".into(), first, format!("GET {key}"), "EXEC".into()]
            }
            _ => vec![format!("MGET {}", keys.join(" "))],
        };
        if tracker.opts_in {
            commands.insert(0, "CLIENT CACHING YES".into());
        }
        if self.dice.chance(0.05) {
            commands.insert(0, self.write(world));
        }
        tracker.line.send(&commands, Some(keys), world);
    }
}
