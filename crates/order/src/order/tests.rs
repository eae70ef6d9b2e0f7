//! What only a forged message can show, and so needs the crate's private formats.

use std::time::Duration;

use bytes::Bytes;

use crate::message::{Body, Message, Step, Vote};
use crate::record::{Ballot, Proposal};
use crate::{Config, Now, Order, Time, founding_record, record};

/// A replica with a disk from another past may accept such an end. This one's own vote then
/// completed the majority, and stopped its node.
#[test]
fn a_peers_vote_to_end_a_term_before_an_applied_envelope_stops_no_node() {
    let mut now = Now { mono: Duration::ZERO, cluster_time: Time::from_nanos(1 << 60) };
    let start =
        |me| Order::recover(Config::new(me, 3, me as u64), None, [founding_record(0, 1)], now);
    let (mut replicas, mut applied) = ([0, 1, 2].map(|me| start(me).unwrap()), 0);
    for millis in 0..200 {
        let step = Duration::from_millis(1);
        now = Now { mono: now.mono + step, cluster_time: now.cluster_time + step };
        if millis == 100 {
            let time = replicas[2].clock(now).max(replicas[2].promised().next());
            assert!(replicas[2].append(now, time, Bytes::from_static(b"pop")));
        }
        for me in 0..3 {
            replicas[me].advance(now);
            applied += std::iter::from_fn(|| replicas[me].poll_commit()).count();
            if let Some(write) = replicas[me].poll_write() {
                replicas[me].handle_synced(now, write.persist_in(&mut Vec::new()));
            }
            while let Some(mut out) = replicas[me].poll_message() {
                if millis > 150 && (me, out.to) == (1, 0) {
                    let accepted = Step::Accepted(Proposal { ballot: Ballot::default(), seq: 0 });
                    let body = Some(Body::Vote(Vote { lane: 2, term: 1, step: Some(accepted) }));
                    let message = Message::from_bytes(out.bytes, 3).unwrap();
                    out.bytes = record::encode(&Message { body, ..message });
                }
                _ = replicas[out.to].handle_message(now, me, out.bytes);
            }
        }
    }
    assert!(applied >= 3);
    replicas.iter().for_each(|it| it.check_invariants());
}
