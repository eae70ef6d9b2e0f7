//! A subscriber can cost only itself, however it behaves and however many connections it opens.

use std::time::Duration;

use resp::Reply;
use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Crash, Plan};

use super::script::{Script, millis};

/// Long enough for a client that has stopped reading to stay so, until the test says otherwise.
const AN_HOUR: Duration = Duration::from_secs(3600);

pub fn words(reply: &Reply) -> String {
    match reply {
        Reply::Array(items) => Vec::from_iter(items.iter().map(words)).join(" "),
        Reply::Bulk(bytes) | Reply::Verbatim(bytes) => String::from_utf8_lossy(bytes).into(),
        Reply::Simple(text) | Reply::Error(text) => text.to_string(),
        Reply::Integer(number) => number.to_string(),
        _ => format!("{reply:?}"),
    }
}

impl Script {
    /// Waits for so many replies or messages, and returns all that have come.
    pub fn hear(&mut self, line: ConnectionId, count: usize) -> Vec<String> {
        let (mut heard, deadline) = (Vec::new(), self.now() + millis(30_000));
        while heard.len() < count {
            assert!(self.now() < deadline && self.is_open(line), "only {} came", heard.len());
            self.wait(1);
            heard.extend(self.take_raw(line).iter().map(|(_, reply)| words(reply)));
        }
        heard
    }

    pub fn call(&mut self, line: ConnectionId, command: &str) -> String {
        self.send_raw(line, &[command.into()]);
        self.hear(line, 1).remove(0)
    }

    /// Opens a connection that subscribes to all these with one command.
    pub fn subscriber(&mut self, node: usize, verb: &str, names: &[String]) -> ConnectionId {
        let line = self.connect_raw(node);
        self.send_raw(line, &[format!("{verb} {}", names.join(" "))]);
        let confirmations = self.hear(line, names.len());
        for (count, (name, heard)) in (1..).zip(names.iter().zip(confirmations)) {
            assert_eq!(heard, format!("{verb} {name} {count}"));
        }
        line
    }

    /// The memory that waits for the first node's clients.
    fn unwritten_bytes(&mut self) -> usize {
        let line = self.connect_raw(0);
        let info = self.call(line, "INFO");
        let field = |name: &str| {
            let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
            value.expect("INFO has it").parse::<usize>().unwrap()
        };
        field("pubsub_backlog_bytes") + field("unread_reply_bytes")
    }

    fn resume_reading(&mut self, line: ConnectionId) {
        self.stop_reading(line, Duration::ZERO);
    }
}

fn names(count: usize, name: impl Fn(usize) -> String) -> Vec<String> {
    (0..count).map(name).collect()
}

fn one_node() -> Script {
    Script::new(Plan::new(1, 1))
}

#[test]
fn a_message_takes_its_memory_once_however_many_patterns_and_connections_it_is_for() {
    let mut script = one_node();
    let greedy = script.subscriber(0, "psubscribe", &names(100, |it| format!("[e{it}]*")));
    let mut lines =
        Vec::from_iter((0..100).map(|_| script.subscriber(0, "subscribe", &["e".into()])));
    lines.push(greedy);
    lines.iter().for_each(|&line| script.stop_reading(line, AN_HOUR));
    let (publisher, payload) = (script.connect_raw(0), "x".repeat(100_000));
    assert_eq!(script.call(publisher, &format!("PUBLISH e {payload}")), "200");
    script.wait(100);
    assert!((100_000..150_000).contains(&script.unwritten_bytes()));

    lines.iter().for_each(|&line| script.resume_reading(line));
    for line in lines {
        let heard = script.hear(line, if line == greedy { 100 } else { 1 });
        assert!(heard.iter().all(|it| it.ends_with(&format!(" e {payload}"))));
    }
    assert_eq!(script.unwritten_bytes(), 0);
}

#[test]
fn when_many_backlogs_fill_a_node_those_furthest_behind_are_dropped() {
    let mut script = one_node();
    let channels = names(30, |it| format!("c{it}"));
    let prompt = script.subscriber(0, "psubscribe", &["c*".into()]);
    let slow = Vec::from_iter(channels.chunks(1).map(|it| script.subscriber(0, "subscribe", it)));
    slow.iter().for_each(|&line| script.stop_reading(line, AN_HOUR));
    let (publisher, limit) = (script.connect_raw(0), script.plan().max_backlog_bytes);
    // Each of them stays within its own limit.
    let payload = "x".repeat(limit / 20);
    for channel in &channels {
        script.call(publisher, &format!("PUBLISH {channel} {payload}"));
        assert!(script.hear(prompt, 1)[0].starts_with(&format!("pmessage c* {channel} x")));
        assert!(script.unwritten_bytes() <= limit);
    }
    let (dropped, kept) = slow.split_at(slow.partition_point(|&line| !script.is_open(line)));
    assert!(dropped.len() >= 10 && kept.len() >= 15, "{dropped:?}, {kept:?}");
    for &line in kept {
        script.resume_reading(line);
        assert!(script.hear(line, 1)[0].ends_with(&payload));
    }
}

