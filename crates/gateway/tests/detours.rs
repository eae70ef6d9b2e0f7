//! Which replica a gateway uses while its own region's is away.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_gateway::{Config, Event, Gateway, ReplicaId};
use wire::{Request, Response, Status};

/// Lane 0 is down, and a client keeps lanes 1 and 2 busy. Lane 1 takes `delay(n)` ms over its nth
/// pong. Returns the lanes that got its last read and its last write.
fn lanes_used(index: usize, delay: impl Fn(u64) -> u64) -> (usize, usize) {
    let mut gateway = Gateway::new(Config::new(index, "node".into(), vec![vec![0, 1, 2]]), 1);
    let status = Status { serving: true, term: Some(1), ..Status::default() };
    let (mut pongs, mut pings, mut used) = (VecDeque::new(), 0, (0, 0));
    for millis in 0..3000 {
        let now = Duration::from_millis(millis);
        for command in ["GET a\r\n", "INCR a\r\n"].into_iter().filter(|_| millis % 50 == 0) {
            let client = gateway.handle_connect(now, ([127, 0, 0, 1], 1).into());
            gateway.handle_input(now, client, command.as_bytes());
        }
        gateway.advance(now);
        while let Some(event) = gateway.poll_event() {
            match event {
                Event::Dial(replica) if replica.lane == 0 => gateway.handle_link_down(now, replica),
                Event::Dial(replica) => gateway.handle_link_up(now, replica),
                _ => {}
            }
        }
        while let Some((replica, request)) = gateway.poll_request() {
            match request {
                Request::Ping(()) if replica.lane == 1 => {
                    pongs.push_back((millis + delay(pings), replica));
                    pings += 1;
                }
                Request::Ping(()) => pongs.push_front((millis, replica)),
                Request::Read(_) => used.0 = replica.lane,
                Request::Submit(_) => used.1 = replica.lane,
                _ => {}
            }
        }
        while let Some((_, replica)) = pongs.pop_front_if(|(due, _)| *due <= millis) {
            gateway.handle_response(now, replica, Response::Pong(status));
        }
        // A crowded replica is late, but never silent.
        gateway.handle_response(now, ReplicaId { shard: 0, lane: 1 }, Response::Status(status));
    }
    used
}

#[test]
fn some_gateways_leave_a_crowded_detour_and_the_others_stay() {
    let crowded = |pong| if pong == 0 { 80 } else { 250 };
    assert_eq!(lanes_used(0, crowded), (2, 2));
    assert_eq!(lanes_used(7, crowded), (1, 1));
}

#[test]
fn neither_distance_nor_one_slow_answer_makes_a_detour_crowded() {
    assert_eq!(lanes_used(0, |_| 250), (1, 1));
    assert_eq!(lanes_used(0, |pong| if pong == 3 { 490 } else { 80 }), (1, 1));
}
