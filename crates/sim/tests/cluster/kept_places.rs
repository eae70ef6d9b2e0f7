//! Blocked pops keep their order while their list's slot moves.

use replica::MovePhase;
use waybill_sim::system::Crash;
use waybill_sim::system::history::Answer;

use super::hand_overs;
use super::script::{Script, raw, write};

#[test]
fn blocked_pops_keep_their_order_through_a_move() {
    let mut script = Script::new(hand_overs::plan());
    let tag = script.tag(0);
    let mut park = |node, count| {
        let workers = Vec::from_iter(
            (0..count).map(|_| raw(&mut script, node, format!("BLPOP {tag}jobs 0"))),
        );
        script.wait(1000);
        workers
    };
    let (_early, late) = (park(3, 150), park(0, 20));
    hand_overs::start(&mut script, &tag);
    for job in 0..140 {
        raw(&mut script, 4, format!("RPUSH {tag}jobs j{job}"));
        script.wait(30);
    }
    script.wait(2000);
    let served = late.into_iter().filter(|&worker| !script.take_raw(worker).is_empty()).count();
    assert_eq!(served, 0, "jobs went to the workers that came later");
}

/// Moves the slot while a pop of the far region is first in line, and one of node 4 second.
/// Returns once the slot has been given, and a job is on its way.
fn give_with_two_in_line(script: &mut Script, pop: impl Fn(usize) -> String) -> [usize; 2] {
    let (tag, mut workers) = (script.tag(0), [3, 4].into_iter().enumerate());
    let pops = [(); 2].map(|()| {
        let (number, node) = workers.next().unwrap();
        let worker = script.client(node);
        let call = script.send(worker, vec![write(pop(number))]).start;
        script.wait(1000);
        call
    });
    hand_overs::start(script, &tag);
    hand_overs::reach(script, |it| it.phase() == MovePhase::Given).unwrap();
    let producer = script.client(4);
    script.send(producer, vec![write(format!("RPUSH {tag}jobs a"))]);
    pops
}

#[test]
fn every_kind_of_blocked_pop_waits_for_one_that_is_slow_to_come_back() {
    for pop in ["BLPOP @jobs 0", "BRPOP @other @jobs 0", "BLMOVE @jobs @busy LEFT RIGHT 0"] {
        let mut script = Script::new(hand_overs::plan());
        let tag = script.tag(0);
        let timed = |number| pop.replace('@', &tag).replace(" 0", &format!(" 6{number}"));
        let [first, second] = give_with_two_in_line(&mut script, timed);
        script.stall_thread(3, waybill_sim::system::Side::Gateway, super::script::millis(350));
        script.wait(1500);
        assert!(script.all_succeeded(first..first + 1), "{pop}");
        assert_eq!(script.answer(second), None, "{pop}");
    }
}

#[test]
fn a_place_whose_pop_never_comes_back_lapses() {
    let mut script = Script::new(hand_overs::plan());
    let tag = script.tag(0);
    let [_, second] = give_with_two_in_line(&mut script, |it| format!("BLPOP {tag}jobs 6{it}"));
    script.crash(3, Crash::Kill);
    script.wait(2000);
    assert!(script.all_succeeded(second..second + 1));
    script.end();
}

/// It cannot be told nil while the list has a job, nor take one that is kept for another.
#[test]
fn a_pop_that_times_out_behind_a_kept_place_gets_no_error() {
    let mut served_late = 0;
    for tenths in 14..36 {
        let mut script = Script::new(hand_overs::plan());
        let (tag, timeouts) = (script.tag(0), [60.0, f64::from(tenths) / 10.0]);
        let pop = |it: usize| format!("BLPOP {tag}jobs {}", timeouts[it]);
        let [_, second] = give_with_two_in_line(&mut script, pop);
        script.crash(3, Crash::Kill);
        let took = script.finish(second..second + 1);
        let answer = script.answer(second).unwrap().clone();
        assert!(script.all_succeeded(second..second + 1), "{tenths}: {answer}");
        served_late += usize::from(answer != Answer::Nil && took.as_secs_f64() > timeouts[1] + 0.3);
    }
    assert!(served_late > 0, "no timeout fell in the time for which the place was kept");
}

/// The first in line never comes back. The second times out at about the time of the move, and a third waits behind it.
/// Returns the calls of those two.
fn time_out_behind_a_kept_place(script: &mut Script, tenths: u32) -> [usize; 2] {
    let (tag, timeouts) = (script.tag(0), [60.0, f64::from(tenths) / 10.0]);
    let [_, second] =
        give_with_two_in_line(script, |it| format!("BLPOP {tag}jobs {}", timeouts[it]));
    script.crash(3, Crash::Kill);
    let worker = script.client(4);
    [second, script.send(worker, vec![write(format!("BLPOP {tag}jobs 61"))]).start]
}

#[test]
fn a_pop_that_times_out_behind_a_kept_place_is_not_passed() {
    for tenths in 14..36 {
        let mut script = Script::new(hand_overs::plan());
        let [second, _] = time_out_behind_a_kept_place(&mut script, tenths);
        let (tag, producer) = (script.tag(0), script.client(4));
        script.send(producer, vec![write(format!("RPUSH {tag}jobs b"))]);
        script.finish(second..second + 1);
        let answer = script.answer(second).unwrap().to_string();
        assert!(!answer.ends_with(" b]"), "{tenths}: a later pop has taken the first job");
        assert!(script.all_succeeded(second..second + 1), "{tenths}: {answer}");
    }
}

#[test]
fn such_a_pop_gets_its_nil_once_the_job_is_gone() {
    for tenths in 14..30 {
        let mut script = Script::new(hand_overs::plan());
        let [second, third] = time_out_behind_a_kept_place(&mut script, tenths);
        let (tag, thief) = (script.tag(0), script.client(4));
        script.wait(450);
        assert_eq!(script.ask(thief, write(format!("LPOP {tag}jobs"))), "a");
        script.finish(second..second + 1);
        assert_eq!(script.answer(second), Some(&Answer::Nil), "{tenths}");
        assert_eq!(script.answer(third), None, "{tenths}");
    }
}
