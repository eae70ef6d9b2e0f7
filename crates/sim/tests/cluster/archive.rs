//! Who writes the archive when nodes or the store fail, and that its judge can say no.

use waybill_sim::dice::Dice;
use waybill_sim::system::{Crash, Plan, archiving};

use super::script::{Script, millis, raw, write};

/// One shard in four regions, with 200 keys of 1 KB.
fn start(adjust: impl FnOnce(&mut Plan)) -> Script {
    let mut plan = Plan::new(1, 4);
    archiving::add_to(&mut plan, &mut Dice::new(1));
    let (to, every, log_every) = (plan.backup.to.take(), millis(2000), millis(500));
    plan.backup = cluster::Backup { to, every, log_every, ..Default::default() };
    (plan.store_failures, plan.retained_bytes) = (0.0, 1 << 20);
    adjust(&mut plan);
    let mut script = Script::new(plan);
    fill(&mut script, 0..200);
    script
}

fn fill(script: &mut Script, keys: std::ops::Range<usize>) {
    let (client, tag, mut dice) =
        (script.client(3), script.tag(0), Dice::new(script.now().as_millis() as u64));
    let mut value = || String::from_iter((0..64).map(|_| format!("{:016x}", dice.bits())));
    let calls =
        script.send(client, keys.map(|key| write(format!("SET {tag}{key} {}", value()))).collect());
    script.finish(calls.clone());
    assert!(script.all_succeeded(calls));
    script.hang_up(client, false);
}

/// Changes a key twice a second, under the judge's eyes.
fn work(script: &mut Script, seconds: u64) {
    let end = script.now() + millis(1000 * seconds);
    while script.now() < end {
        let key = script.now().as_millis() as usize % 200;
        fill(script, key..key + 1);
        script.wait(350);
        script.watch_archive().unwrap();
    }
}

fn writers(script: &Script) -> Vec<bool> {
    script.archive_statuses().map(|it| it.is_writer).collect()
}

fn stretches(script: &mut Script) -> usize {
    script.judge_archive().unwrap();
    let spans = script.archive().catalog().spans();
    spans.chunk_by(|a, b| a.to.next() == b.from).count()
}

#[test]
fn the_next_region_stands_in_for_one_that_dies_or_loses_the_store_and_leaves_no_gap() {
    let mut script = start(|_| {});
    work(&mut script, 5);
    assert_eq!(writers(&script), [true, false, false, false]);
    script.crash(0, Crash::PowerLoss);
    script.wait(2000);
    work(&mut script, 8);
    assert_eq!(writers(&script), [true, false, false]);
    script.archive().unreachable_from = vec![1];
    work(&mut script, 12);
    assert_eq!(writers(&script), [true, true, false]);
    assert!(script.archive_statuses().all(|it| !it.is_late));
    script.start(0);
    work(&mut script, 10);
    assert_eq!(writers(&script), [true, false, false, false]);
    // Its checkpoint is past what it has uploaded, so only its peers have the rest.
    script.crash(0, Crash::Kill);
    script.start(0);
    script.wait(10_000);
    assert_eq!(stretches(&mut script), 1);
    assert!(script.archive().restored > 10);
}

/// Its first segment once began where its old state had ended, and so said that the shard had been idle.
#[test]
fn a_writer_that_copies_a_peer_archives_nothing_of_what_it_has_skipped() {
    let mut script = start(|plan| plan.retained_bytes = 512 << 10);
    work(&mut script, 3);
    script.crash(0, Crash::PowerLoss);
    script.wait(5000);
    for _ in 0..6 {
        fill(&mut script, 0..200);
        work(&mut script, 1);
    }
    script.start(0);
    work(&mut script, 6);
    assert_eq!(stretches(&mut script), 1);
    assert!(script.transfers > 0);
}

