//! Files that are torn, changed, out of room, or someone else's.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use resp::Reply;
use store::{Options, RealDisk};

use super::rig::*;
use crate::common::{TestCluster, WAYBILL, call, eventually};

#[test]
fn all_nodes_come_back_from_their_checkpoints_with_a_short_log() {
    let cluster = start(1, SMALL);
    fill(&cluster, "eu", 0..5000);
    let data = cluster.data_dir("ap-0");
    let log_bytes = || files(&data, "log").into_iter().flat_map(fs::metadata).map(|it| it.len());
    eventually("the log to be cut", || (log_bytes().sum::<u64>() < 1 << 20).then_some(()));
    cluster.kill("all").unwrap();
    start_again(&cluster, "all");
    assert_holds_alone(&cluster, "ap", 0..5000);
}

/// Other regions can make the majority that acknowledges eu's writes, so eu's own disk may still lack them.
fn kill_eu_once_it_has_synced_value_400(cluster: &TestCluster) {
    let data = cluster.data_dir("eu-0");
    let read = |prefix| fs::read(files(&data, prefix).pop().unwrap()).unwrap();
    eventually("the value in eu's log", || find_value_400(&read("log")));
    let watermark = read("watermark");
    eventually("a sync", || (read("watermark") != watermark).then_some(()));
    cluster.kill("eu").unwrap();
}

fn find_value_400(log: &[u8]) -> Option<usize> {
    log.windows(10).rposition(|window| window == b"000000400,")
}

fn cut_log_short_in_value_400(data: &Path) {
    let segment = files(data, "log").pop().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    bytes.truncate(find_value_400(&bytes).unwrap());
    fs::write(&segment, bytes).unwrap();
}

#[test]
fn a_log_that_lost_its_synced_end_is_repaired_from_peers() {
    let cluster = start(1, "");
    fill(&cluster, "eu", 0..500);
    kill_eu_once_it_has_synced_value_400(&cluster);
    cut_log_short_in_value_400(&cluster.data_dir("eu-0"));
    start_again(&cluster, "eu");
    assert_holds_alone(&cluster, "eu", 0..500);
    assert!(cluster.log("eu-0").contains("is damaged"));
}

#[test]
fn a_torn_log_tail_is_dropped_and_fetched_again() {
    let cluster = start(1, "");
    // A write that is torn was never synced, so the watermark is still below it.
    let watermark = files(&cluster.data_dir("eu-0"), "watermark").pop().unwrap();
    let below = fs::read(&watermark).unwrap();
    fill(&cluster, "eu", 0..500);
    kill_eu_once_it_has_synced_value_400(&cluster);
    cut_log_short_in_value_400(&cluster.data_dir("eu-0"));
    fs::write(watermark, below).unwrap();
    start_again(&cluster, "eu");
    assert_holds_alone(&cluster, "eu", 0..500);
    assert!(cluster.log("eu-0").contains("dropped the end of the log"));
    assert!(!cluster.data_dir("eu-0").join("shard-0.set-aside").exists());
}

fn assert_repairs_damage_in(prefix: &str, settings: &str) {
    let cluster = start(1, settings);
    fill(&cluster, "eu", 0..2000);
    let data = cluster.data_dir("eu-0");
    eventually("the files", || (!files(&data, prefix).is_empty()).then_some(()));
    cluster.stop("eu").unwrap();
    assert!(damage_value(&files(&data, prefix), 7) > 0);
    start_again(&cluster, "eu");
    assert_holds_alone(&cluster, "eu", 0..2000);
    assert!(cluster.log("eu-0").contains("is damaged"));
    assert!(data.join("shard-0.set-aside").exists());
}

#[test]
fn a_flipped_bit_in_the_log_is_repaired_from_peers() {
    assert_repairs_damage_in("log", "");
}

#[test]
fn a_flipped_bit_in_a_checkpoint_is_repaired_from_peers() {
    assert_repairs_damage_in("pack", SMALL);
}

/// Changes key 7 in eu's log as bad memory might, before its checksum is made, and restarts eu.
fn spoil_a_value(cluster: &TestCluster) {
    let logs = || files(&cluster.data_dir("eu-0"), "log").into_iter().flat_map(fs::read);
    let has_value = |log: &Vec<u8>| log.windows(10).any(|window| window == b"000000007,");
    eventually("the value in eu's log", || logs().find(has_value));
    cluster.stop("eu").unwrap();
    let path = cluster.data_dir("eu-0").join("shard-0");
    let open = || store::open(Arc::new(RealDisk::new(&path).unwrap()), Options::new(1 << 30, 1));
    let mut records = open().unwrap().records;
    for record in &mut records {
        let mut bytes = record.to_vec();
        if let Some(at) = bytes.windows(10).position(|window| window == b"000000007,") {
            bytes[at] = b'x';
        }
        *record = bytes.into();
    }
    fs::remove_dir_all(&path).unwrap();
    open().unwrap().log.append(&records).unwrap();
    start_again(cluster, "eu");
}

