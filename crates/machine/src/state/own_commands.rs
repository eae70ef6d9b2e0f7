//! Waybill's own commands in scripts and transactions.
//!
//! Redis has none of them, so none of their errors is one that Redis gives too. A worker that ends a lease and
//! delays its job in one step must not be left with only the first.

use keyspace::{Level, Meter};
use resp::Reply;

pub fn is_ours(name: &[u8]) -> bool {
    name.get(..3).is_some_and(|it| it.eq_ignore_ascii_case(b"wb."))
}

/// Stops the request in which the command of this name has got `error`, if that command is ours.
#[cold]
pub fn stop_if_ours(name: &[u8], error: &Reply, meter: &Meter) {
    if is_ours(name) && meter.level().reaches(Level::FOURTH) {
        meter.refuse(error.clone());
    }
}
