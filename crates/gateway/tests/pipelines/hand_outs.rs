//! No job is handed out unless its data has been saved.

use waybill_gateway::ClientId;
use wire::{Op, split_ops};

use super::rig::{FIRST, NEAR, Rig, SECOND};

/// Each is for shard 1.
const HAND_OUTS: [&str; 13] = [
    "RPUSH foo 17",
    "LPUSHX foo 17",
    "LINSERT foo BEFORE 16 17",
    "XADD foo * job 17",
    "ZADD foo 1 17",
    "SADD foo 17",
    "WB.LATER foo 10 17",
    "LMOVE {foo}new foo LEFT RIGHT",
    "SMOVE {foo}new foo 17",
    "PUBLISH foo 17",
    "WB.ONCE id RPUSH foo 17",
    "FCALL push 1 foo 17",
    "MULTI\r\nRPUSH foo 17\r\nEXEC",
];

fn sending(pipeline: &str) -> (Rig, ClientId) {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, pipeline);
    (rig, client)
}

fn ops_for(rig: &Rig, shard: usize) -> Vec<Op> {
    let batches = rig.submits.iter().filter(|it| it.0 == NEAR[shard]);
    let decode = |op: &[u8]| Some(Op::decode(op.to_vec().into()).ok()?.0);
    batches
        .flat_map(|it| Vec::from_iter(split_ops(&it.1.batch.whole_ops()).filter_map(decode)))
        .collect()
}

#[test]
fn a_hand_out_leaves_once_its_save_to_another_shard_has_succeeded() {
    for hand_out in HAND_OUTS {
        let (mut rig, client) = sending(&format!("HSET {FIRST} to Oslo\r\n{hand_out}\r\n"));
        rig.wait(client, 1);
        let bound = wire::TimeBound { below: 2, ..Default::default() };
        rig.respond(NEAR[0], wire::Response::TimeBound(bound));
        rig.wait(client, 100);
        assert!(ops_for(&rig, 1).is_empty(), "{hand_out}");
        rig.count(NEAR[0], 1);
        rig.wait(client, 5);
        assert_eq!(ops_for(&rig, 1).len(), 1, "{hand_out}");
    }
}

#[test]
fn a_hand_out_that_comes_before_its_saves_error_leaves_is_refused() {
    for (hand_out, late_by) in HAND_OUTS.into_iter().flat_map(|it| [(it, 0), (it, 200)]) {
        let (mut rig, client) = sending(&format!("HSET {FIRST} to Oslo\r\n"));
        rig.set_full(NEAR[0], true);
        rig.wait(client, late_by);
        rig.send(client, &format!("{hand_out}\r\n"));
        assert!(rig.wait(client, 300).last().unwrap().starts_with('-'), "{hand_out}");
        assert!(ops_for(&rig, 1).is_empty(), "{hand_out}");
        rig.send(client, &format!("{hand_out}\r\n"));
        rig.wait(client, 5);
        assert_eq!(ops_for(&rig, 1).len(), 1, "{hand_out} is still refused");
    }
}

#[test]
fn a_push_to_another_database_shares_its_saves_failure() {
    let (mut rig, client) =
        sending(&format!("HSET {FIRST} to Oslo\r\nSELECT 12\r\nRPUSH q 17\r\n"));
    assert_eq!(rig.wait(client, 1600), ["-UNKNOWN", "+OK", "-TRYAGAIN"]);
}

#[test]
fn a_pop_passes_a_push_that_is_refused_for_its_saves_lack_of_room() {
    let (mut rig, client) =
        sending(&format!("HSET {FIRST} to Oslo\r\nRPUSH {SECOND} 17\r\nLPOP {SECOND}\r\n"));
    rig.set_full(NEAR[0], true);
    assert_eq!(rig.wait(client, 300), ["-OOM", "-OOM"]);
    assert_eq!(ops_for(&rig, 1)[0].commands()[0][0], "LPOP");
}

#[test]
fn the_keys_of_many_jobs_for_one_queue_are_held_together() {
    let job = |n| format!("HSET {{{FIRST}}}{n} to Oslo\r\nRPUSH {SECOND} {n}\r\n");
    let (mut rig, client) = sending(&String::from_iter((0..100).map(job)));
    rig.wait(client, 5);
    let holds = ops_for(&rig, 0);
    assert!(holds.len() == 100 && holds.iter().all(|op| matches!(op, Op::Across(_))));
    assert!(ops_for(&rig, 1).is_empty());
}

/// Otherwise it would pass a save that gets `OOM`, as a pop does.
#[test]
fn a_move_behind_saves_to_its_own_shard_is_strict() {
    let (mut rig, client) = sending(
        "HSET {foo}17 to Oslo\r\nEXPIRE {foo}17 9\r\nLMOVE {foo}new foo LEFT RIGHT\r\nLPOP foo\r\n",
    );
    rig.wait(client, 5);
    let batch = &rig.submits.iter().find(|it| it.0 == NEAR[1]).unwrap().1.batch;
    assert_eq!([1, 2, 3].map(|index| batch.chain_of(index).is_strict), [false, true, false]);
}

