//! Helpers for reading a command's arguments, with Redis's own error texts.

use bytes::Bytes;
use keyspace::errors::{NOT_INTEGER, QUOTE_BYTES};
pub use keyspace::errors::{SYNTAX, arity as wrong_arity, quote};
use resp::Reply;

pub fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

pub fn integer(word: &[u8]) -> Result<i64, Reply> {
    resp::parse_integer(word).ok_or(NOT_INTEGER)
}

/// Clients look for these words to learn what a server lacks.
pub fn unknown(args: &[Bytes]) -> Reply {
    let mut shown = String::new();
    for arg in &args[1..] {
        let Some(room @ 1..) = QUOTE_BYTES.checked_sub(shown.len()) else { break };
        shown += &format!("'{}' ", quote(&arg[..arg.len().min(room)]));
    }
    let name = quote(&args[0]);
    Reply::error(format!("ERR unknown command '{name}', with args beginning with: {shown}"))
}

/// The error for a subcommand that fits none of `verbs`, which are the lines of its command's help.
pub fn misused(args: &[Bytes], verbs: &[&str]) -> Reply {
    let (name, verb) = (quote(&args[0]), quote(&args[1]));
    let mut known = verbs.iter().filter_map(|line| line.split(' ').next()).chain(["help"]);
    if known.any(|known| is(&args[1], known)) {
        return wrong_arity(&format!("{name}|{verb}").to_lowercase());
    }
    Reply::error(format!("ERR unknown subcommand '{verb}'. Try {} HELP.", name.to_uppercase()))
}

pub fn help(name: &str, verbs: &[&str]) -> Reply {
    Reply::Array(verbs.iter().map(|verb| Reply::Simple(format!("{name} {verb}").into())).collect())
}
