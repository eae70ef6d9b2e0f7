//! What a gateway spends on one command, without sockets. The replicas are played, and every reply is checked.
//!
//! ```sh
//! cargo run --release -p waybill-gateway --example cost -- pop 1 50    # a command, shards, commands sent together
//! ```

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Lane, NodeId};
use prost::Message;
use waybill_gateway::{ClientId, Config, Entrance, Event, Gateway, ReplicaId};
use wire::{Answer, Op, OpId, Outcome, Outcomes, Receipt, Request, Response, Status, Submit, Time};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CLIENTS: usize = 200;
const COMMANDS: usize = 1_000_000;
const COMMANDS_IN_TURN: usize = 250;
const TURN: Duration = Duration::from_millis(1);
const COMMIT: Duration = Duration::from_millis(120);
const MGET_KEYS: usize = 100;

/// The replicas' encoded responses, by when they arrive.
#[derive(Default)]
struct Replicas {
    prompt: VecDeque<(ReplicaId, Bytes)>,
    committed: VecDeque<(Duration, ReplicaId, Bytes)>,
    outcomes: Vec<u64>,
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [name, shards, depth] = &words[..] else { panic!("give a command, shards and a depth") };
    let [shards, depth]: [usize; 2] = [shards, depth].map(|it| it.parse().expect("a number"));
    let config = Config::new(NodeId(0), "node".into(), vec![vec![Lane(0)]; shards]);
    let (mut gateway, mut now) = (Gateway::new(config, 1), Duration::ZERO);
    let address = ([127, 0, 0, 1], 1).into();
    let ids = [(); CLIENTS].map(|()| gateway.handle_connect(now, address, Entrance::Plain));
    let requests = ids.map(|id| pipeline(name, id, depth));
    let mut replicas = Replicas { outcomes: vec![0; shards], ..Replicas::default() };
    let (mut written, mut spent) = ([0; CLIENTS], Duration::ZERO);
    let (mut sent, mut answered, mut wire) = (0, 0, Vec::new());
    let total = if name == "mget" { COMMANDS / MGET_KEYS } else { COMMANDS };
    while answered < total {
        now += TURN;
        let began = Instant::now();
        let due = std::iter::from_fn(|| replicas.committed.pop_front_if(|it| it.0 <= now));
        for (replica, frame) in due.map(|it| (it.1, it.2)).chain(replicas.prompt.drain(..)) {
            gateway.handle_response(now, replica, Response::decode(frame).unwrap());
        }
        // The first second is for the window to grow.
        let in_turn = COMMANDS_IN_TURN.min(now.as_millis() as usize / 4) * total / COMMANDS;
        for _ in 0..in_turn.div_ceil(depth).min((total - sent) / depth) {
            let client = sent / depth % CLIENTS;
            gateway.handle_input(now, ids[client], &requests[client].0);
            sent += depth;
        }
        gateway.advance(now, &mut |_, _| None);
        let mut frames = Vec::new();
        while let Some((replica, request)) = gateway.poll_request() {
            let start = wire.len();
            request.encode(&mut wire);
            frames.push((replica, start..wire.len()));
        }
        while let Some(event) = gateway.poll_event() {
            match event {
                Event::Dial(replica) => gateway.handle_link_up(now, replica),
                Event::Output(id) => {
                    let client = (id - ids[0]) as usize;
                    let (output, expected) = (gateway.output(id), &requests[client].1);
                    let (at, bytes) = (written[client] % expected.len(), output.len());
                    let (first, rest) = output.split_at(bytes.min(expected.len() - at));
                    let is_right = rest.chunks(expected.len()).all(|it| expected.starts_with(it));
                    assert!(is_right && expected[at..].starts_with(first), "a reply is wrong");
                    answered += (at + bytes) / expected.len() * depth;
                    written[client] += bytes;
                    gateway.handle_written(now, id, bytes);
                    gateway.handle_delivered(id, written[client] as u64);
                }
                _ => {}
            }
        }
        spent += began.elapsed();
        let wire = Bytes::from(std::mem::take(&mut wire));
        for (replica, frame) in frames {
            replicas.answer(now, replica, Request::decode(wire.slice(frame)).unwrap());
        }
    }
    println!("{} ns for each command or key", spent.as_nanos() / COMMANDS as u128);
}

