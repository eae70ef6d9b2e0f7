//! The subcommands of `FUNCTION`.

use bytes::Bytes;
use resp::Reply;

use crate::scripts::is;

#[derive(Clone, Copy)]
pub enum FunctionCommand<'a> {
    Change(LibraryChange<'a>),
    List { pattern: Option<&'a Bytes>, with_code: bool },
    Dump,
    Stats,
    Kill,
    Help,
}

#[derive(Clone, Copy)]
pub enum LibraryChange<'a> {
    Load { source: &'a Bytes, replaces: bool },
    Restore { dump: &'a Bytes, replaces: bool, flushes: bool },
    Delete(&'a Bytes),
    Flush,
}

impl<'a> FunctionCommand<'a> {
    pub(crate) fn parse(verb: &[u8], args: &'a [Bytes]) -> Result<FunctionCommand<'a>, Reply> {
        use LibraryChange::{Delete, Flush, Load, Restore};
        let refuse = |text: String| Err(Reply::error(format!("ERR {text}")));
        let change = match (quote(verb).to_ascii_lowercase().as_str(), args) {
            ("list", _) => return parse_list(args),
            ("dump", []) => return Ok(FunctionCommand::Dump),
            ("stats", []) => return Ok(FunctionCommand::Stats),
            ("kill", []) => return Ok(FunctionCommand::Kill),
            ("help", []) => return Ok(FunctionCommand::Help),
            ("load", [options @ .., source]) => {
                match options.iter().find(|it| !is(it, "replace")) {
                    Some(word) => return refuse(format!("Unknown option given: {}", quote(word))),
                    None => Load { source, replaces: !options.is_empty() },
                }
            }
            ("restore", [dump, policy @ ..]) if policy.len() < 2 => {
                let [appends, replaces, flushes] =
                    ["append", "replace", "flush"].map(|name| policy.iter().any(|it| is(it, name)));
                if !(policy.is_empty() || appends || replaces || flushes) {
                    return refuse("Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.".into());
                }
                Restore { dump, replaces, flushes }
            }
            ("delete", [name]) => Delete(name),
            ("flush", []) => Flush,
            ("flush", [mode]) if is(mode, "sync") || is(mode, "async") => Flush,
            ("flush", [_]) => {
                return refuse("FUNCTION FLUSH only supports SYNC|ASYNC option".into());
            }
            (verb @ ("flush" | "restore"), [_, _, ..]) => {
                return refuse(format!(
                    "unknown subcommand or wrong number of arguments for '{verb}'. Try FUNCTION HELP."
                ));
            }
            (verb @ ("load" | "restore" | "delete" | "dump" | "stats" | "kill" | "help"), _) => {
                return refuse(format!("wrong number of arguments for 'function|{verb}' command"));
            }
            _ => {
                return refuse(format!("unknown subcommand '{}'. Try FUNCTION HELP.", quote(verb)));
            }
        };
        Ok(FunctionCommand::Change(change))
    }
}

fn parse_list(args: &[Bytes]) -> Result<FunctionCommand<'_>, Reply> {
    let (mut pattern, mut with_code, mut words) = (None, false, args.iter());
    while let Some(word) = words.next() {
        if is(word, "withcode") && !with_code {
            with_code = true;
        } else if is(word, "libraryname") && pattern.is_none() {
            pattern =
                Some(words.next().ok_or(Reply::error("ERR library name argument was not given"))?);
        } else {
            return Err(Reply::error(format!("ERR Unknown argument {}", quote(word))));
        }
    }
    Ok(FunctionCommand::List { pattern, with_code })
}

fn quote(word: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(128)])
}
