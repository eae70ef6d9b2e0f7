//! The commands that a gateway runs itself. Data commands have their table in `keyspace`.

use ::cluster::Role;
use bytes::Bytes;
use keyspace::KeySpec;
use keyspace::TopicKind::{Channel, Pattern, ShardChannel};

use super::call::{Action, Call, Handled};
use super::catalog::{self, Description};
use super::subscriptions::{subscribe, unsubscribe};
use super::{
    clients, cluster, guarantees, handshake, info, login, moves, replication, transaction,
};

type Run = fn(&mut Call, &[Bytes]) -> Handled;

pub struct LocalCommand {
    pub description: Description,
    pub run: Run,
    /// The least role that may run it. Absent if a client may run it before it has logged in.
    pub role: Option<Role>,
    /// It reads or changes something that commands in flight depend on, and so waits for them.
    pub waits_for_replies: bool,
    pub in_multi: InMulti,
    /// It ends the open transaction even if it has the wrong number of arguments.
    pub ends_transaction: bool,
    /// Redis has the same errors for it, so one of them need not spoil a transaction.
    pub fails_as_in_redis: bool,
    /// Its second word says what it does.
    pub has_subcommands: bool,
    /// `MONITOR` shows it. As in Redis, that leaves out the commands which could carry a secret.
    pub is_monitored: bool,
}

/// What becomes of a command between `MULTI` and `EXEC`.
#[derive(Clone, Copy, PartialEq)]
pub enum InMulti {
    /// It changes the connection, which could not be undone if the transaction failed.
    Refused,
    /// It changes nothing, so it is answered at once, and the answer is kept for `EXEC`.
    Queued,
    /// Its handler decides.
    Runs,
}
use InMulti::{Queued, Refused, Runs};

const CLUSTER: &str = "cluster";
const CONNECTION: &str = "connection";
const SERVER: &str = "server";
const MULTI: &str = "transactions";
const PUBSUB: &str = "pubsub";
const OURS: &str = "waybill";

