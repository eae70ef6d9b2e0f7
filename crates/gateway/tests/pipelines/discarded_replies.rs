//! A reply that its client's host has acknowledged may still reach no caller: the client has gone, or its library drops
//! the whole pipeline. Its job must then be put in doubt.

use std::time::Duration;

use keyspace::errors::LEDGER_FULL;
use waybill_gateway::{ClientId, ReplicaId};
use wire::{Doubt, OpId, Outcome, Outcomes, Response, Time};

use super::rig::{NEAR, Rig};

const JOB: &str = "$3\r\njob\r\n";
const TOO_COSTLY: &str = "-TOOCOSTLY reply is too large, ask for less\r\n";

/// What the first shard has been told of the job.
#[derive(Debug, PartialEq)]
enum Fate {
    Open,
    Confirmed,
    InDoubt,
    WeaklyInDoubt,
    Undelivered,
}

struct Worker {
    rig: Rig,
    id: ClientId,
    heard: String,
}

impl Worker {
    fn new(library: &str) -> Worker {
        let mut rig = Rig::new();
        let id = rig.client();
        let mut worker = Worker { rig, id, heard: String::new() };
        worker.send(&format!("CLIENT SETINFO LIB-NAME {library}\r\n"));
        worker
    }

    fn send(&mut self, text: &str) {
        self.rig.send(self.id, text);
        self.wait(1);
    }

    /// The client's host acknowledges all that it gets.
    fn wait(&mut self, millis: u64) {
        self.heard += &self.rig.listen(self.id, millis);
        self.rig.gateway.handle_delivered(self.id, self.heard.len() as u64);
    }

    /// Gives the first ops of the first shard these outcomes.
    fn answer(&mut self, outcomes: &[(Outcome, &str)]) {
        self.answer_from(NEAR[0], outcomes);
    }

    fn answer_from(&mut self, replica: ReplicaId, outcomes: &[(Outcome, &str)]) {
        let outcomes = Outcomes {
            number: 1,
            first: OpId { seq: 1, index: 0 },
            time: Time::from_nanos(1),
            codes: outcomes.iter().map(|(outcome, reply)| outcome.code(reply.len())).collect(),
            replies: String::from_iter(outcomes.iter().map(|it| it.1)).into(),
            ..Outcomes::default()
        };
        self.rig.respond(replica, Response::Outcomes(outcomes));
    }

    fn get_job(&mut self) {
        self.answer(&[(Outcome::Took, JOB)]);
        self.wait(2);
        assert!(self.heard.contains(JOB), "{}", self.heard);
    }

    /// The second shard answers no read, so this waits for the read's error.
    fn await_refusal(&mut self) {
        self.rig.gateway.handle_link_down(self.rig.now, NEAR[1]);
        self.wait(1600);
        assert!(self.heard.contains("-TRYAGAIN"), "{}", self.heard);
    }

    fn end_input(&mut self) {
        self.rig.gateway.handle_eof(self.rig.now, self.id);
    }

    fn close(&mut self) {
        self.rig.gateway.handle_closed(self.rig.now, self.id);
    }

    fn fate(&mut self) -> Fate {
        self.wait(400);
        let submits = self.rig.submits.iter().filter(|it| it.0 == NEAR[0]);
        let settlements = Vec::from_iter(submits.filter_map(|it| it.1.batch.settlement.as_ref()));
        let is_confirmed = settlements
            .iter()
            .any(|it| it.through > 0 && it.undecided.is_empty() && it.renewed.is_empty());
        match settlements.iter().find_map(|it| it.doubts.first()) {
            Some(Doubt { undelivered: true, .. }) => Fate::Undelivered,
            Some(Doubt { is_weak: true, .. }) => Fate::WeaklyInDoubt,
            Some(_) => Fate::InDoubt,
            None if is_confirmed => Fate::Confirmed,
            None => Fate::Open,
        }
    }
}

