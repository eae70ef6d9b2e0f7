//! A token stands for all that its client did before it connected, so it needs the right time.

use std::time::Duration;

use waybill_gateway::{Config, Gateway, ReplicaId};
use wire::{Request, Response, Status, span};

const REPLICA: ReplicaId = ReplicaId { shard: 0, lane: 0 };

/// A refusal at the head of a pipeline would wait for the rest, and these tests stop the clock.
const ASK: &[u8] = b"PING\r\nWB.TOKEN\r\n";

#[test]
fn a_first_reading_that_waited_out_a_pause_makes_no_token() {
    let seconds = Duration::from_secs;
    let reading = |wall| Status { serving: true, wall: span(seconds(wall)), ..Status::default() };
    let mut gateway = Gateway::new(Config::new(0, "node".into(), vec![vec![0]]), 1);
    gateway.handle_link_up(seconds(0), REPLICA);
    let now = seconds(4);
    let client = gateway.handle_connect(now, ([127, 0, 0, 1], 1).into());
    let mut token_after = |response| {
        while gateway.poll_request().is_some() {}
        gateway.handle_response(now, REPLICA, response);
        let asks_again = matches!(gateway.poll_request(), Some((_, Request::Ping(()))));
        gateway.handle_input(now, client, ASK);
        gateway.advance(now);
        let reply = String::from_utf8(gateway.output(client).to_vec()).unwrap();
        gateway.handle_written(now, client, reply.len());
        (reply, asks_again)
    };
    let (reply, asks_again) = token_after(Response::Pong(reading(100)));
    assert!(reply.starts_with("+PONG\r\n-TRYAGAIN") && asks_again, "{reply}");
    let (reply, asks_again) = token_after(Response::Pong(reading(104)));
    assert_eq!((reply.as_str(), asks_again), ("+PONG\r\n$12\r\n104000000000\r\n", false));
}

#[test]
fn a_token_allows_for_the_whole_trip_of_its_reading() {
    let (now, wall) = (Duration::from_millis(450), span(Duration::from_secs(100)));
    let mut gateway = Gateway::new(Config::new(0, "node".into(), vec![vec![0]]), 1);
    gateway.handle_link_up(Duration::ZERO, REPLICA);
    while gateway.poll_request().is_some() {}
    let client = gateway.handle_connect(now, ([127, 0, 0, 1], 1).into());
    let reading = Status { serving: true, wall, ..Status::default() };
    gateway.handle_response(now, REPLICA, Response::Pong(reading));
    assert!(matches!(gateway.poll_request(), Some((_, Request::Ping(())))));
    gateway.handle_input(now, client, ASK);
    gateway.advance(now);
    // The only safe token may still lie in the future, where no node would take it.
    assert!(gateway.output(client).starts_with(b"+PONG\r\n-TRYAGAIN"));
    gateway.handle_written(now, client, gateway.output(client).len());
    gateway.handle_input(now * 2, client, b"WB.TOKEN\r\n");
    gateway.advance(now * 2);
    assert_eq!(gateway.output(client), b"$12\r\n100450000000\r\n");
}
