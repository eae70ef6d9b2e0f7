//! When a pipeline that spans shards may go on.

use std::time::Duration;

use cluster::ShardId;
use waybill_gateway::{ClientId, Event, ReplicaId};
use wire::{OpId, Outcome, Outcomes, Request, Reservation, Response, Status, Time, TimeBound};

use super::rig::{FAR, FIRST, NEAR, Rig, SECOND};

/// Too many changes of shard to make one by one.
fn send_long_pipeline(rig: &mut Rig, client: ClientId) {
    rig.send(client, &format!("INCR {FIRST}\r\nINCR {SECOND}\r\n").repeat(4));
}

#[test]
fn a_short_pipeline_follows_a_stamp_and_reserves_nothing() {
    let mut rig = Rig::new();
    let (spanning, other) = (rig.client(), rig.client());
    rig.increment(spanning, FIRST);
    rig.increment(spanning, SECOND);
    assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    rig.increment(other, FIRST);
    assert_eq!(rig.requests(), [(NEAR[0], "write")]);

    // An answer to a question that was never asked bounds nothing.
    rig.respond(NEAR[0], Response::TimeBound(TimeBound { below: 9, time: Time::from_nanos(1) }));
    assert_eq!(rig.requests(), []);
    rig.respond(NEAR[0], Response::TimeBound(TimeBound { below: 2, time: Time::from_nanos(77) }));
    rig.wait(spanning, 1);
    let floors = rig.submits.iter().map(|(replica, submit)| (*replica, submit.floor));
    assert_eq!(Vec::from_iter(floors), [(NEAR[1], Time::from_nanos(77))]);
}

#[test]
fn a_long_pipeline_moves_by_stamps_while_its_rounds_go_unanswered() {
    let mut rig = Rig::new();
    let client = rig.client();
    send_long_pipeline(&mut rig, client);
    rig.wait(client, 5);
    rig.respond(NEAR[0], Response::TimeBound(TimeBound { below: 2, time: Time::from_nanos(77) }));
    rig.wait(client, 50);
    assert_eq!(Vec::from_iter(rig.submits.iter().map(|(replica, _)| *replica)), NEAR);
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
    rig.respond(FAR, Response::TimeBound(TimeBound { below: 2, time: Time::from_nanos(1) }));
    assert_eq!(rig.requests(), []);

    let (first, codes) = (OpId { seq: 1, index: 0 }, vec![Outcome::Replied.code(4)]);
    let outcomes = Outcomes {
        number: 1,
        first,
        time: Time::from_nanos(1),
        codes,
        replies: ":1\r\n".into(),
        ..Outcomes::default()
    };
    rig.respond(FAR, Response::Outcomes(outcomes));
    assert_eq!(rig.requests(), [(NEAR[1], "write")]);
}

#[test]
fn a_healthy_shard_takes_writes_while_a_far_one_is_being_reserved() {
    let mut rig = Rig::new();
    rig.fail_over();
    let (spanning, other) = (rig.client(), rig.client());
    send_long_pipeline(&mut rig, spanning);
    assert_eq!(rig.requests(), [(FAR, "write"), (FAR, "reserve")]);
    rig.increment(other, SECOND);
    assert_eq!(rig.requests(), [(NEAR[1], "write")]);

    rig.now += Duration::from_millis(60);
    rig.respond(FAR, Response::Reserved(Reservation { round: 1, time: Time::from_nanos(10) }));
    assert_eq!(rig.requests(), [(NEAR[1], "reserve")]);
    rig.respond(NEAR[1], Response::Reserved(Reservation { round: 1, time: Time::from_nanos(20) }));
    assert_eq!(rig.requests(), [(FAR, "run"), (NEAR[1], "run")]);
}

