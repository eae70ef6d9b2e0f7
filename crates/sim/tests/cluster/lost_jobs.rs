//! What a watch for lost jobs says as time passes, and after the power has gone.

use std::ops::Range;
use std::time::Duration;

use cluster::JobRoute;
use host::history::{DEFAULT_GRACE, Watch};
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, write};

/// A scheduler has just taken ten jobs at once.
fn after_a_take(plan: Plan) -> Script {
    let mut script = Script::new(plan);
    let (scheduler, key) = (script.client(0), format!("{}q", script.tag(0)));
    (0..10).for_each(|job| drop(script.ask(scheduler, write(format!("RPUSH {key} i{job}")))));
    script.ask(scheduler, write(format!("LMPOP 1 {key} LEFT COUNT 10")));
    script
}

fn watch() -> Watch {
    let route =
        JobRoute { from: vec!["*q".into()], into: vec!["*r".into()], ..JobRoute::default() };
    Watch::new(route, None, DEFAULT_GRACE, None)
}

/// Pushes an item to another shard's queue every two seconds.
fn push_slowly(script: &mut Script, items: Range<usize>) {
    let (client, key) = (script.client(1), format!("{}r", script.tag(1)));
    for item in items {
        script.ask(client, write(format!("RPUSH {key} i{item}")));
        script.wait(2000);
    }
}

fn lost_and_in_flight(script: &Script, watch: &mut Watch) -> (usize, usize) {
    let verdicts = script.look_for_lost_jobs(watch).unwrap();
    assert_eq!(verdicts.beyond_reach, 0);
    (verdicts.lost.len(), verdicts.in_flight)
}

#[test]
fn jobs_are_in_flight_for_as_long_as_their_batch_moves() {
    let (mut script, mut alarm) = (after_a_take(Plan::new(2, 4)), watch());
    assert_eq!(lost_and_in_flight(&script, &mut alarm), (0, 10));
    for job in 0..6 {
        push_slowly(&mut script, job..job + 1);
        for watch in [&mut alarm, &mut watch()] {
            assert_eq!(lost_and_in_flight(&script, watch), (0, 9 - job));
        }
    }

    // Other producers keep the queue changing, so one look cannot tell that the batch has stopped.
    push_slowly(&mut script, 100..103);
    assert_eq!(lost_and_in_flight(&script, &mut alarm), (4, 0));
    let mut command = watch();
    assert!(script.look_for_lost_jobs(&mut command).unwrap().look_again_after.is_some());
    push_slowly(&mut script, 103..105);
    assert_eq!(lost_and_in_flight(&script, &mut command), (4, 0));

    push_slowly(&mut script, 6..10);
    assert_eq!(lost_and_in_flight(&script, &mut alarm), (0, 0));
}

#[test]
fn a_take_outlasts_its_log_and_a_power_cut_of_every_node() {
    let mut script =
        after_a_take(Plan { checkpoint_gap: Duration::from_millis(100), ..Plan::new(2, 4) });
    let (client, key) = (script.client(0), format!("{}a", script.tag(0)));
    // A checkpoint is due once the log has outgrown the last one.
    for round in 0..4 {
        script.ask(client, write(format!("APPEND {key} {},", round.to_string().repeat(20_000))));
    }
    push_slowly(&mut script, 0..3);
    (0..script.plan().nodes()).for_each(|node| script.crash(node, Crash::PowerLoss));
    script.wait_until_whole().unwrap();
    script.wait(5000);
    assert_eq!(lost_and_in_flight(&script, &mut watch()), (7, 0));
}
