//! Workers and producers that offer a shard more than it can commit.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_gateway::{ClientId, Priority};
use wire::{Batch, Op, OpId, Outcome, Outcomes, Request, Response, Time};

use super::rig::{FIRST, NEAR, Rig, open};

const STEP: Duration = Duration::from_millis(5);
const STEPS_IN_SECOND: usize = 200;

/// What a commit takes that meets no queue.
const PATH: Duration = Duration::from_millis(150);

/// What some connections have been answered.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    jobs: usize,
    pushes: usize,
    errors: usize,
}

struct Connection {
    id: ClientId,
    command: String,
    /// It sends that every so many steps, or else when it has had its reply.
    every: Option<usize>,
    unanswered: usize,
    /// What waits in its socket.
    unread: String,
    tally: Tally,
}

/// One list, in a shard that applies an op every so often.
struct Scene {
    rig: Rig,
    connections: Vec<Connection>,
    service: Duration,
    listed: usize,
    /// The batches that are queued in the shard, each with when it is answered.
    batches: VecDeque<(Duration, Batch)>,
    busy_until: Duration,
    steps: usize,
}

impl Scene {
    /// The shard applies 1,000 ops a second.
    fn new(listed: usize) -> Scene {
        Scene {
            rig: Rig::new(),
            connections: Vec::new(),
            service: Duration::from_millis(1),
            listed,
            batches: VecDeque::new(),
            busy_until: Duration::ZERO,
            steps: 0,
        }
    }

    fn add(&mut self, count: usize, command: &str, each_second: Option<usize>) {
        self.connections.extend((0..count).map(|_| Connection {
            id: self.rig.client(),
            command: format!("{command}\r\n"),
            every: each_second.map(|it| STEPS_IN_SECOND / it),
            unanswered: 0,
            unread: String::new(),
            tally: Tally::default(),
        }));
    }

    /// They offer 2,000 jobs a second.
    fn add_producers(&mut self, job_bytes: usize) {
        self.add(100, &format!("RPUSH {FIRST} {}", "x".repeat(job_bytes)), Some(20));
    }

    fn add_workers(&mut self, count: usize, each_second: Option<usize>) {
        self.add(count, &format!("LPOP {FIRST}"), each_second);
    }

    /// Returns what all have got in an average second.
    fn run(&mut self, seconds: usize) -> Tally {
        self.connections.iter_mut().for_each(|it| it.tally = Tally::default());
        (0..seconds * STEPS_IN_SECOND).for_each(|_| self.step());
        let mean = |count: fn(&Tally) -> usize| {
            self.connections.iter().map(|it| count(&it.tally)).sum::<usize>().div_ceil(seconds)
        };
        Tally {
            jobs: mean(|it| it.jobs),
            pushes: mean(|it| it.pushes),
            errors: mean(|it| it.errors),
        }
    }

    /// Returns the position of a connection whose socket is to be read last.
    fn await_shedding(&mut self) -> usize {
        let found = (0..5 * STEPS_IN_SECOND).find_map(|_| {
            self.step();
            let is_shed = |it: &Connection| self.rig.gateway.priority(it.id) == Priority::Shed;
            self.connections.iter().position(is_shed)
        });
        found.expect("no connection is shed")
    }

    /// Answers this gateway nothing for so long.
    fn stall(&mut self, seconds: u64) {
        let length = Duration::from_secs(seconds);
        self.batches.iter_mut().for_each(|it| it.0 += length);
        self.busy_until += length;
    }

    fn step(&mut self) {
        (self.rig.now, self.steps) = (self.rig.now + STEP, self.steps + 1);
        let now = self.rig.now;
        // As in a node, workers that are answered together are not all read in one turn.
        let mut workers = 0..4;
        for (position, it) in self.connections.iter_mut().enumerate() {
            let is_due = match it.every {
                Some(every) => (self.steps + position).is_multiple_of(every),
                None => it.unanswered == 0 && workers.next().is_some(),
            };
            if is_due {
                it.unanswered += it.command.lines().count();
                it.unread += &it.command;
            }
            if !it.unread.is_empty() && self.rig.gateway.wants_input(it.id) {
                let bytes = it.unread.len().min(self.rig.gateway.read_limit(it.id));
                self.rig.send(it.id, it.unread.drain(..bytes).as_str());
            }
        }
        while let Some((_, batch)) = self.batches.pop_front_if(|it| it.0 <= now) {
            self.apply(&batch);
        }
        self.rig.advance();
        while let Some((replica, request)) = self.rig.gateway.poll_request() {
            match request {
                Request::Ping(()) => self.rig.respond(replica, Response::Pong(open())),
                Request::Submit(submit) if submit.batch.seq > 0 => {
                    let count = commands_of(&submit.batch).len() as u32;
                    self.busy_until = self.busy_until.max(now) + self.service * count;
                    self.batches.push_back((self.busy_until + PATH, submit.batch));
                }
                _ => {}
            }
        }
        while self.rig.gateway.poll_event().is_some() {}
        for it in &mut self.connections {
            let output = self.rig.gateway.output(it.id);
            for line in str::from_utf8(output).unwrap().lines().filter(|it| *it != "$3") {
                it.unanswered -= 1;
                it.tally.jobs += usize::from(line == "job");
                it.tally.pushes += usize::from(line == ":1");
                it.tally.errors += usize::from(line.starts_with('-'));
            }
            self.rig.gateway.handle_written(now, it.id, output.len());
        }
    }

