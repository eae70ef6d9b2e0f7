//! go-redis sends a whole pipeline again, with its applied writes, if the first reply is `TRYAGAIN` and a space. Some
//! cluster clients do so for any reply, and send a transaction again without its `WATCH`.

use waybill_gateway::Entrance;

use super::rig::{FAR, NEAR, Rig};

/// The replies while the first shard is out, on a connection that has given this name, if any.
fn refusal(entrance: Entrance, library: Option<&str>, command: &str) -> String {
    let mut rig = Rig::in_cluster();
    [NEAR[0], FAR].into_iter().for_each(|it| rig.gateway.handle_link_down(rig.now, it));
    let client = rig.client_at(entrance);
    if let Some(library) = library {
        rig.send(client, &format!("client setinfo lib-name {library}\r\n"));
        assert_eq!(rig.wait(client, 1), ["+OK"]);
    }
    rig.send(client, &format!("{command}\r\n"));
    rig.listen(client, 2000)
}

/// An old ioredis looks the same, and on the cluster address it must still find the code by splitting at spaces.
#[test]
fn go_redis_is_kept_from_repeating_a_pipeline_though_it_hides_its_name() {
    for command in ["incr bar", "get bar"] {
        assert!(refusal(Entrance::Plain, None, command).starts_with("-TRYAGAIN\tno"));
        assert_eq!(refusal(Entrance::Cluster, None, command), "-TRYAGAIN\r\n");
    }
}

#[test]
fn a_client_that_cannot_be_go_redis_gets_a_space_behind_the_code() {
    for entrance in [Entrance::Plain, Entrance::Cluster] {
        for (library, command) in [(None, "INCR bar"), (Some("ioredis"), "incr bar")] {
            assert!(refusal(entrance, library, command).starts_with("-TRYAGAIN not applied"));
        }
    }
}

#[test]
fn go_redis_is_kept_from_repeating_a_pipeline_however_much_of_it_has_come() {
    for entrance in [Entrance::Plain, Entrance::Cluster] {
        for first in ["INCR bar", "GET bar"] {
            for rest in ["", "\r\nINCR bar", "\r\nGET bar"] {
                let reply = |name| refusal(entrance, Some(name), &format!("{first}{rest}"));
                assert!(reply("go-redis(,go1.23)").starts_with("-TRYAGAIN\t"));
                assert!(reply("redis-py").starts_with("-TRYAGAIN "));
            }
        }
    }
}

#[test]
fn a_cluster_client_may_retry_only_a_lone_command_that_takes_no_job() {
    let long = format!("SET bar {}", "x".repeat(2000));
    for (request, may_retry) in [
        ("GET bar", true),
        ("RPUSH bar job", true),
        ("LPOP bar", false),
        ("BLPOP bar 1", false),
        ("WB.ONCE id LPOP bar", false),
        ("EVAL return(1) 1 bar", false),
        ("MULTI\r\nLPOP bar\r\nEXEC", false),
        ("PING\r\nGET bar", false),
        ("GET bar\r\nPING", false),
        ("GET bar\r\nRPUSH ba", false),
        ("CLIENT SETNAME worker\r\nGET bar", false),
        // It may be the first piece of a pipeline.
        (&long, false),
    ] {
        for library in [None, Some("redis-rs"), Some("GlidePy")] {
            let replies = refusal(Entrance::Cluster, library, request);
            assert!(replies.contains("-TRYAGAIN"), "{request:.40}: {replies}");
            assert_eq!(replies.contains("-TRYAGAIN "), may_retry, "{request:.40}: {replies}");
        }
    }
}

#[test]
fn a_cluster_client_may_not_retry_what_may_be_the_last_piece_of_a_pipeline() {
    let mut rig = Rig::in_cluster();
    [NEAR[0], FAR].into_iter().for_each(|it| rig.gateway.handle_link_down(rig.now, it));
    let client = rig.client_at(Entrance::Cluster);
    rig.send(client, &format!("RPUSH foo {}\r\n", "x".repeat(2000)));
    rig.wait(client, 1);
    rig.count(NEAR[1], 1);
    assert_eq!(rig.wait(client, 1), [":1"]);
    for start in ["-TRYAGAIN\t", "-TRYAGAIN "] {
        rig.send(client, "GET bar\r\n");
        assert!(rig.listen(client, 2000).starts_with(start));
    }
}

/// Such a refusal drops the transaction's op at once.
#[test]
fn a_watched_transaction_that_an_overloaded_node_refuses_is_not_retried() {
    let mut rig = Rig::with_queue_of(4000);
    let [client, other] = [rig.client(), rig.client()];
    rig.send(client, "WATCH bar\r\n");
    rig.advance();
    let read = std::iter::from_fn(|| rig.gateway.poll_request()).find_map(|(_, it)| match it {
        wire::Request::Read(read) => Some(read.id),
        _ => None,
    });
    let (id, reply) = (read.expect("a watch is a read"), "*3\r\n:1\r\n:1\r\n:1\r\n".into());
    let answer =
        wire::Answer { id, stamp: wire::Time::ZERO, valid_until: wire::Time::MAX, reply, work: 0 };
    rig.respond(NEAR[0], wire::Response::Answer(answer));
    assert_eq!(rig.wait(client, 1), ["+OK"]);
    let large = "x".repeat(100_000);
    let set = format!("*3\r\n$3\r\nSET\r\n$3\r\nbar\r\n$100000\r\n{large}\r\n");
    rig.send(other, &set);
    rig.wait(other, 1);
    rig.send(client, &format!("MULTI\r\n{set}EXEC\r\n"));
    let replies = rig.listen(client, 400);
    assert!(
        replies
            .contains(&format!("-{} not applied: this node is overloaded", wire::WATCHED_REFUSAL)),
        "{replies}"
    );
}
