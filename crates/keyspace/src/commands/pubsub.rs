//! `PUBLISH`, `SPUBLISH` and `PUBSUB`. Subscribing concerns a connection, so the gateway does that.

use std::collections::BTreeSet;

use bytes::Bytes;
use resp::Reply;

use super::{count, glob};
use crate::access::Writer;
use crate::audience::{Audience, Published, TopicKind};
use crate::command::Outcome;
use crate::errors::{self, CHANNEL_TOO_LONG, quote};
use crate::limits::{CHANNEL_BYTES_MAX, WORK_MAX, cost};
use crate::meter::{Excess, Meter};

/// The most work that one message spends on counting its receivers. The count then stays too low,
/// since no subscriber's patterns may make a publisher fail.
const COUNTING_WORK_MAX: usize = WORK_MAX / 64;

/// Looking for a name among one node's, which are usually few.
const NAME_COST: usize = 50;

const VERBS: [&str; 5] = [
    "CHANNELS [pattern]",
    "NUMPAT",
    "NUMSUB [channel ...]",
    "SHARDCHANNELS [pattern]",
    "SHARDNUMSUB [channel ...]",
];

pub fn publish(db: &mut Writer, args: &[Bytes], kind: TopicKind) -> Outcome {
    let (channel, payload) = (&args[1], &args[2]);
    if channel.len() > CHANNEL_BYTES_MAX {
        return Err(CHANNEL_TOO_LONG);
    }
    let (audience, counting) = (&db.effects.audience, Meter::with_limit(COUNTING_WORK_MAX));
    let mut receivers = subscribers(audience, kind, channel, &counting);
    if kind == TopicKind::Channel {
        let patterns = audience.by_node(TopicKind::Pattern).flatten();
        let tried = patterns.take_while(|_| counting.charge(NAME_COST));
        let fitting = tried.filter(|(pattern, _)| glob::matches(pattern, channel, &counting));
        receivers += fitting.map(|(_, &count)| count as usize).sum::<usize>();
    }
    db.charge_request(counting.work() + cost::CHANGE + cost::copy(channel.len() + payload.len()));
    db.meter().check().map_err(Excess::reply)?;
    // Copied, or a short message would keep a whole envelope in memory.
    let [channel, payload] = [channel, payload].map(|it| Bytes::copy_from_slice(it));
    let is_sharded = kind == TopicKind::ShardChannel;
    db.effects.published.push(Published { is_sharded, channel, payload });
    Ok(count(receivers))
}

pub fn pubsub(audience: &Audience, args: &[Bytes], meter: &Meter) -> Outcome {
    let (verb, rest) = (quote(&args[1]).to_lowercase(), &args[2..]);
    let kind = if verb.starts_with("shard") { TopicKind::ShardChannel } else { TopicKind::Channel };
    match (verb.as_str(), rest) {
        ("channels" | "shardchannels", [] | [_]) => {
            let mut names = names(audience, kind, meter);
            names.retain(|name| rest.iter().all(|pattern| glob::matches(pattern, name, meter)));
            Ok(Reply::Array(names.into_iter().cloned().map(Reply::Bulk).collect()))
        }
        ("numsub" | "shardnumsub", _) => {
            let asked = rest.iter().take_while(|_| meter.charge(cost::ARGUMENT));
            let line = |name| [Reply::bulk(name), count(subscribers(audience, kind, name, meter))];
            Ok(Reply::Array(asked.flat_map(line).collect()))
        }
        ("numpat", []) => Ok(count(names(audience, TopicKind::Pattern, meter).len())),
        ("help", []) => {
            Ok(Reply::Array(VERBS.map(|it| Reply::Simple(format!("PUBSUB {it}").into())).into()))
        }
        ("numpat" | "help", _) => Err(errors::arity(&format!("pubsub|{verb}"))),
        ("channels" | "shardchannels", _) => {
            Err(misused("or wrong number of arguments for ", args))
        }
        _ => Err(misused("", args)),
    }
}

fn misused(otherwise: &str, args: &[Bytes]) -> Reply {
    let verb = quote(&args[1]);
    Reply::error(format!("ERR unknown subcommand {otherwise}'{verb}'. Try PUBSUB HELP."))
}

fn subscribers(audience: &Audience, kind: TopicKind, name: &Bytes, meter: &Meter) -> usize {
    let nodes = audience.by_node(kind);
    let asked = nodes.take_while(|_| meter.charge(NAME_COST + cost::compare(name.len())));
    asked.filter_map(|counts| counts.get(name)).map(|&count| count as usize).sum()
}

fn names<'a>(audience: &'a Audience, kind: TopicKind, meter: &Meter) -> BTreeSet<&'a Bytes> {
    let all = audience.by_node(kind).flat_map(|counts| counts.keys());
    all.take_while(|name| meter.charge(cost::NEXT_ENTRY + cost::compare(name.len()))).collect()
}