#[rustfmt::skip]
pub const COMMANDS: &[LocalCommand] = &[
    row(MULTI, "discard", 1, Runs, transaction::discard)
        .doc("", "Drops the open transaction."),
    LocalCommand { ends_transaction: true, ..row(MULTI, "exec", 1, Runs, transaction::exec) }
        .doc("", "Runs the open transaction as one step of the order."),
    row(MULTI, "multi", 1, Runs, transaction::multi)
        .doc("", "Opens a transaction."),
    row(MULTI, "unwatch", 1, Queued, transaction::unwatch)
        .doc("", "Forgets the watched keys."),
    row(MULTI, "watch", -2, Runs, transaction::watch).keys(1, -1)
        .doc("key [key ...]", "Makes EXEC fail if anyone, in any region, changes these keys first."),

    row(CONNECTION, "auth", -2, Refused, login::auth).alone().needs(None)
        .doc("[user] password", "Logs in."),
    row(CONNECTION, "client", -2, Refused, clients::client).subcommands().alone()
        .doc("<ID | GETNAME | SETNAME | SETINFO | REPLY | INFO | LIST | KILL | UNBLOCK | TRACKING | CACHING | GETREDIR \
              | TRACKINGINFO> ...",
             "Names, shows or ends connections to this node, or tells one when the keys that it has read change."),
    row(CONNECTION, "echo", 2, Queued, handshake::echo)
        .doc("message", "Returns the message."),
    row(CONNECTION, "hello", -1, Refused, handshake::hello).alone().needs(None)
        .doc("[version [AUTH user password] [SETNAME name]]", "Chooses RESP2 or RESP3."),
    LocalCommand { fails_as_in_redis: true, ..row(CONNECTION, "ping", -1, Queued, handshake::ping) }
        .doc("[message]", "Checks that this node is alive, though not that it can write."),
    row(CONNECTION, "quit", -1, Runs, handshake::quit).needs(None)
        .doc("", "Closes the connection once all before it is answered."),
    row(CONNECTION, "reset", 1, Runs, handshake::reset).alone().needs(None)
        .doc("", "Logs out, and drops the connection's name, settings and transaction."),
    row(CONNECTION, "select", 2, Runs, handshake::select)
        .doc("index", "Selects one of 16 databases. Each but 0 is whole on one shard."),

    row(PUBSUB, "psubscribe", -2, Refused, |call, args| subscribe(call, args, Pattern)).alone()
        .doc("pattern [pattern ...]", "Subscribes to the channels that fit patterns."),
    row(PUBSUB, "punsubscribe", -1, Refused, |call, args| unsubscribe(call, args, Pattern)).alone()
        .doc("[pattern ...]", "Ends subscriptions to these patterns, or to all."),
    row(PUBSUB, "ssubscribe", -2, Refused, |call, args| subscribe(call, args, ShardChannel)).alone().keys(1, -1)
        .doc("channel [channel ...]", "Subscribes to what SPUBLISH sends, on any node."),
    row(PUBSUB, "subscribe", -2, Refused, |call, args| subscribe(call, args, Channel)).alone()
        .doc("channel [channel ...]", "Subscribes to channels."),
    row(PUBSUB, "sunsubscribe", -1, Refused, |call, args| unsubscribe(call, args, ShardChannel)).alone().keys(1, -1)
        .doc("[channel ...]", "Ends SSUBSCRIBE for these channels, or for all."),
    row(PUBSUB, "unsubscribe", -1, Refused, |call, args| unsubscribe(call, args, Channel)).alone()
        .doc("[channel ...]", "Ends subscriptions to these channels, or to all."),

    row(SERVER, "acl", -2, Queued, super::acl::acl).subcommands().unmonitored()
        .doc("<WHOAMI | USERS | LIST | GETUSER name>", "Shows the users of the cluster file, and their permissions."),
    row(SERVER, "command", -1, Queued, command).subcommands()
        .doc("[COUNT | INFO | DOCS | LIST | GETKEYS] ...", "Describes commands."),
    row(SERVER, "config", -2, Queued, info::config).subcommands().unmonitored()
        .doc("<GET pattern [pattern ...] | SET notify-keyspace-events classes | RESETSTAT>",
             "Shows settings, under Redis's names, chooses the cluster's keyspace notifications, or clears the error counts."),
    row(SERVER, "info", -1, Queued, info::info)
        .doc("[section ...]", "Shows this node's state and counters."),
    row(SERVER, "role", 1, Queued, replication::role)
        .doc("", "Says that this node is a master, as every node is."),
    row(SERVER, "monitor", 1, Refused, monitor).unmonitored().alone().needs(Some(Role::Admin))
        .doc("", "Shows each command that this node takes up."),
    row(SERVER, "slowlog", -2, Refused, slowlog).subcommands().alone().needs(Some(Role::Admin))
        .doc("<GET [count] | LEN | RESET>", "Shows commands that this node took long to answer."),
    row(SERVER, "time", 1, Queued, info::time)
        .doc("", "Returns the date by the cluster's calendar."),
    row(SERVER, "wait", 3, Queued, replication::wait).alone()
        .doc("replicas timeout-ms", "Waits for the connection's writes, and says how many other regions must have them."),
    row(SERVER, "waitaof", 4, Queued, replication::waitaof).alone()
        .doc("local replicas timeout-ms", "The same, since a write is on disk when it is answered."),

    row(CLUSTER, "asking", 1, Queued, cluster::asking)
        .doc("", "Does nothing, since no node answers ASK."),
    row(CLUSTER, "cluster", -2, Queued, cluster::cluster).subcommands()
        .doc("<SLOTS | SHARDS | NODES | INFO | MYID | KEYSLOT key>",
             "Names this region's node for each slot. Only on the cluster address."),

    row(OURS, "readonly", 1, Refused, guarantees::readonly).alone()
        .doc("", "Allows stale reads while this node is cut off from a shard's majority. \
             Does nothing on the cluster address."),
    row(OURS, "readwrite", 1, Refused, guarantees::readwrite).alone()
        .doc("", "Ends stale reads, also those of a user with `stale_reads`. Does nothing on the cluster address."),
    row(OURS, "wb.ask", -2, Refused, super::history::ask).unmonitored().alone().needs(Some(Role::Admin))
        .doc("piece [piece ...]", "Passes a request to other nodes, for `waybill apply`, `waybill restart` and the like."),
    row(OURS, "wb.history", 3, Refused, super::history::search).alone()
        .doc("shard query", "Searches a shard's history of removed items, for `waybill history` and `waybill lost`."),
    row(OURS, "wb.hold", 2, Refused, guarantees::hold).alone()
        .doc("ms", "Lets writes wait this long through an outage. 0 turns it off."),
    row(OURS, "wb.hotkeys", -1, Refused, hot_keys).needs(Some(Role::Admin))
        .doc("[WORK | QUEUES]", "Lists the keys that this node's clients name most, each with its database, its \
             slot, and its reads and writes a second. `WORK` lists those that cost most, with their microseconds \
             of work a second and their main user instead. `QUEUES` lists the busiest queues of this node's \
             replicas, each with its database and what reports call it."),
    row(OURS, "wb.ledger", 2, Refused, super::ledger::keys_of_shard).alone()
        .doc("shard", "Is `WB.UNCLAIMED` with no key, for one shard."),
    row(OURS, "wb.move", -2, Refused, moves::run).alone().needs(Some(Role::Admin))
        .doc("<START from to slots [PACE bytes-per-second] | STATUS shard | CANCEL shard | CLOSE shard | ADOPT shard slots | DISCARD shard | EXCUSE shard absent [absent ...] | EXCUSE-LANE shard lane | OWNERS>",
             "Moves slots from one shard to another."),
    row(OURS, "wb.news", 1, Refused, super::history::news).alone()
        .doc("", "Tells the subcommands which shards and machines the cluster has now."),
    row(OURS, "wb.revise", 5, Refused, moves::revise).alone().needs(Some(Role::Admin))
        .doc("shard revision base edition", "Claims a revision of the cluster file, for `waybill apply`."),
    row(OURS, "wb.upgrade", 3, Refused, moves::upgrade).alone().needs(Some(Role::Admin))
        .doc("shard level", "Raises a shard's level for good. `waybill upgrade --finish` checks the nodes, and sends it."),
    row(OURS, "wb.once", -3, Refused, guarantees::once).keys(3, 3).needs(Some(Role::ReadWrite))
        .doc("id command [argument ...]", "Runs a write once, however often it is sent."),
    row(OURS, "wb.writes", 2, Refused, guarantees::writes).alone()
        .doc("<OVERLAPPED | STRICT>", "Begins a pipeline. A STRICT one ends at its first failed write."),
];

