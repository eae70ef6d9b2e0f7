//! Enqueues and bookings that commit in all their shards at once: what they cost, and what a failure does to them.

use std::ops::Range;
use std::time::Duration;

use waybill_sim::seeds::sweep;
use waybill_sim::system::adversary;
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Crash, Feature, Plan, World};

use super::script::{Script, millis};

/// The queue is in shard 0, and the jobs' hashes are in shard 1.
struct Scene {
    script: Script,
    ready: String,
    taken: String,
    hashes: String,
    producer: ConnectionId,
    worker: ConnectionId,
    /// Their nodes host neither shard.
    nodes: [usize; 2],
    commit: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Enqueue {
    Pipeline,
    /// A pipeline with both commands under `WB.ONCE`.
    Once,
    Transaction,
}

const BOTH: [Enqueue; 2] = [Enqueue::Pipeline, Enqueue::Transaction];

fn is_clean(world: &World) -> bool {
    world.replicas().all(|(_, it)| it.stats().holds.bytes == 0)
}

impl Scene {
    /// A first job has made the stream, and has given the hashes' first word its notice.
    fn new(enqueue: Enqueue) -> Scene {
        let mut script = Script::new(Plan::new(3, 3));
        let (queue, hashes) = (script.tag(0), script.tag(1));
        let nodes = [0, 1].map(|region| script.file().hosts(2)[region]);
        let [producer, worker] = nodes.map(|it| script.connect_raw(it));
        let [ready, taken] = ["ready", "taken"].map(|it| format!("{queue}{it}"));
        let commit = Duration::ZERO;
        let mut scene = Scene { script, ready, taken, hashes, producer, worker, nodes, commit };
        for line in [producer, worker] {
            let took = scene.timed(line, &[format!("INCR {queue}count")]).0;
            scene.commit = scene.commit.max(took);
        }
        scene.await_job();
        scene.timed(producer, &scene.enqueue(enqueue, 0));
        let token = scene.token();
        scene.timed(worker, &scene.booking(0, &token));
        scene.script.wait(5000);
        scene
    }

    fn hash(&self, job: usize) -> String {
        format!("job:{job}{}", self.hashes)
    }

    fn enqueue(&self, enqueue: Enqueue, job: usize) -> Vec<String> {
        let save = format!("HSET {} state queued", self.hash(job));
        let push = format!("RPUSH {} {job}", self.ready);
        match enqueue {
            Enqueue::Pipeline => vec![save, push],
            Enqueue::Once => {
                [save, push].map(|it| format!("WB.ONCE {}{job} {it}", &it[..1])).into()
            }
            Enqueue::Transaction => vec!["MULTI".into(), save, push, "EXEC".into()],
        }
    }

    fn booking(&self, job: usize, token: &str) -> Vec<String> {
        let done = format!("WB.DONE {} {token}", self.taken);
        vec!["MULTI".into(), done, format!("HSET {} state booked", self.hash(job)), "EXEC".into()]
    }

    fn take(&self) -> String {
        format!("WB.TAKE {} {} 3000 BLOCK 0", self.ready, self.taken)
    }

    fn await_job(&mut self) {
        let take = self.take();
        self.script.send_raw(self.worker, &[take]);
        self.script.wait(600);
    }

    fn token(&mut self) -> String {
        self.script.hear(self.worker, 1)[0].split(' ').next().unwrap().into()
    }

    /// Enqueues job 1 for the waiting worker, and returns its token.
    fn lease(&mut self) -> String {
        self.await_job();
        self.timed(self.producer, &self.enqueue(Enqueue::Pipeline, 1));
        self.token()
    }

    /// Enqueues the jobs with these numbers, whose hashes are in all three shards.
    fn spread(&mut self, enqueue: Enqueue, jobs: Range<usize>) -> Vec<String> {
        jobs.flat_map(|job| {
            self.hashes = self.script.tag(job % 3);
            self.enqueue(enqueue, job)
        })
        .collect()
    }

    /// Leases as many jobs, and returns a booking for each. Their hashes are spread likewise.
    fn bookings(&mut self, jobs: Range<usize>) -> Vec<String> {
        let take = format!("{} COUNT {}", self.take(), jobs.len());
        let reply = self.timed(self.worker, &[take]).1;
        self.bookings_in(&reply)
    }

    fn bookings_in(&mut self, reply: &str) -> Vec<String> {
        let words = Vec::from_iter(reply.split(' '));
        let book = |job: &[&str]| {
            let number = job[1].parse().unwrap();
            self.hashes = self.script.tag(number % 3);
            self.booking(number, job[0])
        };
        words.chunks(3).flat_map(book).collect()
    }

    fn states(&mut self, jobs: Range<usize>) -> Vec<String> {
        jobs.map(|job| {
            self.hashes = self.script.tag(job % 3);
            self.ask(format!("HGET {} state", self.hash(job)))
        })
        .collect()
    }

