//! The subcommands that act on every machine of a cluster, through one node and with one login.
//!
//! ```text
//! apply    `waybill config` and `waybill apply`
//! access   which files would lock the operator out
//! claim    how a shard's log decides between two edits
//! quorum   how many machines an edit must reach
//! share    whether all hosts have the folder of a new archive
//! restart  `waybill restart`
//! join     `waybill invite` and `waybill join`
//! ```

mod access;
pub mod apply;
mod claim;
pub mod join;
mod quorum;
pub mod restart;
mod share;

use std::collections::BTreeMap;

use anyhow::Result;
use cluster::Config;
use node::news::Relay;
use node::news::message::{Ask, Condition};

/// What some machines have answered to one request.
#[derive(Default)]
pub struct Roll {
    pub conditions: BTreeMap<String, Condition>,
    /// The machines that have refused, by their reason.
    pub refusals: BTreeMap<String, Vec<String>>,
    pub silent: Vec<String>,
}

impl Roll {
    pub fn call(relay: &mut Relay, names: &[String], ask: Ask) -> Result<Roll> {
        let mut roll = Roll::default();
        for (name, answer) in relay.ask_all(names, ask)? {
            match answer.map(|it| it.into_condition()) {
                Ok(Ok(condition)) => drop(roll.conditions.insert(name, condition)),
                Ok(Err(why)) => roll.refusals.entry(why.to_string()).or_default().push(name),
                Err(_) => roll.silent.push(name),
            }
        }
        Ok(roll)
    }

    /// One line for each reason, unless nobody has refused.
    pub fn complaint(&self) -> Option<String> {
        let lines = self.refusals.iter().map(|(why, who)| format!("\n  {}: {why}", list(who)));
        Some(String::from_iter(lines)).filter(|it| !it.is_empty())
    }

    pub fn silent_holders(&self, config: &Config) -> Vec<String> {
        self.silent.iter().filter(|name| config.seat_of(name, None).is_some()).cloned().collect()
    }
}

/// Every holder and spare that is not banned.
pub fn machines(config: &Config) -> Vec<String> {
    let names = config.contacts().into_iter().map(|it| it.name);
    names.filter(|name| config.check_not_banned(name).is_ok()).collect()
}

pub fn list(names: &[String]) -> String {
    match names.split_at_checked(6) {
        Some((first, rest @ [_, _, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