#[test]
fn a_subscriber_that_reads_no_confirmations_is_dropped() {
    let mut script = one_node();
    let (line, name) = (script.connect_raw(0), "x".repeat(script.plan().max_backlog_bytes / 64));
    script.stop_reading(line, AN_HOUR);
    script.send_raw(line, &vec![format!("UNSUBSCRIBE {name}"); 12]);
    script.wait(100);
    assert!(!script.is_open(line));
    assert_eq!(script.unwritten_bytes(), 0);
}

#[test]
fn costly_patterns_delay_only_their_own_connection_which_still_gets_what_fits() {
    let mut script = one_node();
    // Matching this takes more work than any one request may do.
    let pattern = format!("*[{}]!", "c".repeat(4000));
    let costly = script.subscriber(0, "psubscribe", std::slice::from_ref(&pattern));
    let cheap = script.subscriber(0, "psubscribe", &["c*".into()]);
    let (publisher, channel) = (script.connect_raw(0), format!("{}!", "c".repeat(4000)));
    script.send_raw(publisher, &[format!("PUBLISH {channel} first"), "PUBLISH c second".into()]);
    script.wait(200);
    let ([(late, message)], [_, (early, _)]) =
        (&script.take_raw(costly)[..], &script.take_raw(cheap)[..])
    else {
        panic!("a message is missing");
    };
    assert_eq!(words(message), format!("pmessage {pattern} {channel} first"));
    // A turn takes 10 µs here, and the node has had dozens for its other clients meanwhile.
    assert!(*late > *early + millis(1) / 4);
}

#[test]
fn many_connections_with_costly_patterns_take_turns() {
    let mut script = one_node();
    let pattern = [format!("*{}!", "?".repeat(500))];
    let lines = Vec::from_iter((0..400).map(|_| script.subscriber(0, "psubscribe", &pattern)));
    let publisher = script.connect_raw(0);
    script.call(publisher, &format!("PUBLISH {}! m", "c".repeat(1000)));
    let published = script.now();
    script.wait(20);
    let last = lines.iter().map(|&line| script.take_raw(line)[0].0).max().unwrap();
    // They need 400 ms of work in all. A turn has 1 ms of it, and takes 10 µs here.
    assert!(last > published + millis(2));
}

#[test]
fn a_crowd_whose_patterns_fit_nothing_does_not_hold_up_the_feed() {
    let mut script = one_node();
    for number in 0..1000 {
        let line = script.connect_raw(0);
        script.send_raw(line, &[format!("PSUBSCRIBE *z{number}")]);
    }
    let (line, publisher) =
        (script.subscriber(0, "subscribe", &["c".into()]), script.connect_raw(0));
    script
        .send_raw(publisher, &["EVAL for\ti=1,2000\tdo\tredis.call('publish','c',i)end 0".into()]);
    script.wait(20);
    let heard = script.take_raw(line);
    // To put each message in each inbox would take a hundred turns, of 10 µs here.
    assert!(heard[1999].0 < heard[0].0 + millis(1) / 2);
}

#[test]
fn the_census_of_very_many_subscriptions_holds_up_no_write() {
    let bandwidths = vec![Some(Bandwidth { bytes_per_second: 4 << 20, queue_bytes: 64 << 20 }); 3];
    let plan = Plan { bandwidths, max_backlog_bytes: 256 << 20, ..Plan::new(1, 3) };
    let mut script = Script::new(plan);
    let (greedy, writer) = (script.connect_raw(0), script.connect_raw(0));
    let channels = names(2000, |it| format!("{it:.<4000}"));
    script.send_raw(greedy, &[format!("SUBSCRIBE {}", channels.join(" "))]);
    let (end, count) = (script.now() + millis(5000), format!("PUBSUB NUMSUB {}", channels[999]));
    while script.now() < end {
        let began = script.now();
        assert!(script.call(writer, "INCR n").parse::<u64>().is_ok());
        assert!(script.now() < began + millis(500));
    }
    assert!(script.call(writer, &count).ends_with(". 1"));
}

/// The links carry less in a commit than the census may have in flight, so it could take all of the gateway's window.
#[test]
fn a_census_that_could_fill_the_window_gets_no_write_refused() {
    for bytes_per_second in [2 << 20, 1 << 20, 400 << 10] {
        let bandwidths = vec![Some(Bandwidth { bytes_per_second, queue_bytes: 64 << 20 }); 3];
        let plan = Plan { bandwidths, max_backlog_bytes: 256 << 20, ..Plan::new(1, 3) };
        let mut script = Script::new(plan);
        let (greedy, writer) = (script.connect_raw(0), script.connect_raw(0));
        let channels = names(500, |it| format!("{it:.<4000}"));
        script.send_raw(greedy, &[format!("SUBSCRIBE {}", channels.join(" "))]);
        let (end, mut count) = (script.now() + millis(20_000), 0);
        while script.now() < end {
            count += 1;
            assert_eq!(script.call(writer, "INCR n"), count.to_string(), "{bytes_per_second}");
        }
        let counts = script.call(writer, &format!("PUBSUB NUMSUB {}", channels.join(" ")));
        assert_eq!(counts.matches(". 1").count(), channels.len(), "{bytes_per_second}");
    }
}