    /// Returns how long the commands took, and the last reply.
    fn timed(&mut self, line: ConnectionId, commands: &[String]) -> (Duration, String) {
        let began = self.script.now();
        self.script.send_raw(line, commands);
        let last = self.script.hear(line, commands.len()).pop().unwrap();
        (self.script.now() - began, last)
    }

    fn ask(&mut self, command: String) -> String {
        self.script.call_at(self.script.file().hosts(2)[2], &command)
    }

    /// The state of job 1, and how many jobs are ready or taken.
    fn standing(&mut self) -> (String, usize) {
        let counts = [format!("LLEN {}", self.ready), format!("XLEN {}", self.taken)];
        let count = counts.map(|it| self.ask(it).parse::<usize>().unwrap()).iter().sum();
        (self.ask(format!("HGET {} state", self.hash(1))), count)
    }

    fn stall(&mut self, shard: usize, length: u64) {
        let hosts = self.script.file().hosts(shard).to_vec();
        for &node in &hosts[1..] {
            self.script.pause(node, 0, millis(length));
        }
    }

    fn lose_writes_of_first_region(&mut self, shard: usize) {
        let hosts = self.script.file().hosts(shard).to_vec();
        for &peer in &hosts[1..] {
            self.script.cut(hosts[0], peer);
            self.script.cut(peer, hosts[0]);
        }
    }

    fn come_to_rest(&mut self) {
        self.script.wait(4000);
        assert!(self.script.run_until(millis(20_000), is_clean).unwrap(), "something is left");
    }
}

#[test]
fn a_whole_job_takes_two_commits() {
    for enqueue in BOTH.into_iter().chain([Enqueue::Once]) {
        let mut scene = Scene::new(enqueue);
        for job in 1..4 {
            scene.await_job();
            let (began, commands) = (scene.script.now(), scene.enqueue(enqueue, job));
            scene.script.send_raw(scene.producer, &commands);
            let (token, read) = (scene.token(), format!("HGET {} state", scene.hash(job)));
            assert_eq!(scene.script.call(scene.worker, &read), "queued");
            assert_eq!(scene.timed(scene.worker, &scene.booking(job, &token)).1, "OK 0");
            let took = scene.script.now() - began;
            assert!(took < scene.commit * 9 / 4, "{enqueue:?}: {took:?}, not {:?}", scene.commit);
            let reads = [format!("XLEN {}", scene.taken), read].into_iter().zip(["0", "booked"]);
            for (read, expected) in reads {
                let (took, reply) = scene.timed(scene.worker, &[read]);
                assert!(reply == expected && took < scene.commit / 4, "{reply} after {took:?}");
            }
            assert!(scene.script.hear(scene.producer, commands.len())[1..].concat().ends_with('1'));
        }
        scene.come_to_rest();
        scene.script.end();
    }
}

#[cfg(feature = "mutations")]
#[test]
fn a_booking_by_holds_takes_two_commits() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    switch::take_out([gateway::Rule::JobsCommitInParallel]);
    let token = scene.lease();
    let (took, reply) = scene.timed(scene.worker, &scene.booking(1, &token));
    assert!(reply == "OK 0" && took > scene.commit * 3 / 2, "{reply} after {took:?}");
}

#[test]
fn an_enqueue_for_which_no_worker_waits_takes_two_commits() {
    for enqueue in BOTH {
        let mut scene = Scene::new(enqueue);
        scene.await_job();
        scene.timed(scene.producer, &scene.enqueue(enqueue, 2));
        let (took, _) = scene.timed(scene.producer, &scene.enqueue(enqueue, 1));
        assert!(took < scene.commit * 9 / 4, "{enqueue:?}: {took:?}, not {:?}", scene.commit);
        assert_eq!(scene.standing(), ("queued".into(), 2));
        scene.come_to_rest();
    }
}

#[test]
#[should_panic(expected = "it waits for the job's hash")]
fn known_bug_a_read_only_script_on_a_queues_tag_fails_while_a_job_is_in_doubt() {
    let [writing, reading] = ["EVAL", "EVAL_RO"].map(|command| {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let other = format!("{}count", scene.script.tag(0));
        let script = format!("{command} return(redis.call('get',KEYS[1])) 1 {other}");
        assert_eq!(scene.ask(script.clone()), "2");
        scene.await_job();
        scene.stall(1, 60_000);
        let enqueue = scene.enqueue(Enqueue::Pipeline, 1);
        scene.script.send_raw(scene.producer, &enqueue);
        scene.script.wait(1000);
        scene.ask(script)
    });
    assert_eq!(writing, "2");
    assert_eq!(reading, "2", "it waits for the job's hash");
}

#[test]
fn a_waiting_worker_gets_a_job_that_was_saved_in_another_database() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    for database in 1..16 {
        scene.await_job();
        let [save, push] = scene.enqueue(Enqueue::Pipeline, database).try_into().unwrap();
        let commands = [format!("SELECT {database}"), save, "SELECT 0".into(), push];
        assert_eq!(scene.timed(scene.producer, &commands).1, "1");
        let done = format!("WB.DONE {} {}", scene.taken.clone(), scene.token());
        assert_eq!(scene.timed(scene.worker, &[done]).1, "OK");
    }
}