/// Writes 200 KB in each second of an outage, with so many bytes of memory for the backlog. If `is_cramped`, the log's size
/// leaves the spool no room. Returns how many gaps that leaves.
fn gaps_after_an_outage(seconds: usize, memory: usize, is_cramped: bool) -> usize {
    let mut script = start(|plan| {
        plan.retained_bytes = memory;
        if is_cramped {
            plan.log_size = 1 << 30;
        }
    });
    script.limit_disks(is_cramped.then_some(1 << 30));
    work(&mut script, 3);
    script.archive().unreachable_from = vec![0, 1, 2, 3];
    for _ in 0..seconds {
        fill(&mut script, 0..200);
        script.wait(1000);
        assert!(script.archive_statuses().all(|it| it.backlog_bytes < memory + (1 << 18)));
    }
    assert!(script.archive_statuses().all(|it| it.is_late));
    let during = script.archive_statuses().next().unwrap();
    script.archive().unreachable_from.clear();
    work(&mut script, 6.max(seconds as u64 / 4));
    assert!(script.archive_statuses().all(|it| !it.is_late && it.problem.is_none()));
    let gaps = stretches(&mut script) - 1;
    assert_eq!([during.gaps > 0, during.problem.unwrap().contains("gap")], [gaps > 0; 2]);
    gaps
}

#[test]
fn a_store_that_stays_away_costs_bounded_memory_and_no_gap() {
    assert_eq!(gaps_after_an_outage(15, 1 << 20, false), 0);
}

#[test]
fn a_full_spool_costs_one_gap_and_says_so() {
    assert_eq!(gaps_after_an_outage(60, 300 << 10, true), 1);
}

#[test]
fn a_spool_gives_its_room_to_data_that_grows() {
    let mut script = start(|plan| (plan.retained_bytes, plan.log_size) = (300 << 10, 1 << 20));
    script.limit_disks(Some(12 << 20));
    work(&mut script, 3);
    script.archive().unreachable_from = vec![0, 1, 2, 3];
    let growing = (1..19).map(|round| 200 * round..200 * (round + 1));
    for keys in std::iter::repeat_n(0..200, 30).chain(growing) {
        fill(&mut script, keys);
        script.wait(1000);
    }
    assert!(script.archive_statuses().next().unwrap().gaps > 0);
}

#[test]
fn a_store_that_stays_away_leaves_no_gap_while_the_disks_have_room() {
    assert_eq!(gaps_after_an_outage(60, 300 << 10, false), 0, "the archive has a gap");
}

#[test]
#[should_panic(expected = "it has the whole hash")]
fn known_bug_an_increment_holds_a_changed_collection_whole() {
    let [beside, within] = ["other", "large"].map(|key| {
        let (mut script, mut dice) = (start(|_| {}), Dice::new(1));
        let fields = (0..1000).map(|field| format!(" {field} {:016x}", dice.bits()));
        let mut change = |command: String| {
            let client = script.connect_raw(3);
            assert!(script.call(client, &command).parse::<u32>().is_ok());
            script.wait(7000);
        };
        change(format!("HSET large{}", String::from_iter(fields)));
        change("HSET other old 1".into());
        let before = applied(&script);
        let client = script.connect_raw(3);
        assert_eq!(script.call(client, &format!("HSET {key} new 1")), "1");
        script.wait(5000);
        let catalog = script.archive().catalog();
        let later = catalog.snapshots(cluster::ShardId(0)).filter(|it| it.time() > before);
        later.filter(|it| !it.is_full()).map(|it| it.bytes).max().unwrap()
    });
    assert!(beside < 10_000, "{beside}");
    assert!(within < 10_000, "it has the whole hash: {within} bytes");
}

fn applied(script: &Script) -> order::Time {
    script.replicas().map(|it| it.1.snapshot().tables.stamp).max().unwrap()
}

/// Fails unless each of these times can be restored, and has all 200 keys.
fn assert_restores(script: &mut Script, times: &[order::Time]) {
    let catalog = script.archive().catalog();
    for &time in times {
        let span = catalog.spans().into_iter().find(|it| it.contains(time));
        let span = span.unwrap_or_else(|| panic!("{time:?} is not in {:?}", catalog.spans()));
        let point = catalog.point(time, span.context.calendar);
        let state = point.state(
            &script.archive().store,
            cluster::ShardId(0),
            replica::Level::OF_THIS_BUILD,
        );
        assert_eq!(state.unwrap().keyspace.key_count(), 200);
    }
}

fn restart_all(script: &mut Script) {
    (0..4).for_each(|node| script.crash(node, Crash::PowerLoss));
    (0..4).for_each(|node| script.start(node));
    script.wait_until_whole().unwrap();
}

