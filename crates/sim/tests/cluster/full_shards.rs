//! Scripts on a shard that is full.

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