#[test]
fn a_difference_that_no_checksum_shows_is_reported_and_not_copied_onto() {
    let cluster =
        start(1, "storage.digest_interval = '200ms'\ntuning.retain_for_peers = '128 KiB'");
    fill(&cluster, "eu", 0..100);
    spoil_a_value(&cluster);
    await_log(&cluster, "eu-0", "REPLICAS DIFFER");
    await_log(&cluster, "ap-0", "REPLICAS DIFFER");

    cluster.cut("eu", None).unwrap();
    await_log(&cluster, "ap-0", "it went silent");
    fill(&cluster, "ap", 100..1000);
    cluster.heal().unwrap();
    await_log(&cluster, "eu-0", "will copy everything afresh");
    await_log(&cluster, "eu-0", INSTALLED);
    assert_has(&mut cluster.client("eu"), 0..1000);
}

/// A checkpoint rewrites only the slots that have changed, and the spoilt one has not.
#[test]
fn a_spoilt_checkpoint_is_replaced_whole_when_the_state_is_copied_afresh() {
    let cluster = start(1, "storage.log_size = '4 MiB'\ntuning.retain_for_peers = '128 KiB'");
    fill(&cluster, "eu", 0..100);
    spoil_a_value(&cluster);
    let is_spoilt = |prefix| {
        let mut files = files(&cluster.data_dir("eu-0"), prefix).into_iter().flat_map(fs::read);
        files.any(|file| file.windows(10).any(|window| window == b"x00000007,"))
    };
    // Until then its writes go through its peers, which would soon have it copy their state.
    await_open_lane(&cluster, "eu-0");
    // The log is cut only once the checkpoint is complete.
    eventually("a checkpoint to take the value over from the log", || {
        call(&mut cluster.client("eu"), &format!("SET filler {}", "v".repeat(50_000)));
        (is_spoilt("pack") && !is_spoilt("log")).then_some(())
    });

    cluster.kill("eu").unwrap();
    fill(&cluster, "ap", 100..1000);
    start_again(&cluster, "eu");
    await_log(&cluster, "eu-0", "will copy everything afresh");
    await_log(&cluster, "eu-0", INSTALLED);
    cluster.kill("eu").unwrap();
    start_again(&cluster, "eu");
    await_open_lane(&cluster, "eu-0");
    assert_has(&mut cluster.client("eu"), 0..1000);
    assert!(!is_spoilt("pack"));
}

#[test]
fn a_node_without_room_serves_through_its_peers_and_loses_nothing() {
    let cluster = start(1, "");
    cluster.kill("ap").unwrap();
    // A limit on file size fails a write part-way as a full disk does, and needs no privileges.
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"trap "" XFSZ; ulimit -f 2048; exec "$@""#, "sh", WAYBILL, "node"]);
    limited.args(["--name", "ap-0", "--config"]).arg(cluster.config_path());
    let mut limited = Process::spawn(limited);
    eventually("the node", || cluster.connect("ap").ok());
    call(&mut cluster.client("ap"), "SET ready 1");
    fill(&cluster, "eu", 0..3000);
    limited.await_line("the disk is full");
    fill(&cluster, "ap", 3000..3010);
    assert_has(&mut cluster.client("ap"), 0..3010);
    drop(limited);
    start_again(&cluster, "ap");
    assert_holds_alone(&cluster, "ap", 0..3010);
    assert!(!cluster.log("ap-0").contains("is damaged"));
}

#[test]
fn a_lone_replica_refuses_to_start_on_damage_and_leaves_its_files_alone() {
    let lone = Lone::new();
    succeeds(lone.waybill("form", ""));
    let (process, mut client) = lone.run();
    call(&mut client, &format!("SET key:7 {}", "000000007,".repeat(100)));
    drop(process);

    let segment = files(&lone.data, "log").pop().unwrap();
    let sound = fs::read(&segment).unwrap();
    assert_eq!(damage_value(&files(&lone.data, "log"), 7), 1);
    let damaged = fs::read(&segment).unwrap();
    is_refused(lone.waybill("node", ""), "only replica");
    assert!(fs::read(&segment).unwrap() == damaged);

    fs::write(&segment, sound).unwrap();
    assert_has(&mut lone.run().1, 7..8);
}

