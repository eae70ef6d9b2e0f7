//! A worker leaves just as its pop gets a job, and the job goes back by itself.

use bytes::Bytes;
use replica::StepKind;
use waybill_sim::system::history::{Answer, Ask, History};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, millis, read, write};

/// Queues three jobs. A worker at node 0 asks for two, and is gone before they come.
fn abandon(plan: Plan) -> Script {
    let mut script = Script::new(plan);
    let (producer, worker) = (script.client(1), script.client(0));
    for job in 1..=3 {
        script.ask(producer, write(format!("RPUSH {{0}}q i{job}")));
    }
    script.send(worker, vec![write("LMPOP 2 {0}q {0}1 LEFT COUNT 1"), write("BLPOP {0}q {0}2 5")]);
    script.wait(20);
    script.hang_up(worker, true);
    script
}

fn end_with_all_queued(mut script: Script) {
    script.wait(12_000);
    let reader = script.client(2);
    assert_eq!(script.ask(reader, read("LRANGE {0}q 0 -1")), "[i1 i2 i3]");
    assert_eq!(script.end().returned, 2);
}

#[test]
fn they_go_back_whatever_fails_once_they_are_reported() {
    let faults: [fn(&mut Script); 4] = [
        |_| {},
        |script| script.crash(0, Crash::Kill),
        |script| script.cut_off(0),
        |script| {
            (0..3).for_each(|node| script.crash(node, Crash::PowerLoss));
            (0..3).for_each(|node| script.start(node));
        },
    ];
    for fault in faults {
        let mut script = abandon(Plan::new(1, 3));
        assert!(script.run_until(millis(3000), |it| it.unclaimed(1) == 2).unwrap());
        fault(&mut script);
        end_with_all_queued(script);
    }
}

/// The shard has listed them as in doubt by the time that their node can say more.
#[test]
fn they_go_back_after_an_outage() {
    let mut script = abandon(Plan::new(1, 3));
    script.wait(40);
    script.cut_off(0);
    script.wait(9000);
    script.heal();
    end_with_all_queued(script);
}

#[test]
fn they_go_back_in_the_shard_to_which_their_key_moves() {
    for delay in [0, 150, 300, 450, 600] {
        let plan = Plan { moves_slots: true, ..Plan::new(2, 3) };
        let (slot, giver) = (plan.slot_of("{0}q"), plan.shard_of("{0}q"));
        let mut script = abandon(plan);
        script.wait(delay);
        let operator = script.client(1);
        script.ask(operator, Ask::Setting(format!("WB.MOVE START {giver} {} {slot}", 1 - giver)));
        end_with_all_queued(script);
    }
}

#[test]
fn reads_in_every_region_keep_their_promises_meanwhile() {
    let mut script = abandon(Plan::new(1, 4));
    let readers = [0, 1, 2, 3].map(|node| script.client(node));
    for turn in 0..1200 {
        script.send(readers[turn % 4], vec![read("LRANGE {0}q 0 -1")]);
        script.wait(1);
    }
    end_with_all_queued(script);
}

fn returned(history: &mut History) -> &mut Vec<(Bytes, Option<std::time::Duration>)> {
    let steps = history.trails[0].values_mut().flatten();
    let mut all = steps.filter_map(|it| match &mut it.kind {
        StepKind::Returned(_, items, _) => Some(items),
        _ => None,
    });
    all.find(|it| !it.is_empty()).unwrap()
}

#[test]
fn the_judge_names_an_item_that_goes_back_twice_out_of_turn_or_although_it_was_delivered() {
    let mut script = abandon(Plan::new(1, 3));
    script.wait(3000);
    script.wind_down().unwrap();
    let flaws: [fn(&mut History); 5] = [
        |it| returned(it).reverse(),
        |it| returned(it).push(("i1".into(), None)),
        |it| returned(it).push(("i3".into(), None)),
        |it| returned(it)[0].1 = Some(millis(1000)),
        |it| {
            let pop = it.calls.iter_mut().find(|it| it.ask.timeout().is_some()).unwrap();
            let job = ["{0}q", "i2"].map(|it| Answer::Text(it.into()));
            pop.answer = Some((pop.sent, Answer::List(job.into())));
        },
    ];
    for flaw in flaws {
        let mut history = script.history.clone();
        flaw(&mut history);
        assert_eq!(judge_history(&history, script.plan()).unwrap_err().promise, "returns");
    }
}

#[test]
fn they_go_back_after_an_outage_in_which_their_key_has_moved() {
    for (after, has_ended) in [(500, false), (9000, false), (80_000, true)] {
        let plan = Plan { moves_slots: true, ..Plan::new(2, 3) };
        let (slot, giver) = (plan.slot_of("{0}q"), plan.shard_of("{0}q"));
        let mut script = abandon(plan);
        script.wait(40);
        script.cut_off(0);
        script.wait(9000);
        assert_eq!(script.freshest(giver).unwrap().stats().unclaimed, 2);
        let operator = script.client(1);
        script.ask(operator, Ask::Setting(format!("WB.MOVE START {giver} {} {slot}", 1 - giver)));
        script.wait(after);
        if has_ended {
            assert_eq!(
                script.freshest(1 - giver).unwrap().stats().unclaimed,
                2,
                "it has not moved"
            );
        }
        script.heal();
        end_with_all_queued(script);
    }
}

