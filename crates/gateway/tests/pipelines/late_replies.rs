//! A job must reach its client before that gives up, or else be put in doubt.

use std::time::Duration;

use waybill_gateway::ClientId;
use wire::{OpId, Outcome, Outcomes, Response, Time};

use super::rig::{NEAR, Rig};

const JOB: &str = "$3\r\njob\r\n";

/// Gives the first op its outcome with this number.
fn answer(rig: &mut Rig, number: u64, outcome: Outcome, reply: &'static str) {
    let outcomes = Outcomes {
        number,
        first: OpId { seq: 1, index: 0 },
        time: Time::from_nanos(1),
        codes: vec![outcome.code(reply.len())],
        replies: reply.into(),
        ..Outcomes::default()
    };
    rig.respond(NEAR[0], Response::Outcomes(outcomes));
}

fn has_cancelled(rig: &Rig) -> bool {
    rig.submits.iter().any(|(_, it)| it.batch.cancels.iter().any(|it| it.timed_out))
}

/// Commits take 150 ms, and the timeout is 1 s. Returns at 950 ms, when the shard has answered nil.
fn time_out(pop: &str) -> (Rig, ClientId) {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, &format!("{pop}\r\n"));
    rig.wait(client, 150);
    answer(&mut rig, 1, Outcome::Parked, "");
    rig.wait(client, 550);
    assert!(!has_cancelled(&rig), "{pop}");
    rig.wait(client, 100);
    assert!(has_cancelled(&rig), "{pop}");
    answer(&mut rig, 2, Outcome::Replied, "*-1\r\n");
    assert_eq!(rig.listen(client, 150), "", "{pop}");
    (rig, client)
}

#[test]
fn a_blocking_pop_leaves_its_line_a_commit_before_its_timeout_and_answers_nil_at_it() {
    let pops = [
        "BLPOP bar 1",
        "BRPOP bar 1",
        "BLMOVE bar {bar}2 LEFT LEFT 1",
        "BRPOPLPUSH bar {bar}2 1",
        "BLMPOP 1 1 bar LEFT",
        "BZPOPMIN bar 1",
        "BZPOPMAX bar 1",
        "BZMPOP 1 1 bar MIN",
        "WB.ONCE {bar}id BLPOP bar 1",
    ];
    for pop in pops {
        let (mut rig, client) = time_out(pop);
        assert_eq!(rig.listen(client, 50), "", "{pop}");
        assert_eq!(rig.wait(client, 2), ["*-1"], "{pop}");
    }
}

/// Nothing is known of the shard's commits until the pop's own.
#[test]
fn where_commits_are_quick_a_blocking_pop_waits_nearly_to_its_timeout() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, "BLPOP bar 1\r\n");
    rig.wait(client, 2);
    answer(&mut rig, 1, Outcome::Parked, "");
    rig.wait(client, 988);
    assert!(!has_cancelled(&rig));
    rig.wait(client, 8);
    assert!(has_cancelled(&rig));
}

#[test]
fn a_pop_that_keeps_its_nil_is_still_blocked() {
    for (how, reply) in [("ERROR", "-UNBLOCKED"), ("TIMEOUT", "*-1")] {
        let (mut rig, client) = time_out("BLPOP bar 1");
        let other = rig.client();
        rig.send(other, &format!("CLIENT UNBLOCK {client} {how}\r\n"));
        assert_eq!(rig.wait(client, 5), [reply]);
    }
    let (mut rig, client) = time_out("BLPOP bar 1");
    rig.gateway.leave(rig.now);
    assert_eq!(rig.listen(client, 100), "");
}

/// `TRYAGAIN` would be false, since the shard has logged the timeout.
#[test]
fn a_stopping_node_does_not_refuse_a_pop_that_has_its_nil() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, "INCR bar\r\nBLPOP bar 0.2\r\n");
    rig.wait(client, 100);
    assert!(has_cancelled(&rig));
    let codes = vec![Outcome::Replied.code(4), Outcome::Replied.code(5)];
    let (first, replies) = (OpId { seq: 1, index: 0 }, ":1\r\n*-1\r\n".into());
    let outcomes = Outcomes { number: 1, first, codes, replies, ..Outcomes::default() };
    rig.respond(NEAR[0], Response::Outcomes(outcomes));
    rig.gateway.leave(rig.now);
    assert_eq!(rig.wait(client, 100), [":1"]);
    assert_eq!(rig.wait(client, 2), ["*-1"]);
}

