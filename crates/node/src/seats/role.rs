//! Whether a process begins as a holder or as a spare, and what it does once it has retired.

use std::path::Path;

use anyhow::{Result, bail};
use cluster::{Config, Holder, NodeId};
use host::seats::Cause;
use tracing::warn;

use super::holder::{look_into_retirement, tell_peers, tenure};
use super::spare::wait_for_seat;
use crate::news::{Desk, last_in_force};
use crate::sequel::Then;
use crate::{Retired, signals, start, storage};

/// Runs the node until it has left, or cannot go on.
pub fn run(path: &Path, name: &str) -> Result<Then> {
    let mut signals = signals::defer_reloads()?;
    let ended = match Then::inherited() {
        Some(Then::Retire) => tenure(&last_in_force(path, name)?, name),
        _ => None,
    };
    let desk = Desk::open(path, name)?;
    let cause = match ended {
        Some(tenure) => look_into_retirement(&desk, tenure),
        None if Then::inherited() == Some(Then::StepAside) => Cause::SteppedAside,
        None => Cause::Start,
    };
    let config = desk.config();
    let has_data_of = storage::has_data_of(&config, name);
    let (seat, config, appointment) = match storage::seat_of(&config, name)? {
        Some(seat) if cause == Cause::Start && has_data_of.is_none_or(|it| it == seat) => {
            (seat, config, None)
        }
        _ => match wait_for_seat(path, &desk, &mut signals, cause)? {
            Err(then) => return Ok(then),
            Ok(appointment) => {
                // They refuse its links until they know of it.
                tell_peers(&desk, appointment.seat);
                (appointment.seat, desk.config(), Some(appointment))
            }
        },
    };
    if config.holder_name(seat) != name {
        return Ok(Then::Restart);
    }
    match start::hold(path, desk.clone(), signals, config.clone(), seat, appointment)? {
        Then::Retire => after_retirement(path, &desk, &config, seat),
        then => Ok(then),
    }
}

/// `began_with` has the settings with which the node took up the seat.
fn after_retirement(path: &Path, desk: &Desk, began_with: &Config, seat: NodeId) -> Result<Then> {
    let (name, own) = (desk.name(), &began_with.nodes[seat]);
    let is_successor = |it: &Holder| (it.generation, &it.node.name[..]) != (own.generation, name);
    // If it has been replaced by hand, its file may by now describe the new machine.
    let would_be_the_same = |file: Config| {
        file.listed(name) == began_with.listed(name)
            && tenure(&file, name) == Some((seat, own.generation))
    };
    let then = if desk.config().holders().get(seat).is_some_and(is_successor) {
        Then::Restart
    } else if own.shards.iter().all(|&shard| began_with.hosts(shard).len() >= 3)
        && last_in_force(path, name).is_ok_and(would_be_the_same)
    {
        Then::Retire
    } else {
        bail!(Retired);
    };
    warn!(event = "unseated", "this node has lost its seat, and closes its connections");
    Ok(then)
}
