//! `MULTI`, `EXEC`, `WATCH` and their opposites.

use bytes::Bytes;
use resp::Reply;

use super::call::{Action, Call, Handled};
use super::permissions;
use super::scripts;
use crate::front::connection::{Exec, Transaction};
use crate::pipeline::plan::Planned;

pub fn multi(call: &mut Call, _: &[Bytes]) -> Handled {
    if call.profile.transaction.is_open() {
        return Err(Reply::error("ERR MULTI calls can not be nested"));
    }
    call.profile.transaction.open();
    Ok(Reply::OK.into())
}

pub fn exec(call: &mut Call, _: &[Bytes]) -> Handled {
    match call.profile.transaction.exec(call.profile.database) {
        Exec::Reply(reply) => Ok(reply.into()),
        Exec::Send { watches, mut commands, splice } => {
            // Any other transaction may be a read that is meant to trust no clock.
            if call.profile.tracking.as_ref().is_some_and(|it| it.asks_to_cache())
                && watches.is_empty()
                && splice.is_empty()
                && let Some(read) = call.planner().read_together(&commands)
            {
                return Ok(Action::Send(read));
            }
            let mut needs = scripts::Needs::of_transaction(&commands);
            commands.iter_mut().for_each(|command| needs.admit(call, command));
            let mut groups = commands.iter().map(|it| it.spec().map(|spec| spec.group));
            let is_keyless =
                watches.is_empty() && groups.all(|it| it == Some(keyspace::Group::PubSub));
            let plan = call.planner().transaction(watches, commands, splice)?;
            if is_keyless {
                return Ok(Action::Send(call.send_anywhere(Planned::Other(plan))));
            }
            needs.add_to(plan, call)
        }
    }
}

pub fn discard(call: &mut Call, _: &[Bytes]) -> Handled {
    if !call.profile.transaction.is_open() {
        return Err(Reply::error("ERR DISCARD without MULTI"));
    }
    call.profile.transaction = Transaction::default();
    Ok(Reply::OK.into())
}

pub fn watch(call: &mut Call, args: &[Bytes]) -> Handled {
    let allowed = permissions::check(call.profile, |guard, it| guard.check_keys(it, &args[1..]));
    let transaction = &mut call.profile.transaction;
    if transaction.is_open() {
        return Err(Reply::error("ERR WATCH inside MULTI is not allowed"));
    }
    allowed.inspect_err(|_| transaction.lose_watch())?;
    if !transaction.has_room_to_watch(&args[1..], call.server.config.limits.max_request_bytes) {
        transaction.lose_watch();
        return Err(Reply::error("ERR too many keys are watched"));
    }
    // Copied, or each key would keep its whole request alive.
    let keys = args[1..].iter().map(|key| Bytes::copy_from_slice(key));
    Ok(call.planner().watch(keys.collect()).into())
}

pub fn unwatch(call: &mut Call, _: &[Bytes]) -> Handled {
    // Inside a transaction it comes too late to matter: `EXEC` checks the watches first.
    if !call.profile.transaction.is_open() {
        call.profile.transaction = Transaction::default();
    }
    Ok(Reply::OK.into())
}
