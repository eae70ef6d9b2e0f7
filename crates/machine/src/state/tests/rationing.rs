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
    assert_eq!(rig.state.costly, CostlyCounts { long: 1, refused: 1, put_off: 0 });
}

#[test]
fn a_long_script_that_is_sent_without_pause_gets_a_tenth_of_the_time() {
    let mut rig = with_long_requests();
    let (long, short) = (eval("for i = 1, 3e7 do end"), eval("for i = 1, 1e5 do end"));
    let mut runs = 0;
    for turn in 0..100 {
        rig.time += SECOND / 10;
        runs += usize::from(rig.send(1, std::slice::from_ref(&long))[0].0 != Outcome::Void);
        assert_eq!(rig.run_op(short.clone()), Reply::Nil);
        if turn % 10 == 0 {
            rig.restart();
        }
    }
    // Each takes 150 ms, of the 1 s that ten seconds earn and the 200 ms that may be owed.
    assert_eq!(runs, 8);
}

#[test]
fn the_same_endless_call_gets_no_other_long_run_for_a_while() {
    let mut rig = with_long_requests();
    let call = |count| Op::Command(script(ADMIN, "for i = 1, tonumber(ARGV[1]) do end", count));
    for (pause, long_runs) in [(SECOND, 1), (60 * SECOND, 2), (rig.state.lifetimes().runaway(), 4)]
    {
        rig.time += pause;
        assert_error(rig.run_op(call("1e99")), "TOOCOSTLY ");
        assert_eq!(rig.state.costly.long, long_runs);
        rig.time += 10 * SECOND;
        assert_eq!(rig.run_op(call("2e7")), Reply::Nil);
    }
    assert_eq!(rig.state.costly.refused, 3);
}
