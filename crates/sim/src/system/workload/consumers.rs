//! Clients that share a stream's entries through consumer groups. They finish some, hand some back, drop some,
//! and claim what others have dropped.

use std::time::Duration;

use super::Workload;
use crate::dice::Dice;
use crate::system::World;
use crate::system::history::{Answer, Ask, Call, CallId, Reads};

const STREAM: &str = "w";
const GROUPS: [&str; 3] = ["g", "g", "h"];

/// It sends one request at a time, and stays with one stream and group.
pub(super) struct Consumer {
    dice: Dice,
    name: usize,
    group: &'static str,
    tag: Option<String>,
    last_call: Option<CallId>,
    next_at: Duration,
}

impl Consumer {
    pub fn new(name: usize, mut dice: Dice) -> Consumer {
        let group = dice.pick(&GROUPS);
        Consumer { dice, name, group, tag: None, last_call: None, next_at: Duration::ZERO }
    }

    pub fn act(&mut self, workload: &mut Workload, world: &mut World) {
        let last = self.last_call.map(|id| &world.history.calls[id]);
        let open = last.map(|it| it.connection).filter(|&it| world.is_open(it));
        if world.now() < self.next_at {
            return;
        }
        if let Some(busy) = open.filter(|&it| world.unanswered(it) > 0) {
            if workload.is_rude && self.dice.chance(0.0005) {
                world.hang_up(busy, self.dice.chance(0.5));
            }
            return;
        }
        let tags = &workload.keys.tags;
        let tag = self
            .tag
            .get_or_insert_with(|| tags[self.dice.below(tags.len().min(2))].clone())
            .clone();
        let ask = self.next_request(&tag, last, workload);
        let connection = open.unwrap_or_else(|| {
            world.connect(
                self.dice.below(world.plan().nodes()),
                Reads::Linearizable,
                Duration::ZERO,
            )
        });
        self.last_call = Some(world.send(connection, vec![ask]).start);
        self.next_at = world.now() + self.dice.millis(&[5, 20, 100]) * workload.slowness;
    }

    /// Each has a number in it that makes it unlike any other.
    fn next_request(&mut self, tag: &str, last: Option<&Call>, workload: &mut Workload) -> Ask {
        let (key, group, number) = (format!("{tag}{STREAM}"), self.group, workload.next_number());
        let together =
            |commands: [String; 2]| Ask::Transaction { guard: None, commands: commands.into() };
        if last.is_none_or(|it| it.error_code() == Some("NOGROUP")) {
            return together([
                format!("XGROUP CREATE {key} {group} 0 MKSTREAM"),
                format!("GET {tag}{number}"),
            ]);
        }
        let held = last.map(entries_of).unwrap_or_default();
        let (count, ids) = (held.len() + 1, format!("{} 0-{number}", held.join(" ")));
        let command = match self.dice.below(10) {
            0..=3 if !held.is_empty() => format!("XACK {key} {group} {ids}"),
            4..=6 if !held.is_empty() => format!("XACKDEL {key} {group} IDS {count} {ids}"),
            7 if !held.is_empty() => format!("XNACK {key} {group} FAIL IDS {count} {ids}"),
            0 if self.dice.chance(0.3) => {
                let listing = format!("XPENDING {key} {group} - + 100000");
                return together([format!("XACK {key} {group} 0-{number}"), listing]);
            }
            0..=2 => format!("XADD {key} * f {number}"),
            3 => format!("XADD {key} IDMP p m{} * f {number}", self.dice.below(20)),
            _ => {
                let (name, count) = (self.name, self.dice.pick(&[1, 1, 3]));
                let block = self.dice.pick(&["", "BLOCK 150 ", "BLOCK 600 ", "BLOCK 2000 "]);
                let claim = self.dice.pick(&["", "", "CLAIM 0 ", "CLAIM 300 "]);
                let options = format!("{block}{claim}COUNT {number} COUNT {count}");
                format!("XREADGROUP GROUP {group} c{name} {options} STREAMS {key} >")
            }
        };
        if self.dice.chance(0.1) {
            Ask::Once(format!("{tag}{number}"), command)
        } else {
            Ask::Write(command)
        }
    }
}

/// The ids that a call has been given to work on.
fn entries_of(call: &Call) -> Vec<String> {
    let is_read = call.ask.writes().iter().any(|it| it.starts_with("XREADGROUP"));
    let stream =
        call.success().filter(|_| is_read).and_then(|(_, it)| it.items().first()?.items().get(1));
    stream.map_or(&[][..], Answer::items).iter().map(|entry| entry.items()[0].to_string()).collect()
}
