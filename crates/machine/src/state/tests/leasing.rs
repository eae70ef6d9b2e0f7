//! Leases on the jobs of a list.

use super::consuming::item;
use super::*;

const MS: Duration = Duration::from_millis(1);

/// Each job's token, item and try.
fn jobs(reply: &Reply) -> Vec<(i64, String, i64)> {
    let job = |job: &Reply| match [0, 1, 2].map(|at| item(job, at)) {
        [Reply::Integer(token), Reply::Bulk(item), Reply::Integer(tries)] => {
            (*token, String::from_utf8_lossy(item).into(), *tries)
        }
        _ => panic!("{job:?}"),
    };
    match reply {
        Reply::Array(all) => all.iter().map(job).collect(),
        Reply::NilArray => Vec::new(),
        _ => panic!("{reply:?}"),
    }
}

/// As `item#try`.
fn named(reply: &Reply) -> String {
    Vec::from_iter(jobs(reply).iter().map(|(_, item, tries)| format!("{item}#{tries}"))).join(" ")
}

impl Rig {
    fn lease(&mut self, options: &str) -> String {
        named(&self.run(&format!("WB.TAKE q t {options}")))
    }

    fn token(&mut self, options: &str) -> i64 {
        jobs(&self.run(&format!("WB.TAKE q t {options}")))[0].0
    }
}

#[test]
fn a_job_comes_back_when_its_lease_ends_and_only_the_last_token_finishes_it() {
    let mut rig = Rig::new();
    rig.run("RPUSH q a b c");
    let first = rig.token("100");
    rig.wait(1, 98 * MS);
    assert_eq!(rig.lease("1000"), "b#1");
    rig.wait(1, 2 * MS);
    let again = jobs(&rig.run("WB.TAKE q t 100 COUNT 5"));
    assert_eq!(Vec::from_iter(again.iter().map(|it| (&it.1[..], it.2))), [("a", 2), ("c", 1)]);
    assert!(first < again[0].0 && again[0].0 < again[1].0);
    assert_error(rig.run(&format!("WB.DONE t {first}")), "STALE");
    assert_error(rig.run(&format!("WB.DEFER t {first} 5")), "STALE");
    // A lease that has ended is good until someone takes the job.
    rig.wait(1, 200 * MS);
    assert_eq!(rig.run(&format!("WB.DONE t {}", again[0].0)), Reply::OK);
    assert_error(rig.run(&format!("WB.DONE t {}", again[0].0)), "STALE");
    assert_eq!((rig.read("XLEN t"), rig.state.stats().unconfirmed), (Reply::Integer(2), 0));
}

#[test]
fn a_token_that_does_not_finish_its_job_undoes_the_booking() {
    let mut rig = Rig::new();
    rig.run("MSET text x other y");
    rig.run("RPUSH q a");
    let done = format!("WB.DONE t {}", rig.token("100"));
    let mut book = |done: &str| rig.run_op(multi(["INCR before", done, "INCR after"]));
    assert!(matches!(book(&done), Reply::Array(_)));
    assert_error(book(&done), "EXECABORT Transaction discarded because of: STALE");
    for mistake in ["WB.DONE t undefined", "WB.DONE text 1", "WB.DONE absent 1", "WB.DEFER t 1 -1"]
    {
        assert_error(book(mistake), "EXECABORT");
    }
    assert_eq!(rig.read("MGET before after"), Reply::Array(vec![Reply::bulk("1"); 2]));
}

/// Tokens have 16 digits from the year 2001 on.
fn with_long_tokens() -> Rig {
    Rig { time: Time::ZERO + 1_800_000_000 * SECOND, ..Rig::new() }
}

