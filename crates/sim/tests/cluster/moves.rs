//! What goes along when slots move, and how long clients wait meanwhile.

use std::time::Duration;

use replica::{Departure, MovePhase};
use resp::Reply;

use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Crash, Plan};

use super::hand_overs::{move_from, plan, reach, start};
use super::script::{Script, millis, read};

fn call(script: &mut Script, node: usize, command: String) -> Reply {
    let connection = script.connect_raw(node);
    script.send_raw(connection, &[command]);
    next_reply(script, connection).1
}

fn next_reply(script: &mut Script, connection: ConnectionId) -> (Duration, Reply) {
    for _ in 0..5000 {
        if let Some(reply) = script.take_raw(connection).pop() {
            return reply;
        }
        script.wait(1);
    }
    panic!("no reply");
}

/// Pushes items of 50 KB on a list.
fn fill(script: &mut Script, key: &str, items: usize) {
    for _ in 0..items / 20 {
        let connection = script.connect_raw(0);
        script.send_raw(connection, &vec![format!("RPUSH {key} {}", "x".repeat(50_000)); 20]);
        script.wait(200);
    }
}

#[test]
fn a_large_busy_queue_moves_with_one_short_wait_and_none_for_other_slots() {
    let mut script = Script::new(plan());
    let tags = Vec::from_iter(script.plan().tags(0).take(2).chain([script.tag(1)]));
    fill(&mut script, &format!("{}large", tags[0]), 400);
    start(&mut script, &tags[0]);
    let (mut sent, mut longest) = (Vec::new(), [Duration::ZERO; 3]);
    for step in 0..1000 {
        let (connection, tag) = (script.connect_raw(step % 8), step % 3);
        script.send_raw(connection, &[format!("RPUSH {}large item", tags[tag])]);
        sent.push((connection, tag, script.now()));
        script.wait(7);
    }
    assert!(script.replicas().any(|(_, it)| it.departure().is_some_and(Departure::has_ended)));
    for (connection, tag, sent) in sent {
        let (answered, reply) = next_reply(&mut script, connection);
        assert!(!reply.is_error(), "{reply:?}");
        longest[tag] = longest[tag].max(answered - sent);
    }
    println!("{longest:?}");
    assert!(longest[0] <= millis(500) && longest[1].max(longest[2]) <= millis(250), "{longest:?}");
}

#[test]
fn a_taker_gets_the_scripts_that_it_lacks() {
    let mut script = Script::new(plan());
    let tag = script.tag(0);
    (4..8).for_each(|node| script.cut(0, node));
    call(&mut script, 0, format!("SET {}a 1", plan().tags(1).next().unwrap()));
    assert_eq!(call(&mut script, 0, format!("EVAL return(1) 1 {tag}a")), Reply::Integer(1));
    script.heal();
    script.wait(2000);
    let by_name = |tag| format!("EVALSHA 930269f31393d0be681588b6ab08dccee7d6bb67 1 {tag}a");
    let takers_own = by_name(script.tag(1));
    assert!(format!("{:?}", call(&mut script, 1, takers_own)).contains("NOSCRIPT"));
    start(&mut script, &tag);
    reach(&mut script, Departure::has_ended).unwrap();
    assert_eq!(call(&mut script, 1, by_name(tag)), Reply::Integer(1));
}

#[test]
fn a_blocked_xread_hears_of_the_first_entry_in_the_taker_at_once() {
    let mut script = Script::new(plan());
    let tag = script.tag(0);
    // Their own repeats then fall at all times.
    let readers = [(); 5].map(|()| {
        let reader = script.connect_raw(1);
        script.send_raw(reader, &[format!("XREAD BLOCK 0 STREAMS {tag}s $")]);
        script.wait(100);
        reader
    });
    start(&mut script, &tag);
    reach(&mut script, |it| it.phase() == MovePhase::Given).unwrap();
    assert_eq!(call(&mut script, 1, format!("XADD {tag}s 1-1 f v")), Reply::bulk("1-1"));
    let added = script.now();
    for reader in readers {
        let (answered, reply) = next_reply(&mut script, reader);
        assert!(format!("{reply:?}").contains("1-1") && answered < added + millis(20), "{reply:?}");
    }
}

