//! A write whose client has given it up does no harm later. It never takes effect after a later write of
//! its connection, nor a second time under `WB.ONCE`.

use replica::StepKind;
use waybill_sim::system::Plan;
use waybill_sim::system::history::{Ask, CallId, ConnectionId, Reads};

use super::script::{Script, millis, write};

/// The worker's node hosts shard 0, and loses touch with shard 1.
struct Scene {
    script: Script,
    worker: ConnectionId,
    pop: CallId,
}

impl Scene {
    /// The pop has been sent, and nothing has happened since.
    fn new(skew: i64, timeout: u32) -> Scene {
        let mut script = Script::new(Plan::new(2, 1));
        if skew != 0 {
            script.skew(1, skew);
            script.wait(1000);
        }
        let (worker, tag) = (script.client(0), script.tag(1));
        script.wait(10);
        let pop = script.send(worker, vec![write(format!("BLPOP {tag}q {tag}1 {timeout}"))]).start;
        Scene { script, worker, pop }
    }

    fn push(&mut self) {
        let (producer, tag) = (self.script.client(1), self.script.tag(1));
        assert_eq!(self.script.ask(producer, write(format!("RPUSH {tag}q i1"))), "1");
    }

    fn give_up_and_write(&mut self) {
        let Scene { script, worker, pop } = self;
        script.finish(*pop..*pop + 1);
        assert_eq!(script.answer(*pop).unwrap().code(), Some("UNKNOWN"));
        let tag = script.tag(0);
        assert_eq!(script.ask(*worker, write(format!("APPEND {tag}a 1,"))), "2");
    }

    /// Judges the run, once it is sure that the pop came to the end that the script meant it to.
    fn end(self, is_meant: fn(&StepKind) -> bool) {
        let mut steps = self.script.history.trails[1].values().flatten();
        let is_as_meant = steps.any(|step| is_meant(&step.kind));
        self.script.end();
        assert!(is_as_meant);
    }
}

#[test]
fn a_pop_that_parked_unheard_is_not_served_after_the_next_write() {
    let mut scene = Scene::new(0, 0);
    // It arrives near the end of its copy's life, and nothing follows it.
    scene.script.cut(1, 0);
    scene.script.cut(0, 1);
    scene.script.wait(400);
    scene.script.mend(0, 1);
    scene.script.wait(150);
    scene.script.cut(0, 1);
    scene.give_up_and_write();
    scene.push();
    scene.end(|kind| *kind == StepKind::Withdrawn);
}

#[test]
fn a_pop_served_under_a_renewed_lease_stays_before_the_next_write_though_its_shard_is_ahead() {
    let mut scene = Scene::new(20_000, 3);
    scene.script.wait(2500);
    scene.script.cut(1, 0);
    scene.script.cut(0, 1);
    scene.push();
    scene.give_up_and_write();
    scene.end(|kind| *kind != StepKind::Withdrawn);
}

#[test]
fn a_pop_that_timed_out_unheard_stays_before_the_next_write_though_its_shard_is_ahead() {
    let mut scene = Scene::new(20_000, 3);
    scene.script.wait(2950);
    scene.script.cut(1, 0);
    scene.give_up_and_write();
    scene.end(|kind| *kind == StepKind::TimedOut);
}

/// Sends a `WB.ONCE` to a node that is then cut off for this long, and repeats it through another.
/// Returns the first copy's answer.
fn repeat_during_a_cut(parks_first: bool, cut_seconds: u64) -> String {
    let mut script = Script::new(Plan::new(1, 3));
    let first = script.connect(0, Reads::Linearizable, millis(1_800_000));
    let (second, once) = (script.client(1), Ask::Once("{0}1".into(), "BLPOP {0}q {0}1 0".into()));
    if !parks_first {
        script.cut_off(0);
    }
    let calls = script.send(first, vec![once.clone()]);
    if parks_first {
        script.wait(370_000);
        script.cut_off(0);
    }
    script.wait(3000);
    (1..3).for_each(|item| _ = script.ask(second, write(format!("RPUSH {{0}}q i{item}"))));
    assert_eq!(script.ask(second, once), "[{0}q i1]");
    script.wait(cut_seconds * 1000);
    script.heal();
    script.finish(calls.clone());
    let answer = script.answer(calls.start).unwrap();
    answer.code().map_or(answer.to_string(), String::from)
}

#[test]
fn a_once_that_waited_out_a_cut_does_not_run_after_its_repeat_is_forgotten() {
    for parks_first in [false, true] {
        let answer = |seconds| repeat_during_a_cut(parks_first, seconds);
        assert_eq!(answer(280), "[{0}q i1]", "parks first: {parks_first}");
        assert_eq!(answer(310), "TRYAGAIN", "parks first: {parks_first}");
    }
}
