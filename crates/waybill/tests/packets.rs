//! Real nodes on links that lose, block, shrink and forge UDP packets.

use std::fs;
use std::io::ErrorKind;
use std::net::UdpSocket;

use crate::common::watching::{await_status, draw_page, get, metric, status};
use crate::common::{TestCluster, call, eventually};
use lab::local::{Impairment, REGIONS};
use rand::distr::{Alphanumeric, SampleString};
use resp::Reply;

/// A metric of the link from one region's node to another's.
fn of_link(cluster: &TestCluster, name: &str, from: &str, to: &str) -> f64 {
    metric(&get(cluster, from, "/metrics").1, name, &format!("peer=\"{to}-0\""))
}

fn links() -> impl Iterator<Item = (&'static str, &'static str)> {
    let all = REGIONS.into_iter().flat_map(|from| REGIONS.map(|to| (from, to)));
    all.filter(|(from, to)| from != to)
}

fn await_quic(cluster: &TestCluster) {
    for (from, to) in links() {
        eventually(&format!("QUIC from {from} to {to}"), || {
            (of_link(cluster, "peer_on_quic", from, to) == 1.0).then_some(())
        });
    }
}

fn start_on_quic() -> TestCluster {
    let cluster = TestCluster::start(1);
    await_quic(&cluster);
    cluster
}

/// Pops from every region through these faults. No job may be lost or handed out twice.
fn pop_through(cluster: &TestCluster, faults: &[&str]) {
    let load = "hot-queue --rate 1000 --workers 200 --warmup 0 --duration 3";
    let report = cluster.bench_with_faults(load, faults);
    assert!(!report.failed && report.jobs.unwrap().popped > 0, "{report}");
}

/// Each region writes a value of many packets, and the next region reads it. Every second value is too
/// large for a heartbeat, and takes the bulk link.
fn pass_values_around(cluster: &TestCluster) {
    for (turn, region) in REGIONS.iter().enumerate() {
        let value = region.repeat([5000, 100_000][turn % 2]);
        assert_eq!(call(&mut cluster.client(region), &format!("SET k {value}")), Reply::OK);
        let reader = REGIONS[(turn + 1) % REGIONS.len()];
        assert!(call(&mut cluster.client(reader), "GET k") == Reply::bulk(&value));
    }
}

#[test]
fn parity_repairs_losses_and_the_operator_sees_it() {
    let cluster = start_on_quic();
    cluster.slow("ap", None, Impairment { loss_percent: 3.0, ..Impairment::default() }).unwrap();
    pop_through(&cluster, &[]);
    let count = |name, from, to| of_link(&cluster, name, from, to);
    eventually("a repair", || {
        (count("peer_repaired_packets_total", "eu", "ap") > 0.0).then_some(())
    });
    for (part, whole) in [
        ("peer_lost_packets_total", "peer_packets_total"),
        ("peer_parity_bytes_total", "peer_udp_bytes_total"),
    ] {
        let (part, whole) = (count(part, "ap", "eu"), count(whole, "ap", "eu"));
        assert!(0.0 < part && part < whole, "{part} of {whole}");
    }
    await_status(&cluster, 0, &["\nloss ", "% lost,", "packets/s repaired,  parity "]);
    let page = draw_page(&cluster);
    assert!(page.contains("<th>repaired/s</th>") && page.contains("<td>eu:ap</td>"), "{page}");
    cluster.assert_replicas_agree();
}

#[test]
fn a_node_that_is_short_of_cores_does_the_same_without_a_thread_for_it() {
    let settings = "tuning.turn_interval = '2ms'";
    let cluster = TestCluster::start_with(1, |options| options.settings = settings.into());
    await_quic(&cluster);
    cluster.slow("all", None, Impairment { loss_percent: 3.0, ..Impairment::default() }).unwrap();
    eventually("a repair", || {
        (of_link(&cluster, "peer_repaired_packets_total", "eu", "ap") > 0.0).then_some(())
    });
    let repairs = || -> f64 {
        links().map(|(from, to)| of_link(&cluster, "peer_repaired_packets_total", from, to)).sum()
    };
    let when_idle = repairs();
    pop_through(&cluster, &["0:slow all --loss 3", "2:slow all --block-udp"]);
    pass_values_around(&cluster);
    assert!(repairs() > when_idle);
}

#[test]
fn without_parity_losses_are_sent_again() {
    let cluster = TestCluster::start_with(1, |it| it.settings = "links.parity = false".into());
    await_quic(&cluster);
    pop_through(&cluster, &["0:slow all --loss 2"]);
    let count = |name| of_link(&cluster, name, "eu", "ap");
    eventually("a loss", || (count("peer_lost_packets_total") > 0.0).then_some(()));
    assert_eq!(["peer_parity_bytes_total", "peer_repaired_packets_total"].map(count), [0.0; 2]);
}

#[test]
fn blocked_udp_falls_back_to_tcp_and_returns() {
    let cluster = start_on_quic();
    pop_through(&cluster, &["1:slow all --block-udp"]);
    cluster.slow("all", None, Impairment { block_udp: true, ..Impairment::default() }).unwrap();
    await_status(&cluster, 1, &["UDP does not pass in 1 shard", "(1 on TCP)"]);
    eventually("the metric", || {
        (of_link(&cluster, "peer_fallen_back", "eu", "ap") == 1.0).then_some(())
    });
    eventually("the log", || cluster.log("eu-0").contains("link_fell_back").then_some(()));
    pass_values_around(&cluster);

    // A node that starts behind the firewall never has QUIC.
    cluster.kill("ap").unwrap();
    cluster.start("ap").unwrap();
    cluster.wait_ready("ap").unwrap();
    pass_values_around(&cluster);

    cluster.heal().unwrap();
    await_quic(&cluster);
    await_status(&cluster, 0, &["HEALTHY"]);
    pass_values_around(&cluster);
}

