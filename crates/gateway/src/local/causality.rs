//! The commands by which a client chooses its guarantees.

use std::time::Duration;

use bytes::Bytes;
use resp::Reply;
use wire::SESSION_LIFE;

use super::{Action, Consistency, Handled, NO_CLOCK, is, planner};
use crate::client::Client;
use crate::context::Context;

/// A held write must be answered while its shard still remembers the session.
const MAX_HOLD: Duration = SESSION_LIFE.checked_div(2).unwrap();
const TOKEN_AHEAD: &str = "TRYAGAIN the token is ahead of the clocks that this node has heard";

/// A token further ahead than this is not put down to wrong clocks.
const MAX_TOKEN_LEAD: Duration = Duration::from_secs(365 * 86_400);

pub fn readonly(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    choose(client, Consistency::ReadOnly)
}

pub fn readwrite(client: &mut Client, _: &[Bytes], _: &mut Context) -> Handled {
    choose(client, Consistency::Causal)
}

pub fn reads(client: &mut Client, args: &[Bytes], _: &mut Context) -> Handled {
    match &args[1] {
        word if is(word, "causal") => choose(client, Consistency::Causal),
        word if is(word, "linearizable") => choose(client, Consistency::Linearizable),
        _ => Err(Reply::error("ERR WB.READS takes CAUSAL or LINEARIZABLE")),
    }
}

pub fn writes(client: &mut Client, args: &[Bytes], _: &mut Context) -> Handled {
    client.settings.is_strict = match &args[1] {
        word if is(word, "overlapped") => false,
        word if is(word, "strict") => true,
        _ => return Err(Reply::error("ERR WB.WRITES takes OVERLAPPED or STRICT")),
    };
    client.begin_pipeline();
    Ok(Reply::OK.into())
}

fn choose(client: &mut Client, consistency: Consistency) -> Handled {
    client.settings.consistency = consistency;
    Ok(Reply::OK.into())
}

pub fn token(client: &mut Client, _: &[Bytes], context: &mut Context) -> Handled {
    // The token also stands for whatever the client did before it opened this connection.
    let opened = match client.settings.consistency {
        Consistency::ReadOnly => 0,
        _ => context.clock.token_for(client.opened, context.now).ok_or(Reply::error(NO_CLOCK))?,
    };
    Ok(Reply::bulk(client.read_floor(context).max(opened).to_string()).into())
}

pub fn after(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    let token = number(&args[1]).ok_or(Reply::error("ERR not a token from WB.TOKEN"))?;
    let limit = context.clock.token_limit(context.now).ok_or(Reply::error(NO_CLOCK))?;
    match Duration::from_nanos(token.saturating_sub(limit.max(context.pools.highest))) {
        Duration::ZERO => {}
        // It may come from a shard whose clocks are ahead, and then this node will hear of that.
        ahead if ahead < MAX_TOKEN_LEAD => return Err(Reply::error(TOKEN_AHEAD)),
        _ => return Err(Reply::error("ERR the token is ahead of this cluster's clocks")),
    }
    client.raise_floor(token, context);
    Ok(Reply::OK.into())
}

pub fn hold(client: &mut Client, args: &[Bytes], _: &mut Context) -> Handled {
    let hold = number(&args[1]).map(Duration::from_millis).filter(|hold| *hold <= MAX_HOLD);
    let range = || format!("ERR WB.HOLD takes 0 to {} milliseconds", MAX_HOLD.as_millis());
    client.settings.hold = hold.ok_or_else(|| Reply::error(range()))?;
    Ok(Reply::OK.into())
}

pub fn once(client: &mut Client, args: &[Bytes], context: &mut Context) -> Handled {
    let planner = planner(client, context);
    planner.once(&client.settings.user, &args[1], args[2..].into()).map(Action::Send)
}

fn number(text: &[u8]) -> Option<u64> {
    resp::parse_integer(text)?.try_into().ok()
}
