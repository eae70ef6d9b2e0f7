//! What becomes of a connection when it is half closed or dismissed, or when the settings change.

use std::time::Duration;

use waybill_gateway::ClientId;
use wire::{ChangedKey, Invalidations, Response};

use super::rig::{FIRST, NEAR, Rig};

fn output(rig: &Rig, client: ClientId) -> String {
    String::from_utf8(Vec::from_iter(rig.gateway.outputs(client)).concat()).unwrap()
}

/// Clients in `BCAST` mode, which have read all their replies.
fn caches(rig: &mut Rig, count: usize) -> Vec<ClientId> {
    let clients = Vec::from_iter((0..count).map(|_| rig.client()));
    clients.iter().for_each(|&it| rig.send(it, "HELLO 3\r\nCLIENT TRACKING ON BCAST\r\n"));
    rig.wait(clients[0], 2);
    for (registration, replica) in (1..).zip(NEAR) {
        let news = Invalidations { registration, prefixes: Some(1), ..Default::default() };
        rig.respond(replica, Response::Invalidations(Box::new(news)));
    }
    clients.iter().for_each(|&it| assert!(rig.listen(it, 3).ends_with("+OK\r\n")));
    clients
}

fn change(rig: &mut Rig, keys: impl IntoIterator<Item = String>) {
    let changed = keys.into_iter().map(|it| ChangedKey { key: it.into(), own_ops: Vec::new() });
    let news = Invalidations { registration: 1, changed: changed.collect(), ..Default::default() };
    rig.respond(NEAR[0], Response::Invalidations(Box::new(news)));
    rig.advance();
}

#[test]
fn caches_are_told_to_forget_everything_once_naming_the_keys_would_swamp_the_node() {
    let mut rig = Rig::new();
    let clients = caches(&mut rig, 500);
    (0..10).for_each(|_| change(&mut rig, (0..1000).map(|it| format!("{it:050}"))));
    assert!(rig.gateway.stats().usage.output_bytes < 40 << 20);
    for &client in &clients {
        let told = output(&rig, client);
        assert!(told.starts_with(">2\r\n$10\r\ninvalidate\r\n*1000\r\n"));
        assert!(told.ends_with(">2\r\n$10\r\ninvalidate\r\n_\r\n"));
    }
    rig.wait(clients[0], 10);
    change(&mut rig, ["k".into()]);
    assert!(output(&rig, clients[0]).ends_with("$1\r\nk\r\n"), "one that reads gets names");
}

#[test]
fn a_dismissed_connection_is_told_nothing_new_while_its_output_drains() {
    let mut rig = Rig::new();
    let (cache, monitor, admin) = (caches(&mut rig, 1)[0], rig.client(), rig.client());
    rig.send(monitor, "MONITOR\r\n");
    rig.send(admin, &format!("CLIENT KILL ID {cache}\r\nCLIENT KILL ID {monitor}\r\n"));
    assert_eq!(rig.wait(admin, 5), [":1", ":1"]);
    rig.send(admin, "ECHO secret\r\n");
    change(&mut rig, ["secret".into()]);
    assert_eq!([cache, monitor].map(|it| output(&rig, it).contains("secret")), [false; 2]);
}

#[test]
fn tracked_keys_count_as_unfinished_until_their_transaction_ends() {
    for (end, is_evicted) in [("", true), ("DISCARD\r\n", false)] {
        let (mut rig, key) = (Rig::new(), "k".repeat(8 << 20));
        for _ in 0..40 {
            let client = rig.client();
            rig.send(client, "CLIENT TRACKING ON\r\nMULTI\r\n");
            rig.wait(client, 3);
            rig.send(client, &format!("*2\r\n$3\r\nGET\r\n${}\r\n{key}\r\n{end}", key.len()));
            rig.wait(client, 3);
            // Without the copies, these transactions would fit.
            if is_evicted && rig.gateway.stats().connections == 20 {
                break;
            }
        }
        assert_eq!(rig.gateway.stats().evictions > 0, is_evicted);
    }
}

#[test]
fn an_applied_hold_reaches_a_connection_that_is_open() {
    let mut rig = Rig::new();
    let client = rig.client();
    let mut file = cluster::Config::default();
    file.clients.hold = Duration::from_secs(600);
    rig.gateway.set_holds(file.holds());
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.increment(client, FIRST);
    assert_eq!(rig.wait(client, 5000), [""; 0]);
}

