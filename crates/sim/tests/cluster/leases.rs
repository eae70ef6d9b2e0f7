//! The judge of leases can say no: a real history is given one flaw, and the judge must name it.

use std::time::Duration;

use waybill_sim::system::adversary::{self, Weather};
use waybill_sim::system::history::Answer;
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::workload::leasers::{LeaseAsk, LeaseCall};
use waybill_sim::system::{Feature, Features, Plan};

type Calls = Vec<LeaseCall>;

/// The answer of the first call that fits.
fn find(calls: &mut Calls, fits: impl Fn(&LeaseAsk, &Answer) -> bool) -> &mut (Duration, Answer) {
    let mut answers = calls.iter_mut().filter_map(|it| Some((&it.ask, it.answer.as_mut()?)));
    answers.find(|(ask, answer)| fits(ask, &answer.1)).expect("the run has such a call").1
}

fn audit<'a>(calls: &'a mut Calls, place: &'static str) -> &'a mut Vec<Answer> {
    let Answer::List(jobs) = &mut find(calls, |ask, _| *ask == LeaseAsk::Audit(place)).1 else {
        panic!()
    };
    jobs
}

fn is_retake(ask: &LeaseAsk, answer: &Answer) -> bool {
    matches!(ask, LeaseAsk::Take { .. })
        && answer.items().first().is_some_and(|it| it.items()[2] == Answer::Number(2))
}

#[test]
fn each_flaw_of_a_lease_is_named() {
    let alter = |plan: &mut Plan| Features::from([Feature::Leases]).add_to(plan);
    let world = adversary::play_altered(1, Some(Weather::Calm), false, alter).unwrap();
    let expect = |complaint: &str, plant: &dyn Fn(&mut Calls)| {
        let mut history = world.history.clone();
        history.leases.retain(|it| it.queue == world.history.leases[0].queue);
        plant(&mut history.leases);
        let verdict = judge_history(&history, world.plan()).map(drop);
        assert!(format!("{verdict:?}").contains(complaint), "{complaint}: {verdict:?}");
    };
    let is_booking = |ask: &LeaseAsk| matches!(ask, LeaseAsk::Book { .. });
    expect("Ok(())", &|_| {});
    expect("is in []", &|it| _ = audit(it, "booked").pop());
    expect("is in [\\\"booked\\\", \\\"booked", &|it| audit(it, "booked").extend_from_within(..1));
    expect("was never added", &|it| audit(it, "waiting").push(Answer::Text("stranger".into())));
    expect("given twice", &|it| {
        let taken = find(it, is_retake).1.clone();
        find(it, |ask, answer| is_retake(ask, answer) && *answer != taken).1 = taken.clone();
        it.iter_mut().for_each(|it| {
            if let LeaseAsk::Take { count, .. } = &mut it.ask {
                *count = 9;
            }
        });
    });
    expect("tries", &|it| {
        let first = |ask: &LeaseAsk, answer: &Answer| {
            matches!(ask, LeaseAsk::Take { .. }) && !answer.items().is_empty()
        };
        let Answer::List(jobs) = &mut find(it, first).1 else { panic!() };
        jobs[0] = Answer::List([&jobs[0].items()[..2], &[Answer::Number(2)]].concat());
    });
    expect("leases", &|it| {
        find(it, |ask, answer| is_booking(ask) && answer.code().is_some()).1 = Answer::List(vec![]);
    });
    expect("leases", &|it| {
        find(it, |ask, answer| is_booking(ask) && answer.code().is_none()).1 =
            Answer::Error("STALE".into());
    });
    expect("was taken at", &|it| {
        it.iter_mut().for_each(|it| {
            if let LeaseAsk::Take { lease, .. } = &mut it.ask {
                *lease += 2000;
            }
        });
    });
    expect("was due at", &|it| {
        let is_parked =
            |it: &&mut LeaseCall| matches!(it.ask, LeaseAsk::Take { block: Some(_), .. });
        let mut answers = it.iter_mut().filter(is_parked).filter_map(|it| it.answer.as_mut());
        answers.next().unwrap().0 += Duration::from_secs(5);
    });
    expect("has missed", &|it| {
        let looks = it.iter_mut().filter(|it| it.ask == LeaseAsk::Look);
        looks.filter_map(|it| it.answer.as_mut()).for_each(|it| it.1 = Answer::List(Vec::new()));
    });
}
