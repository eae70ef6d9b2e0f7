//! Disks that fill, with the shard's own data or with something else.

use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, write};

const KIB: u64 = 1 << 10;
const ITEM_BYTES: usize = 1000;

/// The disks of the first `small` regions have room for 300 KiB.
fn start(small: usize) -> Script {
    let mut script = Script::new(Plan { log_size: 128 << 10, ..Plan::new(1, 4) });
    (0..small).for_each(|node| script.leave_room(node, Some(300 * KIB)));
    script.wait(1000);
    script
}

fn push(script: &mut Script, client: ConnectionId, item: usize) -> String {
    script.ask(client, write(format!("RPUSH {{0}}q {item:0ITEM_BYTES$}")))
}

fn assert_pushes(script: &mut Script, client: ConnectionId, item: usize) {
    let reply = push(script, client, item);
    assert!(reply.parse::<usize>().is_ok(), "{reply} for item {item}");
}

fn assert_pops(script: &mut Script, client: ConnectionId, item: usize) {
    // The second key tells this pop from the others.
    let reply = script.ask(client, write(format!("LMPOP 2 {{0}}q {{0}}{item} LEFT COUNT 1")));
    assert!(reply.contains(&format!("{item:010}")), "{reply} for item {item}");
}

fn end(mut script: Script) {
    (0..4).for_each(|node| script.leave_room(node, None));
    script.end();
}

#[test]
fn a_shard_that_outgrows_its_disks_refuses_new_data_and_drains_again_and_again() {
    let mut script = start(4);
    let (client, mut first) = (script.client(0), 0);
    for round in 0..8 {
        let refused = (first..first + 300).find(|&it| push(&mut script, client, it) == "OOM");
        let refused = refused.expect("the disks have no room for so much");
        assert!(refused - first > 30, "it took {} items in round {round}", refused - first);
        script.crash(1 + round % 3, Crash::PowerLoss);
        script.start(1 + round % 3);
        script.wait(5000);
        (first..refused).for_each(|item| assert_pops(&mut script, client, item));
        first = refused + 1;
    }
    assert!(script.is_whole());
    end(script);
}

#[test]
fn disks_that_something_else_fills_take_pops_and_take_pushes_once_there_is_room() {
    let mut script = start(4);
    let client = script.client(2);
    (0..10).for_each(|item| assert_pushes(&mut script, client, item));
    (0..4).for_each(|node| script.leave_room(node, Some(0)));
    script.wait(200);
    assert_eq!(push(&mut script, client, 10), "OOM");
    (0..5).for_each(|item| assert_pops(&mut script, client, item));
    // The reserves run out meanwhile.
    script.wait(60_000);
    (0..4).for_each(|node| script.leave_room(node, Some(300 * KIB)));
    script.wait(10_000);
    assert_pushes(&mut script, client, 11);
    (5..10).for_each(|item| assert_pops(&mut script, client, item));
    end(script);
}

#[test]
fn one_small_disk_refuses_nothing_in_any_region() {
    let mut script = start(1);
    let clients = [0, 1].map(|node| script.client(node));
    (0..400).for_each(|item| assert_pushes(&mut script, clients[item % 2], item));
    (0..20).for_each(|item| assert_pops(&mut script, clients[0], item));
    end(script);
}

#[test]
fn a_small_disk_that_the_majority_needs_limits_the_shard() {
    let mut script = start(1);
    script.crash(3, Crash::PowerLoss);
    script.wait(2000);
    let client = script.client(1);
    assert!((0..300).any(|item| push(&mut script, client, item) == "OOM"));
    assert_pops(&mut script, client, 0);
    script.start(3);
    script.wait(5000);
    assert_pushes(&mut script, client, 300);
    end(script);
}
