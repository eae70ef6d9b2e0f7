//! A gateway that has yet to hear that its cluster has a second shard.

use std::time::Duration;

use cluster::founding_slots;
use waybill_gateway::Entrance;
use wire::{EventSetting, Grant, Holdings, Op, Response, Time, split_ops};

use super::rig::{FIRST, NEAR, Rig, SECOND};

/// Both shards say that they have half of the slots, and take writes.
fn hear_both(rig: &mut Rig) {
    let classes = keyspace::EventClasses::parse(b"Kl").unwrap().0;
    for replica in NEAR {
        rig.open(replica, Duration::ZERO);
        let holdings = Holdings {
            as_of: Time::from_nanos(2),
            owned: founding_slots(replica.shard, 2),
            active: vec![0, 1],
            events: Some(EventSetting { classes, ..EventSetting::default() }),
            ..Holdings::default()
        };
        rig.respond(replica, Response::Holdings(holdings));
    }
}

/// The first op that the added shard gets for a request which came before the gateway knew of it.
fn op_for_added_shard(request: &str, has_heard_founder: bool) -> Op {
    let mut rig = Rig::grown();
    if has_heard_founder {
        let holdings = Holdings { owned: founding_slots(NEAR[0].shard, 1), ..Holdings::default() };
        rig.respond(NEAR[0], Response::Holdings(holdings));
    }
    let client = rig.client();
    rig.send(client, &format!("WB.HOLD 20000\r\n{request}\r\n"));
    assert!(rig.wait(client, 3000).iter().all(|it| it.starts_with('+')));
    hear_both(&mut rig);
    rig.wait(client, 200);
    let (_, submit) = rig.submits.iter().find(|it| it.0 == NEAR[1]).expect("it is left out");
    let ops = submit.batch.whole_ops();
    Op::decode(split_ops(&ops).next().unwrap().to_vec().into()).unwrap().0
}

#[test]
fn a_write_across_slots_takes_its_holds() {
    let set = format!("MSET {FIRST} 1 {SECOND} 2");
    for request in [format!("WB.ONCE id {set}"), format!("MULTI\r\n{set}\r\nEXEC"), set] {
        for has_heard_founder in [false, true] {
            assert!(matches!(op_for_added_shard(&request, has_heard_founder), Op::Across(_)));
        }
    }
}

#[test]
fn a_script_is_confined_to_its_slot() {
    for has_heard_founder in [false, true] {
        let op = op_for_added_shard(&format!("FCALL name 1 {SECOND}"), has_heard_founder);
        assert!(Grant::split_off(&op.commands()[0]).unwrap().0.is_confined);
    }
}

#[test]
fn a_script_is_loaded_in_the_added_shard() {
    assert!(matches!(op_for_added_shard("SCRIPT LOAD return", false), Op::Script { .. }));
}

#[test]
fn a_script_load_that_is_held_while_a_shard_is_added_reaches_it() {
    let op = op_for_added_shard("SCRIPT LOAD return", true);
    assert!(matches!(op, Op::Script { is_pinned: true, .. }));
}

#[test]
fn a_script_load_that_has_reached_some_shard_is_not_said_to_be_unapplied() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, "SCRIPT LOAD return\r\n");
    assert_eq!(rig.wait(client, 1600), ["-UNKNOWN"]);
    assert!(!rig.submits.is_empty());
}

/// Seed 62000763. The command is still unparsed at the time of the jump.
#[test]
fn a_jump_does_not_end_the_hold_of_a_script_that_waits_for_news_of_the_shards() {
    let (mut rig, client) = jump_beneath_a_held_script();
    hear_both(&mut rig);
    assert!(rig.wait(client, 200).is_empty());
    assert!(rig.submits.iter().any(|it| it.0 == NEAR[1]));
}

#[test]
fn that_hold_still_ends_in_time() {
    let (mut rig, client) = jump_beneath_a_held_script();
    assert!(rig.wait(client, 13_000).is_empty());
    assert_eq!(rig.wait(client, 1200), ["-TRYAGAIN"]);
}

