//! A producer pipelines each job's data with its push.

use std::time::Duration;

use waybill_sim::system::Plan;
use waybill_sim::system::history::Ask;

use super::script::{Script, millis, read, write};

/// A job's commands, given its number and each shard's tag. It begins with its save, and ends with its push.
type Shape = fn(usize, &[String; 3]) -> Vec<Ask>;

const ONE_QUEUE: Shape = |n, [a, b, _]| {
    vec![write(format!("APPEND {b}job:{n} {n},")), write(format!("RPUSH {a}q job:{n}"))]
};

/// Its items do not show which data is theirs.
const THREE_QUEUES: Shape = |n, tags| {
    vec![write(format!("APPEND job:{n} {n},")), write(format!("RPUSH {}q item{n}", tags[n % 3]))]
};

/// As on a shared connection. All its keys have the id 777 in common.
const WITH_READS: Shape = |n, tags| {
    let (save, get) = (format!("APPEND job:777:{n} {n},"), format!("GET other:{n}"));
    vec![write(save), read(get), write(format!("RPUSH {}q 777:{n}", tags[n % 3]))]
};

/// One shard has all the queues, and no item shows which data is its own.
const UNNAMED_WITH_READS: Shape = |n, [a, ..]| {
    let (save, get) = (format!("APPEND job:{n} {n},"), format!("GET other:{n}"));
    vec![write(save), read(get), write(format!("RPUSH {a}{} item{n}", ["q", "r"][n % 2]))]
};

/// The same with queues in all shards.
const UNNAMED_FOR_THREE_QUEUES: Shape = |n, tags| {
    let mut job = THREE_QUEUES(n, tags);
    job.insert(1, read(format!("GET other:{n}")));
    job
};

/// Saves of one slot are for queues in different shards.
const IN_FEW_SLOTS: Shape = |n, tags| {
    let (data, queue) = (&tags[n / 4 % 3], &tags[(n + 1) % 3]);
    vec![write(format!("APPEND {data}job:{n} {n},")), write(format!("RPUSH {queue}q {n}"))]
};

const WITH_A_COUNTER: Shape = |n, tags| {
    let mut job = ONE_QUEUE(n, tags);
    job.insert(1, write(format!("APPEND {}count {n},", tags[2])));
    job
};

/// The push follows a hand-out to another shard, so no one shard can decide the save.
const WITH_AN_INDEX: Shape = |n, tags| {
    let mut job = ONE_QUEUE(n, tags);
    job.insert(1, write(format!("RPUSH {}index job:{n}", tags[2])));
    job
};

/// A plain job, and one in `MULTI`.
const WITH_A_TRANSACTION: Shape = |n, [a, ..]| {
    let commands = vec![format!("APPEND other:{n} {n},"), format!("RPUSH {a}q other:{n}")];
    let plain = [format!("APPEND job:{n} {n},"), format!("RPUSH {a}q job:{n}")].map(write);
    plain.into_iter().chain([Ask::Transaction { guard: None, commands }]).collect()
};

/// The saves of both kinds share a slot.
const AROUND_A_TRANSACTION: Shape = |n, [a, b, _]| {
    let mut job = ONE_QUEUE(n, &[a, b, b].map(String::clone));
    let commands = vec![format!("APPEND {b}other:{n} {n},"), format!("RPUSH {a}r other:{n}")];
    job.insert(1, Ask::Transaction { guard: None, commands });
    job
};

fn jobs(script: &Script, shape: Shape, count: usize) -> Vec<Ask> {
    let tags = [0, 1, 2].map(|shard| script.tag(shard));
    (0..count).flat_map(|n| shape(n + 1000, &tags)).collect()
}

/// Strikes the shard with this number.
type Fault = fn(&mut Script, usize);

/// Its writes get `UNKNOWN`.
const STAND_STILL: Fault =
    |script, shard| (1..4).for_each(|region| script.pause(4 * shard + region, 0, millis(4000)));