#[test]
fn patterns_make_no_publisher_fail_and_spoil_no_count_of_a_channel() {
    let mut script = one_node();
    script.subscriber(0, "psubscribe", &names(5000, |it| format!("*user{it}")));
    script.subscriber(0, "subscribe", &["jobs.created".into()]);
    let (publisher, publishes) =
        (script.connect_raw(0), names(200, |it| format!("PUBLISH jobs.created {it}")));
    script.send_raw(publisher, &[&["MULTI".into()], &publishes[..], &["EXEC".into()]].concat());
    assert_eq!(script.hear(publisher, 202)[201], ["1"; 200].join(" "));
    let looping = "for\ti=1,200\tdo\tredis.call('publish','jobs.created',i)end";
    assert_eq!(script.call(publisher, &format!("EVAL {looping}\treturn(7) 0")), "7");
    script.send_raw(publisher, &publishes);
    assert_eq!(script.hear(publisher, 200), ["1"; 200]);

    // Once the shard has had a rest, patterns are counted again.
    script.wait(200);
    assert_eq!(script.call(publisher, "PUBLISH user7 m"), "1");
}

#[test]
fn a_greedy_subscriber_neither_fills_the_shards_nor_keeps_another_from_subscribing() {
    let plan = Plan { max_memory: 1 << 20, max_backlog_bytes: 256 << 20, ..Plan::new(1, 1) };
    let mut script = Script::new(plan);
    // These take exactly what a node has for subscriptions.
    let channels = names(8192, |it| format!("{it:.<4000}"));
    let greedy = script.subscriber(0, "subscribe", &channels);
    assert!(script.call(greedy, "SUBSCRIBE more").starts_with("OOM"));

    let (modest, writer) =
        (script.subscriber(0, "subscribe", &["news".into()]), script.connect_raw(0));
    assert_eq!(script.call(writer, "RPUSH jobs job"), "1");
    assert_eq!(script.call(writer, "PUBLISH news m"), "1");
    assert_eq!(script.hear(modest, 1), ["message news m"]);
    // The greedy one's last channels are not counted, and yet get their messages.
    assert_eq!(script.call(writer, &format!("PUBLISH {} m", channels[8191])), "0");
    assert!(script.hear(greedy, 1)[0].starts_with("message 8191."));
}

#[test]
fn very_many_subscriptions_begin_and_end_in_parts_and_leave_nothing_behind() {
    let mut script = Script::new(Plan { max_backlog_bytes: 256 << 20, ..Plan::new(1, 1) });
    let (channels, other) = (names(60_000, |it| format!("c{it}")), script.connect_raw(0));
    let line = script.subscriber(0, "subscribe", &channels);
    assert_eq!(script.call(other, "PUBSUB NUMSUB c0 c9999"), "c0 1 c9999 1");
    script.send_raw(line, &["UNSUBSCRIBE".into(), "PING".into()]);
    assert_eq!(script.hear(line, 60_001)[59_999..], ["unsubscribe c9999 0", "PONG"]);

    // What `RESET` ends is undone over several turns, which must not touch what follows it.
    let line = script.subscriber(0, "subscribe", &channels);
    script.send_raw(line, &["RESET".into(), "SUBSCRIBE c9998".into()]);
    assert_eq!(script.hear(line, 2), ["RESET", "subscribe c9998 1"]);
    script.wait(500);
    assert_eq!(script.call(other, "PUBSUB CHANNELS"), "c9998");
    script.send_raw(other, &["PUBLISH c9999 lost".into(), "PUBLISH c9998 m".into()]);
    assert_eq!(script.hear(line, 1), ["message c9998 m"]);
}

#[test]
fn in_resp3_no_reply_comes_in_the_middle_of_a_large_message() {
    let mut script = one_node();
    let (line, publisher) = (script.connect_raw(0), script.connect_raw(0));
    script.call(line, "HELLO 3");
    script.call(line, "SUBSCRIBE c");
    script.stop_reading(line, AN_HOUR);
    let payload = "x".repeat(50_000);
    script.call(publisher, &format!("PUBLISH c {payload}"));
    script.wait(10);
    script.send_raw(line, &["RPUSH q job".into(), "LPOP q".into(), "RESET".into()]);
    script.wait(100);
    script.resume_reading(line);
    assert_eq!(script.hear(line, 4), [&format!("message c {payload}"), "1", "job", "RESET"]);
    assert_eq!(script.unwritten_bytes(), 0);
}

#[test]
fn the_subscribers_of_a_node_that_has_died_are_forgotten() {
    let mut script = Script::new(Plan { distance: 0.1, ..Plan::new(1, 3) });
    script.subscriber(1, "subscribe", &["c".into()]);
    let line = script.connect_raw(0);
    assert_eq!(script.call(line, "PUBSUB NUMSUB c"), "c 1");
    script.crash(1, Crash::PowerLoss);
    script.wait(16_000);
    assert_eq!(script.call(line, "PUBSUB NUMSUB c"), "c 0");
}
