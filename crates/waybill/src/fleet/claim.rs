//! Claims a revision in a shard's log. Of two claims to one revision, the first stands.

use std::cell::LazyCell;
use std::thread;
use std::time::Instant;

use anyhow::{Result, bail};
use cluster::ShardId;
use node::http::SURVEY_TIMEOUT;
use node::news::Relay;
use resp::Reply::{self, Integer};
use wire::{Claim, Time};

/// Returns the claim to the highest revision that the shard now has.
pub fn make(relay: &mut Relay, shard: ShardId, claim: Claim) -> Result<Claim> {
    let numbers =
        [shard.0 as u32, claim.revision, claim.base, claim.edition].map(|it| it.to_string());
    let command = Vec::from_iter(["WB.REVISE".to_owned()].into_iter().chain(numbers));
    // It counts from the first failure, so that a slow one leaves time for another node.
    let deadline = LazyCell::new(|| Instant::now() + 3 * SURVEY_TIMEOUT);
    loop {
        match relay.call(&command)? {
            Reply::Array(fields) => {
                let [Integer(revision), Integer(base), Integer(edition), Integer(time)] =
                    fields[..]
                else {
                    bail!("WB.REVISE gave {fields:?}");
                };
                let [revision, base, edition] = [revision, base, edition].map(|it| it as u32);
                return Ok(Claim {
                    revision,
                    base,
                    edition,
                    logged: Time::from_nanos(time as u64),
                });
            }
            Reply::Error(why) if why.starts_with("ERR") || Instant::now() > *deadline => {
                bail!("{why}")
            }
            // Its node may have been cut off.
            Reply::Error(_) => {
                relay.move_on();
                thread::sleep(SURVEY_TIMEOUT / 20);
            }
            other => bail!("WB.REVISE gave {other:?}"),
        }
    }
}
