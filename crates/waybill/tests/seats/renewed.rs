//! A fleet whose every machine has been replaced by one that joined with a token, and so is in no cluster file.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;

use lab::local::REGIONS;

use super::applying::Operator;
use super::joining::Joined;
use super::*;

struct Fleet {
    /// By name. They end before the cluster's folder goes.
    machines: BTreeMap<String, (SocketAddr, Option<Joined>)>,
    cluster: TestCluster,
}

impl Fleet {
    fn renewed() -> Fleet {
        let cluster = TestCluster::start_with(1, |it| it.settings = NEVER.into());
        call(&mut cluster.patient("eu-0"), "RPUSH jobs kept");
        succeeds(&cluster, "backup --name eu-0 --to early");
        let mut fleet = Fleet { machines: BTreeMap::new(), cluster };
        for region in REGIONS {
            fleet.add(region, &format!("{region}-new"));
            fleet.drain(&format!("{region}-0"));
            fleet.cluster.kill(&format!("{region}-0")).unwrap();
        }
        fleet
    }

    fn add(&mut self, region: &str, name: &str) {
        let port = lab::local::free_ports(1).unwrap();
        let invite =
            format!("invite --host 127.0.0.1 --port {port} --region {region} --name {name}");
        let joined = Joined::start_in(&self.cluster, name, Some(&succeeds(&self.cluster, &invite)));
        self.machines.insert(name.into(), (([127, 0, 0, 1], port).into(), Some(joined)));
        await_state(&self.cluster, name, "spare");
    }

    fn drain(&self, name: &str) {
        succeeds(&self.cluster, &format!("drain {name}"));
    }

    fn own_file(&self, name: &str) -> Operator {
        Operator { path: self.cluster.dir().join(name).join("cluster.toml"), password: None }
    }

    fn assert_has_the_job(&self, name: &str) {
        let read =
            || Client::connect(self.machines[name].0).ok()?.call_ok(&["LINDEX", "jobs", "0"]).ok();
        assert_eq!(eventually("a read", read), Reply::bulk("kept"));
    }
}

#[test]
fn every_subcommand_finds_a_fleet_whose_first_machines_are_all_gone() {
    let mut fleet = Fleet::renewed();
    let operator = Operator::named(&fleet.cluster, "own");
    await_health(&fleet.cluster);
    for words in [
        "nodes",
        "config",
        "unclaimed",
        "rebalance",
        "status --can-stop eu-new",
        "upgrade --finish",
        "restart",
    ] {
        operator.runs(words, 0, "");
    }
    // An `apply` was interrupted just after its claim.
    let mut client = Client::connect(fleet.machines["eu-new"].0).unwrap();
    eventually("a claim", || client.call_ok(&["WB.REVISE", "0", "2", "1", "99"]).ok());
    operator.set("limits.max_clients = 77").runs("apply", 0, "Revision 3 is in force on 4 nodes");
    operator.set("security.banned = ['us-east-0', 'us-west-0', 'eu-0', 'ap-0']");
    operator.runs("apply", 0, "Revision 4");
    let regions = REGIONS.map(|it| format!("--region {it}={it}-new")).join(" ");
    operator.runs(&format!("add-shards {regions}"), 0, "shard 1");
    operator.runs("apply", 0, "Revision 5");
    await_health(&fleet.cluster);
    for words in ["rebalance --drain 0", "remove-shards 0", "apply"] {
        operator.runs(words, 0, "");
    }

    fleet.add("eu", "eu-next");
    fleet.drain("eu-new");
    fleet.assert_has_the_job("eu-next");
    fleet.own_file("eu-next").runs("nodes", 0, "ap-new");
}