#[test]
fn restarts_of_all_while_the_store_is_away_leave_no_write_out() {
    let mut script = start(|_| {});
    work(&mut script, 3);
    script.archive().unreachable_from = vec![0, 1, 2, 3];
    let mut times = Vec::new();
    for round in 1..9 {
        fill(&mut script, 0..200);
        times.push(applied(&script));
        work(&mut script, 1);
        if round % 3 == 0 {
            restart_all(&mut script);
        }
    }
    script.archive().unreachable_from.clear();
    work(&mut script, 25);
    script.judge_archive().unwrap();
    assert_restores(&mut script, &times);
}

/// The log of either builds on the state in which it began, and no checkpoint has that.
#[test]
fn a_shard_that_is_formed_or_restored_while_the_store_is_away_keeps_its_dates_through_a_restart() {
    for is_restored in [false, true] {
        let mut script = start(|_| {});
        let backup = script.save(&[0]).unwrap().unwrap();
        script.stop_shard(0);
        let disks = if is_restored { script.restored(0, &backup, None) } else { script.formed(0) };
        script.put_in(disks);
        script.archive().unreachable_from = vec![0, 1, 2, 3];
        script.start_shard(0);
        script.wait_until_whole().unwrap();
        let mut times = Vec::new();
        for round in 0..6 {
            fill(&mut script, 0..200);
            times.push(applied(&script));
            script.wait(1000);
            if round == 3 {
                restart_all(&mut script);
            }
        }
        script.archive().unreachable_from.clear();
        script.wait(25_000);
        assert_restores(&mut script, &times);
    }
}

/// Copies the disks while a write of one node is on none, and a write of another is on its own. Then starts the shard from
/// that copy. Returns whether a restore to that start is refused. Otherwise it must have what the shard has.
fn refuses_the_start_from_a_copy_amid_writes(unsaved_at: usize, saved_at: usize) -> bool {
    let mut script = start(|plan| plan.sync_time = millis(1));
    work(&mut script, 3);
    script.stall_disk(unsaved_at, millis(30));
    raw(&mut script, unsaved_at, "SET unsaved 1".into());
    raw(&mut script, saved_at, "SET saved longer".into());
    script.wait(15);
    let copy = script.copy_shard(0);
    script.wait(3000);
    script.stop_shard(0);
    script.put_in(copy);
    script.start_shard(0);
    script.wait_until_whole().unwrap();
    script.wait(10_000);
    let (_, replica) = script.replicas().next().unwrap();
    let (live, started) = (replica.snapshot(), replica.timeline().unwrap());
    let point = script.archive().catalog().point(started, live.tables.calendar());
    let store = &script.archive().store;
    match point.state(store, cluster::ShardId(0), replica::Level::OF_THIS_BUILD) {
        Ok(restored) => {
            let digest = |it: &replica::Snapshot| replica::transfer::digest(&it.keyspace, 0..16384);
            assert_eq!(digest(&restored), digest(&live));
            false
        }
        Err(archive::Error::Forked(_)) => true,
        Err(error) => panic!("{error}"),
    }
}

/// Seed 473. The shard then has the later write without the earlier, which no part of the archived log gives.
#[test]
fn a_restore_through_old_disks_that_lacked_an_earlier_write_is_refused_and_not_wrong() {
    let pairs = [(0, 3), (3, 0), (1, 2), (2, 1)];
    let refused = pairs.map(|(a, b)| refuses_the_start_from_a_copy_amid_writes(a, b));
    assert!(refused.contains(&true) && refused.contains(&false), "{refused:?}");
}

#[test]
fn a_time_at_which_the_shard_was_down_has_the_state_before_it() {
    let mut script = start(|_| {});
    work(&mut script, 3);
    fill(&mut script, 0..200);
    let stopped = applied(&script);
    script.stop_shard(0);
    script.wait(20_000);
    script.start_shard(0);
    script.wait_until_whole().unwrap();
    work(&mut script, 10);
    script.judge_archive().unwrap();
    assert_restores(&mut script, &[1000, 10_000, 19_000].map(|it| stopped + millis(it)));
}

#[test]
fn pruning_keeps_what_a_link_builds_on_until_no_kept_time_needs_it() {
    let mut script =
        start(|plan| (plan.backup.keep, plan.backup.every) = (millis(30_000), millis(1000)));
    work(&mut script, 3);
    let first = script.archive().catalog().spans().pop().unwrap().context.timeline;
    script.archive().unreachable_from = vec![0, 1, 2, 3];
    restart_all(&mut script);
    work(&mut script, 15);
    let before_any_snapshot = applied(&script);
    script.archive().unreachable_from.clear();
    work(&mut script, 25);
    assert_restores(&mut script, &[before_any_snapshot]);
    work(&mut script, 25);
    script.judge_archive().unwrap();
    let folder = format!("/{}/", first.nanos());
    assert!(!script.archive().store.objects().keys().any(|it| it.contains(&folder)));
}

