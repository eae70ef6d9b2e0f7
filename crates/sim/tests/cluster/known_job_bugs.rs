//! Open bugs by which a job is repeated, reordered or listed in vain. Each test first plays its scene without the
//! trigger, and is expected to fail at its last assertion.

use replica::MovePhase;
use waybill_sim::system::{Crash, Feature, Plan, Side};

use super::hand_overs;
use super::script::{Script, millis, raw, write};

fn listed(script: &Script, shard: usize) -> usize {
    script.freshest(shard).unwrap().stats().unclaimed
}

/// Jedis closes so. To its node it looks like a worker that was killed with the reply unread.
#[test]
#[should_panic(expected = "a job that was read is in doubt")]
fn known_bug_the_last_pop_of_a_client_that_closes_with_a_reset_is_listed() {
    let [closed, reset] = [false, true].map(|resets| {
        let mut script = Script::new(Plan::new(1, 3));
        let worker = script.client(0);
        script.ask(worker, write("RPUSH {0}q i1"));
        assert_eq!(script.ask(worker, write("LPOP {0}q")), "i1");
        script.wait(2000);
        script.hang_up(worker, resets);
        script.wait(3000);
        script.end().unclaimed
    });
    assert_eq!(closed, 0);
    assert_eq!(reset, 0, "a job that was read is in doubt");
}

/// A worker at node 0 has read an item of this size from shard 0, and has been silent for eight seconds since.
fn read_an_item(plan: Plan, bytes: usize) -> Script {
    let mut script = Script::new(plan);
    let (worker, tag) = (script.client(0), script.tag(0));
    script.ask(worker, write(format!("RPUSH {tag}q i1*{bytes}*")));
    assert!(script.ask(worker, write(format!("LPOP {tag}q"))).starts_with("i1"));
    script.wait(8000);
    assert_eq!(listed(&script, 0), 0);
    script
}

#[test]
#[should_panic(expected = "a job that was read is in doubt")]
fn known_bug_an_item_of_over_2_mib_is_listed_if_its_node_dies_before_the_next_command() {
    let [small, large] = [2_000_000, 2_200_000].map(|bytes| {
        let mut script = read_an_item(Plan::new(1, 3), bytes);
        script.crash(0, Crash::Kill);
        script.wait(10_000);
        listed(&script, 0)
    });
    assert_eq!(small, 0);
    assert_eq!(large, 0, "a job that was read is in doubt");
}

#[test]
#[should_panic(expected = "a job that was read is in doubt")]
fn known_bug_an_item_of_over_2_mib_is_listed_a_minute_after_its_slot_has_moved() {
    let [small, large] = [2_000_000, 2_200_000].map(|bytes| {
        let mut script = read_an_item(Plan { regions: 3, ..hand_overs::plan() }, bytes);
        let tag = script.tag(0);
        hand_overs::start(&mut script, &tag);
        script.wait(70_000);
        listed(&script, 1)
    });
    assert_eq!(small, 0);
    assert_eq!(large, 0, "a job that was read is in doubt");
}

/// With this feature, `clients.unique_pushes` has the list `waiting`.
fn with_unique_pushes() -> Script {
    Script::new(Plan { features: [Feature::Leases].into(), ..Plan::new(1, 3) })
}

#[test]
#[should_panic(expected = "it has gone to the ledger")]
fn known_bug_a_unique_job_that_is_pushed_back_through_another_connection_is_listed() {
    let [same, other] = [0, 1].map(|pusher| {
        let mut script = with_unique_pushes();
        let pool = [0, 0].map(|node| script.connect_raw(node));
        let producer = script.connect_raw(1);
        assert_eq!(script.call(producer, "RPUSH waiting job"), "1");
        assert_eq!(script.call(pool[0], "LPOP waiting"), "job");
        assert_eq!(script.call(pool[pusher], "RPUSH waiting job"), "1");
        (script.call(producer, "LLEN waiting"), listed(&script, 0))
    });
    assert_eq!(same, ("1".into(), 0));
    assert_eq!(other.1, 0, "it has gone to the ledger");
}