#[test]
#[should_panic(expected = "no node answers")]
fn known_bug_a_copy_of_the_file_that_was_not_used_meanwhile_finds_no_such_fleet() {
    let (fleet, elsewhere) = (Fleet::renewed(), tempfile::tempdir().unwrap());
    let copy = Operator { path: elsewhere.path().join("cluster.toml"), password: None };
    fs::copy(fleet.cluster.config_path(), &copy.path).unwrap();
    copy.runs("nodes", 0, "eu-new");
}

#[test]
fn such_a_fleet_is_restored_after_losing_every_data_folder() {
    let mut fleet = Fleet::renewed();
    let backup = fleet.cluster.dir().join("whole").display().to_string();
    fleet.own_file("eu-new").runs(&format!("backup --name eu-new --to {backup}"), 0, "");
    fleet.machines.values_mut().for_each(|it| it.1 = None);
    for name in Vec::from_iter(fleet.machines.keys().cloned()) {
        let own = fleet.own_file(&name);
        fs::remove_dir_all(own.path.with_file_name("data")).unwrap();
        // So it is if the machine has joined under release 0.2.
        _ = fs::remove_file(own.path.with_file_name("known-addresses"));
        own.runs(&format!("restore --name {name} --from {backup}"), 0, "Restored shard 0");
    }
    for (name, (_, process)) in &mut fleet.machines {
        *process = Some(Joined::start_in(&fleet.cluster, name, None));
    }
    fleet.assert_has_the_job("ap-new");
    await_health(&fleet.cluster);
}

#[test]
fn it_is_also_restored_from_a_backup_that_is_older_than_its_machines() {
    let mut fleet = Fleet::renewed();
    let [backup, plan] = ["early", "plan"].map(|it| fleet.cluster.dir().join(it));
    let (backup, plan) = (backup.display(), plan.display());
    fleet.machines.values_mut().for_each(|it| it.1 = None);
    let names = Vec::from_iter(fleet.machines.keys().cloned());
    for name in &names {
        let own = fleet.own_file(name);
        fs::remove_dir_all(own.path.with_file_name("data")).unwrap();
        own.runs(&format!("restore --name {name} --from {backup}"), 0, "`security.banned`");
    }
    let operator = Operator::named(&fleet.cluster, "own");
    operator.set("security.banned = ['us-east-0', 'us-west-0', 'eu-0', 'ap-0']");
    let words = format!("plan-restore --from {backup} --archive none --to {plan}");
    operator.runs(&words, 0, "eu-new has the seat of eu-0");
    for name in &names {
        let words = format!("restore --name {name} --from {backup} --plan {plan}");
        fleet.own_file(name).runs(&words, 0, "Restored shard 0");
    }
    for (name, (_, process)) in &mut fleet.machines {
        *process = Some(Joined::start_in(&fleet.cluster, name, None));
    }
    names.iter().for_each(|name| fleet.assert_has_the_job(name));
    await_health(&fleet.cluster);
    fleet.add("eu", "eu-next");
    fleet.drain("eu-new");
    fleet.assert_has_the_job("eu-next");
}

#[test]
fn a_subcommand_knows_a_spare_of_which_no_other_machine_has_heard() {
    let cluster = TestCluster::start_with(1, |it| it.settings = NEVER.into());
    let port = lab::local::free_ports(1).unwrap();
    let invite = format!("invite --host 127.0.0.1 --port {port} --region eu --name new");
    let token = succeeds(&cluster, &invite);
    let mut join = Command::new(WAYBILL);
    join.args(["join", "--no-start", "--token", token.trim(), "--dir"])
        .arg(cluster.dir().join("new"));
    assert!(join.output().unwrap().status.success());
    // Its calls reach nobody.
    let own = Operator { path: cluster.dir().join("new/cluster.toml"), password: None };
    fs::write(&own.path, own.text().replace("127.0.0.1", "127.0.0.77")).unwrap();
    let _joined = Joined::start_in(&cluster, "new", None);
    await_line(&cluster, "new", "waiting as a spare");
    for _ in 0..10 {
        succeeds(&cluster, "status --can-stop new");
    }
}