#[test]
fn a_store_that_takes_no_object_is_still_pruned() {
    let mut script =
        start(|plan| (plan.backup.keep, plan.backup.full_every) = (millis(4000), millis(2000)));
    work(&mut script, 3);
    let old = script.archive().store.objects().clone();
    work(&mut script, 15);
    // So it would be if `keep` had just been shortened.
    script.archive().is_full = true;
    script.archive().store.objects().extend(old.clone());
    work(&mut script, 5);
    assert!(!script.archive().store.objects().keys().any(|it| old.contains_key(it)));
}

#[test]
fn pruning_bounds_the_archive_and_keeps_the_log_to_a_snapshot_that_was_missed() {
    let mut script = start(|plan| {
        (plan.backup.keep, plan.backup.keep_log) = (millis(20_000), millis(2000));
        plan.backup.full_every = millis(10_000);
    });
    work(&mut script, 40);
    script.crash(0, Crash::PowerLoss);
    script.wait(2000);
    work(&mut script, 10);
    script.judge_archive().unwrap();
    let spans = script.archive().catalog().spans();
    let end = replica::tape::last_multiple(spans.last().unwrap().to, millis(2000));
    let is_covered = |age| spans.iter().any(|it| it.contains(end - millis(age)));
    assert!((0..=10).all(|it| is_covered(2000 * it)) && is_covered(1000), "{spans:?}");
    assert!(!is_covered(19_000) && !is_covered(34_000), "{spans:?}");
    assert!(script.archive().store.objects().len() < 60);
}

#[test]
fn an_outage_longer_than_the_kept_time_does_not_empty_the_archive() {
    let mut script = start(|plan| plan.backup.keep = millis(20_000));
    work(&mut script, 6);
    let before = script.archive().catalog().spans()[0];
    script.stop_shard(0);
    script.wait(60_000);
    script.start_shard(0);
    script.wait(8000);
    assert_eq!(stretches(&mut script), 1);
    assert!(script.archive().catalog().spans()[0].contains(before.from));
}

#[test]
fn a_store_that_is_emptied_between_two_uploads_gets_a_snapshot() {
    let mut script = start(|plan| plan.backup.every = millis(3_600_000));
    script.wait(5000);
    assert!(!script.archive().catalog().spans().is_empty());
    script.archive().store.objects().clear();
    script.wait(35_000);
    assert!(!script.archive().catalog().spans().is_empty());
    script.wait(70_000);
    let snapshots =
        script.archive().store.objects().keys().filter(|it| it.contains("manifest")).count();
    assert_eq!(snapshots, 1);
}

#[test]
fn so_does_one_that_was_emptied_between_a_snapshots_parts_and_its_manifest() {
    let mut script = start(|plan| plan.backup.every = millis(3_600_000));
    script.wait(5000);
    script.archive().store.objects().retain(|name, _| !name.contains("/part_"));
    assert!(script.archive().catalog().spans().is_empty());
    script.wait(35_000);
    assert!(!script.archive().catalog().spans().is_empty());
}

#[test]
fn the_judge_notices_a_point_that_is_lost() {
    let mut script = start(|_| {});
    work(&mut script, 8);
    script.archive().store.objects().retain(|name, _| !name.contains("/log/"));
    assert!(script.judge_archive().unwrap_err().detail.contains("has lost"));
}

#[cfg(feature = "mutations")]
#[test]
fn the_judge_notices_a_replay_that_goes_on_past_its_time() {
    let mut script = start(|_| {});
    work(&mut script, 8);
    switch::take_out([replica::Rule::PlaybackStopsOnTime]);
    assert!(script.judge_archive().unwrap_err().detail.contains("it has"));
}

