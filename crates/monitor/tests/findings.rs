//! Made-up reports from 240 nodes, for troubles that are hard to stage with real processes.

use cluster::{Config, Lane, NodeId, ShardId};
use waybill_monitor::load::{Hot, Rate};
use waybill_monitor::packets::Packets;
use waybill_monitor::report::{
    Activity, Busy, Carrier, Clock, ClockWait, Data, LaneState, Need, Peer, Phase, Replica, Slots,
    Transfer,
};
use waybill_monitor::settings::StartSettings;
use waybill_monitor::{Answer, Kind, Overview, Report, Severity, StopVerdict};

const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];
const SHARDS: usize = 60;
const ROUND_TRIPS: [[f64; 4]; 4] =
    [[0., 60., 80., 150.], [60., 0., 140., 100.], [80., 140., 0., 150.], [150., 100., 150., 0.]];

/// As seen by an observer in us-east. A node is a region's index and a shard.
struct Fleet {
    file: String,
    config: Config,
    answers: Vec<Answer>,
}

fn index(region: usize, shard: usize) -> usize {
    region * SHARDS + shard
}

fn healthy(region: usize, shard: usize) -> Answer {
    let peer = |lane: usize| Peer {
        lane: Lane(lane),
        is_linked: true,
        silence_ms: Some(5.0),
        round_trip_ms: Some(ROUND_TRIPS[region][lane]),
        ..Peer::default()
    };
    let replica = Replica {
        shard: ShardId(shard),
        lane: Lane(region),
        hears_majority: true,
        lag_ms: Some(100.0),
        lanes: vec![LaneState { term: 1, is_open: true }; 4],
        peers: (0..4).filter(|&lane| lane != region).map(peer).collect(),
        data: Data { keys: 10, used_bytes: 500, max_bytes: 1000, ..Data::default() },
        ..Replica::default()
    };
    let clock = Clock {
        error_ms: Some(0.5),
        is_proved_across_shards: true,
        wall_ahead_ms: Some(-3.0),
        waits_for: None,
    };
    Ok(Report { clock: Some(clock), replicas: vec![replica], ..Report::default() })
}

impl Fleet {
    fn new() -> Fleet {
        let (mut file, mut answers) = ("cluster = 'fleet'\n".to_owned(), Vec::new());
        for (region, name) in REGIONS.iter().enumerate() {
            for shard in 0..SHARDS {
                let node = format!("{name}-{shard}");
                file += &format!("[[node]]\nname = '{node}'\nregion = '{name}'\ndata = 'd'\n");
                file += &format!("client = '{node}:1'\npeer = '{node}:2'\nshards = [{shard}]\n");
                answers.push(healthy(region, shard));
            }
        }
        Fleet { config: Config::parse(&file).unwrap(), file, answers }
    }

    fn report(&mut self, region: usize, shard: usize) -> &mut Report {
        self.answers[index(region, shard)].as_mut().unwrap()
    }

    fn replica(&mut self, region: usize, shard: usize) -> &mut Replica {
        &mut self.report(region, shard).replicas[0]
    }

    fn peer(&mut self, region: usize, shard: usize, lane: usize) -> &mut Peer {
        self.replica(region, shard).peers.iter_mut().find(|peer| peer.lane == Lane(lane)).unwrap()
    }

    fn kill(&mut self, region: usize, shard: usize) {
        self.answers[index(region, shard)] = Err("connection refused".into());
        let alive: Vec<_> = (0..4).filter(|&it| self.answers[index(it, shard)].is_ok()).collect();
        for &other in &alive {
            let peer = self.peer(other, shard, region);
            (peer.is_linked, peer.silence_ms) = (false, Some(9000.0));
            self.replica(other, shard).hears_majority = alive.len() >= 3;
        }
    }

    /// Leaves both ends without a majority.
    fn cut(&mut self, a: usize, b: usize, shard: usize) {
        for (from, to) in [(a, b), (b, a)] {
            let peer = self.peer(from, shard, to);
            (peer.is_linked, peer.silence_ms) = (false, Some(9000.0));
            self.replica(from, shard).hears_majority = false;
        }
    }

