//! A cluster slows writers that send more than it can carry, and refuses a pop before that takes a job.

use cluster::ReadProof;
use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::jitter;
use waybill_sim::system::judge::overload::{
    RECOVERY, check_goodput, check_recovery, check_unnoticed,
};
use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::troubles::Span;
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::millis;

/// Each link between regions carries this many bytes a second. Any other traffic on it changes what happens, so
/// there is a scene with witnesses and one without.
fn on_links_of(bytes_per_second: u32, shards: usize) -> [Scene; 2] {
    let link = Bandwidth { bytes_per_second, ..Bandwidth::UNLIMITED };
    [ReadProof::Witness, ReadProof::Local].map(|reads| {
        Scene::new(Plan { bandwidths: vec![Some(link); 4], reads, ..Plan::finite(shards, 4) })
    })
}

/// Runs until every call has its answer, and returns how many of them failed.
fn failures(mut scene: Scene, time: u64) -> usize {
    let start = scene.run(time).start;
    scene.finish_load();
    let measure = scene.load.measure(&(start..scene.now()), |_| true);
    println!("{measure}");
    assert!(measure.done() > 0);
    scene.end();
    measure.failed()
}

#[test]
fn a_burst_on_a_narrow_link_that_has_been_idle_is_slowed_and_not_refused() {
    for mut scene in on_links_of(1_000_000, 1) {
        scene.add(Traffic::bulk_loader(0, 0, 300));
        assert_eq!(failures(scene, 1), 0);
    }
}

#[test]
fn loaders_that_begin_together_at_every_gateway_are_slowed_and_not_refused() {
    for (bytes_per_second, shards) in [(2_000_000, 4), (1_500_000, 6)] {
        for mut scene in on_links_of(bytes_per_second, shards) {
            (0..4 * shards).for_each(|node| scene.add(Traffic::bulk_loader(node, 0, 100)));
            assert_eq!(failures(scene, 2000), 0);
        }
    }
}

#[test]
fn many_loaders_at_one_gateway_take_turns() {
    for mut scene in on_links_of(4_000_000, 1) {
        scene.add(Traffic { connections: 16, ..Traffic::bulk_loader(0, 0, 150) });
        assert_eq!(failures(scene, 1), 0);
    }
}

/// Each region has so many loaders with pipelines of this depth, and must get more writes a second than `pace`.
fn load_with_syncs_of(sync_millis: u64, connections: usize, depth: usize, pace: f64) {
    let link = Bandwidth { bytes_per_second: 4_000_000, ..Bandwidth::UNLIMITED };
    let plan = Plan { bandwidths: vec![Some(link); 4], ..Plan::finite(1, 4) };
    let mut scene = Scene::new(Plan { sync_time: millis(sync_millis), ..plan });
    (0..4).for_each(|node| {
        scene.add(Traffic { connections, ..Traffic::bulk_loader(node, 0, depth) })
    });
    scene.run(8000);
    let span = scene.run(8000);
    scene.finish_load();
    let regions = [0, 1, 2, 3].map(|node| scene.load.measure(&span, |it| it.node == node));
    regions.iter().for_each(|it| println!("{it}"));
    assert!(regions.iter().all(|it| it.unknown == 0), "writes end as UNKNOWN");
    assert!(regions.iter().all(|it| it.failed() == 0), "writes are refused");
    assert!(regions.iter().all(|it| it.goodput > pace), "a region's loaders are slow");
    scene.end();
}

/// Each commit then takes longer than a queue may, however little is sent. Each region used to get 18 to 32 writes a second.
#[test]
fn loaders_in_every_region_keep_their_pace_where_syncs_are_slow() {
    jitter::passes_all(|| load_with_syncs_of(120, 20, 8, 60.0));
}

/// No write fails, but each region gets only 30 to 45 a second.
#[test]
#[should_panic(expected = "a region's loaders are slow")]
fn known_bug_more_loaders_keep_their_pace_where_syncs_are_slower_still() {
    load_with_syncs_of(200, 30, 10, 100.0);
}

/// One checkpoint falls in the overload, and none is under way as that ends.
#[test]
fn at_twice_its_load_a_shard_keeps_its_pace_and_strands_few_jobs() {
    let plan = Plan { checkpoint_gap: millis(12_000), ..Plan::finite(2, 4) };
    run_at_twice_the_load(plan, 0, |scene| scene.run(1500));
}

