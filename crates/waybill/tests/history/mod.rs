//! `waybill history` and `waybill lost`, on real clusters.

mod connecting;
mod interrupting;
mod ledger;
mod lost;
mod searching;

use std::process::Command;

use lab::Client;
use resp::Reply;
use serde_json::Value;

use crate::common::{TestCluster, WAYBILL, call, eventually, text};

const TAKE_DUE: &str = "local due = redis.call('zrangebyscore', KEYS[1], '-inf', 1000) \
    redis.call('zremrangebyscore', KEYS[1], '-inf', 1000) return due";

/// No test's scheduler is still at work when this runs, so it needs no grace period.
const LOST: &str = "lost --from schedule --into queue:* --id jid --grace 0s";

struct Printed {
    code: i32,
    output: String,
    errors: String,
}

fn waybill(cluster: &TestCluster, words: &str) -> Printed {
    let mut command = Command::new(WAYBILL);
    let done = command.args(words.split(' ')).arg("--dir").arg(cluster.dir()).output().unwrap();
    let [output, errors] = [done.stdout, done.stderr].map(|it| String::from_utf8(it).unwrap());
    println!("$ waybill {words}\n{output:.2000}{errors}");
    Printed { code: done.status.code().unwrap(), output, errors }
}

fn json_lines(output: &str) -> Vec<Value> {
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn history(cluster: &TestCluster, options: &str) -> Vec<Value> {
    eventually("a whole history", || {
        let printed = waybill(cluster, &format!("history --json {options}"));
        (printed.code == 0).then(|| json_lines(&printed.output))
    })
}

/// The sorted jobs that `waybill lost` names, once it can tell.
fn lost_by(cluster: &TestCluster, command: &str) -> Vec<String> {
    let printed = eventually("a verdict", || {
        Some(waybill(cluster, &format!("{command} --json"))).filter(|it| it.code != 3)
    });
    let verdict: Value = serde_json::from_str(&printed.output).unwrap();
    let records = verdict["lost"].as_array().unwrap().iter();
    let mut jobs = Vec::from_iter(records.map(|it| it["item"].as_str().unwrap().to_owned()));
    assert_eq!(printed.code, i32::from(!jobs.is_empty()));
    jobs.sort();
    jobs
}

fn patient_client(cluster: &TestCluster, region: &str) -> Client {
    let mut client = cluster.client(region);
    call(&mut client, "wb.hold 60000");
    client
}

fn job(number: usize) -> String {
    format!(r#"{{"class":"Mail","jid":"j{number:05}"}}"#)
}

/// The job as a scheduler pushes it.
fn enqueued(number: usize) -> String {
    format!(r#"{{"jid":"j{number:05}","enqueued_at":17,"class":"Mail"}}"#)
}

fn jobs(numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
    numbers.into_iter().map(job).collect()
}

/// Schedules the jobs, and takes them with one script.
fn take(scheduler: &mut Client, jobs: &[String]) {
    call(scheduler, &format!("zadd schedule 7.5 {}", jobs.join(" 7.5 ")));
    let reply = scheduler.call(&["eval", TAKE_DUE, "1", "schedule"]).unwrap();
    let Reply::Array(taken) = reply else { panic!("{reply:?}") };
    assert_eq!(Vec::from_iter(taken.iter().map(text)), jobs);
}

/// Has so many kilobytes of items that do not compress pass through a list, from which `commands` take them all.
fn flood(client: &mut Client, kilobytes: usize, commands: &[&str]) {
    for _ in 0..kilobytes.div_ceil(8) {
        let items: String = (0..256).map(|_| format!(" {:032x}", rand::random::<u128>())).collect();
        call(client, &format!("rpush {{schedule}}events{items}"));
        commands.iter().for_each(|command| assert!(!call(client, command).is_error()));
    }
}
