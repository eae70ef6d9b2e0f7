//! The history on a disk that is slow, or short of room.

use store::SimulatedDisk;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

const MIB: u64 = 1 << 20;

fn history_on(disk: &SimulatedDisk) -> History {
    History::open_at(
        Arc::new(disk.clone()),
        Config { size: 8 * MIB, log_size: 4 * MIB },
        Time::ZERO,
    )
    .unwrap()
}

/// Hands over the envelope with this stamp, for a shard that has so much data.
fn apply(history: &History, stamp: u64, records: Vec<u8>, data_bytes: u64) {
    let through = Time::from_nanos(stamp);
    let batch =
        Batch { after: through.previous(), through, series: [records, Vec::new(), Vec::new()] };
    history.accept(vec![batch], through, data_bytes);
}

/// So many bytes that do not compress.
fn noise(bytes: u64) -> Vec<u8> {
    (0..bytes / 8).flat_map(|it| xxh3_64(&it.to_le_bytes()).to_le_bytes()).collect()
}

#[test]
fn a_large_segment_that_was_pushed_out_is_not_copied_again_until_it_fits() {
    let disk = SimulatedDisk::default();
    let (history, peer) = (history_on(&disk), history_on(&SimulatedDisk::default()));
    peer.set_size(16 * MIB);
    for (stamp, bytes) in [(1, 3 * MIB), (2, 2 * MIB)] {
        for replica in [&history, &peer] {
            apply(replica, stamp, noise(bytes), 0);
            replica.sync().unwrap();
        }
    }
    assert_eq!(history.status().whole_after[0].nanos(), 1);
    assert_eq!(history.wants(), []);

    // A start has forgotten its size, and learns it from one copy.
    let config = Config { size: 8 * MIB, log_size: 4 * MIB };
    let history = History::open_at(Arc::new(disk), config, Time::from_nanos(2)).unwrap();
    history.fill_from(|want| Ok(peer.lend(want))).unwrap();
    assert_eq!(history.wants(), []);

    history.set_size(16 * MIB);
    history.write().unwrap();
    history.fill_from(|want| Ok(peer.lend(want))).unwrap();
    history.write().unwrap();
    assert_eq!(history.status().whole_after[0], Time::ZERO);
}

#[test]
fn it_leaves_room_for_the_log_and_the_next_checkpoint() {
    let disk = SimulatedDisk::default();
    disk.set_capacity(Some(8 * MIB));
    let history = history_on(&disk);
    for stamp in 1..=200 {
        apply(&history, stamp, noise(32 << 10), 2 * MIB);
        history.write().unwrap();
    }
    assert!((MIB / 2..=MIB).contains(&disk.used_bytes()));
    apply(&history, 201, Vec::new(), 4 * MIB);
    history.write().unwrap();
    assert!(disk.used_bytes() <= 8 * MIB / SHARE_OF_SMALL_DISK);
}

#[test]
fn it_gives_way_to_the_nodes_other_replicas_too() {
    let disk = SimulatedDisk::default();
    disk.set_capacity(Some(8 * MIB));
    let history = history_on(&disk);
    for stamp in 1..=200 {
        apply(&history, stamp, noise(32 << 10), 2 * MIB);
        history.write().unwrap();
    }
    assert!(disk.used_bytes() >= MIB / 2);
    history.leave_to_neighbours(2 * MIB);
    history.write().unwrap();
    assert!(disk.used_bytes() <= 8 * MIB / SHARE_OF_SMALL_DISK);
}

#[test]
fn what_a_stalled_disk_cannot_take_is_a_gap_until_a_peer_fills_it() {
    let [history, peer] = [(); 2].map(|()| history_on(&SimulatedDisk::default()));
    for stamp in 1..=70 {
        [&history, &peer].into_iter().for_each(|it| apply(it, stamp, vec![0; MIB as usize], 0));
        peer.write().unwrap();
    }
    history.write().unwrap();
    assert_eq!(history.status().dropped_bytes, 6 * MIB);
    assert_eq!(history.wants()[0].span, Span { after: 64, through: 70 });
    history.fill_from(|want| Ok(peer.lend(want))).unwrap();
    assert_eq!(history.wants(), []);
}

