//! The jobs in doubt that a node has saved as it stopped, if it loses its seat or the cluster is restored meanwhile.

use std::io::Write;

use super::*;

/// A worker at `eu-0` takes a job, and never reads it.
fn take_unread(cluster: &TestCluster, left: i64) -> std::net::TcpStream {
    let (mut worker, mut other) = (cluster.socket("eu-0"), cluster.client("eu-0"));
    call(&mut other, "WB.HOLD 60000");
    worker.write_all(b"WB.HOLD 60000\r\nLPOP jobs\r\n").unwrap();
    eventually("the pop", || (call(&mut other, "LLEN jobs") == Reply::Integer(left)).then_some(()));
    // The reply is confirmed meanwhile, so that only the worker's node has the job.
    (0..30).for_each(|_| _ = call(&mut other, "INCR barrier"));
    worker
}

/// `eu-0` has stopped, and has saved two jobs. A backup was taken between their pops.
fn stop_with_saved_jobs() -> TestCluster {
    let cluster = start(1, 1, NEVER);
    let mut producer = cluster.client("ap-0");
    call(&mut producer, "WB.HOLD 60000");
    call(&mut producer, "RPUSH jobs first second");
    let first = take_unread(&cluster, 1);
    succeeds(&cluster, "backup --name ap-0 --to whole");
    let second = take_unread(&cluster, 0);
    cluster.cut("eu", None).unwrap();
    drop((first, second));
    cluster.stop("eu-0").unwrap();
    cluster.heal().unwrap();
    let saved = std::fs::read(cluster.data_dir("eu-0").join("unlisted-jobs")).unwrap();
    assert!(["first", "second"].iter().all(|it| String::from_utf8_lossy(&saved).contains(it)));
    cluster
}

fn has_saved_jobs(cluster: &TestCluster) -> bool {
    ["unlisted-jobs", "offered-jobs"].iter().any(|it| cluster.data_dir("eu-0").join(it).exists())
}

fn await_listed(cluster: &TestCluster) -> Vec<Reply> {
    eventually("the file to go", || (!has_saved_jobs(cluster)).then_some(()));
    let ask = || cluster.connect("ap-0").ok()?.call_ok(&["WB.UNCLAIMED", "jobs"]).ok();
    let Reply::Array(entries) = eventually("the ledger", ask) else { panic!("it is an array") };
    entries
}

#[test]
fn a_node_that_is_back_as_a_spare_has_its_saved_jobs_listed() {
    let cluster = stop_with_saved_jobs();
    succeeds(&cluster, "replace eu-0");
    cluster.start("eu-0").unwrap();
    assert_eq!(await_listed(&cluster).len(), 2);
}

#[test]
fn a_node_that_is_killed_before_it_can_report_a_dead_workers_job_lists_it_at_its_next_start() {
    let cluster = start(1, 1, NEVER);
    let mut producer = cluster.client("ap-0");
    call(&mut producer, "WB.HOLD 60000");
    call(&mut producer, "RPUSH jobs job");
    let worker = take_unread(&cluster, 0);
    cluster.cut("eu", None).unwrap();
    drop(worker);
    eventually("the job to be saved", || has_saved_jobs(&cluster).then_some(()));
    cluster.kill("eu-0").unwrap();
    cluster.heal().unwrap();
    cluster.start("eu-0").unwrap();
    assert_eq!(await_listed(&cluster).len(), 1);
}

#[test]
fn a_saved_job_is_not_listed_if_a_restore_has_undone_its_pop() {
    assert_restore_undoes_the_second_pop("");
}

#[test]
fn nor_is_it_after_a_restore_of_only_its_shard() {
    assert_restore_undoes_the_second_pop("--shard 0");
}

fn assert_restore_undoes_the_second_pop(options: &str) {
    let cluster = stop_with_saved_jobs();
    cluster.kill("all").unwrap();
    for node in cluster.nodes().unwrap() {
        let command = format!("restore --name {} --from whole --replace {options}", node.name);
        succeeds(&cluster, command.trim());
    }
    cluster.start("all").unwrap();
    let listed = await_listed(&cluster);
    assert!(listed.len() == 1 && format!("{listed:?}").contains("first"), "{listed:?}");
    assert_eq!(call(&mut cluster.client("ap-0"), "LINDEX jobs 0"), Reply::bulk("second"));
}

#[test]
fn saved_jobs_are_listed_after_a_restore_that_has_run_and_been_undone() {
    let cluster = stop_with_saved_jobs();
    for (command, listed) in [("restore --from whole --replace", 1), ("undo-restore", 2)] {
        cluster.kill("all").unwrap();
        for name in ["us-east-0", "us-west-0", "eu-0", "ap-0"] {
            succeeds(&cluster, &format!("{command} --name {name}"));
        }
        cluster.start("all").unwrap();
        assert_eq!(await_listed(&cluster).len(), listed);
    }
}

#[test]
fn saved_jobs_are_listed_if_their_node_is_emptied_after_a_mistaken_restore() {
    let cluster = stop_with_saved_jobs();
    cluster.kill("all").unwrap();
    let names = ["us-east-0", "us-west-0", "ap-0", "eu-0"];
    for name in names {
        succeeds(&cluster, &format!("restore --from whole --replace --name {name}"));
    }
    cluster.start("all").unwrap();
    await_listed(&cluster);
    cluster.kill("all").unwrap();
    for name in &names[..3] {
        succeeds(&cluster, &format!("undo-restore --name {name}"));
    }
    cluster.wipe("eu-0").unwrap();
    cluster.start("all").unwrap();
    await_both_listed(&cluster);
}

/// Such a node has no folder that a restore sets aside.
#[test]
fn a_spares_saved_jobs_are_listed_after_a_restore_that_has_run_and_been_undone() {
    let cluster = stop_with_saved_jobs();
    succeeds(&cluster, "replace eu-0");
    let mut holders = Vec::from_iter(cluster.nodes().unwrap().into_iter().map(|it| it.name));
    holders.retain(|it| it != "eu-0");
    for command in ["restore --from whole --replace --shard 0", "undo-restore"] {
        cluster.kill("all").unwrap();
        holders.iter().for_each(|it| _ = succeeds(&cluster, &format!("{command} --name {it}")));
        cluster.start("all").unwrap();
        await_listed(&cluster);
    }
    await_both_listed(&cluster);
}

fn await_both_listed(cluster: &TestCluster) {
    let nodes = cluster.nodes().unwrap();
    let has_file = |name: &str| cluster.data_dir(name).join("unlisted-jobs").exists();
    eventually("the files to go", || nodes.iter().all(|it| !has_file(&it.name)).then_some(()));
    assert_eq!(await_listed(cluster).len(), 2, "a saved job is not listed");
}
