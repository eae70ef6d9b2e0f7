//! `WB.LEDGER`, which lists the ledger of one shard, and so works while another is down.

use bytes::Bytes;
use cluster::ShardId;
use resp::Reply;

use super::call::{Action, Call, Handled};
use super::permissions;
use crate::pipeline::plan::{DataCommand, Planned, Recognised, Share, Work};

pub fn keys_of_shard(call: &mut Call, args: &[Bytes]) -> Handled {
    let shard = resp::parse_integer(&args[1]).and_then(|it| it.try_into().ok());
    let shard = ShardId(shard.ok_or(Reply::error("ERR WB.LEDGER takes a shard's number"))?);
    let words = [Bytes::from_static(b"WB.UNCLAIMED")];
    let Recognised::Data(command) = DataCommand::recognise(words[..].into()) else {
        unreachable!("it is well formed")
    };
    let listing = permissions::check_data(call.profile, &command)?;
    let mut planned = call.planner().command(command)?;
    if let Planned::Other(plan) = &mut planned {
        if !plan.work.shards(call.shards.map()).any(|it| it == shard) {
            return Ok(Reply::Array(Vec::new()).into());
        } else if let Work::Everywhere { within, .. } = &mut plan.work {
            *within = Some(Box::new(Share::OwnersOf(call.shards.map().slots(shard).clone())));
        }
    }
    Ok(match listing {
        Some(listing) => call.planner().filter(planned, listing).into(),
        None => Action::Send(planned),
    })
}