#[test]
fn many_enqueues_in_a_pipeline_take_two_commits_and_many_bookings_one() {
    for (enqueue, count) in BOTH.into_iter().flat_map(|it| [2, 10, 100].map(|count| (it, count))) {
        let mut scene = Scene::new(enqueue);
        let jobs = 1..count + 1;
        let commands = scene.spread(enqueue, jobs.clone());
        let (took, last) = scene.timed(scene.producer, &commands);
        assert!(last.ends_with(&count.to_string()), "{last}");
        assert!(
            took < scene.commit * 9 / 4,
            "{enqueue:?}, {count}: {took:?}, not {:?}",
            scene.commit
        );
        assert!(scene.states(jobs.clone()).iter().all(|it| it == "queued"));

        let (bookings, began) = (scene.bookings(jobs.clone()), scene.script.now());
        scene.script.send_raw(scene.worker, &bookings);
        let replies = scene.script.hear(scene.worker, bookings.len());
        let took = scene.script.now() - began;
        assert!(
            replies.chunks(4).all(|it| it == ["OK", "QUEUED", "QUEUED", "OK 0"]),
            "{replies:?}"
        );
        assert!(took < scene.commit * 5 / 4, "{count}: {took:?}, not {:?}", scene.commit);
        assert!(scene.states(jobs).iter().all(|it| it == "booked"));
        assert_eq!(scene.standing().1, 0);
        scene.come_to_rest();
    }
}

/// A node's first windows have room for a twentieth of these jobs.
#[test]
fn bookings_that_come_one_by_one_behind_one_in_the_queues_shard_take_no_holds() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = scene.spread(Enqueue::Pipeline, 3..9);
    scene.timed(scene.producer, &commands);
    scene.script.wait(3000);
    let (mut bookings, worker) = (scene.bookings(3..9), scene.worker);
    // This key is in the queue's shard, but not in its slot.
    bookings[2] = "HSET {b}job state booked".into();
    for booking in bookings.chunks(4) {
        scene.script.send_raw(worker, booking);
        scene.script.wait(2);
    }
    let has_decided = std::cell::Cell::new(false);
    let is_over = |world: &World| {
        let decides = world.replicas().any(|it| it.1.stats().holds.decisions > 0);
        has_decided.set(has_decided.get() || decides);
        world.unanswered(worker) == 0
    };
    assert!(scene.script.run_until(3 * scene.commit, is_over).unwrap() && !has_decided.get());
    scene.script.hear(worker, bookings.len());
    assert_eq!(scene.states(4..9), ["booked"; 5]);
}

#[test]
fn verdicts_reach_the_queues_shard_in_the_batches_of_the_workers_next_requests() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    scene.await_job();
    scene.script.begin_counting();
    let (enqueue, worker) = (scene.enqueue(Enqueue::Pipeline, 1), scene.worker);
    scene.script.send_raw(scene.producer, &enqueue);
    let token = scene.token();
    scene.script.wait(5);
    scene.timed(worker, &scene.booking(1, &token));
    scene.script.wait(5);
    scene.await_job();
    let counts = scene.script.end_counting();
    // The booking's two parts, the verdict for its hash, and the next take.
    assert_eq!(counts.by_kind(|it| it == scene.nodes[1])["Submit"].messages, 4);
    scene.script.wait(2000);
    assert!(is_clean(&scene.script));
}

#[test]
fn bundles_wait_for_room_and_do_not_go_by_holds() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let lines = Vec::from_iter((0..200).map(|_| scene.script.connect_raw(scene.nodes[0])));
    let has_decided = std::cell::Cell::new(false);
    let exchange = |scene: &mut Scene, pipelines: Vec<Vec<String>>| {
        lines.iter().zip(&pipelines).for_each(|(&line, it)| scene.script.send_raw(line, it));
        let is_over = |world: &World| {
            has_decided.set(
                has_decided.get() || world.replicas().any(|it| it.1.stats().holds.decisions > 0),
            );
            lines.iter().all(|&it| world.unanswered(it) == 0)
        };
        assert!(scene.script.run_until(millis(10_000), is_over).unwrap());
        let replies =
            lines.iter().zip(&pipelines).flat_map(|(&line, it)| scene.script.hear(line, it.len()));
        let replies = Vec::from_iter(replies);
        let error = replies.iter().find(|it| it.contains("TRYAGAIN") || it.contains("UNKNOWN"));
        assert!(error.is_none() && !has_decided.get(), "{error:?}, {has_decided:?}");
        replies
    };
    let pad =
        |it: String| if it.starts_with("HSET") { it + " body " + &"x".repeat(2000) } else { it };
    let padded = |commands: Vec<String>| Vec::from_iter(commands.into_iter().map(pad));
    let jobs = (0..200)
        .map(|it| padded(scene.spread(Enqueue::Pipeline, 1 + 10 * it..11 + 10 * it)))
        .collect();
    exchange(&mut scene, jobs);
    scene.script.wait(3000);
    let takes = vec![vec![scene.take().replace("3000", "60000") + " COUNT 10"]; 200];
    let taken = exchange(&mut scene, takes);
    let bookings = taken.iter().map(|it| padded(padded(padded(scene.bookings_in(it))))).collect();
    exchange(&mut scene, bookings);
    assert_eq!(scene.standing().1, 0);
}

