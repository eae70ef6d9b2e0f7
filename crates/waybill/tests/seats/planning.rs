//! Restores from one plan, and from hosts' files that disagree about the store.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use super::applying::Operator;
use super::restoring::archived_cluster;
use super::*;

pub const HOLDERS: [&str; 4] = ["us-east-0", "us-west-0", "eu-0", "ap-0"];

fn objects(folder: &Path) -> usize {
    let count = |it: fs::DirEntry| if it.path().is_dir() { objects(&it.path()) } else { 1 };
    folder.read_dir().unwrap().flatten().map(count).sum()
}

pub fn await_archive(cluster: &TestCluster, store: &Path) {
    let (now, words) = (SystemTime::now(), format!("backups --json --from {}", store.display()));
    eventually("the archive to reach the present", || {
        let listed: Value = serde_json::from_str(&waybill(cluster, &words).1).ok()?;
        let date = listed[0]["covers"].as_array()?.last()?["to"].as_str()?;
        (humantime::parse_rfc3339(date).ok()? > now).then_some(())
    });
}

fn lose_all_disks(cluster: &TestCluster) {
    cluster.kill("all").unwrap();
    cluster.wipe("all").unwrap();
}

pub fn await_reply(cluster: &TestCluster, node: &str, words: &[&str]) -> Reply {
    eventually("a reply", || cluster.connect(node).ok()?.call_ok(words).ok())
}

/// Restores the first `edited` holders with an edit of the hosts' file, and the others without it.
fn restore_with_edit(cluster: &TestCluster, edited: usize, old: &str, new: &str) {
    let [stale, fresh] = ["stale", "fresh"].map(|name| Operator::named(cluster, name));
    fresh.replace(old, new);
    for (position, name) in HOLDERS.iter().enumerate() {
        let words = format!("restore --name {name} --from {}/whole", cluster.dir().display());
        if position < edited { &fresh } else { &stale }.runs(&words, 0, "Restored");
    }
    cluster.start("all").unwrap();
}

#[test]
fn a_stale_host_does_not_take_a_restored_cluster_back_to_its_former_store() {
    for edited in [1, 3] {
        let [old, new] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (cluster, _) = archived_cluster(old.path(), 1);
        lose_all_disks(&cluster);
        let before = objects(old.path());
        let [from, to] = [&old, &new].map(|it| it.path().to_str().unwrap());
        restore_with_edit(&cluster, edited, from, to);
        for _ in 0..2 {
            await_archive(&cluster, new.path());
            await_health(&cluster);
            cluster.kill("all").unwrap();
            cluster.start("all").unwrap();
        }
        assert_eq!(objects(old.path()), before);
    }
}

#[test]
fn one_host_without_the_table_does_not_end_a_restored_clusters_archive() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, table) = archived_cluster(store.path(), 1);
    lose_all_disks(&cluster);
    restore_with_edit(&cluster, 1, &table, "");
    await_archive(&cluster, store.path());
    await_health(&cluster);
    assert!(succeeds(&cluster, "backups").contains("was restored at"));
}

/// Otherwise a crash, or a quick look, finds the restored cluster's dates with no word of where they come from.
#[test]
fn a_restore_is_on_record_before_the_first_date_that_follows_from_it() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, _) = archived_cluster(store.path(), 1);
    lose_all_disks(&cluster);
    // This holds up the upload of the applied file, which is the other way by which the record gets there.
    let folder = store.path().read_dir().unwrap().next().unwrap().unwrap().path();
    _ = fs::remove_dir_all(folder.join("applied"));
    fs::write(folder.join("applied"), "").unwrap();
    restore_with_edit(&cluster, 0, "", "");
    await_archive(&cluster, store.path());
    assert!(succeeds(&cluster, "backups").contains("was restored at"));
}

#[test]
fn a_rehearsal_writes_nothing_to_the_archive_though_one_host_still_names_it() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, table) = archived_cluster(store.path(), 1);
    lose_all_disks(&cluster);
    let before = objects(store.path());
    restore_with_edit(&cluster, 3, &table, "");
    await_finding(&cluster, "backup-off");
    for name in HOLDERS {
        let note = cluster.data_dir(name).join("restored");
        eventually("the restore to be announced", || (!note.exists()).then_some(()));
        let config = node::news::last_in_force(&cluster.config_path(), name).unwrap();
        assert_eq!((config.backup.to, config.limits.max_clients), (None, 77));
    }
    assert_eq!(objects(store.path()), before);
}

