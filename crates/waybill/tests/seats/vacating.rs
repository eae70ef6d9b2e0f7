//! `drain`, `replace`, `restart` and `status --can-stop` end, and say what is so, while seats change hands.

use std::net::TcpListener;
use std::{fs, thread};

use super::applying::Operator;
use super::*;

#[test]
fn a_holder_does_not_pass_for_a_spare_on_the_word_of_a_banned_machine() {
    let cluster = start(1, 1, NEVER);
    let operator = Operator::named(&cluster, "own");
    operator.set("security.banned = ['ap-spare-0', 'us-east-spare-0', 'us-west-spare-0']");
    operator.runs("apply", 0, "Revision 2");
    succeeds(&cluster, "drain eu-0");
    cluster.kill("us-east-0").unwrap();
    for _ in 0..30 {
        operator.runs("status --can-stop eu-spare-0", 1, "would be left, and it takes 3");
    }
}

#[test]
fn a_node_that_its_spare_cannot_reach_can_be_drained() {
    let (cluster, hole) = (start(1, 1, NEVER), TcpListener::bind("127.0.0.1:0").unwrap());
    cluster.stop("eu-spare-0").unwrap();
    let peer =
        cluster::Config::load(&cluster.config_path()).unwrap().listed("eu-0").unwrap().0.peer;
    let sound = fs::read_to_string(cluster.config_path()).unwrap();
    let misleading = sound.replace(peer.as_str(), &hole.local_addr().unwrap().to_string());
    fs::write(cluster.config_path(), misleading).unwrap();
    cluster.start("eu-spare-0").unwrap();
    await_state(&cluster, "eu-spare-0", "spare");
    fs::write(cluster.config_path(), sound).unwrap();
    assert!(succeeds(&cluster, "drain eu-0").contains("eu-spare-0 holds seat eu-0"));
}

#[test]
fn a_spare_whose_disk_takes_no_write_leaves_the_seat_to_another() {
    let cluster = start(1, 2, NEVER);
    // No file can be written where a folder is.
    let trial = cluster.data_dir("eu-spare-0").join("trial");
    eventually("the obstacle", || {
        _ = fs::remove_file(&trial);
        fs::create_dir(&trial).ok()
    });
    await_line(&cluster, "eu-spare-0", "takes no seat while its disk fails");
    assert!(succeeds(&cluster, "drain eu-0").contains("eu-spare-1 holds seat eu-0"));
}

#[test]
fn a_drain_fails_if_the_node_gets_its_seat_back() {
    let cluster = start(1, 1, SOON);
    thread::scope(|scope| {
        let drain = scope.spawn(|| waybill(&cluster, "drain eu-0"));
        await_line(&cluster, "eu-spare-0", "starting as the seat's holder");
        cluster.kill("eu-spare-0").unwrap();
        let (code, printed) = drain.join().unwrap();
        // On a busy machine, the spare may have settled before it was killed.
        assert!(code == 1 || printed.contains("eu-spare-0 holds"), "{printed}");
    });
}

#[test]
fn a_replacement_that_lacks_peers_ends_and_says_so() {
    let cluster = start(1, 1, NEVER);
    thread::scope(|scope| {
        cluster.kill("eu-0,ap-0").unwrap();
        let replace = scope.spawn(|| waybill(&cluster, "replace eu-0 --accept-risk"));
        await_line(&cluster, "eu-spare-0", "starting as the seat's holder");
        cluster.kill("us-west-0").unwrap();
        let (code, printed) = replace.join().unwrap();
        // On a busy machine, the spare may have settled before that.
        let has_settled = cluster.log("eu-spare-0").contains("event=\"settled\"");
        assert!(has_settled || code == 1 && printed.contains("more of its peers"), "{printed}");
    });
}

#[test]
fn a_drain_ends_only_when_the_spare_has_the_history() {
    let cluster = start(1, 1, &format!("{NEVER}storage.transfer_rate = '1 MiB'"));
    let mut client = cluster.client("eu");
    call(&mut client, "wb.hold 60000");
    let noise =
        || String::from_iter((0..16_384).map(|_| format!("{:032x}", rand::random::<u128>())));
    // The oldest records are copied last.
    for job in ["first-job".into()].into_iter().chain((0..32).map(|_| noise())) {
        call(&mut client, &format!("rpush jobs {job}"));
        call(&mut client, "del jobs");
    }
    succeeds(&cluster, "drain eu-0");
    let folder = cluster.data_dir("eu-spare-0").join("history-0");
    let found = Command::new(WAYBILL).args(["history", "--find", "first-job"]).arg(folder).output();
    assert!(!found.unwrap().stdout.is_empty());
}