#[test]
fn no_token_that_lua_has_rounded_is_valid() {
    let mut rig = with_long_tokens();
    rig.run(&format!("RPUSH q{}", numbered("job", 250)));
    let mut tokens =
        Vec::from_iter(jobs(&rig.run("WB.TAKE q t 1000 COUNT 250")).iter().map(|it| it.0));
    for _ in 0..250 {
        let Reply::Integer(token) = rig.run("WB.LATER t 5 job WITHTOKEN") else { panic!() };
        tokens.push(token);
    }
    assert!(tokens.len() == 500 && tokens.is_sorted_by(|a, b| a < b));
    for token in &tokens {
        for form in ["tostring(it)", "it .. ''", "cjson.decode(cjson.encode(it))"] {
            let source = format!("local it = {token} return redis.call('WB.DONE', 't', {form})");
            let reply = rig.run_op(super::scripts::eval(&source));
            assert!(
                matches!(&reply, Reply::Error(it) if it.contains("Lua")),
                "{source}: {reply:?}"
            );
        }
    }
    for token in tokens {
        let source = format!("return redis.call('WB.DONE', 't', {token})");
        assert_eq!(rig.run_op(super::scripts::eval(&source)), Reply::OK);
    }
}

#[test]
fn no_token_is_too_high_for_a_number_of_lua_or_javascript() {
    let mut rig = Rig::new();
    rig.run(&format!("XADD t {}-0 f v", (1u64 << 53) - 2));
    assert_eq!(rig.run("WB.LATER t 5 job WITHTOKEN"), Reply::Integer((1 << 53) - 1));
    assert_error(rig.run("WB.LATER t 5 job"), "ERR the stream's last ID");
}

#[test]
fn a_round_token_of_an_earlier_level_stays_valid() {
    let mut rig = with_long_tokens();
    let token = 1_700_000_000_000_100u64;
    rig.run(&format!("XADD t {token}-0 item job"));
    rig.run("XGROUP CREATE t wb.leases 0");
    rig.run("XREADGROUP GROUP wb.leases taken STREAMS t >");
    assert_eq!(rig.run(&format!("WB.DONE t {token}")), Reply::OK);
    assert_error(rig.run(&format!("WB.DONE t {token}")), "STALE ");
}

/// The rightful holder of the first job sends the same bytes.
#[test]
#[should_panic(expected = "it has finished another job")]
fn known_bug_a_rounded_token_meets_a_round_one_of_an_earlier_level() {
    let (mut rig, round) = (with_long_tokens(), 1_700_000_000_000_100u64);
    for token in [round, round + 1] {
        rig.run(&format!("XADD t {token}-0 item job"));
    }
    rig.run("XGROUP CREATE t wb.leases 0");
    rig.run("XREADGROUP GROUP wb.leases taken STREAMS t >");
    let rounded = format!("cjson.decode(cjson.encode({}))", round + 1);
    let source = format!("return redis.call('WB.DONE', 't', {rounded})");
    assert_ne!(rig.run_op(super::scripts::eval(&source)), Reply::OK, "it has finished another job");
}

#[test]
fn the_leases_of_a_reply_are_handed_back_by_their_own_tokens() {
    let mut rig = with_long_tokens();
    rig.run(&format!("RPUSH q{}", numbered("job", 250)));
    let take = words("WB.TAKE q t 60000 COUNT 250");
    let reply = rig.run_op(Op::Command(take.clone()));
    let (key, first_token, count) = keyspace::leases_in(&take, &reply).unwrap();
    let leases = wire::Leases { position: 0, key: key.clone(), first_token, count };
    for errand in leases.hand_back(cluster::ShardId(0)) {
        assert_eq!(rig.run_op(Op::decode(errand.op).unwrap().0), Reply::OK);
    }
    assert_eq!(jobs(&rig.run_op(Op::Command(take))).len(), 250);
}

#[test]
fn a_job_can_be_extended_handed_back_or_delayed() {
    let mut rig = Rig::new();
    rig.run("RPUSH q a");
    rig.run("WB.LATER t 500 b");
    let token = rig.token("100");
    rig.run(&format!("WB.DEFER t {token} 1000"));
    rig.wait(1, 499 * MS);
    assert_eq!(rig.lease("9000"), "");
    rig.wait(1, MS);
    assert_eq!(rig.lease("9000 COUNT 2"), "b#1");
    assert_eq!(rig.run(&format!("WB.DEFER t {token} 0")), Reply::OK);
    assert_eq!(rig.lease("9000"), "a#2");
}