#[test]
fn a_job_that_is_written_after_the_end_of_input_is_in_doubt_unless_that_ends_with_quit() {
    for (request, fate) in [
        ("LPOP bar\r\n", Fate::InDoubt),
        ("WB.ONCE id LPOP bar\r\n", Fate::InDoubt),
        ("LPOP bar\r\nPING\r\n", Fate::InDoubt),
        ("LPOP bar\r\nQUIT\r\n", Fate::Confirmed),
        // The node sees the end before it gets to this `QUIT`.
        ("LPOP bar\r\nCLIENT SETNAME worker\r\nQUIT\r\n", Fate::Confirmed),
    ] {
        let mut worker = Worker::new("redis-py");
        worker.send(request);
        worker.end_input();
        worker.get_job();
        worker.wait(10);
        worker.close();
        assert_eq!(worker.fate(), fate, "{request}");
    }
}

#[test]
fn a_job_that_crosses_the_end_of_input_is_in_doubt() {
    for (has_crossed, fate) in [(true, Fate::InDoubt), (false, Fate::Confirmed)] {
        let mut worker = Worker::new("redis-py");
        worker.send("BLPOP bar 0\r\n");
        worker.answer(&[(Outcome::Took, JOB)]);
        worker.heard += &worker.rig.listen(worker.id, 2);
        let reached = worker.heard.len() - usize::from(has_crossed);
        worker.rig.gateway.handle_reached_at_end(worker.id, reached as u64);
        worker.end_input();
        worker.wait(10);
        worker.close();
        assert_eq!(worker.fate(), fate);
    }
}

#[test]
fn a_job_is_in_doubt_if_a_command_behind_it_fails_however_late() {
    let mut worker = Worker::new("redis-py");
    worker.send("WB.HOLD 5000\r\n");
    worker.send("LPOP bar\r\nCLIENT SETNAME worker\r\nINCR foo\r\n");
    worker.get_job();
    worker.wait(2000);
    assert_eq!(worker.fate(), Fate::Open);
    worker.wait(4000);
    assert!(worker.heard.contains("-UNKNOWN"), "{}", worker.heard);
    assert_eq!(worker.fate(), Fate::InDoubt);
}

#[test]
fn a_job_is_in_doubt_if_a_read_beside_it_is_refused() {
    for (library, fate) in [("redis-py", Fate::InDoubt), ("node-redis", Fate::WeaklyInDoubt)] {
        let mut worker = Worker::new(library);
        worker.send("LPOP bar\r\nGET foo\r\n");
        worker.get_job();
        worker.await_refusal();
        assert_eq!(worker.fate(), fate, "{library}");
    }
}

#[test]
fn a_job_behind_a_refusal_is_in_doubt_if_they_may_be_of_one_pipeline() {
    let piece = format!("ECHO {}\r\nINCR foo\r\n", "x".repeat(6000));
    for (pieces, fate) in [
        (&["INCR foo\r\nLPOP bar\r\n"][..], Fate::InDoubt),
        (&[&piece, "LPOP bar\r\n"], Fate::InDoubt),
        (&["INCR foo\r\n", "LPOP bar\r\n"], Fate::Confirmed),
    ] {
        let mut worker = Worker::new("redis-py");
        worker.send(pieces[0]);
        worker.answer_from(NEAR[1], &[(Outcome::Replied, TOO_COSTLY)]);
        while !worker.heard.contains(TOO_COSTLY) {
            worker.wait(1);
        }
        pieces[1..].iter().for_each(|it| worker.send(it));
        worker.wait(5);
        worker.get_job();
        assert_eq!(worker.fate(), fate, "{:.20}", pieces[0]);
    }
}

#[test]
fn a_refusal_says_nothing_of_a_job_that_its_client_had_before() {
    let mut worker = Worker::new("redis-py");
    worker.send("LPOP bar\r\n");
    worker.answer(&[(Outcome::Took, JOB)]);
    worker.heard += &worker.rig.listen(worker.id, 2);
    worker.rig.send(worker.id, "GET foo\r\n");
    worker.await_refusal();
    assert_eq!(worker.fate(), Fate::Confirmed);
}

#[test]
fn a_job_is_in_doubt_if_its_pipeline_is_never_wholly_answered() {
    let endings: [fn(&mut Worker); 2] = [Worker::end_input, |it| it.rig.gateway.leave(it.rig.now)];
    for ending in endings {
        let mut worker = Worker::new("redis-py");
        worker.send("LPOP bar\r\nBLPOP foo 0\r\n");
        worker.get_job();
        assert_eq!(worker.fate(), Fate::Open);
        ending(&mut worker);
        worker.wait(10);
        worker.close();
        assert_eq!(worker.fate(), Fate::InDoubt);
    }
}

