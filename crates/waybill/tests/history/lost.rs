//! `waybill lost` names exactly the jobs that a scheduler has taken and not pushed, whatever kept it from that.

use std::process::Command;

use lab::local::key_in_shard;
use resp::Reply;
use serde_json::Value;

use super::{
    LOST, Printed, TAKE_DUE, enqueued, flood, history, job, jobs, lost_by, patient_client, take,
    waybill,
};
use crate::common::watching::{await_status, get, metric, status};
use crate::common::{TestCluster, WAYBILL, call, eventually, text};

/// The option that puts back every job which this command names.
fn put_back_all(cluster: &TestCluster, command: &str) -> String {
    let report: Value = eventually("a report", || {
        serde_json::from_str(&waybill(cluster, &format!("{command} --json")).output).ok()
    });
    let ids = report["lost"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap());
    Vec::from_iter(["--put-back"].into_iter().chain(ids)).join(" ")
}

/// The exit code, and the sorted jobs that are shown as unproven.
fn unproven(cluster: &TestCluster) -> (i32, Vec<String>) {
    let printed = eventually("a report", || {
        let command = "lost --from schedule --into queue --grace 0s --json";
        Some(waybill(cluster, command)).filter(|it| it.errors.is_empty())
    });
    let report: Value = serde_json::from_str(&printed.output).unwrap();
    let records = report["latest_unproven"].as_array().unwrap().iter();
    let mut jobs = Vec::from_iter(records.map(|it| it["item"].as_str().unwrap().to_owned()));
    jobs.sort();
    (printed.code, jobs)
}