    fn clock(&mut self, region: usize, shard: usize) -> &mut Clock {
        self.report(region, shard).clock.as_mut().unwrap()
    }

    fn overview(&self) -> Overview {
        Overview::new(&self.config, &self.answers)
    }

    #[track_caller]
    fn expect(&self, expected: &[(Kind, &str)]) {
        let findings = self.overview().findings;
        let found: Vec<_> = findings.iter().map(|it| (it.kind, it.details.join(" | "))).collect();
        assert_eq!(Vec::from_iter(found.iter().map(|(kind, text)| (*kind, &text[..]))), expected);
    }

    fn objections(&self, stopping: &[usize]) -> Vec<String> {
        StopVerdict::new(
            &self.config,
            &self.answers,
            &Vec::from_iter(stopping.iter().copied().map(NodeId)),
        )
        .reasons
    }
}

#[test]
fn a_healthy_fleet_has_no_findings_and_counts_each_key_once() {
    let overview = Fleet::new().overview();
    assert_eq!((overview.health, overview.findings.len()), (Severity::Healthy, 0));
    assert_eq!((overview.keys, overview.clocks.error_ms), (600, Some(0.5)));
}

#[test]
fn a_lost_region_is_two_lines_and_a_second_loss_comes_first() {
    let mut fleet = Fleet::new();
    (0..SHARDS).for_each(|shard| fleet.kill(3, shard));
    fleet.expect(&[
        (Kind::Unreachable, "all of ap: connection refused"),
        (Kind::OneFailureFromStopping, "shards 0-59: ap is down, and it takes 3 of 4"),
    ]);
    fleet.kill(2, 7);
    fleet.expect(&[
        (Kind::NoMajority, "shard 7: eu and ap are down, and it takes 3 of 4"),
        (Kind::Unreachable, "eu-7, all of ap: connection refused"),
        (Kind::CutOff, "us-east-7: hears only us-west | us-west-7: hears only us-east"),
        (Kind::OneFailureFromStopping, "shards 0-6, 8-59: ap is down, and it takes 3 of 4"),
    ]);
    assert_eq!(fleet.overview().health, Severity::Critical);
}

#[test]
fn a_lost_majority_is_blamed_on_those_outside_the_largest_group() {
    let mut fleet = Fleet::new();
    fleet.kill(2, 7);
    for other in [0, 1] {
        fleet.cut(other, 3, 7);
    }
    let detail = |fleet: &Fleet| fleet.overview().findings[0].details.concat();
    assert_eq!(detail(&fleet), "shard 7: eu is down; ap is cut off, and it takes 3 of 4");

    let mut fleet = Fleet::new();
    for (a, b) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        fleet.cut(a, b, 7);
    }
    assert!(detail(&fleet).starts_with("shard 7: us-east, us-west, eu and ap are cut off"));
}

#[test]
fn a_dead_node_is_not_a_broken_link() {
    let mut fleet = Fleet::new();
    fleet.kill(2, 7);
    assert!(fleet.overview().links.iter().all(|link| link.pairs == link.pairs_up));
}

#[test]
fn a_link_shows_its_loss_in_both_directions_and_a_fallback_at_either_end() {
    let mut fleet = Fleet::new();
    let sent = Packets { sent: 1000, bytes: 1_000_000, ..Packets::default() };
    fleet.peer(0, 4, 2).recent_packets = Packets { lost: 20, parity_bytes: 500_000, ..sent };
    let back = fleet.peer(2, 4, 0);
    (back.recent_packets, back.recent_s) = (Packets { repaired: 15, ..sent }, 10.0);
    fleet.peer(1, 4, 0).recent_packets = sent;
    fleet.expect(&[]);
    let screen = fleet.overview().screen(false);
    let line = "us-east:eu 1.00% lost,  1.5 packets/s repaired,  parity 25% of bytes";
    assert!(screen.contains(line) && screen.matches("lost,").count() == 1, "{screen}");

    fleet.peer(3, 7, 1).carrier = Carrier::Fallback;
    fleet.report(2, 0).congestion_refusal = Some("it refuses bbr".into());
    fleet.expect(&[
        (Kind::UdpBlocked, "shard 7: between us-west and ap"),
        (Kind::CongestionControl, "eu-0: it refuses bbr"),
    ]);
    assert!(fleet.overview().screen(false).contains("us-west:ap 100 ms (1 on TCP)"));
}

