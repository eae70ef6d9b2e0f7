//! The commands that a gateway runs itself. Data commands have their table in `keyspace`.

use bytes::Bytes;
use keyspace::KeySpec;

use super::catalog::{self, Description};
use super::{Handled, causality, client_command, connection, info, login, slowlog, transaction};
use crate::client::Client;
use crate::context::Context;

type Run = fn(&mut Client, &[Bytes], &mut Context) -> Handled;

pub struct LocalCommand {
    pub description: Description,
    pub run: Run,
    /// It reads or changes something that commands in flight do, and so waits for their replies.
    pub is_in_turn: bool,
    pub in_multi: InMulti,
}

/// What becomes of a command between `MULTI` and `EXEC`.
#[derive(Clone, Copy, PartialEq)]
pub enum InMulti {
    /// It changes the connection, which could not be undone if the transaction failed.
    Refused,
    /// It changes nothing, so it is answered at once, and the answer is kept for `EXEC`.
    Queued,
    /// It is not part of the transaction.
    Runs,
}
use InMulti::{Queued, Refused, Runs};

const CONNECTION: &str = "connection";
const SERVER: &str = "server";
const MULTI: &str = "transactions";
const OURS: &str = "waybill";

#[rustfmt::skip]
pub const COMMANDS: &[LocalCommand] = &[
    row(MULTI, "discard", 1, Runs, transaction::discard)
        .doc("", "Drops the open transaction."),
    row(MULTI, "exec", 1, Runs, transaction::exec)
        .doc("", "Runs the open transaction as one step of the order."),
    row(MULTI, "multi", 1, Runs, transaction::multi)
        .doc("", "Opens a transaction."),
    row(MULTI, "unwatch", 1, Queued, transaction::unwatch)
        .doc("", "Forgets the watched keys."),
    row(MULTI, "watch", -2, Runs, transaction::watch).all_keys()
        .doc("key [key ...]", "Makes EXEC fail if anyone, in any region, changes these keys first."),

    row(CONNECTION, "auth", -2, Refused, login::auth).in_turn()
        .doc("[user] password", "Logs in."),
    row(CONNECTION, "client", -2, Refused, client_command::client).in_turn()
        .doc("<ID | GETNAME | SETNAME | SETINFO | INFO | LIST | KILL | UNBLOCK> ...",
             "Names, shows or ends connections to this node."),
    row(CONNECTION, "echo", 2, Queued, connection::echo)
        .doc("message", "Returns the message."),
    row(CONNECTION, "hello", -1, Refused, connection::hello).in_turn()
        .doc("[version [AUTH user password] [SETNAME name]]", "Chooses RESP2 or RESP3."),
    row(CONNECTION, "ping", -1, Queued, connection::ping)
        .doc("[message]", "Checks that this node is alive, though not that it can write."),
    row(CONNECTION, "quit", -1, Runs, connection::quit)
        .doc("", "Closes the connection once all before it is answered."),
    row(CONNECTION, "reset", 1, Runs, connection::reset).in_turn()
        .doc("", "Logs out, and drops the connection's name, settings and transaction."),
    row(CONNECTION, "select", 2, Queued, connection::select)
        .doc("0", "Selects the only database."),

    row(SERVER, "command", -1, Queued, catalog::command)
        .doc("[COUNT | INFO | DOCS | LIST | GETKEYS] ...", "Describes commands."),
    row(SERVER, "config", -2, Queued, info::config)
        .doc("GET pattern [pattern ...]", "Shows settings, under Redis's names."),
    row(SERVER, "info", -1, Queued, info::info)
        .doc("[section ...]", "Shows this node's state and counters."),
    row(SERVER, "slowlog", -2, Refused, slowlog::slowlog).in_turn()
        .doc("<GET [count] | LEN | RESET>", "Shows commands that this node took long to answer."),
    row(SERVER, "time", 1, Queued, info::time)
        .doc("", "Returns the time that the replicas agree on."),

    row(OURS, "readonly", 1, Refused, causality::readonly).in_turn()
        .doc("", "Reads as a client with no past, which works in a region that is cut off."),
    row(OURS, "readwrite", 1, Refused, causality::readwrite).in_turn()
        .doc("", "Ends READONLY."),
    row(OURS, "wb.after", 2, Refused, causality::after).in_turn()
        .doc("token", "Makes this connection see all that the token's connection had seen."),
    row(OURS, "wb.hold", 2, Refused, causality::hold).in_turn()
        .doc("ms", "Lets writes wait this long through an outage. 0 turns it off."),
    row(OURS, "wb.once", -3, Refused, causality::once)
        .doc("id command [argument ...]", "Runs a write once, however often it is sent."),
    row(OURS, "wb.reads", 2, Refused, causality::reads).in_turn()
        .doc("<CAUSAL | LINEARIZABLE>", "Chooses how fresh this connection's reads must be."),
    row(OURS, "wb.token", 1, Refused, causality::token).in_turn()
        .doc("", "Returns a token for all that this connection has written or read."),
    row(OURS, "wb.writes", 2, Refused, causality::writes).in_turn()
        .doc("<OVERLAPPED | STRICT>", "Begins a pipeline. A STRICT one ends at its first failed write."),
];

const fn row(
    group: &'static str,
    name: &'static str,
    arity: i32,
    in_multi: InMulti,
    run: Run,
) -> LocalCommand {
    LocalCommand {
        description: Description::new(group, name, arity),
        run,
        is_in_turn: false,
        in_multi,
    }
}

impl LocalCommand {
    const fn in_turn(self) -> Self {
        LocalCommand { is_in_turn: true, ..self }
    }

    const fn all_keys(mut self) -> Self {
        self.description.key_spec = KeySpec::Range { first: 1, last: -1, step: 1 };
        self
    }

    const fn doc(self, syntax: &'static str, summary: &'static str) -> Self {
        LocalCommand { description: self.description.doc(syntax, summary), ..self }
    }
}