/// A restored state lies at the log's beginning, so the log alone looks whole.
#[test]
fn a_restored_lone_replica_that_lacks_files_refuses_to_start_and_changes_nothing() {
    let (old, lone) = (Lone::new(), Lone::new());
    let saved = old.config.with_file_name("saved");
    succeeds(old.waybill("form", ""));
    let (_process, mut client) = old.run();
    call(&mut client, "RPUSH jobs early");
    succeeds(old.waybill("backup", &format!("--to {}", saved.display())));
    succeeds(lone.waybill("restore", &format!("--from {}", saved.display())));
    assert_eq!(call(&mut lone.run().1, "RPUSH jobs late"), Reply::Integer(2));

    let whole = contents(&lone.data);
    for lacking in [&["manifest"][..], &["manifest", "pack"], &["pack"], &["log", "watermark"]] {
        let paths = Vec::from_iter(lacking.iter().flat_map(|prefix| files(&lone.data, prefix)));
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        let rest = contents(&lone.data);
        is_refused(lone.waybill("node", ""), "missing");
        assert!(contents(&lone.data) == rest, "a start without {lacking:?} changed the files");
        paths.iter().for_each(|path| fs::write(path, &whole[path]).unwrap());
    }
    assert_eq!(call(&mut lone.run().1, "LLEN jobs"), Reply::Integer(2));
}

#[test]
fn a_reload_that_could_not_open_its_new_shards_can_be_repeated() {
    let lone = Lone::new();
    succeeds(lone.waybill("form", ""));
    let (mut process, mut client) = lone.run();
    call(&mut client, "SET key value");
    let file = fs::read_to_string(&lone.config).unwrap().replace("[0]", "[0, 1, 2]");
    fs::write(&lone.config, format!("revision = 2\nfounding_shards = 1\n{file}")).unwrap();
    let obstacle = lone.data.join("shard-2/scripts");
    fs::create_dir_all(&obstacle).unwrap();
    assert!(process.reload().contains("not reloaded"));

    fs::remove_dir(obstacle).unwrap();
    assert!(!process.reload().contains("not reloaded"));
    for shard in [1, 2] {
        assert!(!call(&mut client, &format!("WB.MOVE STATUS {shard}")).is_error());
    }
    assert_eq!(call(&mut client, "GET key"), Reply::bulk("value"));
}

#[test]
fn a_folder_that_is_in_use_or_someone_elses_or_newer_is_refused() {
    let cluster = start(1, "");
    let config = cluster.config_path();
    is_refused(waybill("node", &config, "eu-0", ""), "in use by another process");
    cluster.kill("all").unwrap();
    is_refused(waybill("form", &config, "eu-0", ""), "has been used");

    let (text, other) = (fs::read_to_string(&config).unwrap(), cluster.dir().join("other.toml"));
    fs::write(&other, text.replacen("cluster = \"", "cluster = \"other-", 1)).unwrap();
    is_refused(waybill("node", &other, "eu-0", ""), "belongs to cluster");
    copy_folder(&cluster.data_dir("eu-0"), &cluster.data_dir("ap-0"));
    is_refused(waybill("node", &config, "ap-0", ""), "belongs to node \"eu-0\"");

    let shard = cluster.data_dir("us-east-0").join("shard-0");
    let opened = store::open(Arc::new(RealDisk::new(&shard).unwrap()), Options::new(1 << 30, 1));
    opened.unwrap().log.append(&["a record of some later release".into()]).unwrap();
    is_refused(waybill("node", &config, "us-east-0", ""), "is intact, but");

    let identity = cluster.data_dir("eu-0").join("identity");
    let mut newer = [&b"WBID"[..], &(store::FORMAT + 1).to_le_bytes()].concat();
    newer.extend(crc32fast::hash(&newer).to_le_bytes());
    fs::write(identity, newer).unwrap();
    is_refused(waybill("node", &config, "eu-0", ""), &format!("has format {}", store::FORMAT + 1));
}

/// Only the identities are spared, since each is the other's copy.
#[test]
fn a_node_serves_again_whichever_small_file_is_emptied_zeroed_or_filled_with_noise() {
    let cluster = start(1, "");
    fill(&cluster, "eu", 0..10);
    let data = cluster.data_dir("eu-0");
    let of_node = "news news.copy restored-seats restored deferred-restore earlier-news last-store \
        original own-archive unlisted-jobs offered-jobs";
    let of_shard = "first-level scripts envelopes restored verdicts owed-verdicts".split(' ');
    let names = of_node.split_whitespace().map(|it| data.join(it));
    let paths = Vec::from_iter(names.chain(of_shard.map(|it| data.join("shard-0").join(it))));
    let noise = Vec::from_iter((0..200u32).map(|it| (it.wrapping_mul(2_654_435_761) >> 13) as u8));
    for bytes in [Vec::new(), vec![0; 200], noise] {
        cluster.kill("eu-0").unwrap();
        paths.iter().for_each(|it| fs::write(it, &bytes).unwrap());
        start_again(&cluster, "eu-0");
        assert_has(&mut cluster.client("eu-0"), 0..10);
    }
}