#[test]
fn no_take_passes_bookings_of_a_kind_that_has_not_committed_in_one_round() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = scene.spread(Enqueue::Pipeline, 1..9);
    scene.timed(scene.producer, &commands);
    let mut commands = scene.bookings(1..2);
    for job in 1..8 {
        if job > 1 {
            // So short a life is refused.
            commands.insert(3, format!("EXPIRE {} 1", scene.hash(job)));
        }
        commands.push(scene.take());
        scene.script.send_raw(scene.worker, &commands);
        let replies = scene.script.hear(scene.worker, commands.len());
        assert!(replies[commands.len() - 2].starts_with("OK"), "{job}: {replies:?}");
        commands = scene.bookings_in(&replies[commands.len() - 1]);
        scene.script.wait(1200);
    }
}

#[test]
fn a_job_whose_hash_gets_a_life_takes_no_more_commits() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    scene.await_job();
    let (hash, mut enqueue) = (scene.hash(1), scene.enqueue(Enqueue::Transaction, 1));
    enqueue.insert(2, format!("EXPIRE {hash} 100"));
    let (took, reply) = scene.timed(scene.producer, &enqueue);
    assert!(reply == "1 1 1" && took < scene.commit * 5 / 4, "{reply} after {took:?}");
    assert_eq!(scene.ask(format!("TTL {hash}")), "100");

    let (token, sent) = (scene.token(), scene.script.now());
    let mut booking = scene.booking(1, &token);
    booking.insert(3, format!("PEXPIRE {hash} 5000"));
    let (took, reply) = scene.timed(scene.worker, &booking);
    assert!(reply == "OK 0 1" && took < scene.commit * 5 / 4, "{reply} after {took:?}");
    let left: u64 = scene.ask(format!("PTTL {hash}")).parse().unwrap();
    assert!(left <= 5000 && millis(5000) <= scene.script.now() - sent + millis(left), "{left}");
    scene.script.wait(4700);
    assert_eq!(scene.states(1..2), ["booked"]);
    scene.script.wait(300);
    assert_eq!(scene.ask(format!("EXISTS {hash}")), "0");
}

#[test]
fn a_stale_token_fails_only_its_own_booking() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = scene.spread(Enqueue::Pipeline, 1..6);
    scene.timed(scene.producer, &commands);
    let bookings = scene.bookings(1..6);
    assert_eq!(scene.ask(bookings[5].clone()), "OK");
    scene.script.send_raw(scene.worker, &bookings);
    let replies = scene.script.hear(scene.worker, bookings.len());
    let are_stale = Vec::from_iter(replies.chunks(4).map(|it| it[3].contains("STALE")));
    assert_eq!(are_stale, [false, true, false, false, false], "{replies:?}");
    assert_eq!(scene.states(1..6), ["booked", "queued", "booked", "booked", "booked"]);
    scene.come_to_rest();
}

#[test]
fn a_stale_booking_stops_no_later_take_or_booking_of_a_strict_worker() {
    // The hashes of these jobs are in the queue's shard, and in another.
    for first in [3, 1] {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let commands = scene.spread(Enqueue::Pipeline, first..first + 3);
        scene.timed(scene.producer, &commands);
        assert_eq!(scene.script.call(scene.worker, "WB.WRITES STRICT"), "OK");
        let mut commands = scene.bookings(0..2);
        assert_eq!(scene.ask(commands[1].clone()), "OK");
        commands.push(scene.take());
        scene.script.send_raw(scene.worker, &commands);
        let replies = scene.script.hear(scene.worker, commands.len());
        assert!(replies[3].contains("STALE") && replies[7] == "OK 0", "{replies:?}");
        let booking = scene.bookings_in(&replies[8]);
        assert_eq!(scene.timed(scene.worker, &booking).1, "OK 0");
    }
}

#[test]
fn a_stale_booking_stops_the_other_writes_of_a_strict_worker() {
    for (job, shard) in [(3, 0), (1, 0), (1, 2)] {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let commands = scene.spread(Enqueue::Pipeline, job..job + 1);
        scene.timed(scene.producer, &commands);
        assert_eq!(scene.script.call(scene.worker, "WB.WRITES STRICT"), "OK");
        let (mut commands, next) =
            (scene.bookings(0..1), format!("{}next", scene.script.tag(shard)));
        assert_eq!(scene.ask(commands[1].clone()), "OK");
        commands.push(format!("RPUSH {next} {job}"));
        assert!(scene.timed(scene.worker, &commands).1.starts_with("TRYAGAIN"), "{job}, {shard}");
        assert_eq!(scene.ask(format!("LLEN {next}")), "0");
    }
}

