//! No `apply` undoes another's edit unasked, or reports a success that another edit can take back.

use std::fs;

use rustix::process::{Signal, kill_process};

use super::applying::Operator;
use super::*;

fn await_max_clients(cluster: &TestCluster, name: &str, count: &'static str) {
    let expected = Reply::Array(["maxclients", count].map(Reply::bulk).into());
    eventually(&format!("a limit of {count} on {name}"), || {
        let reply = cluster.connect(name).ok()?.call(&["CONFIG", "GET", "maxclients"]).ok()?;
        (reply == expected).then_some(())
    });
}

#[test]
fn a_copy_that_was_revised_twice_undoes_no_other_edit() {
    let cluster = start(1, 0, "");
    let [first, second] = ["first", "second"].map(|name| Operator::named(&cluster, name));
    let revise_twice =
        || (0..2).for_each(|_| _ = first.runs("add-shards --region eu=eu-0", 0, "Wrote"));
    // The first time, no file has been applied yet.
    for line in ["limits.max_clients = 77", "limits.max_memory = '2 GiB'"] {
        revise_twice();
        second.set(line).runs("apply", 0, "in force");
        first.runs("apply", 1, "is not an edit of that");
        fs::write(&first.path, second.text()).unwrap();
    }
    revise_twice();
    first.runs("apply", 0, "Revision 4");
}

#[test]
fn an_edit_on_a_host_is_neither_overlooked_nor_undone_unasked() {
    let cluster = start(1, 0, "");
    let operator = Operator::named(&cluster, "own");
    operator.set("limits.max_clients = 99").runs("apply", 0, "Revision 2");
    let edit_host = || {
        fs::write(cluster.config_path(), operator.text().replace("clients = 99", "clients = 77"))
            .unwrap();
        kill_process(cluster.pid("ap-0"), Signal::HUP).unwrap();
        await_max_clients(&cluster, "ap-0", "77");
    };
    edit_host();
    operator.runs("apply", 0, "undoes edits on the hosts of ap-0: limits.max_clients");
    await_max_clients(&cluster, "ap-0", "99");
    operator.runs("apply", 0, "already");

    edit_host();
    operator.set("limits.max_memory = '2 GiB'").runs("apply", 1, "ap-0: limits.max_clients");
    await_max_clients(&cluster, "ap-0", "77");
    operator.runs("apply --undo-host-edits", 0, "Revision 4");
    await_max_clients(&cluster, "ap-0", "99");
}

#[test]
fn of_two_edits_that_reach_no_machine_in_common_only_the_one_that_stays_succeeds() {
    let cluster = start(2, 0, "");
    let [first, second] = ["first", "second"].map(|name| Operator::named(&cluster, name));
    let [lowest, other] = [0, 1].map(|it| format!("us-east-{it},us-west-{it},eu-{it},ap-{it}"));
    cluster.kill(&other).unwrap();
    first.set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    cluster.kill(&lowest).unwrap();
    cluster.start(&other).unwrap();
    succeeds(&cluster, "excuse --shard 0 --accept-risk");
    second.set("limits.max_clients = 88").runs("apply --via-shard 1", 1, "too few to rule out");
    await_max_clients(&cluster, "eu-1", "88");
    second.runs("apply", 1, "too few to rule out");
    second.replace("clients = 88", "clients = 99").runs(
        "apply --via-shard 1",
        1,
        "nothing was changed",
    );
    cluster.start(&lowest).unwrap();
    cluster.nodes().unwrap().iter().for_each(|it| await_max_clients(&cluster, &it.name, "77"));
}

