//! What an operator tells a shard: `WB.MOVE` to move slots, `WB.UPGRADE` to finish an upgrade, and `WB.REVISE` to claim
//! a revision of the cluster file.

use bytes::Bytes;
use cluster::{ShardId, SlotSet};
use resp::{Reply, parse_integer};
use wire::{Claim, MoveCommand, Op, StartMove};

use super::call::{Call, Handled};
use crate::pipeline::plan::{Change, Plan, Work};
use crate::words::{help, is, misused};

const VERBS: &[&str] = &[
    "ADOPT shard slots",
    "CANCEL shard",
    "CLOSE shard",
    "DISCARD shard",
    "EXCUSE shard absent-shard [absent-shard ...]",
    "EXCUSE-LANE shard absent-lane",
    "OWNERS",
    "START from to slots [PACE bytes-per-second]",
    "STATUS shard",
];

pub fn run(call: &mut Call, args: &[Bytes]) -> Handled {
    let map = call.shards.map();
    let shard = |word: &Bytes| known_shard(call, word);
    let (shard, command) = match &args[1..] {
        [verb, from, to, slots, options @ ..] if is(verb, "start") => {
            let pace = match options {
                [] => 0,
                [option, pace] if is(option, "pace") => number(pace)?,
                _ => return Err(keyspace::errors::SYNTAX),
            };
            let slots = slot_set(slots)?;
            let [giver, taker] = [shard(from)?, shard(to)?].map(|shard| shard.0 as u32);
            (shard(from)?, MoveCommand::Start(StartMove { giver, taker, slots, pace }))
        }
        [verb, from] if is(verb, "cancel") => (shard(from)?, MoveCommand::Cancel(())),
        [verb, from] if is(verb, "status") => (shard(from)?, MoveCommand::Describe(())),
        [verb, it] if is(verb, "close") => (shard(it)?, MoveCommand::Close(())),
        [verb, it, slots] if is(verb, "adopt") => {
            (shard(it)?, MoveCommand::Adopt(slot_set(slots)?))
        }
        [verb, it] if is(verb, "discard") => (shard(it)?, MoveCommand::Discard(())),
        [verb, it, absent @ ..] if is(verb, "excuse") && !absent.is_empty() => {
            let excuse = |absent| Ok((shard(it)?, wire::Request::Excuse(shard(absent)?.0 as u32)));
            let excuses = absent.iter().map(excuse).collect::<Result<Vec<_>, Reply>>()?;
            call.server.excuses.extend(excuses);
            return Ok(Reply::OK.into());
        }
        [verb, it, lane] if is(verb, "excuse-lane") => {
            let lane = number(lane)?.try_into().or(Err(keyspace::errors::NOT_INTEGER))?;
            let excuse = (shard(it)?, wire::Request::ExcusePeer(lane));
            call.server.excuses.push(excuse);
            return Ok(Reply::OK.into());
        }
        [verb] if is(verb, "owners") => {
            let row = |shard: ShardId| {
                let slots = Reply::Bulk(map.slots(shard).to_string().into());
                Reply::Array(vec![Reply::Integer(shard.0 as i64), slots])
            };
            return Ok(Reply::Array(map.listed().iter().copied().map(row).collect()).into());
        }
        [verb] if is(verb, "help") => return Ok(help("WB.MOVE", VERBS).into()),
        _ => return Err(misused(args, VERBS)),
    };
    let change = (command != MoveCommand::Describe(())).then(Change::default);
    let op = Op::Move(Box::new(command)).encode(call.profile.protocol);
    Ok(Plan { work: Work::At { shard, op }, change, ..Plan::default() }.into())
}

pub fn upgrade(call: &mut Call, args: &[Bytes]) -> Handled {
    let shard = known_shard(call, &args[1])?;
    let level = number(&args[2])?.try_into().or(Err(keyspace::errors::NOT_INTEGER))?;
    let op = Op::Upgrade(level::Level(level)).encode(call.profile.protocol);
    Ok(Plan { work: Work::At { shard, op }, change: Some(Change::default()), ..Plan::default() }
        .into())
}

pub fn revise(call: &mut Call, args: &[Bytes]) -> Handled {
    let shard = known_shard(call, &args[1])?;
    let at = |index: usize| number(&args[index])?.try_into().or(Err(keyspace::errors::NOT_INTEGER));
    let claim = Claim { revision: at(2)?, base: at(3)?, edition: at(4)?, ..Claim::default() };
    let op = Op::Revise(claim).encode(call.profile.protocol);
    Ok(Plan { work: Work::At { shard, op }, change: Some(Change::default()), ..Plan::default() }
        .into())
}

fn known_shard(call: &Call, word: &[u8]) -> Result<ShardId, Reply> {
    let shard = number(word).ok().map(|it| ShardId(it as usize));
    shard
        .filter(|&it| call.shards.map().has(it))
        .ok_or(Reply::error("ERR this node knows no such shard"))
}

fn number(word: &[u8]) -> Result<u64, Reply> {
    parse_integer(word).and_then(|it| it.try_into().ok()).ok_or(keyspace::errors::NOT_INTEGER)
}

fn slot_set(word: &[u8]) -> Result<SlotSet, Reply> {
    let slots = String::from_utf8_lossy(word).parse::<SlotSet>();
    slots.map_err(|mistake| Reply::error(format!("ERR {mistake}")))
}