#[test]
fn a_job_that_has_had_its_tries_goes_to_the_dead_list_and_wakes_whoever_watches_that() {
    let mut rig = Rig::new();
    rig.run("RPUSH q poison");
    rig.park(2, command("BLMOVE dead seen LEFT RIGHT 0"));
    for expected in ["poison#1", "poison#2"] {
        assert_eq!(rig.lease("10 TRIES 2 dead"), expected);
        rig.wait(1, 10 * MS);
    }
    rig.run("RPUSH q good");
    assert_eq!(rig.lease("10 TRIES 2 dead"), "good#1");
    assert_eq!(rig.read("LRANGE seen 0 -1"), Reply::Array(vec![Reply::bulk("poison")]));
    assert_eq!(rig.read("XLEN t"), Reply::Integer(1));
}

#[test]
fn workers_are_woken_in_turn_by_a_push_a_lease_that_ends_and_a_delayed_job() {
    let mut rig = Rig::new();
    (2..6).for_each(|session| rig.park(session, command("WB.TAKE q t 100 BLOCK 0 TRIES 2 dead")));
    let got = |rig: &Rig| [2, 3, 4, 5].map(|it| rig.woken(it).map_or("".into(), |it| named(&it)));
    for key in ["t", "dead"] {
        let footprint = rig.state.footprint(Database::ZERO, &command(&format!("EXISTS {key}")));
        let Footprint::Keys { keys, .. } = footprint else { panic!() };
        assert!(keys.contains(&wire::fingerprint(b"q")));
    }
    assert_eq!(rig.read("EXISTS t"), Reply::Integer(0));
    rig.run("RPUSH q a");
    rig.run("WB.LATER t 250 b");
    rig.restart();
    assert_eq!(got(&rig), ["a#1", "", "", ""]);
    assert!(rig.state.next_chore() <= rig.time + 100 * MS);
    rig.wait(1, 100 * MS);
    assert_eq!(got(&rig), ["a#1", "a#2", "", ""]);
    // The next worker buries the job, and keeps its place.
    rig.wait(1, 100 * MS);
    assert_eq!((got(&rig)[2].is_empty(), rig.read("LLEN dead")), (true, Reply::Integer(1)));
    rig.wait(1, 50 * MS);
    assert_eq!(got(&rig), ["a#1", "a#2", "b#1", ""]);
}

#[test]
fn a_take_that_is_refused_moves_nothing() {
    let mut rig = Rig::new();
    rig.run("RPUSH q a");
    rig.run("SET text x");
    rig.run("XADD high 18446744073709551615-0 f v");
    for (line, error) in [
        ("WB.TAKE q text 10", "WRONGTYPE"),
        ("WB.TAKE q t 10 TRIES 1 text", "WRONGTYPE"),
        ("WB.TAKE text t 10", "WRONGTYPE"),
        ("WB.TAKE q high 10", "ERR the stream's last ID"),
        ("WB.TAKE q q 10", "ERR the waiting"),
        ("WB.TAKE q t 10 TRIES 1 q", "ERR the waiting"),
        ("WB.TAKE q t 0", "ERR a lease"),
        ("WB.TAKE q t 10 COUNT 0", "ERR count"),
        ("WB.TAKE q t 10 TRIES 3", "ERR syntax"),
    ] {
        assert_error(rig.run(line), error);
    }
    assert_eq!((rig.read("LLEN q"), rig.read("EXISTS t")), (Reply::Integer(1), Reply::Integer(0)));
}