/// The writes that the producer's replica has taken are lost.
const CUT_REPLICA_OFF: Fault = |script, shard| {
    for peer in 4 * shard + 1..4 * shard + 4 {
        script.cut(4 * shard, peer);
        script.cut(peer, 4 * shard);
    }
};

/// Strikes each shard at each stage of the pipeline. The judge checks the order.
fn assert_whole(shape: Shape, count: usize) {
    let mut failures = 0;
    let stages = [(STAND_STILL, 0), (STAND_STILL, 400)].into_iter();
    let stages = stages.chain([0, 250, 380, 450].map(|delay| (CUT_REPLICA_OFF, delay)));
    for ((fault, delay), shard) in stages.flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut script = Script::new(Plan::new(3, 4));
        let (client, jobs) = (script.client(0), jobs(&script, shape, count));
        let (length, calls) = (jobs.len() / count, script.send(client, jobs));
        script.wait(delay);
        fault(&mut script, shard);
        script.finish(calls.clone());
        let has_run = |call| script.all_succeeded(call..call + 1);
        for save in calls.step_by(length).filter(|&save| !has_run(save)) {
            assert!(
                !has_run(save + length - 1),
                "a push has outlived its save: call {save}, with shard {shard} at {delay} ms"
            );
            failures += 1;
        }
        script.end();
    }
    assert!(failures > 0, "the faults have missed");
}

#[test]
fn no_lone_push_outlives_its_save() {
    assert_whole(ONE_QUEUE, 1);
}

#[test]
fn no_push_of_many_outlives_its_save() {
    assert_whole(WITH_A_COUNTER, 20);
}

#[test]
fn no_push_to_one_of_several_queues_outlives_its_save() {
    assert_whole(THREE_QUEUES, 12);
}

#[test]
fn no_push_of_a_mixed_pipeline_outlives_a_save_that_it_names() {
    assert_whole(WITH_READS, 9);
}

#[test]
fn no_push_to_queues_of_one_shard_outlives_a_save_that_it_does_not_name() {
    assert_whole(UNNAMED_WITH_READS, 9);
}

#[test]
#[should_panic(expected = "has outlived its save")]
fn known_bug_a_push_of_a_mixed_pipeline_outlives_a_save_that_it_does_not_name() {
    assert_whole(UNNAMED_FOR_THREE_QUEUES, 9);
}

#[test]
fn no_write_of_a_convoy_outlives_an_earlier_one_of_its_slot() {
    assert_whole(IN_FEW_SLOTS, 6);
}

#[test]
fn no_second_hand_out_of_a_job_outlives_its_save() {
    assert_whole(WITH_AN_INDEX, 5);
}

#[test]
fn no_push_outlives_a_save_in_a_convoy_with_transactions() {
    assert_whole(WITH_A_TRANSACTION, 8);
    assert_whole(AROUND_A_TRANSACTION, 8);
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "no holes")]
fn the_judge_finds_the_push_that_does_not_wait() {
    let mut script = Script::new(Plan::new(3, 4));
    switch::take_out([gateway::Rule::HandOutsAwaitSaves]);
    let jobs = jobs(&script, ONE_QUEUE, 1);
    let client = script.client(0);
    CUT_REPLICA_OFF(&mut script, 1);
    let calls = script.send(client, jobs);
    script.finish(calls);
    script.end();
}

fn time_of(shape: Shape, count: usize) -> Duration {
    let mut script = Script::new(Plan::new(3, 4));
    let (client, jobs) = (script.client(0), jobs(&script, shape, count));
    let calls = script.send(client, jobs);
    let took = script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
    took
}

/// The node forms one convoy from its first read of the socket, and another from the rest. Each may need notice of its holds.
#[test]
fn two_hundred_jobs_take_a_few_commits() {
    let two_commits = time_of(ONE_QUEUE, 1);
    let shapes = [ONE_QUEUE, THREE_QUEUES, WITH_READS, UNNAMED_WITH_READS, WITH_A_COUNTER];
    let took = shapes.map(|shape| time_of(shape, 200));
    assert!(took.iter().all(|&it| it < 6 * two_commits), "{took:?}, against {two_commits:?}");
}