#[test]
#[should_panic(expected = "the job is queued twice")]
fn known_bug_a_scripts_push_to_a_unique_list_is_not_screened() {
    let pushes = ["RPUSH waiting job", "EVAL return(redis.call('RPUSH',KEYS[1],'job')) 1 waiting"];
    let [plain, scripted] = pushes.map(|push| {
        let mut script = with_unique_pushes();
        let producer = script.connect_raw(0);
        assert_eq!(script.call(producer, push), "1");
        script.call(producer, push);
        script.call(producer, "LRANGE waiting 0 -1")
    });
    assert_eq!(plain, "job");
    assert_ne!(scripted, "job job", "the job is queued twice");
}

/// A stream remembers an id for 100 s, and the retry comes after 30.
#[test]
#[should_panic(expected = "the entry is added twice")]
fn known_bug_an_idempotent_entry_is_added_again_after_the_wall_clocks_have_stepped() {
    let [steady, stepped] = [0, 600_000].map(|step| {
        let mut script = Script::new(Plan::new(1, 3));
        let (producer, add) = (script.connect_raw(0), "XADD jobs IDMP shop 17 * job 1");
        script.call(producer, add);
        script.step_all_walls(step);
        script.wait(30_000);
        script.call(producer, add);
        script.call(producer, "XLEN jobs")
    });
    assert_eq!(steady, "1");
    assert_ne!(stepped, "2", "the entry is added twice");
}

/// The first in line is slow to follow its slot, and a job comes meanwhile. Returns who gets that.
fn served_after_a_move(setup: &str, wait: &str, add: &str) -> [bool; 2] {
    let mut script = Script::new(hand_overs::plan());
    let (tag, producer) = (script.tag(0), script.connect_raw(4));
    script.call(producer, &setup.replace('@', &tag));
    let workers = [3, 4].map(|node| {
        let command = wait.replace('@', &tag).replace('#', &node.to_string());
        let worker = raw(&mut script, node, command);
        script.wait(1000);
        worker
    });
    hand_overs::start(&mut script, &tag);
    hand_overs::reach(&mut script, |it| it.phase() == MovePhase::Given).unwrap();
    script.send_raw(producer, &[add.replace('@', &tag)]);
    script.stall_thread(3, Side::Gateway, millis(350));
    script.wait(1500);
    workers.map(|worker| script.unanswered(worker) == 0)
}

fn assert_a_pop_keeps_its_place() {
    assert_eq!(served_after_a_move("PING", "BLPOP @q 0", "RPUSH @q job"), [true, false]);
}

#[test]
#[should_panic(expected = "the second in line has the job")]
fn known_bug_a_waiting_consumer_loses_its_place_in_a_move() {
    assert_a_pop_keeps_its_place();
    let wait = "XREADGROUP GROUP g c# BLOCK 0 STREAMS @s >";
    let served = served_after_a_move("XGROUP CREATE @s g 0 MKSTREAM", wait, "XADD @s * job 1");
    assert_ne!(served, [false, true], "the second in line has the job");
}

#[test]
#[should_panic(expected = "the second in line has the job")]
fn known_bug_a_waiting_take_loses_its_place_in_a_move() {
    assert_a_pop_keeps_its_place();
    let served = served_after_a_move("PING", "WB.TAKE @q @taken 60000 BLOCK 0", "RPUSH @q job");
    assert_ne!(served, [false, true], "the second in line has the job");
}

#[test]
#[should_panic(expected = "a job that was read is in doubt")]
fn known_bug_a_delivered_job_is_listed_if_its_machine_is_frozen() {
    let [calm, frozen] = [false, true].map(|freezes| {
        let mut script = Script::new(Plan::new(1, 3));
        let worker = script.connect_raw(0);
        script.call(worker, "RPUSH q job");
        script.send_raw(worker, &["LPOP q".into()]);
        script.wait(20);
        freezes.then(|| script.freeze(0, millis(8000)));
        assert_eq!(script.hear(worker, 1), ["job"]);
        script.wait(5000);
        assert_eq!(script.call(worker, "PING"), "PONG");
        script.wait(5000);
        listed(&script, 0)
    });
    assert_eq!(calm, 0);
    assert_eq!(frozen, 0, "a job that was read is in doubt");
}