/// A run of whole windows took longer to send than its reservations lasted, and so ran in only one of its shards.
#[test]
fn a_run_is_no_larger_for_more_connections_or_a_wider_window() {
    let mut rig = Rig::new();
    let loader = rig.client();
    for seq in 1..8 {
        for (replica, key) in NEAR.into_iter().zip([FIRST, SECOND]) {
            rig.send(loader, &format!("SET {key} {}\r\n", "v".repeat(60_000)));
            rig.wait(loader, 1);
            rig.count(replica, seq);
        }
    }
    let pipeline = format!("INCR {FIRST}\r\nINCR {SECOND}\r\n").repeat(200);
    for _ in 0..100 {
        let client = rig.client();
        rig.send(client, &pipeline);
    }
    rig.wait(loader, 2);
    for replica in NEAR {
        rig.respond(replica, Response::Reserved(Reservation { round: 1, time: Time::ZERO }));
    }
    rig.wait(loader, 1);
    let run = rig.submits.iter().filter(|it| it.1.at.is_some());
    let ops: usize = run.map(|it| wire::split_ops(&it.1.batch.whole_ops()).count()).sum();
    assert!((4000..9000).contains(&ops), "{ops}");
}

/// The far lane stalls for what the lead lacks of the trip. Only a near shard is worth that.
#[test]
fn a_region_with_no_near_shard_reserves_a_whole_trip_ahead() {
    let trip = Duration::from_millis(60);
    let leads = |mut rig: Rig| {
        let client = rig.client();
        send_long_pipeline(&mut rig, client);
        rig.advance();
        let requests = std::iter::from_fn(|| rig.gateway.poll_request());
        Vec::from_iter(requests.filter_map(|(_, request)| match request {
            Request::Reserve(reserve) => Some(reserve.lead),
            _ => None,
        }))
    };
    let [mut one_far, mut both_far] = [Rig::new(), Rig::new()];
    one_far.fail_over();
    assert_eq!(leads(one_far), [trip.as_nanos() as u64 / 2]);

    both_far.fail_over();
    both_far.gateway.handle_link_down(both_far.now, NEAR[1]);
    let (other, far) = (both_far.client(), ReplicaId { shard: ShardId(1), ..FAR });
    both_far.increment(other, SECOND);
    assert_eq!(both_far.requests(), []);
    both_far.open(far, trip);
    assert_eq!(both_far.requests(), [(far, "write")]);
    assert_eq!(leads(both_far), [trip.as_nanos() as u64; 2]);
}

/// A replica that is leaving waits only so long, and a run that it is given last would be cut short.
#[test]
fn other_replicas_are_dialled_as_soon_as_the_nearest_is_leaving() {
    let mut rig = Rig::new();
    let leaving = Status { serving: true, term: Some(1), leaving: true, ..Status::default() };
    rig.respond(NEAR[0], Response::Status(leaving));
    rig.requests();
    let mut events = std::iter::from_fn(|| rig.gateway.poll_event());
    assert!(events.any(|event| event == Event::Dial(FAR)));
}

/// A client whose `FLUSHALL` is on its way to both shards.
fn flushing() -> (Rig, ClientId) {
    flushing_ahead_of("")
}

fn confirm_flush(rig: &mut Rig, replica: ReplicaId, seq: u64, time: u64) {
    let (first, codes) = (OpId { seq, index: 0 }, vec![Outcome::Replied.code(5)]);
    let (time, replies) = (Time::from_nanos(time), "+OK\r\n".into());
    let outcomes = Outcomes { number: seq, first, time, codes, replies, ..Outcomes::default() };
    rig.respond(replica, Response::Outcomes(outcomes));
}

fn flushing_ahead_of(rest: &str) -> (Rig, ClientId) {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, &format!("FLUSHALL\r\n{rest}"));
    assert_eq!(rig.requests(), NEAR.map(|replica| (replica, "reserve")));
    for replica in NEAR {
        rig.respond(
            replica,
            Response::Reserved(Reservation { round: 1, time: Time::from_nanos(10) }),
        );
    }
    assert_eq!(rig.requests(), NEAR.map(|replica| (replica, "run")));
    (rig, client)
}

#[test]
fn no_write_passes_a_flush_that_its_shard_has_voided_while_another_is_awaited() {
    let (mut rig, client) = flushing();
    rig.tell(NEAR[0], 1, 1, Outcome::Void);
    rig.increment(client, FIRST);
    assert_eq!(rig.requests(), []);
}

