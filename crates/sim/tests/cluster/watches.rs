//! A `WATCH` aborts only for a change to its own key.

use std::time::Duration;

use waybill_sim::system::history::{Answer, Ask, Reads};
use waybill_sim::system::judge::judge_history;
use waybill_sim::system::troubles::Trouble;
use waybill_sim::system::{Crash, Plan, Verdict, World};

use super::lives::Scene;
use super::old_disks;
use super::script::{Script, millis, read, write};

const SECOND: Duration = Duration::from_secs(1);

/// A connection that watches one key.
struct Watcher(usize);

impl Watcher {
    fn new(world: &mut World, node: usize, key: &str) -> Watcher {
        let watcher = Watcher(world.connect(node, Reads::Linearizable, Duration::ZERO));
        assert_eq!(watcher.ask(world, &[&format!("WATCH {key}")]), "OK");
        watcher
    }

    fn ask(&self, world: &mut World, commands: &[&str]) -> String {
        let asks = commands.iter().map(|&it| Ask::Setting(it.into()));
        let last = world.send(self.0, asks.collect()).end - 1;
        assert!(world.run_until(10 * SECOND, |it| it.unanswered(self.0) == 0).unwrap());
        world.history.calls[last].answer.as_ref().unwrap().1.to_string()
    }

    fn exec(self, world: &mut World, key: &str) -> &'static str {
        match self.ask(world, &["MULTI", &format!("SET {key} mine"), "EXEC"]) {
            answer if answer.contains("OK") => "ran",
            answer if answer.contains("can no longer tell") => "error",
            answer => panic!("EXEC has answered {answer}"),
        }
    }
}

fn settle(world: &mut World) -> Verdict {
    world.wait_until_whole()?;
    world.run_for(3 * SECOND)
}

/// The watcher's node is one of shard 1, and runs throughout.
#[test]
fn no_watch_outlasts_a_change_that_other_disks_have_erased() -> Verdict {
    for regions in 1..=4 {
        for disks in ["from before the watch", "from after it", "formed again"] {
            let mut scene = old_disks::Scene::new(Plan::new(2, regions))?;
            let (key, node) = (format!("{}key", scene.tag()), scene.world.file().hosts(1)[0]);
            let before = scene.world.copy_shard(0);
            let watcher = Watcher::new(&mut scene.world, node, &key);
            scene.expect(0, "RPUSH LIST c", "3")?;
            scene.world.run_for(SECOND)?;
            let after = scene.world.copy_shard(0);
            scene.expect(0, &format!("SET {key} theirs"), "OK")?;
            let earlier = match disks {
                "from before the watch" => before,
                "from after it" => after,
                _ => scene.world.formed(0),
            };
            scene.restart_with(0, earlier);
            settle(&mut scene.world)?;
            let later = Watcher::new(&mut scene.world, node, &key);
            assert_eq!(watcher.exec(&mut scene.world, &key), "error", "{disks}, {regions}");
            assert_eq!(later.exec(&mut scene.world, &key), "ran", "{disks}, {regions}");
        }
    }
    Ok(())
}

/// The watch begins as soon as the new shard serves, and no replica of that time is left at its end.
#[test]
fn a_watch_outlasts_a_restart_of_each_replica_in_turn() -> Verdict {
    for (regions, is_polite) in [(2, true), (3, true), (4, true), (4, false), (5, false)] {
        let plan = Plan::new(2, regions);
        let key = format!("{}key", plan.tags(0).next().unwrap());
        let world = &mut World::new(plan, 1);
        world.wait_until_whole()?;
        let watcher = Watcher::new(world, world.file().hosts(1)[0], &key);
        // Its uptime is then a minute short.
        world.freeze(world.file().hosts(0)[1], 60 * SECOND);
        world.run_for(61 * SECOND)?;
        for node in world.file().hosts(0).to_vec() {
            settle(world)?;
            if is_polite {
                world.leave(node);
                assert!(world.run_until(60 * SECOND, |it| !it.is_up(node))?);
            } else {
                world.crash(node, Crash::Kill);
            }
            world.start(node);
        }
        settle(world)?;
        assert_eq!(watcher.exec(world, &key), "ran", "{regions} regions");
    }
    Ok(())
}

