//! Work that a script can make slow must be charged accordingly. No clock is involved.

use crate::support;

use resp::Reply;
use support::{Case, Meter, WORK, run_within};
use waybill_script::{CompileError, Input, Script, run};

fn price(source: &str) -> usize {
    let (result, left) = run_within(10 * WORK, source);
    assert_eq!(result, Ok(Reply::Integer(1)), "{source:.300}");
    10 * WORK - left.unwrap()
}

/// The work that compiling was charged, and the error if there was one.
fn compile(source: &str) -> (usize, Option<CompileError>) {
    let mut total = 0;
    let charge = |work| {
        total += work;
        Ok(())
    };
    let error = Script::compile(source.as_bytes(), charge).err();
    (total, error)
}

#[test]
fn each_kind_of_slow_work_has_its_price() {
    let too_cheap = Case::all().filter_map(|case| {
        let each = (price(&case.script(6)) - price(&case.script(2))) / 4;
        (each < case.least_price).then(|| format!("{each} for {} {}\n", case.setup, case.work))
    });
    let too_cheap: String = too_cheap.collect();
    assert!(too_cheap.is_empty(), "{too_cheap}");
}

#[test]
fn long_strings_that_differ_in_one_place_do_not_collide() {
    let jobs = |count| {
        price(&format!(
            "local head, tail = ('h'):rep(24), ('t'):rep(226)
            for id = 100001, 100000 + {count} do local job = head .. id .. tail end return 1"
        ))
    };
    assert!(jobs(50_000) < 60 * jobs(1000));
}

#[test]
fn long_chains_of_conditions_compile_in_linear_time_and_run_rightly() {
    let ors = format!("local a, b = nil, 1 return {}b or 2", "a or ".repeat(50_000));
    let ands = format!("local a = 1 if {}nil then return 2 end return 1", "a and ".repeat(50_000));
    let branches = (0..10_000).rev().map(|it| format!("elseif a == {it} then b = {it} "));
    let branches =
        format!("local a, b = 1 if not a then {}end return b", String::from_iter(branches));
    for source in [ors, ands, branches] {
        let (work, error) = compile(&source);
        assert!(error.is_none() && work < 70 * source.len(), "{work} {error:?}");
        price(&source);
    }
}

#[test]
fn a_text_that_is_slow_to_compile_is_refused() {
    let level = format!("local {}a function f() ", "a,".repeat(190));
    let source = level.repeat(150) + &"x=x ".repeat(50_000) + &"end ".repeat(150);
    let (work, error) = compile(&source);
    assert!(
        matches!(&error, Some(CompileError::Refused(it)) if it.contains("too long to compile"))
    );
    assert!(work < WORK);
}

#[test]
fn a_text_whose_bytecode_would_be_huge_is_refused() {
    let name = "n".repeat(100_000);
    let (open, close) = ("function f() ".repeat(150), "end ".repeat(150));
    let (_, error) = compile(&format!("local {name} {open} return {name} {close}"));
    assert!(
        matches!(&error, Some(CompileError::Refused(it)) if it.contains("too large")),
        "{error:?}"
    );
    assert_eq!(compile(&format!("local f = type {}", "f{}f''".repeat(20_000))).1, None);
}

/// Replicas differ in what their threads ran before, and that must not show.
#[test]
fn only_a_declared_repeat_makes_loading_cheaper() {
    let locals = String::from_iter((0..2000).map(|it| format!("do local name{it} end ")));
    let source = format!("KEYS[#KEYS + 1] = 1 do return #KEYS .. tostring({{}}) end {locals}");
    let script = Script::compile(source.as_bytes(), |_| Ok(())).unwrap();
    let call = |is_repeat| {
        let mut meter = Meter::with(WORK);
        let reply =
            run(&script, &Input { keys: &[], arguments: &[], seed: 7, is_repeat }, &mut meter);
        (reply.unwrap(), WORK - meter.left.unwrap())
    };
    let (first, again, repeat) = (call(false), call(false), call(true));
    assert_eq!(first, again);
    assert!(repeat.0 == first.0 && repeat.1 < first.1 / 4, "{repeat:?} {first:?}");
    price("return 1");
    assert_eq!(call(true), repeat);
}
