//! Replicas that are slow, or short of disk, on a network with a delay and in virtual time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use waybill_order::{Config, LogRoom, Now, Order, Time, founding_record};

const DELAY_MS: u64 = 40;
const SLOW: usize = 3;
const NO_ROOM: LogRoom = LogRoom { paced: 0, most: 1 << 20 };

struct Shard {
    millis: u64,
    replicas: Vec<Order>,
    /// When each arrives, from whom, and at whom.
    flying: VecDeque<(u64, usize, usize, Bytes)>,
    /// What lane 0 writes every millisecond.
    op: Bytes,
    is_cut: bool,
    /// Envelopes that the slow replica can apply in a millisecond.
    slow_applies: usize,
}

impl Shard {
    fn start(op_bytes: usize) -> Shard {
        Shard::with(op_bytes, |it| Config { retained_bytes: 1 << 30, ..it })
    }

    fn with(op_bytes: usize, adjust: impl Fn(Config) -> Config) -> Shard {
        let (flying, op) = (VecDeque::new(), vec![0; op_bytes].into());
        let mut shard =
            Shard { millis: 0, replicas: vec![], flying, op, is_cut: false, slow_applies: 1000 };
        for me in 0..4 {
            let order = Order::recover(
                adjust(Config { retained_share: 0.125, ..Config::new(me, 4, 0) }),
                None,
                [founding_record(0, 1)],
                shard.now(),
            );
            shard.replicas.push(order.unwrap());
        }
        shard.run_until(2000, |shard| shard.replicas.iter().all(|it| it.open_term().is_some()));
        shard.run(300);
        shard
    }

    fn now(&self) -> Now {
        let mono = Duration::from_millis(self.millis);
        Now {
            mono,
            cluster_time: Time::from_nanos(1_800_000_000_000_000_000 + mono.as_nanos() as u64),
        }
    }

    fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    fn run_until(&mut self, within_millis: u64, is_done: impl Fn(&Shard) -> bool) {
        let deadline = self.millis + within_millis;
        while !is_done(self) {
            assert!(self.millis < deadline, "it did not happen in time");
            self.step();
        }
    }

    fn step(&mut self) {
        self.millis += 1;
        let now = self.now();
        while let Some((_, from, to, bytes)) = self.flying.pop_front_if(|it| it.0 <= self.millis) {
            self.replicas[to].handle_message(now, from, bytes).unwrap();
        }
        for (me, order) in self.replicas.iter_mut().enumerate() {
            if me == 0 && order.open_term().is_some() {
                order.append(now, order.clock(now).max(order.promised().next()), self.op.clone());
            }
            order.advance(now);
            let applies = if me == SLOW { self.slow_applies } else { usize::MAX };
            std::iter::from_fn(|| order.poll_commit()).take(applies).for_each(drop);
            if let Some(write) = order.poll_write() {
                order.handle_synced(now, write.persist_in(&mut Vec::new()));
            }
            while let Some(out) = order.poll_message() {
                if !(self.is_cut && [me, out.to].contains(&SLOW)) {
                    self.flying.push_back((self.millis + DELAY_MS, me, out.to, out.bytes));
                }
            }
        }
    }

    fn cut_for(&mut self, millis: u64) {
        self.is_cut = true;
        self.run(millis);
        self.is_cut = false;
    }

    fn has_reopened(&self) -> bool {
        self.replicas[SLOW].open_term().is_some_and(|term| term > 1)
    }

    fn lag_millis(&self, replica: usize) -> u128 {
        self.replicas[replica].status(self.now()).lag.as_millis()
    }
}

#[test]
fn a_lane_reopens_only_once_its_owner_has_worked_off_its_backlog() {
    let mut shard = Shard::start(10);
    shard.cut_for(2000);
    shard.slow_applies = 2;
    shard.run_until(5000, Shard::has_reopened);
    assert!(shard.lag_millis(SLOW) <= shard.lag_millis(1) + 5, "{}", shard.lag_millis(SLOW));
}

#[test]
fn a_replica_that_applies_too_slowly_knows_it_until_it_has_made_that_up() {
    let left_behind =
        |shard: &Shard| Vec::from_iter(shard.replicas.iter().map(Order::is_left_behind));
    let mut shard = Shard::start(10);
    shard.slow_applies = 0;
    shard.run(800);
    assert_eq!(left_behind(&shard), [false, false, false, true]);
    shard.slow_applies = 2;
    shard.run(400);
    assert_eq!(left_behind(&shard), [false, false, false, true]);
    shard.run(500);
    assert_eq!(left_behind(&shard), [false; 4]);
    assert!(shard.replicas.iter().all(|order| order.open_term() == Some(1)));
}

#[test]
fn so_does_one_whose_shorter_lag_lasts_but_not_one_that_has_only_stalled() {
    for (applies_after, is_left_behind) in [(1, true), (3, false)] {
        let mut shard = Shard::start(10);
        shard.slow_applies = 0;
        shard.run(300);
        shard.slow_applies = applies_after;
        let mut step = |_| {
            shard.step();
            shard.replicas[SLOW].is_left_behind()
        };
        assert_eq!((0..1000).any(&mut step), is_left_behind);
    }
}

#[test]
fn a_replica_trails_before_it_is_left_behind_and_only_while_it_is_slow() {
    let mut shard = Shard::start(10);
    let trailing = |it: &Shard| Vec::from_iter((0..4).filter(|&lane| it.replicas[lane].trails()));
    assert_eq!(trailing(&shard), []);
    let prompt = std::mem::replace(&mut shard.slow_applies, 0);
    shard.run(150);
    assert_eq!((trailing(&shard), shard.replicas[SLOW].is_left_behind()), (vec![SLOW], false));
    shard.slow_applies = prompt;
    shard.run(300);
    assert_eq!(trailing(&shard), []);
}