#[test]
fn a_job_whose_entry_is_deleted_is_cancelled_and_no_token_recurs() {
    let mut rig = Rig::new();
    rig.run("RPUSH q a b");
    let token = rig.token("10");
    assert_eq!(rig.run(&format!("XDEL t {token}")), Reply::Integer(1));
    assert_error(rig.run(&format!("WB.DONE t {token}")), "STALE");
    rig.wait(1, 10 * MS);
    assert_eq!(rig.lease("10 COUNT 2"), "b#1");
    assert_eq!(*item(&rig.read("XPENDING t wb.leases"), 0), Reply::Integer(1));
    rig.run("DEL t");
    rig.run("RPUSH q c");
    assert!(rig.token("10") > token + 1);
}

#[test]
fn a_backlog_of_any_size_is_taken_and_taken_again_in_pages() {
    let mut rig = Rig::new();
    rig.fill_list("q", 100_000);
    rig.run("RPUSH q x:16777216 x:16777216");
    for tries in [1, 2] {
        let pages = std::iter::repeat_with(|| jobs(&rig.run("WB.TAKE q t 1000 COUNT 1000000")));
        let all = Vec::from_iter(pages.take_while(|it| !it.is_empty()).flatten());
        assert!(all.len() == 100_002 && all.iter().all(|it| it.2 == tries));
        rig.wait(1, SECOND + MS);
    }
}

#[test]
fn workers_drain_a_full_shard() {
    let mut rig = Rig::new();
    rig.run(&format!("RPUSH q{}", " x:1000".repeat(2000)));
    rig.memory_limit = Some(10_000);
    assert_eq!(rig.send(2, &[command("WB.LATER t 0 job")])[0].0, Outcome::Void);
    for _ in 0..2000 {
        let token = rig.token("1000");
        assert_eq!(rig.run(&format!("WB.DONE t {token}")), Reply::OK);
    }
    assert!(rig.state.used_bytes() < 10_000);
}

#[test]
fn a_full_shard_books_its_jobs() {
    let mut rig = Rig::new();
    (0..4).for_each(|_| _ = rig.run("RPUSH q x:1000000"));
    rig.memory_limit = Some(MIB as u64);
    let done = format!("WB.DONE t {}", rig.token("1000"));
    let booked = rig.run_op(multi([&done, "HSET job state booked"]));
    assert_eq!(booked, Reply::Array(vec![Reply::OK, Reply::Integer(1)]));
}

#[test]
fn a_full_shard_leases_fewer_jobs_than_asked_for_and_can_be_drained_that_way() {
    for job in [" x", " x:1000", " x:20000"] {
        let mut rig = Rig::new();
        rig.run(&format!("RPUSH q{}", job.repeat(200)));
        rig.run("SET ballast x:2000000");
        rig.memory_limit = Some(MIB as u64);
        // Each job is leased twice, and then buried.
        for expected in [200, 200, 0] {
            let mut leased = 0;
            while let Reply::Array(jobs) = rig.run("WB.TAKE q t 5000 COUNT 100 TRIES 2 dead") {
                leased += jobs.len();
            }
            assert_eq!(leased, expected, "{job}");
            rig.wait(1, 6 * SECOND);
        }
        assert_ne!(rig.read("LLEN dead"), Reply::Integer(0), "{job}");
    }
}

#[test]
fn a_full_shard_gives_a_consumer_every_entry_of_its_streams() {
    for streams in [1, 40] {
        let mut rig = Rig::new();
        let keys = numbered("s", streams);
        for key in keys.split_whitespace() {
            rig.run(&format!("XGROUP CREATE {key} g $ MKSTREAM"));
            rig.run_op(multi([&*format!("XADD {key} * job 1"); 60]));
        }
        rig.run("SET ballast x:2000000");
        rig.memory_limit = Some(MIB as u64);
        let read = format!("XREADGROUP GROUP g c COUNT 50 STREAMS{keys}{}", " >".repeat(streams));
        while let Reply::Array(_) = rig.run(&read) {}
        for key in keys.split_whitespace() {
            let Reply::Array(pending) = rig.read(&format!("XPENDING {key} g")) else { panic!() };
            assert_eq!(pending[0], Reply::Integer(60), "{key} of {streams}");
        }
    }
}