#[test]
fn a_legacy_is_copied_as_a_gap_is_and_outlasts_a_restart() {
    let disk = SimulatedDisk::default();
    let (heir, closed) = (history_on(&disk), history_on(&SimulatedDisk::default()));
    (1..=9).for_each(|stamp| apply(&closed, stamp, vec![7; 100], 0));
    heir.adopt(Legacy { shard: 3, end: Time::from_nanos(8) }).unwrap();
    let whole = heir.wants()[0];
    assert_eq!((whole.legacy, whole.span), (Some(3), Span { after: 0, through: 8 }));
    heir.fill_from(|want| Ok(closed.lend(Want { legacy: None, ..want }))).unwrap();
    let heir = history_on(&disk);
    assert_eq!((heir.wants(), heir.status().legacies), (Vec::new(), 1));
    assert_eq!(heir.lend(whole).unwrap(), closed.lend(Want { legacy: None, ..whole }).unwrap());
}

#[test]
fn an_empty_history_awaits_a_copy_from_when_its_replica_takes_a_peers_state() {
    let history = history_on(&SimulatedDisk::default());
    assert_eq!((history.uncopied(), history.wants()), (None, Vec::new()));
    history.accept(Vec::new(), Time::from_nanos(70), 0);
    apply(&history, 71, vec![7], 0);
    assert_eq!(history.uncopied(), Some(Time::from_nanos(70)));
    history.note_copied(Time::from_nanos(70));
    apply(&history, 72, vec![7], 0);
    assert_eq!(history.uncopied(), None);
}

#[test]
fn the_time_of_an_undone_restore_is_a_gap_that_no_peer_is_lent_and_no_restart_forgets() {
    let disk = SimulatedDisk::default();
    let before = history_on(&disk);
    (1..=5).for_each(|stamp| apply(&before, stamp, vec![7], 0));
    before.sync().unwrap();
    History::note_undo(Arc::new(disk.clone())).unwrap();
    for first_current in [8, 10] {
        let history = history_on(&disk);
        (1..=10).for_each(|stamp| apply(&history, stamp, vec![7], 0));
        history.inbox().first_current = Some(Time::from_nanos(first_current));
        let query = Query { after: Time::ZERO, ..Query::for_nothing() };
        assert_eq!(history.search(&query, None).unwrap().gaps, [Span { after: 5, through: 8 }]);

        let rebuilt = history_on(&SimulatedDisk::default());
        rebuilt.accept(Vec::new(), Time::from_nanos(10), 0);
        rebuilt.write().unwrap();
        rebuilt.fill_from(|want| Ok(history.lend(want))).unwrap();
        assert!(rebuilt.wants().iter().map(|it| it.span).eq([Span { after: 5, through: 8 }; 3]));
    }
}

/// It has no slots and no record up to time 100, and has been running since `started`.
fn whole_after_of_a_shard_without_slots(started: u64) -> u64 {
    let config = Config { size: 8 * MIB, log_size: 4 * MIB };
    let disk = Arc::new(SimulatedDisk::default());
    let history = History::open_at(disk, config, Time::from_nanos(100)).unwrap();
    let keyspace = keyspace::Keyspace::new(0..0);
    let mut state = replica::State::new(0..0, keyspace, Default::default());
    let cold_start = Some(Time::from_nanos(started));
    let payload = replica::Payload { cold_start, ..replica::Payload::empty() };
    state.apply(Time::from_nanos(100), prost::Message::encode_to_vec(&payload).into());
    let (keyspace, tables) = (state.keyspace.clone(), state.tables.clone());
    let snapshot = replica::Snapshot { cut: Default::default(), keyspace, tables };
    let view = View { snapshot, now: Time::from_nanos(100), is_behind: false };
    let route = cluster::JobRoute { into: vec!["queue".into()], ..Default::default() };
    let question = Some(Question::Trace(query::Trace { route, jobs: vec![1] }));
    let found = history.search(&Query { question, ..Query::default() }, Some(&view)).unwrap();
    found.whole_after().nanos()
}

#[test]
fn a_shard_without_a_routes_keys_may_have_had_them_until_its_last_cold_start() {
    assert_eq!([20, 90].map(whole_after_of_a_shard_without_slots), [20, 90]);
}
