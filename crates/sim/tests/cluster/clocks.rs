//! Reads and writes keep their order in real time, though wall clocks are wrong. The simulator itself
//! objects if a replica applies a write before its time.

use waybill_sim::system::history::Clocks;
use waybill_sim::system::{Crash, Plan, Side, World};

use super::script::{Script, barrier, millis, read, write};

/// Writes through each node in turn, and at once reads that and writes on through the others.
fn tour(script: &mut Script) {
    let plan = script.plan().clone();
    let clients: Vec<_> = (0..plan.nodes()).map(|node| script.client(node)).collect();
    for (from, to) in (0..plan.nodes()).flat_map(|node| [1, 4].map(|step| (node, node + step))) {
        let (to, tag) = (to % plan.nodes(), script.tag(from / plan.regions));
        let token = script.history.calls.len();
        let length = script.ask(clients[from], write(format!("APPEND {tag}a {token},")));
        let trip = script.history.trip(&plan, from, to);
        script.run_for(trip).unwrap();
        let value = script.ask(clients[to], read(format!("GET {tag}a")));
        assert!(value.ends_with(&format!("{token},")), "n{from} got {length}, n{to} read {value}");
    }
}

#[test]
fn shards_whose_clocks_are_40_ms_apart_reorder_nothing() {
    let drifts = (0..8).map(|node| millis(if node < 4 { 40 } else { 0 })).collect();
    let mut script = Script::new(Plan { drifts, ..Plan::new(2, 4) });
    tour(&mut script);
    script.end();
}

#[test]
fn wrong_clocks_on_a_minority_cost_only_time() {
    let (one_node, one_shard, one_region) = ([5], [0, 1, 2, 3], [2, 6, 10]);
    for nodes in [&one_node[..], &one_shard, &one_region] {
        for error in [-5000, -100, 100, 5000] {
            let skews = nodes.iter().map(|&node| (node, error)).collect();
            let mut script = Script::new(Plan { skews, ..Plan::new(3, 4) });
            tour(&mut script);
            for &node in nodes {
                script.skew(node, -error);
                script.drift(node, 10 * error);
            }
            tour(&mut script);
            assert_eq!(script.history.clocks, Clocks::Faulty);
            script.end();
        }
    }
}

#[test]
fn a_new_connection_does_not_miss_the_half_of_a_pipeline_that_stalled_disks_hold_up() {
    for regions in [1, 3] {
        let mut script = Script::new(Plan::new(2, regions));
        let [writer, before] = [(); 2].map(|()| script.client(0));
        let [sound, stalled] = [0, 1].map(|shard| script.tag(shard));
        (regions..2 * regions).for_each(|node| script.stall_disk(node, millis(1600)));
        // The shard's heartbeats have now reached their ceilings.
        script.wait(800);
        // If the first write were read alone, the second would wait for its reply.
        script.stall_thread(0, Side::Gateway, millis(5));
        // A write that looks at its key would wait for the stalled shard before it left, and so would the second.
        script.send(
            writer,
            [&stalled, &sound].map(|tag| write(format!("SET {tag}a 1, PX 60000"))).into(),
        );
        script.wait(300);
        assert_eq!(script.ask(before, read(format!("GET {sound}a"))), "1,");
        let after = script.client(0);
        assert_ne!(script.ask(after, read(format!("GET {stalled}a"))), "nil", "{regions} regions");
        script.end();
    }
}

/// These wait for the stalled shard's word on its keys that are due.
#[test]
fn nor_the_half_of_one_whose_writes_look_at_their_keys() {
    for regions in [1, 3] {
        let mut script = Script::new(Plan::new(2, regions));
        let [writer, before] = [(); 2].map(|()| script.client(0));
        let [sound, stalled] = [0, 1].map(|shard| script.tag(shard));
        (regions..2 * regions).for_each(|node| script.stall_disk(node, millis(1600)));
        script.wait(800);
        script.stall_thread(0, Side::Gateway, millis(5));
        let appends = [&stalled, &sound].map(|tag| write(format!("APPEND {tag}a 1,")));
        let calls = script.send(writer, appends.into());
        script.wait(300);
        script.ask(before, read(format!("GET {sound}a")));
        let after = script.client(0);
        script.ask(after, read(format!("GET {stalled}a")));
        assert!(script.finish(calls) <= millis(1500), "{regions} regions");
        script.end();
    }
}

