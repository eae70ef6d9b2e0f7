//! `waybill import` and `waybill export`, against real Redis servers and a real Redis Cluster.

mod contents;
mod copies;
mod equality;
mod redis;

use std::process::{Command, Output, Stdio};

use crate::common::{TestCluster, WAYBILL, call, eventually};
use contents::{NASTY_KEY, assert_same, contents, fill, push_numbers, run};
use redis::{Redis, RedisCluster};
use resp::Reply;

fn import(cluster: &TestCluster, port: u16, rest: &str) -> Command {
    let mut command = Command::new(WAYBILL);
    command.args(["import", "--from", &format!("127.0.0.1:{port}"), "--connections", "4", "--dir"]);
    command.arg(cluster.dir()).args(rest.split_whitespace()).env_remove("REDISCLI_AUTH");
    command
}

/// Checks the exit code, and that each of `texts` was printed.
fn assert_says(mut command: Command, code: i32, texts: &[&str]) {
    assert_said(command.output().unwrap(), code, texts);
}

fn assert_said(Output { status, stdout, stderr }: Output, code: i32, texts: &[&str]) {
    let said = String::from_utf8([stderr, stdout].concat()).unwrap();
    assert_eq!(status.code(), Some(code), "{said}");
    texts.iter().for_each(|text| assert!(said.contains(text), "expected \"{text}\" in: {said}"));
}

/// A Redis that has started from an export, and has checked the file as strictly as it can.
fn exported(cluster: &TestCluster) -> Redis {
    exported_to("redis-server", cluster)
}

fn exported_to(program: &str, cluster: &TestCluster) -> Redis {
    let file = cluster.dir().join("dump.rdb");
    let export = || {
        let mut command = Command::new(WAYBILL);
        command.args(["export", "--name", "eu-0", "--config"]).arg(cluster.config_path());
        command.arg("--to").arg(&file);
        // The system's own server is Redis 7.0.
        let is_older = program == "redis-server";
        command.arg(if is_older { "--for-redis-up-to-8-6" } else { "--for-redis-from-8-8" });
        command
    };
    assert_says(export(), 0, &["Wrote "]);
    assert_says(export(), 1, &["exists already"]);
    let folder = cluster.dir().display();
    Redis::start_program(program, |_| format!("--dir {folder} --sanitize-dump-payload yes"))
}

#[test]
fn every_type_in_every_database_is_copied_over_tls_and_back_and_what_is_not_is_named() {
    let cluster = TestCluster::start_with(2, |options| options.tls = true);
    let certs = cluster.authority_path().parent().unwrap().display().to_string();
    let redis = Redis::start(|port| {
        format!(
            "--tls-port {} --tls-ca-cert-file {certs}/ca.pem --tls-cert-file {certs}/eu-0.pem \
             --tls-key-file {certs}/eu-0.key --databases 32 \
             --user reader on >secret ~* +@read +@connection +info +time +function|list",
            port + 1
        )
    });
    let mut source = redis.client();
    for database in [0, 15] {
        run(&mut source, &format!("SELECT {database}"));
        fill(&mut source, true);
    }
    for database in 1..15 {
        run(&mut source, &format!("SELECT {database}"));
        fill(&mut source, false);
    }
    let tls = format!(
        "--from-cacert {certs}/ca.pem --from-cert {certs}/ap-0.pem --from-key {certs}/ap-0.key \
         --from-user reader --from-password"
    );
    let import = |rest: &str| import(&cluster, redis.port + 1, &format!("{tls} {rest}"));
    assert_says(import("wrong"), 1, &["WRONGPASS"]);
    assert_says(import("secret"), 0, &["Different: 0", "Left out: 0"]);
    assert_same(&contents(&mut cluster.client("ap"), 16), &contents(&mut source, 16));

    assert_same(&contents(&mut exported(&cluster).client(), 16), &contents(&mut source, 16));

    for command in [
        "SELECT 20",
        "SET far away",
        "SELECT 0",
        "SETRANGE giant 16777216 x",
        "XADD work 1-1 a b",
        "XGROUP CREATE work workers 0",
    ] {
        run(&mut source, command);
    }
    let library = "#!lua name=mine\nredis.register_function('f', function() return 1 end)";
    assert!(!source.call(&["FUNCTION", "LOAD", library]).unwrap().is_error());
    let named = [
        "Left out: db 0 \"giant\": it has a string of 16777217 bytes",
        "Left out: database 20, with 1 keys",
        "Copied 1 keys",
    ];
    assert_says(import("secret"), 3, &named);
    assert_says(import("secret --db 20 --to-db 7"), 0, &["Copied 1 keys"]);
    let mut client = cluster.client("eu");
    assert_eq!(call(&mut client, "FCALL f 0"), Reply::Integer(1));
    assert_eq!(call(&mut client, "XLEN work"), Reply::Integer(1));
    assert_ne!(call(&mut client, "XREADGROUP GROUP workers a STREAMS work >"), Reply::NilArray);
    assert_eq!(call(&mut client, "XACK work workers 1-1"), Reply::Integer(1));
    call(&mut client, "SELECT 7");
    assert_eq!(call(&mut client, "GET far"), Reply::bulk("away"));
}

