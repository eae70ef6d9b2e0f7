//! Shards of every size on a perfect network, and damaged input. Other faults are the simulator's business.

use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use waybill_order::{Config, Cut, Envelope, Now, Order, Time, founding_record};

struct Shard {
    now: Now,
    replicas: Vec<Order>,
    applied: Vec<Vec<Envelope>>,
    /// Every message and record that was ever produced.
    messages: Vec<(usize, usize, Bytes)>,
    records: Vec<Bytes>,
}

impl Shard {
    fn new(size: usize, log: &[Bytes]) -> Shard {
        let now =
            Now { mono: Duration::ZERO, cluster_time: Time::from_nanos(1_800_000_000_000_000_000) };
        let start = |me| Order::recover(Config::new(me, size, me as u64), None, log.to_vec(), now);
        let replicas = (0..size).map(|me| start(me).unwrap()).collect();
        Shard { now, replicas, applied: vec![vec![]; size], messages: vec![], records: vec![] }
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now.mono += Duration::from_millis(1);
            self.now.cluster_time += Duration::from_millis(1);
            for me in 0..self.replicas.len() {
                self.step(me);
            }
        }
    }

    fn step(&mut self, me: usize) {
        let order = &mut self.replicas[me];
        order.advance(self.now);
        self.applied[me].extend(std::iter::from_fn(|| order.poll_commit()));
        if let Some(write) = order.poll_write() {
            order.handle_synced(self.now, write.persist_in(&mut self.records));
        }
        while let Some(out) = self.replicas[me].poll_message() {
            self.messages.push((me, out.to, out.bytes.clone()));
            self.replicas[out.to].handle_message(self.now, me, out.bytes).unwrap();
        }
    }

    fn write_everywhere(&mut self) {
        for order in &mut self.replicas {
            let time = order.clock(self.now).max(order.promised().next());
            assert!(order.append(self.now, time, Bytes::from_static(b"pop")));
        }
    }
}

#[test]
fn every_replica_applies_the_same_sequence() {
    for size in 1..=5 {
        let mut shard = Shard::new(size, &[founding_record(0, 1)]);
        shard.run(100);
        for _ in 0..10 {
            shard.write_everywhere();
            shard.run(1);
        }
        shard.run(10);
        assert_eq!(shard.applied[0].len(), 10 * size);
        assert!(shard.applied[0].is_sorted_by_key(|it| (it.time, it.lane)));
        assert!(shard.applied.iter().all(|applied| *applied == shard.applied[0]));
        assert_eq!(shard.applied[0][0].parents().len(), size);
    }
}

#[test]
fn empty_disks_never_form_a_shard() {
    for size in 1..=5 {
        let mut shard = Shard::new(size, &[]);
        shard.run(1000);
        assert!(shard.replicas.iter().all(|order| !order.is_started()));
    }
}

#[test]
fn a_replica_leaves_with_its_lane_sealed() {
    for size in 1..=5 {
        let mut shard = Shard::new(size, &[founding_record(0, 1)]);
        shard.run(100);
        shard.write_everywhere();
        shard.replicas[0].leave(shard.now);
        assert!(!shard.replicas[0].has_left());
        shard.run(50);
        assert!(shard.replicas[0].has_left(), "with {size} replicas");
        assert_eq!(shard.applied[0].len(), size);
    }
}

/// A shard that has started, written and sealed a lane, and so has sent most kinds of message.
fn shard_with_a_past() -> Shard {
    let mut shard = Shard::new(4, &[founding_record(0, 1)]);
    shard.run(30);
    shard.write_everywhere();
    shard.replicas[3].leave(shard.now);
    shard.run(20);
    shard
}

fn damage(bytes: &[u8], rng: &mut ChaCha8Rng) -> Bytes {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..8) {
            0 => bytes.truncate(at + 1),
            1 => _ = bytes.splice(at..at, [0xff; 9]),
            2..=4 => bytes[at] = rng.random_range(0..6),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
    }
    bytes.into()
}

#[test]
fn a_damaged_message_never_panics() {
    let (mut rng, mut refused) = (ChaCha8Rng::seed_from_u64(1), 0);
    for _ in 0..1000 {
        let mut shard = shard_with_a_past();
        for _ in 0..100 {
            let (from, to, bytes) = &shard.messages[rng.random_range(0..shard.messages.len())];
            let order = &mut shard.replicas[*to];
            refused +=
                order.handle_message(shard.now, *from, damage(bytes, &mut rng)).is_err() as u32;
            shard.now.mono += Duration::from_millis(3);
            order.advance(shard.now);
            while order.poll_commit().is_some() {}
            if let Some(write) = order.poll_write() {
                order.handle_synced(shard.now, write.persist_in(&mut Vec::new()));
            }
            order.status(shard.now);
        }
    }
    assert!(refused > 10_000);
}

#[test]
fn a_damaged_log_or_cut_never_panics() {
    let (mut rng, mut refused) = (ChaCha8Rng::seed_from_u64(2), 0);
    let shard = shard_with_a_past();
    for _ in 0..20_000 {
        let mut log = shard.records.clone();
        let victim = rng.random_range(0..log.len());
        log[victim] = damage(&log[victim], &mut rng);
        let cut = Cut::decode(damage(&shard.replicas[0].cut().encode(), &mut rng)).ok();
        match Order::recover(Config::new(0, 4, 0), cut, log, shard.now) {
            Ok(mut order) => order.advance(shard.now),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 2000);
}
