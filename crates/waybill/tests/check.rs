//! `waybill check` on real processes: Waybill passes it, and Redis with asynchronous replicas fails.

use std::fs;
use std::process::Command;
use std::time::Duration;

use crate::common::{TestCluster, WAYBILL};
use check::judge::Promise::*;
use check::judge::Status;
use check::{Kind, Local, Redis, Report, Route};
use lab::local::RoundTrips;
use tempfile::TempDir;

fn run(adjust: impl FnOnce(&mut Local)) -> Report {
    let folder = TempDir::new().unwrap();
    let mut check = Local {
        dir: folder.path().into(),
        program: WAYBILL.into(),
        seed: 1,
        shards: 2,
        log_only: false,
        port: None,
        rtt: RoundTrips::uniform(30),
        wan: Default::default(),
        settings: Vec::new(),
        clients: 92,
        route: Route::Gateway,
        duration: Duration::from_secs(5),
        faults: None,
        tour: false,
        moves: false,
        flushes: false,
        redis: None,
        interrupt: Default::default(),
    };
    adjust(&mut check);
    let report = check.run(&|episode| eprintln!("{episode}")).unwrap();
    assert!(fs::read_to_string(folder.path().join("timeline.svg")).unwrap().contains("us-east"));
    eprintln!("{report}");
    if !report.passed && check.redis.is_none() {
        eprintln!("The record and the nodes' logs are kept in {}.", folder.keep().display());
    }
    report
}

#[test]
fn waybill_keeps_every_promise_under_overlapping_faults() {
    use Kind::*;
    let report = run(|check| {
        check.duration = Duration::from_secs(35);
        check.faults = Some(vec![
            Kill,
            Pause,
            Stop,
            CutRegion,
            Split,
            EmptyDisk,
            OldDisk,
            PowerLoss,
            ClockDayAhead,
        ]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_with_sick_nodes_and_full_disks() {
    use Kind::*;
    let report = run(|check| {
        check.duration = Duration::from_secs(25);
        check.faults = Some(vec![FullDisk, FullDisks, HungDisk, StrandNode]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_under_five_kinds_of_fault() {
    use Kind::*;
    let report = run(|check| {
        check.duration = Duration::from_secs(20);
        check.faults = Some(vec![Kill, Pause, Stop, CutRegion, EmptyDisk]);
    });
    // Its cut is long enough to show stale reads.
    assert!(report.passed && report.verdicts.with_status(Status::Held).contains(&CutOffReads));
}

#[test]
fn so_it_does_with_three_shards() {
    use Kind::*;
    let report = run(|check| {
        check.shards = 3;
        check.duration = Duration::from_secs(20);
        check.faults = Some(vec![Kill, Pause, Stop, SlowNode, Restart]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_for_clients_on_both_routes() {
    use Kind::*;
    let report = run(|check| {
        check.shards = 3;
        check.route = Route::Both;
        check.moves = true;
        check.duration = Duration::from_secs(20);
        check.faults = Some(vec![Kill, Pause, Stop, Stutter, CutRegion]);
    });
    assert!(report.passed);
    assert!(report.to_string().contains(" on the direct route"));
}

#[test]
fn so_it_does_with_a_fifth_voter_that_keeps_only_the_log() {
    use Kind::*;
    let report = run(|check| {
        check.log_only = true;
        check.duration = Duration::from_secs(30);
        check.faults = Some(vec![RegionAndNode, TwoRegions, LogOnlyDown, LogOnlyEmpty, Kill]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_when_replicas_are_struck_at_delicate_steps() {
    use Kind::*;
    let report = run(|check| {
        check.duration = Duration::from_secs(12);
        check.faults = Some(vec![AtSeal, AtStart, AtRejoin, AtInstall]);
    });
    assert!(report.passed);
}

#[test]
fn a_flush_runs_once_and_at_its_place() {
    let report = run(|check| {
        (check.flushes, check.faults) = (true, Some(vec![Kind::Kill, Kind::CutRegion]));
    });
    assert!(report.passed && report.verdicts.with_status(Status::Held).contains(&Flush));
}

/// This loses data if a node acknowledges a write before its sync. A plain power loss seldom does.
#[test]
fn no_write_is_acknowledged_before_it_is_synced() {
    let report = run(|check| {
        check.duration = Duration::from_secs(12);
        check.faults = Some(vec![Kind::Brownout]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_with_wrong_clocks() {
    use Kind::*;
    let report = run(|check| {
        (check.shards, check.duration) = (3, Duration::from_secs(25));
        check.faults = Some(vec![ClockSeconds, ClockShard, ClockRegion, ClockDrift, ClockAtStart]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_when_all_wall_clocks_step_and_monotonic_ones_jump() {
    let report = run(|check| {
        check.duration = Duration::from_secs(15);
        check.faults = Some(vec![Kind::ClockStep, Kind::ClockMonotonic]);
    });
    assert!(report.passed);
}

#[test]
fn so_it_does_when_clocks_stand_still_or_jump_a_little() {
    let report = run(|check| {
        check.duration = Duration::from_secs(20);
        check.faults = Some(vec![Kind::Suspend, Kind::Freeze, Kind::ClockNudge]);
    });
    assert!(report.passed);
}

#[test]
fn redis_with_asynchronous_replicas_fails() {
    let report = run(|check| {
        (check.redis, check.duration) = (Some(Redis::Replicas), Duration::from_secs(12));
    });
    let broken = report.verdicts.with_status(Status::Broken);
    let lost = [Saved, PoppedOnce, Accounted, Once, Minority, CutOffReads];
    for promise in lost.into_iter().chain([Linearizable, SerialOrder, Session, Causal]) {
        assert!(broken.contains(&promise), "{promise:?} held");
    }
}

/// One thread that runs every command is the definition of a serial order.
#[test]
fn one_redis_with_no_faults_breaks_nothing() {
    let report = run(|check| (check.redis, check.faults) = (Some(Redis::Primary), Some(vec![])));
    assert_eq!(report.verdicts.with_status(Status::Broken), []);
    assert!(report.pushes.popped > 0);
}

#[test]
fn records_of_two_machines_are_judged_together() {
    let cluster = TestCluster::start(1);
    let check = |words: &str| {
        let mut command = Command::new(WAYBILL);
        command.arg("check").args(words.split(' ')).current_dir(cluster.dir());
        command
    };
    let recorders = ["eu", "ap"].map(|region| {
        let words = "record --nodes nodes.json --run apart --duration 6s --clients 46";
        check(&format!("{words} --region {region} --out {region}.jsonl")).spawn().unwrap()
    });
    for mut recorder in recorders {
        assert!(recorder.wait().unwrap().success());
    }
    assert!(check("judge --nodes nodes.json eu.jsonl ap.jsonl").status().unwrap().success());
    assert!(check("judge eu.jsonl ap.jsonl apart.final").status().unwrap().success());
    // One record alone holds pops of items that, for all it knows, nobody pushed.
    let partial = check("judge eu.jsonl apart.final").output().unwrap();
    assert!(String::from_utf8_lossy(&partial.stdout).contains("nobody pushed"));
    assert!(!partial.status.success());
}
