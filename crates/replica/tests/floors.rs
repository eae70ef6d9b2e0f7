//! A lone replica, driven by hand.

use std::time::Duration;

use order::{Now, Order, Time};
use waybill_replica::{Config, Consent, Replica};
use wire::{Attach, Batch, Grant, Op, Outcome, Request, Response, Submit, push_op};

/// Runs the replica for a while on a disk that syncs at once, and returns what it says.
fn run(replica: &mut Replica, now: &mut Now, millis: u32) -> Vec<Response> {
    let step = Duration::from_millis(1);
    for _ in 0..millis {
        replica.advance(*now);
        while let Some(write) = replica.order_mut().poll_write() {
            replica.order_mut().handle_synced(*now, write.persist_in(&mut Vec::new()));
        }
        *now = Now { mono: now.mono + step, cluster_time: now.cluster_time + step };
    }
    std::iter::from_fn(|| replica.poll_response()).map(|(_, response)| response).collect()
}

const BEGINNING: Time = Time::from_nanos(1 << 60);

fn start() -> (Replica, Now) {
    start_with(Config::new(0, 0..16384))
}

fn start_with(config: Config) -> (Replica, Now) {
    let mut now = Now { mono: Duration::ZERO, cluster_time: BEGINNING };
    let order =
        Order::recover(order::Config::new(0, 1, 1), None, [order::founding_record(0, 1)], now);
    let mut replica = Replica::new(config, order.unwrap(), None);
    replica.set_clock(clock::Proof::trusting(now.mono, now.cluster_time));
    replica.handle_link_opened(now, 1);
    run(&mut replica, &mut now, 3000);
    (replica, now)
}

#[test]
fn a_write_is_ordered_above_its_floor_even_if_the_clock_falls_back_before_it_is_stamped() {
    let (mut replica, mut now) = start();
    let ahead = Now { cluster_time: now.cluster_time + Duration::from_millis(50), ..now };
    let floor = ahead.cluster_time.previous();
    let mut ops = Vec::new();
    let increment = Op::Command(["incr", "a"].into_iter().map(Into::into).collect());
    push_op(&mut ops, &increment.encode(resp::Protocol::Resp2));
    let batch = Batch { seq: 1, base: 1, born: floor, deadline: Time::MAX, ..Batch::default() };
    let submit = Submit {
        batch: Batch { ops: ops.into(), ..batch },
        floor,
        at: None,
        scripts: 0,
        script_calls: 0,
    };
    for request in [Request::Attach(Attach::default()), Request::Submit(submit.into())] {
        replica.handle_request(ahead, 1, request).unwrap();
    }

    let time = run(&mut replica, &mut now, 500).into_iter().find_map(|response| match response {
        Response::Outcomes(outcomes) => Some(outcomes.time),
        _ => None,
    });
    assert!(time > Some(floor), "{time:?} is not above {floor}");
}

#[test]
fn a_burst_of_scripts_is_spread_over_envelopes_so_that_none_is_void() {
    const BATCHES: u64 = 20;
    const SCRIPTS: u32 = 100;
    let (mut replica, mut now) = start();
    let grant = Grant::default();
    let words = ["eval", "for i = 1, 8000 do end", "0"].map(Into::into);
    let eval = Op::Command(words.into_iter().chain([grant.to_argument()]).collect());
    let mut ops = Vec::new();
    (0..SCRIPTS).for_each(|_| push_op(&mut ops, &eval.encode(resp::Protocol::Resp2)));

    replica.handle_request(now, 1, Request::Attach(Attach::default())).unwrap();
    for seq in 1..=BATCHES {
        let (born, deadline, ops) = (now.cluster_time, Time::MAX, ops.clone().into());
        let batch = Batch { seq, base: 1, born, deadline, ops, ..Batch::default() };
        let submit =
            Submit { batch, floor: Time::ZERO, at: None, scripts: SCRIPTS, script_calls: SCRIPTS };
        replica.handle_request(now, 1, Request::Submit(submit.into())).unwrap();
    }

    let mut ran = 0;
    for response in run(&mut replica, &mut now, 500) {
        let Response::Outcomes(outcomes) = response else { continue };
        ran += outcomes.iter().filter(|it| it.1 == Outcome::Replied && it.2 == "$-1\r\n").count();
    }
    assert_eq!(ran as u64, BATCHES * u64::from(SCRIPTS));
}

/// Whether a write behind a new stop of scripts is answered after none, one and both of two peers
/// have linked.
fn answers_behind_a_stop(config: Config) -> [bool; 3] {
    let stop =
        cluster::ScriptCall { number: 1, nanos: (BEGINNING + Duration::from_secs(2)).nanos() };
    let (mut replica, mut now) =
        start_with(Config { consent: Consent::new(&[stop], 1..3), ..config });
    let mut ops = Vec::new();
    let increment = Op::Command(["incr", "a"].into_iter().map(Into::into).collect());
    push_op(&mut ops, &increment.encode(resp::Protocol::Resp2));
    let (born, deadline, ops) = (now.cluster_time, Time::MAX, ops.into());
    let batch = Batch { seq: 1, base: 1, born, deadline, ops, ..Batch::default() };
    let submit = Submit { batch, floor: Time::ZERO, at: None, scripts: 0, script_calls: 0 };
    for request in [Request::Attach(Attach::default()), Request::Submit(submit.into())] {
        replica.handle_request(now, 1, request).unwrap();
    }
    [None, Some(1), Some(2)].map(|lane| {
        lane.into_iter().for_each(|lane| replica.handle_peer_linked(lane));
        run(&mut replica, &mut now, 500).iter().any(|it| matches!(it, Response::Outcomes(_)))
    })
}

#[test]
fn a_new_stop_of_scripts_is_applied_only_once_every_peer_has_it() {
    let config = Config::new(0, 0..16384);
    assert_eq!(answers_behind_a_stop(config.clone()), [false, false, true]);
    #[cfg(feature = "mutations")]
    {
        switch::take_out([waybill_replica::Rule::StopAwaitsEveryReplica]);
        assert_eq!(answers_behind_a_stop(config), [true, false, false]);
    }
}