#[test]
fn no_replica_is_left_behind_in_a_shard_that_stands_still() {
    let mut shard = Shard::start(10);
    shard.replicas.iter_mut().for_each(|order| order.limit_log(NO_ROOM));
    for _ in 0..2000 {
        shard.step();
        assert!(!shard.replicas.iter().any(Order::is_left_behind));
    }
}

/// What arrives during the first fetches is more than a replica sets aside.
#[test]
fn a_replica_catches_up_with_a_lane_that_writes_faster_than_it_can_set_aside() {
    let mut shard = Shard::start(60_000);
    shard.cut_for(3000);
    shard.run_until(5000, Shard::has_reopened);
}

#[test]
fn a_large_state_keeps_more_for_a_peer_that_is_away() {
    for (state_bytes, must_copy) in [(0, true), (64 << 20, false)] {
        let mut shard = Shard::with(1000, |it| Config { retained_bytes: 1 << 20, ..it });
        shard.replicas.iter_mut().for_each(|order| order.note_state(state_bytes));
        shard.cut_for(3000);
        shard.run(3000);
        assert_eq!(shard.has_reopened(), !must_copy);
    }
}

/// The peers are equally far, so the first counts as the nearest.
#[test]
fn the_nearest_peer_is_not_asked_for_its_state_just_because_it_is_heard_first() {
    for (alone_millis, source) in [(300, 1), (1500, 0)] {
        let mut shard = Shard::with(1000, |it| Config { retained_bytes: 1 << 20, ..it });
        shard.cut_for(3000);
        let mut millis = 0..;
        while shard.replicas[SLOW].wants_checkpoint().is_none() {
            if millis.next() < Some(alone_millis) {
                shard.flying.retain(|&(_, from, to, _)| to != SLOW || from == 0);
            }
            shard.step();
            assert!(millis.start < 2000);
        }
        assert_eq!(shard.replicas[SLOW].wants_checkpoint(), Some(source));
    }
}

/// The checkpoint is 10 s old when it is loaded, and the rest takes 25 s more to fetch.
#[test]
fn what_follows_a_checkpoint_is_kept_for_as_long_as_it_is_being_fetched() {
    let slow_link = |it| Config { retained_bytes: 1 << 20, fetch_bytes_per_second: 400_000, ..it };
    let mut shard = Shard::with(1000, slow_link);
    shard.cut_for(3000);
    let cut = shard.replicas[1].cut();
    shard.replicas[1].note_state(64 << 20);
    shard.replicas[1].retain_from(&cut, 64 << 20);
    shard.cut_for(10_000);
    let now = shard.now();
    assert!(shard.replicas[SLOW].install(now, cut));
    shard.replicas[1].end_retention();
    shard.run_until(60_000, Shard::has_reopened);
}

#[test]
fn a_starved_shard_is_patient_with_a_silent_lane_unless_its_link_has_ended() {
    for link_ends in [false, true] {
        let mut shard = Shard::start(10);
        shard.millis += 500;
        shard.run(500);
        shard.cut_for(DELAY_MS);
        let now = shard.now();
        if link_ends {
            shard.replicas[..SLOW].iter_mut().for_each(|it| it.handle_link_lost(now, SLOW));
        }
        shard.cut_for(300);
        assert_eq!(shard.lag_millis(0) < 3 * u128::from(DELAY_MS), link_ends);
    }
}

#[test]
fn a_broken_link_to_a_live_replica_seals_nothing() {
    let mut shard = Shard::start(10);
    let now = shard.now();
    shard.replicas[0].handle_link_lost(now, SLOW);
    shard.run(200);
    shard.millis += 500;
    shard.run(500);
    shard.cut_for(300);
    shard.run(500);
    assert!(shard.replicas.iter().all(|order| order.open_term() == Some(1)));
}

#[test]
fn a_replica_with_no_room_gives_up_its_lane_and_holds_up_no_one() {
    let mut shard = Shard::start(10);
    shard.replicas[SLOW].limit_log(NO_ROOM);
    for _ in 0..1500 {
        shard.step();
        assert!(shard.lag_millis(0) < 3 * u128::from(DELAY_MS));
    }
    assert_eq!(shard.replicas[SLOW].open_term(), None);
    shard.replicas[SLOW].limit_log(LogRoom::default());
    shard.run_until(2000, Shard::has_reopened);
}

#[test]
fn a_shard_with_no_room_waits_with_its_lanes_open() {
    let mut shard = Shard::start(10);
    shard.replicas.iter_mut().for_each(|order| order.limit_log(NO_ROOM));
    shard.run(2000);
    assert!(shard.lag_millis(0) > 1500);
    shard.replicas.iter_mut().for_each(|order| order.limit_log(LogRoom::default()));
    shard.run(500);
    assert!(shard.lag_millis(0) < 3 * u128::from(DELAY_MS));
    assert!(shard.replicas.iter().all(|order| order.open_term() == Some(1)));
}

/// Seed 10006148. The checkpoint comes over another connection, and passes the news of the seal.
#[test]
fn a_checkpoint_beyond_a_replicas_own_promise_ends_its_term() {
    let mut shard = Shard::start(10);
    let promised = shard.replicas[SLOW].promised();
    shard.replicas[SLOW].limit_promises(Some(promised));
    shard.cut_for(1000);
    assert_eq!(shard.replicas[SLOW].open_term(), Some(1));
    let (now, cut) = (shard.now(), shard.replicas[0].cut());
    assert!(shard.replicas[SLOW].install(now, cut));
    assert_eq!(shard.replicas[SLOW].open_term(), None);
    shard.replicas[SLOW].limit_promises(None);
    shard.run_until(5000, Shard::has_reopened);
}
