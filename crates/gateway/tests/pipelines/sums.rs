//! A cluster client adds up all masters' answers to `SCAN` or `KEYS`, and must not get a short sum.

use std::time::Duration;

use cluster::{SlotMap, SlotSet};
use waybill_gateway::{ClientId, Entrance};
use wire::{Holdings, Response, Status, Time};

use super::rig::{NEAR, Rig, open};

/// Longer than any refusal that only waits for time to pass.
const LONG_AFTER: u64 = 40_000;

fn connect(rig: &mut Rig) -> ClientId {
    rig.client_at(Entrance::Cluster)
}

fn ask_for_list(rig: &mut Rig, client: ClientId) {
    rig.send(client, "CLUSTER SLOTS\r\n");
    rig.wait(client, 1);
}

/// The error with which the node refuses to add its share, if it does.
fn refusal(rig: &mut Rig, client: ClientId, command: &str) -> Option<String> {
    rig.send(client, &format!("{command}\r\n"));
    rig.wait(client, 50).pop()
}

fn refusal_on_new_connection(rig: &mut Rig, command: &str) -> Option<String> {
    let client = connect(rig);
    refusal(rig, client, command)
}

/// Returns a connection that was given a list without the other master, which has long been back.
fn give_list_during_outage(rig: &mut Rig) -> ClientId {
    let client = connect(rig);
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.wait(client, 1);
    ask_for_list(rig, client);
    rig.open(NEAR[0], Duration::ZERO);
    rig.wait(client, LONG_AFTER);
    client
}

/// Returns a connection from before a move, long ago, of slots from this node's shard to the other.
fn give_slots_away(rig: &mut Rig) -> ClientId {
    let client = connect(rig);
    let mut map = SlotMap::even(2);
    for as_of in [1, 2].map(Time::from_nanos) {
        for replica in NEAR {
            let owned = map.slots(replica.shard).clone();
            rig.respond(
                replica,
                Response::Holdings(Holdings { as_of, owned, ..Holdings::default() }),
            );
        }
        map.assign(&SlotSet::from(8192..9000), NEAR[0].shard);
        rig.wait(client, LONG_AFTER);
    }
    client
}

#[test]
fn a_list_of_masters_from_an_outage_is_refused_until_it_is_replaced() {
    let mut rig = Rig::in_cluster();
    let client = give_list_during_outage(&mut rig);
    for command in ["SCAN 0", "KEYS *", "DBSIZE", "FLUSHALL"] {
        assert_eq!(refusal(&mut rig, client, command).unwrap(), "-CLUSTERDOWN");
        assert_eq!(refusal_on_new_connection(&mut rig, command).unwrap(), "-CLUSTERDOWN");
    }

    // Another client of the same host is served, and vouches only for itself.
    let other = connect(&mut rig);
    ask_for_list(&mut rig, other);
    assert_eq!(refusal(&mut rig, other, "SCAN 0"), None);
    assert!(refusal_on_new_connection(&mut rig, "SCAN 0").is_some());

    ask_for_list(&mut rig, client);
    assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0"), None);
}

#[test]
fn such_a_list_outlives_the_connection_that_brought_it() {
    let mut rig = Rig::in_cluster();
    let client = give_list_during_outage(&mut rig);
    rig.gateway.handle_closed(rig.now, client);
    let other = connect(&mut rig);
    ask_for_list(&mut rig, other);
    for _ in 0..2 {
        assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0").unwrap(), "-CLUSTERDOWN");
    }
    ask_for_list(&mut rig, other);
    assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0"), None);
}

/// The neighbour that it names as a stand-in may still reach the home, and so leave its shard out.
#[test]
fn a_node_that_misses_a_home_refuses_for_as_long_as_it_does() {
    let mut rig = Rig::in_cluster();
    let client = connect(&mut rig);
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.wait(client, LONG_AFTER);
    assert_eq!(refusal(&mut rig, client, "SCAN 0").unwrap(), "-ERR");
}

#[test]
fn a_sum_that_may_have_begun_before_a_move_is_refused_however_late() {
    let mut rig = Rig::in_cluster();
    let older = give_slots_away(&mut rig);
    assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0").unwrap(), "-CLUSTERDOWN");
    assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0"), None);
    assert_eq!(refusal(&mut rig, older, "KEYS *").unwrap(), "-CLUSTERDOWN");
    assert_eq!(refusal(&mut rig, older, "KEYS *"), None);
}

#[test]
fn a_node_that_has_restarted_cannot_know_which_lists_it_gave() {
    for (start, first) in [(1, None), (2, Some("-CLUSTERDOWN"))] {
        let mut rig = Rig::in_cluster_at_start(start);
        let client = connect(&mut rig);
        rig.wait(client, LONG_AFTER);
        assert_eq!(refusal(&mut rig, client, "SCAN 0").as_deref(), first);
        assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0"), None);
    }
}