#[test]
fn restored_states_that_differ_only_in_their_keys_are_different_foundings() {
    let mut script = start(|_| {});
    let whole = script.replicas().next().unwrap().1.snapshot();
    fill(&mut script, 0..1);
    let keyspace = script.replicas().last().unwrap().1.snapshot().keyspace;
    let other = replica::Snapshot { keyspace, ..whole.clone() };
    let [a, b, c] = [whole.clone(), whole, other].map(|snapshot| {
        replica::Backup { shard: 0, time: snapshot.tables.stamp, snapshot }
            .identified_by_keys()
            .time
    });
    assert!(a == b && a != c);
}

#[test]
fn the_latest_time_gives_the_same_state_once_the_archive_has_grown() {
    let mut script = start(|_| {});
    script.judge_archive().unwrap();
    let (client, tag) = (script.client(3), script.tag(0));
    let restore = |script: &mut Script, end: archive::Span| {
        let point = script.archive().catalog().point(end.to, end.context.calendar);
        let state = point.state(
            &script.archive().store,
            cluster::ShardId(0),
            replica::Level::OF_THIS_BUILD,
        );
        state.unwrap().tables.encode()
    };
    let mut states = Vec::new();
    for key in 0..20 {
        script.ask(client, write(format!("SET {tag}{key} 1 PX 100000")));
        let end = script.archive().catalog().spans().pop().unwrap();
        states.push((end, restore(&mut script, end)));
    }
    script.judge_archive().unwrap();
    assert!(states.into_iter().all(|(end, state)| restore(&mut script, end) == state));
}

#[test]
fn a_store_that_returns_at_another_address_gets_the_log_of_its_outage() {
    let mut script = start(|_| {});
    work(&mut script, 3);
    script.archive().unreachable_from = vec![0, 1, 2, 3];
    let mut times = Vec::new();
    for _ in 0..4 {
        fill(&mut script, 0..200);
        times.push(applied(&script));
        work(&mut script, 1);
    }
    // Those are in the spool by now, and this one is only in memory.
    fill(&mut script, 0..1);
    times.push(applied(&script));
    script.wait(700);
    script.move_archive("/elsewhere");
    script.archive().unreachable_from.clear();
    work(&mut script, 10);
    script.judge_archive().unwrap();
    assert_restores(&mut script, &times);
}

/// A long segment takes the place of the short ones within it, though an older release may be unable to read it.
#[test]
fn a_replayed_log_is_cut_into_segments_too() {
    let mut script = start(|plan| plan.checkpoint_gap = millis(600_000));
    work(&mut script, 20);
    restart_all(&mut script);
    work(&mut script, 15);
    script.judge_archive().unwrap();
    for name in script.archive().store.objects().keys() {
        let Some((_, log)) = name.split_once("/log/") else { continue };
        let times = Vec::from_iter(log.split('_').map(|it| it.parse::<i64>().unwrap()));
        assert!(times[0] - times[1] < 10_000_000_000, "{name}");
    }
}

/// The other shard's segment is named by its end, at which it needed no other.
#[test]
fn no_moment_is_offered_at_which_a_shard_that_never_archived_it_still_had_slots() {
    [12_000, 17_000].into_iter().for_each(offers_only_whole_moments_after_a_drain_at);
}

fn offers_only_whole_moments_after_a_drain_at(time: u64) {
    let mut plan = Plan::new(2, 4);
    archiving::add_to(&mut plan, &mut Dice::new(1));
    plan.backup = cluster::Backup { to: plan.backup.to.take(), ..Default::default() };
    plan.store_failures = 0.0;
    let mut script = Script::new(plan);
    script.wait(time);
    script.archive().unreachable_from = script.file().hosts(1).to_vec();
    let slots = script.freshest(1).unwrap().owned_slots().clone();
    super::script::raw(&mut script, 0, format!("WB.MOVE START 1 0 {slots}"));
    assert!(script.run_until(millis(10_000), |it| it.freshest(1).unwrap().is_drained()).unwrap());
    super::script::raw(&mut script, 0, "WB.MOVE CLOSE 1".into());
    script.wait(25_000);
    let (catalog, now) =
        (script.archive().catalog(), script.freshest(0).unwrap().order().applied_time());
    assert!(now.since(catalog.spans().last().unwrap().to) < millis(11_000));
    for span in catalog.spans() {
        let (point, store) =
            (catalog.point(span.from, span.context.calendar), &script.archive().store);
        let claims = point.shards().map(|it| (it, point.claims(store, it).unwrap()));
        replica::Layout::new(claims.collect()).check_whole().unwrap();
    }
}
