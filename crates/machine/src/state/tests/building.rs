//! Small requests that would build gigabytes.

use super::lives::{put_off, write};
use super::refusing::{ADMIN, script};
use super::*;

/// Work alone refuses none of these requests.
fn with_work_to_spare() -> Rig {
    Rig { long_work: Some(4_000_000_000), ..Rig::new() }
}

/// The script has `s`, a string of 1 MiB, and `t`, a table with 400 references to it.
fn eval(source: &str) -> Op {
    let prelude = "local s, t = ('x'):rep(2^20), {} for i = 1, 400 do t[i] = s end";
    Op::Command(script(ADMIN, &format!("redis.call('incr', 'n') {prelude} {source}"), "unused"))
}

#[test]
fn a_transaction_that_would_build_too_many_bytes_changes_nothing() {
    let many = |word: &str| word.repeat(300);
    for (setup, line) in [
        ("set k x:1048576", format!("mget{}", many(" k"))),
        ("hset k f x:1048576", format!("hmget k{}", many(" f"))),
        ("hset k f x:1048576", format!("hgetdel k fields 300{}", many(" f"))),
        ("hset k f x:1048576", "hrandfield k -300 withvalues".into()),
        ("hset k x:1048576 v", "hrandfield k -300".into()),
        ("sadd k x:1048576", "srandmember k -300".into()),
        ("zadd k 1 x:1048576", "zrandmember k -300".into()),
        ("rpush k x:1048576", format!("sort k by nosort{}", many(" get #"))),
        ("rpush k x:1048576", format!("sort k by nosort{} store copy", many(" get #"))),
        ("xadd k 1 f x:1048576", format!("xread streams{}{}", many(" k"), many(" 0"))),
    ] {
        let mut rig = with_work_to_spare();
        rig.run(setup);
        assert!(rig.run_op(multi(["incr n", &line])).is_error(), "{line:.40}");
        assert_eq!(rig.read("exists k n copy"), Reply::Integer(1));
    }
}

#[test]
fn a_script_that_would_build_too_many_bytes_outside_lua_changes_nothing() {
    for source in [
        "return t",
        "redis.call('rpush', 'list', unpack(t))",
        "for i = 1, 400 do redis.call('publish', 'channel', s) end",
        "for i = 1, 200 do t[400 + i] = s end redis.pcall('echo', unpack(t))",
        "cjson.encode(t)",
        "cmsgpack.pack(t)",
        "struct.pack(('s'):rep(400), unpack(t))",
        "table.concat(t)",
        "s:rep(400)",
        "local function nest(depth) \
             local i = 0 \
             s:sub(1, 100):gsub('.', function() i = i + 1 if i < 100 then return s elseif depth < 7 then nest(depth + 1) end error() end) \
         end pcall(nest, 1)",
    ] {
        let mut rig = with_work_to_spare();
        assert!(rig.run_op(eval(source)).is_error(), "{source}");
        assert_eq!(rig.read("exists n"), Reply::Integer(0), "{source}");
    }
}

#[test]
fn the_largest_values_and_scripts_that_read_much_still_work() {
    for op in [
        multi(["setbit bits 536870911 1", "get bits", "dump bits", "getdel bits"]),
        eval("redis.call('setbit', 'bits', 536870911, 1) return redis.call('get', 'bits')"),
        eval("redis.call('set', 'copy', cmsgpack.pack(cjson.encode(s:rep(64))))"),
        eval("redis.call('rpush', 'k', s) for i = 1, 400 do redis.call('lrange', 'k', 0, -1) end"),
    ] {
        assert!(!with_work_to_spare().run_op(op.clone()).is_error(), "{:?}", op.commands());
    }
}

#[test]
fn the_saved_lives_of_fields_grow_only_with_the_request() {
    let renamed = (0..100).flat_map(|n| {
        [format!("hsetex scratch ex 100 fields 1 f{n} v"), format!("rename scratch user{n}")]
    });
    let under_long_key = format!("hsetex x:10000 ex 100 fields 100{}", numbered("f", 200));
    for (lines, key) in [(Vec::from_iter(renamed), "user0"), (vec![under_long_key], "x:10000")] {
        let mut rig = Rig::new();
        let stamp = write(&mut rig, &[multi(lines.iter().map(String::as_str))]);
        let saved =
            |rig: &Rig| rig.state.tables.lives.save(rig.state.level()).unwrap().encoded_len();
        assert!(saved(&rig) < 20_000, "{}", saved(&rig));

        rig.restart();
        rig.time += 50 * SECOND;
        put_off(&mut rig, stamp, 50_000);
        assert!(saved(&rig) < 20_000, "{}", saved(&rig));
        let left = rig.read(&format!("httl {key} fields 1 f0"));
        assert_eq!(left, Reply::Array(vec![Reply::Integer(100)]));
    }
}