#[test]
fn a_job_is_not_confirmed_until_the_rest_of_its_pipelines_replies_have_left() {
    for (rest_leaves, fate) in [(true, Fate::Confirmed), (false, Fate::InDoubt)] {
        let mut worker = Worker::new("redis-py");
        worker.send("LPOP bar\r\nPING\r\n");
        worker.answer(&[(Outcome::Took, JOB)]);
        let Worker { rig, id, heard } = &mut worker;
        rig.advance();
        rig.gateway.handle_written(rig.now, *id, JOB.len());
        rig.gateway.handle_delivered(*id, (heard.len() + JOB.len()) as u64);
        rig.advance();
        if rest_leaves {
            rig.gateway.handle_written(rig.now, *id, "+PONG\r\n".len());
        }
        worker.close();
        assert_eq!(worker.fate(), fate);
    }
}

#[test]
fn a_job_is_in_doubt_if_its_library_may_have_timed_its_pipeline_out() {
    for (library, fate) in [("GlidePy", Fate::WeaklyInDoubt), ("redis-py", Fate::Confirmed)] {
        let mut worker = Worker::new(library);
        worker.send("LPOP bar\r\nINCR foo\r\n");
        worker.get_job();
        worker.wait(600);
        worker.rig.count(NEAR[1], 1);
        assert_eq!(worker.fate(), fate, "{library}");
        assert!(worker.heard.ends_with(":1\r\n"), "{}", worker.heard);
    }
}

#[test]
fn only_the_nodes_own_failures_count_and_a_lack_of_room_counts_weakly() {
    let mut ledger_full = Vec::new();
    LEDGER_FULL.encode(resp::Protocol::Resp2, &mut ledger_full);
    for (error, fate) in [
        ("-WRONGTYPE Operation against a key\r\n", Fate::Confirmed),
        (str::from_utf8(&ledger_full).unwrap(), Fate::Confirmed),
        ("-OOM command not allowed\r\n", Fate::WeaklyInDoubt),
        (TOO_COSTLY, Fate::InDoubt),
    ] {
        let mut worker = Worker::new("redis-py");
        worker.send("LPOP bar\r\nLPOP bar\r\n");
        worker.answer(&[(Outcome::Took, JOB), (Outcome::Replied, error)]);
        worker.wait(300);
        assert!(worker.heard.ends_with(error), "{}", worker.heard);
        assert_eq!(worker.fate(), fate, "{error}");
    }
}

/// A shard may pass over a weak doubt, so that must not take the place of a firm one.
#[test]
fn a_suspected_job_that_is_never_sent_still_goes_back() {
    let mut worker = Worker::new("ioredis");
    worker.send("LPOP bar\r\nINCR bar\r\n");
    worker.answer(&[(Outcome::Took, JOB), (Outcome::Replied, "-OOM command not allowed\r\n")]);
    for _ in 0..300 {
        worker.rig.now += Duration::from_millis(1);
        worker.rig.advance();
    }
    assert!(worker.rig.gateway.output(worker.id).ends_with(b"allowed\r\n"));
    worker.close();
    assert_eq!(worker.fate(), Fate::Undelivered);
}

/// A cluster client sends each part of a pipeline through a connection of its own, and usually to another node.
#[test]
#[should_panic(expected = "the dropped job is not listed")]
fn known_bug_a_job_is_listed_if_another_part_of_a_cluster_clients_pipeline_fails() {
    let mut worker = Worker::new("redis-py");
    let other = worker.rig.client();
    worker.rig.send(other, "GET foo\r\n");
    worker.send("LPOP bar\r\n");
    worker.get_job();
    worker.rig.gateway.handle_link_down(worker.rig.now, NEAR[1]);
    assert_eq!(worker.rig.wait(other, 1600), ["-TRYAGAIN"]);
    assert_eq!(worker.fate(), Fate::InDoubt, "the dropped job is not listed");
}
