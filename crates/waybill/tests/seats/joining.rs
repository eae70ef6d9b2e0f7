//! `waybill invite` and `waybill join`, and `security.banned`.

use std::fs::{self, File};
use std::process::Child;

use super::applying::Operator;
use super::*;
use crate::common::watching::get;

/// The process of a spare that has joined, which ends when this is dropped.
pub struct Joined(Child);

impl Joined {
    fn command(cluster: &TestCluster, folder: &str, token: Option<&str>) -> Command {
        let mut command = Command::new(WAYBILL);
        command.arg("join").arg("--dir").arg(cluster.dir().join(folder));
        command.args(token.iter().flat_map(|token| ["--token", token]));
        command
    }

    fn start(cluster: &TestCluster, token: Option<&str>) -> Joined {
        Joined::start_in(cluster, "new", token)
    }

    pub fn start_in(cluster: &TestCluster, folder: &str, token: Option<&str>) -> Joined {
        let log = File::options().create(true).append(true).open(cluster.log_path(folder)).unwrap();
        Joined(Joined::command(cluster, folder, token).stderr(log).spawn().unwrap())
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_spare_joins_with_a_token_takes_a_seat_and_can_be_banned() {
    let cluster = TestCluster::start_with(3, |it| (it.tls, it.settings) = (true, SOON.into()));
    let (file, operator) =
        (fs::read(cluster.config_path()).unwrap(), Operator::named(&cluster, "own"));
    let invite = format!("invite --host 127.0.0.1 --port {}", lab::local::free_ports(1).unwrap());
    operator.runs(&format!("{invite} --region mars"), 1, "use one of");
    operator.runs(&format!("{invite} --region eu --name eu-0"), 1, "another node");
    let token = succeeds(&cluster, &format!("{invite} --region eu"));
    let refusal = |token: &str| {
        let output = Joined::command(&cluster, "other", Some(token)).arg("--no-start").output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    assert!(refusal(&token[..token.len() - 9]).contains("no whole token"));

    Queue::under(&cluster, "eu-0", 1, |queue| {
        let joined = Joined::start(&cluster, Some(&format!("{}\n{}", &token[..80], &token[80..])));
        let name = find(&cluster, "the spare", |it| it["state"] == "spare");
        let line = fs::read_to_string(format!("/proc/{}/cmdline", joined.0.id())).unwrap();
        assert!(!line.contains(&token[..80]));
        operator.runs(&format!("certify --name {name}"), 0, "Wrote");
        cluster.kill("eu-1").unwrap();
        assert_eq!(successor(&cluster, "eu-1"), name);
        operator.set("limits.max_clients = 99").runs("apply", 0, "Revision 2");

        drop(joined);
        await_state(&cluster, &name, "down");
        operator.runs(&format!("certify --name {name}"), 1, "shows no valid certificate");
        let _joined = Joined::start(&cluster, None);
        find(&cluster, "its return", |it| {
            it["name"] == *name && it["state"] == "holding" && it["revision"] == 2
        });
        cluster.kill("ap-1").unwrap();
        queue.goes_on();
        cluster.start("ap-1,eu-1").unwrap();
        await_state(&cluster, "ap-1", "holding");

        operator.set(&format!("security.banned = ['{name}']")).runs("apply", 0, "Revision 3");
        succeeds(&cluster, &format!("replace {name}"));
        find(&cluster, "another holder", |it| {
            it["name"] == "eu-1" && it["generation"] == 2 && it["state"] == "holding"
        });
        assert!(refusal(&token).contains("security.banned"));
    });
    assert_eq!(fs::read(cluster.config_path()).unwrap(), file);
}

#[test]
fn a_new_node_gets_neither_the_name_nor_the_ports_of_a_spare_that_has_joined() {
    let cluster = TestCluster::start_with(1, |it| it.tls = true);
    let (operator, port) = (Operator::named(&cluster, "own"), lab::local::free_ports(2).unwrap());
    let invite = format!("invite --host 127.0.0.9 --port {port} --region eu --name eu-1");
    let _joined = Joined::start(&cluster, Some(&succeeds(&cluster, &invite)));
    for node in cluster.nodes().unwrap() {
        let has_heard = || get(&cluster, &node.name, "/news").1.contains("eu-1").then_some(());
        eventually("every node to hear of the spare", has_heard);
    }
    let add = format!("add-shards --region eu=127.0.0.9 --port {port}");
    operator.runs(&add, 0, "form and start eu-2");
    assert!(operator.text().contains(&format!("127.0.0.9:{}", port + 4)));
    operator.is_refused("has joined as eu-1", |it| it.replace("\"eu-2\"", "\"eu-1\""));
}

/// A resize edits the nodes' own file, and such a spare has another.
#[test]
fn a_local_resize_reaches_a_spare_that_has_joined() {
    let cluster = TestCluster::start_with(1, |it| it.tls = true);
    let port = lab::local::free_ports(1).unwrap();
    let token = succeeds(&cluster, &format!("invite --host 127.0.0.1 --port {port} --region eu"));
    let _joined = Joined::start(&cluster, Some(&token));
    let name = find(&cluster, "the spare", |it| it["state"] == "spare");
    crate::resizing::run(&cluster, "local resize --shards 2").unwrap();
    let spare = eventually("its report", || {
        nodes(&cluster).into_iter().find(|it| it["state"] == "spare" && it["revision"].is_number())
    });
    assert_ne!(spare["revision"], 1, "the spare has an earlier file");
    crate::resizing::run(&cluster, "local resize --shards 3").unwrap();
    await_health(&cluster);
    succeeds(&cluster, "drain eu-2");
    assert_eq!(successor(&cluster, "eu-2"), name);
    Operator::named(&cluster, "own").set("limits.max_clients = 77").runs("apply", 0, "in force");
}
