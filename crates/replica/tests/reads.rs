//! Up to when an answer says that it holds. A gateway puts a pipeline's reads in order by that alone.

use std::time::Duration;

use order::{Now, Order, Time};
use resp::{Protocol, Reply};
use waybill_replica::{Config, Replica};
use wire::{
    Answer, Batch, Found, Op, Question, Read, Request, Reserve, Response, Submit, Validity, push_op,
};

const LINK: u64 = 1;
const MILLISECOND: Time = 1_000_000;

/// Replicas on perfect links, driven by hand.
struct Shard {
    replicas: Vec<Replica>,
    now: Now,
    are_disks_hung: bool,
}

fn command(text: &'static str) -> Op {
    Op::Command(text.split(' ').map(Into::into).collect())
}

impl Shard {
    fn new(lanes: usize) -> Shard {
        let now = Now { mono: Duration::ZERO, wall: 1 << 60 };
        let start = |lane| {
            let config = order::Config::new(lane, lanes, lane as u64);
            let order = Order::recover(config, None, [order::founding_record(0, 1)], now).unwrap();
            let mut replica = Replica::new(Config::new(lane, 0..16384), order, None);
            replica.handle_link_opened(now, LINK);
            replica
        };
        let mut shard =
            Shard { replicas: (0..lanes).map(start).collect(), now, are_disks_hung: false };
        shard.run(3000);
        shard
    }

    /// Every replica takes one turn in each millisecond.
    fn run(&mut self, millis: u32) {
        for _ in 0..millis {
            let now = self.now;
            for lane in 0..self.replicas.len() {
                self.replicas[lane].advance(now);
                while let Some(message) = self.replicas[lane].order_mut().poll_message() {
                    let peer = self.replicas[message.to].order_mut();
                    peer.handle_message(now, lane, message.bytes).unwrap();
                }
                let order = self.replicas[lane].order_mut();
                while !self.are_disks_hung
                    && let Some(write) = order.poll_write()
                {
                    order.handle_synced(now, write.persist_in(&mut Vec::new()));
                }
            }
            self.now =
                Now { mono: now.mono + Duration::from_millis(1), wall: now.wall + MILLISECOND };
        }
    }

