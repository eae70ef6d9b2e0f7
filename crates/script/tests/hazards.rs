//! What a hostile or careless script can try, and what must be the same on every replica.
//! A test here fails by a wrong reply, or else by crashing or hanging.

use crate::support;

use std::thread;

use resp::Reply;
use support::{Meter, WORK, run_on, run_within};
use waybill_script::{Input, Script, Stopped, run};

fn eval(source: &str) -> Result<Reply, Stopped> {
    run_within(WORK, source).0
}

#[track_caller]
fn assert_stopped(sources: &[&str]) {
    for source in sources {
        assert_eq!(eval(source), Err(Stopped), "{source}");
        assert_eq!(eval("return 1"), Ok(Reply::Integer(1)));
    }
}

#[track_caller]
fn assert_fails(source: &str, part: &str) {
    let result = eval(source);
    assert!(matches!(&result, Ok(Reply::Error(text)) if text.contains(part)), "{result:?}");
}

#[track_caller]
fn assert_refused(source: &str, part: &str) {
    let mut meter = Meter::with(WORK);
    assert_eq!(run_on(&mut meter, source), Err(Stopped));
    assert!(meter.refusal.is_some_and(|it| it.contains(part)), "{:?}", meter.refusal);
}

/// Runs a script on new threads, whose interpreters are at other addresses and have other pasts.
#[track_caller]
fn same_everywhere(source: &'static str) -> (Result<Reply, Stopped>, Option<usize>) {
    let pasts = ["return 1", "local t = {} for i = 1, 1e9 do t[{}] = 'x' .. i end", "error({})"];
    let threads = pasts.map(|past| thread::spawn(move || (eval(past), run_within(WORK, source)).1));
    let here = run_within(WORK, source);
    threads.into_iter().for_each(|thread| assert_eq!(thread.join().unwrap(), here));
    here
}

#[test]
fn a_huge_unpack_is_an_error() {
    for range in ["0, 2147483647", "-2, 2147483647", "-2147483648, -2", "1, 8001"] {
        assert_fails(&format!("return unpack({{1}}, {range})"), "too many results to unpack");
    }
    assert_refused("return unpack({1}, 0, 2^32 + 2^31 - 1)", "beyond 32 bits");
    assert_eq!(eval("return select('#', unpack({}, 1, 7997))"), Ok(Reply::Integer(7997)));
}

#[test]
fn deep_or_backtracking_patterns_end() {
    assert_refused("return ('a'):rep(300000):match(('a?'):rep(300000))", "too complex");
    assert_fails("return ('a'):match(('('):rep(300000))", "too many captures");
    assert_stopped(&[
        "return ('a'):rep(60):find(('a*'):rep(30) .. 'b')",
        "return ('a'):rep(60):gsub(('.-'):rep(30) .. 'b', '')",
        "for _ in ('a'):rep(60):gmatch(('a?'):rep(60) .. ('a'):rep(60) .. 'b') do end",
        "return ('a'):rep(1e6):find('[' .. ('b'):rep(1e6) .. ']')",
    ]);
}

#[test]
fn quadratic_searches_end() {
    assert_eq!(eval("return ('a'):rep(4e6):find(('a'):rep(2e6) .. 'b', 1, true)"), Ok(Reply::Nil));
    assert_stopped(&[
        "return ('('):rep(4e6):find('%b()')",
        "return ('a'):rep(4e6):find('(.*)%1b')",
        "return ('a'):rep(1e6):gsub('', ('%0'):rep(1e6))",
    ]);
}

#[test]
fn a_huge_repetition_is_charged_or_free() {
    assert_eq!(eval("for i = 1, 1000 do (''):rep(2^31 - 1) end return 1"), Ok(Reply::Integer(1)));
    assert_stopped(&["return ('x'):rep(2^31 - 1)", "return ('xy'):rep(2^62)"]);
}

