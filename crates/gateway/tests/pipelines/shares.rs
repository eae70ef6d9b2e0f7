//! Which shards one node of many asks, for a cluster client's commands that name no key.

use cluster::{Lane, ShardId, SlotSet, slots_of};
use waybill_gateway::{ClientId, Entrance, ReplicaId};
use wire::{Holdings, Request, Response, Time};

use super::rig::Rig;

const SHARDS: usize = 8;

fn replica(shard: usize) -> ReplicaId {
    ReplicaId { shard: ShardId(shard), lane: Lane(0) }
}

/// The home of shard 5, with every other home well.
fn start() -> Rig {
    let mut rig = Rig::in_cluster_of(SHARDS, 5);
    (2..SHARDS).for_each(|shard| rig.open(replica(shard), Default::default()));
    rig.requests();
    rig
}

fn shards_asked(rig: &mut Rig, command: &str) -> Vec<usize> {
    let client = rig.client_at(Entrance::Cluster);
    shards_asked_by(rig, client, command)
}

fn shards_asked_by(rig: &mut Rig, client: ClientId, command: &str) -> Vec<usize> {
    rig.send(client, &format!("{command}\r\n"));
    rig.advance();
    let requests = std::iter::from_fn(|| rig.gateway.poll_request());
    let is_work = |it: &Request| matches!(it, Request::Read(_) | Request::Reserve(_));
    requests.filter(|(_, request)| is_work(request)).map(|(replica, _)| replica.shard.0).collect()
}

#[test]
fn a_node_lists_the_keys_of_three_shards_but_counts_and_flushes_only_its_own() {
    for (command, shards) in
        [("KEYS *", &[5, 6, 7][..]), ("SCAN 0", &[5]), ("DBSIZE", &[5]), ("FLUSHALL", &[5])]
    {
        assert_eq!(shards_asked(&mut start(), command), shards, "{command}");
    }
}

#[test]
fn a_node_that_started_after_a_move_lists_the_slots_that_its_shard_once_had() {
    let mut rig = start();
    let former = SlotSet::from(slots_of(ShardId(1), SHARDS));
    let owned = cluster::founding_slots(ShardId(5), SHARDS);
    let as_of = Time::from_nanos(1);
    let holdings = Holdings { as_of, owned, former: Some(former), ..Holdings::default() };
    rig.respond(replica(5), Response::Holdings(holdings));
    assert_eq!(shards_asked(&mut rig, "KEYS *"), [1, 5, 6, 7]);
    assert_eq!(shards_asked(&mut rig, "SCAN 0"), [1]);
}

fn is_refused(rig: &mut Rig, client: ClientId, command: &str) -> bool {
    rig.send(client, &format!("{command}\r\n"));
    rig.listen(client, 1).contains("list of masters")
}

#[test]
fn a_list_from_an_outage_names_a_master_that_always_refuses_to_count_or_flush() {
    for command in ["FLUSHALL", "FLUSHDB", "DBSIZE"] {
        let mut rig = start();
        let [asker, client] = [(); 2].map(|()| rig.client_at(Entrance::Cluster));
        let names_marker = |rig: &mut Rig| {
            rig.advance();
            let has =
                [("Lettuce", " n0:16380@"), ("Redisson", " n2:16380@")].map(|(library, marker)| {
                    rig.send(
                        asker,
                        &format!("CLIENT SETINFO LIB-NAME {library}\r\nCLUSTER NODES\r\n"),
                    );
                    rig.listen(asker, 1).contains(marker)
                });
            assert_eq!(has[0], has[1]);
            has[0]
        };
        rig.gateway.handle_link_down(rig.now, replica(3));
        assert!(names_marker(&mut rig) && is_refused(&mut rig, client, command));
        rig.open(replica(3), Default::default());
        assert!(!names_marker(&mut rig) && !is_refused(&mut rig, client, command));
        let marker = rig.client_at(Entrance::Marker);
        assert!((0..3).all(|_| is_refused(&mut rig, marker, command)));
    }
}

/// The home of shard 3 has been away, and a client still brings its keys here.
fn bypass() -> (Rig, ClientId) {
    let mut rig = start();
    rig.gateway.handle_link_down(rig.now, replica(3));
    rig.advance();
    rig.open(replica(3), Default::default());
    let mut keys = (0..).map(|number| format!("key{number}"));
    let key =
        keys.find(|it| slots_of(ShardId(3), SHARDS).contains(&cluster::slot_of(it.as_bytes())));
    let stale = rig.client_at(Entrance::Cluster);
    rig.increment(stale, &key.unwrap());
    rig.wait(stale, 5);
    rig.count(replica(3), 1);
    assert_eq!(rig.wait(stale, 1), [":1"]);
    (rig, stale)
}

#[test]
fn a_connection_that_still_brings_the_keys_of_a_home_that_is_back_is_told_to_reload() {
    let (mut rig, stale) = bypass();
    let current = rig.client_at(Entrance::Cluster);
    assert!(is_refused(&mut rig, stale, "FLUSHALL"));
    assert!(!is_refused(&mut rig, current, "FLUSHALL"));
}

#[test]
fn such_a_connection_lists_the_keys_of_that_shard_too() {
    for (command, shards) in [("KEYS *", &[3, 5, 6, 7][..]), ("SCAN 0", &[3])] {
        let (mut rig, stale) = bypass();
        assert_eq!(shards_asked_by(&mut rig, stale, command), shards, "{command}");
    }
}
