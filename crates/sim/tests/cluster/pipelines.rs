//! Pipelines that were once refused with no fault, or wrongly said to have a hole.

use std::time::Duration;

use cluster::ReadProof;
use waybill_sim::system::history::{Ask, Reads};
use waybill_sim::system::judge::judge;
use waybill_sim::system::{Feature, Features, Plan, World};

use super::script::{Script, millis, raw, read, write};

/// Appends to each tag in turn.
fn appends(tags: &[String], count: usize) -> Vec<Ask> {
    let append = |turn| write(format!("APPEND {}a {turn},", tags[turn % tags.len()]));
    (0..count).map(append).collect()
}

/// Seeds 781220004 and 100325. Until its own replicas are back, each step of a mixed pipeline takes the
/// node a trip to another region. A write had to leave within 700 ms, however many replies had come.
#[test]
fn a_node_that_has_just_restarted_refuses_nothing_of_a_mixed_pipeline() {
    let plan =
        Plan { is_packed: true, sync_time: millis(8), jitter: millis(10), ..Plan::new(4, 5) };
    let mut script = Script::new(plan);
    script.leave(3);
    script.run_until(millis(5000), |world| !world.is_up(3)).unwrap();
    script.start(3);
    let (client, tags) = (script.client(3), [0, 1, 2, 3].map(|shard| script.tag(shard)));
    let mut asks = vec![read(format!("GET {}a", tags[0]))];
    asks.push(Ask::Once(format!("{}1", tags[0]), format!("APPEND {}b 100,", tags[1])));
    asks.extend(appends(&tags, 4));
    let calls = script.send(client, asks);
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// Seed 785200025, and the same rule.
#[test]
fn a_strict_pipeline_on_a_detour_is_slowed_and_not_refused() {
    let mut script =
        Script::new(Plan { sync_time: millis(8), jitter: millis(10), ..Plan::new(3, 4) });
    [7, 11].into_iter().for_each(|node| script.leave(node));
    script.wait(2000);
    let (client, tags) = (script.client(3), [1, 2].map(|shard| script.tag(shard)));
    script.ask(client, Ask::begin_strict_pipeline());
    let calls = script.send(client, appends(&tags, 12));
    assert!(script.finish(calls.clone()) > millis(3000) && script.all_succeeded(calls));
    script.end();
}

#[test]
fn a_node_that_is_stopping_finishes_a_long_strict_pipeline() {
    let mut script = Script::new(Plan::new(2, 4));
    let (client, tags) = (script.client(3), [0, 1].map(|shard| script.tag(shard)));
    script.ask(client, Ask::begin_strict_pipeline());
    let calls = script.send(client, appends(&tags, 40));
    script.wait(10);
    script.leave(3);
    assert!(script.finish(calls.clone()) > millis(5000) && script.all_succeeded(calls));
    assert!(script.run_until(millis(2000), |world| !world.is_up(3)).unwrap());
    script.end();
}

/// A held write waited for its region's replica until its hold was over, though another took writes.
#[test]
fn a_held_pipeline_takes_a_detour_before_its_hold_ends() {
    let mut script = Script::new(Plan::new(2, 4));
    script.leave(7);
    script.run_until(millis(5000), |world| !world.is_up(7)).unwrap();
    script.start(7);
    script.stall_disk(7, millis(8000));
    let client = script.connect(3, Reads::Linearizable, millis(4000));
    script.ask(client, Ask::begin_strict_pipeline());
    let tags = [0, 1].map(|shard| script.tag(shard));
    let calls = script.send(client, appends(&tags, 12));
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// Seeds 7074 and 780220043. A script counts for 2 KiB, so four of them overloaded this node.
#[test]
fn a_pipeline_that_is_larger_than_its_nodes_queue_is_not_refused() {
    let mut plan = Plan { max_queued_bytes: 8 << 10, ..Plan::new(2, 3) };
    Features::from([Feature::Scripts]).add_to(&mut plan);
    let mut script = Script::new(plan);
    let (client, tags) = (script.client(0), [0, 1].map(|shard| script.tag(shard)));
    let calls = script.send(client, appends(&tags, 40));
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.end();
}

/// Each refusal waits behind a write to the other shard, so one is always on its way.
#[test]
fn a_connection_that_never_pauses_is_served_within_a_second_of_a_heal() {
    let mut script = Script::new(Plan::new(2, 3));
    let (client, tags) = (script.client(0), [0, 1].map(|shard| script.tag(shard)));
    (3..6).for_each(|node| script.cut(0, node));
    let mut rounds = Vec::new();
    for round in 0..500 {
        if round == 200 {
            script.heal();
        }
        let asks = tags.iter().map(|tag| write(format!("APPEND {tag}a {round},")));
        rounds.push(script.send(client, asks.collect()));
        script.wait(10);
    }
    let after_heal = rounds[300].start..rounds[499].end;
    script.finish(after_heal.clone());
    assert!(!script.all_succeeded(rounds[0].clone()) && script.all_succeeded(after_heal));
    script.end();
}

/// The last write waits in the socket, and its time must run from its arrival all the same.
#[test]
fn a_write_behind_input_that_was_held_back_is_answered_in_time() {
    let mut script = Script::new(Plan { max_queued_bytes: 1 << 20, ..Plan::new(1, 3) });
    let client = script.client(0);
    script.stall_disk(1, millis(5000));
    script.stall_disk(2, millis(5000));
    for command in ["RPUSH {0}q i1*600000*", "RPUSH {0}q i2*100000*", "APPEND {1}a 3,"] {
        script.send(client, vec![write(command)]);
        script.wait(50);
    }
    script.end();
}

/// Seed 32003. Another client's costly reads use up an envelope's work. The shard used to void a write
/// behind them too, which cannot be sent again if its successor has taken effect in another shard.
#[test]
fn costly_commands_crowd_out_no_write_of_another_client() {
    for (is_strict, is_once) in [(false, false), (true, false), (false, true)] {
        let mut script = Script::new(Plan { upload_sizes: Default::default(), ..Plan::new(2, 3) });
        let ([hog, clients @ ..], [busy, idle]) =
            ([0; 9].map(|node| script.client(node)), [0, 1].map(|shard| script.tag(shard)));
        script.ask(hog, write(format!("SADD {busy}s m1*4500000*")));
        for client in clients.into_iter().filter(|_| is_strict) {
            script.ask(client, Ask::begin_strict_pipeline());
        }
        let mut costly = vec![write(format!("APPEND {busy}b 1,"))];
        costly.extend((0..4).map(|_| read(format!("SORT_RO {busy}s ALPHA"))));
        costly.push(write(format!("APPEND {busy}b 2,")));
        let mut calls = script.send(hog, costly);
        // Some of these share the envelope of the costly reads.
        for (round, client) in clients.into_iter().enumerate() {
            let appends = [&idle, &busy, &idle].into_iter().zip(3 * round + 3..);
            let asks = appends.map(|(tag, number)| match format!("APPEND {tag}a {number},") {
                append if is_once => Ask::Once(format!("{tag}{number}"), append),
                append => write(append),
            });
            calls.end = script.send(client, asks.collect()).end;
            script.wait(1);
        }
        script.wait(2000);
        assert!(script.all_succeeded(calls));
        script.end();
    }
}

/// The shard puts off what exceeds an envelope's work, and by then the last write has taken effect elsewhere.
/// Whether it has depends on when the pipeline is sent.
#[test]
#[should_panic(expected = "bug 57")]
fn known_bug_57_a_pipeline_across_shards_is_not_refused_for_its_own_costly_commands() {
    for pause in 0..20 {
        let mut script = Script::new(Plan { upload_sizes: Default::default(), ..Plan::new(2, 3) });
        let (client, [busy, idle]) = (script.client(0), [0, 1].map(|shard| script.tag(shard)));
        script.ask(client, write(format!("SADD {busy}s m1*4500000*")));
        script.wait(pause * 37);
        let mut asks =
            vec![write(format!("APPEND {idle}a 1,")), write(format!("APPEND {busy}b 2,"))];
        asks.extend((0..4).map(|_| read(format!("SORT_RO {busy}s ALPHA"))));
        asks.extend([write(format!("APPEND {busy}b 3,")), write(format!("APPEND {idle}a 4,"))]);
        let calls = script.send(client, asks);
        script.finish(calls.clone());
        assert!(script.all_succeeded(calls), "bug 57: nothing failed");
    }
}

#[test]
fn a_strict_pipeline_stays_cut_if_its_nodes_clock_jumps() {
    let mut script = Script::new(Plan::new(2, 3));
    let (client, [healthy, cut]) = (script.client(0), [0, 1].map(|shard| script.tag(shard)));
    script.ask(client, Ask::begin_strict_pipeline());
    (3..6).for_each(|node| script.stall_disk(node, millis(1450)));
    let cause = script.send(client, vec![write(format!("APPEND {cut}a 1000,"))]).start;
    script.wait(1380);
    // The connection never pauses.
    let mut behind = Vec::new();
    for round in 0..2300 {
        script.wait(10);
        if round == 20 {
            script.jump_monotonic(0, millis(7000));
        }
        let asks = [&healthy, &cut].map(|tag| write(format!("APPEND {tag}b {round},")));
        behind.push(script.send(client, asks.into()).start + 1);
    }
    script.wait(1000);
    let calls = &script.history.calls;
    assert!(behind.into_iter().chain([cause]).all(|it| calls[it].success().is_none()));
    script.end();
}

/// Seeds 8000872 and 8007853. A turn reads only so many sockets. The gateway took one that it had not got
/// to for silent, and so ended the refusals behind a write that had failed meanwhile.
#[test]
fn a_pipeline_whose_rest_is_still_in_its_socket_has_not_ended() {
    let run = |reads, stop: fn(&mut Script), take_rules_out: fn()| {
        let mut script = Script::new(Plan { reads, ..Plan::finite(1, 3) });
        take_rules_out();
        let (clients, tag) = ([0; 10].map(|node| script.client(node)), script.tag(0));
        let (last, others) = clients.split_last().unwrap();
        script.cut_off(0);
        script.wait(600);
        script.send(*last, vec![write(format!("APPEND {tag}a 1,"))]);
        script.wait(10);
        script.heal();
        stop(&mut script);
        script.wait(10);
        others.iter().for_each(|&it| _ = script.send(it, vec![read(format!("GET {tag}b"))]));
        script.wait(10);
        let calls = script.send(*last, vec![write(format!("APPEND {tag}a 2,"))]);
        script.finish(calls);
        script.wind_down().and_then(|()| judge(&script))
    };
    for reads in [ReadProof::default(), ReadProof::Local] {
        run(reads, |it| it.pause(0, 0, millis(1500)), || {}).unwrap();
    }
    // The flaw shows neither with the timing of witnesses, nor after a pause, which prolongs an error's wait.
    let stall =
        |it: &mut Script| it.stall_thread(0, waybill_sim::system::Side::Gateway, millis(1500));
    let run = |take_rules_out: fn()| run(ReadProof::Local, stall, take_rules_out);
    run(|| {}).unwrap();
    #[cfg(feature = "mutations")]
    {
        let broken = run(|| switch::take_out([gateway::Rule::ErrorsLookForInput])).unwrap_err();
        assert_eq!(broken.promise, "no holes");
    }
}

/// Seed 39800454. The rest takes several reads, and between two of them the connection goes from the line of
/// readers to that of writers. The gateway then took its socket for empty.
#[test]
fn a_pipeline_has_not_ended_until_its_socket_has_been_emptied() {
    for pause in [1100, 1500] {
        let mut script = Script::new(Plan::new(1, 3));
        let (client, tag) = (script.client(0), script.tag(0));
        script.cut_off(0);
        script.wait(600);
        let commands = ["APPEND {}a 1,", "BLPOP {}q 0.1", "RPUSH {}q i2*300000*", "APPEND {}a 3,"];
        let calls = script.send(client, commands.map(|it| write(it.replace("{}", &tag))).into());
        script.wait(10);
        script.heal();
        script.pause(0, 0, millis(pause));
        script.finish(calls);
        script.end();
    }
}

/// Seed 11027340. The machine froze with both its clocks, after a poll and before it wrote an error. The
/// gateway took the client for silent, although more of the pipeline had come meanwhile.
#[test]
fn a_pipeline_has_not_ended_if_more_came_while_its_node_was_suspended() {
    let begin = |reads| {
        let mut script = Script::new(Plan { reads, ..Plan::finite(1, 3) });
        let (client, tag) = (script.client(0), script.tag(0));
        script.cut_off(0);
        script.wait(600);
        let failed = script.send(client, vec![write(format!("APPEND {tag}a 1,"))]);
        (script, client, tag, failed)
    };
    let run_all = |reads, take_rules_out: fn()| {
        let (mut script, _, _, failed) = begin(reads);
        script.finish(failed.clone());
        let error_arrives = script.history.calls[failed.start].answered();
        // Returns whether the error had left before the machine froze.
        let freeze_after = |micros| {
            let (mut script, client, tag, failed) = begin(reads);
            take_rules_out();
            let wait = error_arrives - millis(2) - script.now();
            script.run_for(wait)?;
            // An idle turn takes no time, so other clients keep the one that writes the error busy.
            for micro in 0..micros {
                if micro % 50 == 0 {
                    raw(&mut script, 0, "PING".into());
                }
                script.run_for(Duration::from_micros(1))?;
            }
            script.suspend(0, millis(500));
            script.heal();
            script.wait(100);
            let has_left = script.answer(failed.start).is_some();
            let calls = script.send(client, vec![write(format!("APPEND {tag}a 2,"))]);
            script.finish(calls);
            script.wind_down().and_then(|()| judge(&script)).map(|_| has_left)
        };
        // The search closes in on the last moment before the error is written, and every try is judged.
        let (mut early, mut late) = (0, 8192);
        assert!(!freeze_after(early)? && freeze_after(late)?);
        while early + 1 < late {
            let middle = u64::midpoint(early, late);
            *(if freeze_after(middle)? { &mut late } else { &mut early }) = middle;
        }
        waybill_sim::system::Verdict::Ok(())
    };
    run_all(ReadProof::default(), || {}).unwrap();
    // Witnesses bring another timing, in which the flaw does not show.
    let run_all = |take_rules_out: fn()| run_all(ReadProof::Local, take_rules_out);
    run_all(|| {}).unwrap();
    #[cfg(feature = "mutations")]
    {
        let broken = run_all(|| switch::take_out([gateway::Rule::ErrorsLookForInput])).unwrap_err();
        assert_eq!(broken.promise, "no holes");
    }
}

/// The write that sent these replies failed, and its bytes were counted as unwritten.
#[test]
fn a_job_whose_reply_left_in_a_write_that_failed_is_not_called_undelivered() {
    let mut script = Script::new(Plan::new(1, 3));
    let (worker, tag) = (script.client(0), script.tag(0));
    script.ask(worker, write(format!("RPUSH {tag}q i1")));
    script.reset_in_next_write(worker, true);
    assert_eq!(script.ask(worker, write(format!("LPOP {tag}q"))), "i1");
    script.wait(1000);
    let operator = script.client(1);
    assert!(script.ask(operator, Ask::Unclaimed(format!("{tag}q"))).contains("in-doubt"));
    script.end();
}

/// The error leaves while the rest of its pipeline is on its way.
#[test]
fn a_strict_write_that_crosses_the_error_of_the_one_before_it_is_refused() {
    let begin = |reads, jump| {
        let mut script = Script::new(Plan { reads, ..Plan::new(1, 3) });
        let (client, tag) = (script.client(0), script.tag(0));
        script.ask(client, Ask::begin_strict_pipeline());
        script.cut_off(0);
        script.wait(2000);
        let failed = script.send(client, vec![write(format!("APPEND {tag}a 1,"))]);
        script.wait(6);
        script.jump_monotonic(0, millis(jump));
        (script, client, tag, failed)
    };
    let last_reply = |reads, jump| {
        let (mut script, _, _, failed) = begin(reads, jump);
        script.finish(failed.clone());
        let error_arrives = script.history.calls[failed.start].answered();

        let (mut script, client, tag, _) = begin(reads, jump);
        let wait = error_arrives.saturating_sub(Duration::from_micros(100) + script.now());
        script.run_for(wait).unwrap();
        script.send(client, vec![write(format!("APPEND {tag}a 2,"))]);
        script.wait(10);
        script.heal();
        script.wait(5000);
        let reply = script.ask(client, write(format!("APPEND {tag}a 3,")));
        script.end();
        reply
    };
    for jump in [25, 60, 110] {
        for reads in [ReadProof::default(), ReadProof::Local] {
            assert_eq!(last_reply(reads, jump), "TRYAGAIN");
        }
    }
}

/// The writes are in flight at the jump, or wait for a cut to heal. A pop has parked.
#[test]
fn held_writes_outlast_a_jump_of_their_nodes_clocks() {
    let succeeds = |is_cut: bool, jump: fn(&mut World, usize, Duration), take_rules_out: fn()| {
        let mut script = Script::new(Plan::new(1, 3));
        take_rules_out();
        let [client, worker] =
            [0; 2].map(|node| script.connect(node, Reads::Linearizable, millis(20_000)));
        let tag = script.tag(0);
        let pop = script.send(worker, vec![write(format!("BLPOP {tag}q 0"))]);
        script.wait(1000);
        if is_cut {
            script.cut_off(0);
            script.wait(2000);
        }
        let writes = [format!("APPEND {tag}a 1,"), format!("RPUSH {tag}q i1")].map(write);
        let once = Ask::Once(format!("{tag}1"), format!("APPEND {tag}a 2,"));
        let writes = script.send(client, [&writes[..], &[once]].concat());
        script.wait(10);
        jump(&mut script, 0, Duration::from_secs(7200));
        script.wait(3000);
        script.heal();
        script.finish(writes.clone());
        let is_served = script.all_succeeded(writes);
        if is_served {
            script.finish(pop.clone());
            assert!(script.all_succeeded(pop.clone()), "{:?}", script.answer(pop.start));
            script.end();
        }
        is_served
    };
    for is_cut in [false, true] {
        assert!(succeeds(is_cut, World::jump_monotonic, || {}));
        assert!(succeeds(is_cut, World::jump_both, || {}));
    }
    #[cfg(feature = "mutations")]
    assert!(!succeeds(false, World::jump_monotonic, || {
        switch::take_out([gateway::Rule::SkipsEndNoHolds])
    }));
}

/// Seed 15000124, and the judge's own mistake. Such a pop leaves the line, as one whose connection closes does.
#[test]
fn a_pop_that_a_stopping_node_refuses_gives_up_its_place() {
    let mut script = Script::new(Plan::new(1, 3));
    let (client, tag) = (script.client(0), script.tag(0));
    let asks = [format!("APPEND {tag}a 1,"), format!("BLPOP {tag}q 30")].map(write);
    let calls = script.send(client, asks.into());
    script.wait(1000);
    script.leave(0);
    script.finish(calls.clone());
    assert_eq!(script.history.calls[calls.end - 1].error_code(), Some("TRYAGAIN"));
    script.end();
}

/// The `GET` holds its pipeline back for a witness, so the time of all its commands counts from their arrival.
#[test]
fn writes_behind_a_blocked_command_run_however_its_wait_ends() {
    type End = fn(&mut Script);
    let ends: [(&str, End); 4] = [
        ("XREAD BLOCK 3100 STREAMS {0}x $", |_| {}),
        ("BLPOP {0}q 30", |script| script.leave(3)),
        ("BLPOP {0}q 30", |script| unblock(script, "TIMEOUT")),
        ("BLPOP {0}q 30", |script| unblock(script, "ERROR")),
    ];
    fn unblock(script: &mut Script, how: &str) {
        let id = script.take_raw(0).remove(0).1;
        let resp::Reply::Integer(id) = id else { panic!("{id:?}") };
        raw(script, 3, format!("CLIENT UNBLOCK {id} {how}"));
    }
    let replies = ends.map(|(wait, end)| {
        let mut script = Script::new(Plan::new(2, 3));
        let client = raw(&mut script, 3, "CLIENT ID".into());
        script.wait(100);
        script
            .send_raw(client, &["GET {0}a", "INCR {0}a", wait, "INCRBY {1}a 7"].map(String::from));
        script.wait(3000);
        end(&mut script);
        script.wait(2000);
        script.take_raw(client).pop().unwrap().1
    });
    assert_eq!(replies, [7; 4].map(resp::Reply::Integer));
}

/// The node would exit in the middle of that connection's pipeline.
#[test]
fn a_node_whose_last_client_has_just_popped_and_gone_takes_no_other_as_it_exits() {
    let mut script = Script::new(Plan::new(1, 4));
    let worker = script.client(0);
    for command in ["RPUSH {0}q i1", "LMPOP 2 {0}q {0}1 LEFT COUNT 1", "APPEND {0}a 1,"] {
        script.ask(worker, write(command));
    }
    script.leave(0);
    script.wait(1000);
    script.hang_up(worker, false);
    script.wait(20);
    let late = script.connect_raw(0);
    let pipeline = ["INCR {0}n", "WB.HOLD 0"].repeat(8).into_iter().map(String::from);
    script.send_raw(late, &Vec::from_iter(pipeline));
    script.wait(5000);
    assert_eq!(script.take_raw(late), []);
    script.end();
}

/// The node stops reading at each `WATCH`, and the client's end is in the socket long before its last commands are read.
#[test]
fn a_half_closed_pipeline_runs_to_its_last_byte_under_a_hold() {
    let mut script = Script::new(Plan::new(1, 3));
    let client = script.connect_raw(0);
    assert_eq!(script.call(client, "WB.HOLD 60000"), "OK");
    let mut part = vec![format!("RPUSH q {}", "x".repeat(1000)); 100];
    part.push("WATCH other".into());
    script.send_raw(client, &vec![part; 20].concat());
    script.stop_sending(client);
    script.wait(10_000);
    assert_eq!(script.call_at(0, "LLEN q"), "2000");
}

/// A client that has half-closed cannot be told from one that has gone, whose held writes must be dropped.
#[test]
#[should_panic(expected = "its tail is refused")]
fn known_bug_a_half_closed_pipeline_that_takes_seconds_is_cut_short_under_a_hold() {
    let mut script = Script::new(Plan::new(2, 4));
    let (client, tags) = (script.connect_raw(0), [0, 1].map(|shard| script.tag(shard)));
    assert_eq!(script.call(client, "WB.HOLD 60000"), "OK");
    assert_eq!(script.call(client, "WB.WRITES STRICT"), "OK");
    script.send_raw(client, &Vec::from_iter((0..40).map(|it| format!("INCR {}n", tags[it % 2]))));
    script.stop_sending(client);
    script.wait(15_000);
    assert_eq!(script.call_at(0, &format!("GET {}n", tags[1])), "20", "its tail is refused");
}

/// One shard saves its part of the run, and the other's is in a lane that is sealed.
#[test]
#[should_panic(expected = "its run is torn")]
fn known_bug_a_held_pipeline_across_shards_is_cut_short_if_it_leaves_as_a_cut_begins() {
    let mut script = Script::new(Plan::new(2, 4));
    let (hosts, tags) = (script.file().hosts(1).to_vec(), [0, 1].map(|shard| script.tag(shard)));
    let holder = script.connect(0, Reads::Linearizable, millis(60_000));
    script.wait(100);
    hosts[1..].iter().for_each(|&peer| script.cut(hosts[0], peer));
    let held = script.send(holder, appends(&tags, 20));
    script.wait(3000);
    script.heal();
    script.wait(5000);
    assert!(script.all_succeeded(held), "its run is torn");
}