#[test]
fn a_raised_max_request_makes_room_for_unfinished_commands() {
    let (mut rig, size) = (Rig::new(), 256 << 20);
    let limits = cluster::Limits { max_value: size, max_request: size, ..Default::default() };
    rig.gateway.set_limits(&limits);
    let request = format!("*2\r\n$4\r\nINFO\r\n${}\r\n{}", 151 << 20, "x".repeat(150 << 20));
    for _ in 0..2 {
        let client = rig.client();
        rig.send(client, &request);
        rig.wait(client, 2);
    }
    assert_eq!(rig.gateway.stats().evictions, 0);
}

#[test]
fn a_half_close_withdraws_only_a_pop_that_waits_but_a_later_close_withdraws_any() {
    use wire::Outcome::{Parked, Replied};
    for (delay, outcome, replies) in [(1, Replied, 2), (1, Parked, 0), (100, Replied, 0)] {
        let mut rig = Rig::new();
        let client = rig.client();
        rig.send(client, &format!("BLPOP {FIRST} 5\r\nPING\r\n"));
        rig.wait(client, delay);
        rig.gateway.handle_eof(rig.now, client);
        rig.wait(client, 50);
        match outcome {
            Replied => rig.count(NEAR[0], 1),
            _ => rig.tell(NEAR[0], 1, 1, outcome),
        }
        assert_eq!(rig.wait(client, 5).len(), replies);
        let mut events = std::iter::from_fn(|| rig.gateway.poll_event());
        assert!(events.any(|it| it == waybill_gateway::Event::Close(client)));
    }
}

/// A worker that closes its socket sends the same bytes, and its pop must not take a job.
#[test]
#[should_panic(expected = "the reply is owed")]
fn known_bug_a_pop_that_ends_a_half_closed_clients_input_is_answered() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, &format!("BLPOP {FIRST} 5\r\n"));
    rig.wait(client, 1);
    rig.gateway.handle_eof(rig.now, client);
    rig.count(NEAR[0], 1);
    assert!(!rig.wait(client, 5).is_empty(), "the reply is owed");
}

#[test]
fn redisson_sees_an_absent_homes_slots_pass_to_a_new_master_and_no_others_move() {
    let mut rig = Rig::in_cluster();
    let client = rig.client_at(waybill_gateway::Entrance::Cluster);
    let mut masters = |is_up: bool| {
        if !is_up {
            rig.gateway.handle_link_down(rig.now, NEAR[0]);
        }
        rig.wait(client, 50);
        rig.send(client, "CLUSTER NODES\r\n");
        let list = rig.listen(client, 5);
        let rows = list.lines().map(|it| Vec::from_iter(it.split(' '))).filter(|it| it.len() > 8);
        Vec::from_iter(rows.map(|it| format!("{} {}", it[1], it[8..].join(" "))))
    };
    assert_eq!(masters(true), ["n0:6380@0 0-8191", "n1:6380@0 8192-16383"]);
    assert_eq!(masters(false), ["n1:16380@0 0-8191", "n1:6380@0 8192-16383"]);
}

/// These are Redis's replies.
#[test]
fn client_reply_on_is_always_answered() {
    for (commands, replies) in [
        ("CLIENT REPLY SKIP\r\nCLIENT REPLY ON", &["+OK", "+PONG"][..]),
        ("CLIENT REPLY OFF\r\nCLIENT REPLY SKIP\r\nCLIENT REPLY ON", &["+OK", "+PONG"]),
        ("CLIENT REPLY OFF\r\nCLIENT REPLY SKIP\r\nRESET", &["+RESET", "+PONG"]),
        ("CLIENT REPLY SKIP\r\nRESET", &["+PONG"]),
    ] {
        let mut rig = Rig::new();
        let client = rig.client();
        rig.send(client, &format!("{commands}\r\nPING\r\n"));
        assert_eq!(rig.wait(client, 2), replies, "{commands}");
    }
}

#[test]
fn reset_keeps_the_name_of_the_library() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, "CLIENT SETINFO LIB-NAME GlidePy\r\nRESET\r\nCLIENT INFO\r\n");
    assert!(rig.listen(client, 5).contains("lib-name=GlidePy"));
}
