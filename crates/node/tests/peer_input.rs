//! Fuzzes all that another node can send once its link is up.
//!
//! Random bytes would hardly get past the first field. So a gateway and three replicas do real
//! work in memory, through the real encodings, and a few of their messages are mutated in flight,
//! as if with a valid checksum. A replica that lies can break agreement, but no message may cause
//! an accidental panic. `ARBTEST_BUDGET_MS` sets how long each test runs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use arbtest::arbitrary::{Result, Unstructured};
use bytes::Bytes;
use cluster::{Lane, NodeId, ShardId};
use gateway::{Event, Gateway, ReplicaId};
use order::{Now, Order, Time};
use replica::Replica;
use wire::{Request, Response};

const REPLICAS: usize = 3;
/// A replica that finds that it may no longer agree with its peers stops, rather than answer.
const DELIBERATE_STOPS: [&str; 2] =
    ["a committed envelope holds batches", "a seal that we voted for is consistent"];
const WORK: [&str; 8] = [
    "RPUSH q a b c\r\nLPOP q\r\nLLEN q\r\n",
    "BLPOP empty 0.02\r\n",
    "WATCH h\r\nMULTI\r\nHSET h f 1\r\nLPOP q\r\nEXEC\r\n",
    "WB.ONCE id INCR n\r\nGET n\r\nINCR n\r\n",
    "MGET n x\r\nDBSIZE\r\nSCAN 0\r\n",
    "WB.UNCLAIMED q\r\nWB.REQUEUE q 1\r\n",
    "SET x 1 PX 5\r\nLMOVE q r LEFT LEFT\r\n",
    "BLPOP empty 0\r\n",
];

#[derive(Clone, Copy, PartialEq)]
enum Traffic {
    Order,
    Requests,
    Responses,
}

struct World {
    now: Now,
    gateway: Gateway,
    replicas: Vec<Replica>,
    links: [u64; REPLICAS],
    replies: usize,
}

type Tamper<'a> = &'a mut dyn FnMut(Traffic, Vec<u8>) -> Bytes;

impl World {
    fn new() -> World {
        let now =
            Now { mono: Duration::ZERO, cluster_time: Time::from_nanos(1_800_000_000_000_000_000) };
        let replica = |lane| {
            let config = order::Config::new(lane, REPLICAS, lane as u64);
            let order = Order::recover(config, None, [order::founding_record(0, 1)], now).unwrap();
            let mut replica = Replica::new(replica::Config::new(lane, 0..16384), order, None);
            replica.set_clock(clock::Proof::trusting(now.mono, now.cluster_time));
            replica
        };
        let config =
            gateway::Config::new(NodeId(0), "fuzz".into(), vec![Lane::all(REPLICAS).collect()]);
        let replicas = (0..REPLICAS).map(replica).collect();
        World { now, gateway: Gateway::new(config, 1), replicas, links: [0; REPLICAS], replies: 0 }
    }

    fn step(&mut self, silent: Option<usize>, tamper: Tamper) {
        self.now.mono += Duration::from_millis(5);
        self.now.cluster_time += Duration::from_millis(5);
        self.step_gateway(tamper);
        for lane in (0..REPLICAS).filter(|&lane| Some(lane) != silent) {
            self.step_replica(lane, silent, tamper);
        }
    }

    fn step_gateway(&mut self, tamper: Tamper) {
        let now = self.now;
        self.gateway.advance(now.mono, &mut |_, _| None);
        while let Some(event) = self.gateway.poll_event() {
            match event {
                Event::Dial(id) => {
                    self.replicas[id.lane].handle_link_closed(self.links[id.lane]);
                    self.links[id.lane] += 1;
                    self.replicas[id.lane].handle_link_opened(now, self.links[id.lane]);
                    self.gateway.handle_link_up(now.mono, id);
                }
                Event::Output(client) => {
                    self.replies += 1;
                    self.gateway.handle_written(
                        now.mono,
                        client,
                        self.gateway.output(client).len(),
                    );
                }
                Event::AwaitDelivery(client) if client % 3 == 0 => {
                    self.gateway.handle_closed(now.mono, client);
                }
                _ => {}
            }
        }
        while let Some((id, request)) = self.gateway.poll_request() {
            let mut bytes = Vec::new();
            request.encode(&mut bytes);
            let (replica, link) = (&mut self.replicas[id.lane], self.links[id.lane]);
            let request = Request::decode(tamper(Traffic::Requests, bytes));
            if request.and_then(|request| replica.handle_request(now, link, request)).is_err() {
                replica.handle_link_closed(link);
                self.gateway.handle_link_down(now.mono, id);
            }
        }
    }