#[test]
fn a_stale_token_fails_no_other_booking_ahead_of_a_take_though_the_gateway_is_late() {
    for micros in (0..800).step_by(50) {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let commands = [1..2, 4..5].map(|it| scene.spread(Enqueue::Pipeline, it)).concat();
        scene.timed(scene.producer, &commands);
        let mut commands = scene.bookings(0..2);
        assert_eq!(scene.ask(commands[1].clone()), "OK");
        commands.push(scene.take());
        scene.script.send_raw(scene.worker, &commands);
        scene.script.run_until(Duration::from_micros(micros), |_| false).unwrap();
        scene.script.pause(scene.nodes[1], 0, millis(200));
        let replies = scene.script.heard_within(scene.worker, 2500);
        assert!(replies[3].contains("STALE") && replies[7] == "OK 0", "{micros}: {replies:?}");
    }
}

#[test]
fn a_booking_and_the_take_behind_it_have_a_commit_each() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = scene.spread(Enqueue::Pipeline, 1..8);
    scene.timed(scene.producer, &commands);
    let mut commands = scene.bookings(1..2);
    for job in 2..8 {
        commands.push(scene.take());
        let (took, reply) = scene.timed(scene.worker, &commands);
        assert!(took < scene.commit * 9 / 4, "{job}: {took:?}, not {:?}", scene.commit);
        commands = scene.bookings_in(&reply);
    }
    assert_eq!(scene.states(1..8).concat(), "booked".repeat(6) + "queued");
}

/// The worker has just booked another job in the same way, so nothing foretells the trouble.
fn booking_and_take(scene: &mut Scene) -> Vec<String> {
    let commands = [2..3, 1..2, 4..5].map(|it| scene.spread(Enqueue::Pipeline, it)).concat();
    scene.timed(scene.producer, &commands);
    let first = scene.bookings(0..1);
    scene.timed(scene.worker, &first);
    let mut commands = scene.bookings(0..1);
    commands.push(scene.take());
    commands
}

#[test]
fn no_take_outlives_the_booking_ahead_of_it() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = booking_and_take(&mut scene);
    scene.stall(1, 2500);
    scene.script.send_raw(scene.worker, &commands);
    let replies = scene.script.hear(scene.worker, 5);
    assert!(replies[3].starts_with("UNKNOWN") && replies[4].starts_with("TRYAGAIN"), "{replies:?}");
    assert_eq!(scene.ask(format!("LLEN {}", scene.ready)), "1");
}

#[test]
fn a_booking_that_meets_a_rival_comes_again_ahead_of_its_take() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = booking_and_take(&mut scene);
    let (hash, other) = (scene.hash(1), scene.script.tag(0));
    let rival =
        ["MULTI".into(), format!("HSET {hash} seen 1"), format!("INCR {other}n"), "EXEC".into()];
    scene.script.send_raw(scene.producer, &rival);
    scene.script.wait(30);
    scene.script.send_raw(scene.worker, &commands);
    let replies = scene.script.hear(scene.worker, 5);
    assert!(replies[3] == "OK 0" && replies[4].ends_with(" 4 1"), "{replies:?}");
}

/// The other worker's booking holds the counter, so this one's is refused and must come again.
#[test]
fn no_take_passes_a_booking_that_raises_a_shared_counter() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = scene.spread(Enqueue::Pipeline, 1..20);
    scene.timed(scene.producer, &commands);
    let (workers, take) = ([scene.worker, scene.producer], scene.take());
    let count = format!("INCR done{}", scene.script.tag(1));
    let mut replies = workers.map(|it| scene.timed(it, std::slice::from_ref(&take)).1);
    for round in 0..6 {
        // The first worker begins alone, so that its bookings commit.
        for (worker, reply) in workers.into_iter().zip(&replies).take(1 + round / 3) {
            let mut commands = scene.bookings_in(reply);
            commands[2] = count.clone();
            commands.push(take.clone());
            scene.script.send_raw(worker, &commands);
        }
        for (worker, reply) in workers.into_iter().zip(&mut replies).take(1 + round / 3) {
            let mut heard = scene.script.hear(worker, 5);
            assert!(heard[3].starts_with("OK"), "{heard:?}");
            *reply = heard.remove(4);
        }
    }
    assert_eq!(scene.ask(count.replace("INCR", "GET")), "9");
}