    fn apply(&mut self, batch: &Batch) {
        let (mut codes, mut replies) = (Vec::new(), String::new());
        for name in commands_of(batch) {
            let (outcome, reply, listed) = match (&name[..], self.listed) {
                (b"RPUSH", listed) => (Outcome::Replied, ":1\r\n", listed + 1),
                (_, 0) => (Outcome::Replied, "$-1\r\n", 0),
                (_, listed) => (Outcome::Took, "$3\r\njob\r\n", listed - 1),
            };
            self.listed = listed;
            codes.push(outcome.code(reply.len()));
            replies += reply;
        }
        let outcomes = Outcomes {
            number: batch.seq,
            first: OpId { seq: batch.seq, index: 0 },
            time: Time::from_nanos(1),
            codes,
            replies: replies.into(),
            ..Outcomes::default()
        };
        self.rig.respond(NEAR[0], Response::Outcomes(outcomes));
    }
}

fn commands_of(batch: &Batch) -> Vec<Vec<u8>> {
    let all = batch.whole_ops();
    let ops = wire::split_ops(&all).map(|op| Op::decode(all.slice_ref(op)).unwrap().0);
    ops.map(|op| op.commands()[0][0].to_ascii_uppercase()).collect()
}

/// At best, half of the shard's ops are pops. Behind a full window of pushes they used to be 250 a second.
#[test]
fn pushes_wait_for_the_workers_whom_they_would_slow() {
    let mut scene = Scene::new(1000);
    scene.add_workers(100, None);
    scene.add_producers(10);
    scene.run(5);
    let tally = scene.run(30);
    assert!(tally.jobs >= 425 && tally.pushes >= 425 && tally.errors == 0, "{tally:?}");
}

/// They offer 8,000 jobs a second, which used to hide that the workers were a fair part of the load.
#[test]
fn they_wait_however_many_are_offered() {
    let mut scene = Scene::new(1000);
    scene.add_workers(100, None);
    scene.add(4, &vec![format!("RPUSH {FIRST} x"); 200].join("\r\n"), Some(10));
    scene.run(3);
    let tally = scene.run(4);
    assert!(tally.jobs >= 400, "{tally:?}");
}

/// Overload shows only in late commits, and what has been sent by then must still be applied.
#[test]
#[should_panic(expected = "the workers are slowed")]
fn known_bug_workers_keep_their_pace_from_the_start_of_a_surge() {
    let mut scene = Scene::new(1000);
    scene.add_workers(100, None);
    scene.add_producers(10);
    let tally = scene.run(5);
    assert!(tally.jobs >= 450, "the workers are slowed: {tally:?}");
}

#[test]
fn they_do_not_wait_for_a_few_workers() {
    let mut scene = Scene::new(1000);
    scene.add_workers(10, None);
    scene.add_producers(10);
    scene.run(5);
    let tally = scene.run(10);
    assert!(tally.pushes >= 900 && tally.errors == 0, "{tally:?}");
}

#[test]
fn nor_once_the_workers_have_gone_or_the_shard_has_room() {
    for have_gone in [true, false] {
        let mut scene = Scene::new(1000);
        scene.add_producers(10);
        scene.add_workers(100, None);
        scene.run(5);
        match have_gone {
            true => scene.connections.truncate(100),
            false => scene.service /= 100,
        }
        assert_eq!(scene.run(3).errors, 0);
        let tally = scene.run(2);
        assert!(tally.pushes >= if have_gone { 600 } else { 2000 }, "{tally:?}");
    }
}

#[test]
fn a_crowd_that_takes_turns_leaves_its_backlog_in_its_sockets() {
    let mut scene = Scene::new(0);
    scene.add_producers(200);
    assert_eq!(scene.run(15).errors, 0);
    let queued = scene.rig.gateway.stats().usage.queued_bytes;
    assert!(queued < 2 << 20, "{queued}");
}

/// Each connection awaits its one command, so no reply gives that more time.
fn crowded_by(command: &str) -> Scene {
    let mut scene = Scene::new(100_000);
    scene.service *= 2;
    scene.add(300, command, None);
    assert_eq!(scene.run(5).errors, 0);
    scene.connections.iter_mut().for_each(|it| it.tally = Tally::default());
    scene
}