#[test]
fn the_padding_that_warms_tcp_up_is_not_taken_for_messages() {
    let cluster = start_on_quic();
    let mut client = cluster.client("eu");
    // One letter would be compressed to almost nothing.
    let write = format!("SET big {}", Alphanumeric.sample_string(&mut rand::rng(), 100_000));
    while of_link(&cluster, "peer_udp_bytes_total", "eu", "ap") < 6e6 {
        assert_eq!(call(&mut client, &write), Reply::OK);
    }
    cluster.slow("all", None, Impairment { block_udp: true, ..Impairment::default() }).unwrap();
    pass_values_around(&cluster);
    assert!(REGIONS.iter().all(|it| !cluster.log(&format!("{it}-0")).contains("no link with")));
}

#[test]
fn a_path_may_shrink_in_the_middle_of_a_run() {
    let cluster = start_on_quic();
    let shrink = |bytes| {
        pop_through(&cluster, &[&format!("1:slow all --largest-packet {bytes}")]);
        let how = Impairment { largest_packet: Some(bytes), ..Impairment::default() };
        cluster.slow("all", None, how).unwrap();
        pass_values_around(&cluster);
    };
    shrink(1280);
    await_quic(&cluster);
    // QUIC needs more than this.
    shrink(600);
    await_status(&cluster, 1, &["UDP does not pass"]);
}

#[test]
fn forged_and_replayed_packets_change_nothing() {
    let cluster = start_on_quic();
    pop_through(&cluster, &["0:slow all --forge-udp"]);
    cluster.slow("all", None, Impairment { forge_udp: true, ..Impairment::default() }).unwrap();
    pass_values_around(&cluster);
    await_quic(&cluster);
    cluster.assert_replicas_agree();
}

#[test]
fn a_stranger_gets_no_answer_to_a_flood() {
    let cluster = start_on_quic();
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    stranger.connect(cluster.peer_addr("eu", "eu").unwrap()).unwrap();
    // A QUIC server would answer these with a handshake, its versions, and a reset.
    let first: &[u8] = &[0xc3, 0, 0, 0, 1, 8, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0x44, 0x9e];
    let other_version: &[u8] = &[0xc3, 0x1a, 0x2a, 0x3a, 0x4a, 8, 1, 2, 3, 4, 5, 6, 7, 8, 0];
    let flood = || {
        for head in [first, other_version, &[0x41], &[]] {
            for length in [0, 1, 30, 1200, 1452, 60_000] {
                let noise = std::iter::repeat_with(rand::random::<u8>);
                let packet = Vec::from_iter(head.iter().copied().chain(noise).take(length));
                stranger.send(&packet).unwrap();
            }
        }
    };
    std::thread::scope(|scope| {
        let pops = scope.spawn(|| pop_through(&cluster, &[]));
        while !pops.is_finished() {
            flood();
        }
    });
    assert!(metric(&get(&cluster, "eu", "/metrics").1, "ignored_packets_total", "") > 0.0);
    await_quic(&cluster);
    stranger.set_nonblocking(true).unwrap();
    assert_eq!(stranger.recv(&mut [0; 1]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_node_that_is_set_to_tcp_works_beside_those_on_quic() {
    let cluster = start_on_quic();
    let file = fs::read_to_string(cluster.config_path()).unwrap();
    fs::write(cluster.config_path(), format!("links.transport = 'tcp'\n{file}")).unwrap();
    cluster.stop("ap").unwrap();
    cluster.start("ap").unwrap();
    cluster.wait_ready("ap").unwrap();
    pass_values_around(&cluster);
    // The other three nodes share the file, and have yet to take up its new setting.
    eventually("no finding but that", || {
        let screen = status(&cluster, &[]).1;
        let findings =
            Vec::from_iter(screen.lines().skip(1).filter(|it| it.starts_with("WARNING")));
        (screen.starts_with("WARNING")
            && findings == ["WARNING   Settings await a restart on 3 nodes"])
        .then_some(())
    });
    let is_on_quic = |(from, to)| of_link(&cluster, "peer_on_quic", from, to);
    assert_eq!([("ap", "eu"), ("eu", "ap")].map(is_on_quic), [0.0; 2]);
    eventually("QUIC elsewhere", || (is_on_quic(("eu", "us-east")) == 1.0).then_some(()));

    // Back on QUIC, it says why it cannot start while another program has its UDP port.
    let _taken = UdpSocket::bind(cluster.peer_addr("ap", "ap").unwrap()).expect("ap has none");
    fs::write(cluster.config_path(), file).unwrap();
    cluster.stop("ap").unwrap();
    _ = cluster.start("ap");
    eventually("a refusal", || cluster.log("ap-0").contains("free the port for UDP").then_some(()));
}

#[test]
fn status_says_when_the_kernel_refuses_a_congestion_control() {
    let settings = "links.tcp_congestion = 'unheard-of'";
    let cluster = TestCluster::start_with(1, |options| options.settings = settings.into());
    await_status(
        &cluster,
        1,
        &["congestion control is not the one asked for on 4 nodes", "unheard-of"],
    );
    pass_values_around(&cluster);
}
