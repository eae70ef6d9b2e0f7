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

/// The words to send for a command. They depend on its text alone, so a repeat is the same.
pub fn wrap(text: &str) -> Vec<&str> {
    let mut words = Vec::from_iter(text.split(' '));
    let start = if words[0] == "WB.ONCE" { 2 } else { 0 };
    let inner = words[start..].join(" ");
    let is_fit = Command::parse(&inner)
        .is_some_and(|it| it.effect != history::Effect::Read && it.timeout.is_none());
    let script = SCRIPTS.get(wire::fingerprint(text.as_bytes()) as usize % (SCRIPTS.len() + 1));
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
        command => command,
    }
}
