//! The commands by which a client chooses its guarantees.

use std::time::Duration;

use bytes::Bytes;
use cluster::{MAX_HOLD, Role};
use resp::Reply;
use wire::SESSION_LIFE;

use super::call::{Action, Call, Handled};
use super::scripts;
use crate::pipeline::plan::{DataCommand, Recognised};
use crate::words::is;

const _: () = assert!(2 * MAX_HOLD.as_secs() <= SESSION_LIFE.as_secs());

pub fn readonly(call: &mut Call, _: &[Bytes]) -> Handled {
    allow_stale_reads(call, true)
}

pub fn readwrite(call: &mut Call, _: &[Bytes]) -> Handled {
    allow_stale_reads(call, false)
}

/// Cluster clients send both commands by themselves, to choose between a master and a replica. So on the cluster
/// address neither is a sign of what the application accepts.
fn allow_stale_reads(call: &mut Call, are_allowed: bool) -> Handled {
    call.profile.allows_stale_reads = (!call.profile.entrance.is_cluster()).then_some(are_allowed);
    Ok(Reply::OK.into())
}

pub fn writes(call: &mut Call, args: &[Bytes]) -> Handled {
    call.profile.is_strict = match &args[1] {
        word if is(word, "overlapped") => Some(false),
        word if is(word, "strict") => Some(true),
        _ => return Err(Reply::error("ERR WB.WRITES takes OVERLAPPED or STRICT")),
    };
    Ok(Action::BeginPipeline(Reply::OK))
}

pub fn hold(call: &mut Call, args: &[Bytes]) -> Handled {
    let millis = resp::parse_integer(&args[1]).and_then(|millis| millis.try_into().ok());
    let hold = millis.map(Duration::from_millis).filter(|hold| *hold <= MAX_HOLD);
    let range = || format!("ERR WB.HOLD takes 0 to {} milliseconds", MAX_HOLD.as_millis());
    call.profile.hold = Some(hold.ok_or_else(|| Reply::error(range()))?);
    Ok(Reply::OK.into())
}

pub fn once(call: &mut Call, args: &[Bytes]) -> Handled {
    let mut command = match DataCommand::recognise(args[2..].into()) {
        Recognised::Data(command) if command.role() == Role::ReadWrite => command,
        Recognised::Malformed(_, reply) => return Err(reply),
        _ => return Err(Reply::error("ERR WB.ONCE takes a command that writes to named keys")),
    };
    super::permissions::check_data(call.profile, &command)?;
    if command.is_scripting() {
        scripts::authorize(call, &command)?;
    }
    let mut needs = scripts::Needs::default();
    needs.admit(call, &mut command);
    let plan = call.planner().once(&call.profile.user, &args[1], command)?;
    needs.add_to(plan, call)
}
