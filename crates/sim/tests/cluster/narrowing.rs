//! The retry of a `WB.ONCE` that could no longer run, because its keys are in several slots.

use waybill_sim::system::Plan;

use super::hand_overs::reach;
use super::script::Script;

/// Each has keys in the slots of `{a}` and `{b}`, and is given with its reply.
const WRITES: [(&str, &str); 3] = [
    ("BLPOP {a}high {b}low 1", "{a}high 1"),
    ("LMOVE {a}high {b}low LEFT RIGHT", "2"),
    ("EVAL return(redis.call('incr',KEYS[1])+redis.call('incr',KEYS[2])) 2 {a}n {b}n", "2"),
];

fn once(script: &mut Script, id: &str, write: &str) -> String {
    script.call_at(1, &format!("WB.ONCE {id} {write}"))
}

#[test]
fn a_retry_gets_its_first_reply_once_the_cluster_has_a_second_shard() {
    for moved in ["a", "b"] {
        let mut script =
            Script::new(Plan { spare_shards: 1, moves_slots: true, ..Plan::new(1, 3) });
        assert_eq!(script.call_at(0, "RPUSH {a}high 1 2 3"), "3");
        for (id, (write, reply)) in WRITES.into_iter().enumerate() {
            assert_eq!(once(&mut script, &id.to_string(), write), reply);
        }
        script.add_shard(vec![0, 1, 2]);
        (0..3).for_each(|node| assert!(script.reload(node)));
        script.wait(4000);
        let slot = cluster::slot_of(moved.as_bytes());
        script.call_at(0, &format!("WB.MOVE START 0 1 {slot}"));
        reach(&mut script, replica::Departure::has_ended).unwrap();
        script.wait(1000);

        for (id, (write, reply)) in WRITES.into_iter().enumerate() {
            assert_eq!(once(&mut script, &id.to_string(), write), reply, "{moved} has moved");
            assert!(once(&mut script, "new", write).starts_with("CROSSSLOT"), "{write}");
        }
        let reads = ["LRANGE {a}high 0 -1", "LRANGE {b}low 0 -1", "GET {a}n"];
        assert_eq!(reads.map(|it| script.call_at(2, it)), ["3", "2", "1"]);
    }
}

#[test]
fn a_retry_gets_its_first_reply_once_its_values_are_too_large_to_travel() {
    // One holder withholds its values. Of five, each lends all that it is asked for, and only their sum is too much.
    for (shards, count) in [(2, 12), (6, 10)] {
        let mut script = Script::new(Plan::new(shards, 3));
        let first = script.tag(0);
        let keys = Vec::from_iter(
            (0..count).map(|it| format!("{}{it}", script.tag(1 + it % (shards - 1)))),
        );
        let write = format!("BITOP OR {first}all {}", keys.join(" "));
        assert_eq!(once(&mut script, "old", &write), "0");
        for key in keys {
            assert_eq!(script.call_at(0, &format!("SETRANGE {key} 900000 x")), "900001");
        }
        assert!(once(&mut script, "new", &write).starts_with("CROSSSLOT"));
        assert_eq!(once(&mut script, "old", &write), "0");
    }
}

#[test]
fn a_first_try_across_slots_ends_only_a_strict_pipeline() {
    for (mode, last) in [("STRICT", "TRYAGAIN"), ("OVERLAPPED", "1")] {
        let mut script = Script::new(Plan::new(2, 3));
        let client = script.connect_raw(0);
        let pipeline = [
            format!("WB.WRITES {mode}"),
            format!("WB.ONCE id {}", WRITES[1].0),
            "INCR {a}n".into(),
        ];
        script.send_raw(client, &pipeline);
        let replies = script.hear(client, 3);
        assert!(replies[1].starts_with("CROSSSLOT") && replies[2].starts_with(last), "{replies:?}");
    }
}
