//! Golden scripts: short stories of the protocol, with every step recorded.
//!
//! Replicas `a` to `d` are 10 ms apart one way, and an fsync takes 1 ms. `b1.2` is the second
//! envelope of term 1 in lane b. Heartbeats flow all the time, and are not shown. A command in brackets
//! is silent. After a deliberate change, run with `UPDATE_GOLDENFILES=1` and read the diff.

use std::error::Error;
use std::time::Duration;

use goldenscript::{Command, Context, Runner};
use order::Config;
use waybill_sim::ordering::{Link, World};

struct Story(World);

impl Story {
    fn new() -> Story {
        let ceiling_lead = Duration::from_millis(100);
        let mut world = World::new(Config { ceiling_lead, ..Config::new(0, 4, 0) });
        let link = Link { delay: Duration::from_millis(10), ..Link::default() };
        world.links.iter_mut().for_each(|links| links.fill(link));
        Story(world)
    }

    fn act(&mut self, verb: &str, argument: &str) -> Result<(), Box<dyn Error>> {
        let world = &mut self.0;
        if verb == "run" {
            return Ok(world.run_for(Duration::from_millis(argument.parse()?))?);
        }
        let replica = "abcd".find(argument).ok_or("no such replica")?;
        match verb {
            "start" => world.power_on(replica)?,
            "write" => _ = world.write(replica)?.ok_or("the lane is closed")?,
            "kill" => world.crash(replica),
            "wipe" => world.wipe(replica),
            "mute" => world.links[replica].iter_mut().for_each(|it| it.blocked = Link::ALL_KINDS),
            _ => return Err(format!("unknown command {verb}").into()),
        }
        Ok(world.run_for(Duration::ZERO)?)
    }
}

impl Runner for Story {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String, Box<dyn Error>> {
        self.0.trace = Some(Vec::new());
        let mut arguments = command.consume_args();
        while let Some(argument) = arguments.next_pos() {
            self.act(&command.name, argument)?;
        }
        Ok(join_broadcasts(self.0.trace.take().unwrap_or_default()))
    }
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

fn tell(script: &str) {
    goldenscript::run(&mut Story::new(), format!("tests/scripts/{script}")).unwrap();
}

#[test]
fn commit() {
    tell("commit");
}

#[test]
fn seal() {
    tell("seal");
}

#[test]
fn rejoin() {
    tell("rejoin");
}
