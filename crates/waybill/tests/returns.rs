//! Jobs whose replies were never sent go back by themselves, and `waybill unclaimed` settles the rest in bulk.

use std::io::Write;
use std::process::Command;

use resp::Reply;
use serde_json::Value;

use crate::common::{TestCluster, WAYBILL, call, eventually, text};

const WORKERS: usize = 20;
const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];

fn items(reply: Reply) -> Vec<String> {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    items.iter().map(text).collect()
}

fn jobs(count: usize) -> Vec<String> {
    (0..count).map(|job| format!("job{job:04}")).collect()
}

/// The exit code, and what it has printed.
fn unclaimed(cluster: &TestCluster, words: &str) -> (i32, String) {
    let mut command = Command::new(WAYBILL);
    let done = command
        .args(["unclaimed", "--dir"])
        .arg(cluster.dir())
        .args(words.split(' '))
        .output()
        .unwrap();
    (done.status.code().unwrap(), String::from_utf8([done.stdout, done.stderr].concat()).unwrap())
}

fn json(cluster: &TestCluster, words: &str) -> Vec<Value> {
    let (code, output) = unclaimed(cluster, &format!("{words} --json"));
    assert_eq!(code, 0, "{output}");
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Workers in every region wait for jobs, and all leave just after those have been sent.
fn leave_as_jobs_come(cluster: &TestCluster, pop: &str, push: &str) {
    let mut producer = cluster.client("ap");
    call(&mut producer, "wb.hold 60000");
    let mut workers =
        Vec::from_iter(REGIONS.iter().cycle().take(WORKERS).map(|it| cluster.socket(it)));
    workers.iter_mut().for_each(|it| it.write_all(format!("{pop} 0\r\n").as_bytes()).unwrap());
    // A write from each region is ordered behind that region's pops.
    REGIONS.iter().for_each(|region| _ = call(&mut cluster.client(region), "incr barrier"));
    let push = push.split(' ').map(String::from);
    let score = push.clone().any(|it| it == "zadd").then(|| "7".to_owned());
    let items = jobs(WORKERS).into_iter().flat_map(|job| score.clone().into_iter().chain([job]));
    producer.queue(&Vec::from_iter(push.chain(items)));
    producer.flush().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(5));
    drop(workers);
    assert_eq!(producer.receive().unwrap(), Reply::Integer(WORKERS as i64));
}

#[test]
fn a_deploy_of_workers_strands_no_job_that_was_undelivered() {
    let cluster = TestCluster::start(1);
    let mut operator = cluster.client("eu");
    for (key, pop, push, read) in [
        ("left", "BLPOP", "rpush", "lrange KEY 0 -1"),
        ("right", "BRPOP", "lpush", "lrange KEY 0 -1"),
        ("ranked", "BZPOPMIN", "zadd", "zrangebyscore KEY 7 7"),
    ] {
        leave_as_jobs_come(&cluster, &format!("{pop} {key}"), &format!("{push} {key}"));
        // On a starved machine a worker may leave so late that its reply is sent. Its job is then in doubt.
        let found = eventually("every job to be back or in doubt", || {
            let mut found = items(call(&mut operator, &read.replace("KEY", key)));
            let doubtful = json(&cluster, &format!("{key} --state in-doubt"));
            found.extend(doubtful.iter().map(|it| it["item"].as_str().unwrap().to_owned()));
            found.sort();
            (found.len() >= WORKERS).then_some(found)
        });
        assert_eq!((found, json(&cluster, "--state undelivered")), (jobs(WORKERS), Vec::new()));
    }
    assert!(json(&cluster, "--state in-doubt").len() < 3 * WORKERS);
}

#[test]
fn an_item_stays_in_the_ledger_if_its_client_wanted_no_reply_or_the_cluster_file_says_so() {
    let muted = "CLIENT REPLY OFF\r\nLPOP jobs\r\n";
    for (settings, pop) in [("", muted), ("clients.return_undelivered = false", "")] {
        let cluster = TestCluster::start_with(1, |it| it.settings = settings.into());
        let mut operator = cluster.client("eu");
        let mut worker = cluster.socket("eu");
        if pop.is_empty() {
            leave_as_jobs_come(&cluster, "BLPOP jobs", "rpush jobs");
        } else {
            call(&mut operator, "rpush jobs job");
            worker.write_all(pop.as_bytes()).unwrap();
        }
        let listed = || json(&cluster, "jobs --state undelivered");
        let first = eventually("an entry", || listed().into_iter().next());
        // A return would have been ordered before the last of these.
        (0..10).for_each(|_| _ = call(&mut operator, "incr barrier"));
        assert!(listed().contains(&first));
    }
}