/// The replicas' checkpoints drift apart. Recovery is judged as soon as a majority has written none for 1.5 s.
#[test]
fn it_keeps_its_pace_too_with_a_checkpoint_every_five_seconds() {
    let without_checkpoints = |scene: &mut Scene| {
        let (began, mut free_since) = (scene.now(), scene.now());
        while scene.run(2).end < free_since + millis(1500) {
            free_since = if scene.saving(0) > 1 { scene.now() } else { free_since };
            assert!(free_since < began + millis(4000), "the checkpoints take too long");
        }
        free_since..scene.now()
    };
    jitter::passes_all(|| run_at_twice_the_load(Plan::finite(2, 4), 1, without_checkpoints));
}

#[test]
#[should_panic(expected = "and in the end")]
fn known_bug_checkpoints_on_disks_that_barely_keep_up_slow_the_pops() {
    run_at_twice_the_load(Plan::finite(2, 4), 1, |scene| {
        scene.run(5000);
        let spans = [(); 20].map(|()| scene.run(1500));
        scene.run(500);
        let slowest = |it: &Span| scene.load.measure(it, is_hot).percentile(99);
        let worst = spans.into_iter().max_by_key(slowest).unwrap();
        worst.start - millis(5000)..worst.end
    });
}

/// A checkpoint takes half of such a disk, which leaves just enough for the usual load.
/// Pops are as quick as ever a second after a majority has finished it.
#[test]
fn it_does_so_too_if_the_overload_ends_during_a_checkpoint() {
    // All replicas begin their first checkpoint together, just after the overload's ten seconds.
    let plan = Plan { checkpoint_gap: millis(18_500), ..Plan::finite(2, 4) };
    run_at_twice_the_load(plan, 2, |scene| {
        let ended = scene.now();
        while scene.saving(0) > 1 {
            assert!(scene.run(100).end < ended + millis(6000), "the checkpoints take too long");
        }
        let end = scene.run(2500).end.max(ended + millis(6500));
        scene.run((end - scene.now()).as_millis() as u64 + 1);
        end - millis(6500)..end
    });
}

fn is_hot(traffic: &Traffic) -> bool {
    traffic.shard == 0 && traffic.command == Command::Pop
}

/// Half of the gateways are the shard's own nodes. The disks can take about 280 pushes a second.
/// The overload lasts for ten seconds, and then until so many of the shard's replicas are `saving` a checkpoint.
fn run_at_twice_the_load(plan: Plan, saving: usize, recover: fn(&mut Scene) -> Span) {
    // Of 10 kB each, in a second. And those that are under way if 140 a second take up to 200 ms.
    const DISKFUL_OF_PUSHES: f64 = 300.0;
    const USUAL_PUSHES: usize = 28;
    let mut scene = Scene::new(plan);
    let capacity = Capacity { disk_bytes_per_second: 3e6, ..Capacity::VM };
    (0..4).for_each(|node| scene.set_capacity(node, capacity));
    for node in 0..8 {
        for (command, rate) in [(Command::Push, 17.5), (Command::Pop, 17.0)] {
            scene.add(Traffic {
                connections: 100,
                depth: 1,
                ..Traffic::new(node, 0, command, rate)
            });
        }
    }
    scene.add_queue(1, 20.0);
    scene.run(500);
    let mut spans = vec![scene.run(2000)];
    for (factor, time) in [(1.9, 2000), (2.2, 10_000)] {
        scene.load.scale_rate(|it| it.shard == 0, factor);
        spans.push(scene.run(time));
    }
    while scene.saving(0) < saving {
        spans[2].end = scene.run(2).end;
        assert!(spans[2].end < spans[2].start + millis(30_000), "no checkpoint has begun");
    }
    scene.load.scale_rate(|it| it.shard == 0, 1.0 / 1.9 / 2.2);
    // The pushes that wait in their connections take the disks about five seconds at their full speed, beside the new ones.
    let (is_push, ended) =
        (|it: &Traffic| it.shard == 0 && it.command == Command::Push, scene.now());
    // A checkpoint has half of its disk. If a second replica begins one meanwhile, every majority has such a disk.
    let (mut has_had_whole_disks, mut halved) = (false, millis(0));
    while scene.load.unanswered(is_push) > USUAL_PUSHES {
        assert!(scene.run(2).end < ended + millis(10_000), "the backlog stays");
        has_had_whole_disks |= scene.saving(0) <= 1;
        halved += millis(if has_had_whole_disks && scene.saving(0) > 1 { 2 } else { 0 });
    }
    let drain = scene.load.measure(&(ended..scene.now()), is_push);
    let share = 1.0 - halved.div_duration_f64(scene.now() - ended) / 2.0;
    assert!(drain.goodput >= 0.9 * share * DISKFUL_OF_PUSHES, "the disks could do more: {drain}");
    while scene.now() < ended + RECOVERY {
        scene.run(2);
    }
    let settled = recover(&mut scene);
    let after = settled.start - RECOVERY..settled.end;
    scene.run(500);

    let (load, history) = (&scene.load, &scene.history);
    let pops = load.measure(&spans[2], is_hot);
    println!("{pops}; {} unclaimed", scene.unclaimed(0));
    let pushes = load.measure(&spans[2], is_push);
    assert!(pushes.goodput < 8.0 * 17.5 * 1.9 * 2.2 * 2.0 / 3.0, "it was not overloaded");
    assert!(pops.goodput >= pushes.goodput, "pushes have outrun pops");
    assert!(scene.unclaimed(0) <= pops.done() / 100);
    check_goodput(load, is_hot, &spans).unwrap();
    check_unnoticed(load, |it| it.shard == 1, &spans[0], &spans[2]).unwrap();
    check_recovery(load, history, is_hot, &spans[0], &after).unwrap();
    scene.end();
}

