//! Workers whose node has died or is cut off take no more jobs, and leases that reached nobody end at once.

use std::collections::BTreeSet;
use std::time::Duration;

use replica::Rule;
use waybill_sim::system::{Crash, Feature, Plan};

use super::script::{Script, millis, raw};

const POP: &str = "BLPOP @q 0";
const TAKE: &str = "WB.TAKE @q @taken 60000 BLOCK 0";

/// Workers wait at the first and the last node, and a job is pushed every 10 ms from the fault on.
/// Returns how long after the fault each job was pushed that reached no worker. The scene runs for each of the two shards.
fn stranded(
    take: &str,
    without: Option<Rule>,
    fault: impl Fn(&mut Script, usize),
) -> Vec<Duration> {
    const JOBS: u64 = 80;
    let scene = |tag: &str| {
        let plan = Plan { features: [Feature::LastWords].into(), ..Plan::new(2, 4) };
        let victim = plan.nodes() - 1;
        let mut script = Script::new(plan);
        switch::take_out(without);
        let take = take.replace('@', tag);
        let workers = Vec::from_iter((0..JOBS).map(|_| {
            raw(&mut script, victim, take.clone());
            script.wait(5);
            raw(&mut script, 0, take.clone())
        }));
        let producer = script.connect_raw(0);
        script.wait(1000);
        fault(&mut script, victim);
        for job in 0..JOBS {
            script.send_raw(producer, &[format!("RPUSH {tag}q job-{job}-")]);
            script.wait(10);
        }
        script.wait(4000);
        let replies = workers.into_iter().flat_map(|it| script.take_raw(it));
        let replies = BTreeSet::from_iter(replies.map(|it| format!("{:?}", it.1)));
        let copies = |job| replies.iter().filter(|it| it.contains(&format!("job-{job}-"))).count();
        assert!((0..JOBS).all(|job| copies(job) <= 1), "a live lease has ended early");
        Vec::from_iter((0..JOBS).filter(|&job| copies(job) == 0).map(|job| millis(10 * job)))
    };
    ["{a}", "{b}"].into_iter().flat_map(scene).collect()
}

#[test]
fn no_job_goes_to_a_node_that_died_a_quarter_of_a_second_before() {
    for (take, crash) in [(POP, Crash::Kill), (POP, Crash::PowerLoss), (TAKE, Crash::PowerLoss)] {
        let stranded = stranded(take, None, |script, node| script.crash(node, crash));
        assert!(stranded.iter().all(|&it| it <= millis(250)), "{take}: {stranded:?}");
    }
}

#[test]
fn without_that_rule_they_go_there_for_as_long_as_its_waiters_last() {
    let without = Some(Rule::AbsentWaitersArePassedOver);
    let stranded = stranded(POP, without, |script, node| script.crash(node, Crash::Kill));
    assert!(stranded.iter().any(|&it| it > millis(700)), "{stranded:?}");
}

#[test]
fn the_leases_of_a_process_that_had_ended_are_due_at_once() {
    let scene = |without| stranded(TAKE, without, |script, node| script.crash(node, Crash::Kill));
    assert_eq!(scene(None), [Duration::ZERO; 0]);
    assert!(!scene(Some(Rule::OutcomesNameLeases)).is_empty());
}

#[test]
fn so_is_a_job_that_was_promised_to_such_a_process() {
    let plan = Plan { features: [Feature::LastWords].into(), ..Plan::new(3, 4) };
    let victim = plan.nodes() - 1;
    let mut script = Script::new(plan);
    let (queue, hashes, producer) = (script.tag(0), script.tag(1), script.connect_raw(0));
    let take = TAKE.replace('@', &queue);
    // Only a stream that exists can have a job in doubt.
    script.call(producer, &format!("RPUSH {queue}q first"));
    script.call(producer, &take);
    raw(&mut script, victim, take.clone());
    script.wait(500);
    let other = raw(&mut script, 0, take);
    script.wait(1000);
    script.crash(victim, Crash::Kill);
    script
        .send_raw(producer, &[format!("HSET {hashes}job to Oslo"), format!("RPUSH {queue}q job")]);
    let heard = script.heard_within(other, 3000);
    assert!(heard.iter().any(|it| it.ends_with(" job 2")), "{heard:?}");
}

#[test]
fn so_is_the_lease_of_a_worker_that_has_left_before_its_reply() {
    let is_taken_again = |resets, without: Option<Rule>| {
        let mut script = Script::new(Plan::new(1, 4));
        switch::take_out(without);
        let take = TAKE.replace('@', "{a}");
        let leaver = raw(&mut script, 3, take.clone());
        script.wait(500);
        let other = raw(&mut script, 0, take);
        let producer = script.connect_raw(0);
        script.wait(500);
        script.send_raw(producer, &["RPUSH {a}q job".into()]);
        script.wait(60);
        script.hang_up(leaver, resets);
        script.wait(2000);
        !script.take_raw(other).is_empty()
    };
    assert_eq!([false, true].map(|resets| is_taken_again(resets, None)), [true; 2]);
    assert!(!is_taken_again(true, Some(Rule::OutcomesNameLeases)));
}