#[test]
fn a_restart_waits_out_a_ceiling_that_a_slow_fsync_has_put_seconds_ahead() {
    let mut script = Script::new(Plan::new(1, 3));
    script.stall_disk(0, millis(1200));
    script.wait(1250);
    script.crash(0, Crash::Kill);
    script.start(0);
    script.wait_until_whole().unwrap();
    let client = script.client(0);
    assert_eq!(script.ask(client, write("APPEND {0}a 1,")), "2");
    script.end();
}

#[test]
fn a_write_from_the_future_is_waited_for_behind_a_filler_too() {
    let mut script = Script::new(Plan { distance: 0.02, ..Plan::new(1, 3) });
    let first = |world: &World, is_so: fn(&order::Order) -> bool| {
        is_so(world.replicas().next().unwrap().1.order())
    };
    // The fourth empty term begins with a filler.
    for term in 2..=4 {
        script.crash(0, Crash::Kill);
        script.start(0);
        if term < 4 {
            script.wait_until_whole().unwrap();
        }
    }
    assert!(script.run_until(millis(9000), |it| first(it, |it| it.is_started())).unwrap());
    // It will find the filler and the write final at the same moment.
    script.pause(2, 0, millis(50));
    assert!(script.run_until(millis(30), |it| first(it, |it| it.open_term() == Some(4))).unwrap());
    let client = script.client(1);
    assert_eq!(script.ask(client, write("APPEND {0}a 1,")), "2");
    script.end();
}

#[test]
fn a_write_follows_one_of_another_shard_though_its_node_last_heard_the_time_late() {
    let mut script = Script::new(Plan::new(2, 1));
    let [near, other] = [0, 1].map(|shard| script.tag(shard));
    // The gateway pings the replica, and the answer is held up on its way.
    let pinger = script.client(0);
    script.wait(500);
    script.cut(1, 0);
    script.send(pinger, vec![read(format!("GET {other}a"))]);
    script.wait(60);
    script.heal();
    script.wait(500);

    let before = script.client(1);
    script.ask(before, write(format!("APPEND {near}a 1,")));
    let after = script.client(0);
    script.ask(after, write(format!("APPEND {other}a 2,")));
    let [first, second] = [0, 1].map(|shard| script.history.trails[shard].keys().last());
    assert!(first < second);
    script.end();
}

#[test]
fn a_write_in_doubt_stays_before_the_next_one_though_its_shard_is_seconds_ahead() {
    let mut script = Script::new(Plan::new(2, 1));
    let (client, [sound, ahead]) = (script.client(0), [0, 1].map(|shard| script.tag(shard)));
    script.skew(1, 20_000);
    script.wait(1000);
    script.stall_disk(1, millis(4000));
    let [first, second] = [ahead, sound].map(|tag| write(format!("APPEND {tag}a 1,")));
    let calls = script.send(client, vec![first, barrier(), second]);
    script.finish(calls.clone());
    assert_eq!(script.answer(calls.start).unwrap().code(), Some("UNKNOWN"));
    assert!(script.all_succeeded(calls.start + 1..calls.end));
    script.wait(3000);
    assert_eq!(script.history.trails[1].len(), 1);
    script.end();
}

/// Each write was just ahead of its wall clock when it came to it, so it waited for every one.
#[test]
fn a_replica_whose_clock_is_seconds_behind_catches_up_with_a_busy_shard() {
    let mut script = Script::new(Plan::new(1, 4));
    // It takes two to outvote the others' clocks.
    [2, 3].into_iter().for_each(|node| script.skew(node, -5000));
    let client = script.client(0);
    for turn in 0..100 {
        match turn {
            10 => script.crash(2, Crash::Kill),
            40 => script.pause(3, 0, millis(4500)),
            _ => {}
        }
        script.send(client, vec![write(format!("APPEND {{0}}a {turn},"))]);
        script.wait(200);
        script.start(2);
    }
    assert!(script.is_whole());
    script.end();
}
