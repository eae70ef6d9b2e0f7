//! `WB.HISTORY`, by which `waybill history` and `waybill lost` search a shard's history as some user, `WB.ASK` and `WB.NEWS`.
//!
//! A search reads files, so the gateway's caller makes it. The command is deferred meanwhile, with all behind it,
//! and runs a second time once the answer is in.

use bytes::Bytes;
use cluster::{Role, ShardId};
use resp::Reply;

use super::call::{Action, Call, Handled};
use crate::event::{Search, Searched};
use crate::front::connection::SearchState;

pub fn search(call: &mut Call, args: &[Bytes]) -> Handled {
    let shard = resp::parse_integer(&args[1]).and_then(|it| it.try_into().ok());
    let shard = ShardId(shard.ok_or(Reply::error("ERR WB.HISTORY takes a shard's number"))?);
    defer(call, args, Searched::History(shard), || args[2].clone())
}

pub fn ask(call: &mut Call, args: &[Bytes]) -> Handled {
    defer(call, args, Searched::Machines, || args[1..].concat().into())
}

pub fn news(call: &mut Call, args: &[Bytes]) -> Handled {
    defer(call, args, Searched::News, Bytes::new)
}

fn defer(
    call: &mut Call,
    args: &[Bytes],
    searched: Searched,
    query: impl FnOnce() -> Bytes,
) -> Handled {
    if let SearchState::Done(reply) = std::mem::take(&mut call.profile.search) {
        return Ok((*reply).into());
    }
    call.server.searches.push_back(Search {
        client: call.profile.id,
        searched,
        query: query(),
        permissions: call.profile.permissions.as_deref().cloned(),
        is_admin: call.profile.role() == Some(Role::Admin),
    });
    call.profile.search = SearchState::Pending;
    Ok(Action::Defer(args.into()))
}
