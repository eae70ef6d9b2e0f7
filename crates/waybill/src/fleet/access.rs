//! The files that would lock the operator out. A node still starts with one, since its host's file can be mended.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cluster::{Config, Role, Tuning};
use node::news::{PIECE_BYTES, Relay};
use resp::Reply;

/// Refuses a file after which this operator could apply no other.
pub fn check_access(new: &Config, present: &Config, bytes: usize, relay: &mut Relay) -> Result<()> {
    let mut admins = new.users.iter().filter(|user| user.role == Role::Admin);
    if !present.users.is_empty() {
        let Reply::Bulk(user) = relay.call(&["ACL", "WHOAMI"])? else { bail!("ACL WHOAMI failed") };
        ensure!(
            admins.any(|it| it.name == user),
            "this file would lock you out, since {} is no admin in it. To remove an admin, log in as \
             another",
            user.escape_ascii()
        );
    } else {
        ensure!(
            new.users.is_empty() || admins.next().is_some(),
            "this file would lock you out, since none of its users has role = \"admin\""
        );
    }
    let least = (3 * bytes).next_multiple_of(1024);
    ensure!(
        new.limits.max_value >= PIECE_BYTES && new.limits.max_request >= least,
        "this file would lock you out, since no later one could be sent. It needs a limits.max_value \
         of at least {PIECE_BYTES}, and a limits.max_request of at least {least}"
    );
    check_new_hashes(new, present)?;
    check_tuning(&new.tuning, &present.tuning)
}

fn check_new_hashes(new: &Config, present: &Config) -> Result<()> {
    let is_new = |hash: &&String| !present.users.iter().any(|it| it.password_hashes.contains(hash));
    new.users.iter().try_for_each(|user| {
        let mut hashes = user.password_hashes.iter().filter(is_new);
        hashes.try_for_each(|it| node::check_usable_hash(it)).with_context(|| {
            format!(
                "{} could not log in with its password_hash; make one with `waybill hash-password`",
                user.name
            )
        })
    })
}

/// With longer times, a cluster that has restarted may not log the next file before `apply` gives up.
fn check_tuning(new: &Tuning, present: &Tuning) -> Result<()> {
    for (name, time, before, most_ms) in [
        ("turn_interval", new.turn_interval, present.turn_interval, 50),
        ("gather", new.gather, present.gather, 100),
        ("batch_interval", new.batch_interval, present.batch_interval, 200),
        ("heartbeat_interval", new.heartbeat_interval, present.heartbeat_interval, 500),
        ("commit_margin", new.commit_margin, present.commit_margin, 500),
        ("suspect_after", new.suspect_after, present.suspect_after, 10_000),
    ] {
        let most = Duration::from_millis(most_ms);
        ensure!(
            time <= before.max(Some(most)),
            "this file could lock you out at the next restart. It needs a tuning.{name} of at most \"{most:?}\""
        );
    }
    Ok(())
}