#[test]
fn an_import_that_is_killed_or_loses_its_nodes_doubles_nothing() {
    let cluster = TestCluster::start(2);
    let redis = Redis::start(|_| String::new());
    let (mut source, mut client) = (redis.client(), cluster.client("ap"));
    fill(&mut source, false);
    push_numbers(&mut source, "jobs", 600_000);
    // Waybill is paused as soon as the list is seen half built, so the import cannot finish first.
    let mut interrupt = |then: &dyn Fn(std::process::Child) -> Option<Output>| {
        loop {
            let stagings = |client: &mut _| match call(client, "KEYS *waybill-import:*") {
                Reply::Array(keys) => keys,
                other => panic!("{other:?}"),
            };
            let before = stagings(&mut client);
            let mut command = import(&cluster, redis.port, "");
            let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
            let has_ended = eventually("a staging key", || {
                let is_new = stagings(&mut client).iter().any(|key| !before.contains(key));
                if is_new { Some(false) } else { child.try_wait().unwrap().map(|_| true) }
            });
            cluster.pause("us-east").unwrap();
            if !has_ended && call(&mut client, "EXISTS jobs") == Reply::Integer(0) {
                return then(child);
            }
            cluster.resume("us-east").unwrap();
            assert!(child.wait().unwrap().success());
            call(&mut client, "DEL jobs");
        }
    };

    // The paused nodes still have the dead import's last pieces, and go on with them.
    interrupt(&|mut child| {
        child.kill().and_then(|()| child.wait()).unwrap();
        cluster.resume("us-east").unwrap();
        cluster.wait_ready("us-east").unwrap();
        None
    });
    let output = interrupt(&|child| {
        cluster.kill("us-east").unwrap();
        child.wait_with_output().ok()
    });
    assert_said(output.unwrap(), 0, &["Different: 0"]);
    assert_same(&contents(&mut client, 1), &contents(&mut source, 1));
    assert_says(import(&cluster, redis.port, ""), 0, &["Copied 0 keys"]);
}

