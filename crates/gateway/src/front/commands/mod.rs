//! Decides what a command means, and runs those that concern only its connection or this node.
//!
//! `table` lists those commands, and the other files hold their handlers. A data command is only
//! authorized here, and handed to the planner.

mod acl;
mod call;
mod catalog;
pub mod clients;
mod cluster;
mod guarantees;
mod handshake;
mod history;
mod info;
mod ledger;
mod login;
mod moves;
mod notifications;
mod permissions;
pub mod preview;
mod replication;
mod scripts;
mod subscriptions;
mod table;
pub mod tracking;
mod transaction;

use bytes::Bytes;
use keyspace::Scope;
use resp::{Args, Reply};

use crate::front::connection::Transaction;
use crate::node::calls::Row;
use crate::node::topology::Topology;
use crate::pipeline::plan::{DataCommand, Recognised};
use crate::pipeline::scan;
use crate::words::{is, unknown, wrong_arity};
pub use call::{Action, Call};
pub use catalog::Description;
pub use login::{STRANGER_LIMITS, log_in_by_certificate};
pub use table::catalog;
use table::{COMMANDS, InMulti, LocalCommand};

/// `is_idle` says that every earlier command of the connection has been answered.
#[inline]
pub fn interpret(call: &mut Call, args: Args, is_idle: bool) -> Action {
    if call.pubsub.subscriber(call.profile.id).is_some() {
        match subscriptions::admits(call, &args[0]) {
            Ok(true) => {}
            Ok(false) => return Action::Defer(args),
            Err(refusal) => return refusal.into(),
        }
    }
    if let Some(tracker) = &mut call.profile.tracking
        && !call.profile.transaction.is_open()
    {
        tracker.begin_request(&args[0]);
    }
    let handled = match DataCommand::recognise(args) {
        Recognised::Data(command) => {
            let action = interpret_data(call, command);
            if let (Action::Reply(Reply::Error(_)), Some(row)) = (&action, call.profile.last_row) {
                call.server.calls.note_rejection(row);
            }
            return action;
        }
        Recognised::Malformed(spec, error) => {
            if let Some(row) = spec.map(row_of) {
                call.server.calls.note(row);
                call.server.calls.note_rejection(row);
            }
            Err(login::refuse_stranger(call.profile).unwrap_or(error))
        }
        Recognised::Other(args) => interpret_local(call, args, is_idle),
    };
    handled.unwrap_or_else(|error| call.profile.transaction.spoil(error).into())
}

#[inline]
fn interpret_data(call: &mut Call, mut command: DataCommand) -> Action {
    call.profile.last_row = row_in_catalog(&command);
    if let Some(row) = call.profile.last_row {
        call.server.calls.note(row);
        let has_verb = command.spec().is_some_and(|it| it.has_subcommands);
        let verb = command.args().get(1).filter(|_| has_verb);
        call.profile.note_command(call.server.calls.name(row), verb);
    }
    let allowed = login::authorize(call.profile, &command.args()[0], Some(command.role()));
    let listing = match allowed.and_then(|()| permissions::check_data(call.profile, &command)) {
        Ok(listing) => listing,
        Err(refusal) => return call.profile.transaction.spoil(refusal).into(),
    };
    show_to_monitors(call, command.args());
    if let Some((tracker, spec)) = call.profile.tracking.as_mut().zip(command.spec())
        && !call.profile.transaction.is_spoilt()
    {
        tracker.note_command(call.profile.database, spec, command.args());
    }
    if command.is_scripting() {
        if let Err(refusal) = scripts::authorize(call, &command) {
            return call.profile.transaction.spoil(refusal).into();
        }
        if !call.profile.transaction.is_open() {
            return scripts::plan(call, command).unwrap_or_else(Action::Reply);
        }
    }
    if call.profile.transaction.is_open() {
        let max_bytes = call.server.config.limits.max_request_bytes;
        return call.profile.transaction.queue(command, max_bytes).into();
    }
    if listing.is_some() {
        permissions::confine_listing(call, &mut command);
    }
    // A cluster client does not know our own commands, and sends them to only one node.
    let is_added_up = !command.scope().is_keyed() && command.spec().is_some();
    let topology = || Topology::at(call.profile.entrance, &call.server.config, call.shards);
    let planned = match is_added_up.then(topology).flatten() {
        Some(topology) => {
            if crate::front::share::needs_whole_list(&command)
                && let Err(refusal) = call.server.lists.check(
                    call.profile.peer.ip(),
                    &mut call.profile.bypassed_homes,
                    &topology,
                )
            {
                return refusal.into();
            }
            crate::front::share::plan(
                &call.planner(),
                &topology,
                &call.profile.bypassed_homes,
                command,
            )
        }
        None if matches!(command.scope(), Scope::Cursor)
            && !call.profile.database.is_undivided() =>
        {
            scan::plan(&call.planner(), &call.profile.database.slots().into(), command.into_args())
        }
        None if command.spec().is_some_and(|it| it.group == keyspace::Group::PubSub) => {
            call.plan_anywhere(command)
        }
        None => call.planner().command(command),
    };
    match (planned, listing) {
        (Ok(planned), None) => Action::Send(planned),
        (Ok(planned), Some(listing)) => call.planner().filter(planned, listing).into(),
        (Err(reply), _) => reply.into(),
    }
}