#[test]
fn a_closed_http_port_is_not_a_dead_node_but_is_no_ground_to_stop_another() {
    let mut fleet = Fleet::new();
    fleet.answers[index(2, 5)] = Err("silent".into());
    fleet.expect(&[(Kind::NoReport, "eu-5: silent")]);
    assert_eq!(fleet.objections(&[index(0, 5)]).len(), 1);
}

#[test]
fn a_stalled_loop_is_a_node_down_although_its_port_answers() {
    let mut fleet = Fleet::new();
    fleet.kill(1, 0);
    fleet.answers[index(1, 0)] = healthy(1, 0);
    let report = fleet.report(1, 0);
    (report.activity, report.replicas) = (Activity::Stalled, Vec::new());
    assert_eq!(fleet.overview().findings[0].details, ["us-west-0: the process is stalled"]);
}

/// After a cold start it waits for most of the wall clocks, and cannot catch up until then.
#[test]
fn a_node_that_waits_for_the_time_says_so() {
    let mut fleet = Fleet::new();
    fleet.clock(0, 1).error_ms = None;
    fleet.replica(0, 1).phase = Phase::CatchingUp;
    assert!(fleet.overview().findings.iter().any(|it| it.kind == Kind::NoClockProof));
}

#[test]
fn a_starting_node_says_what_keeps_it_from_the_time_and_a_fenced_one_by_how_much() {
    let mut fleet = Fleet::new();
    fleet.clock(0, 1).waits_for = Some(ClockWait::RunningCluster);
    fleet.replica(1, 2).fenced_ms = Some(90_000.0);
    for (region, shard) in [(0, 1), (1, 2)] {
        fleet.replica(region, shard).phase = Phase::Starting;
    }
    let findings = fleet.overview().findings;
    let details = |kind| findings.iter().find(|it| it.kind == kind).map(|it| it.details.join(""));
    assert!(details(Kind::NoTime).unwrap().starts_with("us-east-1: its shard is new"));
    assert!(details(Kind::FencedOff).unwrap().starts_with("us-west-2: shard 2 is "));
    assert_eq!(details(Kind::Starting), None);
}

#[test]
fn each_trouble_with_a_clock_has_its_own_finding() {
    let mut fleet = Fleet::new();
    fleet.clock(0, 1).error_ms = None;
    fleet.clock(1, 2).error_ms = Some(75.0);
    fleet.clock(2, 3).is_proved_across_shards = false;
    fleet.clock(3, 9).wall_ahead_ms = Some(-300.0);
    fleet.expect(&[
        (Kind::NoClockProof, "us-east-1: too few peers answer its pings"),
        (Kind::ClockError, "us-west-2: 75 ms"),
        (Kind::WallClock, "ap-9: 300 ms behind the cluster's date"),
    ]);
    let clocks = fleet.overview().clocks;
    assert_eq!((clocks.error_ms, clocks.wall_offset_ms), (Some(75.0), Some(300.0)));
    assert_eq!((clocks.nodes_without_proof, clocks.nodes_assuming), (1, 1));
}

#[test]
fn reads_that_leave_their_region_are_counted_and_are_no_finding() {
    let mut fleet = Fleet::new();
    fleet.report(1, 2).gateway.has_far_witness = true;
    fleet.expect(&[]);
    assert_eq!(fleet.overview().clocks.nodes_with_far_witness, 1);
}

