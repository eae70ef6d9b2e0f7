//! A scheduler takes the jobs that are due with one script, and pushes them one by one, while its node
//! is stopped or killed, or its pushes fail.

use std::thread;

use crate::common::{TestCluster, call, eventually, text};
use lab::Client;
use resp::Reply;

const JOBS: usize = 40;
const TAKE_DUE: &str = "local due = redis.call('zrangebyscore', KEYS[1], '-inf', ARGV[1]) \
    redis.call('zremrangebyscore', KEYS[1], '-inf', ARGV[1]) return due";

fn patient_client(cluster: &TestCluster, region: &str) -> Client {
    let mut client = cluster.client(region);
    call(&mut client, "wb.hold 60000");
    client
}

/// Returns the scheduler's connection, and the jobs that it has taken.
fn take_due(cluster: &TestCluster) -> (Client, Vec<String>) {
    let mut scheduler = patient_client(cluster, "eu");
    let members: String = (0..JOBS).map(|job| format!(" {job}.5 job{job}")).collect();
    call(&mut scheduler, &format!("zadd schedule{members}"));
    let reply = scheduler.call(&["eval", TAKE_DUE, "1", "schedule", "1000"]).unwrap();
    let Reply::Array(jobs) = reply else { panic!("{reply:?}") };
    assert_eq!(jobs.len(), JOBS);
    (scheduler, jobs.iter().map(text).collect())
}

#[test]
fn a_stopping_node_takes_a_schedulers_pushes_even_on_new_connections() {
    let cluster = TestCluster::start(1);
    let (mut scheduler, jobs) = take_due(&cluster);
    thread::scope(|scope| {
        scope.spawn(|| cluster.stop("eu").unwrap());
        // However slowly the signal comes, the scheduler is still at work.
        eventually("the node to begin leaving", || {
            call(&mut scheduler, "incr progress");
            cluster.log("eu-0").contains("leaving: waiting for clients").then_some(())
        });
        for job in &jobs {
            call(&mut patient_client(&cluster, "eu"), &format!("rpush queue {job}"));
        }
        assert!(scheduler.call(&["eval", TAKE_DUE, "1", "schedule", "1001"]).is_err());
    });
    let mut operator = cluster.client("us-east");
    assert_eq!(call(&mut operator, "llen queue"), Reply::Integer(JOBS as i64));
    assert_eq!(call(&mut operator, "wb.unclaimed"), Reply::Array(Vec::new()));
}

#[test]
fn the_jobs_of_a_killed_node_are_in_doubt_and_go_back_with_their_scores() {
    let cluster = TestCluster::start(1);
    let (mut scheduler, jobs) = take_due(&cluster);
    for job in &jobs[..JOBS - 1] {
        call(&mut scheduler, &format!("rpush queue {job}"));
    }
    cluster.kill("eu").unwrap();
    let mut operator = patient_client(&cluster, "us-east");
    let entries = eventually("the jobs to be listed", || {
        let Reply::Array(entries) = call(&mut operator, "wb.unclaimed schedule") else { panic!() };
        (entries.len() == JOBS).then_some(entries)
    });
    let Reply::Array(last) = &entries[JOBS - 1] else { panic!("{entries:?}") };
    let [Reply::Integer(id), job, _, _, mark, ..] = &last[..] else { panic!("{last:?}") };
    assert_eq!([text(job), text(mark)], ["job39", "in-doubt"]);
    assert_eq!(call(&mut operator, &format!("wb.requeue schedule {id}")), Reply::Integer(1));
    assert_eq!(text(&call(&mut operator, "zscore schedule job39")), "39.5");
}

/// Waits for the only entry of the schedule, and returns its job and its label.
fn only_entry(client: &mut Client) -> [String; 2] {
    eventually("the job to be listed", || {
        let Reply::Array(entries) = call(client, "wb.unclaimed schedule") else { panic!() };
        let [Reply::Array(entry)] = &entries[..] else { return None };
        Some([text(&entry[1]), text(&entry[4])])
    })
}

#[test]
fn a_job_is_in_doubt_if_the_gateway_itself_rejects_its_push() {
    let cluster = TestCluster::start(1);
    let mut scheduler = patient_client(&cluster, "eu");
    call(&mut scheduler, "zadd schedule 1 job");
    scheduler.call(&["eval", TAKE_DUE, "1", "schedule", "1"]).unwrap();
    assert!(call(&mut scheduler, "zadd queue job").is_error());
    assert_eq!(only_entry(&mut scheduler), ["job", "in-doubt"]);
}

#[test]
fn a_job_that_is_returned_as_an_integer_is_in_doubt_if_its_push_fails() {
    const TAKE: &str = "local id = redis.call('zrange', KEYS[1], 0, 0)[1] \
        redis.call('zrem', KEYS[1], id) return {tonumber(id), 'mail'}";
    let cluster = TestCluster::start(1);
    let mut scheduler = patient_client(&cluster, "eu");
    call(&mut scheduler, "zadd schedule 1 17");
    scheduler.call(&["eval", TAKE, "1", "schedule"]).unwrap();
    call(&mut scheduler, "sadd queues mail");
    assert!(call(&mut scheduler, "rpush queues 17").is_error());
    assert_eq!(only_entry(&mut scheduler)[0], "17");
}
