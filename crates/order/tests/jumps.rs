//! A jump of a peer's monotonic clock says nothing about the route to it. All times here are virtual.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_order::{Config, Now, Order, Time, founding_record};

const ONE_WAY_MS: u64 = 50;

/// An echo that a peer held across a jump seemed to have taken no time. Two of those made the route's RTT
/// zero for 16 s. The replica's head start shrank, so its promises came late and its lane kept closing.
#[test]
fn peers_whose_clocks_jump_twice_seem_no_nearer() {
    let now = |me: usize, millis: u64| {
        let jumps = [3000, 5500].into_iter().filter(|&at| me != 0 && millis >= at).count();
        Now {
            mono: Duration::from_millis(millis + 300 * jumps as u64),
            cluster_time: Time::from_nanos(1 << 60) + Duration::from_millis(millis),
        }
    };
    let start = |me| {
        Order::recover(Config::new(me, 3, me as u64), None, [founding_record(0, 1)], now(me, 0))
    };
    let (mut replicas, mut in_flight) = ([0, 1, 2].map(|me| start(me).unwrap()), VecDeque::new());
    for millis in 0..10_000 {
        for (me, replica) in replicas.iter_mut().enumerate() {
            replica.advance(now(me, millis));
            while replica.poll_commit().is_some() {}
            if let Some(write) = replica.poll_write() {
                replica.handle_synced(now(me, millis), write.persist_in(&mut Vec::new()));
            }
            while let Some(out) = replica.poll_message() {
                // Unequal delays keep the heartbeats from crossing in step.
                in_flight.push_back((millis + ONE_WAY_MS + 7 * me as u64, me, out));
            }
        }
        for (due, from, out) in std::mem::take(&mut in_flight) {
            match due <= millis {
                true => _ = replicas[out.to].handle_message(now(out.to, millis), from, out.bytes),
                false => in_flight.push_back((due, from, out)),
            }
        }
        if millis >= 2000 {
            let rtt = replicas[0].widest_route_rtt();
            assert!(rtt >= Duration::from_millis(2 * ONE_WAY_MS), "{rtt:?} at {millis} ms");
        }
    }
    assert!(replicas[0].open_term().is_some() && !replicas[0].is_slow());
}