#[test]
fn healing_is_measured_by_slots_or_by_lag() {
    let mut fleet = Fleet::new();
    let replica = fleet.replica(3, 0);
    (replica.lag_ms, replica.peak_lag_ms) = (Some(15_000.0), 60_000.0);
    let replica = fleet.replica(3, 1);
    (replica.phase, replica.lag_ms) = (Phase::CatchingUp, None);
    let from = "eu-1".into();
    replica.disk.transfer = Some(Transfer { from, slots_done: 10, slots_total: 100, bytes: 0 });
    let shards = fleet.overview().shards;
    assert_eq!([0, 1, 2].map(|it| shards[it].lanes[3].healed), [Some(0.75), Some(0.1), None]);
    assert_eq!([0, 1, 2].map(|it| shards[it].spare), [Some(0), Some(0), Some(1)]);
}

#[test]
fn a_shard_that_talks_but_commits_nothing_has_stopped() {
    let mut fleet = Fleet::new();
    (0..4).for_each(|region| fleet.replica(region, 2).lag_ms = Some(2500.0));
    fleet.expect(&[]);
    (0..4).for_each(|region| fleet.replica(region, 2).lag_ms = Some(20_000.0));
    fleet.expect(&[(Kind::Stalled, "shard 2: for 20.0 s")]);
    assert_eq!(fleet.overview().shards[2].spare, None);
}

#[test]
fn stopping_leaves_no_only_replica_in_a_minority_of_its_region() {
    let mut fleet = Fleet::new();
    let node =
        "[[node]]\nname = 'lone'\nregion = 'eu'\ndata = 'd'\nclient = 'lone:1'\npeer = 'lone:2'\n";
    fleet.config = Config::parse(&format!("{}{node}shards = [{SHARDS}]", fleet.file)).unwrap();
    fleet.answers.push(Ok(Report::default()));
    let eu = Vec::from_iter((0..SHARDS).map(|shard| index(2, shard)));
    let alone = ["shard 60: its only replica would hear too few nodes of its region"];
    assert_eq!(fleet.objections(&eu), alone);
    assert_eq!(fleet.objections(&eu[SHARDS / 2 - 1..]), alone);
    assert_eq!(fleet.objections(&eu[SHARDS / 2..]), [""; 0]);
    fleet.kill(2, 0);
    assert_eq!(fleet.objections(&eu[SHARDS / 2..]), alone);
    assert!(StopVerdict::witnesses(&fleet.config, &[NodeId(eu[1])]).contains(&NodeId(eu[0])));
}

#[test]
fn stopping_needs_a_majority_that_is_fit_and_connected() {
    let mut fleet = Fleet::new();
    assert_eq!(fleet.objections(&Vec::from_iter(0..SHARDS)), [""; 0]);
    assert_eq!(
        fleet.objections(&[index(0, 1), index(1, 1), index(1, 2)]),
        ["shard 1: 2 replicas would be left, and it takes 3"]
    );
    fleet.replica(2, 1).lanes[2].is_open = false;
    assert_eq!(
        fleet.objections(&[index(0, 1)]),
        ["shard 1: 2 replicas would be left, and it takes 3 (eu is closed)"]
    );
    // ap hears the others only through us-east.
    fleet.peer(3, 6, 1).is_linked = false;
    assert_eq!(fleet.objections(&[index(0, 6)]), [""; 0]);
    fleet.peer(3, 6, 2).is_linked = false;
    assert_eq!(fleet.objections(&[index(0, 6)]).len(), 1);
}

#[test]
fn a_shard_that_refuses_pops_for_its_open_receipts_is_named() {
    let mut fleet = Fleet::new();
    (0..4).for_each(|region| fleet.replica(region, 2).data.is_ledger_full = true);
    let detail =
        "shard 2: 0 jobs, and the receipts of clients that took many items; close any that is idle";
    fleet.expect(&[(Kind::LedgerFull, detail)]);
}

