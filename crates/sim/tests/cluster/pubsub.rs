//! Seeded runs with publishers and subscribers. `cluster --pubsub` runs as many more as you like.

use waybill_sim::seeds::sweep;
use waybill_sim::system::Plan;
use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::history::{Answer, Broadcasts, Subscription};
use waybill_sim::system::judge::judge_history;

#[test]
fn subscribers_get_each_message_once_and_in_order_in_any_weather() {
    let mut received = 0;
    let run = |seed| adversary::run_altered(seed, None, false, Plan::add_subscribers);
    if let Err((seed, violation)) = sweep(0..6, 2, run, |tally| received += tally.messages) {
        panic!("with --pubsub, seed {seed} breaks {violation}");
    }
    assert!(received > 3000, "only {received} messages");
}

fn busiest(log: &mut Broadcasts) -> &mut Subscription {
    log.subscriptions.iter_mut().max_by_key(|it| it.received.len()).unwrap()
}

type Flaw = fn(&mut Broadcasts);

const FLAWS: &[(&str, Flaw)] = &[
    ("messages", |it| {
        let received = &mut busiest(it).received;
        received.remove(received.len() / 2);
    }),
    ("messages", |it| busiest(it).received.clear()),
    ("messages", |it| busiest(it).received.extend_from_within(..1)),
    ("message order", |it| {
        let received = &mut busiest(it).received;
        received[0].1 = usize::MAX;
    }),
    // A subscriber that has been flooded may be dropped, so this takes one that never was.
    ("no errors", |it| {
        let dropped = it.subscriptions.iter().filter(|it| it.ended.is_none());
        let dropped = Vec::from_iter(dropped.map(|it| it.connection));
        let sound = it.subscriptions.iter_mut().find(|it| !dropped.contains(&it.connection));
        sound.unwrap().ended = None;
    }),
    ("message counts", |it| it.messages[0].answer.as_mut().unwrap().1 = Answer::Number(99)),
];

#[test]
fn the_judge_of_messages_finds_each_flaw() {
    let alter = |plan: &mut Plan| *plan = Plan { subscribers: 3, ..Plan::new(2, 3) };
    let world = adversary::play_altered(1, Some(Weather::Calm), false, alter).unwrap();
    judge_history(&world.history, world.plan()).unwrap();
    for (promise, flaw) in FLAWS {
        let mut history = world.history.clone();
        flaw(&mut history.broadcasts);
        let verdict = judge_history(&history, world.plan());
        assert_eq!(verdict.err().map(|violation| violation.promise), Some(*promise));
    }
}