#[test]
fn an_apply_that_was_suspended_after_its_claim_does_not_take_later_edits_for_its_own() {
    let cluster = start(1, 0, "");
    let [first, second] = ["first", "second"].map(|name| Operator::named(&cluster, name));
    first.set("limits.max_clients = 77");
    // With no majority, its claim waits at the node.
    cluster.pause("eu-0,ap-0").unwrap();
    let mut command = Command::new(WAYBILL);
    let mut suspended = command.args(["apply", "--config"]).arg(&first.path).spawn().unwrap();
    let pid = rustix::process::Pid::from_child(&suspended);
    let has_claim =
        |node| text(&call(&mut cluster.client(node), "CLIENT LIST")).contains("wb.revise");
    eventually("the claim", || ["us-east-0", "us-west-0"].into_iter().any(has_claim).then_some(()));
    kill_process(pid, Signal::STOP).unwrap();
    cluster.resume("eu-0,ap-0").unwrap();
    await_health(&cluster);
    let codes = ["limits.max_clients = 88", "limits.max_memory = '2 GiB'"]
        .map(|line| second.set(line).tries("apply").0);
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!((codes, suspended.wait().unwrap().code()), ([0, 0], Some(1)));
}

#[test]
fn a_clusters_first_apply_undoes_no_edit_on_most_hosts_unasked() {
    for edited in ["us-east-0,us-west-0,eu-0", "us-east-0,us-west-0,eu-0,ap-0"] {
        let cluster = start(1, 0, "");
        let operator = Operator::named(&cluster, "own");
        Operator { path: cluster.config_path(), password: None }.set("limits.max_clients = 77");
        cluster.kill(edited).unwrap();
        cluster.start(edited).unwrap();
        cluster.wait_ready("all").unwrap();
        operator.set("limits.max_memory = '2 GiB'").runs("apply", 1, ": limits.max_clients");
        operator.set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
    }
}

/// Sets `limits.max_clients` on every host, with any other edits that `hosts` has.
fn limit_clients_on_all(cluster: &TestCluster, hosts: &Operator) {
    hosts.set("limits.max_clients = 77");
    for name in ["us-east-0", "us-west-0", "eu-0", "ap-0"] {
        kill_process(cluster.pid(name), Signal::HUP).unwrap();
        await_max_clients(cluster, name, "77");
    }
}

#[test]
fn a_first_apply_that_has_one_edit_of_most_hosts_undoes_none_of_their_others_unasked() {
    let cluster = start(1, 0, "");
    let hosts = Operator { path: cluster.config_path(), password: None };
    hosts.set("limits.max_memory = '2 GiB'");
    let operator = Operator::named(&cluster, "own");
    limit_clients_on_all(&cluster, &hosts);
    operator.runs("apply", 1, ": limits.max_clients");
}

#[test]
fn a_first_apply_does_not_end_the_archive_that_the_hosts_were_formed_with_unasked() {
    let store = tempfile::tempdir().unwrap();
    let table = format!("backup.to = 'file://{}'", store.path().display());
    let cluster = start(1, 0, &table);
    let operator = Operator::named(&cluster, "own");
    operator.replace(&table, "").runs("apply", 1, ": backup.to");
    operator.runs("apply --undo-host-edits", 0, "NOTHING IS ARCHIVED");
}

#[test]
fn an_edit_can_be_taken_back_by_applying_the_hosts_own_file() {
    let cluster = start(1, 0, "");
    let hosts = Operator { path: cluster.config_path(), password: None };
    limit_clients_on_all(&cluster, &hosts);
    hosts.replace("limits.max_clients = 77", "").runs("apply", 0, "Revision 2");
}

#[test]
fn a_revision_that_was_copied_to_the_hosts_is_no_edit_of_theirs() {
    let cluster = start(1, 0, "");
    let hosts = Operator { path: cluster.config_path(), password: None };
    limit_clients_on_all(&cluster, hosts.replace("revision = 1", "revision = 2"));
    let operator = Operator::named(&cluster, "own");
    operator.replace("limits.max_clients = 77", "").runs("apply", 0, "Revision 3");
}

#[test]
fn a_clusters_first_apply_undoes_no_edit_on_a_host_unasked() {
    let cluster = start(1, 0, "");
    let operator = Operator::named(&cluster, "own");
    Operator { path: cluster.config_path(), password: None }.set("limits.max_clients = 77");
    kill_process(cluster.pid("ap-0"), Signal::HUP).unwrap();
    await_max_clients(&cluster, "ap-0", "77");
    operator.set("limits.max_memory = '2 GiB'").runs("apply", 1, "ap-0: limits.max_clients");
    operator.set("limits.max_clients = 77").runs("apply", 0, "Revision 2");
}
