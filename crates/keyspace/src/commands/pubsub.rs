//! `PUBLISH`, `SPUBLISH` and `PUBSUB`. Subscribing concerns a connection, so the gateway does that.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use resp::Reply;

use super::{count, glob};
use crate::access::Writer;
use crate::audience::{Audience, Published, TopicKind};
use crate::by_prefix::Visit;
use crate::command::Outcome;
use crate::errors::{self, CHANNEL_TOO_LONG, quote};
use crate::limits::{CHANNEL_BYTES_MAX, WORK_MAX, cost};
use crate::meter::{Excess, Meter};

/// Counting the receivers of messages may take this part of a shard's time.
const COUNTING_SHARE: u128 = 8;

/// The debt at which patterns are no longer counted, and the one at which channels are not either.
/// The gap keeps costly patterns from spoiling the counts of channels.
const PATTERNS_DEBT_MAX: usize = WORK_MAX / 4;
const DEBT_MAX: usize = PATTERNS_DEBT_MAX + WORK_MAX / 8;

/// The most work that one message spends on patterns.
const PATTERNS_WORK_MAX: usize = WORK_MAX / 64;

/// What each publisher pays toward counting, whoever is subscribed.
const COUNTING_FEE: usize = cost::LOOKUP;

/// Looking for a name among one node's, which are usually few.
const NAME_COST: usize = 50;
const PREFIX_SEARCH_COST: usize = 150;

/// The work that a shard has lately spent on counting receivers, which time pays off.
///
/// Subscribers decide how much work that is. If a publisher or its envelope were charged for it,
/// they could make other clients' writes fail. So the count is cut short instead.
#[derive(Clone, Copy, Debug, Default)]
pub struct CountingDebt(pub u64);

impl CountingDebt {
    pub fn after(self, elapsed: Duration) -> CountingDebt {
        let repaid = u64::try_from(elapsed.as_nanos() / COUNTING_SHARE).unwrap_or(u64::MAX);
        CountingDebt(self.0.saturating_sub(repaid))
    }

    /// Runs `count` with a meter that stops it after `work_max`, or at a debt of `debt_max`.
    fn spend(
        &mut self,
        work_max: usize,
        debt_max: usize,
        count: impl FnOnce(&Meter) -> usize,
    ) -> usize {
        let meter = Meter::with_limit(debt_max.saturating_sub(self.0 as usize).min(work_max));
        let receivers = count(&meter);
        self.0 += meter.work() as u64;
        receivers
    }
}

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
    db.charge_request(COUNTING_FEE + cost::CHANGE + cost::copy(channel.len() + payload.len()));
    db.meter().check().map_err(Excess::reply)?;
    let (audience, debt) = (&db.effects.audience, &mut db.effects.counting_debt);
    debt.0 = debt.0.saturating_sub(COUNTING_FEE as u64);
    let by_name = |meter: &Meter| subscribers(audience, kind, channel, meter);
    let mut receivers = debt.spend(DEBT_MAX, DEBT_MAX, by_name);
    if kind == TopicKind::Channel {
        let by_pattern = |meter: &Meter| pattern_subscribers(audience, channel, meter);
        receivers += debt.spend(PATTERNS_WORK_MAX, PATTERNS_DEBT_MAX, by_pattern);
    }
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
        ("numpat", []) => {
            // With very many patterns it counts too few, and does not fail.
            let counting = Meter::with_limit(WORK_MAX / 4);
            let patterns = names(audience, TopicKind::Pattern, &counting).len();
            meter.charge(counting.work());
            Ok(count(patterns))
        }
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
    let asked = audience.iter().take_while(|_| meter.charge(NAME_COST + cost::compare(name.len())));
    asked.map(|(_, listener)| listener.count(kind, name) as usize).sum()
}

fn pattern_subscribers(audience: &Audience, channel: &Bytes, meter: &Meter) -> usize {
    let mut receivers = 0;
    for (_, listener) in audience.iter().take_while(|_| meter.check().is_ok()) {
        listener.patterns().candidates(channel, |visit| match visit {
            Visit::Search => meter.charge(PREFIX_SEARCH_COST),
            Visit::Candidate(pattern, count) => {
                let fits = meter.charge(NAME_COST) && glob::matches(pattern, channel, meter);
                receivers += if fits { count as usize } else { 0 };
                meter.check().is_ok()
            }
        });
    }
    receivers
}

fn names<'a>(audience: &'a Audience, kind: TopicKind, meter: &Meter) -> BTreeSet<&'a Bytes> {
    let all = audience.iter().flat_map(|(_, listener)| listener.counts(kind)).map(|(name, _)| name);
    all.take_while(|name| meter.charge(cost::NEXT_ENTRY + cost::compare(name.len()))).collect()
}
