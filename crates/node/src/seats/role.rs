//! Whether a process begins as a holder or as a spare, and what it does once it has retired.

use std::path::Path;

use anyhow::{Result, bail};
use cluster::{Config, Holder, NodeId};
use host::seats::Cause;
use tracing::warn;

use super::holder::{look_into_retirement, tell_peers, tenure};
use super::spare::wait_for_seat;
use crate::news::{Desk, last_in_force};
use crate::sequel::{Inheritance, Then};
use crate::{Retired, start, storage};

/// Runs the node until it has left, or cannot go on.
pub fn run(path: &Path, name: &str, mut inheritance: Inheritance) -> Result<Then> {
    let ended = match Then::inherited() {
        Some(Then::Retire) => tenure(&last_in_force(path, name)?, name),
        _ => None,
    };
    let desk = Desk::open(path, name)?;
    crate::backup::recall_planned_holders(&desk)?;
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
        _ => match wait_for_seat(path, &desk, &mut inheritance, cause)? {
            Err(then) => return Ok(then),
            Ok(appointment) => {
                // They refuse its links until they know of it.
                tell_peers(&desk, appointment.seat);
                (appointment.seat, desk.config(), Some(appointment))
            }
        },
    };
    // More news may have come since the spare decided.
    if tenure(&config, name).is_none_or(|(held, _)| held != seat) {
        return Ok(Then::Restart);
    }
    if crate::backup::restore_if_deferred(&config, name, &desk.news())? {
        return Ok(Then::Restart);
    }
    let ports = inheritance.ports.clone();
    match start::hold(path, desk, inheritance, config.clone(), seat, appointment)? {
        Then::Retire => {
            ports.close();
            after_retirement(path, name, &config, seat)
        }
        then => Ok(then),
    }
}

/// `began_with` has the settings with which the node took up the seat.
fn after_retirement(path: &Path, name: &str, began_with: &Config, seat: NodeId) -> Result<Then> {
    let own = &began_with.nodes[seat];
    let is_successor = |it: &Holder| (it.generation, &it.node.name[..]) != (own.generation, name);
    let has_successor = |config: &Config| config.holders().get(seat).is_some_and(is_successor);
    // If it has been replaced by hand, its file may by now describe the new machine.
    let would_be_the_same = |saved: &Config| {
        saved.listed(name) == began_with.listed(name)
            && tenure(saved, name) == Some((seat, own.generation))
    };
    let can_change_hands = own.shards.iter().all(|&shard| began_with.hosts(shard).len() >= 3);
    // News may come at any moment, so one reading must answer both questions.
    let then = match last_in_force(path, name) {
        Ok(saved) if has_successor(&saved) => Then::Restart,
        Ok(saved) if can_change_hands && would_be_the_same(&saved) => Then::Retire,
        _ => bail!(Retired),
    };
    warn!(event = "unseated", "this node has lost its seat, and closes its connections");
    Ok(then)
}