#[test]
fn jobs_in_doubt_are_requeued_or_dropped_in_bulk_and_only_when_they_are_named() {
    let cluster = TestCluster::start(2);
    let mut operator = cluster.client("eu");
    call(&mut operator, "wb.hold 60000");
    // Workers that close their sockets with the reply unread.
    for (region, database, pop) in
        [("ap", 0, "RPOP many 2500"), ("eu", 0, "LPOP few 2"), ("eu", 3, "LPOP few 2")]
    {
        let [_, key, count] = Vec::from_iter(pop.split(' '))[..] else { unreachable!() };
        call(&mut operator, &format!("select {database}"));
        call(
            &mut operator,
            &format!("rpush {key} {}", jobs(count.parse::<usize>().unwrap() + 1).join(" ")),
        );
        let mut socket = cluster.socket(region);
        socket.write_all(format!("SELECT {database}\r\n{pop}\r\n").as_bytes()).unwrap();
        eventually("the reply", || (socket.peek(&mut [0; 8]).unwrap() == 8).then_some(()));
    }
    call(&mut operator, "select 0");
    eventually("all to be listed", || {
        (json(&cluster, "--state in-doubt").len() == 2504).then_some(())
    });
    assert_eq!(
        Vec::from_iter(json(&cluster, "--db 0").iter().map(|it| it["jobs"].clone())),
        [2, 2500]
    );

    for words in [
        "many --requeue",
        "--drop --through eu-0",
        "--dry-run",
        "--requeue --drop --state unseen",
        "--drop --id 1",
    ] {
        assert_eq!(unclaimed(&cluster, words).0, 2, "{words}");
    }
    let (_, planned) = unclaimed(&cluster, "--requeue --state in-doubt --dry-run");
    assert!(planned.ends_with("Would be requeued: 2504. Nothing was changed.\n"));
    for words in ["--drop --state undelivered", "--drop --state in-doubt --older-than 1h"] {
        assert_eq!(unclaimed(&cluster, words), (0, "No such job is unclaimed.\n".into()));
    }
    let requeued = json(&cluster, "--requeue --state in-doubt --through ap-0");
    assert!(requeued.len() == 2500 && requeued.iter().all(|it| it["outcome"] == "requeued"));
    assert_eq!(items(call(&mut operator, "lrange many 0 -1")), jobs(2501));

    call(&mut operator, "set few text");
    let (code, refused) = unclaimed(&cluster, "few --requeue --state in-doubt");
    assert!(code == 1 && refused.contains("(failed: WRONGTYPE"), "{refused}");
    let id = &json(&cluster, "few --db 3")[0]["id"];
    assert_eq!(json(&cluster, &format!("few --db 3 --drop --id {id}"))[0]["item"], "job0000");
    assert!(unclaimed(&cluster, "--drop --state in-doubt").1.ends_with("Jobs dropped: 3.\n"));
    assert_eq!(json(&cluster, "--state in-doubt"), [Value::Null; 0]);
}

#[test]
fn a_node_that_stops_after_all_others_lists_its_jobs_in_doubt_when_it_is_back() {
    let cluster = TestCluster::start(1);
    let (mut worker, mut producer) = (cluster.socket("eu"), cluster.client("ap"));
    call(&mut producer, "wb.hold 60000");
    call(&mut producer, "rpush jobs job");
    worker.write_all(b"WB.HOLD 60000\r\nLPOP jobs\r\n").unwrap();
    eventually("the pop", || (call(&mut producer, "llen jobs") == Reply::Integer(0)).then_some(()));
    // The reply is confirmed meanwhile, so that only the worker's node has the job.
    (0..10).for_each(|_| _ = call(&mut producer, "incr barrier"));
    ["us-east", "us-west", "ap"].into_iter().for_each(|region| cluster.kill(region).unwrap());
    drop(worker);
    cluster.stop("eu").unwrap();
    cluster.start("all").unwrap();
    eventually("an entry", || {
        let (code, output) = unclaimed(&cluster, "jobs --state in-doubt --json");
        (code == 0 && output.lines().count() == 1).then_some(())
    });
}
