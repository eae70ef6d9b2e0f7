//! When a pipeline that spans shards may go on, with the replicas played by hand.

use std::time::Duration;

use waybill_gateway::{ClientId, Config, Gateway, ReplicaId};
use wire::{OpId, Outcome, Outcomes, Request, Reservation, Response, Status};

/// In shards 0 and 1 of two.
const FIRST: &str = "bar";
const SECOND: &str = "foo";

const NEAR: [ReplicaId; 2] = [ReplicaId { shard: 0, lane: 0 }, ReplicaId { shard: 1, lane: 0 }];
const FAR: ReplicaId = ReplicaId { shard: 0, lane: 1 };

struct Rig {
    gateway: Gateway,
    now: Duration,
}

impl Rig {
    fn new() -> Rig {
        let gateway = Gateway::new(Config::new(0, "node".into(), vec![vec![0, 1]; 2]), 1);
        let mut rig = Rig { gateway, now: Duration::ZERO };
        NEAR.into_iter().for_each(|replica| rig.open(replica, Duration::ZERO));
        rig.requests();
        rig
    }

    fn open(&mut self, replica: ReplicaId, round_trip: Duration) {
        self.gateway.handle_link_up(self.now, replica);
        self.now += round_trip;
        let status = Status { serving: true, term: Some(1), ..Status::default() };
        self.gateway.handle_response(self.now, replica, Response::Pong(status));
    }

    fn fail_over(&mut self) {
        self.gateway.handle_link_down(self.now, NEAR[0]);
        assert_eq!(self.requests(), []);
        self.open(FAR, Duration::from_millis(60));
    }

    fn client(&mut self) -> ClientId {
        self.gateway.handle_connect(self.now, ([127, 0, 0, 1], 1).into())
    }

    fn increment(&mut self, client: ClientId, key: &str) {
        self.gateway.handle_input(self.now, client, format!("INCR {key}\r\n").as_bytes());
    }

    /// The writes and reservations that the gateway sends now.
    fn requests(&mut self) -> Vec<(ReplicaId, &'static str)> {
        self.gateway.advance(self.now);
        let all = std::iter::from_fn(|| self.gateway.poll_request());
        let named = all.filter_map(|(replica, request)| match request {
            Request::Submit(submit) if submit.at.is_some() => Some((replica, "run")),
            Request::Submit(_) => Some((replica, "write")),
            Request::Reserve(_) => Some((replica, "reserve")),
            _ => None,
        });
        named.collect()
    }

    fn respond(&mut self, replica: ReplicaId, response: Response) {
        self.gateway.handle_response(self.now, replica, response);
    }
}

/// The first copy may still be stamped, at any time, so no reservation can bound it.
#[test]
fn a_write_that_was_sent_twice_commits_before_the_pipeline_enters_another_shard() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.increment(client, FIRST);
    assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    rig.fail_over();
    assert_eq!(rig.requests(), [(FAR, "write")]);
    rig.increment(client, SECOND);
    assert_eq!(rig.requests(), []);

    let (first, codes) = (OpId { seq: 1, index: 0 }, vec![Outcome::Replied.code(4)]);
    let outcomes = Outcomes { number: 1, first, time: 1, codes, replies: ":1\r\n".into() };
    rig.respond(FAR, Response::Outcomes(outcomes));
    assert_eq!(rig.requests(), [(NEAR[1], "write")]);
}

#[test]
fn a_healthy_shard_takes_writes_while_a_far_one_is_being_reserved() {
    let mut rig = Rig::new();
    rig.fail_over();
    let (spanning, other) = (rig.client(), rig.client());
    rig.increment(spanning, FIRST);
    rig.increment(spanning, SECOND);
    assert_eq!(rig.requests(), [(FAR, "write"), (FAR, "reserve")]);
    rig.increment(other, SECOND);
    assert_eq!(rig.requests(), [(NEAR[1], "write")]);

    rig.respond(FAR, Response::Reserved(Reservation { round: 1, time: 10 }));
    assert_eq!(rig.requests(), [(NEAR[1], "reserve")]);
    rig.respond(NEAR[1], Response::Reserved(Reservation { round: 2, time: 20 }));
    assert_eq!(rig.requests(), [(NEAR[1], "run")]);
}
