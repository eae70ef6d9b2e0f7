//! Requests that need more than the usual limit on work.

use super::refusing::{ADMIN, script};
use super::*;

fn with_long_requests() -> Rig {
    Rig { long_work: Some(400_000_000), ..Rig::new() }
}

fn eval(source: &str) -> Op {
    Op::Command(script(ADMIN, source, "unused"))
}

#[test]
fn a_long_request_may_have_more_work_items_and_memory() {
    let moves = std::iter::repeat_n("lmove big big left right", 50);
    for op in [
        eval("for i = 1, 2e7 do end"),
        eval("local s = ('x'):rep(1e6) for i = 1, 100 do local copy = s .. i end"),
        eval(
            "local all = redis.call('lrange', 'jobs', 0, -1) redis.call('del', 'jobs') return all",
        ),
        command("lpop jobs 40000"),
        once("id", "lpop jobs 40000"),
        multi(moves),
        multi(std::iter::repeat_n("set key value", 100_000)),
        multi(std::iter::repeat_n("lrange jobs 0 999", 1000)),
        command(&format!("rpush{}", " k".repeat(ARGUMENTS_MAX))),
        command(&format!("del{}", numbered("k", KEYS_MAX + 1))),
    ] {
        for (mut rig, succeeds) in [(Rig::new(), false), (with_long_requests(), true)] {
            rig.run(&format!("rpush jobs{}", numbered("job", 40_000)));
            rig.run("rpush big x:1000000");
            assert_eq!(!rig.run_op(op.clone()).is_error(), succeeds, "{:?}", op.commands()[0]);
        }
    }
}

#[test]
fn an_endless_script_is_refused_with_a_code_of_its_own_and_counted() {
    let mut rig = with_long_requests();
    assert_error(rig.run_op(eval("redis.call('set', 'k', 1) while true do end")), "TOOCOSTLY ");
    assert_eq!(rig.read("exists k"), Reply::Integer(0));
    assert_eq!(rig.state.costly, CostlyCounts { long: 1, refused: 1, put_off: 1 });
}

#[test]
fn a_long_script_that_is_sent_without_pause_gets_a_tenth_of_the_time() {
    let mut rig = with_long_requests();
    let (long, short) = (eval("for i = 1, 3e7 do end"), eval("for i = 1, 1e5 do end"));
    let mut runs = 0;
    for turn in 0..100 {
        rig.time += SECOND / 10;
        runs += usize::from(rig.send(1, std::slice::from_ref(&long))[0].0 == Outcome::Replied);
        assert_eq!(rig.run_op(short.clone()), Reply::Nil);
        if turn % 10 == 0 {
            rig.restart();
        }
    }
    // Each takes 150 ms, of the 1 s that ten seconds earn and the 200 ms that may be owed.
    assert_eq!(runs, 8);
}

#[test]
fn an_endless_script_holds_up_its_shard_only_once_and_briefly_whatever_its_arguments() {
    let mut rig = with_long_requests();
    let call =
        |count: &str| Op::Command(script(ADMIN, "for i = 1, tonumber(ARGV[1]) do end", count));
    let mut work = 0;
    for exponent in 20..30 {
        rig.time += SECOND;
        let endless = [call(&format!("1e{exponent}"))];
        assert_eq!(rig.send(1, &endless)[0].0, Outcome::Deferred);
        work += rig.state.last_metered();
        assert_error(rig.send(1, &endless).remove(0).1, "TOOCOSTLY ");
        work += rig.state.last_metered();
        assert_eq!(rig.send(1, &[call("10")])[0], (Outcome::Replied, Reply::Nil));
    }
    assert!(work < rig.state.limits().unrehearsed_work(), "{work}");
    assert_eq!(rig.state.costly, CostlyCounts { long: 1, refused: 10, put_off: 10 });
    for count in ["1e6", "4e7"] {
        assert_eq!(rig.run_op(call(count)), Reply::Nil);
    }
}

#[test]
fn a_rehearsal_changes_nothing_and_its_script_then_runs_once() {
    let mut rig = with_long_requests();
    rig.run("rpush jobs a b c");
    let source = "local job = redis.call('lpop', 'jobs') for i = 1, 3e7 do end return job";
    let args = script(ADMIN, source, "unused");
    let id = Once { id: "default\0id".into(), digest: "digest".into() };
    assert_eq!(rig.run_op(Op::Once(id, args.clone())), Reply::bulk("a"));
    rig.time += 10 * SECOND;
    let reply = rig.run_op(Op::Transaction { watches: Vec::new(), commands: vec![args] });
    assert_eq!(reply, Reply::Array(vec![Reply::bulk("b")]));
    assert_eq!((rig.state.costly.put_off, rig.read("llen jobs")), (2, Reply::Integer(1)));
}

#[test]
fn the_requests_behind_a_long_one_still_run_in_its_envelope() {
    let mut rig = with_long_requests();
    let batches = vec![
        rig.batch(2, &[eval("for i = 1, 12e6 do end")]),
        rig.batch(1, &[multi(["append a b"; 100]), eval("for i = 1, 1e6 do end")]),
    ];
    let outcomes = rig.apply(1, batches).into_iter().map(|it| it.0);
    assert_eq!(Vec::from_iter(outcomes), [Outcome::Replied; 2]);
    assert_eq!(rig.state.costly.long, 1);
}

#[test]
fn a_flood_of_costly_requests_gets_half_of_the_time_and_puts_no_other_kind_off() {
    let of_many_texts = |turn| eval(&format!("for i = {turn}, 1e6 do end"));
    let floods: [&dyn Fn(u32) -> Op; 4] = [
        &|turn| command(&format!("lrem long 1 absent{turn}")),
        &|_| eval("for i = 1, 1e6 do end"),
        &|_| command(&format!("del{}", numbered("k", 10_000))),
        &of_many_texts,
    ];
    for (number, flood) in floods.into_iter().enumerate() {
        let mut rig = with_long_requests();
        rig.fill_list("long", 500_000);
        let mut others = vec![multi(["incr n"; 10]), eval("return redis.call('del', 'n')")];
        others.extend((number < 3).then(|| eval("for i = 1, 1e5 do end")));
        let mut work = 0;
        for turn in 0..2000 {
            rig.time += SECOND / 1000;
            rig.send(2, &[flood(turn)]);
            work += rig.state.last_work();
            if turn % 100 == 0 {
                rig.restart();
                others.iter().for_each(|op| assert!(!rig.run_op(op.clone()).is_error()));
                assert_eq!(rig.run("lrem short 1 absent"), Reply::Integer(0));
                assert_eq!(rig.run("del absent"), Reply::Integer(0));
            }
        }
        assert!((1_000_000_000..1_500_000_000).contains(&work), "flood {number}: {work}");
    }
}
