//! Four regions with the data, and a fifth that keeps only the log.

use std::ops::Range;

use waybill_sim::system::{Crash, Feature, Plan, World};

use super::script::{Script, millis, read, write};
use super::seeds::run_with;

const FIFTH: usize = 4;

/// One shard, so each node has its region's number.
fn plan() -> Plan {
    Plan { has_log_only: true, ..Plan::new(1, 5) }
}

/// Returns how long the slowest push took.
fn push(script: &mut Script, node: usize, items: Range<usize>) -> std::time::Duration {
    let client = script.client(node);
    let push = |item| {
        let call = script.send(client, vec![write(format!("RPUSH q i{item}"))]);
        let took = script.finish(call.clone());
        assert!(script.all_succeeded(call), "push {item} through n{node} fails");
        took
    };
    items.map(push).max().unwrap()
}

pub fn length(script: &mut Script, node: usize) -> usize {
    let client = script.client(node);
    script.ask(client, read("LRANGE q 0 -1")).matches('i').count()
}

fn volumes(world: &World) -> usize {
    world.voters().map(|(_, it)| it.order().volumes()).sum()
}

#[test]
fn any_two_regions_may_fail_at_once() {
    for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let mut script = Script::new(plan());
        push(&mut script, a, 0..3);
        script.cut_off(a);
        script.crash(b, Crash::PowerLoss);
        let mut count = 3;
        for node in (0..FIFTH).filter(|&it| it != a && it != b) {
            let slowest = push(&mut script, node, count..count + 3);
            assert!(slowest < millis(800), "without {a} and {b}, n{node} takes {slowest:?}");
            count += 3;
            assert_eq!(length(&mut script, node), count);
        }
        script.end();
    }
}

/// The first two write with the fifth alone, and are then lost. What they wrote has left its memory and its log.
#[test]
fn writes_whose_last_copy_is_on_the_fifth_reach_the_others() {
    let small = Plan { retained_bytes: 512, log_size: 16 << 10, ..plan() };
    let mut script = Script::new(Plan { checkpoint_gap: millis(1000), ..small });
    [2, 3].into_iter().for_each(|it| script.cut_off(it));
    push(&mut script, 0, 0..150);
    assert!(volumes(&script) > 1);

    [0, 1].into_iter().for_each(|it| script.crash(it, Crash::PowerLoss));
    script.heal();
    script.wait(8000);
    assert_eq!([2, 3].map(|it| length(&mut script, it)), [150, 150]);
    assert!(script.volumes_read() > 1);
    push(&mut script, 3, 150..160);

    [0, 1].into_iter().for_each(|it| script.start(it));
    assert!(script.run_until(millis(60_000), |it| volumes(it) == 0).unwrap());
    script.end();
}

#[test]
fn keys_expire_while_two_regions_are_out() {
    let mut script = Script::new(plan());
    [2, 3].into_iter().for_each(|it| script.cut_off(it));
    script.wait(2000);
    let client = script.client(0);
    assert_eq!(script.ask(client, write("SET lock me PX 3000")), "OK");
    script.wait(2000);
    assert_eq!(script.ask(client, read("GET lock")), "me");
    script.wait(2000);
    assert_eq!(script.ask(client, read("GET lock")), "nil");
    script.end();
}

#[test]
fn a_fifth_with_an_empty_disk_comes_back_and_votes() {
    let mut script = Script::new(Plan { retained_bytes: 512, ..plan() });
    push(&mut script, 0, 0..30);
    script.swap_disks(FIFTH, None);
    push(&mut script, 1, 30..60);
    script.start(FIFTH);
    script.wait_until_whole().unwrap();
    [0, 1].into_iter().for_each(|it| script.cut_off(it));
    push(&mut script, 2, 60..65);
    script.end();
}

#[test]
fn a_running_shard_gains_a_fifth_and_no_write_fails() {
    let mut script = Script::new(Plan { adds_log_only: true, retained_bytes: 512, ..plan() });
    push(&mut script, 0, 0..30);
    script.add_log_only();
    script.install_file(FIFTH);
    script.start(FIFTH);
    for node in 0..FIFTH {
        assert!(script.reload(node));
        for (turn, through) in [node, (node + 1) % FIFTH].into_iter().enumerate() {
            let first = 30 + 20 * node + 10 * turn;
            let slowest = push(&mut script, through, first..first + 10);
            assert!(slowest < millis(600), "n{through} takes {slowest:?} once n{node} knows");
        }
    }
    script.wait_until_whole().unwrap();
    [0, 1].into_iter().for_each(|it| script.cut_off(it));
    push(&mut script, 2, 110..115);
    script.end();
}

#[test]
fn a_spare_takes_the_seat_of_a_fifth() {
    let mut plan = Plan { is_packed: true, shards: 3, retained_bytes: 512, ..plan() };
    plan.add_spares(1);
    let spare = plan.spare_stations().start + FIFTH;
    let mut script = Script::new(plan);
    push(&mut script, 0, 0..30);
    script.destroy(FIFTH);
    assert!(script.run_until(millis(15_000), |it| it.holder_of(FIFTH) == Some(spare)).unwrap());
    script.wait_until_whole().unwrap();
    [0, 1].into_iter().for_each(|it| script.cut_off(it));
    push(&mut script, 2, 30..35);
    script.end();
}

#[test]
fn seeded_faults_break_no_promise() {
    use Feature::*;
    // Seed 4 shows the longer lives of journal/log-only-replica.md.
    run_with(5..12, [LogOnly]);
    run_with(12..16, [LogOnly, Leases, Moves, Restores, Upgrades, Spares, Archive]);
}