#[test]
fn no_job_that_waits_has_finished_or_was_rescheduled_is_lost_and_the_others_go_back_once() {
    let cluster = TestCluster::start(2);
    let mut scheduler = patient_client(&cluster, "eu");
    // This one has been through a queue before it was scheduled.
    call(&mut scheduler, &format!("rpush queue:a {}", job(5)));
    call(&mut scheduler, "lpop queue:a");
    take(&mut scheduler, &jobs(0..8));
    for command in [
        format!("rpush queue:a {} {}", enqueued(0), enqueued(1)),
        "brpop queue:a 1".into(),
        format!("zadd schedule 9999 {}", enqueued(2)),
        format!("zadd queue:priorities 1 {}", enqueued(3)),
        format!("rpush log {}", job(6)),
    ] {
        call(&mut scheduler, &command);
    }
    take(&mut scheduler, &jobs([4]));
    for command in [
        &format!("rpush queue:b {}", enqueued(4)),
        "del queue:b",
        "select 2",
        &format!("rpush queue:a {}", enqueued(7)),
    ] {
        call(&mut scheduler, command);
    }
    take(&mut scheduler, &jobs(8..10));
    call(&mut scheduler, &format!("rpush queue:a {}", enqueued(9)));
    assert_eq!(lost_by(&cluster, LOST), jobs(5..9));
    assert_eq!(lost_by(&cluster, &format!("{LOST} --db 2")), jobs([8]));

    let patient = waybill(&cluster, &format!("{} --json", LOST.replace("0s", "1h")));
    let in_flight = &serde_json::from_str::<Value>(&patient.output).unwrap()["in_flight"];
    assert_eq!((patient.code, in_flight.as_u64()), (0, Some(4)));
    let mistyped = waybill(&cluster, &LOST.replace("jid", "id"));
    assert!(mistyped.code == 3 && mistyped.output.contains(r#"jobs without "id""#));

    cluster.kill("all").unwrap();
    cluster.start("all").unwrap();
    assert_eq!(lost_by(&cluster, LOST), jobs(5..9));
    let put_back = put_back_all(&cluster, &format!("{LOST} --db 0"));
    for settlement in ["--db 2 --dismiss", &format!("{put_back} --ignore log --ignore queue:a")] {
        eventually(settlement, || {
            (waybill(&cluster, &format!("{LOST} {settlement}")).code == 0).then_some(())
        });
    }
    assert_eq!(lost_by(&cluster, LOST), jobs([]));
    let mut operator = cluster.client("ap");
    assert_eq!(call(&mut operator, "zcard schedule"), Reply::Integer(4));
    assert_eq!(text(&call(&mut operator, &format!("zscore schedule {}", job(6)))), "7.5");
}

#[test]
fn options_that_make_delivered_jobs_look_lost_put_nothing_back() {
    let cluster = TestCluster::start(2);
    let mut scheduler = patient_client(&cluster, "eu");
    let job = |number: usize, at: usize| format!(r#"{{"at":{at},"jid":"c0ffee{number:018x}"}}"#);
    take(&mut scheduler, &Vec::from_iter((0..5).map(|number| job(number, number))));
    let put_back = |options: &str| {
        let command = format!("lost --from schedule --grace 0s {options}");
        let command = format!("{command} {}", put_back_all(&cluster, &command));
        eventually("a verdict", || {
            Some(waybill(&cluster, &command)).filter(|it| it.errors.is_empty())
        })
    };
    let expect_refusal = |options: &str, reason: &str| {
        let Printed { code, output, .. } = put_back(options);
        assert!(code == 3 && output.contains(reason) && output.contains("Nothing was put back"));
    };
    expect_refusal("--into queue:* --id jid", "Not one job has arrived");
    // One job goes on unchanged, one has run, two wait, and the last is lost.
    for (number, at, queue) in [(0, 0, "a"), (1, 91, "b"), (2, 92, "a"), (3, 93, "c")] {
        call(&mut scheduler, &format!("rpush queue:{queue} {}", job(number, at)));
    }
    call(&mut scheduler, "lpop queue:b");
    expect_refusal("--into qeue:* --id jid", "queue:a has since had 2 jobs, such as");
    expect_refusal("--into queue:[ac] --id jid", "queue:b has since had 1 job, such as");
    expect_refusal("--into queue:[ab] --id jid", "queue:c has since had 1 job, such as");
    for options in ["--into queue:*", "--into queue:* --id at", "--into qeue:*"] {
        expect_refusal(options, "queue:b has since had 1 job in another form");
    }
    assert_eq!(call(&mut scheduler, "zcard schedule"), Reply::Integer(0));
    assert!(put_back("--into queue:* --id jid").output.contains("Put back: 1."));

    for command in ["rpush due only", "lpop due"] {
        call(&mut scheduler, command);
    }
    let command = "lost --from due --into ready --grace 0s";
    let vouched = format!("{command} {} --accept-risk", put_back_all(&cluster, command));
    assert!(waybill(&cluster, &vouched).output.contains("Put back: 1."));
}

#[test]
fn a_push_that_stored_nothing_delivers_no_job() {
    let cluster = TestCluster::start(2);
    let mut scheduler = patient_client(&cluster, "eu");
    call(&mut scheduler, "set queue:string 1");
    let pushes: [&[&str]; 7] = [
        &["lpush queue:string JOB"],
        &["zadd queue:a JOB"],
        &["multi", "sadd queues a", "lpush queue:a JOB", "exec"],
        &["set queue:string JOB nx"],
        &["lpushx queue:a JOB"],
        &["watch {queue:a}w", "incr {queue:a}w", "multi", "lpush queue:a JOB", "exec"],
        &["multi", "lpush queue:a JOB", "lpop queue:a", "evalsha 0 0", "exec"],
    ];
    for (number, commands) in pushes.into_iter().enumerate() {
        take(&mut scheduler, &jobs([number]));
        for command in commands {
            call(&mut scheduler, &command.replace("JOB", &job(number)));
        }
    }
    assert_eq!(lost_by(&cluster, LOST), jobs(0..pushes.len()));
}

#[test]
fn jobs_without_ids_are_compared_whole_and_equal_ones_are_counted() {
    let cluster = TestCluster::start(1);
    let (mut scheduler, mut producer) = (patient_client(&cluster, "eu"), cluster.client("eu"));
    let [follow, credit] = [r#"{"who":17,"whom":42}"#, "credit:DE89370400440532013000"];
    for job in [follow, credit] {
        take(&mut scheduler, &[job.into()]);
    }
    call(&mut producer, r#"lpush queue {"who":42,"whom":17} credit:DE89370400440532013001"#);
    for command in ["rpush due twin twin twin", "lpop due 3", "rpush queue twin twin", "rpop queue"]
    {
        call(&mut scheduler, command);
    }
    let command = "lost --from schedule --from due --into queue --grace 0s";
    assert_eq!(lost_by(&cluster, command), [credit, "twin", follow]);
}

#[test]
fn a_single_twin_hides_no_job_whatever_else_its_scheduler_goes_on_to_write() {
    let cluster = TestCluster::start(1);
    let (mut scheduler, mut producer) =
        (patient_client(&cluster, "eu"), patient_client(&cluster, "eu"));
    let others =
        ["get JOB", "incr beats", "lpush queue other", "lpushx absent JOB", "set last JOB"];
    let twins = Vec::from_iter((0..others.len()).map(|it| format!("twin{it}")));
    for (twin, other) in twins.iter().zip(others) {
        take(&mut scheduler, std::slice::from_ref(twin));
        call(&mut scheduler, &other.replace("JOB", twin));
        call(&mut producer, &format!("lpush queue {twin}"));
    }
    assert_eq!(unproven(&cluster), (3, twins));
}

#[test]
fn a_job_that_its_own_connection_has_pushed_is_proven_however_it_was_taken() {
    let cluster = TestCluster::start(2);
    let mut scheduler = patient_client(&cluster, "eu");
    let rounds: [&[&str]; 5] = [
        &["zpopmin schedule 2", "rpush queue A B"],
        &["bzpopmin schedule 1", "bzpopmax schedule 1", "lpush queue B", "lpush queue A"],
        &[
            "zmpop 1 schedule min count 2",
            "multi",
            "sadd {queue}s queue",
            "lpush queue A B",
            "exec",
        ],
        &["zrem schedule A B absent", "wb.once A lpush queue A", "lpush queue B"],
        &["hello 3", "zpopmin schedule 2", "lpush queue A", "lpush queue B"],
    ];
    for (round, commands) in rounds.into_iter().enumerate() {
        for command in ["zadd schedule 1 A 2 B"].iter().chain(commands) {
            let command =
                command.replace('A', &format!("a{round}")).replace('B', &format!("b{round}"));
            assert!(!call(&mut scheduler, &command).is_error(), "{command}");
        }
        assert_eq!(unproven(&cluster), (0, Vec::new()), "{commands:?}");
    }
}

#[test]
fn a_node_that_is_only_a_gateway_proves_its_own_pushes_and_no_others() {
    let cluster = TestCluster::start_with(1, |options| options.gateways = Some(1));
    let mut scheduler = patient_client(&cluster, "eu-gateway-0");
    for command in ["zadd schedule 1 a 2 b", "zpopmin schedule", "rpush queue a"] {
        call(&mut scheduler, command);
    }
    // A slow search takes the gateway for younger than it is.
    eventually("the proof", || (unproven(&cluster) == (0, Vec::new())).then_some(()));
    call(&mut scheduler, "zpopmin schedule");
    call(&mut patient_client(&cluster, "eu-0"), "rpush queue b");
    assert_eq!(unproven(&cluster), (3, vec!["b".to_owned()]));
}

#[test]
fn an_equal_job_proves_nothing_if_the_scheduler_has_ended_or_fallen_silent() {
    let alarm = "lost = [{ from = 'schedule', into = 'queue' }]";
    let cluster = TestCluster::start_with(2, |it| it.settings = alarm.into());
    let [mut sound, mut dead, mut hung, mut producer] =
        ["eu-0", "eu-1", "ap-0", "eu-1"].map(|node| patient_client(&cluster, node));
    take(&mut sound, &["delivered".into()]);
    call(&mut sound, "lpush queue delivered");
    call(&mut producer, "lpush queue delivered");
    drop(sound);
    assert_eq!(unproven(&cluster), (0, Vec::new()));

    take(&mut dead, &["dead".into()]);
    dead.call_ok(&["eval", TAKE_DUE, "1", "schedule"]).unwrap();
    drop(dead);
    call(&mut producer, "lpush queue dead");
    for command in ["select 3", "zadd schedule 1 hung", "zrem schedule hung"] {
        call(&mut hung, command);
    }
    for command in ["select 3", "lpush queue hung", "rpop queue"] {
        call(&mut producer, command);
    }
    assert_eq!(unproven(&cluster), (3, vec!["dead".into(), "hung".into()]));
    await_status(&cluster, 1, &["equal ones may hide a loss"]);
}

#[test]
fn nor_does_one_that_was_there_before_or_whose_batch_has_lost_another() {
    let cluster = TestCluster::start(1);
    let mut scheduler = patient_client(&cluster, "eu");
    call(&mut scheduler, "lpush queue earlier");
    take(&mut scheduler, &["earlier".into()]);
    call(&mut scheduler, "incr heartbeats");
    assert_eq!(unproven(&cluster), (3, vec!["earlier".into()]));

    take(&mut scheduler, &["single".into(), "twin".into()]);
    call(&mut scheduler, "incr heartbeats");
    call(&mut patient_client(&cluster, "eu"), "lpush queue twin");
    let (code, jobs) = unproven(&cluster);
    assert!(code == 1 && jobs.contains(&"twin".into()));
}

#[test]
fn an_equal_item_proves_a_delivery_unless_a_node_was_away_and_the_job_has_no_id() {
    let alarm = "lost = [{ from = 'schedule', into = 'queue' }]";
    let cluster = TestCluster::start_with(1, |it| it.settings = alarm.into());
    let mut client = patient_client(&cluster, "eu");
    let mut deliver = |job: &str| {
        take(&mut client, &[job.into()]);
        call(&mut client, &format!("lpush queue {job}"));
    };
    let command = "lost --from schedule --into queue --grace 0s";
    deliver("calm");
    assert_eq!(lost_by(&cluster, command), jobs([]));
    cluster.kill("ap").unwrap();
    deliver("twin");
    deliver(&job(0));
    await_status(&cluster, 1, &["equal ones may hide a loss"]);
    assert_eq!(lost_by(&cluster, &format!("{command} --id-pattern .+")), jobs([]));
    let Printed { code, output, .. } = eventually("a verdict", || {
        Some(waybill(&cluster, &format!("{command} --put-back"))).filter(|it| it.errors.is_empty())
    });
    assert!(code == 3 && output.contains("twin") && !output.contains(&job(0)));
    assert_eq!(call(&mut client, "zcard schedule"), Reply::Integer(0));
}

#[test]
fn jobs_are_named_whose_pushes_met_a_node_that_was_dead_cut_off_or_blocked() {
    let cluster = TestCluster::start(1);
    let (mut scheduler, mut pooled) = (patient_client(&cluster, "eu"), cluster.client("ap"));
    take(&mut scheduler, &jobs(0..400));
    call(&mut pooled, &format!("rpush queue:a {}", jobs(0..80).join(" ")));
    cluster.cut("ap", None).unwrap();
    let mut is_refused = |command: &[&str]| matches!(pooled.call(command).unwrap(), Reply::Error(it) if it.starts_with("TRYAGAIN"));
    eventually("ap to refuse writes", || is_refused(&["incr", "probe"]).then_some(()));
    assert!(is_refused(&["rpush", "queue:a", &job(80)]));
    assert_eq!(waybill(&cluster, &format!("{LOST} --node ap-0")).code, 3);
    assert_eq!(lost_by(&cluster, LOST), jobs(80..400));
    cluster.heal().unwrap();

    take(&mut scheduler, &jobs([400]));
    scheduler.queue(&["brpop", "other", "0"]);
    scheduler.queue(&["rpush", "queue:a", &job(400)]);
    scheduler.flush().unwrap();
    cluster.kill("eu").unwrap();
    assert_eq!(lost_by(&cluster, LOST), jobs(80..=400));
}

#[test]
fn the_verdict_stays_through_floods_and_moves_of_the_schedule_and_the_queue() {
    let cluster = TestCluster::start(2);
    let mut client = patient_client(&cluster, "eu");
    for (round, key) in ["schedule", "queue:a", "schedule"].into_iter().enumerate() {
        take(&mut client, &jobs([round, 10 + round, 20 + round]));
        call(
            &mut client,
            &format!("rpush queue:a {} {}", enqueued(10 + round), enqueued(20 + round)),
        );
        call(&mut client, "rpop queue:a");
        let slot = cluster::slot_of(key.as_bytes());
        let giver = (cluster::shard_of(slot, 2).0 + round / 2) % 2;
        eventually("the move to start", || {
            let start = format!("wb.move start {giver} {} {slot}", 1 - giver);
            (call(&mut client, &start) == Reply::OK).then_some(())
        });
        flood(&mut client, 32, &["multi", "del {schedule}events", "exec"]);
        eventually("the move to end", || {
            assert_eq!(lost_by(&cluster, LOST), jobs(0..=round));
            format!("{:?}", call(&mut client, &format!("wb.move status {giver}")))
                .contains("done")
                .then_some(())
        });
        assert_eq!(lost_by(&cluster, LOST), jobs(0..=round));
    }
}

#[test]
fn a_line_in_the_cluster_file_raises_the_alarm_until_the_job_is_put_back() {
    let line = "lost = [{ from = 'schedule', into = 'queue:*', id = 'jid', grace = '1s' }]";
    let cluster = TestCluster::start_with(1, |options| {
        options.settings = format!("{line}\nstorage.history_size = '128 KiB'")
    });
    let mut client = patient_client(&cluster, "eu");
    take(&mut client, &jobs(0..3));
    call(&mut client, &format!("rpush queue:a {} {}", enqueued(0), enqueued(1)));
    // A consumer that keeps what it takes is no scheduler.
    flood(
        &mut client,
        8,
        &["multi", "lrange {schedule}events 0 -1", "del {schedule}events", "exec"],
    );
    await_status(&cluster, 1, &["A scheduler has lost jobs", "1 job from [[lost]] table 1"]);
    let gauge =
        || metric(&get(&cluster, "ap-0", "/metrics").1, "lost_jobs", r#"from="[[lost]] table 1""#);
    eventually("the metric", || (gauge() == 1.0).then_some(()));
    for path in ["/report", "/metrics", "/cluster"] {
        let page = get(&cluster, "ap-0", path).1;
        let names_key = page.contains("\"schedule\"") || page.contains("from schedule");
        assert!(page.contains("[[lost]] table 1") && !names_key, "{page}");
    }
    // Only the alarm now knows that the job did not pass through a queue.
    flood(&mut client, 128, &["lpop {schedule}events 999"]);
    assert_eq!(lost_by(&cluster, &format!("{LOST} --node ap-0")), jobs([2]));
    let put_back = put_back_all(&cluster, &format!("{LOST} --node ap-0"));
    assert!(
        waybill(&cluster, &format!("{LOST} --node ap-0 {put_back}"))
            .output
            .contains("Put back: 1.")
    );
    eventually("the alarm to end", || {
        (!status(&cluster, &[]).1.contains("has lost")).then_some(())
    });
}

#[test]
fn an_alarm_whose_keys_include_a_stream_says_that_it_cannot_tell() {
    let line = "lost = [{ from = 'schedule', into = 'queue:*', id = 'jid', grace = '1s' }]";
    let cluster = TestCluster::start_with(1, |options| options.settings = line.into());
    let mut client = patient_client(&cluster, "eu");
    // One commit, so that no look falls between the take and the stream's change.
    call(&mut client, &format!("zadd schedule 1 {}", job(0)));
    for command in
        ["multi", "zpopmin schedule", "rpush queue:a other", "wb.take queue:a queue:taken 60000"]
    {
        call(&mut client, command);
    }
    assert!(!call(&mut client, "exec").is_error());
    await_status(
        &cluster,
        1,
        &["Lost jobs may go unnoticed", "cannot tell of 1 job from [[lost]] table 1"],
    );
    let printed =
        eventually("a verdict", || Some(waybill(&cluster, LOST)).filter(|it| it.errors.is_empty()));
    assert!(printed.code == 3 && printed.output.contains("the stream queue:taken"));
}

#[test]
fn the_history_of_a_removed_shard_is_kept_and_no_answer_passes_for_whole_without_it() {
    let cluster = TestCluster::start(3);
    let mut client = patient_client(&cluster, "eu");
    let [due, ready] = [1, 2].map(|shard| key_in_shard("jobs", shard, 3));
    for command in ["rpush DUE job dropped", "lpop DUE 2", "rpush READY job", "lpop READY"] {
        call(&mut client, &command.replace("DUE", &due).replace("READY", &ready));
    }
    assert_eq!(waybill(&cluster, "local resize --shards 1").code, 0);
    let lost = format!("lost --from {due} --into {ready} --grace 0s");
    let erase = |regions: &[&str]| {
        cluster.kill("all").unwrap();
        for region in regions {
            let folder = cluster.data_dir(&format!("{region}-0")).join("history-0");
            std::fs::remove_dir_all(folder).unwrap();
        }
        cluster.start("all").unwrap();
    };
    assert_eq!(history(&cluster, "--db 0").len(), 3);
    erase(&["eu"]);
    let copy = cluster.data_dir("eu-0").join("history-0");
    eventually("eu to copy it again", || {
        let read = Command::new(WAYBILL).arg("history").arg(&copy).output().unwrap();
        (str::from_utf8(&read.stdout).unwrap().lines().count() == 3).then_some(())
    });
    assert_eq!(lost_by(&cluster, &format!("{lost} --node eu-0")), ["dropped"]);

    erase(&["us-east", "us-west", "eu", "ap"]);
    for (command, doubt) in [("history", "has been removed"), (&lost, "history cannot tell")] {
        eventually(doubt, || {
            let Printed { code, output, errors } = waybill(&cluster, command);
            assert_ne!(code, 0);
            (code == 3 && (output + &errors).contains(doubt)).then_some(())
        });
    }
}

#[test]
fn a_job_that_went_to_another_type_or_database_or_was_changed_is_not_put_back() {
    let cluster = TestCluster::start(2);
    let mut scheduler = patient_client(&cluster, "eu");
    let job = |id: usize| format!(r#"{{"at":5,"id":{id}}}"#);
    take(&mut scheduler, &Vec::from_iter((10..17).map(job)));
    for command in [
        &format!("rpush queue {}", job(10)),
        &format!("xadd stream * body {}", job(11)),
        "hset spread id 12 state new",
        r#"rpush queue {"id":13,"enqueued":6}"#,
        &format!("xadd trimmed maxlen 0 * body {}", job(14)),
        &format!("set string {}", job(15)),
        "xadd deleted * body job",
        "del deleted",
        "select 3",
        &format!("rpush far {}", job(16)),
    ] {
        assert!(!call(&mut scheduler, command).is_error());
    }
    let Printed { code, output, .. } = eventually("a verdict", || {
        let command = "lost --from schedule --into queue --into far --grace 0s";
        let command = format!("{command} {}", put_back_all(&cluster, command));
        Some(waybill(&cluster, &command)).filter(|it| it.errors.is_empty())
    });
    assert!(code == 3 && output.contains("Nothing was put back"));
    assert!(output.contains("The stream trimmed has changed"));
    assert!(output.contains("The stream deleted has changed"));
    for key in ["stream", "spread", "queue", "string", "far"] {
        assert!(output.contains(&format!("{key} has since had 1 job")), "{key}");
    }
}

#[test]
fn a_hot_queue_in_another_shard_hides_no_lost_job() {
    let cluster =
        TestCluster::start_with(2, |it| it.settings = "storage.history_size = '64 KiB'".into());
    let mut client = patient_client(&cluster, "eu");
    let quiet = 1 - cluster::shard_of(cluster::slot_of(b"schedule"), 2).0;
    let [due, ready] = ["due", "ready"].map(|name| key_in_shard(name, quiet, 2));
    call(&mut client, &format!("rpush {due} job"));
    call(&mut client, &format!("lpop {due}"));
    flood(&mut client, 64, &["lpop {schedule}events 999"]);
    assert_eq!(lost_by(&cluster, &format!("lost --from {due} --into {ready} --grace 0s")), ["job"]);
}

#[test]
fn jobs_whose_pushes_wait_out_an_outage_are_not_put_back() {
    let cluster = TestCluster::start_with(1, |it| it.settings = "clients.hold = '10m'".into());
    let (mut scheduler, by_default) = (cluster.client("eu"), LOST.replace(" --grace 0s", ""));
    take(&mut scheduler, &jobs(0..2));
    cluster.cut("eu", None).unwrap();
    eventually("eu to stop writing", || (get(&cluster, "eu-0", "/ready").0 != 200).then_some(()));
    scheduler.queue(&["rpush", "queue:a", &job(0)]);
    scheduler.flush().unwrap();
    eventually("the grace period to end", || {
        (lost_by(&cluster, &LOST.replace("0s", "5s")) == jobs(0..2)).then_some(())
    });
    let put_back = put_back_all(&cluster, LOST);
    let expect_doubt = || {
        let printed = waybill(&cluster, &format!("{by_default} {put_back}"));
        assert!(printed.code == 3 && printed.output.contains("0 lost, 2 in flight"));
    };
    expect_doubt();
    cluster.pause("eu").unwrap();
    expect_doubt();
    cluster.kill("eu").unwrap();
    assert_eq!(lost_by(&cluster, &by_default), jobs(0..2));
}

#[test]
fn nothing_is_put_back_while_any_node_may_have_a_push_but_a_dead_one_hides_nothing() {
    let cluster = TestCluster::start(2);
    let (mut scheduler, by_default) =
        (patient_client(&cluster, "eu-0"), LOST.replace(" --grace 0s", ""));
    take(&mut scheduler, &jobs(0..2));
    call(&mut scheduler, &format!("rpush queue:a {}", job(0)));
    let put_back = put_back_all(&cluster, LOST);
    cluster.pause("ap-1").unwrap();
    eventually("a refusal", || {
        let Printed { code, output, .. } = waybill(&cluster, &format!("{by_default} {put_back}"));
        assert!(!output.contains("Put back: 1."));
        (code == 3 && output.contains("ap-1 is silent")).then_some(())
    });
    cluster.resume("ap-1").unwrap();
    cluster.kill("eu-1").unwrap();
    eventually("the job to be named", || {
        (lost_by(&cluster, &by_default) == jobs([1])).then_some(())
    });
}

#[test]
fn nothing_is_put_back_while_a_machine_that_was_replaced_is_silent() {
    let cluster = TestCluster::start_with(1, |it| it.spares = Some(1));
    let (mut scheduler, by_default) =
        (patient_client(&cluster, "us-east-0"), LOST.replace(" --grace 0s", ""));
    take(&mut scheduler, &jobs(0..2));
    call(&mut scheduler, &format!("rpush queue:a {}", job(0)));
    eventually("the job to be named", || {
        (lost_by(&cluster, &by_default) == jobs([1])).then_some(())
    });
    let put_back = format!("{by_default} {}", put_back_all(&cluster, LOST));
    // The scheduler may have gone on through this one.
    cluster.pause("eu-0").unwrap();
    assert_eq!(waybill(&cluster, "replace eu-0").code, 0);
    eventually("a refusal", || {
        let Printed { code, output, .. } = waybill(&cluster, &put_back);
        assert!(!output.contains("Put back: 1."));
        (code == 3 && output.contains("eu-0 is silent")).then_some(())
    });
    cluster.resume("eu-0").unwrap();
    eventually("the put-back", || (waybill(&cluster, &put_back).code == 0).then_some(()));
    assert_eq!(call(&mut scheduler, "zcard schedule"), Reply::Integer(1));
}

#[test]
fn the_jobs_of_a_schedule_that_is_overwritten_are_not_lost_and_those_of_a_deleted_one_stay_out() {
    let cluster = TestCluster::start(2);
    let mut client = patient_client(&cluster, "eu");
    let ways: [&[&str]; 6] = [
        &["zadd {schedule}new 1 other", "rename {schedule}new schedule"],
        &["zadd elsewhere 1 other", "rename elsewhere schedule"],
        &["zadd {schedule}new 1 other", "copy {schedule}new schedule replace"],
        &["zunionstore schedule 1 {schedule}new"],
        &["set schedule other"],
        &["pexpireat schedule 1"],
    ];
    for (number, commands) in ways.into_iter().enumerate() {
        call(&mut client, "pexpireat schedule 1");
        call(&mut client, &format!("zadd schedule 1 {}", job(number)));
        commands.iter().for_each(|it| assert!(!call(&mut client, it).is_error(), "{it}"));
    }
    assert_eq!(history(&cluster, "--find jid").len(), ways.len());
    assert_eq!(lost_by(&cluster, LOST), jobs([]));

    take(&mut client, &jobs([8]));
    for command in [format!("rpush queue:a {}", job(8)), format!("zadd schedule 1 {}", job(9))] {
        call(&mut client, &command);
    }
    call(&mut client, "del schedule");
    assert_eq!(lost_by(&cluster, LOST), jobs([9]));
    let put_back = format!("{LOST} {}", put_back_all(&cluster, LOST));
    let printed = eventually("a verdict", || {
        Some(waybill(&cluster, &put_back)).filter(|it| it.errors.is_empty())
    });
    assert!(printed.code == 3 && printed.output.contains("went with a whole key"));
}

#[test]
fn a_job_that_one_commit_takes_several_times_is_lost_once_at_most() {
    let cluster = TestCluster::start(1);
    let mut scheduler = patient_client(&cluster, "eu");
    let poll = "for _ = 1, 3 do redis.call('zadd', KEYS[1], 1, ARGV[1]) redis.call('zpopmin', KEYS[1]) end";
    for job in jobs(0..2) {
        scheduler.call_ok(&["eval", poll, "1", "schedule", &job]).unwrap();
    }
    call(&mut scheduler, &format!("rpush queue:a {}", job(0)));
    assert_eq!(lost_by(&cluster, LOST), jobs([1]));
}

#[test]
fn only_the_lost_jobs_that_are_named_go_back() {
    let cluster = TestCluster::start(1);
    let mut client = patient_client(&cluster, "eu");
    take(&mut client, &jobs(0..4));
    // The scheduler pushes one job, runs one itself, passes one on in a string, and drops the last.
    call(&mut client, &format!("rpush queue:a {}", job(0)));
    for command in ["incr runs", &format!("set next {}", job(2)), "del next"] {
        call(&mut client, command);
    }
    assert_eq!(lost_by(&cluster, LOST), jobs(1..4));
    let records = history(&cluster, "--from schedule");
    let mut put_back = |numbers: &[usize]| {
        let ids = numbers.iter().map(|&it| format!(" {}", records[it]["id"].as_str().unwrap()));
        let command = format!("{LOST} --put-back{}", String::from_iter(ids));
        let printed = eventually("a verdict", || {
            Some(waybill(&cluster, &command)).filter(|it| it.errors.is_empty())
        });
        (printed.code, call(&mut client, "zrange schedule 0 -1"))
    };
    assert_eq!(put_back(&[]), (1, Reply::Array(Vec::new())), "a job that ran was put back");
    assert_eq!(put_back(&[0, 3]), (3, Reply::Array(Vec::new())));
    for _ in 0..2 {
        assert_eq!(put_back(&[3, 3]), (1, Reply::Array(vec![Reply::Bulk(job(3).into())])));
    }
    assert_eq!(lost_by(&cluster, LOST), jobs(1..3));
}
