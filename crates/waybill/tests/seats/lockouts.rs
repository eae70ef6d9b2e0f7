//! No file, applied or saved, keeps the operator from the cluster.

use std::fs;
use std::net::TcpListener;

use super::applying::Operator;
use super::*;

#[test]
fn a_node_listens_on_its_new_ports_at_once() {
    let cluster = TestCluster::start_with(1, |options| options.regions = Some(1));
    let operator = Operator::named(&cluster, "own");
    operator.runs("apply", 0, "Revision 2");
    let node = cluster::Config::load(&operator.path).unwrap().nodes.remove(0);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    operator.is_refused("cannot listen", |it| it.replace(node.client.as_str(), &address));
    let moved = |old: &cluster::Address| format!("127.0.0.2:{}", old.port());
    let addresses = [node.client, node.cluster.unwrap(), node.http.unwrap()];
    // An edit must leave some address by which the cluster can be found.
    for some in addresses.chunks(2) {
        some.iter().for_each(|old| _ = operator.replace(old.as_str(), &moved(old)));
        operator.runs("apply", 0, "its addresses");
    }
    for address in addresses[..2].iter().flat_map(|old| [old.to_string(), moved(old)]) {
        Client::connect(address.parse().unwrap()).unwrap().call_ok(&["PING"]).unwrap();
    }
    ["nodes", "config", "restart"].iter().for_each(|it| _ = operator.runs(it, 0, "us-east-0"));
}

#[test]
fn limits_times_and_hashes_that_would_lock_the_operator_out_are_refused() {
    let cluster = start(1, 0, "");
    let operator = Operator::named(&cluster, "own");
    let mut workers = Vec::from_iter((0..20).map(|_| cluster.client("eu-0")));
    workers.iter_mut().for_each(|it| _ = call(it, "PING"));
    call(&mut workers[0], "SET key value");
    operator.is_refused("lock you out", |it| it.set("limits.max_clients = 15"));
    for line in ["turn_interval = '1s'", "gather = '8m'", "suspect_after = '70s'"] {
        operator.is_refused("lock you out", |it| it.set(&format!("tuning.{line}")));
    }
    let hash = node::hash_password(b"a password that is long").unwrap();
    for bad in
        [hash.replace("p=1", "p=0"), hash.replace(",t=", "000,t="), hash[..hash.len() - 3].into()]
    {
        let user =
            format!("user = [{{ name = 'admin', role = 'admin', password_hash = '{bad}' }}]");
        operator.is_refused("could not log in", |it| it.set(&user));
    }
}

#[test]
fn a_node_starts_although_its_small_files_have_zeros() {
    let cluster = start(1, 0, "");
    Operator::named(&cluster, "own").runs("apply", 0, "Revision 2");
    cluster.kill("eu-0,ap-0").unwrap();
    fs::write(cluster.data_dir("eu-0").join("news"), [0; 4096]).unwrap();
    let scripts =
        fs::File::options().write(true).open(cluster.data_dir("ap-0").join("shard-0/scripts"));
    scripts.unwrap().set_len(4096).unwrap();
    cluster.start("eu-0,ap-0").unwrap();
    await_health(&cluster);
}

#[test]
fn config_reports_a_full_disk() {
    let cluster = TestCluster::start_with(1, |options| options.regions = Some(1));
    let mut command = Command::new(WAYBILL);
    command.args(["config", "--config"]).arg(cluster.config_path());
    let output = command.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
}