/// That shard has started cold since the `WATCH`, but had no slot then.
#[test]
fn a_watch_outlasts_a_move_to_a_shard_that_is_younger() -> Verdict {
    let mut scene = old_disks::Scene::resizable(old_disks::plan(1))?;
    let key = format!("{}key", scene.tag());
    let [first, second] = [0, 1].map(|node| Watcher::new(&mut scene.world, node, &key));
    assert_eq!(scene.grow()?, 1);
    scene.move_and_pop()?;
    assert_eq!(first.ask(&mut scene.world, &["MULTI", "EXEC"]), "[]");

    // From now on it has something to lose.
    let earlier = scene.world.copy_shard(1);
    scene.expect(0, &format!("SET {key} theirs"), "OK")?;
    scene.restart_with(1, earlier);
    settle(&mut scene.world)?;
    assert_eq!(second.exec(&mut scene.world, &key), "error");
    Ok(())
}

/// arq takes an abort to mean that its job is already queued, and so never queues it.
#[test]
fn a_watch_of_an_absent_key_outlasts_the_deletion_of_another() {
    let mut scene = Scene::new(Plan::new(1, 4));
    scene.ask(0, "SET {jobs}finished 1");
    let client = scene.0.connect(0, Reads::Linearizable, Duration::ZERO);
    scene.0.send(client, vec![Ask::Setting("WATCH {jobs}new".into())]);
    scene.wait(500);
    assert_eq!(scene.ask(1, "DEL {jobs}finished"), "1");
    let commands = ["MULTI", "SET {jobs}new 1", "EXEC"].map(|it| Ask::Setting(it.into()));
    let exec = scene.0.send(client, commands.into()).end - 1;
    scene.wait(1000);
    let (_, answer) = scene.0.history.calls[exec].success().unwrap();
    assert!(answer.to_string().contains("OK"), "EXEC has answered {answer}");
}

/// The `GET` finds the key gone, just as the `EXEC` does, so only the time of the `WATCH` shows that it has changed.
#[test]
fn the_judge_accepts_an_abort_for_an_expiry_only_if_the_watch_may_have_come_before_it() {
    for (regions, is_struck) in [(1, false), (4, false), (1, true), (4, true)] {
        let mut script = Script::new(Plan::new(1, regions));
        // The start counts as a fault for a while.
        script.wait(5000);
        let client = script.client(0);
        script.ask(client, write("SET {0}a x PX 1000"));
        let (set, watch) = (script.now(), script.history.calls.len());
        script.ask(client, Ask::Watch("{0}a".into()));
        script.wait(3000);
        assert_eq!(script.ask(client, read("GET {0}a")), "nil");
        let (guard, commands) = (Some(watch + 1), vec!["APPEND {0}b 1,".into()]);
        script.ask(client, Ask::Transaction { guard, commands });
        assert_eq!(script.answer(watch + 2), Some(&Answer::Nil));
        script.ask(client, write("APPEND {0}b 2,"));
        script.wind_down().unwrap();
        let mut history = script.history.clone();
        history.has_faults = true;
        // A fault that comes only after the life excuses nothing.
        let fault = if is_struck { set } else { script.now() };
        history.troubles.note(Trouble::Lag(0), fault..fault + millis(1));
        judge_history(&history, script.plan()).unwrap();

        // A fault may make a life longer, so then only the envelope that has ended it shows that it was over.
        let ages = history.ages[0].values();
        let next = ages.map(|it| it.applied).find(|&it| it > set + millis(1500)).unwrap();
        let sent = if is_struck { next } else { set + millis(1001) } + millis(1);
        history.calls[watch].sent = sent;
        history.calls[watch].answer.as_mut().unwrap().0 = sent;
        assert_eq!(judge_history(&history, script.plan()).unwrap_err().promise, "answers");
    }
}

