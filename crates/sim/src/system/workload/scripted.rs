//! Sends some writes from within a script. The history has the plain command, so the judge holds a
//! script to every promise of the write that it stands for.
//!
//! The script declares only the key's tag. So a reader has to wait for a key that no op names.

use bytes::Bytes;
use history::Command;

/// Each text has to reach every shard, and be kept across checkpoints and transfers.
const SCRIPTS: [&str; 2] = [
    "return(redis.call(unpack(ARGV)))",
    "local t = {} for i, word in ipairs(ARGV) do t[i] = word end \
     return redis.pcall(unpack(cmsgpack.unpack(cmsgpack.pack(t))))",
];

/// These do what `LMPOP`, `ZMPOP` and `LMOVE` do, mostly with commands that are no pops.
const FROM_LIST: &str = "local key, count = ARGV[3], tonumber(ARGV[5]) \
    local items = redis.call('LRANGE', key, 0, count - 1) \
    if count == 2 then for _, item in ipairs(items) do redis.call('LREM', key, 1, item) end \
    else redis.call('LTRIM', key, count, -1) end \
    return #items > 0 and {key, items}";
const FROM_SORTED_SET: &str = "local key, count, due = ARGV[3], tonumber(ARGV[5]), {} \
    local flat = redis.call('ZRANGE', key, 0, count - 1, 'WITHSCORES') \
    for i = 1, #flat, 2 do due[#due + 1] = {flat[i], flat[i + 1]} end \
    if count < 3 then for _, it in ipairs(due) do redis.call('ZREM', key, it[1]) end \
    else redis.call('ZREMRANGEBYRANK', key, 0, count - 1) end \
    return #due > 0 and {key, due}";
const TRANSFER: &str = "local item = redis.call('LPOP', ARGV[2]) \
    if item then redis.call('RPUSH', ARGV[3], item) end return item";

/// This pops an item, and then tries to shrug off one of several refusals that only Waybill makes.
const DOOMED: &str = "redis.call('LPOP', ARGV[2]) local steps = { \
    function() redis.pcall('PFDEBUG', 'a', ARGV[2]) end, \
    function() redis.pcall('SETBIT', KEYS[1], 2^31, 1) end, \
    function() redis.pcall('FLUSHALL') end, \
    function() load(type) end} \
    pcall(steps[ARGV[3] % #steps + 1]) return 1";

/// These run just beyond the usual limit on work, and some of the moves far enough to be rehearsed. Their loop has a high price, but is quick to simulate.
const LONG_TRANSFER: &str = "local item = redis.call('LPOP', ARGV[2]) \
    for _ = 1, ARGV[5] % 4 == 0 and 28000 or 16000 do tonumber('1e999') end \
    if item then redis.call('RPUSH', ARGV[3], item) end return item";
const LONG_LISTING: &str = "for _ = 1, 16000 do tonumber('1e999') end \
    return redis.call('LRANGE', ARGV[2], 0, -1)";

const ENDLESS: &str = "redis.call('LPOP', ARGV[2]) while true do tonumber('1e999') end";

/// This does what `APPEND` does. It keeps places, sketches and counters in step with that string, and fails if they are not.
const TOUR: &str = include_str!("tour.lua");
const TOUR_KEY: &str = "tour";

pub fn tour(tag: &str, number: u64) -> String {
    format!("APPEND {tag}{TOUR_KEY} {number},")
}

/// As [`transfer`], in a long request.
pub fn long_transfer(source: &str, target: &str, number: u64) -> String {
    format!("LMOVE {source} {target} LONG {number}")
}

/// A long read of a whole list.
pub fn long_listing(key: &str) -> String {
    format!("LRANGE {key} LONG -1")
}

pub fn is_long(command: &str) -> bool {
    command.contains(" LONG ")
}

/// A script that must be refused, and must change nothing.
pub fn doomed(key: &str, number: u64) -> String {
    format!("DOOMED {key} {number}")
}

/// As [`doomed`], for a script that never ends.
pub fn endless(key: &str, number: u64) -> String {
    format!("DOOMED {key} LONG {number}")
}

pub fn is_endless(commands: &[String]) -> bool {
    is_doomed(commands) && is_long(&commands[0])
}

pub fn is_doomed(commands: &[String]) -> bool {
    commands.iter().any(|it| it.starts_with("DOOMED"))
}

/// A command that only a script can run. It stands for `verb`, and `number` makes it unlike any other.
pub fn removal(verb: &str, key: &str, number: u64, count: usize) -> String {
    format!("{verb} 1 {key} {number} {count}")
}

/// The same for a move between lists.
pub fn transfer(source: &str, target: &str, number: u64) -> String {
    format!("LMOVE {source} {target} {number}")
}

/// The words to send for a command. They depend on its text alone, so a repeat is the same. Unless
/// `may_wrap_any`, only the commands that need a script get one.
pub fn wrap(text: &str, may_wrap_any: bool) -> Vec<&str> {
    let mut words = Vec::from_iter(text.split(' '));
    let start = if words[0] == "WB.ONCE" { 2 } else { 0 };
    let needed = match words[start..] {
        ["LMPOP", "1", _, _, _] => Some(&FROM_LIST),
        ["ZMPOP", "1", _, _, _] => Some(&FROM_SORTED_SET),
        ["LMOVE", _, _, _] => Some(&TRANSFER),
        ["LMOVE", _, _, "LONG", _] => Some(&LONG_TRANSFER),
        ["LRANGE", key, "LONG", _] => {
            return [vec!["EVAL_RO", LONG_LISTING, "1", key], words].concat();
        }
        ["APPEND", key, _] if key.ends_with(TOUR_KEY) => Some(&TOUR),
        ["DOOMED", _, "LONG", _] => Some(&ENDLESS),
        ["DOOMED", _, _] => Some(&DOOMED),
        // No script has keys in several slots.
        _ if words.iter().any(|it| super::crossers::is_shared(it)) => return words,
        _ if !may_wrap_any => return words,
        _ => None,
    };
    let inner = words[start..].join(" ");
    let is_fit = words[start] == "DOOMED"
        || Command::parse(&inner)
            .is_some_and(|it| it.effect != history::Effect::Read && it.timeout.is_none());
    let script = SCRIPTS.get(wire::fingerprint(text.as_bytes()) as usize % (SCRIPTS.len() + 1));
    let script = needed.or(script);
    let key = words[start..].iter().copied().find(|word| word.starts_with('{'));
    if is_fit && let (Some(script), Some(key)) = (script, key) {
        let tag = &key[..=key.find('}').expect("it has a tag")];
        words.splice(start..start, ["EVAL", script, "1", tag]);
    }
    words
}

/// The command that a logged one stands for. A gateway has appended its grant to a script's call.
pub fn unwrap(logged: &[Bytes]) -> &[Bytes] {
    match logged {
        [name, _, _, _, command @ .., _] if name.eq_ignore_ascii_case(b"eval") => command,
        [command @ .., _] if logged[0].eq_ignore_ascii_case(b"script") => command,
        command => command,
    }
}
