//! Replies that reach a client's host and no caller, and errors that a library must not act on.

use std::time::Duration;

use gateway::Entrance;
use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::workload::scripted;
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, read, write};

#[test]
fn a_job_is_listed_if_its_worker_ends_its_input_before_the_reply() {
    for ends_first in [true, false] {
        let mut script = Script::new(Plan::new(1, 3));
        let worker = script.client(0);
        script.ask(worker, write("RPUSH {0}q i1"));
        let pop = script.send(worker, vec![write("LPOP {0}q")]);
        script.wait(if ends_first { 20 } else { 1000 });
        assert_eq!(script.answer(pop.start).is_none(), ends_first);
        script.stop_sending(worker);
        script.wait(3000);
        assert!(script.all_succeeded(pop));
        assert_eq!(script.end().unclaimed, u64::from(ends_first));
    }
}

#[test]
fn a_job_is_listed_if_a_read_of_its_pipeline_is_refused() {
    let mut script = Script::new(Plan::new(2, 3));
    let ([queue, other], node) = ([0, 1].map(|it| script.tag(it)), script.file().hosts(0)[0]);
    let worker = script.client(node);
    script.ask(worker, write(format!("RPUSH {queue}q i1")));
    script.ask(worker, write(format!("RPUSH {queue}q i2")));
    let away = script.file().hosts(1).to_vec();
    away.iter().for_each(|&it| script.crash(it, Crash::Kill));
    script.wait(2000);
    let (pop, get) = (write(format!("LPOP {queue}q")), read(format!("GET {other}a")));
    let calls = script.send(worker, vec![pop.clone(), get]);
    script.finish(calls.clone());
    assert_eq!(script.answer(calls.start).unwrap().to_string(), "i1");
    assert_eq!(script.answer(calls.start + 1).unwrap().code(), Some("TRYAGAIN"));
    assert_eq!(script.ask(worker, pop), "i2");
    script.wait(3000);
    assert_eq!(script.unclaimed(0), 1);
}

/// To list every job would fill the ledger, which would stop the pops.
#[test]
fn a_shared_connection_drains_a_full_shard_while_its_pushes_are_refused() {
    let mut script = Script::new(Plan { max_memory: 64 << 10, ..Plan::new(1, 3) });
    let client = script.connect_raw(0);
    let jobs = String::from_iter((0..1020).map(|it| format!(" {it:020000}")));
    script.send_raw(client, &[format!("RPUSH {{0}}q{jobs}")]);
    assert_eq!(script.hear(client, 1), ["1020"]);
    script.wait(1000);
    for _ in 0..50 {
        let pair = ["RPUSH {0}more job".to_owned(), "LPOP {0}q".into()];
        script.send_raw(client, &Vec::from_iter(pair.into_iter().cycle().take(20)));
        for replies in script.hear(client, 20).chunks(2) {
            assert!(
                replies[0].starts_with("OOM") && !replies[1].starts_with("OOM"),
                "{:.80}",
                replies[1]
            );
        }
    }
    script.wait(3000);
    assert!((1..200).contains(&script.unclaimed(0)), "{}", script.unclaimed(0));
}

#[test]
fn a_watched_transaction_gets_no_error_that_a_library_retries() {
    for (entrance, written) in [(Entrance::Plain, 0), (Entrance::Cluster, 0), (Entrance::Plain, 1)]
    {
        let mut script = Script::new(Plan { routers: 1, ..Plan::new(2, 3) });
        let (client, watched) = (script.connect_raw_at(0, entrance), script.tag(0));
        script.send_raw(client, &[format!("WATCH {watched}a")]);
        assert_eq!(script.hear(client, 1), ["OK"]);
        script.cut_off(0);
        script.wait(3000);
        let transaction =
            ["MULTI".into(), format!("SET {}a 1", script.tag(written)), "EXEC".into()];
        // The first `EXEC` has dropped the watch.
        for code in ["EXECABORT ", "TRYAGAIN"] {
            script.send_raw(client, &transaction);
            let error = script.hear(client, 3).remove(2);
            assert!(error.starts_with(code), "{error}");
        }
    }
}

#[test]
fn a_request_that_is_sent_again_to_a_stopping_node_costs_no_job_in_doubt() {
    let mut script = Script::new(Plan::new(1, 3));
    let hung = script.client(0);
    for job in 1..=6 {
        script.ask(hung, write(format!("RPUSH {{0}}q i{job}")));
    }
    script.ask(hung, write("LPOP {0}q"));
    script.wait(3000);
    let take = Ask::from(scripted::removal("LMPOP", "{0}q", 1, 2));
    let [first, second] =
        [(); 2].map(|()| script.connect(0, Reads::Linearizable, Duration::from_secs(60)));
    script.ask(first, take.clone());
    script.cut_off(0);
    script.send(first, vec![take.clone()]);
    script.wait(2000);
    script.hang_up(first, false);
    script.hang_up(hung, true);
    script.wait(300);
    script.leave(0);
    script.wait(300);
    script.send(second, vec![take]);
    script.wait(5000);
    script.heal();
    script.wait(10_000);
    let operator = script.client(1);
    let listing = script.ask(operator, Ask::Unclaimed("{0}q".into()));
    assert!(listing.contains("i1"), "{listing}");
    script.end();
}