#[test]
#[should_panic(expected = "writes fail")]
fn known_bug_writes_in_flight_get_their_replies_if_an_overloaded_shard_becomes_slower() {
    let mut scene = crowded_by(&format!("RPUSH {FIRST} x"));
    scene.service *= 6;
    let tally = scene.run(10);
    assert!(tally.pushes >= 60 && tally.errors == 0, "writes fail: {tally:?}");
}

#[test]
fn they_are_answered_in_time_once_it_commits_nothing() {
    let mut scene = crowded_by(&format!("RPUSH {FIRST} x"));
    scene.stall(60);
    (0..STEPS_IN_SECOND * 3 / 2).for_each(|_| scene.step());
    assert!(scene.connections.iter().all(|it| it.tally.errors > 0));
}

/// Pops and pushes each come at twice what the shard could take of both.
fn polled_at_twice_the_peak() -> Scene {
    let mut scene = Scene::new(0);
    scene.add_workers(20, Some(50));
    scene.add_producers(1000);
    scene.run(8);
    scene
}

/// A pop is much smaller than a push, so most of the shard's time used to go to pops that found nothing.
#[test]
fn pops_that_find_nothing_leave_room_for_pushes() {
    let tally = polled_at_twice_the_peak().run(20);
    assert!(tally.jobs >= 425, "{tally:?}");
}

/// The jobs of the next 20 s, and those that a connection gets beside a refusal. The latter are listed as in doubt.
fn jobs_and_doubts(scene: &mut Scene) -> (usize, usize) {
    let (mut jobs, mut in_doubt) = (0, 0);
    for _ in 0..10 {
        jobs += 2 * scene.run(2).jobs;
        let refused = scene.connections.iter().filter(|it| it.tally.errors > 0);
        in_doubt += refused.map(|it| it.tally.jobs).sum::<usize>();
    }
    (jobs, in_doubt)
}

#[test]
#[should_panic(expected = "jobs are in doubt")]
fn known_bug_no_delivered_job_is_listed_at_twice_the_peak() {
    let (_, in_doubt) = jobs_and_doubts(&mut polled_at_twice_the_peak());
    assert_eq!(in_doubt, 0, "jobs are in doubt");
}

#[test]
fn refusals_fall_on_some_connections_and_spare_the_others() {
    let mut scene = polled_at_twice_the_peak();
    let (jobs, in_doubt) = jobs_and_doubts(&mut scene);
    assert!(in_doubt < jobs / 3, "{in_doubt} of {jobs}");
    scene.await_shedding();

    scene.service /= 100;
    scene.run(3);
    assert_eq!(scene.run(2).errors, 0);
}

#[test]
fn a_connection_whose_pops_were_refused_keeps_its_place_for_other_writes() {
    let mut scene = polled_at_twice_the_peak();
    let position = scene.await_shedding();
    let it = &mut scene.connections[position];
    (it.command, it.every) = (format!("RPUSH {FIRST} {}\r\n", "x".repeat(1000)), None);
    scene.run(8);
    assert!(scene.connections[position].tally.pushes > 0);
    scene.run(5);
    assert_ne!(scene.rig.gateway.priority(scene.connections[position].id), Priority::Shed);
}

#[test]
fn a_pop_is_not_refused_for_its_wait_behind_a_blocking_one() {
    let mut scene = Scene::new(1000);
    scene.add_producers(10);
    scene.run(5);
    let worker = scene.rig.client();
    // The shard answers at once, so the pipeline is made as old as a long wait would make it.
    scene.rig.gateway.handle_unread_since(worker, scene.rig.now - Duration::from_secs(3));
    scene.rig.send(worker, &format!("BLPOP {FIRST} 0\r\nLPOP {FIRST}\r\n"));
    scene.run(3);
    assert_eq!(scene.rig.gateway.output(worker), b"$3\r\njob\r\n$3\r\njob\r\n");
}

/// Its job would only go to the ledger.
#[test]
fn a_pop_that_has_grown_old_in_its_socket_is_refused_only_under_overload() {
    for (is_overloaded, expected) in [(true, "-TRYAGAIN"), (false, "$3")] {
        let mut scene = Scene::new(1000);
        if is_overloaded {
            scene.add_producers(10);
        }
        scene.run(5);
        let late = scene.rig.client();
        scene.rig.gateway.handle_unread_since(late, scene.rig.now - Duration::from_secs(2));
        scene.rig.send(late, &format!("LPOP {FIRST}\r\n"));
        scene.run(2);
        assert!(scene.rig.gateway.output(late).starts_with(expected.as_bytes()));
    }
}