#[test]
fn loops_of_library_functions_are_charged_for_their_arguments() {
    let calls = [
        "table.sort(t)",
        "table.sort(t, rawequal)",
        "table.concat(t)",
        "table.insert(t, 1, 1)",
        "table.remove(t, 1) t[#t + 1] = 1",
        "table.insert(t, -2^31, 1)",
        "table.maxn(t)",
        "table.foreach(t, getmetatable)",
        "table.foreachi(t, getmetatable)",
        "cjson.encode(t)",
        "cmsgpack.pack(t)",
        "s:upper()",
        "s:sub(2)",
        "s:find('y', 1, true)",
        "tonumber(s)",
        "string.format('%q', s)",
        "redis.sha1hex(s)",
        "redis.call(s)",
        "pcall(cjson.decode, s)",
        "loadstring(s:sub(1, 5e5))",
    ];
    for call in calls {
        let setup = "local t, s = {}, ('1'):rep(1e6) for i = 1, 5e4 do t[i] = i end";
        assert_stopped(&[&format!("{setup} for i = 1, 1e5 do {call} end")]);
    }
}

#[test]
fn nothing_catches_the_end_of_the_budget() {
    let attempts = [
        "while true do end",
        "while true do pcall(spin) end",
        "while true do xpcall(spin, spin) end",
        "xpcall(error, spin)",
        "pcall(spin) return 1",
        "return pcall(pcall, pcall, spin)",
        "while true do coroutine.resume(coroutine.create(spin)) end",
        "while true do coroutine.wrap(function() for i = 1, 90 do end end)() end",
        "while true do pcall(string.gsub, 'abc', '.', spin) end",
        "while true do pcall(tostring, setmetatable({}, {__tostring = spin})) end",
        "while true do pcall(table.sort, {3, 2, 1}, spin) end",
        "while true do pcall(string.rep, 'x', 1e9) end",
        "local function f() return f() end f()",
    ];
    for attempt in attempts {
        assert_stopped(&[&format!("local function spin() while true do end end {attempt}")]);
    }
}

#[test]
fn deep_recursion_or_nesting_is_an_error() {
    let nested = "local t = {} for i = 1, 5000 do t = {t} end";
    assert_stopped(&[
        "local function f() return 1 + f() end return f()",
        "local function f() return (('x'):gsub('.', f)) end f()",
        "local function f() coroutine.wrap(f)() end f()",
        "return setmetatable({}, {__index = function(t, k) return t[k] end}).x",
    ]);
    assert_refused(&format!("return {}1", "(".repeat(100_000)), "too many syntax levels");
    assert_fails(&format!("{nested} return cjson.encode(t)"), "excessive nesting");
    assert_fails("return cjson.decode(('['):rep(1e6))", "too many nested");
    assert_refused("return cmsgpack.unpack(('\\145'):rep(1e6))", "nested too deeply");
    assert_refused("return cmsgpack.unpack(('\\1'):rep(1e5))", "too many values");
    let reply_of = |depth| format!("local t = 1 for i = 1, {depth} do t = {{t}} end return t");
    assert_refused(&reply_of(31), "nested too deeply");
    let mut encoded = Vec::new();
    Reply::Array(vec![eval(&reply_of(30)).unwrap()]).encode_lossless(&mut encoded);
    assert!(Reply::decode(&encoded).unwrap().is_some());
}

#[test]
fn the_deepest_lua_and_the_deepest_library_fit_on_one_stack() {
    let source = "local json = ('['):rep(1000) .. (']'):rep(1000)
        local function f(n)
            if n == 0 then return #cjson.encode(cjson.decode(json)) .. '' end
            return (('x'):gsub('.', function() return f(n - 1) end))
        end
        return f(90)";
    assert_eq!(eval(source), Ok(Reply::bulk("2000")));
}