    /// Writes through a lane as a new session, in a run if `at` is given.
    fn write(&mut self, lane: usize, session: u64, commands: &[&'static str], at: Option<Time>) {
        let (mut ops, mut slots) = (Vec::new(), Vec::new());
        for text in commands {
            push_op(&mut ops, &command(text).encode(Protocol::Resp2));
            slots.push(cluster::slot_of(text.split(' ').nth(1).unwrap().as_bytes()).into());
        }
        let (born, deadline, ops) = (self.now.wall, Time::MAX, ops.into());
        let batch =
            Batch { session, seq: 1, base: 1, born, deadline, ops, slots, ..Batch::default() };
        let submit = Request::Submit(Submit { batch, floor: 0, at });
        for request in [Request::Reserve(Reserve::default()), submit, Request::Release(())] {
            self.replicas[lane].handle_request(self.now, LINK, request).unwrap();
        }
    }

    fn read(&mut self, text: &'static str, floor: Time) -> Found {
        let question =
            Question { op: &command(text), floor, since: None, validity: Validity::ToFloor };
        self.replicas[0].read_at_once(self.now, question).expect("nothing stands in its way")
    }

    /// Sends a read of a pipeline, as another node's gateway would.
    fn ask(&mut self, text: &'static str, aim: Time) {
        let op = command(text).encode(Protocol::Resp2);
        let read = Request::Read(Read { op, aim, has_company: true, ..Read::default() });
        self.replicas[0].handle_request(self.now, LINK, read).unwrap();
    }

    fn answer(&mut self) -> Option<Answer> {
        std::iter::from_fn(|| self.replicas[0].poll_response()).find_map(|(_, it)| match it {
            Response::Answer(answer) => Some(answer),
            _ => None,
        })
    }

    /// Increments `a` three times while the disks hang, and returns a time after the second.
    fn pile_up_writes(&mut self) -> Time {
        self.are_disks_hung = true;
        let times = [1, 2, 3].map(|session| {
            self.write(0, session, &["incr a"], None);
            self.run(10);
            self.now.wall - 5 * MILLISECOND
        });
        times[1]
    }
}

#[test]
fn an_answer_from_between_two_envelopes_of_one_time_does_not_hold_at_that_time() {
    let mut shard = Shard::new(2);
    let time = shard.now.wall + 5 * MILLISECOND;
    // So many that the replica takes a break before the second envelope.
    shard.write(0, 1, &["incr a"; 5000], Some(time));
    shard.write(1, 2, &["incr a"], Some(time));
    while shard.read("get a", 0).reply == Reply::Nil {
        shard.run(1);
    }
    let found = shard.read("get a", 0);
    assert_eq!((found.reply, found.stamp), (Reply::bulk("5000"), time));
    assert!(found.valid_until < time);
}

#[test]
fn an_answer_holds_only_until_its_key_expires() {
    let mut shard = Shard::new(1);
    shard.write(0, 1, &["set a alive px 50"], None);
    shard.run(10);
    // The applied time stays behind this write, while the horizon passes the expiry.
    shard.are_disks_hung = true;
    shard.write(0, 2, &["incr b"], None);
    shard.run(100);
    let order = shard.replicas[0].order();
    let (applied, horizon) = (order.applied_time(), order.horizon());
    assert_eq!(shard.read("get a", horizon).reply, Reply::Nil);

    let found = shard.read("get a", applied + 1);
    assert_eq!(found.reply, Reply::bulk("alive"));
    assert_eq!(shard.read("get a", found.valid_until).reply, Reply::bulk("alive"));
}

#[test]
fn an_aimed_read_is_answered_as_its_time_is_passed() {
    let mut shard = Shard::new(1);
    let aim = shard.pile_up_writes();
    shard.ask("get a", aim);
    assert_eq!(shard.answer(), None);
    // All three writes are then applied in one turn.
    shard.are_disks_hung = false;
    shard.run(10);
    let answer = shard.answer().unwrap();
    assert_eq!(answer.reply, "$1\r\n2\r\n");
    assert!((answer.stamp..=answer.valid_until).contains(&aim));
}

/// A lone replica's barrier is its horizon, which by then is past the aim.
#[test]
fn an_aimed_read_takes_its_barrier_when_it_arrives() {
    let mut shard = Shard::new(1);
    shard.write(0, 4, &["set a 0"], None);
    shard.run(10);
    let (op, aim) = (command("get a").encode(Protocol::Resp2), shard.now.wall + 15 * MILLISECOND);
    let read = Read { op, aim, age: Some(MILLISECOND), ..Read::default() };
    shard.write(0, 5, &["incr a"], None);
    shard.are_disks_hung = true;
    shard.run(1);
    shard.replicas[0].handle_request(shard.now, LINK, Request::Read(read)).unwrap();
    shard.pile_up_writes();
    shard.are_disks_hung = false;
    shard.run(10);
    let answer = shard.answer().unwrap();
    assert!((answer.stamp..=answer.valid_until).contains(&aim), "{answer:?}");
}

#[test]
fn an_aim_that_is_never_reached_is_given_up() {
    let mut shard = Shard::new(1);
    let aim = shard.pile_up_writes();
    shard.ask("get a", aim);
    shard.run(500);
    let answer = shard.answer().unwrap();
    assert_eq!(answer.reply, "$-1\r\n");
    assert!(answer.valid_until < aim);
}

#[test]
fn a_read_in_company_holds_until_the_next_write_to_its_key() {
    let mut shard = Shard::new(1);
    let later = shard.pile_up_writes();
    shard.ask("get b", 0);
    assert!(shard.answer().unwrap().valid_until > later);
    shard.ask("get a", 0);
    assert!(shard.answer().unwrap().valid_until < later - 10 * MILLISECOND);
}

/// A gateway that has seen a shard with a fast clock aims far ahead, and waits as long as it takes.
#[test]
fn a_distant_aim_is_given_up_while_nearer_ones_keep_coming() {
    let mut shard = Shard::new(1);
    shard.write(0, 1, &["incr a"], None);
    shard.run(10);
    shard.ask("get a", shard.now.wall + 3_600_000 * MILLISECOND);
    let mut answers = (0..1000).flat_map(|_| {
        shard.ask("get b", shard.now.wall + 100 * MILLISECOND);
        shard.run(1);
        Vec::from_iter(std::iter::from_fn(|| shard.answer()))
    });
    assert!(answers.any(|answer| answer.reply == "$1\r\n1\r\n"));
}

fn swelling_batch() -> Batch {
    let mut ops = Vec::new();
    push_op(&mut ops, &[7; 255]);
    ops.resize(1 << 20, 0);
    let repeats = [vec![0], vec![255; 1 << 20]].concat().into();
    Batch { ops: ops.into(), repeats, ..Batch::default() }
}

#[test]
fn a_batch_that_would_expand_a_hundredfold_is_kept_out_of_the_log() {
    let mut shard = Shard::new(1);
    let submit = Request::Submit(Submit { batch: swelling_batch(), floor: 0, at: None });
    assert!(shard.replicas[0].handle_request(shard.now, LINK, submit).is_err());
}

#[test]
fn so_is_a_peers_envelope_that_holds_one_or_holds_garbage() {
    let mut swelling = Vec::new();
    prost::encoding::message::encode(1, &swelling_batch(), &mut swelling);
    for (ops, complaint) in [(swelling, "beyond reason"), (vec![255], "other than batches")] {
        let Shard { mut replicas, now, .. } = Shard::new(2);
        let [liar, honest] = &mut replicas[..] else { unreachable!() };
        let (liar, honest) = (liar.order_mut(), honest.order_mut());
        assert!(liar.append(now, liar.clock(now) + 1, ops.into()));
        // A large envelope comes in paced pieces, and is checked once it is whole.
        let mut messages = (0..20).flat_map(|millis| {
            liar.advance(Now { mono: now.mono + Duration::from_millis(millis), ..now });
            Vec::from_iter(std::iter::from_fn(|| liar.poll_message()))
        });
        let error = messages.find_map(|it| honest.handle_message(now, 0, it.bytes).err()).unwrap();
        assert!(error.to_string().ends_with(complaint), "{error}");
        assert_eq!(honest.unapplied(0, Time::MAX).count(), 0);
    }
}

#[test]
fn a_stamp_is_not_below_a_write_that_still_waited_for_its_envelope() {
    let mut shard = Shard::new(1);
    let (now, replica) = (shard.now, &mut shard.replicas[0]);
    let mut stamps = Vec::new();
    for session in [1, 2] {
        let mut ops = Vec::new();
        push_op(&mut ops, &command("INCR a").encode(Protocol::Resp2));
        let (ops, slots) = (ops.into(), vec![cluster::slot_of(b"a").into()]);
        let (born, deadline) = (now.wall, Time::MAX);
        let batch =
            Batch { session, seq: 1, base: 1, born, deadline, ops, slots, ..Batch::default() };
        for request in [Request::Submit(Submit { batch, floor: 0, at: None }), Request::Stamp(2)] {
            replica.handle_request(now, LINK, request).unwrap();
        }
        replica.advance(now);
    }
    shard.run(20);
    while let Some((_, response)) = shard.replicas[0].poll_response() {
        if let Response::Stamped(stamp) = response {
            stamps.push(stamp.time);
        }
    }
    let found = shard.read("GET a", 0);
    assert_eq!((found.reply, stamps.len()), (Reply::Bulk("2".into()), 2));
    assert!(stamps[1] >= found.stamp);
}

/// A replica on its own, with the log that it would restart from.
struct Lone {
    shard: Shard,
    log: Vec<bytes::Bytes>,
}

impl Lone {
    fn restart(&mut self, seed: u64) {
        let (config, now) = (order::Config::new(0, 1, seed), self.shard.now);
        let order = Order::recover(config, None, self.log.clone(), now).unwrap();
        self.shard.replicas = vec![Replica::new(Config::new(0, 0..16384), order, None)];
        self.shard.replicas[0].handle_link_opened(now, LINK);
    }

