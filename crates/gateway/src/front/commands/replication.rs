//! What programs ask of a primary about its replicas. Every node answers as one.

use bytes::Bytes;
use resp::Reply;

use super::call::{Call, Handled};
use crate::words::integer;

pub fn role(_: &mut Call, _: &[Bytes]) -> Handled {
    Ok(Reply::Array(vec![Reply::bulk("master"), Reply::Integer(0), Reply::Array(vec![])]).into())
}

/// Runs once the connection's earlier writes have been answered, and so has nothing more to wait for.
pub fn wait(call: &mut Call, args: &[Bytes]) -> Handled {
    integer(&args[1])?;
    check_timeout(&args[2])?;
    Ok(other_copies(call).into())
}

pub fn waitaof(call: &mut Call, args: &[Bytes]) -> Handled {
    if !matches!(integer(&args[1])?, 0 | 1) {
        return Err(Reply::error("ERR value is out of range, value must between 0 and 1"));
    } else if integer(&args[2])? < 0 {
        return Err(Reply::error("ERR value is out of range, must be positive"));
    }
    check_timeout(&args[3])?;
    Ok(Reply::Array(vec![Reply::Integer(1), other_copies(call)]).into())
}

/// The disks, beside a first, that are sure to hold a write once it has been acknowledged.
fn other_copies(call: &Call) -> Reply {
    Reply::Integer(call.server.config.copies_of_a_write as i64 - 1)
}

fn check_timeout(millis: &[u8]) -> Result<(), Reply> {
    match resp::parse_integer(millis) {
        Some(0..) => Ok(()),
        Some(_) => Err(Reply::error("ERR timeout is negative")),
        None => Err(Reply::error("ERR timeout is not an integer or out of range")),
    }
}