#[test]
fn a_small_value_cannot_stand_for_a_huge_one() {
    let shared = "local t = {('x'):rep(1000)} for i = 1, 14 do t = {t, t, t, t, t, t} end return";
    for call in ["t", "cjson.encode(t)", "cmsgpack.pack(t)"] {
        assert_stopped(&[&format!("{shared} {call}")]);
    }
    assert_fails("return cmsgpack.unpack('\\221\\255\\255\\255\\255')", "Missing bytes");
    assert_stopped(&["cjson.encode_sparse_array(false, 0) return cjson.encode({[2^31 - 1] = 1})"]);
}

#[test]
fn bytecode_is_never_loaded() {
    assert_fails("\x1bLuaQ\0\x01\x04\x08\x04\x08\0", "Error compiling script");
    assert_fails("return loadstring(string.dump(function() end))()", "attempt to call a nil value");
    assert_eq!(eval("return loadstring('return 1 + 1')()"), Ok(Reply::Integer(2)));
}

#[test]
fn the_collector_never_runs_and_the_lexer_gets_no_huge_text() {
    let weak = "local weak = setmetatable({{}}, {__mode = 'v'})
        for i = 1, 1e5 do local t = {} end
        collectgarbage('collect')
        return type(weak[1])";
    assert_eq!(eval(weak), Ok(Reply::bulk("table")));
    assert_refused(&format!("return [{0}[x]{0}]", "=".repeat(300_000)), "at most 512 KiB");
    assert_refused("assert(loadstring(('\\n'):rep(1e6)))", "too long");
}

#[test]
fn nothing_outside_the_script_can_be_reached() {
    let names = "debug dofile getfenv io loadfile module newproxy os package print require setfenv";
    ["return load", "return gcinfo"].iter().for_each(|it| assert_refused(it, "Waybill lacks"));
    for name in names.split(' ') {
        assert_fails(&format!("return {name}"), &format!("nonexistent global variable '{name}'"));
    }
}

#[test]
fn no_call_sees_what_an_earlier_one_changed() {
    let change = "table.insert(math, 'x') cjson.encode_max_depth(1) redis.setresp(3) KEYS[1] = 1";
    assert_eq!(eval(change), Ok(Reply::Nil));
    let look = "return cjson.encode({{math[1], KEYS[1]}}) .. tostring(redis.call('x'))";
    assert_eq!(eval(look), Ok(Reply::bulk("[{}]x")));
}

#[test]
fn pairs_has_one_order_for_strings_and_numbers() {
    let source = "local t = {} for i = 1, 200 do t['k' .. i] = i t[i + 0.5] = i end
        return cjson.encode(t)";
    assert!(matches!(same_everywhere(source).0, Ok(Reply::Bulk(_))));
}

