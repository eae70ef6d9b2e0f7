//! A shard fills up while a pipeline waits, whose scripts have been told that there is room.
//!
//! `tests/mutations.rs` plays it too, without the rule that refuses them.

use std::time::Duration;

use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::judge::judge;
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
        // It takes a commit to claim its id in the other shard, and the rest waits for that.
        let delay = Ask::Once(format!("{full}{round}"), format!("APPEND {other}b {round},"));
        // Some of these go in scripts, and some do not.
        let appends = (0..12).map(|it| Ask::Write(format!("APPEND {full}a {round}.{it},")));
        let client = world.connect(0, Reads::Linearizable, Duration::ZERO);
        world.send(client, [delay].into_iter().chain(appends).collect());
    }
    world.wind_down()?;
    judge(&world).map(drop)
}

#[test]
fn no_script_adds_data_behind_a_write_that_got_oom() {
    play(Plan::new(2, 4)).unwrap();
}