#[test]
fn a_take_finds_a_job_behind_more_dead_ones_than_it_can_bury() {
    for add in ["RPUSH q fresh", "WB.LATER t 2000 fresh"] {
        let mut rig = Rig::new();
        rig.run(&format!("RPUSH q{}", numbered("old", 1000)));
        while !rig.lease("1000 COUNT 1000").is_empty() {}
        rig.run(add);
        rig.wait(1, 3 * SECOND);
        assert_eq!(rig.lease("1000 TRIES 1 dead"), "fresh#1");
    }
}

#[test]
fn a_consumer_finds_a_new_entry_behind_many_deleted_ones() {
    let mut rig = Rig::new();
    rig.run("XGROUP CREATE s g $ MKSTREAM");
    for _ in 0..100 {
        rig.run_op(multi(["XADD s * job old"; 100]));
        rig.run("XREADGROUP GROUP g c STREAMS s >");
    }
    rig.run("XTRIM s MAXLEN 0");
    rig.run("XADD s * job fresh");
    assert_ne!(rig.run("XREADGROUP GROUP g c CLAIM 0 STREAMS s >"), Reply::NilArray);
}

#[test]
fn a_job_is_cancelled_by_the_id_that_xrange_shows() {
    let mut rig = Rig::new();
    rig.run("WB.LATER t 1000 job");
    let Reply::Bulk(id) = item(item(&rig.read("XRANGE t - +"), 0), 0).clone() else { panic!() };
    assert_eq!(rig.run(&format!("WB.DONE t {}", id.escape_ascii())), Reply::OK);
}

/// As `item#try list taken`, for the jobs of a take of several pairs.
fn with_pairs(reply: &Reply) -> String {
    let Reply::Array(all) = reply else { return named(reply) };
    let pair = |job| match [3, 4].map(|at| item(job, at)) {
        [Reply::Bulk(list), Reply::Bulk(taken)] => {
            format!("{list:?} {taken:?}").replace("b\"", "").replace('"', "")
        }
        _ => panic!("{job:?}"),
    };
    assert!(all.iter().all(|job| pair(job) == pair(&all[0])));
    format!("{} {}", named(reply), pair(&all[0]))
}

#[test]
fn a_take_of_several_pairs_uses_the_first_that_has_a_job_and_names_it() {
    let mut rig = Rig::new();
    let take = "WB.TAKE high h 100 OR low l COUNT 2 OR other t";
    assert_eq!(rig.run(take), Reply::NilArray);
    for line in ["RPUSH other o", "RPUSH low a b c", "RPUSH high x"] {
        rig.run(line);
    }
    for expected in ["x#1 high h", "a#1 b#1 low l", "c#1 low l", "o#1 other t", ""] {
        assert_eq!(with_pairs(&rig.run(take)), expected);
    }
    // A job that is due in an earlier pair comes before a new one in a later pair.
    rig.run("RPUSH low d");
    rig.wait(1, 200 * MS);
    let again = rig.run(take);
    assert_eq!(with_pairs(&again), "x#2 high h");
    assert_eq!(rig.run(&format!("WB.DONE h {}", jobs(&again)[0].0)), Reply::OK);
}

