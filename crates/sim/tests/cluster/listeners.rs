//! What stock subscribers and client-side caches need in order to get through cuts, moves and restarts.

use gateway::Entrance;
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Crash, Side};

use super::events::plan;
use super::script::{Script, millis};

const NOTHING: [&str; 0] = [];

impl Script {
    /// Opens a connection to a cluster address, and waits for each command's reply.
    fn master(&mut self, node: usize, commands: &[&str]) -> ConnectionId {
        let line = self.connect_raw_at(node, Entrance::Cluster);
        commands.iter().for_each(|command| _ = self.call(line, command));
        line
    }
}

#[test]
fn a_subscribe_in_a_long_cut_gets_no_error_and_a_librarys_waits_for_the_heal() {
    let mut script = Script::new(plan());
    script.cut_off(0);
    let [named, holding, bare] =
        ["CLIENT SETINFO LIB-NAME ioredis", "WB.HOLD 600000", "PING"].map(|greeting| {
            let line = script.connect_raw(0);
            script.call(line, greeting);
            script.send_raw(line, &["SUBSCRIBE news".into()]);
            line
        });
    script.wait(35_000);
    for line in [named, holding, bare] {
        assert_eq!(script.heard_within(line, 1), NOTHING);
        assert_eq!(script.is_open(line), line != bare);
    }
    script.heal();
    script.wait(8000);
    assert_eq!(script.call_at(1, "PUBLISH news back"), "2");
    for line in [named, holding] {
        assert_eq!(script.heard_within(line, 300), ["subscribe news 1", "message news back"]);
    }
}

