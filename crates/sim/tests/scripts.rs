//! Golden scripts: short stories of the protocol, with every step recorded.
//!
//! Replicas `a` to `d` are 10 ms apart one way, and an fsync takes 1 ms. `b1.2` is the second
//! envelope of term 1 in lane b. Heartbeats flow all the time, and are not shown. A command in brackets
//! is silent. After a deliberate change, run with `UPDATE_GOLDENFILES=1` and read the diff.
//!
//! | Command | |
//! |---|---|
//! | `run MS` | Lets time pass. |
//! | `start`, `kill`, `wipe`, `restore` | Turn a replica on or off, or give it an empty or a restored disk. |
//! | `write`, `write_large`, `show` | Have a replica write an envelope, or print its horizon and its lanes. |
//! | `disk a MS`, `clock a MS` | Set how long a replica's fsyncs take, or how far its clock is off. |
//! | `lose ab cd [KIND...]`, `heal` | Lose what a and b send to c and d, or only some kinds of it; stop losing. |
//! | `hide KIND...` | Leaves those kinds of message out of the record. |

use std::error::Error;
use std::time::Duration;

use goldenscript::{Command, Context, Runner};
use order::{Config, MessageKind, Rule};
use waybill_sim::ordering::{Link, World};

/// Every script, and the rule that it teaches if that can be switched off.
const SCRIPTS: [(&str, Option<Rule>); 14] = [
    ("clock_fence", Some(Rule::Fencing)),
    ("commit", None),
    ("commit_needs_vouches", Some(Rule::Vouching)),
    ("founding_stray_disk", Some(Rule::FoundingIdentity)),
    ("knock_needs_majority", Some(Rule::KnockQuorum)),
    ("large_envelope", Some(Rule::Pieces)),
    ("rejoin", None),
    ("seal", None),
    ("seal_accept_needs_envelopes", Some(Rule::HoldBeforeAccept)),
    ("seal_at_highest_report", Some(Rule::HighestSeq)),
    ("seal_fence_needs_fsync", Some(Rule::FenceDurability)),
    ("start_above_ceiling", Some(Rule::ClockCeiling)),
    ("start_cancels_old_votes", Some(Rule::CrashVectors)),
    ("start_copies_peers", Some(Rule::StartMerge)),
];

#[test]
fn every_script_tells_its_story() {
    assert_eq!(std::fs::read_dir("tests/scripts").unwrap().count(), SCRIPTS.len());
    for (script, _) in SCRIPTS {
        goldenscript::run(&mut Story::new(config()), format!("tests/scripts/{script}")).unwrap();
    }
}

/// Run this with `--nocapture` to see what happens instead.
#[cfg(feature = "mutations")]
#[test]
fn every_script_fails_without_its_rule() {
    for (script, without) in SCRIPTS.into_iter().filter(|(_, rule)| rule.is_some()) {
        let golden = std::fs::read_to_string(format!("tests/scripts/{script}")).unwrap();
        switch::take_out(without);
        let story = goldenscript::generate(&mut Story::new(config()), &golden);
        let story = story.unwrap_or_else(|error| error.to_string());
        println!("==== {script}, without {without:?}\n{story}");
        assert_ne!(story, golden, "{script} does not need its rule");
    }
}

fn config() -> Config {
    Config { ceiling_lead: Duration::from_millis(100), ..Config::new(0, 4, 0) }
}

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

struct Story {
    world: World,
    hidden: Vec<String>,
}

impl Story {
    fn new(config: Config) -> Story {
        let mut world = waybill_sim::jitter::under(0, || World::new(config));
        let link = Link { delay: Duration::from_millis(10), ..Link::default() };
        world.links.iter_mut().for_each(|links| links.fill(link));
        Story { world, hidden: Vec::new() }
    }

    fn act(&mut self, verb: &str, arguments: &[&str]) -> Outcome {
        let world = &mut self.world;
        match (verb, arguments) {
            ("run", [span]) => world.run_for(millis(span)?)?,
            ("disk", [name, span]) => world.set_sync_time(replica(name)?, millis(span)?),
            ("clock", [name, by]) => world.set_skew(replica(name)?, by.parse::<i64>()? * 1_000_000),
            ("lose", [from, to, kinds @ ..]) => {
                let bits = kinds.iter().map(|it| kind(it).map(Link::bit)).sum::<Outcome<u16>>()?;
                for (from, to) in from.bytes().flat_map(|it| to.bytes().map(move |to| (it, to))) {
                    let link = &mut world.links[usize::from(from - b'a')][usize::from(to - b'a')];
                    link.blocked |= if kinds.is_empty() { Link::ALL_KINDS } else { bits };
                }
            }
            ("heal", []) => world.links.iter_mut().flatten().for_each(|link| link.blocked = 0),
            ("hide", kinds) => self.hidden = kinds.iter().map(|it| format!(" {it}")).collect(),
            (_, names) => names.iter().try_for_each(|it| self.act_on(verb, replica(it)?))?,
        }
        Ok(())
    }

    fn act_on(&mut self, verb: &str, replica: usize) -> Outcome {
        let world = &mut self.world;
        match verb {
            "start" => world.power_on(replica)?,
            "kill" => world.crash(replica),
            "wipe" => world.wipe(replica),
            "restore" => world.restore_alone(replica),
            "write" => _ = world.write(replica)?.ok_or("the lane is closed")?,
            "write_large" => {
                _ = world.write_large(replica, 140 << 10)?.ok_or("the lane is closed")?
            }
            "show" => world.show(replica),
            _ => return Err(format!("unknown command {verb}").into()),
        }
        Ok(world.run_for(Duration::ZERO)?)
    }
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Outcome<String> {
        self.world.trace = Some(Vec::new());
        let mut arguments = command.consume_args();
        self.act(&command.name, &Vec::from_iter(std::iter::from_fn(|| arguments.next_pos())))?;
        let mut trace = self.world.trace.take().unwrap_or_default();
        trace.retain(|line| {
            let line = line.trim_end_matches(" (blocked)");
            !self.hidden.iter().any(|kind| line.ends_with(kind))
        });
        Ok(join_broadcasts(trace))
    }
}

fn replica(name: &str) -> Outcome<usize> {
    Ok("abcd".find(name).ok_or("no such replica")?)
}

fn millis(number: &str) -> Outcome<Duration> {
    Ok(Duration::from_millis(number.parse()?))
}

fn kind(name: &str) -> Outcome<MessageKind> {
    let kinds = [MessageKind::Envelopes, MessageKind::Chunk];
    Ok(kinds.into_iter().find(|kind| format!("{kind:?}") == name).ok_or("no such kind")?)
}

/// Turns `a -> b Kind`, `a -> c Kind` into `a -> bc Kind`.
fn join_broadcasts(trace: Vec<String>) -> String {
    let mut lines: Vec<String> = Vec::new();
    for line in trace {
        if let Some((sender, rest)) = line.split_once(" -> ")
            && let Some((to, kind)) = rest.split_once(' ')
            && let Some(last) = lines.last_mut()
            && let Some(stem) = last.strip_suffix(&format!(" {kind}"))
            && stem.starts_with(&format!("{sender} -> "))
        {
            *last = format!("{stem}{to} {kind}");
        } else {
            lines.push(line);
        }
    }
    lines.iter().map(|line| format!("{line}\n")).collect()
}