#[test]
fn a_pair_that_only_buries_jobs_passes_the_take_on_and_an_error_changes_nothing() {
    let mut rig = Rig::new();
    for line in ["RPUSH high x", "WB.TAKE high h 10", "RPUSH low a", "SET text 1"] {
        rig.run(line);
    }
    rig.wait(1, 20 * MS);
    for wrong in ["OR text l", "OR low text"] {
        assert_error(rig.run(&format!("WB.TAKE high h 10 {wrong} TRIES 1 dead")), "WRONGTYPE");
    }
    for mixed in ["OR h l", "OR low high", "OR dead l", "OR low dead"] {
        assert_error(
            rig.run(&format!("WB.TAKE high h 10 {mixed} TRIES 1 dead")),
            "ERR the waiting",
        );
    }
    assert_error(rig.run("WB.TAKE high h 10 OR low"), "ERR syntax");
    assert_eq!(rig.read("LLEN dead"), Reply::Integer(0));
    assert_eq!(with_pairs(&rig.run("WB.TAKE high h 10 OR low l TRIES 1 dead")), "a#1 low l");
    assert_eq!(rig.read("LLEN dead"), Reply::Integer(1));
}

#[test]
fn a_take_refuses_two_lists_with_one_stream() {
    let mut rig = Rig::new();
    rig.run("RPUSH low a");
    for pairs in ["OR low h", "OR low l OR other h", "OR low l OR other l BLOCK 0"] {
        assert_error(rig.run(&format!("WB.TAKE high h 10 {pairs}")), "ERR each list needs");
    }
    assert_eq!(rig.read("LLEN low"), Reply::Integer(1));
}

impl Rig {
    /// Leases so many jobs of `q` for a minute.
    fn lease_thousands(&mut self, thousands: usize) {
        for _ in 0..thousands {
            self.run(&format!("RPUSH q{}", numbered("old", 1000)));
            while !self.lease("60000 COUNT 1000").is_empty() {}
        }
    }
}

#[test]
fn any_number_of_spent_jobs_hide_no_due_job_of_their_own_pair_or_a_later_one() {
    let mut rig = Rig::new();
    rig.run("RPUSH q retried");
    let retried = rig.token("60000");
    rig.lease_thousands(100);
    rig.run("RPUSH low spent spent spent");
    rig.run("WB.TAKE low l 60000 COUNT 3");
    for line in ["t 70000 first", "t 72000 second", "t 900000 early", "l 70000 third"] {
        rig.run(&format!("WB.LATER {line}"));
    }
    rig.run(&format!("WB.DEFER t {retried} 71000"));
    rig.run("RPUSH low fourth");
    rig.restart();
    rig.wait(1, 80 * SECOND);
    for expected in ["first#1 q t", "second#1 q t", "third#1 low l", "fourth#1 low l", ""] {
        assert_eq!(with_pairs(&rig.run("WB.TAKE q t 60000 OR low l TRIES 1 dead")), expected);
    }
}

#[test]
fn a_mass_of_spent_jobs_makes_no_take_or_push_costly_and_is_buried_all_the_same() {
    let mut rig = Rig::new();
    rig.lease_thousands(20);
    rig.run("RPUSH q a");
    rig.wait(1, 80 * SECOND);
    let (take, most) =
        ("WB.TAKE q t 900000 BLOCK 0 TRIES 1 dead", rig.state.limits().debtless_work());
    assert_eq!(named(&rig.run(take)), "a#1");
    assert!(rig.state.last_work() < most, "{}", rig.state.last_work());
    for session in [2, 3] {
        rig.park(session, command(take));
        assert!(rig.state.last_work() < 2 * most, "{}", rig.state.last_work());
    }
    rig.run("RPUSH q b");
    assert!(rig.state.last_work() < most, "{}", rig.state.last_work());
    assert_eq!(named(&rig.woken(2).unwrap()), "b#1");
    (0..50).for_each(|_| _ = rig.wait(3, 100 * MS));
    assert_eq!(rig.read("LLEN dead"), Reply::Integer(20_000));
}

#[test]
fn a_later_pair_gets_no_turn_while_deleted_entries_hide_a_due_job() {
    let mut rig = Rig::new();
    rig.lease_thousands(20);
    for line in ["XTRIM t MAXLEN 0", "WB.LATER t 70000 urgent", "RPUSH low a"] {
        rig.run(line);
    }
    rig.wait(1, 80 * SECOND);
    let takes = (0..100).map(|_| with_pairs(&rig.run("WB.TAKE q t 60000 OR low l")));
    let takes = Vec::from_iter(takes);
    assert_eq!(
        Vec::from_iter(takes.iter().filter(|it| !it.is_empty())),
        ["urgent#1 q t", "a#1 low l"]
    );
    assert_eq!(takes[0], "", "one take can clear them all");
}

