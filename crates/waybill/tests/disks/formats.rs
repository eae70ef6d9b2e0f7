//! What an older build has left. `format-1` has the data folder and a backup of a `waybill serve` of
//! `3a93944a`. Never make those files anew.

use std::fs;
use std::path::{Path, PathBuf};

use resp::Reply;

use super::rig::*;
use crate::common::call;

fn old(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/disks/format-1").join(name)
}

#[test]
fn every_command_refuses_an_older_folder_and_leaves_it_as_it_is() {
    let lone = Lone::new();
    copy_folder(&old("data"), &lone.data);
    let before = contents(&lone.data);
    for (subcommand, rest) in [
        ("node", String::new()),
        ("form", String::new()),
        ("trust-disk", "--accept-risk".into()),
        ("recover", format!("--shard 0 --to {}", lone.config.with_file_name("to").display())),
        ("restore", format!("--replace --from {}", old("backup").display())),
        ("undo-restore", String::new()),
    ] {
        is_refused(lone.waybill(subcommand, &rest), "has format 1");
        assert!(contents(&lone.data) == before, "{subcommand} changed the folder");
    }
}

/// It has no manifest, which in this format would be damage.
#[test]
fn an_older_shard_in_a_current_folder_is_not_taken_for_damage() {
    let cluster = start(1, "");
    cluster.kill("all").unwrap();
    let shard = cluster.data_dir("eu-0").join("shard-0");
    copy_folder(&old("data/shard-0"), &shard);
    let is_refused_as_it_is = || {
        let before = contents(&shard);
        is_refused(waybill("node", &cluster.config_path(), "eu-0", ""), "has format 1");
        assert!(contents(&shard) == before);
    };
    is_refused_as_it_is();
    fs::remove_file(shard.join("watermark")).unwrap();
    is_refused_as_it_is();
}

#[test]
fn an_older_backup_carries_the_data_over() {
    let lone = Lone::new();
    succeeds(lone.waybill("restore", &format!("--from {}", old("backup").display())));
    let (_process, mut client) = lone.run();
    for (command, expected) in [
        ("LLEN jobs", Reply::Integer(1)),
        ("LPOP jobs", Reply::bulk("left")),
        ("WB.REQUEUE jobs 1", Reply::Integer(1)),
        ("LPOP jobs", Reply::bulk("lost")),
        ("HGET hash field", Reply::bulk("1")),
        ("SISMEMBER set member", Reply::Integer(1)),
        ("ZSCORE due later", Reply::bulk("5")),
        ("XLEN stream", Reply::Integer(1)),
        ("PERSIST lease", Reply::Integer(1)),
        ("EVALSHA 59b6ab2fbe0ee4b25733de0f62e6cda4899ef8e9 0", Reply::Integer(7)),
        ("SELECT 3", Reply::OK),
        ("GET other", Reply::bulk("3")),
    ] {
        assert_eq!(call(&mut client, command), expected, "{command}");
    }
}