#[test]
fn each_notification_comes_from_one_master_also_while_a_home_is_away() {
    let mut script = Script::new(plan());
    let keys = [0, 1].map(|shard| script.tag(shard));
    script.wait(4000);
    script.call_at(1, "CONFIG SET notify-keyspace-events E$");
    let subscribe = ["SUBSCRIBE __keyevent@0__:set"];
    let expect = |script: &mut Script, shares: &[(ConnectionId, &[String])]| {
        keys.iter().for_each(|key| assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK"));
        for &(line, share) in shares {
            let events = share.iter().map(|key| format!("message __keyevent@0__:set {key}"));
            assert_eq!(script.heard_within(line, 500), Vec::from_iter(events));
        }
    };
    let [first, second] = [0, 3].map(|node| script.master(node, &subscribe));
    let plain = script.subscriber(0, "subscribe", &["__keyevent@0__:set".into()]);
    expect(&mut script, &[(first, &keys[..1]), (second, &keys[1..]), (plain, &keys)]);

    script.crash(3, Crash::Kill);
    script.wait(3000);
    expect(&mut script, &[(first, &keys), (plain, &keys)]);
    script.start(3);
    script.wait(8000);
    assert!(!script.is_open(first), "it must learn that it no longer gets them all");

    let [first, second] = [0, 3].map(|node| script.master(node, &subscribe));
    script.move_slot_of(&keys[0], 0, 1);
    expect(&mut script, &[(first, &[]), (second, &keys), (plain, &keys)]);
    assert!(script.is_open(first));
}

/// Returns a key of the second shard, and a subscriber to its events at each master.
fn subscribe_at_both_masters(script: &mut Script) -> (String, [ConnectionId; 2]) {
    script.wait(4000);
    script.call_at(1, "CONFIG SET notify-keyspace-events E$");
    (script.tag(1), [0, 3].map(|node| script.master(node, &["SUBSCRIBE __keyevent@0__:set"])))
}

#[test]
fn a_notification_is_not_repeated_by_a_master_that_takes_a_running_home_for_absent() {
    let mut script = Script::new(plan());
    let (key, lines) = subscribe_at_both_masters(&mut script);
    script.cut(0, 3);
    script.cut(3, 0);
    script.wait(4000);
    assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK");
    let heard = lines.map(|line| script.heard_within(line, 3000)).concat();
    assert_eq!(heard.len(), 1, "{heard:?}");
    assert!(!script.is_open(lines[1]), "one that hears only the home must learn that it missed it");
}

#[test]
fn a_stand_in_disconnects_its_listeners_once_the_home_has_taken_their_events_back() {
    let mut script = Script::new(plan());
    script.wait(4000);
    script.call_at(1, "CONFIG SET notify-keyspace-events E$");
    let key = script.tag(1);
    script.cut(0, 3);
    script.cut(3, 0);
    script.wait(4000);
    let [first, second] = [0, 3].map(|it| script.master(it, &["SUBSCRIBE __keyevent@0__:set"]));
    assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK");
    assert_eq!(script.heard_within(second, 1000).len(), 1);
    assert!(script.heard_within(first, 1).is_empty() && !script.is_open(first));
}

/// The first shard decides, and publishes the events of the second's key.
#[test]
fn a_guests_notification_comes_from_the_master_that_its_own_shard_has_named() {
    for is_home_dead in [false, true] {
        let mut script = Script::new(plan());
        let (key, lines) = subscribe_at_both_masters(&mut script);
        let other = script.tag(0);
        let writer = script.connect_raw(1);
        let write = |script: &mut Script| {
            let transaction =
                ["MULTI", &format!("RPUSH {other} 1"), &format!("SET {key} 1"), "EXEC"];
            assert!(transaction.map(|it| script.call(writer, it))[3].ends_with(" OK"));
            lines.map(|line| script.heard_within(line, 1000).len())
        };
        assert_eq!(write(&mut script), [0, 1]);
        if is_home_dead {
            script.crash(3, Crash::Kill);
        } else {
            script.cut(0, 3);
            script.cut(3, 0);
        }
        script.wait(4000);
        let heard = write(&mut script);
        assert_eq!(heard.iter().sum::<usize>(), 1, "{heard:?}, dead: {is_home_dead}");
    }
}

#[test]
fn each_notification_comes_once_while_its_home_stops() {
    let mut script = Script::new(plan());
    let (tag, lines) = subscribe_at_both_masters(&mut script);
    let writer = script.connect_raw(1);
    let keys = Vec::from_iter((100..300).map(|it| format!("{tag}{it}")));
    for (index, key) in keys.iter().enumerate() {
        if index == 30 {
            script.leave(3);
        }
        script.send_raw(writer, &[format!("SET {key} 1")]);
        script.wait(10);
    }
    let mut heard = lines.map(|line| script.heard_within(line, 2000)).concat();
    heard.sort();
    assert_eq!(
        heard,
        Vec::from_iter(keys.iter().map(|it| format!("message __keyevent@0__:set {it}")))
    );
    assert_eq!(lines.map(|it| script.is_open(it)), [true, false]);
}

#[test]
fn each_notification_comes_once_while_its_home_returns() {
    let mut script = Script::new(plan());
    let (tag, [stand_in, _]) = subscribe_at_both_masters(&mut script);
    script.crash(3, Crash::Kill);
    script.wait(3000);
    script.start(3);
    let [writer, home] = [script.connect_raw(1), script.connect_raw_at(3, Entrance::Cluster)];
    script.send_raw(home, &["SUBSCRIBE __keyevent@0__:set".into()]);
    let keys = Vec::from_iter((100..700).map(|it| format!("{tag}{it}")));
    for key in &keys {
        script.send_raw(writer, &[format!("SET {key} 1")]);
        script.wait(10);
    }
    let mut heard = [stand_in, home].map(|line| script.payloads(line, 2000)).concat();
    heard.retain(|it| it.starts_with(&tag));
    assert_eq!(heard, keys);
    assert_eq!([stand_in, home].map(|it| script.is_open(it)), [false, true]);
}

#[test]
fn a_home_whose_replica_is_absent_leaves_the_notifications_to_its_stand_in() {
    let mut script = Script::new(plan());
    let (key, [stand_in, early]) = subscribe_at_both_masters(&mut script);
    script.stall_thread(3, Side::Replicas, millis(20_000));
    script.wait(4000);
    assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK");
    assert_eq!([stand_in, early].map(|it| script.heard_within(it, 1000).len()), [1, 0]);
    assert!(!script.is_open(early));
    let late = script.master(3, &["SUBSCRIBE __keyevent@0__:set"]);
    assert_eq!(script.call_at(1, &format!("SET {key} 2")), "OK");
    assert_eq!([stand_in, late].map(|it| script.heard_within(it, 1000).len()), [1, 0]);
    assert!(script.is_open(stand_in) && script.is_open(late));
}

/// A stand-in cannot know which events the home had yet to send. That connection breaks, as it does in Redis Cluster.
#[test]
fn limit_a_notification_dies_with_the_home_that_had_yet_to_send_it() {
    let mut script = Script::new(plan());
    let (key, lines) = subscribe_at_both_masters(&mut script);
    assert_eq!(script.call_at(1, &format!("SET {key} 0")), "OK");
    let heard = lines.map(|line| script.heard_within(line, 1000)).concat();
    assert_eq!(heard.iter().filter(|it| it.ends_with(&key)).count(), 1, "{heard:?}");
    script.call(lines[1], "SUBSCRIBE bulk");
    script.stop_reading(lines[1], millis(5000));
    (0..4).for_each(|_| _ = script.call_at(1, "PUBLISH bulk unread"));
    assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK");
    script.wait(300);
    script.crash(3, Crash::PowerLoss);
    let heard = lines.map(|line| script.heard_within(line, 5000)).concat();
    assert!(!heard.iter().any(|it| it.ends_with(&key)), "{heard:?}");
}

#[test]
fn a_marker_sends_the_notifications_of_a_home_that_its_list_lacks_once_that_is_back() {
    let mut script = Script::new(super::resized_feeds::plan(3));
    let keys = [0, 1, 2].map(|shard| script.tag(shard));
    script.wait(4000);
    script.call_at(1, "CONFIG SET notify-keyspace-events E$");
    let subscribe = ["SUBSCRIBE __keyevent@0__:set"];
    script.crash(3, Crash::Kill);
    script.wait(3000);
    let marker = script.connect_raw_at(0, Entrance::Marker);
    script.call(marker, subscribe[0]);
    for is_back in [false, true] {
        if is_back {
            script.start(3);
            script.wait(8000);
        }
        let [first, third] = [0, 6].map(|node| script.master(node, &subscribe));
        keys.iter().for_each(|key| assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK"));
        let mut heard = [first, third, marker].map(|it| script.heard_within(it, 500)).concat();
        let mut events = keys.each_ref().map(|key| format!("message __keyevent@0__:set {key}"));
        heard.sort();
        events.sort();
        assert_eq!(heard, events, "back: {is_back}");
    }
}

#[test]
fn only_a_lettuce_that_hears_notifications_is_told_of_a_home_that_is_away() {
    let mut script = Script::new(plan());
    script.wait(4000);
    let name = "CLIENT SETINFO LIB-NAME Lettuce";
    let [asker, home] = [0, 3].map(|node| script.master(node, &["HELLO 3", name]));
    let id = script.call(home, "CLUSTER MYID");
    script.crash(3, Crash::Kill);
    script.wait(3000);
    assert!(!script.call(asker, "CLUSTER NODES").contains(&id));
    script.call(asker, "SUBSCRIBE __keyevent@0__:set");
    script.wait(1000);
    assert!(script.call(asker, "CLUSTER NODES").contains(&id));
    let other = script.master(0, &["CLIENT SETINFO LIB-NAME other"]);
    assert!(!script.call(other, "CLUSTER NODES").contains(&id));
}

#[test]
fn a_marker_is_a_master_to_lettuce_only_while_it_has_a_slot() {
    let mut script = Script::new(plan());
    script.wait(4000);
    let marker = script.connect_raw_at(0, Entrance::Marker);
    script.call(marker, "CLIENT SETINFO LIB-NAME Lettuce");
    script.crash(3, Crash::Kill);
    script.wait(3000);
    assert!(script.call(marker, "CLUSTER NODES").contains(" myself,master "));
    script.start(3);
    script.wait(8000);
    let nodes = script.call(marker, "CLUSTER NODES");
    assert!(nodes.contains(" myself ") && nodes.matches("master").count() == 2, "{nodes}");
}

#[test]
fn lettuce_is_told_each_key_that_it_must_forget() {
    for options in ["", " BCAST"] {
        let mut script = Script::new(plan());
        let line = script.connect_raw(0);
        let tracking = format!("CLIENT TRACKING ON{options}");
        for command in ["HELLO 3", "CLIENT SETINFO LIB-NAME Lettuce", &tracking] {
            script.call(line, command);
        }
        let losses: [fn(&mut Script); 2] = [|it| _ = it.call_at(1, "FLUSHALL"), |it| it.cut_off(0)];
        for lose in losses {
            script.call_at(1, "SET k 1");
            script.heard_within(line, 500);
            assert_eq!(script.call(line, "GET k"), "1");
            lose(&mut script);
            assert!(script.heard_within(line, 3000).contains(&"invalidate k".into()), "{options}");
        }
    }
}

#[test]
fn a_subscriber_that_lags_behind_a_move_neither_misses_nor_repeats_a_notification() {
    for laggard in 0..2 {
        let mut script = Script::new(plan());
        let key = script.tag(0);
        script.wait(4000);
        script.call_at(1, "CONFIG SET notify-keyspace-events K$");
        let subscribe = ["SUBSCRIBE bulk", "PSUBSCRIBE __keyspace@0__:*"];
        let lines = [0, 3].map(|node| script.master(node, &subscribe));
        script.stop_reading(lines[laggard], millis(7000));
        for _ in 0..4 {
            script.call_at(1, "PUBLISH bulk unread");
        }
        script.call_at(1, &format!("SET {key} 1"));
        script.move_slot_of(&key, 0, 1);
        script.call_at(1, &format!("APPEND {key} 1"));
        script.wait(7000);
        for (line, event) in lines.into_iter().zip(["set", "append"]) {
            let mut heard = script.heard_within(line, 1);
            heard.retain(|it| it.starts_with("pmessage"));
            assert_eq!(heard, [format!("pmessage __keyspace@0__:* __keyspace@0__:{key} {event}")]);
        }
    }
}

#[test]
fn a_subscriber_to_notifications_is_disconnected_once_when_there_is_a_new_master() {
    let mut script = Script::new(super::resized_feeds::plan(1));
    script.call_at(1, "CONFIG SET notify-keyspace-events E$");
    script.add_shard(vec![3, 4, 5]);
    (0..3).for_each(|node| assert!(script.reload(node)));
    for node in 3..6 {
        script.install_file(node);
        script.start(node);
        script.add_to_balancer(node);
    }
    script.wait(8000);
    let subscribe = ["SUBSCRIBE __keyevent@0__:set"];
    let early = script.master(0, &subscribe);
    let other = script.master(0, &["SUBSCRIBE news"]);
    let plain = script.subscriber(0, "subscribe", &["__keyevent@0__:set".into()]);
    script.move_slot_of("a", 0, 1);
    assert!(!script.is_open(early), "it must learn that it no longer gets them all");

    let lines = [0, 3].map(|node| script.master(node, &subscribe));
    script.move_slot_of("b", 0, 1);
    for key in ["a", "b", "c"] {
        assert_eq!(script.call_at(1, &format!("SET {key} 1")), "OK");
        let heard = lines.map(|line| script.heard_within(line, 500)).concat();
        assert_eq!(heard, [format!("message __keyevent@0__:set {key}")]);
    }
    assert!(lines.into_iter().chain([other, plain]).all(|line| script.is_open(line)));
}

#[test]
fn lettuce_is_told_of_a_home_that_is_away_while_it_may_be_about_to_subscribe_again() {
    for is_restart in [true, false] {
        let mut script = Script::new(plan());
        script.wait(4000);
        let name = "CLIENT SETINFO LIB-NAME Lettuce";
        let greeting = ["HELLO 3", name, "SUBSCRIBE __keyevent@0__:set"];
        let [subscriber, home] = [0, 3].map(|node| script.master(node, &greeting));
        let id = script.call(home, "CLUSTER MYID");
        script.crash(3, Crash::Kill);
        script.wait(1000);
        if is_restart {
            script.crash(0, Crash::Kill);
            script.start(0);
        } else {
            script.call(subscriber, "UNSUBSCRIBE");
        }
        for is_told in [true, false] {
            script.wait(35_000);
            let asker = if is_restart { script.master(0, &[name]) } else { subscriber };
            let nodes = script.call(asker, "CLUSTER NODES");
            assert_eq!(nodes.contains(&id), is_told, "restart: {is_restart}");
        }
    }
}

#[test]
fn only_ioredis_loses_a_shard_channel_whose_slot_is_advertised_elsewhere() {
    let mut script = Script::new(plan());
    let channel = script.tag(0);
    script.wait(4000);
    let [ioredis, other] = ["ioredis-cluster(ssubscriber)", "other"].map(|name| {
        script.master(0, &[&format!("CLIENT SETNAME {name}"), &format!("SSUBSCRIBE {channel}")])
    });
    script.wait(3000);
    assert!(script.is_open(ioredis));
    script.move_slot_of(&channel, 0, 1);
    assert!(!script.is_open(ioredis) && script.is_open(other));
}

#[test]
fn a_cut_leaves_no_connection_redirecting_to_one_that_the_node_has_closed() {
    for channels in ["__redis__:invalidate", "__redis__:invalidate news"] {
        let mut script = Script::new(plan());
        let [target, reader] = [0; 2].map(|node| script.connect_raw(node));
        let id = script.call(target, "CLIENT ID");
        script.send_raw(target, &[format!("SUBSCRIBE {channels}")]);
        script.heard_within(target, 1000);
        assert_eq!(script.call(reader, &format!("CLIENT TRACKING ON REDIRECT {id}")), "OK");
        script.cut_off(0);
        let heard = script.heard_within(target, 16_000);
        if channels.ends_with("news") {
            assert_eq!(heard, ["message __redis__:invalidate Nil"]);
            assert!(!script.is_open(target) && !script.is_open(reader));
            continue;
        }
        script.heal();
        script.wait(8000);
        assert_eq!(script.call(reader, "GET k"), "Nil");
        script.call_at(1, "SET k 1");
        assert_eq!(script.heard_within(target, 300), ["message __redis__:invalidate k"]);
    }
}

#[test]
fn a_stale_read_is_invalidated_at_once_and_again_after_the_heal() {
    let mut script = Script::new(plan());
    let lines = [0; 2].map(|node| script.tracker(node, ""));
    script.cut_off(0);
    script.wait(5000);
    for line in lines {
        script.send_raw(line, &["READONLY".into(), "GET k".into()]);
        assert_eq!(script.heard_within(line, 2000), ["OK", "Nil", "invalidate k"]);
    }
    script.heal();
    lines.iter().for_each(|&line| assert_eq!(script.heard_within(line, 8000), ["invalidate k"]));
}

#[test]
fn a_node_that_has_restarted_gives_other_ids() {
    let mut script = Script::new(plan());
    let mut ids = std::collections::BTreeSet::new();
    for _ in 0..3 {
        script.crash(0, Crash::Kill);
        script.start(0);
        script.wait(3000);
        assert!(ids.insert(script.call_at(0, "CLIENT ID")));
    }
}
