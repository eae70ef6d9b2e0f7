//! What databases do here that a comparison with Redis cannot show.

use std::process::Command;

use crate::common::{TestCluster, WAYBILL, call, eventually, text};
use lab::Client;
use resp::Reply;

fn connect(cluster: &TestCluster, region: &str, database: u8) -> Client {
    let mut client = cluster.client(region);
    assert_eq!(call(&mut client, &format!("SELECT {database}")), Reply::OK);
    client
}

fn assert_refused(client: &mut Client, command: &str, start: &str) {
    let reply = call(client, command);
    assert!(
        matches!(&reply, Reply::Error(text) if text.starts_with(start)),
        "{command}: {reply:?}"
    );
}

fn unclaimed(cluster: &TestCluster, words: &[&str]) -> String {
    let mut command = Command::new(WAYBILL);
    let output = command.args(["unclaimed", "--dir"]).arg(cluster.dir()).args(words).output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

/// Databases 1 and 3 share a shard.
#[test]
fn waiters_ids_and_ledgers_are_kept_apart_and_survive_a_restart() {
    let cluster = TestCluster::start_with(2, |it| it.settings = "clients.hold = '1m'".into());
    let [mut zero, mut one, mut three] = [0, 1, 3].map(|it| connect(&cluster, "eu", it));
    let mut worker = connect(&cluster, "eu", 3);
    worker.queue(&["BLPOP", "other", "jobs", "0"]);
    worker.flush().unwrap();
    eventually("the worker blocks", || {
        let clients = text(&call(&mut zero, "CLIENT LIST"));
        clients.contains("flags=b db=3").then_some(())
    });
    for (client, job) in [(&mut zero, "zero"), (&mut one, "one"), (&mut three, "three")] {
        assert_eq!(call(client, &format!("WB.ONCE id RPUSH jobs {job}")), Reply::Integer(1));
    }
    assert_eq!(worker.receive().unwrap(), Reply::Array(["jobs", "three"].map(Reply::bulk).into()));

    // The pop waits out an outage under the cluster's hold, and so is late enough to be in doubt.
    cluster.kill("us-east").unwrap();
    cluster.kill("us-west").unwrap();
    one.queue(&["LPOP", "jobs"]);
    one.flush().unwrap();
    three.queue(&["EXISTS", "jobs"]);
    three.flush().unwrap();
    eventually("the node has the pop", || {
        let clients = text(&call(&mut zero, "CLIENT LIST"));
        clients.lines().any(|it| it.contains(" db=1 ") && it.contains(" oll=1 ")).then_some(())
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    cluster.start("all").unwrap();
    assert_eq!(one.receive().unwrap(), Reply::bulk("one"));
    assert_eq!(three.receive().unwrap(), Reply::Integer(0));
    eventually("the ledger has it", || {
        unclaimed(&cluster, &[]).contains("1  jobs  (--db 1)").then_some(())
    });

    cluster.kill("all").unwrap();
    cluster.start("all").unwrap();
    cluster.wait_ready("all").unwrap();
    let [mut zero, mut one, mut three] = [0, 1, 3].map(|it| connect(&cluster, "ap-0", it));
    for client in [&mut zero, &mut three] {
        assert_eq!(call(client, "WB.UNCLAIMED"), Reply::Array(Vec::new()));
        assert_eq!(call(client, "WB.UNCLAIMED jobs"), Reply::Array(Vec::new()));
    }
    let listing = unclaimed(&cluster, &["--db", "1", "jobs"]);
    let entry = listing.lines().find(|line| line.ends_with("  one")).expect(&listing);
    let requeue = format!("WB.REQUEUE jobs {}", entry.split_whitespace().next().unwrap());
    assert_eq!(call(&mut three, &requeue), Reply::Integer(0));
    assert_eq!(call(&mut one, &requeue), Reply::Integer(1));
    assert_eq!(call(&mut one, "LINDEX jobs 0"), Reply::bulk("one"));
    assert_eq!(call(&mut zero, "LINDEX jobs 0"), Reply::bulk("zero"));
    eventually("INFO counts it", || {
        let info = text(&call(&mut one, "INFO keyspace"));
        (info.contains("db1:keys=1,") && !info.contains("db3")).then_some(())
    });
}

#[test]
fn nothing_is_atomic_across_databases() {
    let cluster = TestCluster::start(2);
    let mut client = connect(&cluster, "eu", 1);
    call(&mut client, "SET k 1");
    for command in ["MOVE k 2", "COPY k k2 DB 0", "SWAPDB 1 2"] {
        assert_refused(&mut client, command, "ERR keys cannot be copied");
    }
    call(&mut client, "MULTI");
    assert_refused(&mut client, "SELECT 2", "ERR a transaction stays");
    call(&mut client, "SET k 2");
    assert_refused(&mut client, "EXEC", "EXECABORT");
    for (commands, error) in
        [("MULTI,FLUSHALL", "CROSSSLOT"), ("WATCH k,SELECT 3,MULTI", "EXECABORT")]
    {
        commands.split(',').for_each(|command| drop(call(&mut client, command)));
        assert_refused(&mut client, "EXEC", error);
    }
    call(&mut client, "SELECT 1");
    assert_eq!(call(&mut client, "GET k"), Reply::bulk("1"));

    let address = cluster.nodes().unwrap()[0].cluster_addr.unwrap();
    let mut routed = Client::connect(address).unwrap();
    assert_eq!(call(&mut routed, "SELECT 0"), Reply::OK);
    assert_refused(&mut routed, "SELECT 1", "ERR SELECT is not allowed in cluster mode");
}
