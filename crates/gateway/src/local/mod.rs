//! Decides what a command means, and runs those that concern only its connection or this node.

pub mod catalog;
mod causality;
pub mod client_command;
mod connection;
pub mod info;
pub mod login;
pub mod slowlog;
mod table;
mod transaction;

use std::time::Duration;

use bytes::Bytes;
use keyspace::errors::{NOT_INTEGER, QUOTE_BYTES, SYNTAX, arity as wrong_arity, quote};
use keyspace::fits_arity;
use resp::{Args, Protocol, Reply};

use crate::client::Client;
use crate::context::Context;
use crate::plan::{Checked, Plan, Planner};
use table::{COMMANDS, InMulti, LocalCommand};
pub use transaction::{Kept, Transaction};

const NO_CLOCK: &str = "TRYAGAIN this node has not yet learnt the time from a replica";

pub enum Action {
    Reply(Reply),
    Send(Plan),
    /// Send the plan, and watch these keys from the stamps that it brings.
    Watch(Plan, Vec<Bytes>),
    /// Ask again once every earlier command has been answered.
    Defer(Args),
    /// Send a transaction, and put these replies among its own.
    Exec(Plan, Kept),
    /// Have the gateway run [`client_command::survey`], which needs the other clients.
    Survey(Args),
}

impl From<Reply> for Action {
    fn from(reply: Reply) -> Action {
        Action::Reply(reply)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Consistency {
    /// Includes all that was committed before the connection opened.
    #[default]
    Causal,
    /// Includes all that was committed before the read arrived.
    Linearizable,
    /// Causal, but as for a client with no past.
    ReadOnly,
}

/// What a client has chosen for its connection.
#[derive(Default)]
pub struct Settings {
    pub protocol: Protocol,
    pub name: Bytes,
    pub user: Bytes,
    pub library: String,
    pub library_version: String,
    pub consistency: Consistency,
    /// How long its writes may wait out an outage.
    pub hold: Duration,
    /// Its writes stop at the first that fails: see [`crate::client::strict`].
    pub is_strict: bool,
}

/// An `Err` is a reply like any other, so that `?` can return one.
type Handled = Result<Action, Reply>;

/// `is_in_turn` says that every earlier command of the connection has been answered.
pub fn interpret(
    client: &mut Client,
    args: Args,
    is_in_turn: bool,
    context: &mut Context,
) -> Action {
    let is_queueing = client.transaction.is_open();
    let checked = Checked::new(&args);
    let is_write = matches!(&checked, Some(Ok(checked)) if checked.is_write());
    if let Err(refusal) = login::authorize(client, &args, is_write) {
        return client.transaction.spoil(refusal).into();
    }
    let command = match checked {
        Some(Ok(checked)) if is_queueing => {
            return client.transaction.queue(checked, args, context.config.limits).into();
        }
        Some(Ok(checked)) => {
            return planner(client, context)
                .command(checked, args)
                .map_or_else(Action::Reply, Action::Send);
        }
        Some(Err(reply)) => Err(reply),
        None => find(&args),
    };
    match command {
        Err(reply) => refuse(client, &args, reply).into(),
        Ok(command) if is_queueing && command.in_multi != InMulti::Runs => {
            transaction::queue_local(client, command, &args, context).into()
        }
        Ok(command) if command.is_in_turn && !is_in_turn => Action::Defer(args),
        Ok(command) => (command.run)(client, &args, context).unwrap_or_else(Action::Reply),
    }
}

/// Answers a command that is unknown, or has the wrong number of arguments.
fn refuse(client: &mut Client, args: &[Bytes], error: Reply) -> Reply {
    if is(&args[0], "post") || is(&args[0], "host:") {
        // A web page can make a browser send HTTP here, with commands in the body.
        client.stop_parsing();
    } else if is(&args[0], "exec") {
        client.transaction = Transaction::default();
        return Reply::error(
            "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' \
             command",
        );
    }
    client.transaction.spoil(error)
}

fn planner(client: &Client, context: &Context) -> Planner {
    Planner { shards: context.shards.len(), protocol: client.settings.protocol }
}

fn find(args: &[Bytes]) -> Result<&'static LocalCommand, Reply> {
    let command = COMMANDS.iter().find(|command| is(&args[0], command.description.name));
    let command = command.ok_or_else(|| unknown(args))?;
    let catalog::Description { name, arity, .. } = command.description;
    if fits_arity(arity, args) { Ok(command) } else { Err(wrong_arity(name)) }
}

/// In Redis's words, which clients look for to learn what a server lacks.
fn unknown(args: &[Bytes]) -> Reply {
    let mut shown = String::new();
    for arg in &args[1..] {
        let Some(room @ 1..) = QUOTE_BYTES.checked_sub(shown.len()) else { break };
        shown += &format!("'{}' ", quote(&arg[..arg.len().min(room)]));
    }
    let name = quote(&args[0]);
    Reply::error(format!("ERR unknown command '{name}', with args beginning with: {shown}"))
}

/// The error for a subcommand that fits none of `verbs`, which are lines of its command's help.
fn misused(args: &[Bytes], verbs: &[&str]) -> Reply {
    let (name, verb) = (quote(&args[0]), quote(&args[1]));
    if verbs
        .iter()
        .filter_map(|line| line.split(' ').next())
        .chain(["help"])
        .any(|it| is(&args[1], it))
    {
        return wrong_arity(&format!("{name}|{verb}").to_lowercase());
    }
    Reply::error(format!("ERR unknown subcommand '{verb}'. Try {} HELP.", name.to_uppercase()))
}

fn help(name: &str, verbs: &[&str]) -> Reply {
    Reply::Array(verbs.iter().map(|verb| Reply::Simple(format!("{name} {verb}").into())).collect())
}

fn integer(word: &[u8]) -> Result<i64, Reply> {
    resp::parse_integer(word).ok_or(NOT_INTEGER)
}

fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}