#[test]
fn a_job_that_goes_back_does_not_outlive_its_list() {
    for (life, returned) in [(4000, 1), (20, 0)] {
        let mut script = Script::new(Plan::new(1, 3));
        let (producer, worker) = (script.client(0), script.client(0));
        script.ask(producer, write("RPUSH {0}q i1"));
        script.send(
            worker,
            vec![write(format!("PEXPIRE {{0}}q {life}")), write("BLPOP {0}q {0}1 5")],
        );
        script.wait(20);
        script.hang_up(worker, true);
        script.wait(4200);
        assert_eq!(script.ask(producer, read("LRANGE {0}q 0 -1")), "[]");
        assert_eq!(script.freshest(0).unwrap().stats().unclaimed as u64, 1 - returned);
        assert_eq!(script.end().returned, returned);
    }
}

fn keep_listed(history: &mut History) {
    returned(history).clear();
    let entry = ["1", "i1", "0", "n0", "undelivered"].map(|it| Answer::Text(it.into()));
    let listing = history.calls.iter_mut().rfind(|it| it.ask == Ask::Unclaimed("{0}q".into()));
    listing.unwrap().answer.as_mut().unwrap().1 = Answer::List(vec![Answer::List(entry.into())]);
}

#[test]
fn the_judge_names_a_job_that_stays_listed_for_an_end_that_its_list_no_longer_had() {
    let mut script = Script::new(Plan::new(1, 3));
    let (producer, worker) = (script.client(1), script.client(0));
    for command in ["RPUSH {0}q i1", "RPUSH {0}q i2", "PEXPIRE {0}q 4000"] {
        script.ask(producer, write(command));
    }
    script.send(worker, vec![write("BLPOP {0}q {0}1 5")]);
    script.wait(20);
    script.hang_up(worker, true);
    script.wait(40);
    script.cut_off(0);
    script.wait(2000);
    assert_eq!(script.ask(producer, write("PERSIST {0}q")), "1");
    assert_eq!(script.ask(producer, write("LPOP {0}q")), "i2");
    script.wait(7000);
    script.heal();
    script.wait(12_000);
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    assert_eq!(judge_history(&history, script.plan()).unwrap().returned, 1);
    keep_listed(&mut history);
    let audit = history.audit;
    for (_, answer) in history.calls[audit..].iter_mut().filter_map(|it| it.answer.as_mut()) {
        if answer.to_string() == "[i1]" {
            *answer = Answer::List(Vec::new());
        }
    }
    let stays = judge_history(&history, script.plan()).unwrap_err().detail;
    assert!(stays.contains("has not gone back"), "{stays}");
}

#[test]
fn the_judge_names_a_job_that_stays_listed_before_its_list_has_ended_or_prolongs_that() {
    let mut script = Script::new(Plan::new(1, 3));
    let (producer, worker) = (script.client(0), script.client(0));
    script.ask(producer, write("RPUSH {0}q i1"));
    script.send(worker, vec![write("PEXPIRE {0}q 4000"), write("BLPOP {0}q {0}1 5")]);
    script.wait(20);
    script.hang_up(worker, true);
    script.wait(4200);
    script.wind_down().unwrap();
    let verdict = |flaw: fn(&mut History)| {
        let mut history = script.history.clone();
        flaw(&mut history);
        judge_history(&history, script.plan()).unwrap_err().detail
    };
    assert!(verdict(|it| returned(it)[0].1 = Some(millis(4000))).contains("gave its key"));
    let stays = verdict(keep_listed);
    assert!(stays.contains("has not gone back"), "{stays}");
}

#[test]
fn a_job_that_goes_back_undoes_no_later_change_of_the_ttl() {
    for change in ["PERSIST {0}q", "PEXPIRE {0}q 60000", "DEL {0}q"] {
        let mut script = Script::new(Plan::new(1, 3));
        let (producer, worker) = (script.client(0), script.client(0));
        for command in ["RPUSH {0}q i1", "RPUSH {0}q i2", "PEXPIRE {0}q 4000"] {
            script.ask(producer, write(command));
        }
        script.send(worker, vec![write("BLPOP {0}q {0}1 5")]);
        script.wait(20);
        script.hang_up(worker, true);
        script.send(producer, vec![write(change), write("LPOP {0}q")]);
        script.wait(2000);
        assert_eq!(script.ask(producer, write("RPUSH {0}q i3")), "2");
        script.wait(3000);
        assert_eq!(script.ask(producer, write("RPUSH {0}q i4")), "3", "{change}");
        assert_eq!(script.end().returned, 1);
    }
}

/// Workers at two nodes leave before their jobs come. With a cut, one job is back before the other's node can report.
fn queue_after_two_workers_leave(cut_off: Option<usize>) -> String {
    let mut script = Script::new(Plan::new(1, 3));
    let [second, first, producer] = [0, 1, 2].map(|node| script.client(node));
    (1..=3).for_each(|job| _ = script.ask(producer, write(format!("RPUSH {{0}}q i{job}"))));
    script.send(first, vec![write("BLPOP {0}q {0}1 5")]);
    script.wait(20);
    script.hang_up(first, true);
    script.send(second, vec![write("BLPOP {0}q {0}2 5")]);
    script.wait(20);
    script.hang_up(second, true);
    script.wait(40);
    cut_off.inspect(|&node| script.cut_off(node));
    script.wait(9000);
    script.heal();
    script.wait(6000);
    script.ask(producer, read("LRANGE {0}q 0 -1"))
}

#[test]
fn they_go_back_in_order_though_a_cut_parts_their_reports() {
    waybill_sim::jitter::passes_all(|| {
        for cut_off in [None, Some(0), Some(1)] {
            assert_eq!(queue_after_two_workers_leave(cut_off), "[i1 i2 i3]", "{cut_off:?}");
        }
    });
}
