//! A shard whose upgrade is not finished would fail a later option in its place, and run the rest of the transaction.

use wire::{Response, Status};

use super::rig::{FIRST, NEAR, Rig, open};

/// Each is for shard 1.
const OF_LEVEL_4: [&str; 2] =
    ["WB.LATER {foo}taken 10 job withtoken", "WB.TAKE {foo}a {foo}b 10 OR {foo}c {foo}d"];

/// Returns the replies from that of `EXEC` on, and whether anything went to a shard.
fn transact(levels: [u32; 2], commands: &str, behind: &str) -> (Vec<String>, bool) {
    let mut rig = Rig::new();
    let client = rig.client();
    for (replica, level) in NEAR.into_iter().zip(levels) {
        rig.respond(replica, Response::Status(Status { level, ..open() }));
    }
    rig.status.level = levels[1];
    rig.send(client, &format!("MULTI\r\n{commands}\r\nEXEC\r\n{behind}"));
    let mut replies = rig.wait(client, 300);
    replies.retain(|it| it.starts_with('-'));
    let sent = rig.submits.iter().map(|it| it.1.batch.whole_ops());
    let has_commands = |ops: bytes::Bytes| {
        let decode = |op: &[u8]| wire::Op::decode(op.to_vec().into()).ok();
        wire::split_ops(&ops).filter_map(decode).any(|it| !it.0.commands().is_empty())
    };
    (replies, sent.into_iter().any(has_commands))
}

#[test]
fn a_transaction_with_a_later_option_is_refused_whole_below_its_level() {
    for (option, level) in OF_LEVEL_4.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        for key in ["{foo}job", FIRST] {
            let commands = format!("HSET {key} to Oslo\r\n{option}");
            let (errors, is_sent) = transact([4, level], &commands, "RPUSH foo job\r\n");
            assert_eq!(errors, ["-EXECABORT", "-TRYAGAIN"], "{commands}");
            assert!(!is_sent, "{commands}");
        }
    }
}

#[test]
fn any_other_transaction_goes_to_its_shard() {
    let earlier = ["WB.LATER {foo}taken 10 withtoken", "WB.TAKE {foo}a {foo}b 10 TRIES 2 {foo}or"];
    let cases = OF_LEVEL_4.map(|it| (it, [3, 4])).into_iter().chain(earlier.map(|it| (it, [3, 3])));
    for (command, levels) in cases {
        assert_eq!(transact(levels, command, ""), (Vec::new(), true), "{command}");
    }
}