fn jump_beneath_a_held_script() -> (Rig, waybill_gateway::ClientId) {
    let mut rig = Rig::grown();
    let client = rig.client();
    rig.send(client, &format!("WB.HOLD 20000\r\nFCALL name 1 {SECOND}\r\n"));
    assert_eq!(rig.wait(client, 3000), ["+OK"]);
    rig.now += Duration::from_secs(7200);
    assert!(rig.wait(client, 3000).is_empty(), "its hold is over");
    (rig, client)
}

#[test]
fn the_setting_of_notifications_is_never_guessed() {
    let mut rig = Rig::grown();
    let client = rig.client();
    rig.send(client, "CONFIG GET notify-keyspace-events\r\n");
    assert_eq!(rig.wait(client, 1500), ["-ERR"]);
    rig.send(client, "CONFIG GET notify-*\r\n");
    assert!(rig.wait(client, 100).is_empty());
    hear_both(&mut rig);
    assert_eq!(rig.wait(client, 1).last().unwrap(), "lK");
}

#[test]
fn a_push_to_a_list_of_unique_items_keeps_its_screen() {
    let mut rig = Rig::grown();
    let unique_pushes = vec![SECOND.into()];
    rig.gateway.set_clients(cluster::Clients { unique_pushes, ..Default::default() });
    let client = rig.client();
    rig.send(client, &format!("RPUSH {SECOND} job\r\n"));
    rig.wait(client, 10);
    hear_both(&mut rig);
    rig.wait(client, 200);
    let ops = rig.submits[0].1.batch.whole_ops();
    assert_eq!(Op::screen_of(split_ops(&ops).next().unwrap()).unwrap().keys, [SECOND]);
}

/// A scan of every master must find shard 3, which `n0` does not keep. A flush of each must be refused at the marker.
#[test]
fn a_list_of_masters_allows_for_the_added_shards() {
    for has_heard_founder in [false, true] {
        let mut rig = Rig::in_grown_cluster_of(4);
        if has_heard_founder {
            rig.open(NEAR[0], Duration::ZERO);
            let (owned, active) = (founding_slots(NEAR[0].shard, 4), vec![0, 1, 2, 3]);
            rig.respond(
                NEAR[0],
                Response::Holdings(Holdings { owned, active, ..Holdings::default() }),
            );
        }
        let client = rig.client_at(Entrance::Cluster);
        rig.send(client, "CLUSTER NODES\r\n");
        let list = rig.listen(client, 10);
        assert!(list.contains("n3:6380") && list.contains("n0:16380"), "{list}");
    }
}

#[test]
fn a_list_of_masters_leaves_out_a_shard_that_has_yet_to_join() {
    let mut rig = Rig::in_grown_cluster_of(4);
    rig.open(NEAR[0], Duration::ZERO);
    let (owned, active) = (founding_slots(NEAR[0].shard, 1), vec![0]);
    rig.respond(NEAR[0], Response::Holdings(Holdings { owned, active, ..Holdings::default() }));
    let client = rig.client_at(Entrance::Cluster);
    rig.send(client, "CLUSTER NODES\r\n");
    assert_eq!(rig.listen(client, 10).matches("master").count(), 1);
}

/// The added shards have been drained, and are down.
#[test]
fn a_list_of_masters_gives_an_unheard_shard_no_slot_that_another_claims() {
    let mut rig = Rig::in_grown_cluster_of(4);
    rig.open(NEAR[0], Duration::ZERO);
    let (owned, active) = (founding_slots(NEAR[0].shard, 1), vec![0, 1, 2, 3]);
    rig.respond(NEAR[0], Response::Holdings(Holdings { owned, active, ..Holdings::default() }));
    let client = rig.client_at(Entrance::Cluster);
    rig.send(client, "CLUSTER NODES\r\n");
    assert_eq!(rig.listen(client, 10).matches("master").count(), 1);
}