#[test]
fn pairs_has_one_order_for_tables_and_functions() {
    let source = "local t, order = {[type] = 0, [cjson.encode] = -1, [cjson.null] = -2}, {}
        for i = 1, 200 do t[{}] = i t[function() return i end] = i end
        for _, i in next, t do order[#order + 1] = i end
        return order";
    assert!(matches!(same_everywhere(source).0, Ok(Reply::Array(order)) if order.len() == 403));
}

#[test]
fn addresses_show_alike() {
    let source =
        "return tostring({}) .. tostring(type) .. tostring(coroutine.create(function() end))";
    assert!(
        matches!(same_everywhere(source).0, Ok(Reply::Bulk(it)) if it.starts_with(b"table: 0x"))
    );
}

#[test]
fn a_script_from_a_checkpoint_runs_as_one_that_was_just_compiled() {
    let source = "return tostring({})";
    let (script, mut meter) = (Script::compiled_before(source.as_bytes()), Meter::with(WORK));
    let result = run(
        &script.unwrap(),
        &Input { keys: &[], arguments: &[], seed: 7, is_repeat: false },
        &mut meter,
    );
    assert_eq!((result, meter.left), run_within(WORK, source));
}

#[test]
fn the_work_is_counted_exactly() {
    let source = "local t = {} for i = 1, 3e4 do t[i % 100] = {i .. ''} end return 1";
    let (result, left) = same_everywhere(source);
    let used = WORK - left.unwrap();
    assert_eq!(run_within(used, source), (result, Some(0)));
    assert_eq!(run_within(used - 1, source).0, Err(Stopped));
}

#[test]
fn memory_runs_out_at_the_same_point() {
    let fills = [
        "local s = 'x' while true do s = s .. s end",
        "local t = {} while true do t[#t + 1] = ('x'):rep(1e6) .. #t end",
        "local t = {} while true do t = {t} end",
    ];
    for fill in fills {
        // With unlimited work, only memory can end these.
        let use_up = move || run_within(usize::MAX, fill);
        let here = use_up();
        assert_eq!((&here.0, thread::spawn(use_up).join().unwrap().1), (&Err(Stopped), here.1));
    }
}

#[test]
fn random_numbers_and_mathematics_are_ours() {
    let source = "local first = math.random(1e9)
        math.randomseed(10)
        local all = {first, math.random(1000), math.sin(1e22), math.exp(0.1), math.pow(2.5, 2.5)}
        return table.concat(all, ' ') .. ' ' .. tostring(0/0) .. tostring(-(0/0)) .. tostring('a' < 'B')";
    let expected = "627070 879 -0.85220084976719 1.1051709180756 9.8821176880262 nannanfalse";
    assert_eq!(same_everywhere(source).0, Ok(Reply::bulk(expected)));
}

/// Redis 7.0.15 itself crashes on the first of these.
#[test]
fn any_value_can_be_an_error() {
    for value in ["{}", "{err = {}}", "type", "cjson.null", "false"] {
        assert_fails(&format!("error({value})"), "script: ");
    }
}

/// The C library's `pow` differs from ours in the last bit for about one pair in ten.
#[test]
fn the_power_operator_is_ours_too() {
    let source = "for i = 1, 1e4 do
            local x, y = math.random() * 100, math.random() * 20
            if x ^ y ~= math.pow(x, y) then return i end
        end
        return 2 ^ 53 .. ' ' .. 10 ^ 15 - 999999999999999";
    assert_eq!(eval(source), Ok(Reply::bulk("9.007199254741e+15 1")));
}

/// Lua allocates on behalf of a coroutine that is not running, which has no handler for a failure.
#[test]
fn running_out_of_memory_between_coroutines_only_stops_the_script() {
    assert_stopped(&["local s, w = ('x'):rep(1e7), type
        for i = 1, 210 do local n = w w = coroutine.wrap(function() coroutine.yield() n() end) w() end
        xpcall(function() return s..s..s..s..s..s..s end, type)
        w()"]);
}

/// Each script is stopped at hundreds of points, so in each part of its handling of errors.
#[test]
fn the_budget_can_end_anywhere() {
    let sources = [
        "local w = type
        for i = 1, 210 do local n = w w = coroutine.wrap(function() coroutine.yield() n() end) w() end
        pcall(w)",
        "coroutine.wrap(function() end)(unpack({}, 1, 7000))",
        "local function f() error() end coroutine.resume(coroutine.create(function() xpcall(f, f) end))",
        "local function f() f() end xpcall(error, 1) xpcall(f, function() pcall(error) end)",
        "local function f() string.gsub('ab', '.', function() xpcall(f, error) end) error() end pcall(f)",
        "cmsgpack.unpack(cmsgpack.pack(cjson.decode('{\"a\": 1, \"b\": {\"c\": [2.5]}}')))",
        "table.sort({'c', 'a', 'b', 'd'}, function(a, b) return loadstring('return ...')(a < b) end)",
    ];
    for source in sources {
        let whole = WORK - run_within(WORK, source).1.unwrap_or(WORK - 1_000_000);
        for work in (0..whole).step_by(whole / 300) {
            assert_eq!(run_within(work, source).0, Err(Stopped), "{work} {source}");
        }
    }
    assert_eq!(eval("return 1"), Ok(Reply::Integer(1)));
}

#[test]
fn the_deepest_texts_compile_on_a_small_stack() {
    let nest = |open: &str, close: &str| open.repeat(300) + &close.repeat(300);
    let targets = (0..95).map(|level| "a,".repeat(190 - 2 * level) + "a = function() local a ");
    let sources = [
        format!("local a {}{}", String::from_iter(targets), "end ".repeat(95)),
        nest("function f() ", "end "),
        format!("return {}", nest("{", "}")),
        format!("return {}", nest("f(", ")")),
        nest("while 1 do ", "end "),
    ];
    let compile =
        move || sources.iter().for_each(|it| assert_refused(it, "too many syntax levels"));
    thread::Builder::new().stack_size(512 << 10).spawn(compile).unwrap().join().unwrap();
}

/// On x86 `0/0` has its sign bit set, and on ARM it has not.
#[test]
fn no_script_can_tell_one_nan_from_another() {
    let show = |nan| {
        eval(&format!(
            "local n = {nan} return {{n .. '', string.format('%f %g %E %s %q', n, n, n, n, n),
            string.upper(n), select(2, pcall(error, n, 1)), struct.pack('df', n, n), cmsgpack.pack(n)}}"
        ))
    };
    let shown = show("0/0");
    assert!(matches!(&shown, Ok(Reply::Array(all)) if all[0] == Reply::bulk("nan")), "{shown:?}");
    for other in ["-(0/0)", "tonumber('-nan(7)')", "struct.unpack('d', ('\\255'):rep(8))"] {
        assert_eq!(show(other), shown, "{other}");
    }
}

/// ARM would give the nearest integer that fits, and would round `%` once where x86 does twice.
#[test]
fn numbers_out_of_range_become_what_x86_makes_of_them() {
    let source = "return string.format('%d %d %x %x %x %s %.17g', 1e30, 0/0, -1, 2^63, 1e30,
        select(2^32 + 1, 'a'), 1e17 % 0.3)";
    let expected =
        "-9223372036854775808 -9223372036854775808 ffffffffffffffff 8000000000000000 0 a -16";
    assert_eq!(eval(source), Ok(Reply::bulk(expected)));
}