#[test]
fn no_fault_leaves_a_hole_in_many_enqueues_or_bookings() {
    let mut endings = Vec::new();
    for (is_booking, fault) in faults().flat_map(|it| [(false, it), (true, it)]) {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let mut commands = scene.spread(Enqueue::Pipeline, 1..7);
        if is_booking {
            scene.timed(scene.producer, &commands);
            commands = scene.bookings(1..7);
        }
        let node = scene.nodes[1];
        scene.script.send_raw(scene.worker, &commands);
        strike(&mut scene, node, fault);
        let replies = scene.script.heard_within(scene.worker, 1);
        let (states, count) = (scene.states(1..7), scene.standing().1);
        let wanted = if is_booking { "booked" } else { "queued" };
        let have_run = Vec::from_iter(states.iter().map(|it| it == wanted));
        let queued = states.iter().filter(|it| *it == "queued").count();
        assert!(count == queued || !is_booking && count < queued, "{fault:?}: {count}, {states:?}");
        for (replies, has_run) in replies.chunks_exact(commands.len() / 6).zip(&have_run) {
            let own = &replies[if is_booking { 3 } else { 0 }];
            let is_true = own.starts_with("UNKNOWN") || own.starts_with("TRYAGAIN") != *has_run;
            assert!(is_true, "{fault:?}: {replies:?}, {states:?}");
        }
        endings.push(have_run[5]);
    }
    assert!(endings.contains(&true) && endings.contains(&false));
}

/// The stalls of either shard, and the death of the sender's node, at each stage of a request.
fn faults() -> impl Iterator<Item = (Option<usize>, u64)> {
    let delays = [0, 2, 30, 70, 100, 160];
    [Some(0), Some(1), None].into_iter().flat_map(move |it| delays.map(|delay| (it, delay)))
}

fn strike(scene: &mut Scene, node: usize, (shard, delay): (Option<usize>, u64)) {
    scene.script.wait(delay);
    match shard {
        Some(shard) => scene.stall(shard, 2500),
        None => scene.script.crash(node, Crash::Kill),
    }
    scene.come_to_rest();
}

#[test]
fn no_fault_leaves_half_of_a_booking() {
    let mut endings = Vec::new();
    for fault in faults() {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let (token, node) = (scene.lease(), scene.nodes[1]);
        let booking = scene.booking(1, &token);
        scene.script.send_raw(scene.worker, &booking);
        strike(&mut scene, node, fault);
        let reply = scene.script.heard_within(scene.worker, 1).get(3).cloned().unwrap_or_default();
        let (state, count) = scene.standing();
        assert_eq!(count, usize::from(state == "queued"), "{fault:?}: {reply}");
        assert!(state == "booked" || reply != "OK 0", "{fault:?}");
        assert!(state == "queued" || !reply.starts_with("TRYAGAIN"), "{fault:?}");
        let retaken = scene.ask(format!("WB.TAKE {} {} 9", scene.ready, scene.taken));
        assert_eq!(retaken.ends_with(" 1 2"), state == "queued", "{fault:?}: {retaken}");
        endings.push(state);
    }
    assert!(["queued", "booked"].iter().all(|it| endings.contains(&it.to_string())));
}

#[test]
fn no_fault_gives_a_worker_a_job_without_its_hash() {
    let mut counts = Vec::new();
    for (enqueue, fault) in BOTH.into_iter().flat_map(|it| faults().map(move |fault| (it, fault))) {
        let mut scene = Scene::new(enqueue);
        scene.await_job();
        let (commands, node) = (scene.enqueue(enqueue, 1), scene.nodes[0]);
        scene.script.send_raw(scene.producer, &commands);
        strike(&mut scene, node, fault);
        let heard = scene.script.heard_within(scene.worker, 1);
        let (state, count) = scene.standing();
        let is_whole = match enqueue {
            Enqueue::Pipeline | Enqueue::Once => count <= usize::from(state == "queued"),
            Enqueue::Transaction => count == usize::from(state == "queued"),
        };
        assert!(is_whole, "{enqueue:?}, {fault:?}: {state}, {count}");
        assert!(count == 1 || !heard.iter().any(|it| it.ends_with(" 1 1")), "{fault:?}: {heard:?}");
        counts.push(count);
    }
    assert!(counts.contains(&0) && counts.contains(&1));
}

#[test]
fn a_job_that_is_retried_under_the_same_ids_through_a_fault_is_queued_once() {
    for fault in faults() {
        let mut scene = Scene::new(Enqueue::Once);
        scene.await_job();
        let (commands, [node, other]) = (scene.enqueue(Enqueue::Once, 1), scene.nodes);
        let [hasty, patient] = [other; 2].map(|it| scene.script.connect_raw(it));
        scene.script.send_raw(scene.producer, &commands);
        scene.script.wait(1);
        scene.script.send_raw(hasty, &commands);
        strike(&mut scene, node, fault);
        assert_eq!(scene.timed(patient, &commands).1, "1", "{fault:?}");
        assert_eq!(scene.standing(), ("queued".into(), 1), "{fault:?}");
    }
}