#[test]
fn tokens_go_on_rising_when_their_stream_is_deleted() {
    let (mut rig, mut tokens) = (with_long_tokens(), Vec::new());
    rig.run(&format!("XADD high {}-0 f v", 1u64 << 52));
    rig.run("WB.LATER high 5 job");
    // The envelopes are a microsecond apart, so their tokens run ahead of them.
    for _ in 0..3 {
        let steps = [
            "WB.LATER t 9000 job WITHTOKEN",
            "DEL t",
            "RPUSH q a b",
            "WB.TAKE q t 9 COUNT 2",
            "DEL t",
        ];
        let ops = Vec::from_iter(steps.repeat(40).into_iter().map(command));
        for replies in rig.send(1, &ops).chunks(steps.len()) {
            let Reply::Integer(token) = replies[0].1 else { panic!("{replies:?}") };
            tokens.push(token);
            tokens.extend(jobs(&replies[3].1).iter().map(|it| it.0));
        }
        rig.restart();
    }
    assert!(tokens.len() == 360 && tokens.is_sorted_by(|a, b| a < b), "{tokens:?}");
    assert!(tokens[359] < 1 << 52, "another stream's ID has raised them");
}

#[test]
fn a_delayed_job_is_cancelled_or_put_off_by_its_token_until_it_is_taken() {
    let mut rig = Rig::new();
    let [cancelled, put_off, taken] = ["a", "b", "withtoken"].map(|job| {
        let Reply::Integer(token) = rig.run(&format!("WB.LATER t 10 {job} WITHTOKEN")) else {
            panic!("it is a token")
        };
        token
    });
    assert_eq!(rig.run("WB.LATER t 5000 withtoken"), Reply::OK);
    assert_error(rig.run("WB.LATER t 10 job token"), "ERR syntax");
    assert_eq!(rig.run(&format!("WB.DONE t {cancelled}")), Reply::OK);
    assert_eq!(rig.run(&format!("WB.DEFER t {put_off} 5000")), Reply::OK);
    rig.wait(1, 20 * MS);
    assert_eq!(rig.lease("100 COUNT 5"), "withtoken#1");
    assert_error(rig.run(&format!("WB.DONE t {taken}")), "STALE");
}

#[test]
fn a_booking_of_several_jobs_answers_in_the_order_sent_or_changes_nothing() {
    let mut rig = Rig::new();
    rig.run("RPUSH q a b c");
    let [a, b, c] = [0; 3].map(|_| format!("WB.DONE t {}", rig.token("100")));
    let twice = format!("{a}-0");
    for mistake in [&twice, "WB.DONE t 1", "WB.DONE other 1", "WB.DEFER other 1 5"] {
        assert_error(rig.run_op(multi([&a, "INCR n", mistake, &b])), "EXECABORT");
    }
    assert_eq!((rig.read("XLEN t"), rig.read("EXISTS n")), (Reply::Integer(3), Reply::Integer(0)));
    let [one, two] = [1, 2].map(Reply::Integer);
    let replies = vec![one, Reply::OK, two, Reply::OK];
    assert_eq!(rig.run_op(multi(["INCR n", &a, "INCR n", &b])), Reply::Array(replies));
    // A command that looks at the stream sees the job gone.
    assert_eq!(rig.run_op(multi([&c, "XLEN t"])), Reply::Array(vec![Reply::OK, Reply::Integer(0)]));
}