#[test]
fn a_planned_rehearsal_leaves_the_archive_to_the_real_restore() {
    let store = tempfile::tempdir().unwrap();
    let (cluster, _) = archived_cluster(store.path(), 1);
    let from = format!("--from file://{}", store.path().display());
    await_reply(&cluster, "eu-0", &["SET", "whose", "real"]);
    await_archive(&cluster, store.path());
    for (archive, says) in [("none", "no archive"), ("keep", "will archive to")] {
        lose_all_disks(&cluster);
        let before = objects(store.path());
        let words = format!("plan-restore {from} --archive {archive} --to {archive}");
        assert!(succeeds(&cluster, &words).contains(says));
        assert_eq!(waybill(&cluster, &words).0, 1, "it has replaced a plan");
        for name in HOLDERS {
            succeeds(&cluster, &format!("restore --name {name} {from} --plan {archive}"));
        }
        cluster.start("all").unwrap();
        assert_eq!(await_reply(&cluster, "eu-0", &["GET", "whose"]), Reply::bulk("real"));
        await_reply(&cluster, "eu-0", &["SET", "whose", archive]);
        if archive == "none" {
            let note = cluster.data_dir(HOLDERS[0]).join("restored");
            eventually("the restore to be announced", || (!note.exists()).then_some(()));
            await_finding(&cluster, "backup-off");
            assert_eq!(objects(store.path()), before);
        }
    }
    await_archive(&cluster, store.path());
    let operator = Operator::named(&cluster, "next");
    fs::write(&operator.path, succeeds(&cluster, "config")).unwrap();
    operator.replace("max_clients = 77", "max_clients = 88").runs("apply", 0, "on 4 nodes");
}

#[test]
fn a_node_with_another_plan_of_the_same_backup_does_not_join() {
    let cluster = start(1, 0, "");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    succeeds(&cluster, "backup --name ap-0 --to later");
    for plan in ["first", "second"] {
        succeeds(&cluster, &format!("plan-restore --from whole --archive none --to {plan}"));
    }
    let hosts = Operator { path: cluster.config_path(), password: None };
    let restore = |name: &str, from: &str, plan: &str| {
        format!(
            "restore --name {name} --from {0}/{from} --plan {0}/{plan}",
            cluster.dir().display()
        )
    };
    cluster.kill("eu-0").unwrap();
    cluster.wipe("eu-0").unwrap();
    hosts.runs(&restore("eu-0", "whole", "first"), 1, "shard 0 is running");
    lose_all_disks(&cluster);
    hosts.runs(&restore("eu-0", "later", "first"), 1, "the plan is for a backup of");
    hosts.runs(&restore("eu-0", "whole", "whole/setting"), 1, "as a plan");
    for (name, plan) in HOLDERS.into_iter().zip(["first", "first", "first", "second"]) {
        hosts.runs(&restore(name, "whole", plan), 0, "It went by plan");
    }
    cluster.start("all").unwrap();
    await_line(&cluster, "ap-0", "other_founding");
    assert_eq!(await_reply(&cluster, "eu-0", &["SET", "key", "1"]), Reply::OK);
}

#[test]
fn a_plan_has_the_holders_that_a_node_has_saved() {
    let cluster = start(1, 1, NEVER);
    await_reply(&cluster, "ap-0", &["SET", "key", "kept"]);
    succeeds(&cluster, "backup --name ap-0 --to whole");
    succeeds(&cluster, "drain eu-0");
    cluster.kill("all").unwrap();
    cluster.wipe("eu-spare-0").unwrap();
    succeeds(&cluster, "plan-restore --from whole --archive none --to early");
    let refusal = waybill(&cluster, "restore --name ap-0 --from whole --plan early --replace").1;
    assert!(refusal.contains("eu-spare-0 has taken the seat of eu-0"), "{refusal}");
    succeeds(&cluster, "plan-restore --name ap-0 --from whole --archive none --to plan");
    for node in cluster.nodes_and_spares().unwrap() {
        succeeds(
            &cluster,
            &format!("restore --name {} --from whole --plan plan --replace", node.name),
        );
    }
    assert!(cluster.data_dir("eu-spare-0").join("shard-0").exists());
    cluster.start("all").unwrap();
    assert_eq!(await_reply(&cluster, "eu-spare-0", &["GET", "key"]), Reply::bulk("kept"));
    await_health(&cluster);
}

/// A new mark would make it another disk than the one with which its peers may have founded the shard.
#[test]
fn a_repeated_restore_leaves_a_disk_that_has_not_started_as_it_is() {
    let cluster = start(1, 0, "");
    succeeds(&cluster, "backup --name ap-0 --to whole");
    lose_all_disks(&cluster);
    let restore = || {
        succeeds(&cluster, "restore --name eu-0 --from whole --replace");
        let files = cluster.data_dir("eu-0").join("shard-0").read_dir().unwrap().flatten();
        let data = files.filter(|it| it.file_name() != "restored");
        BTreeSet::from_iter(data.map(|it| fs::read(it.path()).unwrap()))
    };
    let first = restore();
    assert!(!first.is_empty() && first.is_subset(&restore()));
}