/// Whether a job is put in doubt that reaches a client of this library after so many milliseconds.
fn is_doubted(mut rig: Rig, library: &str, pop: &str, millis: u64) -> bool {
    let client = rig.client();
    rig.send(client, &format!("CLIENT SETINFO LIB-NAME {library}\r\n{pop}\r\n"));
    rig.wait(client, millis);
    answer(&mut rig, 1, Outcome::Took, JOB);
    assert_eq!(rig.listen(client, 1), JOB);
    rig.gateway.handle_delivered(client, ("+OK\r\n".len() + JOB.len()) as u64);
    rig.wait(client, 600);
    let mut settlements = rig.submits.iter().filter_map(|(_, it)| it.batch.settlement.as_ref());
    settlements.any(|it| !it.doubts.is_empty())
}

#[test]
fn a_reply_is_late_once_its_library_would_have_given_up() {
    for (library, pop, in_time, late) in [
        ("GlidePy", "LPOP bar", 190, 250),
        ("GlideJava(tag)", "BLPOP bar 0.5", 900, 1000),
        ("redis-rs", "LPOP bar", 400, 500),
        ("ioredis", "BLPOP bar 1", 1010, 1100),
    ] {
        assert!(!is_doubted(Rig::new(), library, pop, in_time), "{library} {pop}");
        assert!(is_doubted(Rig::new(), library, pop, late), "{library} {pop}");
        assert!(!is_doubted(Rig::new(), "redis-py", pop, late), "{pop}");
    }
}

#[test]
fn the_wait_at_a_port_that_was_kept_through_a_restart_counts() {
    for (waited, connected, is_late) in [(1000, 0, false), (1950, 0, true), (5000, 1, false)] {
        let mut rig = Rig::after_waiting(Duration::from_millis(waited));
        rig.now += Duration::from_millis(connected);
        assert_eq!(is_doubted(rig, "redis-py", "LPOP bar", 100), is_late, "after {waited} ms");
    }
}

#[test]
fn a_pop_that_glide_may_have_kept_through_a_restart_is_late() {
    for (start, library, connected, is_late) in [
        (2, "GlidePy", 5, true),
        (1, "GlidePy", 5, false),
        (2, "redis-py", 5, false),
        (2, "GlidePy", 31, false),
    ] {
        let mut rig = Rig::on_machine(0, 0, start);
        let first = rig.client();
        rig.wait(first, 1000 * connected);
        assert_eq!(
            is_doubted(rig, library, "LPOP bar", 10),
            is_late,
            "{start} {library} {connected}"
        );
    }
}

#[test]
fn so_is_one_that_it_may_have_kept_since_its_connection_broke() {
    for (library, is_broken, others_back_for, is_late) in [
        ("GlidePy", true, 0, true),
        ("GlidePy", false, 0, false),
        ("redis-py", true, 0, false),
        ("GlidePy", true, 31, false),
    ] {
        let mut rig = Rig::new();
        let [lost, bystander] = [rig.client(), rig.client()];
        rig.send(lost, &format!("CLIENT SETINFO LIB-NAME {library}\r\n"));
        assert_eq!(rig.listen(lost, 1), "+OK\r\n");
        if is_broken {
            rig.gateway.handle_broken(lost);
        }
        rig.gateway.handle_closed(rig.now, lost);
        rig.wait(bystander, 40_000);
        let first = rig.client();
        rig.wait(first, 1000 * others_back_for);
        let is_listed = is_doubted(rig, "GlidePy", "LPOP bar", 10);
        assert_eq!(is_listed, is_late, "{library} {is_broken} {others_back_for}");
    }
}

/// The node sees just what it sees of a program that has ended and started again.
#[test]
#[should_panic(expected = "only in the history")]
fn known_bug_a_pop_that_glide_has_kept_since_a_proxy_closed_its_connection_is_late() {
    let mut rig = Rig::new();
    let lost = rig.client();
    rig.send(lost, "CLIENT SETINFO LIB-NAME GlidePy\r\n");
    assert_eq!(rig.listen(lost, 1), "+OK\r\n");
    rig.gateway.handle_eof(rig.now, lost);
    rig.gateway.handle_closed(rig.now, lost);
    assert!(is_doubted(rig, "GlidePy", "LPOP bar", 10), "its job is only in the history");
}