/// One by one they would take over two hundred commits.
#[test]
fn a_hundred_plain_jobs_among_as_many_transactions_go_in_a_few_convoys() {
    let two_commits = time_of(ONE_QUEUE, 1);
    let took = [WITH_A_TRANSACTION, AROUND_A_TRANSACTION].map(|shape| time_of(shape, 100));
    assert!(took.iter().all(|&it| it < 15 * two_commits), "{took:?}, against {two_commits:?}");
}

#[test]
fn a_pipeline_that_mixes_transactions_with_plain_jobs_takes_a_few_commits() {
    let [plain, wrapped, mixed] = [[false; 2], [true; 2], [true, false]].map(|is_wrapped| {
        let mut script = Script::new(Plan::new(3, 4));
        let (queue, producer) = (script.tag(0), script.connect_raw(0));
        let job = |id: usize| {
            let job = vec![format!("HSET job:{id} to sea"), format!("RPUSH {queue}jobs job:{id}")];
            let transaction = [vec!["MULTI".into()], job.clone(), vec!["EXEC".into()]].concat();
            if is_wrapped[id % 2] { transaction } else { job }
        };
        let (commands, began) = (Vec::from_iter((0..60).flat_map(job)), script.now());
        script.send_raw(producer, &commands);
        script.hear(producer, commands.len());
        script.now() - began
    });
    assert!(mixed < (plain + wrapped) * 2, "job after job: {mixed:?}, {plain:?}, {wrapped:?}");
}

#[test]
#[should_panic(expected = "calm answer time")]
fn known_bug_plain_jobs_among_transactions_take_commits_for_each_if_their_queues_are_in_two_shards()
{
    let shape: Shape = |n, tags| WITH_A_TRANSACTION(n, &[n % 2, 1, 2].map(|it| tags[it].clone()));
    time_of(shape, 30);
}

/// Its push must wait for the shard that has its save, and the next save may not pass that push.
#[test]
fn limit_a_job_that_is_handed_out_in_two_shards_takes_a_commit_of_its_own() {
    let (commit, took) = (time_of(ONE_QUEUE, 1) / 2, time_of(WITH_AN_INDEX, 10));
    assert!((9 * commit..12 * commit).contains(&took), "{took:?}, against {commit:?}");
}

/// Sends a transaction that saves a job and runs `spoiler`, and the job's push. Returns the codes of the last two replies.
fn push_behind(spoiler: &str, queue_shard: usize) -> [String; 2] {
    let mut script = Script::new(Plan::new(2, 4));
    let (data, queue) = (script.tag(0), script.tag(queue_shard));
    let (save, push) = (format!("HSET {data}job to Oslo"), format!("RPUSH {queue}q job"));
    let spoiler = spoiler.replace("{}", &data);
    let client = script.connect_raw(0);
    script.send_raw(client, &["MULTI".into(), save, spoiler, "EXEC".into(), push]);
    let replies = script.hear(client, 5);
    [3, 4].map(|it| replies[it].split(' ').next().unwrap().to_owned())
}

/// Redis would have saved the hash.
#[test]
fn no_push_outlives_a_save_that_only_waybill_discards() {
    let unknown = format!("EVALSHA {} 1 {{}}job", "a".repeat(40));
    for spoiler in [&unknown, "EVAL return(redis.call('vcard','x')) 1 {}job"] {
        for queue_shard in [0, 1] {
            assert_eq!(push_behind(spoiler, queue_shard), ["EXECABORT", "TRYAGAIN"], "{spoiler}");
        }
    }
}

#[test]
fn a_stale_booking_and_a_mistyped_transaction_stop_no_push() {
    for spoiler in ["WB.DONE {}taken 1", "XGROUP MISTYPED {}stream"] {
        assert_eq!(push_behind(spoiler, 0), ["EXECABORT", "1"], "{spoiler}");
    }
}