    fn step_replica(&mut self, lane: usize, silent: Option<usize>, tamper: Tamper) {
        let now = self.now;
        self.replicas[lane].advance(now);
        if let Some(write) = self.replicas[lane].order_mut().poll_write() {
            self.replicas[lane].order_mut().handle_synced(now, write.persist_in(&mut Vec::new()));
        }
        while let Some(message) = self.replicas[lane].order_mut().poll_message() {
            if Some(message.to) != silent {
                let bytes = tamper(Traffic::Order, message.bytes.to_vec());
                let _ = self.replicas[message.to].order_mut().handle_message(now, lane, bytes);
            }
        }
        while let Some((_, response)) = self.replicas[lane].poll_response() {
            let (id, mut bytes) = (ReplicaId { shard: ShardId(0), lane: Lane(lane) }, Vec::new());
            response.encode(&mut bytes);
            match Response::decode(tamper(Traffic::Responses, bytes)) {
                Ok(response) => self.gateway.handle_response(now.mono, id, response),
                Err(_) => self.gateway.handle_link_down(now.mono, id),
            }
        }
    }
}

fn mutate(bytes: &mut Vec<u8>, random: &mut Unstructured) -> Result<()> {
    let at = random.choose_index(bytes.len())?;
    match random.int_in_range(0..=5)? {
        0 => bytes.truncate(at),
        1 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
        2 => bytes[at] = bytes[at].wrapping_add(1),
        3 => bytes[at] = 0,
        4 => bytes.extend_from_within(at..),
        _ => bytes[at] = random.arbitrary()?,
    }
    Ok(())
}

/// A start, work, a silence that gets a lane sealed, and its return. Returns the replies.
fn run(silent: usize, tamper: Tamper) -> usize {
    let mut world = World::new();
    for step in 0..200 {
        if step % 4 == 0 {
            let client = world.gateway.handle_connect(
                world.now.mono,
                ([127, 0, 0, 1], 1).into(),
                gateway::Entrance::Plain,
            );
            world.gateway.handle_input(world.now.mono, client, WORK[step / 4 % 8].as_bytes());
        }
        world.step((70..120).contains(&step).then_some(silent), tamper);
    }
    world.replies
}

fn fuzz(target: Traffic) {
    let mut count = 0;
    let replies = run(0, &mut |traffic, bytes| {
        count += usize::from(traffic == target);
        bytes.into()
    });
    assert!(replies > 30, "the fuzzer would see no real work: {replies} replies");
    arbtest::arbtest(|random| {
        let silent = random.choose_index(REPLICAS)?;
        let mut countdown = random.choose_index(count)?;
        let mut tamper = |traffic, mut bytes| {
            if traffic == target {
                countdown = countdown.checked_sub(1).unwrap_or_else(|| {
                    let _ = mutate(&mut bytes, random);
                    random.choose_index(count / 8).unwrap_or(0)
                });
            }
            Bytes::from(bytes)
        };
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| run(silent, &mut tamper))) {
            let message = panic.downcast_ref::<String>().map_or("", String::as_str);
            let is_deliberate = DELIBERATE_STOPS.iter().any(|stop| message.starts_with(stop));
            assert!(target == Traffic::Order && is_deliberate, "{message}");
        }
        Ok(())
    })
    .size_min(256);
}

#[test]
fn between_replicas() {
    fuzz(Traffic::Order);
}

#[test]
fn from_a_gateway() {
    fuzz(Traffic::Requests);
}

#[test]
fn from_a_replica() {
    fuzz(Traffic::Responses);
}
