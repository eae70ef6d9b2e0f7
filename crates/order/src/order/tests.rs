//! What only a forged or a decoded message can show, and so needs the crate's private formats.

use std::time::Duration;

use bytes::Bytes;

use crate::message::{Body, Message, Step, Vote};
use crate::record::{Ballot, Proposal};
use crate::{Config, Now, Order, Outgoing, Time, founding_record, record};

/// Runs three replicas for so many milliseconds, in which the last writes so many bytes at each of `times`. `carry`
/// takes the millisecond, a message's sender and the message, and says when that arrives, if it does.
/// Returns how many envelopes they have applied in all.
fn run(
    length: u64,
    (times, bytes): (&[u64], usize),
    mut carry: impl FnMut(u64, usize, &mut Outgoing) -> Option<u64>,
) -> usize {
    let mut now = Now { mono: Duration::ZERO, cluster_time: Time::from_nanos(1 << 60) };
    let start =
        |me| Order::recover(Config::new(me, 3, me as u64), None, [founding_record(0, 1)], now);
    let (mut replicas, mut applied) = ([0, 1, 2].map(|me| start(me).unwrap()), 0);
    let mut under_way = Vec::new();
    for millis in 0..length {
        let step = Duration::from_millis(1);
        now = Now { mono: now.mono + step, cluster_time: now.cluster_time + step };
        if times.contains(&millis) {
            let time = replicas[2].clock(now).max(replicas[2].promised().next());
            assert!(replicas[2].append(now, time, Bytes::from(vec![1; bytes])));
        }
        for me in 0..3 {
            replicas[me].advance(now);
            applied += std::iter::from_fn(|| replicas[me].poll_commit()).count();
            if let Some(write) = replicas[me].poll_write() {
                replicas[me].handle_synced(now, write.persist_in(&mut Vec::new()));
            }
            while let Some(mut out) = replicas[me].poll_message() {
                under_way.extend(carry(millis, me, &mut out).map(|at| (at, me, out)));
            }
            for (_, from, out) in under_way.extract_if(.., |(at, ..)| *at <= millis) {
                _ = replicas[out.to].handle_message(now, from, out.bytes);
            }
        }
    }
    replicas.iter().for_each(|it| it.check_invariants());
    applied
}

/// A replica with a disk from another past may accept such an end. This one's own vote then
/// completed the majority, and stopped its node.
#[test]
fn a_peers_vote_to_end_a_term_before_an_applied_envelope_stops_no_node() {
    let applied = run(200, (&[100], 3), |millis, from, out| {
        if millis > 150 && (from, out.to) == (1, 0) {
            let accepted = Step::Accepted(Proposal { ballot: Ballot::default(), seq: 0 });
            let body = Some(Body::Vote(Vote { lane: 2, term: 1, step: Some(accepted) }));
            let message = Message::from_bytes(out.bytes.clone(), &Config::new(0, 3, 0)).unwrap();
            out.bytes = record::encode(&Message { body, ..message });
        }
        Some(millis)
    });
    assert!(applied >= 3);
}

/// On links that were narrower than the load, such copies kept every link full and stalled.
#[test]
fn no_envelope_is_relayed_unasked_over_a_link_that_has_a_queue() {
    let mut relayed = Vec::new();
    let applied = run(3000, (&[500, 1700], 3), |millis, from, out| {
        let message = Message::from_bytes(out.bytes.clone(), &Config::new(0, 3, 0)).unwrap();
        let is_unasked = message.to.is_none() && !message.envelopes.is_empty();
        if (from, message.author, out.to) == (1, 2, 0) && is_unasked {
            relayed.push(millis / 1000);
        }
        match (from, out.to) {
            (2, 0) if millis > 300 => None,
            (1, 0) => Some(millis + millis.saturating_sub(1000) / 4),
            _ => Some(millis),
        }
    });
    assert_eq!((relayed, applied), (vec![0], 6));
}

#[test]
fn a_burst_goes_with_a_heartbeat_only_once_such_a_burst_has_arrived_promptly() {
    for (chunk_delay, wanted) in [(0, vec![500]), (100, vec![500, 2000])] {
        let mut chunked = Vec::new();
        let applied = run(3000, (&[500, 2000], 50_000), |millis, from, out| {
            chunked.extend((from == 2 && out.bulk).then_some(millis / 500 * 500));
            Some(millis + if out.bulk { chunk_delay } else { 0 })
        });
        chunked.dedup();
        assert_eq!((chunked, applied), (wanted, 6));
    }
}
