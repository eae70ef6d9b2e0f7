//! A worker's host takes its replies, and the worker hangs. Much later its connection breaks.

use waybill_sim::system::history::{Ask, ConnectionId};
use waybill_sim::system::workload::scripted;
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, millis, read, write};

/// A worker at node 0, which has queued four jobs and has been given the first.
fn start(plan: Plan) -> (Script, ConnectionId) {
    let mut script = Script::new(plan);
    let worker = script.client(0);
    for job in 1..=4 {
        script.ask(worker, write(format!("RPUSH {{0}}q i{job}")));
    }
    assert_eq!(script.ask(worker, write("LPOP {0}q")), "i1");
    script.wait(1000);
    (script, worker)
}

/// The worker asks for the other three, reads no more, and dies after so many milliseconds.
fn hang(plan: Plan, length: u64) -> Script {
    let (mut script, worker) = start(plan);
    let removal = Ask::from(scripted::removal("LMPOP", "{0}q", 1, 2));
    script.send(worker, vec![write("LMPOP 2 {0}q {0}2 LEFT COUNT 1"), removal]);
    script.wait(5);
    script.die_slowly(worker, millis(length));
    script
}

#[test]
fn the_jobs_since_its_last_command_are_listed_once_whenever_it_dies() {
    for length in [200, 400, 500, 600, 800, 1500, 3000, 100_000] {
        let mut script = hang(Plan::new(1, 3), length);
        script.wait(length + 4000);
        assert_eq!(script.end().unclaimed, 3, "after {length} ms");
    }
    #[cfg(feature = "mutations")]
    {
        let gateway_without = Some(gateway::Rule::BreaksRecallPops);
        let mut script = hang(Plan { gateway_without, ..Plan::new(1, 3) }, 3000);
        script.wait(7000);
        assert_eq!(script.unclaimed(0), 0);
    }
}

#[test]
fn jobs_that_came_late_are_not_listed_again() {
    let mut script = hang(Plan::new(1, 3), 8000);
    script.stall_clients(0, millis(3000));
    script.wait(12_000);
    assert_eq!(script.end().unclaimed, 3);
}

#[test]
fn they_are_listed_after_an_outage_in_which_it_died() {
    let mut script = hang(Plan::new(1, 3), 8000);
    script.wait(5000);
    script.cut_off(0);
    script.wait(15_000);
    script.heal();
    script.wait(6000);
    assert_eq!(script.end().unclaimed, 3);
}

#[test]
fn they_are_listed_by_the_shard_to_which_their_key_has_moved() {
    // Some of the deaths come while the slot is changing hands.
    for length in (1000..5000).step_by(200).chain([15_000]) {
        let plan = Plan { moves_slots: true, ..Plan::new(2, 3) };
        let (slot, giver) = (plan.slot_of("{0}q"), plan.shard_of("{0}q"));
        let mut script = hang(plan, length);
        script.wait(1000);
        let operator = script.client(1);
        script.ask(operator, Ask::Setting(format!("WB.MOVE START {giver} {} {slot}", 1 - giver)));
        script.wait(18_000);
        assert_eq!(script.freshest(1 - giver).unwrap().stats().unclaimed, 3, "after {length} ms");
        assert_eq!(script.end().unclaimed, 3);
    }
}

#[test]
fn a_job_is_not_in_doubt_if_its_worker_says_goodbye_or_only_its_node_goes() {
    let endings: [fn(&mut Script, ConnectionId); 3] = [
        |script, worker| script.hang_up(worker, false),
        |script, _| script.leave(0),
        |script, _| script.crash(0, Crash::Kill),
    ];
    for ending in endings {
        let (mut script, worker) = start(Plan::new(1, 3));
        ending(&mut script, worker);
        script.wait(8000);
        assert_eq!(script.end().unclaimed, 0);
    }
}

#[test]
fn any_later_command_shows_that_a_job_was_read() {
    let (mut script, worker) = start(Plan::new(1, 3));
    script.ask(worker, read("GET {0}a"));
    script.hang_up(worker, true);
    script.wait(3000);
    assert_eq!(script.end().unclaimed, 0);
}

/// Its node is cut off before it can confirm the replies, so the shard lists them by itself. Seed 39800749.
#[test]
fn jobs_that_were_listed_in_an_outage_are_not_listed_again_after_a_move_or_a_requeue() {
    for is_moved in [false, true] {
        let plan = Plan { moves_slots: true, ..Plan::new(2, 3) };
        let (slot, giver) = (plan.slot_of("{0}q"), plan.shard_of("{0}q"));
        let mut script = hang(plan, 8000);
        script.wait(350);
        script.cut_off(0);
        script.wait(9000);
        let operator = script.client(1);
        script.ask(operator, Ask::Unclaimed("{0}q".into()));
        assert_eq!(script.freshest(giver).unwrap().stats().unclaimed, 3);
        let last = match is_moved {
            true => Ask::Setting(format!("WB.MOVE START {giver} {} {slot}", 1 - giver)),
            false => write("WB.REQUEUE {0}q 1"),
        };
        script.ask(operator, last);
        script.wait(10_000);
        script.heal();
        script.wait(10_000);
        assert_eq!(script.end().unclaimed, 3);
    }
}

/// The report of its death is on its way, or waits for the next settlement, as the slot is given.
#[test]
fn they_are_listed_though_their_recall_comes_to_the_giver_too_late() {
    for delay in [0, 300, 2000] {
        let plan = Plan { moves_slots: true, ..Plan::new(2, 3) };
        let (slot, giver) = (plan.slot_of("{0}q"), plan.shard_of("{0}q"));
        let mut script = hang(plan, 2000);
        script.wait(1900);
        script.cut_off(0);
        script.wait(delay);
        let operator = script.client(1);
        script.ask(operator, Ask::Setting(format!("WB.MOVE START {giver} {} {slot}", 1 - giver)));
        script.wait(6000);
        script.heal();
        script.wait(8000);
        assert_eq!(script.end().unclaimed, 3, "after {delay} ms");
    }
}

#[test]
fn a_job_that_is_too_large_to_copy_is_listed_only_if_its_connection_breaks_first() {
    for is_read in [false, true] {
        let mut script = Script::new(Plan::new(1, 3));
        let worker = script.client(0);
        script.ask(worker, write("RPUSH {0}q i1*2200000*"));
        script.ask(worker, write("LPOP {0}q"));
        script.wait(8000);
        assert_eq!(script.unclaimed(0), 0);
        is_read.then(|| script.ask(worker, read("GET {0}a")));
        script.hang_up(worker, true);
        script.wait(3000);
        assert_eq!(script.end().unclaimed, u64::from(!is_read));
    }
}

#[test]
fn a_node_stays_until_it_has_listed_the_jobs_of_a_worker_that_has_died() {
    let mut script = hang(Plan::new(1, 3), 8000);
    script.wait(5000);
    script.cut_off(0);
    script.wait(5000);
    script.leave(0);
    script.wait(15_000);
    script.heal();
    script.wait(8000);
    assert_eq!(script.end().unclaimed, 3);
}
