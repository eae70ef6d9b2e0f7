//! A node's memory, after most of its keys have been deleted.
#![cfg(target_os = "linux")]

use std::fs;

use resp::Reply;

use crate::common::{TestCluster, call, eventually, text};

const JOBS: usize = 100_000;

#[test]
fn a_backlog_that_leaves_every_tenth_job_gives_its_memory_back() {
    let cluster = TestCluster::start_with(1, |it| it.regions = Some(1));
    let (client, pid) = (&mut cluster.client("us-east"), cluster.pid("us-east-0").as_raw_nonzero());
    let resident = || {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find_map(|it| it.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
    };
    assert_eq!(call(client, "WB.HOLD 60000"), Reply::OK);
    let mut for_each_job = |body: &str| {
        let script = format!("for i = ARGV[1] + 0, ARGV[1] + 499 do {body} end");
        for first in (0..JOBS).step_by(500) {
            client.call_ok(&["EVAL", &script, "1", "{b}", &first.to_string()]).unwrap();
        }
    };
    let empty = resident();
    for_each_job("redis.call('HSET', '{b}' .. i, 'data', string.rep('x', 1100), 'n', i)");
    let full = resident();
    for_each_job("if i % 10 > 0 then redis.call('DEL', '{b}' .. i) end");
    eventually("memory to go back", || (resident() < (empty + full) / 2).then_some(()));
    assert_eq!(call(client, "DBSIZE"), Reply::Integer(JOBS as i64 / 10));
    assert_eq!(text(&call(client, "HGET {b}4320 n")), "4320");
}
