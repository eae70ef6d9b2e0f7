//! Scripts and retries on a shard that is full.

use waybill_sim::system::Plan;
use waybill_sim::system::history::Ask;
use waybill_sim::system::judge::{judge, judge_history};

use super::script::{Script, write};

/// The first `OOM` used to be remembered as the id's reply, and each repeat renewed it.
#[test]
fn a_script_under_once_that_met_a_full_shard_runs_when_there_is_room() {
    let mut script =
        Script::new(Plan { max_memory: 2 << 10, has_scripts: true, ..Plan::new(1, 1) });
    let client = script.client(0);
    script.ask(client, write(format!("RPUSH {{0}}q {:04000}", 0)));
    script.wait(100);
    // Two in three of these go in a script.
    let onces =
        [1, 2, 3, 4].map(|it| Ask::Once(format!("{{0}}{it}"), format!("APPEND {{0}}a {it},")));
    for once in onces.clone() {
        assert_eq!(script.ask(client, once), "OOM");
    }
    script.ask(client, write("LMPOP 2 {0}q {0}5 LEFT COUNT 1"));
    script.wait(1000);
    assert_eq!(onces.map(|once| script.ask(client, once)), ["2", "4", "6", "8"]);
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    judge(&script).unwrap();
    history.full.clear();
    let broken = judge_history(&history, script.plan()).unwrap_err();
    assert!(broken.detail.contains("its shard had room"), "{broken}");
}

/// Fills the shards with these numbers far beyond a limit, after a request whose first key is in shard 0.
fn assert_only_a_retry_passes(plan: Plan, full: &[usize], value_bytes: usize) {
    let mut script = Script::new(plan);
    let (tags, client) = ([0, 1].map(|it| script.tag(it)), script.connect_raw(0));
    let ask = |script: &mut Script, command: String| {
        script.send_raw(client, &[command]);
        script.hear(client, 1)[0].split(' ').next().unwrap().to_owned()
    };
    let ([a, b], value) = (&tags, "x".repeat(value_bytes));
    let once = |id| format!("WB.ONCE {id} MSETNX {a}{id} {value} {b}{id} 2");
    assert_eq!(ask(&mut script, once("old")), "1");
    for &shard in full {
        assert_eq!(ask(&mut script, format!("SETRANGE {}large 3000000 x", tags[shard])), "3000001");
    }
    script.wait(1000);
    let replies = ["old", "new", "old"].map(|id| ask(&mut script, once(id)));
    assert_eq!(replies, ["1", "OOM", "1"], "{full:?} are full, with {value_bytes} bytes");
    assert_eq!(ask(&mut script, format!("EXISTS {a}new {b}new")), "0");
}

/// Only shards can tell whether it is a retry, and they cannot all be asked.
#[test]
fn a_retry_across_a_full_shard_and_one_that_is_out_gets_no_oom() {
    let cases = [(0, 0, "TRYAGAIN"), (1, 0, "TRYAGAIN"), (0, 20_000, "1"), (1, 20_000, "1")];
    for (full, hold, expected) in cases {
        let mut script = Script::new(Plan { max_memory: 1 << 20, ..Plan::new(3, 4) });
        let (tags, client) = ([0, 1].map(|it| script.tag(it)), script.connect_raw(8));
        let once = format!("WB.ONCE id MSETNX {}k 1 {}k 2", tags[0], tags[1]);
        assert_eq!(script.call(client, &format!("WB.HOLD {hold}")), "OK");
        assert_eq!(script.call(client, &once), "1");
        script.call(client, &format!("SETRANGE {}large 3000000 x", tags[full]));
        script.wait(1000);
        let hosts = script.file().hosts(1 - full).to_vec();
        for &node in &hosts[1..] {
            script.pause(node, 0, super::script::millis(6000));
        }
        script.call_at(8, &format!("INCR {}n", tags[1 - full]));
        script.wait(1500);
        let reply = script.call(client, &once);
        assert!(
            reply.starts_with(expected),
            "shard {full} is full, with a hold of {hold}: {reply}"
        );
    }
}

/// A large request is uploaded to its deciding shard before it takes holds.
#[test]
fn a_retry_across_shards_gets_its_first_reply_above_a_hard_limit() {
    let database_caps = [(cluster::Database::ZERO, 1 << 20)].into();
    let capped = Plan { database_caps, ..Plan::new(2, 4) };
    for plan in [Plan { max_memory: 1 << 20, ..Plan::new(2, 4) }, capped] {
        for (full, value_bytes) in [(&[0][..], 1), (&[1], 1), (&[0, 1], 1), (&[0], 200_000)] {
            assert_only_a_retry_passes(plan.clone(), full, value_bytes);
        }
    }
}