#[test]
fn a_taker_without_room_refuses_the_slots_and_the_giver_keeps_them() {
    let mut script = Script::new(Plan { max_memory: 5 << 20, ..plan() });
    let keys = [0, 1].map(|shard| format!("{}large", script.tag(shard)));
    keys.iter().for_each(|key| fill(&mut script, key, 60));
    start(&mut script, &keys[0]);
    reach(&mut script, |it| it.phase() == MovePhase::NoRoom).unwrap();
    for key in keys {
        assert_eq!(call(&mut script, 2, format!("RPUSH {key} item")), Reply::Integer(61));
    }
}

/// Such a command is routed by its channel, or else by the first slot. The id's slot stays.
#[test]
fn a_write_that_names_no_key_is_not_repeated_under_its_id_after_a_move() {
    let mut script = Script::new(plan());
    let [channel, id] = [0, 1].map(|nth| script.plan().tags(0).nth(nth).unwrap());
    let first_slot =
        (0..).map(|it| format!("{it}")).find(|it| cluster::slot_of(it.as_bytes()) == 0);
    let subscriber = script.connect_raw(2);
    script.send_raw(subscriber, &[format!("SUBSCRIBE {channel}")]);
    next_reply(&mut script, subscriber);
    let commands = [
        format!("WB.ONCE {id}1 PUBLISH {channel} plain"),
        format!("WB.ONCE {id}2 EVAL return(redis.call('publish',ARGV[1],'m')) 0 {channel}"),
    ];
    for moved in [None, Some(channel.clone()), first_slot] {
        moved.inspect(|tag| move_from(&mut script, 0, tag).unwrap());
        for command in &commands {
            assert_eq!(call(&mut script, 1, command.clone()), Reply::Integer(1));
        }
    }
    script.wait(1000);
    assert_eq!(script.take_raw(subscriber).len(), 2);
}

/// A gateway starts with the founding map. Until its node's replicas serve, only other regions can
/// say where a slot has gone. Default seed 8003417 waited 0.4 s before it asked them.
#[test]
fn a_restarted_node_asks_other_regions_at_once_where_a_slot_has_gone() {
    let mut script = Script::new(Plan { is_packed: true, ..plan() });
    let tag = script.tag(0);
    move_from(&mut script, 0, &tag).unwrap();
    script.crash(0, Crash::Kill);
    script.start(0);
    script.stall_disk(0, millis(2000));
    script.wait(100);
    let client = script.client(0);
    let calls = script.send(client, vec![read(format!("GET {tag}a"))]);
    let took = script.finish(calls.clone());
    println!("{took:?}");
    assert!(script.all_succeeded(calls) && took < millis(500), "{took:?}");
    script.end();
}

#[test]
fn one_id_in_two_slots_keeps_both_replies_when_a_move_brings_them_together() {
    let mut script = Script::new(plan());
    let tags = [script.tag(0), script.tag(1)];
    for moved in [None, Some(&tags[0])] {
        moved.inspect(|tag| move_from(&mut script, 0, tag).unwrap());
        for (tag, step) in tags.iter().zip([3, 5]) {
            let reply = call(&mut script, 1, format!("WB.ONCE same INCRBY {tag}count {step}"));
            assert_eq!(reply, Reply::Integer(step));
        }
    }
    assert!(call(&mut script, 1, format!("WB.ONCE same INCR {}count", tags[0])).is_error());
}

#[test]
fn ids_and_scripts_do_without_a_dead_shard() {
    let mut script = Script::new(plan());
    let [dead, alive] = [script.tag(0), script.tag(1)];
    (0..4).for_each(|node| script.crash(node, Crash::Kill));
    script.wait(500);
    let mut ask = |command: &str| call(&mut script, 4, command.into());
    assert_eq!(ask(&format!("WB.ONCE {dead}1 INCR {alive}count")), Reply::Integer(1));
    assert_eq!(ask("EVAL return(7) 0"), Reply::Integer(7));
    let Reply::Bulk(sha) = ask("SCRIPT LOAD return(8)") else { panic!("it was not loaded") };
    let sha = String::from_utf8_lossy(&sha);
    assert_eq!(ask(&format!("SCRIPT EXISTS {sha}")), Reply::Array(vec![Reply::Integer(1)]));
    assert_eq!(ask(&format!("EVALSHA_RO {sha} 0")), Reply::Integer(8));
}