/// Pipelines pops behind pushes that the link takes seconds to carry. Returns how many commands were
/// done, and how many jobs are listed, each in the worse of the two scenes. A job that arrived in time is listed too if
/// it was beside a refused command, and is not counted.
fn run_pipeline(bytes_per_second: u32, depth: usize) -> (usize, usize) {
    run_pipelines(bytes_per_second, depth, 10_000, 1)
}

fn run_pipelines(
    bytes_per_second: u32,
    depth: usize,
    job_bytes: usize,
    nodes: usize,
) -> (usize, usize) {
    run_pipelines_after(0, bytes_per_second, depth, job_bytes, nodes)
}

/// The same, once the cluster has been idle for `delay` more milliseconds.
fn run_pipelines_after(
    delay: u64,
    bytes_per_second: u32,
    depth: usize,
    job_bytes: usize,
    nodes: usize,
) -> (usize, usize) {
    let push = format!("RPUSH {{}}jobs {}", "x".repeat(job_bytes));
    let command = Command::Any(vec![push, "LPOP {}jobs".into()]);
    let [first, second] = on_links_of(bytes_per_second, 1).map(|mut scene| {
        scene.wait(delay);
        for node in 0..nodes {
            scene.add(Traffic { command: command.clone(), ..Traffic::bulk_loader(node, 0, depth) });
        }
        let span = scene.run(1);
        scene.load.scale_rate(|_| true, 0.0);
        scene.run(8000);
        let (listed, due) = (scene.unclaimed(0), scene.load.jobs_beside_failures(millis(1900)));
        assert!(listed >= due, "{listed} of {due} jobs beside refused commands are listed");
        let counts = (scene.load.measure(&span, |_| true).done(), listed - due);
        scene.end();
        counts
    });
    (first.0.min(second.0), first.1.max(second.1))
}

fn jobs_stranded_by_a_pipeline(bytes_per_second: u32, depth: usize) -> usize {
    let (done, stranded) = run_pipeline(bytes_per_second, depth);
    assert!(done > 100);
    stranded
}

#[test]
fn a_pipelined_pop_that_would_be_late_is_refused_before_it_takes_a_job() {
    assert_eq!(jobs_stranded_by_a_pipeline(8_000_000, 6400), 0);
    assert_eq!(jobs_stranded_by_a_pipeline(2_000_000, 1200), 0);
}