#[test]
fn keys_that_wait_for_a_deciding_shard_are_counted() {
    let mut fleet = Fleet::new();
    (0..4).for_each(|region| fleet.replica(region, 2).data.stuck_keys = 7);
    fleet.expect(&[(Kind::KeysHeld, "shard 2: 7 keys, for the shard that has slot 0")]);
}

#[test]
fn a_ledger_that_fills_its_shard_is_named_before_the_memory() {
    let mut fleet = Fleet::new();
    for region in 0..4 {
        let data = &mut fleet.replica(region, 2).data;
        (data.unclaimed, data.unclaimed_bytes, data.used_bytes) = (4, 1000, 1000);
        fleet.replica(region, 3).data.unseen = 1000;
    }
    fleet.expect(&[
        (Kind::LedgerFull, "shard 2: 4 jobs"),
        (Kind::MemoryFull, "shard 2: 100% of 1000 B"),
    ]);
}

#[test]
fn a_replica_whose_disk_hangs_is_no_ground_to_stop_another_though_no_lane_of_it_is_closed() {
    for is_log_only in [false, true] {
        let mut fleet = Fleet::new();
        fleet.config.nodes[index(3, 1)].log_only = is_log_only;
        assert_eq!(fleet.objections(&[index(0, 1)]), [""; 0]);
        fleet.replica(3, 1).disk.hung_s = Some(25.0);
        assert_eq!(
            fleet.objections(&[index(0, 1)]),
            ["shard 1: 2 replicas would be left, and it takes 3 (ap is behind)"]
        );
    }
}

#[test]
fn no_node_can_be_stopped_by_a_file_that_the_running_cluster_contradicts() {
    let objections = |change: fn(&mut Fleet)| {
        let mut fleet = Fleet::new();
        change(&mut fleet);
        let all = fleet.objections(&[index(0, 1)]).join("; ");
        all.replace("cannot tell without the latest cluster file: ", "")
    };
    assert_eq!(
        objections(|it| it.report(0, 1).revision = 2),
        "us-east-1 has revision 2, and this is 0"
    );
    assert_eq!(
        objections(|it| it.replica(0, 1).shard = ShardId(2)),
        "us-east-1 has other hosts for shard 2"
    );
    let only_a_peer_knows = |fleet: &mut Fleet| {
        fleet.answers[index(0, 1)] = Err("silent".into());
        let needed = vec![ShardId(SHARDS)];
        fleet.replica(2, 1).ownership = Slots { is_serving: true, needed, ..Slots::default() };
    };
    assert_eq!(objections(only_a_peer_knows), "eu-1 knows of a shard 60");
}

/// It may have been given a shard since, and be too busy to answer.
#[test]
fn a_node_without_shards_is_not_released_on_the_word_of_the_file_alone() {
    let node = |name: &str, shards: &str| {
        format!(
            "[[node]]\nname = '{name}'\nregion = 'eu'\ndata = 'd'\nclient = '{name}:1'\n\
             peer = '{name}:2'\nshards = [{shards}]\n"
        )
    };
    let config = Config::parse(&format!("cluster = 'c'\n{}{}", node("a", "0"), node("b", "")));
    let (config, stopping) = (config.unwrap(), [NodeId(1)]);
    assert!(StopVerdict::witnesses(&config, &stopping).contains(&NodeId(0)));
    let is_safe = |revision: Option<u32>| {
        let report = revision.map(|revision| Report { revision, ..Report::default() });
        let answers = [report.ok_or("silent".into()), Err("silent".into())];
        StopVerdict::new(&config, &answers, &stopping).safe
    };
    assert_eq!([Some(0), Some(1), None].map(is_safe), [true, false, false]);
}