#[test]
fn no_take_passes_the_booking_of_a_job_that_was_taken_before() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let commands = scene.spread(Enqueue::Pipeline, 1..3);
    scene.timed(scene.producer, &commands);
    let slow = scene.timed(scene.producer, &[scene.take().replace("3000", "1")]).1;
    let (stale, mut commands) = (scene.bookings_in(&slow), scene.bookings(1..2));
    commands.push(scene.take());
    scene.script.send_raw(scene.producer, &stale);
    scene.script.wait(30);
    scene.script.send_raw(scene.worker, &commands);
    let replies = scene.script.hear(scene.worker, 5);
    assert!(replies[3] == "OK 0" && replies[4].ends_with(" 2 1"), "{replies:?}");
}

#[test]
fn a_queue_goes_on_while_the_shard_of_some_hashes_is_down() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let token = scene.lease();
    let [other, producer] = scene.nodes.map(|it| scene.script.connect_raw(it));
    let (take, booking) = (scene.take(), scene.booking(1, &token));
    scene.script.send_raw(other, std::slice::from_ref(&take));
    scene.script.wait(600);
    scene.stall(1, 20_000);
    scene.script.send_raw(scene.worker, &booking);
    let commands = scene.enqueue(Enqueue::Pipeline, 2);
    scene.script.send_raw(scene.producer, &commands);
    if scene.script.heard_within(other, 2500).iter().any(|it| it.starts_with("UNKNOWN")) {
        scene.script.send_raw(other, &[take]);
    }
    scene.hashes = scene.script.tag(2);
    scene.timed(producer, &scene.enqueue(Enqueue::Pipeline, 3));
    let job = scene.script.hear(other, 1).remove(0);
    let (token, rest) = job.split_once(' ').unwrap();
    assert_eq!(rest, "3 1");
    assert_eq!(scene.timed(other, &scene.booking(3, token)).1, "OK 0");
    scene.script.wait(3000);
    assert_eq!(scene.script.freshest(0).unwrap().anchors_of_stuck_keys().count(), 1);
    scene.script.wait(15_000);
    scene.come_to_rest();
}

#[test]
fn no_job_of_a_strict_pipeline_passes_a_refused_write() {
    // The node refuses the first, and a shard the second.
    for refused in ["LMOVE {x}a {y}b LEFT LEFT", "SETRANGE large 536870912 x"] {
        let mut scene = Scene::new(Enqueue::Pipeline);
        assert_eq!(scene.script.call(scene.producer, "WB.WRITES STRICT"), "OK");
        let mut commands = scene.spread(Enqueue::Pipeline, 1..4);
        commands.insert(2, refused.into());
        scene.script.send_raw(scene.producer, &commands);
        let replies = scene.script.hear(scene.producer, commands.len());
        assert!(replies[3..].iter().all(|it| it.starts_with("TRYAGAIN")), "{replies:?}");
        assert_eq!(scene.states(1..4), ["queued", "Nil", "Nil"]);
        assert_eq!(scene.standing().1, 1);
    }
}

#[test]
fn a_hash_that_changes_after_events_were_turned_on_has_its_event() {
    let mut raced = 0;
    for delay in [1, 20, 50] {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let (commands, hash) =
            (scene.spread(Enqueue::Pipeline, 1..3), format!("job:1{}", scene.script.tag(1)));
        let (listener, channel) = (scene.worker, format!("__keyspace@0__:{hash}"));
        scene.timed(listener, &[format!("SUBSCRIBE {channel}")]);
        let operator = scene.script.connect_raw(scene.nodes[0]);
        scene.script.send_raw(scene.producer, &commands);
        scene.script.wait(delay);
        scene.script.send_raw(operator, &["CONFIG SET notify-keyspace-events KA".into()]);
        assert_eq!(scene.script.hear(operator, 1), ["OK"]);
        if scene.script.call(operator, &format!("EXISTS {hash}")) == "0" {
            raced += 1;
            assert_eq!(scene.script.hear(scene.producer, 4)[3], "2");
            let heard = scene.script.heard_within(listener, 1000);
            assert_eq!(heard, [format!("message {channel} hset")], "after {delay} ms");
        }
    }
    assert!(raced > 0);
}

#[test]
fn a_pipeline_that_uses_the_stream_of_leases_does_not_fail_for_a_job_in_doubt() {
    for (command, reply) in [("XLEN @", "0"), ("XDEL @ 1-1", "0")] {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let (first, other) = (scene.lease(), scene.script.tag(2));
        let booking = scene.booking(1, &first);
        scene.script.send_raw(scene.worker, &booking);
        scene.script.wait(50);
        let commands = [
            format!("INCR {other}a"),
            command.replace('@', &scene.taken),
            format!("INCR {other}b"),
        ];
        scene.script.send_raw(scene.producer, &commands);
        assert_eq!(scene.script.hear(scene.producer, 3), ["1", reply, "1"], "{command}");
    }
}