/// This Redis lacks the commands that Redis 6, or a hosted service, would.
#[test]
fn differences_are_found_and_only_a_mirror_changes_what_waybill_has() {
    let cluster = TestCluster::start(2);
    let redis = Redis::start(|_| {
        "--rename-command PEXPIRETIME EXACT --rename-command MEMORY HIDDEN".to_owned()
    });
    let (mut source, mut client) = (redis.client(), cluster.client("ap"));
    fill(&mut source, true);
    assert_says(import(&cluster, redis.port, "--verify-only"), 1, &["is missing from Waybill"]);
    assert_eq!(call(&mut client, "DBSIZE"), Reply::Integer(0));
    assert_says(import(&cluster, redis.port, ""), 0, &[]);

    let changes = [
        ("SET string other", "\"string\" has another value"),
        ("PERSIST expiring:list", "\"expiring:list\" has another expiry"),
        ("EXPIRE expiring:string 90000", "\"expiring:string\" has another expiry"),
        ("SET set 1", "\"set\" has another type"),
        ("LMOVE list list LEFT RIGHT", "\"list\" has another value"),
        ("LSET huge:list 12345 other", "\"huge:list\" has another value"),
        ("HSET huge:hash 77 other", "\"huge:hash\" has another value"),
        ("ZINCRBY huge:zset 0.5 77", "\"huge:zset\" has another value"),
        ("XSETID stream 99-0", "\"stream\" has another value"),
        ("RPUSH popped job", "\"popped\" is only in Waybill"),
    ];
    for (change, _) in changes {
        assert!(!call(&mut client, change).is_error());
    }
    let changed = contents(&mut client, 1);
    assert_says(import(&cluster, redis.port, ""), 1, &changes.map(|(_, finding)| finding));
    assert_same(&contents(&mut client, 1), &changed);

    call(&mut client, "SELECT 3");
    call(&mut client, "SET unrelated 1");
    let said = ["Copied 9 keys", "deleted 1", "Different: 0", "Database 3 is empty in Redis"];
    assert_says(import(&cluster, redis.port, "--mirror"), 1, &said);
    assert_says(import(&cluster, redis.port, "--mirror --db 0"), 0, &["Copied 0 keys"]);
    assert_eq!(call(&mut client, "GET unrelated"), Reply::bulk("1"));
    let copy = contents(&mut client, 1);
    for (name, (value, expiry)) in &copy {
        let key = &name.1[..];
        let Reply::Integer(exact) = source.call(&[b"EXACT", key]).unwrap() else { panic!() };
        assert!(expiry.abs_diff(exact) <= 2000, "{name:?}");
        assert!(*value == contents::value(&mut source, key), "{name:?}");
    }
    assert_eq!(run(&mut source, "DBSIZE"), Reply::Integer(copy.len() as i64));
}

#[test]
fn a_mirror_that_succeeds_leaves_no_finished_job_in_waybill() {
    let cluster =
        TestCluster::start_with(1, |it| it.settings = "limits.max_value = '64 KiB'".into());
    let redis = Redis::start(|_| String::new());
    let (mut source, mut client) = (redis.client(), cluster.client("ap"));
    let import = |rest| import(&cluster, redis.port, rest);
    run(&mut source, "RPUSH jobs finished");
    assert_says(import(""), 0, &[]);
    run(&mut source, "LPOP jobs");
    assert_says(import("--mirror"), 1, &["--db 0 --mirror"]);
    assert_says(import("--db 0 --mirror"), 0, &["deleted 1"]);

    // The queue gets an item that Waybill cannot take, and so is left out.
    run(&mut source, "RPUSH jobs finished");
    assert_says(import(""), 0, &[]);
    run(&mut source, &format!("LSET jobs 0 {}", "x".repeat(100_000)));
    for rest in ["", "--verify-only"] {
        assert_says(import(rest), 1, &["Differs: db 0 \"jobs\""]);
    }
    assert_says(import("--mirror"), 3, &["Left out: db 0 \"jobs\"", "deleted 1"]);
    assert_eq!(call(&mut client, "EXISTS jobs"), Reply::Integer(0));
}

#[test]
fn a_mirror_replaces_a_large_collection_with_a_string() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start(|_| String::new()));
    let mut source = redis.client();
    run(&mut source, &format!("RPUSH jobs {}", "finished ".repeat(5000).trim_end()));
    assert_says(import(&cluster, redis.port, ""), 0, &["Copied 1 key"]);
    run(&mut source, "SET jobs retired");
    assert_says(import(&cluster, redis.port, "--mirror"), 0, &["Copied 1 key", "Different: 0"]);
}