#[test]
fn a_very_bad_day_still_fits_a_screen() {
    let mut fleet = Fleet::new();
    for shard in 0..SHARDS {
        fleet.replica(2, shard).lag_ms = Some(3000.0 + 500.0 * shard as f64);
        fleet.replica(0, shard).data.unclaimed = shard as u64;
        fleet.replica(0, shard).data.used_bytes = 950 + shard as u64;
    }
    fleet.replica(1, 3).disk.digest_mismatches = 1;
    fleet.replica(1, 4).disk.is_full = true;
    (0..SHARDS).step_by(2).for_each(|shard| fleet.kill(3, shard));
    (0..SHARDS).step_by(10).for_each(|shard| fleet.kill(1, shard));
    let overview = fleet.overview();
    use Kind::*;
    assert_eq!(
        Vec::from_iter(overview.findings.iter().map(|finding| finding.kind)),
        [
            DigestMismatch,
            NoMajority,
            MemoryFull,
            DiskFull,
            Unreachable,
            CutOff,
            Behind,
            OneFailureFromStopping,
            MemoryNearlyFull,
            Unclaimed
        ]
    );
    let screen = overview.screen(false);
    assert!(screen.lines().count() <= 50, "{screen}");
    assert!(screen.lines().all(|line| line.len() <= 110), "{screen}");
}

#[test]
fn one_dead_shard_does_not_take_a_node_out_of_its_balancer() {
    let mut report = Report::default();
    (report.gateway.shards, report.gateway.readable_shards) = (60, 60);
    report.gateway.writable_shards = 59;
    assert_eq!(report.readiness(Need::Writes), Ok(()));
    report.gateway.writable_shards = 0;
    assert_eq!(report.readiness(Need::Writes), Err("can write 0 of 60 shards".into()));
    assert_eq!(report.readiness(Need::Reads), Ok(()));
    report.activity = Activity::Leaving;
    assert!(report.readiness(Need::Reads).is_err());
}

#[test]
fn a_node_that_reaches_no_peer_of_its_own_shard_leaves_its_balancer() {
    let mut report = Fleet::new().report(2, 7).clone();
    (report.gateway.shards, report.gateway.readable_shards) = (60, 60);
    report.gateway.writable_shards = 59;
    let replica = &mut report.replicas[0];
    (replica.slots, replica.hears_majority) = (100, false);
    replica.peers[1..].iter_mut().for_each(|peer| peer.silence_ms = Some(5000.0));
    assert_eq!(report.readiness(Need::Writes), Ok(()), "the shard is as dead through any node");
    report.replicas[0].peers[0].is_linked = false;
    assert_eq!(report.readiness(Need::Writes), Err("reaches no other replica of shard 7".into()));
    assert!(report.readiness(Need::Reads).is_err() && report.health().is_ok());
    report.gateway.writable_shards = 0;
    assert_eq!(report.readiness(Need::Reads), Ok(()), "a region that is cut off has stale reads");
}

#[test]
fn a_disk_that_hangs_fails_the_health_checks_and_one_that_fills_does_not() {
    let mut fleet = Fleet::new();
    fleet.replica(1, 3).disk.hung_s = Some(25.0);
    fleet.replica(2, 4).disk.is_full = true;
    let nearly_full = fleet.replica(3, 5);
    nearly_full.disk.most_data_bytes = Some(nearly_full.data.used_bytes + 1);
    let kinds = Vec::from_iter(fleet.overview().findings.iter().map(|finding| finding.kind));
    assert_eq!(
        kinds,
        [Kind::DiskHangs, Kind::DiskFull, Kind::OneFailureFromStopping, Kind::DiskNearlyFull]
    );
    assert_eq!(fleet.report(1, 3).health(), Err("its disk has hung for 25 s".into()));
    assert!(fleet.report(1, 3).readiness(Need::Writes).is_err());
    assert_eq!(fleet.report(2, 4).health(), Ok(()));
}