/// Every command that a node takes, from all tables.
pub fn catalog() -> impl Iterator<Item = Description> {
    catalog::data_commands().chain(COMMANDS.iter().map(|command| command.description))
}

fn command(_: &mut Call, args: &[Bytes]) -> Handled {
    catalog::command(&Vec::from_iter(catalog()), args).map(Action::Reply)
}

fn hot_keys(call: &mut Call, args: &[Bytes]) -> Handled {
    use resp::Reply;
    let queue = |it: &crate::QueueName| {
        let (name, alias) = (Reply::bulk(it.name.clone()), Reply::bulk(it.alias.clone()));
        Reply::Array(vec![name, Reply::Integer(it.database.into()), alias])
    };
    let reply = match &args[1..] {
        [] => call.server.sampler.load().hot_keys(),
        [word] if crate::words::is(word, "work") => call.server.sampler.load().costly_keys(),
        [word] if crate::words::is(word, "queues") => {
            Reply::Array(call.server.queue_names.iter().map(queue).collect())
        }
        _ => keyspace::errors::SYNTAX,
    };
    Ok(reply.into())
}

fn monitor(call: &mut Call, _: &[Bytes]) -> Handled {
    if call.profile.permissions.is_some() {
        return Err(resp::Reply::error(
            "NOPERM 'monitor' is only for users who may access everything",
        ));
    } else if !std::mem::replace(&mut call.profile.is_monitor, true) {
        call.server.monitors.add(call.profile.id);
    }
    Ok(resp::Reply::OK.into())
}

fn slowlog(call: &mut Call, args: &[Bytes]) -> Handled {
    call.server.slow_log.run(args).map(Action::Reply)
}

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
        role: Some(Role::ReadOnly),
        waits_for_replies: false,
        ends_transaction: false,
        fails_as_in_redis: false,
        has_subcommands: false,
        is_monitored: true,
        in_multi,
    }
}

impl LocalCommand {
    const fn alone(self) -> Self {
        LocalCommand { waits_for_replies: true, ..self }
    }

    const fn subcommands(self) -> Self {
        LocalCommand { has_subcommands: true, ..self }
    }

    const fn unmonitored(self) -> Self {
        LocalCommand { is_monitored: false, ..self }
    }

    const fn needs(self, role: Option<Role>) -> Self {
        LocalCommand { role, ..self }
    }

    /// Cluster clients choose a node by these arguments.
    const fn keys(mut self, first: usize, last: isize) -> Self {
        self.description.key_spec = KeySpec::Range { first, last, step: 1 };
        self
    }

    const fn doc(self, syntax: &'static str, summary: &'static str) -> Self {
        LocalCommand { description: self.description.doc(syntax, summary), ..self }
    }
}
