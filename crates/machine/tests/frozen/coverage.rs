//! Finds what this build knows and a log does not use. It asks the decoders which tags they know, so
//! that no list here can fall behind.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use prost::encoding::{WireType, encode_key};
use waybill_machine::Payload;
use waybill_machine::state::moves::Step;
use wire::{MoveCommand, Op, split_ops};

use crate::files::Log;

pub fn missing_from(log: &Log) -> BTreeSet<String> {
    let mut missing = known();
    for (_, payload) in log {
        for batch in Payload::decode(payload.clone()).unwrap().batches {
            let ops = batch.whole_ops();
            for encoded in split_ops(&ops) {
                let Ok((op, _)) = Op::decode(ops.slice_ref(encoded)) else { continue };
                missing.remove(&format!("the op with tag {}", encoded[0]));
                names(&op).iter().for_each(|name| _ = missing.remove(name));
            }
        }
    }
    missing
}

fn known() -> BTreeSet<String> {
    let commands = keyspace::commands().iter().map(|it| it.name).chain(wire::LedgerCommand::NAMES);
    let mut known = BTreeSet::from_iter(commands.map(String::from));
    let refusal = |tag: u8| Op::decode(vec![tag].into()).err().map(|error| error.to_string());
    let tags = (0..63).filter(|&tag| refusal(tag) != refusal(63));
    known.extend(tags.map(|tag| format!("the op with tag {tag}")));
    let move_tag = Op::Move(MoveCommand::Cancel(()).into()).encode(resp::Protocol::Resp2)[0];
    for kind in [WireType::Varint, WireType::LengthDelimited] {
        for tag in 1..200 {
            let mut field = Vec::new();
            encode_key(tag, kind, &mut field);
            field.push(0);
            let command = [&[move_tag, field.len() as u8], &field[..]].concat();
            known.extend(Op::decode(command.into()).iter().flat_map(|(op, _)| names(op)));
            known.extend(names(&Op::MoveStep(Bytes::from(field))));
        }
    }
    known
}

fn names(op: &Op) -> Vec<String> {
    let variant = |debug: String| debug.split('(').next().unwrap().to_owned();
    match op {
        Op::Move(command) => vec![format!("WB.MOVE {}", variant(format!("{command:?}")))],
        Op::MoveStep(step) => {
            let action = Step::decode(step.clone()).ok().and_then(|it| it.action);
            Vec::from_iter(action.map(|it| format!("the step {}", variant(format!("{it:?}")))))
        }
        _ => {
            let name = |args: &resp::Args| String::from_utf8_lossy(&args[0]).to_lowercase();
            op.commands().iter().map(name).collect()
        }
    }
}