#[test]
fn the_whole_map_is_checked_but_not_for_slots_that_are_changing_hands() {
    let check = |alter: fn(usize, &mut Slots)| {
        let mut fleet = Fleet::new();
        for (region, shard) in (0..4).flat_map(|region| (0..SHARDS).map(move |it| (region, it))) {
            let owned = cluster::founding_slots(ShardId(shard), SHARDS);
            let slots = &mut fleet.replica(region, shard).ownership;
            *slots = Slots { is_serving: true, owned, ..Slots::default() };
            alter(shard, slots);
        }
        let findings = Overview::new(&fleet.config, &fleet.answers).findings;
        Vec::from_iter(findings.iter().map(|it| (it.kind, it.severity, it.details[0].clone())))
    };
    fn claim(shard: usize, slots: &mut Slots) {
        slots.owned = slots.owned.union(&(0..2 * u16::from(shard == 5)).into());
    }
    fn drop_one(_: usize, slots: &mut Slots) {
        slots.owned = slots.owned.difference(&(7..8).into());
    }
    assert_eq!(check(|_, _| {}), []);
    let doubled = "shard 5: slots 0-1, which shard 0 has too".into();
    assert_eq!(check(claim), [(Kind::TwoOwners, Severity::Critical, doubled)]);
    assert!(matches!(check(drop_one)[..], [(Kind::NoOwner, Severity::Critical, _)]));
    let during_a_move = check(|shard, slots| {
        claim(shard, slots);
        drop_one(shard, slots);
        slots.in_motion = (0..8 * u16::from(shard == 0)).into();
    });
    assert_eq!(during_a_move, []);
}

#[test]
fn a_slot_that_fills_a_node_is_named_with_its_cure_until_it_has_a_shard_to_itself() {
    let mut fleet = Fleet::new();
    let rate = |writes| Rate { writes, reads: 0.0 };
    let hot = Hot { shard: ShardId(7), slot: 2000, rate: rate(12_000.0), ..Hot::default() };
    for region in 0..4 {
        let load = &mut fleet.report(region, 9).load;
        (load.shards, load.slots) = ([(ShardId(7), rate(15_000.0))].into(), vec![hot.clone()]);
        fleet.replica(region, 7).ownership.owned = (1900..2100).into();
    }
    // This gateway's commands are for other shards.
    fleet.report(2, 7).process.busy = Busy { gateway: 0.99, replicas: 0.4 };
    fleet.expect(&[]);

    fleet.report(2, 7).process.busy.replicas = 0.9;
    let detail = "shard 7: slot 2000 has 80% of its commands (48.0k/s), and a node is 90% busy; run \
                  `waybill rebalance --isolate 2000`";
    fleet.expect(&[(Kind::HotSlot, detail)]);

    (0..4).for_each(|region| fleet.replica(region, 7).ownership.owned = (2000..2001).into());
    fleet.expect(&[]);
}

#[test]
fn an_upgrade_can_be_finished_only_once_every_node_answers_with_the_new_program() {
    let mut fleet = Fleet::new();
    for report in fleet.answers.iter_mut().flatten() {
        (report.level, report.replicas[0].level) = (Some(3), Some(2));
    }
    fleet.replica(1, 0).level = Some(3);
    let levels = fleet.overview().levels;
    assert_eq!((levels.unfinished().len(), levels.obstacle), (SHARDS - 1, None));
    let line = "Runs at level 2. The fixes of level 3 await `waybill upgrade --finish`.";
    assert!(fleet.overview().screen(false).contains(line));

    fleet.kill(3, 9);
    assert_eq!(fleet.overview().levels.obstacle.unwrap(), "there is no answer from ap-9");
    fleet.report(2, 7).level = Some(2);
    assert_eq!(fleet.overview().levels.obstacle.unwrap(), "an older release runs on eu-7");
}

#[test]
fn the_limits_in_force_are_shown_and_a_setting_that_awaits_a_restart_is_named() {
    let mut fleet = Fleet::new();
    let old = Config::parse(&format!("limits.max_memory = 1000\n{}", fleet.file)).unwrap();
    fleet.report(0, 3).settings = StartSettings::of(&old);
    fleet.report(0, 3).awaits_restart = vec!["tuning.reads".into()];
    fleet.report(0, 4).settings = StartSettings::of(&fleet.config);
    fleet.expect(&[(Kind::AwaitsRestart, "us-east-3: limits.max_memory, tuning.reads")]);
    assert_eq!(fleet.overview().limits["max_memory"], 1000);
}