/// While a replica restarts, a pop goes through another region. This worker waits for it, and reads it.
#[test]
#[should_panic(expected = "a delivered job is in doubt")]
fn known_bug_a_job_that_glide_gets_through_another_region_is_listed() {
    assert!(!is_doubted(Rig::new(), "redis-py", "LPOP bar", 240));
    assert!(!is_doubted(Rig::new(), "GlidePy", "LPOP bar", 240), "a delivered job is in doubt");
}

#[test]
fn the_cluster_file_can_say_how_long_clients_wait() {
    let rig = || {
        let mut clients =
            cluster::Clients { late_after: Duration::from_millis(300), ..Default::default() };
        clients.library_late_after.insert("glide".into(), Duration::from_secs(5).into());
        let mut rig = Rig::new();
        rig.gateway.set_clients(clients);
        rig
    };
    assert!(!is_doubted(rig(), "GlidePy", "LPOP bar", 400));
    assert!(is_doubted(rig(), "redis-py", "LPOP bar", 400));
}

/// A worker gets a job, sends another request, and resets its connection at once.
#[test]
fn a_reset_spares_the_jobs_that_its_client_has_gone_past() {
    let part_of_pipeline = "ECHO padding\r\n".repeat(600);
    for (library, ahead, next, is_in_doubt) in [
        ("jedis", "", "PING\r\n", false),
        ("redis-py", "", "PING\r\n", false),
        ("jedis", "", "", true),
        ("jedis", &part_of_pipeline[..], "PING\r\n", true),
        ("ioredis", "", "PING\r\n", true),
    ] {
        let mut rig = Rig::new();
        let client = rig.client();
        rig.send(client, &format!("CLIENT SETINFO LIB-NAME {library}\r\n{ahead}LPOP bar\r\n"));
        rig.wait(client, 5);
        answer(&mut rig, 1, Outcome::Took, JOB);
        assert_eq!(rig.listen(client, 5), JOB);
        if !next.is_empty() {
            rig.send(client, next);
        }
        rig.gateway.handle_broken(client);
        rig.gateway.handle_closed(rig.now, client);
        rig.wait(client, 1000);
        let mut settlements = rig.submits.iter().filter_map(|(_, it)| it.batch.settlement.as_ref());
        let is_listed = settlements.any(|it| !it.doubts.is_empty() || !it.recalled.is_empty());
        assert_eq!(is_listed, is_in_doubt, "{library} {} {next}", ahead.len());
    }
}

#[test]
fn a_gateway_names_the_old_pops_that_it_may_still_recall() {
    let mut rig = Rig::new();
    let [hung, busy] = [rig.client(), rig.client()];
    let minute = |number: u64| Time::ZERO + Duration::from_secs(60 * number);
    let receipt = wire::Receipt { key: "bar".into(), item: "job".into(), ..Default::default() };
    for (number, client) in (1..).zip([hung, busy, busy, busy]) {
        rig.send(client, "LPOP bar\r\n");
        rig.wait(client, 5);
        let outcomes = Outcomes {
            number,
            first: OpId {
                seq: rig.submits.iter().rfind(|it| !it.1.batch.ops.is_empty()).unwrap().1.batch.seq,
                index: 0,
            },
            time: minute(number),
            codes: vec![Outcome::Took.code(JOB.len())],
            replies: JOB.into(),
            receipts: prost::Message::encode_length_delimited_to_vec(&receipt).into(),
            ..Outcomes::default()
        };
        rig.respond(NEAR[0], Response::Outcomes(outcomes));
        assert_eq!(rig.listen(client, 5), JOB);
        rig.gateway.handle_delivered(client, (number - 1).max(1) * JOB.len() as u64);
        for _ in 0..40 {
            rig.wait(client, 100);
            rig.respond(NEAR[0], Response::Settled(rig.submits.last().unwrap().1.batch.serial));
        }
    }
    let mut settlements = rig.submits.iter().filter_map(|(_, it)| it.batch.settlement.as_ref());
    let word = settlements.find_map(|it| it.recallable.as_ref()).unwrap();
    assert!(word.times == [minute(1)] && word.through > minute(2), "{word:?}");
}