/// The second shard has a hold of which the gateway has had no notice yet.
#[test]
fn a_flush_that_one_shard_turns_away_ends_there_before_the_next_write_leaves() {
    let (mut rig, client) = flushing_ahead_of(&format!("INCR {FIRST}\r\n"));
    confirm_flush(&mut rig, NEAR[0], 1, 11);
    rig.tell(NEAR[1], 1, 1, Outcome::Void);
    assert_eq!(rig.requests(), NEAR.map(|replica| (replica, "reserve")));
    for replica in NEAR {
        let reservation = Reservation { round: 2, time: Time::from_nanos(19) };
        rig.respond(replica, Response::Reserved(reservation));
    }
    let requests = rig.requests();
    assert!(requests.contains(&(NEAR[1], "run")) && !requests.contains(&(NEAR[0], "run")));
    confirm_flush(&mut rig, NEAR[1], 2, 20);
    assert_eq!(rig.wait(client, 10), ["+OK"]);
    assert!(rig.submits.iter().any(|(_, it)| it.batch.ops.ends_with(FIRST.as_bytes())));
}

#[test]
fn a_flush_that_one_shard_has_run_is_not_called_refused() {
    let (mut rig, client) = flushing();
    confirm_flush(&mut rig, NEAR[0], 1, 11);
    // Until it is too late to send the other shard's part again.
    assert!(rig.wait(client, 1100).is_empty());
    rig.tell(NEAR[1], 1, 1, Outcome::Void);
    assert_eq!(rig.wait(client, 100), ["-UNKNOWN"]);
}

#[test]
fn no_two_processes_give_their_runs_one_time_though_one_has_replaced_the_other() {
    let processes =
        [(0, 0, 0), (0, 0, 1), (0, 0, 7), (0, 1, 0), (0, 2, 0), (1, 0, 0), (4095, 3, 7)];
    let times = processes.map(|(index, generation, start)| {
        let mut rig = Rig::on_machine(index, generation, start);
        let client = rig.client();
        rig.send(client, "FLUSHALL\r\n");
        rig.requests();
        for replica in NEAR {
            rig.respond(
                replica,
                Response::Reserved(Reservation { round: 1, time: Time::from_nanos(10) }),
            );
        }
        rig.wait(client, 1);
        rig.submits[0].1.at.unwrap()
    });
    assert!(times.is_sorted_by(|earlier, later| earlier < later), "{times:?}");
}

/// The second shard runs its part late, and gains a slot afterwards. Its answer is slower than the news of that.
/// The news names the time of the `previous` change too.
fn replies_to_a_late_flush(previous: Time) -> Vec<String> {
    let (mut rig, client) = flushing();
    confirm_flush(&mut rig, NEAR[0], 1, 11);
    rig.tell(NEAR[1], 1, 1, Outcome::Void);
    assert_eq!(rig.requests(), [(NEAR[1], "reserve")]);
    rig.respond(NEAR[1], Response::Reserved(Reservation { round: 2, time: Time::from_nanos(19) }));
    assert_eq!(rig.requests(), [(NEAR[1], "run")]);
    let owned = cluster::SlotSet::from(8191..16384);
    let as_of = Time::from_nanos(30);
    let last_change = Some(wire::SlotChange { at: as_of, previous });
    let holdings = wire::Holdings { as_of, owned, last_change, ..Default::default() };
    rig.respond(NEAR[1], Response::Holdings(holdings));
    confirm_flush(&mut rig, NEAR[1], 2, 20);
    let replies = rig.wait(client, 350);
    assert_eq!(replies.len(), 1);
    replies
}

#[test]
fn a_late_flush_succeeds_though_its_shard_then_gains_a_slot() {
    assert_eq!(replies_to_a_late_flush(Time::ZERO), ["+OK"], "every slot was flushed");
}

#[test]
#[should_panic(expected = "both gains came after the flush")]
fn known_bug_a_late_flush_gets_unknown_if_its_shard_then_gains_slots_twice() {
    let replies = replies_to_a_late_flush(Time::from_nanos(25));
    assert_ne!(replies, ["-UNKNOWN"], "both gains came after the flush");
}