    /// Lets `millis` pass, in which nothing reaches the disk.
    fn wait(&mut self, millis: usize) {
        for _ in 0..millis {
            let Now { mono, wall } = self.shard.now;
            self.shard.now =
                Now { mono: mono + Duration::from_millis(1), wall: wall + MILLISECOND };
            self.shard.replicas[0].advance(self.shard.now);
        }
    }

    fn sync(&mut self) {
        let order = self.shard.replicas[0].order_mut();
        while let Some(write) = order.poll_write() {
            order.handle_synced(self.shard.now, write.persist_in(&mut self.log));
        }
    }

    fn order(&self) -> &Order {
        self.shard.replicas[0].order()
    }
}

/// A filler just below the time and a write just above it become final in the same turn.
#[test]
fn a_snapshot_at_a_time_holds_no_later_write_from_behind_a_filler() {
    let mut lone = Lone { shard: Shard::new(1), log: vec![order::founding_record(0, 1)] };
    // A lane writes a filler when it opens after several empty terms.
    let has_filler = (0..10).any(|seed| {
        lone.restart(seed);
        while lone.order().open_term().is_none() {
            lone.sync();
            lone.wait(1);
        }
        lone.order().unapplied_bytes() > 0
    });
    assert!(has_filler);
    lone.wait(1);
    let time = lone.order().clock(lone.shard.now) + MILLISECOND;
    lone.shard.replicas[0].snapshot_at(time);
    lone.wait(5);
    lone.shard.write(0, 9, &["SET late 1"], None);
    lone.wait(5);
    for _ in 0..50 {
        lone.sync();
        lone.wait(1);
    }
    let replica = &mut lone.shard.replicas[0];
    assert_eq!(replica.stats().keys, 1);
    assert_eq!(replica.poll_snapshot().unwrap().1.unwrap().keyspace.key_count(), 0);
}