#[test]
fn a_node_that_refuses_every_write_is_never_healthy() {
    let kinds_after = |change: fn(&mut Report)| {
        let mut fleet = Fleet::new();
        change(fleet.report(1, 3));
        Vec::from_iter(fleet.overview().findings.iter().map(|it| it.kind))
    };
    assert_eq!(kinds_after(|it| it.replicas[0].data.max_bytes = 400), [Kind::MemoryFull]);
    assert_eq!(kinds_after(|it| it.gateway.max_clients = Some(0)), [Kind::ClientsFull]);
    assert_eq!(kinds_after(|it| it.gateway.shards = 60), [Kind::NoWrites]);
}

#[test]
fn hang_ups_on_held_writes_are_a_warning_and_then_a_note() {
    let mut fleet = Fleet::new();
    fleet.report(2, 0).gateway.held_hang_ups = 7;
    for (age, kind, health) in
        [(1.0, Kind::HangUps, Severity::Warning), (60.0, Kind::EarlierHangUps, Severity::Healthy)]
    {
        fleet.report(2, 0).gateway.last_held_hang_up_s = Some(age);
        fleet.expect(&[(kind, "eu-0: 7 since it started")]);
        assert_eq!(fleet.overview().health, health);
        assert!(fleet.overview().findings[0].advice.contains("timeout above the hold"));
    }
    fleet.report(2, 0).gateway.last_held_hang_up_s = Some(4000.0);
    fleet.expect(&[]);
    fleet.report(2, 0).gateway.failed_kept_pushes = 2;
    fleet.report(2, 0).gateway.last_failed_kept_push_s = Some(60.0);
    fleet.expect(&[(Kind::FailedPushes, "eu-0: 2 since it started")]);
}

#[test]
fn cluster_clients_with_old_slots_are_a_finding_that_leaves_the_cluster_healthy() {
    let mut fleet = Fleet::new();
    fleet.report(2, 0).recent.commands = 1000;
    fleet.report(2, 0).recent.forwarded = 50;
    fleet.expect(&[]);
    fleet.report(2, 0).recent.forwarded = 400;
    fleet.expect(&[(Kind::Forwarding, "eu-0: forwards 40% of its commands")]);
    assert_eq!(fleet.overview().health, Severity::Healthy);
}

#[test]
fn a_machine_that_is_too_small_for_the_limit_is_a_finding_once_it_is_half_used() {
    let kinds_with = |used, room| {
        let mut fleet = Fleet::new();
        let report = fleet.report(1, 3);
        (report.replicas[0].data.used_bytes, report.replicas[0].data.max_bytes) = (used, 8000);
        report.process.room_bytes = Some(room);
        Vec::from_iter(fleet.overview().findings.iter().map(|it| it.kind))
    };
    assert_eq!(kinds_with(600, 2000), [Kind::MachineTooSmall]);
    assert_eq!(kinds_with(400, 2000), []);
    assert_eq!(kinds_with(600, 16_000), []);
}

#[test]
fn a_start_that_waits_for_its_partner_is_never_told_to_give_up_the_only_copy() {
    for can_be_trusted in [true, false] {
        let mut fleet = Fleet::new();
        fleet.kill(2, 0);
        let waiting = fleet.replica(1, 0);
        (waiting.awaited_partner, waiting.can_be_trusted) = (Some(Lane(2)), can_be_trusted);
        let findings = fleet.overview().findings;
        let finding = findings.iter().find(|it| it.kind == Kind::AwaitsPartner).unwrap();
        let said = format!("{finding:?}");
        assert_eq!(said.contains("trust-disk"), can_be_trusted, "{said}");
        assert!(said.contains("do not empty"), "{said}");
    }
}
