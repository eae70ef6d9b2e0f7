//! A request across shards obeys the window and the memory limit of each shard, and needs no shard of others.

use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Plan, World};

use super::script::{Script, millis};

fn on_links_of(bytes_per_second: u32) -> (Script, ConnectionId, [String; 2]) {
    let link = Bandwidth { bytes_per_second, ..Bandwidth::UNLIMITED };
    let mut script = Script::new(Plan { bandwidths: vec![Some(link); 4], ..Plan::new(2, 4) });
    let (line, tags) = (script.connect_raw(0), [0, 1].map(|it| script.tag(it)));
    (script, line, tags)
}

/// Waits until nothing is held or decided, and checks that each region can then write to the key.
fn assert_recovers(script: &mut Script, key: &str) {
    let is_over = |world: &World| world.replicas().all(|(_, it)| it.stats().holds.bytes == 0);
    assert!(script.run_until(millis(60_000), is_over).unwrap());
    for (count, node) in (1..).zip(script.plan().hosts(1)) {
        assert_eq!(script.call_at(node, &format!("INCR {key}")), count.to_string());
    }
}

#[test]
fn large_values_that_are_renamed_over_narrow_links_arrive() {
    let (mut script, line, [from, to]) = on_links_of(1_000_000);
    let renames = [1, 2, 3, 4].map(|it| {
        script.call(line, &format!("SETRANGE {from}{it} 1899999 x"));
        format!("RENAME {from}{it} {to}{it}")
    });
    script.send_raw(line, &renames);
    assert_eq!(script.hear(line, 4), ["OK"; 4]);
    assert_recovers(&mut script, &to);
    assert_eq!(script.call(line, &format!("STRLEN {to}4")), "1900000");
}

#[test]
fn many_values_that_are_renamed_over_narrow_links_arrive() {
    let (mut script, line, [from, to]) = on_links_of(1_000_000);
    let each = |command: &dyn Fn(usize) -> String| Vec::from_iter((0..1000).map(command));
    script.send_raw(line, &each(&|it| format!("SETRANGE {from}{it} 9999 x")));
    script.hear(line, 1000);
    script.send_raw(line, &each(&|it| format!("RENAME {from}{it} {to}{it}")));
    assert_eq!(script.heard_within(line, 2000)[0], "OK");
    assert_recovers(&mut script, &to);
    assert_eq!(script.call_at(0, "DBSIZE"), "1001");
}

#[test]
fn a_write_that_takes_longer_to_upload_than_a_hold_lasts_is_applied() {
    let (mut script, line, [first, second]) = on_links_of(2_000_000);
    script.call(line, "WB.HOLD 30000");
    for bytes in [900_000, 1_500_000] {
        let value = "x".repeat(bytes);
        script.send_raw(line, &[format!("MSET {first} {value} {second} {value}")]);
        assert_eq!(script.heard_within(line, 15_000), ["OK"]);
        assert_eq!(script.call(line, &format!("STRLEN {second}")), bytes.to_string());
    }
    script.send_raw(line, &[format!("COPY {second} {first}copy")]);
    assert_eq!(script.heard_within(line, 15_000), ["1"]);
}

/// The shard is full, and no other has any key.
fn with_full_shard(shard: usize) -> (Script, [String; 3]) {
    let mut script = Script::new(Plan { max_memory: 1 << 20, ..Plan::new(3, 3) });
    let tags = [0, 1, 2].map(|it| script.tag(it));
    script.call_at(0, &format!("SETRANGE {}ballast 1100000 x", tags[shard]));
    script.wait(500);
    (script, tags)
}

#[test]
fn a_full_shard_takes_nothing_from_another_and_can_be_emptied_into_it() {
    for (full, free) in [(0, 1), (1, 0)] {
        let (mut script, tags) = with_full_shard(full);
        let (full, free) = (&tags[full], &tags[free]);
        assert_eq!(script.call_at(0, &format!("SET {free} 1")), "OK");
        for command in [format!("RENAME {free} {full}"), format!("MSET {free} 1 {full} 1")] {
            assert!(script.call_at(0, &command).contains("OOM"), "{command}");
        }
        assert_eq!(script.call_at(0, &format!("RENAME {full}ballast {free}")), "OK");
    }
}

/// Three regions send transactions on both keys, and plain writes to the second, for some seconds.
fn contend(script: &mut Script, [first, second]: [&str; 2]) -> Vec<String> {
    let (lines, mut heard) = ([0, 3, 6, 1, 4, 7].map(|it| script.connect_raw(it)), Vec::new());
    let both = ["MULTI".into(), format!("INCR {first}"), format!("INCR {second}"), "EXEC".into()];
    for _ in 0..10 {
        for (index, &line) in lines.iter().enumerate() {
            script.send_raw(line, if index % 2 == 0 { &both } else { &both[2..3] });
            heard.extend(script.heard_within(line, 100));
        }
    }
    heard
}