/// That transaction may have been the job's push, and its client has got an error.
#[test]
fn an_exec_that_cannot_tell_puts_only_its_own_connections_job_in_doubt() {
    let mut script = Script::new(Plan::new(1, 3));
    let (client, other) = (script.client(0), script.client(0));
    let transaction = |guard, it: &str| Ask::Transaction { guard, commands: vec![it.into()] };
    script.ask(other, write("RPUSH {0}q i1"));
    script.ask(client, transaction(None, "LMPOP 2 {0}q {0}1 LEFT COUNT 1"));
    let watch = script.history.calls.len();
    script.ask(client, Ask::Watch("{0}a".into()));
    script.ask(client, read("GET {0}a"));
    script.ask(other, write("APPEND {0}b 1,"));
    script.ask(other, Ask::Flush { command: "FLUSHALL".into(), is_first: true });
    let exec = script.history.calls.len();
    script.ask(client, transaction(Some(watch + 1), "APPEND {0}b 2,"));
    assert!(script.history.calls[exec].is_undecided());
    script.wait(10_000);
    script.wind_down().unwrap();
    let mut history = script.history.clone();
    assert_eq!(judge_history(&history, script.plan()).unwrap().unclaimed, 1);
    for call in [watch, watch + 1, exec] {
        history.calls[call].connection = other;
    }
    assert_eq!(judge_history(&history, script.plan()).unwrap_err().promise, "ledger");
}

/// One replica runs on, but was cut off before the change, and so knows no more than the others' old disks.
#[test]
fn no_watch_outlasts_a_change_that_a_majority_has_lost_while_one_replica_ran() -> Verdict {
    for regions in 3..=5 {
        let mut scene = old_disks::Scene::new(Plan::new(2, regions))?;
        let (key, node) = (format!("{}key", scene.tag()), scene.world.file().hosts(1)[0]);
        let mut others = scene.world.file().hosts(0).to_vec();
        let survivor = others.remove(1);
        let watcher = Watcher::new(&mut scene.world, node, &key);
        for &other in &others {
            scene.world.cut(survivor, other);
            scene.world.cut(other, survivor);
        }
        scene.world.run_for(5 * SECOND)?;
        let earlier = Vec::from_iter(others.iter().map(|&it| scene.world.copy_disks(it)));
        scene.expect(0, &format!("SET {key} theirs"), "OK")?;
        for (&other, disks) in others.iter().zip(earlier) {
            scene.world.crash(other, Crash::Kill);
            scene.world.put_disks_back(other, disks);
        }
        scene.world.run_for(SECOND)?;
        scene.world.history.trails[0].clear();
        scene.world.history.ages[0].clear();
        scene.world.heal();
        others.iter().for_each(|&other| scene.world.start(other));
        settle(&mut scene.world)?;
        scene.expect(0, &format!("GET {key}"), "nil")?;
        assert_eq!(watcher.exec(&mut scene.world, &key), "error", "{regions} regions");
    }
    Ok(())
}

/// Cluster seed 53000182.
#[test]
fn a_transaction_that_waits_for_its_turn_is_not_refused_for_a_later_write_to_another_shard() {
    let mut script = Script::new(Plan::new(2, 3));
    let [key, other] = [0, 1].map(|it| script.tag(it));
    let loser = Watcher::new(&mut script, 1, &key);
    assert_eq!(loser.ask(&mut script, &[&format!("SET {key} 1")]), "OK");
    assert_eq!(loser.ask(&mut script, &["MULTI", &format!("SET {key} 2"), "EXEC"]), "nil");
    let Watcher(client) = Watcher::new(&mut script, 0, &key);
    let commands =
        ["MULTI".into(), format!("SET {key} 3"), "EXEC".into(), format!("SET {other} 4")];
    let calls = script.send(client, commands.map(Ask::Setting).into());
    assert!(script.finish(calls.clone()) > millis(250), "it did not wait");
    assert!(script.all_succeeded(calls));
}