#[test]
fn a_script_for_a_full_shard_passes_no_plain_save_that_got_oom() {
    let mut rig = Rig::new();
    let client = rig.client();
    NEAR.into_iter().for_each(|it| rig.set_full(it, true));
    rig.send(client, &format!("HSET {FIRST} to Oslo\r\nFCALL publish 1 foo 17\r\n"));
    assert_eq!(rig.wait(client, 300), ["-OOM", "-OOM"]);
    assert!(ops_for(&rig, 1).is_empty());
}

#[test]
fn a_push_shares_the_failure_of_a_transaction_whose_watch_was_lost() {
    let job = format!("MULTI\r\nHSET {FIRST} to Oslo\r\nEXEC\r\nRPUSH foo 17\r\n");
    let (mut rig, client) = sending(&format!("WATCH {FIRST}\r\n{job}"));
    let replies = rig.wait(client, 4000);
    assert_eq!(replies[1..], ["+OK", "+QUEUED", "-EXECABORT", "-TRYAGAIN"]);
    assert!(ops_for(&rig, 1).is_empty());
}

#[test]
fn a_hand_out_of_a_mixed_pipeline_awaits_the_save_that_it_names() {
    let others =
        "SET {foo}other x\r\nSADD {bar}set x\r\nSET {bar}other x\r\nSADD {foo}set x\r\n".repeat(4);
    for (save, is_named) in [
        ("SET {bar}job:17 x", true),
        ("SET {bar}job:18 x", false),
        ("HSET {bar}jobs changed 1 17 x", true),
        ("HSET {bar}jobs changed 17 18 x", false),
        ("HSETEX {bar}jobs EX 99 FIELDS 2 a x 17 x", true),
        ("HSET {bar}jobs 17 x\r\nSADD {bar}all 17\r\nSET {foo}state:17:a new", true),
    ] {
        let (mut rig, client) = sending(
            &format!("{save}\r\nRPUSH foo 17\r\n{others}")
                .replace("{bar}", &format!("{{{FIRST}}}")),
        );
        rig.wait(client, 1);
        let bound = wire::TimeBound { below: 2, ..Default::default() };
        rig.respond(NEAR[0], wire::Response::TimeBound(bound));
        rig.wait(client, 100);
        let is_sent = ops_for(&rig, 1).iter().any(|it| it.commands()[0][0] == "RPUSH");
        assert_eq!(is_sent, !is_named, "{save}");
    }
}

/// Only this save is for another shard than the hand-outs, so to await it costs one commit in all.
#[test]
fn a_hand_out_of_a_long_pipeline_awaits_every_save_if_that_takes_few_commits() {
    let others = "SET {foo}other x\r\nGET {foo}x\r\nSADD {foo}set x\r\n".repeat(8);
    for hand_out in HAND_OUTS {
        let (mut rig, client) = sending(&format!("SET {FIRST} x\r\n{hand_out}\r\n{others}"));
        rig.wait(client, 1);
        let bound = wire::TimeBound { below: 2, ..Default::default() };
        rig.respond(NEAR[0], wire::Response::TimeBound(bound));
        rig.wait(client, 100);
        assert!(ops_for(&rig, 0).len() == 1 && ops_for(&rig, 1).is_empty(), "{hand_out}");
    }
}

/// Its hand-outs are all for one shard, but it goes on sending while it is being answered.
#[test]
#[should_panic(expected = "it has left ahead of a save")]
fn known_bug_a_hand_out_of_a_shared_connection_awaits_no_save_that_it_does_not_name() {
    let (mut rig, client) = sending("INCR foo\r\n");
    rig.wait(client, 5);
    rig.send(client, "INCR foo\r\n");
    rig.wait(client, 5);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 5), [":1"]);
    let others = "SET {foo}other x\r\nGET {foo}x\r\nSADD {foo}set x\r\n".repeat(8);
    rig.send(client, &format!("SET {FIRST} x\r\nRPUSH foo 17\r\n{others}"));
    rig.wait(client, 1);
    for (replica, below) in [(NEAR[1], 3), (NEAR[0], 2)] {
        rig.respond(
            replica,
            wire::Response::TimeBound(wire::TimeBound { below, ..Default::default() }),
        );
        rig.wait(client, 20);
    }
    assert_eq!(ops_for(&rig, 0).len(), 1);
    assert!(
        ops_for(&rig, 1).iter().all(|it| it.commands()[0][0] != "RPUSH"),
        "it has left ahead of a save"
    );
}