/// Whatever the reply is, the process must live.
#[test]
fn library_functions_take_any_arguments() {
    let functions = "assert error getmetatable ipairs loadstring next pairs pcall rawget rawset \
        select setmetatable tonumber tostring unpack xpcall coroutine.create coroutine.resume \
        coroutine.status coroutine.wrap coroutine.yield string.byte string.char string.dump \
        string.find string.format string.gmatch string.gsub string.match string.rep string.sub \
        table.concat table.foreach table.foreachi table.insert table.maxn table.remove table.sort \
        math.fmod math.ldexp math.max math.random bit.lshift bit.tohex cjson.decode cjson.encode \
        cjson.encode_number_precision cjson.encode_sparse_array cmsgpack.pack cmsgpack.unpack_limit \
        cmsgpack.unpack_one struct.pack struct.size struct.unpack redis.call redis.error_reply \
        redis.sha1hex";
    // The length of the last table is near 2^31, though it has few items.
    let sparse = String::from_iter((0..29).map(|power| format!("[{}] = 1, ", 5 << power)));
    let values = format!(
        "nil, 0/0, -1/0, 0, 2^31 - 1, -2^31, 2^63, '', '%c%99.99f', '!8i9c0', type, _G, cjson.null,
        function() return 1 end, coroutine.create(function() end), {{1, 2, 3, 4, {sparse}}}"
    );
    for function in functions.split(' ') {
        let source = format!(
            "local all = {{{values}}} return {function}(all[ARGV[1] + 0], all[ARGV[2] + 0], all[ARGV[3] + 0])"
        );
        let script = Script::compile(source.as_bytes(), |_| Ok(())).unwrap();
        for choice in (0..16 * 16 * 16).step_by(5) {
            let arguments = [0, 4, 8].map(|shift| ((choice >> shift & 15) + 1).to_string().into());
            let input = Input { keys: &[], arguments: &arguments, seed: 7, is_repeat: false };
            _ = run(&script, &input, &mut Meter::with(50_000));
        }
    }
}