#[test]
fn rivals_need_no_shard_in_which_none_of_them_has_a_key() {
    let mut script = Script::new(Plan::new(3, 3));
    let [first, second] = [1, 2].map(|it| script.tag(it));
    contend(&mut script, [&first, &second]);
    assert_eq!(script.freshest(0).unwrap().stats().holds.bytes, 0);

    let (mut script, [_, first, second]) = with_full_shard(0);
    let heard = contend(&mut script, [&first, &second]);
    assert!(heard.len() > 100 && heard.iter().all(|it| !it.contains("OOM")), "{heard:?}");
}

#[test]
fn a_write_of_cache_keys_is_whole_though_one_of_them_is_held() {
    let cache = cluster::Cache { keys: vec!["*page".into()], databases: None };
    let mut script = Script::new(Plan { cache, ..Plan::new(2, 3) });
    let [first, second] = [0, 1].map(|it| script.tag(it));
    assert_eq!(
        script.call_at(0, &format!("MSET {first}order 1 {first}page 1 {second}page 1")),
        "OK"
    );
    let holder = script.connect_raw(4);
    script.wait(2000);
    script.send_raw(holder, &[format!("MSET {first}order 2 {second}page 2")]);
    script.wait(100);
    assert_eq!(script.call_at(0, &format!("DEL {first}page {second}page")), "2");
}

#[test]
fn only_a_deletion_of_cache_keys_may_pass_the_limit_on_keys() {
    let cache = cluster::Cache { keys: vec!["page*".into()], databases: None };
    let mut script = Script::new(Plan { cache, ..Plan::new(2, 3) });
    let words = |suffix| String::from_iter((0..26_000).map(|it| format!(" page{it}{suffix}")));
    assert_eq!(script.call_at(0, "MSET page1 1 page2 1 page3 1 page4 1"), "OK");
    script.wait(2000);
    assert!(script.call_at(0, &format!("MSET{}", words(" 2"))).starts_with("CROSSSLOT"));
    assert_eq!(script.call_at(0, &format!("DEL{}", words(""))), "4");
}

fn exec(script: &mut Script, commands: &[String]) -> String {
    let line = script.connect_raw(0);
    script.send_raw(line, &[&["MULTI".into()], commands, &["EXEC".into()]].concat());
    script.hear(line, commands.len() + 2).pop().unwrap()
}

#[test]
fn a_large_value_in_another_shard_is_no_obstacle_to_a_list() {
    let mut script = Script::new(Plan::new(2, 3));
    let [list, text] = [0, 1].map(|it| script.tag(it));
    script.call_at(0, &format!("RPUSH {list} job"));
    script.call_at(0, &format!("SETRANGE {text} 199999 x"));
    let commands = [format!("EXPIRE {list} 1000"), format!("APPEND {text} x")];
    assert_eq!(exec(&mut script, &commands), "1 200001");
}

#[test]
fn a_large_request_runs_on_large_values() {
    let mut script = Script::new(Plan { upload_sizes: Default::default(), ..Plan::new(3, 3) });
    let appends = [0, 1, 2].map(|shard| {
        let key = script.tag(shard);
        script.call_at(0, &format!("SETRANGE {key} 1199999 x"));
        format!("APPEND {key} {}", "x".repeat(50_000))
    });
    assert_eq!(exec(&mut script, &appends), "1250000 1250000 1250000");
}

#[test]
fn a_value_that_cannot_travel_is_set_by_its_own_shard() {
    let mut script = Script::new(Plan::new(2, 3));
    let ([small, large], value) = ([0, 1].map(|it| script.tag(it)), "x".repeat(2_200_000));
    assert_eq!(script.call_at(0, &format!("MSET {small} 1 {large} {value}")), "OK");
    assert_eq!(script.call_at(0, &format!("STRLEN {large}")), "2200000");
}

#[test]
fn a_deletion_that_is_split_waits_for_a_held_key() {
    let cache = cluster::Cache { keys: vec!["*page*".into()], databases: None };
    let mut script = Script::new(Plan { cache, ..Plan::new(2, 3) });
    let [first, second] = [0, 1].map(|it| script.tag(it) + "page");
    let refill = format!("MSET {first} 1 {second} 1");
    script.call_at(0, &refill);
    let (holder, absent) = (script.connect_raw(4), (0..26_000).map(|it| format!(" page{it}")));
    script.wait(2000);
    script.send_raw(holder, &[refill]);
    script.wait(100);
    let deletion = format!("DEL {first}{} {second}", String::from_iter(absent));
    assert_eq!(script.call_at(0, &deletion), "2");
}