#[test]
fn a_pipelined_pop_is_refused_in_time_on_a_narrow_link_too() {
    assert_eq!(jobs_stranded_by_a_pipeline(1_000_000, 600), 0);
    assert!(matches!(run_pipeline(250_000, 400), (10.., 0)));
}

/// This link needs nearly all the time of a write to carry the first window.
#[test]
fn a_pipelined_pop_strands_no_job_on_the_narrowest_link() {
    let (_, stranded) = run_pipeline(100_000, 400);
    assert_eq!(stranded, 0, "these pops took jobs, and were not answered in time");
}

/// A burst in one heartbeat silenced its lane, and then each lane through which it was sent again.
#[test]
fn a_pipelined_pop_strands_no_job_on_any_link_of_a_few_hundred_kilobytes() {
    for kilobytes in (260..=450).rev().step_by(10) {
        let (_, stranded) = run_pipeline(kilobytes * 1000, 400);
        assert_eq!(stranded, 0, "jobs are listed at {kilobytes} kB/s");
    }
}

/// Each commit takes longer than a pop is usually allowed. The late pop then waits for so long to be
/// refused that the load was once forgotten meanwhile, and it was sent after all.
#[test]
fn a_pop_behind_pushes_that_commit_slowly_is_refused() {
    for (kilobytes, job_bytes) in [(120, 30_000), (250, 200_000)] {
        let (done, stranded) = run_pipelines(kilobytes * 1000, 400, job_bytes, 1);
        assert!(done > 0 && stranded == 0, "{kilobytes} kB/s, {job_bytes}: {done}, {stranded}");
    }
}

#[test]
fn small_jobs_at_every_gateway_are_not_stranded() {
    let (done, stranded) = run_pipelines(120_000, 400, 1000, 4);
    assert!(done > 0);
    assert_eq!(stranded, 0, "jobs are listed");
}

#[test]
fn small_jobs_at_every_gateway_are_not_stranded_whenever_they_begin() {
    for delay in (10..=200).step_by(10) {
        let (_, stranded) = run_pipelines_after(delay, 120_000, 400, 1000, 4);
        assert_eq!(stranded, 0, "jobs are listed if the load begins {delay} ms later");
    }
}

/// A first window that had been sent again once showed nothing of the link, so a second followed it.
#[test]
fn a_pop_behind_a_first_window_that_was_sent_again_is_refused() {
    for kilobytes in [130, 135, 140] {
        let (done, stranded) = run_pipelines(kilobytes * 1000, 400, 10_000, 4);
        assert!(done > 0 && stranded == 0, "{kilobytes} kB/s: {done}, {stranded}");
    }
}

/// These links need all the time of a write for the first windows, which nothing can refuse.
#[test]
#[should_panic(expected = "bug 54")]
fn known_bug_54_first_windows_at_every_gateway_strand_no_job_on_the_narrowest_links() {
    for job_bytes in [10_000, 5000, 20_000] {
        for kilobytes in (100..=125).rev() {
            let (_, stranded) = run_pipelines(kilobytes * 1000, 400, job_bytes, 4);
            assert_eq!(stranded, 0, "bug 54: jobs are listed at {kilobytes} kB/s");
        }
    }
}

/// It used to get one write for each of its turns, since it must stop for a time bound after each.
#[test]
fn a_light_connection_that_changes_shard_keeps_up_beside_a_crowd() {
    let mut scene = Scene::new(Plan::finite(2, 4));
    let capacity = Capacity { disk_bytes_per_second: 1e6, ..Capacity::VM };
    (0..4).for_each(|node| scene.set_capacity(node, capacity));
    let flood = Traffic::bulk_loader(0, 0, 100);
    scene.add(Traffic { connections: 16, value_bytes: Some(500), ..flood });
    let tags = [0, 1].map(|shard| scene.tag(shard).replace('}', "}light"));
    let command = Command::Any(tags.map(|tag| format!("INCR {tag}")).into());
    let light = Traffic::new(0, 0, command.clone(), 50.0);
    scene.add(Traffic { connections: 1, depth: 100_000, ..light });
    let span = scene.run(6000);
    scene.finish_load();
    let light = scene.load.measure(&span, |it| it.command == command);
    assert!(light.failed() == 0 && light.percentile(99) < millis(1500), "{light}");
    scene.end();
}
