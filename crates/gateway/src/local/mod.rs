//! Decides what a command means, and runs those that concern only its connection or this node.

mod causality;
mod connection;
pub mod login;
mod transaction;

use std::time::Duration;

use bytes::Bytes;
use resp::{Args, Protocol, Reply};

use crate::client::Client;
use crate::context::Context;
use crate::plan::{Checked, Plan, Planner};
pub use transaction::Transaction;

pub enum Action {
    Reply(Reply),
    Send(Plan),
    /// Send the plan, and watch these keys from the stamps that it brings.
    Watch(Plan, Vec<Bytes>),
    /// Ask again once every earlier command has been answered.
    Defer(Args),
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
    pub consistency: Consistency,
    /// How long its writes may wait out an outage.
    pub hold: Duration,
}

/// An `Err` is a reply like any other, so that `?` can return one.
type Handled = Result<Action, Reply>;

#[derive(Clone, Copy, PartialEq)]
enum When {
    /// It neither reads nor changes anything that a command in flight does.
    AtOnce,
    /// After every earlier command has been answered.
    InTurn,
    /// At once, even between `MULTI` and `EXEC`.
    Always,
}

struct LocalCommand {
    name: &'static str,
    /// As in Redis: the number of words, or minus the least number.
    arity: i32,
    when: When,
    run: fn(&mut Client, &[Bytes], &mut Context) -> Handled,
}

const fn command(
    name: &'static str,
    arity: i32,
    when: When,
    run: fn(&mut Client, &[Bytes], &mut Context) -> Handled,
) -> LocalCommand {
    LocalCommand { name, arity, when, run }
}

const COMMANDS: &[LocalCommand] = &[
    command("ping", -1, When::AtOnce, connection::ping),
    command("echo", 2, When::AtOnce, connection::echo),
    command("select", 2, When::AtOnce, connection::select),
    command("auth", -2, When::InTurn, login::auth),
    command("hello", -1, When::InTurn, connection::hello),
    command("client", -2, When::InTurn, connection::client),
    command("quit", -1, When::Always, connection::quit),
    command("multi", 1, When::Always, transaction::multi),
    command("exec", 1, When::Always, transaction::exec),
    command("discard", 1, When::Always, transaction::discard),
    command("watch", -2, When::Always, transaction::watch),
    command("unwatch", 1, When::AtOnce, transaction::unwatch),
    command("readonly", 1, When::InTurn, causality::readonly),
    command("readwrite", 1, When::InTurn, causality::readwrite),
    command("wb.reads", 2, When::InTurn, causality::reads),
    command("wb.token", 1, When::InTurn, causality::token),
    command("wb.after", 2, When::InTurn, causality::after),
    command("wb.hold", 2, When::InTurn, causality::hold),
    command("wb.once", -3, When::AtOnce, causality::once),
];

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
        Err(reply) => client.transaction.spoil(reply).into(),
        Ok(command) if is_queueing && command.when != When::Always => {
            let text = format!("ERR '{}' is not supported inside MULTI", command.name);
            client.transaction.spoil(Reply::error(text)).into()
        }
        Ok(command) if command.when == When::InTurn && !is_in_turn => Action::Defer(args),
        Ok(command) => (command.run)(client, &args, context).unwrap_or_else(Action::Reply),
    }
}

fn planner(client: &Client, context: &Context) -> Planner {
    Planner { shards: context.shards.len(), protocol: client.settings.protocol }
}

fn find(args: &[Bytes]) -> Result<&'static LocalCommand, Reply> {
    let Some(command) = COMMANDS.iter().find(|command| is(&args[0], command.name)) else {
        return Err(Reply::error(format!("ERR unknown command '{}'", quote(&args[0]))));
    };
    let count = args.len() as i64;
    let arity = i64::from(command.arity);
    if count == arity || arity < 0 && count >= -arity {
        Ok(command)
    } else {
        Err(wrong_arity(command.name))
    }
}

fn wrong_arity(name: &str) -> Reply {
    Reply::error(format!("ERR wrong number of arguments for '{name}' command"))
}

fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

/// A client's word, cut short, for an error message.
fn quote(word: &[u8]) -> String {
    String::from_utf8_lossy(&word[..word.len().min(128)]).into_owned()
}
