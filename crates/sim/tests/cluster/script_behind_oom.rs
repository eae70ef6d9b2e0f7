//! A shard fills up, or gets room again, while a pipeline with scripts is under way.
//!
//! `tests/mutations.rs` plays both too, each without the rule that prevents its hole.

use std::time::Duration;

use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::workload::scripted;
use waybill_sim::system::{Plan, Verdict, World};

pub fn play(plan: Plan) -> Verdict {
    let [full, other] = [0, 1].map(|shard| plan.tags(shard).next().unwrap());
    let mut world = World::new(Plan { max_memory: 2 << 10, has_scripts: true, ..plan }, 1);
    world.wait_until_whole()?;
    let client = world.connect(0, Reads::Linearizable, Duration::ZERO);
    world.run_for(Duration::from_secs(1))?;
    world.send(client, vec![Ask::Write(format!("RPUSH {full}q {:04000}", 0))]);
    // Some of these pipelines arrive just before the node hears that the shard is full.
    for round in 0..15 {
        world.run_for(Duration::from_millis(20))?;
        // It takes a commit to bind its id in the other shard, and the rest waits for that.
        let delay = Ask::Once(format!("{full}{round}"), format!("APPEND {other}b {round},"));
        // Some of these go in scripts, and some do not.
        let appends = (0..12).map(|it| Ask::Write(format!("APPEND {full}a {round}.{it},")));
        let client = world.connect(0, Reads::Linearizable, Duration::ZERO);
        world.send(client, [delay].into_iter().chain(appends).collect());
    }
    world.wind_down()?;
    judge(&world).map(drop)
}

/// The shard gets room while scripts that were told of none are still unanswered.
pub fn play_emptying(plan: Plan, is_strict: bool) -> Verdict {
    let tag = plan.tags(0).next().unwrap();
    let mut world = World::new(Plan { max_memory: 16 << 10, has_scripts: true, ..plan }, 1);
    world.wait_until_whole()?;
    let filler = world.connect(0, Reads::Linearizable, Duration::ZERO);
    let clients = [0; 40].map(|node| world.connect(node, Reads::Linearizable, Duration::ZERO));
    world.run_for(Duration::from_secs(1))?;
    world.send(filler, vec![Ask::Write(format!("RPUSH {tag}q {:020000}", 0))]);
    for client in clients.into_iter().filter(|_| is_strict) {
        world.send(client, vec![Ask::begin_strict_pipeline()]);
    }
    world.run_for(Duration::from_secs(1))?;
    world.send(filler, vec![Ask::Write(format!("LPOP {tag}q"))]);
    let is_script = |command: &String| scripted::wrap(command, true).contains(&"EVAL");
    let mut scripts = (0..).map(|it| format!("APPEND {tag}a {it},")).filter(is_script);
    // The node hears of the room between one client's two scripts.
    for pair in clients.windows(2) {
        world.run_for(Duration::from_millis(10))?;
        for (&client, script) in pair.iter().zip(&mut scripts) {
            world.send(client, vec![Ask::Write(script)]);
        }
    }
    world.wind_down()?;
    judge(&world).map(drop)
}

#[test]
fn no_write_adds_data_behind_a_script_that_got_oom() {
    for is_strict in [false, true] {
        play_emptying(Plan::new(2, 4), is_strict).unwrap();
    }
}

#[test]
fn no_script_adds_data_behind_a_write_that_got_oom() {
    play(Plan::new(2, 4)).unwrap();
}

/// Seed 2195 of `--resizing --pubsub`. A script's `OOM` is a failure like any other, so it gives the
/// write behind it no more time.
#[test]
fn a_write_is_answered_in_time_behind_a_script_that_found_no_room() -> Verdict {
    let plan = Plan { max_memory: 2 << 10, has_scripts: true, ..Plan::new(2, 4) };
    let [full, stalled] = [0, 1].map(|shard| plan.tags(shard).next().unwrap());
    let mut world = World::new(plan, 1);
    world.wait_until_whole()?;
    world.run_for(Duration::from_secs(1))?;
    let client = world.connect(0, Reads::Linearizable, Duration::ZERO);
    // Every shard gets the scripts now, so that no later write waits for that.
    world.send(client, (0..20).map(|it| Ask::Write(format!("APPEND {full}a {it},"))).collect());
    world.run_for(Duration::from_secs(2))?;
    let mut has_met_oom = false;
    // Their text decides that these go in scripts.
    for round in 0..2 {
        (0..4).for_each(|lane| world.stall_disk(4 + lane, Duration::from_secs(2)));
        (0..4).for_each(|lane| world.stall_disk(lane, Duration::from_millis(300)));
        let large = Ask::Write(format!("RPUSH {full}q {round:04000}"));
        let calls =
            world.send(client, vec![large, Ask::Write(format!("APPEND {stalled}a {round},"))]);
        world.run_for(Duration::from_secs(4))?;
        let [first, second] = [calls.start, calls.start + 1].map(|it| &world.history.calls[it]);
        if first.error_code() == Some("OOM") {
            has_met_oom = true;
            assert!(second.answered() <= second.sent + Duration::from_millis(1500));
        }
    }
    assert!(has_met_oom);
    world.wind_down()?;
    judge(&world).map(drop)
}