#[test]
fn an_import_fails_if_a_database_gets_its_first_keys_meanwhile() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start(|_| String::new()));
    let mut source = redis.client();
    run(&mut source, "RPUSH jobs early");
    run(&mut source, "SELECT 3");
    let port = redis.intercept("TYPE", move || {
        run(&mut source, "RPUSH jobs late");
        None
    });
    assert_says(import(&cluster, port, ""), 1, &["database 3 got its first keys"]);
    assert_says(import(&cluster, port, ""), 0, &["Copied 1 key"]);
}

#[test]
fn each_database_is_asked_and_what_cannot_be_asked_is_named() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start(|_| "--databases 40".into()));
    let mut source = redis.client();
    for database in [0, 5, 33] {
        run(&mut source, &format!("SELECT {database}"));
        run(&mut source, "RPUSH jobs job");
    }
    let mut import_without = |commands: &str| {
        run(&mut source, &format!("ACL SETUSER reader on >secret ~* +@all {commands}"));
        import(&cluster, redis.port, "--from-user reader --from-password secret")
    };
    let said = ["Copied 2 keys", "Left out: database 33, with 1 keys", "Left out: 1."];
    assert_says(import_without("-info -config -dbsize -cluster"), 3, &said);
    assert_says(import_without("-select"), 3, &["database 5, with 1", "database 33, with 1"]);
    let said = ["any keys in databases 1, 2,", "any function libraries"];
    assert_says(import_without("-select -info -function"), 3, &said);
}

#[test]
fn a_node_of_a_redis_cluster_never_passes_for_a_lone_redis() {
    let (cluster, redis) = (TestCluster::start(1), RedisCluster::start());
    run(&mut redis.nodes[0].client(), "SET a elsewhere");
    let seed = &redis.nodes[1];
    let import = || import(&cluster, seed.port, &format!("--from-password {}", redis::PASSWORD));
    run(&mut seed.client(), "ACL SETUSER default -info");
    assert_says(import(), 0, &["Copied 1 keys"]);
    run(&mut seed.client(), "ACL SETUSER default -cluster");
    assert_says(import(), 1, &["does not name its other masters"]);
}

/// Redis answers `INFO` meanwhile, and lists only the databases of which it has loaded a whole key.
#[test]
fn an_import_refuses_a_redis_that_is_loading_or_has_lost_its_master() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start(|_| String::new()));
    let port = redis.intercept("default", || Some("$11\r\nloading:1\r\n\r\n"));
    assert_says(import(&cluster, port, ""), 1, &["is loading"]);
    run(&mut redis.client(), "REPLICAOF 127.0.0.1 1");
    assert_says(import(&cluster, redis.port, ""), 1, &["out of touch with its master"]);
    run(&mut redis.client(), "REPLICAOF NO ONE");
    assert_says(import(&cluster, redis.port, ""), 0, &[]);
}

/// A node says so only for a moment after its start. Redis stands in for it, since both are asked alike.
#[test]
fn an_import_waits_for_a_server_that_has_not_learnt_the_time() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start(|_| String::new()));
    run(&mut redis.client(), "RPUSH jobs job");
    let refusal = "-ERR this node has not yet learnt the time from a replica\r\n";
    let port = redis.intercept("TIME", move || Some(refusal));
    assert_says(import(&cluster, port, ""), 0, &["Copied 1 key"]);
}