/// The other master has been away, long ago. This node gave no list then, but others may have.
fn former_stand_in() -> Rig {
    let mut rig = Rig::in_cluster();
    let client = rig.client();
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.wait(client, 1);
    rig.open(NEAR[0], Duration::ZERO);
    rig.wait(client, LONG_AFTER);
    rig
}

/// Jedis sends a pattern with a tag only to the node that its list names for that.
#[test]
fn a_former_stand_in_refuses_a_sum_whoever_gave_the_list() {
    for command in ["SCAN 0", "KEYS *", "KEYS {bar}*", "DBSIZE", "FLUSHALL"] {
        let mut rig = former_stand_in();
        assert_eq!(refusal_on_new_connection(&mut rig, command).unwrap(), "-CLUSTERDOWN");
        assert_eq!(refusal_on_new_connection(&mut rig, "SCAN 0"), None);
    }
}

fn older_than_a_restart() -> (Rig, ClientId) {
    let mut rig = Rig::in_cluster();
    let client = connect(&mut rig);
    ask_for_list(&mut rig, client);
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.wait(client, 1);
    rig.open(NEAR[0], Duration::ZERO);
    rig.wait(client, LONG_AFTER);
    (rig, client)
}

/// To this node, a client that has reloaded its list through another looks like one that has dropped a master.
#[test]
#[should_panic(expected = "bug 15")]
fn known_bug_15_a_client_that_has_reloaded_its_list_elsewhere_is_served_in_the_end() {
    let (mut rig, client) = older_than_a_restart();
    let is_served = (0..3).any(|_| refusal(&mut rig, client, "SCAN 0").is_none());
    assert!(is_served, "bug 15: it is refused until it asks this node");
}

/// ioredis drops a master whose connection closes, with no new list, and does not reload on `CLUSTERDOWN`.
#[test]
fn a_connection_that_is_older_than_a_restart_is_refused_until_its_host_asks_for_the_list() {
    let (mut rig, client) = older_than_a_restart();
    for _ in 0..3 {
        assert_eq!(refusal(&mut rig, client, "SCAN 0").unwrap(), "-CLUSTERDOWN");
    }
    let other = connect(&mut rig);
    ask_for_list(&mut rig, other);
    assert_eq!(refusal(&mut rig, client, "SCAN 0"), None);
}

/// It has closed no connection, so a client whose list is whole has no reason to ask for another.
#[test]
fn a_home_that_only_took_no_writes_for_a_while_gets_a_connection_refused_once() {
    let mut rig = Rig::in_cluster();
    let client = connect(&mut rig);
    rig.wait(client, 1);
    rig.respond(NEAR[0], Response::Status(Status { term: None, ..open() }));
    rig.wait(client, 1);
    rig.respond(NEAR[0], Response::Status(open()));
    rig.wait(client, LONG_AFTER);
    assert_eq!(refusal(&mut rig, client, "SCAN 0").unwrap(), "-CLUSTERDOWN");
    assert_eq!(refusal(&mut rig, client, "SCAN 0"), None);
}

/// go-redis sends a whole pipeline again if its first reply is `CLUSTERDOWN`.
#[test]
fn a_refused_sum_invites_no_repeat_of_a_write_behind_it() {
    for (behind, first) in [("INCR foo", "-UNKNOWN"), ("PING", "-CLUSTERDOWN")] {
        let mut rig = former_stand_in();
        let client = connect(&mut rig);
        rig.send(client, &format!("DBSIZE\r\n{behind}\r\n"));
        assert_eq!(rig.wait(client, 50)[0], first);
    }
}

#[test]
fn a_refused_sum_keeps_its_text_for_a_client_that_may_be_go_redis() {
    let mut rig = former_stand_in();
    let client = connect(&mut rig);
    rig.send(client, "dbsize\r\n");
    assert!(rig.listen(client, 50).starts_with("-CLUSTERDOWN\ta node"));
}

/// To the node, this client has reloaded its list from another node, as it was told to.
#[test]
#[should_panic(expected = "bug 15")]
fn known_bug_15_a_client_that_keeps_its_old_list_is_refused_again() {
    let mut rig = former_stand_in();
    let client = connect(&mut rig);
    assert_eq!(refusal(&mut rig, client, "KEYS {bar}*").unwrap(), "-CLUSTERDOWN");
    let again = refusal(&mut rig, client, "KEYS {bar}*").unwrap();
    assert_ne!(again, "*0", "bug 15: the tag's shard was not asked");
}