#[test]
fn a_large_deletion_of_cache_keys_holds_none_of_them() {
    let cache = cluster::Cache { keys: vec!["page*".into()], databases: None };
    let link = Bandwidth { bytes_per_second: 1_000_000, ..Bandwidth::UNLIMITED };
    let mut script =
        Script::new(Plan { cache, bandwidths: vec![Some(link); 3], ..Plan::new(4, 3) });
    let (line, names) = (script.connect_raw(0), (0..12_000).map(|it| format!(" page{it:0100}")));
    script.call(line, "WB.HOLD 20000");
    script.call(line, &format!("SET page{:0100} 1", 7));
    script.send_raw(line, &[format!("DEL{}", String::from_iter(names))]);
    let holds_any = |world: &World| world.replicas().any(|(_, it)| it.stats().holds.keys > 0);
    assert!(!script.run_until(millis(10_000), holds_any).unwrap());
    assert_eq!(script.heard_within(line, 1), ["1"]);
}

#[test]
fn values_on_their_way_to_other_shards_do_not_fill_the_deciding_one() {
    let max_memory = 8 << 20;
    let mut script = Script::new(Plan { max_memory, ..Plan::new(2, 3) });
    let ([from, to], line) = ([0, 1].map(|it| script.tag(it)), script.connect_raw(0));
    script.call(line, &format!("SETRANGE {from} 499999 x"));
    script.send_raw(line, &vec![format!("COPY {from} {to} REPLACE"); 40]);
    while script.unanswered(line) > 0 {
        script.wait(10);
        let used = script.freshest(0).unwrap().stats().used_bytes;
        assert!(used <= max_memory, "it uses {used} bytes");
    }
    assert_eq!(script.hear(line, 40), ["1"; 40]);
}

/// Both shards hold `bytes`, against a limit of 1 MiB. Returns a `WB.DONE` for a job in the first, and their tags.
fn with_leased_job_among(bytes: usize) -> (Script, String, [String; 2]) {
    let mut script = Script::new(Plan { max_memory: 1 << 20, ..Plan::new(2, 3) });
    let (line, tags) = (script.connect_raw(0), [0, 1].map(|it| script.tag(it)));
    let [queue, other] = &tags;
    script.call(line, &format!("HSET {other}job state queued"));
    script.call(line, &format!("SETRANGE {other}papers 9999 x"));
    script.call(line, &format!("RPUSH {queue} job"));
    let job = script.call(line, &format!("WB.TAKE {queue} {queue}taken 60000"));
    for tag in &tags {
        let fill = |it| format!("SETRANGE {tag}ballast{it} {} x", bytes / 10);
        script.send_raw(line, &Vec::from_iter((0..10).map(fill)));
        assert!(script.hear(line, 10).iter().all(|it| it.parse::<usize>().is_ok()));
    }
    script.wait(500);
    (script, format!("WB.DONE {queue}taken {}", job.split(' ').next().unwrap()), tags)
}

#[test]
fn a_job_is_booked_in_another_shard_that_is_full_too() {
    for bytes in [1_100_000, 35_000_000] {
        let (mut script, done, [_, other]) = with_leased_job_among(bytes);
        let papers = |bytes| format!("SET {other}papers {}", "x".repeat(bytes));
        if bytes > 32 << 20 {
            let reply = exec(&mut script, &[done.clone(), papers(15_000)]);
            assert!(reply.starts_with("OOM"), "{reply}");
        }
        let booking = [done, format!("HSET {other}job state booked truck 9"), papers(10_000)];
        assert_eq!(exec(&mut script, &booking), "OK 1 OK", "among {bytes} bytes");
    }
}

#[test]
fn a_script_beside_wb_done_books_a_job_in_a_full_shard() {
    for bytes in [1_100_000, 35_000_000] {
        let (mut script, done, [queue, _]) = with_leased_job_among(bytes);
        let count = format!("EVAL return(redis.call(ARGV[1],KEYS[1])) 1 {queue}booked INCR");
        assert_eq!(exec(&mut script, &[done, count]), "OK 1");
    }
}

#[test]
fn a_booking_leaves_no_hole_behind_a_write_that_got_oom() {
    for bytes in [1_100_000, 35_000_000] {
        let (mut script, done, [queue, _]) = with_leased_job_among(bytes);
        let push = |item: &str| format!("RPUSH {queue}log {item}");
        let booking = |item| vec!["MULTI".into(), done.clone(), push(item), "EXEC".into()];
        // The node refuses the one, and only the shard the other.
        let large = "x".repeat(9000);
        let first = if bytes < 32 << 20 { vec![push("1")] } else { booking(&large) };
        let (line, pipeline) = (script.connect_raw(0), [first, booking("2")].concat());
        script.send_raw(line, &pipeline);
        let heard = script.hear(line, pipeline.len());
        assert_eq!(heard.iter().filter(|it| it.starts_with("OOM")).count(), 2, "{heard:?}");
        script.send_raw(line, &booking("2"));
        assert_eq!(script.hear(line, 4)[3], "OK 1");
    }
}