#[test]
fn the_expiries_of_fields_are_copied_and_back_and_end_in_every_region() {
    let Ok(program) = std::env::var("WAYBILL_REDIS_8") else {
        return eprintln!("SKIPPED: WAYBILL_REDIS_8 names no Redis 8.8.");
    };
    let (cluster, redis) =
        (TestCluster::start(1), Redis::start_program(&program, |_| String::new()));
    let mut source = redis.client();
    for (key, count) in [("one-page", 3), ("many-pages", 9000)] {
        let fields = String::from_iter((0..count).map(|it| format!(" f{it} x")));
        run(&mut source, &format!("HSETEX {key} PXAT 9000000000001 FIELDS {count}{fields}"));
        run(&mut source, &format!("HPERSIST {key} FIELDS 1 f1"));
    }
    assert_says(import(&cluster, redis.port, ""), 0, &["Copied 2 keys"]);
    run(&mut source, "HPERSIST one-page FIELDS 1 f2");
    assert_says(import(&cluster, redis.port, ""), 1, &["Different: 1"]);
    let keys = ["one-page", "many-pages"];
    for key in keys {
        call(&mut cluster.client("eu"), &format!("HPEXPIRE {key} 50 FIELDS 1 f0"));
        let exists = format!("HEXISTS {key} f0");
        eventually("the field to end", || {
            (call(&mut cluster.client("ap"), &exists) == Reply::Integer(0)).then_some(())
        });
    }
    let copy = exported_to(&program, &cluster);
    for key in keys {
        let dates = run(&mut copy.client(), &format!("HPEXPIRETIME {key} FIELDS 3 f0 f1 f2"));
        assert_eq!(dates, Reply::Array([-2, -1, 9000000000001].map(Reply::Integer).into()));
    }
}

#[test]
fn a_stream_whose_entries_have_many_fields_is_copied() {
    let (cluster, redis) = (TestCluster::start(1), Redis::start(|_| String::new()));
    let mut source = redis.client();
    for (key, entries, fields) in [("one-page", 4000, 20), ("many-pages", 12_000, 40)] {
        let add = format!("XADD {key} *{}", " f 1".repeat(fields));
        (0..entries).for_each(|_| drop(run(&mut source, &add)));
    }
    assert_says(import(&cluster, redis.port, ""), 0, &["Copied 2 keys"]);
    assert_eq!(call(&mut cluster.client("ap"), "XLEN many-pages"), Reply::Integer(12_000));
}

#[test]
fn a_redis_cluster_is_copied_from_any_of_its_nodes_unless_its_slots_are_moving() {
    let (cluster, redis) = (TestCluster::start(2), RedisCluster::start());
    let original = Redis::start(|_| String::new());
    fill(&mut original.client(), true);
    // `redis-cli` cannot copy a key whose name has a zero byte.
    assert_eq!(original.client().call(&[b"DEL", NASTY_KEY]).unwrap(), Reply::Integer(1));
    redis.load_from(&original);
    let import = |rest| {
        import(
            &cluster,
            redis.nodes[1].port,
            &format!("--from-password {} {rest}", redis::PASSWORD),
        )
    };

    let taker = crate::common::text(&run(&mut redis.nodes[1].client(), "CLUSTER MYID"));
    run(&mut redis.nodes[0].client(), &format!("CLUSTER SETSLOT 1 MIGRATING {taker}"));
    assert_says(import(""), 1, &["is moving slots"]);
    run(&mut redis.nodes[0].client(), "CLUSTER SETSLOT 1 STABLE");

    let mut client = cluster.client("ap");
    (0..9).for_each(|number| drop(call(&mut client, &format!("SET stale:{number} 1"))));
    assert_says(import("--mirror"), 0, &["deleted 9"]);
    assert_same(&contents(&mut client, 1), &redis.contents());

    for node in &redis.nodes {
        run(&mut node.client(), "FLUSHALL");
    }
    redis.load_from(&exported(&cluster));
    // `redis-cli` copies the time that a key has left, which shifts its expiry a little.
    let [back, original] =
        [redis.contents(), contents(&mut original.client(), 1)].map(|mut all| {
            all.values_mut().for_each(|(_, expiry)| *expiry = expiry.signum());
            all
        });
    assert_same(&back, &original);
}