fn job() -> String {
    "j".repeat(200)
}

fn bulk(text: &[u8]) -> String {
    format!("${}\r\n{}\r\n", text.len(), str::from_utf8(text).unwrap())
}

/// A client's commands, and their replies. Each key holds its own name.
fn pipeline(name: &str, client: ClientId, depth: usize) -> (Vec<u8>, Vec<u8>) {
    let (mut commands, mut replies) = (Vec::new(), String::new());
    for place in 0..depth {
        let keys = (0..MGET_KEYS).map(|it| format!("key:{client}:{place}:{it}"));
        let words: Vec<String> = match name {
            "pop" => vec!["LPOP".into(), "{queue}:jobs".into()],
            "push" => vec!["RPUSH".into(), "{queue}:jobs".into(), job()],
            "get" => ["GET".into()].into_iter().chain(keys.take(1)).collect(),
            "mget" => ["MGET".into()].into_iter().chain(keys).collect(),
            _ => panic!("the commands are pop, push, get and mget"),
        };
        resp::encode_command(&words, &mut commands);
        replies += &reply_to(&words);
    }
    (commands, replies.into())
}

fn reply_to(words: &[impl AsRef<[u8]>]) -> String {
    let values = || words[1..].iter().map(|key| bulk(key.as_ref())).collect::<String>();
    match words[0].as_ref() {
        b"LPOP" => bulk(job().as_bytes()),
        b"RPUSH" => ":1\r\n".into(),
        b"GET" => values(),
        _ => format!("*{}\r\n{}", words.len() - 1, values()),
    }
}

fn reply_to_op(op: Bytes) -> String {
    let Ok((Op::Command(args), _)) = Op::decode(op) else { panic!("only commands are sent") };
    reply_to(&args)
}

fn encode(response: Response) -> Bytes {
    let mut frame = Vec::new();
    response.encode(&mut frame);
    frame.into()
}

impl Replicas {
    fn answer(&mut self, now: Duration, replica: ReplicaId, request: Request) {
        let response = match request {
            Request::Ping(()) => {
                let clock = Time::ZERO + now;
                Response::Pong(Status { serving: true, term: Some(1), clock, ..Status::default() })
            }
            Request::Read(read) => {
                let (stamp, valid_until, reply) = (Time::ZERO, Time::MAX, reply_to_op(read.op));
                Response::Answer(Answer {
                    id: read.id,
                    stamp,
                    valid_until,
                    reply: reply.into(),
                    work: 0,
                })
            }
            Request::Submit(submit) => return self.commit(now, replica, *submit),
            _ => return,
        };
        self.prompt.push_back((replica, encode(response)));
    }

    fn commit(&mut self, now: Duration, replica: ReplicaId, Submit { batch, .. }: Submit) {
        let (ops, mut codes) = (batch.whole_ops(), Vec::new());
        let (mut replies, mut receipts) = (String::new(), Vec::new());
        for (position, op) in (0..).zip(wire::split_ops(&ops)) {
            let reply = reply_to_op(ops.slice_ref(op));
            let is_pop = reply.starts_with('$');
            codes.push(if is_pop { Outcome::Took } else { Outcome::Replied }.code(reply.len()));
            replies += &reply;
            if is_pop {
                let (key, item_end) = ("{queue}:jobs".into(), replies.len() as u32 - 2);
                let item_start = item_end - job().len() as u32;
                let receipt = Receipt { position, key, item_start, item_end, ..Receipt::default() };
                receipt.encode_length_delimited(&mut receipts).unwrap();
            }
        }
        let mut responses =
            Vec::from_iter(batch.settlement.map(|_| Response::Settled(batch.serial)));
        if !codes.is_empty() {
            self.outcomes[replica.shard] += 1;
            responses.push(Response::Outcomes(Outcomes {
                number: self.outcomes[replica.shard],
                first: OpId { seq: batch.seq, index: 0 },
                time: Time::ZERO + now,
                codes,
                replies: replies.into(),
                receipts: receipts.into(),
                ..Outcomes::default()
            }));
        }
        self.committed.extend(responses.into_iter().map(|it| (now + COMMIT, replica, encode(it))));
    }
}
