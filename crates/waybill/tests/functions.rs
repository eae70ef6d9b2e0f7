//! Libraries of functions on real clusters.

use bytes::Bytes;
use lab::local::key_in_shard;
use resp::{Protocol, Reply};

use crate::common::{TestCluster, call, text};
use crate::redis::{Redis, Server};
use crate::scripts::{connect, patient_client, say};

const JOBS: &str = "#!lua name=jobs
local function tagged(item) return 'job:' .. item end
redis.register_function{
  function_name = 'Add', description = 'Queues a job', flags = {'allow-oom'},
  callback = function(keys, args) return redis.call('rpush', keys[1], tagged(args[1])) end,
}";

fn peeker(name: &str, answer: &str) -> String {
    format!(
        "#!lua name={name}\nredis.register_function{{function_name = 'peek', flags = {{'no-writes'}}, \
         callback = function(keys) return {answer} end}}"
    )
}

#[test]
fn functions_agree_with_redis() {
    let (cluster, redis) = (TestCluster::start(2), Redis::start());
    let (mut theirs, mut ours) =
        (redis.connect(Protocol::Resp3), connect(&cluster, Protocol::Resp3));
    let (peek, rival) = (peeker("a", "redis.call('lindex', keys[1], 0)"), peeker("b", "1"));
    let liar = peeker("a", "redis.call('lpop', keys[1])");
    let lines = format!(
        "fcall|add|1|q|1;function|load|{JOBS};function|load|{JOBS};function|load|replace|{JOBS};\
         fcall|add|1|q|1;fcall|Add|1|q;fcall_ro|add|1|q|2;function|list|withcode;function|load|{peek};\
         fcall_ro|peek|1|q;function|load|{rival};function|stats;function|load|replace|{liar};fcall|peek|1|q;\
         multi;fcall|add|1|q|3;fcall|none|1|q;exec;lrange|q|0|-1;function|list|libraryname|A*;\
         function|load|return 1;function|load|#!lua\n;function|load|#!js name=c\n;function|load|#!lua name=c\n;\
         function|load|#!lua name=c\n(;function|load|#!lua name=c\nredis.register_function('a b', function() end);\
         function|delete|a;function|delete|a;fcall|peek|0;function|flush|x;function|kill"
    );
    for line in lines.split(';') {
        let args = Vec::from_iter(line.split('|'));
        assert_eq!(ours.say(&args), theirs.say(&args), "{line}");
    }

    let [their_dump, our_dump] =
        [theirs.say(&["function", "dump"]), ours.say(&["function", "dump"])];
    let restore = |dump| match dump {
        Reply::Bulk(dump) => [Bytes::from("function"), "restore".into(), dump],
        other => panic!("{other:?}"),
    };
    let servers: [(&mut dyn Server, _); 2] = [(&mut ours, their_dump), (&mut theirs, our_dump)];
    for (server, dump) in servers {
        assert!(server.call(&restore(dump.clone())).is_error());
        assert_eq!(server.say(&["function", "flush"]), Reply::OK);
        assert_eq!(server.call(&restore(dump)), Reply::OK);
        assert_eq!(server.say(&["fcall", "add", "1", "q", "4"]), Reply::Integer(3));
    }
}

#[test]
fn rival_loads_leave_every_shard_with_one_library_which_outlasts_a_resize_and_a_restart() {
    const PARTS: usize = 6;
    let cluster = TestCluster::start(2);
    std::thread::scope(|scope| {
        for region in ["us-east", "eu", "ap"] {
            let mut client = patient_client(&cluster, region);
            scope.spawn(move || {
                for turn in 0..5 {
                    let library = peeker("a", &format!("'{region} {turn}'"));
                    match say(&mut client, &["function", "load", "replace", &library]) {
                        Reply::Error(text) => assert!(text.starts_with("UNKNOWN"), "{text}"),
                        reply => assert_eq!(reply, Reply::bulk("a")),
                    }
                }
            });
        }
    });
    let answers = || {
        let mut client = patient_client(&cluster, "us-west");
        let keys = (0..PARTS).map(|shard| key_in_shard("k", shard, PARTS));
        Vec::from_iter(keys.map(|key| text(&say(&mut client, &["fcall_ro", "peek", "1", &key]))))
    };
    let before = answers();
    assert!(before[0].ends_with(" 4") && before.iter().all(|it| *it == before[0]), "{before:?}");
    assert_eq!(call(&mut patient_client(&cluster, "eu"), "script flush"), Reply::OK);
    crate::resizing::run(&cluster, "local resize --shards 3").unwrap();
    cluster.kill("all").unwrap();
    cluster.start("all").unwrap();
    assert_eq!(answers(), before);
    cluster.assert_replicas_agree();
}