/// The undo log keeps single jobs, and then the whole stream if there are many, one is large, or another command changes it.
#[test]
fn a_booking_that_fails_leaves_its_stream_exactly_as_it_was() {
    for (count, bytes) in [(1, 1), (3, 1), (3, 5000), (100, 1)] {
        for between in ["INCR n", "WB.LATER t 5 x", "DEL t", "FLUSHDB"] {
            let mut rig = Rig::new();
            rig.run(&format!("RPUSH q{}", numbered(&"x".repeat(bytes), count)));
            let taken = jobs(&rig.run("WB.TAKE q t 100 COUNT 100"));
            let mut steps = Vec::from_iter(taken.iter().map(|it| format!("WB.DONE t {}", it.0)));
            steps.rotate_left(count / 2);
            steps.insert(count.div_ceil(2), between.into());
            steps.push("WB.DONE t 1".into());
            let saved = |rig: &Rig| {
                let State { keyspace, tables, .. } = &rig.state;
                (keyspace.pack(b"t", tables.stamp), keyspace.used_bytes())
            };
            let before = saved(&rig);
            let commands = steps.iter().map(|it| it.split(' ').map(|it| it.to_owned().into()));
            let commands = commands.map(Iterator::collect).collect();
            assert_error(
                rig.run_op(Op::Transaction { watches: Vec::new(), commands }),
                "EXECABORT",
            );
            assert!(saved(&rig) == before, "{count} of {bytes} bytes, with {between}");
            rig.wait(1, 200 * MS);
            let again = jobs(&rig.run("WB.TAKE q t 100 COUNT 100"));
            assert!(again.iter().map(|it| &it.1).eq(taken.iter().map(|it| &it.1)));
        }
    }
}

/// Behind costly ops a booking may do only a little work. Its result's size moves the point at which that runs out.
#[test]
fn a_booking_in_a_spent_envelope_is_whole_or_changes_nothing() {
    let mut rig = Rig::new();
    rig.run(&format!("SADD big{}", numbered("", 10_000)));
    let mut counts = [0; 2];
    for size in (0..3000).step_by(30) {
        rig.run("RPUSH q job");
        let done = format!("WB.DONE t {}", rig.token("600000"));
        let mut ops = vec![command("SUNIONSTORE copy big big"); 4];
        ops.push(multi([&done[..], &format!("HSET job result x:{size}")]));
        let has_run = rig.send(1, &ops)[4].0 == Outcome::Replied;
        assert!(rig.state.budget.is_spent());
        let found = [rig.read("EXISTS job"), rig.read("XLEN t")];
        assert_eq!(found, [has_run, !has_run].map(|it| Reply::Integer(it.into())), "{size}");
        counts[usize::from(has_run)] += 1;
        rig.run("DEL job t");
    }
    assert!(!counts.contains(&0), "{counts:?}");
}

#[test]
fn workers_that_wait_on_the_same_many_queues_park_cheaply_and_are_served_in_turn() {
    let mut rig = Rig::new();
    let pairs = Vec::from_iter((0..200).map(|it| format!("OR q{it} t{it}"))).join(" ");
    let take = command(&format!("WB.TAKE q t 100000 {pairs} BLOCK 0"));
    rig.run("WB.LATER t150 50 delayed");
    let work = [2, 3, 4, 5].map(|session| {
        rig.park(session, take.clone());
        rig.state.last_work()
    });
    assert!(2 * work[3] < work[0], "{work:?}");

    // The first leaves, and the others still have its alarm, also after a restart.
    let cancels = vec![Cancel::timeout(OpId { seq: 1, index: 0 }, None)];
    let timeout = Batch { cancels, ..rig.batch(2, &[]) };
    assert_eq!(rig.apply(2, vec![timeout]), [(Outcome::Replied, Reply::NilArray)]);
    rig.run("RPUSH q77 first");
    rig.restart();
    rig.wait(1, 60 * MS);
    rig.run("RPUSH q last");
    let served = [3, 4, 5].map(|session| with_pairs(&rig.woken(session).unwrap()));
    assert_eq!(served, ["first#1 q77 t77", "delayed#1 q150 t150", "last#1 q t"]);
}