#[test]
fn scripts_go_on_beside_a_job_whose_hashs_shard_is_down() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let add = format!("EVAL return(redis.call('rpush',KEYS[1],1)) 1 {}other", scene.script.tag(0));
    assert_eq!(scene.script.call(scene.producer, &add), "1");
    let token = scene.lease();
    let booking = scene.booking(1, &token);
    scene.script.wait(600);
    scene.stall(1, 20_000);
    scene.script.send_raw(scene.worker, &booking);
    scene.script.wait(3000);
    assert!(
        scene.ask(format!("XLEN {}", scene.taken)).starts_with("TRYAGAIN"),
        "no job is in doubt"
    );
    // Some of these calls are first tried as reads.
    for length in 2..7 {
        assert_eq!(scene.script.call(scene.producer, &add), length.to_string());
    }
}

#[test]
fn no_bundle_passes_a_save_that_is_tried_as_a_read() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let (hashes, ready) = (scene.hashes.clone(), scene.ready.clone());
    // The node tries such writes as reads once one has changed nothing.
    for reply in ["OK", "Nil"] {
        assert_eq!(scene.script.call(scene.producer, &format!("SET lock{hashes} 1 NX")), reply);
    }
    let job = |n| {
        let key = format!("job:{n}{hashes}");
        [format!("SET {key} data NX"), format!("EXPIRE {key} 3600"), format!("RPUSH {ready} {n}")]
    };
    scene.script.send_raw(scene.producer, &[1, 2, 3].map(job).concat());
    let replies = scene.script.hear(scene.producer, 9);
    assert_eq!(replies, ["OK", "1", "1", "OK", "1", "2", "OK", "1", "3"]);
}

#[test]
fn a_take_gets_a_due_job_whose_booking_then_fails() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    let token = scene.lease();
    let booking = scene.booking(1, &token);
    scene.script.wait(3500);
    scene.lose_writes_of_first_region(1);
    scene.script.send_raw(scene.producer, &booking);
    scene.script.wait(30);
    scene.script.crash(scene.nodes[0], Crash::Kill);
    scene.script.wait(100);
    let taken = scene.ask(format!("WB.TAKE {} {} 3000", scene.ready, scene.taken));
    scene.script.wait(6000);
    assert_eq!(scene.standing(), ("queued".into(), 1));
    assert!(taken.ends_with(" 1 2"), "a booking that was never applied has hidden its job");
}

#[test]
fn a_promised_push_that_fails_cancels_no_watch_of_its_list() {
    let mut scene = Scene::new(Enqueue::Pipeline);
    scene.await_job();
    let (watcher, commands) =
        (scene.script.connect_raw(scene.nodes[1]), scene.enqueue(Enqueue::Pipeline, 1));
    assert_eq!(scene.script.call(watcher, &format!("WATCH {}", scene.ready)), "OK");
    scene.lose_writes_of_first_region(1);
    scene.script.send_raw(scene.producer, &commands);
    scene.script.wait(30);
    scene.script.crash(scene.nodes[0], Crash::Kill);
    scene.script.wait(6000);
    assert_eq!(scene.standing(), ("Nil".into(), 0));
    let transaction = ["MULTI".into(), format!("LLEN {}", scene.ready), "EXEC".into()];
    let reply = scene.timed(watcher, &transaction).1;
    assert_eq!(reply, "0", "a push that was never applied has cancelled it");
}

#[test]
fn a_backup_from_any_moment_of_a_booking_has_all_of_it_or_none() {
    let mut endings = Vec::new();
    for delay in (250..700).step_by(30) {
        let mut scene = Scene::new(Enqueue::Pipeline);
        let token = scene.lease();
        // The backup's time is half a second ahead, so the booking waits in its socket.
        let (node, booking) = (scene.nodes[1], scene.booking(1, &token));
        scene.script.pause(node, 0, millis(delay));
        scene.script.send_raw(scene.worker, &booking);
        let backup = scene.script.save(&[0, 1, 2]).unwrap().unwrap();
        (0..3).for_each(|shard| scene.script.stop_shard(shard));
        for shard in 0..3 {
            let disks = scene.script.restored(shard, &backup, None);
            scene.script.put_in(disks);
        }
        (0..3).for_each(|shard| scene.script.start_shard(shard));
        scene.script.wait_until_whole().unwrap();
        scene.come_to_rest();
        let (state, count) = scene.standing();
        assert_eq!(count, usize::from(state == "queued"), "{delay} ms");
        endings.push(state);
    }
    assert!(["queued", "booked"].iter().all(|it| endings.contains(&it.to_string())));
}

#[test]
fn whole_jobs_break_no_promise_under_seeded_faults() {
    let (features, mut booked) = ([Feature::WholeJobs].into(), 0);
    let run = |seed| adversary::run_with(seed, None, false, features);
    if let Err((seed, violation)) = sweep(0..8, crate::threads(), run, |it| booked += it.0.booked) {
        panic!("seed {seed} breaks {violation}");
    }
    assert!(booked > 100, "only {booked} jobs were booked");
}