#[inline]
fn show_to_monitors(call: &mut Call, args: &[Bytes]) {
    if !call.server.monitors.is_empty() {
        let date = call.shards.time_of_day(call.now).unwrap_or_default();
        call.server.monitors.note(date, call.profile.database, call.profile.peer, args);
    }
}

#[inline]
fn row_in_catalog(command: &DataCommand) -> Option<Row> {
    // The few data commands that have no row in the keyspace's table are rarely sent.
    let by_name = || catalog().position(|it| is(&command.args()[0], it.name)).map(|it| it as Row);
    command.spec().map(row_of).or_else(by_name)
}

/// The catalog begins with the keyspace's table.
#[inline]
pub fn row_of(spec: &'static keyspace::Command) -> Row {
    keyspace::commands().element_offset(spec).expect("it is a row") as Row
}

/// An `Err` also spoils the open transaction.
fn interpret_local(call: &mut Call, args: Args, is_idle: bool) -> Result<Action, Reply> {
    let Some(row) = COMMANDS.iter().position(|it| is(&args[0], it.description.name)) else {
        let is_across_databases = is(&args[0], "move") || is(&args[0], "swapdb");
        let error = login::refuse_stranger(call.profile)
            .or(is_across_databases.then_some(keyspace::errors::OTHER_DATABASE))
            .unwrap_or_else(|| unknown(&args));
        // A web page can make a browser send HTTP here, with commands in the body.
        let is_http = is(&args[0], "post") || is(&args[0], "host:");
        return if is_http { Ok(Action::Close(error)) } else { Err(error) };
    };
    let command = &COMMANDS[row];
    let handled = run_local(call, command, &args, is_idle);
    // A command that is put off comes here again.
    if !matches!(handled, Ok(Action::Defer(_) | Action::CheckHomes(_) | Action::CheckPassword(..)))
    {
        let verb = args.get(1).filter(|_| command.has_subcommands);
        call.profile.note_command(command.description.name, verb);
        if handled.is_ok() && command.is_monitored {
            show_to_monitors(call, &args);
        }
        // These commands end the catalog.
        let row = (call.server.calls.rows() - COMMANDS.len() + row) as Row;
        call.profile.last_row = Some(row);
        call.server.calls.note(row);
        match &handled {
            Err(_) => call.server.calls.note_rejection(row),
            Ok(Action::Reply(Reply::Error(_))) => call.server.calls.note_failure(row),
            Ok(_) => {}
        }
    }
    handled
}

fn run_local(
    call: &mut Call,
    command: &LocalCommand,
    args: &Args,
    is_idle: bool,
) -> Result<Action, Reply> {
    login::authorize(call.profile, &args[0], command.role)?;
    if !keyspace::fits_arity(command.description.arity, args) {
        return Err(refuse_arity(call, command));
    }
    if call.profile.transaction.is_open() && command.in_multi != InMulti::Runs {
        return queue_in_transaction(call, command, args);
    }
    // A library sends `CLIENT CACHING` ahead of each read that it pipelines.
    let is_caching = || is(&args[0], "client") && is(&args[1], "caching");
    if command.waits_for_replies && !is_idle && !is_caching() {
        return Ok(Action::Defer(args.clone()));
    }
    Ok((command.run)(call, args).unwrap_or_else(Action::Reply))
}

fn refuse_arity(call: &mut Call, command: &LocalCommand) -> Reply {
    if !command.ends_transaction {
        return wrong_arity(command.description.name);
    }
    call.profile.transaction = Transaction::default();
    Reply::error(
        "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command",
    )
}

fn queue_in_transaction(
    call: &mut Call,
    command: &LocalCommand,
    args: &[Bytes],
) -> Result<Action, Reply> {
    if command.in_multi == InMulti::Refused {
        let name = command.description.name;
        return Err(Reply::error(format!("ERR '{name}' is not supported inside MULTI")));
    }
    let (Ok(Action::Reply(kept)) | Err(kept)) = (command.run)(call, args) else {
        unreachable!("a command that can be queued answers at once")
    };
    // What Redis might have run, such as `CONFIG SET`, must not fail while the rest is applied.
    let fails_in_redis_too = command.fails_as_in_redis || kept == Reply::error(cluster::DISABLED);
    if kept.is_error() && !fails_in_redis_too {
        return Err(kept);
    }
    let (kept_bytes, max_bytes) = (kept.weight(), call.server.config.limits.max_request_bytes);
    Ok(Action::Queued { reply: call.profile.transaction.queue_reply(kept, max_bytes), kept_bytes })
}
